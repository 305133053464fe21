//! The figures of home lines: the share of the peak that they carry, and what a line does that is offered too much.

use anyhow::{Context, Result};

use super::loads::{SMALL, taken_from, waits};
use super::{Bench, Figure};
use crate::report::{Class, Report, Site};
use crate::scenario::{Choice, Scenario};

/// A share of the peak is carried if no gate is missed, and the small p99 with a site cut or choked is within this.
const MOST_TRIPS: f64 = 1.25;
const SHARES: [f64; 4] = [0.25, 0.5, 0.75, 1.0];

/// Raises the load on each map until it is no longer carried. A small machine shrinks lines and load together.
pub fn carried(bench: &Bench, load: &str, (bar, beyond): (f64, f64)) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    for map in ["world", "continent"] {
        let mut carried = 0.0;
        for share in SHARES {
            let set = vec![format!("links.map='{map}'")];
            let choice = Choice { scale: Some(share), shrink: Some(bench.scale), set, ..bench.choose(load) };
            let report = bench.run(&Scenario { name: format!("{load}-{map}-{share}"), ..choice.scenario()? })?;
            let (trips, measured) = at_one_share(&report)?;
            // Finding the limit means going past it, so only a wrong answer fails the group.
            anyhow::ensure!(report.wrong_answers == 0, "{} gave wrong answers", report.scenario.name);
            if report.passed() {
                figures.extend(taken_from(&report, measured));
            }
            if !(report.passed() && report.void.is_empty() && trips <= MOST_TRIPS) {
                break;
            }
            carried = share;
        }
        let name = format!("{load}, {map}: carried within {MOST_TRIPS} trips");
        figures.push(Figure::new(name, carried, "of the peak").at_least(bar).beyond(beyond));
    }
    Ok(figures)
}

/// The worst small p99 with a site cut or choked, in trips, and the figures to show.
fn at_one_share(report: &Report) -> Result<(f64, Vec<Figure>)> {
    let mut trips: f64 = 0.0;
    for (phase, class) in ["cut", "choked"].into_iter().flat_map(|phase| SMALL.map(|class| (phase, class))) {
        let waits = waits(report, phase, class)?;
        trips = trips.max(waits.p99 / waits.trip);
    }
    let mut figures = vec![Figure::new(format!("{}: small p99, at worst", report.scenario.name), trips, "trips")];
    for class in SMALL.into_iter().chain([Class::LargeGet, Class::LargePut]) {
        let name = format!("  {} p50, a site cut", class.label());
        figures.push(Figure::new(name, waits(report, "cut", class)?.p50, "ms"));
    }
    Ok((trips, figures))
}

/// The line's capacity is taken to be the most that its site got done in any phase, or what it would get done if the
/// last phase without a refusal had filled the line, if that is more.
pub fn surge(bench: &Bench) -> Result<Vec<Figure>> {
    let report = bench.run(&bench.choose("surge").scenario()?)?;
    let name = &report.scenario.phases.iter().find_map(|phase| phase.surge.as_ref()).context("no surge")?.site;
    let of_site = report.phases.iter().filter_map(|phase| phase.sites.iter().find(|site| site.name == *name));
    let phases: Vec<&Site> = of_site.collect();
    let unrefused = phases.iter().take_while(|site| site.failed_per_s == 0.0).last();
    let if_full = unrefused.map_or(0.0, |site| site.answered_per_s * 100.0 / site.full_percent);
    let capacity = phases.iter().map(|site| site.answered_per_s).fold(if_full, f64::max);
    let mut figures = vec![Figure::new(format!("surge: what the line of {name} carries"), capacity, "requests/s")];
    for site in phases.iter().filter(|site| site.answered_per_s + site.failed_per_s > capacity) {
        let name = format!("  offered {:.1} times that: done", (site.answered_per_s + site.failed_per_s) / capacity);
        figures.extend([
            Figure::new(name, site.answered_per_s * 100.0 / capacity, "%").at_least(80.0).beyond(95.0),
            Figure::new("    the rest refused, p99", site.refusal_p99_ms / 1e3, "s").at_most(2.0).beyond(0.5),
        ]);
    }
    let healthy = waits(&report, "healthy", Class::SmallGet)?.p99;
    let small_gets = report.phases.iter().filter_map(|phase| phase.waits.get(&Class::SmallGet));
    let worst = small_gets.map(|waits| waits.p99).fold(0.0, f64::max);
    figures.push(Figure::new("  other sites' small GET p99, at worst", worst / healthy, "x healthy").at_most(1.5));
    Ok(taken_from(&report, figures))
}
