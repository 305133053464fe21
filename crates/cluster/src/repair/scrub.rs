//! Finding lost and rotten rows.
//!
//! An entry is three rows and a share of a leaf, so each of them checks the others: all four must sum to the same
//! fingerprint. A partition that fails is rebuilt and [mended](super::mend).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::{
    Key, PartitionId, Stamp,
    damage::{ALL_NAMES, Damage},
    id::short_hash,
    probe::rule,
    tree::{Fingerprint, Span},
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::calls::Doubt;
use crate::{
    Cluster,
    replica::{
        View,
        index::{self, Entries},
        rows,
    },
    rpc::Router,
};

const PAGE_BYTES: usize = 256 << 10;
const PAGE_ROWS: usize = 1024;
/// A routine scrub rests this many times as long as it reads, and so takes a tenth of a disk that is slow or busy.
const REST: u32 = 9;
/// The pause after each look at the partitions in doubt.
const DOUBT_PAUSE: Duration = Duration::from_secs(2);

/// The partitions to look at before their turn.
#[derive(Default)]
pub(super) struct Doubts {
    raised: Mutex<BTreeSet<PartitionId>>,
    news: Notify,
}

impl Doubts {
    pub(super) fn raise(&self, partition: PartitionId) {
        self.raised.lock().insert(partition);
        self.news.notify_one();
    }
}

pub(super) fn routes(router: &mut Router) {
    router.on(|cluster, _, Doubt(partition)| async move {
        cluster.repair.doubts.raise(partition);
        Ok(())
    });
}

impl Cluster {
    pub(crate) fn doubt_if_damaged<T>(
        &self,
        partition: PartitionId,
        read: Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        if matches!(read, Err(DiskError::Corrupt(_) | DiskError::BadValue(_))) {
            self.repair.doubts.raise(partition);
        }
        read
    }

    /// The same for reading one entry, whose body may be known to be lost.
    pub(crate) fn doubt_if_news<T>(&self, key: &Key, read: Result<T, DiskError>) -> Result<T, DiskError> {
        if read.is_ok() || self.has_lost_body(key) { read } else { self.doubt_if_damaged(key.partition, read) }
    }

    /// Whether it is on record that the body may be lost.
    pub(super) fn has_lost_body(&self, key: &Key) -> bool {
        let state = self.replica.state();
        state.partition(key.partition).damage.lost_bodies.contains(&key.name) || state.hides(key)
    }

    /// A peer sent a live version that this replica's floor calls dead. Usually a purge overtook it. But if a read that
    /// begins only now still finds it, the other two agree on it, and it is this replica that has lost it.
    pub(super) async fn settle_dispute(self: &Arc<Self>, key: &Key, stamp: Stamp) {
        let found = Box::pin(self.read(key)).await;
        if found.is_ok_and(|found| found.entry.is_some_and(|entry| entry.stamp == stamp)) {
            // It has left no trace, so nothing says what else is gone.
            let partition = key.partition;
            let _ = self.replica.update(Vec::new(), move |txn| txn.open_holes(partition, &ALL_NAMES.into())).await;
            self.repair.mending.rebuild(partition);
        }
    }
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    let doubts = &cluster.repair.doubts;
    loop {
        let own: Vec<PartitionId> = cluster.replica.state().own_partitions().map(|(partition, _)| partition).collect();
        let interval = cluster.settings.tuning.row_scrub_interval;
        let slot = (interval / own.len().max(1) as u32).max(Duration::from_millis(1));
        let wait = if own.is_empty() { DOUBT_PAUSE } else { slot };
        if timeout(wait, doubts.news.notified()).await.is_err() && wait == slot && rule("row_scrub") {
            // The clock names the partition, so that a node that restarts often still gets round.
            let turn = u128::from(cluster.now()) / slot.as_micros();
            if let Some(index) = turn.checked_rem(own.len() as u128) {
                scrub(&cluster, own[index as usize], REST).await;
            }
        }
        let raised = std::mem::take(&mut *doubts.raised.lock());
        for &partition in raised.iter().filter(|&&partition| !cluster.repair.mending.will_rebuild(partition)) {
            scrub(&cluster, partition, 0).await;
        }
        if !raised.is_empty() {
            sleep(DOUBT_PAUSE).await;
        }
    }
}

async fn scrub(cluster: &Cluster, partition: PartitionId, rest: u32) {
    if cluster.replica.has_trees() && !is_sound(cluster, partition, rest).await {
        cluster.repair.mending.rebuild(partition);
    }
}

/// Whether the partition has no damage but what its state records.
pub(super) async fn is_sound(cluster: &Cluster, partition: PartitionId, rest: u32) -> bool {
    let (state, mut views) = cluster.replica.freeze(&[partition]).await;
    let Some(view) = views.pop().flatten() else { return false };
    let sound = adds_up(&view, &state.partition(partition).damage, rest).await;
    cluster.repair.backlog.scrubbed(view.tree.root().count);
    sound.unwrap_or(false)
}

async fn adds_up(view: &View, damage: &Damage, rest: u32) -> Result<bool, DiskError> {
    let (rows, partition) = (&*view.rows, view.partition);
    let mut indexed = Fingerprint::default();
    index::visit_items(rows, partition, Span::ALL, |item| indexed = indexed + item.fingerprint()).await?;

    // Each entry adds its item, and a hash of the head that both its small and its large row hold.
    let add = |(items, heads): (Fingerprint, u64), key: &Key, stamp, head: Option<&Bytes>| {
        let hash = head.map_or(0, |head| short_hash(&[&key.name, head]));
        (items + index::item(key, stamp, head).fingerprint(), heads.wrapping_add(hash))
    };
    let (mut small, mut large, mut lost_bodies) = (Default::default(), Default::default(), damage.lost_bodies.clone());
    let (mut from, mut entries) = (Some(Bytes::new()), Entries::new(partition, Span::ALL));
    while from.is_some() || entries.bookmark().is_some() {
        let began = Instant::now();
        if let Some(name) = from {
            let heads = rows::scan_heads(rows, partition, &name, &[], PAGE_ROWS).await?;
            from = heads.get(PAGE_ROWS - 1).map(|(last, _)| rows::successor(last));
            for (key, head) in heads.into_iter().map(|(name, head)| (Key { partition, name }, head)) {
                if damage.holes.contains(&key.name) && !index::has_item(rows, &key, &head).await? {
                    lost_bodies.insert(key.name);
                } else if !lost_bodies.contains(&key.name) {
                    small = add(small, &key, head.stamp, head.head.as_ref());
                }
            }
        }
        for (key, entry) in entries.page(rows, PAGE_BYTES).await? {
            large = add(large, &key, entry.stamp, entry.head());
        }
        sleep(began.elapsed() * rest).await;
    }
    let is_known = entries.unreadable.iter().all(|(key, _)| lost_bodies.contains(&key.name));
    Ok(is_known && small == large && small.0 == indexed && indexed == view.tree.root())
}
