//! How long requests waited, and how long physics made them wait.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::Evidence;
use crate::load::body::scramble;
use crate::load::{Key, Micros, Record, Request, SECOND};

const SMALL_BYTES: u64 = 16_000;
/// A key is being rewritten if two of its writes are due within this time of a request, the request itself included.
const REWRITTEN_WITHIN: Micros = 2 * SECOND;
const WINDOW: Micros = 5 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    SmallGet,
    SmallPut,
    LargeGet,
    LargePut,
    Delete,
    List,
    /// The requests of a multipart upload.
    Backup,
    ConditionalPut,
}

impl Class {
    pub fn of(record: &Record) -> Self {
        match (record.request, record.size) {
            (Request::Get, ..=SMALL_BYTES) => Self::SmallGet,
            (Request::Get, _) => Self::LargeGet,
            (Request::Part, _) | (Request::Put { .. }, 0) => Self::Backup,
            (Request::Put { .. } | Request::MakeVersion(Some(_)), ..=SMALL_BYTES) => Self::SmallPut,
            (Request::Put { .. } | Request::MakeVersion(Some(_)), _) => Self::LargePut,
            (Request::Delete | Request::MakeVersion(None) | Request::DeleteVersion(_), _) => Self::Delete,
            (Request::Swap { .. }, _) => Self::ConditionalPut,
            (Request::List, _) => Self::List,
        }
    }

    pub fn label(self) -> &'static str {
        ["small GET", "small PUT", "large GET", "large PUT", "DELETE", "LIST", "backup", "PUT if"][self as usize]
    }
}

/// By nearest rank. Not a number if there are no values.
pub fn percentile(values: &mut [f64], percent: f64) -> f64 {
    let Some(rank) = ((values.len() as f64 * percent / 100.0).ceil() as usize).checked_sub(1) else { return f64::NAN };
    *values.select_nth_unstable_by(rank, f64::total_cmp).1
}

pub fn p99<'a>(records: impl IntoIterator<Item = &'a Record>) -> f64 {
    percentile(&mut records.into_iter().map(Record::wait_ms).collect::<Vec<_>>(), 99.0)
}

/// Those due in `span`, of records that are sorted by when they were due.
pub fn due_in<'a, 'b>(records: &'a [&'b Record], span: Range<Micros>) -> &'a [&'b Record] {
    let first_from = |time| records.partition_point(|record| record.due < time);
    &records[first_from(span.start)..first_from(span.end)]
}

/// Of one class in one phase, in milliseconds. In JSON, an infinite wait is null.
#[derive(Clone, Debug, Serialize)]
pub struct Waits {
    pub requests: usize,
    pub failed: usize,
    /// The p99 of the time that the failed ones took to fail.
    pub failed_after: f64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub worst_site: String,
    pub worst_site_p99: f64,
    pub worst_5s_p99: f64,
    /// The p99, over the same requests, of the round trip to the second-nearest reachable of three random sites.
    pub trip: f64,
    /// How many of the requests were for a key that was being rewritten, their p99, and that of the others.
    pub rewritten: usize,
    pub rewritten_p99: f64,
    pub quiet_p99: f64,
}

/// When each key's writes were due, in order.
pub struct Writes(HashMap<Key, Vec<Micros>>);

impl Writes {
    /// `records` are sorted by when they were due.
    pub fn new(records: &[&Record]) -> Self {
        let mut writes = HashMap::<Key, Vec<Micros>>::new();
        for record in records
            .iter()
            .filter(|record| matches!(record.request, Request::Put { .. } | Request::Swap { .. } | Request::Delete))
        {
            writes.entry(record.key).or_default().push(record.due);
        }
        Self(writes)
    }

    fn is_being_rewritten(&self, record: &Record) -> bool {
        let times = self.0.get(&record.key).map_or(&[][..], Vec::as_slice);
        let first = times.partition_point(|&time| time + REWRITTEN_WITHIN < record.due);
        times.get(first + 1).is_some_and(|&second| second <= record.due + REWRITTEN_WITHIN)
    }
}

