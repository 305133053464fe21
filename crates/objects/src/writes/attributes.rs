//! Changing an object's tags or ACL. The body and its blocks stay as they are.
//!
//! Invariant: a change takes effect at most once, and no write that had failed before it began undoes it. So it is a swap,
//! which gives the object a stamp above any such write.

use std::{ops::ControlFlow, sync::Arc};

use bytes::Bytes;
use cobble_cluster::requester;
use cobble_model::{Content, Entry, Stamp, format::encoded_len};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    Attributes, Bucket, CONTENTION_TIMEOUT, Error, Object, Objects, Result, Summary, Tag, Usage, VersionId,
    entries::change::{Change, Claims, Committed, New},
    schema::{
        body,
        object::Head,
        versioning::{Amendment, History},
    },
    versions::{
        archive::{Seen, Version},
        changes::Attempt,
    },
};

/// Why a change was not made to what a key holds.
enum Obstacle {
    Versions,
    /// It needs room for this many more bytes.
    Quota(u64),
    Failure(Error),
}

/// Giving up at any point is as safe as dying there.
fn in_time<T>(swap: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
    let swap = timeout(CONTENTION_TIMEOUT, Box::pin(swap));
    async { swap.await.unwrap_or(Err(Error::Contended)) }
}

impl Objects {
    /// Replaces the tags of an object without versions in two trips, since it does not read that first. If it returns
    /// false, nothing has changed: the key has versions or no object, or only a read can tell whether the tags fit.
    pub async fn try_to_tag(self: &Arc<Self>, bucket: &Bucket, key: &str, tags: &[Tag]) -> Result<bool> {
        let with_tags = Attributes { tags: tags.to_vec(), ..Attributes::default() };
        let metadata = encoded_len(&with_tags) - encoded_len(&Attributes::default());
        if bucket.fence.is_some() || self.reserve(bucket, Usage { metadata, ..Usage::default() }).await.is_err() {
            return Ok(false);
        }
        self.note_request(bucket);
        let swap = self.swap_attributes(bucket, (key, &|_| true), metadata, |it| it.tags = tags.to_vec());
        match self.admit(self.tracing(bucket, key, in_time(swap))).await {
            Err(Error::NoSuchKey | Error::BucketReplaced) => Ok(false),
            swapped => Ok(swapped?.is_break()),
        }
    }

    /// Changes some attributes of `object`, which this request has read. If it has been replaced since, `change` is
    /// made to whatever has taken its place.
    pub async fn edit(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        object: Object,
        change: impl Fn(&mut Attributes) + Sync,
    ) -> Result<()> {
        self.edit_version(bucket, (key, None), object, change).await.map(drop)
    }

    /// The same for the version with this id, if there is one. Returns the id of the version that was changed.
    pub async fn edit_version(
        self: &Arc<Self>,
        bucket: &Bucket,
        (key, id): (&str, Option<VersionId>),
        object: Object,
        change: impl Fn(&mut Attributes) + Sync,
    ) -> Result<VersionId> {
        if !object.is_versioned {
            let growth = self.changed(object, 0, &change).1;
            let swap = self.swap_attributes(bucket, (key, &|_| true), growth, &change);
            if self.tracing(bucket, key, in_time(swap)).await?.is_break() {
                return Ok(VersionId::Null);
            }
        }
        let change = |attributes: &mut Attributes| {
            change(attributes);
            Ok(())
        };
        Box::pin(self.amend_for_member(bucket, (key, id), |attributes, _| change(attributes))).await
    }

    /// The content of `object` after a change, and by how many bytes it has grown.
    fn changed(&self, object: Object, revision: u32, change: impl Fn(&mut Attributes)) -> (Content, u64) {
        let Object { summary, mut attributes, data, .. } = object;
        let had = encoded_len(&attributes);
        change(&mut attributes);
        let head = Head {
            revision: vec![revision],
            modified: Some(summary.modified),
            began: summary.began,
            origin: summary.origin.map(|origin| origin.with(&attributes.tags, attributes.lock, attributes.acl)),
            ..Head::new(summary.size, summary.etag, &attributes)
        };
        (data.content(&head, &attributes), head.metadata.saturating_sub(had))
    }

