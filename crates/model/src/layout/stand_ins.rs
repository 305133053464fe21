//! **Stand-ins**: nodes that vote in the place of an **absent** one, until it returns or is removed.
//!
//! Invariant: the replicas are in three sites, and stay so in whatever order absent nodes take their places back.
//! No version made here adds a silent voter, or needs a site that the one before could do without.
//!
//! A stand-in comes and goes by an ordinary move, so no quorum depends on anything here. The absent node stays in the
//! layout with its share, and stays a draining replica, so that it keeps its entries and its blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{Epoch, Layout, LayoutNode, Placement, Retired, site_pair};
use crate::{NodeId, PartitionId, Site, mutation::rule};

/// The absent node's own site takes as many partitions as its line can bring in this time. Others share the rest.
const LONGEST_FILL: Duration = Duration::from_secs(5 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StandIn {
    pub node: NodeId,
    pub absent: NodeId,
}

/// A node that could stand in.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    /// In bytes, for entries.
    pub room: u64,
    /// The bytes a second that stand-ins can count on at the peak, of its site's line.
    pub line: u64,
}

impl Placement {
    /// The replicas once every absent node has returned, and any planned move is over.
    pub fn regulars(&self) -> [NodeId; 3] {
        self.destination().map(|node| self.stands_in_for(node).unwrap_or(node))
    }

    pub fn stands_in_for(&self, node: NodeId) -> Option<NodeId> {
        self.stand_ins.iter().find(|it| it.node == node).map(|it| it.absent)
    }

    pub fn is_absent(&self, node: NodeId) -> bool {
        self.stand_ins.iter().any(|it| it.absent == node)
    }

    /// Whether a draining replica waits to be dismissed. An absent one does not.
    pub fn has_leavers(&self) -> bool {
        self.draining.iter().any(|&node| !self.is_absent(node))
    }

    /// Whether the node may do without the blocks from before it stood in: two regular replicas are to hold them.
    pub fn defers_blocks(&self, node: NodeId) -> bool {
        matches!(self.stand_ins[..], [only] if only.node == node)
    }

    /// Moves to `regulars`, with as many of `stand_ins` as still have a place. `site` knows the nodes of the layout.
    pub(super) fn move_with<'a>(
        &mut self,
        regulars: [NodeId; 3],
        stand_ins: &[StandIn],
        site: impl Fn(NodeId) -> Option<&'a Site>,
        epoch: Epoch,
    ) {
        let mut target = regulars;
        for StandIn { node, absent } in stand_ins.iter().copied().filter(|it| site(it.node).is_some()) {
            let is_apart = regulars.iter().chain(&target).all(|&other| other == absent || site(other) != site(node));
            target = target.map(|other| if other == absent && is_apart { node } else { other });
        }
        self.move_to(target, epoch);
        let places = target.into_iter().zip(regulars).map(|(node, absent)| StandIn { node, absent });
        self.stand_ins = places.filter(|it| it.node != it.absent).collect();
        // As decoding gives them. A move back to the owners keeps their order, and not the target's.
        self.stand_ins.sort_by_key(|it| self.replicas.iter().position(|&node| node == it.node));
    }
}

impl Layout {
    /// For each absent node, in how many partitions another stands in.
    pub fn absent_nodes(&self) -> BTreeMap<NodeId, u32> {
        let mut absent = BTreeMap::new();
        self.placements.iter().flat_map(|it| &it.stand_ins).for_each(|it| *absent.entry(it.absent).or_default() += 1);
        absent
    }

    /// Whether others stand in for the node, or have taken its places for good.
    pub fn has_given_up(&self, node: NodeId) -> bool {
        self.placements.iter().any(|it| it.is_absent(node)) || self.retired.iter().any(|it| it.node.id == node)
    }

    /// Whether the node is a replica of some partition, or a stand-in keeps a place for it. Only a new version changes that.
    pub fn has_a_place(&self, node: NodeId) -> bool {
        self.placements.iter().any(|it| it.destination().contains(&node) || it.is_absent(node))
    }

    /// Whether the node may stay silent for days with no further change of the layout. One without a place never gets stand-ins.
    pub fn does_without(&self, node: NodeId) -> bool {
        self.has_given_up(node) || (!self.has_a_place(node) && rule("idle_node_is_done_without"))
    }

    /// Whether it [does without](Self::does_without) any of its nodes.
    pub fn does_without_some(&self) -> bool {
        self.nodes.iter().any(|node| self.does_without(node.id))
    }

