//! Writing an object of one block in one trip, where both its block and its entry have a replica in the gateway's site.
//!
//! The gateway syncs the block in its own site first. It then sends the block to a second site together with that vote
//! and with the entry, as a [fast write](FastWrite). The block's replica there syncs it, checks as the gateway would
//! that the two votes are a quorum, and only then hands the entry to its replica in the same site. When the answer is
//! back, the gateway finishes the fast write on its own LAN.
//!
//! Invariant: no replica is sent the entry before a quorum holds the block. Once the entry may be out, the block stays
//! in the partition that it names, and the write goes on as if a message of the gateway's own were late.

use std::{sync::Arc, time::Duration};

use cobble_model::{BlockRef, Content, NodeId, mutation::reached, reference::Claim};
use cobble_table::{
    coordinator::FastWrite,
    replica::calls::{PartitionEpoch, Tentative, Voted},
};
use tokio::time::timeout;

use crate::{Blocks, calls::Forward};

/// The block's vote waits this long for the entry's: a LAN, and a sync on a busy disk.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

/// An entry that is to travel with its block.
pub(super) struct Rider<'a> {
    /// Its replica in another site.
    pub to: NodeId,
    content: &'a (dyn Fn(BlockRef) -> Content + Sync),
    has_left: bool,
    /// Present for as long as that replica may have taken it.
    pub write: Option<FastWrite>,
}

impl<'a> Rider<'a> {
    pub(super) fn new(to: NodeId, content: &'a (dyn Fn(BlockRef) -> Content + Sync)) -> Self {
        Self { to, content, has_left: false, write: None }
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.has_left
    }

    /// Stamps the entry. `None` if the block's reference would not cover that stamp.
    pub(super) fn leave(
        &mut self,
        blocks: &Blocks,
        (block, claim): (BlockRef, &Claim),
        first: (NodeId, Voted<()>),
    ) -> Option<Forward> {
        self.has_left = true;
        let write = blocks.table.begin_fast_write(&claim.object, Some((self.content)(block)), claim.upload).ok();
        self.write = write.filter(|write| claim.covers(write.stamp()));
        Some(Forward { first, to: self.to, fast_write: self.write.as_mut()?.call_for(self.to) })
    }

    pub(super) fn hear(&mut self, blocks: &Blocks, voted: Voted<Tentative>) {
        if let Some(write) = &mut self.write {
            reached("entry_travelled_with_its_block");
            voted.position.inspect(|&position| blocks.table.witness.hear(self.to, position));
            write.add_vote(self.to, voted);
        }
    }
}

impl Blocks {
    /// The second site's part. `own` is this node's vote for the block.
    pub(crate) async fn forward_entry(
        self: &Arc<Self>,
        partition_epoch: PartitionEpoch,
        own: Voted<()>,
        Forward { first: (node, first), to, fast_write }: Forward,
    ) -> Option<Voted<Tentative>> {
        let mut votes = self
            .table
            .no_votes(partition_epoch.partition)
            .ok()
            .filter(|votes| votes.partition_epoch().since == partition_epoch.since)?;
        first.position.inspect(|&position| self.table.witness.hear(node, position));
        votes.add(node, first);
        votes.add(self.peers.id(), own);
        if !votes.is_quorum() {
            return None;
        }
        timeout(LONGEST_WAIT, self.peers.call(to, &fast_write)).await.ok()?.ok()
    }
}
