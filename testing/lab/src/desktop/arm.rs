//! How long a spinning disk takes over each operation, and which of those that wait it does next.
//!
//! This is arithmetic only: it reads no clock and touches no file.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One turn at 7,200 rpm, in seconds.
const TURN: f64 = 60.0 / 7_200.0;
/// The arm needs this long for the next track, and [`STROKE`] more to cross the platter. It accelerates for half of the
/// way and brakes for the rest, so that part grows with the root of the distance. A random seek takes 7.6 ms.
const SETTLE: f64 = 0.0015;
const STROKE: f64 = 0.0115;
/// A write ends only once it is on the platter, which leaves a flush little to do.
const FLUSH: f64 = 0.0001;
/// The most operations among which a SATA drive chooses.
const QUEUE_DEPTH: usize = 32;
const ZONE_BYTES: u64 = 1 << 20;

/// How a disk spends its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Drive {
    /// Every read, write and flush takes the same time wherever it goes, in order of arrival.
    #[default]
    #[serde(rename = "even")]
    Even,
    /// It moves its arm, waits for the sector to come round, and transfers. It takes what waits in order of place.
    #[serde(rename = "7200rpm")]
    Rotating,
}

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub drive: Drive,
    /// A second, on an even drive.
    pub operations: f64,
    /// A second.
    pub bytes: f64,
    /// The share of a rotating drive's tracks over which its data is spread.
    pub spread: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Read,
    Write,
    Flush,
}

#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub action: Action,
    /// For a flush, that of the last write.
    pub offset: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Arm {
    /// Where the last read or write ended.
    position: u64,
    /// The drive's buffer lets a transfer go on from there with no turn lost, unless a flush has come between.
    is_streaming: bool,
    /// The numbers of those that have ever been written, in order. They are laid evenly over the tracks, since a real
    /// store fills its drive, and a small one would otherwise never seek far.
    zones: Vec<u64>,
}

impl Arm {
    pub fn note_write(&mut self, offset: u64) {
        if let Err(index) = self.zones.binary_search(&(offset / ZONE_BYTES)) {
            self.zones.insert(index, offset / ZONE_BYTES);
        }
    }

    pub fn is_seek(&self, operation: Operation) -> bool {
        operation.action != Action::Flush && operation.offset != self.position
    }

    /// The index of the next of the operations that wait, which are in order of arrival. A rotating drive sweeps upwards
    /// like an elevator, and then starts again from the lowest.
    pub fn choose(&self, drive: Drive, waiting: impl Iterator<Item = Operation>) -> Option<usize> {
        let ahead = |operation: &Operation| match (drive, operation.action) {
            (Drive::Even, _) | (_, Action::Flush) => 0,
            _ => operation.offset.wrapping_sub(self.position),
        };
        waiting.take(QUEUE_DEPTH).enumerate().min_by_key(|(_, operation)| ahead(operation)).map(|(index, _)| index)
    }

    /// Does an operation that begins when the platter has turned for `clock`, and returns how long it takes.
    pub fn work(&mut self, pace: Option<Pace>, clock: Duration, operation: Operation) -> Duration {
        let seconds = pace.map_or(0.0, |pace| {
            let transfer = operation.bytes as f64 / pace.bytes;
            match pace.drive {
                Drive::Even => transfer.max(1.0 / pace.operations),
                Drive::Rotating if operation.action == Action::Flush => FLUSH,
                Drive::Rotating if self.is_streaming && !self.is_seek(operation) => transfer,
                Drive::Rotating => self.positioning(pace, clock, operation.offset) + transfer,
            }
        });
        self.is_streaming = operation.action != Action::Flush;
        if self.is_streaming {
            self.position = operation.offset + operation.bytes;
        }
        Duration::from_secs_f64(seconds)
    }

