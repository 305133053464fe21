//! Limits that `statvfs` does not show, such as a user's quota or that of a btrfs subvolume.
//!
//! Only a refused write reveals one, be it a member's or the [probe](crate::probe)'s. If a trial allocation then fails too, all the room that `statvfs` shows counts as
//! **unusable**. What is freed afterwards is usable, and further trials find out when the limit has been raised.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use cobble_model::BLOCK_SIZE;
use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use crate::watchdog::next_step;

const TRIAL: &str = "trial-of-room";
/// On ext4 a trial that fails holds all the room for a moment, and on btrfs it commits a transaction.
const TRIAL_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Quota {
    /// Whether a write was refused since the last trial.
    has_refused: AtomicBool,
    unusable: AtomicU64,
    last_trial: Mutex<Option<Instant>>,
}

impl Quota {
    pub(crate) fn note_refusal(&self) {
        self.has_refused.store(true, Relaxed);
    }

    /// The bytes that `statvfs` shows as free, and that the disk would refuse.
    pub(crate) fn unusable(&self) -> u64 {
        self.unusable.load(Relaxed)
    }

    pub(crate) fn set_unusable(&self, bytes: u64) {
        self.unusable.store(bytes, Relaxed);
    }

    /// Makes the trials that are due. `statvfs` shows `shown` bytes, and is believed on a disk that takes `ample` bytes.
    pub(crate) fn tend(&self, shown: u64, ample: u64, takes: impl Fn(u64) -> bool) {
        let mut last_trial = self.last_trial.lock();
        if self.has_refused.swap(false, Relaxed) && shown > ample {
            self.set_unusable(if takes(ample) { 0 } else { shown });
            *last_trial = Some(Instant::now());
        } else if self.unusable() > 0 && last_trial.is_none_or(|last| last.elapsed() >= TRIAL_EVERY) {
            while self.unusable() > 0 {
                let size = ample.min(2 * shown.saturating_sub(self.unusable()) + BLOCK_SIZE as u64);
                if !takes(size) {
                    break;
                }
                self.set_unusable(if size == ample { 0 } else { shown.saturating_sub(size) });
            }
            *last_trial = Some(Instant::now());
        }
    }
}

/// Whether the disk takes this many bytes more, or fails for another reason than room.
pub(crate) fn takes(folder: &Path, bytes: u64) -> bool {
    let path = folder.join(TRIAL);
    let trial = File::create(&path).and_then(|file| {
        fs::remove_file(&path)?;
        let written = match fallocate(&file, FallocateFlags::empty(), 0, bytes.max(1)) {
            Err(Errno::OPNOTSUPP) => BLOCK_SIZE,
            allocated => allocated.map(|()| 1)?,
        };
        // Zeros would be compressed.
        file.write_all_at(&Vec::from_iter(rand::random_iter().take(written)), 0)?;
        file.sync_data()
    });
    next_step();
    !trial.is_err_and(|error| is_full(&error))
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[test]
fn room_that_a_disk_refuses_is_unusable_until_a_trial_gets_it() {
    const MIB: u64 = 1 << 20;
    let quota = Quota::default();
    let usable_with = |room: u64| {
        *quota.last_trial.lock() = None;
        quota.tend(1000 * MIB, 128 * MIB, |bytes| bytes <= room * MIB);
        1000 - quota.unusable() / MIB
    };
    assert_eq!(usable_with(0), 1000, "nothing was refused yet");
    quota.note_refusal();
    assert_eq!(usable_with(500), 1000, "the refusal has passed");
    quota.note_refusal();
    assert_eq!([usable_with(0), usable_with(0)], [0, 0]);
    assert!((10..=20).contains(&usable_with(20)));
    assert_eq!(usable_with(128), 1000);
}
