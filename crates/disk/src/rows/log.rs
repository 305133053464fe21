//! Appending commits to the log.
//!
//! A sync of a file that grows has to commit the file system's journal too. So each log is filled with zeros before it
//! is used, and a commit is then two operations: one write and one flush. Where no such spare is ready, the log grows.
//! From format 10 on the zeros are [filler](super::frame).
//!
//! Invariant: no page of a log is written twice. After a start or a failed write, commits go to a new file.

use std::{
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::SyncSender,
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_host::Batch;
use cobble_model::mutation::{reached, rule};

use super::{
    files::{Files, Kind, LARGEST_FILE, ValueFile},
    frame::{self, FILLER},
    marks::{Marks, Waiver},
    page_cache::{drop_from_page_cache, write_behind},
    record::{Checkpoint, Record},
    tasks::{Job, Task},
    vanished,
};
use crate::{
    scheduler::{CHUNK, Scheduler},
    vfs::{FileSystem, Mode},
};

struct Active {
    file: Arc<ValueFile>,
    /// Of every large row that was written to it.
    keys: Vec<Bytes>,
    end: u64,
    /// How far it was filled with zeros.
    prepared: u64,
    frames: Frames,
}

/// Whether a log can take frames.
#[derive(Clone, Copy)]
enum Frames {
    Unasked,
    No,
    /// No power cut takes its time of change back to before this.
    Since(i64),
}

/// How a commit is written. By default it has no frame, and it and the next one each get a receipt.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    pub is_framed: bool,
    /// If it is not zero, the record goes into the active log and is padded to this length, on which the waiver relies.
    pub len: usize,
    pub waiver: Option<Waiver>,
}

pub struct Log {
    active: Option<Active>,
    last: Checkpoint,
    /// The last commit, for the next record to repeat.
    repeated: Bytes,
    /// When that was made, unless it was empty.
    unrepeated_since: Option<Instant>,
    upkeep: SyncSender<Task>,
    /// A log was emptied, so a start could not replay later commits until the index is flushed.
    pub has_gap: bool,
    /// Whether a commit has failed after its record was written whole, and none has succeeded since.
    pub ends_in_a_failure: bool,
    /// That of the last commit, until it is revoked.
    pub waiver: Option<Waiver>,
}

impl Log {
    pub fn new(last: Checkpoint, upkeep: SyncSender<Task>) -> Self {
        Self {
            active: None,
            last,
            repeated: Bytes::new(),
            unrepeated_since: None,
            upkeep,
            has_gap: false,
            ends_in_a_failure: false,
            waiver: None,
        }
    }

    /// Writes and syncs the batch. It counts as failed unless [`Log::confirm`] follows.
    pub fn append(
        &mut self,
        batch: Batch,
        terms: Terms,
        files: &Files,
        spare: &Spare,
        disk: &Scheduler,
    ) -> io::Result<Record> {
        let is_done = |active: &mut Active| {
            let is_full = active.end >= if spare.is_ready() { active.prepared } else { LARGEST_FILE };
            is_full || files.is_suspect(active.file.number)
        };
        if terms.len == 0 && self.active.as_mut().is_some_and(is_done) {
            self.seal(files);
        }
        let active = match &mut self.active {
            Some(active) => active,
            none => {
                let file = spare.take(files)?;
                none.insert(Active { end: 0, prepared: file.size(), file, keys: Vec::new(), frames: Frames::Unasked })
            }
        };
        let (log, offset) = (&active.file, active.end);
        let start = offset as usize + if terms.is_framed { frame::OVERHEAD } else { 0 };
        let mut record = Record::new(batch, (log.number, start as u32), self.last, &self.repeated)?;
        if terms.len > 0 {
            assert!(record.bytes.len() <= terms.len, "a record is longer than was allowed for");
            record.bytes.resize(terms.len, 0);
        }
        if terms.is_framed {
            reached("frames");
            record.bytes = frame::around(&record.bytes, self.last.salt, (log.number, offset as u32));
            record.is_own_receipt = !frame::resembles_filler(&record.bytes);
        }
        let written = disk.sync(record.bytes.len(), || {
            // A write that fails in the padding leaves a whole record.
            self.ends_in_a_failure |= terms.len > 0;
            log.file.write(&record.bytes, offset)?;
            self.ends_in_a_failure = true;
            if rule("record_is_synced") { log.file.sync_data() } else { Ok(()) }
        });
        if let Err(error) = written {
            self.seal(files);
            return Err(error);
        }
        active.file.logged.iter().for_each(|logged| _ = logged.fetch_add(record.size_of_values(), Relaxed));
        active.end += record.bytes.len() as u64;
        active.file.note_length(active.end);
        active.keys.extend(record.values.iter().map(|(key, ..)| key.clone()));
        self.keep_named(files, record.commit.at.0).inspect_err(|_| self.seal(files))?;
        // A mount may have come just before the log was made, which then lies in the other folder.
        files.home.check()?;
        Ok(record)
    }

