//! What the desktops' disks did in a phase: each of them, the mean one, and for which files.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::text::{Rows, header, number};
use super::{Evidence, LineMetrics, Report, samples_of};
use crate::desktop::{Counts, Reading};
use crate::load::Micros;

/// More late operations than this would show in a p99.
const MOST_LATE_SHARE: f64 = 0.005;
/// The terminal leaves out kinds of file that never take this many operations a second.
const LEAST_SHOWN: f64 = 0.3;

/// A second.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Rates {
    pub reads: f64,
    pub writes: f64,
    pub flushes: f64,
    pub seeks: f64,
    pub read_bytes: f64,
    pub written_bytes: f64,
    pub busy_percent: f64,
    pub late: f64,
}

impl Rates {
    fn new(rate: impl Fn(fn(&Counts) -> u64) -> f64) -> Self {
        Self {
            reads: rate(|counts| counts.reads),
            writes: rate(|counts| counts.writes),
            flushes: rate(|counts| counts.flushes),
            seeks: rate(|counts| counts.seeks),
            read_bytes: rate(|counts| counts.read_bytes),
            written_bytes: rate(|counts| counts.written_bytes),
            busy_percent: rate(|counts| counts.busy_us) / 1e4,
            late: rate(|counts| counts.late),
        }
    }

    pub fn operations(&self) -> f64 {
        self.reads + self.writes + self.flushes
    }

    const TITLES: &str = "reads|writes|flushes|all|busy %|kB read|kB written";

    fn cells(&self) -> [String; 7] {
        let (read, written) = (self.read_bytes / 1e3, self.written_bytes / 1e3);
        [self.reads, self.writes, self.flushes, self.operations(), self.busy_percent, read, written]
            .map(|rate| number(rate, 1))
    }
}

#[derive(Serialize)]
pub struct Disk {
    pub name: String,
    #[serde(flatten)]
    pub rates: Rates,
    /// A second, by the node's own count.
    pub cache_misses: Option<f64>,
    /// At the phase's end.
    pub page_cache_mib: f64,
}

#[derive(Serialize)]
pub struct DiskCosts {
    pub mean: Rates,
    /// Those with the most operations come first.
    pub each: Vec<Disk>,
    /// Of the mean disk, by kind of file. A flush counts for the file that was written last.
    pub files: BTreeMap<String, Rates>,
    /// This and the next three are for all disks together, over the requests that succeeded.
    pub operations_per_request: f64,
    pub seeks_per_request: f64,
    pub read_bytes_per_request: f64,
    pub written_bytes_per_request: f64,
    pub answered_per_s: f64,
}

impl DiskCosts {
    pub fn new(evidence: &Evidence, answered: usize, span: &Range<Micros>) -> Option<Self> {
        let nearest = |readings: &[Reading], time: Micros| {
            let time = evidence.plan.start + Duration::from_micros(time);
            let distance = |reading: &Reading| reading.at.duration_since(time).unwrap_or_else(|early| early.duration());
            readings.iter().copied().min_by_key(distance)
        };
        let ends = evidence.disks.iter().filter_map(|(name, readings)| {
            let (first, last) = (nearest(readings, span.start)?, nearest(readings, span.end)?);
            // A node that is added later has no two readings yet.
            (first.at < last.at).then_some((name, first, last))
        });
        let disks: Vec<_> = ends.collect();
        let rate = |(_, first, last): &(&String, Reading, Reading), count: fn(&Counts) -> u64| {
            let seconds = last.at.duration_since(first.at).unwrap_or_default().as_secs_f64();
            (count(&last.counts) - count(&first.counts)) as f64 / seconds
        };
        let (samples, seconds) = (samples_of(evidence, span).unwrap_or_default(), (span.end - span.start) as f64 / 1e6);
        let misses = |name: &str| {
            let (site, number) = evidence.plan.topology.nodes(name).ok()?;
            let [before, after] = [samples.first()?, samples.last()?].map(|sample| sample.calls.get(&(site, number?)));
            Some((after?.cache_misses() - before.map_or(0.0, LineMetrics::cache_misses)) / seconds)
        };
        let mut each = Vec::from_iter(disks.iter().map(|disk| Disk {
            name: disk.0.clone(),
            rates: Rates::new(|count| rate(disk, count)),
            cache_misses: misses(disk.0),
            page_cache_mib: disk.2.cached_bytes as f64 / f64::from(1 << 20),
        }));
        each.sort_by(|a, b| b.rates.operations().total_cmp(&a.rates.operations()));

        let mut files = BTreeMap::<&String, Counts>::new();
        for (kind, counts) in samples.iter().skip(1).flat_map(|sample| &sample.files).flatten() {
            *files.entry(kind).or_default() += *counts;
        }
        let (count, answered_per_s) = (disks.len() as f64, answered as f64 / seconds);
        let of_a_disk = |counts: Counts| Rates::new(|of| of(&counts) as f64 / seconds / count);
        let mean = Rates::new(|of| disks.iter().map(|disk| rate(disk, of)).sum::<f64>() / count);
        (!each.is_empty()).then(|| Self {
            mean,
            each,
            files: files.into_iter().map(|(kind, counts)| (kind.clone(), of_a_disk(counts))).collect(),
            operations_per_request: mean.operations() * count / answered_per_s,
            seeks_per_request: mean.seeks * count / answered_per_s,
            read_bytes_per_request: mean.read_bytes * count / answered_per_s,
            written_bytes_per_request: mean.written_bytes * count / answered_per_s,
            answered_per_s,
        })
    }

