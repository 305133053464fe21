//! What nodes have [said](crate::silence) of their own stops and starts.

use cobble_model::{NodeId, mutation::rule};

use super::{Health, NODE_TIMEOUT, PeerTrack};

impl PeerTrack<'_> {
    pub(super) fn is_resting(&self) -> bool {
        self.node.resting_until.is_some_and(|until| self.now < until) && rule("resting_node_is_spared")
    }
}

impl Health {
    /// Notes that a node is stopping. Its silence, and its site's, count for nothing until it has had time to restart.
    pub(crate) fn excuse(&self, node: NodeId) {
        self.with(node, |peer| {
            let until = Some(peer.now + NODE_TIMEOUT);
            (peer.node.excused_until, peer.site.track.excused_until) = (until, until);
        });
    }

    /// Whether the node has said that it stops, and is still being waited for.
    pub fn is_restarting(&self, node: NodeId) -> bool {
        self.with(node, |peer| peer.node.is_excused(peer.now)).unwrap_or(false)
    }

    /// A rest ends by itself, in case word of its end is lost. A node that has stayed down is away by then.
    pub(crate) fn note_rest(&self, node: NodeId, rests: bool) {
        self.with(node, |peer| peer.node.resting_until = rests.then(|| peer.now + NODE_TIMEOUT));
    }

    /// Whether the node has said that it is stopping or starting, and should get only the calls that need it.
    pub fn is_resting(&self, node: NodeId) -> bool {
        self.with(node, |peer| peer.is_resting()).unwrap_or(false)
    }
}
