//! Moving a bucket to a new set of shards, stage by stage. The rules are in [`cobble_model::shard_move`].
//!
//! Invariant: every step may be taken by any node, twice, or late. A stage ends by a compare-and-set on the very record
//! that its work was done for.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_cluster::{
    Error::{DiskFull, Overloaded},
    Rank,
};
use cobble_model::{
    BucketId, Entry, Key, PartitionId, Site,
    mutation::{reached, rule},
    shard_move::{self, Overlay, Stage, is_final},
    shards::MAX_SHARDS,
    versions::is_removed_copy,
};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, sleep_until};

use crate::{
    Bucket, Error, Objects, Result,
    entries::{freezing::MOVERS_LIMIT, scan::Row},
    record::Registered,
    schema::{
        bucket_state::State,
        names::{ARCHIVED, KINDS},
        shards::{Move, ShardSet, copy_of},
    },
};

/// Lets a new record reach the gateways before its seal does, so that their requests need not ask the
/// register.
const GOSSIP_TIME: Duration = Duration::from_secs(2);
/// Lets the writes end that began in the old set. One that takes longer fails.
const DRAIN_TIME: Duration = Duration::from_secs(10);
/// Lets the swaps that met the freeze learn from the old set what has become of them, before that is erased.
const SHORTEST_COPYING: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// The moves that this node is working on.
#[derive(Default)]
pub(crate) struct Running(Mutex<BTreeSet<BucketId>>);

/// What an operator asks of a bucket.
#[derive(Clone, Debug, Default)]
pub struct Destination {
    /// A site, or `none`. Otherwise the home stays.
    pub home: Option<String>,
    /// A number to keep, or 0 to let it follow the bucket's size and traffic. Otherwise that stays as it is.
    pub shards: Option<u16>,
}

/// Whether a record of the gossip map is that of a bucket on the move.
pub(crate) fn is_moving(name: &[u8], value: &bytes::Bytes) -> bool {
    name.starts_with(Bucket::PREFIX.as_bytes())
        && Bucket::from_value(value).is_ok_and(|it| it.exists() && it.moving.is_some())
}

struct Overlaid(Bucket, Move);

pub(crate) fn overlay_of(record: &bytes::Bytes) -> Option<Box<dyn Overlay>> {
    let bucket = Bucket::from_value(record).ok()?;
    let moving = bucket.overlay()?.clone();
    Some(Box::new(Overlaid(bucket, moving)))
}

impl Overlay for Overlaid {
    fn sets(&self) -> [(BucketId, &[PartitionId]); 2] {
        [&self.1.other, &self.0.shards].map(|set| (set.prefix, &set.partitions[..]))
    }

    fn is_final(&self) -> bool {
        self.1.stage == Stage::Copying
    }

    fn beneath(&self, key: &Key) -> Key {
        self.0.place(&self.1.other, &key.name)
    }

    fn copy(&self, key: &Key, Entry { stamp, content }: Entry) -> Option<Entry> {
        let content = Some(copy_of(key.kind(), stamp, content?).ok()?);
        Some(Entry { stamp: shard_move::copy_stamp(self.1.base, key), content })
    }
}

impl Objects {
    /// Begins to move a bucket, which goes on in the background.
    pub async fn move_bucket(self: &Arc<Self>, bucket: &Bucket, to: Destination) -> Result<Arc<Bucket>> {
        let mut wanted = self.current(bucket).await?;
        if wanted.moving.is_some() {
            return Err(Error::StillMoving);
        }
        if let Some(location) = to.home {
            let home = self.home_named(Some(location.clone())).map(|site| site.to_string());
            if home.as_ref().is_some_and(|home| *home != location) {
                return Err(Error::NoSuchSite(location));
            }
            wanted.home = home;
        }
        wanted.has_fixed_shards = to.shards.map_or(wanted.has_fixed_shards, |shards| shards > 0);
        let count = to.shards.filter(|&shards| shards > 0).unwrap_or(wanted.shards().len() as u16).min(MAX_SHARDS);
        let partitions = self.choose_shards(wanted.home.as_deref().map(Site::from), count).await?;
        self.begin_move(&wanted, partitions).await.map(Arc::new)
    }

