//! A **salvage**: making a new index from all that can be read of one that its [parity] cannot repair.
//!
//! RocksDB can neither drop a bad block nor compact past it. So the rows are copied out, from both sides of each bad
//! spot up to the last row that can be read. What lies between is a lost range, and is filled from the
//! [sound blocks](super::sound_blocks) of all its files.
//!
//! Invariant: outside the lost ranges the new index equals the old one. The old one stays until the new one has been
//! read back and the lost ranges have failed once more, so that a loose cable is not taken for damage.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use cobble_host::{DiskError, disk::LOST_TABLE};
use cobble_model::ranges::{Ranges, only};
use rust_rocksdb::{DB, ReadOptions};

use super::{
    engine_error, file_error,
    index::{ALL_KEYS, CHECKPOINT_ROWS, HAS_LOSSES_ROW, LOSSES_ROW, decode, tables, unlogged},
    options,
    page_cache::read_what_is_readable,
    parity::{self, Outcome},
    precheck::precheck,
    sound_blocks::{Put, SoundBlocks},
};
use crate::vfs::REAL;

/// A range that fails at both ends is halved this many times in search of rows that RocksDB can reach, as between two
/// bad parts of a table's own index. On a real disk, each read of a bad sector takes seconds.
const HALVINGS: u32 = 2;

/// An empty file in the index's folder, which asks the next start for a salvage.
pub fn request(index: &Path) -> PathBuf {
    index.join("DAMAGED")
}

pub fn size_of_tables(folder: &Path) -> io::Result<u64> {
    Ok(tables(folder)?.iter().filter_map(|table| table.metadata().ok()).map(|found| found.len()).sum())
}

/// Whether the disk gives back every byte of the tables, and every block passes its checksum.
pub fn finds_no_flaw(index: &Path) -> bool {
    let is_readable =
        |table: &PathBuf| File::open(table).is_ok_and(|file| read_what_is_readable(&file, 0).1.is_empty());
    tables(index).is_ok_and(|tables| tables.iter().all(is_readable))
        && open_to_read(index).is_ok_and(|db| db.is_some_and(|db| db.verify_checksum().is_ok()))
}

/// The new index, the old one on its way out, and one that only release 0.2 makes.
fn work_folders(index: &Path) -> [PathBuf; 3] {
    ["new", "old", "sound"].map(|extension| index.with_extension(extension))
}

/// Finishes or undoes a salvage, however far it came.
pub fn tidy(index: &Path) -> io::Result<()> {
    let [new, old, sound] = work_folders(index);
    if old.try_exists()? && !index.try_exists()? {
        fs::rename(&new, index)?;
    }
    if old.try_exists()? {
        REAL.sync_folder(&index.join(".."))?;
    }
    [new, old, sound].iter().filter(|folder| folder.exists()).try_for_each(fs::remove_dir_all)
}

/// Salvages the index. After an error it is as it was.
pub fn salvage(index: &Path) -> Result<(), DiskError> {
    let [new, old, _] = work_folders(index);
    let replaced = copy_index(index, &new).and_then(|lost| {
        fs::rename(index, old).map_err(file_error)?;
        let outcome = match lost.iter().count() {
            0 => "with all its rows".into(),
            ranges => format!("but {ranges} ranges of rows could not be read, and are being mended"),
        };
        tracing::warn!("salvaged {}, {outcome}; check this disk", index.display());
        Ok(())
    });
    tidy(index).map_err(file_error).and(replaced)
}

fn copy_index(index: &Path, to: &Path) -> Result<Ranges, DiskError> {
    let new = DB::open(&options::salvage(true), to).map_err(engine_error)?;
    let put = |key: &[u8], value: &[u8]| new.put_opt(key, value, &unlogged()).map_err(engine_error);
    let lost = copy_rows(index, &put)?;

    let get = |key| new.get(key).map_err(engine_error);
    let earlier = get(LOSSES_ROW)?.map(|encoded| decode(&encoded)).transpose()?.unwrap_or_default();
    let mut losses = lost.clone().union(&earlier);
    let [first, second] = CHECKPOINT_ROWS;
    match CHECKPOINT_ROWS.into_iter().find(|key| !lost.overlaps(only(key))) {
        Some(key) => get(key)?.into_iter().try_for_each(|found| put(first, &found).and(put(second, &found)))?,
        // Replaying from an old checkpoint may bring back any old row.
        None => losses = ALL_KEYS.into(),
    }
    if lost.overlaps(Bytes::from_static(LOSSES_ROW)..vec![LOST_TABLE + 1].into()) && get(HAS_LOSSES_ROW)?.is_some() {
        losses = ALL_KEYS.into();
    }
    if !losses.is_empty() {
        put(HAS_LOSSES_ROW, &[])?;
    }
    put(LOSSES_ROW, &postcard::to_stdvec(&losses).expect("ranges can be encoded"))?;
    new.flush().and_then(|()| new.verify_checksum()).map_err(engine_error)?;
    drop(new);
    DB::open_for_read_only(&options::salvage(false), to, false).map_err(engine_error)?;

    if let Some(old) = open_to_read(index)? {
        for range in lost.iter() {
            if copy_ends(&old, range.clone(), &|_, _| Ok(()))? != Some(range) {
                return Err(DiskError::Io("its read errors come and go".into()));
            }
        }
    }
    Ok(lost)
}

