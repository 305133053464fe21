//! What each node of this site puts on its line. They tell each other while the line is busy.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use cobble_host::net::Carried;
use cobble_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Direction, budget::Load};

/// A load is the mean over this time: a hundred small bodies on the thinnest line.
pub(super) const SPAN: Duration = Duration::from_millis(400);
/// Between two reports a node waits this long for each node of its site, so that a large site sends no more of them a node.
const PAUSE_PER_NODE: Duration = Duration::from_millis(14);
/// In bytes a second. A node with less keeps its load to itself.
const IDLE_LOAD: f64 = 10e3;
/// A report counts for this long after the next one was due.
const REPORT_LIFE: Duration = Duration::from_millis(600);

/// By [`Direction`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReportLoad(pub(super) [Report; 2]);

/// Rates are in bytes a second.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Report {
    pub load: Load<u32>,
    /// The line's rate and its congestion level, in hundredths, as the sender sees them.
    pub capacity: Option<u32>,
    pub level: u16,
}

impl Report {
    /// Whether the line has lately had a queue, or would be a tenth full if all nodes were as busy.
    pub(super) fn matters(&self, nodes_in_site: usize) -> bool {
        let load = self.load.map(f64::from).total();
        let is_much = |capacity: u32| load * nodes_in_site as f64 > f64::from(capacity) / 10.0;
        load > IDLE_LOAD && (self.level > 0 || self.capacity.is_some_and(is_much))
    }
}

#[derive(Default)]
pub(super) struct Loads {
    /// The oldest first.
    carried: VecDeque<(Instant, Carried)>,
    reports: BTreeMap<NodeId, (Instant, ReportLoad)>,
    reported: Option<Instant>,
}

impl Loads {
    pub(super) fn note(&mut self, carried: Carried, nodes_in_site: usize, now: Instant) {
        self.carried.push_back((now, carried));
        while self.carried.get(1).is_some_and(|(at, _)| now - *at >= SPAN) {
            self.carried.pop_front();
        }
        self.reports.retain(|_, (at, _)| now - *at < REPORT_LIFE + PAUSE_PER_NODE * nodes_in_site as u32);
    }

    pub(super) fn hear(&mut self, neighbour: NodeId, report: ReportLoad) {
        self.reports.insert(neighbour, (Instant::now(), report));
    }

    pub(super) fn own(&self, direction: Direction) -> Load {
        let Some(((since, first), (until, last))) = self.carried.front().zip(self.carried.back()) else {
            return Load::default();
        };
        let [first, last] = [first, last].map(|it| if direction == Direction::Out { it.sent } else { it.received });
        let seconds = (*until - *since).max(SPAN).as_secs_f64();
        let [small, blocks, repair] = std::array::from_fn(|class| last[class].saturating_sub(first[class]));
        Load { small, blocks, repair }.map(|bytes| bytes as f64 / seconds)
    }

    pub(super) fn of_neighbours(&self, direction: Direction) -> impl Iterator<Item = Report> + Clone {
        self.reports.values().map(move |(_, report)| report.0[direction as usize])
    }

    pub(super) fn take_turn_to_report(&mut self, nodes_in_site: usize, now: Instant) -> bool {
        let is_due = self.reported.is_none_or(|at| now - at >= PAUSE_PER_NODE * nodes_in_site as u32);
        self.reported = if is_due { Some(now) } else { self.reported };
        is_due
    }
}
