//! **Spares**: the blocks that a full node gives up where it cannot go by its own references, since it is absent, joining
//! or leaving. Each of those states may end only once the node has room.
//!
//! Invariant: a spare is freed only if a quorum has no reference to it and no open [mark](super::marks), or if this node
//! is leaving for good and all three replicas have it.

use std::{collections::BTreeSet, sync::Arc};

use cobble_model::{BLOCK_SIZE, BlockHash, BlockRef, PartitionId, Placement, mutation::rule};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use super::{
    audit::RETRY_PAUSE,
    marks::is_open,
    strays::{AT_ONCE, REST_FACTOR},
};
use crate::{
    Blocks,
    calls::{HasBlocks, MAX_BATCH},
};

pub(crate) async fn run(blocks: Arc<Blocks>) {
    loop {
        sleep(RETRY_PAUSE.max(blocks.settings.collection_delay / 8)).await;
        let (began, room) = (Instant::now(), blocks.table.room());
        if room.takes_blocks() && room.takes_objects() || !rule("full_node_frees_spares") {
            continue;
        }
        for partition in (0..blocks.table.partitions()).map(PartitionId) {
            blocks.free_spares(partition).await;
        }
        sleep(began.elapsed() * REST_FACTOR).await;
    }
}

impl Blocks {
    /// The partition's placement, if nothing else frees its blocks here, and its voters are worth asking now.
    fn placement_with_spares(&self, partition: PartitionId) -> Option<Placement> {
        let (state, duty) = (self.table.replica.state(), self.duty(partition));
        // A copied folder may soon count again with all that it has voted for.
        let must_keep = !state.is_sound() || state.partition(partition).may_be_whole || self.owes_mark(partition);
        let placement = state.placement(partition).filter(|_| !duty.frees && !duty.erases && !must_keep)?;
        placement.voters().all(|node| self.peers.is_up(node)).then(|| placement.clone())
    }

    /// `None` if it could not look at every block.
    async fn free_spares(self: &Arc<Self>, partition: PartitionId) -> Option<()> {
        let (placement, duty) = (self.placement_with_spares(partition)?, self.duty(partition));
        let free = async |&hash: &BlockHash| {
            let _alone = self.holdings.try_hold_alone(hash)?;
            let is_unchanged = self.placement_with_spares(partition)? == placement && self.duty(partition) == duty;
            if is_unchanged { self.discard_block(partition, hash).await.ok() } else { None }
        };
        for hashes in self.disk.list(partition).await.ok()?.chunks(MAX_BATCH.get()) {
            for spares in self.spares_among(partition, &placement, hashes).await?.chunks(AT_ONCE) {
                join_all(spares.iter().map(&free)).await;
            }
        }
        Some(())
    }

    async fn spares_among(
        self: &Arc<Self>,
        partition: PartitionId,
        placement: &Placement,
        hashes: &[BlockHash],
    ) -> Option<Vec<BlockHash>> {
        let own = self.peers.id();
        let is_leaver = placement.old.is_none() && placement.draining.contains(&own) && !placement.is_absent(own);
        let hashes = if is_leaver { hashes.to_vec() } else { self.unreferenced(partition, hashes).await.ok()? };
        if hashes.is_empty() {
            return Some(hashes);
        }
        // The length only sizes transfers.
        let call =
            &HasBlocks(hashes.iter().map(|&hash| BlockRef { hash, partition, len: BLOCK_SIZE as u32 }).collect());
        let asked = placement.voters().map(|node| self.while_answering(node, self.peers.call(node, call)));
        let answers = try_join_all(asked).await.ok()?;
        let those_that = |test: fn(Option<bool>) -> bool| -> Vec<BlockHash> {
            let all_say = |&index: &usize| answers.iter().all(|answer| test(answer.get(index).copied().flatten()));
            (0..hashes.len()).filter(all_say).map(|index| hashes[index]).collect()
        };
        let mut spares = BTreeSet::from_iter(those_that(|has| has == Some(true)).into_iter().filter(|_| is_leaver));
        // A replica says that it lacks a block only once it owes no mark, and a mark is closed only once the references
        // are rebuilt. So the three are asked for in this order.
        if !is_open(self.mark(partition).await.ok()?) {
            spares.extend(self.unreferenced(partition, &those_that(|has| has.is_some())).await.ok()?);
        }
        Some(spares.into_iter().collect())
    }
}
