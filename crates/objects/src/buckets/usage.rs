//! Counting what buckets hold, by the replicas' running counts.

use std::{collections::BTreeMap, ops::Add};

use cobble_cluster::ShardTally;
use cobble_model::{BucketId, shard_move::Stage};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::{
    Bucket, Error, Objects, Result,
    entries::Signs,
    schema::{
        shards::{Move, ShardSet},
        usage::Usage,
    },
};

const SHARDS_AT_ONCE: usize = 128;

/// What some buckets hold.
#[derive(Clone, Copy, Default)]
pub struct Census {
    pub usage: Usage,
    /// Whether the replicas of some shard differed. The latest writes may then be missing from `usage`.
    pub is_disputed: bool,
    /// It differs for other buckets, and after any write that was acknowledged. A move or a late copy may change it too.
    pub fingerprint: u64,
}

impl Objects {
    pub async fn bucket_usage(&self, bucket: &Bucket) -> Result<Usage> {
        self.usage_of(std::slice::from_ref(bucket)).await
    }

    /// Of all the buckets that the account owns.
    pub async fn account_usage(&self, id: &str) -> Result<Usage> {
        self.usage_of(&self.known_buckets_of(id).await?).await
    }

    pub async fn usage_of(&self, buckets: &[Bucket]) -> Result<Usage> {
        Ok(self.count(buckets).await?.usage)
    }

    /// This node's copies of the buckets that an account owns.
    pub async fn known_buckets_of(&self, owner: &str) -> Result<Vec<Bucket>> {
        let buckets = self.holdings(owner).await?.into_iter().filter_map(|name| self.cached::<Bucket>(&name));
        Ok(buckets.filter(|bucket| bucket.exists() && bucket.owner == owner).collect())
    }

    pub async fn count(&self, buckets: &[Bucket]) -> Result<Census> {
        let (mut buckets, mut sum) = (buckets.to_vec(), Census::default());
        while !buckets.is_empty() {
            let counts = self.count_sets(&buckets, Bucket::overlay).await?;
            for bucket in std::mem::take(&mut buckets) {
                let of = |set: &ShardSet| counts.get(&set.prefix).copied().unwrap_or_default();
                let (new, old) = (of(&bucket.shards), bucket.overlay().map(|it| of(&it.other)).unwrap_or_default());
                let signs = Signs { seal: new.seal, old_seal: old.seal, ..Signs::default() };
                match self.superseding(&bucket, signs).await {
                    Ok(Some(newer)) => buckets.push(*newer),
                    Ok(None) => {
                        // Their sum would count each copy twice, and refuse members who have room.
                        sum.usage = sum.usage + new.usage.max(old.usage);
                        let parts = [u64::from_le_bytes(bucket.id.0), new.digest, old.digest];
                        sum.fingerprint = parts.into_iter().fold(sum.fingerprint, u64::wrapping_add);
                    }
                    Err(Error::NoSuchBucket | Error::BucketReplaced) => {}
                    Err(error) => return Err(error),
                }
                sum.is_disputed |= new.is_disputed || old.is_disputed;
            }
        }
        Ok(sum)
    }

    /// Of a bucket that is moving: how many objects its present stage has dealt with, and how many there are. While they are
    /// copied, members' new ones count as done.
    pub async fn progress_of_move(&self, bucket: &Bucket) -> Result<Option<(u64, u64)>> {
        let Some(moving) = bucket.moving.as_ref().filter(|it| it.stage >= Stage::Copying && !it.erases_early()) else {
            return Ok(None);
        };
        let counts = self.count_sets(std::slice::from_ref(bucket), |it| it.moving.as_ref()).await?;
        let [new, old] = [&bucket.shards, &moving.other].map(|set| counts[&set.prefix].usage.objects);
        Ok(Some(if moving.stage == Stage::Copying {
            (new.min(old), old)
        } else {
            (new.saturating_sub(old), new.max(old))
        }))
    }

    /// Counts the shards of each bucket, and the `other` set of its move.
    async fn count_sets(
        &self,
        buckets: &[Bucket],
        other: fn(&Bucket) -> Option<&Move>,
    ) -> Result<BTreeMap<BucketId, Count>> {
        let mut shards = Vec::new();
        for bucket in buckets {
            for set in [&bucket.shards].into_iter().chain(other(bucket).map(|it| &it.other)) {
                for kinds in bucket.counted_kinds() {
                    shards.extend(set.partitions.iter().map(|&shard| (shard, set.prefix, kinds)));
                }
            }
        }
        let count =
            |(shard, prefix, kinds)| self.cluster.tally(shard, prefix, kinds).map_ok(move |it| (prefix, kinds, it));
        let (mut tallies, mut counts) =
            (stream::iter(shards).map(count).buffer_unordered(SHARDS_AT_ONCE), BTreeMap::new());
        while let Some((prefix, kinds, ShardTally { tallies, is_agreed, seal, digest })) = tallies.try_next().await? {
            let count: &mut Count = counts.entry(prefix).or_default();
            let usages = kinds.into_iter().zip(tallies).map(|(kind, tally)| Usage::of(kind, tally));
            let is_disputed = count.is_disputed || !is_agreed;
            let (seal, digest) = (count.seal.max(seal), count.digest.wrapping_add(digest));
            *count = Count { usage: usages.fold(count.usage, Usage::add), is_disputed, seal, digest };
        }
        Ok(counts)
    }
}

/// Of one set of shards.
#[derive(Clone, Copy, Default)]
struct Count {
    usage: Usage,
    is_disputed: bool,
    seal: u64,
    digest: u64,
}
