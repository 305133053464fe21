//! Listing a bucket from its start, again and again, while all its keys are deleted in order. So each page lies behind
//! more tombstones than the last.
//!
//! Three sites of one node, each with a lister. The third is dead for the second quarter of the deletions, and then has to
//! catch up on those. Every page is checked.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow, ensure};
use cobble_model::{Entry, Stamp};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::import::{Stopped, block_on};
use super::{Bench, Figure, blocks::scenario};
use crate::cluster::Cluster;
use crate::fault::NodeFault;
use crate::load::body::{Body, HEADER, scramble};
use crate::load::{Answer, Client, Plan};
use crate::report::percentile;

const KEYS: u64 = 1_000_000;
/// The keys in a page, and in a request that deletes.
const BATCH: u64 = 1000;
const BATCHES_AT_ONCE: usize = 4;
const SITES: usize = 3;
const KILLED: usize = 2;
const PAUSE: Duration = Duration::from_millis(500);
/// How long the listers go on after the last deletion.
const AFTERWARDS: Duration = Duration::from_secs(10);
const PHASES: [&str; 4] = ["all well", "a site dead", "after its return", "the bucket empty"];

fn key(number: u64) -> String {
    format!("photos/{:04}/IMG_{number:08}.jpg", number / 1000)
}

struct Trial<'a> {
    cluster: &'a Cluster<'a>,
    plan: Plan,
    keys: u64,
    /// No key from this one on has been asked to be deleted, and all before that one have been.
    asked: AtomicU64,
    deleted: AtomicU64,
    /// The phase in which each page was asked for, and its wait in ms. A failure is infinite.
    pages: Mutex<Vec<(usize, f64)>>,
    ended_at: Mutex<Option<Instant>>,
}

impl Trial<'_> {
    fn client(&self, site: usize) -> Client {
        Client::new(self.cluster.endpoints(site)[0], self.plan.credentials.clone())
    }

    fn fill(&self) -> Result<()> {
        let stopped = Stopped::new(self.cluster)?;
        let bucket = &stopped.buckets([self.plan.bucket(0)].into_iter())?[0];
        let began = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() * 1_000_000 - 600_000_000;
        let entry = |number| {
            let (key, content) =
                bucket.make_up_small(&key(number), Body { version: number, size: HEADER as u64 }.whole());
            let stamp = Stamp { time: began + 2 * number, writer: Stamp::writer(scramble(number)) };
            (key, Entry { stamp, content: Some(content) })
        };
        stopped.import(|| (0..self.keys).map(entry))?;
        self.cluster.mend()
    }

    fn phase(&self) -> usize {
        [0, 1, 2, 2, 3][(self.deleted.load(SeqCst) * 4 / self.keys) as usize]
    }

    /// As a tool would, it tries a batch again that has failed. Returns how often that was.
    fn delete(&self) -> Result<u64> {
        let (client, bucket, failures) = (self.client(0), self.plan.bucket(0), AtomicU64::new(0));
        let delete = async |first: u64| {
            self.asked.fetch_max(first + BATCH, SeqCst);
            while let Err(error) = client.delete_many(&bucket, (first..first + BATCH).map(key)).await {
                ensure!(failures.fetch_add(1, SeqCst) < BATCH, "the deletions keep failing: {error}");
                tokio::time::sleep(PAUSE).await;
            }
            Ok(first + BATCH)
        };
        let batches = stream::iter((0..self.keys).step_by(BATCH as usize)).map(delete).buffered(BATCHES_AT_ONCE);
        block_on(batches.map_ok(|until| self.deleted.store(until, SeqCst)).try_collect::<()>())?;
        Ok(failures.into_inner())
    }

    fn is_over(&self) -> bool {
        self.ended_at.lock().is_some_and(|at| at.elapsed() > AFTERWARDS)
    }

    fn kill_and_revive(&self) -> Result<()> {
        let nodes = || self.cluster.rig.topology.names[KILLED].clone();
        for (phase, fault) in [(1, NodeFault::Kill { nodes: nodes() }), (2, NodeFault::Start { nodes: nodes() })] {
            while self.phase() < phase && !self.is_over() {
                std::thread::sleep(PAUSE / 10);
            }
            self.cluster.inflict(&fault)?;
        }
        Ok(())
    }

    async fn list(&self, site: usize) -> Result<()> {
        let client = self.client(site);
        while !self.is_over() {
            let (phase, deleted, began) = (self.phase(), self.deleted.load(SeqCst), Instant::now());
            let wait = match client.list(&self.plan.bucket(0), "photos/").await {
                Ok(Answer::Listed { found, truncated }) => {
                    let wait = began.elapsed().as_secs_f64() * 1e3;
                    let (shown, asked) =
                        (BTreeSet::from_iter(found.into_iter().map(|it| it.0)), self.asked.load(SeqCst));
                    ensure!(shown.first().is_none_or(|first| *first >= key(deleted)), "a deleted key is listed");
                    let is_covered = |key: &String| !truncated || shown.last().is_some_and(|last| key <= last);
                    let mut untouched = (asked..self.keys).map(key).take_while(is_covered);
                    ensure!(untouched.all(|key| shown.contains(&key)), "a key is left out");
                    Some(wait)
                }
                _ if site == KILLED && (1..=2).contains(&self.phase()) => None,
                _ => Some(f64::INFINITY),
            };
            self.pages.lock().extend(wait.map(|wait| (phase, wait)));
            if let Some(wait) = wait.filter(|&wait| wait > 2000.0) {
                eprintln!("emptied-bucket: a page through site {site} took {wait:.0} ms, behind {deleted} tombstones");
            }
            tokio::time::sleep(PAUSE).await;
        }
        Ok(())
    }
}

