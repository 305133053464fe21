//! What it costs a site to catch up, from a thousand missed changes to as many as `--changes` says.
//!
//! Three sites of four nodes, so that every change is owed to the one that is cut off, over its one line. Requests
//! could not bring 40 million changes in a reasonable time, so they are written straight into the stores of stopped
//! nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use cobble_disk::RocksStore;
use cobble_model::{Content, Entry, Key, Kind, PartitionId, Stamp};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{Bench, FULL_CHANGES, Figure, blocks::scenario};
use crate::cluster::{Cluster, Node, wait_for};
use crate::fault::{LinkFault, NodeFault};
use crate::load::body::{Body, scramble};
use crate::load::{Answer, Client, Plan};
use crate::report::percentile;

const LINKS: [&str; 5] =
    ["sites=3", "links.limit='lines'", "links.mbit=200", "links.round_trip_ms=150", "links.loss_percent=0.1"];
const NODES: usize = 12;
const PARTITIONS: u64 = 4096;
/// The partitions of one bucket.
const SHARDS: u64 = 16;
const FIRST_STORE: u64 = 100_000;
const FEWEST_MISSED: u64 = 1000;
/// The site that is cut off.
const AWAY: usize = 2;
const HOUR: u64 = 3_600_000_000;
/// Long enough for every pair of nodes to have had its last exchange.
const QUIET: Duration = Duration::from_secs(15);
const LONGEST: Duration = Duration::from_secs(1200);
/// Members' requests go on beside a catch-up of this size or more. Beside a smaller one, their bytes would hide its
/// own.
const BUSY_FROM: u64 = 1_000_000;
const MEMBERS: u64 = 8;
const PHOTOS: u64 = 2000;
const PHOTO_BYTES: u64 = 450_000;
const UPLOADERS: u64 = 32;

/// One catch-up.
#[derive(Serialize, Deserialize)]
pub struct Point {
    pub stored: u64,
    pub missed: u64,
    /// Over which the changes were spread.
    pub partitions: u64,
    /// Their names, stamps and contents.
    pub missed_bytes: u64,
    /// All that the three sites sent, with IP headers, less what they send when idle.
    pub wan_bytes: f64,
    pub seconds: f64,
    pub most_resident_mib: f64,
    /// The p99 of a small PUT and the GET after it, through the site that catches up.
    pub members_p99_ms: Option<f64>,
}

/// Changes that fall evenly over six hours and over some partitions. While `stored` keys last, a quarter delete one and
/// a quarter overwrite one. The rest make new keys.
#[derive(Clone, Copy)]
struct Changes {
    stored: u64,
    count: u64,
    partitions: u64,
    began: u64,
}

impl Changes {
    /// Keys are numbered in rows, with one in each partition.
    fn nth(self, n: u64) -> (Key, Entry) {
        let (partition, row) = (n % self.partitions, n / self.partitions);
        let (stored_rows, rows) = (self.stored / PARTITIONS, self.count.div_ceil(self.partitions));
        let dice = scramble(self.began ^ n);
        let (touches_old, deletes) = (row < stored_rows && dice % 4 < 2, dice.is_multiple_of(4));
        let stride = (stored_rows / rows).max(1);
        let row = if touches_old { row * stride + dice / 4 % stride } else { stored_rows + row };
        let name = format!("photos/{:04}/{:016x}.jpg", row % 2027, scramble(row * PARTITIONS + partition));
        let key = Key::new(PartitionId(partition as u16), Kind::OBJECT, &[b"imported", name.as_bytes()]);
        let noise = |words: std::ops::Range<u64>| words.flat_map(|word| scramble(dice ^ word).to_le_bytes()).collect();
        let content = (!deletes).then(|| Content { head: noise(1..5), body: noise(5..15) });
        let time = self.began + (u128::from(6 * HOUR) * u128::from(n) / u128::from(self.count)) as u64;
        (key, Entry { stamp: Stamp { time, writer: scramble(dice) }, content })
    }

    fn bytes(self) -> u64 {
        let size = |(key, entry): (Key, Entry)| {
            key.name.len()
                + size_of::<Stamp>()
                + entry.content.map_or(0, |content| content.head.len() + content.body.len())
        };
        let sample = self.count.min(100_000);
        (0..sample).map(|n| size(self.nth(n)) as u64).sum::<u64>() * self.count / sample.max(1)
    }
}

