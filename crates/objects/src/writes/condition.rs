//! Replacing or deleting an object, always or only on a condition. Every such request passes through here.

use std::sync::Arc;

use bytes::Bytes;
use cobble_cluster::{LastLook, Start, Upload, requester};
use cobble_model::{BlockRef, Content, Date, Key, Stamp, mutation::rule};
use parking_lot::Mutex;

use crate::{
    Bucket, Error, Etag, Object, Objects, Removal, Result, Summary, Usage, VersionId, Versioning,
    entries::change::{Bounds, Change, Claims, Committed, New},
    lock::Authority,
    schema::{
        names,
        object::{Head, Provisional},
    },
    versions::archive::{Seen, Version},
    writes::{copy::Original, draft::following_moves},
};

/// What must be true of a key's object for a request to replace it. The default is always true.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// There must be an object, with one of these.
    pub matches: Option<Etags>,
    /// There must be no object with one of these.
    pub differs_from: Option<Etags>,
    /// If there is an object, it must have this size.
    pub size: Option<u64>,
    /// If there is an object, it must be [known by](Summary::is_known_by) this date.
    pub modified: Option<Date>,
    /// If there is an object, it must have been committed at this very moment, whatever date it shows.
    pub committed: Option<Date>,
    /// No old version may be lost, as the null version is by a write while versioning is suspended.
    pub keeps_old_versions: bool,
    /// Versioning must be enabled, so that the change adds a version and replaces none.
    pub needs_versioning: bool,
    /// It must still be this. Otherwise the request fails with [`Error::Conflict`].
    pub original: Option<Box<Original>>,
    /// For an import: the fingerprint of the version's [origin](crate::Origin), or `None` if there must be no version.
    pub origin: Option<Option<[u8; 8]>>,
    /// Only the completion of an upload has these.
    pub bounds: Option<Bounds>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Etags {
    Any,
    /// As they are displayed.
    Listed(Vec<String>),
}

impl Etags {
    fn contain(&self, etag: Etag) -> bool {
        match self {
            Self::Any => true,
            Self::Listed(etags) => etags.contains(&etag.to_string()),
        }
    }
}

impl Condition {
    pub fn absent() -> Self {
        Self { differs_from: Some(Etags::Any), ..Self::default() }
    }

    pub fn matching(etag: Etag) -> Self {
        Self { matches: Some(Etags::Listed(vec![etag.to_string()])), ..Self::default() }
    }

    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }

    fn bound<'a>(&self, claims: Claims<'a>) -> Claims<'a> {
        claims.upload().zip(self.bounds).map_or(claims, |(upload, bounds)| Claims::Within(upload, bounds))
    }

    /// The same where `current` may be a delete marker. To a write that is no object. A deletion fails, as in S3.
    fn check_version(&self, current: Option<Summary>, is_deletion: bool) -> Result<()> {
        match current {
            _ if self.origin.is_some() => self.check(current.as_ref()),
            Some(Summary { is_marker: true, .. }) if is_deletion && !self.is_none() => Err(Error::PreconditionFailed),
            _ => self.check(current.filter(|current| !current.is_marker).as_ref()),
        }
    }

    fn check_versioning(&self, bucket: &Bucket) -> Result<()> {
        let holds = !self.needs_versioning || bucket.versioning() == Some(Versioning::Enabled);
        if holds { Ok(()) } else { Err(Error::NeedsVersioning) }
    }

    /// The same for a key that may have versions.
    pub(crate) fn check_head(&self, seen: &Seen<'_>, is_deletion: bool) -> Result<()> {
        self.check_versioning(&seen.bucket)?;
        self.check_version(seen.summary(), is_deletion)?;
        self.original.as_ref().map_or(Ok(()), |original| original.check_head(seen))?;
        let has_old_null = seen.history().is_some_and(|it| it.null.is_some_and(|null| null != it.current));
        let loses_it = has_old_null && seen.bucket.versioning() != Some(Versioning::Enabled);
        if loses_it && self.keeps_old_versions { Err(Error::WouldLoseVersion) } else { Ok(()) }
    }

    pub fn check(&self, current: Option<&Summary>) -> Result<()> {
        let origin = current.map(|it| it.origin.map(|origin| origin.fingerprint));
        if self.origin.is_some_and(|wanted| wanted.map(Some) != origin) && rule("import_replaces_only_what_it_saw") {
            return Err(Error::PreconditionFailed);
        }
        let Some(summary @ Summary { size, etag, .. }) = current else {
            return if self.matches.is_some() { Err(Error::NoSuchKey) } else { Ok(()) };
        };
        let holds = self.matches.as_ref().is_none_or(|etags| etags.contain(*etag))
            && self.differs_from.as_ref().is_none_or(|etags| !etags.contain(*etag))
            && self.size.is_none_or(|wanted| wanted == *size)
            && self.committed.is_none_or(|wanted| wanted == summary.modified)
            && self.modified.is_none_or(|wanted| summary.is_known_by(wanted));
        if holds { Ok(()) } else { Err(Error::PreconditionFailed) }
    }
}