    fn positioning(&self, pace: Pace, clock: Duration, offset: u64) -> f64 {
        let rank = |offset: u64| self.zones.partition_point(|&zone| zone < offset / ZONE_BYTES);
        let distance = rank(offset).abs_diff(rank(self.position)) as f64 / self.zones.len().max(1) as f64;
        let seek = if distance > 0.0 { SETTLE + STROKE * (distance * pace.spread).sqrt() } else { 0.0 };
        // A sector passes under the head at this time, and again after each turn.
        let passes = offset as f64 / pace.bytes;
        seek + (passes - clock.as_secs_f64() - seek).rem_euclid(TURN)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    const SIZE: u64 = 4 << 30;
    const PAGE: u64 = 4096;
    const ROTATING: Pace = Pace { drive: Drive::Rotating, operations: 150.0, bytes: 120e6, spread: 1.0 };
    const EVEN: Pace = Pace { drive: Drive::Even, ..ROTATING };
    const FLUSHING: Operation = Operation { action: Action::Flush, offset: 0, bytes: 0 };

    /// A drive of which the first `stored` bytes are written.
    struct Bench {
        arm: Arm,
        pace: Pace,
        stored: u64,
        clock: Duration,
        random: SmallRng,
    }

    impl Bench {
        fn new(pace: Pace, stored: u64) -> Self {
            let mut arm = Arm::default();
            (0..stored).step_by(ZONE_BYTES as usize).for_each(|offset| arm.note_write(offset));
            Self { arm, pace, stored, clock: Duration::ZERO, random: SmallRng::seed_from_u64(1) }
        }

        fn anywhere(&mut self, action: Action, bytes: u64) -> Operation {
            Operation { action, offset: self.random.random_range(0..self.stored / PAGE) * PAGE, bytes }
        }

        /// In milliseconds.
        fn work(&mut self, operation: Operation) -> f64 {
            let takes = self.arm.work(Some(self.pace), self.clock, operation);
            self.clock += takes;
            takes.as_secs_f64() * 1e3
        }

        /// The mean time of a scattered read, where each of `readers` asks again just after it has been answered.
        fn scattered(&mut self, readers: usize, bytes: u64) -> f64 {
            let mut waiting: Vec<_> = (1..readers).map(|_| self.anywhere(Action::Read, bytes)).collect();
            mean(|| {
                let next = waiting.remove(self.arm.choose(self.pace.drive, waiting.iter().copied()).unwrap());
                waiting.push(self.anywhere(Action::Read, bytes));
                self.work(next)
            })
        }

        /// A record, a flush, a receipt elsewhere and a flush, after a read has taken the arm away.
        fn commit(&mut self) -> f64 {
            let [read, record, receipt] =
                [Action::Read, Action::Write, Action::Write].map(|it| self.anywhere(it, PAGE));
            self.work(read);
            [record, FLUSHING, receipt, FLUSHING].map(|operation| self.work(operation)).iter().sum()
        }
    }

    fn mean(sample: impl FnMut() -> f64) -> f64 {
        std::iter::repeat_with(sample).take(20_000).sum::<f64>() / 20_000.0
    }

    #[track_caller]
    fn assert_near(found: f64, wanted: f64) {
        assert!((found / wanted - 1.0).abs() < 0.1, "{found} ms instead of {wanted}");
    }

    #[test]
    fn a_scattered_read_takes_12_ms_two_at_a_time_however_small_the_store() {
        assert_near(Bench::new(ROTATING, SIZE).scattered(2, PAGE), 12.0);
        assert_near(Bench::new(ROTATING, SIZE / 20).scattered(2, PAGE), 12.0);
    }

    #[test]
    fn a_deep_queue_brings_it_down_to_7_ms() {
        let [shallow, deep] = [16, 32].map(|readers| Bench::new(ROTATING, SIZE).scattered(readers, PAGE));
        assert_near((shallow + deep) / 2.0, 7.5);
        assert_near(deep, 7.0);
        assert!(deep < shallow);
    }

    #[test]
    fn a_small_partition_brings_it_down_to_6_ms() {
        assert_near(Bench::new(Pace { spread: 0.01, ..ROTATING }, SIZE).scattered(2, PAGE), 6.0);
    }

    #[test]
    fn a_megabyte_takes_20_ms_elsewhere_and_only_its_transfer_where_the_last_one_ended() {
        let mut bench = Bench::new(ROTATING, SIZE);
        assert_near(bench.scattered(2, 1 << 20), 20.0);
        assert_near(bench.work(Operation { action: Action::Read, offset: bench.arm.position, bytes: 1 << 20 }), 8.7);
    }

    #[test]
    fn a_commit_takes_two_positionings() {
        let mut bench = Bench::new(ROTATING, SIZE);
        let takes = mean(|| bench.commit());
        assert!((16.0..=24.0).contains(&takes), "{takes}");
    }

    #[test]
    fn each_flushed_append_waits_for_the_platter_to_come_round() {
        let mut bench = Bench::new(ROTATING, SIZE);
        let append = |bench: &mut Bench| {
            bench.work(Operation { action: Action::Write, offset: bench.arm.position, bytes: PAGE })
                + bench.work(FLUSHING)
        };
        assert_near(mean(|| append(&mut bench)), 8.33);
    }

    #[test]
    fn an_even_drive_gains_nothing_by_place_or_depth() {
        let mut bench = Bench::new(EVEN, SIZE);
        [2, 32].into_iter().for_each(|readers| assert_near(bench.scattered(readers, PAGE), 6.7));
        assert_near(bench.scattered(2, 1 << 20), 8.7);
        assert_near(bench.commit(), 27.0);
        let waiting = [bench.anywhere(Action::Read, PAGE), FLUSHING];
        assert_eq!(bench.arm.choose(Drive::Even, waiting.into_iter()), Some(0));
    }
}
