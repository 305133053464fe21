//! Waiting until a [move](super::moving) has put each entry on all three replicas of its new shard.
//!
//! Invariant: the old set is given up only then. A copy on two replicas is as safe as a recent write, but its object may be
//! years old, and an accepted loss must not take it. A later write stands for the copy only if it has deleted that object,
//! and not if it has moved a version between its key's head and its archive.
//!
//! A replica may have no room for all copies beside the old entries. Those that have their three are then **erased early**.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::{Error::DiskFull, Rank};
use cobble_model::{
    Entry, Key, Kind,
    mutation::{reached, rule},
    shard_move::is_copy,
    versions::Number,
};
use futures::{FutureExt, future::try_join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    Bucket, Error, Objects, Result,
    entries::freezing::MOVERS_LIMIT,
    schema::{
        names::{self, ARCHIVED, KINDS},
        object::Head,
        shards::Move,
    },
};

/// Lets a copy that two replicas have acknowledged reach the third.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// About so many names are kept in memory. Their entries take up to 256 MiB.
const ERASURES_IN_ROUND: usize = 16_384;

impl Objects {
    /// Returns once all three replicas of the new set hold what is left of each live entry of the old set.
    /// After an error the stage must begin again.
    pub(super) async fn await_third_copies(&self, bucket: &Bucket, moving: &Move) -> Result<()> {
        for kind in KINDS {
            let (mut from, mut advanced, mut is_full) = (Bytes::new(), Instant::now(), false);
            while let Some(first) = self.first_without_third_copy(bucket, moving, (kind, &from), is_full).await? {
                if first != from {
                    (from, advanced) = (first, Instant::now());
                } else if is_full {
                    return Err(DiskFull.into());
                }
                sleep((advanced.elapsed() / 8).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
                if self.current(bucket).await?.moving != bucket.moving {
                    return Err(Error::Conflict);
                }
                is_full = self.cluster.has_full_replica(bucket.shards()).await && self.can_move(bucket);
            }
        }
        Ok(())
    }

    /// The first name of the old set, of this kind and not before `from`, that has no three copies in the new one. A full
    /// replica takes a missed copy only from the mover, who then `sends_again`.
    async fn first_without_third_copy(
        &self,
        bucket: &Bucket,
        moving: &Move,
        (kind, from): (Kind, &Bytes),
        sends_again: bool,
    ) -> Result<Option<Bytes>> {
        let job = Arc::new((bucket.clone(), moving.clone(), Mutex::new(Vec::new())));
        let shared = job.clone();
        let check = move |objects: Arc<Self>, key: Key| {
            let job = shared.clone();
            async move {
                let (bucket, moving, failed) = &*job;
                let check = async {
                    match objects.require_three_copies(bucket, &key).await {
                        Err(Error::ReplicaAway) if sends_again && rule("full_replica_is_sent_its_copies") => {
                            objects.copy_entry(bucket, moving, &key, Rank::Successor).await?;
                            sleep(SHORTEST_PAUSE).await;
                            objects.require_three_copies(bucket, &key).await
                        }
                        checked => checked,
                    }
                };
                check.await.inspect_err(|_| failed.lock().push(key.name.clone()))
            }
        };
        let mut scan = self.scan_set(&moving.other, kind);
        scan.skip_to(from.to_vec());
        match self.for_each_row(scan, |_| true, check).await {
            // Batches begin in the order of their names, and each that has begun is finished.
            Err(Error::ReplicaAway) => job.2.lock().iter().min().cloned().map(Some).ok_or(Error::ReplicaAway),
            checked => checked.map(|()| None),
        }
    }

    /// Erases some of the old entries that have three copies, and says whether there were any.
    pub(super) async fn erase_copied(&self, bucket: &Bucket, moving: &Move) -> Result<bool> {
        let may_erase = rule("stalled_move_erases_what_is_copied");
        if !may_erase || !self.is_whole(&Vec::from_iter(bucket.all_shards())) {
            return Ok(false);
        }
        let keys = self.some_with_three_copies(bucket, moving).await?;
        if keys.is_empty() || !self.announce_erasure(bucket, moving).await? {
            return Ok(false);
        }
        let erase = |objects: Arc<Self>, keys: Arc<[Key]>| async move {
            Ok(try_join_all(keys.iter().map(|key| objects.cluster.erase(key))).await.map(drop)?)
        };
        self.work_off(|feed| async move { feed.give(keys, |key| key.name.len() as u64).map(|_| Ok(())).await }, erase)
            .await?;
        Ok(true)
    }

    async fn some_with_three_copies(&self, bucket: &Bucket, moving: &Move) -> Result<Vec<Key>> {
        let job = Arc::new((bucket.clone(), Mutex::new(Vec::new())));
        let shared = job.clone();
        let check = move |objects: Arc<Self>, key: Key| {
            let job = shared.clone();
            async move {
                let (bucket, found) = &*job;
                if objects.require_three_copies(bucket, &key).await.is_ok() {
                    found.lock().push(key);
                }
                Ok(())
            }
        };
        for kind in KINDS {
            self.for_each_row(
                self.scan_set(&moving.other, kind),
                |_| job.1.lock().len() < ERASURES_IN_ROUND,
                check.clone(),
            )
            .await?;
        }
        Ok(std::mem::take(&mut *job.1.lock()))
    }

    /// A reader may have missed a copy, and be about to find the old set empty. This takes a step, whose seal makes it read again.
    /// Says whether all replicas have that.
    async fn announce_erasure(&self, bucket: &Bucket, moving: &Move) -> Result<bool> {
        let marked = Some(Move { first_step: 0, ..moving.clone() });
        let mark = |held: &mut Bucket| {
            if held.moving == bucket.moving || held.moving == marked {
                held.state.force_step();
                held.moving.clone_from(&marked);
            }
        };
        let (record, old) = (self.change_bucket(bucket, mark).await?, &moving.other);
        if record.moving != marked || !record.exists() {
            return Ok(false);
        }
        let seal = record.seal(old, moving.stage.access(), record.state.step());
        let seals = old.partitions.iter().map(|&shard| self.cluster.seal_all(shard, old.prefix, seal, MOVERS_LIMIT));
        Ok(!try_join_all(seals).await?.contains(&false))
    }

    /// For an entry of the old set. [`Error::ReplicaAway`] passes by waiting. If two replicas hold nothing, an accepted loss has
    /// taken the copy.
    async fn require_three_copies(&self, bucket: &Bucket, old: &Key) -> Result<()> {
        let place = bucket.current_place(old);
        let answers = self.cluster.replicas_holding(&place, MOVERS_LIMIT).await;
        match answers.iter().filter(|held| held.is_none()).count() {
            0 if answers.len() == 3 => {}
            0 | 1 => return Err(Error::ReplicaAway),
            _ => return Err(Error::StillMoving),
        }
        let may_have_moved_it = |held: &Entry| match place.kind() {
            _ if is_copy(&place, held.stamp) => false,
            Kind::OBJECT => held.head().is_some_and(|head| Head::decode(head).is_ok_and(|it| it.history.is_some())),
            kind => kind == ARCHIVED && held.content.is_none(),
        };
        if answers.iter().flatten().any(may_have_moved_it) && rule("third_copy_holds_the_version") {
            return Box::pin(self.require_version_on_three(bucket, old)).await;
        }
        Ok(())
    }

    /// A replica that has once held a version keeps it aside, in whatever order it gets the later writes.
    async fn require_version_on_three(&self, bucket: &Bucket, old: &Key) -> Result<()> {
        let current_in = |entry: &Entry| -> Option<Number> {
            Some(Head::decode(entry.head()?).ok()?.history.map(|it| it.current).unwrap_or_default())
        };
        let (key, number) = match old.kind() {
            ARCHIVED => names::parse_archived(&old.name)?,
            _ => match self.cluster.read_final(old).await?.entry.as_ref().and_then(current_in) {
                Some(number) => (names::parse_object(&old.name)?, number),
                None => return Ok(()),
            },
        };
        let places = [bucket.object_key(&key), bucket.archived_key(&key, number)];
        let [heads, archived] = places.each_ref().map(|place| self.cluster.replicas_holding(place, MOVERS_LIMIT));
        let (heads, archived) = futures::join!(heads, archived);
        if heads.iter().flatten().filter(|it| current_in(it) == Some(number)).count() == 3
            || archived.iter().flatten().filter(|it| it.content.is_some()).count() == 3
            || self.find_numbered(bucket, &key, number).await?.is_none()
        {
            return Ok(());
        }
        reached("move_waits_for_a_version");
        Err(Error::ReplicaAway)
    }
}
