//! How long a peer may be silent, beyond its round trip, before the pieces on their way to it count as lost.
//!
//! A peer that is short of CPU answers in fits, and the delays of single packets give no warning of the next one. Sending
//! it whole windows again gives it more to do. So the **slack** grows to cover a silence that turned out to have lost nothing.

use std::time::{Duration, Instant};

use crate::wire::Receipt;

const LEAST: Duration = Duration::from_millis(50);
const MOST: Duration = Duration::from_secs(1);
/// The next silence may be longer than the last by this factor.
const MARGIN: u32 = 2;
const HALF_LIFE: Duration = Duration::from_secs(10);

pub struct Slack {
    allowed: Duration,
    /// Until when its decay has been allowed for.
    at: Instant,
    given_up: Option<GivenUp>,
}

/// The first piece that the latest silence made count as lost.
#[derive(Clone, Copy)]
pub struct GivenUp {
    pub counter: u32,
    /// When its receipt should have come.
    pub due: Instant,
    /// The counter of the first packet that left after it was given up.
    pub followed_by: u32,
}

impl Slack {
    pub fn new(now: Instant) -> Self {
        Self { allowed: LEAST, at: now, given_up: None }
    }

    pub fn allowed(&self) -> Duration {
        self.allowed
    }

    pub fn note_given_up(&mut self, piece: GivenUp) {
        self.given_up.get_or_insert(piece);
    }

    pub fn on_receipt(&mut self, now: Instant, receipt: Receipt) {
        let kept = 0.5_f64.powf((now - self.at).div_duration_f64(HALF_LIFE));
        // If the peer has seen a later packet, its first receipt may simply have been lost.
        let was_late = |piece: &GivenUp| receipt.covers(piece.counter) && receipt.newest < piece.followed_by;
        let needed = self.given_up.take().filter(was_late).map_or(Duration::ZERO, |piece| (now - piece.due) * MARGIN);
        (self.allowed, self.at) = (self.allowed.mul_f64(kept).max(needed).clamp(LEAST, MOST), now);
    }
}
