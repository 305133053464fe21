//! Agreeing on the layout, spreading it, and seeing its moves through.
//!
//! Invariant: there is one layout for each epoch. Any node may propose the next, and a majority of sites decides.
//!
//! An operator makes a [`change`], or the voters [`replace`] dead nodes. A partition then moves in three stages, which
//! a [`rebalancer`] notes in further epochs: its learners join, the old replicas stop voting, and those, now draining,
//! [`leave`] once the blocks have followed. The moves of a large change begin a few at a time, as [`handovers`].
//! When two replicas are gone for good, an operator accepts the [`loss`], and [`heirs`] go on.
//! After a theft, the operators [`reclaim`] the layout. Long before a silent node is replaced, it gets [`relief`].
//! A node whose disks have shrunk proposes its own [`resize`].

mod acts;
mod agree;
mod change;
mod failing;
mod geography;
mod handovers;
mod hangs;
mod heirs;
mod leave;
mod loss;
mod reappoint;
mod rebalancer;
mod reclaim;
mod relief;
mod replace;
mod resize;
pub(crate) mod silences;
mod upgrade;
mod version;
mod voter;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{Layout, NodeId, mutation::rule};
use cobble_peers::rpc::{Call, Failure, Router};
use futures::future::join_all;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

use crate::{Cluster, Result};

pub use self::{change::Staged, loss::LossSurvey};

/// How long a poll of many nodes waits for the last of them.
const POLL_LIMIT: Duration = Duration::from_secs(5);
const POLL_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Layouts {
    voting: Mutex<()>,
    /// By the timers that outlast a restart.
    overdue: parking_lot::Mutex<silences::Overdue>,
    /// When each node last said that its store fails.
    failing: parking_lot::Mutex<BTreeMap<NodeId, Instant>>,
    handovers: parking_lot::Mutex<handovers::Pacing>,
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    agree::routes(router);
    change::routes(router);
    voter::routes(router);

    failing::routes(router);
    handovers::routes(router);
    hangs::routes(router);
    heirs::routes(router);
    leave::routes(router);
    loss::routes(router);
    reclaim::routes(router);
    relief::routes(router);
    replace::routes(router);
    rebalancer::routes(router);
    silences::routes(router);
    upgrade::routes(router);
    version::routes(router);
}

pub(crate) fn start(cluster: &Arc<Cluster>, were_silences_kept: bool) {
    cluster.spawn(voter::keep_the_right_to_vote(cluster.clone()));
    cluster.spawn(leave::run(cluster.clone()));
    cluster.spawn(reclaim::run(cluster.clone()));
    cluster.spawn(replace::run(cluster.clone(), were_silences_kept));
    cluster.spawn(reappoint::run(cluster.clone()));
    cluster.spawn(failing::run(cluster.clone()));
    cluster.spawn(hangs::run(cluster.clone(), were_silences_kept));
    cluster.spawn(relief::run(cluster.clone()));
    cluster.spawn(rebalancer::run(cluster.clone()));
    cluster.spawn(upgrade::run(cluster.clone()));
}

impl Cluster {
    /// The answers of those of `nodes` that are not known to be away, and answer in time.
    async fn poll<C: Call>(
        self: &Arc<Self>,
        nodes: impl IntoIterator<Item = NodeId>,
        call: &C,
    ) -> Vec<(NodeId, C::Reply)> {
        // A node whose own replica has been refusing its requests has missed itself.
        let is_there = |&node: &NodeId| node == self.id() || !self.peers.is_away(node);
        self.poll_all(Vec::from_iter(nodes.into_iter().filter(is_there)), call).await
    }

    /// The same, but it also waits for those that seem away. So does a node whose replicas refuse requests because they do
    /// not count, although it runs.
    async fn poll_all<C: Call>(self: &Arc<Self>, mut nodes: Vec<NodeId>, call: &C) -> Vec<(NodeId, C::Reply)> {
        // A node that has only just been admitted drops calls until the news reaches it.
        let insist = move |node| async move {
            loop {
                match self.peers.call(node, call).await {
                    Err(Failure::Unreachable) => sleep(POLL_PAUSE).await,
                    reply => return reply,
                }
            }
        };
        let ask = |node| timeout(POLL_LIMIT, insist(node));
        let is_asked =
            |node| !self.is_expelled(node) && (rule("loss_asks_who_seems_away") || !self.peers.is_away(node));
        nodes.retain(|&node| node == self.id() || is_asked(node));
        let replies = join_all(nodes.iter().copied().map(ask)).await;
        nodes.into_iter().zip(replies).filter_map(|(node, reply)| Some((node, reply.ok()?.ok()?))).collect()
    }
}

impl cobble_table::Layouts for Cluster {
    async fn fetch_latest(self: &Arc<Self>) -> Result<()> {
        self.catch_up_with_layout(!rule("refill_needs_no_vote")).await
    }

    fn is_wanted(&self, base: &Layout, node: NodeId) -> bool {
        self.is_wanted(base, node)
    }
}
