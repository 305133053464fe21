//! What the open store does about files that have [vanished](super::vanished) or were emptied.
//!
//! Invariant: once a clean-up has ended, no later commit depends on what it took.

use std::{os::unix::fs::FileExt, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use cobble_host::{DiskError, disk::LARGE_TABLE};
use rust_rocksdb::{BottommostLevelCompaction, CompactOptions};

use super::{
    engine::Engine, file_error, files::ValueFile, index::room_to_rewrite, index_files::Flaw, log::Log, second_names,
    vanished::has_vanished,
};

impl Engine {
    /// Looks after every file. Only the thread that compacts may call this.
    pub fn undo_clean_ups(&self) -> Result<(), DiskError> {
        let (files, mut outcome) = (&self.files, self.keep_index_named());
        for file in files.current().values() {
            if file.was_emptied() {
                outcome = outcome.and(self.mend_emptied(&mut self.log.lock(), file));
            }
            if has_vanished(files, file).unwrap_or(false) {
                let fits =
                    self.has_room_for_copy(file.size()) || second_names::leads_to(&file.file, &files.path_of(file));
                outcome = outcome.and(match fits {
                    true => self.log.lock().keep_named(files, file.number).map_err(file_error),
                    false => Err(DiskError::Full),
                });
            }
        }
        self.has_vanished_files.store(outcome.is_err(), Relaxed);
        outcome
    }

    /// Notes that a file has vanished. A copy that cannot fit would only take the last room from commits.
    fn has_room_for_copy(&self, size: u64) -> bool {
        self.has_vanished_files.store(true, Relaxed);
        self.room.measure();
        self.room.available() > size
    }

    pub fn keep_index_named(&self) -> Result<(), DiskError> {
        let mut files = self.index_files.lock();
        // In a displaced store the paths lead into another folder.
        let may_write = |size| self.files.home.check().is_ok() && self.has_room_for_copy(size);
        let mut flaw = files.look(&self.db, may_write).map_err(file_error)?;
        if matches!(flaw, Some(Flaw::NeverHeld)) && !self.is_rotten() {
            if !may_write(room_to_rewrite(self.index_size())) {
                return Err(DiskError::Full);
            }
            let mut options = CompactOptions::default();
            options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
            self.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
            flaw = files.look(&self.db, may_write).map_err(file_error)?;
        }
        if flaw.is_some() {
            self.note_damage("something has emptied or deleted one of its tables");
        }
        self.needs_reopening.fetch_or(files.has_copied_manifest, Relaxed);
        Ok(())
    }

    /// Call it before a commit, so that none goes into a store that the next start could not open or replay.
    pub fn check_before_commit(&self, log: &mut Log) -> Result<(), DiskError> {
        if self.index_files.lock().may_have_changed(&self.db) {
            self.keep_index_named()?;
        }
        if log.has_gap {
            self.flush_index()?;
            log.has_gap = false;
        }
        Ok(())
    }

    /// Call it once the index holds a commit. A failure is left to the next one, since this one can no longer fail.
    pub fn check_after_commit(&self, log: &mut Log) {
        let files = self.files.current();
        // The commit's own write may have made an emptied log as long as it was.
        if let Some(file) = log.active().and_then(|number| files.get(&number)).filter(|file| file.begins_blank()) {
            file.note_emptied();
            let _ = self.mend_emptied(log, file);
        }
    }

    /// Writes back what is still in memory, and saves the index, so that no start replays the file. If that is not all, the
    /// store lists its values as lost and asks to be opened again. The replica then fetches what it cannot read.
    fn mend_emptied(&self, log: &mut Log, file: &ValueFile) -> Result<(), DiskError> {
        if !file.was_emptied() {
            return Ok(());
        }
        log.has_gap = true;
        let recent = self.values.recent_in(file.number);
        let written = recent.iter().try_for_each(|(place, value)| file.file.write_all_at(value, place.offset.into()));
        if log.active() == Some(file.number) {
            log.seal(&self.files);
        }
        written.and_then(|()| file.sync()).map_err(file_error)?;
        let saved: u64 = recent.iter().map(|(place, _)| u64::from(place.len)).sum();
        let is_whole = file.logged.as_ref().is_some_and(|logged| logged.load(Relaxed) == saved);
        if !is_whole {
            self.list_losses(&(Bytes::from_static(&[LARGE_TABLE])..Bytes::from_static(&[LARGE_TABLE + 1])).into())?;
        }
        self.check_before_commit(log)?;
        file.note_mended();
        self.needs_reopening.fetch_or(!is_whole, Relaxed);
        let outcome = if is_whole { "it is written again" } else { "what is lost is fetched from other nodes" };
        tracing::error!(
            "something has emptied {}, which holds members' data; {outcome}",
            self.files.path_of(file).display()
        );
        Ok(())
    }
}
