//! Turning a bucket's versioning on, and suspending it.
//!
//! Invariant: a write that begins after a change of versioning has been answered goes by the new setting, through
//! whichever gateway. The change seals every shard, and a write reads its key's entry first, with the seal.
//!
//! A plain write reads nothing, and wins by its stamp even if it reached one replica only. So before the first change,
//! **all three** replicas of each shard are [fenced](cobble_model::shard_move::SWAPS_ONLY) against plain writes, and tell
//! the latest stamp that they hold. Every version is stamped above that.

use std::{sync::Arc, time::Duration};

use cobble_model::{Watermark, mutation::rule};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::{
    Bucket, Error, Objects, Result,
    schema::versioning::{Fence, Versioning},
};

/// How long a member waits for all three replicas: enough for a node that has just been restarted.
const FENCE_LIMIT: Duration = Duration::from_secs(10);
const FENCE_PAUSE: Duration = Duration::from_millis(500);

impl Objects {
    /// `bucket` is the record in force. The first change needs all the replicas of a bucket that is not empty, and others a quorum.
    pub async fn set_versioning(&self, bucket: &Bucket, versioning: Versioning) -> Result<Arc<Bucket>> {
        let fenced = match bucket.versioning() {
            None => Some(self.shut_out_plain_writes(bucket, versioning).await?),
            Some(_) => None,
        };
        let is_locked = |it: &Bucket| {
            it.settings.lock.is_some() && versioning == Versioning::Suspended && rule("lock_keeps_versioning_enabled")
        };
        let change = |held: &mut Bucket| {
            if held.versioning().is_none() {
                match fenced.as_ref().filter(|fenced| fenced.shards == held.shards && held.moving.is_none()) {
                    Some(fenced) => held.fence = fenced.fence,
                    None => return,
                }
            }
            if held.versioning() != Some(versioning) && !is_locked(held) {
                held.state.force_step();
                held.settings.versioning = Some(versioning);
            }
        };
        let changed = self.change_bucket(bucket, change).await?;
        if !changed.exists() {
            return Err(Error::NoSuchBucket);
        } else if changed.versioning().is_none() {
            return Err(Error::StillMoving);
        } else if is_locked(&changed) {
            return Err(Error::LockNeedsVersioning);
        }
        // Also if nothing has changed, since whoever made the change may have failed here.
        if rule("change_of_versioning_seals_the_shards") {
            self.enforce_settings(&changed).await?;
        }
        Ok(Arc::new(changed))
    }

    /// A fresh start is the second choice, since it makes every gateway's record useless.
    async fn shut_out_plain_writes(&self, bucket: &Bucket, versioning: Versioning) -> Result<Bucket> {
        if self.can_move(bucket) {
            return match self.raise_fence(bucket).await {
                Err(error @ Error::VersioningNeedsAllReplicas) => {
                    self.start_afresh(bucket, versioning).await?.ok_or(error)
                }
                fenced => fenced,
            };
        }
        match self.start_afresh(bucket, versioning).await? {
            Some(started) => Ok(started),
            None => self.raise_fence(bucket).await,
        }
    }

    /// Returns the record under which the shards were fenced, with the floor that was learned.
    async fn raise_fence(&self, bucket: &Bucket) -> Result<Bucket> {
        let deadline = Instant::now() + FENCE_LIMIT;
        while !self.can_move(bucket) && rule("fence_needs_all_three") {
            pause(deadline).await?;
        }
        let begin = |held: &mut Bucket| {
            if held.moving.is_none() && held.versioning().is_none() {
                held.state.force_step();
                held.fence = Some(Fence { set: held.shards.prefix, floor: Watermark::default() });
            }
        };
        let begun = self.change_bucket(bucket, begin).await?;
        if begun.versioning().is_some() || !begun.exists() {
            return Ok(begun);
        } else if begun.moving.is_some() {
            return Err(Error::StillMoving);
        }
        let (set, seal) = (begun.shards.prefix, begun.seal_of_shards(begun.state.step()));
        let fence = |shard| async move {
            loop {
                let limit = deadline.saturating_duration_since(Instant::now()).max(FENCE_PAUSE);
                match self.cluster.fence(shard, set, seal, limit).await? {
                    Some(floor) => return Result::<_>::Ok(floor),
                    None => pause(deadline).await?,
                }
            }
        };
        let floor = try_join_all(begun.shards().iter().copied().map(fence)).await?.into_iter().max();
        Ok(Bucket { fence: Some(Fence { set, floor: floor.unwrap_or_default() }), ..begun })
    }
}

async fn pause(deadline: Instant) -> Result<()> {
    sleep(FENCE_PAUSE).await;
    if Instant::now() < deadline { Ok(()) } else { Err(Error::VersioningNeedsAllReplicas) }
}
