//! Compaction: moving live values out of logs and out of wasteful files, into new files in the order of their keys.
//!
//! Invariant: a file is deleted only once the index on disk names no place in it. A value that cannot be read keeps its
//! row and its file, until the row is written again or deleted.

use std::{collections::BTreeMap, io, path::PathBuf, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use cobble_host::{DiskError, disk::LARGE_TABLE};
use cobble_model::mutation::{Limit, rule};

use super::{
    STAGED_TABLE,
    engine::Engine,
    file_error,
    files::{FileSet, Kind, Place, ValueFile, stretches},
    index::{Changes, Index},
    page_cache::{drop_from_page_cache, write_behind},
    tasks::Job,
};
use crate::scheduler::CHUNK;

/// The keys that one survey may hold in memory. It leaves other files to the next.
const MAX_KEYS: u64 = 250_000;
/// Those that it notes while it counts. Others cost a second reading of the index.
const NOTED_KEYS: Limit = Limit::new(MAX_KEYS as usize, 0);
/// Rows that are looked up or switched at once. A commit waits for at most one such step, about a millisecond.
const KEYS_PER_STEP: Limit = Limit::new(256, 2);
/// About 8 MB of the index, which is a second of background work.
const ROWS_PER_PAUSE: u64 = 1 << 17;
/// A file is too small to keep apart if it is under this fraction of a new one.
const SMALL_FILE: u64 = 8;
/// Compaction leaves one part in this many of a nearly full disk.
const LEFT_TO_COMMITS: u64 = 8;
/// What a value's row takes in the index besides its key, parity included.
const INDEX_ROW: u64 = 32;

pub struct Survey {
    pub jobs: Vec<Job>,
    pub large_rows: u64,
    /// Whether files were left for another survey.
    pub is_partial: bool,
    /// The logs that the start has put back, and that have live values.
    pub rescued_logs: Vec<PathBuf>,
}

#[derive(Clone, Copy, Default)]
struct Live {
    rows: u64,
    bytes: u64,
    /// What moving them would add to the index, until that is compacted.
    in_index: u64,
}

/// The keys of the live values in some files.
struct KeysByFile {
    keys: BTreeMap<u32, Vec<Bytes>>,
    count: u64,
}

impl KeysByFile {
    fn of(files: impl Iterator<Item = u32>) -> Self {
        Self { keys: files.map(|number| (number, Vec::new())).collect(), count: 0 }
    }

    fn note(&mut self, key: &[u8], place: Place) {
        if let Some(keys) = self.keys.get_mut(&place.file) {
            keys.push(Bytes::copy_from_slice(key));
            self.count += 1;
        }
    }

    /// Gives up the newest files for as long as the others have enough keys.
    fn trim(&mut self, enough: u64) {
        while let Some(newest) = self.keys.last_entry()
            && self.count - newest.get().len() as u64 >= enough
        {
            self.count -= newest.remove().len() as u64;
        }
    }
}

/// It gives up as soon as `go_on` says no.
pub fn visit_places(
    engine: &Engine<impl Index>,
    go_on: &impl Fn() -> io::Result<()>,
    mut visit: impl FnMut(&[u8], Place),
) -> Result<(), DiskError> {
    let mut rows = 0u64;
    engine.index.visit(&[LARGE_TABLE, STAGED_TABLE], &mut |key, place| {
        rows += 1;
        if rows.is_multiple_of(ROWS_PER_PAUSE) {
            go_on().map_err(file_error)?;
        }
        Place::decode(place).map(|it| visit(key, it))
    })
}

/// Counts what is live in each file, by reading the index. Counting at each deletion would make commits read.
/// A file is to be emptied if it is a log or suspect, or if more than one part in `tolerance` of it is dead.
pub fn survey(
    engine: &Engine<impl Index>,
    tolerance: u64,
    go_on: &impl Fn() -> io::Result<()>,
) -> Result<Survey, DiskError> {
    // No commit is under way now, so none will ever name a place in any of these files but the active one.
    let (files, active) = {
        let log = engine.log.lock();
        engine.removed.store(0, Relaxed);
        (engine.files.current(), log.active())
    };
    let (target, mut live) = (engine.files.target_size(), BTreeMap::<u32, Live>::new());
    let mut candidates: Vec<_> = files.values().collect();
    candidates.retain(|file| Some(file.number) != active || !rule("active_log_is_not_compacted"));
    // These will be emptied whatever the count shows. Noting their keys now mostly saves reading the index twice.
    let foreseen = candidates.iter().filter(|file| file.kind == Kind::Log || file.size() < target / SMALL_FILE);
    let mut noted = KeysByFile::of(foreseen.map(|file| file.number));
    noted.trim(NOTED_KEYS.count());
    visit_places(engine, go_on, |key, place| {
        noted.note(key, place);
        noted.trim(NOTED_KEYS.count());
        let live = live.entry(place.file).or_default();
        live.in_index += key.len() as u64 + INDEX_ROW;
        (live.rows, live.bytes) = (live.rows + 1, live.bytes + u64::from(place.len));
    })?;
    let restored = std::mem::take(&mut *engine.files.restored.lock()).into_iter();
    let rescued_logs = restored.filter_map(|(number, log)| live.contains_key(&number).then_some(log)).collect();

    let large_rows = live.values().map(|live| live.rows).sum();
    let live = |file: &ValueFile| live.get(&file.number).copied().unwrap_or_default();
    let is_due = |file: &ValueFile| {
        let is_wasteful =
            live(file).rows == 0 || file.size().saturating_sub(live(file).bytes) > file.size() / tolerance;
        file.kind == Kind::Log || is_wasteful || engine.files.is_suspect(file.number)
    };
    candidates.retain(|file| !engine.files.is_kept(file.number));
    candidates.retain(|file| is_due(file) || file.size() < target / SMALL_FILE);
    // Without room to compact the index, work that is meant to free room must not take more than it frees.
    if engine.index.is_tight() {
        let frees_room = |file: &ValueFile| file.size() >= live(file).bytes + live(file).in_index;
        candidates.retain(|file| file.kind == Kind::Log || frees_room(file) || engine.files.is_suspect(file.number));
    }

    // Files without a live value go first and alone, since a full disk may have room for the others only afterwards.
    let dead: Vec<_> = candidates.extract_if(.., |file| live(file).rows == 0).cloned().collect();
    let mut jobs = Vec::from_iter((!dead.is_empty()).then(|| Job { files: dead, keys: Vec::new() }));
    let (mut room, mut rows, mut is_partial) = (0, 0, false);
    for file in candidates {
        if rows >= MAX_KEYS {
            is_partial = true;
            break;
        }
        if rows == 0 || live(file).bytes > room {
            jobs.push(Job::default());
            room = target;
        }
        (room, rows) = (room.saturating_sub(live(file).bytes), rows + live(file).rows);
        jobs.last_mut().into_iter().for_each(|job| job.files.push(file.clone()));
    }
    // A small file alone would only become another.
    jobs.retain(|job| job.files.len() > 1 || is_due(&job.files[0]));

    let needed: Vec<u32> = jobs.iter().flat_map(|job| &job.files).map(|file| file.number).collect();
    if !needed.iter().all(|number| noted.keys.contains_key(number)) {
        noted = KeysByFile::of(needed.into_iter());
        visit_places(engine, go_on, |key, place| noted.note(key, place))?;
    }
    for job in &mut jobs {
        job.keys = job.files.iter().filter_map(|file| noted.keys.remove(&file.number)).flatten().collect();
    }
    Ok(Survey { jobs, large_rows, is_partial, rescued_logs })
}

/// Empties a job's files into a new one. It gives up, and leaves all as it was, as soon as `go_on` says no.
pub fn compact(
    engine: &Engine<impl Index>,
    mut job: Job,
    go_on: &impl Fn() -> io::Result<()>,
) -> Result<(), DiskError> {
    let current = engine.files.current();
    job.files.retain(|file| current.contains_key(&file.number) && !engine.files.is_kept(file.number));
    job.keys.sort_unstable();
    job.keys.dedup();
    let mut rows = Vec::new();
    for keys in job.keys.chunks(KEYS_PER_STEP.get()) {
        let places = keys.iter().zip(engine.disk.in_background(|| places(engine, keys))?);
        let is_moved = |place: &Place| job.files.iter().any(|file| file.number == place.file);
        rows.extend(places.filter_map(|(key, place)| Some((key.clone(), place.filter(is_moved)?))));
    }
    // Files that it has emptied before may still take their room, and so may these. Commits need some meanwhile.
    let moved: u64 = rows.iter().map(|(_, place)| u64::from(place.len)).sum();
    let left = engine.index.free_room();
    if moved + engine.files.lingering_size().min(LEFT_TO_COMMITS * moved) > left - left / LEFT_TO_COMMITS {
        return Err(DiskError::Full);
    }
    let (values, unreadable) = read(engine, &current, rows, go_on).map_err(file_error)?;
    job.files.retain(|file| {
        unreadable.iter().all(|place| place.file != file.number) || !rule("unread_value_keeps_its_file")
    });

    if values.is_empty() && job.files.is_empty() {
        return Ok(());
    }
    if !values.is_empty() {
        let sorted = engine.files.add(Kind::Sorted, None).map_err(file_error)?;
        write(engine, &sorted, &values, go_on).inspect_err(|_| engine.files.delete(&sorted)).map_err(file_error)?;
        let mut offset = 0;
        let mut moved = |(key, from, _): &(Bytes, Place, Bytes)| {
            offset += from.len;
            (key.clone(), *from, Place { file: sorted.number, offset: offset - from.len, ..*from })
        };
        let moves: Vec<_> = values.iter().map(&mut moved).collect();
        moves.chunks(KEYS_PER_STEP.get()).try_for_each(|moves| switch(engine, moves))?;
        if engine.disk.is_contended() {
            let lasting = moves.iter().zip(values).filter(|((key, ..), _)| key[0] == LARGE_TABLE);
            lasting.for_each(|((.., to), (.., value))| engine.values.offer(*to, &value));
        }
    }
    if rule("index_is_flushed_before_a_file_goes") {
        engine.index.flush()?;
    }
    // Room for the parity may come only from deleting these files.
    let _ = engine.index.update_parity();
    job.files.iter().for_each(|file| engine.files.delete(file));
    Ok(())
}

/// Looks up where these keys' values lie. It fills the cache, so that a second look at the same keys needs no disk,
/// however short the page cache is.
fn places<'a>(
    engine: &Engine<impl Index>,
    keys: impl IntoIterator<Item = &'a Bytes>,
) -> Result<Vec<Option<Place>>, DiskError> {
    let in_index = |key: &Bytes| engine.index.get(key)?.map(|place| Place::decode(&place)).transpose();
    keys.into_iter().map(|key| engine.places.get(key).map_or_else(|| in_index(key), |it| Ok(Some(it)))).collect()
}

