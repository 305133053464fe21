//! One old desktop at its real size: 10 million objects, one spinning disk and 2 GB.
//!
//! Three sites of one node, of which the third is dead throughout. So every request waits for the desktop. The second, the
//! **peer**, has a fast disk and stands for the hundred nodes with which a real one shares its partitions.

mod meter;
mod objects;
mod serving;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cobble_objects::Bucket;
use futures::{StreamExt, TryStreamExt, stream};
use nix::sys::signal::Signal;
use parking_lot::Mutex;

use self::meter::{Spell, watch};
use self::objects::{BUCKETS, Changes, Objects, PARTITIONS, place};
use super::import::{Stopped, block_on};
use super::{Bench, Figure, blocks::scenario};
use crate::cluster::{Cluster, Node, wait_for};
use crate::desktop::Desktop;
use crate::fault::{LinkFault, NodeFault};
use crate::load::{Answer, Client, Plan};
use crate::wan::Wan;

const DESKTOP: usize = 0;
const PEER: usize = 1;
const DEAD: usize = 2;
/// Its memory is what the systemd unit leaves of 2 GiB.
const FULL: Size = Size { objects: 10_000_000, memory_mib: 1740, earlier_reads: 0 };
/// It has served for two hours.
const USUAL: Size = Size { objects: 1_200_000, memory_mib: 1536, earlier_reads: 2 * 3600 * 200 };
/// A tenth of what a site misses in six hours, over a tenth of its line.
const MISSED: u64 = 4_000_000;
const MBIT: f64 = 20.0;
/// A change in this many objects leaves the index due for a survey and several compactions.
const STIRRED: u64 = 12;
const SECONDS: u64 = 300;
/// The changes that are read back after a catch-up.
const CHECKED: u64 = 20_000;
const LONGEST: Duration = Duration::from_secs(1800);
const SETTINGS: [&str; 12] = [
    "sites=3",
    "links.limit='lines'",
    "links.mbit=20",
    "links.round_trip_ms=150",
    "links.loss_percent=0.1",
    "desktops.read_ahead_kb=128",
    "desktops.only=['lyon']",
    "desktops.others_are_plain=true",
    "settings='threads = 2'",
    "tuning.least_read_time='15ms'",
    "tuning.stand_in_after='24h'",
    "tuning.least_file_size='64MiB'",
];

#[derive(Clone, Copy)]
struct Size {
    objects: u64,
    memory_mib: u64,
    /// The reads of bodies that have filled its cache. Without any, the most popular bodies are read once each.
    earlier_reads: u64,
}

struct Trial<'a> {
    cluster: &'a Cluster<'a>,
    plan: Plan,
    nodes: Vec<Arc<Node>>,
    stopped: Stopped,
    buckets: Vec<Bucket>,
    objects: Objects,
    /// How many outages there have been, and what each object that they have changed should now answer.
    outages: Mutex<(Changes, Vec<u32>)>,
}

/// Whether the machine kept up with the rig.
fn of_the_rig(all: &Spell) -> [Figure; 4] {
    let counts = all.counts("");
    [
        Figure::new("  most resident", all.resident_bytes as f64 / f64::from(1 << 20), "MiB"),
        Figure::new("  its processor", all.percent_of_a_core(all.cpu), "% of a core"),
        Figure::new("  its threads' waits for a core", all.percent_of_a_core(all.starved), "% of a core"),
        Figure::new(
            "  operations that the lab answered late",
            100.0 * counts.late as f64 / counts.operations() as f64,
            "%",
        ),
    ]
}

impl<'a> Trial<'a> {
    fn fill(cluster: &'a Cluster<'a>, plan: Plan, Size { objects: count, earlier_reads, .. }: Size) -> Result<Self> {
        let (stopped, objects) = (Stopped::new(cluster)?, Objects::new(count, earlier_reads)?);
        let buckets = stopped.buckets((0..BUCKETS).map(|number| plan.bucket(number as u32)))?;
        let outages = Mutex::new((Changes { outage: 0, first: 0, count: 0 }, vec![0; count as usize]));
        let trial = Self { cluster, plan, nodes: cluster.nodes(), stopped, buckets, objects, outages };
        eprintln!("full-desktop: storing {count} objects");
        trial.objects.store(&trial.buckets, &trial.nodes[..DEAD])?;
        trial.desktop()?.1.forget_all()?;
        trial.wan()?.make_perfect();
        trial.restart(&[DESKTOP, PEER])?;
        trial.warm()?;
        Ok(trial)
    }

    fn wan(&self) -> Result<&Wan> {
        self.cluster.rig.wan.as_ref().context("it needs the emulated WAN")
    }

    fn desktop(&self) -> Result<(&Node, &Desktop)> {
        let node = &*self.nodes[DESKTOP];
        Ok((node, node.desktop.as_ref().context("the node has no desktop")?))
    }

