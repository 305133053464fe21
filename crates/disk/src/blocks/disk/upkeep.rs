//! Opening a data disk, looking after it, and its way back from failures.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use cobble_host::DiskError;
use parking_lot::RwLockUpgradableReadGuard;

use super::Disk;
use crate::{
    Probe,
    blocks::{
        index::{self, Index, Trouble},
        rocks,
        shelf::{Parts, Shelf},
    },
    mounts::NOT_MOUNTED,
    scheduler::Scheduler,
    vfs::{REAL, Real},
    watchdog::{next_step, untimed},
};

/// The pause between attempts to get a disk back doubles from the first to the last.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(30);
/// The same for packs that could not be read. Reading a bad sector can stall a disk for seconds.
const LAST_REREAD: Duration = Duration::from_secs(24 * 3600);
/// The ballast is for the index's write buffers and a compaction, which follow the blocks up to this much.
const MAX_BALLAST: u64 = 16 << 20;
/// An opening reads unread packs for this long, which after a crash is mostly enough. Upkeep does the rest, a turn at a time.
const READING_AT_OPENING: Duration = Duration::from_secs(5);
const TURN_OF_READING: Duration = Duration::from_secs(2);
const INDEX: &str = "index";

/// What [`Disk::tend`] keeps between its calls.
pub struct Upkeep {
    retry: Retry,
    reread: Retry,
    probe: Probe,
}

/// When to try something again that keeps failing.
#[derive(Default)]
struct Retry(Option<(Instant, Duration)>);

impl Retry {
    fn is_due(&mut self, is_needed: bool, longest: Duration) -> bool {
        let (since, pause) = *self.0.get_or_insert_with(|| (Instant::now(), FIRST_RETRY));
        let is_due = is_needed && since.elapsed() >= pause;
        self.0 = is_needed.then(|| if is_due { (Instant::now(), longest.min(pause * 2)) } else { (since, pause) });
        is_due
    }
}

/// Says yes for this long.
fn within(time: Duration) -> impl Fn() -> bool {
    let began = Instant::now();
    move || began.elapsed() < time
}

impl Disk {
    pub fn upkeep(&self) -> Upkeep {
        Upkeep { retry: Retry::default(), reread: Retry::default(), probe: Probe::new(&self.path.join(INDEX)) }
    }

    /// Called every second, from a thread that may block.
    pub fn tend(&self, Upkeep { retry, reread, probe }: &mut Upkeep) {
        if matches!(self.why_closed(), Some(DiskError::NotItsOwn(_))) {
            if retry.is_due(true, LAST_RETRY) {
                self.reopen(|_| true);
            }
            return;
        }
        let is_probed = probe.is_due(&self.scheduler());
        if is_probed {
            self.check_for_death(probe);
        }
        if is_probed
            && self.refusal().is_none()
            && let Err(error) = probe.try_writing(&self.reserve)
        {
            *self.set_aside.lock() = Some(self.failed(&error));
        }
        *self.faults.trial_time.lock() = probe.trial_time();
        self.save_drain_mark();
        self.reserve.tend(MAX_BALLAST.min(self.used.load(Relaxed) / 16));
        // RocksDB takes some failures for lack of room as final, such as a quota.
        let is_halted = |shelf: &Shelf| shelf.index().is_halted();
        if self.why_closed().is_none()
            && self.shelf().as_ref().is_some_and(is_halted)
            && let Err(error) = self.attempt(|shelf| shelf.index().resume())
        {
            self.set_aside.lock().get_or_insert(error);
        }
        if retry.is_due(self.refusal().is_some(), LAST_RETRY) {
            let (turns, takes_writes) = (self.watchdog.turns(), self.trial_write().is_ok());
            if takes_writes && !self.watchdog.has_hung() {
                self.proven_at.store(turns, Relaxed);
                *self.set_aside.lock() = None;
            }
            self.reopen(|shelf| {
                shelf.is_none_or(|shelf| takes_writes && (shelf.index().is_read_only() || is_halted(shelf)))
            });
        }
        let has_unread = self.shelf().as_ref().is_some_and(Shelf::has_unread_packs);
        let is_due =
            self.shelf().as_ref().is_some_and(Shelf::is_amid_a_round) || reread.is_due(has_unread, LAST_REREAD);
        if is_due && self.attempt(|shelf| shelf.read_unread_packs(within(TURN_OF_READING))).is_err() {
            self.reopen_if_troubled();
        }
        if self.refusal().is_none() && self.shelf().as_ref().is_some_and(Shelf::needs_new_anchor) {
            let _ = self.attempt(Shelf::renew_anchor);
        }
    }

    fn check_for_death(&self, probe: &mut Probe) {
        let is_open = || self.shelf().is_some();
        let mut error = is_open().then(|| probe.look().err()).flatten();
        // The index has gone, and perhaps its disk. Or the disk is sound, and these files are not.
        if error.as_ref().is_some_and(|it| it.kind() == io::ErrorKind::NotFound || self.takes_writes_and_reads()) {
            self.reopen_if_troubled();
            error = None;
        }
        let was_dead = self.unreadable.lock().is_some();
        if error.is_some() != was_dead {
            let why = error.map(|error| self.failed(&error));
            *self.unreadable.lock() = why;
            self.faults.note_surprise();
        }
    }

    fn takes_writes_and_reads(&self) -> bool {
        let path = self.path.join("trial");
        let read = self.write_trial(&path).and_then(|()| crate::probe::read(&path));
        read.and(fs::remove_file(path)).is_ok()
    }

    fn write_trial(&self, path: &Path) -> io::Result<()> {
        File::create(path)
            .and_then(|mut file| file.write_all(&[1; 4096]).and(file.sync_all()))
            .inspect(|()| next_step())
    }

