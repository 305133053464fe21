//! A copy of the cache of values on disk, which spares a node an hour of seeks after each start.
//!
//! The file has one chunk for each [segment](super::clock). Each chunk is written by itself, in place and without a
//! sync, so the file is never whole, and a crash is no different from a stop. Its **seal**, a checksum that only this
//! store makes, tells a sound chunk from one that is torn, damaged or another node's.
//!
//! Invariant: nothing depends on the file. It says only what once lay at some places. The index says where a row's value
//! lies now, and the [cache](super::cache) checks each value against that.

use std::{
    io,
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    clock::SEGMENT,
    engine::Engine,
    index::Index,
    page_cache::{PAGE, drop_from_page_cache, drop_pages, read_in_haste},
};
use crate::{
    Reserve,
    scheduler::CHUNK,
    vfs::{Fs, Mode},
};

/// Another layout of the file takes another name.
const NAME: &str = "saved-cache";
/// The checksum of the rest of the chunk's bytes, and the length of its records.
const SEAL: usize = CHUNK - SEGMENT;
/// A start reads this many in 20 s.
const MOST_SEGMENTS: usize = 2048;
/// A spinning disk then gives the reading three quarters of its time, and a commit's every step waits for 70 ms.
const CHUNKS_AT_ONCE: usize = 8;
/// So many values fill a segment. Saving then costs one operation for as many seeks, and an idle node none.
pub const CHANGES_PER_SAVE: u64 = 256;
/// The file is deleted once the disk has less than this left for members' data.
const LEAST_ROOM: u64 = 256 << 20;

pub fn path_in(dir: &Path) -> PathBuf {
    dir.join(NAME)
}

fn seal(store: u64, records: &[u8]) -> Vec<u8> {
    let mut chunk = [&[0; 8], &(records.len() as u64).to_be_bytes(), records].concat();
    let checksum = xxh3_64_with_seed(&chunk[8..], store);
    chunk[..8].copy_from_slice(&checksum.to_be_bytes());
    // The rest of a page would have to be read first.
    chunk.resize(chunk.len().next_multiple_of(PAGE), 0);
    chunk
}

fn unseal(store: u64, chunk: &[u8]) -> Option<&[u8]> {
    let (&checksum, rest) = chunk.split_first_chunk()?;
    let len = usize::try_from(u64::from_be_bytes(*rest.first_chunk()?)).ok()?;
    let records = chunk.get(SEAL..)?.get(..len)?;
    (xxh3_64_with_seed(&chunk[8..SEAL + len], store) == u64::from_be_bytes(checksum)).then_some(records)
}

/// Deletes the file in `dir` if its disk is nearly full, and returns whether there was one.
pub fn give_way(fs: Fs, dir: &Path, room: &Reserve) -> bool {
    room.measure();
    room.free_for_blocks() < LEAST_ROOM && fs.remove(&path_in(dir)).is_ok()
}

/// Fills the cache from the file, until it is full or `go_on` says no, and returns how many values that has added. It
/// must come before the first [`save`].
pub fn restore(engine: &Engine<impl Index>, go_on: impl Fn() -> bool) -> io::Result<usize> {
    let mut added = 0;
    let file = engine.files.fs().open(&path_in(&engine.files.home.path), Mode::Read)?;
    let outcome = read_in_haste(&*file, CHUNKS_AT_ONCE, |offset, chunk| {
        let (number, files) = (offset as usize / CHUNK, engine.files.current());
        let records = unseal(engine.opened_at.store, chunk);
        drop_pages(&*file, offset, CHUNK);
        let mut clock = engine.values.popular.lock();
        if let Some(records) = records {
            added += clock.restore(number, records, |place| files.contains_key(&place.file));
        }
        clock.can_grow() && number + 1 < MOST_SEGMENTS && go_on()
    });
    drop_from_page_cache(&*file);
    outcome.map(|()| added)
}

/// Writes the segment that has changed most, unless the whole file would leave too little of `free` bytes.
pub fn save(engine: &Engine<impl Index>, free: u64) -> io::Result<()> {
    let (fs, path) = (engine.files.fs(), path_in(&engine.files.home.path));
    let len = fs.stat(&path).map_or(0, |found| found.len);
    let mut clock = engine.values.popular.lock();
    if len == 0 {
        clock.forget_saving();
    }
    let growth = ((clock.segment_count().min(MOST_SEGMENTS) * CHUNK) as u64).saturating_sub(len);
    let segment = (free >= LEAST_ROOM + growth).then(|| clock.take_most_changed(MOST_SEGMENTS)).flatten();
    let Some((number, records)) = segment else { return Ok(()) };
    let end = (clock.end_of_saved() * CHUNK) as u64;
    drop(clock);
    let chunk = seal(engine.opened_at.store, &records);
    engine.files.home.check()?;
    let file = fs.open(&path, Mode::Write)?;
    if len > end {
        file.set_len(end)?;
    }
    engine.disk.in_background(|| {
        file.write(&chunk, (number * CHUNK) as u64)?;
        // This starts the writing of these pages, and drops those of the last call.
        drop_from_page_cache(&*file);
        Ok(())
    })
}
