//! What one direction of this site's line carries.
//!
//! A queue is a late signal: there is next to none until the line is full, and then it fills the router's buffer before
//! anybody has heard of it. But while a queue stands, what gets through is the line's rate. That is remembered, so that
//! from then on the site can stop short of it.
//!
//! The line may have been shared at the time, or the queue may have been somebody else's. So a rate that is in use without
//! a queue is raised, ever faster, and is forgotten once the line has carried twice as much.

use std::time::Duration;

use super::{Direction, gauge::Reading, loads::SPAN};

/// A line is taken for busy all through a tick if even its quickest packets waited this long.
pub(super) const STANDING_QUEUE: Duration = Duration::from_millis(10);
/// While it is, the rate moves to what gets through in about this time.
const SETTLING: Duration = Duration::from_millis(500);
/// A first estimate is a mean over mostly idle time, and lacks the neighbours' reports. For this long, any higher load replaces it.
const FIRST_GUESS: Duration = Duration::from_secs(1);
/// The rate is raised by the cube of the time without a queue, in these: by a tenth after 16 s, and a third after 24.
const DOUBT_TIME: Duration = Duration::from_secs(35);
/// That time runs while this share of the rate is in use, and faster at the share at which there should be a queue.
const IN_USE: f64 = 0.55;
const NEARLY_FULL: f64 = 0.97;
const FASTER: u32 = 5;
/// A queue that a budget has not ended in this time is not of this site's making, or not of anything that can wait.
const OUT_OF_HAND: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Capacity {
    /// In bytes a second.
    measured: Option<f64>,
    known_for: Duration,
    doubted_for: Duration,
    queued_for: Duration,
    /// What was sent in the last ticks, the oldest first. Word of an uplink's queue takes that long to come back.
    sent: [f64; 2],
    /// The standing queue in each tick of the [`SPAN`] over which a load is taken, the oldest first.
    queues: [Duration; 4],
}

impl Capacity {
    /// `load` is what the whole site has lately sent or received, in bytes a second. Returns whether the line has
    /// **widened**: it has just carried twice its rate.
    pub(super) fn follow(&mut self, direction: Direction, reading: Reading, load: f64, elapsed: Duration) -> bool {
        let [sent, later] = self.sent;
        self.sent = [later, load];
        let growth = reading.standing.saturating_sub(std::mem::replace(&mut self.queues[0], reading.standing));
        self.queues.rotate_left(1);
        let delivered = match direction {
            // What has made the queue longer has not got through yet.
            Direction::Out => sent * (1.0 - reading.loss.min(1.0)) / (1.0 + growth.div_duration_f64(SPAN)),
            Direction::In => load,
        };
        let is_standing = reading.standing > STANDING_QUEUE;
        self.queued_for = if is_standing { self.queued_for + elapsed } else { self.queued_for.saturating_sub(elapsed) };
        self.queued_for = self.queued_for.min(OUT_OF_HAND * 3 / 2);
        let Some((measured, rate)) = self.measured.zip(self.rate()) else {
            let measured = Some(delivered).filter(|&delivered| is_standing && reading.is_long() && delivered > 0.0);
            self.take(measured);
            self.known_for = Duration::ZERO;
            return false;
        };
        self.known_for += elapsed;
        if self.known_for <= FIRST_GUESS && delivered > measured {
            self.take(Some(delivered));
        } else if is_standing {
            // Of what the rate has been raised by, only as much stays as the line has just carried.
            let rate = delivered.clamp(measured, rate);
            self.take(Some(rate + (delivered - rate) * elapsed.div_duration_f64(SETTLING + elapsed)));
        } else if delivered > measured * 2.0 {
            self.take(None);
        } else if delivered > rate * IN_USE {
            self.doubted_for += elapsed * if delivered > rate * NEARLY_FULL { FASTER } else { 1 };
        }
        // Behind such a queue too few packets may arrive to show that it stands.
        self.measured.is_none() && !reading.is_endless()
    }

    fn take(&mut self, measured: Option<f64>) {
        (self.measured, self.doubted_for) = (measured, Duration::ZERO);
    }

    pub(super) fn rate(&self) -> Option<f64> {
        Some(self.measured? * (1.0 + self.doubted_for.div_duration_f64(DOUBT_TIME).powi(3)))
    }

    /// A budget would then give up ever more of the line, and gain nothing by it.
    pub(super) fn is_out_of_hand(&self) -> bool {
        self.queued_for > OUT_OF_HAND
    }
}
