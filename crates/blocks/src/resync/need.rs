//! Asking a quorum whether anything needs a block.

use std::sync::Arc;

use cobble_model::{BlockHash, BlockRef, Key, Kind, PartitionId, mutation::rule};
use cobble_peers::{Error, Result};
use cobble_table::coordinator::{Fanout, ListQuery, Listed};

use super::marks::is_open;
use crate::{
    Blocks,
    calls::{AskIfReferenced, HasBlocks, MAX_BATCH},
};

impl Blocks {
    /// Whether the block is gone on purpose: nothing refers to it, and every holder says that it lacks it. That proves
    /// nothing where references are lost, since its disk may only be unmounted.
    pub async fn was_freed(self: &Arc<Self>, block: BlockRef) -> Result<bool> {
        if self.any_reference(block.partition, block.hash).await?.is_some() {
            return Ok(false);
        }
        let (mut can_tell, mut may_owe_mark) = (false, false);
        for node in self.table.no_votes::<()>(block.partition)?.placement().replicas {
            let answer = self.while_answering(node, self.peers.call(node, &HasBlocks(vec![block]))).await;
            can_tell |= matches!(answer.as_deref(), Ok([Some(_)]));
            may_owe_mark |= matches!(answer.as_deref(), Ok([None]));
        }
        // One that has come since the loss knows nothing of it before another has stored the mark.
        if !can_tell || may_owe_mark {
            return Err(Error::NoQuorum { unreachable: Vec::new() });
        }
        let is_in_doubt = is_open(self.mark(block.partition).await?) && rule("lost_reference_is_no_release");
        // Its reference may have been rebuilt meanwhile.
        if is_in_doubt || self.any_reference(block.partition, block.hash).await?.is_some() {
            return Ok(false);
        }
        match self.read_verified(block).await {
            Err(Error::MissingBlock) => Ok(true),
            read => read.map(|_| false),
        }
    }

    /// Those of the blocks to which a quorum has no live reference.
    pub(super) async fn unreferenced(&self, partition: PartitionId, hashes: &[BlockHash]) -> Result<Vec<BlockHash>> {
        // The caller has other partitions to see to.
        if !self.table.no_votes::<()>(partition)?.would_save(|node| self.peers.is_up(node)) {
            return Err(Error::NoQuorum { unreachable: Vec::new() });
        }
        let mut found = Vec::new();
        for hashes in hashes.chunks(MAX_BATCH.get()) {
            let votes = self.table.gather(partition, Fanout::All, || AskIfReferenced(hashes.to_vec())).await?;
            let has_none = |index: &usize| votes.is_quorum_of(|vote| vote.answer.get(*index) == Some(&false));
            found.extend((0..hashes.len()).filter(has_none).map(|index| hashes[index]));
        }
        Ok(found)
    }

    /// One of the block's live references, by quorum.
    pub(super) async fn any_reference(
        self: &Arc<Self>,
        partition: PartitionId,
        hash: BlockHash,
    ) -> Result<Option<Key>> {
        let prefix = Key::new(partition, Kind::REFERENCE, &[&hash.0]).name;
        let query =
            ListQuery { partitions: vec![partition], from: prefix.clone(), prefix, limit: 1, ..Default::default() };
        let first = self.table.list(query).await?.items.into_iter().next();
        Ok(first.as_ref().map(Listed::name).map(|name| Key { partition, name: name.clone() }))
    }
}
