//! The index in RocksDB, with what keeps it whole: its [parity](super::parity), its
//! [open files](super::index_files), and asking for a [salvage].

use std::{
    fmt::Display,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cobble_host::DiskError;
use parking_lot::Mutex;
use rust_rocksdb::{BottommostLevelCompaction, Cache, CompactOptions, DB, FlushOptions, ReadOptions, WriteBatch};
use rustix::fs::{FallocateFlags, fallocate};

use super::{
    engine_error, file_error,
    home::Home,
    index::{Changes, Index, Start, Visit, room_to_rewrite, unlogged},
    index_files::{Flaw, IndexFiles},
    memory::SMALLEST_INDEX_CACHE,
    opened_index::OpenedIndex,
    pacing::Pacing,
    parity::{Parity, Protected},
    salvage,
};
use crate::{
    Reserve,
    scheduler::{CHUNK, Scheduler},
};

/// RocksDB cannot open without writing a new manifest and its options, and deletions may have used up the ballast.
const ROOM_TO_START: u64 = 512 << 10;
const ROOM_STEP: u64 = 32 << 10;
/// About half a chunk of large rows.
const ROWS_PER_STEP: usize = 8192;
const UNUSED_ROW: &[u8] = b"\0unused";

pub struct RocksIndex {
    pub db: DB,
    pub folder: PathBuf,
    home: Arc<Home>,
    /// Only to be measured. The ballast belongs to whoever owns the folder above.
    pub room: Reserve,
    disk: Arc<Scheduler>,
    pacing: Pacing,
    pub cache: Mutex<Cache>,
    parity: Mutex<Parity>,
    files: Mutex<IndexFiles>,
    /// A write has failed, after which RocksDB takes no more until it is told to resume.
    halted: AtomicBool,
    /// It has refused to resume, although the disk takes writes.
    pub is_stuck: AtomicBool,
    /// Whether any file of the store has [vanished](super::vanished), and is yet to be written again.
    pub has_vanished_files: AtomicBool,
    pub needs_reopening: AtomicBool,
    /// As RocksDB was last told, if that is known.
    pub is_tight: Mutex<Option<bool>>,
    rotten: AtomicBool,
    pub salvage_has_failed: bool,
}

impl RocksIndex {
    pub fn open(dir: &Path, home: Arc<Home>, disk: Arc<Scheduler>) -> Result<(Self, Start), DiskError> {
        let (folder, cache) = (dir.join("index"), Cache::new_lru_cache(SMALLEST_INDEX_CACHE as usize));
        let (room_to_start, pacing) = (dir.join("room-to-start"), Pacing::new(disk.clone()));
        let opened = match OpenedIndex::open(&folder, &cache, &pacing) {
            Err(DiskError::Full) if fs::remove_file(&room_to_start).is_ok() => {
                OpenedIndex::open(&folder, &cache, &pacing)
            }
            opened => opened,
        };
        let (OpenedIndex { db, start }, salvage_has_failed) = opened?;
        // On a full disk this takes as much as there is.
        let _ = File::options().create(true).append(true).open(room_to_start).map(|file| {
            (1..=ROOM_TO_START / ROOM_STEP)
                .try_for_each(|step| fallocate(&file, FallocateFlags::empty(), 0, step * ROOM_STEP))
        });
        let index = Self {
            db,
            folder,
            home,
            room: Reserve::unmeasured(dir),
            disk,
            pacing,
            cache: cache.into(),
            parity: Mutex::default(),
            files: Mutex::default(),
            halted: false.into(),
            is_stuck: false.into(),
            has_vanished_files: false.into(),
            needs_reopening: false.into(),
            is_tight: Some(true).into(),
            rotten: salvage_has_failed.into(),
            salvage_has_failed,
        };
        index.room.measure();
        Ok((index, start))
    }

    pub fn protected(&self) -> Protected<'_> {
        Protected {
            db: &self.db,
            folder: &self.folder,
            size_of_tables: self.size(),
            room: &self.room,
            disk: &self.disk,
        }
    }

    fn halt(&self, error: rust_rocksdb::Error) -> DiskError {
        self.halted.store(true, Relaxed);
        self.error(error)
    }

    pub fn error(&self, error: rust_rocksdb::Error) -> DiskError {
        let error = engine_error(error);
        if matches!(error, DiskError::Corrupt(_)) {
            self.note_damage(&error);
        }
        error
    }

    pub fn note_damage(&self, what: impl Display) {
        if !self.rotten.swap(true, Relaxed) {
            tracing::error!("the index in {} is damaged: {what}; check this disk", self.folder.display());
            // If this fails, the next start meets the damage again.
            let _ = File::create(salvage::request(&self.folder));
        }
    }

    pub fn is_rotten(&self) -> bool {
        self.rotten.load(Relaxed)
    }

    /// The most that a flush would now write.
    pub fn unflushed_size(&self) -> u64 {
        self.db.property_int_value("rocksdb.cur-size-all-mem-tables").ok().flatten().unwrap_or(0)
    }

    /// Notes that a file has vanished. A copy that cannot fit would only take the last room from commits.
    pub fn has_room_for_copy(&self, size: u64) -> bool {
        self.has_vanished_files.store(true, Relaxed);
        self.free_room() > size
    }

    /// Writes those of its files again that have vanished.
    pub fn keep_named(&self) -> Result<(), DiskError> {
        let mut files = self.files.lock();
        // In a displaced store the paths lead into another folder.
        let may_write = |size| self.home.check().is_ok() && self.has_room_for_copy(size);
        let mut flaw = files.look(&self.db, may_write).map_err(file_error)?;
        if matches!(flaw, Some(Flaw::NoManifest)) {
            if !may_write(self.unflushed_size()) {
                return Err(DiskError::Full);
            }
            tracing::error!("something has deleted the manifest in {}; it is written again", self.folder.display());
            // Any flush that has something to write ends with a new manifest.
            let mut nothing = WriteBatch::default();
            nothing.delete(UNUSED_ROW);
            fs::create_dir_all(&self.folder).map_err(file_error)?;
            self.resume().and_then(|()| self.write(nothing)).and_then(|()| self.flush_memory())?;
            flaw = files.look(&self.db, may_write).map_err(file_error)?;
        }
        if matches!(flaw, Some(Flaw::NeverHeld)) && !self.is_rotten() {
            if !may_write(room_to_rewrite(self.size())) {
                return Err(DiskError::Full);
            }
            let mut options = CompactOptions::default();
            options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
            self.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
            flaw = files.look(&self.db, may_write).map_err(file_error)?;
        }
        match flaw {
            Some(Flaw::NoManifest) => {
                return Err(DiskError::Io("something keeps deleting the index's manifest".into()));
            }
            Some(_) => self.note_damage("something has emptied or deleted one of its tables"),
            None => {}
        }
        Ok(())
    }

    fn flush_memory(&self) -> Result<(), DiskError> {
        // RocksDB would otherwise wait for a compaction, which a full disk may never allow.
        let mut options = FlushOptions::default();
        options.set_allow_write_stall(true);
        self.db.flush_opt(&options).map_err(|error| self.halt(error))
    }
}