type Values = Vec<(Bytes, Place, Bytes)>;

/// The values in the order of their keys, and the places of those that cannot be read.
fn read(
    engine: &Engine<impl Index>,
    files: &FileSet,
    rows: Vec<(Bytes, Place)>,
    go_on: &impl Fn() -> io::Result<()>,
) -> io::Result<(Values, Vec<Place>)> {
    let (mut values, mut unreadable) = (Vec::with_capacity(rows.len()), Vec::new());
    for stretch in stretches(rows) {
        go_on()?;
        for (key, place, value) in engine.disk.in_background(|| engine.files.read_stretch(files, stretch, &engine.disk))
        {
            match value {
                Ok(value) => values.push((key, place, value)),
                Err(_) => unreadable.push(place),
            }
        }
    }
    values.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    Ok((values, unreadable))
}

fn write(
    engine: &Engine<impl Index>,
    sorted: &ValueFile,
    values: &Values,
    go_on: &impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let (mut pending, mut offset) = (Vec::with_capacity(2 * CHUNK), 0);
    for (_, _, value) in values {
        pending.extend_from_slice(value);
        if pending.len() >= CHUNK {
            go_on()?;
            engine.disk.in_background(|| write_behind(&*sorted.file, &pending[..CHUNK], offset))?;
            pending.drain(..CHUNK);
            offset += CHUNK as u64;
        }
    }
    write_behind(&*sorted.file, &pending, offset)?;
    if rule("sorted_file_is_synced") {
        sorted.file.sync_data()?;
    }
    sorted.note_length(offset + pending.len() as u64);
    // Few of these values will be read soon, and on a slow disk the page cache is needed for the index.
    if engine.disk.is_contended() {
        drop_from_page_cache(&*sorted.file);
    }
    Ok(())
}

