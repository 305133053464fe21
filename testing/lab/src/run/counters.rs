//! The counts that take a while to get, and so are taken beside the samples: nodes' own, and those of files.

use std::collections::BTreeMap;

use super::director::Director;
use crate::cluster::Node;
use crate::desktop::{Counts, Desktop};
use crate::load::{Micros, SECOND};
use crate::report::LineMetrics;

/// By site and number.
type ByNode = BTreeMap<(usize, usize), LineMetrics>;

impl Director<'_> {
    fn seconds(&self) -> impl Iterator<Item = Micros> {
        (0..=self.plan.scenario.end()).step_by(SECOND as usize)
    }

    /// Asks all nodes at the end of each phase, or every second in a trace or on desktops, where lines are the limit. A
    /// node that does not answer keeps its last counts, and one that has restarted goes on from them.
    pub(super) fn count_calls(&self) -> BTreeMap<Micros, ByNode> {
        let ask = |node: &Node| {
            let metrics = node.ask_admin(self.cluster.rig, "/metrics/line").ok()?;
            Some(((node.site, node.number), LineMetrics::from_metrics(&metrics).with_cpu(node.usage().cpu)))
        };
        let scenario = &self.plan.scenario;
        let has_lines = self.plan.topology.lines.iter().any(|line| line.mbit.is_some());
        let is_due = |time: &Micros| {
            self.traces || scenario.desktops.is_some() || scenario.spans().any(|(_, span)| span.end == *time)
        };
        std::thread::scope(|scope| {
            let ask_all =
                || Vec::from_iter(self.cluster.nodes().into_iter().map(|node| scope.spawn(move || ask(&node))));
            let mut asked = Vec::new();
            for time in self.seconds().filter(is_due).take_while(|&time| has_lines && self.sleep_until(time)) {
                let asking = ask_all();
                // A thread keeps its stack until it is joined.
                let answers = move || ByNode::from_iter(asking.into_iter().filter_map(|it| it.join().ok()?));
                asked.push((time, scope.spawn(answers)));
            }
            let (mut last, mut totals, mut counts) = (ByNode::new(), ByNode::new(), BTreeMap::new());
            for (time, answers) in asked {
                for (node, now) in answers.join().unwrap_or_default() {
                    totals.entry(node).or_default().go_on(last.entry(node).or_default(), now);
                }
                counts.insert(time, totals.clone());
            }
            counts
        })
    }

    /// For each second and each disk, what was done in the second before, by kind of file.
    pub(super) fn count_by_file(&self) -> Vec<Vec<BTreeMap<String, Counts>>> {
        let take =
            |_| self.cluster.nodes().iter().flat_map(|node| &node.desktop).map(Desktop::take_counts_by_file).collect();
        self.seconds().take_while(|&time| self.sleep_until(time)).map(take).collect()
    }
}
