//! Answering calls about blocks.
//!
//! Invariant: a replica votes for a reference only with the block's bytes synced, unless it is for a version that only
//! changes places.

use std::{sync::Arc, time::Duration};

use cobble_host::{DiskError, Rows};
use cobble_model::{
    Key, NodeId, Watermark, mutation,
    reference::{Claim, Reference},
    versions::names_of_versions,
};
use cobble_peers::rpc::{Refusal, Router};
use cobble_table::replica::{
    Rank, SyncPriority, Txn,
    calls::{At, PartitionEpoch, Voted},
    rows,
    swap::promised,
};
use futures::future::join_all;

use crate::{
    Blocks,
    calls::{
        AdoptBlocks, Carried, CheckCondition, Condition, FetchBlock, Forward, Forwarded, HasBlocks, HintBlock,
        HoldBlock, Holding, InheritBlocks, MAX_BATCH, ReadBlock, RelayBlock, RuleOutClaims, ScreenClaims,
    },
    store::{format::Verified, references::record},
    transfer::steering::SLOW_DISK,
};

pub fn routes(router: &mut Router<Blocks>) {
    router.on(|blocks, _, CheckCondition| async move { Ok(blocks.condition()) });
    router.on(hold);
    router.on(hint);
    router.on(|blocks, gateway, call| adopt(blocks, gateway, call, None));
    router.on(|blocks, gateway, InheritBlocks { references, rank }| adopt(blocks, gateway, references, Some(rank)));
    router.on(|blocks, _, ReadBlock(block)| async move { Ok(stored(blocks.serve_block(block).await?)) });
    router.on(|blocks, _, call| blocks.serve_piece(call));
    router.on(fetch);
    router.on(|blocks, _, RelayBlock(block)| async move { Ok(stored(blocks.read_through_cache(block).await.ok())) });
    router.on(has);
    router.on(|blocks, _, crate::gc::HintReplaced(hints)| async move {
        blocks.backlog.replaced.hear(hints);
        Ok(())
    });
    router.on(screen);
    router.on(rule_out);
    router.on(crate::resync::audit::vote_on_references);
    router.on(crate::claimed::answer);
}

fn stored(block: Option<Verified>) -> Option<Carried> {
    block.map(|block| Carried(block.stored))
}

fn require(well_formed: bool) -> Result<(), Refusal> {
    well_formed.then_some(()).ok_or_else(|| Refusal::Denied("the call is malformed".into()))
}

impl Blocks {
    async fn vote_for_reference(
        self: &Arc<Self>,
        gateway: NodeId,
        (partition_epoch, priority): (PartitionEpoch, SyncPriority),
        reference: Reference,
        time: u64,
    ) -> Result<Voted<Condition>, Refusal> {
        let (keys, condition) = (vec![reference.key()], self.condition());
        let change = move |txn: &mut Txn| {
            record(txn, &reference, time);
            Ok(condition)
        };
        self.table.vote_writing(gateway, (partition_epoch, priority), keys, change).await
    }
}

async fn hold(
    blocks: Arc<Blocks>,
    gateway: NodeId,
    At(partition_epoch, mut call): At<HoldBlock>,
) -> Result<Voted<Holding>, Refusal> {
    let mut then = call.then.take();
    if let Some(Forward { to, fast_write, .. }) = then.take_if(|_| !mutation::rule("entry_follows_the_second_copy")) {
        drop(blocks.peers.call(to, &fast_write).await);
    }
    let Voted { incarnations, position, disk, answer: condition } =
        store(&blocks, gateway, At(partition_epoch, call)).await?;
    let own = Voted { incarnations: incarnations.clone(), position, disk, answer: () };
    let forwarded = match then {
        Some(forward) => Box::pin(blocks.forward_entry((gateway, partition_epoch), own, forward)).await,
        None => Forwarded::No,
    };
    Ok(Voted { incarnations, position, disk, answer: Holding { condition, forwarded } })
}

