//! The row store in RocksDB alone, for comparison: `--features cobble-disk/rocksdb-alone`.
//!
//! Large values lie in its blob files, with a cache of their own, and its logs are recycled so that they do not grow.
//! The scheduler, the spacing of syncs, the sizes of the caches and the staging of blocks are those of the other store.

use std::{path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{Batch, DiskError, Row, Rows, Scan, Store, disk::DiskFuture};
use futures::{FutureExt, future::ready};
use parking_lot::Mutex;
use rust_rocksdb::{
    Cache, ColumnFamily, ColumnFamilyDescriptor, DB, ReadOptions, ReadTier, Snapshot, WriteBatch, WriteOptions,
};
use tokio::{sync::oneshot, time::timeout};

use super::{blocking, engine_error, is_large, options};
use crate::scheduler::{Lane, Scheduler};

type Rider = (Vec<(Bytes, Option<Bytes>)>, oneshot::Sender<Result<(), DiskError>>);

struct Engine {
    db: DB,
    disk: Arc<Scheduler>,
    caches: Mutex<[Cache; 2]>,
    riders: Mutex<Vec<Rider>>,
    committing: Mutex<()>,
}

impl Engine {
    fn family(&self, key: &[u8]) -> &ColumnFamily {
        self.db.cf_handle(if is_large(key) { "large" } else { "default" }).expect("both families were opened")
    }

    fn commit(&self, mut batch: Batch) -> Result<(), DiskError> {
        let _alone = self.committing.lock();
        let (rows, riders): (Vec<_>, Vec<_>) = std::mem::take(&mut *self.riders.lock()).into_iter().unzip();
        batch.rows.extend(rows.into_iter().flatten());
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
        synced.set_sync(true);
        let write = || self.db.write_opt(&changes, &synced).map_err(engine_error);
        let outcome = if changes.is_empty() { Ok(()) } else { self.disk.sync(changes.size_in_bytes(), write) };
        riders.into_iter().for_each(|rider| drop(rider.send(outcome.clone())));
        outcome
    }
}

pub struct RocksStore(View);

impl RocksStore {
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        let caches = [32 << 20, 16 << 20].map(Cache::new_lru_cache);
        let (mut small, mut large) = (options::rows(&caches[0]), options::rows(&caches[0]));
        small.create_missing_column_families(true);
        small.set_recycle_log_file_num(8);
        small.set_max_total_wal_size(96 << 20);
        large.set_enable_blob_files(true);
        large.set_min_blob_size(128);
        large.set_blob_cache(&caches[1]);
        large.set_enable_blob_gc(true);
        large.set_blob_gc_force_threshold(0.33);
        large.set_blob_compaction_readahead_size(1 << 20);
        let families =
            [ColumnFamilyDescriptor::new("default", small.clone()), ColumnFamilyDescriptor::new("large", large)];
        small.set_max_open_files(-1);
        let db = DB::open_cf_descriptors(&small, dir, families).map_err(engine_error)?;
        let (disk, caches) = (Scheduler::of(dir), caches.into());
        let engine = Engine { db, disk, caches, riders: Mutex::default(), committing: Mutex::default() };
        Ok(Self(View { at: Arc::new(EngineAt::new(Arc::new(engine), |_| None)), is_background: false }))
    }

    pub fn is_rotten(&self) -> bool {
        false
    }

    pub fn set_cache_size(&self, bytes: u64) {
        let (bytes, [index, values]) = (bytes.max(48 << 20) as usize, &mut *self.0.engine().caches.lock());
        let for_index = (bytes / 8).max(32 << 20);
        index.set_capacity(for_index);
        values.set_capacity(bytes - for_index);
    }

    pub(crate) fn commit_along(&self, rows: Vec<(Bytes, Option<Bytes>)>) -> DiskFuture<()> {
        let (engine, (tell, mut told)) = (self.0.engine().clone(), oneshot::channel());
        engine.riders.lock().push((rows, tell));
        Box::pin(async move {
            while let Some(wait) = Some(engine.disk.until_next_sync()).filter(|wait| !wait.is_zero()) {
                if let Ok(outcome) = timeout(wait + Duration::from_millis(3), &mut told).await {
                    return outcome.unwrap_or(Err(DiskError::Busy));
                }
            }
            let _ = blocking(move || engine.commit(Batch::default())).await;
            told.await.unwrap_or(Err(DiskError::Busy))
        })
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
        let engine = self.0.engine();
        let size = |key: &[u8], what| engine.db.property_int_value_cf(engine.family(key), what).ok().flatten();
        let [tables, blobs] = ["rocksdb.live-sst-files-size", "rocksdb.live-blob-file-size"];
        [size(b"e", tables), size(b"v", tables), size(b"v", blobs)].into_iter().flatten().sum()
    }

    fn commit(&self, batch: Batch) -> DiskFuture<()> {
        let engine = self.0.engine().clone();
        blocking(move || engine.commit(batch)).boxed()
    }

    fn snapshot(&self) -> Arc<dyn Rows> {
        let at = EngineAt::new(self.0.engine().clone(), |engine| Some(engine.db.snapshot()));
        Arc::new(View { at: Arc::new(at), is_background: false })
    }

    fn get_cached(&self, key: &[u8]) -> Option<Bytes> {
        self.0.read(key, ReadTier::BlockCache).ok()?
    }

    fn preload(&self, keys: Vec<Bytes>) -> DiskFuture<()> {
        self.get(keys).map(|read| if let Err(DiskError::Busy) = read { Err(DiskError::Busy) } else { Ok(()) }).boxed()
    }

    fn wait(&self) -> Duration {
        self.0.engine().disk.wait()
    }

    fn until_next_sync(&self) -> Duration {
        self.0.engine().disk.until_next_sync()
    }
}