    /// The one with the most operations.
    pub fn busiest(&self) -> &Disk {
        &self.each[0]
    }

    /// Of the mean node, a second. Not a number if the nodes were not asked.
    pub fn cache_misses(&self) -> f64 {
        let counted = Vec::from_iter(self.each.iter().filter_map(|disk| disk.cache_misses));
        counted.iter().sum::<f64>() / counted.len() as f64
    }

    /// Why the phase's waits cannot be trusted.
    pub(super) fn complaint(&self) -> Option<String> {
        let late = self.mean.late / self.mean.operations();
        (late > MOST_LATE_SHARE).then(|| format!("the disks could not keep up: {:.1}% of answers late", late * 100.0))
    }
}

impl Report {
    fn disks(&self) -> impl Iterator<Item = (&str, &DiskCosts)> {
        self.phases.iter().filter_map(|phase| Some((&*phase.name, phase.disks.as_ref()?)))
    }

    pub(super) fn disk_rows(&self) -> Rows {
        let titles = "phase|answered/s|a disk, a second: reads|writes|flushes|busy %|the busiest|reads|writes|flushes|\
                      busy %|a request: operations|seeks|B read|B written";
        let rows = self.disks().map(|(phase, disks)| {
            let cells = |it: Rates| [it.reads, it.writes, it.flushes, it.busy_percent].map(|rate| number(rate, 0));
            let mut row = vec![phase.into(), number(disks.answered_per_s, 0)];
            row.extend(cells(disks.mean));
            row.push(disks.busiest().name.clone());
            row.extend(cells(disks.busiest().rates));
            row.extend([disks.operations_per_request, disks.seeks_per_request].map(|count| number(count, 3)));
            row.extend([disks.read_bytes_per_request, disks.written_bytes_per_request].map(|bytes| number(bytes, 0)));
            row
        });
        [header(titles)].into_iter().chain(rows).collect()
    }

    /// A column for each phase.
    pub(super) fn file_rows(&self) -> Rows {
        let by_phase = self.disks().map(|(phase, disks)| {
            let cell = |it: &Rates| (it.operations(), format!("{:.1}/{:.1}/{:.1}", it.reads, it.writes, it.flushes));
            (phase, disks.files.iter().map(|(kind, rates)| (&**kind, cell(rates))).collect())
        });
        super::text::columns("file", by_phase.collect(), LEAST_SHOWN)
    }

    /// Every disk, and every kind of file. They are too long for the terminal.
    pub(super) fn all_disk_rows(&self) -> [Rows; 2] {
        let mut each = vec![header(&format!("phase|node|a second: {}|cache misses|page cache MiB", Rates::TITLES))];
        let mut files = vec![header(&format!("phase|file|the mean disk, a second: {}", Rates::TITLES))];
        for (phase, disks) in self.disks() {
            let row = |name: &str, rates: &Rates| [&[phase.into(), name.into()], &rates.cells()[..]].concat();
            for disk in &disks.each {
                let caches = [disk.cache_misses.unwrap_or(f64::NAN), disk.page_cache_mib].map(|it| number(it, 0));
                each.push([row(&disk.name, &disk.rates), caches.into()].concat());
            }
            files.extend(disks.files.iter().map(|(kind, rates)| row(kind, rates)));
        }
        [each, files]
    }
}
