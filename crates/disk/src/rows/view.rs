//! Reading rows.
//!
//! A read is first tried on the caller's thread with the disk forbidden, which answers from the write buffers, the
//! filters and the caches without a hop between threads. Only the rest waits its turn with the
//! [scheduler](crate::scheduler).

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cobble_host::{
    DiskError, Row, Rows, Scan,
    buffers::Pieces,
    disk::{DiskFuture, LARGE_TABLE, Leap, SMALL_TABLE},
};
use futures::{
    FutureExt,
    future::{Either, ready, select, try_join_all},
};
use rust_rocksdb::{ReadOptions, ReadTier, Snapshot};

use super::{
    engine::Engine,
    files::{FileSet, Place, stretches},
    is_large,
    page_cache::drop_pages,
};
use crate::scheduler::Lane;

/// The most keys tried on the caller's thread, at a microsecond or two each. It covers members' changes in one commit,
/// so that the writer, whose keys were preloaded, does not queue behind lookups that seek.
const MAX_INLINE_KEYS: usize = 1024;
const STEPS_BEFORE_A_SEEK: usize = 8;
/// For repair, in the tables that a full node leaves on the disk. A page of items then costs one seek and not five.
const READ_AHEAD: usize = 256 << 10;

/// With the files that its places name. `None` follows every commit.
type Moment<'a> = Option<(Snapshot<'a>, FileSet)>;

self_cell::self_cell! {
    struct EngineAt {
        owner: Arc<Engine>,
        #[covariant]
        dependent: Moment,
    }
}

/// The rows, as they are or as they were at one moment.
#[derive(Clone)]
pub struct View {
    at: Arc<EngineAt>,
    is_background: bool,
}

impl View {
    pub fn live(engine: Arc<Engine>) -> Self {
        Self { at: Arc::new(EngineAt::new(engine, |_| None)), is_background: false }
    }

    pub fn frozen(engine: Arc<Engine>) -> Self {
        let at = EngineAt::new(engine, |engine| {
            loop {
                let (files, snapshot) = (engine.files.current(), engine.index.db.snapshot());
                if Arc::ptr_eq(&files, &engine.files.current()) {
                    return Some((snapshot, files));
                }
            }
        });
        Self { at: Arc::new(at), is_background: false }
    }

    fn engine(&self) -> &Engine {
        self.at.borrow_owner()
    }

    /// Large rows are read at one moment, so that no file can go between finding a place and reading it.
    fn for_large_rows(&self) -> (Self, FileSet) {
        match self.at.borrow_dependent() {
            Some((_, files)) => (self.clone(), files.clone()),
            None => Self { is_background: self.is_background, ..Self::frozen(self.at.borrow_owner().clone()) }
                .for_large_rows(),
        }
    }

