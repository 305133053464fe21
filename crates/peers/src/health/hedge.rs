//! When to ask a third replica from the start.
//!
//! A link that answers but is queued or often late is **degraded**: it is relied on only with a **hedge**, a call to
//! the third replica at the same time. A replica that is avoided gets a second chance now and then.

use std::time::Duration;

use cobble_model::NodeId;
use tokio::time::Instant;

use super::{Health, PeerTrack, RttEstimate, SECOND_CHANCE, SLACK, SiteHealth, Track};

/// A site is degraded while two of about its last sixteen calls were late.
const LATENESS_CALLS: f32 = 16.0;
const DEGRADED: f32 = 1.25 / LATENESS_CALLS;
/// One round in four may be hedged from its start, which covers all that one troubled site in twelve takes part in. The
/// bound keeps a cluster that is late because it is overloaded from making that much worse.
const ROUNDS_PER_HEDGE: u32 = 4;
pub(super) const MAX_HEDGE_CREDIT: u32 = 32 * ROUNDS_PER_HEDGE;

impl SiteHealth {
    pub(super) fn note_late_call(&mut self) {
        self.lateness += (1.0 - self.lateness) / LATENESS_CALLS;
    }

    pub(super) fn note_answered_call(&mut self) {
        self.lateness -= self.lateness / LATENESS_CALLS;
    }
}

impl PeerTrack<'_> {
    /// Whether it answers, but may well be late with the next call.
    fn is_degraded(&self) -> bool {
        self.is_remote && (self.site.lateness > DEGRADED || self.rtt().is_queued())
    }

    /// Whether it is a suspect only for a late answer or two, which a lost packet would explain.
    fn is_barely_suspect(&self) -> bool {
        let is_silent = |track: &Track| track.is_silent_for(SECOND_CHANCE, self.now);
        !is_silent(self.node) && !is_silent(&self.site.track) && !self.is_reported_away()
    }

    /// Whether to ask this avoided node now, to see if it has recovered. Never in a site that is away, which heartbeats
    /// check.
    fn take_second_chance(self) -> bool {
        if self.site.track.is_away(self.now) {
            return false;
        }
        let is_own_fault = !self.site.track.suspect && !self.site.track.rtt.is_some_and(RttEstimate::is_queued);
        (if is_own_fault { self.node } else { &mut self.site.track }).take_second_chance(self.now)
    }
}

impl Health {
    /// Whether the way to a node in another site is queued, or often late.
    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.with(node, |peer| peer.is_degraded()).unwrap_or(false)
    }

    /// Whether a round that relies on `chosen` should ask `third` as well: because it may well answer before one of
    /// them, or because it is time to find out whether it has recovered.
    pub fn is_worth_asking(&self, third: NodeId, chosen: impl Iterator<Item = NodeId>) -> bool {
        let (mut tracks, now) = (self.0.lock(), Instant::now());
        let (mut slowest, mut is_risky) = (Duration::ZERO, false);
        for node in chosen {
            if let Some(peer) = tracks.peer(node, now) {
                (slowest, is_risky) = (slowest.max(peer.rtt().smooth), is_risky || peer.is_degraded());
            }
        }
        let credit = MAX_HEDGE_CREDIT.min(tracks.hedge_credit + 1);
        tracks.hedge_credit = credit;
        let Some(peer) = tracks.peer(third, now) else { return false };
        let (rtt, is_suspect) = (peer.rtt(), peer.is_suspect());
        // During a move, a quick replica may be left out only because no quorum needs it.
        if !is_suspect && rtt.likely() < slowest {
            return false;
        }
        let may_help = match is_suspect {
            true => peer.is_barely_suspect() && rtt.smooth + SLACK < slowest,
            false => (is_risky && !peer.is_degraded()) || rtt.smooth + SLACK < slowest,
        };
        if may_help && credit >= ROUNDS_PER_HEDGE && !tracks.is_slow_everywhere() {
            tracks.hedge_credit -= ROUNDS_PER_HEDGE;
            return true;
        }
        (is_suspect || rtt.least + SLACK < slowest)
            && tracks.peer(third, now).is_some_and(PeerTrack::take_second_chance)
    }
}
