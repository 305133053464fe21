//! How the sites agree on each next epoch: one round of Paxos for each, among the voters of the epoch before.
//!
//! Invariant: any two quorums share a voter, and a voter has never forgotten a vote.

use std::{cmp::Ordering, collections::BTreeMap};

use serde::{Deserialize, Serialize};

use super::{Layout, LayoutNode, LayoutVoter};
use crate::{Ballot, NodeId, Site, id::short_hash};

/// What one node has said about the next epoch. It is synced before the node answers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote<T> {
    pub promised: Ballot,
    pub accepted: Option<(Ballot, T)>,
}

impl<T> Default for Vote<T> {
    fn default() -> Self {
        Self { promised: Ballot::default(), accepted: None }
    }
}

impl<T> Vote<T> {
    /// Promises to heed no lower ballot, and accepts the `proposal` if there is one. Returns false if it has promised
    /// a higher ballot before.
    pub fn cast(&mut self, ballot: Ballot, proposal: Option<T>) -> bool {
        if ballot < self.promised {
            return false;
        }
        self.promised = ballot;
        if let Some(proposal) = proposal {
            self.accepted = Some((ballot, proposal));
        }
        true
    }

    /// The proposal that may have been chosen already, given the votes of a quorum. It must be proposed again.
    pub fn pending(votes: impl IntoIterator<Item = Self>) -> Option<T> {
        votes.into_iter().filter_map(|vote| vote.accepted).max_by_key(|(ballot, _)| *ballot).map(|(_, value)| value)
    }
}

/// The nodes that vote.
///
/// Each site has two votes, which a majority of its voters casts together. Voters that are appointed while a site is away may
/// also be a **pair**: the two nodes of a site, with one vote each. So either can die before that site returns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    pub by_site: BTreeMap<Site, Vec<NodeId>>,
    /// The site that was away, if there are pairs. Of two halves of the votes, the one without it wins.
    away: Option<Site>,
}

impl<'a> FromIterator<&'a LayoutNode> for Voters {
    fn from_iter<I: IntoIterator<Item = &'a LayoutNode>>(nodes: I) -> Self {
        let mut voters = Self::default();
        for node in nodes {
            voters.by_site.entry(node.site.clone()).or_default().push(node.id);
        }
        voters
    }
}

