//! One node with its real share: 10 million entries and 5 million blocks.
//!
//! Three sites of one node, so that each node holds everything, in as few partitions as a node of 120 has. Half the
//! entries are objects of one tiny block, and half are their references. They are written straight into the stores. The
//! three nodes' packs are hard links to the same files, since a block takes a page of disk however small it is.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use cobble_disk::BlockDisks;
use cobble_model::Stamp;
use cobble_objects::Uploaded;
use futures::{StreamExt, TryStreamExt, stream};
use nix::sys::signal::Signal;

use super::import::{Stopped, block_on};
use super::{Bench, Figure, blocks::scenario};
use crate::cluster::{Cluster, Node, wait_for};
use crate::fault::{LinkFault, NodeFault};
use crate::load::body::{Body, scramble};
use crate::load::{Answer, Client, Plan};
use crate::report::percentile;

pub(super) const FULL_OBJECTS: u64 = 5_000_000;
/// A page for the block, and the rows of three nodes.
pub(super) const DISK_PER_OBJECT: u64 = 5_800;
const PARTITIONS: u16 = 102;
const BUCKETS: u64 = 40;
const LINKS: [&str; 4] = ["sites=3", "links.mbit=200", "links.round_trip_ms=150", "links.loss_percent=0.1"];
const FOLDER: u64 = 1000;
const STORED_BYTES: u64 = 64;
/// In microseconds: the objects were stored over two months.
const STORED_EVERY: u64 = 1_000_000;
/// A 120th of the peak, through each of the three nodes.
const REQUESTS_PER_S: u64 = 317;
const PUTS_IN_HUNDRED: u64 = 21;
const PUT_BYTES: u64 = 5000;
const LISTS: u64 = 100;
const MISSED: u64 = 1000;
const DELETED: u64 = 10_000;
const AT_ONCE: usize = 64;
/// How long the work that never ends is watched.
const WATCH: Duration = Duration::from_secs(30);
const LOAD_TIME: Duration = Duration::from_secs(180);
/// A node is at rest once it uses less than this of a second.
const RESTING: Duration = Duration::from_millis(50);

struct Trial<'a> {
    cluster: &'a Cluster<'a>,
    plan: Plan,
    objects: u64,
    /// The one that is measured.
    node: Arc<Node>,
}

/// What the measured node used while something ran, and what all three sent.
struct Cost {
    seconds: f64,
    cpu_us: f64,
    wan_bytes: f64,
    most_resident_mib: f64,
}

/// The bucket and the key of the `n`th object.
fn place(n: u64) -> (u32, String) {
    ((n % BUCKETS) as u32, format!("photos/{:06}/{:016x}.jpg", n / BUCKETS / FOLDER, scramble(n)))
}

fn files_in(folder: &Path) -> Result<Vec<fs::DirEntry>> {
    Ok(fs::read_dir(folder)?.flatten().filter(|file| file.path().is_file()).collect())
}

fn bytes_in(folder: &Path) -> Result<f64> {
    Ok(files_in(folder)?.iter().flat_map(fs::DirEntry::metadata).map(|file| file.len() as f64).sum())
}

