//! The last steps to every new version of the layout, whether an operator or the cluster itself wants it.
//!
//! Invariant: no version is proposed that would take a partition's quorum away, as far as this node can find out who
//! answers and votes. The planner knows only capacities, and gives a dead node its share like any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_model::{Layout, LayoutNode, NodeId, PartitionId, layout::Step, mutation::rule, quorum::is_quorum};
use cobble_peers::rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::change::AskUsage;
use crate::{Cluster, Error, Result};

/// A node that refills, or whose store fails, answers with the only partitions in which it votes.
#[derive(Serialize, Deserialize)]
struct AskVotes;

impl Call for AskVotes {
    const ID: u8 = 205;
    type Reply = Option<BTreeSet<PartitionId>>;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskVotes| async move {
        let (state, fails) = (cluster.table.replica.state(), cluster.host.store.is_failing());
        let (mut votes, mut is_impaired) = (BTreeSet::new(), fails || !state.is_sound());
        for (partition, placement) in state.own_partitions().filter(|_| !fails) {
            votes.extend(state.counts(partition).then_some(partition));
            is_impaired |= !state.counts(partition) && placement.owners().contains(&cluster.id());
        }
        Ok(is_impaired.then_some(votes))
    });
}

impl Cluster {
    /// Another step may be decided instead.
    pub(super) async fn propose_version(self: &Arc<Self>, base: Arc<Layout>, next: Layout) -> Result<()> {
        let step = self.version_step(&base, next, |_| false).await?;
        self.announce_sites(&base, &step.take_from(&base)).await?;
        self.election(base.clone()).decide(Some(step)).await?;
        self.make_way_if_overtaken(&base).await;
        Ok(())
    }

    /// Announces the sites and the voters of `next`, where they are new. Call it before `next` is proposed.
    pub(super) async fn announce_sites(self: &Arc<Self>, base: &Layout, next: &Layout) -> Result<()> {
        let quorum = async { self.election(Arc::new(base.clone())).require_a_quorum().await };
        self.announce_proposal(base, next, Box::pin(quorum)).await
    }

    /// Completes a planned layout: absent nodes get stand-ins in their new places, stand-ins without a share give way to others,
    /// a large change's moves are postponed, and voters are appointed. It is refused if a partition would lose its quorum, unless all its silent replicas are `excused`.
    pub(super) async fn version_step(
        self: &Arc<Self>,
        base: &Layout,
        mut next: Layout,
        is_excused: impl Fn(NodeId) -> bool,
    ) -> Result<Step> {
        let placed = BTreeSet::from_iter(next.placements.iter().flat_map(|placement| placement.learners()));
        let absent = base.absent_nodes().into_keys().filter(|node| placed.contains(node));
        let unwell = self.unwell_among(absent.collect()).await;
        if !unwell.is_empty() && rule("absent_node_gets_stand_ins_in_new_places") {
            let (offers, entry_bytes) = self.offers(&next, &unwell).await;
            next.add_stand_ins(&unwell, &offers, entry_bytes);
        }
        let unfit = next.stand_ins_without_a_share();
        if !unfit.is_empty() && rule("stand_in_has_a_share") {
            let (mut offers, entry_bytes) = self.offers(&next, &unfit).await;
            // An absent node takes its places back by itself, once it has caught up.
            let absent = next.absent_nodes();
            offers.retain(|node, _| !absent.contains_key(node) && next.node(*node).is_some_and(|it| it.capacity > 0));
            next.add_stand_ins(&unfit, &offers, entry_bytes);
        }

        let is_doubtful = |&node: &NodeId| !self.is_up(node) || base.node(node).is_none();
        let nodes = base.nodes.iter().chain(&next.nodes).map(|node| node.id);
        let mut silent: BTreeSet<NodeId> = nodes.filter(is_doubtful).chain(unwell.iter().copied()).collect();
        let mut missed = self.missed_votes(base, &next, &silent).await;
        if !missed.is_empty() {
            // One that has only just joined may not count as up yet, and one that has only just gone still does.
            let answers = self.poll(silent.clone(), &AskUsage).await;
            silent.retain(|node| unwell.contains(node) || answers.iter().all(|(other, _)| other != node));
            missed = self.missed_votes(base, &next, &silent).await;
        }
        missed.retain(|node| !is_excused(node.id) && rule("version_keeps_every_quorum"));
        match missed.into_iter().max_by_key(|node| (base.node(node.id).is_none(), !unwell.contains(&node.id))) {
            None => {
                if !base.nodes.iter().any(|node| is_excused(node.id)) {
                    self.postpone_large_change(base, &mut next).await;
                }
                self.appoint_voters(next).await
            }
            Some(LayoutNode { id, site, .. }) if !silent.contains(&id) => Err(Error::Refused(format!(
                "node {id} in {site} is refilling or has a failing disk, so this change would stop some requests. Try again \
                 once `cobble status` shows that it has recovered"
            ))),
            Some(LayoutNode { id, site, .. }) => Err(Error::Refused(format!(
                "node {id} in {site} does not answer, so this change would stop some requests. Try again once it runs, or \
                 leave it out with `cobble layout remove`"
            ))),
        }
    }

    /// The nodes for want of which `next` would take a quorum away: silent ones, or else impaired ones.
    async fn missed_votes(
        self: &Arc<Self>,
        base: &Layout,
        next: &Layout,
        silent: &BTreeSet<NodeId>,
    ) -> Vec<LayoutNode> {
        let mut missed = missed_by_quorums(base, next, |node, _| !silent.contains(&node));
        if missed.is_empty() && rule("version_counts_only_nodes_that_vote") {
            let impaired = self.impaired_replicas(base, next, silent).await;
            let votes = |node, partition| {
                !silent.contains(&node) && impaired.get(&node).is_none_or(|votes| votes.contains(&partition))
            };
            missed = missed_by_quorums(base, next, votes);
            missed.retain(|node| impaired.contains_key(&node.id));
        }
        missed
    }

    /// What the nodes of `base` that a change concerns say to [`AskVotes`], unless they are well.
    async fn impaired_replicas(
        self: &Arc<Self>,
        base: &Layout,
        next: &Layout,
        silent: &BTreeSet<NodeId>,
    ) -> BTreeMap<NodeId, BTreeSet<PartitionId>> {
        let changed = base.placements.iter().zip(&next.placements).filter(|(now, then)| now.since != then.since);
        let mut nodes = BTreeSet::from_iter(changed.flat_map(|(_, then)| then.voters()));
        nodes.retain(|&node| !silent.contains(&node) && base.node(node).is_some());
        self.poll(nodes, &AskVotes).await.into_iter().filter_map(|(node, votes)| Some((node, votes?))).collect()
    }
}

/// The replicas without a vote in the partitions that have a quorum, and would have none under `next`.
fn missed_by_quorums(base: &Layout, next: &Layout, votes: impl Fn(NodeId, PartitionId) -> bool) -> Vec<LayoutNode> {
    let mut missed = BTreeSet::new();
    for ((partition, now), then) in base.partitions().zip(&next.placements) {
        let votes = |node| votes(node, partition);
        if is_quorum(now, votes) && !is_quorum(then, votes) {
            missed.extend(then.replicas.into_iter().filter(|&node| !votes(node)));
        }
    }
    missed.into_iter().filter_map(|node| next.node(node)).cloned().collect()
}
