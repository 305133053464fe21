//! How long packets take, measured on every packet with four bytes.
//!
//! Each packet carries the time by its sender's clock. The receiver subtracts that from its own, and echoes the
//! difference on its next packet. A difference is the one-way delay plus the offset between the clocks. So the two
//! directions' differences add up to the round trip, free of any time spent serving, and one direction's difference
//! less its minimum, the **base**, is the time spent in queues on the way there, whatever is queued on the way back.
//! A packet is timed when it reaches the machine, so a node that is short of CPU is not taken for a full line, and
//! what [`Jitter`] explains does not count either.
//!
//! A base that is too low makes an idle line pass for a full one, so two rules raise it. The clocks cancel in a round
//! trip, so neither direction's queue is longer than the round trip less its least. And a steady delay that adds no
//! [loss](Losses) belongs to the route.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::{jitter::Jitter, losses::Losses};

/// Sixteen bits of these tell apart delays of up to eight seconds.
const TICK: Duration = Duration::from_micros(250);

/// An older difference is not echoed, since the clocks drift.
const ECHO_LIFE: Duration = Duration::from_secs(1);

/// Assumed until the first sample: the longest link that we expect.
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(300);

/// The base rises by a tick in this time, since the clocks may drift apart by 200 parts in a million. It must not
/// simply be forgotten: a transfer that began behind a queue that never empties would take it for part of the path.
const DRIFT_PER_TICK: Duration = Duration::from_millis(1250);

const BASE_PERIOD: Duration = Duration::from_secs(1);

/// When this many periods in a row have the same minimum, within [`STEADY_TICKS`], that is the path's own delay. A
/// route that has become longer is thus not mistaken for a queue for minutes. A queue that is full is as steady, but
/// loses more packets than the line did before.
const STEADY_PERIODS: usize = 4;
const STEADY_TICKS: i64 = 8;

/// A queue of up to 10 ms slows down no class.
const HARMLESS_TICKS: i64 = 40;

/// Jitter delays single packets, and a queue delays them all: the least of this many samples counts.
const QUEUE_SAMPLES: usize = 4;

/// The head of every sealed packet. An echo of zero is none.
pub type Stamps = [u8; 4];

pub struct Delay {
    epoch: Instant,
    /// The least difference since the last echo, and when it was last added to.
    echo: Option<(u16, Instant)>,
    echoed: bool,
    smooth: Option<Duration>,
    variation: Duration,
    /// The round trip when nothing is queued, in ticks.
    least: Option<i64>,
    outward: OneWay,
    inward: OneWay,
    jitter: Jitter,
    /// The sender's time on the last packet, its difference, and when it came.
    last: Option<(u16, u16, Instant)>,
}

/// What one packet shows.
pub struct Sample {
    /// The time that it spent in queues.
    pub inward: Duration,
    /// The same for the packet that it echoes, and the round trip of the two.
    pub outward: Option<Duration>,
    pub round_trip: Option<Duration>,
}

/// The differences of one direction.
struct OneWay {
    /// The first, to which the others are relative so that they do not wrap.
    origin: Option<u16>,
    /// Of the latest periods.
    minima: VecDeque<(Instant, i64)>,
    /// The difference when nothing is queued, and until when drift has been allowed for.
    base: i64,
    base_at: Instant,
    latest: VecDeque<i64>,
    losses: Losses,
}

