//! Noticing that `meta/` is from before this node's last start or stop.
//!
//! A snapshot of a disk keeps inodes and times, so the evidence lies outside it. A **note** of each start and stop is kept
//! beside `meta/`, and another in the user's cache folder, which a snapshot of the node's disk does not take along.
//!
//! Invariant: a note only ever exposes a folder. It never vouches for a copy, since the node may have run on another machine
//! since. And no note is ahead of the folder's record or its spare.

use std::{
    convert::Infallible,
    env, fs,
    io::{
        self,
        ErrorKind::{NotADirectory, PermissionDenied},
    },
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
    files::{is_damage, read_checked, write_checked},
    folder::Folder,
    lineage::{self, FileIdentity, LineageRecord},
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
    /// How far the rows had come, if `meta/` could not count this turn. Only they tell it from an earlier snapshot then.
    #[serde(default)]
    uncounted: Option<Progress>,
}

impl Note {
    /// Whether the node has had a start or a stop that a folder of this lineage and turn has not seen.
    fn outdates(&self, lineage: u64, turn: u64) -> bool {
        lineage != self.lineage || turn < self.turn
    }
}

/// Fails unless the last note that exists can be read. That one lies furthest from `meta/`, so it stands in for the other.
fn read_notes(files: &[PathBuf]) -> io::Result<Vec<Note>> {
    let mut found: Vec<_> = files.iter().filter_map(|file| read_checked(file).transpose()).collect();
    let furthest = found.pop().transpose()?;
    Ok(found.into_iter().flatten().chain(furthest).collect())
}

/// A note in a folder that takes no writes stays as it is. So it counts only for its own lineage, and only if this user can
/// make sense of it. Otherwise it would make a copy at every start.
fn read_frozen_note(file: &Path, lineage: u64) -> io::Result<Option<Note>> {
    match read_checked::<Note>(file) {
        Err(error) if is_damage(&error) || matches!(error.kind(), PermissionDenied | NotADirectory) => Ok(None),
        found => Ok(found?.filter(|note| note.lineage == lineage)),
    }
}

/// What a start finds of the run before it.
#[derive(Default)]
pub struct LastRun {
    meta: PathBuf,
    notes: Vec<PathBuf>,
    /// Whether no tool and no rollback has touched the lineage's anchor.
    is_in_place: bool,
    /// What `meta/` held.
    found: Option<LineageRecord>,
    uncounted: Option<Progress>,
}

impl LastRun {
    /// Makes `meta/` count as a copy if a note outdates it, or if that cannot be told. Call it before the rows are opened.
    pub async fn find(folder: &Folder, node: NodeId, generation: Option<String>) -> Result<Self> {
        let (mut notes, mut frozen) = (vec![folder.path().join("run-note")], None);
        if let Some(cache) = cache_folder() {
            let file = cache.join(node.to_string());
            let takes_writes = fs::create_dir_all(&cache).is_ok() && access(&cache, Access::WRITE_OK).is_ok();
            if takes_writes { notes.push(file) } else { frozen = Some(file) }
        }
        Self::among(notes, frozen.as_deref(), &folder.meta(), generation.as_deref()).await
    }

    async fn among(notes: Vec<PathBuf>, frozen: Option<&Path>, meta: &Path, generation: Option<&str>) -> Result<Self> {
        let mut last = Self { meta: meta.into(), notes, ..Self::default() };
        let look = || match lineage::read(meta)?.filter(|record| !record.is_rolled_back(generation)) {
            Some(record) => {
                let mut notes = read_notes(&last.notes)?;
                notes.extend(frozen.map(|file| read_frozen_note(file, record.lineage)).transpose()?.flatten());
                Ok(Some((record.is_in_place(meta)?, record, notes)))
            }
            None => Ok(None),
        };
        match lineage::patiently(look).await {
            Ok(None) => {}
            Ok(Some((_, record, notes))) if notes.iter().any(|note| note.outdates(record.lineage, record.turn)) => {
                last.disown("is not")?
            }
            Ok(Some((is_in_place, record, notes))) => {
                let touched = record.touched_anchor(meta);
                let was_running = touched.is_some() && notes.iter().any(|note| note.touched == touched);
                // Release 0.4, which counts no turns, may have been running on a backup.
                last.is_in_place = record.turn > 0 && (was_running || is_in_place);
                last.uncounted = notes.iter().filter_map(|note| note.uncounted).max();
                last.found = Some(record);
            }
            Err(error) => {
                tracing::warn!("{error}; check this disk");
                last.disown("may not be")?
            }
        }
        Ok(last)
    }

    fn disown(&mut self, verdict: &str) -> Result<()> {
        self.is_in_place = false;
        tracing::warn!("{} {verdict} the one with which this node last ran", self.meta.display());
        lineage::end(&self.meta).with_context(|| format!("cannot write to {}", self.meta.display()))
    }

    /// Makes `meta/` count as a copy if a note outdates its rows.
    pub fn check(&mut self, rows: &RocksStore) -> Result<()> {
        let (store, commits) = rows.progress_at_opening();
        let lacks_commits = self.uncounted.is_some_and(|last| store == last.0 && commits < last.1);
        if lacks_commits { self.disown("is not") } else { Ok(()) }
    }

    /// Whether the rows are known to be no backup, since nobody has touched them.
    pub fn vouches_for(&self, rows: &RocksStore) -> bool {
        self.is_in_place && !rows.has_broken_claim()
    }

