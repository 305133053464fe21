//! What this node has to do for the blocks of each partition.

use cobble_model::{Epoch, Kind, PartitionId, mutation};
use cobble_table::replica::rows;

use crate::Blocks;

/// What the layout and the replica's state ask of this node for one partition's blocks.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Duty {
    /// It is a replica, and fetches what it lacks.
    pub resyncs: bool,
    /// It only stands in for an absent node, and fetches no blocks but new ones and last copies.
    pub defers: bool,
    /// It is a replica, and has no join to finish.
    pub has_joined: bool,
    /// It votes, and has no join to finish.
    pub is_whole: bool,
    /// It is a replica that counts, under this settled placement.
    pub knows_all_references: Option<Epoch>,
    /// It is sure to have every reference that was acknowledged to it, and frees blocks by those.
    pub frees: bool,
    pub has_draining_replicas: bool,
    /// It is not even a draining replica, or a newcomer.
    pub erases: bool,
    pub incarnation: u32,
    /// It has to keep whatever it holds, and is able to.
    pub keeps_all: bool,
}

impl Blocks {
    pub(crate) fn duty(&self, partition: PartitionId) -> Duty {
        let state = self.table.replica.state();
        let Some(placement) = state.placement(partition) else {
            return Duty::default();
        };
        let lost = &state.partition(partition).lost_references;
        let must_keep = !lost.is_empty() && lost.overlaps(rows::all_with(vec![Kind::REFERENCE.0].into()));
        let is_owner = placement.owners().contains(&self.peers.id());
        let has_history = state.is_whole(partition) && is_owner && !must_keep;
        let resyncs = placement.replicas.contains(&self.peers.id());
        let is_draining = placement.draining.contains(&self.peers.id()) && mutation::rule("draining_keeps_blocks");
        let is_or_will_be_voter = placement.voters().chain(placement.newcomers()).any(|node| node == self.peers.id());
        let counts = has_history && placement.old.is_none() || resyncs && !mutation::rule("joiner_frees_nothing");
        Duty {
            resyncs,
            defers: placement.defers_blocks(self.peers.id()) && mutation::rule("stand_in_defers_old_blocks"),
            has_joined: resyncs && state.has_joined(partition),
            is_whole: state.is_whole(partition),
            knows_all_references: counts.then_some(placement.since),
            frees: counts || has_history && mutation::rule("owner_frees_during_a_move"),
            has_draining_replicas: resyncs && placement.has_leavers(),
            erases: !must_keep && !is_draining && !is_or_will_be_voter,
            incarnation: state.partition(partition).incarnation(self.peers.id()),
            keeps_all: must_keep && (!resyncs || state.is_whole(partition)),
        }
    }
}