/// Points each row at its new place, unless a commit has changed it since.
fn switch<I: Index>(engine: &Engine<I>, moves: &[(Bytes, Place, Place)]) -> Result<(), DiskError> {
    let keys = || moves.iter().map(|(key, ..)| key);
    // Any wait for the disk happens here, and not while commits are locked out.
    engine.disk.in_background(|| places(engine, keys()))?;
    engine.index.resume()?;
    let (_alone, mut changes, mut moved) = (engine.changing_index.lock(), I::Changes::default(), Vec::new());
    for ((key, from, to), now) in moves.iter().zip(places(engine, keys())?) {
        if now == Some(*from) || !rule("changed_row_is_not_moved") {
            changes.put(key, &to.encode());
            engine.values.was_moved(*from, *to);
            moved.push((key, Some(*to)));
        }
    }
    engine.places.around(&[], moved.into_iter(), || engine.lookups.around(Some(keys()), || engine.index.write(changes)))
}

#[test]
fn a_file_keeps_all_its_keys_or_is_given_up_and_the_oldest_are_kept() {
    let mut noted = KeysByFile::of([1, 2, 4, 5].into_iter());
    for file in (0..100).map(|row| 5 - row % 5) {
        noted.note(b"key", Place::of(b"key", b"", (file, 0)));
        noted.trim(30);
    }
    assert_eq!(Vec::from_iter(noted.keys.iter().map(|(&file, keys)| (file, keys.len()))), [(1, 20), (2, 20)]);
}
