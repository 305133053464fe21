//! Replacing nodes that stay dead, with nobody on call.
//!
//! Every voter times how long each node has been silent. Its timers stop while more than one site is away, since the
//! fault may then be its own line's. Before it acts, a majority of the sites must also fail to reach the node. A wrong
//! guess costs only a move: the node comes back as a draining replica.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    Layout, LayoutNode, NodeId, Site,
    layout::{self, Refusal},
    mutation,
};
use cobble_peers::rpc::{Call, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{POLL_LIMIT, voter::AskLife};
use crate::{Cluster, Result};

/// How often nodes are checked within the time that one may stay dead. The interval keeps within the bounds below.
const LOOKS_PER_DELAY: u32 = 20;
const MIN_TICK: Duration = Duration::from_millis(500);
const MAX_TICK: Duration = Duration::from_secs(60);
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

pub(super) async fn run(cluster: Arc<Cluster>) {
    let tuning = &cluster.settings.tuning;
    let tick = (tuning.replace_node_after.min(tuning.replace_site_after) / LOOKS_PER_DELAY).clamp(MIN_TICK, MAX_TICK);
    let mut silences = BTreeMap::<NodeId, Duration>::new();
    let mut last_complaint = None;
    loop {
        sleep(tick).await;
        let layout = cluster.layout().unwrap_or_default();
        silences.retain(|&node, _| layout.node(node).is_some() && !cluster.is_up(node));
        let away = sites_away(&cluster, &layout);
        if layout.voter(cluster.id()).is_none() || (away.len() > 1 && mutation::rule("replace_with_one_site_away")) {
            continue;
        }
        let mut dead = Vec::new();
        for LayoutNode { id, site, .. } in layout.nodes.iter().filter(|node| !cluster.is_up(node.id)) {
            let silence = silences.entry(*id).and_modify(|silence| *silence += tick).or_default();
            let limit = if away.contains(site) { tuning.replace_site_after } else { tuning.replace_node_after };
            dead.extend((*silence >= limit).then_some(*id));
        }
        if !dead.is_empty()
            && let Err(error) = replace(&cluster, layout.clone(), dead).await
            && last_complaint.replace(std::mem::discriminant(&error)) != Some(std::mem::discriminant(&error))
        {
            tracing::warn!("a node has been dead for long, but cannot be replaced: {error}");
        }
    }
}

/// The sites of the layout in which no node answers.
fn sites_away<'a>(cluster: &Cluster, layout: &'a Layout) -> BTreeSet<&'a Site> {
    let present: BTreeSet<_> =
        layout.nodes.iter().filter(|node| cluster.is_up(node.id)).map(|node| &node.site).collect();
    layout.nodes.iter().map(|node| &node.site).filter(|site| !present.contains(site)).collect()
}

async fn replace(cluster: &Arc<Cluster>, base: Arc<Layout>, mut dead: Vec<NodeId>) -> Result<()> {
    let voters = base.voters(&[]);
    let witnesses = BTreeMap::from_iter(cluster.poll(voters.nodes(), &AskMissing(dead.clone())).await);
    let is_missed = |node| voters.is_quorum(|by| witnesses.get(&by).is_some_and(|missed| missed.contains(&node)));
    dead.retain(|&node| is_missed(node) || !mutation::rule("replace_needs_witnesses"));
    if dead.is_empty() {
        return Ok(());
    }
    let stored = cluster.stored_in_all().await;
    let rest: Vec<LayoutNode> = base.nodes.iter().filter(|node| !dead.contains(&node.id)).cloned().collect();
    let geography = cluster.geography(&rest, base.fail_together.clone()).await;
    let planned = layout::plan_with(&geography, Some(&base), &rest, cluster.partitions(), stored)?.layout;
    let usable = planned.usable_capacity();
    if usable < stored.saturating_add(stored / SPARE_DIVISOR) {
        return Err(Refusal::TooLittleRoom { usable, stored }.into());
    }
    tracing::warn!("replacing nodes that have been dead for too long: {dead:?}");
    let step = cluster.appoint_voters(planned).await?;
    cluster.election(base, &[]).decide(Some(step)).await
}
