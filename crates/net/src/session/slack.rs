//! How long a peer may be silent, beyond its round trip, before the fragments on their way to it count as lost.
//!
//! A peer that is short of CPU answers in fits, and the delays of single packets give no warning of the next one.
//! Sending it whole windows again gives it more to do. So the **slack** is a few times the most that an ack has lately
//! been late. On a line that really drops packets, waiting would only idle it, and the slack is at its least.

use std::time::{Duration, Instant};

use crate::wire::Ack;

const LEAST: Duration = Duration::from_millis(50);
const MOST: Duration = Duration::from_secs(1);
const MARGIN: u32 = 4;
const HALF_LIFE_SECONDS: u64 = 10;
/// About one in a hundred of the packets that an ack spans.
const MANY_MISSING: u32 = 3;

pub struct Slack {
    peak: Duration,
    since: Instant,
}

impl Slack {
    pub fn new(now: Instant) -> Self {
        Self { peak: LEAST, since: now }
    }

    pub fn at(&self, time: Instant) -> Duration {
        let halvings = (time.saturating_duration_since(self.since).as_secs() / HALF_LIFE_SECONDS).min(8);
        (self.peak / (1 << halvings)).max(LEAST)
    }

    pub fn on_ack(&mut self, now: Instant, ack: Ack, lateness: Duration) {
        let needed = (lateness * MARGIN).min(MOST);
        if ack.missing() >= MANY_MISSING {
            *self = Self::new(now);
        } else if needed >= self.at(now) {
            *self = Self { peak: needed, since: now };
        }
    }
}
