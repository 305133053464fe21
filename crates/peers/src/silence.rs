//! What a node does when a peer falls silent, and when it is heard again.

use std::{sync::Arc, time::Duration};

use cobble_model::{NodeId, mutation::rule};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::{
    Peers,
    rpc::{Call, Router},
};

/// A node warns this many neighbours, those that follow it by id. Most warnings are of one late call, and if each went
/// to a whole large site they would outnumber the requests, and make more calls late.
const MAX_WARNED: usize = 9;

/// Tells a neighbour that the site of this node has fallen silent, so that not each must lose a request to learn it.
#[derive(Serialize, Deserialize)]
struct Warn(NodeId);

impl Call for Warn {
    const ID: u8 = 3;
    type Reply = ();
}

/// The node goes on serving while it waits for its peers to hear this.
const ANNOUNCEMENT_LIMIT: Duration = Duration::from_secs(1);

/// The sender is about to stop, and may be back within seconds.
#[derive(Serialize, Deserialize)]
struct Stopping;

impl Call for Stopping {
    const ID: u8 = 7;
    type Reply = ();
}

impl Peers {
    /// While another node is away, some quorums need this one. Its peers are then told to let requests wait for its
    /// restart, where they would take its silence for a cut line and refuse them.
    pub async fn announce_stop(self: &Arc<Self>) {
        let others = self.nodes().into_iter().map(|node| node.id).filter(|&node| node != self.id());
        let (up, away): (Vec<_>, Vec<_>) = others.partition(|&node| self.is_up(node));
        if !away.is_empty() && rule("requests_wait_for_a_planned_restart") {
            let calls = join_all(up.into_iter().map(|node| self.call(node, &Stopping)));
            let _ = tokio::time::timeout(ANNOUNCEMENT_LIMIT, calls).await;
        }
    }

    /// Sends a heartbeat to a caller that was thought to be away. In a large site its turn might not come for minutes.
    pub fn called_by(self: &Arc<Self>, node: NodeId) {
        if self.health.called_by(node)
            && rule("absent_caller_is_probed")
            && let Some(own) = self.node()
        {
            own.send_heartbeat(node);
        }
    }

    /// Notes that a call is late or has failed.
    pub fn missed(self: &Arc<Self>, node: NodeId) {
        if self.health.missed(node) && rule("neighbours_are_warned") {
            let mut mates = self.site_mates();
            let next = mates.partition_point(|&mate| mate < self.id());
            mates.rotate_left(next);
            let most = if rule("only_a_few_are_warned") { MAX_WARNED } else { mates.len() };
            let mates = mates.into_iter().filter(|&mate| self.is_up(mate)).take(most);
            mates.for_each(|mate| self.tell(mate, &Warn(node)));
        }
    }
}

pub(crate) fn routes(router: &mut Router<Peers>) {
    router.on(|peers, from, Stopping| async move {
        peers.health.excuse(from);
        Ok(())
    });
    router.on(|peers, _, Warn(node)| async move {
        peers.health.warned_of(node);
        Ok(())
    });
}
