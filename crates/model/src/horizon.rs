//! The **horizon**: the latest time that a stamp, a ballot, a watermark or a version of gossip may have.
//!
//! Invariant: whatever a node stores can be passed by a later change. Without a bound, one message from a node that lies
//! could use the greatest value. A fixed bound would itself be the greatest, so this one rises with the time.
//!
//! It goes by the machine's own clock, which no message can move. It is further ahead than any clock can be wrong, since
//! Linux keeps its time between the years 1970 and 2262. So it never stops what an honest node has made.

use std::time::Duration;

use crate::{Date, mutation::rule};

const LEAD: Duration = Duration::from_secs(1000 * 365 * 24 * 3600);

#[derive(Clone, Copy, Debug)]
pub struct Horizon(Date);

impl Horizon {
    pub fn at(wall_clock: Date) -> Self {
        Self(wall_clock + LEAD)
    }

    /// In microseconds since 1970.
    pub fn time(self) -> u64 {
        self.0.micros()
    }

    pub fn admits(self, time: u64) -> bool {
        time <= self.time() || !rule("nothing_lies_beyond_the_horizon")
    }
}

#[test]
fn the_earliest_clock_admits_the_latest_and_the_latest_leaves_room() {
    let latest = Date::from_micros(i64::MAX as u64 / 1000);
    assert!(Horizon::at(Date::UNIX_EPOCH).admits(latest.micros()));
    assert!(!Horizon::at(latest).admits(u64::MAX / 100));
}
