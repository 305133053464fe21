//! [Swapping](cobble_model::swap) an object's entry, wherever it lies while its bucket moves.
//!
//! Invariant: a key is swapped in one set of shards at a time. That is the old set until the new one has an entry for
//! the key, or the old one is final. A request that has made an attempt in the old set leaves it only once it is final,
//! and the attempt is known to have failed.

use std::{mem::replace, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::{
    Decided,
    Error::{Moved, MovedMeanwhile, Overloaded},
    Obstacle, Outcome, Rank, ShardIs, Swap, SwapProgress, Swapped, Written,
    requester::regardless,
};
use cobble_model::{
    BucketId, Content, Entry, Key, Kind, Stamp, Watermark,
    mutation::{reached, rule},
    shard_move::Access,
    swap::Lineage,
};
use futures::future::try_join3;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    Signs,
    change::{Change, Claims, New},
    commit::{Commit, Verdict},
    seals::Shows,
};
use crate::{
    Bucket, Error, Objects, Result,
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

/// What a commit remembers between the attempts of its swap.
#[derive(Default)]
pub(super) struct Swapping {
    /// The set in which it last began, if that is an old one.
    old_set: Option<BucketId>,
    /// Since when it has been looking for the set in which to begin.
    seeks_since: Option<Instant>,
    has_run_its_test: bool,
    lineage: Option<Lineage>,
}

/// What the last ballot put to the test.
enum Met {
    Nothing,
    Tested(Shows),
    Unsighted(Arc<Provisional>),
}

impl Commit<'_> {
    /// One call of the table's swap. With `None` there is news that the next call has to go by.
    pub(super) async fn swap(&mut self) -> Result<Option<Outcome<Verdict>>> {
        if self.progress.first_attempt().is_none() && !self.choose_set().await? {
            return Ok(None);
        }
        self.redirect_upload().await?;
        let (outcome, met) = self.propose().await?;
        self.swapping.has_run_its_test |= matches!(met, Met::Tested(_));
        let has_attempts = self.progress.first_attempt().is_some();
        if let Some(ballot) = self.progress.may_be_closed.take() {
            match self.objects.has_intent_over(&self.bucket, &self.place).await? {
                true => self.progress.is_leaving = has_attempts,
                false => self.progress.open_until = ballot,
            }
            return Ok(None);
        }
        let Decided { swapped, found, lineage } = match outcome {
            Outcome::Done(decided) => decided,
            Outcome::NotSent(obstacle) => return Ok(Some(Outcome::NotSent(obstacle))),
            Outcome::InDoubt(stamp, doubt) => return Ok(Some(Outcome::InDoubt(stamp, doubt))),
        };
        if found.seal.access() == Access::Frozen && self.is_cleared().await? {
            return if has_attempts { Err(MovedMeanwhile.into()) } else { Ok(None) };
        }
        self.swapping.lineage = Some(lineage);
        let shows = match (swapped, met) {
            (Swapped::Made(stamp), _) => {
                return Ok(Some(Outcome::Done(Verdict::Made(Written { stamp, seal: found.seal }))));
            }
            (Swapped::Fenced, _) => return Ok(Some(Outcome::NotSent(Obstacle::Fenced))),
            (Swapped::Unknown, _) => return Err(Error::Contended),
            (Swapped::Refused, _) if self.progress.is_leaving => None,
            (Swapped::Refused, Met::Unsighted(it)) => {
                reached("swap_met_a_provisional_object");
                self.objects.record_sighting(&self.bucket, &self.place, &it).await?;
                self.change.sighted = Some(it.permit);
                None
            }
            (Swapped::Refused, Met::Tested(shows)) => Some(shows),
            (Swapped::Refused, Met::Nothing) if self.swapping.has_run_its_test => Some(Shows::NoObject),
            // Only a completion's bounds refuse a swap before its test.
            (Swapped::Refused, Met::Nothing) => return Err(Error::PreconditionFailed),
        };
        self.progress.forget_attempts();
        Ok(shows.map(|shows| Outcome::Done(Verdict::Refused { seal: found.seal, shows })))
    }

    async fn propose(&mut self) -> Result<(Outcome<Decided>, Met)> {
        let Change { ref new, claims, test, sighted, .. } = self.change;
        let (place, met) = (&self.place, Mutex::new(Met::Nothing));
        let test_if_sighted = |current: Option<(Stamp, &Bytes)>| {
            let unsighted = current.filter(|_| test.is_some()).and_then(|(_, head)| Provisional::of(place, head));
            let unsighted = unsighted.filter(|it| sighted != Some(it.permit) && rule("swap_records_a_sighting"));
            let passes = unsighted.is_none() && test.is_none_or(|test| test(current));
            *met.lock() = unsighted.map_or(Met::Tested(Shows::an_object_if(current.is_some())), Met::Unsighted);
            passes
        };
        let remake = if let New::Remake(remake) = *new { Some(remake) } else { None };
        let knows_of_versions = self.made_by.fence.is_some() && test.is_some();
        let adds_or_removes_a_version = knows_of_versions && place.kind() == Kind::OBJECT && !claims.are_kept();
        self.change.least = self.change.least.max(self.bucket.least_stamp());
        let swap = Swap {
            remake,
            keeps_blocks: claims.are_kept(),
            frees_room: claims.frees_room(),
            passes_fence: knows_of_versions || remake.is_some(),
            base: claims.bounds().map(|it| it.latest_base).filter(|_| rule("completion_keeps_to_its_permit")),
            least: self.change.least.max(claims.bounds().map(|it| it.above).unwrap_or_default()),
            latest_step: (adds_or_removes_a_version && rule("step_heeds_a_later_seal"))
                .then(|| self.made_by.state.step()),
            keeps_turn: self.change.keeps_turn,
            requester: self.requester,
            promise: self.change.promise,
            ..Swap::new(self.change.new.content(), &test_if_sighted)
        };
        // A set of shards that is newer than a change of the lock has no seal that tells of it.
        let has_new_lock = self.bucket.settings.lock != self.made_by.settings.lock && rule("step_heeds_a_later_record");
        if (swap.latest_step.is_some() && has_new_lock) || (!swap.passes_fence && self.bucket.is_fenced_against(place))
        {
            self.progress.meet_fence();
        }
        let outcome = match self.redirected.as_deref().or(claims.upload()) {
            Some(upload) => upload.swap(swap, &mut self.progress).await,
            None => self.objects.cluster.swap(place, &swap, &mut self.progress).await,
        };
        match outcome {
            Err(Overloaded) if self.progress.first_attempt().is_none() && self.progress.is_outbid() => {
                Err(Error::Conflict)
            }
            outcome => Ok((outcome?, met.into_inner())),
        }
    }

    /// Whether the entries of the set of its place may have been erased by now. It brings its record up to date.
    pub(super) async fn is_cleared(&mut self) -> Result<bool> {
        *self.bucket.to_mut() = self.objects.current(&self.bucket).await?;
        let whole = self.bucket.overlay().filter(|moving| !moving.erases_early());
        let mut used = [&self.bucket.shards].into_iter().chain(whole.map(|moving| &moving.other));
        Ok(used.all(|set| self.place.bucket() != Some(set.prefix)) && rule("swap_heeds_the_clearing"))
    }

    /// Chooses where a swap without attempts begins. Says whether it has, and otherwise it has to look again.
    async fn choose_set(&mut self) -> Result<bool> {
        let Some((place, shard)) = self.find_set().await? else { return Ok(false) };
        let old_set = place.bucket().filter(|&set| set != self.bucket.shards.prefix);
        if replace(&mut self.swapping.old_set, old_set) != old_set || old_set.is_none() {
            self.progress.open_until = old_set.and(self.bucket.overlay()).map(Move::above_copies).unwrap_or_default();
        }
        (self.place, self.progress.shard, self.progress.is_leaving, self.swapping.seeks_since) =
            (place, shard, false, None);
        let permitted = self.change.claims.upload().filter(|_| self.change.claims.bounds().is_some());
        if permitted.is_some_and(|it| *it.key() != self.place) && rule("permit_holds_in_one_set") {
            return Err(Error::PreconditionFailed);
        }
        Ok(true)
    }

    /// It costs a trip only while the bucket moves.
    async fn find_set(&mut self) -> Result<Option<(Key, ShardIs)>> {
        let (objects, bucket, new) = (self.objects, &*self.bucket, self.bucket.current_place(&self.place));
        let Some(moving) = bucket.overlay() else { return Ok(Some((new, ShardIs::Current))) };
        let (old, began) =
            (bucket.place(&moving.other, &new.name), *self.swapping.seeks_since.get_or_insert_with(Instant::now));
        let deletes = !matches!(self.change.new, New::Put(_)) || self.change.claims.frees_room();
        let rank = if deletes && rule("deletion_copies_without_room") { Rank::Deletion } else { Rank::Successor };
        let read = async { Ok(objects.cluster.read(&new).await?) };
        let intent = async { Ok(!bucket.has_frozen(&old) && objects.has_intent(&new).await?) };
        let (found, has_intent, ()) =
            try_join3(read, intent, objects.have_sealed(bucket, moving, old.partition)).await?;
        let signs = Signs { seal: found.seal, resolved: found.resolved, ..Signs::default() };
        if let Some(newer) = objects.superseding(bucket, signs).await? {
            *self.bucket.to_mut() = *newer;
            return Ok(None);
        } else if found.entry.is_some() || !rule("swap_looks_under_the_new_set") {
            return Ok(Some((new, ShardIs::Current)));
        } else if has_intent {
            // The write shows soon if it is under way. One that has failed is buried once the old entry is final.
            reached("swap_waits_for_an_intent");
            let closed = match began.elapsed() > INTENT_PATIENCE {
                true => regardless(objects.close_key(bucket, moving, &old, rank)).await,
                false => Ok(false),
            };
            if matches!(closed, Err(Error::Cluster(Moved | MovedMeanwhile))) {
                *self.bucket.to_mut() = objects.end_freezing(bucket, &old).await?;
                return Ok(None);
            } else if !closed? {
                if began.elapsed() > INTENT_TIMEOUT + objects.cluster.stamp_term() {
                    return Err(Error::Contended);
                }
                sleep(INTENT_PAUSE).await;
                self.refresh();
                return Ok(None);
            }
        } else if !bucket.has_frozen(&old) {
            reached("swap_in_the_old_set");
            return Ok(Some((old, ShardIs::Owner)));
        }
        objects.copy_entry(bucket, moving, &old, rank).await?;
        Ok(Some((new, ShardIs::Current)))
    }
}

