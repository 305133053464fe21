//! What the desktop's disk and processor do, second by second.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

use crate::cluster::Node;
use crate::desktop::{Counts, Desktop};

/// The seconds that one line of the log covers.
const TOLD_EVERY: usize = 10;

#[derive(Clone, Default)]
pub struct Spell {
    pub seconds: f64,
    pub by_file: BTreeMap<String, Counts>,
    pub cpu: Duration,
    /// How long the node's threads have waited for a core, all together.
    pub starved: Duration,
    pub resident_bytes: u64,
}

impl Spell {
    pub fn sum<'a>(spells: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for spell in spells {
            spell.by_file.iter().for_each(|(kind, counts)| *sum.by_file.entry(kind.clone()).or_default() += *counts);
            (sum.seconds, sum.cpu) = (sum.seconds + spell.seconds, sum.cpu + spell.cpu);
            sum.starved += spell.starved;
            sum.resident_bytes = sum.resident_bytes.max(spell.resident_bytes);
        }
        sum
    }

    /// Of the files whose kind has this in its name.
    pub fn counts(&self, part: &str) -> Counts {
        let mut sum = Counts::default();
        self.by_file.iter().filter(|(kind, _)| kind.contains(part)).for_each(|(_, counts)| sum += *counts);
        sum
    }

    pub fn busy_percent(&self) -> f64 {
        self.counts("").busy_us as f64 / 1e4 / self.seconds
    }

    pub fn percent_of_a_core(&self, time: Duration) -> f64 {
        100.0 * time.as_secs_f64() / self.seconds
    }

    fn describe(&self) -> String {
        let rate = |count: u64| count as f64 / self.seconds;
        let of_file = |(kind, it): (&String, &Counts)| {
            let (reads, writes) = (rate(it.reads), rate(it.writes + it.flushes));
            let (read, written) = (rate(it.read_bytes) / 1e6, rate(it.written_bytes) / 1e6);
            let name = kind.trim_start_matches("meta/rows/");
            (reads + writes >= 1.0).then(|| format!(" | {name} r{reads:.0}/{read:.1}MB w{writes:.0}/{written:.1}MB"))
        };
        let [cpu, starved] = [self.cpu, self.starved].map(|time| self.percent_of_a_core(time));
        let files: String = self.by_file.iter().filter_map(of_file).collect();
        let (busy, held) = (self.busy_percent(), self.resident_bytes >> 20);
        format!("disk {busy:.0}%, cpu {cpu:.0}%, starved {starved:.0}%, {held} MiB{files}")
    }
}

/// By thread, in nanoseconds.
fn waits_for_a_core(node: &Node) -> BTreeMap<String, u64> {
    let threads = node.pid().into_iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten();
    let wait = |thread: fs::DirEntry| {
        let waited = fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some((thread.file_name().into_string().ok()?, waited))
    };
    threads.filter_map(wait).collect()
}

/// Runs `work` with the disk held to its pace, and returns each second of it. `progress` adds to the log.
pub fn watch<T: Send>(
    (node, desktop): (&Node, &Desktop),
    mut progress: impl FnMut() -> String,
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<(T, Vec<Spell>)> {
    desktop.set_slow(true);
    desktop.take_counts_by_file();
    let (began, mut seconds) = (Instant::now(), Vec::new());
    let (mut at, mut cpu, mut waits) = (began, node.usage().cpu, waits_for_a_core(node));
    let outcome = std::thread::scope(|scope| {
        let work = scope.spawn(work);
        while !work.is_finished() {
            std::thread::sleep(Duration::from_secs(seconds.len() as u64 + 1).saturating_sub(began.elapsed()));
            let (by_file, usage, waited) = (desktop.take_counts_by_file(), node.usage(), waits_for_a_core(node));
            let more = |(thread, waited): (&String, &u64)| waited.saturating_sub(*waits.get(thread).unwrap_or(&0));
            seconds.push(Spell {
                seconds: at.elapsed().as_secs_f64(),
                by_file,
                cpu: usage.cpu.saturating_sub(cpu),
                starved: Duration::from_nanos(waited.iter().map(more).sum()),
                resident_bytes: usage.resident_bytes,
            });
            (at, cpu, waits) = (Instant::now(), usage.cpu, waited);
            if seconds.len().is_multiple_of(TOLD_EVERY) {
                let lately = Spell::sum(seconds.iter().rev().take(TOLD_EVERY)).describe();
                let cached = desktop.read().cached_bytes >> 20;
                eprintln!("{:4} s: {}; page cache {cached} MiB, {lately}", seconds.len(), progress());
            }
        }
        work.join().map_err(|_| anyhow!("a measurement panicked"))?
    });
    desktop.set_slow(false);
    eprintln!("   all: {}", Spell::sum(&seconds).describe());
    Ok((outcome?, seconds))
}
