//! Patrol reads: reading the index's files through, again and again, to keep them in the page cache and to notice
//! damage.
//!
//! After a start this replaces a seek for each of their pages. Later it keeps the pages that are seldom used from being
//! pushed out by what is used only once. But a cached file hides the disk under it, so each round takes one file from
//! the disk again. The files never change, and one whose checksum has is damaged.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use crc_fast::{CrcAlgorithm, Digest};
use rustix::fs::{Advice, fadvise};

use super::{
    engine::Engine,
    page_cache::{drop_from_page_cache, drop_pages},
    residency::{Table, tables},
};
use crate::scheduler::{CHUNK, with_traffic};

/// Reading the page cache at this pace, in bytes a second, takes under a hundredth of a core.
const PACE: f64 = 10e6;
const SHORTEST_PAUSE: Duration = Duration::from_secs(20);
/// Between rounds it reads new files this often, since Linux would evict those first.
const NEW_FILES_EVERY: Duration = Duration::from_secs(1);
/// Lookups in a file seek until it is back in the page cache. So a slow disk that members use reads one only this
/// seldom.
const ROUNDS_PER_TURN: usize = 90;
/// What is read at once in looking for gaps. It can have four.
const PROBE: usize = 32 << 10;

#[derive(Default)]
pub struct Patrol {
    /// `None` until the first round.
    next: Option<Instant>,
    looked_at: Option<Instant>,
    rounds: usize,
    /// How many files have been taken from the disk again.
    turns: usize,
    checksums: BTreeMap<String, u64>,
}

impl Patrol {
    /// Reads all the files if that is due, and otherwise the new ones. It gives up as soon as `go_on` says no.
    pub fn go_round_if_due(&mut self, engine: &Engine, go_on: impl Fn() -> bool) {
        if self.next.is_none_or(|next| Instant::now() >= next) {
            self.go_round(engine, go_on);
        } else if engine.places.is_on() && self.looked_at.is_none_or(|at| at.elapsed() >= NEW_FILES_EVERY) {
            let mut new = tables(engine);
            new.retain(|table| table.is_resident && !self.checksums.contains_key(&table.name));
            new.iter().for_each(|table| self.check(table, false, engine, &go_on));
            self.looked_at = Some(Instant::now());
        }
    }

    fn go_round(&mut self, engine: &Engine, go_on: impl Fn() -> bool) {
        let tables = tables(engine);
        self.checksums.retain(|name, _| tables.iter().any(|table| table.name == *name));
        let has_turn = self.rounds > 0 && (!engine.disk.is_contended() || self.rounds.is_multiple_of(ROUNDS_PER_TURN));
        self.turns += usize::from(has_turn);
        for (index, table) in tables.iter().enumerate() {
            let is_its_turn = has_turn && index == self.turns % tables.len();
            if (table.is_resident || is_its_turn) && go_on() {
                self.check(table, is_its_turn, engine, &go_on);
            }
        }
        let total: u64 = tables.iter().filter(|table| table.is_resident).map(|table| table.size).sum();
        self.rounds += 1;
        self.next = Some(Instant::now() + Duration::from_secs_f64(total as f64 / PACE).max(SHORTEST_PAUSE));
    }

    fn check(&mut self, table: &Table, is_from_the_disk: bool, engine: &Engine, go_on: impl Fn() -> bool) {
        // Compaction may have deleted it.
        let Ok(file) = File::open(&table.path) else { return };
        if is_from_the_disk {
            drop_from_page_cache(&file);
        }
        match self.read_through(&file, self.rounds > 0 && !is_from_the_disk, engine, &go_on) {
            _ if !go_on() => return,
            Ok(sum) if *self.checksums.entry(table.name.clone()).or_insert(sum) == sum => {}
            Ok(_) => engine.index.note_damage(format_args!("{} has changed", table.name)),
            Err(error) => engine.index.note_damage(format_args!("{}: {error}", table.name)),
        }
        if !table.is_resident {
            drop_from_page_cache(&file);
        }
    }

