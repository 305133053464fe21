//! Three nodes that are offered two and five times what their processor or their disks carry, by clients that retry.

mod clients;

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::signal::Signal;
use nix::unistd::Pid;

use self::clients::{Attempt, Clients, Mix, Outcome, Pace};
use super::blocks::scenario;
use super::{Bench, Figure};

/// The links are left out of it. Seven members send the flood, and the eighth is quiet.
const CLUSTER: [&str; 6] =
    ["sites=3", "links.limit='lines'", "links.mbit=2000", "links.loss_percent=0", "load.buckets=8", "load.quota='1TB'"];
/// How many times the capacity is offered, and the bars for the work done, in percent of the capacity.
const OVERLOADS: [(f64, f64, f64); 2] = [(2.0, 90.0, 95.0), (5.0, 80.0, 90.0)];
/// The share of the capacity that is offered before and after each.
const CALM: f64 = 0.7;
/// What a closed loop does in this time does not count toward the capacity.
const WARM_UP: Duration = Duration::from_secs(4);

pub fn of_the_cpu(bench: &Bench) -> Result<Vec<Figure>> {
    bench.lab.with_cluster(&scenario("overload", 3, &CLUSTER)?, |cluster, plan| {
        let mut clients = Clients::new(cluster, &plan, Mix::Cached(5_000));
        clients.run(Pace::Fill)?;
        let all = sched_getaffinity(Pid::this())?;
        let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| all.is_set(core) == Ok(true)).collect();
        ensure!(cores.len() >= 4, "the nodes need a core, and their clients three more");
        let (mut of_nodes, mut of_lab) = (CpuSet::new(), all);
        of_nodes.set(cores[0])?;
        of_lab.unset(cores[0])?;
        cluster.nodes().iter().try_for_each(|node| pin(node.pid().context("a node has stopped")?, &of_nodes))?;
        pin(std::process::id(), &of_lab)?;
        let figures = measure(bench, "three nodes on one core", &mut clients, 300);
        pin(std::process::id(), &all).and(figures)
    })
}

pub fn of_disks(bench: &Bench) -> Result<Vec<Figure>> {
    let changes = [&CLUSTER[..], &["desktops.memory_mib=2048"]].concat();
    bench.lab.with_cluster(&scenario("overload-disks", 3, &changes)?, |cluster, plan| {
        let mut clients = Clients::new(cluster, &plan, Mix::Cold(2_000 * step(bench).as_secs()));
        clients.run(Pace::Fill)?;
        cluster.converge(Duration::from_secs(bench.lab.options.settle))?;
        for node in cluster.nodes() {
            node.stop(Signal::SIGTERM)?;
            forget_cached(&node.dir())?;
        }
        cluster.mend()?;
        cluster.set_disks_slow(true);
        let figures = measure(bench, "three spinning disks", &mut clients, 64);
        cluster.set_disks_slow(false);
        figures
    })
}

fn step(bench: &Bench) -> Duration {
    Duration::from_secs(bench.seconds.unwrap_or(15))
}

fn pin(process: u32, cores: &CpuSet) -> Result<()> {
    for thread in fs::read_dir(format!("/proc/{process}/task"))? {
        // It may just have ended.
        let _ = sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), cores);
    }
    Ok(())
}

fn forget_cached(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| forget_cached(&entry?.path()));
    } else if path.is_file() {
        let file = File::open(path)?;
        file.sync_all()?;
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    }
    Ok(())
}

/// The capacity is what so many clients in each site get, which each wait for their answers.
fn measure(bench: &Bench, name: &str, clients: &mut Clients, closed_loops: usize) -> Result<Vec<Figure>> {
    let step = step(bench);
    let capacity = Span(&clients.run(Pace::Closed(closed_loops, WARM_UP + step))?, WARM_UP..WARM_UP + step).served();
    let shares = [CALM].into_iter().chain(OVERLOADS.iter().flat_map(|&(times, ..)| [times, CALM]));
    let attempts = &clients.run(Pace::Open(&shares.map(|share| (share * capacity, step)).collect::<Vec<_>>()))?;
    let nth = |number: u32| Span(attempts, step * number..step * (number + 1));
    let (calm, is_unserved) = (nth(0), |it: &Attempt| it.outcome != Outcome::Served);
    let usual = calm.wait(Outcome::Served, 0.99);
    let mut figures = vec![
        Figure::new(format!("overload of {name}: capacity"), capacity, "/s"),
        Figure::new(format!("  at {CALM} of it: not served"), calm.count(is_unserved), "").at_most(0.0),
        Figure::new("    p99", usual, "ms"),
    ];
    for (number, (times, bar, beyond)) in (1..).step_by(2).zip(OVERLOADS) {
        let (span, end) = (nth(number), step * (number + 1));
        let is_abnormal = |&second: &u64| {
            let span = Span(attempts, end + Duration::from_secs(second - 1)..end + Duration::from_secs(second));
            span.count(is_unserved) > 0.0 || span.wait(Outcome::Served, 0.99) > 2.0 * usual
        };
        let recovery = (1..=step.as_secs()).rev().find(is_abnormal).unwrap_or(0);
        let of = |outcome| span.count(|it| it.outcome == outcome);
        let sent = span.count(|it| it.outcome != Outcome::Unsent) / step.as_secs_f64() / capacity;
        let done = 100.0 * span.served() / capacity;
        let of_quiet_member = span.count(|it| it.is_quiet_member && is_unserved(it));
        figures.extend([
            Figure::new(format!("  at {times} times: work done"), done, "%").at_least(bar).beyond(beyond),
            Figure::new("    attempts, with the retries", sent, "times"),
            Figure::new("    attempts that found no free connection", of(Outcome::Unsent), ""),
            Figure::new("    errors other than SlowDown", of(Outcome::Failed), "").at_most(0.0),
            Figure::new("    attempts of the quiet member not served", of_quiet_member, "").at_most(0.0),
            Figure::new("    served p50", span.wait(Outcome::Served, 0.5), "ms"),
            Figure::new("    served p99", span.wait(Outcome::Served, 0.99), "ms"),
            Figure::new("    refused p99", span.wait(Outcome::Refused, 0.99), "ms").at_most(500.0),
            Figure::new("    the slowest refusal", span.wait(Outcome::Refused, 1.0), "ms"),
            Figure::new("    all normal again after", recovery as f64, "s").at_most(5.0),
        ]);
    }
    Ok(figures)
}

/// The attempts that ended within a time.
struct Span<'a>(&'a [Attempt], Range<Duration>);

impl Span<'_> {
    fn attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.0.iter().filter(|it| self.1.contains(&it.ended))
    }

    fn count(&self, test: impl Fn(&Attempt) -> bool) -> f64 {
        self.attempts().filter(|it| test(it)).count() as f64
    }

    /// A second.
    fn served(&self) -> f64 {
        self.count(|it| it.outcome == Outcome::Served) / (self.1.end - self.1.start).as_secs_f64()
    }

    /// In milliseconds.
    fn wait(&self, outcome: Outcome, quantile: f64) -> f64 {
        let mut waits: Vec<_> = self.attempts().filter(|it| it.outcome == outcome).map(|it| it.wait).collect();
        waits.sort_unstable();
        let index = (waits.len().saturating_sub(1) as f64 * quantile) as usize;
        waits.get(index).map_or(f64::NAN, |wait| wait.as_secs_f64() * 1e3)
    }
}
