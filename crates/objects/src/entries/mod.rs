//! A bucket's entries, wherever they lie. This file reads one, [`commit`] changes one, and [`scan`] lists them.
//!
//! Invariant: an answer is given only if no seal or resolved watermark that it met shows the bucket's
//! record to be out of date in a way that matters. Otherwise the request starts again with a newer record. A bucket at
//! rest pays one comparison.

pub(crate) mod burial;
pub(crate) mod change;
mod commit;
pub(crate) mod freezing;
pub(crate) mod intent;
pub(crate) mod notes;
pub(crate) mod pace;
pub(crate) mod plain_writes;
pub(crate) mod queues;
pub(crate) mod scan;
pub(crate) mod seals;
mod swap;
pub(crate) mod traces;

use std::{borrow::Cow, collections::BTreeSet, time::Duration};

use cobble_cluster::{
    Error::{DiskFull, Moved},
    Found, Promise,
};
use cobble_model::{
    BucketId, Entry, Key, PartitionId, Seal, Watermark,
    mutation::{Limit, reached, rule},
    shard_move::{self, Access},
};
use futures::{
    FutureExt,
    future::{try_join, try_join_all},
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    Bucket, Error, Objects, Result,
    entries::seals::Shows,
    schema::{object::Provisional, shards::Move},
};

/// How often a request that waits for a newer record looks whether gossip has brought it.
pub(crate) const GLANCE: Duration = Duration::from_millis(10);
/// A lookup over the longest links.
const LONGEST_TURN: Duration = Duration::from_millis(400);
/// How many sealed shards a gateway caches. A miss costs one extra call.
const MAX_SEALED: Limit = Limit::new(4096, 3);

/// The old shards that this gateway has seen sealed on a quorum.
#[derive(Default)]
pub(crate) struct Sealed(Mutex<BTreeSet<(BucketId, PartitionId)>>);

/// What a request has met that may show its record of the bucket to be out of date.
#[derive(Clone, Copy, Default)]
pub(crate) struct Signs {
    /// The highest seal in the set that takes writes, and in the old set.
    pub seal: Seal,
    pub old_seal: Seal,
    /// The highest resolved watermark of a new shard under which the request looked.
    pub resolved: Watermark,
}

impl Signs {
    /// The latest step of a move, or attempt to delete the bucket.
    pub(crate) fn step(self) -> u64 {
        self.seal.step().max(self.old_seal.step())
    }
}

impl Objects {
    /// Runs a member's request once this site's line has room for it.
    pub(crate) fn admit<T>(&self, request: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
        // Each function that passes it on would hold a copy, which made every connection's state ten times as large.
        let request = Box::pin(request);
        let judged = async {
            match request.await {
                Err(Error::Cluster(error)) => Err(error),
                outcome => Ok(outcome),
            }
        };
        async { self.cluster.admit(judged).await? }
    }

    /// The key's newest entry, and where that lies.
    pub(crate) async fn read_entry(&self, bucket: &Bucket, key: &Key) -> Result<(Key, Option<Entry>)> {
        self.read_with_record(bucket, key, None).await.map(|(_, _, key, entry)| (key, entry))
    }

    /// The same, after a record that is no older than any seal which the read met.
    pub(crate) async fn read_to_change(&self, bucket: &Bucket, key: &Key) -> Result<(Bucket, Key, Option<Entry>)> {
        self.read_past_seals(self.latest(bucket).into_owned(), key, None).await
    }

    /// The same by the first trip of the swap that is to follow, unless the bucket is moving. The promise is for the very
    /// entry that it returns.
    pub(crate) async fn read_to_swap(
        &self,
        bucket: &Bucket,
        key: &Key,
    ) -> Result<((Bucket, Key, Option<Entry>), Option<Promise>)> {
        let bucket = self.latest(bucket).into_owned();
        let asked = bucket.current_place(key);
        let (found, promise) = match bucket.overlay() {
            None => Box::pin(self.cluster.read_to_swap(&asked, bucket.least_stamp())).await?.unzip(),
            Some(_) => (None, None),
        };
        let promised = found.as_ref().map(|found| found.entry.as_ref().map(|entry| entry.stamp));
        let (bucket, place, entry) = self.read_past_seals(bucket, key, found).await?;
        let holds = bucket.overlay().is_none() && place == asked && promised == Some(entry.as_ref().map(|it| it.stamp));
        Ok(((bucket, place, entry), promise.flatten().filter(|_| holds)))
    }

    async fn read_past_seals(
        &self,
        mut bucket: Bucket,
        key: &Key,
        mut found: Option<Found>,
    ) -> Result<(Bucket, Key, Option<Entry>)> {
        loop {
            let (used, step, place, entry) = self.read_with_record(&bucket, key, found.take()).await?;
            if step <= used.state.step() || !rule("writer_heeds_a_change_of_versioning") {
                return Ok((used.into_owned(), place, entry));
            }
            bucket = self.record_that(&used, |newer| newer.state.step() >= step).await?;
        }
    }