impl Trial<'_> {
    fn path(&self, n: u64) -> String {
        let (bucket, key) = place(n);
        format!("/{}/{key}", self.plan.bucket(bucket))
    }

    fn gauge(&self, metric: &str) -> Result<f64> {
        self.node.gauge(self.cluster.rig, metric)
    }

    fn fill(&self) -> Result<()> {
        let nodes = self.cluster.nodes();
        let stopped = Stopped::new(self.cluster)?;
        let buckets = stopped.buckets((0..BUCKETS).map(|number| self.plan.bucket(number as u32)))?;
        let began = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() * 1_000_000 - (self.objects + 3600) * STORED_EVERY;
        let upload = |n: u64| {
            let stamp = Stamp { time: began + n * STORED_EVERY, writer: Stamp::writer(scramble(n)) };
            let ((bucket, key), body) = (place(n), Body { version: n, size: STORED_BYTES }.whole());
            buckets[bucket as usize].make_up(&key, body, stamp, PARTITIONS)
        };
        let uploads = || (0..self.objects).map(upload);
        let blocks = self.node.dir().join("blocks");
        std::thread::scope(|scope| {
            let rows = scope.spawn(|| stopped.import(|| uploads().flat_map(|upload| upload.entries)));
            let block = |Uploaded { block, stored, .. }| (block.partition, block.hash, stored);
            BlockDisks::import(&blocks, uploads().map(block))?;
            rows.join().map_err(|_| anyhow!("an import panicked"))?
        })?;
        for other in nodes[1..].iter().map(|node| node.dir().join("blocks")) {
            fs::remove_dir_all(&other)?;
            fs::create_dir_all(other.join("index"))?;
            for pack in files_in(&blocks)? {
                fs::hard_link(pack.path(), other.join(pack.file_name()))?;
            }
            for file in files_in(&blocks.join("index"))? {
                fs::copy(file.path(), other.join("index").join(file.file_name()))?;
            }
        }
        self.restart_all("")
    }

    /// `tuning` replaces what an earlier call gave.
    fn restart_all(&self, tuning: &str) -> Result<()> {
        for node in self.cluster.nodes() {
            node.stop(Signal::SIGTERM)?;
            let file = node.dir().join("cobble.toml");
            let settings = fs::read_to_string(&file)?;
            let untuned = settings.split("\n[tuning]\n").next().unwrap_or_default();
            fs::write(file, format!("{untuned}\n[tuning]\n{tuning}\n"))?;
        }
        self.cluster.mend()?;
        self.until_it_has_trees()
    }

    fn until_it_has_trees(&self) -> Result<()> {
        wait_for("the Merkle trees", || Ok((self.gauge("cobble_entries")? >= self.objects as f64).then_some(())))
    }

    fn until_at_rest(&self) -> Result<()> {
        wait_for("the node to come to rest", || {
            let before = self.node.usage().cpu;
            std::thread::sleep(Duration::from_secs(1));
            Ok((self.node.usage().cpu - before < RESTING).then_some(()))
        })
    }

    fn cost<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<(T, Cost)> {
        let (start, cpu, bytes) = (Instant::now(), self.node.usage().cpu, self.cluster.rig.counts()?.bytes());
        let mut resident = 0;
        let outcome = std::thread::scope(|scope| {
            let work = scope.spawn(work);
            while !work.is_finished() {
                resident = self.node.usage().resident_bytes.max(resident);
                std::thread::sleep(Duration::from_millis(20));
            }
            work.join().map_err(|_| anyhow!("a measurement panicked"))?
        })?;
        let cost = Cost {
            seconds: start.elapsed().as_secs_f64(),
            cpu_us: (self.node.usage().cpu - cpu).as_micros() as f64,
            wan_bytes: (self.cluster.rig.counts()?.bytes() - bytes) as f64,
            most_resident_mib: resident as f64 / f64::from(1 << 20),
        };
        Ok((outcome, cost))
    }

    /// Makes a request for each number through a site's node, `at_once` at a time. Returns their waits, in ms.
    fn requests(
        &self,
        (site, numbers, at_once): (usize, Range<u64>, usize),
        request: impl AsyncFn(&Client, u64) -> Result<()> + Sync,
    ) -> Result<Vec<f64>> {
        let client = Client::new(self.cluster.endpoints(site)[0], self.plan.credentials.clone());
        let timed = async |n| {
            let start = Instant::now();
            request(&client, n).await.map(|()| start.elapsed().as_secs_f64() * 1e3)
        };
        self.cluster
            .rig
            .enter(site, || block_on(stream::iter(numbers).map(timed).buffer_unordered(at_once).try_collect()))
    }

    async fn put_new(&self, client: &Client) -> Result<()> {
        let version = rand::random::<u64>() | 1 << 63;
        client.put(&self.path(version), Body { version, size: PUT_BYTES }.whole()).await
    }

    async fn get_any(&self, client: &Client) -> Result<()> {
        let version = rand::random_range(0..self.objects);
        let answer = client.get(&self.path(version)).await?;
        ensure!(answer == Answer::Found { version }, "a GET was answered wrongly: {answer:?}");
        Ok(())
    }

    fn disk(&self) -> Result<Vec<Figure>> {
        let (dir, objects) = (self.node.dir(), self.objects as f64);
        Ok(vec![
            Figure::new("disk for an entry", bytes_in(&dir.join("meta/rows"))? / objects / 2.0, "B"),
            Figure::new("disk for a block's place in the index", bytes_in(&dir.join("blocks/index"))? / objects, "B"),
        ])
    }

    /// Every GET is of another object, so no cache helps.
    fn load(&self) -> Result<Vec<Figure>> {
        let (start, count) = (tokio::time::Instant::now(), REQUESTS_PER_S * LOAD_TIME.as_secs());
        let request = async |client: &Client, n: u64| {
            tokio::time::sleep_until(start + LOAD_TIME.mul_f64(n as f64 / count as f64)).await;
            if scramble(n) % 100 < PUTS_IN_HUNDRED { self.put_new(client).await } else { self.get_any(client).await }
        };
        let through = |site| self.requests((site, 0..count, REQUESTS_PER_S as usize), request);
        let ((), cost) = self.cost(|| {
            std::thread::scope(|scope| {
                let sites = [0, 1, 2].map(|site| scope.spawn(move || through(site)));
                sites.into_iter().try_for_each(|site| site.join().map_err(|_| anyhow!("a client panicked"))?.map(drop))
            })
        })?;
        Ok(vec![
            resident("at its share of the peak", &cost),
            Figure::new("the requests that it took as a gateway", count as f64 / cost.seconds, "a second"),
            Figure::new("CPU for each of them", cost.cpu_us / count as f64, "µs"),
        ])
    }

    fn restart(&self) -> Result<Vec<Figure>> {
        self.cluster.inflict(&NodeFault::Kill { nodes: self.node.name.clone() })?;
        let ((serving, repairing), cost) = self.cost(|| {
            let start = Instant::now();
            self.cluster.inflict(&NodeFault::Start { nodes: self.node.name.clone() })?;
            wait_for("the node", || Ok(self.node.is_healthy(self.cluster.rig).then_some(())))?;
            self.requests((0, 0..1, 1), async |client, _| self.get_any(client).await)?;
            let serving = start.elapsed();
            let repairing = self.until_it_has_trees().map(|()| start.elapsed())?;
            self.until_at_rest().map(|()| (serving, repairing))
        })?;
        Ok(vec![
            Figure::new("after a kill: its first GET answered", serving.as_secs_f64(), "s").at_most(10.0),
            Figure::new("after a kill: ready to repair", repairing.as_secs_f64(), "s"),
            Figure::new("after a kill: all blocks audited", cost.seconds, "s"),
            Figure::new("after a kill: CPU until then", cost.cpu_us / 1e6, "s"),
            resident("meanwhile", &cost),
        ])
    }

    fn list(&self) -> Result<Vec<Figure>> {
        let folders = self.objects / BUCKETS / FOLDER;
        let list = async |client: &Client, n: u64| {
            let prefix = format!("photos/{:06}/", scramble(n) % folders.max(1));
            let answer = client.list(&self.plan.bucket(place(n).0), &prefix).await?;
            let is_whole = matches!(&answer, Answer::Listed { found, .. } if found.len() as u64 == FOLDER);
            is_whole.then_some(()).context("a LIST did not show its whole folder")
        };
        let (mut waits, cost) = self.cost(|| self.requests((0, 0..LISTS, 1), list))?;
        Ok(vec![
            Figure::new("a LIST of 1,000 keys, over 150 ms: median wait", percentile(&mut waits, 50.0), "ms"),
            Figure::new("a LIST: CPU", cost.cpu_us / LISTS as f64 / 1e3, "ms"),
            Figure::new("a LIST: WAN", cost.wan_bytes / LISTS as f64 / 1e3, "kB"),
        ])
    }

    fn repair(&self) -> Result<Vec<Figure>> {
        let site = self.cluster.rig.topology.names[self.node.site].clone();
        let held = self.gauge("cobble_entries")?;
        self.cluster.rig.inflict(&LinkFault::Cut { site: site.clone() })?;
        std::thread::sleep(WATCH / 3);
        self.requests((1, 0..MISSED, AT_ONCE), async |client, _| self.put_new(client).await)?;
        std::thread::sleep(WATCH);
        let ((), cost) = self.cost(|| {
            self.cluster.rig.inflict(&LinkFault::Heal { site })?;
            wait_for("the catch-up", || Ok((self.gauge("cobble_entries")? >= held + MISSED as f64).then_some(())))
        })?;
        Ok(vec![
            Figure::new("1,000 PUTs of 5 kB missed: time", cost.seconds, "s"),
            Figure::new("the same: CPU", cost.cpu_us / 1e6, "s"),
            Figure::new("the same: WAN", cost.wan_bytes / (MISSED * PUT_BYTES) as f64, "x the bodies").at_most(1.3),
        ])
    }

    /// Watches work that never ends, and that `metric` counts.
    fn watch(&self, what: &str, metric: &str) -> Result<Vec<Figure>> {
        std::thread::sleep(WATCH);
        let before = self.gauge(metric)?;
        let ((), cost) = self.cost(|| {
            std::thread::sleep(WATCH);
            Ok(())
        })?;
        let done = self.gauge(metric)? - before;
        Ok(vec![
            Figure::new(format!("{what}, at full pace"), done / cost.seconds, "a second"),
            Figure::new(format!("{what}: CPU for each"), cost.cpu_us / done, "µs"),
            Figure::new(format!("{what}: WAN of the three for each"), cost.wan_bytes / done, "B"),
            resident("meanwhile", &cost),
        ])
    }

    fn scrub(&self) -> Result<Vec<Figure>> {
        self.restart_all("row_scrub_interval = '1s'")?;
        let rows = self.watch("entries scrubbed", "cobble_entries_scrubbed")?;
        self.restart_all("block_scrub_interval = '1s'")?;
        Ok(rows.into_iter().chain(self.watch("blocks scrubbed", "cobble_blocks_scrubbed")?).collect())
    }

    fn collect(&self) -> Result<Vec<Figure>> {
        self.restart_all("collection_delay = '10s'")?;
        let mut figures = self.watch("references checked", "cobble_references_checked")?;
        let deleted = DELETED.min(self.objects);
        let delete = async |client: &Client, n: u64| client.delete(&self.path(n * (self.objects / deleted))).await;
        self.requests((1, 0..deleted, AT_ONCE * 4), delete)?;
        let ((), cost) = self.cost(|| {
            wait_for("the purge", || Ok((self.gauge("cobble_tombstones_purged")? >= deleted as f64).then_some(())))?;
            wait_for("a block to be freed", || Ok((self.gauge("cobble_blocks_freed")? > 0.0).then_some(())))
        })?;
        let name = "10,000 deleted, with a delay of 10 s: all tombstones purged, and blocks being freed";
        figures.extend([Figure::new(name, cost.seconds, "s"), resident("meanwhile", &cost)]);
        Ok(figures)
    }
}

fn resident(when: &str, cost: &Cost) -> Figure {
    Figure::new(format!("most resident {when}"), cost.most_resident_mib, "MiB").at_most(512.0).beyond(256.0)
}

pub fn full_node(bench: &Bench) -> Result<Vec<Figure>> {
    let mut scenario = scenario("full-node", 3, &LINKS)?;
    (scenario.partitions, scenario.load.buckets) = (Some(PARTITIONS), BUCKETS as u32);
    bench.lab.with_cluster(&scenario, |cluster, plan| {
        let trial = Trial { cluster, plan, objects: bench.objects, node: cluster.nodes()[0].clone() };
        eprintln!("full-node: storing {} objects", trial.objects);
        trial.fill()?;
        trial.until_at_rest()?;
        let mut figures = vec![Figure::new("a node's entries", trial.gauge("cobble_entries")?, "")];
        for step in [Trial::disk, Trial::list, Trial::load, Trial::restart, Trial::repair, Trial::scrub, Trial::collect]
        {
            let more = step(&trial)?;
            eprintln!("full-node: {}", serde_json::to_string(&more)?);
            figures.extend(more);
        }
        Ok(figures)
    })
}
