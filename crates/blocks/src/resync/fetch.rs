//! Fetching the blocks that this replica lacks, at its own pace.
//!
//! The third copy of a new block is fetched as soon as its gateway says who has it. Everything else goes in rounds:
//! audit the partitions that are due, ask who holds what they lack, and fetch the blocks with the fewest copies first,
//! from within the site where possible. The transport holds all of it back behind members' requests.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    BlockRef, NodeId, PartitionId,
    mutation::{self, Limit},
};
use cobble_peers::{
    Direction,
    rpc::{Failure, Refusal},
};
use cobble_table::replica::State;
use futures::{
    FutureExt, StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    audit::{AuditFindings, RETRY_PAUSE},
    losses::Losses,
};
use crate::{
    Blocks,
    calls::{FetchBlock, HasBlocks, MAX_BATCH},
    store::{
        backlog::{AuditState, Fetching},
        doubt::Loss,
        duty::Duty,
    },
};

const TICK: Duration = Duration::from_millis(250);
/// Third copies that are fetched at once. Eight mean blocks fill half the fastest line at the longest round trip.
const MAX_FETCHING: usize = 8;
/// Partitions that are audited at once. Nothing is fetched meanwhile.
const MAX_AUDITING: Limit = Limit::new(4, 2);
/// The missing blocks that one round names, and the time after which it starts no more fetches.
const MAX_IN_ROUND: Limit = Limit::new(2048, 5);
const ROUND_TIME: Duration = Duration::from_secs(15);
/// The pause before blocks that no reachable holder has, or that do not fit here, are asked for again.
/// A node's return ends it.
pub(super) const UNAVAILABLE_PAUSE: Duration = Duration::from_secs(60);
/// Lost blocks that one round looks for in their other candidate partitions.
const MAX_SOUGHT: Limit = Limit::new(32, 2);
/// Partitions that ask at once whose their lost blocks are.
const MAX_ASKING: usize = 64;
/// Fetching pauses while the disks take this long for a block, which means that members are waiting for them too.
const BUSY_DISK: Duration = Duration::from_millis(250);
/// A fetch waits this long for room on the line, since its round has other work too.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

/// A missing block, and who has it.
pub(super) struct MissingBlock {
    pub block: BlockRef,
    /// The partition in which the sources have it.
    found_in: PartitionId,
    pub sources: Vec<NodeId>,
    /// Holders that have not said whether they have it.
    unknown: usize,
    /// Those of them that have not answered at all. The others have a disk that cannot tell.
    silent: usize,
    /// Whether one of those seemed to be up, so that no return of a node will call for another look.
    pub was_call_lost: bool,
}

impl MissingBlock {
    pub(super) fn has_one_copy(&self) -> bool {
        self.sources.len() == 1
    }

    pub(super) fn is_on_all(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| self.sources.contains(node))
    }

    fn is_lost(&self) -> bool {
        self.sources.is_empty() && self.unknown == 0
    }

    pub(super) fn is_unreadable(&self) -> bool {
        self.sources.is_empty() && self.silent == 0
    }

    /// Only one holder may have it, and that one is away.
    fn is_out_of_reach(&self) -> bool {
        self.sources.is_empty() && self.silent == 1 && !self.was_call_lost
    }
}

pub(crate) async fn third_copies(blocks: Arc<Blocks>) {
    let hinted = stream::repeat(()).then(|()| blocks.backlog.next_hinted());
    let fetches = hinted.for_each_concurrent(MAX_FETCHING, |(fetching, sources)| {
        let blocks = &blocks;
        async move {
            if !blocks.fetch(&fetching, fetching.block.partition, sources).await {
                blocks.backlog.audit_soon(fetching.block.partition);
            }
        }
    });
    fetches.await;
}

pub(crate) async fn missing_blocks(blocks: Arc<Blocks>) {
    let mut audit_trigger = AuditTrigger::default();
    loop {
        audit_trigger.look(&blocks).await;
        if !blocks.resync_round().await {
            sleep(TICK).await;
        }
    }
}

/// Notices the changes that call for an audit.
#[derive(Default)]
struct AuditTrigger {
    state: Option<Arc<State>>,
    duties: BTreeMap<PartitionId, Duty>,
    surprises: u64,
    /// The nodes that were down when something was missing.
    down: BTreeSet<NodeId>,
}

