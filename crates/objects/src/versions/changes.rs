//! Adding and deleting versions. Each request reads the key's head by a prepare, [updates its archive](Objects::update_archive),
//! and takes effect at one [step](Objects::step). If another request's step comes first, it begins again.

use std::{pin::pin, sync::Arc, time::Duration};

use cobble_cluster::{Upload, requester::note_progress};
use cobble_model::{
    Key, Stamp, Watermark,
    lock::{Authority, Locked},
    mutation::{Limit, reached, rule},
    versions::{Number, Token},
};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join, pending, ready, try_join_all, try_join3},
};
use parking_lot::Mutex;
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, timeout},
};

use crate::{
    Attributes, Bucket, CONTENTION_TIMEOUT, Error, Etag, Object, Objects, Origin, Result, SourceId, Summary, VersionId,
    Versioning,
    entries::change::{Change, Claims, New},
    schema::{body, names::ARCHIVED, object::Head, versioning::History},
    versions::archive::{Archive, Seen, Version},
};

/// How many versions one step deletes. The head lists them until the next step.
const REMOVALS_IN_STEP: Limit = Limit::new(64, 2);
/// It makes this many attempts even so, since one on a large object may take longer than that.
const MIN_ATTEMPTS: u32 = 3;
/// How long a new version keeps others waiting while its blocks are short of copies: more than the longest trip.
const BLOCKS_PATIENCE: Duration = Duration::from_secs(1);

/// What became of a version that was to be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    Removed {
        was_marker: bool,
    },
    /// The request's condition does not hold for it.
    Kept,
    Locked(Locked),
    Absent,
}

/// A guess at whether a key has no old versions. It only chooses the order of a deletion's trips.
type SeemsAlone<'a> = Shared<BoxFuture<'a, bool>>;

/// Whether the archive has yet to show one of these.
fn may_take_room(outcomes: &[Removal]) -> bool {
    outcomes.iter().any(|outcome| matches!(outcome, Removal::Removed { .. }))
}

/// How one attempt at a change ended.
pub(crate) enum Attempt<'a, T> {
    Done(T),
    /// The head must be read again: another request's step came first, or it was renewed.
    Again,
    /// The same, after the request has left the queue to wait for these blocks.
    GivesWay(&'a Upload),
}

impl<T> Attempt<'_, T> {
    pub(crate) fn done_if(is_made: bool, outcome: T) -> Self {
        if is_made { Self::Done(outcome) } else { Self::Again }
    }
}

/// A request's turn among those for its key on this gateway.
struct Turn {
    _guard: OwnedMutexGuard<()>,
    queued: Instant,
    began: Instant,
}

fn queue_of(bucket: &Bucket, key: &str) -> Key {
    bucket.archived_key(key, Number::default())
}

impl Objects {
    /// Repeats `attempt` on the key's latest head until it is done. It keeps its place at the key's replicas meanwhile.
    /// Requests through one gateway queue there, since each would archive the same version.
    pub(crate) async fn change_versions<'k, 'u, T, F: Future<Output = Result<Attempt<'u, T>>>>(
        &self,
        bucket: &Bucket,
        key: &'k str,
        attempt: impl Fn(Seen<'k>) -> F,
    ) -> Result<T> {
        let attempts = async move {
            let (mut bucket, mut turn, mut attempts) = (bucket.clone(), self.queue_for(bucket, key).await?, 0);
            while attempts <= MIN_ATTEMPTS || turn.queued.elapsed() <= CONTENTION_TIMEOUT {
                let seen = Seen { age: turn.began.elapsed(), ..self.read_to_write(&bucket, key, true).await? };
                bucket = seen.bucket.clone();
                let place = seen.place.clone();
                let outcome = attempt(seen).await;
                if let Some(newer) = self.after_fresh_start(&bucket, &place, &outcome) {
                    bucket = newer;
                    continue;
                }
                match outcome? {
                    Attempt::Done(outcome) => {
                        note_progress();
                        return Ok(outcome);
                    }
                    Attempt::Again => attempts += 1,
                    Attempt::GivesWay(upload) => {
                        drop(turn);
                        Box::pin(upload.await_blocks()).await?;
                        (turn, attempts) = (self.queue_for(&bucket, key).await?, 0);
                    }
                }
            }
            Err(Error::Contended)
        };
        self.cluster.keeping_its_place(attempts).await
    }