impl Changes for WriteBatch {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        Self::put(self, key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        Self::delete(self, key);
    }

    fn erase(&mut self, from: &[u8], until: &[u8]) {
        self.delete_range(from, until);
    }
}

impl Index for RocksIndex {
    type Changes = WriteBatch;

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.db.get(key).map_err(|error| self.error(error))
    }

    fn visit(&self, tables: &[u8], visit: Visit) -> Result<(), DiskError> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_readahead_size(CHUNK);
        let mut rows = self.db.raw_iterator_opt(options);
        for table in tables {
            rows.seek([*table]);
            let mut step = || {
                for _ in 0..ROWS_PER_STEP {
                    let Some((key, value)) = rows.item().filter(|(key, _)| key.first() == Some(table)) else {
                        return Ok(false);
                    };
                    visit(key, value)?;
                    rows.next();
                }
                Ok::<_, DiskError>(true)
            };
            while self.disk.in_background(&mut step)? {}
            rows.status().map_err(|error| self.error(error))?;
        }
        Ok(())
    }

    fn write(&self, changes: WriteBatch) -> Result<(), DiskError> {
        self.pacing.follow(&self.db);
        self.db.write_opt(&changes, &unlogged()).map_err(|error| self.halt(error))
    }

    fn resume(&self) -> Result<(), DiskError> {
        if self.halted.swap(false, Relaxed) {
            // This also fails while RocksDB is resuming by itself. The write that follows tells the cause.
            let _ = self.db.resume();
            self.write(WriteBatch::default())?;
        }
        Ok(())
    }

    fn flush(&self) -> Result<(), DiskError> {
        self.home.check().map_err(file_error)?;
        self.resume()?;
        self.flush_memory()?;
        self.keep_named()
    }

    fn check_files(&self) -> Result<(), DiskError> {
        let may_have_changed = self.files.lock().may_have_changed(&self.db);
        if may_have_changed { self.keep_named() } else { Ok(()) }
    }

    fn update_parity(&self) -> Result<(), DiskError> {
        self.parity.lock().update(&self.protected(), |damage| self.note_damage(damage)).map_err(file_error)
    }

    fn ask_for_reopening(&self) {
        self.needs_reopening.store(true, Relaxed);
    }

    fn size(&self) -> u64 {
        self.db.property_int_value("rocksdb.live-sst-files-size").ok().flatten().unwrap_or(0)
    }

    fn free_room(&self) -> u64 {
        self.room.measure();
        self.room.available()
    }

    fn is_tight(&self) -> bool {
        *self.is_tight.lock() == Some(true)
    }
}
