//! The **count**: an audit that asks who holds every block that this replica lacks, and not just a sample of them.
//!
//! Invariant: it leaves no block out, however new. Each is on both other replicas, or is listed as **short** and followed
//! until it is here, or else the count is partial and will be repeated. [`doubt`](crate::store::doubt) says when one is owed.
//!
//! It costs 38 bytes to each holder for each block that is lacking, so it ends long before a refill does.

use std::{collections::BTreeSet, mem::take, sync::Arc};

use cobble_model::{
    BlockRef, NodeId, PartitionId,
    mutation::{Limit, rule},
};
use tokio::time::Instant;

use super::{audit::AuditFindings, fetch::MissingBlock, last_copies::MAX_FILL};
use crate::{
    Blocks,
    calls::MAX_BATCH,
    store::{
        doubt::{Counted, Loss},
        duty::Duty,
    },
};

/// The short blocks that one count lists.
const MAX_SHORT: Limit = Limit::new(512, 3);
/// Calls to one holder that are under way at once, so that a long round trip costs little.
const BATCHES_AT_ONCE: usize = 4;
/// A partial count is repeated only after this many times as long as it took. No round fetches anything meanwhile.
const REST: u32 = 10;

pub(super) struct Count<'a> {
    blocks: &'a Arc<Blocks>,
    other_replicas: Vec<NodeId>,
    began: Instant,
    /// Each with the time of its reference, unless it is here and damaged.
    unasked: Vec<(BlockRef, Option<u64>)>,
    found: Counted,
}

impl Blocks {
    /// The duty under which an audit begins, and the count that it has to make, if any.
    pub(super) fn begin_count(self: &Arc<Self>, partition: PartitionId) -> (Duty, Option<Count<'_>>) {
        let loss = self.backlog.ledger(partition, |ledger| ledger.doubt.begin_count());
        let (duty, state) = (self.duty(partition), self.table.replica.state());
        let knows_references = duty.has_joined && self.table.may_lack_references_since(partition).is_none();
        let is_other = |node: &NodeId| *node != self.peers.id();
        let count = loss.zip(state.placement(partition)).filter(|_| knows_references).map(|(loss, placement)| Count {
            blocks: self,
            other_replicas: placement.replicas.into_iter().filter(is_other).collect(),
            began: Instant::now(),
            unasked: Vec::new(),
            found: Counted::new(loss, placement.holders().filter(is_other).collect()),
        });
        (duty, count)
    }

    /// Notes what the holders have said about the blocks that an audit has `named`.
    pub(super) fn note_copies(
        &self,
        partition: PartitionId,
        findings: &AuditFindings,
        named: &[&MissingBlock],
        unwanted: &BTreeSet<BlockRef>,
    ) {
        let replicas = self.table.replica.state().placement(partition).map(|it| it.replicas);
        let others = Vec::from_iter(replicas.into_iter().flatten().filter(|&node| node != self.peers.id()));
        let is_any_away = others.iter().any(|&node| !self.peers.is_up(node));
        let needed = || named.iter().filter(|it| !unwanted.contains(&it.block));
        self.backlog.ledger(partition, |ledger| {
            // Where no copy was lost or is away, a block with only one belongs to an upload that has not got further.
            let may_be_saved = |it: &MissingBlock| {
                is_any_away || ledger.doubt.covers(&it.block) || !rule("unfinished_upload_endangers_nothing")
            };
            let is_known = |it: &MissingBlock| !it.was_call_lost || !rule("lost_call_endangers_nothing");
            let endangered = needed().filter(|it| is_known(it) && it.sources.len() <= usize::from(may_be_saved(it)));
            let (short, sampled): (Vec<&&MissingBlock>, _) =
                endangered.partition(|it| findings.short.contains(&it.block));
            let sample = (findings.named.len() - findings.short.len()).max(1) as u64;
            ledger.endangered = short.len() as u64 + findings.unlisted() * sampled.len() as u64 / sample;
            ledger.has_three_copies = needed().all(|it| it.sources.len() >= 3);
            ledger.doubt.revise(|counted| {
                for it in named.iter().filter(|it| findings.short.contains(&it.block)) {
                    let Some(holders) = counted.short.get_mut(&it.block) else { continue };
                    if it.is_on_all(&others) || unwanted.contains(&it.block) {
                        *holders = None;
                    } else if holders.is_some() || !it.was_call_lost {
                        *holders = Some(it.sources.clone());
                    }
                }
            });
        });
    }
}

