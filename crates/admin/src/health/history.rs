//! What a node remembers for operators: its members' waits over a day, how fast it fills, when it last had every
//! copy, and when it last saw each other node.
//!
//! Each node keeps only its own, in a file that may be lost at no other cost. Nothing is sent until somebody looks.

use std::collections::{BTreeMap, VecDeque};

use cobble_model::Date;
use serde::{Deserialize, Serialize};

use super::requests::Requests;

/// Waits are counted by the quarter of an hour, on the cluster's clock, so that all nodes' counts can be added up.
pub(super) const INTERVAL_SECONDS: u64 = 15 * 60;
pub(super) const INTERVALS_KEPT: u64 = 24 * 3600 / INTERVAL_SECONDS;
const WEIGHED_EVERY_SECONDS: u64 = 3600;
/// A week, which evens out nightly backups and weekends.
const WEIGHTS_KEPT: usize = 7 * 24;
/// A pace that was taken over less than this is not shown.
const MIN_WATCH_SECONDS: u64 = 20;

/// By the number of the interval since 1970.
pub(super) type Day = BTreeMap<u64, Requests>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    pub(super) day: Day,
    /// By node id.
    pub(super) last_seen: BTreeMap<String, Date>,
    /// The bytes that this node stored, oldest first, since its number of partitions last changed.
    weights: VecDeque<(Date, u64)>,
    partitions: u32,
    /// No copy that this node lacks has waited since before this.
    #[serde(default)]
    pub(crate) whole_at: Option<Date>,
}

/// By how much a node has grown.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Growth {
    pub bytes: i64,
    pub seconds: u64,
}

impl History {
    pub(super) fn count(&mut self, now: Date, requests: &Requests) {
        let interval = now.seconds() / INTERVAL_SECONDS;
        self.day.entry(interval).or_default().add(requests);
        // Those in the future are from a clock that was wrong.
        self.day.retain(|&kept, _| kept <= interval && interval - kept < INTERVALS_KEPT);
    }

    /// The watch begins once the node has settled on its share of the data. Filling a disk, or shedding partitions after
    /// a move, says nothing of what members store.
    pub(super) fn weigh(&mut self, now: Date, bytes: u64, partitions: u32, is_filling: bool) {
        let is_shedding = self.weights.front().is_some_and(|&(_, first)| bytes < first - first / 100);
        let is_unsettled = self.weights.len() <= 1 && (is_filling || is_shedding);
        if std::mem::replace(&mut self.partitions, partitions) != partitions || is_unsettled {
            self.weights.clear();
        }
        self.weights.retain(|&(at, _)| at <= now);
        if self.weights.back().is_none_or(|&(at, _)| now.since(at).as_secs() >= WEIGHED_EVERY_SECONDS) {
            self.weights.push_back((now, bytes));
        }
        if self.weights.len() > WEIGHTS_KEPT {
            self.weights.pop_front();
        }
    }

    pub(super) fn growth(&self, now: Date, bytes: u64) -> Option<Growth> {
        let &(at, before) = self.weights.front()?;
        let growth = Growth { bytes: bytes.wrapping_sub(before).cast_signed(), seconds: now.since(at).as_secs() };
        (growth.seconds >= MIN_WATCH_SECONDS).then_some(growth)
    }
}

#[test]
fn a_month_leaves_a_day_of_waits_and_a_week_of_growth() {
    let (mut history, mut now) = (History::default(), Date::UNIX_EPOCH);
    for minute in 0..30 * 24 * 60 {
        now = Date::from_seconds(minute * 60);
        history.count(now, &Requests::default());
        history.weigh(now, now.seconds() * 5, 100, minute % 1000 == 999);
    }
    assert_eq!(history.day.len(), 96);
    let Growth { bytes, seconds } = history.growth(now, now.seconds() * 5).unwrap();
    assert_eq!((seconds.div_ceil(24 * 3600), bytes), (7, 5 * seconds.cast_signed()));

    // With a new share it fills for three hours, sheds for three, and then grows by a byte a second.
    let bytes_after =
        |hours: u64| [0, 1 << 20, 2 << 20, 3 << 20, 2 << 20, 1 << 20, 0][hours.min(6) as usize] + hours * 3600;
    for hours in 0..=10 {
        now = now + std::time::Duration::from_secs(3600);
        history.weigh(now, bytes_after(hours), 80, hours <= 3);
    }
    assert_eq!(history.growth(now, bytes_after(10)), Some(Growth { bytes: 4 * 3600, seconds: 4 * 3600 }));
}