    fn options(&self, tier: ReadTier) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        if let Some((snapshot, _)) = self.at.borrow_dependent() {
            options.set_snapshot(snapshot);
        }
        options
    }

    /// A hang fails the reads that have not reached the disk.
    fn schedule<T: Send + 'static>(
        &self,
        lanes: [Lane; 2],
        read: impl FnOnce(&Self) -> Result<T, DiskError> + Send + 'static,
    ) -> DiskFuture<T> {
        self.schedule_at(lanes, 0, read)
    }

    fn schedule_at<T: Send + 'static>(
        &self,
        [for_members, for_background]: [Lane; 2],
        position: u64,
        read: impl FnOnce(&Self) -> Result<T, DiskError> + Send + 'static,
    ) -> DiskFuture<T> {
        let (view, watchdog) = (self.clone(), self.engine().reads.clone());
        let turns = watchdog.turns();
        if watchdog.has_hung() {
            return ready(Err(DiskError::Hung)).boxed();
        }
        let is_taken = Arc::new(AtomicBool::new(false));
        let take = is_taken.clone();
        let lane = if self.is_background { for_background } else { for_members };
        let read = self.engine().disk.run(lane, position, move || {
            take.store(true, Relaxed);
            view.engine().reads.watch(|| read(&view))
        });
        Box::pin(async move {
            match select(read, pin!(watchdog.until_turn_after(turns.next_multiple_of(2)))).await {
                Either::Left((outcome, _)) => outcome,
                // A bad sector can stall a read for a minute, and is mended only if somebody hears how that ended.
                Either::Right(((), read)) if is_taken.load(Relaxed) => read.await,
                Either::Right(_) => Err(DiskError::Hung),
            }
        })
    }

    /// What the index has for the key.
    fn look_up(&self, key: &[u8], tier: ReadTier) -> Result<Option<Bytes>, rust_rocksdb::Error> {
        let in_index = || {
            let value = self.engine().index.db.get_pinned_opt(key, &self.options(tier))?;
            Ok(value.map(|value| Bytes::copy_from_slice(&value)))
        };
        if self.is_live() { self.engine().lookups.get_or(key, in_index) } else { in_index() }
    }

    fn is_live(&self) -> bool {
        self.at.borrow_dependent().is_none()
    }

    fn place_in_table(&self, key: &[u8]) -> Option<Place> {
        (is_large(key) && self.is_live()).then(|| self.engine().places.get(key))?
    }

    /// The places of all these rows, with files that hold them, if they are in memory. A member's read has just looked
    /// for its value in the cache, and so finds the place among the recent lookups.
    fn places_in_memory(&self, keys: &[Bytes]) -> Option<(Vec<Option<Bytes>>, FileSet)> {
        let looked_up = |key: &Bytes| {
            let may_look = is_large(key) && self.is_live() && !self.is_background;
            Place::decode(&may_look.then(|| self.look_up(key, ReadTier::BlockCache))?.ok()??).ok()
        };
        let places = keys.iter().take(MAX_INLINE_KEYS).map(|key| self.place_in_table(key).or_else(|| looked_up(key)));
        let places: Vec<Place> = places.collect::<Option<_>>()?;
        let files = self.engine().files.current();
        // Compaction may have moved a value since, and deleted its file.
        let is_whole = places.len() == keys.len() && places.iter().all(|place| files.contains_key(&place.file));
        is_whole.then(|| (places.into_iter().map(|place| Some(place.encode())).collect(), files))
    }

    /// The row, unless it would take the disk to tell.
    pub fn get_from_memory(&self, key: &[u8]) -> Option<Option<Bytes>> {
        if let Some(place) = self.place_in_table(key) {
            return self.engine().values.get(key, place).map(Some);
        }
        match self.look_up(key, ReadTier::BlockCache).ok()? {
            Some(place) if is_large(key) => self.engine().values.get(key, Place::decode(&place).ok()?).map(Some),
            other => Some(other),
        }
    }

    async fn get_from_disk(self, keys: Vec<Bytes>) -> Result<Vec<Option<Bytes>>, DiskError> {
        if let Some((places, files)) = self.places_in_memory(&keys) {
            return self.with_values(keys, places, files).await;
        }
        let (view, files) = keys.iter().any(|key| is_large(key)).then(|| self.for_large_rows()).unzip();
        let view = view.unwrap_or(self);
        let look_up = |view: &Self, keys: &[Bytes], tier| -> Result<Vec<_>, _> {
            keys.iter().map(|key| view.look_up(key, tier)).collect()
        };
        let in_memory = (keys.len() <= MAX_INLINE_KEYS).then(|| look_up(&view, &keys, ReadTier::BlockCache));
        let (keys, found) = match in_memory {
            Some(Ok(found)) => (keys, found),
            _ => {
                let on_disk = move |view: &Self| {
                    let found =
                        look_up(view, &keys, ReadTier::All).map_err(|error| view.engine().index.error(error))?;
                    Ok((keys, found))
                };
                view.schedule(LOOKUPS, on_disk).await?
            }
        };
        let Some(files) = files else { return Ok(found) };
        view.with_values(keys, found, files).await
    }

    /// Replaces the places among what was found for the keys with their values.
    async fn with_values(
        &self,
        keys: Vec<Bytes>,
        mut found: Vec<Option<Bytes>>,
        files: FileSet,
    ) -> Result<Vec<Option<Bytes>>, DiskError> {
        let large = keys.into_iter().zip(&mut found).filter(|(key, _)| is_large(key));
        let large: Vec<_> = large.filter_map(|(key, found)| Some((key, found.as_mut()?))).collect();
        if self.is_background {
            let places = large.iter().map(|(key, place)| (key.clone(), (*place).clone())).collect();
            let values = BTreeMap::from_iter(self.read_values(files, places).await?);
            large.into_iter().for_each(|(key, found)| *found = values[&key].clone());
        } else {
            for (key, found) in large {
                *found = self.read_value(files.clone(), key, Place::decode(found)?).await?;
            }
        }
        Ok(found)
    }

    /// For a member, through the cache.
    async fn read_value(&self, files: FileSet, key: Bytes, place: Place) -> Result<Bytes, DiskError> {
        if let Some(value) = self.engine().values.get(&key, place) {
            return Ok(value);
        }
        let position = files.get(&place.file).map_or(0, |file| file.position_of(place.offset.into()));
        let read = move |view: &Self| {
            // A read that was ahead in the queue may have brought it.
            if let Some(value) = view.engine().values.get(&key, place) {
                return Ok(value);
            }
            let value = view.engine().files.read(&files, &key, place);
            // The value gets a place in the cache. Its pages would only push the index out of the page cache.
            if let Some(file) = files.get(&place.file).filter(|_| view.engine().disk.is_contended()) {
                drop_pages(&*file.file, place.offset.into(), place.len as usize);
                file.locate();
            }
            value
        };
        let value = self.schedule_at(SEEKS, position, read).await?;
        if !self.is_background {
            self.engine().values.was_read(place, &value);
        }
        Ok(value)
    }

    fn scan_index(&self, scan: Scan, leap: Option<Leap>) -> Result<Vec<Row>, DiskError> {
        let mut options = self.options(ReadTier::All);
        let is_on_disk = scan.from[..] >= [LARGE_TABLE][..] && self.engine().places.is_on();
        // Repair seldom scans the same rows twice, except the newest of each partition, at every comparison.
        options.fill_cache(!self.is_background || is_on_disk);
        options.set_iterate_upper_bound(scan.until.to_vec());
        if self.is_background && is_on_disk {
            options.set_readahead_size(READ_AHEAD);
        }
        let mut cursor = self.engine().index.db.raw_iterator_opt(options);
        let (mut rows, mut bytes) = (Vec::new(), 0);
        let (is_listing, mut pieces) =
            (!self.is_background && scan.from.first() == Some(&SMALL_TABLE), Pieces::default());
        let mut copy = |bytes: &[u8]| if is_listing { pieces.copy(bytes) } else { Bytes::copy_from_slice(bytes) };
        cursor.seek(&scan.from);
        while let Some((key, value)) = cursor.item() {
            bytes += key.len() + if is_large(key) { Place::decode(value)?.len as usize } else { value.len() };
            rows.push((copy(key), copy(value)));
            if rows.len() >= scan.max_rows || bytes >= scan.max_bytes {
                break;
            }
            let target = leap.as_ref().and_then(|leap| leap(key, value));
            // A step costs far less than a seek, and a few are often enough.
            let is_short = |key: Option<&[u8]>| key.zip(target.as_deref()).is_some_and(|(key, target)| key < target);
            for _ in 0..STEPS_BEFORE_A_SEEK {
                cursor.next();
                if !is_short(cursor.key()) {
                    break;
                }
            }
            if let Some(target) = target.as_ref().filter(|_| is_short(cursor.key())) {
                cursor.seek(target);
            }
        }
        cursor.status().map_err(|error| self.engine().index.error(error))?;
        Ok(rows)
    }

    /// Replaces the places in `rows` with their values, which it reads in the order of the disk.
    async fn read_values(&self, files: FileSet, rows: Vec<Row>) -> Result<Vec<Row>, DiskError> {
        let places = rows.into_iter().map(|(key, place)| Ok((key, Place::decode(&place)?)));
        let reads = stretches(places.collect::<Result<_, DiskError>>()?).into_iter().map(|stretch| {
            let files = files.clone();
            self.schedule(SEEKS, move |view| Ok(view.engine().files.read_stretch(&files, stretch, &view.engine().disk)))
        });
        let mut found: Vec<_> = try_join_all(reads).await?.into_iter().flatten().collect();
        found.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        found.into_iter().map(|(key, _, value)| Ok((key, value?))).collect()
    }
}

const LOOKUPS: [Lane; 2] = [Lane::Lookup, Lane::BackgroundLookup];
const SEEKS: [Lane; 2] = [Lane::Seek, Lane::BackgroundSeek];

impl Rows for View {
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        let is_tried = !self.is_background && keys.len() <= MAX_INLINE_KEYS;
        match is_tried.then(|| keys.iter().map(|key| self.get_from_memory(key)).collect()).flatten() {
            Some(found) => ready(Ok(found)).boxed(),
            None => self.clone().get_from_disk(keys).boxed(),
        }
    }

    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        if !is_large(&scan.from) {
            return self.schedule(LOOKUPS, move |view| view.scan_index(scan, None));
        }
        let (view, files) = self.for_large_rows();
        let rows = view.schedule(LOOKUPS, move |view| view.scan_index(scan, None));
        async move { view.read_values(files, rows.await?).await }.boxed()
    }

    fn scan_leaping(&self, scan: Scan, leap: Leap) -> DiskFuture<Vec<Row>> {
        self.schedule(LOOKUPS, move |view| view.scan_index(scan, Some(leap)))
    }

    fn background(&self) -> Arc<dyn Rows> {
        Arc::new(Self { at: self.at.clone(), is_background: true })
    }
}
