//! Writing an object of one block in one trip, where both its block and its entry have a replica in the gateway's site.
//!
//! The gateway syncs the block in its own site first. It then sends the block to a second site together with that vote
//! and with the entry, as a [fast write](PendingWrite). The block's replica there syncs it, checks as the gateway would
//! that the two votes are a quorum, and only then hands the entry to its replica in the same site. When the answer is
//! back, the gateway finishes the fast write on its own LAN.
//!
//! Invariant: no replica is sent the entry before a quorum holds the block. Once the entry may be out, the block stays
//! in the partition that it names, and the write goes on as if a message of the gateway's own were late.

use std::{sync::Arc, time::Duration};

use cobble_model::{
    BlockRef, Content, NodeId,
    mutation::{reached, rule},
    reference::Claim,
};
use cobble_peers::DiskWork;
use cobble_table::{
    coordinator::{FastStamp, LastLook, PendingWrite},
    replica::calls::{PartitionEpoch, Voted},
};
use tokio::time::{Instant, timeout};

use crate::{
    Blocks,
    calls::{Forward, Forwarded},
};

/// The block's vote waits this long for the entry's, and several of that disk's syncs more.
const LONGEST_WAIT: Duration = Duration::from_millis(400);
const SYNCS: u32 = 8;
/// A stamp also dates its object, so one that has waited this long for its block is dropped.
const STAMP_KEEPS: Duration = Duration::from_millis(500);

/// An entry that is to travel with its block.
pub(super) struct Piggyback<'a> {
    /// Its replica in another site.
    pub to: NodeId,
    content: &'a (dyn Fn(BlockRef) -> Content + Sync),
    look: LastLook<'a>,
    /// If the client had to be probed, which cannot wait until the entry leaves: its stamp, and when it passed.
    early: Option<(FastStamp, Instant)>,
    has_left: bool,
    /// Present for as long as that replica may have taken it.
    pub write: Option<PendingWrite>,
}

impl<'a> Piggyback<'a> {
    pub(super) fn new(
        to: NodeId,
        content: &'a (dyn Fn(BlockRef) -> Content + Sync),
        look: LastLook<'a>,
        stamp: Option<FastStamp>,
    ) -> Self {
        Self { to, content, look, early: stamp.zip(Some(Instant::now())), has_left: false, write: None }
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
        let (table, key) = (&blocks.table, &claim.object);
        let early = self.early.filter(|(_, passed)| passed.elapsed() < STAMP_KEEPS).map(|(stamp, _)| stamp);
        let stamp = early.or_else(|| table.stamp_at_once(key, claim.upload.writer(), self.look));
        let write = stamp.and_then(|stamp| table.fast_write_under(stamp, key, Some((self.content)(block))));
        self.write = write.filter(|write| claim.covers(write.stamp()));
        Some(Forward { first, to: self.to, fast_write: self.write.as_mut()?.call_for(&blocks.table, self.to) })
    }

    /// Takes the word of the node that it left with.
    pub(super) fn hear(&mut self, blocks: &Blocks, forwarded: Forwarded) {
        match (forwarded, &mut self.write) {
            (Forwarded::No, _) => self.write = None,
            (Forwarded::Answered(voted), Some(write)) => {
                reached("entry_travelled_with_its_block");
                voted.position.inspect(|&position| blocks.table.witness.hear(self.to, position));
                write.add_vote(self.to, voted);
            }
            _ => {}
        }
    }
}

impl Blocks {
    /// The second site's part. `own` is this node's vote for the block.
    pub(crate) async fn forward_entry(
        self: &Arc<Self>,
        (gateway, epoch): (NodeId, PartitionEpoch),
        own: Voted<()>,
        Forward { first: (node, first), to, fast_write }: Forward,
    ) -> Forwarded {
        let (peers, table) = (&self.peers, &self.table);
        table.reach_epoch(gateway, fast_write.0.since).await;
        let votes = table.no_votes(epoch.partition).ok().filter(|votes| votes.partition_epoch().since == epoch.since);
        let Some(mut votes) = votes else { return Forwarded::No };
        first.position.inspect(|&position| table.witness.hear(node, position));
        votes.add(node, first);
        votes.add(peers.id(), own);
        if !votes.is_quorum() && rule("entry_is_forwarded_on_a_quorum") {
            return Forwarded::No;
        }
        let longest_wait = LONGEST_WAIT + peers.health.disk_time(to, DiskWork::Sync) * SYNCS;
        match timeout(longest_wait, peers.call(to, &fast_write)).await {
            Ok(Ok(voted)) => Forwarded::Answered(voted),
            _ => Forwarded::Unanswered,
        }
    }
}
