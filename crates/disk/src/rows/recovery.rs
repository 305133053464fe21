//! Opening the store: replaying the logs into the index, and reporting what may be missing.
//!
//! Invariant: the opened store shows every acknowledged commit, or lists the keys as lost, or says that it
//! [was put back](super::marks). The list of losses is saved before anything that showed them can be overwritten.

use std::{
    path::Path,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed, mpsc::SyncSender},
};

use cobble_host::{
    DiskError,
    disk::{LARGE_TABLE, LOST_TABLE},
};
use cobble_model::{id::short_hash, mutation::rule, ranges::Ranges};
use parking_lot::Mutex;

use super::{
    STAGED_TABLE,
    cache::ValueCache,
    engine::{Engine, with_checkpoint},
    file_error,
    files::Files,
    home::Home,
    index::{ALL_KEYS, Changes, HAS_LOSSES_ROW, Index, LOSSES_ROW, Start},
    log::{Log, Spare},
    lookups::LookupCache,
    marks::{CLAIM_ROWS, Claim, Marks},
    memory::{Memory, SMALLEST_CACHES, SMALLEST_INDEX_CACHE},
    moved_values,
    places::PlaceTable,
    progress::Progress,
    record::{self, Checkpoint, Commit, Replay},
    rocks::RocksIndex,
    tasks::Task,
    waiver::{self, Waived},
};
use crate::{scheduler::Scheduler, vfs::Real, watchdog::Watchdog};

/// The last file that is kept for its **orphans**: values whose rows were lost.
const KEPT_ROW: &[u8] = b"\0kept";

/// What an engine gets from outside. The crash simulation brings its own.
pub struct Parts<I> {
    pub home: Arc<Home>,
    pub index: I,
    pub start: Start,
    /// For a store that is new, or has lost its checkpoint. Under a new salt no record is valid.
    pub new_salt: u64,
    pub disk: Arc<Scheduler>,
    pub reads: Arc<Watchdog>,
    pub writes: Arc<Watchdog>,
    pub upkeep: SyncSender<Task>,
}

impl Engine {
    pub fn open(dir: &Path, upkeep: SyncSender<Task>) -> Result<Self, DiskError> {
        let (home, disk) = (Arc::new(Home::open(Arc::new(Real), dir).map_err(file_error)?), Scheduler::of(dir));
        let (index, start) = RocksIndex::open(dir, home.clone(), disk.clone())?;
        let [reads, writes] =
            ["reading from", "writing to"].map(|it| Watchdog::start(format!("{it} {}", dir.display())));
        let engine =
            Self::recover(Parts { home, index, start, new_salt: rand::random(), disk, reads, writes, upkeep })?;
        engine.marks.keep_synced(engine.disk.clone()).map_err(file_error)?;
        Ok(engine)
    }
}

