//! Work that has an end, which is catching up and moving: when half of its nodes had finished, 90% and the last.

use anyhow::Result;
use serde::Serialize;

use super::busy::Busy;
use super::text::{Rows, header, number};
use super::{Evidence, LineMetrics, Report, Sample, percentile};
use crate::fault::{Fault, LinkFault, NodeFault};
use crate::load::{Micros, SECOND};

#[derive(Serialize)]
pub struct Ending {
    /// In which it began. It may go on in later ones.
    pub phase: String,
    pub work: &'static str,
    /// From its start to the end of the load.
    pub watched_seconds: usize,
    /// The last to finish comes last.
    pub nodes: Vec<Finisher>,
}

#[derive(Serialize)]
pub struct Finisher {
    pub name: String,
    /// Infinite, and in JSON null, if it had not finished when the load ended.
    pub seconds: f64,
    /// Late copies or moving partitions: the most that it had until it finished, and what it had then.
    pub most: f64,
    pub left: f64,
    /// In percent, until it finished: computing, disk, and its site's line downwards.
    pub busy: [f64; 3],
}

#[derive(Clone, Copy, PartialEq)]
enum Work {
    /// It has finished once no late copy is older than its start. Newer ones keep coming.
    CatchUp,
    Move,
}

impl Work {
    fn amount(self, node: &LineMetrics) -> f64 {
        match self {
            Self::CatchUp => node.gauge(r#"late_copies{kind="entries"}"#) + node.gauge(r#"late_copies{kind="blocks"}"#),
            Self::Move => node.gauge("moving_partitions_here"),
        }
    }

    fn goes_on(self, node: &LineMetrics, second: usize) -> bool {
        self.amount(node) > 0.0 && (self == Self::Move || node.gauge("late_copy_seconds") > second as f64)
    }

    /// `samples` run from its start to the end of the load. `None` for a node that had none of it.
    fn of(self, evidence: &Evidence, samples: &[Sample], node: (usize, usize)) -> Option<Finisher> {
        let at = |second: usize| samples[second].calls.get(&node);
        let last = (0..samples.len()).rfind(|&second| at(second).is_some_and(|it| self.goes_on(it, second)))?;
        let end = (last + 1).min(samples.len() - 1);
        let (name, busy) = (evidence.name_of(node), Busy::new(evidence, &samples[..=end]));
        let line = busy.line_down.get(&evidence.plan.topology.names[node.0]);
        let amounts = || (0..=end).filter_map(at).map(|it| self.amount(it));
        Some(Finisher {
            seconds: if end > last { end as f64 } else { f64::INFINITY },
            most: amounts().fold(0.0, f64::max),
            left: amounts().next_back()?,
            busy: [busy.computing.get(&name), busy.disk.get(&name), line].map(|it| it.copied().unwrap_or(f64::NAN)),
            name,
        })
    }
}

impl Ending {
    /// A healed site's nodes catch up, all nodes do when the load falls, and a move is that of the added nodes.
    pub(super) fn all(evidence: &Evidence) -> Result<Vec<Self>> {
        let (scenario, mut endings) = (&evidence.plan.scenario, Vec::new());
        // Without a count for each second, no end can be timed.
        if evidence.samples.iter().any(|sample| sample.calls.is_empty()) {
            return Ok(endings);
        }
        let mut add = |at: Micros, work, takes_part: &dyn Fn((usize, usize)) -> bool| {
            endings.extend(Self::new(evidence, at, work, takes_part));
        };
        for ((earlier, _), (phase, span)) in scenario.spans().zip(scenario.spans().skip(1)) {
            if phase.load.unwrap_or(1.0) < earlier.load.unwrap_or(1.0) {
                add(span.start, Work::CatchUp, &|_| true);
            }
        }
        for event in scenario.events()? {
            match event.fault {
                Fault::Link(LinkFault::Heal { site }) => {
                    let healed = evidence.plan.topology.site(&site)?;
                    add(event.at, Work::CatchUp, &|(site, _)| site == healed);
                }
                Fault::Node(NodeFault::Apply) => {
                    add(event.at, Work::Move, &|node| !evidence.samples[0].calls.contains_key(&node));
                }
                _ => {}
            }
        }
        Ok(endings)
    }

    fn new(evidence: &Evidence, at: Micros, work: Work, takes_part: &dyn Fn((usize, usize)) -> bool) -> Option<Self> {
        let (scenario, samples) = (&evidence.plan.scenario, evidence.samples.get((at / SECOND) as usize..)?);
        let nodes = samples.last()?.calls.keys().copied().filter(|&node| takes_part(node));
        let mut nodes = Vec::from_iter(nodes.filter_map(|node| work.of(evidence, samples, node)));
        nodes.sort_by(|a, b| a.seconds.total_cmp(&b.seconds).then(a.left.total_cmp(&b.left)));
        Some(Self {
            phase: scenario.phases[scenario.phase_at(at)?].name.clone(),
            work: if work == Work::Move { "move" } else { "catch-up" },
            watched_seconds: samples.len() - 1,
            nodes,
        })
    }
}

impl Report {
    pub(super) fn ending_rows(&self) -> Rows {
        let titles =
            "phase|work|nodes|half|90%|all|the median's amount|the last|its amount|left|computing %|disk %|line %";
        let rows = self.endings.iter().filter_map(|Ending { phase, work, watched_seconds, nodes }| {
            let last = nodes.last()?;
            let rank =
                |of: fn(&Finisher) -> f64, percent| percentile(&mut Vec::from_iter(nodes.iter().map(of)), percent);
            let seconds = |percent| match rank(|it| it.seconds, percent) {
                f64::INFINITY => format!("over {watched_seconds}"),
                seconds => number(seconds, 0),
            };
            let mut row = vec![phase.clone(), work.to_string(), nodes.len().to_string()];
            row.extend([50.0, 90.0, 100.0].map(seconds));
            row.extend([number(rank(|it| it.most, 50.0), 0), last.name.clone()]);
            row.extend([last.most, last.left].into_iter().chain(last.busy).map(|figure| number(figure, 0)));
            Some(row)
        });
        [header(titles)].into_iter().chain(rows).collect()
    }
}

#[test]
fn catching_up_ends_once_the_oldest_late_copy_is_newer_than_its_start() {
    let late = |count: u32, age: u32| {
        let metrics = format!("cobble_late_copies{{kind=\"entries\"}} {count}\ncobble_late_copy_seconds {age}");
        LineMetrics::from_metrics(&metrics)
    };
    assert_eq!(
        [late(9, 31), late(9, 29), late(0, 31)].map(|node| Work::CatchUp.goes_on(&node, 30)),
        [true, false, false]
    );
}