    fn client(&self, site: usize) -> Client {
        Client::new(self.nodes[site].s3(), self.plan.credentials.clone())
    }

    fn gauge(&self, site: usize, metric: &str) -> Result<f64> {
        self.nodes[site].gauge(self.cluster.rig, metric)
    }

    fn path(&self, object: u64) -> String {
        let (bucket, key) = place(object);
        format!("/{}/{key}", self.plan.bucket(bucket))
    }

    /// For one of the objects that were stored at first.
    fn expected(&self, object: u64) -> Answer {
        let change = self.outages.lock().1[object as usize].checked_sub(1);
        let body = change.map_or(Some(self.objects.body(object)), |number| self.objects.change(number.into()).1);
        body.map_or(Answer::Absent, |body| Answer::Found { version: body.version })
    }

    /// Returns once they have their trees and caches back, and have sorted their logs.
    fn restart(&self, sites: &[usize]) -> Result<()> {
        let nodes = || sites.iter().map(|&site| &self.nodes[site]);
        nodes().try_for_each(|node| node.stop(Signal::SIGTERM))?;
        nodes().try_for_each(|node| self.cluster.inflict(&NodeFault::Start { nodes: node.name.clone() }))?;
        for node in nodes() {
            let has_trees = || Ok((self.gauge(node.site, "cobble_entries")? > 0.0).then_some(()));
            wait_for("the Merkle trees", has_trees)?;
            wait_for("the node to come to rest", || {
                let before = node.usage().cpu;
                std::thread::sleep(Duration::from_secs(2));
                let files = std::fs::read_dir(node.dir().join("meta/rows/values"))?.flatten();
                let logs = files.filter(|file| file.path().extension().is_some_and(|it| it == "log")).count();
                Ok((logs <= 1 && node.usage().cpu - before < Duration::from_millis(400)).then_some(()))
            })?;
        }
        Ok(())
    }

    /// Kills the desktop once it has saved its cache, and returns once it is healthy. Its disk is slow meanwhile.
    fn reboot(&self) -> Result<Duration> {
        let (node, desktop) = self.desktop()?;
        let saved_at = || std::fs::metadata(node.dir().join("meta/rows/saved-cache"))?.modified();
        while saved_at()?.elapsed().unwrap_or_default() < Duration::from_secs(2) {
            std::thread::sleep(Duration::from_secs(1));
        }
        node.stop(Signal::SIGKILL)?;
        desktop.forget_all()?;
        desktop.set_slow(true);
        let began = Instant::now();
        self.cluster.inflict(&NodeFault::Start { nodes: node.name.clone() })?;
        wait_for("the node to be healthy", || Ok(node.is_healthy(self.cluster.rig).then(|| began.elapsed())))
    }

    /// Cuts the desktop off, and gives `count` changes to the node of `site` alone.
    fn outage(&self, site: usize, count: u64) -> Result<Changes> {
        self.wan()?.restore();
        self.cluster.rig.inflict(&LinkFault::Cut { site: self.cluster.rig.topology.names[DESKTOP].clone() })?;
        let (last, changed) = &mut *self.outages.lock();
        *last = Changes { outage: last.outage + 1, first: last.first + last.count, count };
        for number in last.first..last.first + count {
            changed.get_mut(self.objects.change(number).0 as usize).into_iter().for_each(|it| *it = number as u32 + 1);
        }
        let changes = *last;
        self.nodes[site].stop(Signal::SIGTERM)?;
        self.stopped.only(|node| node.site == site).import(|| self.objects.changed(&self.buckets, changes))?;
        if site == DESKTOP {
            self.desktop()?.1.forget_all()?;
        }
        // Both start anew, and so forget that the links had no delay.
        self.restart(&[DESKTOP, PEER]).map(|()| changes)
    }

    fn until_pulled(&self, site: usize, changes: Changes) -> Result<()> {
        let (began, entries) = (Instant::now(), |site| self.gauge(site, "cobble_entries").ok());
        while self.gauge(site, "cobble_entries_pulled").unwrap_or(0.0) < changes.count as f64
            || entries(DESKTOP).is_none_or(|held| Some(held) != entries(PEER))
        {
            ensure!(began.elapsed() < LONGEST, "{} changes were not caught up with in {LONGEST:?}", changes.count);
            std::thread::sleep(Duration::from_millis(500));
        }
        Ok(())
    }

    /// Leaves the desktop with all the upkeep that a burst of changes causes.
    fn stir(&self, count: u64) -> Result<()> {
        let changes = self.outage(PEER, count)?;
        self.wan()?.make_perfect();
        self.until_pulled(DESKTOP, changes)
    }