    /// Call it before the node answers anybody, with what the [start](lineage::Start) has made of the folder.
    pub fn note_start(self, lineage: u64, record: Option<LineageRecord>, rows: &RocksStore) -> Arc<Run> {
        let turn = record.as_ref().map_or(0, |record| record.turn);
        let uncounted = (record.is_some() && record == self.found).then(|| rows.progress_at_opening());
        let run = Run { meta: self.meta, notes: self.notes, record, uncounted };
        run.write(lineage, turn, uncounted);
        Arc::new(run)
    }
}

/// Keeps the notes of this run.
pub struct Run {
    meta: PathBuf,
    /// The one beside `meta/`, and then that in the cache folder, if there is one.
    notes: Vec<PathBuf>,
    /// As the start has left it.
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
                if now == noted {
                    return noted;
                }
                // Another record may have been put there.
                let Ok(record) = lineage::read(&run.meta) else { return noted };
                if let Some(record) = record.filter(|record| run.record.as_ref() == Some(record)) {
                    run.write(record.lineage, record.turn, run.uncounted);
                }
                now
            };
            noted = tokio::task::spawn_blocking(look).await.unwrap_or(noted);
        }
    }

    /// Call it as a stop begins. It touches nothing on the node's disk, which may hang, and so keep the stop from ending.
    pub fn note_progress(&self, rows: Progress) {
        let (Some(record), Some(file)) = (&self.record, self.notes.get(1)) else { return };
        // Without it, a touched anchor makes the folder count as a copy.
        let touched = read_checked::<Note>(file).ok().flatten().and_then(|note| note.touched);
        let note = Note { lineage: record.lineage, turn: record.turn, touched, uncounted: Some(rows) };
        let _ = write_checked(file, &note);
    }

    /// Counts the stop in `meta/` and in the notes. Call it only once the node answers nobody.
    pub fn stop(&self, rows: Progress) {
        let Some(start) = &self.record else { return };
        match lineage::at_stop(&self.meta, start) {
            Some(record) => self.write(record.lineage, record.turn, None),
            None => self.write(start.lineage, start.turn, Some(rows)),
        }
    }

    fn write(&self, lineage: u64, turn: u64, uncounted: Option<Progress>) {
        for file in &self.notes {
            if let Err(error) = write_checked(file, &Note { lineage, turn, touched: self.touched(), uncounted }) {
                tracing::warn!("cannot note this run in {}: {error:#}", file.display());
                // The earlier note still outdates earlier snapshots, but must not make this folder a copy at each start.
                let outdates = |note: Option<Note>| note.is_some_and(|note| note.outdates(lineage, turn));
                if read_checked(file).map_or_else(|error| is_damage(&error), outdates) {
                    let _ = fs::remove_file(file);
                }
            }
        }
    }
}

fn cache_folder() -> Option<PathBuf> {
    let named = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(named.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("cobble"))
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Node {
        folder: tempfile::TempDir,
        rows: RocksStore,
    }

    impl Node {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            Self { rows: RocksStore::open(&folder.path().join("rows")).unwrap(), folder }
        }

        fn file(&self, name: &str) -> PathBuf {
            self.folder.path().join(name)
        }

        /// Also returns whether the folder has kept its lineage.
        async fn start(&self) -> (Arc<Run>, bool) {
            let (meta, notes) = (self.folder.path(), vec![self.file("near"), self.file("far")]);
            let mut last = LastRun::among(notes, Some(&self.file("frozen")), meta, None).await.unwrap();
            last.check(&self.rows).unwrap();
            let is_kept = lineage::recorded(meta).unwrap().is_some();
            let start = lineage::at_start(meta, None, true, async { Ok(()) }).await.unwrap();
            (last.note_start(start.lineage, start.record, &self.rows), is_kept)
        }

        /// A folder under the name of its draft fails a file's writes.
        async fn run_without_writing(&self, name: &str, later_commits: u64) {
            let (run, (store, commits)) = (self.start().await.0, self.rows.progress_at_opening());
            let obstacle = self.file(name).with_extension("new");
            fs::create_dir(&obstacle).unwrap();
            run.stop((store, commits + later_commits));
            fs::remove_dir(obstacle).unwrap();
        }
    }

    #[tokio::test]
    async fn a_stop_that_its_folder_could_not_count_outdates_the_rows_from_before_it() {
        for later_commits in [0, 1] {
            let node = Node::new();
            node.run_without_writing("lineage", later_commits).await;
            assert_eq!(node.start().await.1, later_commits == 0);
        }
    }

    #[tokio::test]
    async fn a_failed_write_of_one_file_and_damage_to_another_keep_the_lineage() {
        for unwritten in ["lineage", "lineage-spare", "near", "far"] {
            for damaged in ["lineage", "lineage-spare", "near"] {
                let node = Node::new();
                node.run_without_writing(unwritten, 0).await;
                fs::write(node.file(damaged), "rot").unwrap();
                assert!(node.start().await.1, "{unwritten}, {damaged}");
            }
        }
    }

    #[tokio::test]
    async fn a_note_that_cannot_be_replaced_exposes_a_snapshot_once() {
        let node = Node::new();
        let record = node.start().await.0.record.clone().unwrap();
        let later = Note { lineage: record.lineage, turn: record.turn + 1, touched: None, uncounted: None };
        write_checked(&node.file("frozen"), &later).unwrap();
        assert!(!node.start().await.1);
        assert!(node.start().await.1, "it is a copy at every start");
    }

    #[tokio::test]
    async fn a_note_that_may_have_exposed_the_folder_is_not_passed_over() {
        for has_far_note in [true, false] {
            let node = Node::new();
            node.start().await;
            if !has_far_note {
                fs::remove_file(node.file("far")).unwrap();
            }
            fs::write(node.file(if has_far_note { "far" } else { "near" }), "rot").unwrap();
            assert!(!node.start().await.1);
            assert!(node.start().await.1, "it is a copy at every start");
        }
    }
}
