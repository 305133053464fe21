//! Acting on nodes that stay silent, with nobody on call: after minutes they get [stand-ins](super::relief), and after days
//! they are replaced.
//!
//! Every node [times](super::silences) how long the others have been silent. Its timers stop while more than one site is away,
//! since the fault may then be its own line's. Sites that were said to fail together count as one, and a site that has stand-ins
//! holds up no others. Before a voter acts, a majority of the sites must also fail to reach the node. A wrong guess costs only
//! a move: the node comes back as a draining replica.
//!
//! A node whose disk has hung or failed still answers. So it [times that itself](super::hangs).

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{Discriminant, discriminant},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    Layout, LayoutNode, NodeId,
    layout::{self, Refusal},
    mutation::rule,
};
use cobble_peers::rpc::{Call, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{
    POLL_LIMIT, POLL_PAUSE,
    silences::{Overdue, Remedy, Silences, agreed, are_one_fault, sites_out_of_order},
    voter::AskLife,
};
use crate::{Cluster, Error, Result};

/// How often nodes are checked within the time that one may stay dead. The interval keeps within the bounds below.
const LOOKS_PER_DELAY: u32 = 20;
const MIN_TICK: Duration = Duration::from_millis(500);
const MAX_TICK: Duration = Duration::from_secs(60);
/// Voters propose stand-ins this long after each other, since each proposal sends a whole layout to all of them.
const TURN: Duration = Duration::from_secs(3);
/// The nodes that remain must have room for what is stored and a tenth more.
const SPARE_DIVISOR: u64 = 10;

/// Asks another voter which of these nodes do not answer it. It calls them itself, since what it has heard of a node in
/// another site is only what that site says.
#[derive(Serialize, Deserialize)]
struct AskMissing(Vec<NodeId>);

impl Call for AskMissing {
    const ID: u8 = 38;
    type Reply = Vec<NodeId>;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskMissing(nodes)| async move {
        let answers =
            join_all(nodes.iter().map(|&node| timeout(POLL_LIMIT / 2, cluster.peers.call(node, &AskLife)))).await;
        let is_silent = |answer| !matches!(answer, Ok(Ok(_)));
        Ok(nodes.into_iter().zip(answers).filter_map(|(node, answer)| is_silent(answer).then_some(node)).collect())
    });
}

pub(super) fn tick(cluster: &Cluster) -> Duration {
    let tuning = cluster.tuning();
    let soonest_relief = tuning.stand_in_after.min(tuning.stand_in_for_site_after);
    (tuning.replace_node_after.min(tuning.replace_site_after).min(soonest_relief) / LOOKS_PER_DELAY)
        .clamp(MIN_TICK, MAX_TICK)
}

/// The first looks after a start come sooner, so that a node which keeps restarting counts some time in each run.
pub(super) fn next_pause(tick: Duration, started: Instant) -> Duration {
    if rule("first_looks_come_soon") { tick.min(started.elapsed().max(POLL_LIMIT)) } else { tick }
}

pub(super) async fn run(cluster: Arc<Cluster>, were_silences_kept: bool) {
    let (silences, layout) = (Silences::load(&cluster, were_silences_kept).await, cluster.layout().unwrap_or_default());
    let due = silences.resume(&cluster, &layout);
    futures::join!(resume_replacing(&cluster, layout, due), watch(cluster.clone(), silences));
}

/// Makes the checks of [`watch`] side by side, since this run may be as short as the last.
async fn resume_replacing(cluster: &Arc<Cluster>, layout: Arc<Layout>, due: Overdue) {
    if due.is_empty() || layout.voter(cluster.id()).is_none() {
        return;
    }
    let nodes = Vec::from_iter(due.iter().map(|&(_, node)| node));
    let answering = join_all(nodes.iter().map(|&node| if_it_answers(cluster, node)));
    let (due, dead, back) =
        futures::join!(agreed(cluster, &layout, due), confirmed(cluster, &layout, nodes.clone()), answering);
    let mut dead = dead.unwrap_or_default();
    dead.retain(|&node| due.contains(&(Remedy::Replacement, node)) && !back.contains(&Some(node)));
    if !dead.is_empty()
        && is_one_fault_now(cluster, &layout, &dead)
        && let Err(error) = replace(cluster, layout, dead).await
    {
        tracing::debug!("cannot replace a dead node yet: {error}");
    }
}

/// The `leavers` count as silent, even if they answer.
pub(super) fn is_one_fault_now(cluster: &Cluster, layout: &Layout, leavers: &[NodeId]) -> bool {
    let is_silent = |node: &NodeId| !cluster.is_up(*node) || leavers.contains(node) && rule("hung_site_is_a_fault");
    let silent = layout.nodes.iter().map(|node| node.id).filter(is_silent).collect();
    are_one_fault(layout, &sites_out_of_order(layout, &silent))
}

