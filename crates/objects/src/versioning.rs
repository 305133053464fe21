//! Whether a bucket keeps versions, and what they are called.
//!
//! Invariant: a write that begins after a change of versioning has been answered goes by the new setting, through
//! whichever gateway. The change seals every shard, and a write reads its key's entry first, with the seal.
//!
//! A plain write reads nothing, and wins by its stamp even if it reached one replica only. So before the first change,
//! **all three** replicas of each shard are [fenced](cobble_model::shard_move::SWAPS_ONLY) against plain writes, and tell
//! the latest stamp that they hold. Every version is stamped above that.

use std::{fmt, str::FromStr, sync::Arc, time::Duration};

use cobble_model::{
    BucketId, Key, Kind, Watermark,
    mutation::rule,
    versions::{self, Number},
};
use data_encoding::HEXLOWER;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{Acl, Bucket, Error, Objects, Result, Tag};

/// How long a member waits for all three replicas: enough for a node that has just been restarted.
const FENCE_LIMIT: Duration = Duration::from_secs(10);
const FENCE_PAUSE: Duration = Duration::from_millis(500);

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
}

pub(crate) type History = versions::History<Amendment>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum VersionId {
    /// The one version of a key that was made while versioning was not enabled.
    Null,
    Numbered(Number),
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
        }
    }
}

impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Null => f.write_str("null"),
            Self::Numbered(number) => f.write_str(&HEXLOWER.encode(&<[u8; 16]>::from(number))),
        }
    }
}

impl FromStr for VersionId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bytes = || <[u8; 16]>::try_from(HEXLOWER.decode(text.as_bytes()).ok()?).ok();
        if text == "null" { Ok(Self::Null) } else { Ok(Self::Numbered(bytes().ok_or(Error::NotAVersionId)?.into())) }
    }
}

impl Bucket {
    pub fn versioning(&self) -> Option<Versioning> {
        self.settings.versioning
    }

    /// Whether a write of this key must keep its versions. Only one set of shards would tell a writer that.
    pub(crate) fn is_fenced_against(&self, key: &Key) -> bool {
        self.fence.is_some() && key.kind() == Kind::OBJECT && rule("fence_follows_the_bucket")
    }
}

impl Objects {
    /// `bucket` is the record in force. The first change needs all the bucket's replicas, and later ones a quorum.
    pub async fn set_versioning(&self, bucket: &Bucket, versioning: Versioning) -> Result<Arc<Bucket>> {
        let fenced = match bucket.versioning() {
            None => Some(self.raise_fence(bucket).await?),
            Some(_) => None,
        };
        let change = |held: &mut Bucket| {
            if held.versioning().is_none() {
                match fenced.as_ref().filter(|fenced| fenced.shards == held.shards && held.moving.is_none()) {
                    Some(fenced) => held.fence = fenced.fence,
                    None => return,
                }
            }
            if held.versioning() != Some(versioning) {
                held.state.force_step();
                held.settings.versioning = Some(versioning);
            }
        };
        let changed = self.change_bucket(bucket, change).await?;
        if !changed.exists() {
            return Err(Error::NoSuchBucket);
        } else if changed.versioning().is_none() {
            return Err(Error::StillMoving);
        }
        // Also if nothing has changed, since whoever made the change may have failed here.
        if rule("change_of_versioning_seals_the_shards") {
            self.seal_with_step(&changed).await?;
        }
        Ok(Arc::new(changed))
    }

    /// Returns the record under which the shards were fenced, with the floor that was learned.
    async fn raise_fence(&self, bucket: &Bucket) -> Result<Bucket> {
        let deadline = Instant::now() + FENCE_LIMIT;
        while !self.can_move(bucket) && rule("fence_needs_all_three") {
            pause(deadline).await?;
        }
        let begin = |held: &mut Bucket| {
            if held.moving.is_none() && held.versioning().is_none() {
                held.state.force_step();
                held.fence = Some(Fence { set: held.shards.prefix, floor: Watermark::default() });
            }
        };
        let begun = self.change_bucket(bucket, begin).await?;
        if begun.versioning().is_some() || !begun.exists() {
            return Ok(begun);
        } else if begun.moving.is_some() {
            return Err(Error::StillMoving);
        }
        let (set, seal) = (begun.shards.prefix, begun.seal_of_shards(begun.state.step()));
        let fence = |shard| async move {
            loop {
                let limit = deadline.saturating_duration_since(Instant::now()).max(FENCE_PAUSE);
                match self.cluster.fence(shard, set, seal, limit).await? {
                    Some(floor) => return Result::<_>::Ok(floor),
                    None => pause(deadline).await?,
                }
            }
        };
        let floor = try_join_all(begun.shards().iter().copied().map(fence)).await?.into_iter().max();
        Ok(Bucket { fence: Some(Fence { set, floor: floor.unwrap_or_default() }), ..begun })
    }
}

async fn pause(deadline: Instant) -> Result<()> {
    sleep(FENCE_PAUSE).await;
    if Instant::now() < deadline { Ok(()) } else { Err(Error::VersioningNeedsAllReplicas) }
}
