//! The last steps to every new version of the layout, whether an operator or the cluster itself wants it.
//!
//! Invariant: no version is proposed that would take a partition's quorum away, as far as this node can find out who
//! answers. The planner knows only capacities, and gives a dead node its share like any other.

use std::{collections::BTreeSet, sync::Arc};

use cobble_model::{Layout, LayoutNode, NodeId, layout::Step, mutation::rule, quorum::is_quorum};

use super::change::AskUsage;
use crate::{Cluster, Error, Result};

impl Cluster {
    /// Another step may be decided instead.
    pub(super) async fn propose_version(self: &Arc<Self>, base: Arc<Layout>, next: Layout) -> Result<()> {
        let step = self.version_step(&base, next, |_| false).await?;
        self.announce_sites(&base, &step.take_from(&base)).await?;
        self.election(base, &[]).decide(Some(step)).await
    }

    /// Completes a planned layout: absent nodes get stand-ins in their new places, and voters are appointed. It is refused if
    /// a partition would lose its quorum, unless all its silent replicas are `excused`.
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

        let is_doubtful = |&node: &NodeId| !self.is_up(node) || base.node(node).is_none();
        let nodes = base.nodes.iter().chain(&next.nodes).map(|node| node.id);
        let mut silent: BTreeSet<NodeId> = nodes.filter(is_doubtful).chain(unwell.iter().copied()).collect();
        if !missed_by_quorums(base, &next, &silent).is_empty() {
            // One that has only just joined may not count as up yet, and one that has only just gone still does.
            let answers = self.poll(silent.clone(), &AskUsage).await;
            silent.retain(|node| unwell.contains(node) || answers.iter().all(|(other, _)| other != node));
        }
        let mut missed = missed_by_quorums(base, &next, &silent);
        missed.retain(|node| !is_excused(node.id) && rule("version_keeps_every_quorum"));
        match missed.into_iter().max_by_key(|node| (base.node(node.id).is_none(), !unwell.contains(&node.id))) {
            None => self.appoint_voters(next).await,
            Some(LayoutNode { id, site, .. }) => Err(Error::Refused(format!(
                "node {id} in {site} does not answer, so this change would stop some requests. Try again once it runs, or \
                 leave it out with `cobble layout remove`"
            ))),
        }
    }
}

/// The silent replicas of the partitions that have a quorum, and would have none under `next`.
fn missed_by_quorums(base: &Layout, next: &Layout, silent: &BTreeSet<NodeId>) -> Vec<LayoutNode> {
    let serves = |placement| is_quorum(placement, |node| !silent.contains(&node));
    let stopped = base.placements.iter().zip(&next.placements).filter(|(now, then)| serves(now) && !serves(then));
    let replicas = BTreeSet::from_iter(stopped.flat_map(|(_, then)| then.replicas));
    replicas.intersection(silent).filter_map(|&node| next.node(node)).cloned().collect()
}