impl AuditTrigger {
    async fn look(&mut self, blocks: &Arc<Blocks>) {
        let (backlog, state) = (&blocks.backlog, blocks.table.replica.state());
        let surprises = blocks.disk.surprises();
        if std::mem::replace(&mut self.surprises, surprises) != surprises {
            (self.state, self.duties) = Default::default();
        }
        let seen = self.state.replace(state.clone());
        if seen.as_ref().is_none_or(|seen| !Arc::ptr_eq(seen, &state)) {
            let has_blocks = blocks.stored_bytes() > 0;
            // In a new cluster, this run has seen every reference arrive, and so knows which blocks to expect.
            let is_founder = seen.as_ref().is_some_and(|seen| seen.layout.is_none() && !seen.disk.forgot)
                && mutation::rule("founder_doubts_no_blocks");
            // In a partition that it is given while it runs, a node has had nothing to lose.
            let loss = if seen.as_ref().is_some_and(|seen| seen.layout.is_some()) { Loss::Known } else { Loss::Own };
            for partition in (0..blocks.table.partitions()).map(PartitionId) {
                let duty = blocks.duty(partition);
                let before =
                    if duty.erases { self.duties.remove(&partition) } else { self.duties.insert(partition, duty) };
                let is_news =
                    if duty.erases { has_blocks && (before.is_some() || seen.is_none()) } else { before != Some(duty) };
                if is_news {
                    // A replica that only stays on through a move is given no references that it did not have.
                    let is_joining = duty.resyncs && !before.is_some_and(|before| before.has_joined && !before.defers);
                    backlog.ledger(partition, |ledger| {
                        ledger.complete_since = None;
                        if is_joining && !(is_founder && duty.has_joined) {
                            ledger.doubt_all(loss);
                        }
                    });
                    backlog.audit_soon(partition);
                    if is_joining {
                        backlog.forget_rate();
                    }
                }
            }
            backlog.note_looked(state.own_partitions().any(|(partition, _)| !state.counts(partition)), surprises);
        }
        for block in backlog.take_overdue(blocks.peers.now().micros()) {
            if blocks.duty(block.partition).resyncs && !blocks.holds(&block).await {
                backlog.audit_soon(block.partition);
            }
        }
        if backlog.waits_for_holders() || !backlog.due().is_empty() {
            let nodes = blocks.peers.nodes().into_iter().map(|record| record.id);
            let down: BTreeSet<NodeId> = nodes.filter(|&node| !blocks.peers.is_up(node)).collect();
            if !down.is_superset(&self.down) {
                for &partition in self.duties.keys() {
                    backlog.ledger(partition, |it| it.waits_for_holders().then(|| it.audit_by(Instant::now())));
                }
            }
            self.down = down;
        }
    }
}

