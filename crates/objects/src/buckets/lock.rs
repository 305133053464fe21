//! Giving a bucket [object lock](cobble_model::lock), and changing its default.
//!
//! Invariant: a bucket with object lock has versioning enabled, since one register holds both. A request that begins after
//! a change has been answered goes by it, as with [versioning](crate::buckets::versioning). One that began before has
//! replaced its version by then, or goes by the change too.

use std::sync::Arc;

use cobble_cluster::Times;
use cobble_model::{Date, lock::DefaultRetention, mutation::rule};

use crate::{Bucket, Error, Objects, Result, Versioning};

impl Objects {
    pub async fn set_bucket_lock(&self, bucket: &Bucket, default: Option<DefaultRetention>) -> Result<Arc<Bucket>> {
        self.times().await?;
        let change = |held: &mut Bucket| {
            let lock = held.settings.lock.unwrap_or_default().with_default(default, self.known_times().of_new_locks());
            if held.versioning() == Some(Versioning::Enabled) && held.settings.lock != Some(lock) {
                held.state.force_step();
                held.settings.lock = Some(lock);
            }
        };
        let changed = self.change_bucket(bucket, change).await?;
        if !changed.exists() {
            return Err(Error::NoSuchBucket);
        } else if changed.settings.lock.is_none() {
            return Err(Error::LockNeedsVersioning);
        }
        // Also if nothing has changed, since whoever made the change may have failed here.
        if rule("change_of_lock_seals_the_shards") {
            self.enforce_settings(&changed).await?;
        }
        Ok(Arc::new(changed))
    }

    /// Until when a former rolling default keeps the current versions, if it still does.
    pub async fn promised_until(&self, bucket: &Bucket) -> Result<Option<Date>> {
        let now = self.proven(Times::of_locks).await?.for_any_since(bucket.created);
        Ok(bucket.settings.lock.and_then(|lock| lock.promised).filter(|&until| until > now))
    }
}