pub fn emptied_bucket(bench: &Bench) -> Result<Vec<Figure>> {
    let settings = ["sites=3", "links.mbit=200", "links.round_trip_ms=100", "settings='threads = 2'"];
    bench.lab.with_cluster(&scenario("emptied-bucket", SITES, &settings)?, |cluster, plan| {
        let keys = bench.asked_objects.unwrap_or(KEYS).max(1).next_multiple_of(4 * BATCH);
        let (asked, deleted, pages, ended_at) = Default::default();
        let trial = &Trial { cluster, plan, keys, asked, deleted, pages, ended_at };
        trial.fill()?;
        let began = Instant::now();
        let (failures, took) = std::thread::scope(|scope| {
            let list = |site| scope.spawn(move || cluster.rig.enter(site, || block_on(trial.list(site))));
            let others: Vec<_> = (0..SITES).map(list).chain([scope.spawn(|| trial.kill_and_revive())]).collect();
            let (failures, took) = (cluster.rig.enter(0, || trial.delete()), began.elapsed());
            *trial.ended_at.lock() = Some(Instant::now());
            others.into_iter().try_for_each(|it| it.join().map_err(|_| anyhow!("a client panicked"))?)?;
            anyhow::Ok((failures?, took))
        })?;
        let mut figures = vec![
            Figure::new(format!("deleting {keys} keys"), keys as f64 / took.as_secs_f64(), "a second"),
            Figure::new("  batches that failed", failures as f64, "").at_most(0.0),
        ];
        for (phase, name) in PHASES.into_iter().enumerate() {
            let mut waits: Vec<f64> = trial.pages.lock().iter().filter(|it| it.0 == phase).map(|it| it.1).collect();
            let name = format!("  {name}: of {} pages, the", waits.len());
            figures.push(Figure::new(format!("{name} median"), percentile(&mut waits, 50.0), "ms"));
            figures.push(Figure::new(format!("{name} slowest"), percentile(&mut waits, 100.0), "ms").at_most(2000.0));
        }
        Ok(figures)
    })
}
