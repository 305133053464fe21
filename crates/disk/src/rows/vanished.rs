//! Writing a file of values again that has **vanished**: something else has deleted or renamed it, as a clean-up of
//! `*.log` does. Unless it has a [second name](super::second_names), the store's open handle is then its only copy.
//! A file that was **emptied** in place has lost its bytes, but for the values that are still in memory.
//!
//! Invariant: a commit succeeds only if its log had its name after the sync. While any other file is known to lack its
//! name, the store says that it is failing.

use std::{io, sync::Arc, sync::atomic::Ordering::Relaxed};

use super::{
    files::{Files, ValueFile, copy_to_its_name},
    second_names,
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