    /// The stand-ins that have no share of their own. Such a node has lost its data disks, and takes no blocks.
    pub fn stand_ins_without_a_share(&self) -> Vec<NodeId> {
        let only_stands_in =
            |&node: &NodeId| self.has_a_place(node) && self.placements.iter().all(|it| !it.regulars().contains(&node));
        self.nodes.iter().filter(|node| node.capacity == 0).map(|node| node.id).filter(only_stands_in).collect()
    }

    /// The next version, in which stand-ins have taken the places of the `silent` nodes. `None` if none could be found.
    pub fn relieve(&self, silent: &[NodeId], offers: &BTreeMap<NodeId, Offer>, entry_bytes: u64) -> Option<Self> {
        let mut next = self.next_version();
        next.add_stand_ins(silent, offers, entry_bytes);
        (next.placements != self.placements).then_some(next)
    }

    /// Gives the places of the `silent` nodes to stand-ins, as far as there are any, in a version that is not agreed yet.
    pub fn add_stand_ins(&mut self, silent: &[NodeId], offers: &BTreeMap<NodeId, Offer>, entry_bytes: u64) {
        let (sites, returning, mut taken) =
            (sites_of(&self.nodes, &self.retired), self.absent_nodes(), Taken::default());
        let site = |node| sites.get(&node).copied();
        let offer = |node: NodeId| offers.get(&node).filter(|offer| offer.room > 0 && !silent.contains(&node));
        let is_retired = |node| self.retired.iter().any(|it| it.node.id == node);
        for placement in &mut self.placements {
            let is_concerned = placement.replicas.iter().chain(&placement.destination()).any(|it| silent.contains(it));
            let as_planned = (is_concerned && placement.planned.is_some()).then(|| placement.clone());
            if is_concerned {
                placement.begin_planned_move(self.epoch);
            }
            // A plan needs no newcomer's vote, so it can wait for one.
            let can_wait = as_planned.as_ref().is_some_and(|it| !it.replicas.iter().any(|it| silent.contains(it)));
            for gone in placement.replicas {
                let absent = placement.stands_in_for(gone).unwrap_or(gone);
                // A retired node stands in only until another can.
                if !(silent.contains(&gone) || silent.contains(&absent) && is_retired(gone)) {
                    continue;
                }
                let others = placement.replicas.into_iter().chain(placement.regulars());
                let others: BTreeSet<&Site> =
                    others.filter(|&it| it != gone && it != absent).filter_map(site).collect();
                let rank = |node: &LayoutNode| {
                    let Offer { room, line } = offer(node.id)?;
                    let [by_node, by_site] = taken.with_one_more(node);
                    let seconds = (by_site * u128::from(entry_bytes)).div_ceil(u128::from(*line).max(1));
                    let stays_home = site(absent) == Some(&node.site) && seconds <= LONGEST_FILL.as_secs().into();
                    let shares_fate = others.iter().any(|it| self.fail_together.contains(&site_pair(it, &node.site)));
                    let fits = by_node * u128::from(entry_bytes) < u128::from(*room) && !others.contains(&node.site);
                    // An owner has all the entries. It is the stand-in of a node that fell silent halfway back.
                    let is_new = !placement.owners().contains(&node.id);
                    let load = (by_node << u64::BITS) / u128::from(node.capacity.max(1));
                    let has_no_share = node.capacity == 0 && rule("stand_in_has_a_share");
                    let is_returning = returning.contains_key(&node.id);
                    fits.then_some((has_no_share, is_new, is_returning, shares_fate, !stays_home, seconds, load))
                };
                let ranked = self.nodes.iter().filter_map(|node| Some((rank(node)?, node)));
                let best = ranked.min_by_key(|(rank, _)| *rank).inspect(|(_, best)| taken.add(best));
                // With no site to spare, an absent node that is back takes its place again, which frees its stand-in.
                let is_freed = |it: &&StandIn| {
                    let is_apart =
                        placement.regulars().iter().all(|&other| other == absent || site(other) != site(it.node));
                    let can_serve = offers.contains_key(&it.node) && !silent.contains(&it.node);
                    is_apart
                        && can_serve
                        && offer(it.absent).is_some()
                        && rule("stand_in_moves_over_for_a_returned_node")
                };
                let freed = || placement.stand_ins.iter().find(is_freed).map(|it| it.node);
                // An owner needs no room, and can keep its place although it is full or retired. The move to a silent
                // learner would never end, and would leave no vote to spare.
                let can_stay = |node: &NodeId| {
                    let is_apart = site(*node).is_some_and(|it| !others.contains(it));
                    let can_serve = offers.contains_key(node) && !silent.contains(node);
                    is_apart && can_serve && !can_wait && rule("owner_stays_for_a_silent_learner")
                };
                let is_learner = placement.learners().any(|it| it == gone);
                let leaver = || placement.owners().into_iter().filter(|_| is_learner).find(can_stay);
                let Some(node) = best.map(|(_, best)| best.id).or_else(freed).or_else(leaver) else { continue };
                let mut stand_ins = placement.stand_ins.clone();
                stand_ins.retain(|it| it.node != gone && it.node != node);
                stand_ins.push(StandIn { node, absent });
                placement.move_with(placement.regulars(), &stand_ins, site, self.epoch);
            }
            if placement.replicas.iter().any(|it| silent.contains(it))
                && let Some(as_planned) = as_planned
                && rule("plan_waits_where_nobody_can_stand_in")
            {
                *placement = as_planned;
            }
        }
    }