    /// Also returns the record by which it read, and the number of the latest seal. `found` stands in for the first read.
    async fn read_with_record<'a>(
        &self,
        bucket: &'a Bucket,
        key: &Key,
        mut found: Option<Found>,
    ) -> Result<(Cow<'a, Bucket>, u64, Key, Option<Entry>)> {
        let (mut bucket, mut sighted) = (Cow::Borrowed(bucket), None);
        loop {
            let key = bucket.current_place(key);
            let at_rest = |Found { entry, seal, .. }| (key.clone(), entry, Signs { seal, ..Signs::default() });
            let read = match (bucket.overlay(), found.take()) {
                (Some(moving), _) => Box::pin(self.read_both(&bucket, moving, key.clone())).await,
                (None, Some(found)) => Ok(at_rest(found)),
                (None, None) => {
                    self.cluster.read_homed(&key, bucket.home.as_deref()).await.map(at_rest).map_err(Error::from)
                }
            };
            if let Err(Error::Cluster(Moved)) = read {
                bucket = Cow::Owned(Box::pin(self.record_after_freezing(&bucket, &key)).await?);
                continue;
            }
            let (key, entry, signs) = read?;
            if let Some(newer) = self.superseding(&bucket, signs).await? {
                bucket = Cow::Owned(*newer);
                continue;
            }
            let provisional = entry.as_ref().and_then(|entry| Provisional::of(&key, entry.head()?));
            if let Some(it) = provisional.filter(|it| sighted != Some(it.permit) && rule("read_records_a_sighting")) {
                reached("read_met_a_provisional_object");
                // Mostly its own gateway has recorded one, and readers who all write that key get in each other's way.
                if Box::pin(self.sighting(&bucket, it.permit)).await?.is_none() {
                    Box::pin(self.record_sighting(&bucket, &key, &it)).await?;
                }
                sighted = Some(it.permit);
                continue;
            }
            let is_live = entry.as_ref().is_some_and(|entry| entry.content.is_some());
            let confirmed = self.confirm(&bucket, signs.step(), Shows::of(&key, is_live)).await;
            match self.after_fresh_start(&bucket, &key, &confirmed) {
                Some(newer) => bucket = Cow::Owned(newer),
                None => return confirmed.map(|()| (bucket, signs.step(), key, entry)),
            }
        }
    }

    /// A read of `key` has found it late in a frozen shard, where it cannot be settled. Returns a record under which that
    /// shard is final or open again.
    pub(crate) async fn record_after_freezing(&self, bucket: &Bucket, key: &Key) -> Result<Bucket> {
        let old = bucket.place(bucket.overlay().map_or(&bucket.shards, |moving| &moving.other), &key.name);
        self.end_freezing(bucket, &old).await
    }

    /// A copy that full replicas cannot take counts as absent, since the old set shows the same.
    async fn read_new_set(&self, bucket: &Bucket, moving: &Move, key: &Key) -> cobble_cluster::Result<Found> {
        match self.cluster.read_homed(key, bucket.home.as_deref()).await {
            Err(DiskFull) => {
                let (held, seal) = Box::pin(self.cluster.highest_stamp(key)).await?;
                let is_a_copy = held == Some(shard_move::copy_stamp(moving.base, key));
                is_a_copy.then(|| Found { seal, ..Found::default() }).ok_or(DiskFull)
            }
            found => found,
        }
    }

    async fn read_both(&self, bucket: &Bucket, moving: &Move, key: Key) -> Result<(Key, Option<Entry>, Signs)> {
        let old_key = bucket.place(&moving.other, &key.name);
        let read = async {
            let new = self.read_new_set(bucket, moving, &key);
            let old = match bucket.has_frozen(&old_key) {
                true => self.cluster.read_final(&old_key).left_future(),
                false => self.cluster.read_homed(&old_key, bucket.home.as_deref()).right_future(),
            };
            tokio::pin!(new, old);
            let (new, old_found) = tokio::select! {
                biased;
                new = &mut new => (new?, None),
                old = &mut old => (new.await?, Some(old)),
            };
            let signs = Signs { seal: new.seal, ..Signs::default() };
            if new.entry.is_some() {
                return Ok((key.clone(), new.entry, signs));
            }
            reached("read_from_the_old_set");
            let old = if let Some(found) = old_found { found? } else { old.await? };
            Ok((old_key.clone(), old.entry, Signs { old_seal: old.seal, resolved: new.resolved, ..signs }))
        };
        Ok(try_join(read, self.have_sealed(bucket, moving, old_key.partition)).await?.0)
    }

    /// Nothing that rests on the new set may be answered before this has returned for the old shard. From then on no
    /// request with an older record can end without hearing of the move.
    pub(crate) async fn have_sealed(&self, bucket: &Bucket, moving: &Move, shard: PartitionId) -> Result<()> {
        let prefix = moving.other.prefix;
        if !self.sealed.0.lock().contains(&(prefix, shard)) && rule("new_set_waits_for_the_seal") {
            self.cluster
                .seal_shard(shard, prefix, bucket.seal(&moving.other, Access::Draining, moving.first_step))
                .await?;
            let mut sealed = self.sealed.0.lock();
            if sealed.insert((prefix, shard)) && sealed.len() > MAX_SEALED.get() {
                sealed.clear();
            }
        }
        Ok(())
    }

    /// Once it has returned, every read meets a seal that leads its gateway to this record or a later one. A gateway that
    /// has not heard of a move reads the old set alone.
    pub(crate) async fn seal_with_step(&self, bucket: &Bucket) -> Result<()> {
        let (prefix, seal) = (bucket.shards.prefix, bucket.seal_of_shards(bucket.state.step()));
        try_join_all(bucket.shards().iter().map(|&shard| self.cluster.seal_shard(shard, prefix, seal))).await?;
        if let Some(moving) = bucket.overlay().filter(|_| rule("step_seals_the_old_set_too")) {
            try_join_all(moving.other.partitions.iter().map(|&shard| self.have_sealed(bucket, moving, shard))).await?;
        }
        Ok(())
    }

    /// The record with which a request has to start again, if any.
    pub(crate) async fn superseding(&self, bucket: &Bucket, signs: Signs) -> Result<Option<Box<Bucket>>> {
        let has_left = signs.seal.access() >= Access::Draining;
        let is_news = (has_left || signs.old_seal.step() > bucket.state.step()) && rule("read_heeds_a_newer_seal");
        let is_over = bucket.overlay().is_some_and(|moving| shard_move::is_over(signs.resolved, moving.base));
        let may_be_dropped = signs.seal.is_fence()
            && bucket.versioning().is_none()
            && signs.step() > bucket.state.step()
            && rule("fence_may_mean_a_fresh_start");
        if !is_news && !is_over && !may_be_dropped {
            return Ok(None);
        }
        let explains = |newer: &Bucket| match (has_left, is_over) {
            (true, _) => newer.shards.prefix != bucket.shards.prefix,
            (_, true) => newer.route() != bucket.route(),
            _ => newer.state.step() >= signs.step(),
        };
        let newer = Box::pin(self.record_that(bucket, explains)).await?;
        Ok((newer.route() != bucket.route()).then(|| Box::new(newer)))
    }

    /// A later record that `explains` what a request has met, or else the one in force. Gossip is usually about to bring
    /// it. Requests take turns at asking the register meanwhile, so that most of them need not.
    pub(crate) async fn record_that(&self, bucket: &Bucket, explains: impl Fn(&Bucket) -> bool) -> Result<Bucket> {
        reached("request_met_a_seal");
        let by_quorum = async {
            let queue = self.queues.of(&bucket.holding_key(1));
            let _turn = timeout(LONGEST_TURN, queue.lock()).await;
            self.current(bucket).await
        };
        tokio::select! {
            biased;
            newer = self.gossiped(bucket, explains) => Ok(newer),
            current = by_quorum => current,
        }
    }

    /// Waits until gossip has brought a later record that is `wanted`, which may be never.
    pub(crate) async fn gossiped(&self, bucket: &Bucket, wanted: impl Fn(&Bucket) -> bool) -> Bucket {
        loop {
            match self.known_later(bucket).filter(&wanted) {
                Some(newer) => return newer,
                None => sleep(GLANCE).await,
            }
        }
    }

    /// This node's copy of the record, if a step has been taken since `bucket`.
    pub(crate) fn known_later(&self, bucket: &Bucket) -> Option<Bucket> {
        let known = self.shared::<Bucket, _>(&self.decoded_buckets, &bucket.name)?;
        (known.id == bucket.id && known.exists() && known.state.step() > bucket.state.step())
            .then(|| Bucket::clone(&known))
    }

    /// A record in which a new set lies over that of `key`, unless that move is over.
    pub(crate) async fn record_of_leaving(&self, bucket: &Bucket, key: &Key) -> Result<Option<Bucket>> {
        let is_leaving = |newer: &Bucket| newer.overlay().is_some_and(|it| Some(it.other.prefix) == key.bucket());
        let newer = if is_leaving(bucket) { bucket.clone() } else { self.record_that(bucket, is_leaving).await? };
        Ok(Some(newer).filter(is_leaving))
    }

    /// The record for a write, whose request may have held `bucket` for as long as its body took to come.
    pub(crate) fn latest<'a>(&self, bucket: &'a Bucket) -> Cow<'a, Bucket> {
        let later = rule("write_takes_the_latest_record").then(|| self.known_later(bucket)).flatten();
        later.map_or(Cow::Borrowed(bucket), Cow::Owned)
    }

    pub(crate) fn note_request(&self, bucket: &Bucket) {
        self.cluster.note_request(bucket.id, &bucket.name);
    }
}
