//! Opening the store, and committing.
//!
//! Invariant: the index holds the commits up to its checkpoint, and the logs hold every commit after it. Both are
//! written in one batch, so this is as true of what RocksDB has flushed as of what it has in memory.

use std::{
    fmt::Display,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::SyncSender,
    },
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{
    Batch, DiskError,
    disk::{DiskFuture, LARGE_TABLE, LOST_TABLE},
};
use cobble_model::{id::short_hash, ranges::Ranges};
use parking_lot::Mutex;
use rust_rocksdb::{Cache, DB, FlushOptions, WriteBatch};
use rustix::fs::{FallocateFlags, fallocate};
use tokio::{sync::oneshot, time::timeout};

use super::{
    STAGED_TABLE, blocking,
    cache::ValueCache,
    engine_error, file_error,
    files::Files,
    home::Home,
    index::{CHECKPOINT_ROWS, HAS_LOSSES_ROW, LOSSES_ROW, decode, unlogged},
    index_files::IndexFiles,
    is_large,
    log::{Log, Spare},
    lookups::LookupCache,
    marks::{self, CLAIM_ROWS, Claim, Marks},
    opened_index::OpenedIndex,
    parity::{Parity, Protected},
    record::{self, Checkpoint, Commit, Record, Replay},
    salvage::{self, ALL_KEYS},
    tasks::Task,
};
use crate::{Reserve, scheduler::Scheduler, watchdog::Watchdog};

/// The last file that is kept for its **orphans**: values whose rows were lost.
const KEPT_ROW: &[u8] = b"\0kept";

/// The caches of a node that has no memory to spare.
const SMALLEST_CACHES: u64 = 48 << 20;
/// A miss in the index's cache costs only CPU, since the page cache has the block. So values get all but this share.
const INDEX_SHARE: u64 = 8;
const SMALLEST_INDEX_CACHE: u64 = 32 << 20;

/// RocksDB cannot open without writing a new manifest and its options, and deletions may have used up the ballast.
const ROOM_TO_START: u64 = 512 << 10;
const ROOM_STEP: u64 = 32 << 10;

/// Time for the replica's writer to wake up and commit, when a sync is due.
const WRITERS_LEAD: Duration = Duration::from_millis(3);

/// A node that has any work at all commits more often than this.
const REPEAT_AFTER: Duration = Duration::from_secs(2);

/// Rows that go with the next commit, and who to tell of it.
type Rider = (Vec<(Bytes, Option<Bytes>)>, oneshot::Sender<Result<(), DiskError>>);

pub struct Engine {
    pub db: DB,
    pub index_folder: PathBuf,
    pub files: Files,
    pub spare: Spare,
    /// They are apart, so that a disk on which only syncs hang still serves reads.
    pub reads: Arc<Watchdog>,
    pub writes: Arc<Watchdog>,
    /// Only to be measured. The ballast belongs to whoever owns the folder above.
    pub room: Reserve,
    pub disk: Arc<Scheduler>,
    pub values: ValueCache,
    /// Only for small rows, which nothing but a commit changes once the store is open.
    pub lookups: LookupCache,
    index_cache: Mutex<Cache>,
    cache_size: AtomicU64,
    /// Held for the whole of a commit.
    pub log: Mutex<Log>,
    /// Held while the index changes, so that compaction can move a value only if its row has stayed as it was.
    pub changing_index: Mutex<()>,
    riders: Mutex<Vec<Rider>>,
    pub marks: Marks,
    pub was_put_back: bool,
    /// It has lost power on ZFS, or is a backup from the last seconds before that.
    pub may_lack_last_commits: bool,
    /// A number that tells this store from any other, and how many commits it had when it was opened.
    pub opened_at: (u64, u64),
    parity: Mutex<Parity>,
    /// How many large rows have been deleted since compaction last counted. An erased range counts as all.
    pub removed: AtomicU64,
    size: AtomicU64,
    /// A write to the index has failed, after which RocksDB takes no more until it is told to resume.
    halted: AtomicBool,
    /// It has refused to resume, although the disk takes writes.
    pub is_stuck: AtomicBool,
    pub has_vanished_files: AtomicBool,
    pub index_files: Mutex<IndexFiles>,
    /// A [clean-up](super::clean_ups) has left something that only a new start mends.
    pub needs_reopening: AtomicBool,
    /// As RocksDB was last told, if that is known.
    pub is_tight: Mutex<Option<bool>>,
    rotten: AtomicBool,
    pub salvage_has_failed: bool,
}

