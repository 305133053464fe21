//! Noticing that a disk's folder has been restored from a backup, even if nothing else has.
//!
//! A backup may take the index earlier than a pack, which then has holes where the index names blocks. The index
//! therefore names an empty **anchor** file, with the inode and the time of change that the kernel gave it and no tool
//! can. The anchor is replaced before blocks are freed, so an index from before that names one which is gone, or
//! which a tool has made again.
//!
//! Invariant: after any crash the index's anchor is there, since the old one is deleted last.

use std::{
    io,
    path::{Path, PathBuf},
};

use super::{index::Index, owner::label};
use crate::{
    vfs::{Fs, Mode},
    watchdog::next_step,
};

const PREFIX: &str = "anchor.";
const NUMBER: usize = size_of::<u32>();
const SECOND: i64 = 1_000_000_000;

fn path(root: &Path, number: [u8; NUMBER]) -> PathBuf {
    root.join(format!("{PREFIX}{:08x}", u32::from_be_bytes(number)))
}

/// What the index keeps of an anchor.
fn describe(fs: Fs, root: &Path, number: [u8; NUMBER]) -> io::Result<Vec<u8>> {
    let file = fs.stat(&path(root, number))?;
    let [seconds, nanoseconds] = [file.ctime.div_euclid(SECOND), file.ctime.rem_euclid(SECOND)].map(i64::to_be_bytes);
    Ok([&number[..], &file.id.1.to_be_bytes(), &seconds, &nanoseconds].concat())
}

/// An index that names none was made from the packs, or by release 0.3.
pub fn holds(fs: Fs, root: &Path, index: &Index) -> io::Result<bool> {
    let is_there =
        |named: Vec<u8>| named.first_chunk().is_some_and(|&it| describe(fs, root, it).is_ok_and(|it| it == named));
    Ok(index.anchor()?.is_none_or(is_there))
}

pub fn renew(fs: Fs, root: &Path, index: &Index, number: u32) -> io::Result<()> {
    let number = number.to_be_bytes();
    let new = path(root, number);
    let synced =
        fs.open(&new, Mode::CreateNew)?.sync_all().inspect(|()| next_step()).and_then(|()| fs.sync_folder(root));
    let described = synced.and_then(|()| describe(fs, root, number)).inspect_err(|_| _ = fs.remove(&new))?;
    index.set_anchor(&described)?;
    for file in fs.list(root)?.into_iter().filter(|file| *file != new) {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        if label(fs, root, &name, PREFIX)?.is_some() {
            next_step();
            fs.remove(&file)?;
        }
    }
    Ok(())
}
