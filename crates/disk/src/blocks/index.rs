//! Where each block of one disk lies. Five million would not fit in a node's memory, so it is a database of its own.
//!
//! It holds nothing that the packs do not, so one that is damaged is thrown away and made again. That takes hours.
//!
//! Invariant: a failed write says nothing about what is stored. Only corruption, or a read that fails for two seconds, is damage.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cobble_model::{BlockHash, PartitionId};
use parking_lot::Mutex;

use super::pack::{self, Name, Place};
use crate::{vfs::REAL, watchdog::next_step};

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

/// `None` deletes the row.
pub type Batch = Vec<(Vec<u8>, Option<Vec<u8>>)>;

/// A sorted map with a log. After a crash it is as it was after some write. The product has [RocksDB](super::rocks), and the crash
/// simulation has a fake.
pub trait Rows: Send + Sync {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// Visits the rows from this key on, for as long as `visit` says so.
    fn visit(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> io::Result<()>;
    /// One that fails may show after a restart all the same. No later one succeeds before [`Self::resume`] has.
    fn write(&self, batch: Batch, sync: bool) -> io::Result<()>;
    /// It may fail until the rows are opened again. The next write tells.
    fn resume(&self);
    /// False if their folder has gone, or another has taken its place, as when a disk is mounted over it.
    fn are_in_place(&self) -> io::Result<bool>;
}

pub struct Index {
    rows: Box<dyn Rows>,
    is_read_only: bool,
    trouble: Mutex<Option<Trouble>>,
    halted: AtomicBool,
}

/// Why an index has to be opened again, the gravest last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// Nothing suggests that its files are damaged.
    Other,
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
    pub fn new(rows: Box<dyn Rows>, is_read_only: bool) -> io::Result<Self> {
        let index = Self { rows, is_read_only, trouble: None.into(), halted: false.into() };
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

    pub fn check_in_place(&self) -> io::Result<()> {
        let is_in_place = self.rows.are_in_place()?;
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
        Ok(self.row(&key_in(DOUBTED, partition))?.is_some())
    }

    pub fn anchor(&self) -> io::Result<Option<Vec<u8>>> {
        self.row(&[ANCHOR])
    }

    pub fn set_anchor(&self, anchor: &[u8]) -> io::Result<()> {
        self.write(vec![(vec![ANCHOR], Some(anchor.into()))], true)
    }

    /// Those in which it names a block.
    pub fn partitions(&self) -> io::Result<Vec<PartitionId>> {
        let (mut found, mut from) = (Vec::new(), vec![BLOCK]);
        loop {
            let mut next = None;
            self.read(|| {
                self.rows.visit(&from, &mut |key, _| {
                    next = if let &[BLOCK, high, low, ..] = key { Some([high, low]) } else { None };
                    false
                })
            })?;
            let Some(partition) = next else { return Ok(found) };
            found.push(PartitionId(u16::from_be_bytes(partition)));
            from = [&[BLOCK][..], &partition, &[u8::MAX; size_of::<Name>()]].concat();
        }
    }

    pub fn partition(&self, partition: PartitionId) -> io::Result<Vec<(BlockHash, Place)>> {
        let prefix = key_in(BLOCK, partition);
        self.scan(&prefix, |hash, place| Some((BlockHash(hash.try_into().ok()?), decode(place)?)))
    }

    pub fn commit(&self, changes: &Changes, end: Place, sync: bool) -> io::Result<()> {
        let places = changes.places.iter().map(|(name, place)| ([&[BLOCK], &name[..]].concat(), place.map(encode)));
        let live = changes.live.iter().map(|(pack, &live)| {
            ([&[LIVE], &pack.to_be_bytes()[..]].concat(), (live > 0).then(|| live.to_be_bytes().to_vec()))
        });
        let unread = changes.unread.iter();
        let unread = unread.map(|(pack, is)| ([&[UNREAD], &pack.to_be_bytes()[..]].concat(), is.then(Vec::new)));
        let doubted = changes.doubted.iter().map(|(&partition, is)| (key_in(DOUBTED, partition), is.then(Vec::new)));
        let batch = places.chain(live).chain(unread).chain(doubted).chain([(vec![END], Some(encode(end)))]);
        self.write(batch.collect(), sync)
    }

    /// Whether its last write has failed.
    pub fn is_halted(&self) -> bool {
        self.halted.load(Relaxed)
    }

    /// Fails unless it takes writes. Until then a write that has failed may yet show.
    pub fn resume(&self) -> io::Result<()> {
        if self.is_halted() { self.write(Batch::new(), false) } else { Ok(()) }
    }

    fn write(&self, batch: Batch, sync: bool) -> io::Result<()> {
        if self.is_read_only {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        if self.is_halted() {
            self.rows.resume();
        }
        next_step();
        let written = self.rows.write(batch, sync);
        self.halted.store(written.is_err(), Relaxed);
        next_step();
        written.map_err(|error| self.noted(error))
    }

    fn row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let mut found = None;
        self.read(|| self.rows.get(key).map(|row| found = row)).map(|()| found)
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Place>> {
        self.row(key)?.map(|value| self.understood(decode(&value))).transpose()
    }

    fn scan<T, C: FromIterator<T>>(&self, prefix: &[u8], read: impl Fn(&[u8], &[u8]) -> Option<T>) -> io::Result<C> {
        let mut found = Vec::new();
        self.read(|| {
            found.clear();
            self.rows.visit(prefix, &mut |key, value| {
                next_step();
                key.strip_prefix(prefix).map(|rest| found.push(read(rest, value))).is_some()
            })
        })?;
        self.understood(found.into_iter().collect())
    }

    fn understood<T>(&self, row: Option<T>) -> io::Result<T> {
        row.ok_or_else(|| self.noted(io::Error::new(io::ErrorKind::InvalidData, "a row of the index makes no sense")))
    }

    /// Waits for an error of the disk to pass, unless the index is to be opened again anyway.
    fn read(&self, mut read: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        let mut read = || {
            let outcome = read();
            next_step();
            outcome
        };
        let outcome = match read() {
            Err(error) if is_unreadable(&error) && self.trouble().is_none() => REAL.patiently(read).map_err(lasting),
            outcome => outcome,
        };
        outcome.map_err(|error| self.noted(error))
    }

    fn noted(&self, error: io::Error) -> io::Error {
        if error.kind() != io::ErrorKind::StorageFull {
            let mut trouble = self.trouble.lock();
            *trouble = trouble.max(Some(trouble_of(&error)));
        }
        error
    }
}

pub fn trouble_of(error: &io::Error) -> Trouble {
    if error.kind() == io::ErrorKind::InvalidData { Trouble::Damaged } else { Trouble::Other }
}

/// Whether the disk is to blame, and not the process. RocksDB passes the cause of an error on only as text.
pub fn is_unreadable(error: &io::Error) -> bool {
    let causes = ["No such file", "Input/output error", "Structure needs cleaning", "Bad message"];
    trouble_of(error) == Trouble::Other && causes.iter().any(|cause| error.to_string().contains(cause))
}

/// For the error of a read that has failed for two seconds.
pub fn lasting(error: io::Error) -> io::Error {
    if is_unreadable(&error) { io::Error::new(io::ErrorKind::InvalidData, error) } else { error }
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
