//! Writing a file of values again that has **vanished**: something else has deleted or renamed it, as a clean-up of
//! `*.log` does. Unless it has a [second name](super::second_names), the store's open handle is then its only copy.
//! A file that was **emptied** in place has lost its bytes, but for the values that are still in memory.
//!
//! Invariant: a commit succeeds only if its log had its name after the sync. While any other file is known to lack its
//! name, the store says that it is failing.

use std::{io, path::Path, sync::Arc, sync::atomic::Ordering::Relaxed};

use super::{
    files::{Files, ValueFile, make_folder, open},
    frame::is_filler,
    second_names,
};
use crate::{
    scheduler::CHUNK,
    vfs::{File, Fs, OpenFile},
};

pub fn has_vanished(files: &Files, file: &ValueFile) -> io::Result<bool> {
    Ok(!files.fs().is_in_place(&*file.file, &files.path_of(file))?)
}

/// Gives the file its name again, or else a copy, which takes its place among `files`. Nothing may write to it meanwhile.
pub fn write_again(files: &Files, old: &Arc<ValueFile>) -> io::Result<Arc<ValueFile>> {
    files.home.check()?;
    let (fs, path) = (files.fs(), files.path_of(old));
    if second_names::leads_to(fs, &*old.file, &path) && second_names::restore(fs, &path).is_ok() {
        second_names::report(&path);
        return fs.sync_folder(&files.folder).map(|()| old.clone());
    }
    let file = copy_to_its_name(fs, &*old.file, &path)?;
    let logged = old.logged.as_ref().map(|bytes| bytes.load(Relaxed).into());
    Ok(files.insert(ValueFile::new(old.number, old.kind, file, logged)))
}

/// Copies an open file that has lost its name to that name, and returns the copy.
pub fn copy_to_its_name(fs: Fs, old: &dyn OpenFile, path: &Path) -> io::Result<File> {
    let (folder, draft) = (path.parent().unwrap_or(path), path.with_file_name("vanished.new"));
    let copy = || {
        make_folder(fs, folder)?;
        let (file, size, mut buffer) = (open(fs, &draft)?, old.stat()?.len, vec![0; CHUNK]);
        file.set_len(0)?;
        file.set_len(size)?;
        let mut was_filler = false;
        for offset in (0..size).step_by(CHUNK) {
            let chunk = &mut buffer[..CHUNK.min((size - offset) as usize)];
            old.read_exact(chunk, offset)?;
            // A log's unused end needs no room, and the disk may be nearly full. A waiver may name the
            // beginning of its filler.
            let follows_filler = std::mem::replace(&mut was_filler, is_filler(chunk));
            if chunk.iter().any(|&byte| byte != 0) && !(follows_filler && was_filler) {
                file.write(chunk, offset)?;
            }
        }
        file.sync_data()?;
        fs.rename(&draft, path)?;
        fs.sync_folder(folder).map(|()| file)
    };
    let file = copy().inspect_err(|_| _ = fs.remove(&draft))?;
    tracing::error!(
        "something has deleted or renamed {}, which holds members' data; it is written again",
        path.display()
    );
    Ok(file)
}
