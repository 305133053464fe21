//! One data disk: its state, its share of the threads, and its free space.
//!
//! Invariant: no failure is final. A disk that failed a write is **set aside** until it takes a trial write, and one
//! that cannot be opened or read is **closed** until it can be. [`Disk::tend`] keeps trying both. One that has
//! [hung](crate::watchdog) is closed until it answers, and then set aside until it takes a trial write in time.

mod upkeep;

use std::{
    fs::File,
    io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_host::{
    DiskError,
    priority::{Priority, Urgency},
};
use cobble_model::{BlockHash, PartitionId, id::short_hash};
use futures::future::{Either, select};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::Semaphore;

use super::{drain_mark::DrainMark, faults::Faults, owner::Owner, shelf::Shelf};
use crate::{
    Reserve,
    quota::is_full,
    scheduler::Scheduler,
    watchdog::{Watchdog, untimed},
};

/// Enough for concurrent writes to share their syncs, and few enough that a hung disk leaves threads for the others.
const MAX_THREADS: usize = 32;
/// What the kernel has been given cannot be overtaken, so a small read or a sync waits behind this many blocks at most.
const MAX_READS: usize = 2;
/// Work waits this long for an index that is being opened again, and then fails.
const BRIEF_REOPENING: Duration = Duration::from_secs(3);
/// Rows need room beyond their share for logs, compactions and their ballast, and while blocks are moved out of their way.
const HEADROOM: u64 = 1 << 30;

/// What an operator sees of one data disk.
#[derive(Clone, Debug)]
pub struct DiskState {
    pub path: PathBuf,
    /// Bytes that blocks take.
    pub used: u64,
    /// Bytes that blocks may still take.
    pub free: u64,
    /// Why the disk takes no new blocks, or only those that no other takes.
    pub set_aside: Option<String>,
    /// Since the start.
    pub errors: u64,
    /// The last of them, if it came within a day.
    pub recent_error: Option<String>,
    pub is_draining: bool,
    pub has_hung: bool,
}

pub struct Disk {
    path: PathBuf,
    owner: Option<Owner>,
    /// Keeps other nodes out of the folder.
    claim: Mutex<Option<File>>,
    /// Whether the log has said that the folder is not this node's.
    has_refused: AtomicBool,
    drain_mark: DrainMark,
    is_retired: AtomicBool,
    /// Whether nothing was mounted at the last attempt to open it.
    is_absent: AtomicBool,
    is_opening: AtomicBool,
    pub watchdog: Arc<Watchdog>,
    /// The watchdog's turns at the last trial write that succeeded.
    proven_at: AtomicU64,
    /// Locked for writing only while the disk is closed.
    shelf: RwLock<Option<Shelf>>,
    closed: Mutex<Option<DiskError>>,
    /// Why the probe finds it dead, although its index still answers from memory.
    unreadable: Mutex<Option<DiskError>>,
    set_aside: Mutex<Option<DiskError>>,
    /// How often the shelf has been opened.
    openings: AtomicU64,
    reopening_since: Mutex<Option<Instant>>,
    used: Arc<AtomicU64>,
    pub faults: Arc<Faults>,
    reserve: Reserve,
    /// If the rows lie on this disk too: the bytes that they may yet need.
    pub for_rows: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    threads: Arc<Semaphore>,
    reads: Semaphore,
    /// For looks at a block's header. They are apart from the reads, since they may rest.
    checks: Semaphore,
    /// If the rows lie on this disk too, their syncs leave time for its work.
    scheduler: Mutex<Arc<Scheduler>>,
}

impl Disk {
    /// Blocks until the disk is open, has failed or has hung.
    pub fn open(path: &Path, owner: Option<Owner>) -> Arc<Self> {
        let disk = Arc::new(Self {
            path: path.into(),
            owner,
            claim: None.into(),
            has_refused: false.into(),
            drain_mark: DrainMark::default(),
            is_retired: false.into(),
            is_absent: false.into(),
            is_opening: false.into(),
            watchdog: Watchdog::start(format!("the disk {}", path.display())),
            proven_at: 0.into(),
            unreadable: None.into(),
            shelf: None.into(),
            closed: None.into(),
            set_aside: None.into(),
            openings: 0.into(),
            reopening_since: None.into(),
            used: Arc::default(),
            faults: Arc::new(Faults::new(path)),
            reserve: Reserve::unmeasured(path),
            for_rows: OnceLock::new(),
            scheduler: Mutex::default(),
            threads: Arc::new(Semaphore::new(MAX_THREADS)),
            reads: Semaphore::new(MAX_READS),
            checks: Semaphore::new(MAX_READS),
        });
        let opened = disk.clone();
        let _ = disk.watchdog.wait_for(move || opened.reopen(|_| true));
        disk
    }

    pub fn scheduler(&self) -> Arc<Scheduler> {
        self.scheduler.lock().clone()
    }

    fn shelf(&self) -> RwLockReadGuard<'_, Option<Shelf>> {
        untimed(|| self.shelf.read())
    }

    pub fn why_closed(&self) -> Option<DiskError> {
        let closed = self.watchdog.has_hung().then(has_hung).or_else(|| self.closed.lock().clone());
        closed.or_else(|| self.unreadable.lock().clone())
    }

    /// Whether it hangs, or has yet to show that it no longer does.
    pub fn has_hung(&self) -> bool {
        self.watchdog.turns() != self.proven_at.load(Relaxed)
    }

    /// Whether it is not mounted or has hung, and so may well come by itself.
    pub fn is_late(&self) -> bool {
        self.is_absent.load(Relaxed) || self.has_hung()
    }

    /// A disk has not failed if it is only full, or while its index is made again.
    pub fn has_failed(&self) -> bool {
        self.has_hung() || !(self.is_opening.load(Relaxed) || matches!(self.refusal(), None | Some(DiskError::Full)))
    }

    /// See [`cobble_host::BlockStore::surprises`].
    pub fn surprises(&self) -> u64 {
        self.faults.surprises() + self.watchdog.turns()
    }

    pub fn is_draining(&self) -> bool {
        self.drain_mark.is_set() || self.is_retired.load(Relaxed)
    }

    /// A restart forgets this unless the disk has taken a write since.
    pub fn set_draining(self: &Arc<Self>, is_draining: bool) {
        self.drain_mark.set(is_draining);
        let disk = self.clone();
        let _ = self.watchdog.wait_for(move || disk.save_drain_mark());
    }

    /// From now on it takes no block from a write that is still on its way.
    pub fn retire(self: &Arc<Self>) {
        self.is_retired.store(true, Relaxed);
        self.set_draining(false);
    }

    fn save_drain_mark(&self) {
        if self.why_closed().is_none() {
            self.drain_mark.save(&self.path);
        }
    }

    /// Of its file system.
    pub fn size(&self) -> u64 {
        self.reserve.disk_size()
    }

    pub fn refusal(&self) -> Option<DiskError> {
        self.why_closed().or_else(|| self.has_hung().then(has_hung)).or_else(|| self.set_aside.lock().clone())
    }

    /// Bytes that blocks take, and that they may still take. Blocks that cannot be read are fetched again, and take none.
    pub fn space(&self) -> (u64, u64) {
        let takes_none = self.refusal().is_some() || self.is_draining();
        let free = if takes_none { 0 } else { self.reserve.free_beside_rows(self.kept_for_rows()) };
        let is_unreadable = self.why_closed().is_some() && self.has_failed();
        (if is_unreadable { 0 } else { self.used.load(Relaxed) }, free)
    }

    fn kept_for_rows(&self) -> u64 {
        self.for_rows.get().map_or(0, |bytes| bytes())
    }

    /// Whether it holds the rows, and they will want its room if another disk can take the blocks.
    pub fn is_crowded(&self) -> bool {
        self.for_rows.get().is_some() && self.reserve.free_beside_rows(self.kept_for_rows()) < HEADROOM
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn state(&self) -> DiskState {
        DiskState {
            path: self.path.clone(),
            used: self.used.load(Relaxed),
            free: self.reserve.free_for_blocks(),
            set_aside: self.refusal().map(|error| error.to_string()).or_else(|| self.faults.slowness()),
            errors: self.faults.errors(),
            recent_error: self.faults.recent(),
            is_draining: self.is_draining(),
            has_hung: self.watchdog.has_hung(),
        }
    }

    /// Weighted rendezvous hashing: a disk has the highest affinity for a share of the partitions that follows its
    /// size.
    pub fn affinity(&self, partition: PartitionId) -> f64 {
        let draw = short_hash(&[self.path.as_os_str().as_bytes(), &partition.0.to_be_bytes()]);
        self.reserve.disk_size() as f64 / -(draw as f64 / u64::MAX as f64).ln()
    }

    pub async fn put(self: &Arc<Self>, partition: PartitionId, hash: BlockHash, bytes: Bytes) -> Result<(), DiskError> {
        self.wait_out_reopening().await;
        if let Some(error) = self.refusal() {
            return Err(error);
        }
        let (reserve, len) = (&self.reserve, bytes.len() as u64);
        let replaces = || self.run(move |shelf| shelf.is_indexed(partition, hash));
        if self.is_draining()
            || !(reserve.take_for_block(len, self.kept_for_rows())
                || replaces().await? && reserve.take_for_replacement(len))
        {
            return Err(DiskError::Full);
        }
        self.write(move |shelf| shelf.put(partition, hash, bytes.clone())).await
    }

    /// Stores all the blocks with one sync, or fails.
    pub async fn put_all(self: &Arc<Self>, blocks: Vec<(PartitionId, BlockHash, Bytes)>) -> Result<(), DiskError> {
        self.refusal().map_or(Ok(()), Err)?;
        let len = blocks.iter().map(|(.., bytes)| bytes.len() as u64).sum();
        if self.is_draining() || !self.reserve.take_for_block(len, self.kept_for_rows()) {
            return Err(DiskError::Full);
        }
        self.write(move |shelf| shelf.put_all(blocks.iter().filter(|block| !shelf.holds_as_it_is(block)).cloned()))
            .await
    }

    async fn write(
        self: &Arc<Self>,
        write: impl Fn(&Shelf) -> io::Result<()> + Send + 'static,
    ) -> Result<(), DiskError> {
        self.run(write).await.inspect_err(|error| {
            if !matches!(error, DiskError::Full) && !self.has_hung() {
                *self.set_aside.lock() = Some(error.clone());
            }
        })
    }

    pub async fn get(self: &Arc<Self>, partition: PartitionId, hash: BlockHash) -> Result<Option<Bytes>, DiskError> {
        self.wait_out_reopening().await;
        self.why_closed().map_or(Ok(()), Err)?;
        let (_turn, scheduler) = (self.reads.acquire().await, self.scheduler());
        self.run(move |shelf| scheduler.for_a_member(|| shelf.get(partition, hash))).await
    }

    /// See [`Shelf::has`]. That may take a seek, which on a strained disk waits for its turn.
    pub async fn has(self: &Arc<Self>, partition: PartitionId, hash: BlockHash) -> Result<Option<bool>, DiskError> {
        let (scheduler, has) = (self.scheduler(), move |shelf: &Shelf| shelf.has(partition, hash));
        if !scheduler.is_strained() {
            return self.run(has).await;
        }
        let is_awaited = ![Priority::VITAL, Priority::BACKGROUND].contains(&Urgency::current().priority);
        let _turn = if is_awaited { &self.reads } else { &self.checks }.acquire().await;
        self.run(move |shelf| match is_awaited {
            true => scheduler.for_a_member(|| has(shelf)),
            false => scheduler.after_members(|| has(shelf)),
        })
        .await
    }

    async fn wait_out_reopening(&self) {
        while self.reopening_since.lock().is_some_and(|since| since.elapsed() < BRIEF_REOPENING) {
            tokio::time::sleep(BRIEF_REOPENING / 100).await;
        }
    }

    /// Runs blocking work on one of this disk's threads. Only work that a hang overtakes fails as [`DiskError::Hung`].
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl Fn(&Shelf) -> io::Result<T> + Send + 'static,
    ) -> Result<T, DiskError> {
        self.wait_out_reopening().await;
        if let Some(error) = self.why_closed() {
            return Err(error);
        }
        let ((job, hang), disk) = (self.watchdog.admit().ok_or_else(has_hung)?, self.clone());
        let done = async {
            let thread = self.threads.clone().acquire_owned().await;
            let done = tokio::task::spawn_blocking(move || {
                let _thread = thread;
                job.run(|| disk.attempt_and_mend(work))
            });
            done.await.map_err(|error| DiskError::Io(error.to_string()))?
        };
        match select(pin!(hang), pin!(done)).await {
            Either::Left(_) => Err(DiskError::Hung),
            Either::Right((outcome, _)) => outcome,
        }
    }

    /// An index that fails is opened again, or made again if it is damaged.
    fn attempt_and_mend<T>(&self, work: impl Fn(&Shelf) -> io::Result<T>) -> Result<T, DiskError> {
        let attempt = || {
            let (openings, scheduler) = (self.openings.load(Relaxed), self.scheduler());
            scheduler.beside_syncs(|| self.attempt(&work)).map_err(|error| (error, openings))
        };
        let again = |(error, openings)| {
            // Another thread may have been first to reopen it.
            self.reopen_if_troubled();
            if self.openings.load(Relaxed) > openings { attempt() } else { Err((error, openings)) }
        };
        attempt().or_else(again).or_else(again).map_err(|(error, _)| error)
    }

    pub fn attempt<T>(&self, work: impl FnOnce(&Shelf) -> io::Result<T>) -> Result<T, DiskError> {
        let shelf = self.shelf();
        let shelf = shelf.as_ref().ok_or_else(|| self.why_closed().unwrap_or(DiskError::Full))?;
        work(shelf).map_err(|error| self.failed(&error))
    }

    fn failed(&self, error: &io::Error) -> DiskError {
        if is_full(error) {
            self.reserve.note_refusal();
            return DiskError::Full;
        }
        self.faults.note(error);
        let text = format!("{}: {error}", self.path.display());
        if error.kind() == io::ErrorKind::UnexpectedEof { DiskError::Corrupt(text) } else { DiskError::Io(text) }
    }
}

/// What work is told that comes after a hang, and so never reaches the disk.
fn has_hung() -> DiskError {
    DiskError::Io(DiskError::Hung.to_string())
}