struct Trial<'a> {
    cluster: &'a Cluster<'a>,
    plan: Plan,
    /// Keys made so far, and when the next changes begin.
    keys: u64,
    clock: u64,
}

impl Trial<'_> {
    fn site(&self, site: usize) -> Vec<Arc<Node>> {
        self.cluster.nodes().into_iter().filter(|node| node.site == site).collect()
    }

    fn name(&self, site: usize) -> String {
        self.cluster.rig.topology.names[site].clone()
    }

    /// The sum of a metric over a site's nodes.
    fn gauge(&self, site: usize, metric: &str) -> Result<u64> {
        self.site(site).iter().map(|node| Ok(node.gauge(self.cluster.rig, metric)? as u64)).sum()
    }

    /// Stops the first `sites` sites, gives them `count` changes, and starts them again.
    fn import(&mut self, sites: usize, count: u64, partitions: u64) -> Result<Changes> {
        let changes = Changes { stored: self.keys, count, partitions, began: self.clock };
        (self.keys, self.clock) = (self.keys + count.div_ceil(partitions) * PARTITIONS, self.clock + 6 * HOUR);
        let nodes: Vec<_> = (0..sites).flat_map(|site| self.site(site)).collect();
        let ids =
            nodes.iter().map(|node| Ok(self.cluster.status(node)?.node_id.parse()?)).collect::<Result<Vec<_>>>()?;
        (0..sites).try_for_each(|site| self.cluster.inflict(&NodeFault::Kill { nodes: self.name(site) }))?;
        std::thread::scope(|scope| {
            let fill = |node: &Node, id| {
                let store = Arc::new(RocksStore::open(&node.dir().join("meta/rows"))?);
                let of = |partition: PartitionId| {
                    let first = u64::from(partition.0);
                    (first..if first < partitions { count } else { 0 })
                        .step_by(partitions as usize)
                        .map(move |n| changes.nth(n))
                };
                let runtime = tokio::runtime::Builder::new_current_thread().build()?;
                anyhow::Ok(
                    runtime.block_on(cobble_cluster::import::entries(store, id, |own| own.into_iter().flat_map(of)))?,
                )
            };
            let fills: Vec<_> = nodes.iter().zip(ids).map(|(node, id)| scope.spawn(move || fill(node, id))).collect();
            fills.into_iter().try_for_each(|fill| fill.join().map_err(|_| anyhow!("an import panicked"))?)
        })?;
        (0..sites).try_for_each(|site| self.cluster.inflict(&NodeFault::Start { nodes: self.name(site) }))?;
        let has_trees = |node: &Arc<Node>| {
            node.ask_admin(self.cluster.rig, "/metrics").is_ok_and(|metrics| !metrics.contains("\ncobble_entries 0"))
        };
        wait_for("the Merkle trees", || Ok(nodes.iter().all(has_trees).then_some(())))?;
        std::thread::sleep(QUIET);
        Ok(changes)
    }

    /// The WAN bytes that `work` and the quiet after it take, and for how many seconds they were counted.
    fn traffic<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, f64, f64)> {
        let (before, start) = (self.cluster.rig.counts()?.bytes(), Instant::now());
        let outcome = work()?;
        std::thread::sleep(QUIET);
        Ok((outcome, (self.cluster.rig.counts()?.bytes() - before) as f64, start.elapsed().as_secs_f64()))
    }

    /// Has members write and read back through the site, while `work` runs. Returns the p99 of both together, in ms.
    fn beside_members<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
        let (done, endpoints) = (&AtomicBool::new(false), &self.cluster.endpoints(AWAY));
        let member = async |number: u64| {
            let client = Client::new(endpoints[number as usize % endpoints.len()], self.plan.credentials.clone());
            let (path, mut waits) = (format!("/{}/{number}", self.plan.bucket(0)), Vec::new());
            // Until the site has noticed that its line is back, it may refuse.
            while client.get(&path).await.is_err() && !done.load(Relaxed) {}
            while !done.load(Relaxed) {
                let (body, start) = (Body { version: rand::random(), size: 1000 }, Instant::now());
                client.put(&path, body.whole()).await?;
                let answer = client.get(&path).await?;
                ensure!(answer == Answer::Found { version: body.version }, "a GET was answered wrongly: {answer:?}");
                waits.push(start.elapsed().as_secs_f64() * 1e3);
            }
            Ok(waits)
        };
        let members = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(try_join_all((0..MEMBERS).map(member)))
        };
        std::thread::scope(|scope| {
            let members = scope.spawn(|| self.cluster.rig.enter(AWAY, members));
            let outcome = work();
            done.store(true, Relaxed);
            let mut waits = members.join().map_err(|_| anyhow!("a member panicked"))??.concat();
            Ok((outcome?, percentile(&mut waits, 99.0)))
        })
    }

    fn most_resident_mib(&self) -> f64 {
        self.site(AWAY).iter().map(|node| node.usage().resident_bytes).max().unwrap_or(0) as f64 / f64::from(1 << 20)
    }

    fn catch_up(&mut self, (missed, partitions): (u64, u64), idle_bytes_per_second: f64) -> Result<Point> {
        let (stored, pulled) = (self.gauge(AWAY, "cobble_entries")?, self.gauge(AWAY, "cobble_entries_pulled")?);
        self.cluster.rig.inflict(&LinkFault::Cut { site: self.name(AWAY) })?;
        let changes = self.import(AWAY, missed, partitions)?;
        let held = self.gauge(0, "cobble_entries")?;

        let heal = || {
            let (start, mut most_resident_mib) = (Instant::now(), 0.0f64);
            self.cluster.rig.inflict(&LinkFault::Heal { site: self.name(AWAY) })?;
            while self.gauge(AWAY, "cobble_entries_pulled")? < pulled + missed
                || self.gauge(AWAY, "cobble_entries")? != held
                || self.gauge(AWAY, "cobble_recovering_partitions")? > 0
            {
                ensure!(start.elapsed() < LONGEST, "{missed} changes were not caught up with in {LONGEST:?}");
                most_resident_mib = most_resident_mib.max(self.most_resident_mib());
                std::thread::sleep(Duration::from_millis(200));
            }
            Ok((start.elapsed().as_secs_f64(), most_resident_mib))
        };
        let busy = || self.beside_members(heal).map(|(healed, p99)| (healed, Some(p99)));
        let (((seconds, most_resident_mib), members_p99_ms), bytes, counted) =
            self.traffic(|| if missed >= BUSY_FROM { busy() } else { Ok((heal()?, None)) })?;
        let (missed_bytes, wan_bytes) = (changes.bytes(), bytes - idle_bytes_per_second * counted);
        let point =
            Point { stored, missed, partitions, missed_bytes, wan_bytes, seconds, most_resident_mib, members_p99_ms };
        eprintln!("catch-up: {}", serde_json::to_string(&point)?);
        Ok(point)
    }

    /// Kills one node, and times how long it takes to serve again, and then to have its Merkle trees back.
    fn restart(&self) -> Result<Vec<Figure>> {
        let (node, entries) = (&self.site(AWAY)[0], self.gauge(AWAY, "cobble_entries")?);
        self.cluster.inflict(&NodeFault::Kill { nodes: node.name.clone() })?;
        let start = Instant::now();
        self.cluster.inflict(&NodeFault::Start { nodes: node.name.clone() })?;
        let serving = wait_for("the node", || Ok(node.is_healthy(self.cluster.rig).then(|| start.elapsed())))?;
        let whole =
            wait_for("its trees", || Ok((self.gauge(AWAY, "cobble_entries")? == entries).then(|| start.elapsed())))?;
        let name = |what| format!("a node with {} entries, {what}", entries / self.site(AWAY).len() as u64);
        Ok(vec![
            Figure::new(name("serving after a kill"), serving.as_secs_f64(), "s").at_most(10.0),
            Figure::new(name("ready to repair"), whole.as_secs_f64(), "s"),
            Figure::new(name("resident then"), node.usage().resident_bytes as f64 / f64::from(1 << 20), "MiB")
                .at_most(512.0)
                .beyond(256.0),
        ])
    }
}