/// How an object was replaced.
#[derive(Clone, Copy)]
pub(crate) enum Replaced {
    Plain(Stamp),
    /// By this version or delete marker.
    Versioned(Summary),
}

impl Replaced {
    /// Of the new object, which has this head.
    pub(crate) fn summary(self, head: &Head) -> Summary {
        match self {
            Self::Plain(stamp) => head.summary(stamp),
            Self::Versioned(summary) => summary,
        }
    }

    pub(crate) fn version(self) -> Option<Summary> {
        if let Self::Versioned(summary) = self { Some(summary) } else { None }
    }
}

impl Objects {
    pub async fn delete(self: &Arc<Self>, bucket: &Bucket, key: &str) -> Result<()> {
        self.delete_if(bucket, key, &Condition::default()).await.map(drop)
    }

    /// Under versioning, it returns the delete marker that it made.
    pub async fn delete_if(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        condition: &Condition,
    ) -> Result<Option<Summary>> {
        self.note_request(bucket);
        let place = bucket.object_key(key);
        self.allow_a_trace(bucket, &place).await?;
        let delete = || self.replace(bucket, &place, Change::delete(), condition);
        let deleted = if condition.is_none() {
            self.leave_trace(bucket, key).await?;
            self.admit(delete()).await
        } else {
            self.admit(self.tracing(bucket, key, delete())).await
        };
        deleted.map(Replaced::version)
    }

    /// Deletes versions of one key for good, each on its condition. The outcomes are in the same order.
    pub async fn delete_versions(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        versions: &[(VersionId, &Condition)],
    ) -> Result<Vec<Removal>> {
        let versions: Vec<_> = versions.iter().map(|&(id, condition)| (id, condition, Authority::None)).collect();
        self.delete_versions_with(bucket, key, &versions).await
    }

    /// The same, with the authority to override some locks.
    pub async fn delete_versions_with(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        versions: &[(VersionId, &Condition, Authority)],
    ) -> Result<Vec<Removal>> {
        self.note_request(bucket);
        self.allow_a_trace(bucket, &bucket.object_key(key)).await?;
        let ids = self.own_ids(bucket, key, versions.iter().map(|it| it.0).collect()).await?;
        let own = Vec::from_iter(ids.into_iter().zip(versions).map(|(id, it)| (id, it.1, it.2)));
        let ids = Vec::from_iter(versions.iter().zip(&own).map(|(asked, own)| (asked.0, own.0)));
        let traces = Box::pin(self.traces_of_removal(bucket, key, ids)).await?;
        let outcomes =
            self.tracing_expiry(bucket, key, &traces, Box::pin(self.remove_by_id(bucket, key, &own))).await?;
        let absent = versions.iter().zip(&outcomes).filter(|(_, outcome)| **outcome == Removal::Absent);
        Box::pin(self.check_none_may_arrive(bucket, key, absent.map(|(it, _)| it.0).collect())).await?;
        Ok(outcomes)
    }

    /// `versions` have Cobble's own ids.
    async fn remove_by_id(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        versions: &[(VersionId, &Condition, Authority)],
    ) -> Result<Vec<Removal>> {
        // Without versioning, the null version is just the object.
        if let ([(VersionId::Null, condition, _)], None) = (versions, bucket.fence) {
            match self
                .admit(self.replace_unversioned(bucket, &bucket.object_key(key), Change::delete(), condition))
                .await
            {
                Ok(None) => {}
                Err(Error::NoSuchKey) => return Ok(vec![Removal::Absent]),
                Err(Error::PreconditionFailed) => return Ok(vec![Removal::Kept]),
                deleted => return deleted.map(|_| vec![Removal::Removed { was_marker: false }]),
            }
        }
        let ids: Vec<_> = versions.iter().map(|&(id, _, authority)| (id, authority)).collect();
        let holds =
            |index: usize, object: &Object, _: &_, _: &[_]| versions[index].1.check(Some(&object.summary)).is_ok();
        self.admit(Box::pin(self.remove_versions_soon(bucket, key, &ids, holds))).await
    }

    /// Puts or deletes the key's object, with or without versions. `change` has no test but the `condition`.
    pub(crate) async fn replace(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &Key,
        change: Change<'_>,
        condition: &Condition,
    ) -> Result<Replaced> {
        let new = (change.new.clone(), condition.bound(change.claims));
        if bucket.fence.is_none() {
            condition.check_versioning(bucket)?;
            if let Some(stamp) = self.replace_unversioned(bucket, key, change, condition).await? {
                return Ok(Replaced::Plain(stamp));
            }
        }
        Box::pin(self.replace_behind_fence(bucket, key, new, condition)).await
    }

