//! [Swapping](cobble_model::swap) an object's entry, wherever it lies while its bucket moves.
//!
//! Invariant: a key is swapped in one set of shards at a time. That is the old set until the new one has an entry for
//! the key, or the old one is final. A request that has made an attempt in the old set leaves it only once it is final,
//! and the attempt is known to have failed.

use std::{
    mem::replace,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cobble_cluster::{
    Error::{Fenced, Moved, MovedMeanwhile, Overloaded},
    LateWrite, Rank, ShardIs, Swap, SwapOutcome, SwapProgress, Swapped, Test, Upload, Written,
    requester::regardless,
};
use cobble_model::{
    Content, Entry, Key, Kind, Stamp, UploadId, Watermark,
    mutation::{reached, rule},
    shard_move::{self, Access},
    swap::Lineage,
};
use futures::future::try_join3;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    Bucket, Error, Objects, Result,
    entries::{Signs, seals::Shows},
    schema::{
        object::{Head, Provisional},
        shards::Move,
    },
};

/// How long a swap waits for a plain write that has declared its [intent](crate::entries::intent), before it sets about
/// closing the key.
const INTENT_PATIENCE: Duration = Duration::from_secs(1);
/// How long it waits in all, beyond the term of the stamp clock that closing takes.
const INTENT_TIMEOUT: Duration = Duration::from_secs(10);
const INTENT_PAUSE: Duration = Duration::from_millis(100);

/// What a completion's [permit](cobble_model::completion) lets it replace, in the set of shards that its blocks are
/// claimed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub(crate) latest_base: Stamp,
    /// What its own stamp must pass.
    pub(crate) above: Watermark,
}

