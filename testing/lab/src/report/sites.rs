//! What each site's line carried in a phase, and what its members got for it.

use std::ops::Range;

use serde::Serialize;

use super::waits::{Class, percentile};
use super::{Evidence, LineMetrics, LineUse, samples_of};
use crate::load::{Micros, Record, SECOND};

#[derive(Clone, Debug, Serialize)]
pub struct Site {
    pub name: String,
    /// Of its line, without faults.
    pub rate_mbit: f64,
    /// What was offered to its line, packets that the line then dropped included.
    pub up_mbit: f64,
    pub down_mbit: f64,
    /// The busier direction, over the line's rate without faults.
    pub full_percent: f64,
    /// Up and down. Empty if the store does not count its calls.
    pub line: Vec<LineUse>,
    pub answered_per_s: f64,
    pub failed_per_s: f64,
    /// Of its small GETs and PUTs that succeeded.
    pub small_p50_ms: f64,
    pub small_p99_ms: f64,
    /// How long an error took to come.
    pub refusal_p99_ms: f64,
}

impl Site {
    /// None unless lines are the limit. `records` are those of all sites.
    pub fn all(evidence: &Evidence, records: &[&Record], span: &Range<Micros>) -> Vec<Self> {
        let Some([first, .., last]) = samples_of(evidence, span) else { return Vec::new() };
        let (wan, topology) = (last.wan.since(&first.wan), &evidence.plan.topology);
        let seconds = ((span.end - span.start) / SECOND) as f64;
        let describe = |site: usize| {
            let mbit = |bytes: u64| bytes as f64 * 8e-6 / seconds;
            let up_mbit = mbit(wan.sent.get(site)?.iter().map(|traffic| traffic.bytes).sum());
            let down_mbit = mbit(wan.received.get(site)?.bytes);
            let (failed, answered): (Vec<&Record>, Vec<&Record>) =
                records.iter().filter(|record| record.site == site).partition(|record| record.failed());
            let small = answered.iter().filter(|record| Class::of(record) <= Class::SmallPut);
            let mut small: Vec<_> = small.map(|record| record.wait_ms()).collect();
            let mut refusals: Vec<_> = failed.iter().map(|record| record.to_answer_ms()).collect();
            let rate = topology.lines[site].mbit?;
            let (after, of_newcomer) = (last.calls.range((site, 0)..(site + 1, 0)), LineMetrics::default());
            let after = after.filter(|_| !first.calls.is_empty());
            let nodes =
                Vec::from_iter(after.map(|(node, after)| (first.calls.get(node).unwrap_or(&of_newcomer), after)));
            let line = [("up", up_mbit), ("down", down_mbit)]
                .map(|(direction, offered)| LineUse::new(direction, (offered, rate), &nodes, seconds));
            Some(Self {
                line: line.into_iter().filter(|used| used.total() > used.rest).collect(),
                name: topology.names[site].clone(),
                rate_mbit: rate,
                up_mbit,
                down_mbit,
                full_percent: up_mbit.max(down_mbit) * 100.0 / rate,
                answered_per_s: answered.len() as f64 / seconds,
                failed_per_s: failed.len() as f64 / seconds,
                small_p50_ms: percentile(&mut small, 50.0),
                small_p99_ms: percentile(&mut small, 99.0),
                refusal_p99_ms: percentile(&mut refusals, 99.0),
            })
        };
        (0..topology.sites()).filter_map(describe).collect()
    }
}
