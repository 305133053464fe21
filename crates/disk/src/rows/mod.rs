//! The row store: an index in RocksDB, and files of our own for the values of large rows.
//!
//! A commit is one record in a [log], which is synced before the index takes the commit and lets any reader see it.
//! RocksDB keeps no log of its own. For a large row the index holds only the value's place, so the index stays small
//! enough for memory, and a value is one seek. In the background, [compaction] rewrites each log in the order of its
//! keys, which is how repair reads. `journal/decisions/spinning-disks.md` has the reasons.
//!
//! The [engine] reaches files through [`crate::vfs`] and RocksDB through [`index::Index`], so that `tests/crashes` can
//! crash it at every step.

mod bulk;
mod cache;
mod clean_ups;
mod clock;
mod compaction;
mod engine;
mod files;
mod frame;
mod home;
mod index;
mod index_files;
mod log;
mod lookups;
mod marks;
mod memory;
mod moved_values;
mod opened_index;
pub(crate) mod options;
mod pacing;
mod page_cache;
mod parity;
mod patrol;
mod places;
pub(crate) mod precheck;
mod progress;
mod receipt;
mod record;
mod recovery;
mod residency;
mod rocks;
mod salvage;
mod saved_cache;
mod second_names;
mod sound_blocks;
mod tasks;
#[cfg(test)]
mod tests;
mod tight;
mod upkeep;
mod vanished;
mod view;
mod waiver;
mod warmer;

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::Path,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{
    Batch, DiskError, Row, Rows, Scan, Store,
    disk::{DiskFuture, LARGE_TABLE, Rest},
};
use futures::FutureExt;
use rust_rocksdb::ErrorKind;

pub use self::progress::{Outlasts, Progress, Witness};
use self::{engine::Engine, index::Index, upkeep::Upkeep, view::View, warmer::Warmer};
use crate::{Probe, Reserve, quota::is_full, vfs::REAL};

const FORMAT_FILE: &str = "FORMAT";
const FORMAT: &str = "cobble rows 2\n";

/// The second table whose values lie outside the index: small blocks on their way into a pack.
pub(crate) const STAGED_TABLE: u8 = b'~';

fn is_large(key: &[u8]) -> bool {
    matches!(key.first(), Some(&LARGE_TABLE | &STAGED_TABLE))
}

/// How much a store keeps in memory, and how large it makes its files. All are in bytes.
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    /// For all caches together. See [`RocksStore::set_memory`].
    pub caches: u64,
    /// The most of that which values may take.
    pub value_cache: Option<u64>,
    /// The least size of a new log or sorted file.
    pub least_file: u64,
    /// Turns the [place table](places) on, even for an index that fits in memory.
    pub always_place_table: bool,
}

pub struct RocksStore {
    warmer: OnceLock<Warmer>,
    upkeep: Upkeep,
    engine: Arc<Engine>,
    view: View,
}

