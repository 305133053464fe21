//! The **audit**: comparing a partition's blocks with its references, and freeing the blocks that nothing needs.
//!
//! Invariant: a replica frees a block only if it has every reference that was ever acknowledged to it, and none of them
//! is live. One that it has not heard of yet was acknowledged by two others, so it asks a quorum too. A node that has left a
//! partition frees only [spares](super::spares) until the layout no longer lists it, and then each block as a [stray](super::strays).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::{
    BlockHash, BlockRef, Key, Kind, NodeId, PartitionId,
    mutation::{self, Limit},
    ranges::Ranges,
    reference::Reference,
};
use cobble_peers::rpc::Refusal;
use cobble_table::replica::{
    calls::{At, Voted},
    rows,
};
use futures::{StreamExt, stream};

use crate::{
    Blocks,
    calls::{AskIfReferenced, MAX_BATCH},
    store::{backlog::ON_ITS_WAY, duty::Duty},
};

/// References that are read at a time.
const PAGE: Limit = Limit::new(1024, 2);
/// The missing blocks that one audit names. Fetching them takes far longer than the next audit.
const MAX_NAMED: Limit = Limit::new(256, 3);
/// Blocks that are freed at once, so that they share syncs.
const MAX_FREEING: Limit = Limit::new(16, 2);
/// The pause before something that failed or had to wait is looked at again.
pub(super) const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct AuditFindings {
    pub duty: Duty,
    pub missing: u64,
    pub missing_bytes: u64,
    /// A fair sample of the missing blocks, or all if they are few.
    pub named: Vec<BlockRef>,
    /// The damaged blocks of a full node, which can fetch no others. They join the sample at the end.
    mendable: Vec<BlockRef>,
    /// The blocks that a [count](super::count) has listed. They too join the sample at the end.
    pub short: BTreeSet<BlockRef>,
    /// No sample shows that all the missing blocks are lost, and a move waits for that.
    pub names_all: bool,
    /// The old blocks that a stand-in does without.
    pub deferred: u64,
    /// Whether a missing block may have been left out since it is not wanted or not known yet.
    pub awaits_more: bool,
    pub has_open_mark: bool,
    /// The names of lost references whose blocks it has [retained](super::retain).
    pub retained: Option<Ranges>,
    /// When there will be more to do even if nothing else happens.
    pub again_in: Option<Duration>,
}

impl AuditFindings {
    pub(super) fn note_short(&mut self, block: BlockRef) {
        self.missing += 1;
        self.missing_bytes += u64::from(block.len);
        self.short.insert(block);
    }

    /// The missing blocks that the sample stands for.
    pub(super) fn unlisted(&self) -> u64 {
        self.missing - self.short.len() as u64
    }

    pub(super) fn look_again_in(&mut self, pause: Duration) {
        self.again_in = Some(self.again_in.map_or(pause, |sooner| sooner.min(pause)));
    }
}

/// What all the references to one block say together.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockNeed {
    /// The block, and the time of its oldest live reference.
    pub live: Option<(BlockRef, u64)>,
    /// The time of the latest release.
    released: Option<u64>,
}

impl Blocks {
    pub(super) async fn audit(self: &Arc<Self>, partition: PartitionId) -> Result<AuditFindings, DiskError> {
        let (duty, mut count) = self.begin_count(partition);
        let names_all = self.backlog.ledger(partition, |ledger| ledger.found_only_lost)
            && mutation::rule("every_lost_block_is_named");
        let mut findings = AuditFindings { duty, names_all, ..AuditFindings::default() };
        if duty.is_whole {
            findings.has_open_mark = self.look_for_rebuilding(partition).await;
        }
        if self.owes_mark(partition) {
            self.rebuilding.owed.add(partition);
        }
        if !duty.resyncs && !duty.frees && !duty.erases && !duty.keeps_all {
            return Ok(findings);
        }
        let mut held = self.disk.list(partition).await?;
        if duty.keeps_all {
            findings.retained = self.refer_to_all(partition, &held, duty.resyncs).await.ok();
            findings.look_again_in(RETRY_PAUSE);
            return Ok(findings);
        }
        if duty.erases && !held.is_empty() && mutation::rule("strays_go_only_on_proof") {
            self.strays.note(partition);
            return Ok(findings);
        }
        held.sort_unstable();
        let mut needed = vec![false; held.len()];
        let mut scan = BlockNeeds {
            skips_damaged_ranges: mutation::rule("audit_steps_over_damaged_ranges"),
            ..BlockNeeds::new(partition, &[])
        };
        let short = self.backlog.ledger(partition, |ledger| ledger.doubt.counted().map(|it| it.short.clone()));
        while (duty.resyncs || duty.frees)
            && let Some((hash, need)) = scan.next(self).await?
        {
            let index = held.binary_search(&hash).ok();
            let wait = self.wait_for_readers(need);
            if let Some(index) = index {
                needed[index] = need.live.is_some() || wait.is_some();
                wait.filter(|_| need.live.is_none()).inspect(|&wait| findings.look_again_in(wait));
            }
            if let Some((block, time)) = need.live
                && duty.resyncs
                && (index.is_none() || self.holdings.is_damaged(partition, hash))
            {
                let awaited_since = index.is_none().then_some(time);
                match &mut count {
                    Some(count) => count.add(block, awaited_since, &mut findings).await,
                    None if short.as_ref().is_some_and(|it| it.contains_key(&block)) => findings.note_short(block),
                    None => self.note_missing(&mut findings, block, awaited_since),
                }
            }
        }
        if let Some(count) = count {
            let counted = count.finish(&mut findings).await;
            self.backlog.ledger(partition, |ledger| ledger.doubt.end_count(counted));
        } else if !scan.has_skipped {
            let is_lacking = |block: &BlockRef, _: &mut _| findings.short.contains(block);
            self.backlog.ledger(partition, |ledger| ledger.doubt.revise(|counted| counted.short.retain(is_lacking)));
        }
        findings.named.append(&mut findings.mendable);
        findings.named.extend(&findings.short);
        let unneeded: Vec<_> =
            held.into_iter().zip(needed).filter(|(_, needed)| !needed).map(|(hash, _)| hash).collect();
        if scan.has_skipped {
            findings.look_again_in(RETRY_PAUSE);
        } else if let Some(pause) = self.free_all(partition, duty, unneeded).await {
            findings.look_again_in(pause);
        }
        Ok(findings)
    }