impl Voters {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.by_site.values().flatten().copied()
    }

    /// The sites in which no majority has `voted`.
    pub fn absent_sites(&self, voted: impl Fn(NodeId) -> bool) -> Vec<Site> {
        self.by_site.keys().filter(|site| self.votes_of(site, &voted) < 2).cloned().collect()
    }

    /// Whether more than half of one site's `nodes` pass the test.
    pub fn is_majority(nodes: &[NodeId], test: impl Fn(NodeId) -> bool) -> bool {
        2 * nodes.iter().filter(|&&node| test(node)).count() > nodes.len()
    }

    pub(super) fn votes_of(&self, site: &Site, voted: impl Fn(NodeId) -> bool) -> usize {
        match self.by_site.get(site).map_or(&[][..], Vec::as_slice) {
            &[a, b] if self.away.is_some() => usize::from(voted(a)) + usize::from(voted(b)),
            nodes => 2 * usize::from(Self::is_majority(nodes, voted)),
        }
    }

    /// Compares the votes of those that have `voted` with half of all.
    pub(super) fn against_half(&self, voted: impl Fn(NodeId) -> bool) -> Ordering {
        self.by_site.keys().map(|site| self.votes_of(site, &voted)).sum::<usize>().cmp(&self.by_site.len())
    }

    /// Whether those that have `voted` may decide. Half of an even number of sites may not.
    pub fn is_quorum(&self, voted: impl Fn(NodeId) -> bool) -> bool {
        let wins_a_tie = |away: &Site| self.by_site.len() % 2 == 1 && self.votes_of(away, &voted) == 0;
        match self.against_half(&voted) {
            Ordering::Equal => self.away.as_ref().is_some_and(wins_a_tie),
            order => order.is_gt(),
        }
    }

    /// Whether those that have `voted` share a voter with every quorum. Half of an even number of sites do.
    pub fn meet_every_quorum(&self, voted: impl Fn(NodeId) -> bool) -> bool {
        !self.is_quorum(|node| !voted(node))
    }

    /// Whether they may decide together with a voter that had lost its vote before it `proposed`. That one only breaks the
    /// tie: the other half cannot do the same, since it would need the lost vote.
    pub fn suffice_for_rebirth(&self, proposed: NodeId, voted: impl Fn(NodeId) -> bool) -> bool {
        self.meet_every_quorum(&voted) && self.is_quorum(|node| node == proposed || voted(node))
    }

    /// Picks who should vote: three nodes of each site that has as many, and otherwise one. The `preferred`
    /// come first.
    pub fn choose<K: Ord>(nodes: &[LayoutNode], preferred: impl Fn(NodeId) -> K) -> Self {
        let mut voters = Self::from_iter(nodes);
        for nodes in voters.by_site.values_mut() {
            nodes.sort_by_cached_key(|&node| std::cmp::Reverse((preferred(node), short_hash(&[&node.0]))));
            nodes.truncate(if nodes.len() >= 3 { 3 } else { 1 });
        }
        voters
    }

    /// If a site is away, makes a pair of each other that has just two of `nodes`, both up.
    pub fn with_pairs(mut self, nodes: &[LayoutNode], is_up: impl Fn(NodeId) -> bool) -> Self {
        let all = Self::from_iter(nodes).by_site;
        let Some((away, _)) = all.iter().find(|(_, nodes)| !nodes.iter().copied().any(&is_up)) else { return self };
        for (site, pair) in all.iter().filter(|(_, nodes)| nodes.len() == 2 && nodes.iter().copied().all(&is_up)) {
            self.by_site.insert(site.clone(), pair.clone());
            self.away = Some(away.clone());
        }
        self
    }

    /// In the order of a layout, which is how that records the site that was away.
    pub fn listed(&self) -> Vec<NodeId> {
        let mut sites = Vec::from_iter(&self.by_site);
        sites.sort_by_key(|&(site, _)| Some(site) == self.away.as_ref());
        sites.into_iter().flat_map(|(_, nodes)| nodes).copied().collect()
    }
}

impl Layout {
    pub fn voter(&self, node: NodeId) -> Option<LayoutVoter> {
        self.voters.iter().copied().find(|voter| voter.node == node)
    }

    /// Who decides the next epoch.
    pub fn voters(&self) -> Voters {
        let named = || self.nodes.iter().filter(|node| self.voter(node.id).is_some());
        let has_pairs = Voters::from_iter(named()).by_site.values().any(|nodes| nodes.len() == 2);
        let away = self.voters.last().filter(|_| has_pairs).and_then(|it| Some(self.node(it.node)?.site.clone()));
        Voters { away, ..named().collect() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_cut_leaves_two_quorums_and_no_site_is_needed(
            places in prop::collection::vec((0..6u8, any::<bool>()), 3..30), away in 0..6u8,
        ) {
            let site = |number: u8| Site::from(number.to_string().as_str());
            let node = |(id, place): (u8, &(u8, bool))|
                LayoutNode { id: NodeId([id; 32]), site: site(place.0), capacity: 1 };
            let voters = Voters::choose(&(0..).zip(&places).map(node).collect::<Vec<_>>(), |_| ());
            let place = |node: NodeId| places[usize::from(node.0[0])];
            prop_assert!(!(voters.is_quorum(|node| place(node).1) && voters.is_quorum(|node| !place(node).1)));
            prop_assert!(voters.by_site.len() < 3 || voters.is_quorum(|node| place(node).0 != away));
        }
    }
}
