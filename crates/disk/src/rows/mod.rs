//! The row store: an index in RocksDB, and files of our own for the values of large rows.
//!
//! A commit is one record in a [log], which is synced before the index takes the commit and lets any reader see it.
//! RocksDB keeps no log of its own. For a large row the index holds only the value's place, so the index stays small
//! enough for memory, and a value is one seek. In the background, [compaction] rewrites each log in the order of its
//! keys, which is how repair reads. `journal/spinning-disks.md` has the reasons.

mod cache;
mod compaction;
mod engine;
mod files;
mod log;
pub(crate) mod options;
mod patrol;
mod record;
#[cfg(test)]
mod tests;
mod upkeep;
mod view;

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::Path,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{
    Batch, DiskError, Row, Rows, Scan, Store,
    disk::{DiskFuture, LARGE_TABLE},
};
use futures::FutureExt;
use rust_rocksdb::ErrorKind;

use self::{engine::Engine, upkeep::Upkeep, view::View};

const FORMAT_FILE: &str = "FORMAT";
const FORMAT: &str = "cobble rows 2\n";

/// The second table whose values lie outside the index: small blocks on their way into a pack.
pub(crate) const STAGED_TABLE: u8 = b'~';

fn is_large(key: &[u8]) -> bool {
    matches!(key.first(), Some(&LARGE_TABLE | &STAGED_TABLE))
}

pub struct RocksStore {
    upkeep: Upkeep,
    engine: Arc<Engine>,
    view: View,
}

impl RocksStore {
    /// Opens the store in `dir`, which is made, readable by its owner alone, if it is not there.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        check_format(dir)?;
        let (ask, tasks) = upkeep::channel();
        let engine = Arc::new(Engine::open(dir, ask.clone())?);
        let upkeep = Upkeep::start(engine.clone(), ask, tasks).map_err(file_error)?;
        Ok(Self { upkeep, view: View::live(engine.clone()), engine })
    }

    /// Whether a file of the index is damaged. It stays bad, and in time stops all commits.
    pub fn is_rotten(&self) -> bool {
        self.engine.is_rotten()
    }

    /// Lets the caches take this many bytes together.
    pub fn set_cache_size(&self, bytes: u64) {
        self.engine.set_cache_size(bytes);
    }

    /// Commits rows with the next commit that somebody else makes, or alone if none comes when a sync is due.
    /// They take effect in the order of these calls, even if the future is dropped.
    pub(crate) fn commit_along(&self, rows: Vec<(Bytes, Option<Bytes>)>) -> DiskFuture<()> {
        self.engine.clone().commit_along(rows)
    }
}

impl Rows for RocksStore {
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        self.view.get(keys)
    }

    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        self.view.scan(scan)
    }

    fn background(&self) -> Arc<dyn Rows> {
        self.view.background()
    }
}

impl Store for RocksStore {
    fn size(&self) -> u64 {
        self.engine.size()
    }

    fn reclaim(&self) -> DiskFuture<()> {
        self.upkeep.reclaim()
    }

    fn commit(&self, batch: Batch) -> DiskFuture<()> {
        let engine = self.engine.clone();
        blocking(move || engine.commit(batch)).boxed()
    }

    fn snapshot(&self) -> Arc<dyn Rows> {
        Arc::new(View::frozen(self.engine.clone()))
    }

    fn get_cached(&self, key: &[u8]) -> Option<Bytes> {
        self.view.get_cached(key)
    }

    fn preload(&self, keys: Vec<Bytes>) -> DiskFuture<()> {
        self.get(keys).map(|read| if let Err(DiskError::Busy) = read { Err(DiskError::Busy) } else { Ok(()) }).boxed()
    }

    fn wait(&self) -> Duration {
        self.engine.disk.wait()
    }

    fn until_next_sync(&self) -> Duration {
        self.engine.disk.until_next_sync()
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
) -> Result<T, DiskError> {
    tokio::task::spawn_blocking(work).await.map_err(|error| DiskError::Io(error.to_string()))?
}

/// Marks a new store with this version's format, and refuses one of another before RocksDB can change it.
fn check_format(dir: &Path) -> Result<(), DiskError> {
    match fs::read(dir.join(FORMAT_FILE)) {
        Ok(found) if found == FORMAT.as_bytes() => Ok(()),
        Ok(found) => Err(DiskError::Io(format!(
            "{} is in the format {:?}, and this version reads only {:?}: run the version that wrote it, or a later one",
            dir.display(),
            String::from_utf8_lossy(&found).trim(),
            FORMAT.trim(),
        ))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => write_format(dir).map_err(file_error),
        Err(error) => Err(file_error(error)),
    }
}

fn write_format(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let draft = dir.join(FORMAT_FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(FORMAT.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, dir.join(FORMAT_FILE))?;
    // The folder itself and its parent may both be new.
    dir.canonicalize()?.ancestors().take(3).try_for_each(|folder| match File::open(folder) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        folder => folder?.sync_all(),
    })
}

fn file_error(error: io::Error) -> DiskError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => DiskError::Full,
        _ => DiskError::Io(error.to_string()),
    }
}

pub(crate) fn engine_error(error: rust_rocksdb::Error) -> DiskError {
    let kind = error.kind();
    let text = error.into_string();
    match kind {
        // RocksDB's C interface passes the cause on only as text.
        _ if text.contains("No space left on device") || text.contains("Disk quota exceeded") => DiskError::Full,
        ErrorKind::Corruption => DiskError::Corrupt(text),
        _ => DiskError::Io(text),
    }
}