    pub(super) fn may_be_on_its_way(&self, awaited_since: Option<u64>) -> bool {
        awaited_since.is_some_and(|time| self.peers.now().micros().abs_diff(time) < ON_ITS_WAY)
    }

    /// `awaited_since` is the time of its reference, unless the block has arrived before and is damaged.
    pub(super) fn note_missing(&self, findings: &mut AuditFindings, block: BlockRef, awaited_since: Option<u64>) {
        let may_be_on_its_way = self.may_be_on_its_way(awaited_since);
        if findings.duty.defers && awaited_since.is_some() {
            findings.deferred += u64::from(!may_be_on_its_way);
            findings.awaits_more = true;
            return;
        }
        // While draining replicas wait to be dismissed, even the newest block may be one that they hold.
        if may_be_on_its_way && !findings.duty.has_draining_replicas {
            // While members upload, some block always is.
            findings.awaits_more |= !mutation::rule("refill_waits_for_no_new_block");
            return findings.look_again_in(Duration::from_micros(ON_ITS_WAY));
        }
        findings.missing += 1;
        findings.missing_bytes += u64::from(block.len);
        if awaited_since.is_none() && findings.mendable.len() < MAX_NAMED.get() && self.condition().full {
            findings.mendable.push(block);
        } else if findings.named.len() < MAX_NAMED.get() || findings.names_all {
            findings.named.push(block);
        } else {
            let drawn = (self.peers.random() % findings.unlisted()) as usize;
            findings.named.get_mut(drawn).into_iter().for_each(|named| *named = block);
        }
    }

    /// How much longer a released block is kept for those who may still be reading the version that it belonged to.
    fn wait_for_readers(&self, need: BlockNeed) -> Option<Duration> {
        let age = Duration::from_micros(self.peers.now().micros().abs_diff(need.released?));
        self.backlog.keep_released.checked_sub(age).filter(|_| mutation::rule("readers_get_a_delay"))
    }

    /// Frees these blocks. Returns when to try again, if any are left.
    async fn free_all(
        self: &Arc<Self>,
        partition: PartitionId,
        duty: Duty,
        mut hashes: Vec<BlockHash>,
    ) -> Option<Duration> {
        if hashes.is_empty()
            || !duty.erases && (!duty.frees || matches!(self.doubts_own_references(partition).await, Ok(true)))
        {
            return None;
        }
        let count = hashes.len();
        if duty.frees && mutation::rule("freeing_asks_a_quorum") {
            let Ok(unreferenced) = self.unreferenced(partition, &hashes).await else { return Some(RETRY_PAUSE) };
            hashes = unreferenced;
        }
        let is_disputed = hashes.len() < count;
        let freeing =
            stream::iter(hashes).map(|hash| self.free(partition, duty, hash)).buffer_unordered(MAX_FREEING.get());
        match freeing.fold(true, |all, freed| async move { all && freed }).await {
            true => is_disputed.then(|| RETRY_PAUSE.max(self.settings.collection_delay / 2)),
            false => Some(RETRY_PAUSE),
        }
    }

