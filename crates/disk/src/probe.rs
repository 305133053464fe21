//! Noticing that a disk has died while nothing is asked of it.
//!
//! A probe reads one of a few small files, past the page cache. Any of them will do, so a bad sector is no dead disk.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use rustix::fs::{Advice, fadvise};

/// A single error may be a cable's, and pass.
const FAILURES_IN_A_ROW: u32 = 3;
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
}

impl Probe {
    /// For the disk of this index.
    pub fn new(index: &Path) -> Self {
        Self { index: index.into(), failures: 0 }
    }

    /// Call it every second, from a thread that may block. It fails once nothing could be read for a while.
    pub fn look(&mut self) -> io::Result<()> {
        let outcome = read(&self.index.join(FILES[0])).or_else(|_| read(&self.index.join(FILES[1])));
        self.failures = if outcome.is_ok() { 0 } else { self.failures.saturating_add(1) };
        if self.failures < FAILURES_IN_A_ROW { Ok(()) } else { outcome }
    }
}