async fn store(blocks: &Arc<Blocks>, gateway: NodeId, at: At<HoldBlock>) -> Result<Voted<Condition>, Refusal> {
    let At(partition_epoch, HoldBlock { block, claim, time, stored: Carried(stored), .. }) = at;
    require(block.partition == partition_epoch.partition)?;
    // Saving a newer layout waits for a disk too.
    let _turn = blocks.holdings.take_permit(stored.len())?;
    blocks.table.reach_epoch(gateway, partition_epoch.since).await;
    blocks.table.replica.state().admit(partition_epoch)?;
    let reference = Reference { block, claim };
    blocks.admit_reference(&reference, Rank::New).await?;
    let verified = blocks.verify_block(block.hash, stored).await;
    let verified = verified.ok_or_else(|| Refusal::Denied("the block does not match its hash".into()))?;
    let _pin = blocks.holdings.pin(block.hash).await;
    blocks.keep_block(block.partition, &verified).await?;
    blocks.vote_for_reference(gateway, (partition_epoch, SyncPriority::Now), reference, time).await
}

async fn fetch(blocks: Arc<Blocks>, peer: NodeId, call: FetchBlock) -> Result<Option<Carried>, Refusal> {
    if !blocks.peers.lines.admits_repair_to(peer, call.block.len, call.has_choice) {
        return Err(Refusal::Busy);
    }
    Ok(stored(blocks.serve_block(call.block).await?))
}

/// Takes a hint. Nobody counts this vote.
async fn hint(blocks: Arc<Blocks>, gateway: NodeId, at: At<HintBlock>) -> Result<Voted<Condition>, Refusal> {
    let At(partition_epoch, HintBlock { block, claim, time, sources }) = at;
    require(block.partition == partition_epoch.partition && sources.len() <= MAX_BATCH.get())?;
    // Without sources it is for a version that takes another place, as when the one above it is deleted.
    let (reference, rank) = (Reference { block, claim }, if sources.is_empty() { Rank::Deletion } else { Rank::New });
    blocks.admit_reference(&reference, rank).await?;
    let mut vote = blocks.vote_for_reference(gateway, (partition_epoch, SyncPriority::Soon), reference, time).await?;
    // A node that only ever makes third copies has no other occasion to tell that its disk is slow.
    if vote.disk.spent() >= SLOW_DISK && mutation::rule("third_copy_reports_a_slow_disk") {
        blocks.holdings.note_disk_time(vote.disk.spent());
        vote.answer = blocks.condition();
    }
    blocks.backlog.hint(block, sources);
    Ok(vote)
}

/// References that are `inherited` have that rank, and need no disk of blocks.
async fn adopt(
    blocks: Arc<Blocks>,
    gateway: NodeId,
    call: AdoptBlocks,
    inherited: Option<Rank>,
) -> Result<Vec<Option<Voted<()>>>, Refusal> {
    let AdoptBlocks { blocks: refs, claim, time } = call;
    require(
        refs.len() <= MAX_BATCH.get()
            && refs.iter().all(|(partition_epoch, block)| partition_epoch.partition == block.partition),
    )?;
    let _turn = inherited.is_none().then(|| blocks.holdings.take_permit(size_of_val(&refs[..]))).transpose()?;
    blocks
        .table
        .reach_epoch(gateway, refs.iter().map(|(partition_epoch, _)| partition_epoch.since).max().unwrap_or_default())
        .await;
    let mut pins = Vec::with_capacity(refs.len());
    for (_, block) in &refs {
        pins.push(blocks.holdings.pin(block.hash).await);
    }
    let mut held = match inherited {
        Some(_) => vec![true; refs.len()],
        None => join_all(refs.iter().map(|(_, block)| blocks.holds(block))).await,
    };
    let reference = |block| Reference { block, claim: claim.clone() };
    let references: Vec<_> =
        refs.into_iter().map(|(partition_epoch, block)| (partition_epoch, reference(block))).collect();
    for ((_, reference), held) in references.iter().zip(&mut held) {
        *held = *held && blocks.admit_reference(reference, inherited.unwrap_or(Rank::Successor)).await.is_ok();
    }
    let keys = references.iter().map(|(_, reference)| reference.key()).collect();
    let change = move |txn: &mut Txn| {
        let vote = |((partition_epoch, reference), held): (&(PartitionEpoch, Reference), bool)| {
            let incarnations = txn
                .state()
                .admit(*partition_epoch)
                .ok()
                .filter(|_| held || !mutation::rule("reference_needs_bytes"))?;
            record(txn, reference, time);
            Some(incarnations)
        };
        references.iter().zip(held).map(vote).collect::<Vec<_>>()
    };
    let (votes, position) = (blocks.table.replica.update(keys, change).await?, Some(blocks.table.replica.position()));
    let disk = blocks.table.disk_report(Duration::ZERO);
    Ok(votes
        .into_iter()
        .map(|vote| vote.map(|incarnations| Voted { incarnations, position, disk, answer: () }))
        .collect())
}

