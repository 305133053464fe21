//! Which sites could be lost right now. Everything that Cobble says about safety comes from [`assess`].
//!
//! Invariant: if a site is not needed, then without it every partition still has two replicas that take any request,
//! and every block still has a copy. What no node knows yet, such as rot that nothing has read, is not counted.
//!
//! It goes partition by partition. Counting the sites that are up would be wrong both ways: two dead nodes in two sites
//! can stop a partition, and a dead site may hold nothing.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Layout, NodeId, PartitionId, Placement, Site,
    layout::{Grantors, Sites},
    mutation::rule,
    quorum::is_quorum,
};

/// What a node knows to be wrong with itself. The default is that nothing is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problems {
    /// Partitions in which it does not vote yet.
    pub not_counting: BTreeSet<PartitionId>,
    /// Partitions in which it cannot vote on some keys.
    pub damaged: BTreeSet<PartitionId>,
    /// Partitions of which it may lack blocks, each with the nodes that are known to have all those. To keep surveys
    /// small, a node that takes blocks leaves a partition out if those include both other replicas: any quorum has one of them.
    pub lacking: BTreeMap<PartitionId, Vec<NodeId>>,
    /// Partitions of which it cannot know which blocks it lacks. Older programs add those of which they know only a sample.
    pub lacking_many: BTreeSet<PartitionId>,
    /// Missing blocks of which at most one copy was reachable.
    pub blocks_endangered: u64,
    /// Its commits fail or hang.
    pub store_fails: bool,
    pub refuses_objects: bool,
    pub refuses_blocks: bool,
}

/// What one node knows of another.
#[derive(Clone, Debug)]
pub struct Seen {
    pub site: Site,
    pub up: bool,
    /// Two other sites can talk only through its site.
    pub is_only_relay: bool,
    /// The sites that are up, and with which its own exchanges no full packets.
    pub unreached: BTreeSet<Site>,
    pub problems: Problems,
}

impl Seen {
    fn votes(&self, partition: PartitionId) -> bool {
        let store_fails = self.problems.store_fails && rule("safety_counts_failed_stores");
        self.up && !store_fails && !self.problems.not_counting.contains(&partition)
    }

    fn takes_any_entry(&self, partition: PartitionId) -> bool {
        let is_full = self.problems.refuses_objects && rule("safety_counts_full_nodes");
        self.votes(partition) && !is_full && !self.problems.damaged.contains(&partition)
    }

    fn takes_blocks(&self, partition: PartitionId) -> bool {
        self.votes(partition) && !(self.problems.refuses_blocks && rule("safety_counts_full_nodes"))
    }