pub fn catch_up(bench: &Bench) -> Result<Vec<Figure>> {
    let scenario = scenario("catch-up", NODES, &LINKS)?;
    bench.lab.with_cluster(&scenario, |cluster, plan| {
        let clock = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64 - 100 * HOUR;
        let mut trial = Trial { cluster, plan, keys: 0, clock };
        let ((), idle_p99) = trial.beside_members(|| {
            std::thread::sleep(QUIET);
            Ok(())
        })?;
        trial.import(AWAY + 1, FIRST_STORE, PARTITIONS)?;
        let ((), idle_bytes, idle_seconds) = trial.traffic(|| Ok(()))?;

        let tenfold = std::iter::successors(Some(FEWEST_MISSED), |missed| Some(missed * 10));
        let sizes = tenfold.take_while(|&missed| missed * 10 <= bench.changes).chain([bench.changes, FEWEST_MISSED]);
        let one_bucket = [(FEWEST_MISSED, SHARDS)];
        let sizes = one_bucket.into_iter().chain(sizes.map(|missed| (missed, PARTITIONS))).chain(one_bucket);
        let reunion = trial.catch_up((0, SHARDS), idle_bytes / idle_seconds)?.wan_bytes;
        let points = sizes.map(|size| trial.catch_up(size, idle_bytes / idle_seconds)).collect::<Result<Vec<_>>>()?;
        std::fs::create_dir_all(bench.lab.folder(&scenario))?;
        std::fs::write(bench.lab.folder(&scenario).join("points.json"), serde_json::to_vec_pretty(&points)?)?;

        let mut figures = vec![Figure::new("nothing missed: bytes for the link's return", reunion / 1e3, "kB")];
        for point in &points {
            let name = |what| {
                format!("{} missed in {} partitions, {} stored: {what}", point.missed, point.partitions, point.stored)
            };
            figures.push(
                Figure::new(name("bytes"), point.wan_bytes / point.missed_bytes as f64, "x the entries")
                    .at_most(1.3)
                    .beyond(1.1),
            );
            figures.push(Figure::new(name("time"), point.seconds, "s").at_most(600.0).beyond(300.0));
            if let Some(p99) = point.members_p99_ms {
                figures.push(Figure::new(name("members' p99"), p99 / idle_p99, "x idle").at_most(1.5).beyond(1.1));
                figures.push(
                    Figure::new(name("most resident"), point.most_resident_mib, "MiB").at_most(512.0).beyond(256.0),
                );
            }
        }
        if bench.changes < FULL_CHANGES {
            let name = format!("{FULL_CHANGES} missed: time, and a full node's memory and restart (needs --changes)");
            figures.push(Figure::not_measured(name).at_most(600.0));
        }
        figures.extend(trial.restart()?);
        Ok(figures)
    })
}

