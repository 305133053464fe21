//! The time that an operator's confirmation adds to the proven time, and for whom it counts.
//!
//! After a blackout the clocks may go on from where they stopped, until NTP corrects them. What is stored meanwhile is dated
//! too early, by up to the blackout's length, and so is the end of its default retention.
//!
//! Invariant: confirmed time counts toward the age of only what is dated before the blackout.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Date, mutation::rule};

/// Older ones are merged, which only makes things end later.
const KEPT_APART: usize = 8;

/// What one confirmation has added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Skip {
    /// Dates from `since` to `until` may be too early by `length`.
    since: Date,
    until: Date,
    length: Duration,
}

impl Skip {
    fn merge(self, other: Self) -> Self {
        let length = self.length.saturating_add(other.length);
        Self { since: self.since.min(other.since), until: self.until.max(other.until), length }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedTime {
    /// The first date that was given after a blackout whose length has not been confirmed yet.
    restarted: Option<Date>,
    /// The latest first.
    skips: [Option<Skip>; KEPT_APART],
}

impl SkippedTime {
    pub fn after_restart(self, date: Date) -> Self {
        Self { restarted: Some(self.restarted.map_or(date, |earlier| earlier.min(date))), ..self }
    }

    /// Release 0.4 noted no blackouts, and any upgraded cluster may have run it. Until its first confirmation, such a cluster
    /// may have had one at any time.
    pub fn with_unknown_past(self) -> Self {
        if self.skips[0].is_none() { self.after_restart(Date::UNIX_EPOCH) } else { self }
    }

    /// Every node goes by the confirmed time from `until` on. Without a blackout, the clocks may have been behind ever since the
    /// last confirmation. Doing it twice changes nothing.
    pub fn after_confirmation(self, length: Duration, until: Date) -> Self {
        let mut skips = self.skips;
        if skips.iter().flatten().any(|skip| (skip.length, skip.until) == (length, until)) {
            return self;
        }
        // An earlier confirmation has overshot by as much as it lies ahead of this one.
        for skip in skips.iter_mut().flatten().filter(|skip| skip.until > until) {
            *skip = Skip { until, length: skip.length.saturating_sub(skip.until.since(until)), ..*skip };
        }
        let since = self.restarted.or(skips[0].map(|last| last.until)).unwrap_or(Date::UNIX_EPOCH);
        skips.rotate_right(1);
        let oldest = skips[0].replace(Skip { since, until, length });
        skips[KEPT_APART - 1] = skips[KEPT_APART - 1].into_iter().chain(oldest).reduce(Skip::merge);
        Self { restarted: None, skips }
    }

    fn since(&self, date: Date) -> impl Iterator<Item = &Skip> {
        self.skips.iter().flatten().filter(move |skip| date <= skip.until && rule("confirmed_time_ages_nothing_newer"))
    }

    fn around(&self, date: Date) -> impl Iterator<Item = &Skip> {
        self.since(date).filter(move |skip| skip.since <= date)
    }
}

/// A time that has certainly come. Each method gives the time by which to judge one kind of end.
#[derive(Clone, Copy, Debug)]
pub struct Proven {
    pub time: Date,
    pub skipped: SkippedTime,
}

impl Proven {
    /// For an age that counts from `date`. Whatever has that date was there by the confirmation.
    pub fn for_age(&self, date: Date) -> Date {
        self.skipped.around(date).fold(self.time, |time, skip| time - skip.length.min(skip.until.since(date)))
    }

    /// For the retention of a version of this `date`. It may count from before a correction that the date has followed.
    pub fn for_retention(&self, date: Date) -> Date {
        self.skipped.around(date).fold(self.time, |time, skip| time - skip.length)
    }

    /// For a period that may have begun at any time since `date`.
    pub fn for_any_since(&self, date: Date) -> Date {
        self.skipped.since(date).fold(self.time, |time, skip| time - skip.length)
    }
}

impl From<Date> for Proven {
    fn from(time: Date) -> Self {
        Self { time, skipped: SkippedTime::default() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn hour(number: u64) -> Date {
        Date::UNIX_EPOCH + Duration::from_hours(number)
    }

    proptest! {
        /// In each round all sites are off, run with clocks that have lost a part of that time, and then run with right ones.
        #[test]
        fn nothing_counts_as_older_than_it_is(
            rounds in prop::collection::vec((1..999u64, 0..999u64, 1..99u64, 1..99u64, any::<bool>()), 1..30),
        ) {
            let (mut truth, mut proven, mut skipped, mut dated) = (9, 9, SkippedTime::default(), vec![(0, 0)]);
            for (off, lost, wrong, right, is_confirmed) in rounds {
                truth += off;
                skipped = skipped.after_restart(hour(truth - lost.min(off)));
                dated.extend([truth, truth + wrong].map(|at| (at - lost.min(off), at)));
                (truth, proven) = (truth + wrong + right, proven + wrong + right);
                if is_confirmed {
                    skipped = skipped.after_confirmation(Duration::from_hours(truth - proven), hour(truth));
                    proven = truth;
                }
                let now = Proven { time: hour(proven), skipped };
                prop_assert_eq!(now.for_age(hour(0)), hour(proven));
                for &(date, at) in &dated {
                    for judge in [Proven::for_age, Proven::for_retention, Proven::for_any_since] {
                        prop_assert!(judge(&now, hour(date)).since(hour(date)) <= Duration::from_hours(truth - at));
                    }
                }
            }
        }
    }

    #[test]
    fn a_noted_blackout_hides_no_earlier_one_that_went_unnoted() {
        let skipped = SkippedTime::default().after_restart(hour(10)).with_unknown_past();
        let now = Proven { time: hour(200), skipped: skipped.after_confirmation(Duration::from_hours(72), hour(90)) };
        assert_eq!([9, 91].map(|it| now.for_retention(hour(it))), [128, 200].map(hour));
    }

    #[test]
    fn what_is_dated_outside_the_doubt_is_not_held_up() {
        let skipped = SkippedTime::default().after_restart(hour(10));
        let now = Proven { time: hour(200), skipped: skipped.after_confirmation(Duration::from_hours(72), hour(90)) };
        assert_eq!([9, 10, 89, 91].map(|it| now.for_age(hour(it))), [200, 128, 199, 200].map(hour));
        assert_eq!([9, 10, 89, 91].map(|it| now.for_retention(hour(it))), [200, 128, 128, 200].map(hour));
        assert_eq!([9, 10, 89, 91].map(|it| now.for_any_since(hour(it))), [128, 128, 128, 200].map(hour));
    }
}
