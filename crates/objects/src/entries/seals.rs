//! A bucket's register, and what a request does when a shard's seal is newer than its record of the bucket. The rules are
//! those of [deletion](crate::upkeep::deletion).

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use cobble_cluster::requester::regardless;
use cobble_model::{BucketId, Date, Format, Key, Kind, mutation::rule};
use tokio::time::interval;

use crate::{
    Bucket, Error, Objects, Result,
    entries::GLANCE,
    record::Registered,
    schema::{bucket::KnownPast, names::MULTIPART},
};

/// What an answer is about to tell the client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shows {
    /// The bucket holds an object, so an attempt under way must fail.
    AnObject,
    /// The bucket has a multipart upload. That stops a [fresh start](crate::buckets::fresh_start), but not its deletion.
    AnUpload,
    NoObject,
}

impl Shows {
    pub(super) fn of(key: &Key, is_live: bool) -> Self {
        match key.kind() {
            Kind::OBJECT if is_live => Self::AnObject,
            MULTIPART if is_live => Self::AnUpload,
            _ => Self::NoObject,
        }
    }

    pub(crate) fn an_object_if(condition: bool) -> Self {
        if condition { Self::AnObject } else { Self::NoObject }
    }
}

impl Objects {
    /// The record now in force for this very bucket.
    pub(crate) async fn current(&self, bucket: &Bucket) -> Result<Bucket> {
        let current = same_bucket(bucket, self.lookup(&bucket.name).await?)?;
        if current.exists() { Ok(current) } else { Err(Error::NoSuchBucket) }
    }

    /// Checks that an answer from replicas whose seal is of this step may be given. It nearly always may,
    /// without a trip.
    pub(crate) async fn confirm(&self, bucket: &Bucket, step: u64, shows: Shows) -> Result<()> {
        self.confirm_in(bucket, Some(bucket.shards.prefix), step, shows).await
    }

    /// The same for an answer from this `set` of its shards.
    pub(crate) async fn confirm_in(
        &self,
        bucket: &Bucket,
        set: Option<BucketId>,
        step: u64,
        shows: Shows,
    ) -> Result<()> {
        let judge = |record: &Bucket| match record.exists() {
            true if record.has_dropped(set) && rule("dropped_set_answers_nothing") => Err(Error::BucketReplaced),
            true => Ok(()),
            false => Err(Error::NoSuchBucket),
        };
        if bucket.state.has_outlived(step) {
            return judge(bucket);
        }
        let consult = async {
            let mut current = self.record_that(bucket, |newer| newer.state.has_outlived(step)).await?;
            let keeps_uploads =
                current.has_tried_afresh() && current.versioning().is_none() && rule("upload_fails_a_fresh_start");
            let must_fail = shows == Shows::AnObject || (shows == Shows::AnUpload && keeps_uploads);
            if must_fail && !current.state.has_outlived(step) {
                current = self.fail_attempt(bucket, step).await?;
            }
            judge(&current)
        };
        // Boxed, so that this rare path does not enlarge the future of every request.
        Box::pin(regardless(consult)).await
    }

    /// Any read may come to this, and one change is enough for them all. So they take turns on each node, and stop
    /// competing for the register once gossip says that the attempt has failed.
    async fn fail_attempt(&self, bucket: &Bucket, attempt: u64) -> Result<Bucket> {
        let known = || {
            let known = self.cached::<Bucket>(&bucket.name)?;
            (known.id == bucket.id && known.state.has_outlived(attempt)).then_some(known)
        };
        let mut fail = pin!(async {
            let queue = self.queues.of(&bucket.holding_key(1));
            let _turn = queue.lock().await;
            self.change_bucket(bucket, |held| held.state.fail(attempt)).await
        });
        // It looks before each step of the change, so a read whose turn comes too late sends nothing.
        let (mut glances, mut has_won) = (interval(GLANCE), !rule("one_read_fails_a_deletion"));
        poll_fn(|context| {
            while glances.poll_tick(context).is_ready() {}
            if !has_won && let Some(known) = known() {
                return Poll::Ready(Ok(known));
            }
            let step = fail.as_mut().poll(context);
            // If this very step has brought the news, the change is its own. It must go on, to spread it.
            has_won |= known().is_some();
            step
        })
        .await
    }
}

/// The record `found` under the name of `bucket`, unless the name has since gone to another bucket.
pub(crate) fn same_bucket(bucket: &Bucket, found: Option<Bucket>) -> Result<Bucket> {
    match found {
        Some(found) if found.id == bucket.id => Ok(found),
        Some(found) if found.exists() => Err(Error::BucketReplaced),
        _ => Err(Error::NoSuchBucket),
    }
}

impl Objects {
    /// Edits this very bucket, and neither a deleted one nor a later one of the same name.
    pub(crate) async fn change_bucket(
        &self,
        bucket: &Bucket,
        edit: impl Fn(&mut Bucket) + Send + Sync,
    ) -> Result<Bucket> {
        same_bucket(bucket, self.change(&bucket.name, self.on_same(bucket, edit)).await?)
    }

    /// The same for an edit that may [take a right away](Self::change_rights).
    pub(crate) async fn change_bucket_rights(
        &self,
        bucket: &Bucket,
        edit: impl Fn(&mut Bucket) + Send + Sync,
    ) -> Result<Bucket> {
        same_bucket(bucket, self.change_rights(&bucket.name, self.on_same(bucket, edit)).await?)
    }

    fn on_same(&self, bucket: &Bucket, edit: impl Fn(&mut Bucket)) -> impl Fn(Option<Bucket>) -> Option<Bucket> {
        move |held| {
            let mut held = held.filter(|held| held.id == bucket.id && held.exists())?;
            let before = held.encode();
            edit(&mut held);
            if held.encode() != before && held.known_past() == KnownPast::Unsaid {
                held.past = self.past_to_record(&held);
            }
            Some(held)
        }
    }

    /// For a record that is being changed, and does not say how far back its shards know the past.
    fn past_to_record(&self, held: &Bucket) -> KnownPast {
        if !self.cluster.has_format(Format::RELEASE_0_6) {
            return held.past;
        } else if held.moving.is_some() {
            return KnownPast::Unsaid;
        }
        let has_rested =
            self.cached::<Bucket>(&held.name).is_some_and(|it| it.shards == held.shards && it.moving.is_none());
        KnownPast::Since(if has_rested { self.last_change_of(&held.name) } else { self.now() })
    }

    /// The record with which to start again, if this is the `outcome` because a fresh start has dropped the set of `key`.
    pub(crate) fn after_fresh_start<T>(&self, bucket: &Bucket, key: &Key, outcome: &Result<T>) -> Option<Bucket> {
        let later = matches!(outcome, Err(Error::BucketReplaced)).then(|| self.known_later(bucket))?;
        later.filter(|later| later.has_dropped(key.bucket()))
    }

    /// How far back the entries under this bucket's name surely tell of each write, by this node's copy of its record.
    pub fn known_past_of(&self, name: &str) -> Duration {
        match self.cached(name).filter(Bucket::exists).map(|bucket| bucket.known_past()).unwrap_or_default() {
            KnownPast::Whole => Duration::MAX,
            KnownPast::Since(date) => self.now().since(date),
            KnownPast::Unsaid => self.now().since(self.last_change_of(name)),
        }
    }

    /// The date of this node's copy of a bucket's record.
    fn last_change_of(&self, name: &str) -> Date {
        Date::from_micros(self.cluster.gossip().version(&Bucket::register(name)))
    }
}
