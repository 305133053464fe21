//! The one way to change an entry of a bucket, wherever that lies while the bucket moves.
//!
//! A change is a plain write, or a [swap](super::swap) if it has a test. One loop sends it, and goes by the table's
//! [`Outcome`].
//!
//! Invariant: a change goes to another set of shards only if it was not sent, or its attempts are known to have failed.
//! One that is in doubt is finished where it lies.

use std::{borrow::Cow, mem::replace, sync::Arc};

use cobble_cluster::{
    Doubt,
    Error::{Moved, MovedMeanwhile},
    LastLook, Obstacle,
    Outcome::{self, Done, InDoubt, NotSent},
    Rank, ShardIs, Start, SwapProgress, Upload, Write, Written, outlasting_its_stamps,
    requester::Requester,
};
use cobble_model::{
    Entry, Key, Seal, Stamp,
    mutation::{reached, rule},
};
use futures::{TryFutureExt, future::try_join};

use super::{
    change::{Change, Committed},
    seals::Shows,
    swap::Swapping,
};
use crate::{Bucket, Error, Objects, Result};

/// One change under way.
pub(super) struct Commit<'a> {
    pub objects: &'a Objects,
    pub change: Change<'a>,
    pub requester: Option<&'a dyn Requester>,
    /// The record by which the caller has made the change, and the latest that the commit has needed.
    pub made_by: &'a Bucket,
    pub bucket: Cow<'a, Bucket>,
    /// Where the change goes next. While it is in doubt, that is where it lies.
    pub place: Key,
    /// The upload's references for that place, if it has begun at another.
    pub redirected: Option<Box<Upload>>,
    step: Step,
    pub progress: SwapProgress,
    pub swapping: Swapping,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Write,
    /// Store the write again in the old set of a move, under the stamp that it may have there.
    Resend(Stamp),
    Swap,
}

/// What the replicas have decided, and the highest seal that they showed.
pub(super) enum Verdict {
    Made(Written),
    Refused { seal: Seal, shows: Shows },
}

impl Objects {
    /// Makes the change at `key`, which may be of an earlier set of shards. `requester` gets a last look before each send.
    /// After [`Error::Conflict`] nobody will ever see the change. After any other error it may yet take effect.
    /// If `bucket` has a fence, the caller answers for the versions of an object that it swaps.
    pub(crate) async fn commit(
        &self,
        bucket: &Bucket,
        key: &Key,
        change: Change<'_>,
        requester: Option<Arc<dyn Requester>>,
    ) -> Result<Committed> {
        outlasting_its_stamps(async { Commit::new(self, bucket, key, change, requester.as_deref()).run().await }).await
    }

    /// For a write or a swap that may lie at `key`, in an old set. If no member's write is in the new set yet, this one
    /// began before them all, and may end where it began.
    async fn require_unwritten_in_new_set(&self, bucket: &Bucket, key: &Key) -> Result<()> {
        let newer = self.record_of_leaving(bucket, key).await?.ok_or(MovedMeanwhile)?;
        // A tombstone is purged there only once the old set is frozen, which then refuses the write.
        let new = newer.current_place(key);
        let (found, has_intent) = try_join(self.cluster.read(&new).err_into(), self.has_intent(&new)).await?;
        if found.entry.is_none() && !has_intent { Ok(()) } else { Err(MovedMeanwhile.into()) }
    }
}

impl<'a> Commit<'a> {
    pub(super) fn new(
        objects: &'a Objects,
        made_by: &'a Bucket,
        key: &Key,
        change: Change<'a>,
        requester: Option<&'a dyn Requester>,
    ) -> Self {
        // A write that has left with its block is in doubt, so no later record may send it elsewhere.
        let has_left = matches!(change.start, Start::Sent(_));
        let bucket = if has_left { Cow::Borrowed(made_by) } else { objects.latest(made_by) };
        let step = if change.test.is_some() { Step::Swap } else { Step::Write };
        let (redirected, progress, swapping) = Default::default();
        Self { objects, change, requester, made_by, bucket, place: key.clone(), redirected, step, progress, swapping }
    }

