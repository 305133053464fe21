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

/// [`RocksStore::progress`].
type Progress = (u64, u64);

#[derive(Serialize, Deserialize)]
struct Note {
    lineage: u64,
    turn: u64,
    /// The lineage's anchor, if it was touched under the running node. No stopped node's files were put back then.
    touched: Option<FileIdentity>,
    end: Option<End>,
    /// How far the rows had come, if `meta/` could not count this turn. Only they tell it from an earlier snapshot then.
    #[serde(default)]
    uncounted: Option<Progress>,
}

#[derive(Serialize, Deserialize)]
struct End {
    rows: Progress,
    /// Of an empty file beside the note, which no tool can put back.
    anchor: FileIdentity,
}

fn anchor_of(note: &Path) -> PathBuf {
    note.with_extension("ended")
}

impl Note {
    /// Whether the node has had a start or a stop that the folder with this `record` has not seen.
    fn outdates(&self, record: &LineageRecord) -> bool {
        record.lineage != self.lineage || record.turn < self.turn
    }
}

/// What a start finds of the run before it.
#[derive(Default)]
pub struct LastRun {
    meta: PathBuf,
    notes: Vec<PathBuf>,
    /// Whether no tool and no rollback has touched the lineage's anchor.
    is_in_place: bool,
    /// How far the rows had come, if a note shows that this folder is from the last stop.
    ended_with: Option<Progress>,
    /// The lineage and the turn that `meta/` showed.
    found: Option<(u64, u64)>,
    uncounted: Option<Progress>,
}

impl LastRun {
    /// Makes `meta/` count as a copy if a note outdates it. Call it before the rows are opened.
    pub fn find(folder: &Folder, node: NodeId, generation: Option<&str>) -> Result<Self> {
        let in_cache = cache_folder().map(|cache| cache.join(node.to_string()));
        let notes: Vec<_> = [folder.path().join("run-note")].into_iter().chain(in_cache).collect();
        Self::among(notes, folder.meta(), generation)
    }

