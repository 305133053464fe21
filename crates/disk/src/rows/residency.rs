//! Which of the index's files are **resident**: kept in the page cache, by the [patrol](super::patrol).
//!
//! All are, while they fit. Beyond that the heads come first, which votes, writes and listings read at random. The large
//! rows give way to the [place table](super::places), and those and the items are otherwise read in order.

use std::{path::PathBuf, sync::atomic::Ordering::Relaxed};

use cobble_host::disk::LARGE_TABLE;
use rust_rocksdb::LiveFile;

use super::{
    engine::Engine,
    files::Kind,
    index::ALL_KEYS,
    page_cache::{drop_from_page_cache, drop_pages},
};
use crate::vfs::{Mode, REAL};

/// Twenty seconds of the peak, whose values members are likely to read.
const END_OF_LOG: u64 = 16 << 20;

pub struct Table {
    pub name: String,
    pub path: PathBuf,
    pub size: u64,
    pub first_key: Vec<u8>,
    last_key: Vec<u8>,
    /// Whether it may hold heads, which are worth the page cache even where they are not resident.
    has_heads: bool,
    pub is_resident: bool,
}

impl Table {
    pub fn has_only_places(&self) -> bool {
        [&self.first_key, &self.last_key].iter().all(|key| key.first() == Some(&LARGE_TABLE))
    }
}

/// Those that members' requests use most come first.
pub fn tables(engine: &Engine) -> Vec<Table> {
    let mut files = engine.index.db.live_files().unwrap_or_default();
    let lacks_heads = |file: &LiveFile| file.start_key.as_deref() >= Some(&[LARGE_TABLE]);
    files.sort_by(|a, b| (lacks_heads(a), a.level, &a.start_key).cmp(&(lacks_heads(b), b.level, &b.start_key)));
    let (memory, has_place_table) = (*engine.memory.lock(), engine.places.is_on());
    // The caches take about half of the memory, and leave as much to the page cache.
    let mut room = if has_place_table { memory.most_for_heads() } else { memory.caches };
    let table = |file: LiveFile| {
        let has_heads = !lacks_heads(&file);
        let LiveFile { name, size, start_key, end_key, .. } = file;
        let (path, size) = (engine.index.folder.join(name.trim_start_matches('/')), size as u64);
        let (first_key, last_key) = (start_key.unwrap_or_default(), end_key.unwrap_or_default());
        let is_resident = (has_heads || !has_place_table) && size <= room;
        room -= if is_resident { size } else { 0 };
        Table { name, path, size, first_key, last_key, has_heads, is_resident }
    };
    files.into_iter().map(table).collect()
}

/// Takes the files of the index that have no heads out of the page cache, if their last key is before `key`.
pub fn drop_tables_before(engine: &Engine, key: &[u8]) {
    let passed = tables(engine).into_iter().filter(|table| !table.has_heads && table.last_key[..] < *key);
    passed.flat_map(|table| REAL.open(&table.path, Mode::Read)).for_each(|file| drop_from_page_cache(&*file));
}

/// Has the caches leave room for the heads.
pub fn measure_heads(engine: &Engine) {
    let heads = tables(engine).iter().filter(|table| table.has_heads).map(|table| table.size).sum();
    engine.memory.lock().note_heads(heads);
    engine.divide_caches();
}

/// Takes out of the page cache whatever has only passed through it. Once that is full, Linux evicts by age, and the heads
/// that nobody has read for a minute go first.
pub fn make_room(engine: &Engine) {
    drop_tables_before(engine, &ALL_KEYS.end);
    measure_heads(engine);
    let files = engine.files.current();
    files.values().filter(|file| file.kind == Kind::Sorted).for_each(|file| drop_from_page_cache(&*file.file));
    let mut logs = files.values().filter(|file| file.kind == Kind::Log);
    if let Some(newest) = logs.next_back() {
        let written = newest.logged.as_ref().map_or(0, |logged| logged.load(Relaxed));
        drop_pages(&*newest.file, 0, written.saturating_sub(END_OF_LOG).max(1) as usize);
    }
    logs.for_each(|log| drop_from_page_cache(&*log.file));
}
