//! Collecting this node's own problems, for [the assessment of safety](cobble_model::safety).

use std::{collections::BTreeSet, time::Duration};

use cobble_model::{NodeId, PartitionId, mutation::rule, safety::Problems};
use tokio::time::Instant;

use crate::Cluster;

impl Cluster {
    /// The entries and the blocks that wait for their third copy on this node, and for how long the oldest has.
    pub fn late_copies(&self) -> (u64, u64, Duration) {
        let ((entries, age), (blocks, age_of_blocks)) = (self.table.late_entries(), self.blocks.late_blocks());
        (entries, blocks, age.max(age_of_blocks))
    }

    /// The most that any copy which this node lacks can have waited. Its next start is to [inherit](Self::inherit_lateness) that.
    pub fn lateness(&self) -> Duration {
        self.late_copies().2.max(self.table.unproven_entries_age()).max(self.blocks.unproven_blocks_age())
    }

    /// Says at the start how long ago this node last had every copy.
    pub fn inherit_lateness(&self, age: Duration) {
        if let Some(since) = Instant::now().checked_sub(age) {
            self.table.inherit_late_entries(since);
            self.blocks.inherit_late_blocks(since);
        }
    }

    /// The room, on all three replicas, that this node would have freed if no node were away.
    pub fn uncollected_bytes(&self) -> u64 {
        self.blocks.uncollected_bytes().saturating_mul(3)
    }

    pub fn problems(&self) -> Problems {
        let (room, state) = (self.room(), self.table.replica.state());
        // A replica cannot tell what it lacks until it has pulled the references. It owes a count from just before, so
        // this is looked at first.
        let is_unaware =
            |&it: &PartitionId| !state.has_joined(it) || self.table.may_lack_references_since(it).is_some();
        let unaware = Vec::from_iter(state.own_partitions().map(|(it, _)| it).filter(is_unaware));
        let mut lacking = self.blocks.lacking_blocks();
        let disks = self.host.blocks.health();
        let has_no_disk = disks.working == 0 && disks.failed > 0;
        let refuses_blocks = !room.takes_blocks() || has_no_disk || disks.crawls;
        lacking.retain(|&partition, holders| {
            let has_them = |node: &NodeId| if *node == self.id() { !refuses_blocks } else { holders.contains(node) };
            state.placement(partition).is_some_and(|placement| !placement.replicas.iter().all(has_them))
        });
        // Without a single entry, it has no reference that an audit has yet to look at.
        lacking.retain(|&partition, _| self.table.replica.tree(partition).is_none_or(|tree| tree.root().count > 0));
        lacking.extend(unaware.into_iter().map(|it| (it, Vec::new())));
        // Others may have a layout that gives this node any partition.
        lacking
            .extend((0..self.partitions()).filter(|_| state.layout.is_none()).map(|it| (PartitionId(it), Vec::new())));
        lacking.extend(state.own_partitions().filter(|_| has_no_disk).map(|(partition, _)| (partition, Vec::new())));
        // After an accepted loss, nobody knows which blocks are needed until the surviving entries have claimed them again.
        let is_unclaimed = |&it: &PartitionId| {
            (self.blocks.lacks_references(it) || state.acceptance(it).is_some_and(|it| !it.unreviewed.is_empty()))
                && rule("safety_waits_for_claims_after_a_loss")
        };
        let mut lacking_many = BTreeSet::new();
        for partition in state.own_partitions().map(|(it, _)| it).filter(is_unclaimed) {
            lacking.insert(partition, Vec::new());
            lacking_many.insert(partition);
        }
        Problems {
            not_counting: self.not_counting().into_iter().collect(),
            damaged: self.damaged_partitions().into_iter().collect(),
            lacking,
            lacking_many,
            blocks_endangered: self.block_backlog().endangered,
            store_fails: self.host.store.is_failing(),
            refuses_objects: !room.takes_objects(),
            refuses_blocks,
        }
    }
}
