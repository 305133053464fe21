//! A panic that a packet causes ends that packet's session, and not the node.
//!
//! Whoever can make one node panic can make them all, again after each restart. So all work that a peer's bytes can
//! steer is contained: receiving, replying, relaying, and a session's alarms.

use std::time::Instant;

use cobble_host::runtime::survive;

use super::{Alarm, Engine};
use crate::{outbox::Outbox, wire::SessionId};

impl Engine {
    /// Does `work` for the session `suspect`, if there is one by that id.
    pub(super) fn contain(
        &mut self,
        now: Instant,
        suspect: Option<SessionId>,
        out: &mut Outbox,
        work: impl FnOnce(&mut Self, &mut Outbox),
    ) {
        if survive(|| work(self, out)).is_none() {
            out.has_panicked = true;
            self.discard(now, suspect, out);
        }
    }

    /// Runs none of the suspect's code, since its state may be half changed. Its calls fail as they are dropped, and
    /// its peer is told at its next packet that the session is unknown.
    fn discard(&mut self, now: Instant, suspect: Option<SessionId>, out: &mut Outbox) {
        // A session without an alarm was only half opened, and nothing would ever end it.
        self.sessions.retain(|id, slot| Some(*id) != suspect && slot.alarm.is_some());
        let exists = |id: &SessionId| self.sessions.contains_key(id);
        self.alarms.0.retain(|(_, alarm)| !matches!(alarm, Alarm::Session(id) if !exists(id)));
        self.welcomed.retain(|_, id| exists(id));
        let mut bereft = Vec::new();
        for (id, peer) in self.peers.iter_mut().filter(|(_, peer)| !peer.sessions.iter().all(exists)) {
            peer.sessions.retain(exists);
            bereft.push(*id);
        }
        bereft.into_iter().for_each(|peer| self.on_dial_time(now, peer, out));
    }
}
