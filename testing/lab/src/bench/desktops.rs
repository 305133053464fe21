//! The peak on old desktops, beside the same on fast disks.

use anyhow::{Context, Result};

use super::loads::{SMALL, taken_from, waits};
use super::{Bench, Figure};
use crate::report::Report;
use crate::scenario::{Choice, Scenario};

const NODES: u64 = 6;
const FULL_OBJECTS: u64 = 1_200_000;
/// Of the scratch folder, for an object on one node. A disk's image never shrinks, so it keeps what compaction has freed.
const DISK_PER_OBJECT: u64 = 12_000;
/// What the load then writes on each node.
const DISK_FOR_THE_LOAD: u64 = 1_200_000_000;
/// What a node is promised, however little it stores.
const LEAST_MEMORY_MIB: u64 = 512;
/// A quarter of an object of 5 kB.
const MEMORY_PER_OBJECT: u64 = 1_250;

pub fn old_desktops(bench: &Bench) -> Result<Vec<Figure>> {
    let room = (bench.room / NODES).saturating_sub(DISK_FOR_THE_LOAD);
    let objects = bench.asked_objects.unwrap_or(FULL_OBJECTS.min(room / DISK_PER_OBJECT));
    let run = |name: &str, change: &str| {
        let memory = ((objects * MEMORY_PER_OBJECT) >> 20).max(LEAST_MEMORY_MIB);
        let set =
            [&format!("load.shared_keys={}", objects * NODES / 3), &format!("desktops.memory_mib={memory}"), change];
        let choice = Choice { nodes: None, set: set.map(String::from).into(), ..bench.choose("old-desktops") };
        bench.run(&Scenario { name: name.into(), ..choice.scenario()? })
    };
    let (slow, fast) = (run("old-desktops", "")?, run("fast-disks", "desktops.operations=0\nsettings='threads = 3'")?);
    let mut figures =
        vec![Figure::new("old desktops: objects on each", objects as f64, "").at_least(FULL_OBJECTS as f64)];
    figures.extend(taken_from(&slow, compare(&slow, &fast)?));
    Ok(figures)
}

fn compare(slow: &Report, fast: &Report) -> Result<Vec<Figure>> {
    let mut figures = vec![
        Figure::new("  wrong answers", slow.wrong_answers as f64, "").at_most(0.0),
        Figure::new("  failed at connected sites", slow.failures.values().sum::<usize>() as f64, "").at_most(0.0),
    ];
    for phase in &slow.phases {
        for class in SMALL {
            let more = waits(slow, &phase.name, class)?.p99 - waits(fast, &phase.name, class)?.p99;
            let name = format!("  {}: {} p99, over that on fast disks", phase.name, class.label());
            figures.push(Figure::new(name, more, "ms").at_most(120.0).beyond(60.0));
        }
    }
    let disks = slow.phase("healthy").and_then(|phase| phase.disks.as_ref()).context("the disks were not read")?;
    figures.extend([
        Figure::new(
            "  healthy: the busiest disk",
            disks.each.iter().map(|disk| disk.rates.busy_percent).fold(0.0, f64::max),
            "%",
        ),
        Figure::new("    operations of all disks, for a request", disks.operations_per_request, ""),
        Figure::new("    seeks", disks.seeks_per_request, ""),
        Figure::new("    read", disks.read_bytes_per_request, "B"),
        Figure::new("    written", disks.written_bytes_per_request, "B"),
    ]);
    Ok(figures)
}
