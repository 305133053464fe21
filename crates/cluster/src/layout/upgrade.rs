//! Deciding when the cluster switches to a newer format.
//!
//! A node that cannot read the format in force is shut out by [`cobble_peers`],
//! whenever and by whomever it was raised. This module avoids shutting anybody out, and leaves a day for going back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{Format, Layout, NodeId, format::Mismatch, mutation::rule, quorum::is_quorum};
use cobble_peers::rpc::{Call, Router};
use cobble_table::replica::Txn;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Cluster, Error, Result};

/// A node counts its trial in this many steps, and loses the one that a restart interrupts.
const STEPS_OF_A_TRIAL: u32 = 100;
const SHORTEST_STEP: Duration = Duration::from_millis(500);
/// So that a shorter trial takes effect.
const LONGEST_STEP: Duration = Duration::from_mins(15);

#[derive(Serialize, Deserialize)]
struct AskRelease;

#[derive(Serialize, Deserialize)]
struct Readiness {
    newest: Format,
    has_finished_trial: bool,
}

impl Call for AskRelease {
    const ID: u8 = 46;
    type Reply = Readiness;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskRelease| async move {
        Ok(Readiness { newest: cluster.newest_format(), has_finished_trial: cluster.has_finished_trial() })
    });
}

/// Counts this node's trial, and switches once every node has finished its own.
pub(super) async fn run(cluster: Arc<Cluster>) {
    while !cluster.peers.formats.state().is_confirmed {
        sleep(SHORTEST_STEP).await;
        cluster.choose_first_format();
    }
    if cluster.format() < cluster.newest_format() {
        // It has begun, even if an operator ends it before the first step.
        *cluster.peers.formats.trial.lock() += Duration::from_nanos(1);
    }
    while cluster.format() < cluster.newest_format() {
        let step = (cluster.tuning().switch_format_after / STEPS_OF_A_TRIAL).clamp(SHORTEST_STEP, LONGEST_STEP);
        sleep(step).await;
        *cluster.peers.formats.trial.lock() += step;
        let _ = cluster.save_format_note().await;
        let Some(layout) = cluster.layout().filter(|_| cluster.has_finished_trial()) else { continue };
        let nodes = concerned_nodes(&layout);
        if nodes.first() != Some(&cluster.id()) {
            continue;
        }
        // What gossip says may be out of date: a site that is away may have gone back.
        let answers = cluster.poll(nodes.iter().copied(), &AskRelease).await;
        let is_complete = answers.len() == nodes.len() || !rule("absent_node_holds_the_switch_back");
        let are_ready = answers.iter().all(|(_, it)| it.has_finished_trial) || !rule("switch_waits_a_day");
        let newcomers = cluster.newcomers_to(&layout).await;
        let common =
            answers.iter().chain(&newcomers).map(|(_, it)| it.newest).min().filter(|_| is_complete && are_ready);
        if let Some(format) = common.filter(|&common| common > cluster.format() && common <= cluster.newest_format()) {
            let _ = cluster.switch_to(format, nodes).await;
            cluster.note_act("switch to format", format.to_string(), "all nodes have run the release for long enough");
        }
    }
}

/// The nodes of the layout, and the removed ones that still hold something.
fn concerned_nodes(layout: &Layout) -> BTreeSet<NodeId> {
    let holders = layout.placements.iter().flat_map(|placement| placement.holders());
    layout.nodes.iter().map(|node| node.id).chain(holders).collect()
}

impl Cluster {
    /// Whether every node has answered that it runs a release as new as this one, or one that reads `format`.
    pub async fn all_have_reached(self: &Arc<Self>, format: Format) -> bool {
        let needed = format.min(self.newest_format());
        let Some(layout) = self.layout().filter(|_| self.format() < needed) else { return true };
        let nodes = concerned_nodes(&layout);
        let newest = self.newest_formats_of(&nodes).await;
        nodes.iter().all(|node| newest.get(node).is_some_and(|it| *it >= needed))
    }

    /// The newest format that each of these nodes reads, if it answers.
    pub(super) async fn newest_formats_of(self: &Arc<Self>, nodes: &BTreeSet<NodeId>) -> BTreeMap<NodeId, Format> {
        let answers = self.poll_all(nodes.iter().copied().collect(), &AskRelease).await;
        answers.into_iter().map(|(node, it)| (node, it.newest)).collect()
    }

    /// Whether this format is in force. A new cluster chooses its first one now, so as to refuse no early request.
    pub fn has_format(&self, format: Format) -> bool {
        if self.format() < format {
            self.choose_first_format();
        }
        self.format() >= format || !rule("new_records_wait_for_their_format")
    }

