//! A wrapper around the store that keeps every reader out of the damaged ranges.
//!
//! Invariant: a read that would depend on a head in a damaged range fails. The rest of the node sees the store only
//! through this, so no code can take a damaged range for absence by forgetting to ask.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{
    Batch, DiskError, Row, Rows, Scan, Store,
    disk::{DiskFuture, Rest},
};
use cobble_model::{
    Entry, Key, PartitionId,
    damage::ALL_NAMES,
    mutation::{Limit, reached, rule},
    ranges::Ranges,
};
use futures::{FutureExt, future::ready};
use tokio::sync::watch;

use super::{
    State, Txn,
    rows::{self, Keyspace},
};

/// How many damaged ranges a partition's state holds. Beyond this, neighbours are merged.
const MAX_DAMAGED_RANGES: Limit = Limit::new(4096, 3);

impl State {
    pub fn hides(&self, key: &Key) -> bool {
        self.partition(key.partition).damage.hides(&key.name) && rule("damaged_range_abstains")
    }

    /// The first hidden name from `from` on, and before `until`, in the partition of `from`.
    pub(super) fn first_hidden(&self, from: &Key, until: Bytes) -> Option<Bytes> {
        let hidden = self.partition(from.partition).damage.first_hidden(from.name.clone()..until);
        hidden.filter(|_| rule("damaged_range_abstains"))
    }
}

impl Txn {
    /// Marks these names as damaged. From here on the replica abstains for them, and its earlier votes are void
    /// wherever a peer has heard so.
    pub(crate) fn open_damaged_ranges(&mut self, partition: PartitionId, names: &Ranges) {
        let id = self.state().id;
        self.change_partition(partition, |state| {
            if !names.is_empty() {
                reached("damaged_range_is_opened");
                state.damage.damaged_ranges =
                    state.damage.damaged_ranges.clone().union(names).coarsened(MAX_DAMAGED_RANGES.get());
                let step = u32::from(rule("damaged_range_takes_a_new_incarnation"));
                state.hear_incarnation(id, state.incarnation(id).saturating_add(step));
            }
        });
    }

    pub(crate) fn has_lost_body(&self, key: &Key) -> bool {
        self.state().partition(key.partition).damage.lost_bodies.contains(&key.name)
    }

    /// Whether this is the very version whose body is lost.
    pub(crate) fn is_restored_by(&self, key: &Key, entry: &Entry) -> bool {
        self.has_lost_body(key)
            && self.held(key).is_some_and(|held| (held.stamp, held.head.as_ref()) == (entry.stamp, entry.head()))
    }
}

/// Rows of which the heads that `state` hides cannot be read.
pub(super) struct Guarded<R: ?Sized> {
    /// It is read before the rows, since a damaged range is closed only after its rows have been restored.
    pub state: watch::Receiver<Arc<State>>,
    pub rows: Arc<R>,
}

impl<R: ?Sized> Guarded<R> {
    fn hides_any(&self, keys: &[Bytes]) -> bool {
        let state = self.state.borrow();
        let is_damaged =
            |row: &&Bytes| rows::partition_of_head(row).is_some_and(|it| !state.partition(it).damage.is_empty());
        keys.iter().filter(is_damaged).filter_map(rows::key_of_head).any(|key| state.hides(&key))
    }

    fn first_hidden(&self, scan: &Scan) -> Option<Bytes> {
        let from = rows::key_of_head(&scan.from)?;
        let until = rows::key_of_head(&scan.until).filter(|until| until.partition == from.partition);
        let name = self.state.borrow().first_hidden(&from, until.map_or(ALL_NAMES.end, |until| until.name))?;
        Some(rows::head_key(&Key { name, ..from }))
    }
}

impl<R: Rows + ?Sized> Rows for Guarded<R> {
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        if self.hides_any(&keys) {
            return ready(Err(DiskError::Unproven)).boxed();
        }
        self.rows.get(keys)
    }

    /// It succeeds if it has all the rows that it wants before the first hidden name.
    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        let Some(until) = self.first_hidden(&scan) else { return self.rows.scan(scan) };
        let (max_rows, before) = (scan.max_rows, self.rows.scan(Scan { until, ..scan }));
        Box::pin(async move { Some(before.await?).filter(|found| found.len() >= max_rows).ok_or(DiskError::Unproven) })
    }

    fn scan_leaping(&self, scan: Scan, leap: cobble_host::disk::Leap) -> DiskFuture<Vec<Row>> {
        if self.first_hidden(&scan).is_some() { self.scan(scan) } else { self.rows.scan_leaping(scan, leap) }
    }

    fn background(&self) -> Arc<dyn Rows> {
        Arc::new(Guarded { state: self.state.clone(), rows: self.rows.background() })
    }
}

impl Store for Guarded<dyn Store> {
    fn size(&self) -> u64 {
        self.rows.size()
    }

    fn free(&self) -> u64 {
        self.rows.free()
    }

    fn is_failing(&self) -> bool {
        self.rows.is_failing()
    }

    fn is_dead(&self) -> bool {
        self.rows.is_dead()
    }

    fn reclaim(&self) -> DiskFuture<()> {
        self.rows.reclaim()
    }

    fn commit(&self, batch: Batch) -> DiskFuture<()> {
        self.rows.commit(batch)
    }

    fn snapshot(&self) -> Arc<dyn Rows> {
        let (_, state) = watch::channel(self.state.borrow().clone());
        Arc::new(Guarded { state, rows: self.rows.snapshot() })
    }

    fn get_cached(&self, key: &[u8]) -> Option<Bytes> {
        let is_hidden = key.first() == Some(&(Keyspace::Heads as u8)) && self.hides_any(&[Bytes::copy_from_slice(key)]);
        if is_hidden { None } else { self.rows.get_cached(key) }
    }

    fn preload(&self, keys: Vec<Bytes>) -> DiskFuture<()> {
        self.rows.preload(keys)
    }

    fn is_slow(&self) -> bool {
        self.rows.is_slow()
    }

    fn wait(&self) -> Duration {
        self.rows.wait()
    }

    fn rest_before_sync(&self, is_pressing: bool) -> Option<Rest> {
        self.rows.rest_before_sync(is_pressing)
    }
}
