//! Running counts of the entries of each kind in each bucket's shard.
//!
//! Invariant: a count equals the sum of the synced rows. It lives only in memory. It is read from the rows when it is
//! first asked for, and the writer keeps it current from then on, so a write reads and stores nothing for it.
//!
//! This is the one place where replicas look inside a head: a counted one is a record that begins with two numbers, see
//! [`Tally`].

use std::{iter::Sum, ops::Add, sync::Arc};

use cobble_host::DiskError;
use cobble_model::{BucketId, Key, Kind, PartitionId, format::leading_fields, mutation::Limit};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::{
    Replica,
    rows::{self, Head},
};

/// A node's share of 100,000 buckets of 16 shards, in three kinds. They take about 20 MB.
const MAX_COUNTS: Limit = Limit::new(3 * 40_000, 4);
const ROWS_PER_SCAN: Limit = Limit::new(4096, 2);
/// What an entry's stamps, its head and its place in the indices take on a disk, roughly.
const BYTES_PER_ENTRY: u64 = 128;

/// A count of live entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub entries: u64,
    /// The first number of each head.
    pub bytes: u64,
    /// The second number of each head, and what every entry takes: its name and a fixed amount.
    pub metadata: u64,
    /// A sum over the stamps. It stays on its replica.
    #[serde(skip)]
    pub(crate) digest: u64,
}

impl Tally {
    pub fn of_entry(name: &[u8], bytes: u64, metadata: u64) -> Self {
        Self { entries: 1, bytes, metadata: metadata.wrapping_add(name.len() as u64 + BYTES_PER_ENTRY), digest: 0 }
    }

    fn of_head(name: &[u8], row: Option<&Head>) -> Self {
        let Some(Head { stamp, head: Some(head), .. }) = row else { return Self::default() };
        let (bytes, metadata) = leading_fields(head).unwrap_or_default();
        let digest = stamp.digest();
        Self { digest, ..Self::of_entry(name, bytes, metadata) }
    }

    /// Field by field. A difference wraps around, and comes right again when it is added.
    pub(crate) fn combine(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self {
            entries: by(self.entries, other.entries),
            bytes: by(self.bytes, other.bytes),
            metadata: by(self.metadata, other.metadata),
            digest: by(self.digest, other.digest),
        }
    }
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::wrapping_add)
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), Self::add)
    }
}

/// What is counted together: the entries of a partition whose names start with this kind and this bucket.
type Group = (PartitionId, Kind, BucketId);

#[derive(Default)]
struct RunningCount {
    in_snapshot: OnceCell<Tally>,
    since_snapshot: Mutex<Tally>,
}

/// What a batch does to the counts.
#[derive(Default)]
pub(super) struct Changes {
    differences: Vec<(Group, Tally)>,
    erased: Vec<PartitionId>,
}

impl Changes {
    pub(super) fn replace(&mut self, key: &Key, old: Option<&Head>, new: Option<&Head>) {
        let Some(bucket) = key.rest().first_chunk().filter(|_| key.kind().is_in_a_bucket()) else { return };
        let difference = Tally::of_head(&key.name, new).combine(Tally::of_head(&key.name, old), u64::wrapping_sub);
        self.differences.push(((key.partition, key.kind(), BucketId(*bucket)), difference));
    }

    pub(super) fn erase(&mut self, partition: PartitionId) {
        self.erased.push(partition);
    }
}

pub(super) struct Tallies(Cache<Group, Arc<RunningCount>>);

impl Default for Tallies {
    fn default() -> Self {
        Self(Cache::new(MAX_COUNTS.get()))
    }
}

impl Tallies {
    /// The caller holds the gate, and has committed the batch.
    pub(super) fn follow(&self, Changes { differences, erased }: Changes) {
        for (group, difference) in differences {
            if let Some(count) = self.0.peek(&group) {
                let mut since = count.since_snapshot.lock();
                *since = *since + difference;
            }
        }
        if !erased.is_empty() {
            self.0.retain(|(partition, ..), _| !erased.contains(partition));
        }
    }
}

impl Replica {
    pub(crate) async fn tally(&self, group @ (partition, kind, bucket): Group) -> Result<Tally, DiskError> {
        let count = self.tallies.0.get_or_insert_with(&group, || Ok::<_, DiskError>(Arc::default()))?;
        let read = async || {
            let between_commits = self.merkle_trees.gate.lock().await;
            let snapshot = self.store.snapshot();
            *count.since_snapshot.lock() = Tally::default();
            drop(between_commits);

            let prefix = Key::new(partition, kind, &[&bucket.0]).name;
            let (mut sum, mut next) = (Tally::default(), Some(prefix.clone()));
            while let Some(from) = next {
                let page = rows::scan_heads(&*snapshot, partition, &from, &prefix, ROWS_PER_SCAN.get()).await?;
                sum = sum + page.iter().map(|(name, row)| Tally::of_head(name, Some(row))).sum();
                next = page.get(ROWS_PER_SCAN.get() - 1).map(|(name, _)| rows::successor(name));
            }
            Ok::<_, DiskError>(sum)
        };
        let in_snapshot = *count.in_snapshot.get_or_try_init(read).await?;
        Ok(in_snapshot + *count.since_snapshot.lock())
    }
}
