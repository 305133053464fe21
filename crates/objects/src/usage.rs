//! What buckets hold, as the replicas' running counts say, and what they may hold.

use std::ops::Add;

use cobble_cluster::Tally;
use cobble_model::{Key, Kind};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{
    Bucket, Objects, Result,
    names::{MULTIPART, PART},
};

const KINDS: [Kind; 3] = [Kind::OBJECT, MULTIPART, PART];
const SHARDS_AT_ONCE: usize = 128;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Of objects and of parts, before compression and deduplication.
    pub bytes: u64,
    /// The bytes of their names, headers and tags, and a fixed amount for each object, upload and part.
    pub metadata: u64,
    pub objects: u64,
    /// Unfinished ones.
    pub uploads: u64,
}

impl Usage {
    fn of(kind: Kind, Tally { entries, bytes, metadata }: Tally) -> Self {
        let count = |counted| if kind == counted { entries } else { 0 };
        Self { bytes, metadata, objects: count(Kind::OBJECT), uploads: count(MULTIPART) }
    }

    /// Of an entry whose head begins with these numbers.
    pub(crate) fn of_entry(key: &Key, bytes: u64, metadata: u64) -> Self {
        Self::of(key.kind(), Tally::of_entry(&key.name, bytes, metadata))
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(other.bytes),
            metadata: self.metadata.saturating_add(other.metadata),
            objects: self.objects.saturating_add(other.objects),
            uploads: self.uploads.saturating_add(other.uploads),
        }
    }
}

/// `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// Metadata included.
    pub bytes: Option<u64>,
    /// Unfinished uploads included.
    pub objects: Option<u64>,
}

impl Objects {
    pub async fn bucket_usage(&self, bucket: &Bucket) -> Result<Usage> {
        Ok(self.count(std::slice::from_ref(bucket)).await?.0)
    }

    /// Of all the buckets that the key owns.
    pub async fn key_usage(&self, id: &str) -> Result<Usage> {
        Ok(self.count(&self.known_buckets_of(id).await?).await?.0)
    }

    pub(crate) async fn known_buckets_of(&self, owner: &str) -> Result<Vec<Bucket>> {
        let buckets = self.holdings(owner).await?.into_iter().filter_map(|name| self.cached::<Bucket>(&name));
        Ok(buckets.filter(|bucket| bucket.exists() && bucket.owner == owner).collect())
    }

    /// Also says whether the replicas of every shard agreed. Otherwise the latest writes may be missing.
    pub(crate) async fn count(&self, buckets: &[Bucket]) -> Result<(Usage, bool)> {
        let shards: Vec<_> = buckets.iter().flat_map(|it| it.shards.iter().map(|&shard| (shard, it.id))).collect();
        let tallies = stream::iter(shards).map(|(shard, bucket)| self.cluster.tally(shard, bucket, KINDS));
        let add = |(sum, all_agreed): (Usage, bool), (tallies, agreed): ([Tally; 3], bool)| async move {
            let usages = KINDS.into_iter().zip(tallies).map(|(kind, tally)| Usage::of(kind, tally));
            Ok((usages.fold(sum, Usage::add), all_agreed && agreed))
        };
        Ok(tallies.buffer_unordered(SHARDS_AT_ONCE).try_fold((Usage::default(), true), add).await?)
    }
}
