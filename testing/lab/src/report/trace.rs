//! A run's raw figures as tables with tabs, for questions that no report answers.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;

use super::{Class, Evidence};
use crate::load::{Answer, Record};

impl Evidence {
    /// Writes `failed.tsv`, with the requests that failed at connected sites.
    pub fn save_failures(&self, folder: &Path) -> Result<()> {
        let failed = self.records.iter().filter(|record| record.failed() && !self.is_apart(record));
        self.save_requests(&folder.join("failed.tsv"), failed)
    }

    fn save_requests<'a>(&self, path: &Path, records: impl Iterator<Item = &'a Record>) -> Result<()> {
        let names = &self.plan.topology.names;
        let requests = records.map(|record| {
            let Record { site, node, due, end, key, size, answer, .. } = record;
            let (class, path, is_apart) = (Class::of(record).label(), self.plan.path_of(*key), self.is_apart(record));
            let error = if let Answer::Failed(cause) = answer { cause.replace(['\t', '\n'], " ") } else { "".into() };
            format!("{due}\t{end}\t{}\t{node}\t{class}\t{path}\t{size}\t{is_apart}\t{error}", names[*site])
        });
        save(path, "due_us end_us site node class path size apart error", requests)
    }

    /// Writes `requests.tsv`, `nodes.tsv`, `disks.tsv` and `wan.tsv`. Counters are totals since the start, but the disks'
    /// are of one second.
    pub fn save_trace(&self, folder: &Path) -> Result<()> {
        let (names, seconds) = (&self.plan.topology.names, || self.samples.iter().enumerate());
        self.save_requests(&folder.join("requests.tsv"), self.records.iter())?;

        let nodes = seconds().flat_map(|(second, sample)| sample.calls.iter().map(move |node| (second, node)));
        let gauges = nodes.flat_map(|(second, (&(site, node), metrics))| {
            metrics.0.iter().map(move |(name, value)| format!("{second}\t{}\t{node}\t{name}\t{value}", names[site]))
        });
        save(&folder.join("nodes.tsv"), "second site node metric value", gauges)?;

        let files = seconds().flat_map(|(second, sample)| {
            self.disks.iter().zip(&sample.files).flat_map(move |((node, _), files)| {
                files.iter().map(move |(file, it)| {
                    let counts = [it.reads, it.writes, it.flushes, it.read_bytes, it.written_bytes, it.busy_us];
                    format!("{second}\t{node}\t{file}\t{}", counts.map(|count| count.to_string()).join("\t"))
                })
            })
        });
        let columns = "second node file reads writes flushes read_bytes written_bytes busy_us";
        save(&folder.join("disks.tsv"), columns, files)?;

        let lines = seconds().flat_map(|(second, sample)| {
            sample.wan.sent.iter().zip(&sample.wan.received).zip(names).map(move |((up, down), name)| {
                let (bytes, dropped) = up.iter().fold((0, 0), |sum, it| (sum.0 + it.bytes, sum.1 + it.overflowed));
                format!("{second}\t{name}\t{bytes}\t{dropped}\t{}\t{}", down.bytes, down.overflowed)
            })
        });
        save(&folder.join("wan.tsv"), "second site up_bytes up_overflowed down_bytes down_overflowed", lines)
    }
}

fn save(path: &Path, columns: &str, mut rows: impl Iterator<Item = String>) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    writeln!(file, "{}", columns.replace(' ', "\t"))?;
    rows.try_for_each(|row| writeln!(file, "{row}"))?;
    Ok(file.flush()?)
}