    fn trial_write(&self) -> io::Result<()> {
        let path = self.path.join("trial");
        self.write_trial(&path).and(fs::remove_file(path))
    }

    pub(super) fn reopen_if_troubled(&self) {
        // One that is read-only waits until the disk takes writes.
        let is_troubled = |shelf: Option<&Shelf>| {
            shelf.map(Shelf::index).is_some_and(|index| !index.is_read_only() && index.trouble().is_some())
        };
        let was_troubled = is_troubled(self.shelf().as_ref());
        if was_troubled {
            self.reopen(is_troubled);
        }
    }

    pub(super) fn reopen(&self, is_needed: impl Fn(Option<&Shelf>) -> bool) {
        let shelf = untimed(|| self.shelf.upgradable_read());
        if !is_needed(shelf.as_ref()) {
            return;
        }
        let was_open = shelf.is_some();
        *self.reopening_since.lock() = was_open.then(Instant::now);
        // An attempt to get back a disk that has failed does not yet make it a working one.
        self.is_opening.store(!self.has_failed(), Relaxed);
        self.closed.lock().get_or_insert(DiskError::Io("its index is being opened, or made again".into()));
        let mut shelf = untimed(|| RwLockUpgradableReadGuard::upgrade(shelf));
        // The old index has to be closed before it can be opened or deleted.
        let trouble = shelf.take().and_then(|shelf| shelf.index().trouble());
        let closed = self.open_shelf(trouble).map(|opened| *shelf = Some(opened)).err();
        self.reserve.measure();
        let has_changed = was_open || closed.is_none();
        *self.closed.lock() = closed;
        *self.reopening_since.lock() = None;
        self.is_opening.store(false, Relaxed);
        if has_changed {
            self.faults.note_surprise();
        }
    }

    fn open_shelf(&self, trouble: Option<Trouble>) -> Result<Shelf, DiskError> {
        self.claim()?;
        self.reserve.find_ballast();
        self.drain_mark.load(&self.path).map_err(|error| self.failed(&error))?;
        let scheduler = Scheduler::of(&self.path);
        *self.scheduler.lock() = scheduler;
        let open = |index| {
            let (used, faults) = (self.used.clone(), self.faults.clone());
            let parts = Parts { fs: Arc::new(Real), index, first_anchor: rand::random(), used, faults };
            Shelf::open(&self.path, parts, within(READING_AT_OPENING))
        };
        let mut shelf = self.open_index(trouble).map(open);
        // The shelf reads more of the index than opening that does.
        if matches!(&shelf, Ok(Err(error)) if index::trouble_of(error) == Trouble::Damaged) {
            shelf = self.open_index(Some(Trouble::Damaged)).map(open);
        }
        let shelf = shelf.flatten();
        self.openings.fetch_add(shelf.is_ok().into(), Relaxed);
        shelf.map_err(|error| self.failed(&error))
    }

    /// Comes before each opening, since another disk may have been mounted meanwhile.
    fn claim(&self) -> Result<(), DiskError> {
        let Some(owner) = &self.owner else { return Ok(()) };
        *self.claim.lock() = None;
        let claimed = owner.claim(&self.path).inspect_err(|_| self.used.store(0, Relaxed));
        self.is_absent.store(claimed.as_ref().is_err_and(|error| error.kind() == NOT_MOUNTED), Relaxed);
        let explain = |error: io::Error| match error.kind() {
            NOT_MOUNTED => DiskError::Io(error.to_string()),
            _ => self.failed(&error),
        };
        match claimed.map_err(explain)? {
            Ok(claim) => *self.claim.lock() = Some(claim),
            Err(why) => {
                if !self.has_refused.swap(true, Relaxed) {
                    tracing::error!("{why}; this node leaves it untouched");
                }
                self.used.store(0, Relaxed);
                return Err(DiskError::NotItsOwn(why));
            }
        }
        Ok(())
    }

    /// Opens the index. Making one again takes hours, so that is done only for damage. One that cannot be written is kept, since it
    /// still serves reads.
    fn open_index(&self, trouble: Option<Trouble>) -> io::Result<Index> {
        let path = self.path.join(INDEX);
        fs::create_dir_all(&self.path)?;
        if trouble == Some(Trouble::Damaged) && self.trial_write().is_ok() {
            self.faults.note("its index is damaged, and is made again by reading the whole disk");
            fs::remove_dir_all(&path).or_else(|error| if path.exists() { Err(error) } else { Ok(()) })?;
            return rocks::open(&path);
        }
        let error = match rocks::open(&path) {
            Ok(index) => return Ok(index),
            Err(error) => error,
        };
        let (why, read_only) = (self.failed(&error), || {
            next_step();
            rocks::open_read_only(&path)
        });
        // Only an opening that writes nothing can tell whether it is a read that fails.
        let opened = match index::is_unreadable(&error) && trouble != Some(Trouble::Damaged) {
            true => REAL.patiently(read_only).map_err(index::lasting),
            false => read_only(),
        };
        let is_damage = |error: &io::Error| index::trouble_of(error) == Trouble::Damaged;
        if trouble != Some(Trouble::Damaged) && (is_damage(&error) || opened.as_ref().is_err_and(is_damage)) {
            drop(opened);
            return self.open_index(Some(Trouble::Damaged));
        }
        // The error may have passed.
        if let Some(index) = opened.is_ok().then(|| rocks::open(&path).ok()).flatten() {
            return Ok(index);
        }
        *self.set_aside.lock() = Some(why);
        opened.map_err(|_| error)
    }
}
