//! Whether a disk is being drained: in memory at once, and as an empty file for the next start.
//!
//! Invariant: the file follows the operator's last order, and never the other way round. So a write of it that a hung
//! disk finishes late restarts no drain that was called off.

use std::{
    fs::{self, File},
    io,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::watchdog::untimed;

const DRAINING: &str = "draining";

#[derive(Default)]
pub struct DrainMark {
    /// The last one since the start.
    order: Mutex<Option<bool>>,
    is_on_disk: AtomicBool,
    saving: Mutex<()>,
}

impl DrainMark {
    pub fn is_set(&self) -> bool {
        self.order.lock().unwrap_or(self.is_on_disk.load(Relaxed))
    }

    pub fn set(&self, is_draining: bool) {
        *self.order.lock() = Some(is_draining);
    }

    /// Call it whenever the folder is opened, since its disk may have come late.
    pub fn load(&self, folder: &Path) -> io::Result<()> {
        folder.join(DRAINING).try_exists().map(|exists| self.is_on_disk.store(exists, Relaxed))
    }

    /// It touches the disk only if the file is out of date.
    pub fn save(&self, folder: &Path) {
        let _alone = untimed(|| self.saving.lock());
        while self.is_set() != self.is_on_disk.load(Relaxed) {
            let (file, is_wanted) = (folder.join(DRAINING), !self.is_on_disk.load(Relaxed));
            if if is_wanted { File::create(file).is_err() } else { fs::remove_file(file).is_err() } {
                return;
            }
            self.is_on_disk.store(is_wanted, Relaxed);
            let _ = File::open(folder).and_then(|folder| folder.sync_all());
        }
    }
}
