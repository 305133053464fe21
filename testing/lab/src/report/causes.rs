//! What small requests waited for, by the gateways' own count: the typical one, and the slowest 1%.
//!
//! A gateway counts in classes by length of wait. So the requests between two ranks are the classes that cover them, each
//! weighted by how much of it lies between. Failed requests have no class.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::text::{Rows, header, number};
use super::{Evidence, LineMetrics, Report, samples_of};
use crate::load::Micros;

const CAUSES: [&str; 7] = ["distance", "line", "disk_read", "commit", "late_replica", "further_rounds", "rest"];
const OPERATIONS: [(&str, &str); 2] = [("GetObject", "GET"), ("PutObject", "PUT")];
const RANKS: [(&str, Range<f64>); 3] = [("mean", 0.0..1.0), ("typical", 0.45..0.55), ("slowest 1%", 0.99..1.0)];

/// The mean of some of a phase's requests.
#[derive(Serialize)]
pub struct Causes {
    pub request: &'static str,
    pub which: &'static str,
    pub ms: BTreeMap<&'static str, f64>,
    /// The share of these requests that came in through each node.
    pub gateways: BTreeMap<String, f64>,
}

#[derive(Default)]
struct WaitClass {
    /// By gateway.
    requests: BTreeMap<String, f64>,
    seconds: [f64; CAUSES.len()],
}

/// By the longest wait of each, in milliseconds.
#[derive(Default)]
struct Classes(BTreeMap<u64, WaitClass>);

impl Classes {
    fn add(&mut self, operation: &str, gateway: &str, (before, after): (&LineMetrics, &LineMetrics)) {
        let (rise, prefix) = (|name: &str| after.gauge(name) - before.gauge(name), "small_requests");
        for name in after.0.keys() {
            let Some(labels) = name.strip_prefix(prefix).and_then(|labels| labels.strip_suffix('}')) else { continue };
            let bound = labels.strip_prefix(&format!(r#"{{operation="{operation}",up_to=""#));
            let Some(bound) = bound.and_then(|bound| bound.trim_end_matches('"').parse::<f64>().ok()) else { continue };
            let class = self.0.entry((bound * 1e3) as u64).or_default();
            class.requests.insert(gateway.into(), rise(name));
            for (sum, cause) in class.seconds.iter_mut().zip(CAUSES) {
                *sum += rise(&format!(r#"small_wait_seconds{labels},cause="{cause}"}}"#));
            }
        }
    }

    fn between(&self, request: &'static str, (which, ranks): (&'static str, Range<f64>)) -> Option<Causes> {
        let size = |class: &WaitClass| class.requests.values().sum::<f64>();
        let all: f64 = self.0.values().map(size).sum();
        let (from, to, mut below) = (ranks.start * all, ranks.end * all, 0.0);
        let mut causes = Causes { request, which, ms: BTreeMap::new(), gateways: BTreeMap::new() };
        for class in self.0.values().filter(|class| size(class) > 0.0) {
            let within = (to.min(below + size(class)) - from.max(below)).max(0.0);
            let weight = within / size(class) / (to - from);
            below += size(class);
            for (cause, seconds) in CAUSES.into_iter().zip(class.seconds) {
                *causes.ms.entry(cause).or_default() += weight * seconds * 1e3;
            }
            for (gateway, requests) in &class.requests {
                *causes.gateways.entry(gateway.clone()).or_default() += weight * requests;
            }
        }
        (all > 0.0).then_some(causes)
    }
}

impl Causes {
    /// It leaves out the gateways of sites that are away for most of the phase.
    pub(super) fn all(evidence: &Evidence, span: &Range<Micros>) -> Vec<Self> {
        let Some([first, .., last]) = samples_of(evidence, span) else { return Vec::new() };
        let (middle, of_newcomer) = (span.start.midpoint(span.end), LineMetrics::default());
        let of_operation = |(operation, request)| {
            let mut classes = Classes::default();
            for (node, after) in last.calls.iter().filter(|((site, _), _)| !evidence.is_unreachable(*site, middle)) {
                classes.add(
                    operation,
                    &evidence.name_of(*node),
                    (first.calls.get(node).unwrap_or(&of_newcomer), after),
                );
            }
            RANKS.into_iter().filter_map(move |ranks| classes.between(request, ranks))
        };
        OPERATIONS.into_iter().flat_map(of_operation).collect()
    }

    /// The site, or else the node, through which most of them came.
    fn most_through(&self, by_site: bool) -> String {
        let mut shares = BTreeMap::<&str, f64>::new();
        for (gateway, share) in &self.gateways {
            *shares.entry(gateway.split_once('/').filter(|_| by_site).map_or(gateway, |it| it.0)).or_default() += share;
        }
        let most = shares.into_iter().max_by(|a, b| a.1.total_cmp(&b.1));
        most.map(|(name, share)| format!("{name} {:.0}%", share * 100.0)).unwrap_or_default()
    }
}

impl Report {
    pub(super) fn cause_rows(&self) -> Rows {
        let titles = format!("phase|request|which|in all|{}|most through|and through", CAUSES.join("|"));
        let mut rows = vec![header(&titles.replace('_', " "))];
        for (phase, causes) in self.phases.iter().flat_map(|phase| phase.causes.iter().map(move |it| (phase, it))) {
            let mut row = vec![phase.name.clone(), causes.request.into(), causes.which.into()];
            row.push(number(causes.ms.values().sum(), 0));
            row.extend(CAUSES.map(|cause| number(causes.ms[cause], 0)));
            row.extend([true, false].map(|by_site| causes.most_through(by_site)));
            rows.push(row);
        }
        rows
    }
}

#[test]
fn the_slowest_are_drawn_from_the_last_classes_and_only_from_this_phase() {
    let counted = |classes: &[(&str, u32, &str, f64)]| {
        let lines = classes.iter().map(|(bound, requests, cause, seconds)| {
            let labels = format!(r#"operation="GetObject",up_to="{bound}""#);
            format!(
                "cobble_small_requests{{{labels}}} {requests}\n\
                 cobble_small_wait_seconds{{{labels},cause=\"{cause}\"}} {seconds}\n"
            )
        });
        LineMetrics::from_metrics(&lines.collect::<String>())
    };
    let mut classes = Classes::default();
    let (before, after) = (counted(&[("+Inf", 50, "line", 500.0)]), counted(&[("+Inf", 55, "line", 515.0)]));
    classes.add("GetObject", "lyon/0", (&before, &after));
    classes.add("GetObject", "pune/0", (&counted(&[]), &counted(&[("0.1", 995, "distance", 995.0 * 0.08)])));
    let [_, typical, slowest] = RANKS.map(|ranks| classes.between("GET", ranks).unwrap());
    let ms = |causes: &Causes| ["distance", "line"].map(|cause| causes.ms[cause].round());
    assert_eq!([ms(&typical), ms(&slowest)], [[80.0, 0.0], [40.0, 1500.0]]);
    assert_eq!((typical.most_through(true), (slowest.gateways["lyon/0"] * 100.0).round()), ("pune 100%".into(), 50.0));
}
