//! What a gateway does when it cannot go by its own [stamp clock](cobble_peers::StampClock): after a start, after that
//! clock has jumped, or while it hears too few sites, or too slowly. The key's replicas then stand in for most sites.

use std::{sync::Arc, time::Duration};

use cobble_model::{
    Date, NodeId, PartitionId, Stamp,
    mutation::{reached, rule},
    quorum::is_quorum,
};
use cobble_peers::Result;
use futures::FutureExt;

use super::quorum::Fanout;
use crate::{Table, replica::stamp_clock::Advance};

impl Table {
    /// Whether a stamp may be taken from the clock and sent, without asking anybody.
    pub(super) fn may_stamp_alone(&self, partition: PartitionId) -> bool {
        (self.has_lease(partition) && self.is_covered(partition, self.peers.now())) || !rule("fast_write_is_covered")
    }

    fn is_so_of_a_quorum(&self, partition: PartitionId, test: impl Fn(NodeId) -> bool) -> bool {
        self.newest_layout().is_some_and(|it| it.placement(partition).is_some_and(|it| is_quorum(it, test)))
    }

    fn has_lease(&self, partition: PartitionId) -> bool {
        let by_replicas = || self.is_so_of_a_quorum(partition, |node| self.peers.clock.stamps().is_in_step_with(node));
        self.peers.has_stamp_lease() && (by_replicas() || !rule("lease_follows_the_replicas"))
    }

    /// A later gateway hears of it from the replicas, or if the key has others by then, from most sites.
    fn is_covered(&self, partition: PartitionId, time: Date) -> bool {
        let stamps = self.peers.clock.stamps();
        let by_replicas = || self.is_so_of_a_quorum(partition, |node| stamps.has_reached(node, time));
        stamps.covers(time) && (by_replicas() || !rule("replicas_are_witnesses"))
    }

    /// Resolves once this node's stamp clock has passed every write that had failed before the call.
    pub async fn pass_failed_writes(self: &Arc<Self>, partition: PartitionId) -> Result<()> {
        if !self.has_lease(partition) && rule("gateway_without_a_lease_asks") {
            self.advance_replicas(partition, Date::UNIX_EPOCH).boxed().await?;
        }
        Ok(())
    }

    /// Resolves once a plain write may be sent under `stamp`.
    pub(super) async fn cover(self: &Arc<Self>, partition: PartitionId, stamp: Stamp) -> Result<()> {
        if !self.is_covered(partition, stamp.date()) && rule("stamp_is_covered") {
            reached("replicas_witness_a_stamp");
            self.advance_replicas(partition, stamp.date()).boxed().await?;
        }
        Ok(())
    }

    /// Call it whenever a plain write leaves, so that an error is [held](cobble_peers::outlasting_its_stamps).
    pub(super) fn note_sent(&self, partition: PartitionId, stamp: Stamp) {
        let (stamps, layout) = (self.peers.clock.stamps(), self.newest_layout());
        let wait_of_a_quorum = |replicas: &[NodeId; 3]| {
            let mut waits = replicas.map(|node| stamps.wait_for_followers_of(node, stamp.date()));
            waits.sort_unstable();
            waits[1]
        };
        let placement = layout.as_ref().and_then(|layout| layout.placement(partition));
        let wait = placement.into_iter().flat_map(|it| it.old.iter().chain([&it.replicas])).map(wait_of_a_quorum).max();
        stamps.note_sent(stamp.date(), wait.filter(|_| rule("hold_follows_the_replicas")).unwrap_or(Duration::ZERO));
    }

    async fn advance_replicas(self: &Arc<Self>, partition: PartitionId, time: Date) -> Result<()> {
        let votes = self.gather(partition, Fanout::All, || Advance(time)).await?;
        votes.answers().for_each(|&reached| _ = self.peers.clock.stamps().advance_to(reached));
        Ok(())
    }
}
