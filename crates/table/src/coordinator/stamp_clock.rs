//! What a gateway does when it cannot go by its own [stamp clock](cobble_peers::StampClock): after a start, after that
//! clock has jumped, or while it hears too few sites, or too slowly. The key's replicas then stand in for most sites.

use std::sync::Arc;

use cobble_model::{
    Date, PartitionId, Stamp,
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
        (self.peers.has_stamp_lease() && self.is_covered(partition, self.peers.now())) || !rule("fast_write_is_covered")
    }

    /// A later gateway hears of it from most sites, or if it is cut off from those, from the replicas.
    fn is_covered(&self, partition: PartitionId, time: Date) -> bool {
        let is_witness = |node| self.peers.site_of(node).is_some_and(|site| self.peers.is_witnessed_by(&site, time));
        let by_replicas = || {
            self.newest_layout().is_some_and(|it| it.placement(partition).is_some_and(|it| is_quorum(it, is_witness)))
        };
        self.peers.clock.stamps().covers(time) && (by_replicas() || !rule("replicas_sites_are_witnesses"))
    }

    /// Resolves once this node's stamp clock has passed every write that had failed before the call.
    pub async fn pass_failed_writes(self: &Arc<Self>, partition: PartitionId) -> Result<()> {
        if !self.peers.has_stamp_lease() && rule("gateway_without_a_lease_asks") {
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
    pub(super) fn note_sent(&self, stamp: Stamp) {
        self.peers.clock.stamps().note_sent(stamp.date());
    }

    async fn advance_replicas(self: &Arc<Self>, partition: PartitionId, time: Date) -> Result<()> {
        let votes = self.gather(partition, Fanout::All, || Advance(time)).await?;
        votes.answers().for_each(|&reached| _ = self.peers.clock.stamps().advance_to(reached));
        Ok(())
    }
}
