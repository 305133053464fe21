//! The entries that have only two copies, because this replica has yet to pull them, and how long that has lasted.
//!
//! An acknowledged entry that is missing here lies on both other replicas. So after a pull from either, whatever is still
//! missing was acknowledged since that pull began. That bounds its age, whatever its stamp says.
//!
//! Until a partition's first such pull, the bound is the one that the node's last run has left.

use std::{collections::BTreeMap, time::Duration};

use cobble_model::PartitionId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Table;

/// A pull that ends within this time has only met writes in flight.
const PROMPT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct LateEntries {
    lags: Mutex<BTreeMap<PartitionId, Lag>>,
    /// For the partitions that have not caught up since the start: when they last had. It is only for reports.
    inherited: Mutex<BTreeMap<PartitionId, Instant>>,
}

struct Lag {
    /// All that was acknowledged before this is here. At first it is when the node began to look.
    whole_at: Instant,
    lack: Option<Lack>,
}

#[derive(Clone, Copy)]
struct Lack {
    entries: u64,
    /// No entry has been missing for longer.
    since: Instant,
    first_seen: Instant,
    last_seen: Instant,
    /// No entry had an older stamp then.
    stamp_age: Duration,
}

impl LateEntries {
    /// A comparison that began `at` has found entries missing, none with a stamp older than `age`.
    pub(super) fn found(&self, partition: PartitionId, at: Instant, entries: u64, age: Duration) {
        let mut lags = self.lags.lock();
        let lag = lags.entry(partition).or_insert(Lag { whole_at: at, lack: None });
        if entries > 0 {
            let first_seen = lag.lack.map_or_else(Instant::now, |lack| lack.first_seen);
            lag.lack = Some(Lack { entries, since: lag.since(age), first_seen, last_seen: at, stamp_age: age });
        }
    }

    pub(super) fn pulled(&self, partition: PartitionId, entries: u64) {
        if let Some(lack) = self.lags.lock().get_mut(&partition).and_then(|lag| lag.lack.as_mut()) {
            lack.entries = lack.entries.saturating_sub(entries);
        }
    }

    /// This replica has all that a peer had `at` that moment.
    pub(super) fn caught_up(&self, partition: PartitionId, at: Instant) {
        let mut lags = self.lags.lock();
        self.inherited.lock().remove(&partition);
        let lag = lags.entry(partition).or_insert(Lag { whole_at: at, lack: None });
        lag.whole_at = lag.whole_at.max(at);
        lag.lack =
            lag.lack.filter(|lack| lack.last_seen > at + PROMPT).map(|it| Lack { since: it.since.max(at), ..it });
    }

    /// Since when an entry whose stamp has this `age` may have been missing.
    pub(super) fn since(&self, partition: PartitionId, age: Duration) -> Instant {
        self.lags.lock().get(&partition).map_or_else(Instant::now, |lag| lag.since(age))
    }
}

impl Lag {
    fn overdue(&self) -> Option<Lack> {
        self.lack.filter(|lack| lack.entries > 0 && lack.first_seen.elapsed() > PROMPT)
    }

    fn since(&self, age: Duration) -> Instant {
        Instant::now() - age.min(self.whole_at.elapsed())
    }
}

impl Table {
    /// At least so many entries wait for their copy on this node, the oldest for at most so long.
    pub fn late_entries(&self) -> (u64, Duration) {
        let (state, lags) = (self.replica.state(), self.repair.late.lags.lock());
        let inherited = self.repair.late.inherited.lock();
        let late = |partition| {
            let lack = lags.get(&partition)?.overdue()?;
            let by_stamps = lack.stamp_age + lack.last_seen.elapsed();
            let before_the_start = inherited.get(&partition).map(|at| at.elapsed().min(by_stamps));
            Some((lack.entries, lack.since.elapsed().max(before_the_start.unwrap_or_default())))
        };
        let late = state.own_partitions().filter_map(|(partition, _)| late(partition));
        late.fold(Default::default(), |(sum, oldest), (entries, age)| (sum + entries, age.max(oldest)))
    }

    /// Says that entries may have been missing `since` before the start.
    pub fn inherit_late_entries(&self, since: Instant) {
        let (state, lags) = (self.replica.state(), self.repair.late.lags.lock());
        let own = state.own_partitions().map(|(partition, _)| partition);
        let unproven = own.filter(|partition| lags.get(partition).is_none_or(|lag| lag.lack.is_some()));
        self.repair.late.inherited.lock().extend(unproven.map(|partition| (partition, since)));
    }

    /// The age that was inherited, while a partition has neither caught up nor shown what it lacks.
    pub fn unproven_entries_age(&self) -> Duration {
        let (state, lags) = (self.replica.state(), self.repair.late.lags.lock());
        let inherited = self.repair.late.inherited.lock();
        let own = state.own_partitions().map(|(partition, _)| partition);
        let mut unproven = own.filter(|partition| lags.get(partition).and_then(Lag::overdue).is_none());
        unproven.find_map(|partition| inherited.get(&partition)).map(Instant::elapsed).unwrap_or_default()
    }

    /// How long ago the stamp clock showed this time.
    pub(super) fn age_of_time(&self, micros: u64) -> Duration {
        Duration::from_micros(self.peers.now().micros().saturating_sub(micros))
    }
}
