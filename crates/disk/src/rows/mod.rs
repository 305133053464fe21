//! Rows in RocksDB.
//!
//! A commit is one write batch, which RocksDB syncs to its log before it lets any reader see it. A read is first tried
//! on the caller's thread with the disk forbidden, which answers from the write buffers, the filters and the cache
//! without a hop between threads; only the keys that need the disk go to a blocking thread.

pub(crate) mod options;

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use cobble_host::{
    Batch, DiskError, Row, Rows, Scan, Store,
    disk::{DiskFuture, LARGE_TABLE},
};
use cobble_model::probe::rule;
use futures::{FutureExt, future::ready};
use rust_rocksdb::{
    BottommostLevelCompaction, ColumnFamily, ColumnFamilyDescriptor, CompactOptions, DB, DEFAULT_COLUMN_FAMILY_NAME,
    ErrorKind, ReadOptions, ReadTier, Snapshot, WriteBatch, WriteOptions,
};
use tokio::sync::Semaphore;

use self::options::Tuning;

const FORMAT_FILE: &str = "FORMAT";
const FORMAT: &str = "cobble rows 1\n";
const LARGE_FAMILY: &str = "large";

/// The most keys tried on the caller's thread, at a microsecond or two each.
const MAX_INLINE_KEYS: usize = 64;

/// The most threads that wait on the disk for gets, and as many again for scans, so that repair's long scans cannot
/// hold up a member's get, and a slow disk cannot take every blocking thread.
const MAX_READERS: usize = 8;

pub struct RocksStore(View);

impl RocksStore {
    /// Opens the store in `dir`, which is made, readable by its owner alone, if it is not there.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        check_format(dir)?;
        let Tuning { database, small, large } = Tuning::new();
        let families = [
            ColumnFamilyDescriptor::new(DEFAULT_COLUMN_FAMILY_NAME, small),
            ColumnFamilyDescriptor::new(LARGE_FAMILY, large),
        ];
        let engine = Engine {
            db: DB::open_cf_descriptors(&database, dir, families).map_err(engine_error)?,
            halted: AtomicBool::new(false),
            rotten: AtomicBool::new(false),
            size: AtomicU64::new(0),
            getters: Arc::new(Semaphore::new(MAX_READERS)),
            scanners: Arc::new(Semaphore::new(MAX_READERS)),
        };
        engine.measure();
        Ok(Self(View::new(Arc::new(engine), |_| None)))
    }

    /// Whether a file has failed its checksum. It stays bad, and in time stops all commits.
    pub fn is_rotten(&self) -> bool {
        self.0.engine().rotten.load(Ordering::Relaxed)
    }
}

impl Rows for RocksStore {
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        self.0.get(keys)
    }

    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        self.0.scan(scan)
    }

    fn background(&self) -> Arc<dyn Rows> {
        self.0.background()
    }
}

impl Store for RocksStore {
    fn size(&self) -> u64 {
        self.0.engine().size.load(Ordering::Relaxed)
    }

    fn reclaim(&self) -> DiskFuture<()> {
        let engine = self.0.engine().clone();
        blocking(move || engine.reclaim()).boxed()
    }

    fn commit(&self, batch: Batch) -> DiskFuture<()> {
        let engine = self.0.engine().clone();
        blocking(move || engine.commit(batch)).boxed()
    }

    fn snapshot(&self) -> Arc<dyn Rows> {
        Arc::new(View::new(self.0.engine().clone(), |engine| Some(engine.db.snapshot())))
    }

    fn get_cached(&self, key: &[u8]) -> Option<Bytes> {
        let mut values = Vec::new();
        self.0.fill(&[Bytes::copy_from_slice(key)], &mut values, ReadTier::BlockCache).ok()?;
        values.pop()?
    }
}

struct Engine {
    db: DB,
    /// A commit has failed, after which RocksDB takes no more until it is told to resume.
    halted: AtomicBool,
    rotten: AtomicBool,
    size: AtomicU64,
    getters: Arc<Semaphore>,
    scanners: Arc<Semaphore>,
}

impl Engine {
    fn error(&self, error: rust_rocksdb::Error) -> DiskError {
        self.rotten.fetch_or(error.kind() == ErrorKind::Corruption, Ordering::Relaxed);
        engine_error(error)
    }

    fn family(&self, key: &[u8]) -> &ColumnFamily {
        let name = if key.first() == Some(&LARGE_TABLE) { LARGE_FAMILY } else { DEFAULT_COLUMN_FAMILY_NAME };
        self.db.cf_handle(name).expect("both families were opened")
    }

    /// The write buffers stand for the log.
    fn measure(&self) {
        let parts = ["rocksdb.live-sst-files-size", "rocksdb.live-blob-file-size", "rocksdb.cur-size-all-mem-tables"];
        let of = |family| parts.map(|part| self.db.property_int_value_cf(family, part).ok().flatten().unwrap_or(0));
        let sizes = [self.family(&[]), self.family(&[LARGE_TABLE])].map(of);
        self.size.store(sizes.as_flattened().iter().sum(), Ordering::Relaxed);
    }

