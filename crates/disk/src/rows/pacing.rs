//! Making RocksDB's compactions background work of the [scheduler](crate::scheduler).
//!
//! RocksDB's own limiter knows nothing of members' reads. But a compaction shows each row to a filter, on its own
//! thread. This one keeps every row, and rests.
//!
//! Invariant: no rest holds up a commit. Compactions that somebody waits for, or that are behind, do not rest.

use std::{
    ffi::CStr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use rust_rocksdb::{
    CompactionDecision, DB,
    compaction_filter::CompactionFilter,
    compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory},
};

use crate::scheduler::{CHUNK, Scheduler};

const NAME: &CStr = c"pacing";
/// Reading and writing so many bytes of rows is about half an operation. That lets a compaction go on at 4 MB a second,
/// and a node's share of the peak needs one.
const BETWEEN_RESTS: usize = CHUNK / 2;
/// RocksDB begins to compact at 4 tables in its first level, and slows writes down at 20.
const BEHIND_AT: u64 = 8;
/// Asking RocksDB costs a fifth of a small write, and so many commits add few tables if any.
const WRITES_PER_LOOK: u32 = 8;

#[derive(Clone)]
pub struct Pacing {
    disk: Arc<Scheduler>,
    is_behind: Arc<AtomicBool>,
    writes: Arc<AtomicU32>,
}

impl Pacing {
    pub fn new(disk: Arc<Scheduler>) -> Self {
        Self { disk, is_behind: Arc::default(), writes: Arc::default() }
    }

    /// Call it with every write.
    pub fn follow(&self, db: &DB) {
        if !self.writes.fetch_add(1, Relaxed).is_multiple_of(WRITES_PER_LOOK) {
            return;
        }
        let tables = db.property_int_value("rocksdb.num-files-at-level0").ok().flatten();
        self.is_behind.store(tables.is_none_or(|tables| tables >= BEHIND_AT), Relaxed);
    }
}

impl CompactionFilterFactory for Pacing {
    type Filter = Paced;

    fn create(&mut self, context: CompactionFilterContext) -> Paced {
        Paced { pacing: (!context.is_manual_compaction).then(|| self.clone()), bytes: 0 }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

/// One compaction.
pub struct Paced {
    pacing: Option<Pacing>,
    /// Since its last rest.
    bytes: usize,
}

impl CompactionFilter for Paced {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> CompactionDecision {
        self.bytes += key.len() + value.len();
        if self.bytes >= BETWEEN_RESTS {
            self.bytes = 0;
            self.pacing.iter().filter(|it| !it.is_behind.load(Relaxed)).for_each(|it| it.disk.rest());
        }
        CompactionDecision::Keep
    }

    fn name(&self) -> &CStr {
        NAME
    }
}
