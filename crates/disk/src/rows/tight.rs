//! Keeping the index at work on a disk that is **tight**: one that may lack the room for RocksDB's next compaction.
//!
//! Such a compaction would fill the disk and fail, again and again. Each flush would meanwhile add a table, and at some
//! twenty of those RocksDB stops taking writes. So on a tight disk its own compactions are off, which lifts that limit,
//! and only the newest tables are merged, as far as they fit.

use std::cmp::Reverse;

use cobble_host::DiskError;
use rust_rocksdb::{DBCompressionType, ErrorKind, WriteBatch, compaction::CompactionOptions};

use super::{
    engine_error,
    index::{Index, room_to_rewrite},
    options::BUFFERED_BYTES,
    rocks::RocksIndex,
};

/// The most that a compaction below the newest tables takes in: one table, and some ten times as much under it.
const LARGEST_COMPACTION: u64 = 400 << 20;
/// So many tables are merged at least. Beyond the smallest, each is at most twice as large as all newer ones together.
const FEWEST_MERGED: usize = 4;
const SMALLEST: u64 = 64 << 10;

/// Turns RocksDB's compactions on or off, and stands in for them. Only one thread may call this.
pub fn tend(index: &RocksIndex) -> Result<(), DiskError> {
    let failed = |error: rust_rocksdb::Error| match error.kind() {
        ErrorKind::Corruption => index.error(error),
        // Such as a table that a compaction from before has taken.
        _ => DiskError::Io(error.into_string()),
    };
    let mut newest = index.db.live_files().map_err(failed)?;
    newest.retain(|table| table.level == 0);
    newest.sort_by_key(|table| Reverse(table.largest_seqno));
    let largest = LARGEST_COMPACTION + newest.iter().map(|table| table.size as u64).sum::<u64>();
    index.room.measure();
    let rewritten = index.size().min(largest);
    // Flushes go on beside a compaction, and sorting a log may write as many rows again as the index has.
    let is_tight = index.room.available() < room_to_rewrite(rewritten) + rewritten.min(BUFFERED_BYTES);

    let mut was_tight = index.is_tight.lock();
    if *was_tight != Some(is_tight) {
        let value = if is_tight { "true" } else { "false" };
        let switched = set_option(index, "disable_auto_compactions", value)?;
        *was_tight = switched.is_ok().then_some(is_tight);
        switched.map_err(failed)?;
    }
    let mut sum = 0;
    let merged = newest.iter().take_while(|table| {
        let (size, is_first) = (table.size as u64, sum == 0);
        let is_alike = is_first || size <= SMALLEST.max(2 * sum);
        sum += size;
        is_alike && sum <= index.room.available() / 4
    });
    let merged: Vec<_> = merged.map(|table| table.name.as_str()).collect();
    if is_tight && merged.len() >= FEWEST_MERGED {
        let mut options = CompactionOptions::default();
        options.set_compression(DBCompressionType::Lz4);
        index.db.compact_files(&options, merged, 0).map_err(failed)?;
    }
    Ok(())
}

/// After a failed write to its manifest, RocksDB keeps the new tables, since the manifest may name them all the same. A
/// change of an option makes it (as of 11.12) forget that and delete them, and the index would not open again.
///
/// So the outer error says that the index has halted, and that nothing was changed.
fn set_option(index: &RocksIndex, name: &str, value: &str) -> Result<Result<(), rust_rocksdb::Error>, DiskError> {
    let db = &index.db;
    let failures = || db.property_int_value("rocksdb.background-errors").ok().flatten();
    index.resume()?;
    let before = failures();
    index.write(WriteBatch::default())?;
    db.disable_file_deletions().map_err(engine_error)?;
    let switched = db.set_options(&[(name, value)]);
    if failures() == before {
        db.enable_file_deletions().map_err(engine_error)?;
    } else {
        // A flush has failed meanwhile. All tables stay until an opening has read the manifest.
        index.ask_for_reopening();
    }
    Ok(switched)
}
