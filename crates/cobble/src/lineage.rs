//! Noticing that `meta/` has been copied or restored from a backup.
//!
//! The kernel sets a file's inode number and its time of change, and no tool that copies or restores can. So `meta/`
//! holds an empty **anchor** file, and a record of what the kernel said of it. While they agree, the folder keeps its
//! **lineage**, a random number that the rows remember. A reboot changes neither, nor does renaming the folder.
//!
//! Each start and stop makes a new anchor, so a tool that skips equal files cannot skip it. The old one is deleted
//! last, so a crash at any point leaves a record that agrees with its anchor.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::Result;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use crate::folder::{read_checked, write_checked};

const ANCHOR: &str = "anchor.";
const RECORD: &str = "lineage";
/// For when the record is damaged. One that has been deleted means a copy.
const SPARE: &str = "lineage-spare";

#[derive(Serialize, Deserialize)]
struct LineageRecord {
    lineage: u64,
    /// The name of the file.
    anchor: String,
    fingerprint: FileIdentity,
}

/// The inode, and the time of change.
type FileIdentity = (u64, i64, u32);

fn fingerprint(file: &Path) -> Result<FileIdentity> {
    let stat = statx(CWD, file, AtFlags::empty(), StatxFlags::INO | StatxFlags::CTIME)?;
    Ok((stat.stx_ino, stat.stx_ctime.tv_sec, stat.stx_ctime.tv_nsec))
}

/// `None` unless the folder is known to be the one that was used last.
fn recorded(meta: &Path) -> Option<u64> {
    let spare = || read_checked(&meta.join(SPARE)).filter(|_| meta.join(RECORD).exists());
    let record: LineageRecord = read_checked(&meta.join(RECORD)).or_else(spare)?;
    fingerprint(&meta.join(&record.anchor)).is_ok_and(|found| found == record.fingerprint).then_some(record.lineage)
}

/// The folder's lineage, which is new if the folder may be a copy.
pub fn at_start(meta: &Path) -> u64 {
    let lineage = recorded(meta).unwrap_or_else(rand::random);
    renew(meta, lineage);
    lineage
}

/// Any doubt is left to the next start, since a node may be stopping because its disk fails.
pub fn at_stop(meta: &Path) {
    recorded(meta).into_iter().for_each(|lineage| renew(meta, lineage));
}

fn renew(meta: &Path, lineage: u64) {
    if let Err(error) = record_anew(meta, lineage) {
        tracing::debug!("cannot make a new anchor in {}: {error:#}", meta.display());
    }
}

fn record_anew(meta: &Path, lineage: u64) -> Result<()> {
    let names = fs::read_dir(meta)?.filter_map(|file| file.ok()?.file_name().into_string().ok());
    let earlier: Vec<String> = names.filter(|name| name.starts_with(ANCHOR)).collect();
    let anchor = format!("{ANCHOR}{:08x}", rand::random::<u32>());
    File::create_new(meta.join(&anchor))?.sync_all()?;
    let record = LineageRecord { lineage, fingerprint: fingerprint(&meta.join(&anchor))?, anchor };
    [RECORD, SPARE].into_iter().try_for_each(|name| write_checked(&meta.join(name), &record))?;
    Ok(earlier.into_iter().try_for_each(|name| fs::remove_file(meta.join(name)))?)
}

#[test]
fn a_damaged_record_keeps_the_lineage_and_a_deleted_one_does_not() {
    let meta = tempfile::tempdir().unwrap();
    let (lineage, record) = (at_start(meta.path()), meta.path().join(RECORD));
    for at in 0..40 {
        let mut bytes = fs::read(&record).unwrap();
        bytes[at] ^= 1;
        fs::write(&record, bytes).unwrap();
        assert_eq!(at_start(meta.path()), lineage);
    }
    fs::remove_file(record).unwrap();
    assert_ne!(at_start(meta.path()), lineage);
}

#[test]
fn read_errors_that_pass_keep_the_lineage() {
    let meta = tempfile::tempdir().unwrap();
    let lineage = at_start(meta.path());
    let [record, spare, aside] = [RECORD, SPARE, "aside"].map(|name| meta.path().join(name));
    // A link to a folder cannot be read.
    fs::remove_file(spare).and(fs::rename(&record, &aside)).and(std::os::unix::fs::symlink(".", &record)).unwrap();
    let recovery = std::thread::spawn(|| {
        std::thread::sleep(std::time::Duration::from_millis(200));
        fs::rename(aside, record).unwrap();
    });
    assert_eq!(at_start(meta.path()), lineage);
    recovery.join().unwrap();
}

#[test]
fn a_stop_neither_spoils_a_record_that_it_cannot_read_nor_accepts_one_that_was_put_back() {
    let meta = tempfile::tempdir().unwrap();
    let (lineage, files) = (at_start(meta.path()), [RECORD, SPARE].map(|name| meta.path().join(name)));
    let backup = fs::read(&files[0]).unwrap();
    let write = |bytes: &[u8]| files.iter().for_each(|file| fs::write(file, bytes).unwrap());
    write(b"unreadable for a while");
    at_stop(meta.path());
    write(&backup);
    assert_eq!(at_start(meta.path()), lineage);

    write(&backup);
    at_stop(meta.path());
    assert_ne!(at_start(meta.path()), lineage);
}
