//! The partitions whose rows are suspected or known to be damaged. Any reader may add to them, and `recovery` acts.

use std::collections::{BTreeMap, BTreeSet};

use cobble_host::DiskError;
use cobble_model::{Key, PartitionId, mutation::reached, ranges::Ranges};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::Table;

/// The partitions to scrub before their turn.
#[derive(Default)]
pub(crate) struct ScrubRequests {
    pub(crate) raised: Mutex<BTreeSet<PartitionId>>,
    pub(crate) news: Notify,
}

impl ScrubRequests {
    pub(crate) fn raise(&self, partition: PartitionId) {
        self.raised.lock().insert(partition);
        self.news.notify_one();
    }
}

impl Table {
    /// Values that are only in doubt count as damaged once the rebuild has found them so.
    pub(crate) fn ask_for_rebuild(&self, partition: PartitionId) {
        let salvaged = self.replica.state().partition(partition).damage.salvaged.clone();
        match salvaged.is_some_and(|it| it.heads.is_empty() && !it.items && !it.will_join) {
            true => self.resyncing.check(partition),
            false => self.resyncing.rebuild(partition),
        }
    }

    pub(crate) fn doubt_if_damaged<T>(
        &self,
        partition: PartitionId,
        read: Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        if matches!(read, Err(DiskError::Corrupt(_) | DiskError::BadValue(_))) {
            self.scrub_requests.raise(partition);
        }
        read
    }

    /// The same for reading one entry, whose body may be known to be lost.
    pub(crate) fn doubt_if_news<T>(&self, key: &Key, read: Result<T, DiskError>) -> Result<T, DiskError> {
        if read.is_ok() || self.has_lost_body(key) { read } else { self.doubt_if_damaged(key.partition, read) }
    }

    /// Whether it is on record that the body may be lost.
    pub(crate) fn has_lost_body(&self, key: &Key) -> bool {
        let state = self.replica.state();
        state.partition(key.partition).damage.lost_bodies.contains(&key.name) || state.hides(key)
    }

    pub fn is_damaged(&self, partition: PartitionId) -> bool {
        self.resyncing.will_rebuild(partition) || !self.replica.state().partition(partition).damage.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct Resyncing {
    /// The partitions whose tables do not add up.
    pub(crate) to_rebuild: Mutex<BTreeSet<PartitionId>>,
    /// The names at which another replica was damaged too, when the last try resynced nothing.
    pub(crate) unproven: Mutex<BTreeMap<PartitionId, Ranges>>,
    /// When damage was last found.
    pub(crate) last_found: Mutex<Option<Instant>>,
    pub news: Notify,
}

impl Resyncing {
    pub(crate) fn rebuild(&self, partition: PartitionId) {
        if self.to_rebuild.lock().insert(partition) {
            self.note_found(partition);
        }
        self.news.notify_one();
    }

    /// The same for rows that are only in doubt, as a copied folder's values are.
    fn check(&self, partition: PartitionId) {
        self.to_rebuild.lock().insert(partition);
        self.news.notify_one();
    }

    pub(crate) fn note_found(&self, partition: PartitionId) {
        reached("damaged_rows");
        *self.last_found.lock() = Some(Instant::now());
        tracing::warn!(partition = partition.0, "rows are damaged; resyncing them; check this disk");
    }

    pub(crate) fn will_rebuild(&self, partition: PartitionId) -> bool {
        self.to_rebuild.lock().contains(&partition)
    }
}
