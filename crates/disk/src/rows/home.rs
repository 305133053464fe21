//! The folder that the store has opened, and noticing that another has **displaced** it, as when a disk is mounted late.
//!
//! Invariant: no commit succeeds in a displaced store, since the next start would not find it. The store then also stops
//! making and deleting files, whose paths lead into the other folder.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use crate::vfs::{File, FileSystem, Mode};

pub struct Home {
    pub fs: Arc<dyn FileSystem>,
    pub path: PathBuf,
    opened: File,
    /// It stays set, since a file may have been made in the other folder meanwhile.
    is_displaced: AtomicBool,
}

impl Home {
    pub fn open(fs: Arc<dyn FileSystem>, path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.into(), opened: fs.open(path, Mode::Read)?, fs, is_displaced: false.into() })
    }

    /// Fails unless the folder is known to be in its place.
    pub fn check(&self) -> io::Result<()> {
        if self.is_displaced() || !self.fs.is_in_place(&*self.opened, &self.path)? {
            self.is_displaced.store(true, Relaxed);
            return Err(io::Error::other("its folder has gone, or another has taken its place"));
        }
        Ok(())
    }

    /// Whether a check has found it so.
    pub fn is_displaced(&self) -> bool {
        self.is_displaced.load(Relaxed)
    }
}
