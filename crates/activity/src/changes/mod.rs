//! The log of changes: who changed which object through this gateway, when, and from where.
//!
//! A change becomes a line of JSON in memory. Every few seconds the lines are compressed and appended to a file, with no
//! sync. Whatever the log has had to leave out is a [`Gap`], which a search reports.

mod files;
mod search;
#[cfg(test)]
mod tests;

use std::{
    io, mem,
    net::IpAddr,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use cobble_model::Date;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use self::files::Files;
pub use self::search::{Found, Gap, MAX_FOUND, Search};

/// About 2,000 changes. So many are written at once, without waiting for the next round.
const FULL_BATCH: usize = 512 << 10;
/// While the disk is stalled or full, about 30,000 changes wait. Later ones are only counted.
const MOST_WAITING: usize = 8 << 20;
/// Changes within this time of each other get times that rise, so that a time can say where a search goes on.
const SAME_MOMENT: Duration = Duration::from_secs(1);

/// A search finds a line by its text, and relies on `key` following `bucket`. No field may ever hold a secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change<Text = String> {
    pub time: Date,
    pub bucket: Text,
    /// Empty for a change of the bucket itself.
    pub key: Text,
    pub version: Text,
    /// Such as `PutObject`.
    pub action: Text,
    /// Otherwise it failed or was broken off in a way that may have left it in effect.
    pub is_done: bool,
    /// Such as `key` or `import`.
    pub via: Text,
    /// The name that it had then.
    pub account: Text,
    pub account_id: Text,
    pub access_key_id: Text,
    /// The other end of the connection.
    pub address: Option<IpAddr>,
    /// For whom that end said that it acts.
    pub forwarded_for: Option<IpAddr>,
}

/// Each has files and room of its own, so that an import or an expiry of millions pushes out nothing that a member did.
#[derive(Clone, Copy)]
pub enum Maker {
    Request,
    Cluster,
}

/// The line that stands for changes which found no room in memory.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Unrecorded {
    unrecorded: u64,
    from: Date,
    until: Date,
}

#[derive(Clone, Default)]
struct Batch {
    lines: Vec<u8>,
    /// The earliest time in it and the latest.
    times: Option<(Date, Date)>,
    left_out: Option<Unrecorded>,
}

impl Batch {
    fn push(&mut self, line: &impl Serialize) {
        serde_json::to_writer(&mut self.lines, line).expect("a vector takes any text");
        self.lines.push(b'\n');
    }

    fn closed(mut self) -> Self {
        self.left_out.take().inspect(|line| self.push(line));
        self
    }
}

struct Part {
    waiting: Mutex<Batch>,
    /// Held while the disk is written to, and taken before `waiting`.
    files: Mutex<Files>,
}

pub struct ChangeLog {
    parts: [Part; 2],
    has_a_full_batch: Notify,
    unrecorded: AtomicU64,
}

impl ChangeLog {
    pub(crate) fn new(folder: &Path) -> Self {
        Self::with_room(folder, [256 << 20, 64 << 20])
    }

    fn with_room(folder: &Path, [of_requests, of_cluster]: [u64; 2]) -> Self {
        let part = |name, room| Part { waiting: Mutex::default(), files: Files::new(folder, name, room).into() };
        let parts = [part("requests", of_requests), part("cluster", of_cluster)];
        Self { parts, has_a_full_batch: Notify::new(), unrecorded: AtomicU64::new(0) }
    }

    pub fn note(&self, maker: Maker, mut change: Change<&str>) {
        let mut batch = self.parts[maker as usize].waiting.lock();
        let (first, last) = batch.times.unwrap_or((change.time, Date::UNIX_EPOCH));
        if change.time <= last && last.since(change.time) < SAME_MOMENT {
            change.time = last + Duration::from_micros(1);
        }
        batch.times = Some((first.min(change.time), last.max(change.time)));
        let before = batch.lines.len();
        if before >= MOST_WAITING {
            let gap = batch.left_out.get_or_insert(Unrecorded { unrecorded: 0, from: change.time, until: change.time });
            (gap.unrecorded, gap.until) = (gap.unrecorded + 1, gap.until.max(change.time));
            self.unrecorded.fetch_add(1, Relaxed);
            return;
        }
        batch.push(&change);
        if (before..batch.lines.len()).contains(&FULL_BATCH) {
            self.has_a_full_batch.notify_one();
        }
    }

    /// How many changes have been left out since the start.
    pub fn unrecorded(&self) -> u64 {
        self.unrecorded.load(Relaxed)
    }

    pub async fn until_batch_is_full(&self) {
        self.has_a_full_batch.notified().await;
    }

    pub(crate) fn tend(&self, now: Date, keep_for: Duration) -> io::Result<()> {
        let tend = |part: &Part| {
            let mut files = part.files.lock();
            let take = || mem::take(&mut *part.waiting.lock()).closed();
            if keep_for.is_zero() {
                (files.unwritten, _) = (Batch::default(), take());
                return files.remove_before(Date::MAX);
            }
            let removed = files.remove_before(now - keep_for);
            // What an earlier round could not write goes first.
            files.write(keep_for)?;
            files.unwritten = take();
            files.write(keep_for).and(removed)
        };
        self.parts.each_ref().map(tend).into_iter().collect()
    }
}
