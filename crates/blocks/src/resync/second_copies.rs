//! A stand-in's search for the **second copies** that it may have lost.
//!
//! A new block may lie only on the stand-in and on one regular replica, while the other has yet to hear of it. A stand-in
//! that loses such a block cannot tell it from the old ones that it does without. So after a start or a change of disks it asks
//! who has the blocks that it lacks. It leaves out those below the cleared watermark, which both others know of.
//!
//! Invariant: until that is done, it reports that it may lack blocks. One with fewer than two copies counts as missing.

use std::{mem::take, ops::Range, sync::Arc, time::Duration};

use cobble_model::{BlockRef, PartitionId, mutation::rule};
use tokio::time::Instant;

use super::{audit::AuditFindings, fetch::UNAVAILABLE_PAUSE, last_copies::MAX_FILL};
use crate::{Blocks, calls::MAX_BATCH, store::duty::Duty};

/// A reference is dated by its gateway, whose stamp clock may be this far ahead.
const CLOCK_SLACK: Duration = Duration::from_secs(1);

pub(super) struct SecondCopies<'a> {
    blocks: &'a Arc<Blocks>,
    partition: PartitionId,
    disks_found: Instant,
    /// From the cleared watermark until the disks were found.
    times: Range<u64>,
    unasked: Vec<BlockRef>,
    is_any_short: bool,
}

impl Blocks {
    /// The search that an audit has to make, if any.
    pub(super) fn second_copies(self: &Arc<Self>, partition: PartitionId, duty: Duty) -> Option<SecondCopies<'_>> {
        let disks_found = self.backlog.disks_found().filter(|_| duty.defers && duty.has_joined)?;
        let is_done = self.backlog.ledger(partition, |ledger| ledger.second_copies_checked) == Some(disks_found);
        let cleared = self.table.replica.state().partition(partition).watermarks.cleared.time;
        let latest = self.peers.now().micros().saturating_add(CLOCK_SLACK.as_micros() as u64);
        (!is_done && rule("stand_in_looks_for_lost_second_copies")).then(|| SecondCopies {
            blocks: self,
            partition,
            disks_found,
            times: cleared..latest.saturating_sub(disks_found.elapsed().as_micros() as u64),
            unasked: Vec::new(),
            is_any_short: false,
        })
    }
}

impl SecondCopies<'_> {
    /// Whether to ask about a block whose live references have these times.
    pub(super) fn covers(&self, oldest: u64, newest: u64) -> bool {
        newest >= self.times.start && oldest < self.times.end
    }

    /// Takes a block that this node lacks.
    pub(super) async fn add(&mut self, block: BlockRef, findings: &mut AuditFindings) {
        findings.awaits_more = true;
        self.unasked.push(block);
        if self.unasked.len() >= MAX_BATCH.get() {
            self.ask(findings).await;
        }
    }

    pub(super) async fn finish(mut self, findings: &mut AuditFindings) {
        if !self.unasked.is_empty() {
            self.ask(findings).await;
        }
        if findings.awaits_replica {
            findings.look_again_in(UNAVAILABLE_PAUSE);
        } else if !self.is_any_short {
            self.blocks.backlog.ledger(self.partition, |ledger| ledger.second_copies_checked = Some(self.disks_found));
        }
    }

    async fn ask(&mut self, findings: &mut AuditFindings) {
        let (blocks, batch) = (self.blocks, take(&mut self.unasked));
        // Another replica's reboot must not set off any copying.
        let replicas = blocks.table.replica.state().placement(self.partition).map(|it| it.replicas);
        findings.awaits_replica |= replicas.into_iter().flatten().any(|node| !blocks.peers.is_up(node));
        findings.deferred += batch.len() as u64;
        if findings.awaits_replica {
            return;
        }
        for short in blocks.find_sources(batch.iter()).await.into_iter().filter(|it| it.sources.len() < 2) {
            // A node that has just started takes a silent one for up. And new blocks need the last of its room.
            if short.was_call_lost || blocks.condition().fill >= MAX_FILL {
                findings.awaits_replica = true;
                return;
            }
            (self.is_any_short, findings.deferred) = (true, findings.deferred - 1);
            blocks.count_missing(findings, short.block, false);
        }
    }
}
