//! Counting what buckets hold, by the replicas' running counts.
//!
//! Those give only bounds while no quorum of a shard agrees, and while a bucket moves: they do not say which entries of the
//! old set the new one replaces. Nor do they say which parts and old versions only wait to be removed. Whoever needs to know
//! [walks](super::walk) the bucket.

use std::{collections::BTreeMap, ops::Add, time::Duration};

use cobble_cluster::ShardTally;
use cobble_model::{BucketId, Kind, Seal, mutation::rule, shard_move::Stage};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::{
    Bucket, Error, Objects, Result,
    entries::Signs,
    schema::{
        names::{ARCHIVED, PART},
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
    is_a_bound: bool,
    /// Whether no quorum of some shard agreed. The latest writes may then be missing from `usage`.
    pub is_disputed: bool,
    /// It differs for other buckets, and after any write that was acknowledged. A move or a late copy may change it too.
    pub fingerprint: u64,
}

impl Census {
    pub fn is_exact(&self) -> bool {
        !self.is_a_bound
    }

    fn of(counts: &[BucketCount], usage: fn(&BucketCount) -> Usage, is_a_bound: bool) -> Self {
        Self {
            usage: counts.iter().map(usage).fold(Usage::default(), Usage::add),
            is_a_bound,
            is_disputed: counts.iter().any(|it| it.is_disputed),
            fingerprint: counts.iter().map(|it| it.fingerprint).fold(0, u64::wrapping_add),
        }
    }
}

/// What the running counts say of one bucket.
#[derive(Clone)]
pub(crate) struct BucketCount {
    pub bucket: Bucket,
    /// Amid a move, that of the greater set.
    pub usage: Usage,
    /// What its member can surely list: the current objects, in the shards on which a quorum agrees.
    pub least: Usage,
    /// All entries, of both sets of a move.
    pub most: Usage,
    /// All entries of the shards on which a quorum agrees.
    pub(super) agreed: Usage,
    /// The part of `most` that is objects and their old versions.
    pub(super) most_objects: Usage,
    parts: u64,
    pub is_disputed: bool,
    pub(super) fingerprint: u64,
}

impl BucketCount {
    /// Whether `most` is exactly what is stored.
    pub(super) fn is_at_rest(&self) -> bool {
        !self.is_disputed && self.bucket.overlay().is_none()
    }

    pub(super) fn needs_uploads_walked(&self) -> bool {
        self.most != self.most_objects
    }

    pub(super) fn needs_objects_walked(&self) -> bool {
        !self.is_at_rest() || self.most_objects != self.least
    }

    pub(crate) fn needs_a_walk(&self) -> bool {
        self.needs_uploads_walked() || self.needs_objects_walked()
    }

    /// About how many entries a walk would meet.
    pub(crate) fn entries_to_walk(&self) -> u64 {
        self.parts + self.most.uploads + if self.needs_objects_walked() { self.most.objects } else { 0 }
    }
}

impl Objects {
    /// By the running counts alone.
    pub async fn bucket_usage(&self, bucket: &Bucket) -> Result<Usage> {
        Ok(self.count(std::slice::from_ref(bucket)).await?.first().map(|it| it.usage).unwrap_or_default())
    }

    /// Of all the buckets that the account owns.
    pub async fn account_usage(&self, id: &str) -> Result<Census> {
        self.usage_of(&self.known_buckets_of(id).await?, drop).await
    }

    /// What is stored, for lists of many accounts. A bucket at rest is not walked, so its hidden entries count too.
    /// `on_walk` is first told how many entries a walk meets.
    pub async fn usage_of(&self, buckets: &[Bucket], on_walk: impl FnOnce(u64)) -> Result<Census> {
        Ok(self.glance(self.count(buckets).await?, |it| !it.is_at_rest(), on_walk).await)
    }

    /// The same for a member, who is shown what she can list.
    pub async fn listed_usage_of(&self, buckets: &[Bucket], on_walk: impl FnOnce(u64)) -> Result<Census> {
        Ok(self.glance(self.count(buckets).await?, BucketCount::needs_a_walk, on_walk).await)
    }

    async fn glance(&self, counts: Vec<BucketCount>, is_due: IsDue, on_walk: impl FnOnce(u64)) -> Census {
        let entries = entries_to_walk(&counts, is_due);
        if entries > WALKED_FOR_A_GLANCE || !rule("shown_usage_is_walked") {
            return Census::of(&counts, |it| it.most, counts.iter().any(is_due));
        }
        on_walk(entries);
        self.walk_within(&counts, is_due, LONGEST_GLANCE).await
    }

    /// This node's copies of the buckets that an account owns.
    pub async fn known_buckets_of(&self, owner: &str) -> Result<Vec<Bucket>> {
        let buckets = self.holdings(owner).await?.into_iter().filter_map(|name| self.cached::<Bucket>(&name));
        Ok(buckets.filter(|bucket| bucket.exists() && bucket.owner == owner).collect())
    }

    /// For an operator who may destroy what is counted. Where a walk would take too long, `usage` is the upper bound.
    pub async fn count_closely(&self, buckets: &[Bucket]) -> Result<Census> {
        let (counts, is_due) = (self.count(buckets).await?, BucketCount::needs_a_walk);
        if !rule("operator_is_shown_all_that_is_there") {
            return Ok(Census::of(&counts, |it| it.usage, counts.iter().any(is_due)));
        }
        if entries_to_walk(&counts, is_due) > WALKED_FOR_A_LOOK {
            return Ok(Census::of(&counts, |it| it.most, true));
        }
        Ok(self.walk_within(&counts, is_due, LONGEST_LOOK).await)
    }

    async fn walk_within(&self, counts: &[BucketCount], is_due: IsDue, limit: Duration) -> Census {
        let walks = async {
            let mut sum = Usage::default();
            for count in counts {
                sum = sum + if is_due(count) { Box::pin(self.walk(count)).await?.shown() } else { count.most };
            }
            Result::<_>::Ok(sum)
        };
        let bound = Census::of(counts, |it| it.most, true);
        match timeout(limit, walks).await {
            Ok(Ok(usage)) => Census { usage, is_a_bound: false, is_disputed: false, ..bound },
            _ => bound,
        }
    }

    /// Buckets that have been deleted are left out.
    pub(crate) async fn count(&self, buckets: &[Bucket]) -> Result<Vec<BucketCount>> {
        let (mut buckets, mut counted) = (buckets.to_vec(), Vec::new());
        while !buckets.is_empty() {
            let counts = self.count_sets(&buckets, Bucket::overlay).await?;
            for bucket in std::mem::take(&mut buckets) {
                let of = |set: &ShardSet| counts.get(&set.prefix).copied().unwrap_or_default();
                let (new, old) = (of(&bucket.shards), bucket.overlay().map(|it| of(&it.other)).unwrap_or_default());
                let signs = Signs { seal: new.seal, old_seal: old.seal, ..Signs::default() };
                match self.superseding(&bucket, signs).await {
                    Ok(Some(newer)) => buckets.push(*newer),
                    Ok(None) => counted.push(BucketCount {
                        usage: new.usage.max(old.usage),
                        least: new.agreed_heads,
                        most: new.usage + old.usage,
                        agreed: new.agreed,
                        most_objects: new.objects + old.objects,
                        parts: new.parts + old.parts,
                        is_disputed: new.is_disputed || old.is_disputed,
                        fingerprint: u64::from_le_bytes(bucket.id.0).wrapping_add(new.digest).wrapping_add(old.digest),
                        bucket,
                    }),
                    Err(Error::NoSuchBucket | Error::BucketReplaced) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(counted)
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
            for (kind, tally) in kinds.into_iter().zip(tallies) {
                let usage = Usage::of(kind, tally);
                let only_if = |holds: bool| if holds { usage } else { Usage::default() };
                let is_object = kind == Kind::OBJECT || kind == ARCHIVED;
                count.usage = count.usage + usage;
                count.objects = count.objects + only_if(is_object);
                count.agreed = count.agreed + only_if(is_agreed);
                count.agreed_heads = count.agreed_heads + only_if(kind == Kind::OBJECT && is_agreed);
                count.parts += if kind == PART { tally.entries } else { 0 };
            }
            count.is_disputed |= !is_agreed;
            (count.seal, count.digest) = (count.seal.max(seal), count.digest.wrapping_add(digest));
        }
        Ok(counts)
    }
}

/// Whether a bucket is to be walked.
type IsDue = fn(&BucketCount) -> bool;

fn entries_to_walk(counts: &[BucketCount], is_due: IsDue) -> u64 {
    counts.iter().filter(|it| is_due(it)).map(BucketCount::entries_to_walk).sum()
}

/// Of one set of shards.
#[derive(Clone, Copy, Default)]
struct Count {
    usage: Usage,
    /// With their old versions.
    objects: Usage,
    /// Of the shards on which a quorum agrees.
    agreed: Usage,
    agreed_heads: Usage,
    parts: u64,
    is_disputed: bool,
    seal: Seal,
    digest: u64,
}
