//! Where each block of one disk lies. Five million would not fit in a node's memory, so it is a database of its own.
//!
//! It holds nothing that the packs do not, so one that is damaged is thrown away and made again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cobble_host::DiskError;
use cobble_model::{BlockHash, PartitionId};
use parking_lot::Mutex;
use rust_rocksdb::{DB, ErrorKind, WriteBatch, WriteOptions};

use super::pack::{self, Name, Place};
use crate::{
    rows::{engine_error, options, precheck::precheck},
    watchdog::next_step,
};

/// The first byte of a row's key. The values are part of the disk format.
const BLOCK: u8 = b'b';
/// For each pack, the bytes that its indexed records take.
const LIVE: u8 = b'l';
/// The place up to which the index covers the packs.
const END: u8 = b'e';
/// The packs that may hold records which it does not name.
const UNREAD: u8 = b'u';
/// The partitions in which it may name records that the packs lack.
const DOUBTED: u8 = b'd';
/// See [`super::anchor`].
const ANCHOR: u8 = b'a';

pub struct Index {
    db: DB,
    path: PathBuf,
    /// Open, so that no other folder can get its inode.
    folder: File,
    is_read_only: bool,
    trouble: Mutex<Option<Trouble>>,
    halted: AtomicBool,
}

/// Why an index has to be opened again, the gravest last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// Nothing suggests that its files are damaged.
    Other,
    Unreadable,
    Damaged,
}

/// Changes that take effect together.
#[derive(Default)]
pub struct Changes {
    /// `None` forgets the block.
    pub places: BTreeMap<Name, Option<Place>>,
    /// 0 forgets the pack.
    pub live: BTreeMap<u32, u32>,
    pub unread: BTreeMap<u32, bool>,
    pub doubted: BTreeMap<PartitionId, bool>,
}

impl Index {
    pub fn open(path: &Path) -> io::Result<Self> {
        precheck(path)?;
        Self::new(DB::open(&options::block_index(), path), path, false)
    }

    pub fn open_read_only(path: &Path) -> io::Result<Self> {
        precheck(path)?;
        Self::new(DB::open_for_read_only(&options::block_index(), path, false), path, true)
    }

    fn new(db: Result<DB, rust_rocksdb::Error>, path: &Path, is_read_only: bool) -> io::Result<Self> {
        let (db, folder) = (db.map_err(io_error)?, File::open(path)?);
        let index = Self { db, path: path.into(), folder, is_read_only, trouble: None.into(), halted: false.into() };
        // A shelf cannot be opened without these.
        index.end().and(index.live()).and(index.unread())?;
        Ok(index)
    }

