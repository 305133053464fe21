//! Noticing that `meta/` has been copied or restored from a backup.
//!
//! The kernel sets a file's inode number and its time of change, and no tool that copies or restores can. So `meta/`
//! holds an empty **anchor** file, and a record of what the kernel said of it. While they agree, the folder keeps its
//! **lineage**, a random number that the rows remember. A reboot changes neither, nor does renaming the folder.
//!
//! Each start and stop makes a new anchor, so a tool that skips equal files cannot skip it. The old one is deleted
//! last, so a crash at any point leaves a record that agrees with its anchor. A backup from the run that a
//! crash has ended holds that same anchor. Then it is the row store that notices, and the lineage is [ended](end).

use std::{
    fs::{self, File},
    io,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use crate::files::{RETRY_PAUSE, is_damage, read_checked, write_checked};

const ANCHOR: &str = "anchor.";
const RECORD: &str = "lineage";
/// For when the record cannot be read. It is written first, so it is never behind. A record that has been deleted means a copy.
const SPARE: &str = "lineage-spare";
/// An empty file. It outlasts restarts and moves, so that a backup does not come to pass for the last run's folder.
const MAY_BE_BACKUP: &str = "may-be-backup";
/// A start waits this long for read errors to pass. A copy counts nowhere while a site is away, which costs more.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LineageRecord {
    pub lineage: u64,
    /// Counts the lineage's starts and stops from 1. A record that release 0.4 wrote has none.
    #[serde(default)]
    pub turn: u64,
    /// The name of the file.
    anchor: String,
    fingerprint: FileIdentity,
    /// The machine's [generation](crate::generation), if it shows one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    generation: Option<String>,
}

impl LineageRecord {
    pub fn is_in_place(&self, meta: &Path) -> io::Result<bool> {
        let anchor = meta.join(&self.anchor);
        Ok(anchor.try_exists()? && fingerprint(&anchor)? == self.fingerprint)
    }

    /// What the anchor has become, if it is known to be the same file and to have been touched, as by `chown`.
    pub fn touched_anchor(&self, meta: &Path) -> Option<FileIdentity> {
        fingerprint(&meta.join(&self.anchor)).ok().filter(|now| now.0 == self.fingerprint.0 && *now != self.fingerprint)
    }

    pub fn is_rolled_back(&self, generation: Option<&str>) -> bool {
        generation.zip(self.generation.as_deref()).is_some_and(|(now, then)| now != then)
    }
}

/// The inode, and the time of change.
pub type FileIdentity = (u64, i64, u32);

fn fingerprint(file: &Path) -> io::Result<FileIdentity> {
    let stat = statx(CWD, file, AtFlags::empty(), StatxFlags::INO | StatxFlags::CTIME)?;
    Ok((stat.stx_ino, stat.stx_ctime.tv_sec, stat.stx_ctime.tv_nsec))
}

fn make_anchor(file: &Path) -> io::Result<FileIdentity> {
    File::create_new(file)?.sync_all()?;
    fingerprint(file)
}

/// The record, even that of a copy.
pub fn read(meta: &Path) -> io::Result<Option<LineageRecord>> {
    if !meta.join(RECORD).try_exists()? {
        return Ok(None);
    }
    read_checked(&meta.join(RECORD)).or_else(|error| match read_checked(&meta.join(SPARE)) {
        Ok(Some(spare)) => Ok(Some(spare)),
        Err(of_spare) if is_damage(&error) => Err(of_spare),
        _ => Err(error),
    })
}

/// Waits for read errors to pass. It fails for damage, or if they last.
pub async fn patiently<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let (began, may_pass) = (Instant::now(), |error: &io::Error| !is_damage(error));
    let mut found = read();
    if let Some(error) = found.as_ref().err().filter(|error| may_pass(error)) {
        tracing::warn!("{error}, and waits for that to pass; check this disk");
    }
    while found.as_ref().is_err_and(may_pass) && began.elapsed() < PATIENCE {
        tokio::time::sleep(RETRY_PAUSE).await;
        found = read();
    }
    found
}

/// `None` if the folder is new, or a copy.
pub fn recorded(meta: &Path) -> io::Result<Option<LineageRecord>> {
    let Some(record) = read(meta)? else { return Ok(None) };
    Ok(record.is_in_place(meta)?.then_some(record))
}

/// What a start makes of its folder.
pub struct Start {
    pub lineage: u64,
    /// Whether it has become a copy for which nothing vouched, and has not counted since.
    pub may_be_backup: bool,
    /// The record of this lineage in `meta/`. It is the last run's, or there is none, if the disk took no new one.
    pub record: Option<LineageRecord>,
}

/// The folder's lineage is new if it may be a copy. Then `if_copied` is done first, so that a crash cannot skip it.
pub async fn at_start(
    meta: &Path,
    generation: Option<String>,
    is_vouched_for: bool,
    if_copied: impl Future<Output = Result<()>>,
) -> Result<Start> {
    // Without proof that the folder is in place, it is a copy.
    let found = patiently(|| recorded(meta)).await;
    let kept = found.ok().flatten().filter(|record| !record.is_rolled_back(generation.as_deref()));
    let (lineage, turn) = kept.as_ref().map_or_else(|| (rand::random(), 0), |record| (record.lineage, record.turn));
    if kept.is_none() {
        if_copied.await?;
    }
    // Release 0.4 gives a backup a lineage of its own, and notes no suspicion.
    let is_suspect = if kept.is_some() { turn == 0 } else { !is_vouched_for };
    let flag = || File::create(meta.join(MAY_BE_BACKUP)).and_then(|_| File::open(meta)?.sync_all());
    // Without a new record, the next start comes here again.
    if is_suspect && flag().is_err() {
        return Ok(Start { lineage, may_be_backup: true, record: kept });
    }
    let record = renew(meta, lineage, turn + 1, generation).or(kept);
    Ok(Start { lineage, may_be_backup: may_be_backup(meta), record })
}

