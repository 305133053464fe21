//! Searching the log, from the latest change backward.

use std::{
    cmp::Reverse,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    net::IpAddr,
    time::Instant,
};

use cobble_model::Date;
use serde::{Deserialize, Serialize};

use super::{Change, ChangeLog, Unrecorded, files::Segment};

/// With keys of 1 KiB, so many fit into a message.
pub const MAX_FOUND: usize = 1000;
/// A spinning disk reads this much in about the time of a seek.
const READ_AT_ONCE: usize = 1 << 20;
const MAX_GAPS: usize = 10;

/// A change must match all of it. An empty text matches any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub bucket: String,
    /// The start of the key.
    pub prefix: String,
    /// A change matches by the name or the id of its account, or by the id of its access key.
    pub signers: Vec<String>,
    /// Of the connection, or the one that was forwarded.
    pub address: Option<IpAddr>,
    pub since: Date,
    /// A change of this very time does not match.
    pub until: Date,
    pub limit: u32,
}

/// A reason why a change may be missing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Gap {
    /// To make room.
    Dropped {
        until: Date,
    },
    /// The disk was full or too slow.
    Unrecorded {
        count: u64,
        from: Date,
        until: Date,
    },
    Unreadable {
        from: Date,
        until: Date,
    },
    /// The search ran out of time.
    NotSearched {
        until: Date,
    },
}

#[derive(Debug, Default)]
pub struct Found {
    /// The latest first. There is one more than the limit if the log has more.
    pub changes: Vec<Change>,
    pub gaps: Vec<Gap>,
}

impl Search {
    fn matches(&self, change: &Change) -> bool {
        let signers = [&change.account, &change.account_id, &change.access_key_id];
        (self.since..self.until).contains(&change.time)
            && (self.bucket.is_empty() || change.bucket == self.bucket)
            && change.key.starts_with(&self.prefix)
            && (self.signers.is_empty() || self.signers.iter().any(|wanted| signers.contains(&wanted)))
            && (self.address.is_none() || [change.address, change.forwarded_for].contains(&self.address))
    }

    /// Each line that matches has one of these texts, so most lines need not be parsed.
    fn needles(&self) -> Vec<String> {
        let quoted = |text: &str| serde_json::Value::from(text).to_string();
        if !self.bucket.is_empty() {
            let place = format!("{},\"key\":{}", quoted(&self.bucket), quoted(&self.prefix));
            vec![place[..place.len() - 1].to_owned()]
        } else if !self.signers.is_empty() {
            self.signers.iter().map(|signer| quoted(signer)).collect()
        } else {
            vec![self.address.map(|address| address.to_string()).unwrap_or_default()]
        }
    }

    /// How many changes a search gives at most.
    pub fn most(&self) -> usize {
        MAX_FOUND.min(self.limit as usize) + 1
    }
}

impl Found {
    fn cut(&mut self, search: &Search) {
        self.changes.sort_by_key(|change| Reverse(change.time));
        self.changes.truncate(search.most());
    }

    fn read(&mut self, search: &Search, mut lines: impl BufRead) -> io::Result<()> {
        let (needles, mut line) = (search.needles(), String::new());
        while lines.read_line(&mut line)? > 0 {
            if line.starts_with("{\"unrecorded\"") {
                let Unrecorded { unrecorded: count, from, until } = serde_json::from_str(&line)?;
                let matters = until >= search.since && from < search.until;
                self.gaps.extend(matters.then_some(Gap::Unrecorded { count, from, until }));
            } else if needles.iter().any(|needle| line.contains(needle)) {
                self.changes.extend(Some(serde_json::from_str(&line)?).filter(|change| search.matches(change)));
            }
            if self.changes.len() > 2 * search.most() {
                self.cut(search);
            }
            line.clear();
        }
        Ok(())
    }

    fn read_file(&mut self, search: &Search, segment: &Segment) -> io::Result<()> {
        let file = BufReader::with_capacity(READ_AT_ONCE, File::open(&segment.path)?.take(segment.bytes));
        self.read(search, BufReader::new(zstd::Decoder::with_buffer(file)?))
    }
}

impl ChangeLog {
    /// It blocks its thread, and begins no further file after the deadline.
    pub fn search(&self, search: &Search, deadline: Instant) -> io::Result<Found> {
        let (mut found, mut segments, mut dropped_until) = (Found::default(), Vec::new(), None);
        for part in &self.parts {
            let mut files = part.files.lock();
            segments.extend(files.segments()?.iter().cloned());
            dropped_until = dropped_until.max(files.dropped_until);
            let batches = [files.unwritten.clone(), part.waiting.lock().clone()];
            drop(files);
            batches.into_iter().try_for_each(|batch| found.read(search, &batch.closed().lines[..]))?;
        }
        segments.retain(|it| it.bytes > 0 && it.until > search.since && it.from < search.until);
        segments.sort_by_key(|segment| Reverse((segment.until, segment.from)));
        // Nothing before this can still get into the answer.
        let floor = |found: &Found| found.changes.get(search.most() - 1).map_or(search.since, |change| change.time);
        for segment @ &Segment { from, until, .. } in &segments {
            found.cut(search);
            if until <= floor(&found) {
                break;
            } else if Instant::now() >= deadline {
                found.gaps.insert(0, Gap::NotSearched { until });
                break;
            } else if found.read_file(search, segment).is_err() {
                found.gaps.push(Gap::Unreadable { from, until });
            }
        }
        found.cut(search);
        found.gaps.truncate(MAX_GAPS);
        found.gaps.extend(dropped_until.filter(|&until| until > floor(&found)).map(|until| Gap::Dropped { until }));
        Ok(found)
    }
}