    /// Whether this node has run this release under an older format.
    pub fn was_upgraded(&self) -> bool {
        !self.peers.formats.trial.lock().is_zero()
    }

    /// The format that this node's store is known to have.
    pub fn saved_format(&self) -> Option<Format> {
        self.peers.formats.saved.lock().map(|saved| saved.state.format)
    }

    pub fn newest_format(&self) -> Format {
        self.peers.formats.newest
    }

    /// Why this node's release cannot work with the cluster, if it cannot.
    pub fn format_mismatch(&self) -> Option<Mismatch> {
        self.peers.formats.mismatch()
    }

    /// Switches to this node's newest format without waiting for the trials. `force` passes over nodes that do not
    /// answer, as long as the cluster can do without them. Returns those.
    pub async fn finish_upgrade(self: &Arc<Self>, force: bool) -> Result<Vec<NodeId>> {
        let (layout, format) = (self.layout().ok_or(Error::NoLayout)?, self.newest_format());
        if self.format() == format {
            return Ok(Vec::new());
        }
        let nodes = concerned_nodes(&layout);
        let answers = self.poll(nodes.clone(), &AskRelease).await;
        let answered = BTreeSet::from_iter(answers.iter().map(|(node, _)| *node));
        let newcomers = if force { Vec::new() } else { self.newcomers_to(&layout).await };
        let old: Vec<_> =
            answers.iter().chain(&newcomers).filter(|(_, it)| it.newest < format).map(|(node, _)| *node).collect();
        let absent: Vec<_> = nodes.difference(&answered).copied().collect();
        let is_there = |node| answered.contains(&node);
        let can_do_without = layout.placements.iter().all(|placement| is_quorum(placement, is_there))
            && layout.voters().is_quorum(is_there);
        let why = if !old.is_empty() {
            format!("format {format} is too new for {}; upgrade first", self.named(&old))
        } else if !absent.is_empty() && !force {
            format!("there is no answer from {}; wait, or add --force", self.named(&absent))
        } else if !can_do_without && rule("force_leaves_every_quorum") {
            format!("the cluster cannot do without {}; bring some back first", self.named(&absent))
        } else {
            return self.switch_to(format, answered).await.map(|()| absent);
        };
        Err(Error::Refused(why))
    }

    /// A new cluster has no release to go back to, so it begins with the newest format that its first nodes all read.
    fn choose_first_format(&self) {
        // A node is ready only once another site has answered it, which in an older cluster has confirmed its format.
        let is_new = self.is_ready() && !self.peers.formats.state().is_confirmed;
        let Some(layout) = self.layout().filter(|_| is_new) else { return };
        let common = layout.nodes.iter().map(|node| self.newest_format_of(node.id)).min().flatten();
        if let Some(common) = common {
            self.peers.formats.switch_to(common.min(self.newest_format()).max(self.format()));
        }
    }

    /// The nodes that have joined, are not in the layout, and answer. A silent one holds nothing back.
    async fn newcomers_to(self: &Arc<Self>, layout: &Layout) -> Vec<(NodeId, Readiness)> {
        let is_new = |&id: &NodeId| {
            layout.node(id).is_none() && layout.retired.iter().all(|it| it.node.id != id) && self.is_up(id)
        };
        self.poll(Vec::from_iter(self.nodes().into_iter().map(|node| node.id).filter(is_new)), &AskRelease).await
    }

    /// By what gossip says.
    fn newest_format_of(&self, node: NodeId) -> Option<Format> {
        Some(self.published_record(node)?.release?.newest_format)
    }

    pub(super) fn named(&self, nodes: &[NodeId]) -> String {
        const SHOWN: usize = 5;
        let name = |&node| self.peers.site_of(node).map_or(format!("{node:?}"), |site| format!("{node:?} in {site}"));
        let others = (nodes.len() > SHOWN).then(|| format!("{} more", nodes.len() - SHOWN));
        nodes.iter().take(SHOWN).map(name).chain(others).collect::<Vec<_>>().join(", ")
    }

    async fn switch_to(self: &Arc<Self>, format: Format, nodes: BTreeSet<NodeId>) -> Result<()> {
        tracing::info!("switching the cluster to format {format}");
        self.peers.formats.switch_to(format);
        // Any call takes the format to a peer.
        let (saved, _) = futures::join!(self.save_format_note(), self.poll(nodes, &AskRelease));
        saved
    }

    fn has_finished_trial(&self) -> bool {
        *self.peers.formats.trial.lock() >= self.tuning().switch_format_after
    }

    async fn save_format_note(&self) -> Result<()> {
        Ok(self.table.replica.update(Vec::new(), Txn::force_commit).await?)
    }
}
