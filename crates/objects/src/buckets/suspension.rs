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
        let set = |held: &mut Bucket| {
            if ![standing, Standing::Condemned].contains(&held.standing) {
                held.state.force_step();
                held.standing = standing;
            }
        };
        let changed = urgently(self.change_bucket_rights(bucket, set)).await?;
        if !changed.exists() {
            return Err(Error::NoSuchBucket);
        } else if changed.standing != standing {
            return Err(Error::BeingDeleted);
        }
        // Also if nothing has changed, since whoever made the change may have failed here.
        if standing != Standing::InService && rule("suspension_seals_the_shards") {
            self.seal_with_step(&changed).await?;
        }
        Ok(Arc::new(changed))
    }
}