    /// A version that is archived or restored claims its blocks again, on two replicas of the partition that they are in.
    fn takes_claims(&self, partition: PartitionId) -> bool {
        let lacks_some = self.problems.lacking.contains_key(&partition);
        self.takes_any_entry(partition) && (self.takes_blocks(partition) || !lacks_some)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Assessment {
    /// Partitions that can do without any one site, that cannot, and that have no quorum as it is.
    pub whole: usize,
    pub exposed: usize,
    pub unavailable: BTreeSet<PartitionId>,
    pub blocks_endangered: u64,
    /// Partitions whose stand-in has left the old blocks to the other holders, of which at most one is up.
    pub with_one_holder: usize,
    /// Partitions in which two replicas may lack any blocks, and know of no node that has them.
    pub with_unknown_blocks: usize,
    /// Even with no further loss, some requests may be refused by replicas that are full or damaged.
    pub is_degraded: bool,
    /// The sites that must not be lost. If anything fails or is at risk already, that is all of them.
    pub needed: BTreeSet<Site>,
    /// For each node, the partitions that have a quorum now and would have none while it restarts. Absent if none
    /// would.
    pub quorums_needing: BTreeMap<NodeId, usize>,
}

/// Changes of keys and of buckets' settings need most of each of the `counted` sets of sites. They need a quorum of
/// the layout's grantors too, and of any `proposed` ones.
pub fn assess(layout: &Layout, counted: &[Sites], proposed: &[Grantors], nodes: &BTreeMap<NodeId, Seen>) -> Assessment {
    let own = (!layout.voters.is_empty()).then(|| Grantors::of(layout));
    let grantors = &Vec::from_iter(proposed.iter().cloned().chain(own));
    let mut found = assess_one_view(layout, counted, grantors, nodes);
    // Requests come in at every site, and to each the sites that it cannot reach are away.
    let hampered = nodes.values().filter(|node| node.up && !node.unreached.is_empty());
    for (site, unreached) in BTreeMap::from_iter(hampered.map(|node| (&node.site, &node.unreached))) {
        let mut view = nodes.clone();
        view.values_mut().for_each(|node| node.up &= !unreached.contains(&node.site));
        let there = assess_one_view(layout, counted, grantors, &view);
        found.is_degraded |= there.is_degraded;
        found.needed.extend(there.needed.into_iter().filter(|needed| needed != site || there.is_degraded));
    }
    found
}

fn assess_one_view(
    layout: &Layout,
    counted: &[Sites],
    grantors: &[Grantors],
    nodes: &BTreeMap<NodeId, Seen>,
) -> Assessment {
    let blocks_endangered = nodes.values().map(|node| node.problems.blocks_endangered).sum();
    let mut found = Assessment { blocks_endangered, ..Assessment::default() };
    // The partitions that take no new blocks now, and those that would take none without each site.
    let (mut blockless, mut blockless_without) = (0, BTreeMap::<&Site, usize>::new());
    for (id, placement) in layout.partitions() {
        let partition = Partition { id, placement, nodes };
        if partition.is_flawless() {
            found.whole += 1;
            continue;
        }
        if let Some(stand_in) = placement.replicas.into_iter().find(|&node| placement.defers_blocks(node)) {
            let others =
                placement.holders().filter(|node| *node != stand_in && partition.survivor(node, None).is_some());
            found.with_one_holder += usize::from(others.count() < 2);
        }
        found.with_unknown_blocks += usize::from(partition.has_unknown_blocks());
        let sites: BTreeSet<&Site> = placement.holders().filter_map(|node| Some(&nodes.get(&node)?.site)).collect();
        let can_spare = |site| partition.has_quorum(Some(site), Seen::takes_claims) && partition.keeps_blocks(site);
        let needed: Vec<&Site> = sites.iter().copied().filter(|&site| !can_spare(site)).collect();
        match (partition.has_quorum(None, Seen::votes), needed.is_empty()) {
            (false, _) => _ = found.unavailable.insert(id),
            (true, false) => found.exposed += 1,
            (true, true) => found.whole += 1,
        }
        partition.vital_nodes().into_iter().for_each(|node| *found.quorums_needing.entry(node).or_default() += 1);
        found.needed.extend(needed.into_iter().cloned());
        found.is_degraded |= !partition.has_quorum(None, Seen::takes_any_entry);
        if partition.has_quorum(None, Seen::takes_blocks) {
            let vital = sites.into_iter().filter(|&site| !partition.has_quorum(Some(site), Seen::takes_blocks));
            vital.for_each(|site| *blockless_without.entry(site).or_default() += 1);
        } else {
            blockless += 1;
        }
    }
    // A block may go to any of 16 partitions. If a quarter take none, one block in four billion finds no place.
    let is_too_many = |blockless: usize| blockless * 4 > layout.placements.len();
    found.is_degraded |= is_too_many(blockless);
    let vital = blockless_without.into_iter().filter(|&(_, more)| is_too_many(blockless + more));
    found.needed.extend(vital.map(|(site, _)| site.clone()));
    found.needed.extend(nodes.values().filter(|node| node.is_only_relay).map(|node| node.site.clone()));
    // Changes of keys and of buckets' settings need an answer from most sites, and a quorum of any voters.
    let are_most_without = |lost: Option<&Site>| {
        let answers = |id| nodes.get(&id).is_some_and(|it| it.up && Some(&it.site) != lost);
        counted.iter().all(|sites| sites.are_most(|_, ids| ids.iter().copied().any(answers)))
            && grantors.iter().all(|set| set.is_quorum(answers))
    };
    if !layout.nodes.is_empty() {
        found.is_degraded |= !are_most_without(None);
        let up: BTreeSet<&Site> = nodes.values().filter(|node| node.up).map(|node| &node.site).collect();
        found.needed.extend(up.into_iter().filter(|&site| !are_most_without(Some(site))).cloned());
    }
    if found.is_degraded || (blocks_endangered > 0 && rule("safety_counts_missing_blocks")) {
        found.needed.extend(nodes.values().map(|node| node.site.clone()));
    }
    found
}

struct Partition<'a> {
    id: PartitionId,
    placement: &'a Placement,
    nodes: &'a BTreeMap<NodeId, Seen>,
}

impl Partition<'_> {
    /// The node, if it would be up after the loss of that site.
    fn survivor(&self, node: &NodeId, lost: Option<&Site>) -> Option<&Seen> {
        self.nodes.get(node).filter(|node| node.up && Some(&node.site) != lost)
    }