    pub(super) async fn run(&mut self) -> Result<Committed> {
        let objects = self.objects;
        loop {
            let outcome = match self.step {
                Step::Write => self.write().await?.map(Verdict::Made),
                Step::Resend(stamp) => Box::pin(self.resend(stamp)).await?.map(Verdict::Made),
                Step::Swap => match Box::pin(self.swap()).await? {
                    Some(outcome) => outcome,
                    None => continue,
                },
            };
            match (outcome, self.progress.shard) {
                (Done(verdict), _) => {
                    let committed = self.conclude(verdict).await;
                    let fresh = objects.after_fresh_start(&self.bucket, &self.place, &committed);
                    let Some(fresh) = fresh.filter(|_| self.change.test.is_none()) else { return committed };
                    (self.bucket, self.step, self.progress) = (Cow::Owned(fresh), Step::Write, SwapProgress::default());
                }
                (NotSent(Obstacle::Fenced), _) => return Ok(Committed::Fenced),
                (InDoubt(stamp, Doubt::Late { has_passed_a_quorum }), _) => {
                    reached("late_write_is_finished");
                    self.refresh();
                    (self.step, self.progress) = (Step::Swap, SwapProgress::of_late_write(stamp, has_passed_a_quorum));
                }
                // All that follows is of a bucket that is leaving the shard.
                (NotSent(Obstacle::Moved), ShardIs::Current) => {
                    let has_moved = |newer: &Bucket| newer.shards.prefix != self.bucket.shards.prefix;
                    let newer = Box::pin(objects.record_that(&self.bucket, has_moved)).await?;
                    self.bucket = Cow::Owned(Some(newer).filter(has_moved).ok_or(Moved)?);
                }
                (InDoubt(stamp, Doubt::Moved), ShardIs::Current) => {
                    Box::pin(objects.require_unwritten_in_new_set(&self.bucket, &self.place)).await?;
                    self.progress.shard = ShardIs::Owner;
                    self.step = if self.step == Step::Swap { Step::Swap } else { Step::Resend(stamp) };
                }
                (_, ShardIs::Owner) => {
                    self.bucket = Cow::Owned(Box::pin(objects.end_freezing(&self.bucket, &self.place)).await?);
                    if self.bucket.has_frozen(&self.place) {
                        self.progress.shard = ShardIs::Final;
                    }
                    if !rule("swap_stays_with_its_attempts") {
                        self.progress.forget_attempts();
                    }
                }
                (InDoubt(..), ShardIs::Final) if Box::pin(self.is_cleared()).await? => {
                    return Err(MovedMeanwhile.into());
                }
                // The shard will never change again, and shows none of the attempts.
                (_, ShardIs::Final) => self.progress.forget_attempts(),
            }
        }
    }

    async fn write(&mut self) -> Result<Outcome> {
        if self.bucket.is_fenced_against(&self.place) {
            return Ok(NotSent(Obstacle::Fenced));
        }
        self.place = self.bucket.current_place(&self.place);
        self.redirect_upload().await?;
        let again = if self.upload().is_some() { Start::Ask(None) } else { Start::Fast };
        let start = match replace(&mut self.change.start, again) {
            Start::Fast if self.objects.expects_seal(&self.bucket, &self.place) => Start::Ask(None),
            start => start,
        };
        let Self { objects, bucket, place, change, requester, .. } = &*self;
        let record = || objects.judge_plain_write(bucket, place, *requester);
        let look = LastLook { requester: *requester, record: Some(&record) };
        let write =
            Write { least: bucket.least_stamp().max(change.least), start, look, ..Write::new(change.new.content()) };
        let write = async {
            Ok(match self.upload() {
                Some(upload) => upload.write(write).await?,
                None => objects.cluster.try_write(place, write).await?,
            })
        };
        let Some(moving) = bucket.overlay() else { return write.await };
        let sealing = Box::pin(objects.have_sealed(bucket, moving, bucket.place(&moving.other, &place.name).partition));
        if !bucket.has_open_old_set(place) {
            return Ok(try_join(Box::pin(write), sealing).await?.0);
        }
        // A write that fails must not be left in the new set while others can still use the old one unawares.
        try_join(Box::pin(objects.declare_intent(bucket, place)), sealing).await?;
        write.await
    }

    async fn resend(&self, stamp: Stamp) -> Result<Outcome> {
        reached("write_ended_in_the_old_set");
        let entry = Entry { stamp, content: self.change.new.content() };
        Ok(self.objects.cluster.store_copy(&self.place, entry, &[], Rank::New).await?)
    }

    /// What precedes every answer: a seal may show that the bucket is being deleted.
    async fn conclude(&self, verdict: Verdict) -> Result<Committed> {
        let is_live = self.change.new.is_live();
        let (committed, seal, shows) = match verdict {
            Verdict::Made(Written { stamp, seal }) => (Committed::Made(stamp), seal, Shows::of(&self.place, is_live)),
            Verdict::Refused { seal, shows } => (Committed::Refused, seal, shows),
        };
        let confirmed = self.objects.confirm_in(&self.bucket, self.place.bucket(), seal.step(), shows).await;
        // The only write that is ever undone: nobody can read a deleted bucket.
        if is_live && committed.is_made() && matches!(confirmed, Err(Error::NoSuchBucket | Error::BucketReplaced)) {
            Box::pin(self.objects.cluster.erase(&self.place)).await?;
        }
        confirmed.map(|()| committed)
    }

    fn upload(&self) -> Option<&Upload> {
        self.redirected.as_deref().or(self.change.claims.upload())
    }

    /// A block's references name the key of its entry, which differs from one set of shards to the next.
    pub(super) async fn redirect_upload(&mut self) -> Result<()> {
        if let Some(upload) = self.upload().filter(|it| *it.key() != self.place && rule("upload_claims_again")) {
            self.redirected = Some(Box::pin(upload.redirect(self.place.clone())).await?.into());
        }
        Ok(())
    }

    /// Takes this node's copy of the record, if that is later.
    pub(super) fn refresh(&mut self) {
        if let Cow::Owned(later) = self.objects.latest(&self.bucket) {
            self.bucket = Cow::Owned(later);
        }
    }
}
