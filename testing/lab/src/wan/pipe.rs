//! One direction of a link, as arithmetic: given when a packet enters, when it leaves, if at all.

use std::time::{Duration, Instant};

use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Conditions;

/// A pipe queues 100 ms of its rate and drops the rest, as a home router with a modest buffer does.
const QUEUE: Duration = Duration::from_millis(100);
/// A router's buffer does not shrink with its line: it holds 64 full packets at least, which is 384 ms at 2 Mbit/s.
const SMALLEST_QUEUE_BYTES: usize = 64 * 1500;

/// What has entered a pipe. Bytes include IP headers, and packets that were then dropped.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub packets: u64,
    pub bytes: u64,
    /// Packets that found the queue full.
    pub overflowed: u64,
}

impl Traffic {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            packets: self.packets - earlier.packets,
            bytes: self.bytes - earlier.bytes,
            overflowed: self.overflowed - earlier.overflowed,
        }
    }

    pub(super) fn count(&mut self, bytes: usize) {
        self.packets += 1;
        self.bytes += bytes as u64;
    }
}

pub(super) struct Pipe {
    pub conditions: Conditions,
    /// When the last queued packet will have been sent.
    idle_at: Instant,
    /// Jitter delays packets but never reorders them.
    last_exit: Instant,
}

pub(super) enum Dropped {
    Lost,
    Overflowed,
}

impl Pipe {
    pub fn new(conditions: Conditions, now: Instant) -> Self {
        Self { conditions, idle_at: now, last_exit: now }
    }

    pub fn carry(&mut self, entry: Instant, bytes: usize, random: &mut impl Rng) -> Result<Instant, Dropped> {
        let Conditions { delay, jitter, loss_percent, mbit, cut } = self.conditions;
        if cut {
            return Err(Dropped::Lost);
        }
        let mut sent = entry;
        if let Some(mbit) = mbit {
            let time_for = |bytes: usize| Duration::from_secs_f64(bytes as f64 * 8e-6 / mbit);
            if self.idle_at > entry + QUEUE.max(time_for(SMALLEST_QUEUE_BYTES)) {
                return Err(Dropped::Overflowed);
            }
            self.idle_at = self.idle_at.max(entry) + time_for(bytes);
            sent = self.idle_at;
        }
        if random.random::<f64>() * 100.0 < loss_percent {
            return Err(Dropped::Lost);
        }
        self.last_exit = self.last_exit.max(sent + delay + jitter.mul_f64(random.random()));
        Ok(self.last_exit)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    /// When each of a burst of 1,250-byte packets leaves.
    fn exits(conditions: Conditions, packets: usize) -> Vec<Duration> {
        let (now, mut random) = (Instant::now(), SmallRng::seed_from_u64(1));
        let mut pipe = Pipe::new(conditions, now);
        (0..packets).filter_map(|_| pipe.carry(now, 1250, &mut random).ok()).map(|exit| exit - now).collect()
    }

    #[test]
    fn a_burst_leaves_at_the_rate_and_the_queue_drops_the_rest() {
        let delay = Duration::from_millis(20);
        let exits = exits(Conditions { mbit: Some(10.0), delay, ..Conditions::default() }, 1000);
        assert_eq!(exits, (1..=101).map(|packet| delay + Duration::from_millis(packet)).collect::<Vec<_>>());
    }

    #[test]
    fn loss_takes_its_share_and_jitter_keeps_order() {
        let jitter = Duration::from_millis(5);
        let exits = exits(Conditions { loss_percent: 10.0, jitter, ..Conditions::default() }, 10_000);
        assert!((8_900..9_100).contains(&exits.len()));
        assert!(exits.is_sorted() && exits.iter().all(|&exit| exit <= jitter));
    }
}