/// What keeps the blocks that new content names.
#[derive(Clone, Copy)]
pub(crate) enum Claims<'a> {
    /// It names none.
    None,
    New(&'a Upload),
    /// The same for a completion. Beyond the bounds it fails with [`Error::PreconditionFailed`].
    Within(&'a Upload, Bounds),
    /// It names those of the entry that it replaces, which the test must make sure of. A full disk takes it too.
    Kept,
    /// The same with other tags or another ACL, which a full disk may refuse.
    Amended,
    /// It is an old version that takes the place of a deleted one, so a full disk takes it too.
    Promoted(&'a Upload),
}

impl<'a> Claims<'a> {
    pub(crate) fn upload(self) -> Option<&'a Upload> {
        match self {
            Self::New(upload) | Self::Within(upload, _) | Self::Promoted(upload) => Some(upload),
            Self::None | Self::Kept | Self::Amended => None,
        }
    }

    pub(crate) fn are_kept(self) -> bool {
        matches!(self, Self::Kept | Self::Amended)
    }
}

impl Objects {
    /// Replaces the key's entry if that passes `test`. Returns the new stamp. `None` means that it did not pass, and
    /// that nobody will ever see `content`. So does [`Error::Conflict`]. After any other error it may yet take effect.
    /// If `bucket` has a [fence](crate::schema::versioning::Fence), the caller answers for the key's versions.
    pub(crate) async fn swap_entry(
        &self,
        bucket: &Bucket,
        key: &Key,
        (content, claims): (Option<Content>, Claims<'_>),
        test: Test<'_>,
    ) -> Result<Option<Stamp>> {
        let bounds = if let Claims::Within(_, bounds) = claims { Some(bounds) } else { None };
        let was_tested = AtomicBool::new(false);
        let test = |held: Option<(Stamp, &Bytes)>| {
            was_tested.store(true, Relaxed);
            test(held)
        };
        let adds_or_removes_a_version = bucket.fence.is_some() && key.kind() == Kind::OBJECT && !claims.are_kept();
        let swap = Swap {
            keeps_blocks: claims.are_kept(),
            frees_room: matches!(claims, Claims::Kept | Claims::Promoted(_)),
            passes_fence: bucket.fence.is_some(),
            base: bounds.map(|it| it.latest_base).filter(|_| rule("completion_keeps_to_its_permit")),
            least: bounds.map(|it| it.above).unwrap_or_default(),
            latest_step: (adds_or_removes_a_version && rule("step_heeds_a_later_seal")).then(|| bucket.state.step()),
            ..Swap::new(content, &test)
        };
        match self.swap_in_turn(bucket, key, swap, claims.upload()).await? {
            None if bounds.is_some() && !was_tested.into_inner() => Err(Error::PreconditionFailed),
            made => Ok(made),
        }
    }

    /// The same for any `swap`.
    pub(crate) async fn swap_in_turn(
        &self,
        bucket: &Bucket,
        key: &Key,
        swap: Swap<'_>,
        upload: Option<&Upload>,
    ) -> Result<Option<Stamp>> {
        self.swap_after_sighting(bucket, key, swap, upload, None).await
    }

    /// The same. No provisional object is put to the test but that of the permit which has been `sighted`.
    async fn swap_after_sighting(
        &self,
        bucket: &Bucket,
        key: &Key,
        swap: Swap<'_>,
        upload: Option<&Upload>,
        sighted: Option<UploadId>,
    ) -> Result<Option<Stamp>> {
        let (is_live, test) = (swap.content.is_some() || swap.remake.is_some(), swap.test);
        let (has_met_an_object, sighted, unsighted) = (AtomicBool::new(false), Mutex::new(sighted), Mutex::new(None));
        let test = |current: Option<(Stamp, &Bytes)>| {
            has_met_an_object.store(current.is_some(), Relaxed);
            let met = current.and_then(|(_, head)| Provisional::of(key, head));
            let met = met.filter(|it| *sighted.lock() != Some(it.permit) && rule("swap_records_a_sighting"));
            unsighted.lock().clone_from(&met);
            met.is_none() && test(current)
        };
        let mut swap = Swap { test: &test, ..swap };
        let mut progress = SwapProgress::default();
        loop {
            let (place, SwapOutcome { swapped, found, .. }) =
                self.swap_anywhere(bucket, key, (&mut swap, &mut progress), upload).await?;
            let (met, seal) = (unsighted.lock().take(), found.seal);
            match (swapped, met) {
                (Swapped::Made(stamp), _) => {
                    return self.conclude(bucket, &place, is_live, Written { stamp, seal }).await.map(Some);
                }
                (Swapped::Refused, Some(it)) => {
                    reached("swap_met_a_provisional_object");
                    Box::pin(self.record_sighting(bucket, key, &it)).await?;
                    *sighted.lock() = Some(it.permit);
                    progress.forget_attempts();
                }
                (Swapped::Refused, None) => {
                    let shows = Shows::an_object_if(has_met_an_object.load(Relaxed));
                    return self.confirm(bucket, shard_move::number(seal), shows).await.map(|()| None);
                }
                (Swapped::Fenced, _) => return Err(Fenced.into()),
                (Swapped::Unknown, _) => return Err(Error::Contended),
            }
        }
    }

    /// Stores the key's object again under a new stamp, and says whether there was one. With `confirming`, it must be that
    /// provisional object, which has been sighted or answered for, and is then provisional no longer.
    pub(crate) async fn renew_object(
        &self,
        bucket: &Bucket,
        key: &str,
        confirming: Option<Arc<Provisional>>,
    ) -> Result<bool> {
        self.renew_object_above(bucket, key, confirming, Watermark::default()).await
    }

    /// The same, under a stamp that passes `least`.
    pub(crate) async fn renew_object_above(
        &self,
        bucket: &Bucket,
        key: &str,
        confirming: Option<Arc<Provisional>>,
        least: Watermark,
    ) -> Result<bool> {
        let key = bucket.object_key(key);
        let test = |current: Option<(Stamp, &Bytes)>| {
            current.is_some_and(|(_, head)| confirming.is_none() || Provisional::of(&key, head) == confirming)
        };
        let remake = |Entry { stamp, content }| {
            let Content { head, body } = content?;
            Some(Content { head: Head { provisional: None, ..Head::decode(&head).ok()?.dated(stamp) }.encode(), body })
        };
        let swap = Swap {
            remake: Some(&remake),
            keeps_blocks: true,
            frees_room: true,
            passes_fence: true,
            least,
            ..Swap::new(None, &test)
        };
        let sighted = confirming.as_ref().map(|it| it.permit);
        Ok(regardless(self.swap_after_sighting(bucket, &key, swap, None, sighted)).await?.is_some())
    }

    /// Where the key's entry lies, and the versions that led to it.
    pub(crate) async fn lineage(&self, bucket: &Bucket, key: &Key) -> Result<(Key, Lineage)> {
        let inquiry = (&mut Swap::idle(), &mut SwapProgress::of_inquiry());
        self.swap_anywhere(bucket, key, inquiry, None).await.map(|(place, outcome)| (place, outcome.lineage))
    }

    /// Finishes a plain write that was late at `place`: it has taken effect under its stamp, or does now under another.
    pub(crate) async fn finish_late(
        &self,
        bucket: &Bucket,
        (place, write): (&Key, LateWrite),
        content: Option<Content>,
        upload: Option<&Upload>,
    ) -> Result<Written> {
        reached("late_write_is_finished");
        let finishing = (&mut Swap::new(content, &|_| true), &mut SwapProgress::of_late_write(write));
        let (_, SwapOutcome { swapped, found, .. }) = self.swap_anywhere(bucket, place, finishing, upload).await?;
        match swapped {
            Swapped::Made(stamp) => Ok(Written { stamp, seal: found.seal }),
            Swapped::Fenced => Err(Fenced.into()),
            _ => Err(Error::Contended),
        }
    }

    /// If the swap has attempts already, they were made at `key`.
    async fn swap_anywhere(
        &self,
        bucket: &Bucket,
        key: &Key,
        (swap, progress): (&mut Swap<'_>, &mut SwapProgress),
        upload: Option<&Upload>,
    ) -> Result<(Key, SwapOutcome)> {
        let judged_by = bucket.settings.lock;
        let (mut bucket, mut place, mut redirected) = (self.latest(bucket).into_owned(), key.clone(), None);
        let mut old_set = None;
        loop {
            if progress.first_attempt().is_none() {
                progress.is_leaving = false;
                let deletes = (swap.content.is_none() || swap.frees_room) && rule("deletion_copies_without_room");
                let rank = if deletes { Rank::Deletion } else { Rank::Successor };
                (place, progress.shard) = self.place_of_swap(&mut bucket, key, rank).await?;
                if bucket.current_place(key) != place {
                    let above_copies = bucket.overlay().map(Move::above_copies).unwrap_or_default();
                    let is_same_set = replace(&mut old_set, place.bucket()) == place.bucket();
                    progress.open_until = if is_same_set { progress.open_until } else { above_copies };
                } else {
                    (old_set, progress.open_until) = Default::default();
                }
                if swap.base.is_some() && upload.is_some_and(|it| *it.key() != place) && rule("permit_holds_in_one_set")
                {
                    return Err(Error::PreconditionFailed);
                }
            }
            // A set of shards that is newer than a change of the lock has no seal that tells of it.
            let is_stale =
                swap.latest_step.is_some() && bucket.settings.lock != judged_by && rule("step_heeds_a_later_record");
            if is_stale || (!swap.passes_fence && bucket.is_fenced_against(&place)) {
                progress.meet_fence();
            }
            swap.least = swap.least.max(bucket.least_stamp());
            if let Some(upload) = redirected.as_ref().or(upload).filter(|upload| *upload.key() != place) {
                redirected = Some(Box::pin(upload.redirect(place.clone())).await?);
            }
            let outcome = match redirected.as_ref().or(upload) {
                Some(upload) => upload.swap(swap, progress).await,
                None => self.cluster.swap(&place, swap, progress).await,
            };
            if let Some(ballot) = progress.may_be_closed.take() {
                match Box::pin(self.has_intent_over(&bucket, &place)).await? {
                    true => progress.is_leaving = progress.first_attempt().is_some(),
                    false => progress.open_until = ballot,
                }
                continue;
            }
            match (outcome, progress.shard, progress.first_attempt()) {
                (Ok(outcome), _, attempt) => {
                    if Access::of(outcome.found.seal) < Access::Frozen || !self.is_cleared(&mut bucket, &place).await? {
                        if outcome.swapped != Swapped::Refused || !progress.is_leaving {
                            return Ok((place, outcome));
                        }
                        progress.forget_attempts();
                    } else if let Some(attempt) = attempt {
                        return Err(MovedMeanwhile(attempt).into());
                    }
                }
                (Err(Moved), ShardIs::Current, Some(attempt)) => {
                    self.require_unwritten_in_new_set(&bucket, &place, attempt).await?;
                    progress.shard = ShardIs::Owner;
                }
                (Err(Moved), ShardIs::Current, None) => bucket = self.record_after_move(&bucket).await?,
                (Err(Moved), ShardIs::Owner, _) => {
                    bucket = Box::pin(self.end_freezing(&bucket, &place)).await?;
                    progress.shard = if bucket.has_frozen(&place) { ShardIs::Final } else { ShardIs::Owner };
                    if !rule("swap_stays_with_its_attempts") {
                        progress.forget_attempts();
                    }
                }
                (Err(Moved), ShardIs::Final, Some(attempt)) if self.is_cleared(&mut bucket, &place).await? => {
                    return Err(MovedMeanwhile(attempt).into());
                }
                (Err(Moved), ShardIs::Final, _) => progress.forget_attempts(),
                (Err(Overloaded), _, None) if progress.is_outbid() => return Err(Error::Conflict),
                (Err(error), ..) => return Err(error.into()),
            }
        }
    }

    /// Whether the entries of the set of `place` may have been erased by now. It brings `bucket` up to date.
    async fn is_cleared(&self, bucket: &mut Bucket, place: &Key) -> Result<bool> {
        *bucket = self.current(bucket).await?;
        let whole = bucket.overlay().filter(|moving| !moving.erases_early());
        let mut used = [&bucket.shards].into_iter().chain(whole.map(|moving| &moving.other));
        Ok(used.all(|set| place.bucket() != Some(set.prefix)) && rule("swap_heeds_the_clearing"))
    }

    /// It costs a trip only while the bucket moves.
    async fn place_of_swap(&self, bucket: &mut Bucket, key: &Key, rank: Rank) -> Result<(Key, ShardIs)> {
        let began = Instant::now();
        loop {
            let new = bucket.current_place(key);
            let Some(moving) = bucket.overlay() else { return Ok((new, ShardIs::Current)) };
            let old = bucket.place(&moving.other, &new.name);
            let read = async { Ok(self.cluster.read(&new).await?) };
            let intent = async { Ok(!bucket.has_frozen(&old) && self.has_intent(&new).await?) };
            let (found, has_intent, ()) =
                try_join3(read, intent, self.have_sealed(bucket, moving, old.partition)).await?;
            let signs = Signs { seal: found.seal, resolved: found.resolved, ..Signs::default() };
            if let Some(newer) = self.superseding(bucket, signs).await? {
                *bucket = *newer;
                continue;
            }
            if found.entry.is_none() && rule("swap_looks_under_the_new_set") {
                if has_intent {
                    // The write shows soon if it is under way. One that has failed is buried once the old entry is final.
                    reached("swap_waits_for_an_intent");
                    let closed = match began.elapsed() > INTENT_PATIENCE {
                        true => Box::pin(regardless(self.close_key(bucket, moving, &old, rank))).await,
                        false => Ok(false),
                    };
                    if matches!(closed, Err(Error::Cluster(Moved))) {
                        *bucket = Box::pin(self.end_freezing(bucket, &old)).await?;
                        continue;
                    } else if !closed? {
                        if began.elapsed() > INTENT_TIMEOUT + self.cluster.stamp_term() {
                            return Err(Error::Contended);
                        }
                        sleep(INTENT_PAUSE).await;
                        *bucket = self.latest(bucket).into_owned();
                        continue;
                    }
                } else if !bucket.has_frozen(&old) {
                    reached("swap_in_the_old_set");
                    return Ok((old, ShardIs::Owner));
                }
                Box::pin(self.copy_entry(bucket, moving, &old, rank)).await?;
            }
            return Ok((new, ShardIs::Current));
        }
    }
}