    /// Writes the file of this number again if it has [vanished]. It need not be the active one.
    pub fn keep_named(&mut self, files: &Files, number: u32) -> io::Result<()> {
        if let Some(file) = files.current().get(&number)
            && vanished::has_vanished(files, file)?
        {
            let copy = vanished::write_again(files, file)?;
            if let Some(active) = self.active.as_mut().filter(|active| active.file.number == number) {
                (active.file, active.frames) = (copy, Frames::No);
            }
        }
        Ok(())
    }

    /// The filler that is left in the active log, if that can take frames.
    pub fn room(&mut self, files: &Files, marks: &Marks) -> Option<Range<usize>> {
        let Active { file, end, prepared, frames, .. } = self.active.as_mut()?;
        let ask = || {
            if *end >= *prepared || !frame::is_filler(&file.read(*end, FILLER.len())?) {
                return Ok(Frames::No);
            }
            marks.make_room_to_revoke()?;
            // A start that had to give the log its second name again would change its time.
            files.fs().sync_folder(&files.folder)?;
            let time = file.file.stat()?.ctime;
            if rule("time_of_a_waived_log_is_synced") {
                file.file.sync_all()?;
            }
            io::Result::Ok(Frames::Since(time))
        };
        let known = if let Frames::Unasked = frames { ask().unwrap_or(Frames::No) } else { *frames };
        *frames = known;
        (matches!(known, Frames::Since(_)) && !files.is_suspect(file.number))
            .then_some(*end as usize..*prepared as usize)
    }

    /// The earliest time of change that a power cut could give the active log, if it is written `now`.
    pub fn earliest_time(&mut self, now: i64) -> Option<i64> {
        let Frames::Since(since) = &mut self.active.as_mut()?.frames else { return None };
        // The clock may have been set back.
        *since = now.min(*since);
        Some(*since)
    }

    pub fn salt(&self) -> u64 {
        self.last.salt
    }

    pub fn repeated_len(&self) -> usize {
        self.repeated.len()
    }

    /// The checkpoint of an index that holds the record.
    pub fn checkpoint_at(&self, record: &Record) -> Checkpoint {
        Checkpoint { last: record.commit.at, ..self.last }
    }

    pub fn confirm(&mut self, record: &Record) {
        (self.last, self.repeated) = (self.checkpoint_at(record), record.encoded.clone());
        self.ends_in_a_failure = false;
        self.unrepeated_since = (!record.commit.rows.is_empty()).then(Instant::now);
    }

    /// For how long the last commit has been the last.
    pub fn idle_for(&self) -> Option<Duration> {
        self.unrepeated_since.map(|since| since.elapsed())
    }

    /// The number of the file that is being appended to.
    pub fn active(&self) -> Option<u32> {
        self.active.as_ref().map(|active| active.file.number)
    }

    pub fn seal(&mut self, files: &Files) {
        let Some(Active { file, keys, end, .. }) = self.active.take() else { return };
        if end == 0 {
            files.delete(&file);
        } else if self.upkeep.try_send(Task::Compact(Job { files: vec![file], keys })).is_err() {
            files.ask_for_survey();
        }
    }
}

/// The next log, filled with zeros in the background.
pub struct Spare {
    fs: Arc<dyn FileSystem>,
    path: PathBuf,
    ready: AtomicBool,
    pub uses_filler: AtomicBool,
}

impl Spare {
    pub fn new(files: &Files) -> Self {
        let path = files.folder.join("spare");
        let ready = files.fs().exists(&path).unwrap_or(false).into();
        Self { fs: files.home.fs.clone(), ready, path, uses_filler: false.into() }
    }

    pub fn is_ready(&self) -> bool {
        self.ready.load(Relaxed)
    }

    pub fn size(&self) -> u64 {
        self.fs.stat(&self.path).map_or(0, |found| found.len)
    }

    fn take(&self, files: &Files) -> io::Result<Arc<ValueFile>> {
        let was_ready = self.is_ready();
        let taken = files.add(Kind::Log, was_ready.then_some(&self.path));
        self.ready.fetch_and(!was_ready, Relaxed);
        taken
    }

    /// Fills the next log with zeros. Only one thread may call this. It gives up as soon as `go_on` says no.
    pub fn prepare(&self, size: u64, disk: &Scheduler, go_on: impl Fn() -> io::Result<()>) -> io::Result<()> {
        // A new buffer would cost a page fault for each of its pages.
        static ZEROS: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; CHUNK]);
        static FILLED: LazyLock<Vec<u8>> = LazyLock::new(|| FILLER.repeat(CHUNK / FILLER.len()));
        let blank = if self.uses_filler.load(Relaxed) { &FILLED } else { &ZEROS };
        let draft = self.path.with_extension("new");
        let fill = || {
            let file = self.fs.open(&draft, Mode::Truncate)?;
            for offset in (0..size).step_by(CHUNK) {
                go_on()?;
                disk.in_background(|| write_behind(&*file, &blank[..CHUNK.min((size - offset) as usize)], offset))?;
            }
            if rule("filler_is_synced") {
                file.sync_data()?;
            }
            drop_from_page_cache(&*file);
            self.fs.rename(&draft, &self.path)
        };
        fill().inspect_err(|_| _ = self.fs.remove(&draft))?;
        self.ready.store(true, Relaxed);
        Ok(())
    }
}
