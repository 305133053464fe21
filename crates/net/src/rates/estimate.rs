//! Measuring a rate from the fragments of a transfer, and remembering it. Rates are in bytes a second.

use std::time::{Duration, Instant};

use crate::wire::Rate;

/// A sample spans this long at least, so that timers and bursts hardly count, and this many fragments.
const LEAST_SPAN: Duration = Duration::from_millis(15);
const LEAST_FRAGMENTS: u32 = 24;
/// Fragments that left further apart than this belong to different transfers.
const PAUSE: Duration = Duration::from_millis(40);

/// Less delay than this is no queue.
pub const CALM: Duration = Duration::from_millis(8);
/// A line that has shown no limit is offered this many times what it has carried, as a window grows in a round.
const PROBE: f64 = 1.5;
/// One that has is offered this share of it.
const CAUTION: f64 = 0.92;
/// A queue at this share of the known rate, or more, shows the limit. At less, the line has changed or another is full.
const NEAR: f64 = 0.7;
/// How long a limit is believed once it has been met twice, and before that. A queue may be on another site's line.
const LIMIT_LIFE: Duration = Duration::from_secs(600);
const SURPRISE_LIFE: Duration = Duration::from_secs(20);
/// Rates within this factor are the same for all purposes.
const SAME: f64 = 1.25;

/// One fragment's passage.
#[derive(Clone, Copy)]
pub struct Mark {
    pub sent: Instant,
    pub arrived: Instant,
    pub queue: Duration,
    /// All the bytes that this site's line had been given until then, in that direction.
    pub on_line: u64,
}

#[derive(Clone, Copy)]
pub struct Sample {
    /// Of the one transfer, and of all that this site's line carried meanwhile.
    pub path: f64,
    pub line: f64,
    /// Whether a queue formed or stood. A sample in which one only drained is not taken.
    pub is_queued: bool,
}

/// Turns one session's fragments in one direction into samples.
#[derive(Default)]
pub struct Sampler(Option<Run>);

struct Run {
    first: Mark,
    last_sent: Instant,
    fragments: u32,
    /// The longest time in which nothing arrived, and the last arrival.
    stall: (Duration, Instant),
}

impl Sampler {
    /// Takes some fragments, and the mark of the last.
    pub fn add(&mut self, mark: Mark, fragments: u32) -> Option<Sample> {
        let fresh = Run { first: mark, last_sent: mark.sent, fragments: 0, stall: (Duration::ZERO, mark.arrived) };
        let Some(run) = self.0.as_mut().filter(|run| mark.sent - run.last_sent < PAUSE) else {
            self.0 = Some(fresh);
            return None;
        };
        (run.last_sent, run.fragments) = (mark.sent, run.fragments + fragments);
        run.stall = (run.stall.0.max(mark.arrived - run.stall.1), mark.arrived);
        // Packets that were held up arrive in a bunch, faster than any line carried them.
        let span = (mark.sent - run.first.sent).max(mark.arrived - run.first.arrived);
        if span < LEAST_SPAN || run.fragments < LEAST_FRAGMENTS {
            return None;
        }
        let Run { first, fragments, stall: (stall, _), .. } = std::mem::replace(run, fresh);
        let is_queued = mark.queue > CALM;
        // A full line delivers steadily. A queue that comes of a stall, or drains, says nothing of its rate.
        let is_telling = !is_queued || (mark.queue + CALM / 4 >= first.queue && stall < LEAST_SPAN.max(span / 3));
        is_telling.then(|| Sample {
            path: f64::from(fragments) * super::PACKET as f64 / span.as_secs_f64(),
            line: mark.on_line.saturating_sub(first.on_line) as f64 / span.as_secs_f64(),
            is_queued,
        })
    }
}

/// What one direction of a line, or the path to one site, carries.
#[derive(Clone, Copy, Default)]
pub struct Estimate {
    /// Zero until it is known.
    rate: f64,
    /// Until when it is taken to carry no more.
    limited_until: Option<Instant>,
}

impl Estimate {
    /// What may be put on it from the first moment of a transfer.
    pub fn offer(self, now: Instant) -> f64 {
        self.rate * if self.is_limit(now) { CAUTION } else { PROBE }
    }

    pub fn is_limit(self, now: Instant) -> bool {
        self.limited_until.is_some_and(|until| now < until)
    }

    /// Whether a queue at this rate is no surprise.
    pub fn explains(self, rate: f64) -> bool {
        rate >= NEAR * self.rate
    }

    /// A queue at far less than the known rate counts only if `is_to_blame`.
    pub fn learn(&mut self, now: Instant, rate: f64, is_queued: bool, is_to_blame: bool) {
        if !is_queued {
            self.limited_until.take_if(|_| rate > self.rate * SAME);
            self.rate = self.rate.max(rate);
        } else if self.explains(rate) {
            *self = match self.limited_until {
                Some(until) if now < until => Self { rate: (self.rate * 3.0 + rate) / 4.0, ..*self },
                Some(_) => Self { rate, limited_until: Some(now + LIMIT_LIFE) },
                None => Self::surprise(now, rate),
            };
        } else if is_to_blame {
            *self = Self::surprise(now, rate.max(self.rate / 2.0));
        }
    }

    pub fn capped(self, now: Instant, cap: Option<f64>) -> Self {
        cap.filter(|&cap| cap < self.offer(now)).map_or(self, |cap| Self::surprise(now, cap))
    }

    pub fn surprise(now: Instant, rate: f64) -> Self {
        Self { rate, limited_until: Some(now + SURPRISE_LIFE) }
    }

    pub fn to_wire(self, now: Instant) -> Rate {
        Rate { kilobytes: (self.rate / 1e3) as u32, is_limit: self.is_limit(now) }
    }

    pub fn from_wire(now: Instant, rate: Rate) -> Self {
        Self { rate: f64::from(rate.kilobytes) * 1e3, limited_until: rate.is_limit.then(|| now + LIMIT_LIFE) }
    }

    pub fn differs_from(self, other: Self, now: Instant) -> bool {
        let (one, other) = (self.offer(now), other.offer(now));
        one > other * SAME || other > one * SAME
    }
}
