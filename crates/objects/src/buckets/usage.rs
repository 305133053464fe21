//! Counting what buckets hold, by the replicas' running counts.
//!
//! Those give only bounds while no quorum of a shard agrees, and while a bucket moves: they do not say which entries of the
//! old set the new one replaces. Whoever needs to know then **walks** the bucket, as a listing does.

use std::{collections::BTreeMap, ops::Add, time::Duration};

use cobble_cluster::ShardTally;
use cobble_model::{BucketId, Seal, format::leading_fields, mutation::rule, shard_move::Stage};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use tokio::time::timeout;

use crate::{
    Bucket, Error, Objects, Result,
    entries::Signs,
    schema::{
        names::KINDS,
        shards::{Move, ShardSet},
        usage::Usage,
    },
};

const SHARDS_AT_ONCE: usize = 128;
/// An operator's look walks this many objects at most, which are about 2 MB on a line, and for this long.
const WALKED_FOR_A_LOOK: u64 = 20_000;
const LONGEST_LOOK: Duration = Duration::from_secs(10);
/// The members' page and the list of accounts, which are asked for far more often, walk this many.
const WALKED_FOR_A_GLANCE: u64 = 5_000;
const LONGEST_GLANCE: Duration = Duration::from_secs(5);

/// What some buckets hold.
#[derive(Clone, Default)]
pub struct Census {
    pub usage: Usage,
    /// Bounds on it, for which each set of a move is taken to replace all or nothing of the other.
    pub(crate) least: Usage,
    pub(crate) most: Usage,
    /// As `usage`, but with both sets of a move that has copied nothing yet. A quota takes no more than this.
    pub(crate) charged: Usage,
    /// The buckets for which it is not exact, and what the others hold.
    pub(crate) inexact: Vec<Bucket>,
    of_the_rest: Usage,
    /// It names the moves that are under way, and is 0 if none is.
    pub(crate) moves: u64,
    /// Whether no quorum of some shard agreed. The latest writes may then be missing from `usage`.
    pub is_disputed: bool,
    /// It differs for other buckets, and after any write that was acknowledged. A move or a late copy may change it too.
    pub fingerprint: u64,
}

impl Census {
    pub fn is_exact(&self) -> bool {
        self.inexact.is_empty()
    }

    fn into_bound(self) -> Self {
        Self { usage: self.most, ..self }
    }

    /// About how many entries a walk would meet.
    pub(crate) fn entries_to_walk(&self) -> u64 {
        (self.most.objects + self.most.uploads).saturating_sub(self.of_the_rest.objects + self.of_the_rest.uploads)
    }
}

impl Objects {
    /// By the running counts alone.
    pub async fn bucket_usage(&self, bucket: &Bucket) -> Result<Usage> {
        Ok(self.count(std::slice::from_ref(bucket)).await?.usage)
    }

    /// Of all the buckets that the account owns.
    pub async fn account_usage(&self, id: &str) -> Result<Census> {
        self.usage_of(&self.known_buckets_of(id).await?, drop).await
    }

    /// As [`Self::count_closely`], with a shorter walk. `on_walk` is first told how many entries that meets.
    pub async fn usage_of(&self, buckets: &[Bucket], on_walk: impl FnOnce(u64)) -> Result<Census> {
        let census = self.count(buckets).await?;
        if census.entries_to_walk() > WALKED_FOR_A_GLANCE || !rule("shown_usage_is_walked") {
            return Ok(census.into_bound());
        }
        on_walk(census.entries_to_walk());
        Ok(self.walk_within(census, LONGEST_GLANCE).await)
    }

    /// This node's copies of the buckets that an account owns.
    pub async fn known_buckets_of(&self, owner: &str) -> Result<Vec<Bucket>> {
        let buckets = self.holdings(owner).await?.into_iter().filter_map(|name| self.cached::<Bucket>(&name));
        Ok(buckets.filter(|bucket| bucket.exists() && bucket.owner == owner).collect())
    }

    /// For an operator who may destroy what is counted. Where a walk would take too long, `usage` is the upper bound.
    pub async fn count_closely(&self, buckets: &[Bucket]) -> Result<Census> {
        let census = self.count(buckets).await?;
        if !rule("operator_is_shown_all_that_is_there") {
            return Ok(census);
        }
        if census.entries_to_walk() > WALKED_FOR_A_LOOK {
            return Ok(census.into_bound());
        }
        Ok(self.walk_within(census, LONGEST_LOOK).await)
    }

    async fn walk_within(&self, census: Census, limit: Duration) -> Census {
        match timeout(limit, self.walk(&census)).await {
            Ok(Ok(usage)) => Census { usage, is_disputed: false, inexact: Vec::new(), ..census },
            _ => census.into_bound(),
        }
    }

    /// The exact usage of the buckets that were counted.
    pub(crate) async fn walk(&self, census: &Census) -> Result<Usage> {
        let mut sum = census.of_the_rest;
        for bucket in &census.inexact {
            let walks = KINDS.map(|kind| async move {
                let (mut scan, mut sum) = (self.scan_bucket(bucket, kind, b""), Usage::default());
                while let Some(rows) = scan.page().await? {
                    for row in rows {
                        let (bytes, metadata) = leading_fields(&row.head).unwrap_or_default();
                        sum = sum + Usage::of_entry(&row.key, bytes, metadata);
                    }
                }
                Result::<_>::Ok(sum)
            });
            sum = try_join_all(walks).await?.into_iter().fold(sum, Usage::add);
        }
        Ok(sum)
    }

    pub(crate) async fn count(&self, buckets: &[Bucket]) -> Result<Census> {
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
                        let has_no_copies = bucket.overlay().is_some_and(|it| it.stage < Stage::Copying);
                        let is_added = has_no_copies && rule("quota_adds_the_sets_until_copying");
                        sum.charged =
                            sum.charged + if is_added { new.usage + old.usage } else { new.usage.max(old.usage) };
                        let parts = [u64::from_le_bytes(bucket.id.0), new.digest, old.digest];
                        sum.fingerprint = parts.into_iter().fold(sum.fingerprint, u64::wrapping_add);
                        (sum.least, sum.most) = (sum.least + new.least, sum.most + new.usage + old.usage);
                        if bucket.overlay().is_some() {
                            sum.moves = sum.moves.wrapping_add(u64::from_le_bytes(bucket.shards.prefix.0));
                        }
                        if new.is_disputed || bucket.overlay().is_some() {
                            sum.inexact.push(bucket);
                        } else {
                            sum.of_the_rest = sum.of_the_rest + new.usage;
                        }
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
            let of_shard = || kinds.into_iter().zip(tallies).map(|(kind, tally)| Usage::of(kind, tally));
            let usage = of_shard().fold(count.usage, Usage::add);
            let least = of_shard().filter(|_| is_agreed).fold(count.least, Usage::add);
            let is_disputed = count.is_disputed || !is_agreed;
            let (seal, digest) = (count.seal.max(seal), count.digest.wrapping_add(digest));
            *count = Count { usage, least, is_disputed, seal, digest };
        }
        Ok(counts)
    }
}

/// Of one set of shards.
#[derive(Clone, Copy, Default)]
struct Count {
    usage: Usage,
    /// Of the shards on which a quorum agrees.
    least: Usage,
    is_disputed: bool,
    seal: Seal,
    digest: u64,
}