impl Waits {
    /// `records` are sorted by when they were due.
    pub fn new(evidence: &Evidence, writes: &Writes, records: &[&Record], span: Range<Micros>) -> Self {
        let mut by_site = BTreeMap::<usize, Vec<&Record>>::new();
        records.iter().for_each(|&record| by_site.entry(record.site).or_default().push(record));
        let by_site = by_site.into_iter().map(|(site, records)| (site, p99(records)));
        let (worst_site, worst_site_p99) = by_site.max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        let windows = (span.start..=span.end.saturating_sub(WINDOW).max(span.start)).step_by(SECOND as usize);
        let windows = windows.map(|start| p99(due_in(records, start..start + WINDOW).iter().copied()));
        let mut waits: Vec<_> = records.iter().map(|record| record.wait_ms()).collect();
        let failures = records.iter().filter(|record| record.failed());
        let mut failures: Vec<_> = failures.map(|record| record.end.saturating_sub(record.due) as f64 / 1e3).collect();
        let trips = records.iter().filter_map(|record| trip(evidence, record));
        let (rewritten, quiet): (Vec<&Record>, Vec<_>) = records.iter().partition(|it| writes.is_being_rewritten(it));
        Self {
            rewritten: rewritten.len(),
            rewritten_p99: p99(rewritten),
            quiet_p99: p99(quiet),
            requests: records.len(),
            failed: failures.len(),
            failed_after: percentile(&mut failures, 99.0),
            p50: percentile(&mut waits, 50.0),
            p99: percentile(&mut waits, 99.0),
            p999: percentile(&mut waits, 99.9),
            worst_site: evidence.plan.topology.names[worst_site].clone(),
            worst_site_p99,
            worst_5s_p99: windows.fold(f64::NAN, f64::max),
            trip: percentile(&mut trips.map(|trip| trip.as_secs_f64() * 1e3).collect::<Vec<_>>(), 99.0),
        }
    }
}

/// `None` where no two of the three can be reached.
fn trip(evidence: &Evidence, record: &Record) -> Option<Duration> {
    let topology = &evidence.plan.topology;
    let replicas = any_three_sites(record.due ^ scramble(record.key.number.into()), &topology.sizes)?;
    let mut trips = replicas.map(|site| match evidence.is_unreachable(site, record.due) {
        true => Duration::MAX,
        false => topology.round_trip(record.site, site),
    });
    trips.sort();
    Some(trips[1]).filter(|&trip| trip < Duration::MAX)
}

/// Three different sites, drawn by their sizes. They are not the real replicas, so better placement gets below a trip.
fn any_three_sites(seed: u64, sizes: &[f64]) -> Option<[usize; 3]> {
    let turn = |site: usize| -(scramble(seed << 8 | site as u64) as f64 / u64::MAX as f64).ln() / sizes[site];
    let mut turns: Vec<_> = (0..sizes.len()).map(|site| (turn(site), site)).collect();
    turns.sort_by(|a, b| a.0.total_cmp(&b.0));
    turns.first_chunk().map(|first| first.map(|(_, site)| site))
}

/// What the clients of a cut-off or choked site, or of a stopped node, met. Times are to any answer, an error too.
#[derive(Clone, Debug, Serialize)]
pub struct Apart {
    pub requests: usize,
    pub failed: usize,
    pub longest_ms: f64,
    /// Of the requests that were due five seconds or more into the phase.
    pub later_p99_ms: f64,
}

impl Apart {
    pub fn new(records: &[&Record], span: Range<Micros>) -> Self {
        let to_answer = |record: &&Record| record.to_answer_ms();
        let mut later: Vec<_> = due_in(records, span.start + WINDOW..Micros::MAX).iter().map(to_answer).collect();
        Self {
            requests: records.len(),
            failed: records.iter().filter(|record| record.failed()).count(),
            longest_ms: records.iter().map(to_answer).fold(0.0, f64::max),
            later_p99_ms: percentile(&mut later, 99.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_reach_the_p99_once_they_are_over_one_percent() {
        let waits =
            |failures| (1..=200).map(|n| if n <= failures { f64::INFINITY } else { f64::from(n) }).collect::<Vec<_>>();
        assert_eq!(percentile(&mut waits(0), 99.0), 198.0);
        assert_eq!(percentile(&mut waits(2), 99.0), 200.0);
        assert_eq!(percentile(&mut waits(3), 99.0), f64::INFINITY);
    }
}
