//! **Strays**: blocks of partitions that this node does not hold, and was not seen to hand over. They come with the disks
//! of a node that has died, with a backup, or with a restart in the middle of a move.
//!
//! Invariant: a stray is freed only if all three replicas have it, or a quorum has no reference to it and no open
//! [mark](super::marks). A node that has yet to get its first partitions frees none, since they may be the very
//! blocks that it is about to need.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{BLOCK_SIZE, BlockHash, BlockRef, NodeId, PartitionId, mutation::rule, reference::Reference};
use cobble_peers::Result;
use futures::{StreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{audit::RETRY_PAUSE, marks::is_open};
use crate::{
    Blocks,
    calls::{HasBlocks, MAX_BATCH},
};

/// Strays that are dealt with at once, so that they share syncs.
const AT_ONCE: usize = 8;
/// Each question costs the replicas a seek. So after a round that left some strays, it rests this many times as long.
const REST_FACTOR: u32 = 4;
/// How long an audit waits for a quorum. Nothing is fetched meanwhile.
const ASKING_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Strays {
    /// The partitions that this node drained until the layout dismissed it, which is proof enough.
    handed_over: Mutex<BTreeSet<PartitionId>>,
    /// The partitions with strays.
    waiting: Mutex<BTreeSet<PartitionId>>,
    /// The same, with those that are being looked at.
    known: Mutex<BTreeSet<PartitionId>>,
    found: Notify,
}

impl Strays {
    pub(super) fn note_handover(&self, partition: PartitionId, is_done: bool) {
        let mut handed_over = self.handed_over.lock();
        _ = if is_done { handed_over.insert(partition) } else { handed_over.remove(&partition) };
    }

    /// For when blocks have appeared that nobody could be given.
    pub(super) fn forget_handovers(&self) {
        self.handed_over.lock().clear();
    }

    pub(super) fn was_handed_over(&self, partition: PartitionId) -> bool {
        self.handed_over.lock().contains(&partition) || !rule("strays_go_only_on_proof")
    }

    pub(super) fn note(&self, partition: PartitionId) {
        self.waiting.lock().insert(partition);
        self.known.lock().insert(partition);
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
            for partition in partitions {
                if blocks.clear_strays(partition, &mut freed).await {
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

    /// Whether the replicas have taken all that is needed. They take only what has a reference, so a move proves nothing
    /// in a partition that has ever lost some. `None` if that cannot be found out now.
    pub(super) async fn is_all_handed_over(&self, partition: PartitionId) -> Option<bool> {
        let was_handed_over = self.strays.was_handed_over(partition);
        if !was_handed_over || !rule("move_proves_nothing_after_a_loss") {
            return Some(was_handed_over);
        }
        Some(!self.owes_mark(partition) && timeout(ASKING_TIME, self.mark(partition)).await.ok()?.ok()?.is_none())
    }

    /// The partition's replicas, if they are worth asking now.
    fn replicas_to_ask(&self, partition: PartitionId) -> Option<[NodeId; 3]> {
        let layout = self.table.layout().filter(|_| self.table.replica.state().is_sound())?;
        let mut known = layout.nodes.iter().chain(layout.retired.iter().map(|retired| &retired.node));
        let is_newcomer = !known.any(|node| node.id == self.peers.id()) && rule("newcomer_keeps_strays");
        let placement = layout.placement(partition).filter(|it| it.old.is_none() && it.draining.is_empty())?;
        Some(placement.replicas).filter(|all| !is_newcomer && all.iter().all(|&node| self.peers.is_up(node)))
    }

    /// Returns whether the partition has no strays left.
    async fn clear_strays(self: &Arc<Self>, partition: PartitionId, freed: &mut usize) -> bool {
        let duty = self.duty(partition);
        if !duty.erases {
            return true;
        }
        let Some(replicas) = self.replicas_to_ask(partition) else { return false };
        let Ok(hashes) = self.disk.list(partition).await else { return false };
        let mut left = hashes.len();
        for hashes in hashes.chunks(MAX_BATCH.get()) {
            // The length only sizes transfers.
            let call =
                &HasBlocks(hashes.iter().map(|&hash| BlockRef { hash, partition, len: BLOCK_SIZE as u32 }).collect());
            let asked = replicas.map(|node| self.while_answering(node, self.peers.call(node, call)));
            let Ok(answers) = try_join_all(asked).await else { return false };
            // A replica says that it lacks a block only once it owes no mark, so the mark is asked for after that.
            let Ok(mark) = self.mark(partition).await else { return false };
            let has_all_references = self.can_mark() && !(is_open(mark) && rule("open_mark_keeps_strays"));
            let answers = &answers;
            let clear = |index: usize| async move {
                let hash = hashes[index];
                let all_say = |has| answers.iter().all(|answer| answer.get(index) == Some(&Some(has)));
                let all_can_tell = answers.iter().all(|answer| matches!(answer.get(index), Some(Some(_))));
                let is_spare = all_say(true)
                    || self.is_unneeded(partition, hash, all_say(false)).await.unwrap_or(false)
                        && all_can_tell
                        && has_all_references;
                is_spare && self.free(partition, duty, hash).await
            };
            let cleared = stream::iter(0..hashes.len()).map(clear).buffer_unordered(AT_ONCE);
            let count = cleared.fold(0, |count, is_freed| async move { count + usize::from(is_freed) }).await;
            (left, *freed) = (left - count, *freed + count);
        }
        left == 0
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
