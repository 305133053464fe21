//! Making the first layout under a [trust list](crate::TrustList).
//!
//! Invariant: it starts from the latest layout that the generation before can have agreed on. A node that has accepted
//! the trust list never votes in that generation again, so a majority of the sites still knows of every step that was
//! chosen.
//!
//! Only the trust list's founder makes this layout, and only from a disk that has forgotten nothing, so there is one.
//! If the founder is lost first, the operators draft another trust list.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{
    Epoch, Layout, LayoutNode,
    layout::{self, Step, Vote, Voters},
    mutation::rule,
};
use cobble_peers::rpc::{Call, Router};
use cobble_table::replica::FetchLayout;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Cluster, Error, Result, TrustList};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Asks for the epoch that a node holds, and for its vote on the next.
#[derive(Serialize, Deserialize)]
struct AskLastVote;

impl Call for AskLastVote {
    const ID: u8 = 47;
    type Reply = (Epoch, Vote<Step>);
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskLastVote| async move {
        let epoch = cluster.table.epoch();
        Ok((epoch, cluster.vote_on_step_after(epoch).await?))
    });
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    let trust_list = cluster.settings.trust_list.as_ref();
    let Some(trust_list) =
        trust_list.filter(|it| it.founder == cluster.id() && it.generation() == cluster.peers.generation)
    else {
        return;
    };
    let mut last_complaint = None;
    while cluster.table.epoch().generation() != trust_list.number {
        if let Err(error) = make_first_layout(&cluster, trust_list).await
            && last_complaint.replace(error.to_string()) != Some(error.to_string())
        {
            tracing::warn!("the trust list is not in force yet: {error}");
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn make_first_layout(cluster: &Arc<Cluster>, trust_list: &TrustList) -> Result<()> {
    let trusted: Vec<LayoutNode> = trust_list.nodes.iter().map(Into::into).collect();
    let answers = BTreeMap::from_iter(cluster.poll(trusted.iter().map(|node| node.id), &AskLastVote).await);
    let Some((&holder, &(latest, _))) = answers.iter().max_by_key(|(_, (epoch, _))| *epoch) else { return Ok(()) };
    if latest.generation() == trust_list.number {
        cluster.table.reach_epoch(holder, latest).await;
        return Ok(());
    }
    let last = cluster.peers.call(holder, &FetchLayout).await.ok().flatten().ok_or(Error::NoLayout)?;

    // Only the site's earlier voters know of a step that nobody has adopted yet, so one of them must answer.
    let has_voter = |site| trusted.iter().any(|node| node.site == site && last.voter(node.id).is_some());
    let speaks = |node: &&LayoutNode| last.voter(node.id).is_some() || !has_voter(node.site.clone());
    let (sites, has_answered) = (Voters::from_iter(trusted.iter().filter(speaks)), |id| answers.contains_key(&id));
    if !sites.is_quorum(has_answered) {
        return Err(Error::NoQuorum { unreachable: sites.absent_sites(has_answered) });
    }
    if !cluster.table.replica.state().is_sound() {
        let why =
            "this node's disk is empty, old or not confirmed yet; if that lasts, draft a trust list on another node";
        return Err(Error::Refused(why.into()));
    }
    let votes = answers.values().filter(|(epoch, _)| *epoch == latest).map(|(_, vote)| vote.clone());
    let pending = Vote::pending(votes).filter(|_| rule("trust_list_takes_the_pending_step"));
    let last: Arc<Layout> = pending.map_or(last.clone(), |step| step.take_from(&last));

    let first = layout::reclaim(&last, &trusted, cluster.partitions(), Epoch::first_of(trust_list.number));
    let others = first.placements.iter().flat_map(|placement| placement.voters());
    others.filter(|&node| !trust_list.trusts(node)).for_each(|node| cluster.leave_out(node));
    // Heartbeats carry it to the others.
    let step = cluster.appoint_voters_among(first, &trusted).await?;
    Ok(cluster.table.adopt_layout(step.take_from(&last)).await?)
}