impl Engine {
    pub fn open(dir: &Path, upkeep: SyncSender<Task>) -> Result<Self, DiskError> {
        let home = Home::open(dir).map_err(file_error)?;
        let (index_folder, index_cache) = (dir.join("index"), Cache::new_lru_cache(SMALLEST_INDEX_CACHE as usize));
        let room_to_start = dir.join("room-to-start");
        let opened = match OpenedIndex::open(&index_folder, &index_cache) {
            Err(DiskError::Full) if fs::remove_file(&room_to_start).is_ok() => {
                OpenedIndex::open(&index_folder, &index_cache)
            }
            opened => opened,
        };
        let (OpenedIndex { db, checkpoint: found, mut losses }, salvage_has_failed) = opened?;
        // On a full disk this takes as much as there is.
        let _ = File::options().create(true).append(true).open(room_to_start).map(|file| {
            (1..=ROOM_TO_START / ROOM_STEP)
                .try_for_each(|step| fallocate(&file, FallocateFlags::empty(), 0, step * ROOM_STEP))
        });
        // Under a new salt no record is valid.
        let mut checkpoint = found.unwrap_or_else(|| Checkpoint { salt: rand::random(), last: (0, 0) });
        let files = Files::open(home, &dir.join("values"), checkpoint.last.0).map_err(file_error)?;
        let has_lost_all = found.is_none() && !files.current().is_empty();
        let receipts = marks::read_receipts(dir, checkpoint.salt);
        let Replay { commits, has_gap } =
            found.map(|found| record::replay(&files.current(), found, receipts)).unwrap_or_default();
        let has_gap = has_gap || files.lost_log.is_some_and(|log| log >= checkpoint.last.0);
        checkpoint.last = commits.last().map_or(checkpoint.last, |commit| commit.at);
        let claim = last_claim(&db, &commits).inspect_err(|_| _ = File::create(salvage::request(&index_folder)))?;
        // A store that has lost everything says so, and may show any old claim.
        let is_in_doubt = has_gap || has_lost_all || losses == ALL_KEYS.into();
        let is_current = |claim: Claim| claim.holds_in(dir) && claim.is_known_to_be_last(dir, checkpoint.salt);
        let was_put_back = !is_in_doubt && !claim.is_none_or(is_current);
        let may_lack_last_commits = !is_in_doubt && claim.is_some() && !marks::receipts_follow(dir);

        let engine = Self {
            db,
            index_folder,
            spare: Spare::new(&files),
            files,
            room: Reserve::open(dir),
            disk: Scheduler::of(dir),
            reads: Watchdog::start(format!("reading from {}", dir.display())),
            writes: Watchdog::start(format!("writing to {}", dir.display())),
            values: ValueCache::new(SMALLEST_CACHES - SMALLEST_INDEX_CACHE),
            lookups: LookupCache::new(),
            index_cache: index_cache.into(),
            cache_size: SMALLEST_CACHES.into(),
            log: Log::new(checkpoint, upkeep).into(),
            changing_index: Mutex::default(),
            riders: Mutex::default(),
            marks: Marks::open(dir, claim).map_err(file_error)?,
            was_put_back,
            may_lack_last_commits,
            opened_at: (short_hash(&[&checkpoint.salt.to_be_bytes()]), claim.map_or(0, |last| last.number + 1)),
            parity: Mutex::default(),
            removed: 0.into(),
            size: 0.into(),
            halted: false.into(),
            is_stuck: false.into(),
            has_vanished_files: false.into(),
            index_files: Mutex::default(),
            needs_reopening: false.into(),
            is_tight: Some(true).into(),
            rotten: salvage_has_failed.into(),
            salvage_has_failed,
        };
        if has_gap || has_lost_all {
            tracing::error!("the log in {} is damaged, and some commits are lost; check this disk", dir.display());
            losses = ALL_KEYS.into();
            let mut note = WriteBatch::default();
            note.put(LOSSES_ROW, postcard::to_stdvec(&losses).expect("ranges can be encoded"));
            engine.write_index(note)?;
        }
        for commit in &commits {
            engine.apply(commit, Checkpoint { last: commit.at, ..checkpoint })?;
        }
        engine.list_losses(&losses)?;
        engine.keep_orphans(&losses)?;
        if found.is_none() || !losses.is_empty() {
            // No commit could be found again without the salt, and the losses must be listed only once.
            engine.write_index(with_checkpoint(WriteBatch::default(), checkpoint))?;
            engine.flush_index()?;
        } else if let Err(error) = engine.flush_index() {
            tracing::warn!("cannot write to {}: {error}", engine.index_folder.display());
        }
        // This comes after the losses have been saved, since it may overwrite the receipt that showed them.
        if let Err(error) = engine.marks.catch_up(dir, checkpoint) {
            tracing::warn!("cannot write to {}: {error}", dir.display());
        }
        engine.measure();
        Ok(engine)
    }

