//! How RocksDB is tuned. Besides its cache, it holds [`WRITE_BUFFERS`] buffers in memory, whatever the store holds.

use cobble_model::mutation::rule;
use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, DBRecoveryMode, LogLevel, Options, SstFileManager,
};

use super::pacing::Pacing;

const MIB: usize = 1 << 20;

const WRITE_BUFFER_BYTES: usize = 16 * MIB;
const WRITE_BUFFERS: i32 = 2;
/// The most that waits to be flushed.
pub const BUFFERED_BYTES: u64 = WRITE_BUFFER_BYTES as u64 * WRITE_BUFFERS as u64;

/// Leaves room for sockets and blocks under the usual limit of 1,024 descriptors.
const MAX_OPEN_FILES: i32 = 400;

/// Linux cuts a request to read ahead down to the disk's largest operation, a megabyte or little more, and tells nobody.
/// A compaction reads the rest page by page.
const COMPACTION_READ_AHEAD: usize = MIB - (64 << 10);
/// The page cache holds both the old tables and the new until a compaction ends. A full node has little more to spare.
const LARGEST_COMPACTION: u64 = 96 << 20;

/// For the index of the rows. The cache holds its own indexes and filters too: 25 MiB for ten million entries.
pub(super) fn rows(cache: &Cache, pacing: &Pacing, is_new: bool) -> Options {
    let mut options = database(family(cache));
    options.set_compaction_filter_factory(pacing.clone());
    options.set_max_compaction_bytes(LARGEST_COMPACTION);
    // A manifest that is gone must not pass for a new store.
    options.create_if_missing(is_new);
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.02);
    // Every start then takes the path that a start after a crash does.
    options.set_avoid_flush_during_shutdown(true);
    // They are turned on once the disk is known not to be tight.
    options.set_disable_auto_compactions(true);
    // After one compaction has filled the disk, RocksDB would otherwise want 16 MiB to spare for the smallest.
    let files = SstFileManager::new();
    files.set_compaction_buffer_size(MIB as u64);
    options.set_sst_file_manager(&files);
    options
}

/// For the indexes that a salvage writes and reads. Reading needs no filter, and must get past files that do not open.
pub(super) fn salvage(writes: bool) -> Options {
    let mut options = database(if writes { family(&Cache::new_lru_cache(MIB)) } else { Options::default() });
    options.create_if_missing(writes);
    options.set_paranoid_checks(writes);
    options
}

/// For the index of one disk's blocks: rows of 50 bytes, at most a few hundred a second.
pub(crate) fn block_index() -> Options {
    let mut options = database(family(&Cache::new_lru_cache(8 * MIB)));
    options.set_write_buffer_size(2 * MIB);
    options
}

fn database(mut options: Options) -> Options {
    options.create_if_missing(true);
    // A damaged log opens at the last whole commit before the damage.
    options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
    // Each flush and compaction writes a new manifest. An append would write the last sector again, and a power cut that
    // spoils it would cost the whole index.
    if rule("manifest_is_written_once") {
        options.set_max_manifest_file_size(1);
        options.set_max_manifest_space_amp_pct(0);
    }
    options.set_allow_fallocate(false);
    options.set_max_background_jobs(2);
    options.set_max_file_opening_threads(1);
    options.set_max_open_files(MAX_OPEN_FILES);
    options.set_skip_stats_update_on_db_open(true);
    // Compactions trickle out, so that a commit's sync never waits behind a whole file.
    options.set_bytes_per_sync(MIB as u64);
    options.set_compaction_readahead_size(COMPACTION_READ_AHEAD);
    // So the kernel reads ahead by itself where a disk takes less than that, or those pages have been dropped.
    options.set_advise_random_on_open(false);
    // Whoever drops the last reference to a file may be an async thread.
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(MIB);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options
}

fn family(cache: &Cache) -> Options {
    let mut table = BlockBasedOptions::default();
    // A newer RocksDB would otherwise write tables that the release before cannot read.
    table.set_format_version(7);
    table.set_block_cache(cache);
    table.set_bloom_filter(10.0, false);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_top_level_index_and_filter(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.set_block_based_table_factory(&table);
    options.set_write_buffer_size(WRITE_BUFFER_BYTES);
    options.set_max_write_buffer_number(WRITE_BUFFERS);
    options.set_max_bytes_for_level_base(4 * WRITE_BUFFER_BYTES as u64);
    options.set_target_file_size_base(2 * WRITE_BUFFER_BYTES as u64);
    options.set_compression_type(DBCompressionType::Lz4);
    options
}
