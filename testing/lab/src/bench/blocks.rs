//! The figures of single large requests on a quiet cluster.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::{Bench, Figure};
use crate::cluster::Cluster;
use crate::load::body::Body;
use crate::load::{Answer, Client, Plan};
use crate::scenario::{Choice, Scenario};
use crate::wan::PAYLOAD_SHARE;

pub(super) const MIB: u64 = 1 << 20;
const UPLOAD_BYTES: u64 = 64 * MIB;
const HOT_BYTES: u64 = 8 * MIB;
const TRANSFER_BYTES: u64 = 128 * MIB;
const TRANSFER_MBIT: f64 = 50.0;
/// Enough nodes in a site for its cache to need sharing.
const NODES: usize = 36;
/// How long the WAN is watched to learn what it carries when idle, and to let late copies through.
const QUIET: Duration = Duration::from_secs(10);

pub(super) struct Probe<'a> {
    pub(super) cluster: &'a Cluster<'a>,
    pub(super) plan: Plan,
}

impl Probe<'_> {
    /// Makes requests through a node, and returns how long they took.
    pub(super) fn time(
        &self,
        site: usize,
        node: SocketAddr,
        request: impl AsyncFnOnce(&Client) -> Result<()> + Send,
    ) -> Result<Duration> {
        self.cluster.rig.enter(site, || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let (client, start) = (Client::new(node, self.plan.credentials.clone()), Instant::now());
            runtime.block_on(request(&client)).map(|()| start.elapsed())
        })
    }

    fn path(&self, body: Body) -> String {
        format!("/{}/{}", self.plan.bucket(0), body.version)
    }

    pub(super) fn put(&self, site: usize, body: Body) -> Result<Duration> {
        let bytes = body.whole();
        self.time(site, self.cluster.endpoints(site)[0], async |client| client.put(&self.path(body), bytes).await)
    }

    pub(super) fn get(&self, site: usize, node: SocketAddr, body: Body) -> Result<Duration> {
        self.time(site, node, async |client| {
            let answer = client.get(&self.path(body)).await?;
            ensure!(answer == Answer::Found { version: body.version }, "a large GET was answered wrongly: {answer:?}");
            Ok(())
        })
    }

    /// The WAN bytes that `work` causes until every replica has its copy, and the seconds that were counted.
    pub(super) fn traffic(&self, bench: &Bench, work: impl FnOnce() -> Result<()>) -> Result<(f64, f64)> {
        let (before, start) = (self.cluster.rig.counts()?.bytes(), Instant::now());
        work()?;
        if let Some((convergence, _)) = self.cluster.converge(Duration::from_secs(bench.lab.options.settle))? {
            ensure!(convergence.unsettled == 0, "some copies never arrived: {:?}", convergence.example);
        }
        std::thread::sleep(QUIET);
        Ok(((self.cluster.rig.counts()?.bytes() - before) as f64, start.elapsed().as_secs_f64()))
    }
}

pub(super) fn new_body(size: u64) -> Body {
    Body { version: rand::random(), size }
}

pub(super) fn scenario(name: &str, nodes: usize, changes: &[&str]) -> Result<Scenario> {
    let set = changes.iter().map(ToString::to_string).collect();
    let scenario = Choice { scenario: "idle".into(), nodes: Some(nodes), set, ..Choice::default() }.scenario()?;
    Ok(Scenario { name: name.into(), ..scenario })
}

/// A copy is the object's size in WAN bytes, so headers, which add about 5%, count against the store.
pub fn copies(bench: &Bench) -> Result<Vec<Figure>> {
    bench.lab.with_cluster(&scenario("copies", NODES.min(bench.nodes), &[])?, |cluster, plan| {
        let (probe, sites) = (Probe { cluster, plan }, cluster.rig.topology.sites());
        let (large, hot) = (new_body(UPLOAD_BYTES), new_body(HOT_BYTES));
        probe.traffic(bench, || probe.put(1, hot).map(drop))?;
        let (idle_bytes, idle_seconds) = probe.traffic(bench, || Ok(()))?;
        let copies =
            |(bytes, seconds): (f64, f64), body: Body| (bytes - idle_bytes / idle_seconds * seconds) / body.size as f64;
        let upload = probe.traffic(bench, || probe.put(0, large).map(drop))?;
        let nodes = cluster.nodes();
        let everybody = rayon::ThreadPoolBuilder::new().num_threads(nodes.len()).build()?;
        let read_everywhere = |_| nodes.par_iter().try_for_each(|node| probe.get(node.site, node.s3(), hot).map(drop));
        let reads = probe.traffic(bench, || everybody.install(|| (0..3).try_for_each(read_everywhere)))?;
        Ok(vec![
            Figure::new("WAN copies of a large upload", copies(upload, large), "").at_most(2.2).beyond(2.0),
            Figure::new("WAN copies of a hot block", copies(reads, hot) / sites as f64, "a site").at_most(1.0),
        ])
    })
}

/// An upload needs one copy out of its site before it is saved, so the links allow it the whole line. A download gets
/// no credit for the blocks that its own site holds.
pub fn transfer(bench: &Bench) -> Result<Vec<Figure>> {
    let line = format!("links.mbit={TRANSFER_MBIT}");
    let links = ["links.limit='lines'", "links.round_trip_ms=150", "links.loss_percent=1", &line];
    bench.lab.with_cluster(&scenario("transfer", 12, &links)?, |cluster, plan| {
        let (probe, body) = (Probe { cluster, plan }, new_body(TRANSFER_BYTES));
        let share =
            |took: Duration, crossing: f64| crossing * body.size as f64 * 8e-4 / took.as_secs_f64() / TRANSFER_MBIT;
        let mut upload = None;
        probe.traffic(bench, || probe.put(0, body).map(|took| upload = Some(took)))?;
        let received = || anyhow::Ok(cluster.rig.counts()?.received.get(1).context("there is no WAN")?.bytes);
        let (before, download) = (received()?, probe.get(1, cluster.endpoints(1)[0], body)?);
        // Headers and packets sent twice must not pass for more than the whole object.
        let crossing = ((received()? - before) as f64 * PAYLOAD_SHARE / body.size as f64).min(1.0);
        Ok(vec![
            Figure::new("one upload, 150 ms, 1% loss", share(upload.unwrap_or_default(), 1.0), "% of the line")
                .at_least(70.0)
                .beyond(90.0),
            Figure::new("one download, the part that crosses the WAN", share(download, crossing), "% of the line")
                .at_least(70.0)
                .beyond(90.0),
        ])
    })
}
