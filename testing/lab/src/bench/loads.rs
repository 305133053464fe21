//! The figures that come from running a scenario.

use anyhow::{Context, Result};

use super::{Bench, Figure, MEMORY_PER_NODE, has_memory_for};
use crate::report::{Class, Costs, Report, Waits};
use crate::scenario::{Choice, Scenario};

pub(super) const SMALL: [Class; 2] = [Class::SmallGet, Class::SmallPut];
/// A refusal is at once if it takes less than the shortest round trip.
const AT_ONCE_MS: f64 = 40.0;
/// Bytes per request only fall with more load, so `overhead` needs no more than this share of the bench's.
const OVERHEAD_SHARE: f64 = 0.25;
const CEILING_STEP: f64 = 1.25;
const CEILING_MS: f64 = 1_000.0;

pub(super) fn waits<'a>(report: &'a Report, phase: &str, class: Class) -> Result<&'a Waits> {
    report
        .phase(phase)
        .and_then(|phase| phase.waits.get(&class))
        .with_context(|| format!("no {} in {phase}", class.label()))
}

fn costs<'a>(report: &'a Report, phase: &str) -> Result<&'a Costs> {
    report.phase(phase).and_then(|phase| phase.costs.as_ref()).with_context(|| format!("no costs for {phase}"))
}

pub(super) fn taken_from(report: &Report, figures: impl IntoIterator<Item = Figure>) -> Vec<Figure> {
    figures.into_iter().map(|figure| figure.taken_from(report)).collect()
}

/// If the machine or the store does not carry the load, that run is shown, and then one at half of it.
pub fn peak(bench: &Bench) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    for (name, scale) in [("peak", bench.scale), ("peak-halved", bench.scale / 2.0)] {
        let scenario = Choice { scale: Some(scale), ..bench.choose("peak") }.scenario()?;
        let report = bench.run(&Scenario { name: name.into(), ..scenario })?;
        figures.extend(main_job(&report)?);
        if report.passed() && report.void.is_empty() {
            break;
        }
    }
    Ok(figures)
}

fn main_job(report: &Report) -> Result<Vec<Figure>> {
    let unsettled = report.convergence.as_ref().map_or(f64::NAN, |found| found.unsettled as f64);
    let mut figures = vec![
        Figure::new(format!("{}: load", report.scenario.name), costs(report, "cut")?.requests_per_s, "requests/s"),
        Figure::new("  wrong answers", report.wrong_answers as f64, "").at_most(0.0),
        Figure::new("  failed at connected sites", report.failures.values().sum::<usize>() as f64, "").at_most(0.0),
        Figure::new("  keys whose replicas differ at the end", unsettled, "").at_most(0.0),
    ];
    for (class, (trips, beyond)) in SMALL.into_iter().zip([(1.25, 1.05), (2.25, 1.25)]) {
        let (label, healthy) = (class.label(), waits(report, "healthy", class)?);
        figures.push(Figure::new(format!("  {label} p99, healthy"), healthy.p99, "ms"));
        for phase in ["cut", "choked"] {
            let waits = waits(report, phase, class)?;
            figures.extend([
                Figure::new(format!("  {label} p99, a site {phase}"), waits.p99, "ms"),
                Figure::new("    the same", waits.p99 / waits.trip, "trips").at_most(trips).beyond(beyond),
            ]);
        }
        let worst =
            report.phases.iter().filter_map(|phase| Some(phase.waits.get(&class)?.worst_5s_p99)).fold(0.0, f64::max);
        let worst = Figure::new(format!("  {label}, the worst 5 s"), worst / healthy.p99, "x healthy");
        figures.push(worst.at_most(2.0).beyond(1.2));
    }
    let refusals = report.phase("cut").and_then(|phase| phase.apart.as_ref()).context("the cut site sent nothing")?;
    let under_way = report.phase("healthy").and_then(|phase| phase.apart.as_ref());
    let longest_ms = under_way.map_or(0.0, |apart| apart.longest_ms).max(refusals.longest_ms);
    let costs = costs(report, "cut")?;
    let resident = report.phases.iter().filter_map(|phase| Some(phase.costs.as_ref()?.most_resident_mib));
    figures.extend([
        Figure::new("  a refusal in the cut site, longest", longest_ms / 1e3, "s").at_most(5.0),
        Figure::new("    p99 after the first 5 s", refusals.later_p99_ms, "ms").at_most(AT_ONCE_MS),
        Figure::new("  CPU of all nodes per request, a site cut", costs.cpu_us_per_request, "µs")
            .at_most(400.0)
            .beyond(150.0),
        Figure::new("  the largest node's memory", resident.fold(0.0, f64::max), "MiB").at_most(512.0).beyond(256.0),
    ]);
    Ok(taken_from(report, figures))
}