async fn watch(cluster: Arc<Cluster>, mut silences: Silences) {
    let started = Instant::now();
    let (mut replacing, mut relieving) = (Complaint::default(), Complaint::default());
    loop {
        let (tick, began) = (tick(&cluster), Instant::now());
        sleep(next_pause(tick, started)).await;
        let layout = cluster.layout().unwrap_or_default();
        // When a site returns, all its nodes seem to be up for some seconds. So only an answer ends a silence.
        let seem_back = BTreeSet::from_iter(silences.nodes().into_iter().filter(|&node| cluster.is_up(node)));
        let back = join_all(seem_back.iter().map(|&node| if_it_answers(&cluster, node))).await;
        let is_back =
            |node| seem_back.contains(&node) && (back.contains(&Some(node)) || !rule("only_an_answer_ends_a_silence"));
        silences.retain(|node| layout.node(node).is_some() && !is_back(node));

        let mut silent = silences.nodes();
        silent.extend(layout.nodes.iter().map(|node| node.id).filter(|&node| !cluster.is_up(node)));
        // Any longer, and this process was stopped.
        let waited = began.elapsed().min(tick + POLL_LIMIT);
        let overdue = silences.advance(&cluster, &layout, &silent, waited).await;
        let [dead, missed] = [Remedy::Replacement, Remedy::StandIns]
            .map(|remedy| Vec::from_iter(overdue.iter().filter(|it| it.0 == remedy).map(|&(_, node)| node)));
        if let Some(dead) = confirmed(&cluster, &layout, dead).await {
            let outcome = replace(&cluster, layout.clone(), dead).await;
            replacing.note("a node has been dead for long, but cannot be replaced", outcome);
        }
        let missed = cluster.worth_relieving(&layout, missed);
        if !missed.is_empty() {
            wait_for_turn(&cluster, &layout).await;
        }
        let layout = cluster.layout().unwrap_or_default();
        if let Some(missed) = confirmed(&cluster, &layout, cluster.worth_relieving(&layout, missed)).await {
            let outcome = cluster.relieve(layout, missed).await;
            relieving.note("a node does not answer, but none can stand in for it", outcome);
        }
    }
}

pub(super) async fn wait_for_turn(cluster: &Cluster, layout: &Layout) {
    let earlier = layout.voters.iter().take_while(|voter| voter.node != cluster.id());
    sleep(TURN * earlier.filter(|voter| cluster.is_up(voter.node)).count() as u32).await;
}

async fn if_it_answers(cluster: &Arc<Cluster>, node: NodeId) -> Option<NodeId> {
    let until_away = async {
        while !cluster.peers.is_away(node) {
            sleep(POLL_PAUSE).await;
        }
    };
    tokio::select! { biased; answers = cluster.poll([node], &AskLife) => answers.first().map(|_| node), () = until_away => None }
}

/// Logs an error unless the one before was of the same kind.
#[derive(Default)]
pub(super) struct Complaint(Option<Discriminant<Error>>);

impl Complaint {
    pub(super) fn note(&mut self, what: &str, outcome: Result<()>) {
        if let Err(error) = outcome
            && self.0.replace(discriminant(&error)) != Some(discriminant(&error))
        {
            tracing::warn!("{what}: {error}");
        }
    }
}

/// Those of `dead` that a majority of the sites cannot reach either, if there are any.
pub(super) async fn confirmed(cluster: &Arc<Cluster>, base: &Layout, mut dead: Vec<NodeId>) -> Option<Vec<NodeId>> {
    if dead.is_empty() {
        return None;
    }
    let voters = base.voters();
    let witnesses = BTreeMap::from_iter(cluster.poll(voters.nodes(), &AskMissing(dead.clone())).await);
    let is_missed = |node| voters.is_quorum(|by| witnesses.get(&by).is_some_and(|missed| missed.contains(&node)));
    dead.retain(|&node| is_missed(node) || !rule("replace_needs_witnesses"));
    Some(dead).filter(|dead| !dead.is_empty())
}

pub(super) async fn replace(cluster: &Arc<Cluster>, base: Arc<Layout>, dead: Vec<NodeId>) -> Result<()> {
    let rest: Vec<LayoutNode> = base.nodes.iter().filter(|node| !dead.contains(&node.id)).cloned().collect();
    cluster.propose_nodes(base.clone(), &rest).await?;
    cluster.note_removal(&base, &dead);
    tracing::warn!("replacing nodes that have been dead for too long: {dead:?}");
    Ok(())
}

impl Cluster {
    /// Plans and proposes a version with these nodes, unless it would leave them too full. No operator has seen it.
    pub(super) async fn propose_nodes(self: &Arc<Self>, base: Arc<Layout>, nodes: &[LayoutNode]) -> Result<()> {
        let stored = self.stored_in_all().await;
        let geography = self.geography(nodes, base.fail_together.clone()).await;
        let planned = layout::plan_with(&geography, Some(&base), nodes, self.partitions(), stored)?.layout;
        let usable = planned.usable_capacity();
        let is_growth = nodes.len() == base.nodes.len() && usable >= base.usable_capacity();
        if usable < stored.saturating_add(stored / SPARE_DIVISOR) && !is_growth {
            return Err(Refusal::TooLittleRoom { usable, stored }.into());
        }
        self.propose_version(base, planned).await
    }
}
