//! Writing a file of values again that has **vanished**: something else has deleted or renamed it, as a clean-up of
//! `*.log` does. The store's open handle is then its only copy, and a restart would lose it.
//!
//! Invariant: a commit succeeds only if its log had its name after the sync. While any other file is known to lack its
//! name, the store says that it is failing.

use std::{fs, io, os::unix::fs::FileExt, sync::Arc, sync::atomic::Ordering::Relaxed};

use cobble_host::DiskError;

use super::{
    engine::Engine,
    file_error,
    files::{self, Files, ValueFile, sync_data, sync_folder},
};
use crate::{in_place::is_in_place, scheduler::CHUNK};

/// The copy, until it is whole.
const DRAFT: &str = "vanished.new";

pub fn has_vanished(files: &Files, file: &ValueFile) -> io::Result<bool> {
    Ok(!is_in_place(&file.file, &files.path_of(file))?)
}

/// Copies the file to its name, and puts the copy in its place among `files`. Nothing may write to it meanwhile.
pub fn write_again(files: &Files, old: &ValueFile) -> io::Result<Arc<ValueFile>> {
    files.home.check()?;
    let (draft, path, size) = (files.folder.join(DRAFT), files.path_of(old), old.file.metadata()?.len());
    let copy = || {
        files::make_folder(&files.folder)?;
        let file = files::open(&draft)?;
        file.set_len(0)?;
        file.set_len(size)?;
        for offset in (0..size).step_by(CHUNK) {
            let chunk = old.read(offset, CHUNK.min((size - offset) as usize))?;
            // A log's unused end needs no room, and the disk may be nearly full.
            if chunk.iter().any(|&byte| byte != 0) {
                file.write_all_at(&chunk, offset)?;
            }
        }
        sync_data(&file)?;
        fs::rename(&draft, &path)?;
        sync_folder(&files.folder).map(|()| file)
    };
    let file = copy().inspect_err(|_| _ = fs::remove_file(&draft))?;
    tracing::error!(
        "something has deleted or renamed {}, which holds members' data; it is written again",
        path.display()
    );
    let logged = old.logged.as_ref().map(|bytes| bytes.load(Relaxed).into());
    Ok(files.insert(ValueFile { number: old.number, kind: old.kind, file, logged }))
}

/// Writes every vanished file again. Only the thread that compacts may call this.
pub fn tend(engine: &Engine) -> Result<(), DiskError> {
    let (files, mut outcome) = (&engine.files, Ok(()));
    for file in files.current().values().filter(|file| has_vanished(files, file).unwrap_or(false)) {
        engine.has_vanished_files.store(true, Relaxed);
        engine.room.measure();
        // A copy that cannot fit would only take the last room from commits.
        let written = match engine.room.available() > file.size() {
            true => engine.log.lock().keep_named(files, file.number).map_err(file_error),
            false => Err(DiskError::Full),
        };
        outcome = outcome.and(written);
    }
    engine.has_vanished_files.store(outcome.is_err(), Relaxed);
    outcome
}