/// A site misses real uploads of the mean size. With three sites, every block is owed to it.
pub fn with_bodies(bench: &Bench) -> Result<Vec<Figure>> {
    bench.lab.with_cluster(&scenario("catch-up-bodies", NODES, &LINKS)?, |cluster, plan| {
        let trial = Trial { cluster, plan, keys: 0, clock: 0 };
        cluster.rig.inflict(&LinkFault::Cut { site: trial.name(AWAY) })?;
        let upload = async |first: u64| {
            let endpoints = cluster.endpoints(0);
            let client = Client::new(endpoints[first as usize % endpoints.len()], trial.plan.credentials.clone());
            for version in (first..PHOTOS).step_by(UPLOADERS as usize) {
                let body = Body { version, size: PHOTO_BYTES }.whole();
                client.put(&format!("/{}/{version}", trial.plan.bucket(0)), body).await?;
            }
            anyhow::Ok(())
        };
        cluster.rig.enter(0, || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(try_join_all((0..UPLOADERS).map(upload)))
        })?;
        std::thread::sleep(QUIET);

        let held = trial.gauge(0, "cobble_entries")?;
        let ((entries, blocks), bytes, _) = trial.traffic(|| {
            let start = Instant::now();
            cluster.rig.inflict(&LinkFault::Heal { site: trial.name(AWAY) })?;
            let has_entries = || Ok((trial.gauge(AWAY, "cobble_entries")? >= held).then(|| start.elapsed()));
            let entries = wait_for("the entries", has_entries)?;
            let (convergence, _) = cluster.converge(LONGEST)?.context("the replicas cannot be compared")?;
            ensure!(convergence.unsettled == 0, "some copies never arrived: {:?}", convergence.example);
            Ok((entries, start.elapsed()))
        })?;
        let name = |what| format!("{PHOTOS} photos of {} kB missed: {what}", PHOTO_BYTES / 1000);
        Ok(vec![
            Figure::new(name("entries"), entries.as_secs_f64(), "s"),
            Figure::new(name("blocks"), blocks.as_secs_f64(), "s"),
            Figure::new(name("bytes"), bytes / (PHOTOS * PHOTO_BYTES) as f64, "x the bodies").at_most(1.3),
        ])
    })
}
