//! What each kind of call put on each site's line, by the nodes' own count.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Sample, Site};

/// The kinds, each with its calls. Members wait for the first [`AWAITED`].
pub const KINDS: [(&str, &[&str]); 7] = [
    ("reads", &["Read", "Range", "Sketch", "SketchUntil", "FoundFolders"]),
    ("writes", &["FastWrite", "RelayedBody", "Confirm", "Acknowledged", "Ask"]),
    ("block reads", &["ReadBlock", "RelayBlock"]),
    ("block writes", &["HoldBlock"]),
    // Also write-backs and the second trips of busy keys, which are few.
    ("third copies", &["Store", "PassOn"]),
    ("block copies", &["FetchBlock", "HintBlock", "HasBlocks"]),
    ("repair", &["Compare", "Summarise", "Open", "Descend", "Fetch", "Fill"]),
];
const AWAITED: usize = 4;
const MISSES: &str = "cache_misses";
/// The lab adds this one itself.
pub(super) const CPU: &str = "cpu_seconds";

/// One node's metrics of its line, by their names with their labels.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LineMetrics(pub(super) BTreeMap<String, f64>);

impl LineMetrics {
    pub fn from_metrics(metrics: &str) -> Self {
        let parse = |line: &str| {
            let (name, value) = line.strip_prefix("cobble_")?.rsplit_once(' ')?;
            // The load's records say more than the counts of all requests do.
            Some((name.to_owned(), value.parse().ok().filter(|_| !name.starts_with("s3_"))?))
        };
        Self(metrics.lines().filter_map(parse).collect())
    }

    pub fn with_cpu(mut self, since_the_first_start: Duration) -> Self {
        self.0.insert(CPU.into(), since_the_first_start.as_secs_f64());
        self
    }

    /// Adds to these totals what a node has counted between two answers, across a restart too, and takes its gauges.
    pub fn go_on(&mut self, last: &mut Self, now: Self) {
        let is_count = |name: &str| name.starts_with("line_bytes") || name.starts_with("small_") || name == MISSES;
        let has_restarted = last.0.iter().any(|(name, value)| is_count(name) && now.gauge(name) < *value);
        for (name, value) in &now.0 {
            let (total, before) = (self.gauge(name), if has_restarted { 0.0 } else { last.gauge(name) });
            self.0.insert(name.clone(), if is_count(name) { total + value - before } else { *value });
        }
        *last = now;
    }

    pub fn has_late_copies(&self) -> bool {
        self.0.iter().any(|(name, count)| name.starts_with("late_copies") && *count > 0.0)
    }

    pub(super) fn cache_misses(&self) -> f64 {
        self.gauge(MISSES)
    }

