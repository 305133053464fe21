//! How much of a stretch of time each node computed, each disk worked, and each line sent.

use std::collections::BTreeMap;

use serde::Serialize;

use super::calls::CPU;
use super::text::{Rows, header, number};
use super::{Evidence, Report, Sample, percentile};

/// In percent, by the name of each node or site.
#[derive(Default, Serialize)]
pub struct Busy {
    /// Of one core.
    pub computing: BTreeMap<String, f64>,
    pub disk: BTreeMap<String, f64>,
    /// What was offered to a line, over its rate without faults.
    pub line_up: BTreeMap<String, f64>,
    pub line_down: BTreeMap<String, f64>,
}

impl Busy {
    pub(super) fn new(evidence: &Evidence, samples: &[Sample]) -> Self {
        let mut busy = Self::default();
        let [first, .., last] = samples else { return busy };
        let (topology, seconds) = (&evidence.plan.topology, (samples.len() - 1) as f64);
        for (node, after) in &last.calls {
            let used = first.calls.get(node).map(|before| (after.gauge(CPU) - before.gauge(CPU)) * 100.0 / seconds);
            busy.computing.extend(used.map(|used| (evidence.name_of(*node), used)));
        }
        for (disk, (name, _)) in evidence.disks.iter().enumerate() {
            let files = samples[1..].iter().filter_map(|sample| sample.files.get(disk)).flat_map(BTreeMap::values);
            let busy_us = files.map(|counts| counts.busy_us).reduce(|a, b| a + b);
            busy.disk.extend(busy_us.map(|busy_us| (name.clone(), busy_us as f64 / 1e4 / seconds)));
        }
        let wan = last.wan.since(&first.wan);
        for (site, (sent, received)) in wan.sent.iter().zip(&wan.received).enumerate() {
            let Some(mbit) = topology.lines[site].mbit else { continue };
            let share = |bytes: u64| (topology.names[site].clone(), bytes as f64 * 8e-4 / mbit / seconds);
            busy.line_up.extend([share(sent.iter().map(|traffic| traffic.bytes).sum())]);
            busy.line_down.extend([share(received.bytes)]);
        }
        busy
    }
}

impl Report {
    pub(super) fn busy_rows(&self) -> Rows {
        let spread = |shares: &BTreeMap<String, f64>| {
            let mut values = Vec::from_iter(shares.values().copied());
            let [half, most] = [50.0, 90.0].map(|percent| number(percentile(&mut values, percent), 0));
            let busiest = shares.iter().max_by(|a, b| a.1.total_cmp(b.1));
            busiest.map_or("-".into(), |(name, share)| format!("{half}, {most}, {share:.0} {name}"))
        };
        let rows = self.phases.iter().filter_map(|phase| {
            let Busy { computing, disk, line_up, line_down } = phase.busy.as_ref()?;
            let cells = [computing, disk, line_up, line_down].map(spread);
            (!computing.is_empty()).then(|| [phase.name.clone()].into_iter().chain(cells).collect())
        });
        [header("phase|computing, of one core|disk|line up|line down")].into_iter().chain(rows).collect()
    }
}
