//! The thread that brings the store's memory back after a start. It then keeps the [saved cache](saved_cache) fresh, and
//! loads the [place table](super::places) whenever that is needed and has room.

use std::{
    io,
    sync::{
        Arc,
        atomic::Ordering::Relaxed,
        mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_host::DiskError;
use rust_rocksdb::ReadOptions;

use super::{
    engine::Engine,
    files::Place,
    index::Index,
    memory::PAGE_CACHE_BEYOND_CACHES,
    page_cache::read_in_haste,
    places::END,
    residency::{Table, drop_tables_before, make_room, measure_heads, tables},
    saved_cache::{self, CHANGES_PER_SAVE},
};
use crate::{
    scheduler::{CHUNK, bytes_moved_by_the_process},
    vfs::{Mode, REAL},
};

/// At most one segment is saved in this time. Only an SSD misses faster, and it has little to gain.
const TICK: Duration = Duration::from_millis(250);

/// Making room also drops what a compaction has read ahead. So it waits for this long, or until this many bytes have passed
/// through the page cache, which in a catch-up takes under a second.
const ROOM_IS_MADE_EVERY: Duration = Duration::from_secs(4);
const MOST_PASSED: u64 = 48 << 20;
/// While the index is on the disk alone, the node can answer next to nothing. So reading it takes nearly the whole disk.
const CHUNKS_AT_ONCE: usize = 32;
/// About 2 MB of the index.
const PLACES_PER_STEP: usize = 32 << 10;

/// Stops the thread when it is dropped.
pub struct Warmer(Option<(Sender<()>, JoinHandle<()>)>);

impl Warmer {
    pub fn start(engine: Arc<Engine>) -> Self {
        let (stop, stopped) = mpsc::channel();
        let unwarmed = engine.clone();
        let thread = thread::Builder::new().name("rows-warmer".into()).spawn(move || {
            warm(&engine, || stopped.try_recv() == Err(TryRecvError::Empty));
            engine.values.awaits_saved.store(false, Relaxed);
            keep_warm(&engine, &stopped);
        });
        let thread = thread.inspect_err(|error| {
            tracing::warn!("the caches start empty: {error}");
            unwarmed.values.awaits_saved.store(false, Relaxed);
        });
        Self(thread.ok().map(|thread| (stop, thread)))
    }
}

impl Drop for Warmer {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// The index comes first, since every request needs it. Errors in it are left to the [patrol](super::patrol).
fn warm(engine: &Engine, go_on: impl Fn() -> bool) {
    let read = |table: &Table| {
        let _ =
            REAL.open(&table.path, Mode::Read).and_then(|file| read_in_haste(&*file, CHUNKS_AT_ONCE, |_, _| go_on()));
    };
    turn_places_on_if_needed(engine, engine.cache_size());
    if engine.places.is_on() {
        measure_heads(engine);
    }
    let mut tables = tables(engine);
    tables.iter().filter(|table| table.is_resident && go_on()).for_each(read);
    tables.retain(|table| table.has_only_places() && engine.places.is_on());
    tables.sort_by(|a, b| a.first_key.cmp(&b.first_key));
    let mut reached = Some(Bytes::new());
    let mut load_until = |end: &[u8]| {
        while reached.as_ref().is_some_and(|reached| reached[..] < *end) && go_on() {
            reached = load_places(engine);
        }
        reached.is_some() && go_on()
    };
    // Each file is read just before its rows are needed.
    for table in &tables {
        read(table);
        if !load_until(&table.first_key) {
            break;
        }
    }
    load_until(&END);
    match saved_cache::restore(engine, go_on) {
        Ok(values) => tracing::info!(values, "read the saved cache"),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => {
            let path = saved_cache::path_in(&engine.files.home.path);
            tracing::warn!("cannot read {}, which is only a cache and is made anew: {error}", path.display());
            let _ = engine.files.home.check().and_then(|()| REAL.remove(&path));
        }
    }
}

/// An index that fits in the page cache needs no place table. Once on, that stays on until the next start.
fn turn_places_on_if_needed(engine: &Engine, cache_size: u64) {
    if engine.index.size() > cache_size.saturating_add(PAGE_CACHE_BEYOND_CACHES) {
        engine.places.turn_on();
    }
}

/// Some rows for the place table, and the key that follows them.
type Places = (Vec<(Bytes, Place)>, Bytes);

/// `None` if the table wants no more.
pub fn read_places(engine: &Engine, most: usize) -> Result<Option<Places>, DiskError> {
    let from = {
        let _between_changes = engine.changing_index.lock();
        engine.places.begin_loading()
    };
    let Some(from) = from else { return Ok(None) };
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options.set_readahead_size(CHUNK);
    options.set_iterate_upper_bound(END);
    let (mut cursor, mut rows) = (engine.index.db.raw_iterator_opt(options), Vec::new());
    cursor.seek(from);
    while let Some((key, place)) = cursor.item().filter(|_| rows.len() < most) {
        rows.push((Bytes::copy_from_slice(key), Place::decode(place)?));
        cursor.next();
    }
    cursor.status().map_err(|error| engine.index.error(error))?;
    Ok(Some((rows, Bytes::copy_from_slice(cursor.key().unwrap_or(&END)))))
}

/// One step. Returns the key that it has reached, unless it had nothing to do or has failed.
fn load_places(engine: &Engine) -> Option<Bytes> {
    // A damaged index would be asked again and again, until the node restarts to mend it.
    let is_wanted = engine.places.wants_more() && !engine.index.is_rotten();
    let (rows, until) = is_wanted.then(|| read_places(engine, PLACES_PER_STEP))?.ok()??;
    engine.places.finish_loading(&rows, until.clone());
    engine.divide_caches();
    drop_tables_before(engine, &until);
    Some(until)
}

fn keep_warm(engine: &Engine, stopped: &Receiver<()>) {
    let (home, room) = (&engine.files.home, &engine.index.room);
    // The changes that have had their save.
    let mut paid = 0;
    let (mut room_was_made, mut moved_by_then) = (Instant::now(), 0);
    // Caches that have shrunk for a moment are no reason to take more memory.
    let mut largest_caches = engine.cache_size();
    while stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
        if home.check().is_ok() && saved_cache::give_way(REAL, &home.path, room) {
            tracing::info!("the disk of {} is nearly full, so the cache is no longer saved", home.path.display());
        }
        largest_caches = largest_caches.max(engine.cache_size());
        turn_places_on_if_needed(engine, largest_caches);
        if let Some(moved) = engine.places.is_on().then(bytes_moved_by_the_process)
            && (room_was_made.elapsed() > ROOM_IS_MADE_EVERY || moved > moved_by_then + MOST_PASSED)
        {
            make_room(engine);
            (room_was_made, moved_by_then) = (Instant::now(), moved);
        }
        if engine.places.wants_more() {
            engine.disk.in_background(|| load_places(engine));
        }
        if engine.values.changes() >= paid + CHANGES_PER_SAVE {
            let segments = engine.values.popular.lock().segment_count() as u64;
            paid = (paid + CHANGES_PER_SAVE).max(engine.values.changes().saturating_sub(segments * CHANGES_PER_SAVE));
            if let Err(error) = saved_cache::save(engine, room.free_for_blocks()) {
                tracing::debug!("cannot save the cache in {}: {error}", home.path.display());
            }
        }
    }
}
