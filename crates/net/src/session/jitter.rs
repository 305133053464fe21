//! Telling jitter from a queue.
//!
//! A radio link or a starved machine holds packets for random times, and those behind wait with them. That looks like
//! a queue, but sending less does not shorten it. A real queue changes gradually: even on a line that is offered twice
//! its rate, it grows by no more than the time that passes. So a **jump** in delay beyond the time between two packets
//! is jitter. Delay of up to three times the usual large jump is then taken for no queue, in either direction.

use std::time::{Duration, Instant};

/// Bursts on a thin line make jumps too: the longest short message takes about this long at 20 Mbit/s.
const BURST: Duration = Duration::from_millis(8);
/// With [`RISE`], this keeps one long stall from counting for much.
const LONGEST_JUMP: Duration = Duration::from_millis(150);
/// The estimate goes this share of the way to each jump that is above it.
const RISE: f64 = 0.25;
const HALF_LIFE: Duration = Duration::from_secs(8);
const DECAY_EVERY: Duration = Duration::from_millis(250);
const MARGIN: u32 = 3;

pub struct Jitter {
    peak: Duration,
    decayed: Instant,
}

impl Jitter {
    pub fn new(now: Instant) -> Self {
        Self { peak: Duration::ZERO, decayed: now }
    }

    pub fn note(&mut self, now: Instant, jump: Duration) {
        if now - self.decayed >= DECAY_EVERY {
            self.peak = self.peak.mul_f64(0.5_f64.powf((now - self.decayed).div_duration_f64(HALF_LIFE)));
            self.decayed = now;
        }
        if jump > self.peak {
            self.peak += (jump.min(LONGEST_JUMP) - self.peak).mul_f64(RISE);
        }
    }

    /// The delay that jitter may explain.
    pub fn allowance(&self) -> Duration {
        self.peak.saturating_sub(BURST) * MARGIN
    }
}
