//! S3's request counters, read from the same text that Prometheus scrapes, so that the two can never disagree.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::api::{Sample, Waits};

const WAITS: &str = "cobble_s3_request_seconds_bucket{";
const ANSWERS: &str = "cobble_s3_requests_total{";

/// For each bound in microseconds, how many requests took longer than the bound before, and no longer than this one.
/// The last bound is infinite. An empty class may be left out, unless the one after it begins there.
type Histogram = BTreeMap<u64, u64>;

/// Counts over some time, of one node or of many.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Requests {
    reads: Histogram,
    writes: Histogram,
    failures: u64,
}

impl Requests {
    /// Since the node started.
    pub(super) fn parse(metrics: &str) -> Self {
        let mut requests = Self::default();
        for (series, count) in metrics.lines().filter_map(|line| line.rsplit_once(' ')) {
            let Ok(count) = count.parse::<u64>() else { continue };
            let label = |name: &str| series.split_once(&format!("{name}=\""))?.1.split('"').next();
            if series.starts_with(WAITS)
                && let Some(seconds) = label("le").and_then(|bound| bound.parse::<f64>().ok())
            {
                let is_read = label("operation")
                    .is_some_and(|name| ["Get", "Head", "List"].iter().any(|verb| name.starts_with(verb)));
                let histogram = if is_read { &mut requests.reads } else { &mut requests.writes };
                *histogram.entry((seconds * 1e6) as u64).or_default() += count;
            } else if series.starts_with(ANSWERS)
                && label("status").is_some_and(|status| status.starts_with('5') && status != "501")
            {
                requests.failures += count;
            }
        }
        // Prometheus's classes each include all below them.
        for histogram in [&mut requests.reads, &mut requests.writes] {
            let mut below = 0;
            histogram.values_mut().for_each(|count| (*count, below) = (count.saturating_sub(below), *count));
        }
        requests
    }

    pub(super) fn since(&self, before: &Self) -> Self {
        let new = |now: &Histogram, before: &Histogram| {
            let count = |bound: &u64| now[bound].saturating_sub(before.get(bound).copied().unwrap_or(0));
            let is_needed = |bound: &&u64| now.range(**bound..).take(2).any(|(bound, _)| count(bound) > 0);
            now.keys().filter(is_needed).map(|bound| (*bound, count(bound))).collect()
        };
        Self {
            reads: new(&self.reads, &before.reads),
            writes: new(&self.writes, &before.writes),
            failures: self.failures.saturating_sub(before.failures),
        }
    }

    pub(super) fn add(&mut self, other: &Self) {
        for (sum, histogram) in [(&mut self.reads, &other.reads), (&mut self.writes, &other.writes)] {
            for (&bound, &count) in histogram {
                sum.entry(bound).and_modify(|sum| *sum = sum.saturating_add(count)).or_insert(count);
            }
        }
        self.failures = self.failures.saturating_add(other.failures);
    }

    /// Of counts that were taken over `seconds`.
    pub(super) fn sample(&self, time: u64, seconds: f64) -> Sample {
        let waits = |histogram: &Histogram| {
            let total: f64 = histogram.values().map(|&count| count as f64).sum();
            Waits {
                per_second: total / seconds,
                p50_ms: wait_of(histogram, total * 0.5),
                p99_ms: wait_of(histogram, total * 0.99),
            }
        };
        let failures_per_second = self.failures as f64 / seconds;
        Sample { time, reads: waits(&self.reads), writes: waits(&self.writes), failures_per_second }
    }
}

/// The wait of the request of this rank, in milliseconds, taking those between two bounds to be spread evenly.
fn wait_of(histogram: &Histogram, mut rank: f64) -> Option<f64> {
    let mut lower = 0;
    for (&upper, &count) in histogram {
        if count > 0 && count as f64 >= rank {
            let width = if upper == u64::MAX { 0 } else { upper - lower };
            return Some((lower as f64 + width as f64 * rank / count as f64) / 1000.0);
        }
        (lower, rank) = (upper, rank - count as f64);
    }
    None
}

#[test]
fn waits_are_those_of_the_interval_alone() {
    let scrape = |fast: u64, slow: u64, refused: u64| {
        let buckets = [("0.01", fast), ("0.11", fast + slow), ("+Inf", fast + slow)];
        let lines = buckets.map(|(bound, count)| format!("{WAITS}le=\"{bound}\",operation=\"GetObject\"}} {count}\n"));
        Requests::parse(&format!(
            "{}{ANSWERS}status=\"503\"}} {refused}\n{ANSWERS}status=\"404\"}} {fast}\n",
            lines.concat()
        ))
    };
    let sample = scrape(1000, 100, 7).since(&scrape(1000, 0, 2)).sample(0, 10.0);
    assert_eq!((sample.reads.per_second, sample.reads.p50_ms, sample.reads.p99_ms), (10.0, Some(60.0), Some(109.0)));
    assert_eq!((sample.writes.p50_ms, sample.failures_per_second), (None, 0.5));

    // The slowest 1% of two nodes is that of all their requests, and not the mean or the worst of each one's.
    let mut both = scrape(9_900, 0, 0).since(&Requests::default());
    both.add(&scrape(0, 100, 0).since(&Requests::default()));
    assert_eq!(both.sample(0, 1.0).reads.p99_ms, Some(10.0));
}
