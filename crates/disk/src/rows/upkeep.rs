//! The store's one background thread: it prepares the next log, compacts, and protects and patrols the index.

use std::{
    cell::{Cell, RefCell},
    fs::{self, File},
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{Receiver, SyncSender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use cobble_host::{DiskError, disk::DiskFuture};
use futures::FutureExt;
use tokio::sync::oneshot;

use super::{
    compaction::{compact, survey},
    engine::Engine,
    file_error,
    index::Index,
    patrol::Patrol,
    rocks::RocksIndex,
    tasks::{Job, Task},
    tight,
};

const TICK: Duration = Duration::from_secs(1);
/// A node that has any work at all commits more often than this.
const REPEAT_AFTER: Duration = Duration::from_secs(2);

/// A file is rewritten once a third of it is dead. On a full node, once a thirty-second is.
const TOLERANCE: u64 = 3;
const TOLERANCE_WHEN_FULL: u64 = 32;
/// The index is surveyed again once one large row in this many has gone.
const SURVEY_SHARE: u64 = 16;
/// After a survey, or a failure, the thread leaves the same work alone for this many times as long as it took.
const REST: u32 = 20;

/// Time for RocksDB to notice by itself that there is room again.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// What a start writes beside the table of what it replays.
const ROOM_TO_RESTART: u64 = 2 << 20;

/// Stops the thread when it is dropped.
pub struct Upkeep {
    ask: SyncSender<Task>,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Upkeep {
    pub fn start(engine: Arc<Engine>, ask: SyncSender<Task>, tasks: Receiver<Task>) -> io::Result<Self> {
        let (stop, now) = (Arc::<AtomicBool>::default(), Instant::now());
        let worker = Worker {
            engine,
            stop: stop.clone(),
            large_rows: None,
            next_survey: now,
            halted_since: None,
            trouble: None,
            patrol: RefCell::default(),
        };
        let thread = thread::Builder::new().name("rows-upkeep".into()).spawn(move || worker.run(&tasks))?;
        Ok(Self { ask, stop, thread: Some(thread) })
    }

    pub fn reclaim(&self) -> DiskFuture<()> {
        let (tell, told) = oneshot::channel();
        let _ = self.ask.try_send(Task::Reclaim(tell));
        told.map(|told| told.unwrap_or(Err(DiskError::Busy))).boxed()
    }
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        let _ = self.ask.try_send(Task::Stop);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Worker {
    engine: Arc<Engine>,
    stop: Arc<AtomicBool>,
    /// As the last survey counted them. `None` calls for another.
    large_rows: Option<u64>,
    next_survey: Instant,
    /// Since when the index has taken no writes, although the disk does.
    halted_since: Option<Instant>,
    /// The last failure, which is logged only once.
    trouble: Option<String>,
    patrol: RefCell<Patrol>,
}

impl Worker {
    fn run(mut self, tasks: &Receiver<Task>) {
        let mut task = None;
        while self.go_on().is_ok() {
            let merged = tight::tend(&self.engine.index);
            // This also lets go of the tables that were merged, which frees their room.
            let named = self.engine.undo_clean_ups();
            self.engine.index.room.measure();
            let (prepared, parity) = (self.prepare_log(), self.engine.index.update_parity());
            self.patrol();
            self.notice_if_stuck();
            let repeated = self.engine.repeat_last_commit(REPEAT_AFTER);
            let outcomes = [
                named,
                merged,
                prepared,
                parity,
                repeated,
                task.map_or(Ok(()), |task| self.perform(task)),
                self.survey_if_due(),
            ];
            self.engine.measure();
            let trouble = outcomes.into_iter().find_map(Result::err).map(|error| error.to_string());
            if let Some(trouble) = trouble.as_ref().filter(|_| self.trouble.is_none() && self.go_on().is_ok()) {
                tracing::warn!("cannot tidy {} for now: {trouble}", self.engine.files.folder.display());
            }
            self.trouble = trouble;
            task = tasks.recv_timeout(TICK).ok();
        }
    }

    fn go_on(&self) -> io::Result<()> {
        if self.stop.load(Relaxed) {
            return Err(io::Error::other("the store is closing"));
        }
        // An error of the disk may pass, and must not end this thread.
        let home = &self.engine.files.home;
        home.check().or_else(|error| if home.is_displaced() { Err(error) } else { Ok(()) })
    }

    /// Notices an index that takes no more writes. RocksDB recovers from a full disk only once a whole write buffer
    /// would fit, and takes any other error as final, even a quota or a lack of descriptors.
    fn notice_if_stuck(&mut self) {
        let trial = self.engine.files.folder.join("trial");
        let takes_writes = || {
            let written = File::create(&trial).and_then(|mut file| file.write_all(&[1; 4096]).and(file.sync_all()));
            let has_room = self.engine.index.room.available() > self.engine.index.unflushed_size() + ROOM_TO_RESTART;
            written.and(fs::remove_file(&trial)).is_ok() && has_room
        };
        let is_halted = self.engine.index.resume().is_err() && takes_writes();
        self.halted_since = is_halted.then(|| self.halted_since.unwrap_or_else(Instant::now));
        self.engine.index.is_stuck.store(self.halted_since.is_some_and(|since| since.elapsed() > STUCK_AFTER), Relaxed);
    }

    fn prepare_log(&self) -> Result<(), DiskError> {
        let Engine { spare, files, disk, index: RocksIndex { room, .. }, .. } = &*self.engine;
        if spare.is_ready() {
            return Ok(());
        }
        room.measure();
        // On a full disk the log grows instead, and leaves the reserve to deletions and compaction.
        if room.free_for_rows() < files.target_size() {
            return Ok(());
        }
        spare.prepare(files.target_size(), disk, || self.go_on()).map_err(file_error)
    }

    fn patrol(&self) {
        self.patrol.borrow_mut().go_round_if_due(&self.engine, || self.go_on().is_ok());
    }

    /// For long work. The next log comes first, since each sync of a log that has to grow costs twice as much. So does the
    /// patrol: a full node's survey takes minutes, in which Linux would evict the heads that nobody reads. Nor does a new
    /// manifest wait that long for its parity.
    fn between_steps(&self) -> impl Fn() -> io::Result<()> {
        let (has_failed, lacks_parity) = (Cell::new(false), Cell::new(false));
        move || {
            has_failed.set(has_failed.get() || self.prepare_log().is_err());
            lacks_parity.set(lacks_parity.get() || self.engine.index.update_parity().is_err());
            self.patrol();
            self.go_on()
        }
    }

    fn compact(&self, job: Job) -> Result<(), DiskError> {
        compact(&self.engine, job, &self.between_steps())
    }

    fn perform(&mut self, task: Task) -> Result<(), DiskError> {
        match task {
            Task::Compact(job) => self.compact(job).inspect_err(|_| self.large_rows = None),
            Task::Reclaim(tell) => {
                let mut log = self.engine.log.lock();
                // If this fails, the log is kept for now.
                let _ = self.engine.revoke_waiver(&mut log);
                log.seal(&self.engine.files);
                drop(log);
                let outcome = self.survey(TOLERANCE_WHEN_FULL);
                self.engine.index.room.measure();
                // RocksDB may write all of the index again before it frees any of it.
                if self.engine.index.room.available() > 2 * self.engine.index.size() {
                    self.engine.index.db.compact_range(None::<&[u8]>, None::<&[u8]>);
                }
                let _ = self.engine.index.keep_named().and(self.engine.index.update_parity());
                self.engine.measure();
                let _ = tell.send(outcome.clone());
                outcome
            }
            Task::Stop => Ok(()),
        }
    }

    fn survey_if_due(&mut self) -> Result<(), DiskError> {
        let has_changed = |rows: u64| self.engine.removed.load(Relaxed) > rows / SURVEY_SHARE;
        let is_wanted = || self.large_rows.is_none_or(has_changed) || self.engine.files.need_survey();
        let is_due = Instant::now() >= self.next_survey && !self.engine.values.awaits_saved.load(Relaxed);
        if is_due && is_wanted() { self.survey(TOLERANCE) } else { Ok(()) }
    }

    fn survey(&mut self, tolerance: u64) -> Result<(), DiskError> {
        self.large_rows = None;
        let began = Instant::now();
        let found = survey(&self.engine, tolerance, &self.between_steps());
        self.next_survey = Instant::now() + (began.elapsed() * REST).max(TICK * 2);
        let found = found?;
        found.rescued_logs.iter().for_each(|log| super::second_names::report(log));
        // One that finds no room must not hold up a smaller one.
        let mut outcome = Ok(());
        for job in found.jobs {
            match self.compact(job) {
                full @ Err(DiskError::Full) => outcome = full,
                other => other?,
            }
        }
        outcome?;
        if found.is_partial {
            // Until its log is sorted, each value costs repair a seek.
            self.next_survey = Instant::now();
        } else {
            self.large_rows = Some(found.large_rows);
        }
        Ok(())
    }
}
