//! Making every gateway go by a bucket's versioning and object lock.
//!
//! A change of either is in the register first, and binds other gateways only once the shards are sealed. Whoever made it may
//! have failed in between.
//!
//! Invariant: no answer shows such a setting before it binds, be it the answer to the change or to a later read.

use cobble_model::{BucketId, mutation::rule};
use quick_cache::sync::Cache;

use crate::{Bucket, Objects, Result};

/// A step that is forgotten costs its next reader a trip or two.
const STEPS_REMEMBERED: usize = 4096;

/// The steps of buckets' records that this node knows to bind.
pub(crate) struct Enforced(Cache<(BucketId, u64), ()>);

impl Default for Enforced {
    fn default() -> Self {
        Self(Cache::new(STEPS_REMEMBERED))
    }
}

impl Objects {
    /// Once it has returned, writes go by this record or a later one. Under a default retention, so do those under way.
    pub async fn enforce_settings(&self, bucket: &Bucket) -> Result<()> {
        let step = (bucket.id, bucket.state.step());
        if bucket.versioning().is_none() || self.enforced.0.get(&step).is_some() {
            return Ok(());
        }
        self.seal_with_step(bucket).await?;
        if bucket.settings.lock.is_some_and(|lock| lock.default.is_some() || lock.promised.is_some())
            && rule("new_default_buries_stale_steps")
        {
            Box::pin(self.bury_stale_steps(bucket)).await?;
        }
        self.enforced.0.insert(step, ());
        Ok(())
    }
}
