//! The gateway's side of a relayed body: the first replica sends it on to the second, so that
//! it leaves a full uplink once.

use std::time::Duration;

use cobble_model::{NodeId, mutation::rule};
use cobble_peers::{Status, quorum::CallState};
use futures::FutureExt;

use super::QuorumRound;
use crate::replica::calls::QuorumRequest;

impl<Q: QuorumRequest> QuorumRound<'_, Q> {
    /// The replica that is to send the body on to the other, if both are in other sites and this one's uplink is full.
    pub(super) fn relay(&self, wanted: &[usize]) -> Option<(NodeId, NodeId)> {
        let (&[first, second], peers) = (wanted, &self.table.peers) else { return None };
        let (from, to) = (self.voters[first].node, self.voters[second].node);
        let is_sound = |node| peers.health.status(node) < Status::Saturated;
        (peers.lines.should_relay(from, to) && is_sound(from) && is_sound(to) && rule("body_leaves_a_full_line_once"))
            .then_some((from, to))
    }

    /// Makes `request` the one for `node`, which is either end of the relay. Returns the most that this adds to its time.
    pub(super) fn route_body(&mut self, (from, to): (NodeId, NodeId), node: NodeId, request: &mut Q) -> Duration {
        if node == from {
            request.relay_to(to);
            return Duration::ZERO;
        }
        self.relayed = request.take_body().map(|body| (from, to, body));
        self.table.peers.health.round_trip(from)
    }

    /// Whether `node` is waiting for a body, so that it is not to blame for being late.
    pub(super) fn waits_for_relay(&self, node: NodeId) -> bool {
        self.relayed.as_ref().is_some_and(|(_, to, _)| *to == node)
    }

    /// The second replica must not go on waiting for a first one that may be gone.
    pub(super) fn send_body_if_relay_lags(&mut self) {
        let Some(&(from, to, _)) = self.relayed.as_ref() else { return };
        let has_voted = |node| *self.calls.state(node) == CallState::Answered;
        if [from, to].into_iter().any(|node| !self.is_due(node) && !has_voted(node))
            && let Some((_, _, body)) = self.relayed.take()
        {
            self.table.peers.straggle(self.table.peers.call(to, &body).map(drop));
        }
    }
}
