//! The rate at which repair's blocks and pages of entries may begin to cross this site's line.
//!
//! The transport makes each long transfer yield to members. But many at their slowest still fill a thin line, and a
//! small block is over before it has learnt anything. So while the line's queue is long, repair gets less than it has
//! been using, and otherwise more. It always has a tenth of what this node moves over the line, and each
//! fetch's [`Need`] sets the order. On a line with a [budget](super::budget), that sets the rate.

use std::time::Duration;

use cobble_model::{BLOCK_SIZE, NodeId, mutation::rule};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Direction, Lines, budget::LEAST_REPAIR_SHARE, waiting::Waiting};

/// In bytes a second. At the least, ten nodes take a quarter of the thinnest line. The most is over twice the fastest.
const LEAST: f64 = BLOCK_SIZE as f64 / 15.0;
const MOST: f64 = 64e6;
/// On a saturated line, a byte counts as this many.
const COST_WHEN_SATURATED: u32 = 8;
/// In a second. So repair keeps its rate unless the queue is long for over half of the time.
const CUT: f64 = 0.5;
const GROWTH: f64 = 2.0;
/// This much of the rate may begin at once, and what repair uses is averaged over about this long.
const BURST: Duration = Duration::from_millis(250);
const USE_TIME: Duration = Duration::from_secs(2);

/// Why something is fetched, and since when it has been missing. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// The entries of a partition whose quorums include this node already: a stand-in, a learner, or one that refills.
    /// The partition that lacks the fewest goes first, so that they end one after another.
    Join { lacking: u64, since: Instant },
    /// Those of a partition in which it does not vote yet, and when that pass began.
    Copy(Instant),
    /// Either kind, from another owner than the one that was chosen. It gets what the chosen ones leave of the line.
    Help,
    /// A block, or entries that this replica has missed.
    Late(Instant),
}

impl From<Instant> for Need {
    fn from(since: Instant) -> Self {
        Self::Late(since)
    }
}

pub(super) struct Throttle {
    bucket: Mutex<Bucket>,
    fetches: Waiting<Need>,
}

struct Bucket {
    rate: f64,
    /// In bytes. A block pays afterwards, so that small ones cannot keep a large one out.
    credit: f64,
    /// Decaying sums, in bytes a second: of repair, and of all calls.
    used: f64,
    traffic: f64,
    /// All calls' bytes up to the last tick.
    carried: u64,
}

impl Default for Throttle {
    fn default() -> Self {
        let bucket = Bucket { rate: MOST, credit: MOST * BURST.as_secs_f64(), used: 0.0, traffic: 0.0, carried: 0 };
        Self { bucket: Mutex::new(bucket), fetches: Default::default() }
    }
}

impl Throttle {
    /// `total` is all that this node has moved in this direction since its start.
    pub(super) fn tick(&self, elapsed: Duration, is_queue_long: bool, total: u64, budget: Option<f64>) {
        let Bucket { rate, credit, used, traffic, carried } = &mut *self.bucket.lock();
        let (seconds, kept) = (elapsed.as_secs_f64(), (-elapsed.div_duration_f64(USE_TIME)).exp());
        *traffic = *traffic * kept + (total - std::mem::replace(carried, total)) as f64 / USE_TIME.as_secs_f64();
        // A rate far above what is in use falls faster, since cutting it would not be felt.
        let changed = if is_queue_long {
            rate.min(*used * 2.0).max(*rate / 2.0) * CUT.powf(seconds)
        } else {
            *rate * GROWTH.powf(seconds)
        };
        *rate = changed
            .max(if is_queue_long && rule("repair_has_its_share") { *traffic * LEAST_REPAIR_SHARE } else { 0.0 })
            .clamp(LEAST, MOST);
        *rate = budget.unwrap_or(*rate);
        let burst = if budget.is_some() { elapsed } else { BURST.max(elapsed) };
        *credit = (*credit + *rate * seconds).min(*rate * burst.as_secs_f64());
        *used *= kept;
        self.fetches.wake_first();
    }

    fn admits(&self, len: u32) -> bool {
        let is_due = self.bucket.lock().credit > 0.0;
        if is_due {
            self.pay(len.into());
        }
        is_due
    }

    /// Waits until it is the turn of these `len` bytes.
    pub(super) async fn turn(&self, need: Need, len: impl Fn() -> u32) {
        self.fetches.until(need, || self.admits(len()).then_some(())).await;
    }

    pub(super) fn has_waiters(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// In bytes a second.
    pub(super) fn used(&self) -> f64 {
        self.bucket.lock().used
    }

    /// A negative amount is given back.
    pub(super) fn pay(&self, bytes: f64) {
        let bucket = &mut *self.bucket.lock();
        bucket.credit -= bytes;
        bucket.used = (bucket.used + bytes / USE_TIME.as_secs_f64()).max(0.0);
        if bytes < 0.0 {
            self.fetches.wake_first();
        }
    }
}

impl Lines {
    /// What `len` bytes count as.
    pub(super) fn cost_of_repair(&self, len: u32) -> u32 {
        len.saturating_mul(if self.admission.is_saturated() { COST_WHEN_SATURATED } else { 1 })
    }

    /// Whether to send `peer` a block for repair. One that has a choice of holders is spared even a busy line.
    pub fn admits_repair_to(&self, peer: NodeId, len: u32, has_choice: bool) -> bool {
        if self.is_in_site(peer) || !rule("repair_keeps_off_a_full_line") {
            return true;
        }
        let is_spared = has_choice && self.reading(Direction::Out).is_busy();
        !is_spared && self.throttles[Direction::Out as usize].admits(self.cost_of_repair(len))
    }

    /// Waits until `len` bytes may be fetched from `source` for repair.
    pub async fn admit_repair_from(&self, source: NodeId, len: u32, need: impl Into<Need>) {
        if !self.is_in_site(source) {
            self.throttles[Direction::In as usize].turn(need.into(), || self.cost_of_repair(len)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocks that repair gets in so many seconds.
    fn blocks(throttle: &Throttle, seconds: usize, is_long: impl Fn(usize) -> bool) -> usize {
        let tick = |tick: usize| {
            throttle.tick(Duration::from_millis(100), is_long(tick / 10), 0, None);
            std::iter::from_fn(|| throttle.admits(BLOCK_SIZE as u32).then_some(())).count()
        };
        (0..seconds * 10).map(tick).sum()
    }

    #[tokio::test(start_paused = true)]
    async fn the_join_that_lacks_the_least_goes_first_and_a_copy_last() {
        let (throttle, order, since) = (&Throttle::default(), &Mutex::new(Vec::new()), Instant::now());
        let tick = || throttle.tick(Duration::from_secs(1), false, 0, Some(1000.0));
        tick();
        throttle.pay(1000.0);
        let fetch = async |need| {
            throttle.turn(need, || 1000).await;
            order.lock().push(need);
        };
        let ticks = async {
            for _ in 0..8 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                tick();
            }
        };
        let (copy, [short, long]) = (Need::Copy(since), [9, 900].map(|lacking| Need::Join { lacking, since }));
        tokio::join!(futures::future::join_all([copy, long, short, copy, long, short].map(fetch)), ticks);
        assert_eq!(*order.lock(), [short, short, long, long, copy, copy]);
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
