//! Whether an open file or folder is still the one at its path.
//!
//! One that was deleted, renamed or hidden by a mount goes on taking writes and syncs, and the next start finds none of them.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

/// An error means that the disk cannot tell.
pub fn is_in_place(opened: &File, path: &Path) -> io::Result<bool> {
    let there = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        there => there?,
    };
    opened.metadata().map(|opened| (opened.dev(), opened.ino()) == (there.dev(), there.ino()))
}
