//! What one member's buckets cost every node, which keeps their records in memory.
//!
//! Invariant: a member's records never outgrow [`BUDGET`], through however many nodes at once. Whoever makes a bucket
//! or enlarges its record first writes a **holding** for the bytes, then adds up all the owner's holdings, and backs
//! out if they are too many. Of two such requests the later one sees the other's. A holding's name says which bytes of the
//! record it is for, so those of equal or repeated requests count once, and yet nobody who backs out removes another's.
//!
//! A holding lasts as long as its bucket's record is gossiped, so a record that shrinks can grow again for nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_cluster::Error::Withdrawn;
use cobble_model::{Content, Date, Key, PartitionId, mutation::rule};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Bucket, BucketSettings, Error, Objects, Result, record::Registered, schema::names};

const REMOVALS_AT_ONCE: usize = 128;

/// A thousand buckets with a policy of 700 bytes each, or eight whose documents all have the largest size.
const BUDGET: u64 = 1 << 20;
pub const MAX_BUCKETS: usize = 1000;
/// Bytes are held in steps of this. One covers a plain bucket.
const STEP: u64 = 256;
/// Each change sends the whole record to every site. A member may send a budget at once through one node, and then one
/// in this time: 16 kB/s, or 1.4 Mbit/s to eleven other sites.
const TIME_PER_BUDGET: Duration = Duration::from_secs(64);

#[derive(Serialize, Deserialize)]
struct Holding {
    bytes: u64,
    /// For a deleted bucket: when its tombstone has left the gossip map.
    until: Option<Date>,
}

cobble_model::record!(const HOLDING: Holding = "holding");

impl Holding {
    fn content(&self) -> Option<Content> {
        Some(Content { head: HOLDING.encode(self), ..Content::default() })
    }
}

impl Bucket {
    /// Its owner, as one who is charged for a change.
    pub fn owner_as_spender(&self) -> Spender {
        Spender::Member(self.owner.clone())
    }

    pub(crate) fn record_bytes(&self) -> u64 {
        (self.encode().len() as u64).next_multiple_of(STEP)
    }
}

/// Whose rate a change counts against. Whoever holds a right pays apart from those who can end it, and so cannot hinder them.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spender {
    /// Those keys of the account with this id that may manage its keys.
    Member(String),
    /// All its other keys.
    LimitedKeys(String),
    /// All whom a policy lets change a bucket without a key.
    Strangers,
}

/// For each spender who has lately changed a bucket or a key through this node: when those changes will have been paid for.
#[derive(Default)]
pub(crate) struct RateLimits(Mutex<BTreeMap<Spender, Instant>>);

impl RateLimits {
    pub(crate) fn spend(&self, spender: &Spender, bytes: u64) -> Result<()> {
        let (mut paid_at, now) = (self.0.lock(), Instant::now());
        paid_at.retain(|_, at| *at > now);
        let paid_at = paid_at.entry(spender.clone()).or_insert(now);
        if *paid_at > now + TIME_PER_BUDGET {
            return Err(Error::ChangedTooOften);
        }
        *paid_at += TIME_PER_BUDGET.mul_f64(bytes as f64 / BUDGET as f64);
        Ok(())
    }
}

impl Objects {
    /// The holdings whose names start like `start`.
    async fn holdings_at(&self, start: Key) -> Result<Vec<(Key, Holding)>> {
        let rows = self.scan(vec![start.partition], start.name).all().await?;
        rows.into_iter().map(|row| Ok((row.key, HOLDING.decode(&row.head)?))).collect()
    }

    /// The names of all buckets that an account owns, and perhaps of some that it once did or tried to.
    pub(crate) async fn holdings(&self, owner: &str) -> Result<BTreeSet<String>> {
        bucket_names(&self.holdings_at(names::holdings(owner, self.cluster.partitions())).await?)
    }

    /// Writes a holding for a bucket of `owner`, unless that exceeds the owner's limits.
    pub(crate) async fn hold(&self, owner: &str, key: &Key, bytes: u64) -> Result<()> {
        self.cluster.write(key, Holding { bytes, until: None }.content()).await?;
        let judged = self.judge_holdings(owner).await;
        if judged.is_err() {
            self.cluster.write(key, None).await?;
        }
        judged
    }

