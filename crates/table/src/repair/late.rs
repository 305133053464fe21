//! The entries that have only two copies, because this replica has yet to pull them, and how long that has lasted.
//!
//! An acknowledged entry that is missing here lies on both other replicas. So after a pull from either, whatever is still
//! missing was acknowledged since that pull began. That bounds its age, whatever its stamp says.

use std::{collections::BTreeMap, time::Duration};

use cobble_model::PartitionId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Table;

/// A pull that ends within this time has only met writes in flight.
const PROMPT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct LateEntries(Mutex<BTreeMap<PartitionId, Lag>>);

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
}

impl LateEntries {
    /// A comparison that began `at` has found entries missing, none with a stamp older than `age`.
    pub(super) fn found(&self, partition: PartitionId, at: Instant, entries: u64, age: Duration) {
        let mut lags = self.0.lock();
        let lag = lags.entry(partition).or_insert(Lag { whole_at: at, lack: None });
        if entries > 0 {
            let first_seen = lag.lack.map_or_else(Instant::now, |lack| lack.first_seen);
            lag.lack = Some(Lack { entries, since: lag.since(age), first_seen, last_seen: at });
        }
    }

    pub(super) fn pulled(&self, partition: PartitionId, entries: u64) {
        if let Some(lack) = self.0.lock().get_mut(&partition).and_then(|lag| lag.lack.as_mut()) {
            lack.entries = lack.entries.saturating_sub(entries);
        }
    }

    /// This replica has all that a peer had `at` that moment.
    pub(super) fn caught_up(&self, partition: PartitionId, at: Instant) {
        let mut lags = self.0.lock();
        let lag = lags.entry(partition).or_insert(Lag { whole_at: at, lack: None });
        lag.whole_at = lag.whole_at.max(at);
        lag.lack =
            lag.lack.filter(|lack| lack.last_seen > at + PROMPT).map(|it| Lack { since: it.since.max(at), ..it });
    }

    /// Since when an entry whose stamp has this `age` may have been missing.
    pub(super) fn since(&self, partition: PartitionId, age: Duration) -> Instant {
        self.0.lock().get(&partition).map_or_else(Instant::now, |lag| lag.since(age))
    }
}

impl Lag {
    fn since(&self, age: Duration) -> Instant {
        Instant::now() - age.min(self.whole_at.elapsed())
    }
}

impl Table {
    /// At least so many entries wait for their copy on this node, the oldest for at most so long.
    pub fn late_entries(&self) -> (u64, Duration) {
        let (state, lags) = (self.replica.state(), self.repair.late.0.lock());
        let lacks = state.own_partitions().filter_map(|(partition, _)| lags.get(&partition)?.lack);
        lacks
            .filter(|lack| lack.entries > 0 && lack.first_seen.elapsed() > PROMPT)
            .fold(Default::default(), |(sum, age), lack| (sum + lack.entries, lack.since.elapsed().max(age)))
    }

    /// How long ago the stamp clock showed this time.
    pub(super) fn age_of_time(&self, micros: u64) -> Duration {
        Duration::from_micros(self.peers.now().micros().saturating_sub(micros))
    }
}