    /// The next version, in which `node` has its places in these partitions again.
    pub fn hand_back(&self, node: NodeId, partitions: &BTreeSet<PartitionId>) -> Option<Self> {
        let (mut next, sites) = (self.next_version(), sites_of(&self.nodes, &self.retired));
        for (partition, placement) in (0..=u16::MAX).map(PartitionId).zip(&mut next.placements) {
            if partitions.contains(&partition) {
                let others = Vec::from_iter(placement.stand_ins.iter().copied().filter(|it| it.absent != node));
                placement.move_with(placement.regulars(), &others, |node| sites.get(&node).copied(), next.epoch);
            }
        }
        (next.placements != self.placements).then_some(next)
    }

    pub fn next_version(&self) -> Self {
        Self { version: self.version + 1, epoch: self.epoch.next(), ..self.clone() }
    }
}

fn sites_of<'a>(nodes: &'a [LayoutNode], retired: &'a [Retired]) -> BTreeMap<NodeId, &'a Site> {
    nodes.iter().chain(retired.iter().map(|it| &it.node)).map(|node| (node.id, &node.site)).collect()
}

/// The partitions that one version has given to each stand-in, and to each site.
#[derive(Default)]
struct Taken(BTreeMap<NodeId, u128>, BTreeMap<Site, u128>);

impl Taken {
    fn with_one_more(&self, node: &LayoutNode) -> [u128; 2] {
        [self.0.get(&node.id), self.1.get(&node.site)].map(|count| count.map_or(1, |count| count + 1))
    }

