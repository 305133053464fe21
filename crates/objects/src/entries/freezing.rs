//! The steps of a [move](crate::upkeep::moving) that a member's request takes too, since it cannot go on before them:
//! freezing the old shards, and copying its entry.

use std::time::Duration;

use cobble_cluster::{Doubt, Outcome, Rank, requester::regardless};
use cobble_model::{
    Entry, Format, Key, Kind, PartitionId, Placement,
    mutation::{reached, rule},
    shard_move::{self, Stage, is_final},
};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Bucket, Error, Objects, Result, Usage,
    schema::{
        bucket_state::State,
        names::{ARCHIVED, PART},
        shards::{Move, ShardSet, copy_of},
    },
};

/// Lets frozen replicas pull the last swaps from each other.
const REPAIR_TIME: Duration = Duration::from_millis(700);
/// How long a step that needs every replica waits for an answer.
pub(crate) const MOVERS_LIMIT: Duration = Duration::from_secs(20);
/// The same where a member's swap is waiting.
const MEMBERS_LIMIT: Duration = Duration::from_millis(700);
/// How long such a swap leaves the step to the mover, if that seems able to take it.
const MOVERS_HEAD_START: Duration = Duration::from_secs(1);

impl Objects {
    /// Whether every replica of its shards seems to be there. Otherwise a move would only stall, and hold up the
    /// collection of garbage in the new shards' partitions meanwhile.
    pub(crate) fn can_move(&self, bucket: &Bucket) -> bool {
        self.is_whole(bucket.shards())
    }

    /// Whether the key's shard is about to refuse fast writes. One that is refused while a replica is silent may have
    /// been taken there, and can then fail, so it is better not sent.
    pub(crate) fn expects_seal(&self, bucket: &Bucket, key: &Key) -> bool {
        bucket.moving.as_ref().is_some_and(|moving| moving.stage == Stage::Preparing)
            && self.is_whole(&[key.partition])
            && rule("no_fast_write_before_a_seal")
    }

    pub(crate) fn is_whole(&self, shards: &[PartitionId]) -> bool {
        let is_there = |node| node == self.cluster.id() || self.cluster.is_up(node);
        let is_whole = |placement: &Placement| placement.old.is_none() && placement.voters().all(is_there);
        let layout = self.cluster.layout().unwrap_or_default();
        shards.iter().all(|&shard| layout.placement(shard).is_some_and(is_whole))
    }

    pub(crate) async fn enter(&self, bucket: &Bucket, moving: &Move, stage: Stage) -> Result<Bucket> {
        self.end_stage(bucket, &bucket.shards, Some(Move { stage, ..moving.clone() })).await
    }

    /// Returns the record then in force, which somebody else may have changed first.
    pub(crate) async fn end_stage(&self, bucket: &Bucket, shards: &ShardSet, moving: Option<Move>) -> Result<Bucket> {
        let end = |held: &mut Bucket| {
            if held.state == bucket.state && held.state.take_step() {
                (held.shards, held.moving) = (shards.clone(), moving.clone());
                let has_left = |it: &&Move| it.stage == Stage::Clearing && self.cluster.has_format(Format::RELEASE_0_6);
                moving.iter().filter(has_left).for_each(|it| held.note_left_set(it));
            }
        };
        self.change_bucket(bucket, end).await
    }

    pub(crate) async fn seal_old_set(&self, bucket: &Bucket, moving: &Move) -> Result<()> {
        let (ShardSet { prefix, partitions }, seal) =
            (&moving.other, bucket.seal(&moving.other, moving.stage.access(), bucket.state.step()));
        Ok(try_join_all(partitions.iter().map(|&shard| self.cluster.seal_shard(shard, *prefix, seal)))
            .await
            .map(drop)?)
    }

    /// Fails unless all three replicas of every old shard have this stage's seal. Returns the digests of their live
    /// entries, shard by shard.
    pub(crate) async fn digest_old_set(
        &self,
        bucket: &Bucket,
        moving: &Move,
        limit: Duration,
    ) -> Result<Vec<Vec<u64>>> {
        let (ShardSet { prefix, partitions }, seal) =
            (&moving.other, bucket.seal(&moving.other, moving.stage.access(), bucket.state.step()));
        let digest = |&shard| {
            bucket
                .counted_kinds()
                .map(move |kinds| self.cluster.seal_all_and_digest(shard, *prefix, seal, kinds, limit))
        };
        let digests = try_join_all(partitions.iter().flat_map(digest)).await?;
        if digests.iter().any(Vec::is_empty) { Err(Error::ReplicaAway) } else { Ok(digests) }
    }