    /// Changes whatever object the key holds when the swap has its turn, so that overwrites cannot starve it. It continues
    /// if the key turns out to have versions, before anything has changed. `covered` is the growth to reserve room for.
    /// An object that it is not `meant` for counts as none.
    pub(crate) async fn swap_attributes(
        self: &Arc<Self>,
        bucket: &Bucket,
        (key, meant): (&str, &(dyn Fn(&Summary) -> bool + Sync)),
        mut covered: u64,
        change: impl Fn(&mut Attributes) + Sync,
    ) -> Result<ControlFlow<()>> {
        let (entry_key, revision) = (bucket.object_key(key), self.cluster.random() as u32);
        let mut room = self.reservation(bucket);
        loop {
            room.cover(Usage { metadata: covered, ..Usage::default() }).await?;
            let obstacle = Mutex::new(Obstacle::Versions);
            let test = |current: Option<(Stamp, &Bytes)>| {
                *obstacle.lock() = Obstacle::Failure(Error::NoSuchKey);
                current.is_some()
            };
            let changed = |entry: Entry| {
                let object = Object::decode(entry_key.clone(), entry)
                    .and_then(|it| it.filter(|it| meant(&it.summary)).ok_or(Error::NoSuchKey));
                let object = Some(object.map_err(Obstacle::Failure)?).filter(|it| !it.is_versioned);
                let (content, growth) = self.changed(object.ok_or(Obstacle::Versions)?, revision, &change);
                if growth > covered { Err(Obstacle::Quota(growth)) } else { Ok(content) }
            };
            let remake = |entry| changed(entry).map_err(|why| *obstacle.lock() = why).ok();
            let change = Change::of(New::Remake(&remake), Claims::Amended).only_if(&test);
            match room.spend(self.commit(bucket, &entry_key, change, requester::current())).await {
                Ok(Committed::Made(_)) => return Ok(ControlFlow::Break(())),
                Ok(_) => match obstacle.into_inner() {
                    Obstacle::Versions => return Ok(ControlFlow::Continue(())),
                    Obstacle::Quota(growth) => covered = growth,
                    Obstacle::Failure(error) => return Err(error),
                },
                Err(Error::Conflict) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// [`Self::amend_version`] by the id that a client has sent, which leaves a [trace](crate::entries::traces).
    pub(super) async fn amend_for_member(
        self: &Arc<Self>,
        bucket: &Bucket,
        (key, id): (&str, Option<VersionId>),
        change: impl Fn(&mut Attributes, &Version) -> Result<()>,
    ) -> Result<VersionId> {
        let id = self.own_id(bucket, key, id).await?;
        self.tracing(bucket, key, self.amend_version(bucket, (key, id), |it, version, _| change(it, version))).await
    }

    /// Changes the tags, the ACL or the lock of the version with this id, or else of the current one, and returns its id.
    pub(crate) async fn amend_version<'k>(
        self: &Arc<Self>,
        bucket: &Bucket,
        (key, id): (&'k str, Option<VersionId>),
        change: impl Fn(&mut Attributes, &Version, &History) -> Result<()>,
    ) -> Result<VersionId> {
        let change = &change;
        let attempt = |seen: Seen<'k>| async move {
            let number = seen.history().and_then(|it| id.map_or(Some(it.current), |id| id.number(it)));
            let Some((number, (current, history))) = number.zip(seen.current.as_ref()) else {
                return Ok(Attempt::Done(None));
            };
            let Some(version) = self.version_under(&seen, number).await?.filter(|it| !it.head.is_marker) else {
                return self.unless_moved(&seen, None).await;
            };
            let mut attributes = Attributes { lock: version.head.lock, ..body::decode(&version.body)?.0 };
            change(&mut attributes, &version, history)?;
            let to = Amendment { tags: attributes.tags, acl: attributes.acl, lock: attributes.lock };
            let amended = version.amended(&to)?;
            let metadata = amended.head.metadata.saturating_sub(version.head.metadata);
            let mut room = self.reserve(bucket, Usage { metadata, ..Usage::default() }).await?;
            if !self.update_archive(&seen, false).await? {
                return Ok(Attempt::Again);
            }
            let (token, is_old) = (self.token_after(&seen), number != history.current);
            let next = match is_old {
                true => current.as_head(history.amending(token, number, to), Claims::Amended),
                false => amended.as_head(history.settled(token), Claims::Amended),
            };
            let is_made = room.spend(self.step(&seen, next)).await?;
            Ok(Attempt::done_if(is_made, Some((version.summary(number, history).id(), is_old))))
        };
        let absent = if id.is_some() { Error::NoSuchVersion } else { Error::NoSuchKey };
        let (id, is_old) = self.change_versions(bucket, key, attempt).await?.ok_or(absent)?;
        if is_old {
            self.follow_up(bucket, key).await;
        }
        Ok(id)
    }
}
