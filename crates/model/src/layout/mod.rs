//! The layout: which nodes hold each partition, and how that changes.
//!
//! A partition is **settled** on three replicas, or **moving** from three old ones to three new ones. Until the move is
//! finished the old replicas take part in every read and write, so they alone always hold the whole history. That is
//! why a second change may simply give a moving partition another destination. A large change first only
//! [plans](Placement::planned) its moves, which then begin a few at a time.

mod agreement;
mod assign;
mod encoding;
mod geography;
mod grantors;
mod plan;
mod planned;
mod reclaim;
mod shares;
mod sites;
mod stand_ins;
mod step;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

pub use agreement::{Vote, Voters};
pub(crate) use geography::SHORTEST_UNIT;
pub use geography::{Geography, SitePair, site_pair};
pub use grantors::Grantors;
pub use plan::{Plan, Refusal, Transfer, plan, plan_with};
pub use reclaim::reclaim;
use serde::{Deserialize, Serialize};
pub use sites::Sites;
pub use stand_ins::{Offer, StandIn};
pub use step::{MoveProgressStep, Step};

use crate::{NodeId, PartitionId, Site};

/// Counts every agreed change to the layout: each new version, and each time that partitions finish moving. Its
/// highest byte is the generation, which rises when operators take the cluster back from a stolen node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    pub fn first_of(generation: u8) -> Self {
        Self(u32::from_be_bytes([generation, 0, 0, 1]))
    }

    pub fn generation(self) -> u8 {
        self.0.to_be_bytes()[0]
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutNode {
    pub id: NodeId,
    pub site: Site,
    /// In bytes. It sets the node's share of the partitions, and is the most that it stores.
    pub capacity: u64,
}

/// A node that was taken out of the layout. It stays out until an operator takes it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    pub node: LayoutNode,
    /// The first version without it.
    pub version: u32,
}

/// A node that votes on the next epoch. The right belongs to one `life` of its disk, so a node that has forgotten its
/// votes has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayoutVoter {
    pub node: NodeId,
    pub life: u64,
}

/// Where one partition lives.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// The epoch in which `replicas` or `old` last changed. Every request names it, so both ends mean the same nodes.
    pub since: Epoch,
    /// Three nodes in three sites.
    pub replicas: [NodeId; 3],
    /// The replicas before the move, while the partition moves.
    pub old: Option<[NodeId; 3]>,
    /// Nodes that no longer vote, but keep their blocks until all three replicas hold them.
    pub draining: Vec<NodeId>,
    /// The replicas that only keep another node's place. Since [`Format::RELEASE_0_4`](crate::Format::RELEASE_0_4).
    pub stand_ins: Vec<StandIn>,
    /// Where it is to move later. Until then it is settled and has no stand-ins, and the **newcomers** copy it without a vote.
    /// Since [`Format::RELEASE_0_6`](crate::Format::RELEASE_0_6).
    pub planned: Option<[NodeId; 3]>,
}

impl Placement {
    pub fn settled(since: Epoch, replicas: [NodeId; 3]) -> Self {
        Self { since, replicas, old: None, draining: Vec::new(), stand_ins: Vec::new(), planned: None }
    }

