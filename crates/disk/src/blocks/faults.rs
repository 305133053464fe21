//! What has gone wrong on one disk, for the log and for operators.

use std::{
    fmt::Display,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// How long an error is shown. Its damage is repaired within minutes, and somebody should still see it.
const SHOWN_FOR: Duration = Duration::from_secs(24 * 3600);
/// A hundred times what a spinning disk takes. A block needs several such writes, so a few uploads outlast their clients' patience.
const CRAWLING: Duration = Duration::from_secs(2);

pub struct Faults {
    disk: PathBuf,
    errors: AtomicU64,
    last: Mutex<Option<(Instant, String)>>,
    /// See [`cobble_host::BlockStore::surprises`].
    surprises: AtomicU64,
    /// How long the probe has lately taken to read a page and sync one.
    pub trial_time: Mutex<Duration>,
}

impl Faults {
    pub fn new(disk: &Path) -> Self {
        Self {
            disk: disk.into(),
            errors: 0.into(),
            last: None.into(),
            surprises: 0.into(),
            trial_time: Mutex::default(),
        }
    }

    /// A disk that **crawls** gets only the blocks that no other takes, and nothing counts on it for new ones.
    pub fn crawls(&self) -> bool {
        *self.trial_time.lock() >= CRAWLING
    }

    pub fn slowness(&self) -> Option<String> {
        self.crawls().then(|| format!("it takes {} s to read and write a page", self.trial_time.lock().as_secs()))
    }

    /// A dead disk fails every call, so ever fewer of the errors are logged.
    pub fn note(&self, error: impl Display) {
        let number = self.errors.fetch_add(1, Relaxed) + 1;
        if number < 16 || number.is_power_of_two() {
            tracing::error!("error {number} of the disk {}: {error}", self.disk.display());
        }
        *self.last.lock() = Some((Instant::now(), error.to_string()));
    }

    pub fn note_surprise(&self) {
        self.surprises.fetch_add(1, Relaxed);
    }

    pub fn errors(&self) -> u64 {
        self.errors.load(Relaxed)
    }

    pub fn recent(&self) -> Option<String> {
        self.last.lock().clone().filter(|(when, _)| when.elapsed() < SHOWN_FOR).map(|(_, error)| error)
    }

    pub fn surprises(&self) -> u64 {
        self.surprises.load(Relaxed)
    }
}
