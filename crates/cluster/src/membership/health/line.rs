//! Where calls are queued: on the way to one zone, or, if they are on the way to most, on this site's own line.

use std::time::Duration;

use cobble_model::NodeId;
use tokio::time::Instant;

use super::{Health, OWN_ZONE, Pace, SECOND_CHANCE, SLACK, Tracks, ZoneHealth};

/// With this queue a line is full. Transfers aim at less than half of it.
pub(super) const FULL_LINE: Duration = Duration::from_millis(60);
/// How long a call says something about this site's own line.
const LINE_MEMORY: Duration = Duration::from_secs(3);

impl ZoneHealth {
    pub(super) fn note_queue(&mut self, queued: Duration, now: Instant) {
        (self.queues, self.timed_at) = ([queued, self.queues[0]], Some(now));
    }

    /// Jitter and loss delay single calls, and a queue delays them all.
    fn recent_queue(&self, now: Instant) -> Option<Duration> {
        self.timed_at.filter(|&at| now - at < LINE_MEMORY).map(|_| self.queues[0].min(self.queues[1]))
    }
}

impl Tracks {
    /// Then it is CPU that is short, or this site's own line, and one more call would only add to that.
    pub(super) fn is_slow_everywhere(&self) -> bool {
        let is_slow = |zone: &&ZoneHealth| zone.track.pace.is_some_and(|pace| pace.likely() > pace.least + SLACK);
        self.zones.iter().filter(is_slow).count() > self.zones.len() / 2
    }

    /// The time that the latest calls to most other zones spent in queues. One site's trouble cannot explain that, so it
    /// is taken for the queue on this site's own line.
    fn own_queue(&self, now: Instant) -> Duration {
        let mut queues: Vec<_> = self.zones[OWN_ZONE + 1..].iter().filter_map(|zone| zone.recent_queue(now)).collect();
        queues.sort_unstable();
        if queues.len() < 2 { Duration::ZERO } else { queues[(queues.len() - 1) / 2] }
    }

    /// Whether this site's own line works but is full, which would explain any one zone's silence.
    pub(super) fn is_drowning(&self, now: Instant) -> bool {
        let answers = |zone: &ZoneHealth| zone.track.heard.is_some_and(|heard| now - heard < SECOND_CHANCE);
        self.zones[OWN_ZONE + 1..].iter().any(answers) && self.own_queue(now) > FULL_LINE
    }
}

impl Health {
    pub(crate) fn own_queue(&self) -> Duration {
        self.0.lock().own_queue(Instant::now())
    }

    pub(crate) fn is_line_full(&self) -> bool {
        self.own_queue() > FULL_LINE
    }

    /// Whether the way to `other` is clearly more queued than the way to `node`.
    pub(crate) fn has_freer_link(&self, node: NodeId, other: NodeId) -> bool {
        let (mut tracks, now) = (self.0.lock(), Instant::now());
        let mut queue = |node| {
            tracks.peer(node, now).filter(|peer| peer.is_remote).and_then(|peer| peer.zone.track.pace).map(Pace::queue)
        };
        queue(other).is_some_and(|longer| longer > SLACK && queue(node).is_some_and(|shorter| shorter < longer / 2))
            && !tracks.is_slow_everywhere()
    }
}