    pub fn list_losses(&self, losses: &Ranges) -> Result<(), DiskError> {
        let mut list = WriteBatch::default();
        for lost in (1..u8::MAX).flat_map(|table| losses.within(vec![table].into()..vec![table + 1].into())) {
            let key = [&[LOST_TABLE], &lost.start[..]].concat();
            let listed = self.db.get(&key).map_err(|error| self.error(error))?;
            list.put(key, listed.unwrap_or_default().max(lost.end.to_vec()));
        }
        if !losses.is_empty() {
            list.delete(LOSSES_ROW);
            list.put(HAS_LOSSES_ROW, []);
        }
        self.write_index(list)
    }

    /// This must come before any compaction, which would delete them.
    fn keep_orphans(&self, losses: &Ranges) -> Result<(), DiskError> {
        let is_hit = |table: u8| losses.overlaps(vec![table].into()..vec![table + 1].into());
        if let Some(last) = self.files.current().keys().last().filter(|_| is_hit(LARGE_TABLE) || is_hit(STAGED_TABLE)) {
            let mut note = WriteBatch::default();
            note.put(KEPT_ROW, last.to_be_bytes());
            self.write_index(note)?;
            // If the index is still damaged, the next salvage comes here again.
            if let Err(error) = super::moved_values::find_again(self) {
                tracing::warn!("cannot look for values that were moved: {error}");
            }
        }
        let kept = self.db.get(KEPT_ROW).map_err(|error| self.error(error))?;
        self.files.kept_up_to.store(kept.and_then(|kept| kept.try_into().ok()).map_or(0, u32::from_be_bytes), Relaxed);
        Ok(())
    }

    pub fn release_orphans(&self) -> Result<(), DiskError> {
        if self.files.kept_up_to.load(Relaxed) > 0 {
            let mut note = WriteBatch::default();
            note.delete(KEPT_ROW);
            self.write_index(note)?;
            self.files.kept_up_to.store(0, Relaxed);
            self.files.ask_for_survey();
        }
        Ok(())
    }

    pub fn commit(&self, mut batch: Batch) -> Result<(), DiskError> {
        let mut log = self.log.lock();
        let (rows, riders): (Vec<_>, Vec<_>) = std::mem::take(&mut *self.riders.lock()).into_iter().unzip();
        batch.rows.extend(rows.into_iter().flatten());
        if batch.rows.is_empty() && batch.erase.is_empty() {
            riders.into_iter().for_each(|rider| drop(rider.send(Ok(()))));
            return Ok(());
        }
        batch.rows.extend(self.marks.claim());
        // A commit that hangs is never given up, since it may yet take effect.
        let outcome = self.writes.watch(|| self.append(&mut log, batch)).inspect(|()| self.marks.advance());
        riders.into_iter().for_each(|rider| drop(rider.send(outcome.clone())));
        outcome
    }

