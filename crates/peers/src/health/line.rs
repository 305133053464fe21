//! Where calls are held up: on the way to one site, or on the way to all.

use cobble_model::NodeId;
use tokio::time::Instant;

use super::{Health, OWN_SITE, RttEstimate, SECOND_CHANCE, SLACK, SiteHealth, Tracks};

impl Tracks {
    /// Then it is CPU that is short, or this site's own line, and one more call would only add to that.
    pub(super) fn is_slow_everywhere(&self) -> bool {
        let is_slow = |site: &&SiteHealth| site.track.rtt.is_some_and(|rtt| rtt.likely() > rtt.least + SLACK);
        self.sites.iter().filter(is_slow).count() > self.sites.len() / 2
    }

    /// Whether this site's own line works but is full, which would explain any one site's silence.
    pub(super) fn is_saturated(&self, now: Instant) -> bool {
        let answers = |site: &SiteHealth| site.track.heard.is_some_and(|heard| now - heard < SECOND_CHANCE);
        self.is_line_full && self.sites[OWN_SITE + 1..].iter().any(answers)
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
            tracks
                .peer(node, now)
                .filter(|peer| peer.is_remote)
                .and_then(|peer| peer.site.track.rtt)
                .map(RttEstimate::queue)
        };
        queue(other).is_some_and(|longer| longer > SLACK && queue(node).is_some_and(|shorter| shorter < longer / 2))
            && !tracks.is_slow_everywhere()
    }
}