    /// Swaps wait while a set is frozen and not yet final, so it opens again at the first difficulty. But swaps
    /// that are under way always leave its replicas unequal, so those get a moment to catch up.
    pub(crate) async fn freeze(&self, bucket: &Bucket, moving: &Move, limit: Duration) -> Result<Bucket> {
        let (patience, mut unequal_since) =
            (if rule("freezing_waits_for_repair") { REPAIR_TIME } else { Duration::ZERO }, None);
        while let Ok(shards) = self.digest_old_set(bucket, moving, limit).await {
            if shards.iter().all(|digests| is_final(digests)) {
                return self.enter(bucket, moving, Stage::Copying).await;
            } else if unequal_since.get_or_insert_with(Instant::now).elapsed() >= patience {
                break;
            }
            sleep(REPAIR_TIME / 8).await;
        }
        reached("old_set_reopened");
        self.reopen(self.enter(bucket, moving, Stage::Draining).await?).await
    }

    pub(crate) async fn reopen(&self, bucket: Bucket) -> Result<Bucket> {
        if let Some(moving) = bucket.overlay().filter(|it| it.stage == Stage::Draining && rule("frozen_set_reopens")) {
            self.seal_old_set(&bucket, moving).await?;
        }
        Ok(bucket)
    }

    /// A swap has found the entry at `place` frozen. If the mover does not take the next step soon, it does.
    pub(crate) async fn end_freezing(&self, bucket: &Bucket, place: &Key) -> Result<Bucket> {
        reached("edit_met_a_frozen_set");
        let has_stepped = |newer: &Bucket| newer.overlay().is_none_or(|it| it.stage != Stage::Freezing);
        let is_able = self.is_whole(&[place.partition]);
        if let Ok(newer) =
            timeout(if is_able { MOVERS_HEAD_START } else { Duration::ZERO }, self.gossiped(bucket, has_stepped)).await
        {
            return Ok(newer);
        }
        // One request in each gateway is enough, and a crowd at the register would hold up the step.
        let queue = self.queues.of(&Key::new(PartitionId(0), Kind::SEAL, &[&bucket.id.0]));
        let _turn = tokio::select! {
            biased;
            newer = self.gossiped(bucket, has_stepped) => return Ok(newer),
            turn = queue.lock() => turn,
        };
        let bucket = self.current(bucket).await?;
        let Some(moving) = bucket.overlay().filter(|_| !bucket.has_frozen(place)) else { return Ok(bucket) };
        let step = async {
            match (moving.stage, bucket.state) {
                (_, State::Deleting { attempt }) => self.change_bucket(&bucket, |held| held.state.fail(attempt)).await,
                (Stage::Freezing, _) => self.freeze(&bucket, moving, MEMBERS_LIMIT).await,
                _ => self.reopen(bucket.clone()).await,
            }
        };
        regardless(step).await
    }

    /// `rank` must not be [`Rank::New`], or a fence that was raised amid the move takes the copy for a plain write.
    /// Returns what the entry counts for.
    pub(crate) async fn copy_entry(&self, bucket: &Bucket, moving: &Move, from: &Key, rank: Rank) -> Result<Usage> {
        let Some(Entry { stamp, content: Some(content) }) = self.cluster.read_final(from).await?.entry else {
            return Ok(Usage::default());
        };
        let usage = Usage::of_head(from, &content.head);
        let content = copy_of(from.kind(), stamp, content)?;
        let blocks = match from.kind() {
            Kind::OBJECT | ARCHIVED => self.blocks_of_object(&content.body, stamp.upload()).await?,
            PART => self.blocks_of_part(&content.body, stamp.upload()).await?,
            _ => Vec::new(),
        };
        let to = bucket.current_place(from);
        let copy = Entry { stamp: shard_move::copy_stamp(moving.base, &to), content: Some(content) };
        reached("entry_copied");
        let blocks = if rule("copy_claims_its_blocks") { &blocks[..] } else { &[] };
        match self.cluster.store_copy(&to, copy, blocks, rank).await? {
            // A key is swapped in the new set only once that has an entry for it.
            Outcome::InDoubt(_, Doubt::Late { .. }) => Ok(usage),
            stored => Ok(stored.done().map(|_| usage)?),
        }
    }
}
