//! The index: what the engine asks of it, the rows that the engine keeps there, its files and the room that it needs.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::ranges::Ranges;
use rust_rocksdb::WriteOptions;
use serde::de::DeserializeOwned;

use super::record::Checkpoint;

/// The checkpoint is kept at both ends of the index, so that one bad sector cannot take both.
pub const CHECKPOINT_ROWS: [&[u8]; 2] = [b"\0log", b"\xfflog"];
/// The ranges that go into `LOST_TABLE` once the log has been replayed, which may erase that table.
pub const LOSSES_ROW: &[u8] = b"\0lost";
/// There until the list of losses is erased, and far from it, so that damage to the list does not go unnoticed.
pub const HAS_LOSSES_ROW: &[u8] = b"\xfflost";

pub const ALL_KEYS: Range<Bytes> = Bytes::new()..Bytes::from_static(&[u8::MAX; 2]);

/// Changes to the index that take effect together, in the order in which they were added.
pub trait Changes: Default {
    fn put(&mut self, key: &[u8], value: &[u8]);
    fn delete(&mut self, key: &[u8]);
    fn erase(&mut self, from: &[u8], until: &[u8]);
}

pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<(), DiskError>;

/// A sorted map without a log of its own. After a crash it is as it was after some write, and no earlier than at the
/// last flush that succeeded. The product has [RocksDB](super::rocks), and the crash simulation has a fake.
pub trait Index {
    type Changes: Changes;

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError>;
    /// Visits the rows of these tables as they are at one moment, as background work and without filling a cache.
    fn visit(&self, tables: &[u8], visit: Visit) -> Result<(), DiskError>;
    /// One that fails changes nothing.
    fn write(&self, changes: Self::Changes) -> Result<(), DiskError>;
    /// After a write or a flush has failed, no write succeeds until this has.
    fn resume(&self) -> Result<(), DiskError>;
    fn flush(&self) -> Result<(), DiskError>;
    /// Fails if the next start would not find its files. It is cheap enough for every commit.
    fn check_files(&self) -> Result<(), DiskError>;
    fn update_parity(&self) -> Result<(), DiskError>;
    /// For what only a new start mends.
    fn ask_for_reopening(&self);
    /// The bytes of its files.
    fn size(&self) -> u64;
    /// The free bytes of its disk, measured now.
    fn free_room(&self) -> u64;
    /// Whether it lacks the room to compact itself. See [`super::tight`].
    fn is_tight(&self) -> bool;
}

/// The rows with which a start begins.
pub struct Start {
    /// `None` in a new store.
    pub checkpoint: Option<Checkpoint>,
    pub losses: Ranges,
}

impl Start {
    pub fn read(get: impl Fn(&[u8]) -> Result<Option<Vec<u8>>, DiskError>) -> Result<Self, DiskError> {
        let checkpoint = match get(CHECKPOINT_ROWS[0])? {
            None => get(CHECKPOINT_ROWS[1])?,
            first => first,
        };
        let checkpoint = checkpoint.map(|encoded| decode(&encoded)).transpose()?;
        let losses = get(LOSSES_ROW)?.map(|encoded| decode(&encoded)).transpose()?.unwrap_or_default();
        Ok(Self { checkpoint, losses })
    }
}

/// What a compaction leaves free for commits. Its parity takes less than a further eighth of its size.
const MARGIN: u64 = 8 << 20;

/// The room that it takes to write this much of the index again.
pub fn room_to_rewrite(bytes: u64) -> u64 {
    bytes + bytes / 8 + MARGIN
}

pub fn tables(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
    files.retain(|path| path.extension().is_some_and(|extension| extension == "sst"));
    Ok(files)
}

pub fn unlogged() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    options
}

pub fn decode<T: DeserializeOwned>(encoded: &[u8]) -> Result<T, DiskError> {
    postcard::from_bytes(encoded).map_err(|error| DiskError::Corrupt(format!("a row does not decode: {error}")))
}
