//! Noticing that this node has been out of touch with the other sites, whether it was stopped, paused or cut off.

use std::time::Duration;

use cobble_model::Site;
use tokio::time::Instant;

use super::{AWAY_AFTER, CUT_OFF_AFTER, Health};

/// A node that has had no answer from another site for this long is out of touch. Heartbeats bring one each second.
pub const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(3);

// So a node knows that it is out of touch before the others stop waiting for it.
const _: () = assert!(OUT_OF_TOUCH_AFTER.as_millis() < AWAY_AFTER.as_millis());

/// The first and the last of a run of answers from other sites, with no long silence between them.
#[derive(Default)]
pub(super) struct Touch(Option<(Instant, Instant)>);

impl Touch {
    fn since(&self, now: Instant) -> Option<Instant> {
        let (first, last) = self.0?;
        (now - last < OUT_OF_TOUCH_AFTER).then_some(first)
    }

    pub(super) fn note_answer(&mut self, now: Instant) {
        self.0 = Some((self.since(now).unwrap_or(now), now));
    }
}

impl Health {
    /// Since when other sites have kept answering. `None` if they do not.
    pub fn in_touch_since(&self) -> Option<Instant> {
        self.0.lock().touch.since(Instant::now())
    }

    /// Whether no node of a site has answered for some seconds, although one was asked.
    pub fn is_silent(&self, site: &Site) -> bool {
        let (mut tracks, now) = self.tracks();
        let index = tracks.site_index(site);
        tracks.sites[index].track.is_silent_for(CUT_OFF_AFTER, now)
    }

    pub fn has_answered_since(&self, site: &Site, time: Instant) -> bool {
        let mut tracks = self.0.lock();
        let index = tracks.site_index(site);
        tracks.sites[index].track.heard >= Some(time)
    }
}
