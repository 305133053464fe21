//! What has passed through one gateway: a log of the changes that it has made, and each account's traffic.
//!
//! Invariant: a request only adds to memory that is bounded, under a lock that is never held while the disk is used. So
//! no state of the disk can hold it up or fail it. The files are not replicated, and nothing that the store does depends on them.

mod changes;
mod traffic;

use std::{
    fs,
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use cobble_model::Date;

pub use self::{
    changes::{Change, ChangeLog, Found, Gap, MAX_FOUND, Maker, Search},
    traffic::{Meter, Meters, Month, Traffic},
};

pub struct Activity {
    pub changes: ChangeLog,
    pub traffic: Meters,
}

impl Activity {
    /// The folder is made when there is something to write.
    pub fn new(folder: &Path) -> Self {
        Self { changes: ChangeLog::new(folder), traffic: Meters::new(folder) }
    }

    /// Writes what is due, and removes what is too old. It blocks its thread.
    pub fn tend(&self, now: Date, keep_changes_for: Duration, is_stopping: bool) -> io::Result<()> {
        self.changes.tend(now, keep_changes_for).and(self.traffic.tend(Month::of(now), is_stopping))
    }
}

fn remove(file: &Path) -> io::Result<()> {
    excusing(ErrorKind::NotFound, fs::remove_file(file))
}

#[derive(Clone)]
struct Folder {
    path: PathBuf,
    /// The device and the inode of its parent at the start.
    parent: Option<(u64, u64)>,
}

impl Folder {
    fn new(path: &Path) -> Self {
        Self { path: path.into(), parent: parent_of(path) }
    }

    /// If its disk has been unmounted, it makes nothing on the bare mount point.
    fn ensure(&self) -> io::Result<()> {
        if self.parent.is_some() && parent_of(&self.path) != self.parent {
            return Err(ErrorKind::NotFound.into());
        }
        excusing(ErrorKind::AlreadyExists, fs::DirBuilder::new().mode(0o700).create(&self.path))
    }

    /// The names of its files that start with `prefix`.
    fn names(&self, prefix: &str) -> io::Result<Vec<String>> {
        let files = fs::read_dir(&self.path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let names = excusing(ErrorKind::NotFound, files)?.into_iter().flat_map(|file| file.file_name().into_string());
        Ok(names.filter(|name| name.starts_with(prefix)).collect())
    }
}

fn parent_of(path: &Path) -> Option<(u64, u64)> {
    fs::metadata(path.parent()?).ok().map(|parent| (parent.dev(), parent.ino()))
}

fn excusing<T: Default>(kind: ErrorKind, outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| if error.kind() == kind { Ok(T::default()) } else { Err(error) })
}

/// One frame of Zstandard, with a checksum. Frames that follow each other in a file read as one text.
fn compress(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    compressor.compress(bytes)
}
