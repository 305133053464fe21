//! Times the store's commits, which is how a slow or full disk under `meta/` shows, and keeps room for them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_disk::{Reserve, RocksStore};
use cobble_host::{
    Batch, DiskError, Row, Rows, Scan, Store,
    disk::{DiskFuture, Rest},
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// What a disk did longer ago than this says nothing about it now.
const MEMORY: Duration = Duration::from_secs(600);
/// Each commit, or each look at the reads' queue, moves the mean by one part in this many, so that one hiccup names no
/// disk.
const SMOOTHING: u32 = 16;
/// A commit that takes this long is shown before it has ended.
const VERY_SLOW: Duration = Duration::from_secs(5);

pub struct TimedStore {
    store: Arc<RocksStore>,
    reserve: Arc<Reserve>,
    commits: Arc<Mutex<Commits>>,
    read_time: Mutex<Duration>,
    /// Why the probe finds the disk dead.
    dead: Mutex<Option<DiskError>>,
}

#[derive(Default)]
struct Commits {
    mean: Duration,
    last_ended: Option<Instant>,
    last_error: Option<DiskError>,
    /// One writer commits, so there is at most one under way.
    under_way: Option<Instant>,
}

impl TimedStore {
    pub fn new(store: Arc<RocksStore>, reserve: Arc<Reserve>) -> Self {
        Self { store, reserve, commits: Arc::default(), read_time: Mutex::default(), dead: Mutex::default() }
    }

    /// How long commits have lately taken, or how long the present one has, if that is very long.
    pub fn sync_time(&self) -> Duration {
        let commits = self.commits.lock();
        let mean = commits.last_ended.filter(|ended| ended.elapsed() < MEMORY).map(|_| commits.mean);
        let present = commits.under_way.map(|start| start.elapsed()).filter(|&so_far| so_far > VERY_SLOW);
        present.or(mean).unwrap_or_default()
    }

    pub fn inner(&self) -> &RocksStore {
        &self.store
    }

    /// Call this every second.
    pub fn sample_read_time(&self) {
        let mut mean = self.read_time.lock();
        *mean = (*mean * (SMOOTHING - 1) + self.store.wait()) / SMOOTHING;
    }

    pub fn read_time(&self) -> Duration {
        *self.read_time.lock()
    }

    pub fn note_probe(&self, outcome: std::io::Result<()>) {
        *self.dead.lock() = outcome.err().map(|error| DiskError::Io(error.to_string()));
    }

    /// That the disk has hung, or why the last commit failed, or what the probe has found.
    pub fn problem(&self) -> Option<String> {
        if self.store.has_vanished_files() {
            return Some("something has deleted its files: make room to write them again, and do not restart".into());
        }
        let failed =
            self.store.has_hung().then_some(DiskError::Hung).or_else(|| self.commits.lock().last_error.clone());
        failed.or_else(|| self.dead.lock().clone()).as_ref().map(DiskError::to_string)
    }
}

impl Rows for TimedStore {
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        self.store.get(keys)
    }

    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        self.store.scan(scan)
    }

    fn scan_leaping(&self, scan: Scan, leap: cobble_host::disk::Leap) -> DiskFuture<Vec<Row>> {
        self.store.scan_leaping(scan, leap)
    }

    fn background(&self) -> Arc<dyn Rows> {
        self.store.background()
    }
}

impl Store for TimedStore {
    fn size(&self) -> u64 {
        self.store.size()
    }

    fn free(&self) -> u64 {
        self.reserve.free_for_rows()
    }

    fn available(&self) -> u64 {
        self.reserve.available()
    }

    fn is_failing(&self) -> bool {
        self.problem().is_some()
    }

    fn is_dead(&self) -> bool {
        self.store.has_hung() || self.dead.lock().is_some()
    }

    fn reclaim(&self) -> DiskFuture<()> {
        self.store.reclaim()
    }

    fn commit(&self, batch: Batch) -> DiskFuture<()> {
        let (start, commits) = (Instant::now(), self.commits.clone());
        commits.lock().under_way = Some(start);
        let (commit, reserve) = (self.store.commit(batch), self.reserve.clone());
        Box::pin(async move {
            if reserve.measure() {
                let reserve = reserve.clone();
                let _ = tokio::task::spawn_blocking(move || reserve.release()).await;
            }
            let outcome = commit.await;
            if matches!(outcome, Err(DiskError::Full)) {
                reserve.note_refusal();
            }
            let mut commits = commits.lock();
            let mean = (commits.mean * (SMOOTHING - 1) + start.elapsed()) / SMOOTHING;
            *commits =
                Commits { mean, last_ended: Some(Instant::now()), last_error: outcome.clone().err(), under_way: None };
            outcome
        })
    }

    fn snapshot(&self) -> Arc<dyn Rows> {
        self.store.snapshot()
    }

    fn get_cached(&self, key: &[u8]) -> Option<Bytes> {
        self.store.get_cached(key)
    }

    fn preload(&self, keys: Vec<Bytes>) -> DiskFuture<()> {
        self.store.preload(keys)
    }

    fn is_slow(&self) -> bool {
        self.store.is_slow()
    }

    fn wait(&self) -> Duration {
        self.store.wait()
    }

    fn rest_before_sync(&self, is_pressing: bool) -> Option<Rest> {
        self.store.rest_before_sync(is_pressing)
    }
}
