//! Telling a node's own `meta/` from a copy of it.
//!
//! The kernel sets a file's inode number and its time of change, and no tool that copies or restores can. So `meta/`
//! holds an empty **anchor** file, and a record of what the kernel said of it. While they agree, the folder keeps its
//! **lineage**, a random number that the rows remember. A reboot changes neither, nor does renaming the folder.
//!
//! Each start and stop makes a new anchor, so a tool that skips equal files cannot skip it. The old one is deleted last,
//! so a crash at any point leaves a record that agrees with its anchor.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::Result;
use cobble_model::id::short_hash;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use crate::folder::write_private;

const RECORD: &str = "lineage";
/// For when the record is damaged. One that has been deleted means a copy.
const SPARE: &str = "lineage-spare";

#[derive(Serialize, Deserialize)]
struct Record {
    lineage: u64,
    /// Which of the two anchors is in use.
    side: bool,
    anchor: Fingerprint,
}

/// The inode, and the time of change.
type Fingerprint = (u64, i64, u32);

fn anchor(meta: &Path, side: bool) -> PathBuf {
    meta.join(format!("anchor.{}", u8::from(side)))
}

fn fingerprint(file: &Path) -> Result<Fingerprint> {
    let stat = statx(CWD, file, AtFlags::empty(), StatxFlags::INO | StatxFlags::CTIME)?;
    Ok((stat.stx_ino, stat.stx_ctime.tv_sec, stat.stx_ctime.tv_nsec))
}

/// A file is the record, and then its checksum on a line of its own.
fn read(file: &Path) -> Option<Record> {
    let text = fs::read_to_string(file).ok()?;
    let (record, checksum) = text.split_once('\n')?;
    serde_json::from_str(record).ok().filter(|_| checksum.parse() == Ok(short_hash(&[record.as_bytes()])))
}

/// The folder's lineage, which is new unless the folder is known to be the one that was used last.
pub fn renew(meta: &Path) -> u64 {
    let record = read(&meta.join(RECORD)).or_else(|| read(&meta.join(SPARE)).filter(|_| meta.join(RECORD).exists()));
    let record = record.filter(|it| fingerprint(&anchor(meta, it.side)).is_ok_and(|found| found == it.anchor));
    let (lineage, side) = record.map_or_else(|| (rand::random(), false), |record| (record.lineage, !record.side));
    if let Err(error) = record_anew(meta, lineage, side) {
        tracing::debug!("cannot make a new anchor in {}: {error:#}", meta.display());
    }
    lineage
}

fn record_anew(meta: &Path, lineage: u64, side: bool) -> Result<()> {
    let _ = fs::remove_file(anchor(meta, side));
    File::create_new(anchor(meta, side))?.sync_all()?;
    let record = Record { lineage, side, anchor: fingerprint(&anchor(meta, side))? };
    let record = serde_json::to_string(&record)?;
    for name in [RECORD, SPARE] {
        write_private(&meta.join(name), &format!("{record}\n{}", short_hash(&[record.as_bytes()])))?;
    }
    Ok(fs::remove_file(anchor(meta, !side))?)
}

#[test]
fn a_damaged_record_keeps_the_lineage_and_a_deleted_one_does_not() {
    let meta = tempfile::tempdir().unwrap();
    let (lineage, record) = (renew(meta.path()), meta.path().join(RECORD));
    for at in 0..40 {
        let mut bytes = fs::read(&record).unwrap();
        bytes[at] ^= 1;
        fs::write(&record, bytes).unwrap();
        assert_eq!(renew(meta.path()), lineage);
    }
    fs::remove_file(record).unwrap();
    assert_ne!(renew(meta.path()), lineage);
}
