//! Turning a bucket's versioning on, and suspending it.
//!
//! Invariant: a write that begins after a change of versioning has been answered goes by the new setting, through
//! whichever gateway. The change seals every shard, and a write reads its key's entry first, with the seal.
//!
//! A plain write reads nothing, and wins by its stamp even if it reached one replica only. So before the first change,
//! **all three** replicas of each shard are [fenced](cobble_model::Seal::is_fence) against plain writes, and tell
//! the latest stamp that they hold. Every version is stamped above that.
//!
//! With a replica away, or in a move, the gateways [end their plain writes](crate::entries::plain_writes) instead, and the stamp clock
//! gives that floor. Each object is then stored again above it, so that no failed write on that replica can remove it later.

use std::{sync::Arc, time::Duration};

use cobble_cluster::requester::{self, note_progress, regardless, while_wanted};
use cobble_model::{
    Key, Kind, Watermark,
    mutation::{reached, rule},
    shard_move::Stage,
};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Bucket, Error, Objects, Result,
    entries::scan::Row,
    schema::{
        names::parse_object,
        versioning::{Fence, Versioning},
    },
};

/// How long a member waits for all three replicas: enough for a node that has just been restarted.
const FENCE_LIMIT: Duration = Duration::from_secs(10);
const FENCE_PAUSE: Duration = Duration::from_millis(500);

impl Objects {
    /// `bucket` is the record in force.
    pub async fn set_versioning(&self, bucket: &Bucket, versioning: Versioning) -> Result<Arc<Bucket>> {
        let fenced = match bucket.versioning() {
            None => Some(self.shut_out_plain_writes(bucket).await?),
            Some(_) => None,
        };
        let is_locked = |it: &Bucket| {
            it.settings.lock.is_some() && versioning == Versioning::Suspended && rule("lock_keeps_versioning_enabled")
        };
        let change = |held: &mut Bucket| {
            if held.versioning().is_none() {
                match fenced.as_ref().filter(|fenced| fenced.shards == held.shards) {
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

    async fn shut_out_plain_writes(&self, bucket: &Bucket) -> Result<Bucket> {
        if self.can_move(bucket) {
            match self.raise_fence(bucket).await {
                Err(Error::VersioningNeedsAllReplicas | Error::StillMoving) => {}
                fenced => return fenced,
            }
        }
        Box::pin(self.fence_by_quorum(bucket)).await
    }

    /// Puts the fence into the record, where it stays for good. So a floor that an earlier attempt has found still holds.
    async fn begin_fence(&self, bucket: &Bucket, may_move: bool) -> Result<Bucket> {
        let begin = |held: &mut Bucket| {
            if (may_move || held.moving.is_none()) && held.versioning().is_none() && held.known_floor().is_none() {
                held.state.force_step();
                held.fence = Some(Fence { set: held.shards.prefix, floor: Watermark::default() });
            }
        };
        let begun = self.change_bucket(bucket, begin).await?;
        let is_in_the_way = begun.exists() && begun.versioning().is_none() && begun.moving.is_some() && !may_move;
        if is_in_the_way { Err(Error::StillMoving) } else { Ok(begun) }
    }

    /// Does what [`Self::raise_fence`] does, with two replicas of each shard, and also in a move.
    /// It goes on for as long as its client waits, and a repeated request goes on where the last stopped.
    async fn fence_by_quorum(&self, bucket: &Bucket) -> Result<Bucket> {
        let begun = self.begin_fence(bucket, true).await?;
        if begun.versioning().is_some() || !begun.exists() {
            return Ok(begun);
        }
        reached("bucket_fenced_by_quorum");
        let floor = match begun.known_floor() {
            Some(floor) => floor,
            None => {
                let floor = regardless(self.find_floor(&begun)).await?;
                note_progress();
                // So the next look takes that change of the record for this request's own.
                requester::last_look(Duration::MAX).await?;
                floor
            }
        };
        let fenced = Bucket { fence: Some(Fence { set: begun.shards.prefix, floor }), ..begun };
        if rule("fence_buries_failed_writes") {
            while_wanted(self.bury_plain_writes(&fenced)).await?;
        }
        note_progress();
        Ok(fenced)
    }

    /// Stores each object again that a failed plain write could still replace.
    async fn bury_plain_writes(&self, fenced: &Bucket) -> Result<()> {
        let (shared, floor, client) = (Arc::new(fenced.clone()), fenced.least_stamp(), requester::current());
        let bury = move |objects: Arc<Self>, key: Key| {
            let (bucket, client) = (shared.clone(), client.clone());
            async move {
                // A write to a move's new set replaces an old entry whatever its stamp, but has left an intent.
                let new = bucket.current_place(&key);
                let is_safe = new != key
                    && !bucket.has_frozen(&key)
                    && objects.read_entry(&bucket, &key).await?.1.is_some_and(|entry| entry.stamp > floor)
                    && !objects.has_intent(&new).await?;
                if !is_safe {
                    objects.bury_swaps_of(&bucket, &parse_object(&key.name)?, floor).await?;
                }
                // Most batches run in tasks of their own, which know no requester.
                client.inspect(|client| client.note_progress());
                Ok(())
            }
        };
        let is_exposed = |row: &Row| {
            note_progress();
            row.stamp <= floor || row.key.bucket() != Some(fenced.shards.prefix)
        };
        self.for_each_row(self.scan_bucket(fenced, Kind::OBJECT, b""), is_exposed, bury).await
    }

    /// Also puts it into the record.
    async fn find_floor(&self, begun: &Bucket) -> Result<Watermark> {
        self.seal_with_step(begun).await?;
        if let Some(moving) = begun.overlay().filter(|it| it.stage < Stage::Copying) {
            self.seal_old_set(begun, moving).await?;
        }
        sleep_until(self.end_plain_writes(begun).await?).await;
        let of_shard = |shard| async move { self.above_plain_writes(&Key::new(shard, Kind::OBJECT, &[])).await };
        let floor = try_join_all(begun.all_shards().map(of_shard)).await?.into_iter().max().unwrap_or_default();
        let note = |held: &mut Bucket| {
            if held.versioning().is_none() && held.fence == begun.fence {
                held.fence = Some(Fence { set: begun.shards.prefix, floor });
            }
        };
        self.change_bucket(begun, note).await.map(|_| floor)
    }

    /// Returns the record under which the shards were fenced, with the floor that was learned.
    async fn raise_fence(&self, bucket: &Bucket) -> Result<Bucket> {
        let deadline = Instant::now() + FENCE_LIMIT;
        while !self.can_move(bucket) && rule("fence_needs_all_three") {
            pause(deadline).await?;
        }
        let begun = self.begin_fence(bucket, false).await?;
        if begun.versioning().is_some() || !begun.exists() {
            return Ok(begun);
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
    note_progress();
    if Instant::now() < deadline { Ok(()) } else { Err(Error::VersioningNeedsAllReplicas) }
}
