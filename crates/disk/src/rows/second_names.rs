//! Each log has a **second name**, a hard link that does not end in `.log`. So a clean-up of log files frees none of its
//! bytes, even while the node is down or the disk is too full for a copy.
//!
//! It is only a precaution: the store works without it, as on a file system that has no hard links.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
};

use crate::vfs::{Fs, OpenFile, unless_missing};

const EXTENSION: &str = "kept";

fn of(log: &Path) -> PathBuf {
    log.with_extension(EXTENSION)
}

/// Whether the log's second name is that of the open file.
pub fn leads_to(fs: Fs, opened: &dyn OpenFile, log: &Path) -> bool {
    fs.is_in_place(opened, &of(log)).unwrap_or(false)
}

/// A tool that has copied the folder may have made two files of the two names. The first name then counts.
pub fn give(fs: Fs, opened: &dyn OpenFile, log: &Path) {
    if !leads_to(fs, opened, log) {
        remove(fs, log);
        let _ = fs.link(log, &of(log));
    }
}

pub fn remove(fs: Fs, log: &Path) {
    let _ = fs.remove(&of(log));
}

/// Gives the log its first name again.
pub fn restore(fs: Fs, log: &Path) -> io::Result<()> {
    // `logrotate` leaves an empty file there.
    let _ = fs.remove(log);
    fs.link(&of(log), log)
}

pub fn report(log: &Path) {
    tracing::error!("something has deleted or renamed {}, which holds members' data; it is put back", log.display());
}

/// Restores every log in a folder whose store is not open. One that the store itself had deleted holds no live value, and
/// is deleted again. `extensions` are those of a log and of a sorted file.
///
/// It reports the logs from `first_replayed` on, and returns the earlier ones by their numbers. Those may hold nothing,
/// since release 0.4 leaves the second name of a log that it has emptied and deleted.
pub fn restore_all(
    fs: Fs,
    folder: &Path,
    extensions: [&str; 2],
    first_replayed: u32,
) -> io::Result<BTreeMap<u32, PathBuf>> {
    let mut earlier = BTreeMap::new();
    // A log that one start overlooked would bring its failed commits to the next.
    let len = |path: &Path| unless_missing(fs.patiently(|| fs.stat(path)).map(|found| found.len));
    for second in fs.list(folder)? {
        let [log, sorted] = extensions.map(|extension| second.with_extension(extension));
        if second == of(&log) && matches!(len(&log), Ok(None | Some(0))) {
            if matches!(len(&second), Ok(Some(0))) || matches!(len(&sorted), Ok(Some(_))) {
                remove(fs, &log);
                continue;
            }
            restore(fs, &log)?;
            match log.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) {
                Some(number) if number < first_replayed => drop(earlier.insert(number, log)),
                _ => report(&log),
            }
        }
    }
    Ok(earlier)
}
