//! What the open store does about files that have [vanished](super::vanished) or were emptied.
//!
//! Invariant: once a clean-up has ended, no later commit depends on what it took.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use cobble_host::{DiskError, disk::LARGE_TABLE};

use super::{
    engine::Engine, file_error, files::ValueFile, index::Index, log::Log, second_names, vanished::has_vanished,
};

impl Engine {
    /// Looks after every file. Only the thread that compacts may call this.
    pub fn undo_clean_ups(&self) -> Result<(), DiskError> {
        let (files, mut outcome) = (&self.files, self.index.keep_named());
        for file in files.current().values() {
            if file.was_emptied() {
                outcome = outcome.and(self.mend_emptied(&mut self.log.lock(), file));
            }
            if has_vanished(files, file).unwrap_or(false) {
                let fits = self.index.has_room_for_copy(file.size())
                    || second_names::leads_to(files.fs(), &*file.file, &files.path_of(file));
                outcome = outcome.and(match fits {
                    true => {
                        let mut log = self.log.lock();
                        // Without it a crash would only make this folder a copy, and without the name it loses rows.
                        let _ = self.revoke_waiver(&mut log);
                        log.keep_named(files, file.number).map_err(file_error)
                    }
                    false => Err(DiskError::Full),
                });
            }
        }
        self.index.has_vanished_files.store(outcome.is_err(), Relaxed);
        outcome
    }
}

impl<I: Index> Engine<I> {
    /// Call it before a commit, so that none goes into a store that the next start could not open or replay.
    pub fn check_before_commit(&self, log: &mut Log) -> Result<(), DiskError> {
        self.index.check_files()?;
        if log.has_gap {
            self.index.flush()?;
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
        let _ = self.revoke_waiver(log);
        let recent = self.values.recent_in(file.number);
        let written = recent.iter().try_for_each(|(place, value)| file.file.write(value, place.offset.into()));
        if log.active() == Some(file.number) {
            log.seal(&self.files);
        }
        written.and_then(|()| file.file.sync_data()).map_err(file_error)?;
        let saved: u64 = recent.iter().map(|(place, _)| u64::from(place.len)).sum();
        let is_whole = file.logged.as_ref().is_some_and(|logged| logged.load(Relaxed) == saved);
        if !is_whole {
            self.list_losses(&(Bytes::from_static(&[LARGE_TABLE])..Bytes::from_static(&[LARGE_TABLE + 1])).into())?;
        }
        self.check_before_commit(log)?;
        file.note_mended();
        if !is_whole {
            self.index.ask_for_reopening();
        }
        let outcome = if is_whole { "it is written again" } else { "what is lost is fetched from other nodes" };
        tracing::error!(
            "something has emptied {}, which holds members' data; {outcome}",
            self.files.path_of(file).display()
        );
        Ok(())
    }
}
