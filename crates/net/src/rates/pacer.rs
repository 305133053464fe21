//! Spacing out the fragments of long messages, so that all of a node's sessions together keep to its [`Pacing`].
//!
//! A flow books a time for its next fragment, and books again only once that has left. So flows take turns.

use std::time::{Duration, Instant};

use cobble_host::{Class, net::Pacing};

use super::{BURST, PACKET};

/// In bytes a second. No rate holds a fragment for longer than a third of a second.
const SLOWEST: f64 = 3.0 * PACKET as f64;

#[derive(Default)]
pub struct Pacer {
    pub pacing: Option<Pacing>,
    /// Until when each rate is booked.
    long: Option<Instant>,
    repair: Option<Instant>,
}

impl Pacer {
    /// When the next fragment of this class may leave.
    pub fn book(&mut self, now: Instant, class: Class) -> Instant {
        match (self.pacing, class) {
            (Some(pacing), Class::Bulk) => book(&mut self.long, now, pacing.long),
            (Some(pacing), Class::Repair) => book(&mut self.repair, now, pacing.repair),
            _ => now,
        }
    }

    /// Repair takes its part of the common rate only as it leaves, so members' blocks never wait behind its bookings.
    pub fn on_sent(&mut self, now: Instant, class: Class) {
        if let Some(pacing) = self.pacing.filter(|_| class == Class::Repair) {
            book(&mut self.long, now, pacing.long.max(pacing.repair));
        }
    }
}

fn book(until: &mut Option<Instant>, now: Instant, rate: f64) -> Instant {
    let at = (*until).max(now.checked_sub(BURST)).unwrap_or(now);
    *until = Some(at + time_of_a_packet(rate));
    at
}

pub(super) fn time_of_a_packet(rate: f64) -> Duration {
    Duration::from_secs_f64(PACKET as f64 / rate.max(SLOWEST))
}
