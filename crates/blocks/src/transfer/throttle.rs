//! The rate at which repair's blocks may begin to cross this site's line.
//!
//! The transport makes each long transfer yield to members. But many at their slowest still fill a thin line, and a
//! small block is over before it has learnt anything. So while the line's queue is long, repair gets less than it has
//! been using, and otherwise more. It never stops.

use std::time::Duration;

use cobble_model::{BLOCK_SIZE, NodeId, mutation::rule};
use cobble_peers::Direction;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Blocks;

/// In bytes a second. At the least, ten nodes take a quarter of the thinnest line. The most is over twice the fastest.
const LEAST: f64 = BLOCK_SIZE as f64 / 15.0;
const MOST: f64 = 64e6;
/// In a second. So repair keeps its rate unless the queue is long for over half of the time.
const CUT: f64 = 0.5;
const GROWTH: f64 = 2.0;
/// This much of the rate may begin at once, and what repair uses is averaged over about this long.
const BURST: Duration = Duration::from_millis(250);
const USE_TIME: Duration = Duration::from_secs(2);
/// The round of resyncing that waits has other work too.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Throttle(Mutex<TokenBucket>);

struct TokenBucket {
    rate: f64,
    /// In bytes. A block pays afterwards, so that small ones cannot keep a large one out.
    credit: f64,
    /// A decaying sum, in bytes a second.
    used: f64,
}

impl Default for Throttle {
    fn default() -> Self {
        Self(Mutex::new(TokenBucket { rate: MOST, credit: MOST * BURST.as_secs_f64(), used: 0.0 }))
    }
}

impl Throttle {
    fn tick(&self, elapsed: Duration, is_queue_long: bool) {
        let (TokenBucket { rate, credit, used }, seconds) = (&mut *self.0.lock(), elapsed.as_secs_f64());
        // A rate far above what is in use falls faster, since cutting it would not be felt.
        let changed = if is_queue_long {
            rate.min(*used * 2.0).max(*rate / 2.0) * CUT.powf(seconds)
        } else {
            *rate * GROWTH.powf(seconds)
        };
        *rate = changed.clamp(LEAST, MOST);
        *credit = (*credit + *rate * seconds).min(*rate * BURST.max(elapsed).as_secs_f64());
        *used *= (-elapsed.div_duration_f64(USE_TIME)).exp();
    }

    fn admits(&self, len: u32) -> bool {
        let bucket = &mut *self.0.lock();
        let is_due = bucket.credit > 0.0;
        if is_due {
            bucket.credit -= f64::from(len);
            bucket.used += f64::from(len) / USE_TIME.as_secs_f64();
        }
        is_due
    }
}

impl Blocks {
    pub fn pace_repair(&self, elapsed: Duration) {
        for direction in [Direction::Out, Direction::In] {
            let reading = self.peers.lines.reading(direction);
            self.throttles[direction as usize].tick(elapsed, reading.is_long());
        }
    }

    /// Whether to send `peer` a block for repair. One that has a choice of holders is spared even a busy line.
    pub(crate) fn has_room_to_serve(&self, peer: NodeId, len: u32, has_choice: bool) -> bool {
        if self.is_in_site(peer) || !rule("repair_keeps_off_a_full_line") {
            return true;
        }
        let is_spared = has_choice && self.peers.lines.reading(Direction::Out).is_busy();
        !is_spared && self.throttles[Direction::Out as usize].admits(len)
    }

    /// Whether a block may be fetched from another site for repair.
    pub(crate) async fn has_room_to_fetch(&self, len: u32) -> bool {
        let room = async {
            while !self.throttles[Direction::In as usize].admits(len) {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(LONGEST_WAIT, room).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocks that repair gets in so many seconds.
    fn blocks(throttle: &Throttle, seconds: usize, is_long: impl Fn(usize) -> bool) -> usize {
        let tick = |tick: usize| {
            throttle.tick(Duration::from_millis(100), is_long(tick / 10));
            std::iter::from_fn(|| throttle.admits(BLOCK_SIZE as u32).then_some(())).count()
        };
        (0..seconds * 10).map(tick).sum()
    }

    #[test]
    fn a_full_line_leaves_a_trickle_and_everything_comes_back_afterwards() {
        let throttle = Throttle::default();
        blocks(&throttle, 20, |_| true);
        assert_eq!(blocks(&throttle, 60, |_| true), 4);
        blocks(&throttle, 24, |_| false);
        assert!(blocks(&throttle, 1, |_| false) > 50);
    }

    #[test]
    fn a_line_that_looks_full_every_third_second_leaves_repair_more_than_it_can_carry() {
        for phase in 0..3 {
            let repaired = blocks(&Throttle::default(), 60, |second| second % 3 == phase);
            assert!(repaired > 60 * 25, "{repaired} blocks in phase {phase}");
        }
    }

    #[test]
    fn a_rate_that_has_fallen_comes_back_on_such_a_line_too() {
        let throttle = Throttle::default();
        blocks(&throttle, 30, |_| true);
        blocks(&throttle, 120, |second| second % 3 == 0);
        assert!(blocks(&throttle, 60, |second| second % 3 == 0) > 60 * 25);
    }
}
