//! What a node does when a peer falls silent, and when it is heard again.

use std::sync::Arc;

use cobble_model::{NodeId, mutation::rule};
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

impl Peers {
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
    router.on(|peers, _, Warn(node)| async move {
        peers.health.warned_of(node);
        Ok(())
    });
}