    fn read_through(
        &self,
        file: &File,
        was_cached: bool,
        engine: &Engine,
        go_on: impl Fn() -> bool,
    ) -> io::Result<u64> {
        let (mut chunk, mut digest, mut offset) = (vec![0; CHUNK], Digest::new(CrcAlgorithm::Crc32Iscsi), 0);
        // Reading ahead would hand the disk several requests at once.
        let _ = fadvise(file, 0, None, Advice::Random);
        while go_on() {
            let mut read = || {
                if was_cached && engine.disk.is_contended() {
                    drop_if_it_has_gaps(file, offset, &mut chunk);
                }
                // Linux protects a page once it has been read twice. After one read it may be gone by the next round.
                file.read_at(&mut chunk, offset).and_then(|_| file.read_at(&mut chunk, offset))
            };
            // The first round does not yield to members: until it ends, each of their reads costs several seeks.
            let len = if self.rounds == 0 { read() } else { engine.disk.in_background(read) }?;
            if len == 0 {
                break;
            }
            digest.update(&chunk[..len]);
            offset += len as u64;
        }
        Ok(digest.finalize())
    }
}

/// The kernel sends a request for each run of pages that it has evicted, all at once. A chunk can have over a hundred,
/// behind which a sync waits for most of a second. Once it is wholly dropped, it is one request.
fn drop_if_it_has_gaps(file: &File, offset: u64, buffer: &mut [u8]) {
    let mut reaches_the_disk = |at| with_traffic(|| file.read_at(&mut buffer[..PROBE], offset + at as u64)).1.bytes > 0;
    if (0..CHUNK).step_by(PROBE).any(&mut reaches_the_disk) {
        drop_pages(file, offset, CHUNK);
    }
}

#[test]
fn damage_to_the_index_is_noticed_although_the_caches_hide_it() {
    let dir = tempfile::tempdir().unwrap();
    let engine = Engine::open(dir.path(), super::tasks::channel().0).unwrap();
    let mut patrol = Patrol::default();
    let mut finds_damage = || {
        patrol.next = None;
        patrol.go_round_if_due(&engine, || true);
        engine.index.is_rotten()
    };
    assert!(!finds_damage() && !finds_damage());
    let table = engine.index.folder.join(engine.index.db.live_files().unwrap()[0].name.trim_start_matches('/'));
    File::options().write(true).open(table).unwrap().write_all_at(b"damage", 0).unwrap();
    assert!(finds_damage());
}

#[test]
fn the_first_round_reads_as_much_of_the_index_as_the_caches_size_allows() {
    let dir = tempfile::tempdir().unwrap();
    let engine = Engine::open(dir.path(), super::tasks::channel().0).unwrap();
    let mut value = vec![0; 64 << 10];
    for number in 0..1000 {
        let mut row = rust_rocksdb::WriteBatch::default();
        rand::fill(&mut value[..]);
        row.put(format!("e{number:04}"), &value);
        super::index::Index::write(&engine.index, row).unwrap();
    }
    engine.index.db.compact_range(None::<&[u8]>, None::<&[u8]>);
    let unread_with = |cache_size| {
        let mut patrol = Patrol::default();
        engine.set_memory(cache_size, cache_size);
        patrol.go_round_if_due(&engine, || true);
        engine.index.db.live_files().unwrap().len() - patrol.checksums.len()
    };
    assert!(unread_with(0) > 0);
    assert_eq!(unread_with(1 << 30), 0);
}

#[test]
fn a_chunk_with_gaps_is_read_whole_and_one_without_is_not_read_at_all() {
    use super::page_cache::PAGE;

    let (file, mut chunk) = (tempfile::tempfile().unwrap(), vec![1; CHUNK]);
    file.write_all_at(&chunk, 0).and(file.sync_all()).unwrap();
    fadvise(&file, 0, None, Advice::Random).unwrap();
    drop_from_page_cache(&file);
    let mut bytes_from_the_disk = || {
        drop_if_it_has_gaps(&file, 0, &mut chunk);
        with_traffic(|| file.read_exact_at(&mut chunk, 0).unwrap()).1.bytes
    };
    // Nothing, if the file system is in memory.
    let whole = bytes_from_the_disk();
    assert_eq!(bytes_from_the_disk(), 0);
    (CHUNK / 2..CHUNK).step_by(2 * PAGE).for_each(|at| drop_pages(&file, at as u64, 1));
    assert!(bytes_from_the_disk() >= whole * 3 / 4);
}
