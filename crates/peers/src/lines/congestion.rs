//! The congestion level on one direction of a line: it rises fast while the line's queue is long, and falls slowly. On a
//! line with a budget, it follows the load instead.
//!
//! The lower levels only route bodies around the line, which is free, so a short queue is enough to raise them. Each of
//! the upper levels leaves a tenth of the third copies to repair. The nodes of a site see the same queue, and so agree.

use std::time::Duration;

use cobble_host::net::Congestion;

use super::{
    budget::Budget,
    gauge::{LONG_QUEUE, Reading},
};

/// The highest level at which every third copy is sent.
const STEERING: f64 = Congestion::BUSY as f64;
/// The level at which none is. Above it, writes go further to spare the line their first two copies.
const SHEDDING: f64 = 11.0;
const MOST: f64 = Congestion::MOST as f64;
/// More than jitter. A thin line has it when it is about two thirds full.
const SHORT_QUEUE: Duration = Duration::from_millis(4);

/// In levels a second. Third copies are about a quarter of a line's load, so they come back at a fiftieth of it a
/// second.
const FAST_RISE: f64 = 10.0;
const SLOW_RISE: f64 = 2.0;
const FALL: f64 = 0.8;
const SLOW_FALL: f64 = 0.3;
/// By this factor, since members wait for those.
const DETOURS_END_SOONER: f64 = 3.0;
/// Under a budget, in levels a second for a whole line of excess. A level is a twentieth of a line's load or more, and shows
/// after half a second, so with much more the load would swing.
const GAIN: f64 = 10.0;
const GAIN_BEHIND_A_QUEUE: f64 = 50.0;
/// Members go out of their way only for a line that their own calls and blocks fill beyond this.
const TOO_FULL: f64 = 0.85;

#[derive(Clone, Copy, Default)]
pub(super) struct Level(f64);

impl Level {
    pub(super) fn follow(&mut self, queue: Duration, elapsed: Duration) {
        let by = |rate: f64| self.0 + rate * elapsed.as_secs_f64();
        self.0 = match queue {
            _ if queue > LONG_QUEUE => by(FAST_RISE * queue.div_duration_f64(LONG_QUEUE).min(2.0)).min(MOST),
            _ if self.0 > STEERING => {
                let fall = if queue > SHORT_QUEUE { SLOW_FALL } else { FALL };
                by(-fall * if self.0 > SHEDDING { DETOURS_END_SOONER } else { 1.0 })
            }
            _ if queue > SHORT_QUEUE => by(SLOW_RISE).min(STEERING),
            _ => by(-SLOW_FALL).max(0.0),
        };
    }

    /// Where the line has a budget, the load decides what gives way. A queue may be of repair's making, or one burst's.
    pub(super) fn follow_budget(&mut self, budget: Budget, reading: Reading, elapsed: Duration) {
        let gain = if reading.is_long() { GAIN_BEHIND_A_QUEUE } else { GAIN };
        let fastest_fall = if self.0 > SHEDDING { FALL * DETOURS_END_SOONER } else { FALL / 2.0 };
        let by = |excess: f64| self.0 + (gain * excess).max(-fastest_fall) * elapsed.as_secs_f64();
        self.0 = match budget.excess {
            _ if self.0 > SHEDDING => by(budget.members - TOO_FULL).min(MOST),
            excess if budget.members > TOO_FULL => by(excess).clamp(STEERING, MOST),
            excess if excess > 0.0 => by(excess).clamp(STEERING, SHEDDING),
            excess if self.0 > STEERING => by(excess).max(STEERING),
            _ => return self.follow(reading.queue.min(LONG_QUEUE), elapsed),
        };
    }

    /// Each node sums up its own errors, so a site's levels would drift apart.
    pub(super) fn approach(&mut self, hundredths: f64) {
        self.0 += ((hundredths / 100.0).min(MOST) - self.0) / 8.0;
    }

    pub(super) fn hundredths(self) -> u16 {
        (self.0 * 100.0).round() as u16
    }

    /// Whether third copies are being turned away.
    pub(super) fn is_shedding(self) -> bool {
        self.announced() > Congestion::BUSY
    }

    pub(super) fn announced(self) -> u8 {
        self.0.round() as u8
    }
}

/// The share of third copies that a line at this level takes.
pub(super) fn room(level: u8) -> f64 {
    ((SHEDDING - f64::from(level)) / (SHEDDING - STEERING)).clamp(0.0, 1.0)
}

/// How far writers go out of their way for a downlink at this level, from 0 to 1.
pub(super) fn detour(level: u8) -> f64 {
    ((f64::from(level) - SHEDDING) / (MOST - SHEDDING)).clamp(0.0, 1.0)
}

#[test]
fn only_a_long_queue_turns_third_copies_away_and_they_come_back_when_it_has_gone() {
    let mut level = Level::default();
    let mut after = |seconds, millis| {
        (0..seconds * 10).for_each(|_| level.follow(Duration::from_millis(millis), Duration::from_millis(100)));
        (level.announced(), room(level.announced()))
    };
    assert_eq!(after(60, 2), (0, 1.0));
    assert_eq!(after(60, 25), (5, 1.0));
    assert_eq!(after(1, 100), (15, 0.0));
    assert_eq!(after(13, 0).1, 1.0);
    assert_eq!(after(20, 0), (0, 1.0));
}
