//! What a stranger and a hostile member cost the other members.

use anyhow::{Context, Result};

use super::loads::{SMALL, taken_from, waits};
use super::{Bench, Figure};
use crate::scenario::Choice;

/// A node keeps half of its memory for itself and its caches, and lets clients tie up a quarter.
const STATED_SHARE: f64 = 0.75;

pub fn hostile(bench: &Bench) -> Result<Vec<Figure>> {
    let report = bench.run(&Choice { nodes: None, ..bench.choose("hostile") }.scenario()?)?;
    let failed = report.failures.values().sum::<usize>() as f64;
    let mut figures = vec![Figure::new("hostile: other members' failed requests", failed, "").at_most(0.0)];
    for class in SMALL {
        let (healthy, attacked) = (waits(&report, "healthy", class)?, waits(&report, "attacked", class)?);
        let name = format!("  {} p99", class.label());
        figures.extend([
            Figure::new(&name, attacked.p99 / healthy.p99, "x healthy").at_most(1.2),
            Figure::new(name + ", worst site", attacked.worst_site_p99 / healthy.worst_site_p99, "x healthy"),
        ]);
    }
    let memory = report.scenario.desktops.as_ref().and_then(|desktops| desktops.memory_mib).context("no limit")?;
    let most = report.phases.iter().filter_map(|phase| Some(phase.costs.as_ref()?.most_resident_mib));
    figures.push(Figure::new("  largest node", most.fold(0.0, f64::max), "MiB").at_most(memory as f64 * STATED_SHARE));
    Ok(taken_from(&report, figures))
}