impl Delay {
    pub fn new(now: Instant) -> Self {
        Self {
            epoch: now,
            echo: None,
            echoed: false,
            smooth: None,
            variation: Duration::ZERO,
            least: None,
            outward: OneWay::new(now),
            inward: OneWay::new(now),
            jitter: Jitter::new(now),
            last: None,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.smooth.unwrap_or(FIRST_ROUND_TRIP)
    }

    /// A round trip that takes longer than this has probably lost its packet.
    pub fn overdue(&self) -> Duration {
        self.round_trip() + 4 * self.variation
    }

    /// The time that packets now spend in queues on their way to the peer.
    pub fn queue(&self) -> Duration {
        self.outward.queue().saturating_sub(self.jitter.allowance())
    }

    pub fn inward_queue(&self) -> Duration {
        self.inward.queue().saturating_sub(self.jitter.allowance())
    }

    pub fn stamp(&mut self, now: Instant) -> Stamps {
        self.echoed = true;
        self.outward.losses.count(1, 0);
        let echo = self.echo.filter(|(_, at)| now - *at < ECHO_LIFE).map_or(0, |(difference, _)| difference.max(1));
        (u32::from(self.ticks(now)) << 16 | u32::from(echo)).to_be_bytes()
    }

    /// Takes the number of packets that went missing on their way here, and on their way to the peer.
    pub fn note_lost(&mut self, inward: u8, outward: u8) {
        self.inward.losses.count(inward.into(), inward.into());
        self.outward.losses.count(0, outward.into());
    }

    /// Takes a packet that has `waited` in the socket.
    pub fn observe(
        &mut self,
        now: Instant,
        waited: Duration,
        [time @ .., echo_high, echo_low]: Stamps,
        is_losing: bool,
    ) -> Sample {
        let arrived = self.ticks(now).wrapping_sub((waited.as_micros() / TICK.as_micros()) as u16);
        let difference = arrived.wrapping_sub(u16::from_be_bytes(time));
        let least = match self.echo {
            Some((least, at)) if !self.echoed && now - at < ECHO_LIFE && between(least, difference) > 0 => least,
            _ => difference,
        };
        (self.echo, self.echoed) = (Some((least, now)), false);
        self.note_jitter(now, u16::from_be_bytes(time), difference);

        let echo = Some(u16::from_be_bytes([echo_high, echo_low])).filter(|&echo| echo != 0);
        self.inward.losses.count(1, 0);
        let inward = self.inward.sample(now, difference, is_losing);
        let outward = echo.map(|echo| self.outward.sample(now, echo, is_losing));
        // Rounding can take a tick or two off. If it is further below zero, one half is wrong or from before a clock's jump.
        let ticks = echo.map(|echo| i64::from(difference.wrapping_add(echo) as i16)).filter(|&it| it > -STEADY_TICKS);
        if let Some((round_trip, outward)) = ticks.zip(outward) {
            self.fit_the_bases(round_trip, inward, outward);
        }
        let round_trip = ticks.map(|ticks| TICK * ticks.max(1) as u32);
        round_trip.inspect(|&sample| self.sample_round_trip(sample));
        let jitter = self.jitter.allowance();
        Sample {
            inward: self.inward.above_base(inward).saturating_sub(jitter),
            outward: outward.map(|sample| self.outward.above_base(sample).saturating_sub(jitter)),
            round_trip,
        }
    }

    /// A clock that is slewed or has stood still lowers one base at once, and leaves the other too low by as much.
    fn fit_the_bases(&mut self, round_trip: i64, inward: i64, outward: i64) {
        let by_the_bases = round_trip - (inward - self.inward.base) - (outward - self.outward.base);
        let least = self.least.unwrap_or(round_trip).max(by_the_bases).min(round_trip);
        self.least = Some(least);
        self.inward.base = self.inward.base.max(inward - (round_trip - least));
        self.outward.base = self.outward.base.max(outward - (round_trip - least));
    }

    fn note_jitter(&mut self, now: Instant, sent: u16, difference: u16) {
        let last = self.last.replace((sent, difference, now)).filter(|(.., at)| now - *at < ECHO_LIFE);
        let jump = |(was_sent, was, _)| between(was, difference).abs() - between(was_sent, sent).abs();
        self.jitter.note(now, TICK * last.map_or(0, jump).max(0) as u32);
    }

    pub fn sample_round_trip(&mut self, sample: Duration) {
        let smooth = self.smooth.unwrap_or(sample);
        self.variation = (self.variation * 7 + smooth.abs_diff(sample)) / 8;
        self.smooth = Some((smooth * 7 + sample) / 8);
    }

    fn ticks(&self, now: Instant) -> u16 {
        ((now - self.epoch).as_micros() as u64 / TICK.as_micros() as u64) as u16
    }
}

impl OneWay {
    fn new(now: Instant) -> Self {
        Self {
            origin: None,
            minima: VecDeque::new(),
            base: 0,
            base_at: now,
            latest: VecDeque::new(),
            losses: Losses::default(),
        }
    }

    fn above_base(&self, sample: i64) -> Duration {
        TICK * (sample - self.base).max(0) as u32
    }

    fn queue(&self) -> Duration {
        self.latest.iter().min().map_or(Duration::ZERO, |&least| self.above_base(least))
    }

    /// Returns the difference on the scale of the base.
    fn sample(&mut self, now: Instant, difference: u16, is_losing: bool) -> i64 {
        // Following the base keeps the samples near zero however far the clocks drift apart.
        let origin = self.origin.get_or_insert(difference).wrapping_add(self.base as u16);
        let sample = self.base + between(origin, difference);
        match self.minima.back_mut() {
            Some((since, least)) if now - *since < BASE_PERIOD => *least = sample.min(*least),
            _ => {
                self.let_the_base_rise(now, is_losing);
                // Without a pause they stay, or once in each period a single packet would pass for the queue.
                if self.minima.back().is_some_and(|(since, _)| now - *since > 2 * BASE_PERIOD) {
                    self.latest.clear();
                }
                self.minima.push_back((now, sample));
            }
        }
        self.base = sample.min(self.base);
        self.latest.truncate(QUEUE_SAMPLES - 1);
        self.latest.push_front(sample);
        sample
    }

