//! How long packets have lain in the socket. The kernel stamps them by the wall clock, which can be stepped.
//!
//! Invariant: no wait is overstated, whatever the date does. A packet that seems to have come early lowers the base of
//! its path's delay, and both ends then take every later packet to have stood in a queue.

use std::time::{Duration, Instant, SystemTime};

/// In microseconds. A smaller step is under half a tick of a delay.
const LEAST_STEP: i128 = 100;

/// The wall clock, read between two readings of the monotonic one. All are in microseconds.
#[derive(Clone, Copy)]
struct Reading {
    before: i128,
    wall: i128,
    after: i128,
}

pub struct Waits {
    epoch: Instant,
    read_at: i128,
    /// The least and the most by which the wall clock leads the monotonic one. Slewing moves both clocks alike, so only
    /// a step or a suspension changes it.
    lead: Option<(i128, i128)>,
    /// Whether the socket may still hold packets that were stamped before a step.
    has_stale_stamps: bool,
    /// The least by which a packet has lately seemed to be read after it came. It is far from zero only if this process
    /// is shown another wall clock than the kernel's. Without it, no packet counts as having waited.
    least_lag: Option<i128>,
}

fn micros(time: Duration) -> i128 {
    time.as_micros() as i128
}

impl Waits {
    pub fn new() -> Self {
        Self { epoch: Instant::now(), read_at: 0, lead: None, has_stale_stamps: false, least_lag: None }
    }

    /// Follows each read of the socket. `newest` is the stamp of its last packet.
    pub fn note_read(&mut self, newest: Option<Duration>, is_drained: bool) {
        let before = micros(self.epoch.elapsed());
        let wall = micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        self.note(Reading { before, wall, after: micros(self.epoch.elapsed()) }, newest, is_drained);
    }

    fn note(&mut self, reading: Reading, newest: Option<Duration>, is_drained: bool) {
        self.read_at = reading.wall;
        let has_stepped = self.has_stepped(reading);
        if has_stepped || self.has_stale_stamps {
            // The step may have come after this read, so only a later one can drain the last of the old stamps.
            (self.least_lag, self.has_stale_stamps) = (None, has_stepped || !is_drained);
        } else if let Some(lag) = newest.map(|stamp| self.read_at - micros(stamp)) {
            self.least_lag = Some(self.least_lag.map_or(lag, |least| lag.min(least + 1)));
        }
    }

    fn has_stepped(&mut self, Reading { before, wall, after }: Reading) -> bool {
        let seen = (wall - after - LEAST_STEP, wall - before);
        let both = self.lead.map_or(seen, |(least, most)| (least.max(seen.0), most.min(seen.1)));
        let has_stepped = both.0 > both.1;
        self.lead = Some(if has_stepped { seen } else { both });
        has_stepped
    }

    /// For a packet of the last read.
    pub fn of(&self, stamp: Option<Duration>) -> Duration {
        let waited = stamp.zip(self.least_lag).map_or(0, |(stamp, least)| self.read_at - micros(stamp) - least);
        Duration::from_micros(waited.max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i128 = 1000;
    const DATE: i128 = 1_800_000_000_000 * MS;

    fn stamp(time: i128) -> Option<Duration> {
        Some(Duration::from_micros(time as u64))
    }

    /// A packet comes in each millisecond. Every sixth, the socket is drained in two reads.
    fn check(step: i128, stepped_at: i128, kernel_sees_it: bool) {
        let wall = |time, sees_it| DATE + time + if sees_it && time >= stepped_at { step } else { 0 };
        let mut waits = Waits::new();
        for now in (1..20).map(|turn| turn * 6 * MS) {
            for (ages, is_drained) in [([5 * MS, 4 * MS, 3 * MS], false), ([2 * MS, MS, 0], true)] {
                let stamps = ages.map(|age| stamp(wall(now - age, kernel_sees_it)));
                waits.note(Reading { before: now, wall: wall(now, true), after: now }, stamps[2], is_drained);
                for (age, told) in ages.into_iter().zip(stamps.map(|stamp| micros(waits.of(stamp)))) {
                    assert!(told <= age, "a wait of {age} µs is told as {told} at {now}, with a step of {step}");
                    assert!(told >= age - 10 || now < stepped_at + 18 * MS, "waits are not told again by {now}");
                }
            }
        }
    }

    fn check_steps(kernel_sees_it: bool) {
        for size in [MS, 130 * MS, 900 * MS, 2000 * MS, 240_000 * MS] {
            for stepped_at in (30..36).map(|time| time * MS) {
                check(size, stepped_at, kernel_sees_it);
                check(-size, stepped_at, kernel_sees_it);
            }
        }
    }

    #[test]
    fn a_step_of_the_machines_clock_overstates_no_wait() {
        check_steps(true);
    }

    #[test]
    fn a_step_that_only_this_process_is_shown_overstates_no_wait() {
        check_steps(false);
    }

    #[test]
    fn a_long_stop_of_the_process_is_all_a_wait() {
        let mut waits = Waits::new();
        waits.note(Reading { before: 0, wall: DATE, after: 0 }, stamp(DATE), true);
        let later = 12_000 * MS;
        waits.note(Reading { before: later, wall: DATE + later, after: later }, stamp(DATE + MS), true);
        assert!(micros(waits.of(stamp(DATE + MS))) > later - 2 * MS);
    }

    #[test]
    fn losing_the_processor_between_the_clocks_is_no_step() {
        let mut waits = Waits::new();
        waits.note(Reading { before: 0, wall: DATE, after: 0 }, stamp(DATE), true);
        waits.note(Reading { before: MS, wall: DATE + 41 * MS, after: 90 * MS }, stamp(DATE + MS), true);
        assert!(micros(waits.of(stamp(DATE + MS))) > 39 * MS);
    }
}