    fn add(&mut self, node: &LayoutNode) {
        *self.0.entry(node.id).or_default() += 1;
        *self.1.entry(node.site.clone()).or_default() += 1;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::layout::{Step, plan};

    const GB: u64 = 1_000_000_000;

    fn nodes(count: u8, sites: u8) -> Vec<LayoutNode> {
        let site = |number: u8| Site::from(&*(number % sites).to_string());
        (0..count).map(|it| LayoutNode { id: NodeId([it; 32]), site: site(it), capacity: 4000 * GB }).collect()
    }

    fn offers(layout: &Layout, room: u64, mbit: u64) -> BTreeMap<NodeId, Offer> {
        layout.nodes.iter().map(|node| (node.id, Offer { room, line: mbit * 125_000 })).collect()
    }

    /// How many partitions of the first node, out of 103, each site takes.
    fn spread(all_entries: u64, mbit: u64, room_at_home: u64) -> Vec<usize> {
        let (nodes, mut taken) = (nodes(120, 12), vec![0; 12]);
        let layout = plan(None, &nodes, 4120, 0).unwrap().layout;
        let mut offers = offers(&layout, 100 * GB, mbit);
        offers.iter_mut().filter(|(id, _)| id.0[0] % 12 == 0).for_each(|(_, offer)| offer.room = room_at_home);
        let next = layout.relieve(&[nodes[0].id], &offers, all_entries / 103).unwrap();
        assert_eq!(next.absent_nodes(), [(nodes[0].id, 103)].into());
        assert_eq!(next.usable_capacity(), layout.usable_capacity());
        next.placements.iter().flat_map(|it| &it.stand_ins).for_each(|it| taken[usize::from(it.node.0[0] % 12)] += 1);
        taken
    }

    #[test]
    fn entries_stay_in_their_site_as_far_as_its_line_and_its_disks_allow() {
        assert_eq!(spread(10 * GB, 400, 100 * GB)[0], 103);
        assert_eq!(spread(10 * GB, 100, 100 * GB)[0], 38);
        assert_eq!(spread(10 * GB, 400, GB / 4)[0], 18);
        let thin = spread(20 * GB, 10, 100 * GB);
        assert!(thin.iter().all(|taken| (8..=9).contains(taken)), "{thin:?}");
    }

    #[test]
    fn at_the_peak_no_line_needs_over_six_minutes_for_a_full_nodes_entries() {
        const MBIT: [u64; 12] = [200, 100, 150, 20, 50, 200, 80, 100, 40, 60, 20, 100];
        let (nodes, entry_bytes) = (nodes(120, 12), 4 * GB / 103);
        let (layout, tenth) = (plan(None, &nodes, 4120, 0).unwrap().layout, |site: usize| MBIT[site % 12] * 12_500);
        let offer = |node: &LayoutNode| (node.id, Offer { room: 100 * GB, line: tenth(node.id.0[0].into()) });
        for dead in &nodes[..12] {
            let next = layout.relieve(&[dead.id], &nodes.iter().map(offer).collect(), entry_bytes).unwrap();
            let mut bytes = [0; 12];
            next.placements
                .iter()
                .flat_map(|it| &it.stand_ins)
                .for_each(|it| bytes[usize::from(it.node.0[0] % 12)] += entry_bytes);
            assert!((0..12).all(|site| bytes[site] <= 360 * tenth(site)), "{bytes:?}");
        }
    }

    #[test]
    fn stand_ins_are_in_the_order_of_the_replicas() {
        let nodes = nodes(5, 5);
        let [a, b, c, d, e] = std::array::from_fn(|at| nodes[at].id);
        let stand_ins = [StandIn { node: b, absent: d }, StandIn { node: c, absent: e }];
        let mut placement = Placement::settled(Epoch::default(), [a, b, c]);
        placement.move_with([a, e, d], &stand_ins, |node| Some(&nodes[usize::from(node.0[0])].site), Epoch::default());
        assert_eq!((placement.replicas, &placement.stand_ins[..]), ([a, b, c], &stand_ins[..]));
    }

    proptest! {
        #[test]
        fn any_order_of_absences_returns_and_changes_keeps_three_sites(
            sites in 3..6u8, events in prop::collection::vec((0..10u8, 0..12usize), 0..24),
        ) {
            let nodes = nodes(12, sites);
            let mut layout = plan(None, &nodes, 16, 0).unwrap().layout;
            for (event, number) in events {
                let (node, all): (_, BTreeSet<_>) = (nodes[number].id, layout.partitions().map(|(it, _)| it).collect());
                let next = match event {
                    0..=2 => layout.relieve(&[node], &offers(&layout, GB, 1), GB / 10 * u64::from(event)),
                    3 | 4 => layout.hand_back(node, &all),
                    5 => {
                        let rest = Vec::from_iter(nodes.iter().filter(|it| it.id != node).cloned());
                        Some(plan(Some(&layout), &rest, 16, 0).unwrap().layout)
                    }
                    8 => {
                        let rest = Vec::from_iter(nodes.iter().filter(|it| it.id != node).cloned());
                        let mut next = plan(Some(&layout), &rest, 16, 0).unwrap().layout;
                        next.postpone(&layout, &next.postponable_moves(&layout, |_| true));
                        Some(next)
                    }
                    9 => {
                        let begun = all.iter().copied().take(number).collect();
                        Some(Layout::clone(&Step::Handover { progress: Default::default(), begun }.take_from(&layout)))
                    }
                    _ => {
                        let mut next = layout.next_version();
                        next.placements.iter_mut().for_each(|it| it.finish_move(next.epoch));
                        Some(next)
                    }
                };
                let before = std::mem::take(&mut layout);
                layout = next.unwrap_or_else(|| before.clone());
                for (was, now) in before.placements.iter().zip(&layout.placements) {
                    for trio in [now.destination(), now.regulars()] {
                        prop_assert_eq!(BTreeSet::from(trio.map(|it| &layout.node(it).unwrap().site)).len(), 3);
                    }
                    prop_assert!(now.regulars().iter().all(|&it| now.keepers().any(|keeper| keeper == it)));
                    prop_assert!(now.planned.is_none() || (now.old.is_none() && now.stand_ins.is_empty()));
                    prop_assert!([5, 8].contains(&event) || BTreeSet::from(was.regulars()) == BTreeSet::from(now.regulars()));
                    prop_assert!(!(3..=4).contains(&event) || !now.is_absent(node));
                }
                prop_assert_eq!(&postcard::from_bytes::<Layout>(&postcard::to_stdvec(&layout).unwrap()).unwrap(), &layout);
            }
        }
    }
}