    /// Writes again the first holdings of these buckets, which an accepted loss may have taken. No limit refuses them.
    pub(crate) async fn restore_holdings(&self, holdings: &[(Key, u64)]) -> Result<()> {
        let restore = |(key, bytes): (Key, u64)| async move {
            if self.cluster.read(&key).await?.entry.is_none_or(|it| it.content.is_none()) {
                self.cluster.write(&key, Holding { bytes, until: None }.content()).await?;
            }
            Ok(())
        };
        stream::iter(holdings.to_vec()).map(Ok).try_for_each_concurrent(REMOVALS_AT_ONCE, restore).await
    }

    /// Each bucket's first holding and its bytes, by partition, from this node's copies of the records.
    pub(crate) fn first_holdings(&self) -> BTreeMap<PartitionId, Vec<(Key, u64)>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for bucket in self.all_cached().filter(Bucket::exists) {
            let key = bucket.holding_key(self.cluster.partitions());
            all.entry(key.partition).or_default().push((key, bucket.held_bytes));
        }
        all
    }

    /// Awaits a `change` that a new `holding` covers, and whose edit has run so many `times`. If it is withdrawn at its
    /// first, it was never proposed, and nothing else would ever remove that holding.
    pub(crate) async fn release_if_withdrawn<T>(
        &self,
        holding: Option<&Key>,
        times: &AtomicU32,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let changed = change.await;
        let is_withdrawn = matches!(changed, Err(Error::Cluster(Withdrawn(_))));
        if is_withdrawn && times.load(Relaxed) == 1 && rule("withdrawn_change_holds_nothing") {
            self.remove(holding.into_iter().cloned().collect()).await?;
        }
        changed
    }

    async fn judge_holdings(&self, owner: &str) -> Result<()> {
        let holdings = self.holdings_at(names::holdings(owner, self.cluster.partitions())).await?;
        let now = self.now();
        let (ended, holdings): (Vec<_>, Vec<_>) =
            holdings.into_iter().partition(|(_, holding)| holding.until.is_some_and(|until| until < now));
        self.remove(ended.into_iter().map(|(key, _)| key).collect()).await?;
        if bucket_names(&holdings)?.len() > MAX_BUCKETS {
            return Err(Error::TooManyBuckets(MAX_BUCKETS));
        }
        let held = bytes_held(&holdings);
        if held > BUDGET && rule("records_stay_within_a_budget") { Err(Error::RecordsTooLarge(BUDGET)) } else { Ok(()) }
    }

    /// Lets the holdings of a deleted bucket run out with its tombstone, which has no settings.
    pub(crate) async fn release_holdings(&self, bucket: &Bucket) -> Result<()> {
        let first = bucket.holding_key(self.cluster.partitions());
        let until = self.now() + self.cluster.tombstone_lifetime();
        let tombstone = Bucket { settings: BucketSettings::default(), ..bucket.clone() };
        let lingering = Holding { bytes: tombstone.record_bytes(), until: Some(until) };
        for (key, _) in self.holdings_at(first.clone()).await?.iter().filter(|(_, holding)| holding.until.is_none()) {
            self.cluster.write(key, lingering.content().filter(|_| *key == first)).await?;
        }
        Ok(())
    }

    /// Counts a change of this record, which takes no more room, against the spender's rate.
    pub fn charge_change(&self, bucket: &Bucket, spender: &Spender) -> Result<()> {
        self.rate_limits.spend(spender, bucket.record_bytes())
    }

    /// Like [`Self::configure`], for a change that a member asks for. The room that it takes is the owner's.
    pub async fn configure_within_limits(
        &self,
        bucket: &Bucket,
        spender: &Spender,
        edit: impl Fn(&mut BucketSettings) + Send + Sync,
    ) -> Result<Arc<Bucket>> {
        let edited = |held: &Bucket| {
            let mut edited = held.clone();
            edit(&mut edited.settings);
            edited
        };
        // An operator's changes are not charged, and must not keep the owner from making one that takes no more room.
        let lacking =
            |held: &Bucket| edited(held).record_bytes().saturating_sub(held.held_bytes.max(held.record_bytes()));
        let bytes = edited(bucket).record_bytes();
        self.rate_limits.spend(spender, bytes)?;
        let _turn = self.spreading.turn(&self.cluster, Some(spender.clone()), bytes).await?;
        let mut seen = bucket.clone();
        loop {
            let (more, first) = (lacking(&seen), bucket.holding_key(self.cluster.partitions()));
            let key = names::further_holding(first, seen.held_bytes, self.random());
            let covered = if more > 0 { edited(&seen).record_bytes() } else { 0 };
            if more > 0 {
                self.hold(&bucket.owner, &key, covered - seen.held_bytes).await?;
            }
            let (times, is_used) = (AtomicU32::new(0), AtomicBool::new(false));
            let changed = self.change_bucket_rights(bucket, |held| {
                times.fetch_add(1, Relaxed);
                is_used.fetch_or(covered > held.held_bytes, Relaxed);
                held.held_bytes = held.held_bytes.max(covered);
                if lacking(held) == 0 {
                    edit(&mut held.settings);
                }
            });
            seen = match self.release_if_withdrawn((more > 0).then_some(&key), &times, changed).await {
                Ok(changed) if changed.exists() => changed,
                Ok(_) | Err(Error::NoSuchBucket | Error::BucketReplaced) if more > 0 => {
                    return self.remove(vec![key]).await.and(Err(Error::NoSuchBucket));
                }
                other => return other.and(Err(Error::NoSuchBucket)),
            };
            if more > 0 && !is_used.load(Relaxed) {
                // The change stands even if this fails, which costs one step.
                self.remove(vec![key]).await.ok();
            }
            // Otherwise another change has used up the room.
            if edited(&seen).settings == seen.settings {
                return Ok(Arc::new(seen));
            }
        }
    }

    async fn remove(&self, keys: Vec<Key>) -> Result<()> {
        let remove = |key| async move { Ok(self.cluster.write(&key, None).await.map(drop)?) };
        stream::iter(keys).map(Ok).try_for_each_concurrent(REMOVALS_AT_ONCE, remove).await
    }
}

