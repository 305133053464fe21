//! Whether a bucket keeps versions, and what they are called.

use std::{fmt, str::FromStr};

use cobble_model::{
    BucketId, Key, Kind, Watermark,
    lock::Lock,
    mutation::rule,
    versions::{self, Number},
};
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

use crate::{Acl, Alias, Bucket, Error, Result, Tag};

/// A bucket that has had either never goes back to having none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Versioning {
    Enabled,
    /// Old versions stay, and each new one is the null version.
    Suspended,
}

/// A bucket that has one writes its objects only by swaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fence {
    /// The set of shards that is fenced. Whoever knows of a later set knows of the fence too.
    pub set: BucketId,
    /// No plain write is stamped above it, once the bucket has versioning.
    pub floor: Watermark,
}

/// All that can change in a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Amendment {
    pub tags: Vec<Tag>,
    pub acl: Acl,
    #[serde(skip)]
    pub lock: Lock,
}

pub(crate) type History = versions::History<Amendment>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum VersionId {
    /// The one version of a key that was made while versioning was not enabled.
    Null,
    Numbered(Number),
    /// What a client may send for an imported version. It is [looked up](crate::versions::aliases) before anything else.
    Alias(Alias),
}

impl VersionId {
    pub(crate) fn of(number: Number, history: &History) -> Self {
        if history.null == Some(number) { Self::Null } else { Self::Numbered(number) }
    }

    /// The number of the version that has this id, if there can be one.
    pub(crate) fn number(self, history: &History) -> Option<Number> {
        match self {
            Self::Null => history.null,
            Self::Numbered(number) => Some(number).filter(|_| history.null != Some(number)),
            Self::Alias(_) => None,
        }
    }
}

impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Null => f.write_str("null"),
            Self::Numbered(number) => f.write_str(&HEXLOWER.encode(&<[u8; 16]>::from(number))),
            Self::Alias(alias) => f.write_str(alias.as_str()),
        }
    }
}

impl FromStr for VersionId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bytes = || <[u8; 16]>::try_from(HEXLOWER.decode(text.as_bytes()).ok()?).ok();
        let other = || bytes().map(|it| Self::Numbered(it.into())).or_else(|| Alias::new(text).map(Self::Alias));
        if text == "null" { Ok(Self::Null) } else { other().ok_or(Error::NotAVersionId) }
    }
}

impl Bucket {
    pub fn versioning(&self) -> Option<Versioning> {
        self.settings.versioning
    }

    /// The floor of its present shards' fence, if that has been found.
    pub(crate) fn known_floor(&self) -> Option<Watermark> {
        self.fence.filter(|it| it.set == self.shards.prefix && it.floor != Watermark::default()).map(|it| it.floor)
    }

    /// The prefix of the set that a [fresh start](crate::buckets::fresh_start) gives it.
    pub(crate) fn fresh_prefix(&self) -> BucketId {
        BucketId(self.id.0.map(|byte| !byte))
    }

    /// Whether the last attempt to give it versioning was a fresh start.
    pub(crate) fn has_tried_afresh(&self) -> bool {
        self.fence.is_some_and(|fence| fence.set == self.fresh_prefix())
    }

    /// Whether a fresh start has left this set behind.
    pub(crate) fn has_dropped(&self, set: Option<BucketId>) -> bool {
        self.has_tried_afresh() && self.versioning().is_some() && set == Some(self.id)
    }

    /// Whether a write of this key must keep its versions. Only one set of shards would tell a writer that.
    pub(crate) fn is_fenced_against(&self, key: &Key) -> bool {
        self.fence.is_some() && key.kind() == Kind::OBJECT && rule("fence_follows_the_bucket")
    }
}