impl Objects {
    /// Stores the key's object again, if there is one, under a new stamp that passes `least`. With `confirming`, it must be
    /// that provisional object, which has been sighted or answered for, and is then provisional no longer.
    pub(crate) async fn renew_object(
        &self,
        bucket: &Bucket,
        key: &str,
        confirming: Option<Arc<Provisional>>,
        least: Watermark,
    ) -> Result<()> {
        let key = bucket.object_key(key);
        let test = |current: Option<(Stamp, &Bytes)>| {
            current.is_some_and(|(_, head)| confirming.is_none() || Provisional::of(&key, head) == confirming)
        };
        let remake = |Entry { stamp, content }| {
            let Content { head, body } = content?;
            Some(Content { head: Head { provisional: None, ..Head::decode(&head).ok()?.dated(stamp) }.encode(), body })
        };
        let sighted = confirming.as_ref().map(|it| it.permit);
        let change = Change { least, sighted, ..Change::of(New::Remake(&remake), Claims::Kept).only_if(&test) };
        self.commit(bucket, &key, change, None).await.map(drop)
    }

    /// Where the key's entry lies, and the versions that led to it.
    pub(crate) async fn lineage(&self, bucket: &Bucket, key: &Key) -> Result<(Key, Lineage)> {
        let mut inquiry = Commit::new(self, bucket, key, Change::delete().only_if(&|_| false), None);
        inquiry.progress = SwapProgress::of_inquiry();
        Box::pin(inquiry.run()).await?;
        Ok((inquiry.place, inquiry.swapping.lineage.ok_or(Error::Contended)?))
    }
}
