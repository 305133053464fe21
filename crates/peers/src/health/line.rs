//! Where calls are held up: on the way to one zone, or on the way to all.

use cobble_model::NodeId;
use tokio::time::Instant;

use super::{Health, OWN_ZONE, Pace, SECOND_CHANCE, SLACK, Tracks, ZoneHealth};

impl Tracks {
    /// Then it is CPU that is short, or this site's own line, and one more call would only add to that.
    pub(super) fn is_slow_everywhere(&self) -> bool {
        let is_slow = |zone: &&ZoneHealth| zone.track.pace.is_some_and(|pace| pace.likely() > pace.least + SLACK);
        self.zones.iter().filter(is_slow).count() > self.zones.len() / 2
    }

    /// Whether this site's own line works but is full, which would explain any one zone's silence.
    pub(super) fn is_drowning(&self, now: Instant) -> bool {
        let answers = |zone: &ZoneHealth| zone.track.heard.is_some_and(|heard| now - heard < SECOND_CHANCE);
        self.is_line_full && self.zones[OWN_ZONE + 1..].iter().any(answers)
    }
}

impl Health {
    pub(crate) fn note_own_line(&self, is_full: bool) {
        self.0.lock().is_line_full = is_full;
    }

    /// Whether the way to `other` is clearly more queued than the way to `node`.
    pub fn has_freer_link(&self, node: NodeId, other: NodeId) -> bool {
        let (mut tracks, now) = (self.0.lock(), Instant::now());
        let mut queue = |node| {
            tracks.peer(node, now).filter(|peer| peer.is_remote).and_then(|peer| peer.zone.track.pace).map(Pace::queue)
        };
        queue(other).is_some_and(|longer| longer > SLACK && queue(node).is_some_and(|shorter| shorter < longer / 2))
            && !tracks.is_slow_everywhere()
    }
}
