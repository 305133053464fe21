//! Whether one direction loses more packets behind its queue than it did before that queue was there.
//!
//! A full queue and a longer route both add a steady delay. Only the queue adds loss, and a poor line has some anyway.

/// Fewer packets cannot tell.
const FEWEST_PACKETS: f64 = 100.0;
/// About how many packets are remembered from before the queue, and from behind it.
const MEMORY_BEFORE: f64 = 2000.0;
const MEMORY_BEHIND: f64 = 400.0;
/// Loss is random, so it may grow by this factor and this share of the packets.
const GROWTH: f64 = 1.5;
const CHANCE: f64 = 0.02;

#[derive(Clone, Copy, Default)]
struct Count {
    packets: f64,
    lost: f64,
}

impl Count {
    fn add(&mut self, more: Self, memory: f64) {
        let kept = (memory / (self.packets + more.packets)).min(1.0);
        *self = Self { packets: (self.packets + more.packets) * kept, lost: (self.lost + more.lost) * kept };
    }

    fn share(self) -> f64 {
        self.lost / self.packets.max(1.0)
    }
}

#[derive(Default)]
pub struct Losses {
    period: Count,
    before: Count,
    behind: Count,
}

impl Losses {
    pub fn count(&mut self, packets: u32, lost: u32) {
        self.period.packets += f64::from(packets);
        self.period.lost += f64::from(lost);
    }

    pub fn end_period(&mut self, had_a_queue: bool) {
        let period = std::mem::take(&mut self.period);
        if had_a_queue {
            self.behind.add(period, MEMORY_BEHIND);
        } else {
            self.before.add(period, MEMORY_BEFORE);
            self.behind = Count::default();
        }
    }

    /// False while too few packets have met the queue.
    pub fn are_as_before(&self) -> bool {
        self.behind.packets >= FEWEST_PACKETS && self.behind.share() < self.before.share() * GROWTH + CHANCE
    }
}