    fn among(notes: Vec<PathBuf>, meta: PathBuf, generation: Option<&str>) -> Result<Self> {
        let mut last = Self { meta, notes, ..Self::default() };
        let record = lineage::read(&last.meta).ok().flatten();
        let Some(record) = record.filter(|record| !record.is_rolled_back(generation)) else { return Ok(last) };
        let found: Vec<(_, Note)> = last.notes.iter().filter_map(|file| Some((file, read_checked(file)?))).collect();
        if found.iter().any(|(_, note)| note.outdates(&record)) {
            last.disown()?;
            return Ok(last);
        }
        last.found = Some((record.lineage, record.turn));
        last.uncounted = found.iter().filter_map(|(_, note)| note.uncounted).max();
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

    fn disown(&mut self) -> Result<()> {
        (self.is_in_place, self.ended_with) = (false, None);
        tracing::warn!("{} is not the one with which this node last ran", self.meta.display());
        lineage::end(&self.meta).with_context(|| format!("cannot write to {}", self.meta.display()))
    }

    /// Makes `meta/` count as a copy if a note outdates its rows.
    pub fn check(&mut self, rows: &RocksStore) -> Result<()> {
        let (store, commits) = rows.progress_at_opening();
        let lacks_commits = self.uncounted.is_some_and(|last| store == last.0 && commits < last.1);
        if lacks_commits { self.disown() } else { Ok(()) }
    }

    /// Whether the rows are known to be no backup: nobody has touched them, or they hold all that the last run wrote.
    pub fn vouches_for(&self, rows: &RocksStore) -> bool {
        let (store, commits) = rows.progress_at_opening();
        let has_all = self.ended_with.is_some_and(|last| store == last.0 && commits >= last.1);
        has_all || self.is_in_place && !rows.has_broken_claim()
    }

    /// Call it before the node answers anybody.
    pub fn note_start(self, lineage: u64, rows: &RocksStore) -> Arc<Run> {
        let record = lineage::recorded(&self.meta).ok().flatten().filter(|record| record.lineage == lineage);
        let turn = record.as_ref().map_or(0, |record| record.turn);
        let uncounted = (self.found == Some((lineage, turn))).then(|| rows.progress_at_opening());
        let run = Run { meta: self.meta, notes: self.notes, record, uncounted };
        run.write(lineage, turn, None, uncounted);
        Arc::new(run)
    }
}

/// Keeps the notes of this run.
pub struct Run {
    meta: PathBuf,
    /// The one beside `meta/`, and then that in the cache folder, if there is one.
    notes: Vec<PathBuf>,
    /// As the start has written it.
    record: Option<LineageRecord>,
    /// Of the start.
    uncounted: Option<Progress>,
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
                if now != noted
                    && let Some(record) = run.own_record()
                {
                    run.write(record.lineage, record.turn, None, run.uncounted);
                }
                now
            };
            noted = tokio::task::spawn_blocking(look).await.unwrap_or(noted);
        }
    }

    /// The record in `meta/`, unless another has been put there.
    fn own_record(&self) -> Option<LineageRecord> {
        let is_ours = |record: &LineageRecord| {
            record.is_in_place(&self.meta).unwrap_or(false)
                || self.touched().is_some_and(|it| record.touched_anchor(&self.meta) == Some(it))
        };
        lineage::read(&self.meta).ok().flatten().filter(is_ours)
    }

    /// Call it as a stop begins. It touches nothing on the node's disk, which may hang, and so keep the stop from ending.
    pub fn note_progress(&self, rows: Progress) {
        let (Some(record), Some(file)) = (&self.record, self.notes.get(1)) else { return };
        let touched = read_checked(file).and_then(|note: Note| note.touched);
        let note = Note { lineage: record.lineage, turn: record.turn, touched, end: None, uncounted: Some(rows) };
        let _ = write_checked(file, &note);
    }

    /// Call it only once the node answers nobody.
    pub fn note_stop(&self, rows: Progress) {
        let own = self.own_record();
        let Some(record) = own.as_ref().or(self.record.as_ref()) else { return };
        let is_uncounted = self.record.as_ref().is_some_and(|start| start.turn == record.turn);
        let ended_with = own.is_some().then_some(rows);
        self.write(record.lineage, record.turn, ended_with, is_uncounted.then_some(rows));
    }

    fn write(&self, lineage: u64, turn: u64, ended_with: Option<Progress>, uncounted: Option<Progress>) {
        for file in &self.notes {
            let write = || {
                let anchor = anchor_of(file);
                fs::remove_file(&anchor)
                    .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
                let end = ended_with.map(|rows| lineage::make_anchor(&anchor).map(|anchor| End { rows, anchor }));
                write_checked(file, &Note { lineage, turn, touched: self.touched(), end: end.transpose()?, uncounted })
            };
            if let Err(error) = write() {
                tracing::warn!("cannot note this run in {}: {error:#}", file.display());
                // The earlier note still outdates earlier snapshots, but must not make this folder a copy at each start.
                if read_checked(file).is_none_or(|note: Note| note.lineage != lineage || note.turn > turn) {
                    let _ = fs::remove_file(file);
                }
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

#[tokio::test]
async fn a_stop_that_its_folder_could_not_count_outdates_the_rows_from_before_it() {
    for later_commits in [0, 1] {
        let folder = tempfile::tempdir().unwrap();
        let (meta, note) = (folder.path(), folder.path().join("run-note"));
        let rows = RocksStore::open(&meta.join("rows")).unwrap();
        let last_run = |uncounted| LastRun {
            meta: meta.into(),
            notes: vec![note.clone()],
            is_in_place: true,
            uncounted,
            ..LastRun::default()
        };
        let start = lineage::at_start(meta, None, true, async { Ok(()) }).await.unwrap();
        let (store, commits) = rows.progress_at_opening();
        last_run(None).note_start(start.lineage, &rows).note_stop((store, commits + later_commits));

        let mut next = last_run(read_checked::<Note>(&note).unwrap().uncounted);
        next.check(&rows).unwrap();
        assert_eq!(lineage::read(meta).unwrap().is_some(), later_commits == 0);
    }
}
