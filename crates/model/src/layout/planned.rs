//! **Planned** moves, which wait for their turn while their newcomers copy the entries.
//!
//! Invariant: a plan bears on no quorum. The partition keeps its replicas and its `since`, and the move that begins later
//! is an ordinary one. Only a settled partition gets a plan, so no learner can miss one between two of its placements.

use std::collections::BTreeSet;

use super::{Epoch, Layout, Placement};
use crate::{NodeId, PartitionId, Site, mutation::Limit};

/// One partition in this many may need both quorums at a time, unless there are few.
const PARTITIONS_PER_HANDOVER: usize = 50;
const LEAST_HANDOVERS: Limit = Limit::new(16, 1);

impl Placement {
    /// The replicas once any planned move is over.
    pub fn destination(&self) -> [NodeId; 3] {
        self.planned.unwrap_or(self.replicas)
    }

    /// The nodes that the planned move will add.
    pub fn newcomers(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.planned.into_iter().flatten().filter(|node| !self.replicas.contains(node))
    }

    /// The nodes that do not erase what they have of this partition: its holders and its newcomers. Some come twice.
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.holders().chain(self.newcomers())
    }

    /// Whether the replicas that stay and are up will make a quorum while the newcomer checks its copy.
    pub fn can_wait_for_newcomer(&self, is_up: impl Fn(NodeId) -> bool) -> bool {
        self.destination().into_iter().filter(|&node| self.replicas.contains(&node) && is_up(node)).count() >= 2
    }

    pub fn begin_planned_move(&mut self, epoch: Epoch) {
        if let Some(target) = self.planned {
            self.move_to(target, epoch);
        }
    }
}

impl Layout {
    /// Of the moves that this version begins after `base`, those that can wait: all their owners are well and stay in their sites.
    pub fn postponable_moves(&self, base: &Self, is_well: impl Fn(NodeId) -> bool) -> BTreeSet<PartitionId> {
        let owners = BTreeSet::from_iter(base.placements.iter().flat_map(|it| it.replicas));
        let is_carried = |node| self.node(node).zip(base.node(node)).is_some_and(|(now, was)| now.site != was.site);
        let fit = BTreeSet::from_iter(owners.into_iter().filter(|&node| is_well(node) && !is_carried(node)));
        let can_wait = |was: &Placement, now: &Placement| {
            let has_stand_ins = !was.stand_ins.is_empty() || !now.stand_ins.is_empty();
            was.old.is_none() && now.old.is_some() && !has_stand_ins && was.replicas.iter().all(|it| fit.contains(it))
        };
        let both = base.partitions().zip(&self.placements);
        both.filter(|((_, was), now)| can_wait(was, now)).map(|((partition, _), _)| partition).collect()
    }

    /// Turns some of the [postponable moves](Self::postponable_moves) into planned ones, in a version that is not agreed yet.
    pub fn postpone(&mut self, base: &Self, partitions: &BTreeSet<PartitionId>) {
        for ((partition, was), now) in base.partitions().zip(&mut self.placements) {
            if partitions.contains(&partition) {
                *now = Placement { planned: Some(now.replicas), ..was.clone() };
            }
        }
    }

    /// The sites over whose lines a planned move's entries come: those of its newcomers in which it has no owner.
    pub fn awaiting_sites<'a>(&'a self, placement: &'a Placement) -> impl Iterator<Item = &'a Site> {
        let site = |node| {
            self.node(node)
                .or_else(|| self.retired.iter().map(|it| &it.node).find(|it| it.id == node))
                .map(|it| &it.site)
        };
        let sites = placement.newcomers().filter_map(site);
        sites.filter(move |&it| placement.owners().into_iter().all(|owner| site(owner) != Some(it)))
    }

    pub fn planned_moves(&self) -> usize {
        self.placements.iter().filter(|it| it.planned.is_some()).count()
    }

    /// The partitions whose requests need a quorum of both their old and their new replicas.
    pub fn partitions_changing_hands(&self) -> usize {
        self.placements.iter().filter(|it| it.old.is_some()).count()
    }

    /// No planned move begins while this many partitions are changing hands.
    pub fn max_handovers(&self) -> usize {
        (self.placements.len() / PARTITIONS_PER_HANDOVER).max(LEAST_HANDOVERS.get())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        LayoutNode,
        layout::{Step, plan},
    };

    fn nodes(count: u8) -> Vec<LayoutNode> {
        let node =
            |it: u8| LayoutNode { id: NodeId([it; 32]), site: (it % 4).to_string().as_str().into(), capacity: 9 };
        (0..count).map(node).collect()
    }

    #[test]
    fn a_plan_changes_no_quorum_and_begins_as_the_move_that_it_stands_for() {
        let base = plan(None, &nodes(8), 64, 0).unwrap().layout;
        let (at_once, down) = (plan(Some(&base), &nodes(10), 64, 0).unwrap().layout, base.nodes[0].id);
        let (mut planned, later) = (at_once.clone(), at_once.postponable_moves(&base, |node| node != down));
        planned.postpone(&base, &later);
        assert!(!later.is_empty() && planned.partitions_changing_hands() > 0);
        assert_eq!(planned.replicas_held(), at_once.replicas_held());

        let begun = Step::Handover { progress: Default::default(), begun: later.clone() }.take_from(&planned);
        for &partition in &later {
            let [was, waiting, moving, plain] =
                [&base, &planned, &begun, &at_once].map(|it| it.placement(partition).unwrap());
            assert!(!was.replicas.contains(&down));
            assert_eq!(&Placement { planned: None, ..waiting.clone() }, was);
            assert_eq!(moving, &Placement { since: begun.epoch, ..plain.clone() });
        }
    }

    #[test]
    fn a_change_that_is_taken_back_leaves_no_trace_of_its_plans() {
        let base = plan(None, &nodes(3), 8, 0).unwrap().layout;
        let mut planned = plan(Some(&base), &nodes(4), 8, 0).unwrap().layout;
        planned.postpone(&base, &planned.postponable_moves(&base, |_| true));
        assert!(planned.planned_moves() > 0);
        assert_eq!(plan(Some(&planned), &nodes(3), 8, 0).unwrap().layout.placements, base.placements);
    }
}