    /// Every node that votes, each once: the replicas, then the old replicas that are leaving.
    pub fn voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        let leaving = self.old.iter().flatten().filter(|node| !self.replicas.contains(node));
        self.replicas.iter().chain(leaving).copied()
    }

    /// Every node that may hold something of this partition, each once: the voters, then the draining replicas.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters().chain(self.draining.iter().copied())
    }

    /// The replicas that are sure to hold the whole history: the old ones, until the move has finished.
    pub fn owners(&self) -> [NodeId; 3] {
        self.old.unwrap_or(self.replicas)
    }

    /// The replicas that the move adds. It cannot finish before each has joined.
    pub fn learners(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.replicas.into_iter().filter(|node| self.old.is_some_and(|old| !old.contains(node)))
    }

    /// Whether entries or blocks are still on their way.
    pub fn is_moving(&self) -> bool {
        self.planned.is_some() || self.old.is_some() || self.has_leavers()
    }

    /// Starts a move to `target`, or gives the move under way that destination instead. It replaces any planned one.
    pub fn move_to(&mut self, target: [NodeId; 3], epoch: Epoch) {
        self.end_plan();
        let is_target = |trio: [NodeId; 3]| trio.iter().all(|node| target.contains(node));
        if is_target(self.replicas) {
            return;
        }
        let old = self.owners();
        if is_target(old) { self.change(old, None, epoch) } else { self.change(target, Some(old), epoch) }
    }

    /// Ends the move of the entries. Every learner must have joined under the present `since`.
    pub fn finish_move(&mut self, epoch: Epoch) {
        self.change(self.replicas, None, epoch);
    }

    fn change(&mut self, replicas: [NodeId; 3], old: Option<[NodeId; 3]>, since: Epoch) {
        let holders: Vec<NodeId> = self.holders().collect();
        (self.since, self.replicas, self.old) = (since, replicas, old);
        self.draining = holders.into_iter().filter(|&node| self.voters().all(|voter| voter != node)).collect();
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Counts the changes that moved, added or removed something. Operators see this number.
    pub version: u32,
    pub epoch: Epoch,
    pub nodes: Vec<LayoutNode>,
    pub retired: Vec<Retired>,
    /// Who decides the next epoch. If some are [pairs](Voters), those of the site that was away come last.
    pub voters: Vec<LayoutVoter>,
    /// The sites that were kept from sharing partitions, as far as their capacities allowed.
    pub fail_together: BTreeSet<SitePair>,
    /// One for each partition, in order.
    #[serde(with = "encoding")]
    pub placements: Vec<Placement>,
}

impl Layout {
    pub fn placement(&self, partition: PartitionId) -> Option<&Placement> {
        self.placements.get(usize::from(partition.0))
    }

    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Placement)> {
        (0..=u16::MAX).map(PartitionId).zip(&self.placements)
    }

    /// A node that is in the layout, and not retired.
    pub fn node(&self, id: NodeId) -> Option<&LayoutNode> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// Whether a `later` layout has the very next placement of this partition, so that none can have come between. A
    /// move that goes on from the same old replicas changes only with the version.
    pub fn is_followed_directly(&self, later: &Self, partition: PartitionId) -> bool {
        let Some((now, next)) = self.placement(partition).zip(later.placement(partition)) else { return false };
        let is_redirected = now.old.is_some() && next.old == now.old && later.version == self.version.wrapping_add(1);
        later.epoch.generation() == self.epoch.generation() && (is_redirected || next.since == self.epoch.next())
    }

    pub fn moving_partitions(&self) -> usize {
        self.placements.iter().filter(|placement| placement.is_moving()).count()
    }

    /// The partitions that have two replicas in sites that fail together.
    pub fn exposed_partitions(&self) -> BTreeSet<PartitionId> {
        let exposed = self.fail_together.iter().flat_map(|pair| {
            let nodes = BTreeSet::from_iter(self.nodes.iter().filter(|it| pair.contains(&it.site)).map(|it| it.id));
            self.partitions()
                .filter(move |(_, it)| it.destination().iter().filter(|&id| nodes.contains(id)).count() > 1)
        });
        exposed.map(|(partition, _)| partition).collect()
    }

    /// Of how many partitions each node is a regular replica.
    pub fn replicas_held(&self) -> BTreeMap<NodeId, u32> {
        let mut held: BTreeMap<NodeId, u32> = self.nodes.iter().map(|node| (node.id, 0)).collect();
        for node in self.placements.iter().flat_map(Placement::regulars) {
            *held.entry(node).or_default() += 1;
        }
        held
    }

    /// How many bytes members can store, spread evenly over the partitions, before the first node is full.
    pub fn usable_capacity(&self) -> u64 {
        let held = self.replicas_held();
        let per_partition = self.nodes.iter().filter_map(|node| node.capacity.checked_div(held[&node.id].into()));
        per_partition.min().unwrap_or(0).saturating_mul(self.placements.len() as u64)
    }
}