    async fn queue_for(&self, bucket: &Bucket, key: &str) -> Result<Turn> {
        let (queue, queued) = (self.queues.of(&queue_of(bucket, key)), Instant::now());
        let guard = timeout(CONTENTION_TIMEOUT, queue.lock_owned()).await.map_err(|_| Error::Contended)?;
        Ok(Turn { _guard: guard, queued, began: Instant::now() })
    }

    pub(crate) fn token_after(&self, seen: &Seen<'_>) -> Token {
        seen.next_token(Watermark::default(), self.cluster.stamp_time())
    }

    /// Makes `new` the key's current version, if `check` passes the head that it replaces.
    pub(crate) async fn add_version(
        &self,
        bucket: &Bucket,
        key: &str,
        (new, claims): (Version, Claims<'_>),
        check: impl Fn(&Seen<'_>) -> Result<()>,
    ) -> Result<Option<Summary>> {
        // It gives way only once, since its blocks must be counted again after each long wait in the queue.
        let awaited = Mutex::new(claims.upload().filter(|_| rule("slow_blocks_leave_the_queue")));
        let (new, check, awaited) = (&new, &check, &awaited);
        let attempt = |seen| async move {
            check(&seen)?;
            self.try_to_add(&seen, (new, claims), awaited).await
        };
        let (summary, frees_room) = self.change_versions(bucket, key, attempt).await?;
        if frees_room {
            self.follow_up(bucket, key).await;
        }
        Ok(summary)
    }

    /// Waits for an upload's blocks. It returns the upload instead if they are slow and another request waits in its queue.
    async fn gives_way<'u>(&self, seen: &Seen<'_>, awaited: &Mutex<Option<&'u Upload>>) -> Result<Option<&'u Upload>> {
        let Some(upload) = *awaited.lock() else { return Ok(None) };
        let mut blocks = pin!(upload.await_blocks());
        loop {
            match timeout(BLOCKS_PATIENCE, &mut blocks).await {
                Ok(awaited) => return Ok(awaited.map(|()| None)?),
                Err(_) if self.queues.has_waiters(&queue_of(&seen.bucket, seen.key)) => {
                    return Ok(awaited.lock().take());
                }
                Err(_) => {}
            }
        }
    }

    /// One attempt at adding a version. It yields that, unless the bucket has no versioning, and whether its step frees room.
    async fn try_to_add<'u>(
        &self,
        seen: &Seen<'_>,
        (new, claims): (&Version, Claims<'_>),
        awaited: &Mutex<Option<&'u Upload>>,
    ) -> Result<Attempt<'u, (Option<Summary>, bool)>> {
        // An imported version keeps its date and its lock, and is the null version if it was.
        let imported = new.head.origin.filter(Origin::is_a_copy);
        let settings = self.settings_to_add(seen, new).await?;
        // If the fence is up, the attempt to enable versioning has not ended, or has failed.
        let is_plain = settings.versioning.is_none() && seen.history().is_none_or(|it| *it == History::unversioned());
        let is_null = imported.map_or(settings.versioning != Some(Versioning::Enabled), |it| it.id == SourceId::Null);
        let has_null = seen.history().is_some_and(|history| history.null.is_some());
        if imported.is_some() && is_null && has_null && settings.lock.is_some() {
            return Err(Error::WouldLoseVersion);
        }
        if !is_plain && !self.update_archive(seen, seen.history().is_some_and(|it| it.keeps_current(is_null))).await? {
            return Ok(Attempt::Again);
        } else if let Some(upload) = Box::pin(self.gives_way(seen, awaited)).await? {
            return Ok(Attempt::GivesWay(upload));
        }
        if is_null && new.head.origin == Some(Origin::EXPIRY) && seen.bucket.keeps_traces() {
            Box::pin(self.trace_null_version(seen)).await?;
        }
        // Lifecycle rules count from this date, so it must not follow clocks that have jumped back.
        let now =
            if rule("version_is_dated_by_the_later_time") { self.times().await?.of_new_objects() } else { self.now() };
        let mut new = new.clone();
        new.head.modified = imported.and(new.head.modified).or(Some(now));
        if is_plain {
            let plain = Some(&new).filter(|new| !new.head.is_marker);
            let is_made =
                self.step(seen, Change::of(plain.map_or(New::Delete, |it| New::Put(it.content())), claims)).await?;
            return Ok(Attempt::done_if(is_made, (plain.map(|new| new.head.summary(Stamp::default())), false)));
        }
        let (token, random) = (self.token_after(seen), self.cluster.random());
        let locked_at = self.known_times().of_new_locks();
        if let Some(lock) = settings.lock.filter(|_| !new.head.is_marker && imported.is_none()) {
            new.head.lock = lock.for_new_version(new.head.lock, locked_at);
            // If it showed the start of its upload, a thief could slip a version into the past from which a member restores.
            new.head.began = None;
        }
        let history = match seen.history() {
            Some(history) => {
                History { amended: seen.keep_current(&settings, locked_at)?, ..history.pushed(token, random, is_null) }
            }
            None => History::beginning(Number { time: token.time, random }, is_null, token),
        };
        // A null version that was never archived leaves nothing behind that would take room.
        let frees_room = history.removed.iter().any(|&it| Some(it) != seen.history().map(|it| it.current));
        let outcome = (Some(new.summary(history.current, &history)), frees_room);
        Ok(Attempt::done_if(self.step(seen, new.as_head(history, claims)).await?, outcome))
    }

    /// While versioning is suspended, a rule's marker erases the `null` version, which need not be the one that expires.
    async fn trace_null_version(&self, seen: &Seen<'_>) -> Result<()> {
        let Some(number) = seen.history().and_then(|it| it.null) else { return Ok(()) };
        let Some(version) = self.version_under(seen, number).await? else { return Ok(()) };
        self.leave_trace_of(&seen.bucket, seen.key, version.head.origin).await
    }

    /// For a request that is answered as if it had stored this object, which the key holds already. Afterwards no write
    /// that had failed before can replace it.
    pub async fn reaffirm(&self, bucket: &Bucket, key: &str, object: Summary) -> Result<()> {
        let attempt = |seen| async move {
            let seen: Seen<'_> = seen;
            if seen.summary() != Some(object) {
                return Err(Error::Contended);
            }
            self.bury_failed_writes(&seen, ()).await
        };
        self.admit(Box::pin(self.tracing(bucket, key, self.change_versions(bucket, key, attempt)))).await
    }

    /// For a request that finds nothing to change, and is acknowledged as a write all the same.
    async fn bury_failed_writes<T>(&self, seen: &Seen<'_>, outcome: T) -> Result<Attempt<'static, T>> {
        if !rule("idle_change_buries_failed_writes") {
            return Ok(Attempt::Done(outcome));
        }
        match self.store_again(seen).await {
            Err(Error::Contended) => Ok(Attempt::Again),
            is_stored => Ok(Attempt::done_if(is_stored?.is_made(), outcome)),
        }
    }

    pub(crate) fn delete_marker(&self) -> Version {
        let head = Head { is_marker: true, ..Head::new(0, Etag::default(), &Attributes::default()) };
        Version { head, body: body::encode(&Attributes::default(), None, &[]), upload: cobble_model::UploadId(0) }
    }

    /// Deletes versions of one key for good, each if `condition` holds for its index and itself. The outcomes are in
    /// the order of `ids`. The condition is also shown the numbers of the key's `count` newest old versions.
    /// Each id comes with the authority to override some locks.
    pub(crate) async fn remove_versions(
        &self,
        bucket: &Bucket,
        key: &str,
        ids: &[(VersionId, Authority)],
        count: usize,
        condition: impl Fn(usize, &Object, &History, &[Number]) -> bool + Sync,
    ) -> Result<Vec<Removal>> {
        let outcomes =
            self.remove_from_head(bucket, key, (ids, ready(false).boxed().shared()), count, condition).await?;
        if may_take_room(&outcomes) {
            self.follow_up(bucket, key).await;
        }
        Ok(outcomes)
    }

    /// The same for a member who waits. The answer does not wait for the archive.
    pub(crate) async fn remove_versions_soon(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        ids: &[(VersionId, Authority)],
        condition: impl Fn(usize, &Object, &History, &[Number]) -> bool + Sync,
    ) -> Result<Vec<Removal>> {
        let mut archive = self.scan_bucket(bucket, ARCHIVED, &[key.as_bytes(), &[0]].concat()).bounded();
        let seems_alone = async move { archive.take(1).await.is_ok_and(|it| it.is_empty()) }.boxed().shared();
        let outcomes = tokio::select! {
            biased;
            outcomes = self.remove_from_head(bucket, key, (ids, seems_alone.clone()), 0, condition) => outcomes?,
            never = seems_alone.clone().then(|_| pending()) => never,
        };
        if may_take_room(&outcomes) {
            let (objects, bucket, key) = (self.clone(), bucket.clone(), key.to_owned());
            self.cluster.spawn(Box::pin(async move { objects.follow_up(&bucket, &key).await }));
        }
        Ok(outcomes)
    }

    async fn remove_from_head(
        &self,
        bucket: &Bucket,
        key: &str,
        (ids, seems_alone): (&[(VersionId, Authority)], SeemsAlone<'_>),
        count: usize,
        condition: impl Fn(usize, &Object, &History, &[Number]) -> bool + Sync,
    ) -> Result<Vec<Removal>> {
        let (ids, authorities): (Vec<_>, Vec<_>) = ids.iter().copied().unzip();
        // Oldest first, so that no version is promoted only to be deleted.
        let mut order: Vec<_> = ids.iter().copied().enumerate().collect();
        order.sort_by_key(|(_, id)| *id);
        let outcomes = &Mutex::new(vec![None; ids.len()]);
        for some in order.chunks(REMOVALS_IN_STEP.get()) {
            let left = || Vec::from_iter(some.iter().copied().filter(|(index, _)| outcomes.lock()[*index].is_none()));
            let (doubted, authorities, condition) = (&Mutex::default(), &authorities, &condition);
            let seems_alone = &seems_alone;
            let attempt = |seen| async move {
                let ids = left();
                let Attempt::Done(removals) =
                    self.try_removal(seen, (&ids, doubted), (authorities, seems_alone), count, condition).await?
                else {
                    return Ok(Attempt::Again);
                };
                ids.iter().zip(removals).for_each(|((index, _), removal)| outcomes.lock()[*index] = removal);
                doubted.lock().clear();
                Ok(Attempt::done_if(left().is_empty(), ()))
            };
            self.change_versions(bucket, key, attempt).await?;
        }
        Ok(outcomes.lock().iter().flatten().copied().collect())
    }

    /// A version without an outcome needs another attempt. `doubted` are those that an earlier step may have removed.
    async fn try_removal(
        &self,
        seen: Seen<'_>,
        (ids, doubted): (&[(usize, VersionId)], &Mutex<Vec<Summary>>),
        (authorities, seems_alone): (&[Authority], &SeemsAlone<'_>),
        count: usize,
        condition: &(impl Fn(usize, &Object, &History, &[Number]) -> bool + Sync),
    ) -> Result<Attempt<'static, Vec<Option<Removal>>>> {
        let seen = &seen;
        let doubt = |id| doubted.lock().iter().copied().find(|it| it.version == id);
        let gone = |id| doubt(id).map_or(Removal::Absent, |it| Removal::Removed { was_marker: it.is_marker });
        // A write that has failed may yet make a null version.
        let lacks_null =
            ids.iter().any(|(_, id)| *id == VersionId::Null) && seen.history().is_none_or(|it| it.null.is_none());
        let Some((current, history)) = &seen.current else {
            let outcomes = ids.iter().map(|(_, id)| Some(gone(*id))).collect();
            return if lacks_null {
                self.bury_failed_writes(seen, outcomes).await
            } else {
                Ok(Attempt::Done(outcomes))
            };
        };
        let newest = &self.newest_old(seen, count, &[]).await?;
        let judge = |(index, id): (usize, VersionId)| async move {
            let Some(number) = id.number(history) else { return Result::<_>::Ok((gone(id), None)) };
            let Some(version) = self.version_under(seen, number).await? else { return Ok((gone(id), None)) };
            let object = seen.object(&version, number, history)?;
            // The key has another null version, and one request must not delete two.
            if doubt(id).is_some_and(|it| it != object.summary) {
                return Err(Error::Contended);
            }
            if !condition(index, &object, history, newest) {
                return Ok((Removal::Kept, None));
            }
            Ok(match self.lock_against(seen, (number, &version), authorities[index]).await? {
                Some(locked) => (Removal::Locked(locked), None),
                None => (Removal::Removed { was_marker: object.summary.is_marker }, Some((number, object.summary))),
            })
        };
        // These writes also free the room of a version whose deletion is being repeated.
        let (judged, archive) = join(try_join_all(ids.iter().copied().map(judge)), self.make_writes(seen, false)).await;
        let judged = judged?;
        let outcomes: Vec<_> = judged.iter().map(|(outcome, _)| Some(*outcome)).collect();
        let mut numbers: Vec<Number> = judged.iter().filter_map(|(_, version)| Some(version.as_ref()?.0)).collect();
        numbers.dedup();
        if numbers.is_empty() {
            return match lacks_null {
                true => self.bury_failed_writes(seen, outcomes).await,
                false => self.unless_moved(seen, outcomes).await,
            };
        }
        if !self.renew_unless_done(seen, false, archive?).await? {
            return Ok(Attempt::Again);
        }
        let token = self.token_after(seen);
        let without = history.without(token, &numbers);
        let (stepped, outcomes) = if !numbers.contains(&history.current) {
            (self.step(seen, current.as_head(without, Claims::Kept)).await, outcomes)
        } else if (history.may_end(&numbers) || !seems_alone.clone().await)
            && let Some(next) = self.newest_old(seen, 1, &numbers).await?.pop()
        {
            (self.promote(seen, history.promoted(token, &numbers, next)).await, outcomes)
        } else if history.may_end(&numbers) {
            (self.step(seen, Change::delete()).await, outcomes)
        } else {
            let is_old = |version: Option<(Number, _)>| version.is_none_or(|(number, _)| number != history.current);
            let of_old = judged.iter().map(|&(outcome, version)| is_old(version).then_some(outcome)).collect();
            // A key's last version goes in two steps.
            match self.step(seen, Change { keeps_turn: true, ..current.as_head(without.clone(), Claims::Kept) }).await {
                Ok(true) => match Box::pin(self.end_key(seen, (current.clone(), without))).await {
                    Ok(false) => (Ok(true), of_old),
                    has_ended => (has_ended, outcomes),
                },
                stepped => (stepped, of_old),
            }
        };
        match stepped {
            // The step has been made or never will be, and the next head shows whether the versions are gone.
            Err(Error::Contended) if rule("removal_in_doubt_looks_again") => {
                doubted.lock().extend(judged.iter().filter_map(|(_, version)| Some(version.as_ref()?.1)));
                Ok(Attempt::Again)
            }
            is_made => Ok(Attempt::done_if(is_made?, outcomes)),
        }
    }

    /// Deletes the `head` that a step from `seen` has just made, if it is still there and has no old versions. It takes two
    /// trips, since the prepare shows only afterwards whether the writes and the listing beside it were for that head.
    async fn end_key(&self, seen: &Seen<'_>, head: (Version, History)) -> Result<bool> {
        let made = Seen { current: Some(head), ..seen.clone() };
        let (read, archive, older) = try_join3(
            self.read_to_write(&seen.bucket, seen.key, true),
            self.make_writes(&made, false),
            self.newest_old(&made, 1, &[]),
        )
        .await?;
        let is_unchanged = (&read.place, read.history()) == (&made.place, made.history());
        let may_end = is_unchanged && matches!(archive, Archive::IsUpToDate) && older.is_empty();
        // The version's lock was judged by the earlier record.
        Ok(may_end && self.step(&Seen { bucket: made.bucket, ..read }, Change::delete()).await?)
    }

    /// For an answer that takes no step, and may rest on a version's absence from the archive.
    pub(crate) async fn unless_moved<T>(&self, seen: &Seen<'_>, outcome: T) -> Result<Attempt<'static, T>> {
        let later = self.read_head(&seen.bucket, seen.key).await?;
        let has_moved = |(seen, later): (&History, &History)| seen.may_have_promoted(later) || seen.null != later.null;
        Ok(if seen.history().zip(later.history()).is_some_and(has_moved) {
            Attempt::Again
        } else {
            Attempt::Done(outcome)
        })
    }

    async fn promote(&self, seen: &Seen<'_>, history: History) -> Result<bool> {
        reached("version_promoted");
        let Some(version) = self.version_under(seen, history.current).await? else { return Ok(false) };
        let upload = self.cluster.begin_promotion(seen.bucket.object_key(seen.key), seen.bucket.salt());
        let claim = async |upload: cobble_cluster::Upload| {
            let blocks = self.blocks_of_object(&version.body, version.upload).await?;
            let upload = upload.resuming(&blocks).await;
            Ok(upload.keep(&blocks).await.map(|()| upload)?)
        };
        match if rule("promoted_version_claims_its_blocks") { claim(upload).await } else { Ok(upload) } {
            Err(Error::Cluster(cobble_cluster::Error::MissingBlock))
                if self.read_head(&seen.bucket, seen.key).await?.head != seen.head =>
            {
                Ok(false)
            }
            Err(error) => Err(error),
            Ok(upload) => self.step(seen, version.as_head(history, Claims::Promoted(&upload))).await,
        }
    }
}
