//! Replacing or deleting an object, always or only on a condition. Every such request passes through here.

use std::sync::Arc;

use bytes::Bytes;
use cobble_cluster::{
    Error::{Fenced, Late, Moved, MovedMeanwhile},
    Upload,
};
use cobble_model::{BlockRef, Content, Date, Entry, Key, Stamp};
use parking_lot::Mutex;

use crate::{
    Bucket, Error, Etag, Object, Objects, Removal, Result, Summary, Usage, VersionId, Versioning,
    entries::swap::{Bounds, Claims},
    lock::Authority,
    schema::{
        names,
        object::{Head, Provisional},
    },
    versions::archive::{Seen, Version},
    writes::copy::Original,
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
    /// It must still be this. Otherwise the request fails with [`Error::Conflict`].
    pub original: Option<Box<Original>>,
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

    fn claims<'a>(&self, upload: Option<&'a Upload>) -> Claims<'a> {
        upload.map_or(Claims::None, |it| self.bounds.map_or(Claims::New(it), |bounds| Claims::Within(it, bounds)))
    }

    /// The same where `current` may be a delete marker. To a write that is no object. A deletion fails, as in S3.
    fn check_version(&self, current: Option<Summary>, is_deletion: bool) -> Result<()> {
        match current {
            Some(Summary { is_marker: true, .. }) if is_deletion && !self.is_none() => Err(Error::PreconditionFailed),
            _ => self.check(current.filter(|current| !current.is_marker).as_ref()),
        }
    }

    /// The same for a key that may have versions.
    pub(crate) fn check_head(&self, seen: &Seen<'_>, is_deletion: bool) -> Result<()> {
        self.check_version(seen.summary(), is_deletion)?;
        self.original.as_ref().map_or(Ok(()), |original| original.check_head(seen))?;
        let has_old_null = seen.history().is_some_and(|it| it.null.is_some_and(|null| null != it.current));
        let loses_it = has_old_null && seen.bucket.versioning() != Some(Versioning::Enabled);
        if loses_it && self.keeps_old_versions { Err(Error::WouldLoseVersion) } else { Ok(()) }
    }

    pub fn check(&self, current: Option<&Summary>) -> Result<()> {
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
        self.admit(self.replace(bucket, &bucket.object_key(key), (None, None), condition)).await.map(Replaced::version)
    }

    /// Deletes versions of one key for good, each on its condition. The outcomes are in the same order.
    pub async fn delete_versions(
        &self,
        bucket: &Bucket,
        key: &str,
        versions: &[(VersionId, &Condition)],
    ) -> Result<Vec<Removal>> {
        let versions: Vec<_> = versions.iter().map(|&(id, condition)| (id, condition, Authority::None)).collect();
        self.delete_versions_with(bucket, key, &versions).await
    }

    /// The same, with the authority to override some locks.
    pub async fn delete_versions_with(
        &self,
        bucket: &Bucket,
        key: &str,
        versions: &[(VersionId, &Condition, Authority)],
    ) -> Result<Vec<Removal>> {
        self.note_request(bucket);
        // Without versioning, the null version is just the object.
        if let ([(VersionId::Null, condition, _)], None) = (versions, bucket.fence) {
            match self.admit(self.replace_unversioned(bucket, &bucket.object_key(key), (None, None), condition)).await {
                Err(Error::Cluster(Fenced)) => {}
                Err(Error::NoSuchKey) => return Ok(vec![Removal::Absent]),
                Err(Error::PreconditionFailed) => return Ok(vec![Removal::Kept]),
                deleted => return deleted.map(|_| vec![Removal::Removed { was_marker: false }]),
            }
        }
        let ids: Vec<_> = versions.iter().map(|&(id, _, authority)| (id, authority)).collect();
        let holds =
            |index: usize, object: &Object, _: &_, _: &[_]| versions[index].1.check(Some(&object.summary)).is_ok();
        self.admit(Box::pin(self.remove_versions_with(bucket, key, &ids, 0, holds))).await
    }

    /// Makes `content` the key's object, or deletes that. `upload` has brought the blocks, if there are any.
    pub(crate) async fn replace(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &Key,
        new: (Option<Content>, Option<&Upload>),
        condition: &Condition,
    ) -> Result<Replaced> {
        if bucket.fence.is_none() {
            match self.replace_unversioned(bucket, key, new.clone(), condition).await {
                Err(Error::Cluster(Fenced)) => {}
                replaced => return replaced.map(Replaced::Plain),
            }
        }
        Box::pin(self.replace_behind_fence(bucket, key, new, condition)).await
    }

    /// Stores the one block of an upload, and its entry. While the bucket is at rest, the two may take one trip.
    pub(crate) async fn commit_one_block(
        self: &Arc<Self>,
        bucket: &Bucket,
        upload: Upload,
        bytes: Bytes,
        content: impl Fn(BlockRef) -> Content + Sync,
        condition: &Condition,
    ) -> Result<Replaced> {
        let (latest, mut upload) = (self.latest(bucket), upload.movable());
        let is_moving = bucket.overlay().is_some() || latest.route() != bucket.route();
        if !condition.is_none() || latest.fence.is_some() || is_moving || self.expects_seal(&latest, upload.key()) {
            return self.commit_stored_block(bucket, &upload, upload.put(bytes).await?, &content, condition).await;
        }
        let (named, key) = (Mutex::new(None), &upload.key().clone());
        let remember = |block| content(*named.lock().insert(block));
        let outcome = self.heeding_the_record(bucket, key, upload.put_and_commit(bytes.clone(), remember)).await;
        let mut named = named.into_inner();
        if let (true, Some(block)) = (outcome.is_err() && upload.follow_moves(named.as_mut_slice()), named) {
            return Box::pin(self.commit_stored_block(bucket, &upload, block, &content, condition)).await;
        }
        let content = match (named, &outcome) {
            // The last look may come before the block.
            (None, Err(Moved | Fenced)) => Some(content(Box::pin(upload.put(bytes)).await?)),
            (named, _) => named.map(content),
        };
        let written = match outcome {
            Err(MovedMeanwhile(stamp)) => {
                self.finish_in_old_set(bucket, key, Entry { stamp, content: content.clone() }, Some(&upload)).await
            }
            Err(Late(late)) => Box::pin(self.finish_late(bucket, (key, late), content.clone(), Some(&upload))).await,
            Err(Moved) => return self.replace(bucket, key, (content, Some(&upload)), condition).await,
            written => written.map_err(Error::from),
        };
        match written {
            Err(Error::Cluster(Fenced)) => {
                Box::pin(self.replace_behind_fence(bucket, key, (content, Some(&upload)), condition)).await
            }
            written => self.conclude(bucket, key, true, written?).await.map(Replaced::Plain),
        }
    }

    async fn commit_stored_block(
        self: &Arc<Self>,
        bucket: &Bucket,
        upload: &Upload,
        block: BlockRef,
        content: &(impl Fn(BlockRef) -> Content + Sync),
        condition: &Condition,
    ) -> Result<Replaced> {
        let commit = |stored: Vec<BlockRef>| {
            self.replace(bucket, upload.key(), (Some(content(stored[0])), Some(upload)), condition)
        };
        super::draft::following_moves(upload, vec![block], commit).await
    }

    /// In a bucket that has a [fence](crate::schema::versioning::Fence), which `bucket` may be too old to show.
    async fn replace_behind_fence(
        self: &Arc<Self>,
        bucket: &Bucket,
        place: &Key,
        (content, upload): (Option<Content>, Option<&Upload>),
        condition: &Condition,
    ) -> Result<Replaced> {
        let bucket = &match bucket.fence {
            Some(_) => bucket.clone(),
            None => self.record_that(bucket, |newer| newer.fence.is_some()).await?,
        };
        let key = &names::parse_object(&place.name)?;
        let is_deletion = content.is_none();
        let check = |seen: &Seen<'_>| condition.check_head(seen, is_deletion);
        let made = match content {
            Some(content) => {
                // Behind a fence the bucket may still be without versioning, and stay so.
                let provisional = Provisional::of(place, &content.head);
                let mut new = Version::decode(Stamp::default(), content)?.0;
                new.head.provisional = provisional;
                self.add_version(bucket, key, (new, condition.claims(upload)), check).await?
            }
            None if names::is_fit(key) => self.add_marker(bucket, (key, place), check).await?,
            // No such object can have been stored.
            None => condition.check(None).map(|()| None)?,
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

    pub(crate) async fn replace_unversioned(
        &self,
        bucket: &Bucket,
        key: &Key,
        (content, upload): (Option<Content>, Option<&Upload>),
        condition: &Condition,
    ) -> Result<Stamp> {
        if !condition.is_none() {
            return Box::pin(self.replace_if(bucket, key, (content, condition.claims(upload)), condition)).await;
        }
        match (content, upload) {
            (Some(content), Some(upload)) => self.commit_entry(bucket, upload, content).await,
            (content, _) => self.write_entry(bucket, key, content).await,
        }
    }

    async fn replace_if(
        &self,
        bucket: &Bucket,
        key: &Key,
        new: (Option<Content>, Claims<'_>),
        condition: &Condition,
    ) -> Result<Stamp> {
        let (why_not, is_deletion) = (Mutex::new(None), new.0.is_none());
        let test = |current: Option<(Stamp, &Bytes)>| {
            let summary = current.map(|(stamp, head)| Summary::decode(head, stamp)).transpose();
            let is_original = |()| condition.original.as_ref().map_or(Ok(()), |original| original.check(current));
            let mut why_not = why_not.lock();
            *why_not = summary.and_then(|it| condition.check_version(it, is_deletion)).and_then(is_original).err();
            why_not.is_none()
        };
        let made = self.swap_entry(bucket, key, new, &test).await?;
        made.ok_or_else(|| why_not.into_inner().unwrap_or(Error::PreconditionFailed))
    }
}
