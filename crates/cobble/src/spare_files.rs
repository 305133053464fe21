//! Room for changing cobble.toml on a disk that has no free byte or inode, which is when an operator adds another disk.
//!
//! Room that is freed for the purpose may go to the program that filled the disk. So the new text is written over a
//! **spare file**, which then takes the place of the old.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use rustix::fs::{FallocateFlags, fallocate};

use crate::files::write_private;

/// `disk add` changes the file twice, and may first be tried with a wrong folder.
const SPARES: usize = 4;
/// By how much the file may grow.
const GROWTH: u64 = 8 << 10;

fn spares(file: &Path) -> impl Iterator<Item = PathBuf> {
    (1..=SPARES).map(|number| file.with_file_name(format!(".spare-{number}")))
}

/// Makes those of the file's spares for which there is room. Each start does.
pub fn keep_beside(file: &Path) {
    let Ok(found) = fs::metadata(file) else { return };
    for spare in spares(file) {
        let opened = File::options().create(true).append(true).mode(0o600).open(spare);
        let Ok(spare) = opened else { continue };
        let _ = fallocate(&spare, FallocateFlags::empty(), 0, found.len() + GROWTH);
    }
}

/// Replaces the file whole and durably, with a spare if need be.
pub fn replace(file: &Path, text: &str) -> Result<()> {
    write_private(file, text)
        .or_else(|error| spares(file).find_map(|spare| replace_with(&spare, file, text).ok()).ok_or(error))
}

fn replace_with(spare: &Path, file: &Path, text: &str) -> io::Result<()> {
    let mut draft = File::options().write(true).open(spare)?;
    draft.write_all(text.as_bytes())?;
    draft.set_len(text.len() as u64)?;
    draft.sync_all()?;
    fs::rename(spare, file)?;
    File::open(file.parent().unwrap_or(file))?.sync_all()
}

#[test]
fn a_file_is_replaced_although_no_new_one_takes_a_byte() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("cobble.toml");
    replace(&file, "the old and longer text").unwrap();
    keep_beside(&file);
    std::os::unix::fs::symlink("/dev/full", file.with_extension("new")).unwrap();
    assert!(write_private(&file, "new").is_err());
    replace(&file, "new").unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), "new");
}
