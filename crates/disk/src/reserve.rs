//! The end of a disk, which is kept for starting and deleting.
//!
//! New blocks leave the **reserve** free, and new objects three quarters of it. Other programs respect no reserve, so a
//! **ballast** file holds up to half as much again. It is deleted when the disk is about to run out, and made again
//! once there is room. What it frees is too little for any new data. Its last part may be **kept back** for a start that
//! cannot do without writing.
//!
//! Free room is what `statvfs` shows, less what a [quota] has made unusable.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::{
    inodes::Inodes,
    quota::{self, Quota},
};

const BALLAST: &str = "ballast";
/// The reserve is a fiftieth of the disk, within these bounds. Of a tiny disk it is a quarter.
const MIN_RESERVE: u64 = 128 << 20;
const MAX_RESERVE: u64 = 1 << 30;
/// A start tries this much, since an index that meets a quota while it opens takes no commit afterwards.
const TRIAL_AT_START: u64 = MIN_RESERVE / 4;
/// The ballast grows by whole steps, so that it seldom has to.
const STEP: u64 = 1 << 20;
/// A program that is filling the disk takes whatever is freed, until it meets the end and gives up. So a running node frees
/// a quarter of its ballast first, and the rest this much later.
const REST_FOLLOWS_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Reserve {
    folder: PathBuf,
    /// Of the file system, as last measured.
    size: AtomicU64,
    shown: AtomicU64,
    /// What is shown, without what is unusable or was taken since.
    available: AtomicU64,
    /// Without what is kept back.
    ballast: AtomicU64,
    kept_back: u64,
    was_spent: bool,
    /// With the time at which the ballast last gave up a first part.
    changing_ballast: Mutex<Option<Instant>>,
    inodes: Inodes,
    quota: Quota,
}

impl Reserve {
    /// Opens the reserve. Call it before anything else in `folder` is opened, which may need the ballast's room.
    pub fn open(folder: &Path) -> Self {
        Self::keeping_back(folder, 0)
    }

    /// The same, with a ballast of which only [`Self::release_all`] frees the last `bytes`.
    pub fn keeping_back(folder: &Path, bytes: u64) -> Self {
        let mut reserve = Self::unmeasured(folder);
        reserve.measure();
        reserve.kept_back = bytes.min(reserve.reserve() / 8);
        // An empty file shows a file system that can keep no ballast.
        let held = fs::metadata(folder.join(BALLAST)).ok().map(|file| file.len());
        reserve.was_spent = held.is_none_or(|held| (1..=reserve.kept_back).contains(&held));
        reserve.find_ballast();
        reserve
    }

    /// Whether the ballast was gone when this was opened.
    pub fn was_spent(&self) -> bool {
        self.was_spent
    }

    /// It has not touched the disk, which may be absent or hung. [`Self::find_ballast`] must follow.
    pub(crate) fn unmeasured(folder: &Path) -> Self {
        Self { folder: folder.into(), ..Self::default() }
    }

    /// Takes up the ballast that lies in the folder, and releases it if it is time to.
    pub(crate) fn find_ballast(&self) {
        let _alone = self.changing_ballast.lock();
        self.measure_ballast();
        self.measure();
        self.inodes.release_if_due(&self.folder);
        if self.free_for_blocks() > 0 && !quota::takes(&self.folder, TRIAL_AT_START.min(self.reserve() / 4)) {
            self.note_refusal();
            self.look_for_quota();
        }
        if self.measure() {
            self.release_down_to(0);
        }
    }

