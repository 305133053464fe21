//! From what the desktops and routers of separate machines printed to the samples that the lab takes on one.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use super::{Evidence, LineMetrics, Sample};
use crate::load::SECOND;
use crate::lone_desktop::Observation;
use crate::wan::Counts;
use crate::wan::router::Carried;

/// A line is printed just after its second has begun.
const PRINTED_WITHIN: Duration = Duration::from_millis(900);

impl Evidence {
    /// Each of them has a line for each second, in order.
    pub fn add_machines(&mut self, mut desktops: Vec<Vec<Observation>>, routers: &[Vec<Carried>]) {
        desktops.retain(|lines| !lines.is_empty());
        let disk =
            |lines: &Vec<Observation>| (self.name_of(lines[0].node), lines.iter().map(|it| it.reading).collect());
        self.disks = desktops.iter().map(disk).collect();
        if routers.is_empty() {
            return;
        }
        let mut desktops = Vec::from_iter(desktops.into_iter().map(|lines| (lines.into_iter().peekable(), None)));
        let (mut last, mut totals) = (BTreeMap::<_, LineMetrics>::new(), BTreeMap::<_, LineMetrics>::new());
        for second in 0..=self.plan.scenario.end() / SECOND {
            let until = self.plan.start + Duration::from_secs(second) + PRINTED_WITHIN;
            let mut files = Vec::new();
            for (lines, latest) in &mut desktops {
                let mut of_this_second = BTreeMap::new();
                while let Some(line) = lines.next_if(|line| line.reading.at < until) {
                    if let Some(now) = line.metrics {
                        totals.entry(line.node).or_default().go_on(last.entry(line.node).or_default(), now);
                    }
                    (of_this_second, *latest) = (line.files, Some((line.usage, line.reading)));
                }
                files.push(of_this_second);
            }
            let latest = || desktops.iter().filter_map(|(_, latest)| *latest);
            let resident = || latest().map(|(usage, _)| usage.resident_bytes);
            let first = totals.values().next();
            self.samples.push(Sample {
                handovers: first.map(|first| ["planned_moves", "partitions_changing_hands"].map(|it| first.gauge(it))),
                wan: self.counts_before(until, routers),
                flows: 0,
                calls: totals.clone(),
                nodes: latest().count(),
                nodes_cpu_s: latest().map(|(usage, _)| usage.cpu.as_secs_f64()).sum(),
                clients_cpu_s: 0.0,
                lab_cpu_s: 0.0,
                resident_bytes: resident().sum(),
                most_resident_bytes: resident().max().unwrap_or(0),
                disks: latest().map(|(_, reading)| reading).collect(),
                files,
                moving_partitions: first.map(|first| first.gauge("moving_partitions")),
            });
        }
    }

    fn counts_before(&self, time: SystemTime, routers: &[Vec<Carried>]) -> Counts {
        let sites = self.plan.topology.sites();
        let nothing = vec![Default::default(); sites];
        let mut counts = Counts { sent: vec![nothing.clone(); sites], received: nothing, ..Counts::default() };
        for carried in routers.iter().filter_map(|lines| lines[..lines.partition_point(|it| it.at < time)].last()) {
            if let Some((sent, received)) = carried.line.clone().filter(|_| carried.site < sites) {
                (counts.sent[carried.site], counts.received[carried.site]) = (sent, received);
            }
            counts.health.delivered += carried.health.delivered;
            counts.health.late += carried.health.late;
            counts.health.missed += carried.health.missed;
        }
        counts
    }
}
