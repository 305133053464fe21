//! How long one request takes to delete a thousand keys, from each site in turn.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::blocks::{Probe, scenario};
use super::{Bench, Figure};
use crate::cluster::Holdings;
use crate::fault::LinkFault;
use crate::load::Answer;

/// The most that S3 allows.
const KEYS: usize = 1_000;
const PUTS_AT_ONCE: usize = 250;
const NODES: usize = 36;
/// The site that is cut off for the second half, and how long the others get to notice.
const AWAY: &str = "gdansk";
const NOTICE: Duration = Duration::from_secs(5);

/// The keys that one site writes and then deletes.
struct Batch {
    site: usize,
    prefix: String,
}

/// On the links of `peak`, and on those of `photos`, where all of a batch leaves by one line.
pub fn batch_delete(bench: &Bench) -> Result<Vec<Figure>> {
    let mut figures = on_links(bench, "pairs")?;
    figures.extend(on_links(bench, "lines")?);
    Ok(figures)
}

fn on_links(bench: &Bench, limit: &str) -> Result<Vec<Figure>> {
    let links = format!("links.limit='{limit}'");
    let scenario = scenario(&format!("batch-delete-{limit}"), NODES.min(bench.nodes), &[&links])?;
    bench.lab.with_cluster(&scenario, |cluster, plan| {
        let (probe, topology) = (Probe { cluster, plan }, &cluster.rig.topology);
        let away = topology.site(AWAY)?;
        let batches = |phase: &str, away: Option<usize>| -> Vec<Batch> {
            let sites = (0..topology.sites()).filter(|&site| Some(site) != away);
            sites.map(|site| Batch { site, prefix: format!("{phase}-{site}-") }).collect()
        };
        let (healthy, cut) = (batches("healthy", None), batches("cut", Some(away)));
        healthy.iter().chain(&cut).try_for_each(|batch| batch.write(&probe))?;
        let converged = cluster.converge(Duration::from_secs(bench.lab.options.settle))?;
        let (_, holdings) = converged.context("only Cobble can say where its replicas are")?;

        let measure = |phase: &str, batches: &[Batch], away: Option<usize>| {
            let (mut waits, mut trips) = (Vec::new(), Vec::new());
            for batch in batches {
                let wait = batch.delete(&probe)?;
                waits.push(wait.as_secs_f64() * 1e3);
                trips.push(wait.div_duration_f64(batch.trip(&probe, &holdings, away)?));
            }
            waits.sort_by(f64::total_cmp);
            trips.sort_by(f64::total_cmp);
            let name = |site| format!("deleting {KEYS} keys, {limit}, {phase}, the {site} site");
            anyhow::Ok([
                Figure::new(name("median"), waits[waits.len() / 2], "ms"),
                Figure::new(name("median"), trips[trips.len() / 2], "trips").at_most(2.25).beyond(1.25),
                Figure::new(name("worst"), trips[trips.len() - 1], "trips"),
            ])
        };
        let mut figures = Vec::from(measure("healthy", &healthy, None)?);
        cluster.rig.inflict(&LinkFault::Cut { site: AWAY.into() })?;
        std::thread::sleep(NOTICE);
        figures.extend(measure("a site cut", &cut, Some(away))?);
        Ok(figures)
    })
}

impl Batch {
    fn keys(&self) -> impl Iterator<Item = String> {
        (0..KEYS).map(|number| format!("{}{number}", self.prefix))
    }

    fn paths(&self, probe: &Probe) -> impl Iterator<Item = String> {
        self.keys().map(|key| format!("/{}/{key}", probe.plan.bucket(0)))
    }

    fn write(&self, probe: &Probe) -> Result<()> {
        let written = probe.time(self.site, probe.cluster.endpoints(self.site)[0], async |client| {
            let puts = stream::iter(self.paths(probe)).map(async |path| client.put(&path, Bytes::new()).await);
            puts.buffer_unordered(PUTS_AT_ONCE).try_collect().await
        });
        written.map(drop)
    }

    /// Returns how long that took, once a listing has shown that the keys are gone.
    fn delete(&self, probe: &Probe) -> Result<Duration> {
        let (node, bucket) = (probe.cluster.endpoints(self.site)[0], probe.plan.bucket(0));
        let wait = probe.time(self.site, node, async |client| client.delete_many(&bucket, self.keys()).await)?;
        probe.time(self.site, node, async |client| {
            let left = client.list(&bucket, &self.prefix).await?;
            ensure!(matches!(&left, Answer::Listed { found, .. } if found.is_empty()), "deleted keys are listed");
            Ok(())
        })?;
        Ok(wait)
    }

    /// The longest round trip to the second-nearest reachable replica of any of the keys.
    fn trip(&self, probe: &Probe, holdings: &Holdings, away: Option<usize>) -> Result<Duration> {
        self.paths(probe).try_fold(Duration::ZERO, |longest, path| {
            let sites = holdings.sites_of(&path).context("a key lacks a replica")?;
            let reachable = sites.into_iter().filter(|&site| Some(site) != away);
            let mut trips: Vec<_> = reachable.map(|site| probe.plan.topology.round_trip(self.site, site)).collect();
            trips.sort();
            Ok(longest.max(trips[1]))
        })
    }
}
