//! Each log has a **second name**, a hard link that does not end in `.log`. So a clean-up of log files frees none of its
//! bytes, even while the node is down or the disk is too full for a copy.
//!
//! It is only a precaution: the store works without it, as on a file system that has no hard links.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use crate::in_place::is_in_place;

const EXTENSION: &str = "kept";

fn of(log: &Path) -> PathBuf {
    log.with_extension(EXTENSION)
}

/// Whether the log's second name is that of the open file.
pub fn leads_to(opened: &File, log: &Path) -> bool {
    is_in_place(opened, &of(log)).unwrap_or(false)
}

/// A tool that has copied the folder may have made two files of the two names. The first name then counts.
pub fn give(opened: &File, log: &Path) {
    if !leads_to(opened, log) {
        remove(log);
        let _ = fs::hard_link(log, of(log));
    }
}

pub fn remove(log: &Path) {
    let _ = fs::remove_file(of(log));
}

/// Gives the log its first name again.
pub fn restore(log: &Path) -> io::Result<()> {
    // `logrotate` leaves an empty file there.
    let _ = fs::remove_file(log);
    fs::hard_link(of(log), log)
}

pub fn report(log: &Path) {
    tracing::error!("something has deleted or renamed {}, which holds members' data; it is put back", log.display());
}

/// Restores every log in a folder whose store is not open. One that the store itself had deleted holds no live value, and
/// is deleted again. `extensions` are those of a log and of a sorted file.
///
/// It reports the logs from `first_replayed` on, and returns the earlier ones by their numbers. Those may hold nothing,
/// since release 0.4 leaves the second name of a log that it has emptied and deleted.
pub fn restore_all(folder: &Path, extensions: [&str; 2], first_replayed: u32) -> io::Result<BTreeMap<u32, PathBuf>> {
    let mut earlier = BTreeMap::new();
    let is_empty = |path: &Path| fs::metadata(path).is_ok_and(|found| found.len() == 0);
    for second in fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()? {
        let [log, sorted] = extensions.map(|extension| second.with_extension(extension));
        if second == of(&log) && (is_empty(&log) || log.try_exists().is_ok_and(|exists| !exists)) {
            if is_empty(&second) || sorted.exists() {
                remove(&log);
                continue;
            }
            restore(&log)?;
            match log.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) {
                Some(number) if number < first_replayed => drop(earlier.insert(number, log)),
                _ => report(&log),
            }
        }
    }
    Ok(earlier)
}
