//! The **grantors** of [leases](super::leases): the layout's voters.
//!
//! Invariant: the quorum whose leases a node holds shares a grantor with the quorum that has acknowledged a change of rights,
//! or has been handed that change. So new voters are announced before they are proposed, and until they are in force both
//! quorums are needed. And a quorum of the new ones first saves all records that a quorum of the old ones has.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{
    Layout, NodeId,
    layout::{Grantors, Voters},
    mutation::rule,
};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    GLANCE, SPREAD_WAIT,
    most_sites::BaseVersion,
    names::{PROPOSED_SITES, PROPOSED_VOTERS},
    pull::pull_wholly,
    to_all::until,
};
use crate::{Cluster, Result};

cobble_model::record!(const PROPOSED: Grantors = "proposed voters");

/// For each of the two halves of a handover.
const HANDOVER_LIMIT: Duration = Duration::from_secs(20);

/// The reply comes once the receiver has saved all records that the sender had.
#[derive(Serialize, Deserialize)]
struct TakeAllRecords;

impl Call for TakeAllRecords {
    const ID: u8 = 221;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, from, TakeAllRecords| async move {
        cluster.take_all_of(from).await.ok_or(Refusal::Busy)?;
        // Only the old grantors know whom these have missed.
        cluster.void_cursors();
        if rule("new_grantors_save_all_records") { cluster.save_all().await } else { Ok(()) }
    });
}

/// The nodes of all these sets.
pub(super) fn nodes_of(grantors: &[Grantors]) -> BTreeSet<NodeId> {
    grantors.iter().flat_map(|set| set.voters.nodes()).collect()
}

impl Cluster {
    /// The layout's grantors, and any that may have taken their place.
    pub(crate) fn grantors(&self, layout: &Layout) -> Vec<Grantors> {
        self.proposed_grantors(layout).into_iter().chain([Grantors::of(layout)]).collect()
    }

    /// Only the latter.
    pub fn proposed_grantors(&self, layout: &Layout) -> Vec<Grantors> {
        let announced = self.announcements(PROPOSED_VOTERS, BaseVersion::of(layout));
        announced.iter().flat_map(|(_, record)| PROPOSED.decode(&record.value)).collect()
    }

    /// Whether a proposal with other voters or other sites has been begun from this very version.
    pub(crate) fn is_a_proposal_announced(&self, layout: &Layout) -> bool {
        let is_announced = |kind| !self.gossip.with_prefix(&BaseVersion::of(layout).prefix(kind)).is_empty();
        is_announced(PROPOSED_VOTERS) || (is_announced(PROPOSED_SITES) && rule("announcement_of_sites_is_ended"))
    }

    /// Whether the nodes that pass the test are a quorum of each set. Like [`Self::are_enough`], it makes do with all that
    /// are not expelled.
    pub(super) fn are_enough_grantors(&self, grantors: &[Grantors], test: impl Fn(NodeId) -> bool) -> bool {
        let is_covered = |nodes: &Vec<NodeId>| {
            Voters::is_majority(nodes, &test) || nodes.iter().all(|&node| test(node) || self.is_expelled(node))
        };
        grantors.iter().all(|set| set.is_quorum(&test) || set.voters.by_site.values().all(is_covered))
    }

    /// Announces the grantors of `next` if they are new, and hands them the records of those of `base`.
    pub(super) async fn announce_grantors(
        self: &Arc<Self>,
        base: &Layout,
        next: &Layout,
        quorum: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (old, new) = (Grantors::of(base), Grantors::of(next));
        let are_announced = rule("new_grantors_are_announced") && rule("voters_hear_of_new_sites");
        if old == new || !are_announced {
            return Ok(());
        }
        // An announcement outlasts its proposal, so none is made for one that is bound to fail.
        if rule("hopeless_proposal_is_not_announced") {
            quorum.await?;
        }
        let announcement = &self.announce(PROPOSED_VOTERS, base, PROPOSED.encode(&new)).await?;
        if !rule("new_grantors_take_over_all_records") {
            return Ok(());
        }
        // A change that comes to a grantor after this pull learns of the announcement there, and so goes to the new ones too.
        // One that cannot save the announcement may forget it in a restart.
        let collect = |node| async move {
            let is_saved = self.push_until_received(node, announcement).await;
            (is_saved || !rule("old_grantors_save_the_announcement")).then_some(())?;
            self.take_all_of(node).await
        };
        self.with_enough_of(old, collect).await?;
        self.with_enough_of(new, |node| async move { self.peers.call(node, &TakeAllRecords).await.ok() }).await
    }

    /// Resolves once this node has every change that it had acknowledged as a grantor before its start. Unless it
    /// [has its disk](Self::note_changes_are_recalled), that takes the leases of a quorum of the others, or the records of them all.
    pub(super) async fn recall_changes(self: &Arc<Self>) {
        let by_disk_or_leases = until(|| {
            self.has_recalled_changes() || self.judges_by_gossip() || !rule("grantor_with_another_disk_waits")
        });
        let from_all = async {
            loop {
                sleep(SPREAD_WAIT).await;
                let Some(layout) = self.layout() else { continue };
                let mut others = nodes_of(&self.grantors(&layout));
                others.retain(|&node| node != self.id() && !self.is_expelled(node));
                if others.iter().all(|&node| self.is_up(node))
                    && join_all(others.iter().map(|&node| self.take_all_of(node))).await.iter().all(Option::is_some)
                {
                    break;
                }
            }
        };
        tokio::select! { biased; () = by_disk_or_leases => {}, () = from_all => {} }
    }

    async fn take_all_of(self: &Arc<Self>, node: NodeId) -> Option<()> {
        if node == self.id() { Some(()) } else { pull_wholly(self, node).await.ok() }
    }

    /// Keeps trying `step` with each of the grantors, until it has succeeded with enough of them.
    async fn with_enough_of<F>(&self, grantors: Grantors, step: impl Fn(NodeId) -> F) -> Result<()>
    where
        F: Future<Output = Option<()>>,
    {
        let (grantors, until, step) = ([grantors], Instant::now() + HANDOVER_LIMIT, &step);
        let insist = |node| async move {
            while step(node).await.is_none() {
                sleep(GLANCE).await;
            }
            node
        };
        let mut left = nodes_of(&grantors);
        let mut steps: FuturesUnordered<_> = left.iter().copied().map(insist).collect();
        while !self.are_enough_grantors(&grantors, |node| !left.contains(&node)) {
            let Ok(Some(node)) = timeout_at(until, steps.next()).await else {
                return Err(self.peers.unreachable(left.into_iter()));
            };
            left.remove(&node);
        }
        Ok(())
    }
}