pub fn photos(bench: &Bench) -> Result<Vec<Figure>> {
    let report = bench.run(&bench.choose("photos").scenario()?)?;
    let mut figures = Vec::new();
    for class in SMALL {
        let idle = waits(&report, "idle-links", class)?.p99;
        figures.push(Figure::new(format!("photos: {} p99, idle links", class.label()), idle, "ms"));
        for phase in ["healthy", "cut", "healed", "choked"] {
            figures.push(
                Figure::new(format!("  {phase}"), waits(&report, phase, class)?.p99 / idle, "x that")
                    .at_most(1.5)
                    .beyond(1.1),
            );
        }
    }
    Ok(taken_from(&report, figures))
}

pub fn overhead(bench: &Bench) -> Result<Vec<Figure>> {
    let report = bench.run(
        &Choice { scale: Some(bench.scale * OVERHEAD_SHARE), seconds: None, ..bench.choose("overhead") }.scenario()?,
    )?;
    let mut figures = Vec::new();
    for (method, phase, bar) in [("GET", "gets", 800.0), ("PUT", "puts", 2_500.0)] {
        let Costs { requests_per_s, wan_bytes_per_request, .. } = *costs(&report, phase)?;
        let name = format!("WAN bytes of a 16-byte {method}, at {requests_per_s:.0} a second");
        figures.push(Figure::new(name, wan_bytes_per_request, "B").at_most(bar).beyond(bar / 2.0));
    }
    Ok(taken_from(&report, figures))
}

pub fn sizes(bench: &Bench, sizes: &[usize]) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    for &nodes in sizes {
        if !has_memory_for(nodes)? {
            let needed = nodes as u64 * MEMORY_PER_NODE;
            let name = format!("{nodes} nodes: idle WAN traffic (needs {} GiB of memory)", needed >> 30);
            figures.push(Figure::not_measured(name).at_most(5_000.0));
            continue;
        }
        let scenario = Choice { nodes: Some(nodes), ..bench.choose("idle") }.scenario()?;
        let report = bench.run(&Scenario { name: format!("idle-{nodes}"), ..scenario })?;
        let (loaded, idle) = (costs(&report, "light-load")?, costs(&report, "idle")?);
        let measured = [
            Figure::new(format!("{nodes} nodes: idle WAN traffic"), idle.wan_bytes_per_node_s, "B/s a node")
                .at_most(5_000.0)
                .beyond(1_000.0),
            Figure::new("  small GET p99 at 500 requests/s", waits(&report, "light-load", Class::SmallGet)?.p99, "ms"),
            Figure::new("  small PUT p99", waits(&report, "light-load", Class::SmallPut)?.p99, "ms"),
            Figure::new("  CPU per request", loaded.cpu_us_per_request, "µs"),
            Figure::new("  mean memory", loaded.mean_resident_mib, "MiB"),
            Figure::new("  connections in use", loaded.connections_per_node, "a node"),
        ];
        figures.extend(taken_from(&report, measured));
    }
    Ok(figures)
}

/// From the bench's scale upwards, with every site connected. A store carries a load if no request fails and the small
/// p99 is within a second. One that is slower than that when idle is taken as far as its first failure.
pub fn ceiling(bench: &Bench) -> Result<Vec<Figure>> {
    let (mut figures, mut was_quick) = (Vec::new(), false);
    for scale in std::iter::successors(Some(bench.scale), |scale| Some(scale * CEILING_STEP)) {
        let scenario =
            Choice { scale: Some(scale), until: Some("healthy".into()), ..bench.choose("peak") }.scenario()?;
        let report = bench.run(&Scenario { name: format!("ceiling-{scale:.3}"), ..scenario })?;
        let Costs { requests_per_s, nodes_cores, .. } = costs(&report, "healthy")?;
        let [get, put] = [waits(&report, "healthy", SMALL[0])?.p99, waits(&report, "healthy", SMALL[1])?.p99];
        let name = format!("{requests_per_s:.0} requests/s on {nodes_cores:.1} cores: small GET p99");
        let measured = [Figure::new(name, get, "ms"), Figure::new("  small PUT p99", put, "ms")];
        figures.extend(taken_from(&report, measured.map(|figure| figure.at_most(CEILING_MS))));
        let is_quick = get.max(put) <= CEILING_MS;
        if was_quick && !is_quick || !report.failures.is_empty() {
            break;
        }
        was_quick = is_quick;
    }
    Ok(figures)
}