    fn let_the_base_rise(&mut self, now: Instant, is_losing: bool) {
        let drift = (now - self.base_at).div_duration_f64(DRIFT_PER_TICK) as u32;
        (self.base, self.base_at) = (self.base + i64::from(drift), self.base_at + DRIFT_PER_TICK * drift);
        self.losses.end_period(self.minima.back().is_some_and(|(_, least)| least - self.base > HARMLESS_TICKS));
        if self.minima.len() == STEADY_PERIODS {
            let minima = || self.minima.iter().map(|(_, least)| *least);
            let lowest = minima().min().unwrap_or(self.base);
            if (!is_losing || self.losses.are_as_before()) && minima().all(|least| least - lowest <= STEADY_TICKS) {
                self.base = lowest;
            }
            self.minima.pop_front();
        }
    }
}

fn between(from: u16, to: u16) -> i64 {
    (to.wrapping_sub(from) as i16).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_packet_is_no_queue_whenever_it_comes() {
        let start = Instant::now();
        for slow in 10..40 {
            let mut way = OneWay::new(start);
            for number in 0..=slow {
                way.sample(start + BASE_PERIOD / 10 * number, if number == slow { 300 } else { 100 }, false);
            }
            assert_eq!(way.queue(), Duration::ZERO, "packet {slow}");
        }
    }

    /// Two ends that send each other 50 packets a second, and both know that some line loses packets.
    struct Pair {
        now: Instant,
        ends: [Delay; 2],
        /// How far each end's clock is behind.
        lag: [Duration; 2],
        /// From each end, the delay and how many packets in a hundred are lost.
        ways: [(Duration, u32); 2],
        on_the_way: Vec<(Instant, usize, Option<Stamps>)>,
        sent: u32,
    }

    const MS: Duration = Duration::from_millis(1);

    impl Pair {
        fn new() -> Self {
            let now = Instant::now();
            let (ends, ways) = ([Delay::new(now), Delay::new(now)], [(30 * MS, 1); 2]);
            let mut pair = Self { now, ends, lag: Default::default(), ways, on_the_way: Vec::new(), sent: 0 };
            pair.run(20_000);
            pair
        }

        fn run(&mut self, millis: u32) {
            for _ in 0..millis {
                self.now += MS;
                self.sent += 1;
                for from in (0..2).filter(|_| self.sent.is_multiple_of(20)) {
                    let (stamps, (delay, loss)) = (self.ends[from].stamp(self.now - self.lag[from]), self.ways[from]);
                    let arrives = self.sent / 20 * loss % 100 >= loss;
                    self.on_the_way.push((self.now + delay, 1 - from, arrives.then_some(stamps)));
                }
                for (_, to, packet) in self.on_the_way.extract_if(.., |(at, ..)| *at <= self.now) {
                    if let Some(stamps) = packet {
                        self.ends[to].observe(self.now - self.lag[to], Duration::ZERO, stamps, true);
                    } else {
                        self.ends[to].note_lost(1, 0);
                        self.ends[1 - to].note_lost(0, 1);
                    }
                }
            }
        }

        fn longest_queue(&self) -> Duration {
            self.ends.iter().map(|end| end.queue().max(end.inward_queue())).max().unwrap()
        }
    }

    #[test]
    fn a_clock_that_is_slewed_makes_no_queue() {
        let mut pair = Pair::new();
        for _ in 0..1000 {
            pair.lag[0] += MS;
            pair.run(12);
            assert!(pair.longest_queue() < 12 * MS, "{:?} at a lag of {:?}", pair.longest_queue(), pair.lag[0]);
        }
    }

    #[test]
    fn a_packet_that_seems_to_have_come_early_makes_no_queue() {
        for early in [100 * MS, 1000 * MS, 4400 * MS, 8000 * MS] {
            let mut pair = Pair::new();
            let stamps = pair.ends[0].stamp(pair.now);
            pair.ends[1].observe(pair.now + 30 * MS, early, stamps, true);
            pair.run(300);
            assert!(pair.longest_queue() < 2 * MS, "{:?} after {early:?}", pair.longest_queue());
        }
    }

    #[test]
    fn a_steady_delay_is_a_queue_for_as_long_as_it_adds_loss() {
        for (loss, is_a_queue) in [(1, false), (2, false), (5, true), (20, true)] {
            let mut pair = Pair::new();
            pair.ways[0] = (230 * MS, loss);
            pair.run(if is_a_queue { 60_000 } else { 8000 });
            let queues = [pair.ends[0].queue(), pair.ends[1].inward_queue()];
            assert!(
                queues.iter().all(|&it| if is_a_queue { it > 180 * MS } else { it < 2 * MS }),
                "{queues:?} at {loss}%"
            );
        }
    }

    #[test]
    fn a_slewed_clock_hides_no_queue() {
        let mut pair = Pair::new();
        pair.ways[0] = (230 * MS, 10);
        for _ in 0..1000 {
            pair.lag[0] += MS;
            pair.run(12);
        }
        // The sudden rise still counts as some jitter.
        let queues = [pair.ends[0].queue(), pair.ends[1].inward_queue()];
        assert!(queues.iter().all(|&it| it.abs_diff(200 * MS) < 30 * MS), "{queues:?}");
    }

    #[test]
    fn echoes_that_run_away_overflow_nothing() {
        let now = Instant::now();
        let (mut delay, mut echo) = (Delay::new(now), 1u16);
        for _ in 0..200_000 {
            echo = echo.wrapping_sub(32_000);
            delay.observe(now, Duration::ZERO, u32::from(echo).to_be_bytes(), false);
        }
        assert_eq!(delay.queue(), Duration::ZERO);
    }
}