pub fn may_be_backup(meta: &Path) -> bool {
    meta.join(MAY_BE_BACKUP).try_exists().unwrap_or(true)
}

/// Call it once no partition waits as a copy any more.
pub fn clear_suspicion(meta: &Path) {
    let _ = fs::remove_file(meta.join(MAY_BE_BACKUP)).and_then(|()| File::open(meta)?.sync_all());
}

/// Makes the folder count as a copy, also after a power cut and on a full disk.
pub fn end(meta: &Path) -> io::Result<()> {
    match fs::remove_file(meta.join(RECORD)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => File::open(meta)?.sync_all(),
    }
}

/// Counts a stop of the run that began with this record, and returns the new one. Any doubt is left to the next start, since a
/// node may be stopping because its disk fails.
pub fn at_stop(meta: &Path, start: &LineageRecord) -> Option<LineageRecord> {
    let mut record = read(meta).ok().flatten().filter(|record| record == start)?;
    record.turn += 1;
    if record.is_in_place(meta).ok()? {
        return renew(meta, record.lineage, record.turn, record.generation);
    }
    // It stays a copy, and the stop still outdates its snapshots.
    record.touched_anchor(meta)?;
    write(meta, record).ok()
}

fn write(meta: &Path, record: LineageRecord) -> Result<LineageRecord> {
    [SPARE, RECORD].into_iter().try_for_each(|name| write_checked(&meta.join(name), &record)).map(|()| record)
}

/// `None` unless both files hold the new record.
fn renew(meta: &Path, lineage: u64, turn: u64, generation: Option<String>) -> Option<LineageRecord> {
    let anchor = format!("{ANCHOR}{:08x}", rand::random::<u32>());
    let made = make_anchor(&meta.join(&anchor)).map_err(anyhow::Error::from);
    let record = made
        .and_then(|fingerprint| write(meta, LineageRecord { lineage, turn, anchor, fingerprint, generation }))
        .inspect_err(|error| tracing::debug!("cannot make a new anchor in {}: {error:#}", meta.display()))
        .ok()?;
    let names = fs::read_dir(meta).into_iter().flatten().filter_map(|file| file.ok()?.file_name().into_string().ok());
    for earlier in names.filter(|name| name.starts_with(ANCHOR) && *name != record.anchor) {
        let _ = fs::remove_file(meta.join(earlier));
    }
    Some(record)
}

#[cfg(test)]
async fn plain_start(meta: &Path) -> u64 {
    at_start(meta, None, false, async { Ok(()) }).await.unwrap().lineage
}

#[tokio::test]
async fn a_backup_stays_one_through_restarts_and_moves_until_it_has_counted() {
    let meta = tempfile::tempdir().unwrap();
    let vouched_start = async || at_start(meta.path(), None, true, async { Ok(()) }).await.unwrap();
    plain_start(meta.path()).await;
    assert!(vouched_start().await.may_be_backup);
    end(meta.path()).unwrap();
    assert!(vouched_start().await.may_be_backup);
    clear_suspicion(meta.path());
    end(meta.path()).unwrap();
    assert!(!vouched_start().await.may_be_backup);
}

#[tokio::test]
async fn a_damaged_record_keeps_the_lineage_and_a_deleted_one_does_not() {
    let meta = tempfile::tempdir().unwrap();
    let (lineage, record) = (plain_start(meta.path()).await, meta.path().join(RECORD));
    for at in 0..40 {
        let mut bytes = fs::read(&record).unwrap();
        bytes[at] ^= 1;
        fs::write(&record, bytes).unwrap();
        assert_eq!(plain_start(meta.path()).await, lineage);
    }
    fs::remove_file(record).unwrap();
    assert_ne!(plain_start(meta.path()).await, lineage);
}

#[tokio::test]
async fn read_errors_that_pass_keep_the_lineage() {
    let meta = tempfile::tempdir().unwrap();
    let lineage = plain_start(meta.path()).await;
    let [record, spare, aside] = [RECORD, SPARE, "aside"].map(|name| meta.path().join(name));
    // A link to a folder cannot be read.
    fs::remove_file(spare).and(fs::rename(&record, &aside)).and(std::os::unix::fs::symlink(".", &record)).unwrap();
    let recovery = std::thread::spawn(|| {
        std::thread::sleep(std::time::Duration::from_millis(200));
        fs::rename(aside, record).unwrap();
    });
    assert_eq!(plain_start(meta.path()).await, lineage);
    recovery.join().unwrap();
}

#[tokio::test]
async fn a_stop_neither_spoils_a_record_that_it_cannot_read_nor_accepts_one_that_was_put_back() {
    let meta = tempfile::tempdir().unwrap();
    let (lineage, files) = (plain_start(meta.path()).await, [RECORD, SPARE].map(|name| meta.path().join(name)));
    let backup = fs::read(&files[0]).unwrap();
    let start = read(meta.path()).unwrap().unwrap();
    let write = |bytes: &[u8]| files.iter().for_each(|file| fs::write(file, bytes).unwrap());
    write(b"unreadable for a while");
    assert!(at_stop(meta.path(), &start).is_none());
    write(&backup);
    assert_eq!(plain_start(meta.path()).await, lineage);

    let start = read(meta.path()).unwrap().unwrap();
    write(&backup);
    assert!(at_stop(meta.path(), &start).is_none());
    assert_ne!(plain_start(meta.path()).await, lineage);
}
