//! Reed-Solomon parity for the files of the index, so that a bad sector in one costs no row at all.
//!
//! A few sectors of such a file, like its footer, are needed to read any of it, and a new file holds rows from the
//! whole range of keys. Without parity, one bad sector on each of two nodes could stop every request until an operator
//! acts.
//!
//! A file is cut into stripes, and a stripe into shards. Its parity file has [`PARITY_SHARDS`] records for each stripe.
//! Each is padded to whole pages and carries the checksums of all the stripe's shards, so that any one can tell which
//! are bad.
//!
//! Invariant: a file is replaced only by the very bytes that it had when its parity was made.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use rust_rocksdb::DB;
use serde::{Deserialize, Serialize};

use super::{
    files::checksum,
    index::tables,
    page_cache::{PAGE, read_what_is_readable},
};
use crate::{
    Reserve,
    scheduler::{CHUNK, Scheduler},
    vfs::REAL,
};

/// The open index whose files get parity.
pub struct Protected<'a> {
    pub db: &'a DB,
    pub folder: &'a Path,
    pub size_of_tables: u64,
    pub room: &'a Reserve,
    pub disk: &'a Scheduler,
}

/// So many bad spots in a stripe and its parity together can be repaired. For a large file that costs a sixteenth more
/// room.
const PARITY_SHARDS: usize = 16;
const DATA_SHARDS: usize = 256;
const STRIPE: usize = 4 << 20;
/// The library wants shards of a multiple of this.
const SHARD_UNIT: usize = 64;
/// Parity may use the reserve, but leaves this much to deletions.
const LEAST_ROOM: u64 = 2 << 20;

#[derive(Serialize, Deserialize)]
struct ParityRecord {
    /// How much of the file is covered. An older release may have appended to its manifest since.
    covered: usize,
    stripe: usize,
    checksums: Vec<u32>,
    number: usize,
    shard: Bytes,
}

fn folder(index: &Path) -> PathBuf {
    index.join("parity")
}

fn parity_of(file: &Path) -> PathBuf {
    folder(file.parent().unwrap_or(file)).join(file.file_name().unwrap_or_default()).with_added_extension("parity")
}

/// Whole pages, so that a bad sector lies in one shard.
fn shard_size(stripe_len: usize) -> usize {
    stripe_len.div_ceil(DATA_SHARDS).next_multiple_of(PAGE).min(stripe_len.next_multiple_of(SHARD_UNIT))
}

fn padded(shard: &[u8], size: usize) -> Vec<u8> {
    [shard, &vec![0; size - shard.len()]].concat()
}

/// The parity of one stripe, as it lies on disk.
fn encode(covered: usize, stripe: usize, bytes: &[u8]) -> io::Result<Vec<u8>> {
    let size = shard_size(bytes.len());
    let checksums: Vec<u32> = bytes.chunks(size).map(|shard| checksum(&[shard])).collect();
    let shards = bytes.chunks(size).map(|shard| padded(shard, size));
    let parity = reed_solomon_simd::encode(checksums.len(), PARITY_SHARDS, shards).map_err(io::Error::other)?;
    let mut pages = Vec::new();
    for (number, shard) in parity.into_iter().enumerate() {
        let record = ParityRecord { covered, stripe, checksums: checksums.clone(), number, shard: shard.into() };
        let record = postcard::to_stdvec(&record).map_err(io::Error::other)?;
        pages = postcard::to_extend(&(checksum(&[&record]), Bytes::from(record)), pages).map_err(io::Error::other)?;
        pages.resize(pages.len().next_multiple_of(PAGE), 0);
    }
    Ok(pages)
}

/// The records of a file's parity that are sound.
fn records_of(file: &Path) -> Vec<ParityRecord> {
    let pages = File::open(parity_of(file)).map(|parity| read_what_is_readable(&parity, 0).0).unwrap_or_default();
    let record_at = |offset: usize| {
        let (sum, record): (u32, &[u8]) = postcard::from_bytes(&pages[offset..]).ok()?;
        postcard::from_bytes(record).ok().filter(|_| checksum(&[record]) == sum)
    };
    (0..pages.len()).step_by(PAGE).filter_map(record_at).collect()
}