impl Blocks {
    /// Whether it fetched anything.
    async fn resync_round(self: &Arc<Self>) -> bool {
        let (audited, more_unseen) = self.audit_due().await;
        let mut wanted = self.find_sources(audited.values().flat_map(|findings| &findings.named)).await;
        self.look_in_other_candidates(&mut wanted).await;
        // This node's own copy may have been unreadable only for a while.
        for MissingBlock { block, .. } in wanted.iter().filter(|wanted| wanted.sources.is_empty()) {
            self.has_block(block).await;
        }
        let mut outcomes = BTreeMap::<PartitionId, FetchOutcome>::new();
        for wanted in &wanted {
            let outcome = outcomes.entry(wanted.block.partition).or_default();
            outcome.was_call_lost |= wanted.was_call_lost;
            outcome.unreadable.extend(wanted.is_unreadable().then_some(wanted.block));
            outcome.out_of_reach.extend(wanted.is_out_of_reach().then_some(wanted.block));
            outcome.lost += u64::from(wanted.is_lost());
            outcome.available += u64::from(!wanted.sources.is_empty());
        }
        let asking: Vec<_> =
            outcomes.values().map(|it| self.losses(it.unreadable.clone(), it.out_of_reach.clone())).collect();
        let losses: Vec<_> = stream::iter(asking).buffered(MAX_ASKING).collect().await;
        let mut by_partition = BTreeMap::<PartitionId, Vec<&MissingBlock>>::new();
        wanted.iter().for_each(|wanted| by_partition.entry(wanted.block.partition).or_default().push(wanted));
        for (((&partition, named), outcome), losses) in by_partition.iter().zip(outcomes.values()).zip(losses) {
            self.note_copies(partition, &audited[&partition], named, &losses.unwanted);
            let Losses { objects, unwanted } = losses;
            self.backlog.ledger(partition, |ledger| {
                (ledger.unreadable, ledger.lost_objects) = (outcome.unreadable.len() as u64, Vec::from_iter(objects));
                ledger.unwanted = (unwanted.len() as u64, unwanted.iter().map(|block| u64::from(block.len)).sum());
                ledger.note_checked();
            });
        }
        // Partitions that this round had no room for may lack blocks that are worse off than those with two copies.
        wanted.retain(|wanted| wanted.has_one_copy() || (wanted.sources.len() > 1 && !more_unseen));
        let is_urgent = |wanted: &MissingBlock| wanted.has_one_copy() && mutation::rule("fewest_copies_first");
        let ((urgent, others), end): ((Vec<_>, Vec<_>), _) =
            (wanted.into_iter().partition(is_urgent), Instant::now() + ROUND_TIME);
        let mut count = |(partition, fetched)| {
            let outcome = outcomes.entry(partition).or_default();
            *(if fetched { &mut outcome.fetched } else { &mut outcome.failed }) += 1;
        };
        for wanted in [urgent, others] {
            let fetches = stream::iter(wanted).take_until(sleep_until(end)).map(|wanted| self.fetch_wanted(wanted));
            self.concurrency.run(fetches, &mut count).await;
        }
        for (&partition, findings) in &audited {
            self.conclude(partition, findings, &outcomes[&partition]);
        }
        more_unseen || outcomes.values().any(|outcome| outcome.fetched > 0)
    }

    /// The audits that found something missing, and whether partitions are still due of which nothing is known.
    async fn audit_due(self: &Arc<Self>) -> (BTreeMap<PartitionId, AuditFindings>, bool) {
        let backlog = &self.backlog;
        let mut due = backlog.due();
        due.sort_by_key(|(_, ledger)| (ledger.missing > 0, Reverse(ledger.endangered > 0), ledger.due));
        let (mut audited, mut named, mut retained, mut more_unseen) = (BTreeMap::new(), 0, Vec::new(), false);
        let audit = |&(partition, _): &(PartitionId, AuditState)| {
            backlog.ledger(partition, |ledger| ledger.due = None);
            // A block of which this replica has yet to hear may have its second copy on a stand-in that is leaving.
            let is_unaware = self.table.may_lack_references_since(partition).is_some()
                && mutation::rule("audit_before_catching_up_completes_nothing");
            self.audit(partition).map(move |mut outcome| {
                if is_unaware && let Ok(findings) = &mut outcome {
                    findings.awaits_more = true;
                    findings.again_in.get_or_insert(UNAVAILABLE_PAUSE);
                }
                (partition, outcome)
            })
        };
        for some in due.chunks(MAX_AUDITING.get()) {
            if named >= MAX_IN_ROUND.get() {
                more_unseen = some[0].1.missing == 0;
                break;
            }
            for (partition, outcome) in join_all(some.iter().map(audit)).await {
                match outcome {
                    Ok(mut findings) => {
                        retained.extend(findings.retained.take().map(|lost| (partition, lost)));
                        backlog.ledger(partition, |ledger| {
                            (ledger.missing, ledger.missing_bytes) = (findings.missing, findings.missing_bytes);
                            (ledger.deferred, ledger.has_open_mark) = (findings.deferred, findings.has_open_mark);
                            if findings.missing == 0 {
                                (ledger.has_three_copies, ledger.unreadable, ledger.lost_objects, ledger.unwanted) =
                                    Default::default();
                                ledger.note_checked();
                            }
                            findings.again_in.inspect(|&pause| ledger.audit_by(Instant::now() + pause));
                        });
                        named += findings.named.len();
                        if findings.missing == 0 {
                            self.conclude(partition, &findings, &FetchOutcome::default());
                        } else {
                            audited.insert(partition, findings);
                        }
                    }
                    Err(error) => {
                        tracing::warn!("cannot check the blocks of partition {}: {error}", partition.0);
                        backlog.ledger(partition, |ledger| ledger.audit_by(Instant::now() + UNAVAILABLE_PAUSE));
                    }
                }
            }
        }
        self.note_retained(retained).await;
        (audited, more_unseen)
    }

