//! Committing.
//!
//! Invariant: the index holds the commits up to its checkpoint, and the logs hold every commit after it. Both are
//! written in one batch, so this is as true of what the index has flushed as of what it has in memory.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{
    Batch, DiskError,
    disk::{DiskFuture, LOST_TABLE},
};
use cobble_model::mutation::rule;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use super::{
    STAGED_TABLE, blocking,
    cache::ValueCache,
    file_error,
    files::{Files, Place},
    index::{CHECKPOINT_ROWS, Changes, HAS_LOSSES_ROW, Index},
    is_large,
    log::{Log, Spare, Terms},
    lookups::LookupCache,
    marks::Marks,
    memory::{Memory, SMALLEST_CACHES},
    places::PlaceTable,
    progress::{Progress, Witness},
    record::{Checkpoint, Commit, Record},
    rocks::RocksIndex,
};
use crate::{scheduler::Scheduler, watchdog::Watchdog};

/// Time for the replica's writer to wake up and commit, when a sync is due.
const WRITERS_LEAD: Duration = Duration::from_millis(3);
/// On a strained disk the writer is sure to come, and a commit just before its own would be wasted.
const LEAD_UNDER_STRAIN: Duration = Duration::from_millis(30);

/// Rows that go with the next commit, and who to tell of it.
type Rider = (Vec<(Bytes, Option<Bytes>)>, oneshot::Sender<Result<(), DiskError>>);

/// The row store without its threads. [`super::recovery`] opens it.
pub struct Engine<I = RocksIndex> {
    pub index: I,
    pub files: Files,
    pub spare: Spare,
    /// They are apart, so that a disk on which only syncs hang still serves reads.
    pub reads: Arc<Watchdog>,
    pub writes: Arc<Watchdog>,
    pub disk: Arc<Scheduler>,
    pub values: ValueCache,
    /// Once the store is open, only a commit or a compaction changes the rows that are looked up in it.
    pub lookups: LookupCache,
    pub places: PlaceTable,
    pub memory: Mutex<Memory>,
    /// Held for the whole of a commit.
    pub log: Mutex<Log>,
    /// Held while the index changes, so that compaction can move a value only if its row has stayed as it was.
    pub changing_index: Mutex<()>,
    pub riders: Mutex<Vec<Rider>>,
    pub marks: Marks,
    pub was_put_back: bool,
    /// It has lost power on ZFS, or is a backup from the last seconds before that.
    pub may_lack_last_commits: bool,
    pub has_listed_all_as_lost: bool,
    pub opened_at: Progress,
    pub witness: OnceLock<Arc<dyn Witness>>,
    /// How many large rows have been deleted since compaction last counted. An erased range counts as all.
    pub removed: AtomicU64,
    pub size: AtomicU64,
}

impl<I: Index> Engine<I> {
    pub fn commit(&self, mut batch: Batch) -> Result<(), DiskError> {
        let mut log = self.log.lock();
        let (rows, riders): (Vec<_>, Vec<_>) = std::mem::take(&mut *self.riders.lock()).into_iter().unzip();
        batch.rows.extend(rows.into_iter().flatten());
        if batch.rows.is_empty() && batch.erase.is_empty() {
            riders.into_iter().for_each(|rider| drop(rider.send(Ok(()))));
            return Ok(());
        }
        // A commit that hangs is never given up, since it may yet take effect.
        let outcome = self.writes.watch(|| {
            // The next commit repeats the claim of one that failed, and only the one after it breaks that claim. A
            // backup that ends in the failed one would meanwhile pass for current.
            if log.ends_in_a_failure && rule("empty_commit_follows_a_failure") {
                self.append_with_claim(&mut log, Batch::default())?;
            }
            self.append_with_claim(&mut log, batch)
        });
        riders.into_iter().for_each(|rider| drop(rider.send(outcome.clone())));
        outcome
    }

    fn append_with_claim(&self, log: &mut Log, mut batch: Batch) -> Result<(), DiskError> {
        let terms = self.terms_for(log, &batch)?;
        batch.rows.extend(self.marks.claim(terms.waiver).map_err(file_error)?);
        let outcome = self.append(log, batch, terms).inspect(|()| self.marks.advance());
        // A start may take the failed commit for the last, whose waiver nothing has revoked.
        if log.ends_in_a_failure && terms.len > 0 && rule("failure_seals_a_waived_log") {
            log.seal(&self.files);
        }
        outcome
    }

    /// The two syncs of a commit: its record, and then its receipt, unless that was waived.
    pub fn save(&self, log: &mut Log, batch: Batch, terms: Terms) -> Result<Record, DiskError> {
        let has_claim = !batch.rows.is_empty();
        let record = log.append(batch, terms, &self.files, &self.spare, &self.disk).map_err(file_error)?;
        self.size.fetch_add(record.size_of_values(), Relaxed);
        if has_claim {
            self.files.set_unsettled_log(record.commit.at.0, log.active());
        }
        if has_claim && !record.is_own_receipt {
            self.marks.write_receipt(log.checkpoint_at(&record), &self.disk).map_err(file_error)?;
        }
        if has_claim {
            self.tell_witness();
        }
        Ok(record)
    }

