//! The answers of a partition's replicas, and whether they are a quorum.
//!
//! Invariant: a vote counts only under the placement that it was cast under, and only until its replica is
//! known to have lost its disk.
//!
//! The layout puts a partition's replicas into three sites, but a machine may have been carried to another since. Two
//! replicas in one site are still a quorum, since all nodes must agree on that. A write only waits for a further vote.

use std::sync::Arc;

use cobble_model::{
    Layout, NodeId, PartitionId, Placement,
    mutation::rule,
    quorum::{is_quorum, is_void},
};
use cobble_peers::{Error, Result};

use crate::{
    Table,
    replica::calls::{PartitionEpoch, QuorumRequest, Store, Voted},
};

pub struct Vote<A> {
    pub node: NodeId,
    incarnations: Vec<u32>,
    pub answer: A,
}

/// Votes cast under one placement.
pub struct Votes<A> {
    layout: Arc<Layout>,
    partition: PartitionId,
    /// The digests of the sites where the voters say that they are. It may be empty if no two are in one site.
    sites: Vec<(NodeId, u32)>,
    pub votes: Vec<Vote<A>>,
    /// Every node that was sent the request, once for each time, under whatever placement.
    pub asked: Vec<NodeId>,
    /// Nodes to treat as suspects, however well they answer.
    pub shunned: Vec<NodeId>,
    /// The replica that is [chosen](super::source) to send the content, and so is asked first.
    pub sender: Option<NodeId>,
    /// The replicas whose disks have turned the request away.
    pub busy_disks: Vec<NodeId>,
}

impl<A> Votes<A> {
    pub(super) fn new(layout: Arc<Layout>, partition: PartitionId) -> Self {
        let (sites, votes, asked, shunned) = Default::default();
        Self { layout, partition, sites, votes, asked, shunned, sender: None, busy_disks: Vec::new() }
    }

    pub fn placement(&self) -> &Placement {
        &self.layout.placements[usize::from(self.partition.0)]
    }

    pub fn partition_epoch(&self) -> PartitionEpoch {
        PartitionEpoch { partition: self.partition, since: self.placement().since }
    }

    pub(crate) fn answers(&self) -> impl Iterator<Item = &A> {
        self.votes.iter().map(|vote| &vote.answer)
    }

    pub fn is_quorum(&self) -> bool {
        self.is_quorum_of(|_| true)
    }

    /// Whether a round that asks `Q` may end.
    pub(super) fn suffice<Q: QuorumRequest>(&self) -> bool {
        self.would_suffice::<Q>(|node| self.votes.iter().any(|vote| vote.node == node))
            || (Q::ID == Store::ID && !self.votes.is_empty() && !rule("two_copies"))
    }

    /// Whether it could end with the votes of these nodes.
    pub(super) fn would_suffice<Q: QuorumRequest>(&self, voted: impl Fn(NodeId) -> bool) -> bool {
        if Q::SAVES { self.would_save(voted) } else { is_quorum(self.placement(), voted) }
    }

    /// Whether a write is saved once these nodes hold it: they are a quorum, and not all in one site.
    pub fn would_save(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        let is_in = |node, site| self.sites.iter().any(|(id, its)| (*id, its) == (node, site));
        let has_all = |site| self.placement().voters().all(|node| !holds(node) || is_in(node, site));
        is_quorum(self.placement(), &holds)
            && !(self.sites.iter().any(|(_, site)| has_all(site)) && rule("write_leaves_its_site"))
    }

    /// The same for the nodes whose votes pass `test`.
    pub fn is_saved_by(&self, test: impl Fn(&Vote<A>) -> bool) -> bool {
        self.would_save(|node| self.votes.iter().any(|vote| vote.node == node && test(vote)))
    }

    /// Whether the votes that pass `test` are a quorum by themselves.
    pub fn is_quorum_of(&self, test: impl Fn(&Vote<A>) -> bool) -> bool {
        is_quorum(self.placement(), |node| self.votes.iter().any(|vote| vote.node == node && test(vote)))
    }

    /// The votes that also count toward another request.
    pub(crate) fn carry<B>(&self, answer: impl Fn(&A) -> Option<B>) -> Votes<B> {
        let votes = self.votes.iter().filter_map(|vote| {
            Some(Vote { node: vote.node, incarnations: vote.incarnations.clone(), answer: answer(&vote.answer)? })
        });
        Votes { votes: votes.collect(), sites: self.sites.clone(), ..Votes::new(self.layout.clone(), self.partition) }
    }

    /// Gossip may not have told of it yet. A voter that names no site is where the layout has it.
    fn hear_site(&mut self, voter: NodeId, site: u32) {
        let site_of = |node| {
            let known = self.sites.iter().copied().find(|(id, _)| *id == node);
            (node == voter)
                .then_some((node, site))
                .or(known)
                .or_else(|| Some((node, self.layout.node(node)?.site.digest())))
        };
        self.sites = self.placement().voters().filter_map(site_of).collect();
    }

    /// Adds a vote, and removes and returns the voters that now turn out to have lost their disks since they voted.
    pub fn add(&mut self, node: NodeId, Voted { incarnations, answer, .. }: Voted<A>) -> Vec<NodeId> {
        if let Some(&site) = incarnations.get(self.placement().voters().count()) {
            self.hear_site(node, site);
        }
        self.votes.push(Vote { node, incarnations, answer });
        let is_stale = |(index, node): &(usize, NodeId)| {
            let own = self.votes.iter().find(|vote| vote.node == *node).and_then(|vote| vote.incarnations.get(*index));
            own.is_some_and(|&own| is_void(*index, own, self.votes.iter().map(|vote| &vote.incarnations[..])))
        };
        let void: Vec<NodeId> = self.placement().voters().enumerate().filter(is_stale).map(|(_, node)| node).collect();
        self.votes.retain(|vote| !void.contains(&vote.node));
        void
    }
}

impl Table {
    /// No votes yet, under the newest placement that this node knows.
    pub fn no_votes<A>(&self, partition: PartitionId) -> Result<Votes<A>> {
        let layout =
            self.newest_layout().filter(|layout| layout.placement(partition).is_some()).ok_or(Error::NoLayout)?;
        let votes = Votes::new(layout, partition);
        let sites = self.peers.sites_unless_all_differ(votes.placement().voters());
        Ok(Votes { sites: sites.into_iter().map(|(node, site)| (node, site.digest())).collect(), ..votes })
    }
}
