//! Clearing a deleted bucket, and making another under its name.
//!
//! Invariant: a deleted bucket's record is replaced only once its uploads are gone. Nothing else leads to them, and the
//! gateway that deleted the bucket may have died before it cleared them. The record says when that has ended.

use std::{sync::Arc, time::Duration};

use cobble_cluster::requester::regardless;
use cobble_model::mutation::rule;
use futures::{future::try_join_all, try_join};
use tokio::time::timeout;

use crate::{
    Bucket, NewBucket, Objects, Result,
    schema::names::{MULTIPART, PART},
};

/// How long a new bucket waits for a second look at shards that have been cleared: a trip over the longest links.
const SECOND_LOOK: Duration = Duration::from_secs(1);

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
        let clear = async {
            let is_empty = try_join_all(looks).await?.iter().all(Vec::is_empty);
            if is_empty { Ok(()) } else { self.erase_all_sets(&deleted).await }
        };
        if deleted.held_bytes == 0 && rule("cleared_bucket_holds_up_no_other") {
            // A write that came later still is erased by its gateway, unless that dies just then.
            let _ = timeout(SECOND_LOOK, clear).await;
            return Ok(());
        }
        try_join!(clear, self.release_holdings(&deleted)).map(drop)
    }

    /// Removes whatever is left in a deleted bucket: unfinished uploads, and writes that came too late.
    pub(crate) async fn clear_deleted(&self, bucket: &Bucket) -> Result<()> {
        try_join!(self.release_holdings(bucket), self.erase_all_sets(bucket))?;
        if bucket.held_bytes > 0 {
            let is_due = |held: &Bucket| held.id == bucket.id && !held.exists() && held.held_bytes > 0;
            self.change(&bucket.name, |held| Some(Bucket { held_bytes: 0, ..held.filter(is_due)? })).await?;
        }
        Ok(())
    }

    async fn erase_all_sets(&self, bucket: &Bucket) -> Result<()> {
        let lifting = try_join_all(bucket.new_set().map(|set| self.lift_holds(set)));
        try_join!(lifting, try_join_all(bucket.sets().map(|set| self.erase_set(set)))).map(drop)
    }
}