    /// A moving partition needs a quorum of its old replicas as well as of its new ones.
    fn trios(&self) -> impl Iterator<Item = &[NodeId; 3]> {
        self.placement.old.iter().chain([&self.placement.replicas])
    }

    /// Whether all replicas are well and in different sites, which spares the usual partition the other checks. A node
    /// may have been carried to another replica's site.
    fn is_flawless(&self) -> bool {
        let site = |node| self.survivor(&node, None).filter(|it| it.problems == Problems::default()).map(|it| &it.site);
        self.trios().all(|trio| matches!(trio.map(site), [Some(a), Some(b), Some(c)] if a != b && b != c && c != a))
    }

    fn has_quorum(&self, lost: Option<&Site>, serves: fn(&Seen, PartitionId) -> bool) -> bool {
        is_quorum(self.placement, |node| self.survivor(&node, lost).is_some_and(|node| serves(node, self.id)))
    }

    /// The nodes without which it would lose the quorum that it has.
    fn vital_nodes(&self) -> BTreeSet<NodeId> {
        let votes = |node| self.nodes.get(&node).is_some_and(|node| node.votes(self.id));
        let is_vital = |&voter: &NodeId| !is_quorum(self.placement, |node| node != voter && votes(node));
        self.placement.voters().filter(|voter| is_vital(voter) && is_quorum(self.placement, votes)).collect()
    }

    fn has_unknown_blocks(&self) -> bool {
        let cannot_tell =
            |it: &&Problems| it.lacking_many.contains(&self.id) && it.lacking.get(&self.id).is_some_and(Vec::is_empty);
        let up = self.placement.replicas.iter().filter_map(|node| self.survivor(node, None));
        up.map(|node| &node.problems).filter(cannot_tell).count() > 1
    }

    /// Whether every block survives the loss of this site. Each was saved on two replicas, so one of those is left. That
    /// one has the block, or else it or its successor has asked who does.
    fn keeps_blocks(&self, lost: &Site) -> bool {
        let survivor = |node: &NodeId| self.survivor(node, Some(lost));
        let left = || self.placement.replicas.iter().filter_map(survivor).map(|node| &node.problems);
        let mut lacks = left().filter_map(|problems| problems.lacking.get(&self.id));
        let are_elsewhere = lacks.all(|holders| holders.iter().any(|holder| survivor(holder).is_some()));
        let may_lack_the_same = left().filter(|problems| problems.lacking_many.contains(&self.id)).count() > 1;
        (are_elsewhere && !may_lack_the_same) || !rule("safety_counts_missing_blocks")
    }
}