    pub fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let trouble = *self.trouble.lock();
        // Whatever lies in its place now is not to blame.
        if self.check_in_place().is_ok() { trouble } else { Some(Trouble::Other) }
    }

    /// Fails if its folder has gone, or another has taken its place, as when a disk is mounted over it.
    pub fn check_in_place(&self) -> io::Result<()> {
        let is_in_place = crate::vfs::REAL.is_in_place(&self.folder, &self.path)?;
        is_in_place.then_some(()).ok_or_else(|| io::Error::other("its folder has gone, or another has taken its place"))
    }

    pub fn place(&self, name: &Name) -> io::Result<Option<Place>> {
        self.get(&[&[BLOCK], &name[..]].concat())
    }

    pub fn end(&self) -> io::Result<Place> {
        Ok(self.get(&[END])?.unwrap_or_default())
    }

    pub fn live(&self) -> io::Result<BTreeMap<u32, u32>> {
        self.scan(&[LIVE], |pack, live| Some((number(pack)?, number(live)?)))
    }

    pub fn unread(&self) -> io::Result<BTreeSet<u32>> {
        self.scan(&[UNREAD], |pack, _| number(pack))
    }

    pub fn is_doubted(&self, partition: PartitionId) -> io::Result<bool> {
        Ok(self.checked(self.db.get_pinned(key_in(DOUBTED, partition)))?.is_some())
    }

    pub fn anchor(&self) -> io::Result<Option<Vec<u8>>> {
        self.checked(self.db.get([ANCHOR]))
    }

    pub fn set_anchor(&self, anchor: &[u8]) -> io::Result<()> {
        let mut batch = WriteBatch::default();
        batch.put([ANCHOR], anchor);
        self.write(batch, true)
    }

    /// Those in which it names a block.
    pub fn partitions(&self) -> io::Result<Vec<PartitionId>> {
        let (mut rows, mut found) = (self.db.raw_iterator(), Vec::new());
        rows.seek([BLOCK]);
        while let Some(&[BLOCK, high, low, ..]) = rows.key() {
            found.push(PartitionId(u16::from_be_bytes([high, low])));
            next_step();
            rows.seek([&[BLOCK, high, low][..], &[u8::MAX; size_of::<Name>()]].concat());
        }
        self.checked(rows.status()).map(|()| found)
    }

    pub fn partition(&self, partition: PartitionId) -> io::Result<Vec<(BlockHash, Place)>> {
        let prefix = key_in(BLOCK, partition);
        self.scan(&prefix, |hash, place| Some((BlockHash(hash.try_into().ok()?), decode(place)?)))
    }

    pub fn commit(&self, changes: &Changes, end: Place, sync: bool) -> io::Result<()> {
        let mut batch = WriteBatch::default();
        let places = changes.places.iter().map(|(name, place)| ([&[BLOCK], &name[..]].concat(), place.map(encode)));
        let live = changes.live.iter().map(|(pack, &live)| {
            ([&[LIVE], &pack.to_be_bytes()[..]].concat(), (live > 0).then(|| live.to_be_bytes().to_vec()))
        });
        let unread = changes.unread.iter();
        let unread = unread.map(|(pack, is)| ([&[UNREAD], &pack.to_be_bytes()[..]].concat(), is.then(Vec::new)));
        let doubted = changes.doubted.iter().map(|(&partition, is)| (key_in(DOUBTED, partition), is.then(Vec::new)));
        for (key, value) in places.chain(live).chain(unread).chain(doubted).chain([(vec![END], Some(encode(end)))]) {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        self.write(batch, sync)
    }

    fn write(&self, batch: WriteBatch, sync: bool) -> io::Result<()> {
        if self.is_read_only {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        if self.halted.load(Relaxed) {
            // If this fails, so does the write below, and with the cause.
            let _ = self.db.resume();
        }
        let mut options = WriteOptions::default();
        options.set_sync(sync);
        next_step();
        let written = self.db.write_opt(&batch, &options);
        self.halted.store(written.is_err(), Relaxed);
        self.checked(written)
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Place>> {
        self.checked(self.db.get_pinned(key))?.map(|value| self.understood(decode(&value))).transpose()
    }

    fn scan<T, C: Default + Extend<T>>(
        &self,
        prefix: &[u8],
        read: impl Fn(&[u8], &[u8]) -> Option<T>,
    ) -> io::Result<C> {
        let (mut rows, mut found) = (self.db.raw_iterator(), C::default());
        rows.seek(prefix);
        while let Some((rest, value)) = rows.item().and_then(|(key, value)| Some((key.strip_prefix(prefix)?, value))) {
            found.extend([self.understood(read(rest, value))?]);
            next_step();
            rows.next();
        }
        self.checked(rows.status()).map(|()| found)
    }

    fn understood<T>(&self, row: Option<T>) -> io::Result<T> {
        row.ok_or_else(|| self.noted(io::Error::new(io::ErrorKind::InvalidData, "a row of the index makes no sense")))
    }

    fn checked<T>(&self, outcome: Result<T, rust_rocksdb::Error>) -> io::Result<T> {
        next_step();
        outcome.map_err(|error| self.noted(io_error(error)))
    }

    fn noted(&self, error: io::Error) -> io::Error {
        if error.kind() != io::ErrorKind::StorageFull {
            let mut trouble = self.trouble.lock();
            *trouble = trouble.max(Some(trouble_of(&error)));
        }
        error
    }
}

/// RocksDB passes the cause of an error on only as text.
pub fn trouble_of(error: &io::Error) -> Trouble {
    let says = |causes: &[&str]| causes.iter().any(|cause| error.to_string().contains(cause));
    match error.kind() {
        io::ErrorKind::InvalidData => Trouble::Damaged,
        _ if says(&["No such file", "Input/output error", "Structure needs cleaning", "Bad message"]) => {
            Trouble::Unreadable
        }
        _ => Trouble::Other,
    }
}

fn io_error(error: rust_rocksdb::Error) -> io::Error {
    let kind = match error.kind() {
        _ if matches!(engine_error(error.clone()), DiskError::Full) => io::ErrorKind::StorageFull,
        ErrorKind::Corruption | ErrorKind::InvalidArgument | ErrorKind::NotSupported => io::ErrorKind::InvalidData,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, error)
}

fn key_in(table: u8, partition: PartitionId) -> Vec<u8> {
    [&[table], &partition.0.to_be_bytes()[..]].concat()
}

fn number(bytes: &[u8]) -> Option<u32> {
    bytes.try_into().ok().map(u32::from_be_bytes)
}

fn encode(place: Place) -> Vec<u8> {
    [place.pack, place.offset, place.len].map(u32::to_be_bytes).concat()
}

fn decode(bytes: &[u8]) -> Option<Place> {
    let [pack, offset, len] = <[[u8; 4]; 3]>::try_from(bytes.as_chunks().0).ok()?.map(u32::from_be_bytes);
    (len <= pack::MAX_LEN).then_some(Place { pack, offset, len })
}
