//! A file system's inodes, which another program can use up while many bytes are free.
//!
//! A disk that is short of them counts as full. A folder of empty files is the [ballast](crate::reserve) with which the node
//! then starts and deletes.

use std::{
    fs::{self, File},
    io,
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

const BALLAST: &str = "ballast-of-inodes";
/// A start makes about a dozen files.
const FILES: u64 = 48;
/// More than the ballast frees, so that new packs do not take that.
const RESERVE: u64 = 4 * FILES;

#[derive(Default)]
pub(crate) struct Inodes {
    /// How many of the reserve are in use.
    lacking: AtomicU64,
    /// Whether the ballast is known to be whole.
    has_ballast: AtomicBool,
}

impl Inodes {
    /// A file system that has no fixed number, such as btrfs, reports none at all.
    pub(crate) fn note(&self, total: u64, free: u64) {
        self.lacking.store(if total == 0 { 0 } else { RESERVE.saturating_sub(free) }, Relaxed);
    }

    pub(crate) fn are_short(&self) -> bool {
        self.lacking.load(Relaxed) > 0
    }

    pub(crate) fn release_if_due(&self, folder: &Path) {
        if self.lacking.load(Relaxed) > RESERVE - FILES && fs::remove_dir_all(folder.join(BALLAST)).is_ok() {
            self.has_ballast.store(false, Relaxed);
            tracing::warn!("the disk of {} has run out of inodes, and counts as full: see `df -i`", folder.display());
        }
    }

    pub(crate) fn keep_ballast(&self, folder: &Path) -> io::Result<()> {
        if !self.are_short() && !self.has_ballast.load(Relaxed) {
            let ballast = folder.join(BALLAST);
            fs::create_dir(&ballast).or_else(|error| if ballast.is_dir() { Ok(()) } else { Err(error) })?;
            for number in 0..FILES {
                File::options().create(true).append(true).open(ballast.join(number.to_string()))?;
            }
            self.has_ballast.store(true, Relaxed);
        }
        Ok(())
    }
}
