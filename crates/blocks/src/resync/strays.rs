//! **Strays**: blocks of partitions that this node does not hold. A move leaves them behind, or they come with a backup or
//! with the disks of a node that has died. That the layout has dismissed the node proves nothing: the replicas may have
//! given a block up for lost while this node or its disk was away.
//!
//! Invariant: a stray is freed only if all owners have it, but for a stand-in that does without old blocks, or a quorum has
//! no reference to it and no open [mark](super::marks). A node that has yet to get its first partitions frees none, since
//! they may be the very blocks that it is about to need.

use std::{collections::BTreeSet, sync::Arc};

use cobble_model::{
    BLOCK_SIZE, BlockHash, BlockRef, NodeId, PartitionId, Placement, mutation::rule, reference::Reference,
};
use cobble_peers::Result;
use futures::{FutureExt, StreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{audit::RETRY_PAUSE, marks::is_open};
use crate::{
    Blocks,
    calls::{HasBlocks, MAX_BATCH},
};

/// Strays that are dealt with at once, so that they share syncs.
pub(super) const AT_ONCE: usize = 8;
/// Each question costs the replicas a seek. So after a round that left some strays, it rests this many times as long.
pub(super) const REST_FACTOR: u32 = 4;
/// Partitions that are dealt with at once, so that small ones share their round trips.
const PARTITIONS_AT_ONCE: usize = 4;

#[derive(Default)]
pub(crate) struct Strays {
    /// The partitions with strays.
    waiting: Mutex<BTreeSet<PartitionId>>,
    /// The same, with those that are being looked at.
    known: Mutex<BTreeSet<PartitionId>>,
    /// Those whose strays were all found to be unneeded, but could not all be freed.
    unerased: Mutex<BTreeSet<PartitionId>>,
    found: Notify,
}

impl Strays {
    pub(super) fn note(&self, partition: PartitionId) {
        self.waiting.lock().insert(partition);
        self.known.lock().insert(partition);
        self.unerased.lock().remove(&partition);
        self.found.notify_one();
    }
}

pub(crate) async fn run(blocks: Arc<Blocks>) {
    let strays = &blocks.strays;
    loop {
        strays.found.notified().await;
        sleep(RETRY_PAUSE).await;
        tracing::info!(
            "the disks hold blocks of partitions that are not this node's; it keeps each until it has become its \
             replica, or the replicas show that the block is not needed"
        );
        let mut freed = 0;
        while !strays.waiting.lock().is_empty() {
            let (began, partitions) = (Instant::now(), std::mem::take(&mut *strays.waiting.lock()));
            let clear = |partition| blocks.clear_strays(partition).map(move |outcome| (partition, outcome));
            let mut outcomes = stream::iter(partitions).map(clear).buffer_unordered(PARTITIONS_AT_ONCE);
            while let Some((partition, (count, is_clear))) = outcomes.next().await {
                freed += count;
                if is_clear {
                    strays.known.lock().remove(&partition);
                } else {
                    strays.waiting.lock().insert(partition);
                }
            }
            if !strays.waiting.lock().is_empty() {
                sleep(RETRY_PAUSE.max(began.elapsed() * REST_FACTOR)).await;
            }
        }
        tracing::info!("all those blocks are accounted for, and {freed} that were not needed here are freed");
    }
}

impl Blocks {
    pub fn partitions_with_strays(&self) -> BTreeSet<PartitionId> {
        self.strays.known.lock().clone()
    }

    /// Whether this node has freed all its blocks, but for unneeded strays on a disk that takes no writes.
    pub async fn has_freed_all_it_can(&self) -> bool {
        if self.stored_bytes() == 0 || self.disk.health().failed == 0 {
            return self.stored_bytes() == 0;
        }
        for partition in (0..self.table.partitions()).map(PartitionId) {
            let are_unneeded = self.duty(partition).erases && self.strays.unerased.lock().contains(&partition);
            if !are_unneeded && !self.disk.list(partition).await.is_ok_and(|held| held.is_empty()) {
                return false;
            }
        }
        true
    }

    /// The partition's placement, if its owners are worth asking now.
    fn placement_to_ask(&self, partition: PartitionId) -> Option<Placement> {
        let layout = self.table.layout().filter(|_| self.table.replica.state().is_sound())?;
        let mut known = layout.nodes.iter().chain(layout.retired.iter().map(|retired| &retired.node));
        let is_newcomer = !known.any(|node| node.id == self.peers.id()) && rule("newcomer_keeps_strays");
        let are_up = |placement: &&Placement| placement.owners().iter().all(|&node| self.peers.is_up(node));
        layout.placement(partition).filter(are_up).filter(|_| !is_newcomer).cloned()
    }

    /// Returns how many strays it has freed, and whether the partition has none left.
    async fn clear_strays(self: &Arc<Self>, partition: PartitionId) -> (usize, bool) {
        let duty = self.duty(partition);
        if !duty.erases {
            self.strays.unerased.lock().remove(&partition);
            return (0, true);
        }
        let Some(placement) = self.placement_to_ask(partition) else { return (0, false) };
        let Ok(hashes) = self.disk.list(partition).await else { return (0, false) };
        // In a move, other holders may still have the block, or owe a mark.
        let (replicas, is_settled, mut freed) = (placement.owners(), !placement.is_moving(), 0);
        let mut spare = 0;
        for hashes in hashes.chunks(MAX_BATCH.get()) {
            // The length only sizes transfers.
            let call =
                &HasBlocks(hashes.iter().map(|&hash| BlockRef { hash, partition, len: BLOCK_SIZE as u32 }).collect());
            let asked = replicas.map(|node| self.while_answering(node, self.peers.call(node, call)));
            let Ok(answers) = try_join_all(asked).await else { break };
            // A replica says that it lacks a block only once it owes no mark, so the mark is asked for after that.
            let has_all_references = answers.iter().flatten().any(|&has| has != Some(true))
                && self.mark(partition).await.is_ok_and(|mark| !(is_open(mark) && rule("open_mark_keeps_strays")));
            let (answers, placement) = (&answers, &placement);
            let clear = |index: usize| async move {
                let hash = hashes[index];
                let all_lack = answers.iter().all(|answer| answer.get(index) == Some(&Some(false)));
                let all_can_tell = answers.iter().all(|answer| matches!(answer.get(index), Some(Some(_))));
                let is_served = |(&node, answer): (&NodeId, &Vec<_>)| {
                    answer.get(index) == Some(&Some(true)) || placement.defers_blocks(node)
                };
                let is_spare = replicas.iter().zip(answers).all(is_served)
                    || is_settled
                        && self.is_unneeded(partition, hash, all_lack).await.unwrap_or(false)
                        && all_can_tell
                        && has_all_references;
                (is_spare, is_spare && self.free(partition, duty, hash).await)
            };
            let cleared = stream::iter(0..hashes.len()).map(clear).buffer_unordered(AT_ONCE);
            for (is_spare, is_freed) in cleared.collect::<Vec<_>>().await {
                spare += usize::from(is_spare);
                freed += usize::from(is_freed);
            }
        }
        if spare == hashes.len() && freed < spare {
            self.strays.unerased.lock().insert(partition);
        } else {
            self.strays.unerased.lock().remove(&partition);
        }
        (freed, freed == hashes.len())
    }

    /// Whether a quorum has no reference to the block. If it has one and this `is_last_copy`, the replicas are given it.
    async fn is_unneeded(
        self: &Arc<Self>,
        partition: PartitionId,
        hash: BlockHash,
        is_last_copy: bool,
    ) -> Result<bool> {
        let Some(key) = self.any_reference(partition, hash).await? else { return Ok(true) };
        if is_last_copy
            && rule("last_stray_is_handed_on")
            && let Some(content) = self.table.read(&key).await?.entry.and_then(|entry| entry.content)
            && let Some(reference) = Reference::parse(&key, &content)
            && let Some(block) = self.read_own(partition, hash).await
        {
            self.place(&block, &reference.claim, &[partition]).await?;
        }
        Ok(false)
    }
}