    fn reclaim(&self) -> Result<(), DiskError> {
        let mut options = CompactOptions::default();
        options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
        for family in [self.family(&[]), self.family(&[LARGE_TABLE])] {
            self.db.flush_cf(family).map_err(|error| self.error(error))?;
            self.db.compact_range_cf_opt(family, None::<&[u8]>, None::<&[u8]>, &options);
        }
        self.measure();
        Ok(())
    }

    fn commit(&self, batch: Batch) -> Result<(), DiskError> {
        if self.halted.load(Ordering::Relaxed) {
            // If this fails, so does the write below, and with the cause.
            let _ = self.db.resume();
        }
        let mut changes = WriteBatch::default();
        for (from, until) in batch.erase.iter().filter(|(from, until)| from < until) {
            changes.delete_range_cf(self.family(from), from, until);
        }
        for (key, value) in &batch.rows {
            match value {
                Some(value) => changes.put_cf(self.family(key), key, value),
                None => changes.delete_cf(self.family(key), key),
            }
        }
        let mut synced = WriteOptions::default();
        synced.set_sync(rule("disk_syncs"));
        let outcome = self.db.write_opt(&changes, &synced);
        self.halted.store(outcome.is_err(), Ordering::Relaxed);
        self.measure();
        outcome.map_err(|error| self.error(error))
    }
}

/// `None` follows every commit.
type Moment<'a> = Option<Snapshot<'a>>;

self_cell::self_cell! {
    struct EngineAt {
        owner: Arc<Engine>,
        #[covariant]
        dependent: Moment,
    }
}

/// The rows, as they are or as they were at one moment.
#[derive(Clone)]
struct View(Arc<EngineAt>);

impl View {
    fn new(engine: Arc<Engine>, moment: impl for<'a> FnOnce(&'a Arc<Engine>) -> Moment<'a>) -> Self {
        Self(Arc::new(EngineAt::new(engine, moment)))
    }

    fn engine(&self) -> &Arc<Engine> {
        self.0.borrow_owner()
    }

    fn options(&self, tier: ReadTier) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        if let Some(snapshot) = self.0.borrow_dependent() {
            options.set_snapshot(snapshot);
        }
        options
    }

    /// Appends to `values` those of the keys that it does not have yet, up to the first failure.
    fn fill(&self, keys: &[Bytes], values: &mut Vec<Option<Bytes>>, tier: ReadTier) -> Result<(), rust_rocksdb::Error> {
        let (engine, options) = (self.engine(), self.options(tier));
        for key in &keys[values.len()..] {
            let value = engine.db.get_pinned_cf_opt(engine.family(key), key, &options)?;
            values.push(value.map(|value| Bytes::copy_from_slice(&value)));
        }
        Ok(())
    }

    fn read_range(&self, scan: Scan) -> Result<Vec<Row>, DiskError> {
        let engine = self.engine();
        let mut options = self.options(ReadTier::All);
        options.set_iterate_upper_bound(scan.until.to_vec());
        // Repair streams the large rows once, which must not push out what members read.
        options.fill_cache(scan.from.first() != Some(&LARGE_TABLE));
        let mut cursor = engine.db.raw_iterator_cf_opt(engine.family(&scan.from), options);
        let (mut rows, mut bytes) = (Vec::new(), 0);
        cursor.seek(&scan.from);
        while let Some((key, value)) = cursor.item() {
            bytes += key.len() + value.len();
            rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            if rows.len() >= scan.max_rows || bytes >= scan.max_bytes {
                break;
            }
            cursor.next();
        }
        cursor.status().map_err(|error| engine.error(error))?;
        Ok(rows)
    }
}

impl Rows for View {
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        let mut values = Vec::with_capacity(keys.len());
        if keys.len() <= MAX_INLINE_KEYS && self.fill(&keys, &mut values, ReadTier::BlockCache).is_ok() {
            return ready(Ok(values)).boxed();
        }
        let view = self.clone();
        in_turn(&self.engine().getters, move || {
            view.fill(&keys, &mut values, ReadTier::All).map_err(|error| view.engine().error(error))?;
            Ok(values)
        })
    }

    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        let view = self.clone();
        in_turn(&self.engine().scanners, move || view.read_range(scan))
    }

    fn background(&self) -> Arc<dyn Rows> {
        Arc::new(self.clone())
    }
}

/// Runs `work` on a blocking thread, and holds one of `turns` until it ends, even if the caller gives up.
fn in_turn<T: Send + 'static>(
    turns: &Arc<Semaphore>,
    work: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
) -> DiskFuture<T> {
    let turn = turns.clone().acquire_owned();
    async move {
        let turn = turn.await;
        blocking(move || {
            let _turn = turn;
            work()
        })
        .await
    }
    .boxed()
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