/// Puts the stripe's bad shards right. `None` if there are too many.
fn repair_stripe(bytes: &mut [u8], records: &[&ParityRecord]) -> Option<()> {
    let (size, checksums) = (shard_size(bytes.len()), &records.first()?.checksums);
    let sound = bytes.chunks(size).enumerate().filter(|(at, shard)| checksums.get(*at) == Some(&checksum(&[shard])));
    let sound = sound.map(|(at, shard)| (at, padded(shard, size)));
    let parity = records.iter().map(|record| (record.number, &record.shard));
    for (at, shard) in reed_solomon_simd::decode(checksums.len(), PARITY_SHARDS, sound, parity).ok()? {
        let place = bytes.chunks_mut(size).nth(at)?;
        place.copy_from_slice(&shard[..place.len()]);
    }
    bytes.chunks(size).map(|shard| checksum(&[shard])).eq(checksums.iter().copied()).then_some(())
}

/// What a file turned out to be. The worst comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// As far as its parity tells, if it has any.
    Sound,
    Repaired,
    BeyondRepair,
}

fn repair_file(path: &Path) -> io::Result<Outcome> {
    let records = records_of(path);
    let Some(covered) = records.first().map(|record| record.covered) else { return Ok(Outcome::Sound) };
    let (found, unreadable) = read_what_is_readable(&File::open(path)?, 0);
    let mut bytes = padded(&found, covered.max(found.len()));
    for (stripe, part) in bytes[..covered].chunks_mut(STRIPE).enumerate() {
        let records: Vec<_> = records.iter().filter(|record| record.stripe == stripe).collect();
        if repair_stripe(part, &records).is_none() {
            return Ok(Outcome::BeyondRepair);
        }
    }
    if unreadable.last().is_some_and(|page| (page + PAGE).min(bytes.len()) > covered) {
        return Ok(Outcome::BeyondRepair);
    }
    if bytes == found && unreadable.is_empty() {
        return Ok(Outcome::Sound);
    }
    // A new file lies in other sectors.
    replace(path, |file| file.write_all(&bytes))?;
    tracing::warn!("salvaged {} from its parity, with all its rows; check this disk", path.display());
    Ok(Outcome::Repaired)
}

fn replace(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    let draft = path.with_file_name("draft");
    let written = File::create(&draft).and_then(|mut file| fill(&mut file).and_then(|()| file.sync_data()));
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| _ = fs::remove_file(&draft))
}

/// Repairs the table files of an index that is not open.
pub fn repair_tables(index: &Path) -> Outcome {
    let Ok(tables) = tables(index) else { return Outcome::BeyondRepair };
    tables.iter().map(|table| repair_file(table).unwrap_or(Outcome::BeyondRepair)).max().unwrap_or(Outcome::Sound)
}

/// Repairs the manifest. Call it before every opening, since RocksDB may take damage to its manifest for a torn write,
/// and say nothing.
pub fn repair_manifest(index: &Path) -> io::Result<Outcome> {
    let names = fs::read_dir(index)?.map(|file| Ok(file?.file_name())).collect::<io::Result<Vec<_>>>()?;
    let names = names.into_iter().filter_map(|name| name.into_string().ok());
    let newest = names.filter(|name| name.starts_with("MANIFEST-")).max_by_key(|name| (name.len(), name.clone()));
    // Only a manifest that has been in use has parity.
    let name = match newest {
        Some(name) if parity_of(&index.join(&name)).try_exists()? => name,
        _ => return Ok(Outcome::Sound),
    };
    let (current, pointer) = (index.join("CURRENT"), format!("{name}\n"));
    let outcome = repair_file(&index.join(name))?;
    if fs::read(&current).is_ok_and(|found| found == pointer.as_bytes()) {
        return Ok(outcome);
    }
    replace(&current, |file| file.write_all(pointer.as_bytes()))?;
    Ok(outcome.max(Outcome::Repaired))
}

/// Deletes the parity of files that are gone, whose names RocksDB may use again after a start.
pub fn tidy(index: &Path) -> io::Result<()> {
    let folder = folder(index);
    if !folder.try_exists()? {
        return Ok(());
    }
    for parity in fs::read_dir(&folder)? {
        let parity = parity?.path();
        if !index.join(parity.file_stem().unwrap_or_default()).try_exists()? {
            fs::remove_file(parity)?;
        }
    }
    REAL.sync_folder(&folder)
}

/// Keeps the parity of an open index up to date.
#[derive(Default)]
pub struct Parity {
    /// The manifest, as far as it is covered.
    manifest: PathBuf,
    covered: usize,
    checksum: u32,
    /// RocksDB shows a new table only some time after the manifest names it.
    size_of_tables: Option<u64>,
}

