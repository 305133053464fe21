//! Noticing that a disk has died, hung, slowed down or turned read-only while nothing is asked of it.
//!
//! A probe reads one of a few small files, past the page cache. Any of them will do, so a bad sector is no dead disk.
//! Now and then it also syncs a page. If either never returns, the [watchdog](crate::watchdog) notices.
//! That trial asks for a block's worth of room, so a [quota](crate::quota) is found before it refuses a member's upload.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use cobble_model::BLOCK_SIZE;
use rustix::{
    fs::{Advice, FallocateFlags, fadvise, fallocate},
    io::Errno,
};

use crate::{Reserve, quota::is_full, scheduler::Scheduler, watchdog::next_step};

/// A single error may be a cable's, and pass.
const FAILURES_IN_A_ROW: u32 = 3;
/// A trial takes about 4 of the 1,500 operations that a spinning disk does in this many seconds.
const LOOKS_PER_TRIAL: u32 = 10;
/// A strained disk shows all the time that it works, so it gets only one look in this many.
const SECONDS_PER_LOOK_UNDER_STRAIN: u32 = 10;
/// A trial that takes this long is repeated at once, until it is clear whether the disk is slow or was only busy.
const SLOW_TRIAL: Duration = Duration::from_secs(1);
/// RocksDB keeps these in every index.
const FILES: [&str; 2] = ["CURRENT", "IDENTITY"];

/// Reads the beginning of a file from its disk.
pub(crate) fn read(path: &Path) -> io::Result<()> {
    let mut file = File::open(path)?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    file.read(&mut [0]).map(drop)
}

pub struct Probe {
    index: PathBuf,
    failures: u32,
    seconds: u32,
    /// Since the last trial write that did not fail.
    looks: u32,
    last_read: Duration,
    /// What the last trials took, each with the read before it.
    trials: [Duration; FAILURES_IN_A_ROW as usize],
}

impl Probe {
    /// For the disk of this index.
    pub fn new(index: &Path) -> Self {
        let (last_read, trials) = Default::default();
        Self { index: index.into(), failures: 0, seconds: 0, looks: 0, last_read, trials }
    }

    /// Call it every second. After a failure or a slow trial it always is.
    pub(crate) fn is_due(&mut self, disk: &Scheduler) -> bool {
        self.seconds = (self.seconds + 1) % SECONDS_PER_LOOK_UNDER_STRAIN;
        let is_in_doubt = self.failures > 0 || self.looks >= LOOKS_PER_TRIAL || self.trials[0] >= SLOW_TRIAL;
        self.seconds == 0 || is_in_doubt || !disk.is_strained()
    }

    /// How long reading a page and syncing one have lately taken at best.
    pub(crate) fn trial_time(&self) -> Duration {
        self.trials.into_iter().min().unwrap_or_default()
    }

    /// Call it when it is due, from a thread that may block. It fails once nothing could be read for a while.
    pub fn look(&mut self) -> io::Result<()> {
        let began = Instant::now();
        let outcome = read(&self.index.join(FILES[0])).or_else(|_| read(&self.index.join(FILES[1])));
        self.last_read = began.elapsed();
        self.failures = if outcome.is_ok() { 0 } else { self.failures.saturating_add(1) };
        if self.failures < FAILURES_IN_A_ROW { Ok(()) } else { outcome }
    }

    /// Call it after each look. It fails once the disk has refused writes for a while, other than for lack of room.
    pub(crate) fn try_writing(&mut self, reserve: &Reserve) -> io::Result<()> {
        self.looks = self.looks.saturating_add(1);
        if self.looks < LOOKS_PER_TRIAL {
            return Ok(());
        }
        let (path, began) = (self.index.with_file_name("probe"), Instant::now());
        // A disk that is known to be full needs the last of its room.
        let seems_to_have_room = reserve.free_for_blocks() > 0;
        let outcome = File::create(&path).and_then(|mut file| {
            // It loses its name at once, so that no backup meets it.
            fs::remove_file(&path)?;
            // Allocating wears no disk. Not every file system can.
            if seems_to_have_room
                && fallocate(&file, FallocateFlags::empty(), 0, BLOCK_SIZE as u64).is_err_and(|it| is_full(&it.into()))
            {
                reserve.note_refusal();
            }
            file.write_all(&rand::random::<[u8; 4096]>()).and_then(|()| file.sync_data())
        });
        if seems_to_have_room && outcome.as_ref().is_err_and(is_full) {
            reserve.note_refusal();
        }
        next_step();
        self.trials.rotate_right(1);
        self.trials[0] = self.last_read + began.elapsed();
        if !matches!(outcome.as_ref().err().and_then(Errno::from_io_error), Some(Errno::ROFS | Errno::IO)) {
            let is_unclear = self.trials[0] >= SLOW_TRIAL && self.trial_time() < SLOW_TRIAL;
            self.looks = if is_unclear { LOOKS_PER_TRIAL - 1 } else { 0 };
        }
        if self.looks < LOOKS_PER_TRIAL + FAILURES_IN_A_ROW - 1 { Ok(()) } else { outcome }
    }
}

#[test]
fn a_strained_disk_is_probed_less_often_until_a_look_fails() {
    let (folder, disk) = (tempfile::tempdir().unwrap(), Scheduler::default());
    let mut probe = Probe::new(folder.path());
    let due = |probe: &mut Probe| (0..30).filter(|_| probe.is_due(&disk)).count();
    assert_eq!(due(&mut probe), 30);
    disk.pretend_strain(true);
    assert_eq!(due(&mut probe), 3);
    probe.look().unwrap();
    assert_eq!(due(&mut probe), 30);
}
