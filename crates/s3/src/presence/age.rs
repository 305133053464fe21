//! The time since something happened.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// The monotonic clock leaves out the time for which a machine was suspended.
#[derive(Clone, Copy)]
pub(super) struct Age {
    at_first: Duration,
    monotonic: Instant,
    uptime: Duration,
}

/// It counts a suspension, as the wall clock does, but nobody can set it.
fn uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

impl Age {
    pub(super) fn of(at_first: Duration) -> Self {
        Self { at_first, monotonic: Instant::now(), uptime: uptime() }
    }

    pub(super) fn get(self) -> Duration {
        self.at_first + self.monotonic.elapsed().max(uptime().saturating_sub(self.uptime))
    }

    /// Begins again, unless it has passed `limit`: what comes after a long wait may have lain in a buffer all along.
    pub(super) fn renew_within(&mut self, limit: Duration) {
        if self.get() <= limit {
            *self = Self::of(Duration::ZERO);
        }
    }

    /// Whether it has passed `limit`, and a key that has been unchanged for this long was written meanwhile, by a clock
    /// that may be behind by `slack`.
    pub(super) fn is_overtaken(self, limit: Duration, unchanged_for: Duration, slack: Duration) -> bool {
        let age = self.get();
        age > limit && unchanged_for < age + slack
    }
}
