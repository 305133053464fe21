//! A moment in the calendar: what a clock reads, and what people and S3 clients are shown.
//!
//! The `time` of a stamp or a watermark is not one. It starts from a date, but is raised to pass other stamps, so it
//! only orders things. Going from one to the other takes [`Date::micros`] or [`Date::from_micros`].

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

const MICROS_PER_SECOND: u64 = 1_000_000;

/// Microseconds since 1970, UTC. Clocks may be wrong by years, so all arithmetic stops at the ends of the range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Date(u64);

impl Date {
    pub const UNIX_EPOCH: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    pub const fn from_seconds(seconds: u64) -> Self {
        Self(seconds.saturating_mul(MICROS_PER_SECOND))
    }

    pub const fn micros(self) -> u64 {
        self.0
    }

    /// Whole seconds since 1970.
    pub const fn seconds(self) -> u64 {
        self.0 / MICROS_PER_SECOND
    }

    /// Zero if `earlier` is not earlier.
    pub const fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    pub const fn abs_diff(self, other: Self) -> Duration {
        Duration::from_micros(self.0.abs_diff(other.0))
    }

    /// The first midnight that is not before this date.
    pub const fn rounded_up_to_midnight(self) -> Self {
        const DAY: u64 = 24 * 3600 * MICROS_PER_SECOND;
        Self(self.0.div_ceil(DAY).saturating_mul(DAY))
    }
}

fn micros_in(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Date {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros_in(span)))
    }
}

impl Sub<Duration> for Date {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros_in(span)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arithmetic_stops_at_the_ends_of_the_range() {
        let date = Date::from_seconds(5);
        assert_eq!((date - Duration::MAX, date + Duration::MAX), (Date::UNIX_EPOCH, Date::MAX));
        assert_eq!((date.since(Date::MAX), Date::MAX.rounded_up_to_midnight()), (Duration::ZERO, Date::MAX));
    }
}
