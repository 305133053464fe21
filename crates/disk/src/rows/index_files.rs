//! Writing files of the index again that have [vanished](super::vanished). RocksDB would go on with its open handles, and
//! the next start could find no commit, however sound the logs. So the store keeps handles of the tables.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use rust_rocksdb::DB;

use super::{page_cache::drop_from_page_cache, vanished::copy_to_its_name};
use crate::vfs::{File, Mode, REAL, unless_missing};

/// It names the manifest.
const CURRENT: &str = "CURRENT";

#[derive(Default)]
pub struct IndexFiles {
    tables: BTreeMap<PathBuf, File>,
    /// The number of the newest manifest that has been in use.
    manifest: u64,
    /// When the folder had last changed, at the last look that left nothing missing.
    whole_at: Option<SystemTime>,
}

/// What no copy can mend.
pub enum Flaw {
    /// A new table went before it was opened here. RocksDB may still have it open.
    NeverHeld,
    Emptied,
    /// The manifest in use has gone, or nothing names it.
    NoManifest,
}

fn changed_at(folder: &Path) -> Option<SystemTime> {
    fs::metadata(folder).and_then(|found| found.modified()).ok()
}

/// With their sizes.
fn live_tables(db: &DB) -> io::Result<BTreeMap<PathBuf, u64>> {
    let live = db.live_files().map_err(io::Error::other)?.into_iter();
    Ok(live.map(|table| (db.path().join(table.name.trim_start_matches('/')), table.size as u64)).collect())
}

fn is_absent(path: &Path) -> bool {
    path.try_exists().is_ok_and(|exists| !exists)
}

impl IndexFiles {
    /// Whether a file may have lost its name since the last look. It costs one system call.
    pub fn may_have_changed(&self, db: &DB) -> bool {
        self.whole_at.is_none() || self.whole_at != changed_at(db.path())
    }

    /// Writes again whatever has vanished. A file of which the disk cannot tell is left alone.
    pub fn look(&mut self, db: &DB, has_room: impl Fn(u64) -> bool) -> io::Result<Option<Flaw>> {
        let changed_at = changed_at(db.path());
        self.whole_at = None;
        let write_again = |file: &File, path: &Path| match has_room(file.stat()?.len) {
            true => copy_to_its_name(REAL, &**file, path),
            false => Err(io::ErrorKind::StorageFull.into()),
        };
        let flaw = self.keep_tables(db, write_again)?;
        let flaw = flaw.or_else(|| self.lacks_manifest(db.path()).then_some(Flaw::NoManifest));
        self.whole_at = changed_at.filter(|_| flaw.is_none());
        Ok(flaw)
    }

    fn keep_tables(
        &mut self,
        db: &DB,
        write_again: impl Fn(&File, &Path) -> io::Result<File>,
    ) -> io::Result<Option<Flaw>> {
        let (live, mut flaw) = (live_tables(db)?, None);
        // A long scan keeps a table open after its deletion, and its pages would crowd out those of its successors.
        let replaced = self.tables.extract_if(.., |path, _| !live.contains_key(path));
        replaced.for_each(|(_, file)| drop_from_page_cache(&*file));
        for (path, size) in live {
            if !self.tables.contains_key(&path) {
                self.tables.extend(REAL.open(&path, Mode::Read).map(|file| (path.clone(), file)));
            }
            // RocksDB deletes a table only once that is no longer live, so this is asked last.
            let is_still_live = || live_tables(db).map(|now| now.contains_key(&path));
            match self.tables.get(&path) {
                None if is_absent(&path) && is_still_live()? => flaw = flaw.or(Some(Flaw::NeverHeld)),
                Some(file) if file.stat().is_ok_and(|found| found.len < size) => flaw = Some(Flaw::Emptied),
                Some(file) if !REAL.is_in_place(&**file, &path).unwrap_or(true) && is_still_live()? => {
                    let copy = write_again(file, &path)?;
                    self.tables.insert(path, copy);
                }
                _ => {}
            }
        }
        Ok(flaw)
    }

    fn lacks_manifest(&mut self, folder: &Path) -> bool {
        let read = || unless_missing(fs::read(folder.join(CURRENT))).map(Option::unwrap_or_default);
        let Ok(current) = read() else { return false };
        let name = str::from_utf8(&current).unwrap_or_default().trim_end();
        let number = name.strip_prefix("MANIFEST-").and_then(|number| number.parse().ok());
        let Some(number) = number.filter(|&number| number >= self.manifest) else { return true };
        self.manifest = number;
        // RocksDB deletes a manifest only once it has named the next, so this is asked last.
        is_absent(&folder.join(name)) && read().is_ok_and(|now| now == current)
    }
}
