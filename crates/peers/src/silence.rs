//! What a node does when a peer falls silent and when it is heard again, and what it says of its own stop and start.

use std::{sync::Arc, time::Duration};

use cobble_model::{Format, NodeId, mutation::rule};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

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

/// Whether the sender **rests**: it is stopping, or has started and cannot do its share yet. Calls that waited for it
/// would all cross its line at once when it is back, only to be refused.
#[derive(Serialize, Deserialize)]
struct Resting(bool);

impl Call for Resting {
    const ID: u8 = 64;
    type Reply = ();
}

/// Well within the time for which a rest is believed.
const REST_REPEATS_AFTER: Duration = Duration::from_secs(1);
const READY_CHECK_EVERY: Duration = Duration::from_millis(50);
/// A node that is not ready by then is waiting for others, or for an operator.
const LONGEST_REST: Duration = Duration::from_secs(60);

impl Peers {
    fn announce_rest(self: &Arc<Self>, rests: bool) {
        if self.formats.state().format >= Format::RELEASE_0_6 {
            self.nodes().into_iter().for_each(|node| self.tell(node.id, &Resting(rests)));
        }
    }

    /// Has the other replicas do this node's share after its start, until it `is_ready`.
    pub async fn rest_until(self: &Arc<Self>, is_ready: impl Fn() -> bool) {
        let (began, mut next_word) = (Instant::now(), Instant::now());
        while !is_ready() && began.elapsed() < LONGEST_REST {
            if next_word <= Instant::now() {
                self.announce_rest(true);
                next_word = Instant::now() + REST_REPEATS_AFTER;
            }
            sleep(READY_CHECK_EVERY).await;
        }
        self.announce_rest(false);
    }

    /// While another node is away, some quorums need this one. Its peers are then also told to let requests wait for its
    /// restart, where they would take its silence for a cut line and refuse them.
    pub async fn announce_stop(self: &Arc<Self>) {
        self.announce_rest(true);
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
    router.on(|peers, from, Resting(rests)| async move {
        peers.health.note_rest(from, rests);
        Ok(())
    });
    router.on(|peers, _, Warn(node)| async move {
        peers.health.warned_of(node);
        Ok(())
    });
}
