//! How far behind this node's replicas are, for status and metrics. Nothing acts on these figures.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cobble_model::{PartitionId, tree::Span};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Table;

/// A partition that lacks fewer entries than this is only waiting for writes in flight.
pub(super) const IN_FLIGHT: u64 = 64;
/// The partitions of one node whose recent entries are counted, to judge the load on all.
const PARTITIONS_READ: usize = 24;

/// This node's entries, against what its peers have shown it.
#[derive(Clone, Copy, Debug, Default)]
pub struct EntryBacklog {
    /// Entries held, tombstones included.
    pub held: u64,
    /// About this many have yet to be pulled.
    pub missing: u64,
    /// At the pace since the backlog appeared.
    pub time_left: Option<Duration>,
    /// Entries pulled, tombstones purged and entries scrubbed since the start.
    pub pulled: u64,
    pub purged: u64,
    pub scrubbed: u64,
}

#[derive(Default)]
struct Count {
    /// By the latest comparison.
    seen: u64,
    /// With the [overwrites](super::overwrites) that the first one overlooked.
    expected: u64,
}

#[derive(Default)]
struct Figures {
    missing: BTreeMap<PartitionId, Count>,
    /// Partitions that have joined after forgetting, and may still lack their blocks.
    refilled: BTreeSet<PartitionId>,
    pulled: u64,
    purged: u64,
    scrubbed: u64,
    /// When the backlog appeared, and how many entries had been pulled by then.
    began: Option<(Instant, u64)>,
}

#[derive(Default)]
pub(crate) struct RepairBacklog(Mutex<Figures>);

impl RepairBacklog {
    pub(super) fn lacks(&self, partition: PartitionId, missing: u64) {
        if missing >= IN_FLIGHT {
            let mut figures = self.0.lock();
            if figures.missing.is_empty() {
                figures.began = Some((Instant::now(), figures.pulled));
            }
            figures.missing.entry(partition).or_default().seen = missing;
        }
    }

    /// A count that is made amid a pull overlooks more, so the higher one stands.
    pub(super) fn expects(&self, partition: PartitionId, missing: u64) {
        self.0.lock().missing.entry(partition).and_modify(|count| count.expected = count.expected.max(missing));
    }

    pub(super) fn pulled(&self, partition: PartitionId, entries: u64) {
        let mut figures = self.0.lock();
        figures.pulled += entries;
        if let Some(Count { seen, expected }) = figures.missing.get_mut(&partition) {
            (*seen, *expected) = (seen.saturating_sub(entries), expected.saturating_sub(entries));
        }
    }

    pub(super) fn caught_up(&self, partition: PartitionId) {
        self.0.lock().missing.remove(&partition);
    }

    pub(crate) fn refilled(&self, partitions: impl Iterator<Item = PartitionId>) {
        self.0.lock().refilled.extend(partitions);
    }

    pub(crate) fn purged(&self, tombstones: u64) {
        self.0.lock().purged += tombstones;
    }

    pub(crate) fn scrubbed(&self, entries: u64) {
        self.0.lock().scrubbed += entries;
    }
}

impl Table {
    /// This node's partitions that do not vote yet, are damaged, are known to be behind, or were refilled and are not
    /// yet `complete`.
    pub fn recovering_partitions(&self, complete: impl Fn(PartitionId) -> bool) -> usize {
        let state = self.replica.state();
        if state.layout.is_none() {
            return self.not_counting().len();
        }
        let mut figures = self.repair.backlog.0.lock();
        figures.refilled.retain(|&partition| !complete(partition));
        let is_recovering = |partition: PartitionId| {
            state.whole_partition_epoch(partition).is_none()
                || self.is_damaged(partition)
                || figures.missing.contains_key(&partition)
                || figures.refilled.contains(&partition)
        };
        state.own_partitions().filter(|&(partition, _)| is_recovering(partition)).count()
    }

    /// The partitions in which this node votes, but has found damage and abstains for the keys that it touched.
    pub fn damaged_partitions(&self) -> Vec<PartitionId> {
        let state = self.replica.state();
        let own = state.own_partitions().map(|(partition, _)| partition);
        own.filter(|&partition| self.is_damaged(partition)).collect()
    }

    /// The partitions in which this node may not cast its vote yet. An empty disk does not even know which are its own.
    pub fn not_counting(&self) -> Vec<PartitionId> {
        let state = self.replica.state();
        if state.layout.is_none() && state.disk.forgot {
            return (0..self.partitions()).map(PartitionId).collect();
        }
        state.own_partitions().map(|(partition, _)| partition).filter(|&partition| !state.counts(partition)).collect()
    }

    /// The entries that this node holds in these partitions, and how many of them were written within the last `period`.
    pub async fn count_entries(&self, partitions: &BTreeSet<PartitionId>, period: Duration) -> (u64, u64) {
        let (mut all, mut recent) = (0, 0);
        let lately = [Span { first: self.peers.now().micros().saturating_sub(period.as_micros() as u64), ..Span::ALL }];
        let mut views = Vec::from_iter(partitions.iter().filter_map(|&partition| self.replica.live_view(partition)));
        views.retain(|view| view.tree.root().count > 0);
        views.iter().for_each(|view| all += view.tree.root().count);
        // The roots are in memory, but counting recent entries reads the disk.
        let sample = views.iter().step_by(views.len().div_ceil(PARTITIONS_READ).max(1));
        let sampled = sample.len().max(1) as u64;
        for view in sample {
            recent += view.fingerprints(&lately, 0).await.iter().flatten().map(|it| it.count).sum::<u64>();
        }
        (all, recent * views.len() as u64 / sampled)
    }

    pub fn entry_backlog(&self) -> EntryBacklog {
        let state = self.replica.state();
        let own = || state.own_partitions().map(|(partition, _)| partition);
        let held = own().filter_map(|partition| self.replica.tree(partition)).map(|tree| tree.root().count).sum();
        let figures = self.repair.backlog.0.lock();
        let counts = own().filter_map(|partition| figures.missing.get(&partition));
        // A count can overlook a few overwrites, and so be used up before its partition has caught up.
        let missing: u64 = counts.map(|count| count.seen.max(count.expected).max(1)).sum();
        let time_left =
            figures.began.filter(|&(_, before)| missing > 0 && figures.pulled > before).and_then(|(at, before)| {
                let seconds = at.elapsed().as_secs_f64() * missing as f64 / (figures.pulled - before) as f64;
                Duration::try_from_secs_f64(seconds).ok()
            });
        let Figures { pulled, purged, scrubbed, .. } = *figures;
        EntryBacklog { held, missing, time_left, pulled, purged, scrubbed }
    }
}
