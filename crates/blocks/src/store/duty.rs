//! What this node has to do for the blocks of each partition.

use cobble_model::{Epoch, PartitionId, probe};

use crate::Blocks;

/// What the layout and the replica's state ask of this node for one partition's blocks.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Duty {
    /// It is a replica, and fetches what it lacks.
    pub mends: bool,
    /// It is a replica, and has no join to finish.
    pub has_joined: bool,
    /// It is a replica that counts, under this settled placement.
    pub knows_all_references: Option<Epoch>,
    pub has_former_replicas: bool,
    /// It is not even a former replica.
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
        let must_keep = !state.partition(partition).lost_references.is_empty();
        let counts = state.whole_seat(partition).is_some() && placement.old.is_none() && !must_keep;
        let mends = placement.replicas.contains(&self.peers.id());
        let is_former = placement.former.contains(&self.peers.id()) && probe::rule("former_keeps_blocks");
        Duty {
            mends,
            has_joined: mends && state.has_joined(partition),
            knows_all_references: (counts || mends && !probe::rule("joiner_frees_nothing")).then_some(placement.since),
            has_former_replicas: mends && !placement.former.is_empty(),
            erases: !must_keep && !is_former && !placement.voters().any(|node| node == self.peers.id()),
            incarnation: state.partition(partition).incarnation(self.peers.id()),
            keeps_all: must_keep && (!mends || state.whole_seat(partition).is_some()),
        }
    }
}