type Moment<'a> = Option<Snapshot<'a>>;

self_cell::self_cell! {
    struct EngineAt {
        owner: Arc<Engine>,
        #[covariant]
        dependent: Moment,
    }
}

#[derive(Clone)]
struct View {
    at: Arc<EngineAt>,
    is_background: bool,
}

impl View {
    fn engine(&self) -> &Arc<Engine> {
        self.at.borrow_owner()
    }

    fn options(&self, tier: ReadTier) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        options.fill_cache(!self.is_background);
        self.at.borrow_dependent().iter().for_each(|snapshot| options.set_snapshot(snapshot));
        options
    }

    fn read(&self, key: &[u8], tier: ReadTier) -> Result<Option<Bytes>, DiskError> {
        let found = self.engine().db.get_pinned_cf_opt(self.engine().family(key), key, &self.options(tier));
        Ok(found.map_err(engine_error)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn lane(&self, is_large: bool) -> Lane {
        match (self.is_background, is_large) {
            (false, false) => Lane::Lookup,
            (false, true) => Lane::Seek,
            (true, false) => Lane::BackgroundLookup,
            (true, true) => Lane::BackgroundSeek,
        }
    }
}

impl Rows for View {
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        if keys.len() <= 64
            && let Ok(values) = keys.iter().map(|key| self.read(key, ReadTier::BlockCache)).collect()
        {
            return ready(Ok(values)).boxed();
        }
        let (view, lane) = (self.clone(), self.lane(keys.iter().any(|key| is_large(key))));
        self.engine().disk.run(lane, move || keys.iter().map(|key| view.read(key, ReadTier::All)).collect())
    }

    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        let view = self.clone();
        self.engine().disk.run(self.lane(is_large(&scan.from)), move || {
            let (engine, mut options) = (view.engine(), view.options(ReadTier::All));
            options.set_iterate_upper_bound(scan.until.to_vec());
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
            cursor.status().map_err(engine_error)?;
            Ok(rows)
        })
    }

    fn background(&self) -> Arc<dyn Rows> {
        Arc::new(Self { at: self.at.clone(), is_background: true })
    }
}
