//! What the desktops' disks did in a phase.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::Evidence;
use crate::desktop::{Counts, Reading};
use crate::load::Micros;

#[derive(Serialize)]
pub struct DiskCosts {
    /// This and the next two are for the mean disk.
    pub reads_per_s: f64,
    pub writes_per_s: f64,
    pub flushes_per_s: f64,
    pub busiest_percent: f64,
    /// This and the rest are for all disks together, over the requests that succeeded.
    pub operations_per_request: f64,
    pub seeks_per_request: f64,
    pub read_bytes_per_request: f64,
    pub written_bytes_per_request: f64,
    pub answered_per_s: f64,
}

impl DiskCosts {
    pub fn new(evidence: &Evidence, answered: usize, span: &Range<Micros>) -> Option<Self> {
        let nearest = |readings: &[Reading], time: Micros| {
            let time = evidence.plan.start + Duration::from_micros(time);
            let distance = |reading: &Reading| reading.at.duration_since(time).unwrap_or_else(|early| early.duration());
            readings.iter().copied().min_by_key(distance)
        };
        let ends = |readings: &Vec<Reading>| Some((nearest(readings, span.start)?, nearest(readings, span.end)?));
        let disks: Vec<_> = evidence.disks.iter().map(ends).collect::<Option<_>>()?;
        let rates = |count: fn(&Counts) -> u64| {
            disks.iter().map(move |(first, last)| {
                let seconds = last.at.duration_since(first.at).unwrap_or_default().as_secs_f64();
                (count(&last.counts) - count(&first.counts)) as f64 / seconds
            })
        };
        let answered_per_s = answered as f64 * 1e6 / (span.end - span.start) as f64;
        let of_a_disk = |count| rates(count).sum::<f64>() / disks.len() as f64;
        let of_a_request = |count| rates(count).sum::<f64>() / answered_per_s;
        Some(Self {
            reads_per_s: of_a_disk(|counts| counts.reads),
            writes_per_s: of_a_disk(|counts| counts.writes),
            flushes_per_s: of_a_disk(|counts| counts.flushes),
            busiest_percent: rates(|counts| counts.busy_us).reduce(f64::max)? / 1e4,
            operations_per_request: of_a_request(|counts| counts.reads + counts.writes + counts.flushes),
            seeks_per_request: of_a_request(|counts| counts.seeks),
            read_bytes_per_request: of_a_request(|counts| counts.read_bytes),
            written_bytes_per_request: of_a_request(|counts| counts.written_bytes),
            answered_per_s,
        })
    }
}