impl RocksStore {
    /// Opens the store in `dir`, which is made, readable by its owner alone, if it is not there.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        Self::open_with(dir, Sizes::default())
    }

    /// The store at once begins to read as much of its index into memory as its caches allow.
    pub fn open_with(dir: &Path, sizes: Sizes) -> Result<Self, DiskError> {
        check_format(dir)?;
        saved_cache::give_way(REAL, dir, &Reserve::unmeasured(dir));
        let (ask, tasks) = tasks::channel();
        let engine = Arc::new(match Engine::open(dir, ask.clone()) {
            // The replay has met damage, and asked for a salvage.
            Err(DiskError::Corrupt(_)) => Engine::open(dir, ask.clone())?,
            opened => opened?,
        });
        engine.values.limit_to(sizes.value_cache.unwrap_or(u64::MAX));
        engine.set_memory(sizes.caches, sizes.caches.saturating_add(memory::PAGE_CACHE_BEYOND_CACHES));
        if sizes.always_place_table {
            engine.places.turn_on();
        }
        engine.files.least_target.store(sizes.least_file, Relaxed);
        engine.values.awaits_saved.store(saved_cache::path_in(dir).exists(), Relaxed);
        let upkeep = Upkeep::start(engine.clone(), ask, tasks).map_err(file_error)?;
        Ok(Self { warmer: OnceLock::new(), upkeep, view: View::live(engine.clone()), engine })
    }

    /// Begins to bring back what the caches held in the last run, and to save them for the next. That takes most of a
    /// spinning disk for some seconds, so call it once the node has started.
    pub fn keep_warm(&self) {
        self.warmer.get_or_init(|| Warmer::start(self.engine.clone()));
    }

    /// Whether the index and the saved cache are back in memory, if there was a saved cache.
    pub fn is_warm(&self) -> bool {
        !self.engine.values.awaits_saved.load(Relaxed)
    }

    /// Whether the rows may be in an earlier state than they have had, or were found in other files. The first commit
    /// erases the evidence.
    pub fn was_put_back(&self) -> bool {
        self.engine.was_put_back || self.engine.may_lack_last_commits
    }

    /// The same, but for a reason that no power cut explains, even on ZFS.
    pub fn has_broken_claim(&self) -> bool {
        self.engine.was_put_back
    }

    /// Whether it was opened without commits of which a witness was told. Ask before the first commit.
    pub fn lacks(&self, noted: Progress) -> bool {
        self.engine.lacks(noted)
    }

    /// Tells the witness how far the store has come, now and before anybody sees a further commit. It blocks.
    pub fn set_witness(&self, witness: Arc<dyn Witness>) {
        self.engine.set_witness(witness);
    }

    /// Whether the index is damaged. That in time stops all commits, until the store is opened again and salvages it.
    pub fn is_rotten(&self) -> bool {
        self.engine.index.is_rotten()
    }

    /// Whether an error that has passed still stops all commits until the store is opened again, or a clean-up calls for that.
    pub fn is_stuck(&self) -> bool {
        self.engine.index.is_stuck.load(Relaxed)
            || self.engine.index.needs_reopening.load(Relaxed) && !self.has_vanished_files()
    }

    /// Whether a read or a commit has waited too long for the disk, and still does.
    pub fn has_hung(&self) -> bool {
        self.engine.reads.has_hung() || self.engine.writes.has_hung()
    }

    /// Call it every second, from a thread that may block. It fails if the disk is dead or read-only.
    pub fn probe(&self, probe: &mut Probe, reserve: &Reserve) -> io::Result<()> {
        if !probe.is_due(&self.engine.disk) {
            return Ok(());
        }
        self.engine.reads.watch(|| probe.look())?;
        self.engine.writes.watch(|| probe.try_writing(reserve))
    }

    /// Whether its folder has gone, or another has taken its place. No commit succeeds from then on.
    pub fn is_displaced(&self) -> bool {
        self.engine.files.home.is_displaced()
    }

    /// Whether something has deleted files that it has yet to write again. A restart would lose their rows.
    pub fn has_vanished_files(&self) -> bool {
        self.engine.index.has_vanished_files.load(Relaxed)
    }

    /// Whether it was opened with a damaged index, for lack of room or on a disk that fails.
    pub fn salvage_has_failed(&self) -> bool {
        self.engine.index.salvage_has_failed
    }

    /// Whether the disk has the room that a salvage may need.
    pub fn has_room_for_salvage(&self) -> bool {
        self.engine.index.room.available() >= index::room_to_rewrite(self.engine.index.size())
    }

    /// Takes over what the reserve of its disk knows of a quota, so that its upkeep counts on no more room than there is.
    pub fn share_quota_of(&self, reserve: &Reserve) {
        self.engine.index.room.share_quota_of(reserve);
    }

    /// Whether the next opening will try a salvage that this one did not.
    pub fn has_asked_for_salvage(&self) -> bool {
        !self.salvage_has_failed() && salvage::request(&self.engine.index.folder).exists()
    }

    /// Whether it keeps files because they may hold values whose rows it has lost.
    pub fn keeps_orphans(&self) -> bool {
        self.engine.files.kept_up_to.load(Relaxed) > 0
    }

    /// Lets those values go. Call it only once the damage that this opening lists has been closed. It blocks.
    pub fn release_orphans(&self) -> Result<(), DiskError> {
        self.engine.release_orphans()
    }

    /// The bytes of all its files. [`Store::size`] leaves out the logs' room for future commits.
    pub fn size_on_disk(&self) -> u64 {
        self.engine.files.size() + self.engine.spare.size() + self.engine.index.size()
    }

    /// Lets new logs take [commits of one sync](waiver). Call it once the folder is labelled with format 10.
    pub fn allow_waivers(&self) {
        self.engine.spare.uses_filler.store(!self.engine.marks.are_on_zfs(), Relaxed);
    }

    /// The bytes that are planned for the caches together, and those that this leaves to the page cache. A store whose index
    /// does not fit there [divides their sum](memory) anew.
    pub fn set_memory(&self, caches: u64, page_cache: u64) {
        self.engine.set_memory(caches, page_cache);
    }

    /// How many values members' reads have had to take from the disk since the store was opened.
    pub fn cache_misses(&self) -> u64 {
        self.engine.values.misses()
    }

    /// How many rows the place table holds. It is empty while the whole index fits in memory.
    pub fn places_in_memory(&self) -> u64 {
        self.engine.places.rows()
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

    fn scan_leaping(&self, scan: Scan, leap: cobble_host::disk::Leap) -> DiskFuture<Vec<Row>> {
        self.view.scan_leaping(scan, leap)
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
        self.view.get_from_memory(key)?
    }

    fn preload(&self, keys: Vec<Bytes>) -> DiskFuture<()> {
        self.get(keys).map(|read| if let Err(DiskError::Busy) = read { Err(DiskError::Busy) } else { Ok(()) }).boxed()
    }

    fn is_slow(&self) -> bool {
        self.engine.disk.is_contended()
    }

    fn wait(&self) -> Duration {
        self.engine.disk.wait()
    }

    fn rest_before_sync(&self, is_pressing: bool) -> Option<Rest> {
        if is_pressing { self.engine.disk.rest_while_members_read() } else { self.engine.disk.rest_before_sync() }
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
) -> Result<T, DiskError> {
    tokio::task::spawn_blocking(work).await.map_err(|error| DiskError::Io(error.to_string()))?
}

/// Marks a new store with this version's format, and refuses one of another before RocksDB can change it. The mark is
/// written twice, so that a flipped bit does not pass for another format.
fn check_format(dir: &Path) -> Result<(), DiskError> {
    let found =
        REAL.patiently(|| fs::read(dir.join(FORMAT_FILE))).map(|found| String::from_utf8_lossy(&found).into_owned());
    match found {
        Ok(found) if found.contains(FORMAT) => Ok(()),
        Ok(found) if found.starts_with("cobble rows") => Err(DiskError::Io(format!(
            "{} is in the format {:?}, and this version reads only {:?}: run the version that wrote it, or a later one",
            dir.display(),
            found.lines().next().unwrap_or_default(),
            FORMAT.trim(),
        ))),
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Err(file_error(error)),
        _ => write_format(dir).map_err(file_error),
    }
}

fn write_format(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let draft = dir.join(FORMAT_FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(FORMAT.repeat(2).as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, dir.join(FORMAT_FILE))?;
    // The folder itself and its parent may both be new.
    dir.canonicalize()?.ancestors().take(3).try_for_each(|folder| match File::open(folder) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        folder => folder?.sync_all(),
    })
}

fn file_error(error: io::Error) -> DiskError {
    if is_full(&error) { DiskError::Full } else { DiskError::Io(error.to_string()) }
}

pub(crate) fn engine_error(error: rust_rocksdb::Error) -> DiskError {
    /// These say nothing about what is on the disk. Every other error in reading or writing it is damage.
    const OF_THE_PROCESS: [&str; 6] =
        ["Permission denied", "not permitted", "Too many open files", "allocate memory", "Read-only file", "LOCK: "];
    let (kind, text) = (error.kind(), error.into_string());
    // RocksDB's C interface passes the cause on only as text.
    let says = |causes: &[&str]| causes.iter().any(|cause| text.contains(cause));
    match kind {
        _ if says(&["No space left on device", "Disk quota exceeded"]) => DiskError::Full,
        _ if says(&OF_THE_PROCESS) => DiskError::Io(text),
        ErrorKind::Corruption | ErrorKind::IOError | ErrorKind::NotFound => DiskError::Corrupt(text),
        // A bad byte in a file's footer or in a file name looks like these.
        ErrorKind::NotSupported | ErrorKind::InvalidArgument => DiskError::Corrupt(text),
        _ => DiskError::Io(text),
    }
}