impl<I: Index> Engine<I> {
    pub fn recover(parts: Parts<I>) -> Result<Self, DiskError> {
        let Parts {
            home,
            index,
            start: Start { checkpoint: found, mut losses },
            new_salt,
            disk,
            reads,
            writes,
            upkeep,
        } = parts;
        let mut checkpoint = found.unwrap_or(Checkpoint { salt: new_salt, last: (0, 0) });
        let (dir, salt, first_log) = (&home.path, checkpoint.salt, checkpoint.last.0);
        let files = Files::open(home.clone(), &dir.join("values"), first_log).map_err(file_error)?;
        let has_lost_all = found.is_none() && !files.current().is_empty() && rule("values_without_an_index_are_a_loss");
        let marks = Marks::find(&home).map_err(file_error)?;
        let receipts = marks.receipts(salt);
        let mut replay = found.map(|found| record::replay(&files, found, receipts)).unwrap_or_default();
        let mut claim = last_claim(&index, &replay.commits)?;
        let waived = waiver::follow((&files, &marks), checkpoint, &mut replay, &mut claim).map_err(file_error)?;
        let (Replay { commits, has_gap, end_is_damaged }, Waived { standing, is_broken, has_mended }) =
            (replay, waived);
        checkpoint.last = commits.last().map_or(checkpoint.last, |commit| commit.at);
        let next = claim.map_or(0, |last| last.number + 1);
        let is_log_lost = files.lost_log.is_some_and(|log| log >= first_log);
        let has_gap = has_gap || is_log_lost || end_is_damaged && !receipts.would_show(next);
        // A store that has lost everything says so, and may show any old claim.
        let is_in_doubt = has_gap || has_lost_all || losses == ALL_KEYS.into();
        // The next commit may have been wiped out without a trace, together with its receipt.
        let may_be_last = receipts.would_show(next) || receipts.may_be_outdated || !rule("lost_receipt_makes_a_copy");
        let is_current = || may_be_last && !is_broken && claim.is_none_or(|claim| marks.bear_out(claim));
        let was_put_back = !is_in_doubt && found.is_some() && !is_current();
        let may_lack_last_commits = !is_in_doubt && claim.is_some() && !marks.follow_their_receipts();
        marks.begin_at(next);
        if found.is_none() && rule("new_store_has_both_receipts") {
            marks.begin_store(checkpoint).map_err(file_error)?;
        }

        let engine = Self {
            index,
            spare: Spare::new(&files),
            files,
            disk,
            reads,
            writes,
            values: ValueCache::new(SMALLEST_CACHES - SMALLEST_INDEX_CACHE),
            lookups: LookupCache::new(),
            places: PlaceTable::new(),
            memory: Memory::SMALLEST.into(),
            log: Log::new(checkpoint, upkeep).into(),
            changing_index: Mutex::default(),
            riders: Mutex::default(),
            marks,
            was_put_back,
            may_lack_last_commits,
            has_listed_all_as_lost: is_in_doubt,
            opened_at: Progress { store: short_hash(&[&salt.to_be_bytes()]), commits: next },
            witness: OnceLock::new(),
            removed: 0.into(),
            size: 0.into(),
        };
        if has_gap || has_lost_all {
            tracing::error!("the log in {} is damaged, and some commits are lost; check this disk", dir.display());
            losses = ALL_KEYS.into();
            // The index may save the commits beyond the gap at any moment.
            if rule("gap_is_noted_before_it_is_passed") {
                engine.put(LOSSES_ROW, &postcard::to_stdvec(&losses).expect("ranges can be encoded"))?;
            }
        }
        for commit in &commits {
            engine.apply(commit, Checkpoint { last: commit.at, ..checkpoint })?;
        }
        engine.list_losses(&losses)?;
        engine.keep_orphans(&losses)?;
        // No commit could be found again without the salt, the losses must be listed only once, and a commit is
        // mended only while it is the last.
        if found.is_none() || !losses.is_empty() || has_mended {
            engine.index.write(with_checkpoint(I::Changes::default(), checkpoint))?;
            if rule(if found.is_none() { "salt_is_saved_first" } else { "losses_are_saved_first" }) {
                engine.index.flush()?;
            }
        } else if let Err(error) = engine.index.flush() {
            tracing::warn!("cannot write to the index in {}: {error}", dir.display());
        }
        if has_gap && rule("time_replaces_a_lost_commits_receipt") {
            engine.marks.save_a_new_time().map_err(file_error)?;
        }
        // This comes after the losses have been saved, since it may overwrite the receipt that showed them.
        if let Err(error) = engine.marks.catch_up(checkpoint) {
            tracing::warn!("cannot write to {}: {error}", dir.display());
        }
        // A waiver that has shown anything amiss stands until the next commit, so that each start until then finds the same.
        let is_evidence = (is_in_doubt || was_put_back) && rule("broken_waiver_stands");
        if let Some(waiver) = standing.filter(|&it| is_evidence || engine.marks.revoke(it, salt, &engine.disk).is_err())
        {
            engine.files.set_unsettled_log(waiver.next.0, None);
        }
        engine.measure();
        Ok(engine)
    }

    fn put(&self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        let mut row = I::Changes::default();
        row.put(key, value);
        self.index.write(row)
    }

    pub fn list_losses(&self, losses: &Ranges) -> Result<(), DiskError> {
        let mut list = I::Changes::default();
        for lost in (1..u8::MAX).flat_map(|table| losses.within(vec![table].into()..vec![table + 1].into())) {
            let key = [&[LOST_TABLE], &lost.start[..]].concat();
            list.put(&key, &self.index.get(&key)?.unwrap_or_default().max(lost.end.to_vec()));
        }
        if !losses.is_empty() {
            list.delete(LOSSES_ROW);
            list.put(HAS_LOSSES_ROW, &[]);
        }
        self.index.write(list)
    }

    /// This must come before any compaction, which would delete them.
    fn keep_orphans(&self, losses: &Ranges) -> Result<(), DiskError> {
        let is_hit = |table: u8| losses.overlaps(vec![table].into()..vec![table + 1].into());
        if let Some(last) = self.files.current().keys().last().filter(|_| is_hit(LARGE_TABLE) || is_hit(STAGED_TABLE)) {
            self.put(KEPT_ROW, &last.to_be_bytes())?;
            // If the index is still damaged, the next salvage comes here again.
            if let Err(error) = moved_values::find_again(self) {
                tracing::warn!("cannot look for values that were moved: {error}");
            }
        }
        let kept = self.index.get(KEPT_ROW)?;
        self.files.kept_up_to.store(kept.and_then(|kept| kept.try_into().ok()).map_or(0, u32::from_be_bytes), Relaxed);
        Ok(())
    }

    pub fn release_orphans(&self) -> Result<(), DiskError> {
        if self.files.kept_up_to.load(Relaxed) > 0 {
            let mut note = I::Changes::default();
            note.delete(KEPT_ROW);
            self.index.write(note)?;
            self.files.kept_up_to.store(0, Relaxed);
            self.files.ask_for_survey();
        }
        Ok(())
    }
}

/// The claim of the last commit, which is in the index or among those that are to be replayed.
fn last_claim(index: &impl Index, commits: &[Commit]) -> Result<Option<Claim>, DiskError> {
    if let Some(claim) = commits.iter().rev().find_map(Claim::of) {
        return Ok(Some(claim));
    }
    let found = CLAIM_ROWS.map(|key| index.get(key)?.as_deref().map(Claim::decode).transpose());
    // A salvage may have left an older one at either end.
    match found.iter().flatten().flatten().max_by_key(|claim| claim.number) {
        Some(&claim) => Ok(Some(claim)),
        None => found.into_iter().find(Result::is_err).unwrap_or(Ok(None)),
    }
}