    pub(super) async fn find_sources(self: &Arc<Self>, blocks: impl Iterator<Item = &BlockRef>) -> Vec<MissingBlock> {
        let Some(layout) = self.table.layout() else { return Vec::new() };
        let (mut wanted, mut by_node) = (Vec::new(), BTreeMap::<NodeId, Vec<usize>>::new());
        for &block in blocks {
            let holders = layout.placement(block.partition).into_iter().flat_map(|placement| placement.holders());
            let others: Vec<NodeId> =
                holders.filter(|&node| node != self.peers.id() && !self.peers.is_expelled(node)).collect();
            others.iter().for_each(|&node| by_node.entry(node).or_default().push(wanted.len()));
            let (unknown, silent) = (others.len(), others.len());
            wanted.push(MissingBlock {
                block,
                found_in: block.partition,
                sources: Vec::new(),
                unknown,
                silent,
                was_call_lost: false,
            });
        }
        // Just after a start, a holder that has not been heard yet may have the only copy.
        by_node.retain(|&node, _| !self.peers.is_away(node));
        let ask = |(&node, indexes): (&NodeId, &Vec<usize>)| {
            let call = |indexes: &[usize]| {
                self.peers.call(node, &HasBlocks(indexes.iter().map(|&at| wanted[at].block).collect()))
            };
            self.while_answering(node, try_join_all(indexes.chunks(MAX_BATCH.get()).map(call)))
        };
        let replies = join_all(by_node.iter().map(ask)).await;
        for ((&node, indexes), replies) in by_node.iter().zip(replies) {
            indexes.iter().for_each(|&index| wanted[index].was_call_lost |= replies.is_err());
            for (&index, has) in indexes.iter().zip(replies.into_iter().flatten().flatten()) {
                wanted[index].silent -= 1;
                wanted[index].unknown -= usize::from(has.is_some());
                wanted[index].sources.extend((has == Some(true)).then_some(node));
            }
        }
        wanted
    }

    /// Looks for lost blocks in their other candidate partitions. A gateway that gave up on one candidate may have left
    /// a reference there, with one copy that has since been lost. The block is then in the candidate where the gateway
    /// succeeded.
    async fn look_in_other_candidates(self: &Arc<Self>, wanted: &mut [MissingBlock]) {
        let mut lost: Vec<_> = wanted.iter_mut().filter(|wanted| wanted.is_lost()).collect();
        // Those that are lost for good must not keep the others from their turn.
        if lost.len() > MAX_SOUGHT.get() && mutation::rule("lost_blocks_are_sought_in_turn") {
            let first = self.peers.random() as usize % lost.len();
            lost.rotate_left(first);
        }
        lost.truncate(MAX_SOUGHT.get());
        let mut aliases = Vec::new();
        for &MissingBlock { block, .. } in
            lost.iter().map(|lost| &**lost).filter(|_| mutation::rule("seek_in_other_candidates"))
        {
            aliases.extend(
                block
                    .hash
                    .candidates(self.table.partitions())
                    .into_iter()
                    .map(|partition| BlockRef { partition, ..block }),
            );
        }
        for found in self.find_sources(aliases.iter()).await.into_iter().filter(|found| !found.sources.is_empty()) {
            for lost in lost.iter_mut().filter(|lost| lost.block.hash == found.block.hash) {
                (lost.found_in, lost.sources) = (found.found_in, found.sources.clone());
            }
        }
    }

    pub(super) async fn fetch_wanted(
        self: &Arc<Self>,
        MissingBlock { block, found_in, sources, .. }: MissingBlock,
    ) -> (PartitionId, bool) {
        self.peers.cpu.turn_of_repair().await;
        let Some(fetching) = self.backlog.begin_fetch(block) else { return (block.partition, false) };
        let _room = self.concurrency.room_for(block.len).await;
        let is_endangered = sources.len() == 1;
        let mut sources = self.soonest_first(sources.into_iter(), Direction::In, block.len as usize);
        sources.sort_by_key(|&node| !self.is_in_site(node));
        let fetched = self.fetch(&fetching, found_in, sources).await;
        if fetched {
            self.backlog.ledger(block.partition, |ledger| {
                ledger.missing = ledger.missing.saturating_sub(1);
                ledger.missing_bytes = ledger.missing_bytes.saturating_sub(block.len.into());
                ledger.endangered = ledger.endangered.saturating_sub(is_endangered.into());
                ledger.doubt.revise(|counted| _ = counted.short.remove(&block));
            });
        }
        (block.partition, fetched)
    }

