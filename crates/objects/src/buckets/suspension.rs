//! Taking a bucket out of service, and putting it back.
//!
//! A bucket's standing is part of its record. So a request pays no trip for it, and no node can know of the bucket
//! without knowing its standing at that time.
//!
//! Invariant: once a bucket has been taken out of service, a gateway that reads from it knows that before it answers,
//! whatever gossip it has missed. The change seals every shard, and a read that meets a new seal fetches the record.

use std::sync::Arc;

use cobble_cluster::requester::urgently;
use cobble_model::mutation::rule;

use crate::{Bucket, Error, Objects, Result, schema::bucket_state::Standing};

impl Objects {
    /// Fails if the bucket is condemned, and `standing` is anything else.
    pub async fn set_standing(&self, bucket: &Bucket, standing: Standing) -> Result<Arc<Bucket>> {
        let changed = self.change_standing(bucket, |_| standing).await?;
        if changed.standing == standing { Ok(changed) } else { Err(Error::BeingDeleted) }
    }

    /// Replaces the standing by what `change` makes of it, unless the bucket is condemned.
    pub(crate) async fn change_standing(
        &self,
        bucket: &Bucket,
        change: impl Fn(Standing) -> Standing + Send + Sync,
    ) -> Result<Arc<Bucket>> {
        let set = |held: &mut Bucket| {
            let standing = change(held.standing);
            if ![standing, Standing::Condemned].contains(&held.standing) {
                held.state.force_step();
                held.standing = standing;
            }
        };
        let changed = urgently(self.change_bucket_rights(bucket, set)).await?;
        if !changed.exists() {
            return Err(Error::NoSuchBucket);
        }
        // Also if nothing has changed, since whoever made the change may have failed here.
        if changed.standing != Standing::InService && rule("suspension_seals_the_shards") {
            self.seal_with_step(&changed).await?;
        }
        Ok(Arc::new(changed))
    }
}