    /// `wanted` is the record in force, but for its home and whether its shards are fixed.
    pub(crate) async fn begin_move(self: &Arc<Self>, wanted: &Bucket, partitions: Vec<PartitionId>) -> Result<Bucket> {
        // It would stall, and hold up the collection of garbage meanwhile.
        if self.cluster.has_full_replica(&[wanted.shards(), &partitions].concat()).await && rule("move_needs_room") {
            return Err(DiskFull.into());
        }
        // A gateway of 0.5 archives old versions in the new set alone, where a loss amid the move would take them.
        if wanted.fence.is_some() && !self.cluster.all_have_reached(crate::Format::RELEASE_0_6).await {
            return Err(Error::NeedsUpgrade);
        }
        let other = ShardSet { prefix: BucketId(self.random()), partitions };
        let moving =
            Move { stage: Stage::Preparing, other: other.clone(), base: 0, first_step: 0, mover: self.cluster.id() };
        let begin = |held: &mut Bucket| {
            if held.moving.is_some() || held.shards != wanted.shards {
                return;
            }
            // The node of an attempt to delete the bucket may have died before any seal made others end it.
            if held.state == wanted.state && rule("move_ends_an_open_deletion") {
                held.state.fail(wanted.state.step());
            }
            if held.state.take_step() {
                (held.home, held.has_fixed_shards) = (wanted.home.clone(), wanted.has_fixed_shards);
                held.moving = Some(moving.clone());
            }
        };
        let begun = self.change_bucket(wanted, begin).await?;
        if !begun.sets().any(|set| *set == other) {
            return Err(Error::StillMoving);
        }
        self.work_on_move(begun.clone());
        Ok(begun)
    }

    /// As far as this node has heard.
    pub fn moving_buckets(&self) -> Vec<Bucket> {
        self.watched::<Bucket>().filter(|bucket| bucket.moving.is_some()).collect()
    }