/// `holdings` are in the order of their names. Each counts as a step at least, which bounds their number.
fn bytes_held(holdings: &[(Key, Holding)]) -> u64 {
    let mut ends = BTreeMap::<&[u8], u64>::new();
    let new_bytes = holdings.iter().map(|(key, holding)| match names::parse_further_holding(&key.name) {
        Some((bucket, offset)) => {
            let end = ends.entry(bucket).or_default();
            let start = offset.max(*end);
            *end = offset.saturating_add(holding.bytes).max(start);
            *end - start
        }
        None => holding.bytes,
    });
    new_bytes.map(|bytes| bytes.max(STEP)).fold(0, u64::saturating_add)
}

fn bucket_names(holdings: &[(Key, Holding)]) -> Result<BTreeSet<String>> {
    let live = holdings.iter().filter(|(_, holding)| holding.until.is_none());
    live.map(|(key, _)| names::parse_holding(&key.name)).collect()
}

#[test]
fn the_same_bytes_of_one_record_count_once() {
    let holding = |(bucket, offset, steps): (u8, u64, u64)| {
        let key = names::further_holding(Bucket::example([bucket; 8]).holding_key(64), offset * STEP, [0; 8]);
        (key, Holding { bytes: steps * STEP, until: None })
    };
    let steps = |holdings: &[_]| bytes_held(&holdings.iter().copied().map(holding).collect::<Vec<_>>()) / STEP;
    assert_eq!(steps(&[(0, 1, 80), (0, 1, 80), (0, 1, 80)]), 82);
    assert_eq!(steps(&[(0, 1, 80), (0, 1, 40), (0, 41, 60), (0, 101, 10)]), 111);
    assert_eq!(steps(&[(0, 1, 80), (1, 1, 80)]), 160);
}
