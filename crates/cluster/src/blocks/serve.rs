//! Answering calls about blocks.
//!
//! Invariant: a replica votes for a reference only with the block's bytes synced.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{DiskError, Rows};
use cobble_model::{
    BlockRef, Entry, Key, NodeId, Stamp,
    id::short_hash,
    probe,
    reference::{Claim, Reference},
};
use futures::future::join_all;

use super::{
    calls::{
        AdoptBlocks, CheckCondition, Condition, FetchBlock, HasBlocks, HoldBlock, MAX_BATCH, OweBlock, ReadBlock,
        RelayBlock, RuleOutClaims, ScreenClaims,
    },
    format::Verified,
};
use crate::{
    Cluster,
    replica::{
        Haste, Txn,
        calls::{At, Seat, Voted},
        rows,
    },
    rpc::{Refusal, Router},
};

pub(crate) fn routes(router: &mut Router) {
    router.on(|cluster, _, CheckCondition| async move { Ok(cluster.condition()) });
    router.on(hold);
    router.on(owe);
    router.on(adopt);
    router.on(|cluster, _, ReadBlock(block)| async move { Ok(stored(cluster.serve_block(block).await?)) });
    router.on(fetch);
    router.on(|cluster, _, RelayBlock(block)| async move { Ok(stored(cluster.read_through_cache(block).await.ok())) });
    router.on(has);
    router.on(screen);
    router.on(rule_out);
}

fn stored(block: Option<Verified>) -> Option<Bytes> {
    block.map(|block| block.stored)
}

fn require(well_formed: bool) -> Result<(), Refusal> {
    well_formed.then_some(()).ok_or_else(|| Refusal::Denied("the call is malformed".into()))
}

/// A reference means the same under any stamp, and so does its tombstone. So one that comes too late for the fence
/// need not be refused: it is stamped again.
pub(super) fn record(txn: &mut Txn, reference: &Reference, time: u64) {
    let key = reference.key();
    let marks = txn.state().partition(key.partition).marks;
    let writer = short_hash(&[&key.name]);
    let stamp = Some(Stamp { time, writer }).filter(|&stamp| marks.admits(stamp));
    let stamp = stamp.unwrap_or_else(|| Stamp::after(marks.announced.max(marks.fence), time, writer));
    txn.merge(&key, &Entry { stamp, content: Some(reference.content()) });
}

impl Cluster {
    pub(super) async fn serve_block(&self, block: BlockRef) -> Result<Option<Verified>, Refusal> {
        if self.blocks.holdings.has_long_queue() {
            return Err(Refusal::Busy);
        }
        let _turn = self.blocks.holdings.take_turn(block.len as usize)?;
        let found = self.read_own(block.partition, block.hash).await;
        if found.is_none() {
            self.blocks.backlog.expect(block, self.now());
        }
        Ok(found)
    }

    async fn vote_for_reference(
        self: &Arc<Self>,
        gateway: NodeId,
        (seat, haste): (Seat, Haste),
        reference: Reference,
        time: u64,
    ) -> Result<Voted<Condition>, Refusal> {
        let (keys, condition) = (vec![reference.key()], self.condition());
        let change = move |txn: &mut Txn| {
            record(txn, &reference, time);
            Ok(condition)
        };
        self.vote_writing(gateway, (seat, haste), keys, change).await
    }
}

async fn hold(cluster: Arc<Cluster>, gateway: NodeId, at: At<HoldBlock>) -> Result<Voted<Condition>, Refusal> {
    let At(seat, HoldBlock { block, claim, time, stored }) = at;
    require(block.partition == seat.partition)?;
    // Saving a newer layout waits for a disk too.
    let _turn = cluster.blocks.holdings.take_turn(stored.len())?;
    cluster.reach_epoch(gateway, seat.since).await;
    cluster.replica.state().admit(seat)?;
    let verified = cluster.verify_block(block.hash, stored).await;
    let verified = verified.ok_or_else(|| Refusal::Denied("the block does not match its hash".into()))?;
    let _pin = cluster.blocks.holdings.pin(block.hash).await;
    cluster.keep_block(block.partition, &verified).await?;
    cluster.vote_for_reference(gateway, (seat, Haste::Now), Reference { block, claim }, time).await
}

async fn fetch(cluster: Arc<Cluster>, peer: NodeId, call: FetchBlock) -> Result<Option<Bytes>, Refusal> {
    if !cluster.has_room_to_serve(peer, call.block.len, call.has_choice) {
        return Err(Refusal::Busy);
    }
    Ok(stored(cluster.serve_block(call.block).await?))
}

