//! Noticing that `meta/` is older than what this node has answered.
//!
//! A snapshot of a disk keeps inodes and times, so the evidence lies outside it. A **note** of each start and stop is kept
//! beside `meta/`, and another in the user's cache folder, which a snapshot of the node's disk does not take along.
//! Between the two, the [count of commits](crate::commit_count) does the same.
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
    commit_count::{self, Count, Counter},
    files::{is_damage, read_checked, write_checked},
    folder::Folder,
    lineage::{self, FileIdentity, LineageRecord},
};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Note {
    lineage: u64,
    turn: u64,
    /// The lineage's anchor, if it was touched under the running node. No stopped node's files were put back then.
    touched: Option<FileIdentity>,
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

/// The file that holds the count on the disk of this note.
fn count_beside(note: &Path) -> PathBuf {
    note.with_extension("commits")
}

/// As with the notes, only the one that is written must be readable.
fn read_counts(notes: &[PathBuf], frozen: Option<&Path>) -> io::Result<Vec<Count>> {
    let mut found: Vec<_> = frozen.into_iter().chain(notes.iter().map(PathBuf::as_path)).map(count_beside).collect();
    let written = found.pop().map(|file| commit_count::read(&file)).transpose()?;
    Ok(found.iter().flat_map(|file| commit_count::read(file)).chain(written).flatten().collect())
}

/// What a start finds of the run before it.
#[derive(Default)]
pub struct LastRun {
    meta: PathBuf,
    notes: Vec<PathBuf>,
    /// Whether no tool and no rollback has touched the lineage's anchor.
    is_in_place: bool,
    count_in_memory: Option<PathBuf>,
    /// Those of the folder's lineage.
    counts: Vec<Count>,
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
        let in_memory = commit_count::file_in_memory(node);
        Self::among(notes, frozen.as_deref(), in_memory, &folder.meta(), generation.as_deref()).await
    }

    async fn among(
        notes: Vec<PathBuf>,
        frozen: Option<&Path>,
        count_in_memory: Option<PathBuf>,
        meta: &Path,
        generation: Option<&str>,
    ) -> Result<Self> {
        let in_memory = Vec::from_iter(count_in_memory.iter().flat_map(|file| commit_count::read(file)).flatten());
        // A release that keeps no count may have run since, so lineages are left to the cache folder's note if there is one.
        let has_other_lineage = |own| notes.len() == 1 && in_memory.iter().any(|count| count.lineage != own);
        let look = || match lineage::read(meta)?.filter(|record| !record.is_rolled_back(generation)) {
            Some(record) => {
                let (mut found, counts) = (read_notes(&notes)?, read_counts(&notes, frozen)?);
                found.extend(frozen.map(|file| read_frozen_note(file, record.lineage)).transpose()?.flatten());
                Ok(Some((record.is_in_place(meta)?, record, found, counts)))
            }
            None => Ok(None),
        };
        let is_outdated = |record: &LineageRecord, notes: &[Note]| {
            has_other_lineage(record.lineage) || notes.iter().any(|note| note.outdates(record.lineage, record.turn))
        };
        let mut last = Self { meta: meta.into(), notes: notes.clone(), count_in_memory, ..Self::default() };
        match lineage::patiently(look).await {
            Ok(None) => {}
            Ok(Some((_, record, notes, _))) if is_outdated(&record, &notes) => last.disown("is not")?,
            Ok(Some((is_in_place, record, notes, counts))) => {
                let touched = record.touched_anchor(meta);
                let was_running = touched.is_some() && notes.iter().any(|note| note.touched == touched);
                // Release 0.4, which counts no turns, may have been running on a backup.
                last.is_in_place = record.turn > 0 && (was_running || is_in_place);
                last.counts = counts.into_iter().chain(in_memory).filter(|it| it.lineage == record.lineage).collect();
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

    /// Makes `meta/` count as a copy if its rows lack commits that were counted. Call it before they take another.
    pub fn check(&mut self, rows: &RocksStore) -> Result<()> {
        if self.counts.iter().any(|count| rows.lacks(count.progress)) { self.disown("is not") } else { Ok(()) }
    }

    /// Whether the rows are known to be no backup, since nobody has touched them.
    pub fn vouches_for(&self, rows: &RocksStore) -> bool {
        self.is_in_place && !rows.has_broken_claim()
    }

    /// Call it before the node answers anybody, with what the [start](lineage::Start) has made of the folder.
    pub fn note_start(self, lineage: u64, record: Option<LineageRecord>, rows: &RocksStore) -> Result<Arc<Run>> {
        let turn = record.as_ref().map_or(0, |record| record.turn);
        let on_disk = count_beside(self.notes.last().context("no place for a note")?);
        let counter = Counter::start(lineage, self.count_in_memory.clone(), on_disk)?;
        rows.set_witness(counter.clone());
        let run = Run { meta: self.meta, notes: self.notes, record, counter, count_in_memory: self.count_in_memory };
        run.write(lineage, turn);
        Ok(Arc::new(run))
    }
}

/// Keeps the notes of this run.
pub struct Run {
    meta: PathBuf,
    /// The one beside `meta/`, and then that in the cache folder, if there is one.
    notes: Vec<PathBuf>,
    /// As the start has left it.
    record: Option<LineageRecord>,
    counter: Arc<Counter>,
    count_in_memory: Option<PathBuf>,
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
                    run.write(record.lineage, record.turn);
                }
                now
            };
            noted = tokio::task::spawn_blocking(look).await.unwrap_or(noted);
        }
    }

    /// Counts the stop in `meta/` and in the notes. Call it only once the node answers nobody.
    pub fn stop(&self) {
        // This comes first, since the node's disk may hang. The cache folder then holds all that memory does.
        if self.counter.save() && self.notes.len() > 1 {
            self.count_in_memory.iter().for_each(|file| _ = fs::remove_file(file));
        }
        let Some(start) = &self.record else { return };
        let record = lineage::at_stop(&self.meta, start);
        self.write(start.lineage, record.as_ref().unwrap_or(start).turn);
    }

    fn write(&self, lineage: u64, turn: u64) {
        // The first is in the node's own folder. A failure shows below.
        self.notes.iter().skip(1).for_each(|file| _ = commit_count::make_folder_of(file));
        for file in &self.notes {
            if let Err(error) = write_checked(file, &Note { lineage, turn, touched: self.touched() }) {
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
    use std::process::Command;

    use cobble_disk::{Outlasts, Progress, Witness};
    use cobble_host::{Batch, Store};

    use super::*;

    struct Node {
        folder: tempfile::TempDir,
        has_cache: bool,
    }

    /// A run, and whether the folder has kept its lineage at its start.
    struct Started(Arc<Run>, bool, RocksStore);

    impl Started {
        async fn commit(&self) {
            let rows = vec![("a".into(), Some("row".into()))];
            self.2.commit(Batch { erase: Vec::new(), rows }).await.unwrap();
        }
    }

    impl Node {
        fn new() -> Self {
            Self { folder: tempfile::tempdir().unwrap(), has_cache: true }
        }

        fn file(&self, name: &str) -> PathBuf {
            self.folder.path().join(name)
        }

        async fn start(&self) -> Started {
            let (meta, mut notes) = (self.folder.path(), vec![self.file("near")]);
            notes.extend(self.has_cache.then(|| self.file("far")));
            let (frozen, in_memory) = (self.file("frozen"), Some(self.file("memory")));
            let mut last = LastRun::among(notes, Some(&frozen), in_memory, meta, None).await.unwrap();
            let rows = RocksStore::open(&self.file("rows")).unwrap();
            last.check(&rows).unwrap();
            let is_kept = lineage::recorded(meta).unwrap().is_some();
            let start = lineage::at_start(meta, None, true, async { Ok(()) }).await.unwrap();
            Started(last.note_start(start.lineage, start.record, &rows).unwrap(), is_kept, rows)
        }

        /// A folder under the name of its draft fails a file's writes.
        fn stop_without_writing(&self, name: &str, started: Started) {
            let obstacle = self.file(name).with_extension("new");
            fs::create_dir(&obstacle).unwrap();
            started.0.stop();
            fs::remove_dir(obstacle).unwrap();
        }

        /// Runs with one commit, and then with another if asked, which the rows lose at the run's `end`.
        async fn run_and_go_back(&self, commits_later: bool, end: impl FnOnce(Started)) {
            let started = self.start().await;
            started.commit().await;
            let Started(run, _, rows) = started;
            drop(rows);
            let copied = Command::new("cp").arg("-a").arg(self.file("rows")).arg(self.file("snapshot")).status();
            assert!(copied.unwrap().success());
            let rows = RocksStore::open(&self.file("rows")).unwrap();
            rows.set_witness(run.counter.clone());
            let started = Started(run, true, rows);
            if commits_later {
                started.commit().await;
            }
            end(started);
            fs::remove_dir_all(self.file("rows")).and(fs::rename(self.file("snapshot"), self.file("rows"))).unwrap();
        }
    }

    #[tokio::test]
    async fn a_stop_that_its_folder_could_not_count_outdates_the_rows_from_before_it() {
        for commits_later in [false, true] {
            let node = Node::new();
            node.run_and_go_back(commits_later, |run| node.stop_without_writing("lineage", run)).await;
            assert_eq!(node.start().await.1, !commits_later);
        }
    }

    #[tokio::test]
    async fn so_does_a_crash_with_or_without_a_cache_folder() {
        for (commits_later, has_cache) in [(false, false), (false, true), (true, false), (true, true)] {
            let node = Node { has_cache, ..Node::new() };
            node.run_and_go_back(commits_later, drop).await;
            assert_eq!(node.start().await.1, !commits_later);
            assert!(node.start().await.1, "it is a copy at every start");
        }
    }

    /// A power cut on ZFS ends the lineage too, and leaves the anchor in place.
    #[tokio::test]
    async fn nothing_vouches_for_a_folder_that_a_count_exposes() {
        for lacks_a_commit in [false, true] {
            let node = Node::new();
            let Started(run, _, rows) = node.start().await;
            if lacks_a_commit {
                run.counter.note(Progress { store: 7, commits: 1 }, Outlasts::PowerCut);
            }
            let mut last = LastRun::among(run.notes.clone(), None, None, &run.meta, None).await.unwrap();
            last.check(&rows).unwrap();
            assert_eq!(last.vouches_for(&rows), !lacks_a_commit);
        }
    }

    #[tokio::test]
    async fn a_count_from_another_lineage_exposes_a_folder_only_where_no_note_can() {
        for has_cache in [false, true] {
            let node = Node { has_cache, ..Node::new() };
            node.start().await;
            let other = Counter::start(7, Some(node.file("memory")), node.file("far.commits")).unwrap();
            other.note(Progress { store: 7, commits: 7 }, Outlasts::PowerCut);
            assert_eq!(node.start().await.1, has_cache);
        }
    }

    #[tokio::test]
    async fn a_failed_write_of_one_file_and_damage_to_another_keep_the_lineage() {
        for unwritten in ["lineage", "lineage-spare", "near", "far"] {
            for damaged in ["lineage", "lineage-spare", "near"] {
                let node = Node::new();
                node.stop_without_writing(unwritten, node.start().await);
                fs::write(node.file(damaged), "rot").unwrap();
                assert!(node.start().await.1, "{unwritten}, {damaged}");
            }
        }
    }

    #[tokio::test]
    async fn a_note_that_cannot_be_replaced_exposes_a_snapshot_once() {
        let node = Node::new();
        let record = node.start().await.0.record.clone().unwrap();
        let later = Note { lineage: record.lineage, turn: record.turn + 1, touched: None };
        write_checked(&node.file("frozen"), &later).unwrap();
        assert!(!node.start().await.1);
        assert!(node.start().await.1, "it is a copy at every start");
    }

    #[tokio::test]
    async fn a_note_that_may_have_exposed_the_folder_is_not_passed_over() {
        for damaged in ["far", "near", "far.commits"] {
            let node = Node::new();
            node.start().await;
            if damaged == "near" {
                fs::remove_file(node.file("far")).unwrap();
            }
            fs::write(node.file(damaged), "rot").unwrap();
            assert!(!node.start().await.1);
            assert!(node.start().await.1, "it is a copy at every start");
        }
    }
}
