//! What the engine and the repairs of its index both know of that: its own rows, its files and the room that it needs.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use cobble_host::DiskError;
use rust_rocksdb::WriteOptions;
use serde::de::DeserializeOwned;

/// The checkpoint is kept at both ends of the index, so that one bad sector cannot take both.
pub const CHECKPOINT_ROWS: [&[u8]; 2] = [b"\0log", b"\xfflog"];
/// The ranges that go into `LOST_TABLE` once the log has been replayed, which may erase that table.
pub const LOSSES_ROW: &[u8] = b"\0lost";
/// There until the list of losses is erased, and far from it, so that damage to the list does not go unnoticed.
pub const HAS_LOSSES_ROW: &[u8] = b"\xfflost";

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
