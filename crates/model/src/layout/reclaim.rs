//! The first layout of a generation: the last one of the generation before, less what a thief has made of it.
//!
//! Invariant: a partition that has two trusted owners keeps its owners, and so every acknowledged write. No number of
//! the earlier layout is taken over unchecked, since a thief may have forged it.

use std::collections::BTreeMap;

use super::{Epoch, Layout, LayoutNode, Placement};
use crate::{NodeId, PartitionId, Site, mutation::rule};

/// Versions go on from the earlier layout's, unless that has left too few.
const MAX_VERSION: u32 = u32::MAX / 2;

/// The layout has no voters yet. Nodes that are not `trusted` stay in it as dead ones, until the next version.
pub fn reclaim(last: &Layout, trusted: &[LayoutNode], partitions: u16, epoch: Epoch) -> Layout {
    let trusted: BTreeMap<NodeId, &LayoutNode> = trusted.iter().map(|node| (node.id, node)).collect();
    let place = |partition: u16| {
        let mut placement = match last.placement(PartitionId(partition)) {
            Some(placement) if placement.owners().iter().filter(|&node| trusted.contains_key(node)).count() >= 2 => {
                let mut placement = placement.clone();
                placement.begin_planned_move(epoch);
                if placement.learners().any(|node| !trusted.contains_key(&node)) && rule("moves_to_thieves_end") {
                    placement.move_to(placement.owners(), epoch);
                }
                placement
            }
            lost => take_back(lost, &trusted, partition.into()),
        };
        placement.draining.retain(|node| trusted.contains_key(node));
        Placement { since: epoch, stand_ins: Vec::new(), ..placement }
    };
    let version = last.version % MAX_VERSION + 1;
    let mut layout = Layout { version, epoch, placements: (0..partitions).map(place).collect(), ..Layout::default() };

    let mut held = layout.replicas_held();
    // Stand-ins have become regular replicas. Those for whom they stood in stay listed, so that the next version is planned anew.
    trusted.keys().chain(last.absent_nodes().keys()).for_each(|&node| _ = held.entry(node).or_default());
    let describe = |(id, replicas): (NodeId, u32)| {
        let unknown = || LayoutNode { id, site: Site::from("unknown"), capacity: u64::MAX };
        let node = trusted.get(&id).copied().or(last.node(id)).cloned().unwrap_or_else(unknown);
        // A node that holds nothing is listed without room, so that the next version sees a reason to give it a share.
        LayoutNode { capacity: if replicas > 0 { node.capacity } else { 0 }, ..node }
    };
    layout.nodes = held.into_iter().map(describe).collect();
    layout
}

/// Gives a partition to trusted nodes, first to those that still hold some of it. A node knows whether it has the whole
/// history, and if not, does not vote until an operator accepts the loss.
fn take_back(lost: Option<&Placement>, trusted: &BTreeMap<NodeId, &LayoutNode>, turn: usize) -> Placement {
    let holders = || lost.into_iter().flat_map(|at| at.owners().into_iter().chain(at.holders()));
    let everyone = trusted.keys().copied().cycle().skip(turn % trusted.len().max(1)).take(trusted.len());
    let mut chosen: Vec<&LayoutNode> = Vec::new();
    for node in holders().chain(everyone).filter_map(|id| trusted.get(&id)) {
        if chosen.len() < 3 && chosen.iter().all(|other| other.site != node.site) {
            chosen.push(node);
        }
    }
    // With two sites the third replica is a dead one.
    let dead = holders().filter(|id| !trusted.contains_key(id));
    let mut replicas = chosen.iter().map(|node| node.id).chain(dead);
    let replicas = std::array::from_fn(|index| replicas.next().unwrap_or(NodeId([index as u8; 32])));
    let mut placement = Placement::settled(Epoch::default(), replicas);
    placement.draining = lost.into_iter().flat_map(Placement::holders).filter(|id| !replicas.contains(id)).collect();
    placement
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::{prelude::*, sample::subsequence};

    use super::*;
    use crate::layout::{Offer, plan};

    fn node(number: u8) -> LayoutNode {
        LayoutNode { id: NodeId([10 + number; 32]), site: Site::from(&*(number / 2).to_string()), capacity: 100 }
    }

    fn trio() -> impl Strategy<Value = [NodeId; 3]> {
        subsequence(vec![0, 1, 2, 3, 4, 5], 3).prop_map(|sites| [0, 1, 2].map(|index| node(2 * sites[index]).id))
    }

    #[test]
    fn the_next_version_spreads_what_a_stand_in_held_for_a_stolen_node() {
        let mut nodes = [0, 1, 2, 4, 6].map(node);
        nodes[1].capacity = 10;
        let offers = [(nodes[1].id, Offer { room: u64::MAX, line: u64::MAX })].into();
        let last = plan(None, &nodes, 64, 0).unwrap().layout.relieve(&[nodes[0].id], &offers, 0).unwrap();
        let first = reclaim(&last, &nodes[1..], 64, Epoch::first_of(1));
        assert!(plan(Some(&first), &nodes[1..], 64, 0).unwrap().layout.replicas_held()[&nodes[1].id] < 10);
    }

    proptest! {
        #[test]
        fn whatever_the_last_layout_was_two_owners_are_trusted_and_another_version_can_follow(
            moves in prop::collection::vec((trio(), trio()), 0..12), sites in 2..6u8, version: u32, since: u32,
        ) {
            let moving = |&(from, to)| {
                let mut placement = Placement::settled(Epoch(since), from);
                placement.move_to(to, Epoch(since));
                placement
            };
            let last = Layout { version, placements: moves.iter().map(moving).collect(), ..Layout::default() };
            let trusted: Vec<_> = (0..2 * sites).map(node).collect();
            let is_trusted = |id: &NodeId| trusted.iter().any(|node| node.id == *id);
            let first = reclaim(&last, &trusted, 8, Epoch::first_of(1));

            prop_assert_eq!(first.placements.len(), 8);
            for (partition, now) in first.partitions() {
                prop_assert!(now.owners().into_iter().filter(is_trusted).count() >= 2);
                prop_assert!(now.learners().all(|id| is_trusted(&id)) && now.since == first.epoch);
                prop_assert_eq!(BTreeSet::from_iter(now.holders()).len(), now.holders().count());
                let Some(was) = last.placement(partition) else { continue };
                prop_assert!(was.holders().filter(is_trusted).all(|id| now.holders().any(|holder| holder == id)));
                if was.owners().into_iter().filter(is_trusted).count() >= 2 {
                    prop_assert_eq!(now.owners(), was.owners());
                }
            }
            let wanted = [trusted.clone(), vec![node(20)]].concat();
            prop_assert!(plan(Some(&first), &wanted, 8, 0).unwrap().layout.version > first.version);
        }
    }
}