    /// Stores the one block of an upload, and its entry. While the bucket is at rest, the two may take one trip.
    /// With versions, all but the step's accept runs beside the block.
    pub(crate) async fn replace_with_block(
        self: &Arc<Self>,
        bucket: &Bucket,
        mut upload: Upload,
        bytes: Bytes,
        content: impl Fn(BlockRef) -> Content + Sync,
        condition: &Condition,
    ) -> Result<Replaced> {
        let (latest, key, requester) = (self.latest(bucket), &upload.key().clone(), requester::current());
        let is_moving =
            bucket.overlay().is_some() || latest.route() != bucket.route() || self.expects_seal(&latest, key);
        if latest.fence.is_some() {
            let (upload, content) = (&upload, &content);
            let replace = move |stored: Vec<BlockRef>| {
                self.replace(bucket, key, Change::put(content(stored[0])).naming(upload), condition)
            };
            return Box::pin(upload.put_beside(bytes, |block| following_moves(upload, vec![block], replace))).await?;
        }
        let (block, start) = if condition.is_none() && !is_moving {
            let record = || self.judge_plain_write(bucket, key, requester.as_deref());
            upload
                .put_with_entry(bytes, &content, LastLook { requester: requester.as_deref(), record: Some(&record) })
                .await?
        } else {
            (upload.put(bytes).await?, Start::Ask(None))
        };
        let mut first_start = Some(start);
        let replace = |stored: Vec<BlockRef>| {
            let start = first_start.take().unwrap_or(Start::Ask(None));
            self.replace(bucket, key, Change { start, ..Change::put(content(stored[0])).naming(&upload) }, condition)
        };
        following_moves(&upload, vec![block], replace).await
    }

    /// In a bucket that has a [fence](crate::schema::versioning::Fence), which `bucket` may be too old to show.
    async fn replace_behind_fence(
        self: &Arc<Self>,
        bucket: &Bucket,
        place: &Key,
        (new, claims): (New<'_>, Claims<'_>),
        condition: &Condition,
    ) -> Result<Replaced> {
        let bucket = &match bucket.fence {
            Some(_) => bucket.clone(),
            None => self.record_that(bucket, |newer| newer.fence.is_some()).await?,
        };
        let key = &names::parse_object(&place.name)?;
        let is_deletion = !new.is_live();
        let check = |seen: &Seen<'_>| condition.check_head(seen, is_deletion);
        let made = match new {
            New::Put(content) => {
                // Behind a fence the bucket may still be without versioning, and stay so.
                let provisional = Provisional::of(place, &content.head);
                let mut new = Version::decode(Stamp::default(), content)?.0;
                new.head.provisional = provisional;
                self.add_version(bucket, key, (new, claims), check).await?
            }
            New::Remake(_) => unreachable!("a remade object keeps its versions, and passes no condition"),
            New::Delete if names::is_fit(key) => self.add_marker(bucket, (key, place), check).await?,
            // No such object can have been stored.
            New::Delete => condition.check(None).map(|()| None)?,
        };
        Ok(made.map_or(Replaced::Plain(Stamp::default()), Replaced::Versioned))
    }

    /// A full quota keeps nobody from deleting an object. Any other marker needs room, as an object does.
    async fn add_marker(
        self: &Arc<Self>,
        bucket: &Bucket,
        (key, place): (&str, &Key),
        check: impl Fn(&Seen<'_>) -> Result<()>,
    ) -> Result<Option<Summary>> {
        let marker = self.delete_marker();
        let is_free = |seen: &Seen<'_>| {
            check(seen)?;
            let is_free = seen.summary().is_some_and(|it| !it.is_marker) || seen.bucket.versioning().is_none();
            if is_free { Ok(()) } else { Err(Error::NoSuchVersion) }
        };
        match self.add_version(bucket, key, (marker.clone(), Claims::None), is_free).await {
            Err(Error::NoSuchVersion) => {
                let mut room = self.reserve(bucket, Usage::of_entry(place, 0, marker.head.metadata)).await?;
                room.spend(self.add_version(bucket, key, (marker, Claims::None), check)).await
            }
            made => made,
        }
    }

    /// `None` if the bucket has turned out to have a fence. Nothing has changed then.
    pub(crate) async fn replace_unversioned(
        &self,
        bucket: &Bucket,
        key: &Key,
        change: Change<'_>,
        condition: &Condition,
    ) -> Result<Option<Stamp>> {
        let (why_not, is_deletion) = (Mutex::new(None), !change.new.is_live());
        let test = |current: Option<(Stamp, &Bytes)>| {
            let summary = current.map(|(stamp, head)| Summary::decode(head, stamp)).transpose();
            let is_original = |()| condition.original.as_ref().map_or(Ok(()), |original| original.check(current));
            let mut why_not = why_not.lock();
            *why_not = summary.and_then(|it| condition.check_version(it, is_deletion)).and_then(is_original).err();
            why_not.is_none()
        };
        let change = Change { claims: condition.bound(change.claims), ..change };
        let change = if condition.is_none() { change } else { change.only_if(&test) };
        match self.commit(bucket, key, change, requester::current()).await? {
            Committed::Made(stamp) => Ok(Some(stamp)),
            Committed::Refused => Err(why_not.into_inner().unwrap_or(Error::PreconditionFailed)),
            Committed::Fenced => Ok(None),
        }
    }
}
