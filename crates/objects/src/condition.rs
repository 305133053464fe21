//! Replacing or deleting an object, always or only on a condition. Every such request passes through here.

use std::sync::Arc;

use bytes::Bytes;
use cobble_cluster::{Error::Fenced, Upload};
use cobble_model::{Content, Date, Key, Stamp, Watermark};
use parking_lot::Mutex;

use crate::{Bucket, Error, Etag, Objects, Result, Summary, object::Head, swap::Claims};

/// What must be true of a key's object for a request to replace it. The default is always true.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// There must be an object, with one of these.
    pub matches: Option<Etags>,
    /// There must be no object with one of these.
    pub differs_from: Option<Etags>,
    /// If there is an object, it must have this size.
    pub size: Option<u64>,
    /// If there is an object, it must have been modified in this second.
    pub modified: Option<Date>,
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

    pub fn check(&self, current: Option<&Summary>) -> Result<()> {
        let Some(Summary { size, etag, modified, .. }) = current else {
            return if self.matches.is_some() { Err(Error::NoSuchKey) } else { Ok(()) };
        };
        let holds = self.matches.as_ref().is_none_or(|etags| etags.contain(*etag))
            && self.differs_from.as_ref().is_none_or(|etags| !etags.contain(*etag))
            && self.size.is_none_or(|wanted| wanted == *size)
            && self.modified.is_none_or(|wanted| wanted.seconds() == modified.seconds());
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

    async fn replace_unversioned(
        &self,
        bucket: &Bucket,
        key: &Key,
        (content, upload): (Option<Content>, Option<&Upload>),
        condition: &Condition,
    ) -> Result<Stamp> {
        if !condition.is_none() {
            return Box::pin(self.replace_if(
                bucket,
                key,
                (content, upload.map_or(Claims::None, Claims::New)),
                condition,
            ))
            .await;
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
        let why_not = Mutex::new(None);
        let test = |current: Option<(Stamp, &Bytes)>| {
            let current = current.map(|(stamp, head)| Summary::decode(head, stamp)).transpose();
            let mut why_not = why_not.lock();
            *why_not = current.and_then(|current| condition.check(current.as_ref().filter(|it| !it.is_marker))).err();
            why_not.is_none()
        };
        let made = self.swap_entry(bucket, key, new, &test, Watermark::default()).await?;
        made.ok_or_else(|| why_not.into_inner().unwrap_or(Error::PreconditionFailed))
    }
}