    pub(super) async fn free(&self, partition: PartitionId, duty: Duty, hash: BlockHash) -> bool {
        let Some(_alone) = self.holdings.try_hold_alone(hash) else { return false };
        if duty.resyncs || duty.frees {
            let Ok(false) = self.doubts_own_references(partition).await else { return false };
            let Ok(need) = BlockNeeds::new(partition, &hash.0).next(self).await else { return false };
            if need.is_some_and(|(_, need)| need.live.is_some() || self.wait_for_readers(need).is_some()) {
                return true;
            }
        }
        self.duty(partition) == duty && self.discard_block(partition, hash).await.is_ok()
    }
}

/// Answers [`AskIfReferenced`].
pub(crate) async fn vote_on_references(
    blocks: Arc<Blocks>,
    asker: NodeId,
    At(partition_epoch, AskIfReferenced(hashes)): At<AskIfReferenced>,
) -> Result<Voted<Vec<bool>>, Refusal> {
    let (blocks, hashes) = (&blocks, &hashes[..hashes.len().min(MAX_BATCH.get())]);
    let vote = blocks.table.vote_reading(asker, partition_epoch, |_| async move {
        let mut are_live = Vec::with_capacity(hashes.len());
        for hash in hashes {
            let need = BlockNeeds::new(partition_epoch.partition, &hash.0).next(blocks).await?;
            are_live.push(need.is_some_and(|(_, need)| need.live.is_some()));
        }
        Ok(are_live)
    });
    vote.await
}

/// Walks a partition's references in the order of their blocks' hashes.
pub(super) struct BlockNeeds {
    partition: PartitionId,
    prefix: Bytes,
    page: std::iter::Peekable<std::vec::IntoIter<(Bytes, rows::Head)>>,
    /// Where the next page starts, unless the last one has been read.
    from: Option<Bytes>,
    /// Otherwise it fails at a damaged range.
    skips_damaged_ranges: bool,
    has_skipped: bool,
}

impl BlockNeeds {
    /// Covers the hashes that start with these bytes.
    fn new(partition: PartitionId, hash: &[u8]) -> Self {
        let prefix = Key::new(partition, Kind::REFERENCE, &[hash]).name;
        let page = Vec::new().into_iter().peekable();
        Self { partition, prefix, page, from: Some(Bytes::new()), skips_damaged_ranges: false, has_skipped: false }
    }

    /// Covers all that can be read, from this name on.
    pub(super) fn starting_at(partition: PartitionId, from: Bytes) -> Self {
        Self { from: Some(from), skips_damaged_ranges: true, ..Self::new(partition, &[]) }
    }

    async fn turn_page(&mut self, blocks: &Blocks, from: &[u8]) -> Result<(), DiskError> {
        let mut names = rows::names_with(&self.prefix, from);
        let range =
            blocks.table.replica.state().partition(self.partition).damage.damaged_ranges.within(names.clone()).next();
        let range = range.filter(|_| self.skips_damaged_ranges);
        names.end = range.as_ref().map_or(names.end, |range| range.start.clone());
        let page =
            rows::scan_heads_in(&*blocks.table.replica.store.background(), self.partition, names, PAGE.get()).await?;
        self.has_skipped |= range.is_some();
        self.from = page.get(PAGE.get() - 1).map(|(name, _)| rows::successor(name)).or(range.map(|range| range.end));
        self.page = page.into_iter().peekable();
        Ok(())
    }

    pub(super) async fn next(&mut self, blocks: &Blocks) -> Result<Option<(BlockHash, BlockNeed)>, DiskError> {
        let mut found: Option<(BlockHash, BlockNeed)> = None;
        loop {
            while self.page.peek().is_none() {
                let Some(from) = self.from.take() else { return Ok(found) };
                self.turn_page(blocks, &from).await?;
            }
            let Some((name, row)) = self.page.peek() else { return Ok(found) };
            let (key, time) = (Key { partition: self.partition, name: name.clone() }, row.stamp.time);
            if let Some(hash) = Reference::hash_of(&key) {
                let (of, need) = found.get_or_insert((hash, BlockNeed::default()));
                if *of != hash {
                    return Ok(found);
                }
                match row.head.as_ref().map(|head| Reference::block_of(&key, head)) {
                    Some(Some(block)) => {
                        need.live = Some((block, need.live.map_or(time, |(_, oldest)| oldest.min(time))));
                    }
                    Some(None) if !mutation::rule("unreadable_reference_is_no_release") => need.released = Some(time),
                    // A live reference that cannot be understood is treated as damage.
                    Some(None) if self.skips_damaged_ranges => self.has_skipped = true,
                    Some(None) => return Err(DiskError::Corrupt(format!("the reference {key:?} does not parse"))),
                    None => need.released = need.released.max(Some(time)),
                }
            }
            self.page.next();
        }
    }
}