impl Count<'_> {
    /// Takes a block that this node lacks.
    pub(super) async fn add(&mut self, block: BlockRef, awaited_since: Option<u64>, findings: &mut AuditFindings) {
        // A stand-in lacks millions of old blocks. The regular replicas answer for those, unless it may have lost some.
        let has_lost_some = self.found.loss == Loss::Own && rule("stand_in_looks_for_lost_second_copies");
        let is_left_to_others = findings.duty.defers && awaited_since.is_some() && !has_lost_some;
        let is_in_vain = self.found.is_partial() && self.found.holders.len() < 2;
        if is_in_vain {
            self.found.holders.clear();
        }
        let is_skipped = self.blocks.may_be_on_its_way(awaited_since) && !rule("count_skips_no_new_block");
        if is_left_to_others || is_in_vain || is_skipped || !rule("loss_calls_for_a_count") {
            return self.blocks.note_missing(findings, block, awaited_since);
        }
        self.unasked.push((block, awaited_since));
        if self.unasked.len() >= BATCHES_AT_ONCE * MAX_BATCH.get() {
            self.ask(findings).await;
        }
    }

    pub(super) async fn finish(mut self, findings: &mut AuditFindings) -> Counted {
        // The round asks about a few for many partitions at once, which spares a round trip for each.
        let are_few = self.unasked.len() <= MAX_BATCH.get().min(MAX_SHORT.get().saturating_sub(self.found.short.len()));
        if are_few && !findings.duty.defers {
            take(&mut self.unasked).into_iter().for_each(|(block, _)| self.list(block, Vec::new(), findings));
        } else if !self.unasked.is_empty() {
            self.ask(findings).await;
        }
        self.found.again_at = self.found.again_at.map(|_| Instant::now() + self.began.elapsed() * REST);
        self.found
    }

    async fn ask(&mut self, findings: &mut AuditFindings) {
        let (blocks, batch, defers) = (self.blocks, take(&mut self.unasked), findings.duty.defers);
        let sources = async || blocks.find_sources(batch.iter().map(|(block, _)| block)).await;
        // Another replica's reboot must not set off any copying on a stand-in.
        let waits = defers && self.other_replicas.iter().any(|&node| !blocks.peers.is_up(node));
        let mut answers = if waits { Vec::new() } else { sources().await };
        if answers.iter().any(|it| it.was_call_lost && !it.is_on_all(&self.other_replicas)) {
            answers = sources().await;
        }
        let mut answers = answers.into_iter();
        for (block, awaited_since) in batch {
            let answer = answers.next();
            let is_safe = answer.as_ref().is_some_and(|it| it.is_on_all(&self.other_replicas));
            // It may have come since the audit began.
            if !is_safe && answer.is_some() && !self.found.is_partial() && blocks.holds(&block).await {
                continue;
            }
            if let Some(short) = answer.as_ref().filter(|it| !is_safe && self.can_list(it, findings)) {
                self.list(block, short.sources.clone(), findings);
                continue;
            }
            self.found.holders.retain(|node| answer.as_ref().is_some_and(|it| it.sources.contains(node)));
            if !is_safe {
                self.found.again_at = Some(self.began);
            }
            blocks.note_missing(findings, block, awaited_since);
        }
    }

    fn list(&mut self, block: BlockRef, holders: Vec<NodeId>, findings: &mut AuditFindings) {
        self.found.short.insert(block, Some(holders));
        findings.note_short(block);
    }

    fn can_list(&self, block: &MissingBlock, findings: &AuditFindings) -> bool {
        // A stand-in fetches only what has no second copy, and new blocks need the last of its room.
        let is_due = || block.sources.len() < 2 && !block.was_call_lost && self.blocks.condition().fill < MAX_FILL;
        (self.found.short.len() < MAX_SHORT.get() || findings.names_all) && (!findings.duty.defers || is_due())
    }
}
