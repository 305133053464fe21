//! When to ask a third replica from the start.
//!
//! A link that answers but is queued or often late is degraded: it is relied on only with a **hedge**, a call to the
//! third replica at the same time. A replica that is avoided gets a second chance now and then.

use std::time::Duration;

use cobble_model::NodeId;

use super::{Health, PeerTrack, SLACK, SiteHealth, Status, Tracks};

/// A site is degraded while two of about its last sixteen calls were late.
const LATENESS_CALLS: f32 = 16.0;
const OFTEN_LATE: f32 = 1.25 / LATENESS_CALLS;

impl SiteHealth {
    pub(super) fn note_late_call(&mut self) {
        self.lateness += (1.0 - self.lateness) / LATENESS_CALLS;
    }

    pub(super) fn is_often_late(&self) -> bool {
        self.lateness > OFTEN_LATE
    }

    /// Whether its link or its nodes have lately taken longer than they can.
    fn is_slow(&self) -> bool {
        self.link.queue() + self.track.delay.map_or(Duration::ZERO, |delay| delay.likely()) > SLACK
    }

    pub(super) fn note_answered_call(&mut self) {
        self.lateness -= self.lateness / LATENESS_CALLS;
    }
}

impl PeerTrack<'_> {
    /// Whether to ask this avoided node now, to see if it has recovered. Never in a site that is away, which heartbeats
    /// check.
    fn take_second_chance(self) -> bool {
        if self.site.track.is_away(self.now) {
            return false;
        }
        (if self.site.track.suspect { &mut self.site.track } else { self.node }).take_second_chance(self.now)
    }
}

impl Tracks {
    /// Then it is CPU that is short, or this site's own line, and one more call would only add to that.
    pub(super) fn is_slow_everywhere(&self) -> bool {
        self.sites.iter().filter(|site| site.is_slow()).count() > self.sites.len() / 2
    }
}

impl Health {
    /// Whether a round that relies on `chosen` should ask `third` as well: because it may well answer before one of
    /// them, or because it is time to find out whether it has recovered.
    pub fn is_worth_asking(&self, third: NodeId, chosen: impl Iterator<Item = NodeId>) -> bool {
        let (mut tracks, now) = self.tracks();
        let (mut slowest, mut is_risky) = (Duration::ZERO, false);
        for node in chosen {
            if let Some(peer) = tracks.peer(node, now) {
                (slowest, is_risky) = (slowest.max(peer.usual()), is_risky || peer.status() > Status::Up);
            }
        }
        let Some(peer) = tracks.peer(third, now) else { return false };
        let (status, is_nearer) = (peer.status(), peer.usual() + SLACK < slowest);
        let may_help = match status {
            Status::Saturated => false,
            Status::Up | Status::Degraded if peer.has_lately_refused() => false,
            // During a move, a quick replica may be left out only because no quorum needs it.
            Status::Up | Status::Degraded if peer.likely() < slowest => false,
            Status::Up => is_risky || is_nearer,
            Status::Degraded => is_nearer,
            // Its queue is why it was late, and heartbeats show when that has gone.
            Status::Suspect if peer.is_saturated() => false,
            Status::Suspect if peer.is_resting() => false,
            Status::Suspect | Status::Unheard | Status::Away => return peer.take_second_chance(),
        };
        may_help && !tracks.is_slow_everywhere() && tracks.budget.spend_in_advance()
    }
}