async fn has(blocks: Arc<Blocks>, _: NodeId, HasBlocks(refs): HasBlocks) -> Result<Vec<Option<bool>>, Refusal> {
    require(refs.len() <= MAX_BATCH.get())?;
    let mut held = Vec::with_capacity(refs.len());
    for block in &refs {
        held.push(blocks.has_block(block).await.filter(|&has| has || !blocks.owes_mark(block.partition)));
    }
    Ok(held)
}

async fn ruled_out(
    rows: &dyn Rows,
    own: NodeId,
    claims: &[Claim],
    resolved: impl Fn(&Key) -> Watermark,
) -> Result<Vec<bool>, DiskError> {
    let objects: Vec<Key> = claims.iter().map(|claim| claim.object.clone()).collect();
    let promises: Vec<Key> = objects.iter().filter_map(Key::swap_promise).collect();
    let mut heads = rows::heads(rows, objects.iter().chain(&promises)).await?;
    let mut promises = heads.split_off(objects.len()).into_iter();
    let is_ruled_out = |(claim, head): (&Claim, Option<rows::Head>)| {
        let (held, resolved) = (head.map(|head| head.stamp), resolved(&claim.object));
        let promise = claim.object.swap_promise().and_then(|_| promises.next()?);
        // A swap that has not seen what is held here may yet store the claimed version again.
        let is_late =
            promised(promise.as_ref(), own, resolved).is_late(held) && mutation::rule("late_entry_frees_nothing");
        claim.is_ruled_out(held, resolved) && !is_late
    };
    Ok(claims.iter().zip(heads).map(is_ruled_out).collect())
}

async fn screen(blocks: Arc<Blocks>, _: NodeId, ScreenClaims(claims): ScreenClaims) -> Result<Vec<bool>, Refusal> {
    require(claims.len() <= MAX_BATCH.get())?;
    let state = blocks.table.replica.state();
    // An accepted loss may have put the version back in another entry, whose claims its review has yet to make.
    let is_unreviewed = |key: &Key| {
        state
            .acceptance(key.partition)
            .is_some_and(|it| !it.unreviewed.intersection(&names_of_versions(key)).is_empty())
            && mutation::rule("revived_version_is_claimed")
            && mutation::rule("claims_outlast_the_review_of_a_loss")
    };
    let is_known = |claim: &Claim| {
        !is_unreviewed(&claim.object)
            && !state.hides(&claim.object)
            && !claim.object.swap_promise().is_some_and(|it| state.hides(&it))
    };
    let known: Vec<Claim> = claims.iter().filter(|claim| is_known(claim)).cloned().collect();
    // A full replica's resolved watermarks stand still. But it pulls no version of a key that it lacks, so what it has
    // closed to gateways will not come. The proof is then the other two replicas'.
    let is_full = !blocks.table.room().takes_objects() && mutation::rule("full_replica_awaits_no_version");
    let resolved = |key: &Key| {
        let state = state.partition(key.partition);
        if is_full && key.kind().is_collected() { state.watermarks.closed } else { state.resolved_watermark_for(key) }
    };
    let mut verdicts =
        ruled_out(&*blocks.table.replica.store.background(), state.id, &known, resolved).await?.into_iter();
    // One that has no room to finish its join gets none before these very blocks are freed.
    let abstains = |claim: &Claim| {
        is_full && state.partition(claim.object.partition).joining && mutation::rule("full_joiner_abstains")
    };
    Ok(claims.iter().map(|claim| is_known(claim) && verdicts.next() == Some(true) || abstains(claim)).collect())
}

async fn rule_out(blocks: Arc<Blocks>, asker: NodeId, at: At<RuleOutClaims>) -> Result<Voted<Vec<bool>>, Refusal> {
    let At(partition_epoch, RuleOutClaims(claims)) = at;
    require(
        claims.len() <= MAX_BATCH.get()
            && claims.iter().all(|claim| claim.object.partition == partition_epoch.partition),
    )?;
    let (store, claims) = (&*blocks.table.replica.store.background(), &claims);
    let vote = blocks.table.vote_reading(asker, partition_epoch, |state| {
        let resolved = state.watermarks.resolved;
        ruled_out(store, blocks.peers.id(), claims, move |_| resolved)
    });
    vote.await
}
