//! Telling whether `meta/` is the one with which this node last ran.
//!
//! A folder that was moved and one that was restored can hold the very same bytes, so the evidence lies outside it. A
//! **note** of each start and stop is kept beside `meta/`, and another in the user's cache folder, which neither a move nor
//! a snapshot of the node's disk takes along. A note that is missing or was itself restored vouches for nothing.
//!
//! Invariant: a note says that a run has ended only until the next one begins.

use std::{
    convert::Infallible,
    env, fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use cobble_disk::RocksStore;
use cobble_model::NodeId;
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use crate::{
    folder::{Folder, read_checked, write_checked},
    lineage::{self, FileIdentity, LineageRecord, fingerprint},
};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Note {
    lineage: u64,
    turn: u64,
    /// The lineage's anchor, if it was touched under the running node. No stopped node's files were put back then.
    touched: Option<FileIdentity>,
    end: Option<End>,
}

#[derive(Serialize, Deserialize)]
struct End {
    /// [`RocksStore::progress`].
    rows: (u64, u64),
    /// Of an empty file beside the note, which no tool can put back.
    anchor: FileIdentity,
}

fn anchor_of(note: &Path) -> PathBuf {
    note.with_extension("ended")
}

impl Note {
    /// Whether the node has run on something else since `record` was written.
    fn outdates(&self, file: &Path, record: &LineageRecord) -> bool {
        // A release that counts no turns keeps no notes either, so only the clock can say which ran last.
        let ran_unnoted = record.turn == 0
            && fingerprint(file).is_ok_and(|(_, seconds, nanos)| (seconds, nanos) < record.written_at());
        (record.lineage != self.lineage || record.turn < self.turn) && !ran_unnoted
    }
}

/// What a start finds of the run before it.
pub struct LastRun {
    meta: PathBuf,
    notes: Vec<PathBuf>,
    /// Whether no tool and no rollback has touched the lineage's anchor.
    is_in_place: bool,
    /// How far the rows had come, if a note shows that this folder is from the last stop.
    ended_with: Option<(u64, u64)>,
}

impl LastRun {
    /// Makes `meta/` count as a copy if a note outdates it. Call it before the rows are opened.
    pub fn find(folder: &Folder, node: NodeId, generation: Option<&str>) -> Result<Self> {
        let in_cache = cache_folder().map(|cache| cache.join(node.to_string()));
        let notes: Vec<_> = [folder.path().join("run-note")].into_iter().chain(in_cache).collect();
        let mut last = Self { meta: folder.meta(), notes, is_in_place: false, ended_with: None };
        let record = lineage::read(&last.meta).ok().flatten();
        let Some(record) = record.filter(|record| !record.is_rolled_back(generation)) else { return Ok(last) };
        let found: Vec<(_, Note)> = last.notes.iter().filter_map(|file| Some((file, read_checked(file)?))).collect();
        if found.iter().any(|(file, note)| note.outdates(file, &record)) {
            tracing::warn!("{} is not the one with which this node last ran", last.meta.display());
            lineage::end(&last.meta).with_context(|| format!("cannot write to {}", last.meta.display()))?;
            return Ok(last);
        }
        let touched = record.touched_anchor(&last.meta);
        let was_running = touched.is_some() && found.iter().any(|(_, note)| note.touched == touched);
        let ended_with = found.into_iter().find_map(|(file, note)| {
            let end = note.end.filter(|_| (note.lineage, note.turn) == (record.lineage, record.turn))?;
            fingerprint(&anchor_of(file)).is_ok_and(|anchor| anchor == end.anchor).then_some(end.rows)
        });
        // Release 0.4, which counts no turns, may have been running on a backup.
        last.is_in_place = record.turn > 0 && (was_running || record.is_in_place(&last.meta).unwrap_or(false));
        last.ended_with = ended_with;
        Ok(last)
    }

    /// Whether the rows are known to be no backup: nobody has touched them, or they hold all that the last run wrote.
    pub fn vouches_for(&self, rows: &RocksStore) -> bool {
        let (store, commits) = rows.progress_at_opening();
        let has_all = self.ended_with.is_some_and(|last| store == last.0 && commits >= last.1);
        has_all || self.is_in_place && !rows.has_broken_claim()
    }

    /// Call it before the node answers anybody.
    pub fn note_start(self, lineage: u64) -> Arc<Run> {
        let record = lineage::recorded(&self.meta).ok().flatten().filter(|record| record.lineage == lineage);
        let run = Run { meta: self.meta, notes: self.notes, record };
        run.write(lineage, run.record.as_ref().map_or(0, |record| record.turn), None);
        Arc::new(run)
    }
}

/// Keeps the notes of this run.
pub struct Run {
    meta: PathBuf,
    notes: Vec<PathBuf>,
    /// As the start has written it.
    record: Option<LineageRecord>,
}

impl Run {
    fn touched(&self) -> Option<FileIdentity> {
        self.record.as_ref()?.touched_anchor(&self.meta)
    }

    pub async fn follow_anchor(self: Arc<Self>) -> Infallible {
        let mut noted = None;
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let run = self.clone();
            let look = move || {
                let now = run.touched();
                if now != noted {
                    run.note(None);
                }
                now
            };
            noted = tokio::task::spawn_blocking(look).await.unwrap_or(noted);
        }
    }

    /// Call it with the rows' [progress](RocksStore::progress) only once the node answers nobody.
    pub fn note(&self, ended_with: Option<(u64, u64)>) {
        let is_ours = |record: &LineageRecord| {
            record.is_in_place(&self.meta).unwrap_or(false)
                || self.touched().is_some_and(|it| record.touched_anchor(&self.meta) == Some(it))
        };
        if let Some(record) = lineage::read(&self.meta).ok().flatten().filter(is_ours) {
            self.write(record.lineage, record.turn, ended_with);
        }
    }

    fn write(&self, lineage: u64, turn: u64, ended_with: Option<(u64, u64)>) {
        for file in &self.notes {
            let write = || {
                let anchor = anchor_of(file);
                fs::remove_file(&anchor)
                    .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
                let end = ended_with.map(|rows| lineage::make_anchor(&anchor).map(|anchor| End { rows, anchor }));
                write_checked(file, &Note { lineage, turn, touched: self.touched(), end: end.transpose()? })
            };
            if let Err(error) = write() {
                // A node on a full disk must start, and the earlier note could make it a copy at each start.
                tracing::warn!("cannot note this run in {}: {error:#}", file.display());
                let _ = fs::remove_file(file);
            }
        }
    }
}

/// `None` if it takes no writes, since a note there would grow stale.
fn cache_folder() -> Option<PathBuf> {
    let named = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let folder = named.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("cobble");
    (fs::create_dir_all(&folder).is_ok() && access(&folder, Access::WRITE_OK).is_ok()).then_some(folder)
}