impl Parity {
    /// Brings the parity up to date. It is cheap if nothing has changed.
    pub fn update(&mut self, open: &Protected, note_damage: impl Fn(&str)) -> io::Result<()> {
        let (index, size_of_tables) = (open.folder, Some(open.size_of_tables));
        let manifest = index.join(fs::read_to_string(index.join("CURRENT"))?.trim_end());
        let (covered, sum) = if manifest == self.manifest { (self.covered, self.checksum) } else { (0, checksum(&[])) };
        if (fs::metadata(&manifest)?.len(), size_of_tables) == (covered as u64, self.size_of_tables) {
            return Ok(());
        }
        let records = fs::read(&manifest)?;
        if records.get(..covered).is_none_or(|known| checksum(&[known]) != sum) {
            note_damage("its manifest has changed");
            return Ok(());
        }
        tidy(index)?;
        fs::create_dir_all(folder(index))?;
        if records.len() != covered {
            File::open(&manifest)?.sync_data()?;
            protect(open, &manifest, &records[..], records.len())?;
        }
        // Tables that find no room are tried again at the next call.
        *self = Self { manifest, covered: records.len(), checksum: checksum(&[&records]), size_of_tables: None };
        protect_tables(open)?;
        self.size_of_tables = size_of_tables;
        Ok(())
    }
}

/// One that fails does not hold up the others.
fn protect_tables(open: &Protected) -> io::Result<()> {
    let live = open.db.live_files().map_err(io::Error::other)?;
    let live = live.iter().map(|table| (open.folder.join(table.name.trim_start_matches('/')), table.size));
    let protect = |(table, size): (PathBuf, usize)| match File::open(&table) {
        // Compaction has deleted it meanwhile.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        file => protect(open, &table, file?, size),
    };
    let outcomes: Vec<_> = live.filter(|(table, _)| !parity_of(table).exists()).map(protect).collect();
    outcomes.into_iter().collect()
}

fn protect(open: &Protected, path: &Path, mut content: impl Read, len: usize) -> io::Result<()> {
    open.room.measure();
    if open.room.available() < LEAST_ROOM + (len / DATA_SHARDS * 2 * PARITY_SHARDS) as u64 {
        return Err(io::ErrorKind::StorageFull.into());
    }
    replace(&parity_of(path), |parity| {
        let mut buffer = vec![0; STRIPE.min(len)];
        for stripe in 0..len.div_ceil(STRIPE) {
            let bytes = &mut buffer[..STRIPE.min(len - stripe * STRIPE)];
            bytes.chunks_mut(CHUNK).try_for_each(|chunk| open.disk.in_background(|| content.read_exact(chunk)))?;
            parity.write_all(&encode(len, stripe, bytes)?)?;
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_file_of_any_size_is_repaired_up_to_the_limit_and_left_alone_beyond_it() {
        let (dir, mut dice) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(0));
        let engine = super::super::engine::Engine::open(dir.path(), super::super::tasks::channel().0).unwrap();
        let path = engine.index.folder.join("file");
        super::super::index::Index::update_parity(&engine.index).unwrap();
        for len in [1, 63, PAGE, PAGE + 1, 200_000, STRIPE, 2 * STRIPE + 5] {
            let mut bytes = vec![0; len];
            dice.fill(&mut bytes[..]);
            fs::write(&path, &bytes).unwrap();
            protect(&engine.index.protected(), &path, &bytes[..], len).unwrap();
            assert_eq!(repair_file(&path).unwrap(), Outcome::Sound);
            for (file, spots) in [(&path, 10), (&parity_of(&path), PARITY_SHARDS - 10)] {
                let mut damaged = fs::read(file).unwrap();
                let len = damaged.len();
                (0..spots).map(|_| dice.random_range(0..len)).for_each(|at| damaged[at] = damaged[at].wrapping_add(1));
                fs::write(file, damaged).unwrap();
            }
            assert_eq!(repair_file(&path).unwrap(), Outcome::Repaired, "{len}");
            assert!(fs::read(&path).unwrap() == bytes, "{len}");

            let ruined = vec![7; len];
            fs::write(&path, &ruined).unwrap();
            if len > PARITY_SHARDS * PAGE {
                assert_eq!(repair_file(&path).unwrap(), Outcome::BeyondRepair);
                assert!(fs::read(&path).unwrap() == ruined);
            }
        }
    }
}