    fn append(&self, log: &mut Log, batch: Batch, terms: Terms) -> Result<(), DiskError> {
        self.index.resume()?;
        self.check_before_commit(log)?;
        let record = self.save(log, batch, terms)?;
        // Staged blocks are in memory anyway, and would push out bodies that members are about to read.
        let is_strained = self.disk.is_strained();
        let kept = record.values.iter().filter(|(key, ..)| !is_strained || key[0] != STAGED_TABLE);
        kept.for_each(|(_, place, value)| self.values.was_written(*place, value.clone()));
        let apply = || self.apply(&record.commit, log.checkpoint_at(&record));
        // RocksDB's own work may have met a full disk a moment before the ballast was given up.
        apply().or_else(|error| {
            if let DiskError::Full = error { self.index.resume().and_then(|()| apply()) } else { Err(error) }
        })?;
        log.confirm(&record);
        log.waiver = terms.waiver;
        if terms.waiver.is_none() || !rule("waived_log_is_kept") {
            self.files.set_unsettled_log(0, log.active());
        }
        self.revoke_waiver_if_late(log);
        self.check_after_commit(log);
        Ok(())
    }

    /// If the last commit is this old, follows it with an empty one, which repeats its changes in case they are damaged.
    /// That has no claim, and so must not take the place of a failed commit, whose receipt may have broken the claim before it.
    pub fn repeat_last_commit(&self, after: Duration) -> Result<(), DiskError> {
        let log = self.log.try_lock().filter(|log| log.idle_for().is_some_and(|idle| idle >= after));
        let log = log.filter(|log| !log.ends_in_a_failure || !rule("repeat_spares_a_failed_commit"));
        let repeat =
            |log: &mut Log| self.revoke_waiver(log).and_then(|()| self.append(log, Batch::default(), Terms::default()));
        log.map_or(Ok(()), |mut log| self.writes.watch(|| repeat(&mut log)))
    }

    pub fn apply(&self, commit: &Commit, checkpoint: Checkpoint) -> Result<(), DiskError> {
        let (mut changes, mut removed) = (I::Changes::default(), 0);
        for (from, until) in commit.erase.iter().filter(|(from, until)| from < until) {
            changes.erase(from, until);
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
        let write = || self.lookups.around(keys, || self.index.write(with_checkpoint(changes, checkpoint)));
        let places = commit.rows.iter().map(|(key, value)| (key, value.as_ref().and_then(|it| Place::decode(it).ok())));
        self.places.around(&commit.erase, places, write)?;
        self.removed.fetch_add(removed, Relaxed);
        Ok(())
    }

    pub fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    pub fn measure(&self) {
        self.size.store(self.files.lasting_size() + self.index.size(), Relaxed);
    }
}

impl Engine {
    pub fn commit_along(self: Arc<Self>, rows: Vec<(Bytes, Option<Bytes>)>) -> DiskFuture<()> {
        let (tell, mut told) = oneshot::channel();
        self.riders.lock().push((rows, tell));
        let broken_off = |_| Err(DiskError::Io("a commit was broken off".into()));
        Box::pin(async move {
            let mut is_awaited = self.disk.is_strained();
            let lead = if is_awaited { LEAD_UNDER_STRAIN } else { WRITERS_LEAD };
            while std::mem::take(&mut is_awaited) || !self.disk.until_next_sync().is_zero() {
                if let Ok(outcome) = timeout(self.disk.until_next_sync() + lead, &mut told).await {
                    return outcome.unwrap_or_else(broken_off);
                }
            }
            // Whichever commit takes the rows tells how it went.
            let _ = blocking(move || self.commit(Batch::default())).await;
            told.await.unwrap_or_else(broken_off)
        })
    }

    pub fn cache_size(&self) -> u64 {
        self.memory.lock().caches
    }

    pub fn set_memory(&self, caches: u64, page_cache: u64) {
        let mut memory = self.memory.lock();
        (memory.caches, memory.page_cache) = (caches.max(SMALLEST_CACHES), page_cache);
        drop(memory);
        self.divide_caches();
    }

    pub fn divide_caches(&self) {
        let memory = *self.memory.lock();
        self.index.cache.lock().set_capacity(memory.for_index() as usize);
        let for_places = self.places.resize(memory.most_for_places());
        self.values.resize(memory.for_places_and_values() - for_places);
    }
}

pub fn with_checkpoint<C: Changes>(mut changes: C, checkpoint: Checkpoint) -> C {
    let encoded = postcard::to_stdvec(&checkpoint).expect("numbers can be encoded");
    CHECKPOINT_ROWS.into_iter().for_each(|key| changes.put(key, &encoded));
    changes
}