    /// The caller holds `changing_ballast`. An error leaves the last measurement.
    fn measure_ballast(&self) {
        let held = match fs::metadata(self.folder.join(BALLAST)) {
            Ok(file) => file.len(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            Err(_) => return,
        };
        self.ballast.store(held.saturating_sub(self.kept_back), Relaxed);
    }

    /// Call it when the disk has refused a write for lack of room. [`Self::tend`] then finds out whether it is full.
    pub fn note_refusal(&self) {
        self.quota.note_refusal();
    }

    /// Takes over what another reserve on the same disk knows of its quota.
    pub(crate) fn share_quota_of(&self, other: &Self) {
        self.quota.set_unusable(other.quota.unusable());
    }

    fn look_for_quota(&self) {
        // This is more than any ballast frees.
        let (ample, was_believed) = (self.reserve().min(MIN_RESERVE), self.quota.unusable() == 0);
        self.quota.tend(self.shown.load(Relaxed), ample, |bytes| quota::takes(&self.folder, bytes));
        if was_believed && self.quota.unusable() > 0 {
            tracing::warn!(
                "the disk of {} refuses writes although `df` shows room: check its quota",
                self.folder.display()
            );
        }
    }

    pub fn disk_size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    fn reserve(&self) -> u64 {
        (self.disk_size() / 50).clamp(MIN_RESERVE.min(self.disk_size() / 4), MAX_RESERVE)
    }

    /// The free bytes, the reserve included.
    pub fn available(&self) -> u64 {
        self.available.load(Relaxed)
    }

    fn free_beyond(&self, kept: u64) -> u64 {
        if self.inodes.are_short() { 0 } else { self.available().saturating_sub(kept) }
    }

    pub fn free_for_blocks(&self) -> u64 {
        self.free_beyond(self.reserve())
    }

    pub fn free_for_rows(&self) -> u64 {
        self.free_beyond(self.reserve() / 4 * 3)
    }

    /// What blocks may take, if rows are to have room for this many bytes more.
    pub fn free_beside_rows(&self, for_rows: u64) -> u64 {
        self.free_for_blocks().min(self.free_for_rows().saturating_sub(for_rows))
    }

    /// Counts a block against the free space until the next measurement, if it fits.
    pub fn take_for_block(&self, bytes: u64, for_rows: u64) -> bool {
        let kept = self.reserve().max((self.reserve() / 4 * 3).saturating_add(for_rows));
        !self.inodes.are_short() && self.take(bytes, kept)
    }

    /// The same for a block that replaces a damaged copy, whose room then comes back. It may borrow from the reserve.
    pub(crate) fn take_for_replacement(&self, bytes: u64) -> bool {
        self.take(bytes, self.reserve() / 8)
    }

    fn take(&self, bytes: u64, kept: u64) -> bool {
        let take = |available: u64| available.checked_sub(bytes).filter(|&left| left >= kept);
        self.available.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    /// Returns whether it is time to [release](Self::release) the ballast. The kernel answers from memory.
    pub fn measure(&self) -> bool {
        if let Ok(stats) = rustix::fs::statvfs(&self.folder) {
            self.size.store(stats.f_blocks.saturating_mul(stats.f_frsize), Relaxed);
            let shown = stats.f_bavail.saturating_mul(stats.f_frsize);
            self.shown.store(shown, Relaxed);
            self.available.store(shown.saturating_sub(self.quota.unusable()), Relaxed);
            self.inodes.note(stats.f_files, stats.f_favail);
        }
        self.available.load(Relaxed) < self.ballast.load(Relaxed).min(self.reserve() / 4)
    }

    pub fn release(&self) {
        let mut began = self.changing_ballast.lock();
        match *began {
            None => {
                self.release_down_to(self.ballast.load(Relaxed) / 4 * 3);
                *began = Some(Instant::now());
            }
            Some(began) if began.elapsed() >= REST_FOLLOWS_AFTER => self.release_down_to(0),
            Some(_) => {}
        }
    }

    /// The caller holds `changing_ballast`.
    fn release_down_to(&self, bytes: u64) {
        if self.ballast.swap(bytes, Relaxed) > 0 && self.cut_ballast(self.kept_back + bytes).is_ok() {
            tracing::warn!("the disk of {} is full: using its ballast to go on deleting", self.folder.display());
            self.measure();
        }
    }

    /// Frees even what is kept back, unless the disk has that much room anyway.
    pub fn release_all(&self) {
        let _alone = self.changing_ballast.lock();
        self.measure();
        if self.available() < self.kept_back && self.cut_ballast(0).is_ok() {
            self.ballast.store(0, Relaxed);
            self.measure();
        }
    }

    fn cut_ballast(&self, to: u64) -> io::Result<()> {
        let file = self.folder.join(BALLAST);
        match (to > 0).then(|| File::options().write(true).open(&file)?.set_len(to)) {
            // At its quota, btrfs deletes a file but shortens none.
            Some(Err(error)) if quota::is_full(&error) => {
                fs::remove_file(file).map(|()| self.ballast.store(0, Relaxed))
            }
            Some(shortened) => shortened,
            None => fs::remove_file(file),
        }
    }

    /// Measures the disk, and releases the ballast or brings it up to `wanted` bytes.
    pub fn tend(&self, wanted: u64) {
        self.measure();
        self.inodes.release_if_due(&self.folder);
        self.look_for_quota();
        if self.free_for_blocks() == 0 {
            // An error may have hidden the ballast from the start.
            let _alone = self.changing_ballast.lock();
            self.measure_ballast();
        }
        if self.measure() {
            return self.release();
        }
        let mut began = self.changing_ballast.lock();
        began.take_if(|_| self.free_for_blocks() > 0);
        let wanted = wanted.min(self.reserve() / 2) / STEP * STEP;
        if wanted > 0
            && let Err(error) = self.inodes.keep_ballast(&self.folder)
        {
            tracing::debug!("cannot keep a ballast of inodes in {}: {error}", self.folder.display());
        }
        if wanted > self.ballast.load(Relaxed) && self.free_for_blocks() > 0 {
            match self.grow_ballast(wanted + self.kept_back) {
                Ok(()) => self.ballast.store(wanted, Relaxed),
                Err(error) if quota::is_full(&error) => {
                    self.measure_ballast();
                    self.note_refusal();
                }
                Err(error) => tracing::debug!("cannot keep a ballast in {}: {error}", self.folder.display()),
            }
        }
    }

    fn grow_ballast(&self, bytes: u64) -> io::Result<()> {
        let file = File::options().create(true).append(true).open(self.folder.join(BALLAST))?;
        Ok(fallocate(file, FallocateFlags::empty(), 0, bytes)?)
    }
}