    /// The two syncs of a commit: its record, and then its receipt.
    pub fn save(&self, log: &mut Log, batch: Batch) -> Result<Record, DiskError> {
        let needs_receipt = !batch.rows.is_empty();
        let record = log.append(batch, &self.files, &self.spare, &self.disk).map_err(file_error)?;
        self.size.fetch_add(record.size_of_values(), Relaxed);
        if needs_receipt {
            self.files.unsettled_log.store(record.commit.at.0, Relaxed);
            self.marks.write_receipt(log.checkpoint_at(&record), &self.disk).map_err(file_error)?;
        }
        Ok(record)
    }

    fn append(&self, log: &mut Log, batch: Batch) -> Result<(), DiskError> {
        self.resume()?;
        self.check_before_commit(log)?;
        let record = self.save(log, batch)?;
        record.values.iter().for_each(|(_, place, value)| self.values.was_written(*place, value.clone()));
        let apply = || self.apply(&record.commit, log.checkpoint_at(&record));
        // RocksDB's own work may have met a full disk a moment before the ballast was given up.
        apply().or_else(
            |error| if let DiskError::Full = error { self.resume().and_then(|()| apply()) } else { Err(error) },
        )?;
        log.confirm(&record);
        self.files.unsettled_log.store(0, Relaxed);
        self.check_after_commit(log);
        Ok(())
    }

    /// Follows the last commit with an empty one, which repeats its changes in case they are damaged. It has no claim,
    /// and so must not take the place of a failed commit, whose receipt has broken the claim before it.
    pub fn repeat_last_commit(&self) -> Result<(), DiskError> {
        let log = self.log.try_lock().filter(|log| log.idle_for().is_some_and(|idle| idle > REPEAT_AFTER));
        let log = log.filter(|_| self.files.unsettled_log.load(Relaxed) == 0);
        log.map_or(Ok(()), |mut log| self.writes.watch(|| self.append(&mut log, Batch::default())))
    }

    pub fn commit_along(self: Arc<Self>, rows: Vec<(Bytes, Option<Bytes>)>) -> DiskFuture<()> {
        let (tell, mut told) = oneshot::channel();
        self.riders.lock().push((rows, tell));
        let broken_off = |_| Err(DiskError::Io("a commit was broken off".into()));
        Box::pin(async move {
            while let Some(wait) = Some(self.disk.until_next_sync()).filter(|wait| !wait.is_zero()) {
                if let Ok(outcome) = timeout(wait + WRITERS_LEAD, &mut told).await {
                    return outcome.unwrap_or_else(broken_off);
                }
            }
            // Whichever commit takes the rows tells how it went.
            let _ = blocking(move || self.commit(Batch::default())).await;
            told.await.unwrap_or_else(broken_off)
        })
    }

    fn apply(&self, commit: &Commit, checkpoint: Checkpoint) -> Result<(), DiskError> {
        let (mut changes, mut removed) = (WriteBatch::default(), 0);
        for (from, until) in commit.erase.iter().filter(|(from, until)| from < until) {
            changes.delete_range(from, until);
            removed += u64::from(is_large(from)) << 32;
            if **from == [LOST_TABLE] {
                changes.delete(HAS_LOSSES_ROW);
            }
        }
        for (key, value) in &commit.rows {
            match value {
                Some(value) => changes.put(key, value),
                None => changes.delete(key),
            }
            removed += u64::from(is_large(key) && value.is_none());
        }
        let _alone = self.changing_index.lock();
        let keys = commit.erase.is_empty().then(|| commit.rows.iter().map(|(key, _)| key));
        self.lookups.around(keys, || self.write_index(with_checkpoint(changes, checkpoint)))?;
        self.removed.fetch_add(removed, Relaxed);
        Ok(())
    }