    /// The node of `site` misses `count` changes, and fetches them from the other over an idle line.
    fn catch_up(&self, site: usize, count: u64) -> Result<Vec<Figure>> {
        let (changes, rig) = (self.outage(DESKTOP + PEER - site, count)?, self.cluster.rig);
        let before = rig.counts()?;
        let progress = || format!("{} pulled", self.gauge(site, "cobble_entries_pulled").unwrap_or(f64::NAN));
        let ((), seconds) = watch(self.desktop()?, progress, || {
            self.wan()?.restore();
            self.until_pulled(site, changes)
        })?;
        let (all, bytes) = (Spell::sum(&seconds), rig.counts()?.since(&before).bytes() as f64);
        self.wan()?.make_perfect();
        self.read_back(changes)?;

        let (counts, each) = (all.counts(""), |sum: u64| sum as f64 / count as f64);
        let name = format!("{count} changes, {} the desktop", if site == DESKTOP { "to" } else { "from" });
        let mut figures = vec![
            Figure::new(name, all.seconds, "s").at_most(360.0),
            Figure::new("  their bytes alone take", bytes * 8.0 / (MBIT * 1e6), "s"),
            Figure::new("  the disk was busy", all.busy_percent(), "%"),
            Figure::new("  for each: WAN", bytes / count as f64, "B"),
            Figure::new("    read", each(counts.read_bytes), "B"),
            Figure::new("    written", each(counts.written_bytes), "B"),
            Figure::new("    CPU", each(all.cpu.as_micros() as u64), "µs"),
            Figure::new("  operations for a thousand", 1e3 * each(counts.operations()), ""),
        ];
        figures.extend(of_the_rig(&all));
        Ok(figures)
    }

    /// Fails if an object that was deleted has returned, or another has not its new body.
    fn read_back(&self, changes: Changes) -> Result<()> {
        let client = self.client(DESKTOP);
        let read = async |_| {
            let (object, body) = self.objects.change(changes.first + rand::random_range(0..changes.count));
            let answer = client.get(&self.path(object)).await?;
            let expected = body.map_or(Answer::Absent, |body| Answer::Found { version: body.version });
            ensure!(answer == expected, "a GET was answered with {answer:?}, and not {expected:?}");
            Ok(())
        };
        let reads = stream::iter(0..CHECKED.min(changes.count)).map(read).buffer_unordered(32);
        self.cluster.rig.enter(DESKTOP, || block_on(reads.try_collect()))
    }
}

fn with_trial(
    bench: &Bench,
    (name, usual): (&str, Size),
    measure: impl FnOnce(&Trial) -> Result<Vec<Figure>>,
) -> Result<Vec<Figure>> {
    let objects = bench.asked_objects.unwrap_or(usual.objects).max(1000);
    let size = Size { objects, memory_mib: bench.memory_mib.unwrap_or(usual.memory_mib), ..usual };
    let mut scenario = scenario(name, 3, &SETTINGS)?;
    (scenario.partitions, scenario.load.buckets) = (Some(PARTITIONS), BUCKETS as u32);
    scenario.desktops.iter_mut().for_each(|desktops| desktops.memory_mib = Some(size.memory_mib));
    bench.lab.with_cluster(&scenario, |cluster, plan| {
        let trial = Trial::fill(cluster, plan, size)?;
        let entries = Figure::new("the desktop's entries", trial.gauge(DESKTOP, "cobble_entries")?, "");
        let memory = Figure::new("its memory, page cache included", size.memory_mib as f64, "MiB");
        Ok([entries, memory].into_iter().chain(measure(&trial)?).collect())
    })
}

pub fn at_its_share(bench: &Bench) -> Result<Vec<Figure>> {
    with_trial(bench, ("full-desktop", FULL), |trial| {
        trial.stir(trial.objects.count / STIRRED)?;
        trial.serve(0, bench.seconds.unwrap_or(SECONDS))
    })
}

/// Each of the other 110 nodes is the source of an eleventh as many changes.
pub fn catching_up(bench: &Bench) -> Result<Vec<Figure>> {
    with_trial(bench, ("desktop-catch-up", FULL), |trial| {
        let missed = trial.objects.count * MISSED / FULL.objects;
        Ok(trial.catch_up(DESKTOP, missed)?.into_iter().chain(trial.catch_up(PEER, missed / 11)?).collect())
    })
}

/// In life the other two replicas would take the requests that fail here.
pub fn rebooting(bench: &Bench) -> Result<Vec<Figure>> {
    with_trial(bench, ("desktop-reboot", USUAL), |trial| {
        let start = Figure::new("healthy after a reboot in", trial.reboot()?.as_secs_f64(), "s");
        Ok([start].into_iter().chain(trial.serve(0, bench.seconds.unwrap_or(60))?).collect())
    })
}