    /// Fetches a block. Returns whether it is here now.
    async fn fetch(self: &Arc<Self>, fetching: &Fetching<'_>, found_in: PartitionId, sources: Vec<NodeId>) -> bool {
        let block = fetching.block;
        let (holdings, began) = (&self.holdings, Instant::now());
        // It gives way for a while and not for ever, or a disk that is simply slow would never be filled.
        sleep(Some(holdings.disk_time()).filter(|&time| time > BUSY_DISK).unwrap_or_default().min(RETRY_PAUSE)).await;
        if self.holds(&block).await {
            return true;
        }
        let (has_choice, mut has_room) = (sources.len() > 1, false);
        let mut sources: VecDeque<_> = sources.into_iter().map(|source| (source, has_choice)).collect();
        while let Some((source, has_choice)) = sources.pop_front() {
            if self.condition().full && self.needs_room(block.partition, block.hash) || !self.peers.is_up(source) {
                continue;
            }
            if !self.is_in_site(source) && !has_room {
                has_room = timeout(LONGEST_WAIT, self.peers.lines.admit_repair_from(source, block.len, fetching.since))
                    .await
                    .is_ok();
                if !has_room {
                    return false;
                }
            }
            let call = FetchBlock { block: BlockRef { partition: found_in, ..block }, has_choice };
            let reply = self.while_answering(source, self.receive_block(source, block.hash, call)).await;
            if has_choice && matches!(reply, Err(Failure::Refused(Refusal::Busy))) {
                sources.push_back((source, false));
            }
            let Ok(Some(found)) = reply else { continue };
            let _turn = self.concurrency.writing.acquire().await;
            let _pin = holdings.pin(block.hash).await;
            let kept = self.keep_block(block.partition, &found).await.is_ok();
            if kept {
                self.backlog.fetched(block, began);
            }
            if !self.duty(block.partition).resyncs {
                self.backlog.audit_soon(block.partition);
            }
            return kept;
        }
        false
    }

    fn conclude(&self, partition: PartitionId, findings: &AuditFindings, outcome: &FetchOutcome) {
        let is_full = self.condition().full;
        if findings.missing == outcome.fetched + self.backlog.ledger(partition, |ledger| ledger.unwanted.0) {
            self.backlog.note_whole(partition);
        }
        self.backlog.ledger(partition, |ledger| {
            if findings.missing == outcome.fetched + outcome.lost && !findings.awaits_more {
                ledger.complete_since = findings.duty.knows_all_references;
            }
            ledger.found_only_lost = outcome.lost > 0 && outcome.lost == findings.named.len() as u64;
            if let Some(again_at) = ledger.doubt.counted().and_then(|counted| counted.again_at)
                && findings.duty.resyncs
            {
                let pause = if outcome.fetched > 0 { Duration::ZERO } else { UNAVAILABLE_PAUSE };
                ledger.audit_by(again_at.max(Instant::now() + pause));
            }
            let pause = match outcome {
                _ if findings.missing == outcome.fetched => return,
                _ if is_full => UNAVAILABLE_PAUSE,
                FetchOutcome { available: 0, was_call_lost: true, .. } => RETRY_PAUSE,
                FetchOutcome { available: 0, .. } => UNAVAILABLE_PAUSE,
                FetchOutcome { fetched: 0, failed: 1.., .. } => RETRY_PAUSE,
                _ => Duration::ZERO,
            };
            ledger.audit_by(Instant::now() + pause);
        });
    }
}

/// What became of the blocks that an audit named.
#[derive(Default)]
struct FetchOutcome {
    /// Every holder has said that it lacks them, so waiting will not bring them.
    lost: u64,
    /// Every holder has answered, and none can read them.
    unreadable: Vec<BlockRef>,
    out_of_reach: Vec<BlockRef>,
    was_call_lost: bool,
    available: u64,
    fetched: u64,
    failed: u64,
}