/// Copies all that can be read, and returns the lost ranges.
fn copy_rows(index: &Path, put: Put) -> Result<Ranges, DiskError> {
    let (old, mut lost) = (open_to_read(index)?, Ranges::default());
    let rest = old.as_ref().map_or(Ok(Some(ALL_KEYS)), |old| copy_ends(old, ALL_KEYS, put))?;
    let Some(rest) = rest else { return Ok(lost) };
    let sound = SoundBlocks::find(&tables(index).map_err(file_error)?, &rest.clone().into())?;
    if let Some(old) = old {
        let mut start = rest.start.clone();
        for end in
            sound.after_damage.range(only(&rest.start).end.min(rest.end.clone())..rest.end.clone()).chain([&rest.end])
        {
            rescue(&old, std::mem::replace(&mut start, end.clone())..end.clone(), HALVINGS, put, &mut lost)?;
        }
    } else {
        lost.extend([rest]);
    }
    sound.copy(&lost, put).map(|()| lost)
}

fn unless_damaged<T>(outcome: Result<T, rust_rocksdb::Error>) -> Result<Option<T>, DiskError> {
    match outcome.map_err(engine_error) {
        Err(DiskError::Corrupt(_)) => Ok(None),
        other => other.map(Some),
    }
}

fn open_to_read(index: &Path) -> Result<Option<DB>, DiskError> {
    match check_manifest(index) {
        Err(DiskError::Corrupt(_)) => Ok(None),
        checked => {
            checked.and_then(|()| unless_damaged(DB::open_for_read_only(&options::salvage(false), index, false)))
        }
    }
}

pub fn check_manifest(index: &Path) -> Result<(), DiskError> {
    let repaired = match parity::repair_manifest(index) {
        Ok(Outcome::BeyondRepair) => Err(io::Error::other("the manifest does not match its parity")),
        other => other.map(drop),
    };
    repaired.and_then(|()| precheck(index)).map_err(|error| match error.kind() {
        io::ErrorKind::PermissionDenied | io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            file_error(error)
        }
        _ => DiskError::Corrupt(error.to_string()),
    })
}

/// Copies what can be read of `range`, and adds the rest to `lost`.
fn rescue(from: &DB, range: Range<Bytes>, halvings: u32, put: Put, lost: &mut Ranges) -> Result<(), DiskError> {
    let Some(rest) = copy_ends(from, range.clone(), put)? else { return Ok(()) };
    let halvings = if rest == range { halvings } else { HALVINGS };
    let Some(middle) = middle(&rest).filter(|_| halvings > 0) else {
        lost.extend([rest]);
        return Ok(());
    };
    let halves = [rest.start..middle.clone(), middle..rest.end];
    halves.into_iter().try_for_each(|half| rescue(from, half, halvings - 1, put, lost))
}

/// Copies forward from the start and backward from the end, each up to a failure. Returns what is left between.
fn copy_ends(from: &DB, mut range: Range<Bytes>, put: Put) -> Result<Option<Range<Bytes>>, DiskError> {
    for is_forward in [true, false] {
        let mut options = ReadOptions::default();
        options.set_iterate_lower_bound(range.start.to_vec());
        options.set_iterate_upper_bound(range.end.to_vec());
        let mut rows = from.raw_iterator_opt(options);
        if is_forward {
            rows.seek_to_first()
        } else {
            rows.seek_to_last()
        };
        while let Some((key, value)) = rows.item() {
            put(key, value)?;
            if is_forward {
                range.start = only(key).end;
                rows.next();
            } else {
                range.end = only(key).start;
                rows.prev();
            }
        }
        if unless_damaged(rows.status())?.is_some() || range.is_empty() {
            return Ok(None);
        }
    }
    Ok(Some(range))
}

fn middle(Range { start, end }: &Range<Bytes>) -> Option<Bytes> {
    let shared = start.iter().zip(end).take_while(|(a, b)| a == b).count();
    let number = |key: &Bytes| u64::from_be_bytes(std::array::from_fn(|at| key.get(shared + at).copied().unwrap_or(0)));
    let middle = Bytes::from([&start[..shared], &number(start).midpoint(number(end)).to_be_bytes()].concat());
    (*start < middle && middle < *end).then_some(middle)
}