    /// The bytes that it has sent up its line, by call.
    fn sent(&self) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().filter_map(|(name, bytes)| {
            Some((name.strip_prefix(r#"line_bytes{call=""#)?.strip_suffix(r#"",direction="up"}"#)?, *bytes))
        })
    }

    pub(super) fn gauge(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or(0.0)
    }

    fn of(&self, direction: &str, calls: &[&str]) -> f64 {
        calls.iter().map(|call| self.gauge(&format!(r#"line_bytes{{call="{call}",direction="{direction}"}}"#))).sum()
    }
}

/// What has only two copies, and how long the oldest has waited.
#[derive(Clone, Copy, Default, Serialize)]
pub struct LateCopies {
    pub entries: f64,
    pub blocks: f64,
    pub seconds: f64,
    /// How far into the phase it first fell to a hundredth of what it was at its start, in seconds.
    pub made_after: Option<usize>,
}

impl LateCopies {
    /// At the last of a phase's samples.
    pub(super) fn after(samples: &[Sample]) -> Option<Self> {
        let (first, last) = (Self::at(samples.first()?), Self::at(samples.last()?));
        let is_made = |now: Self| (now.entries + now.blocks) * 100.0 < first.entries + first.blocks;
        let made_after = samples.iter().position(|sample| !sample.calls.is_empty() && is_made(Self::at(sample)));
        Some(Self { made_after, ..last })
    }

    fn at(sample: &Sample) -> Self {
        sample.calls.values().fold(Self::default(), |sum, node| Self {
            entries: sum.entries + node.gauge(r#"late_copies{kind="entries"}"#),
            blocks: sum.blocks + node.gauge(r#"late_copies{kind="blocks"}"#),
            seconds: sum.seconds.max(node.gauge("late_copy_seconds")),
            made_after: None,
        })
    }
}

/// One direction of a site's line in one phase, in Mbit/s.
#[derive(Clone, Debug, Serialize)]
pub struct LineUse {
    pub direction: &'static str,
    /// Without faults.
    pub rate: f64,
    /// In the order of [`KINDS`].
    pub kinds: [f64; KINDS.len()],
    /// Other calls, acknowledgements, parity, and packets that were lost or sent again.
    pub rest: f64,
}

impl LineUse {
    /// `nodes` has the counts of each of the site's nodes, before and after.
    pub(super) fn new(
        direction: &'static str,
        (offered, rate): (f64, f64),
        nodes: &[(&LineMetrics, &LineMetrics)],
        seconds: f64,
    ) -> Self {
        let kinds = KINDS.map(|(_, calls)| {
            let rises = nodes.iter().map(|(before, after)| after.of(direction, calls) - before.of(direction, calls));
            rises.map(|bytes| bytes.max(0.0) * 8e-6 / seconds).sum()
        });
        Self { direction, rate, kinds, rest: (offered - kinds.iter().sum::<f64>()).max(0.0) }
    }

    pub fn awaited(&self) -> f64 {
        self.kinds[..AWAITED].iter().sum()
    }

    pub fn total(&self) -> f64 {
        self.kinds.iter().sum::<f64>() + self.rest
    }
}

/// All lines together in one phase, upwards.
#[derive(Serialize)]
pub struct AllLines {
    pub used: LineUse,
    /// In Mbit/s. These include calls that belong to none of the [`KINDS`].
    pub calls: BTreeMap<String, f64>,
}

impl AllLines {
    pub(super) fn new(sites: &[Site], samples: &[Sample]) -> Option<Self> {
        let [first, .., last] = samples else { return None };
        let lines = || sites.iter().flat_map(|site| &site.line).filter(|used| used.direction == "up");
        let used = LineUse {
            direction: lines().next()?.direction,
            rate: sites.iter().map(|site| site.rate_mbit).sum(),
            kinds: std::array::from_fn(|kind| lines().map(|used| used.kinds[kind]).sum()),
            rest: lines().map(|used| used.rest).sum(),
        };
        let mut calls = BTreeMap::new();
        for (sample, sign) in [(last, 1.0), (first, -1.0)] {
            for (call, bytes) in sample.calls.values().flat_map(LineMetrics::sent) {
                *calls.entry(call.to_owned()).or_default() += sign * bytes * 8e-6 / (samples.len() - 1) as f64;
            }
        }
        Some(Self { used, calls })
    }

    pub fn percent(&self, mbit: f64) -> f64 {
        100.0 * mbit / self.used.rate
    }
}

#[test]
fn counts_go_on_across_a_restart_and_gauges_do_not() {
    let (mut totals, mut last) = (LineMetrics::default(), LineMetrics::default());
    for (misses, late) in [(10, 7), (25, 9), (4, 2), (6, 1)] {
        let metrics = format!("cobble_cache_misses {misses}\ncobble_late_copy_seconds {late}");
        totals.go_on(&mut last, LineMetrics::from_metrics(&metrics));
    }
    assert_eq!([totals.cache_misses(), totals.gauge("late_copy_seconds")], [31.0, 1.0]);
}

#[test]
fn calls_are_summed_by_kind_and_what_no_call_explains_is_the_rest() {
    let counted = |read: u32, fetch: u32| {
        LineMetrics::from_metrics(&format!(
            "cobble_line_bytes{{call=\"Read\",direction=\"up\"}} {read}.0\n\
             cobble_line_bytes{{call=\"Read\",direction=\"down\"}} 77.0\n\
             cobble_line_bytes{{call=\"Fetch\",direction=\"up\"}} {fetch}.0\n"
        ))
    };
    let used = LineUse::new("up", (10.0, 20.0), &[(&counted(250_000, 0), &counted(750_000, 750_000))], 2.0);
    assert_eq!([used.awaited(), used.rest, used.total()].map(f64::round), [2.0, 5.0, 10.0]);
}
