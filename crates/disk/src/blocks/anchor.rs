//! Noticing that a disk's folder has been restored from a backup, even if nothing else has.
//!
//! A backup may take the index earlier than a pack, which then has holes where the index names blocks. The index
//! therefore names an empty **anchor** file, with the inode and the time of change that the kernel gave it and no tool
//! can. The anchor is replaced before blocks are freed, so an index from before that names one which is gone, or
//! which a tool has made again.
//!
//! Invariant: after any crash the index's anchor is there, since the old one is deleted last.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use super::{index::Index, owner::label};
use crate::watchdog::next_step;

const PREFIX: &str = "anchor.";
const NUMBER: usize = size_of::<u32>();

fn path(root: &Path, number: [u8; NUMBER]) -> PathBuf {
    root.join(format!("{PREFIX}{:08x}", u32::from_be_bytes(number)))
}

/// What the index keeps of an anchor.
fn describe(root: &Path, number: [u8; NUMBER]) -> io::Result<Vec<u8>> {
    let file = fs::metadata(path(root, number))?;
    Ok([&number[..], &file.ino().to_be_bytes(), &file.ctime().to_be_bytes(), &file.ctime_nsec().to_be_bytes()].concat())
}

/// An index that names none was made from the packs, or by release 0.3.
pub fn holds(root: &Path, index: &Index) -> io::Result<bool> {
    let is_there =
        |named: Vec<u8>| named.first_chunk().is_some_and(|&it| describe(root, it).is_ok_and(|it| it == named));
    Ok(index.anchor()?.is_none_or(is_there))
}

pub fn renew(root: &Path, index: &Index) -> io::Result<()> {
    let number = rand::random();
    let new = path(root, number);
    File::create_new(&new)?;
    let synced = File::open(&new)
        .and_then(|file| file.sync_all())
        .inspect(|()| next_step())
        .and_then(|()| File::open(root)?.sync_all());
    let described = synced.and_then(|()| describe(root, number)).inspect_err(|_| _ = fs::remove_file(&new))?;
    index.set_anchor(&described)?;
    for file in fs::read_dir(root)?.flatten() {
        next_step();
        if label(root, &file.file_name().to_string_lossy(), PREFIX)?.is_some() && file.path() != new {
            fs::remove_file(file.path())?;
        }
    }
    Ok(())
}
