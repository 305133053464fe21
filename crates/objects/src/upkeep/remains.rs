//! Making a bucket under a name that another has had.
//!
//! Invariant: a deleted bucket's record is replaced only once its uploads are gone. Nothing else leads to them, and the
//! gateway that deleted the bucket may have died before it cleared them.

use std::sync::Arc;

use cobble_cluster::requester::regardless;
use cobble_model::mutation::rule;
use futures::{future::try_join_all, try_join};

use crate::{
    Bucket, NewBucket, Objects, Result,
    schema::names::{MULTIPART, PART},
};

impl Objects {
    /// Makes the bucket, or returns the one of that name that the `owner` has already.
    pub async fn create_bucket(self: &Arc<Self>, name: &str, owner: &str, new: NewBucket) -> Result<Arc<Bucket>> {
        self.make_bucket(name, owner, new, |deleted| regardless(self.clear_remains(deleted))).await
    }

    /// Clearing goes at the pace of repair, so this first looks whether there is anything to clear.
    async fn clear_remains(self: &Arc<Self>, deleted: Bucket) -> Result<()> {
        let mut looks = Vec::new();
        for set in deleted.sets().filter(|_| rule("new_bucket_clears_the_last")) {
            for mut scan in [MULTIPART, PART].map(|kind| self.scan_set(set, kind)) {
                looks.push(async move { scan.take(1).await });
            }
        }
        let (found, ()) = try_join!(try_join_all(looks), self.release_holdings(&deleted))?;
        if found.iter().all(Vec::is_empty) { Ok(()) } else { self.clear_deleted(&deleted).await }
    }
}
