//! How the sites agree on each next epoch: one round of Paxos for each, among the voters of the epoch before.
//!
//! Invariant: any two quorums share a voter, and a voter has never forgotten a vote.

use std::collections::BTreeMap;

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

/// The nodes that vote, by site.
#[derive(Clone, Debug, Default)]
pub struct Voters(BTreeMap<Site, Vec<NodeId>>);

impl<'a> FromIterator<&'a LayoutNode> for Voters {
    fn from_iter<I: IntoIterator<Item = &'a LayoutNode>>(nodes: I) -> Self {
        let mut voters = Self::default();
        for node in nodes {
            voters.0.entry(node.site.clone()).or_default().push(node.id);
        }
        voters
    }
}

impl Voters {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.values().flatten().copied()
    }

    /// The sites in which no majority has `voted`.
    pub fn absent_sites(&self, voted: impl Fn(NodeId) -> bool) -> Vec<Site> {
        let is_absent = |nodes: &[NodeId]| 2 * nodes.iter().filter(|&&node| voted(node)).count() <= nodes.len();
        self.0.iter().filter(|(_, nodes)| is_absent(nodes)).map(|(site, _)| site.clone()).collect()
    }

    /// Whether a majority has `voted` in a majority of the sites.
    pub fn is_quorum(&self, voted: impl Fn(NodeId) -> bool) -> bool {
        2 * self.absent_sites(voted).len() < self.0.len()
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
        for nodes in voters.0.values_mut() {
            nodes.sort_by_cached_key(|&node| std::cmp::Reverse((preferred(node), short_hash(&[&node.0]))));
            nodes.truncate(if nodes.len() >= 3 { 3 } else { 1 });
        }
        voters
    }
}

impl Layout {
    pub fn voter(&self, node: NodeId) -> Option<LayoutVoter> {
        self.voters.iter().copied().find(|voter| voter.node == node)
    }

    /// Who decides the next epoch, once the voters that are `struck` off are gone for good.
    pub fn voters(&self, struck: &[NodeId]) -> Voters {
        self.nodes.iter().filter(|node| self.voter(node.id).is_some() && !struck.contains(&node.id)).collect()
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
            prop_assert!(voters.0.len() < 3 || voters.is_quorum(|node| place(node).0 != away));
        }
    }
}