/// Nobody counts this vote.
async fn owe(cluster: Arc<Cluster>, gateway: NodeId, at: At<OweBlock>) -> Result<Voted<Condition>, Refusal> {
    let At(seat, OweBlock { block, claim, time, sources }) = at;
    require(block.partition == seat.partition && sources.len() <= MAX_BATCH)?;
    let vote = cluster.vote_for_reference(gateway, (seat, Haste::Soon), Reference { block, claim }, time).await?;
    cluster.blocks.backlog.owe(block, sources);
    Ok(vote)
}

async fn adopt(cluster: Arc<Cluster>, gateway: NodeId, call: AdoptBlocks) -> Result<Vec<Option<Voted<()>>>, Refusal> {
    let AdoptBlocks { blocks, claim, time } = call;
    require(blocks.len() <= MAX_BATCH && blocks.iter().all(|(seat, block)| seat.partition == block.partition))?;
    let _turn = cluster.blocks.holdings.take_turn(size_of_val(&blocks[..]))?;
    cluster.reach_epoch(gateway, blocks.iter().map(|(seat, _)| seat.since).max().unwrap_or_default()).await;
    let mut pins = Vec::with_capacity(blocks.len());
    for (_, block) in &blocks {
        pins.push(cluster.blocks.holdings.pin(block.hash).await);
    }
    let held = join_all(blocks.iter().map(|(_, block)| cluster.holds(block))).await;
    let reference = |block| Reference { block, claim: claim.clone() };
    let references: Vec<_> = blocks.into_iter().map(|(seat, block)| (seat, reference(block))).collect();
    let keys = references.iter().map(|(_, reference)| reference.key()).collect();
    let change = move |txn: &mut Txn| {
        let vote = |((seat, reference), held): (&(Seat, Reference), bool)| {
            let incarnations =
                txn.state().admit(*seat).ok().filter(|_| held || !probe::rule("reference_needs_bytes"))?;
            record(txn, reference, time);
            Some(incarnations)
        };
        references.iter().zip(held).map(vote).collect::<Vec<_>>()
    };
    let (votes, position) = (cluster.replica.update(keys, change).await?, Some(cluster.replica.position()));
    let disk = cluster.disk_report(Duration::ZERO);
    Ok(votes
        .into_iter()
        .map(|vote| vote.map(|incarnations| Voted { incarnations, position, disk, answer: () }))
        .collect())
}

async fn has(cluster: Arc<Cluster>, _: NodeId, HasBlocks(blocks): HasBlocks) -> Result<Vec<Option<bool>>, Refusal> {
    require(blocks.len() <= MAX_BATCH)?;
    let mut held = Vec::with_capacity(blocks.len());
    for block in &blocks {
        held.push(cluster.has_block(block).await);
    }
    Ok(held)
}

async fn ruled_out(rows: &dyn Rows, claims: &[Claim], floor: impl Fn(&Key) -> Stamp) -> Result<Vec<bool>, DiskError> {
    let objects: Vec<Key> = claims.iter().map(|claim| claim.object.clone()).collect();
    let heads = rows::heads(rows, &objects).await?;
    let held = heads.into_iter().map(|head| head.map(|head| head.stamp));
    Ok(claims.iter().zip(held).map(|(claim, held)| claim.is_ruled_out(held, floor(&claim.object))).collect())
}

async fn screen(cluster: Arc<Cluster>, _: NodeId, ScreenClaims(claims): ScreenClaims) -> Result<Vec<bool>, Refusal> {
    require(claims.len() <= MAX_BATCH)?;
    let state = cluster.replica.state();
    let known: Vec<Claim> = claims.iter().filter(|claim| !state.hides(&claim.object)).cloned().collect();
    let floor = |key: &Key| state.partition(key.partition).floor_for(key);
    let mut verdicts = ruled_out(&*cluster.host.store.background(), &known, floor).await?.into_iter();
    Ok(claims.iter().map(|claim| !state.hides(&claim.object) && verdicts.next() == Some(true)).collect())
}

async fn rule_out(cluster: Arc<Cluster>, asker: NodeId, at: At<RuleOutClaims>) -> Result<Voted<Vec<bool>>, Refusal> {
    let At(seat, RuleOutClaims(claims)) = at;
    require(claims.len() <= MAX_BATCH && claims.iter().all(|claim| claim.object.partition == seat.partition))?;
    let (store, claims) = (&*cluster.host.store.background(), &claims);
    let vote = cluster.vote_reading(asker, seat, |state| {
        let floor = state.marks.floor;
        ruled_out(store, claims, move |_| floor)
    });
    vote.await
}
