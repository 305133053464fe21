//! How old an entry is whose stamp is ahead of the date: at least as old as this node's first sight of it. No clock has to
//! be right for that.

use std::{collections::BTreeMap, time::Duration};

use cobble_model::Stamp;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Beyond this the earliest stamps are forgotten, which the date reaches first.
const MOST: usize = 1 << 14;

#[derive(Default)]
pub struct Sightings(Mutex<BTreeMap<Stamp, Instant>>);

impl Sightings {
    /// The age of a stamp that an entry has, if the date shows it to be `by_date` old.
    pub fn age_of(&self, stamp: Stamp, by_date: Duration) -> Duration {
        let mut seen = self.0.lock();
        if by_date.is_zero() {
            seen.entry(stamp).or_insert_with(Instant::now);
            if seen.len() > MOST {
                seen.pop_first();
            }
        }
        seen.get(&stamp).map_or(by_date, |at| at.elapsed().max(by_date))
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_the_very_stamp_that_was_seen_grows_older() {
    let (sightings, minute) = (Sightings::default(), Duration::from_secs(60));
    let [seen, earlier, later] = [2, 1, 3].map(|time| Stamp { time, ..Stamp::default() });
    assert_eq!(sightings.age_of(seen, Duration::ZERO), Duration::ZERO);
    tokio::time::advance(minute).await;
    assert_eq!(
        [Duration::ZERO, minute / 2, 2 * minute].map(|it| sightings.age_of(seen, it)),
        [minute, minute, 2 * minute]
    );
    assert_eq!([earlier, later].map(|it| sightings.age_of(it, Duration::ZERO)), [Duration::ZERO; 2]);
}
