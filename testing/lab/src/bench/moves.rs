//! The figures of changing the layout.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::Deserialize;

use super::blocks::{MIB, Probe, new_body, scenario};
use super::loads::{SMALL, taken_from, waits};
use super::{Bench, Figure};
use crate::cluster::{Cluster, wait_for};
use crate::fault::NodeFault;
use crate::scenario::Choice;

/// From each site. That makes about 330 blocks move.
const UPLOAD_BYTES: u64 = 64 * MIB;
const LINE_MBIT: u32 = 50;

/// The part of `cobble layout show --json` that is read here.
#[derive(Deserialize)]
struct Preview {
    partitions: f64,
    change: Change,
}

#[derive(Deserialize)]
struct Change {
    transfers: Vec<Transfer>,
    seconds: f64,
}

#[derive(Deserialize)]
struct Transfer {
    replicas: f64,
}

pub fn moves(bench: &Bench) -> Result<Vec<Figure>> {
    let scenario = scenario("move", bench.quiet_nodes, &[])?;
    bench.lab.with_cluster(&scenario, |cluster, plan| data_moved(bench, &Probe { cluster, plan }))
}

pub fn grow(bench: &Bench) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    let report = bench.run(
        &Choice { scale: Some(bench.scale), nodes: Some(bench.quiet_nodes), ..bench.choose("grow") }.scenario()?,
    )?;
    for class in SMALL {
        let (healthy, moving) = (waits(&report, "healthy", class)?.p99, waits(&report, "moving", class)?.p99);
        let measured = [
            Figure::new(format!("grow: {} p99, before the move", class.label()), healthy, "ms"),
            Figure::new("  during it", moving / healthy, "x that").at_most(1.5).beyond(1.1),
        ];
        figures.extend(taken_from(&report, measured));
    }
    Ok(figures)
}

/// Removes one of twelve sites and adds it again, on lines of the speed that `cobble layout show` is told to assume.
pub fn estimate(bench: &Bench) -> Result<Vec<Figure>> {
    let line = format!("links.mbit={LINE_MBIT}");
    bench.lab.with_cluster(&scenario("estimate", 12, &["links.limit='lines'", &line])?, |cluster, plan| {
        fill(bench, &Probe { cluster, plan })?;
        let site = cluster.rig.topology.names[1].clone();
        let mut figures = Vec::new();
        for (what, change) in
            [("removing", NodeFault::Remove { nodes: site.clone() }), ("adding", NodeFault::Add { site, count: 1 })]
        {
            cluster.inflict(&change)?;
            let estimate = preview(cluster)?.change.seconds;
            figures.push(Figure::new(format!("{what} a site: the estimate"), estimate, "s"));
            figures.push(Figure::new("  until nothing moves", apply_and_wait(cluster)?, "s"));
        }
        Ok(figures)
    })
}

fn fill(bench: &Bench, probe: &Probe) -> Result<()> {
    let upload = |site| probe.put(site, new_body(UPLOAD_BYTES)).map(drop);
    probe.traffic(bench, || (0..probe.cluster.rig.topology.sites()).into_par_iter().try_for_each(upload)).map(drop)
}

fn preview(cluster: &Cluster) -> Result<Preview> {
    let show = ["layout", "show", "--json", "--line-mbit", &LINE_MBIT.to_string()];
    Ok(serde_json::from_str(&cluster.cobble(&cluster.nodes()[0], &show)?)?)
}

/// Everything that crosses the WAN during the move counts against it: layouts, entries and headers too.
fn data_moved(bench: &Bench, probe: &Probe) -> Result<Vec<Figure>> {
    let (cluster, added) = (probe.cluster, bench.quiet_nodes / 6);
    let sites = &cluster.rig.topology.names;
    fill(bench, probe)?;
    for site in sites.iter().cycle().take(added) {
        cluster.inflict(&NodeFault::Add { site: site.clone(), count: 1 })?;
    }
    let nodes = cluster.nodes();
    let preview = preview(cluster)?;
    let planned: f64 = preview.change.transfers.iter().map(|transfer| transfer.replicas).sum();
    let least = 3.0 * preview.partitions * added as f64 / nodes.len() as f64;

    let (idle_bytes, idle_seconds) = probe.traffic(bench, || Ok(()))?;
    let mut took = None;
    let (bytes, seconds) = probe.traffic(bench, || apply_and_wait(cluster).map(|seconds| took = Some(seconds)))?;
    let over_the_wan = bytes - idle_bytes / idle_seconds * seconds;
    let moved =
        nodes[bench.quiet_nodes..].iter().map(|node| disk_use(&node.dir().join("blocks"))).sum::<Result<u64>>()? as f64;
    Ok(vec![
        Figure::new(
            format!("adding {added} nodes to {}: replicas moved", bench.quiet_nodes),
            planned / least,
            "x the least",
        )
        .at_most(1.1),
        Figure::new("  blocks moved", moved / MIB as f64, "MiB"),
        Figure::new("  within sites", 100.0 * (1.0 - over_the_wan / moved), "%").at_least(80.0),
        Figure::new("  until nothing moves", took.context("nothing was applied")?, "s"),
    ])
}

fn apply_and_wait(cluster: &Cluster) -> Result<f64> {
    let (start, first) = (Instant::now(), &cluster.nodes()[0]);
    cluster.inflict(&NodeFault::Apply)?;
    wait_for("the move to end", || {
        Ok((cluster.status(first)?.moving_partitions == 0).then(|| start.elapsed().as_secs_f64()))
    })
}

/// What `du` says, since packs of blocks are sparse.
fn disk_use(path: &Path) -> Result<u64> {
    if path.is_file() {
        return Ok(path.metadata()?.blocks() * 512);
    }
    path.read_dir()?.map(|entry| disk_use(&entry?.path())).sum()
}