    /// The changes are durable only after [`Engine::flush_index`], unless a log holds them too.
    pub fn write_index(&self, changes: WriteBatch) -> Result<(), DiskError> {
        self.db.write_opt(&changes, &unlogged()).map_err(|error| self.halt(error))
    }

    pub fn flush_index(&self) -> Result<(), DiskError> {
        self.files.home.check().map_err(file_error)?;
        self.resume()?;
        // RocksDB would otherwise wait for a compaction, which a full disk may never allow.
        let mut options = FlushOptions::default();
        options.set_allow_write_stall(true);
        self.db.flush_opt(&options).map_err(|error| self.halt(error))?;
        self.keep_index_named()
    }

    pub fn update_parity(&self) -> Result<(), DiskError> {
        self.parity.lock().update(&self.protected(), |damage| self.note_damage(damage)).map_err(file_error)
    }

    pub fn protected(&self) -> Protected<'_> {
        Protected {
            db: &self.db,
            folder: &self.index_folder,
            size_of_tables: self.index_size(),
            room: &self.room,
            disk: &self.disk,
        }
    }

    fn halt(&self, error: rust_rocksdb::Error) -> DiskError {
        self.halted.store(true, Relaxed);
        self.error(error)
    }

    pub fn resume(&self) -> Result<(), DiskError> {
        if self.halted.swap(false, Relaxed) {
            // This also fails while RocksDB is resuming by itself. The write that follows tells the cause.
            let _ = self.db.resume();
            self.write_index(WriteBatch::default())?;
        }
        Ok(())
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
            tracing::error!("the index in {} is damaged: {what}; check this disk", self.index_folder.display());
            // If this fails, the next start meets the damage again.
            let _ = File::create(salvage::request(&self.index_folder));
        }
    }

    pub fn is_rotten(&self) -> bool {
        self.rotten.load(Relaxed)
    }

    pub fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    pub fn index_size(&self) -> u64 {
        self.db.property_int_value("rocksdb.live-sst-files-size").ok().flatten().unwrap_or(0)
    }

    /// The most that a flush of the index would now write.
    pub fn unflushed_size(&self) -> u64 {
        self.db.property_int_value("rocksdb.cur-size-all-mem-tables").ok().flatten().unwrap_or(0)
    }

    pub fn measure(&self) {
        self.size.store(self.files.lasting_size() + self.index_size(), Relaxed);
    }

    pub fn cache_size(&self) -> u64 {
        self.cache_size.load(Relaxed)
    }

    pub fn set_cache_size(&self, bytes: u64) {
        let bytes = bytes.max(SMALLEST_CACHES);
        let for_index = (bytes / INDEX_SHARE).max(SMALLEST_INDEX_CACHE);
        self.index_cache.lock().set_capacity(for_index as usize);
        self.values.resize(bytes - for_index);
        self.cache_size.store(bytes, Relaxed);
    }
}

/// The claim of the last commit, which is in the index or among those that are to be replayed.
fn last_claim(db: &DB, commits: &[Commit]) -> Result<Option<Claim>, DiskError> {
    let mut rows = commits.iter().flat_map(|commit| &commit.rows);
    if let Some((_, claim)) = rows.rfind(|(key, _)| key == CLAIM_ROWS[0]) {
        return claim.as_deref().map(decode).transpose();
    }
    let found = CLAIM_ROWS.map(|key| db.get(key).map_err(engine_error)?.as_deref().map(decode::<Claim>).transpose());
    // A salvage may have left an older one at either end.
    match found.iter().flatten().flatten().max_by_key(|claim| claim.number) {
        Some(&claim) => Ok(Some(claim)),
        None => found.into_iter().find(Result::is_err).unwrap_or(Ok(None)),
    }
}

fn with_checkpoint(mut changes: WriteBatch, checkpoint: Checkpoint) -> WriteBatch {
    let encoded = postcard::to_stdvec(&checkpoint).expect("numbers can be encoded");
    CHECKPOINT_ROWS.into_iter().for_each(|key| changes.put(key, &encoded));
    changes
}
