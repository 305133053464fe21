//! What each kind of call put on each site's line, by the nodes' own count.

use std::collections::BTreeMap;

use serde::Serialize;

/// The kinds, each with its calls. Members wait for the first [`AWAITED`].
pub const KINDS: [(&str, &[&str]); 7] = [
    ("reads", &["Read", "Range", "Sketch", "FoundFolders"]),
    ("writes", &["FastWrite", "RelayedBody", "Confirm", "Acknowledged", "Ask"]),
    ("block reads", &["ReadBlock", "RelayBlock"]),
    ("block writes", &["HoldBlock"]),
    // Also write-backs and the second trips of busy keys, which are few.
    ("third copies", &["Store", "PassOn"]),
    ("block copies", &["FetchBlock", "HintBlock", "HasBlocks"]),
    ("repair", &["Compare", "Summarise", "Open", "Descend", "Fetch", "Fill"]),
];
const AWAITED: usize = 4;

/// One node's metrics of its line, by their names with their labels.
#[derive(Clone, Default)]
pub struct LineMetrics(pub(super) BTreeMap<String, f64>);

impl LineMetrics {
    pub fn from_metrics(metrics: &str) -> Self {
        let parse = |line: &str| {
            let (name, value) = line.strip_prefix("cobble_")?.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        Self(metrics.lines().filter_map(parse).collect())
    }

    fn gauge(&self, name: &str) -> f64 {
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
}

impl LateCopies {
    pub(super) fn of<'a>(nodes: impl Iterator<Item = &'a LineMetrics>) -> Self {
        nodes.fold(Self::default(), |sum, node| Self {
            entries: sum.entries + node.gauge(r#"late_copies{kind="entries"}"#),
            blocks: sum.blocks + node.gauge(r#"late_copies{kind="blocks"}"#),
            seconds: sum.seconds.max(node.gauge("late_copy_seconds")),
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