    /// What the present stage of the bucket's move has to wait for, as far as this node can tell.
    pub async fn obstacle_of_move(&self, bucket: &Bucket) -> Option<&'static str> {
        let moving = bucket.moving.as_ref()?;
        let needed = match moving.stage {
            Stage::Preparing | Stage::Copying => bucket.shards(),
            Stage::Draining | Stage::Freezing => &moving.other.partitions,
            Stage::Clearing => return None,
        };
        if !self.is_whole(needed) {
            return Some("a replica that is away or being replaced");
        }
        (moving.stage == Stage::Copying && self.cluster.has_full_replica(needed).await).then_some("room on a full node")
    }

    /// Takes up the moves that are this node's, and those of dead nodes for which it is the housekeeper.
    pub(crate) fn resume_moves(self: &Arc<Self>) {
        for bucket in self.moving_buckets() {
            let Some(Move { mover, .. }) = bucket.moving else { continue };
            let is_abandoned = || !self.cluster.is_at_work(mover) && self.is_housekeeper(&bucket);
            if (mover == self.cluster.id() || is_abandoned()) && rule("moves_are_resumed") {
                self.work_on_move(bucket);
            }
        }
    }

    fn work_on_move(self: &Arc<Self>, bucket: Bucket) {
        let Some(id) = bucket.new_set().map(|set| set.prefix).filter(|&id| self.moves.0.lock().insert(id)) else {
            return;
        };
        let objects = self.clone();
        self.cluster.spawn(async move {
            let mut failures = 0u32;
            loop {
                let step = async {
                    let current = objects.current(&bucket).await?;
                    let goes_on = current.new_set() == bucket.new_set();
                    if goes_on { objects.take_step(&current).await.map(|()| true) } else { Ok(false) }
                };
                match step.await {
                    Ok(true) => failures = 0,
                    Ok(false) | Err(Error::NoSuchBucket | Error::BucketReplaced) => break,
                    Err(error) => {
                        failures += 1;
                        if failures > 8 && failures.is_power_of_two() {
                            tracing::warn!(bucket = bucket.name, %error, "a bucket's move is held up");
                        }
                        sleep(RETRY_PAUSE * failures.isqrt().min(12)).await;
                    }
                }
            }
            objects.moves.0.lock().remove(&id);
        });
    }

    /// Does the work of the present stage, and ends it.
    async fn take_step(&self, bucket: &Bucket) -> Result<()> {
        let Some(moving) = &bucket.moving else { return Ok(()) };
        if let State::Deleting { attempt } = bucket.state {
            sleep(DRAIN_TIME).await;
            return self.change_bucket(bucket, |held| held.state.fail(attempt)).await.map(drop);
        }
        match moving.stage {
            Stage::Preparing => {
                // Writes take two trips from now on. The holds give gossip another trip.
                sleep(GOSSIP_TIME / 4).await;
                if !self.can_move(bucket) && rule("move_waits_for_its_replicas") {
                    return Err(Error::ReplicaAway);
                }
                // No lineage is read from a frozen set.
                self.resolve_attempts_in(bucket).await?;
                let ShardSet { prefix, partitions } = &moving.other;
                let holds =
                    partitions.iter().map(|&shard| self.cluster.hold(shard, *prefix, bucket.name.clone().into()));
                let base = shard_move::base_above(try_join_all(holds).await?.into_iter().max().unwrap_or_default());
                let (old, step) = (bucket.shards.clone(), bucket.state.step());
                let seal = |&shard| self.cluster.seal_all(shard, old.prefix, bucket.seal_of_shards(step), MOVERS_LIMIT);
                if try_join_all(old.partitions.iter().map(seal)).await?.contains(&false) {
                    return Err(Error::ReplicaAway);
                }
                let draining =
                    Move { stage: Stage::Draining, other: old, base, first_step: step + 1, ..moving.clone() };
                self.end_stage(bucket, &moving.other, Some(draining)).await?;
            }
            Stage::Draining => {
                sleep(GOSSIP_TIME).await;
                // Should a replica be away, those that were frozen must open again all the same.
                self.seal_old_set(bucket, moving).await?;
                let before = self.digest_old_set(bucket, moving, MOVERS_LIMIT).await?;
                sleep(DRAIN_TIME).await;
                let after = self.digest_old_set(bucket, moving, MOVERS_LIMIT).await?;
                // The replicas of a shard in which swaps go on all the time are equal only once those pause.
                let is_busy = |before: &[u64], after: &[u64]| after.iter().all(|digest| !before.contains(digest));
                if !before.iter().zip(&after).all(|(before, after)| is_final(after) || is_busy(before, after)) {
                    return Err(Error::ReplicaAway);
                }
                self.enter(bucket, moving, Stage::Freezing).await?;
            }
            Stage::Freezing => {
                sleep(GOSSIP_TIME).await;
                self.freeze(bucket, moving, MOVERS_LIMIT).await?;
            }
            Stage::Copying => {
                let swaps_end = sleep(SHORTEST_COPYING * u32::from(rule("old_set_outlasts_its_swaps")));
                let mut copied = self.copy_all(bucket, moving).await;
                if copied.is_ok() && rule("move_waits_for_the_third_copy") {
                    copied = self.await_third_copies(bucket, moving).await;
                }
                if matches!(copied, Err(Error::Cluster(DiskFull))) && rule("stalled_move_erases_what_is_deleted") {
                    self.erase_deleted(bucket, moving).await?;
                }
                if matches!(copied, Err(Error::Cluster(DiskFull))) {
                    self.resolve_attempts_in(bucket).await?;
                    sleep_until(swaps_end.deadline()).await;
                    if self.erase_copied(bucket, moving).await? {
                        return Ok(());
                    }
                }
                copied?;
                self.resolve_attempts_in(bucket).await?;
                swaps_end.await;
                self.enter(bucket, moving, Stage::Clearing).await?;
            }
            Stage::Clearing => {
                sleep(GOSSIP_TIME).await;
                self.seal_old_set(bucket, moving).await?;
                self.lift_holds(&bucket.shards).await?;
                self.erase_set(&moving.other).await?;
                self.end_stage(bucket, &bucket.shards, None).await?;
                reached("bucket_moved");
            }
        }
        Ok(())
    }

    /// A listing of the bucket shows in the old set exactly what has yet to be copied. So whoever takes over repeats no
    /// copy.
    async fn copy_all(&self, bucket: &Bucket, moving: &Move) -> Result<()> {
        let rank = if rule("move_passes_the_capacity") { Rank::Successor } else { Rank::New };
        let job = Arc::new((bucket.clone(), moving.clone(), Mutex::new(None), self.begin_copies(bucket)));
        // An entry that cannot be copied must not keep the others back, unless their claims would only take more of a full
        // disk, or the cause is not that entry.
        let shared = job.clone();
        let copy = move |objects: Arc<Self>, key: Key| {
            let job = shared.clone();
            async move {
                let (bucket, moving, failure, copies) = &*job;
                match objects.copy_entry(bucket, moving, &key, rank).await {
                    Err(error @ Error::Cluster(DiskFull | Overloaded)) => return Err(error),
                    Err(error) => *failure.lock() = Some(error),
                    Ok(entry) => objects.note_copy(bucket, copies, entry),
                }
                Ok(())
            }
        };
        for kind in KINDS.into_iter().filter(|&kind| kind != ARCHIVED || rule("move_copies_old_versions")) {
            let is_old = |row: &Row| row.key.bucket() == Some(moving.other.prefix);
            self.for_each_row(self.scan_bucket(bucket, kind, b""), is_old, copy.clone()).await?;
        }
        self.end_copies(bucket, &job.3);
        job.2.lock().take().map_or(Ok(()), Err)
    }

    /// Makes room for a move that has run out of it, by erasing the old entries of keys that members have deleted.
    async fn erase_deleted(&self, bucket: &Bucket, moving: &Move) -> Result<()> {
        let bucket = Arc::new(bucket.clone());
        let erase_if_deleted = move |objects: Arc<Self>, key: Key| {
            let over = bucket.current_place(&key);
            async move {
                let over = match objects.cluster.read(&over).await {
                    // Only one replica had room for it. The other erasures must go on, to make room for this one.
                    Err(DiskFull) if rule("lone_copy_holds_up_no_erasure") => None,
                    found => found?.entry,
                };
                // That version is in its head, which the third replica may lack.
                let is_promoted = |over: &Entry| {
                    key.kind() == ARCHIVED
                        && is_removed_copy(over.version())
                        && rule("promoted_version_is_not_erased_early")
                };
                if over.is_some_and(|over| shard_move::may_erase_early(over.content.is_none() && !is_promoted(&over))) {
                    objects.cluster.erase(&key).await?;
                }
                Ok(())
            }
        };
        for kind in KINDS {
            self.for_each_row(self.scan_set(&moving.other, kind), |_| true, erase_if_deleted.clone()).await?;
        }
        Ok(())
    }

    /// Places the holds that an accepted loss may have taken from this partition.
    pub(super) async fn restore_holds(&self, partition: PartitionId) -> Result<()> {
        for bucket in self.moving_buckets().into_iter().filter(|_| rule("lost_holds_are_placed_again")) {
            let is_held = bucket.moving_to().is_some_and(|(stage, _)| stage < Stage::Clearing);
            if let Some(set) = bucket.new_set().filter(|set| is_held && set.partitions.contains(&partition)) {
                self.cluster.hold(partition, set.prefix, bucket.name.clone().into()).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn lift_holds(&self, set: &ShardSet) -> Result<()> {
        Ok(try_join_all(set.partitions.iter().map(|&shard| self.cluster.lift_hold(shard, set.prefix)))
            .await
            .map(drop)?)
    }

    /// Deletes the entries of a set that no request can use any more.
    pub(crate) async fn erase_set(&self, set: &ShardSet) -> Result<()> {
        let erase = |objects: Arc<Self>, key: Key| async move { Ok(objects.cluster.erase(&key).await?) };
        let erase_kind = |kind| self.for_each_row(self.scan_set(set, kind), |_| true, erase);
        try_join_all(KINDS.map(erase_kind)).await.map(drop)
    }

    /// Lifts the holds on this node's partitions whose bucket is gone. A hold is placed only for a move that is on
    /// record.
    pub(crate) async fn lift_orphaned_holds(&self) -> Result<()> {
        for (shard, prefix, name) in self.cluster.local_holds().await {
            let bucket = self.lookup::<Bucket>(&String::from_utf8_lossy(&name)).await?.filter(Bucket::exists);
            let is_needed = bucket.as_ref().and_then(Bucket::new_set).is_some_and(|set| set.prefix == prefix);
            if !is_needed && rule("orphaned_holds_are_lifted") {
                self.cluster.lift_hold(shard, prefix).await?;
            }
        }
        Ok(())
    }
}
