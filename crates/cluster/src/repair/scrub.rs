//! Finding lost and rotten rows.
//!
//! An entry is three rows and a share of a leaf, so each of them checks the others: all four must sum to the same
//! fingerprint. A replica that fails has forgotten something. It erases the partition and joins again, but only while
//! both other replicas can serve it, since until then its good rows are worth more than its bad ones cost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::{
    Key, NodeId, PartitionId, Stamp,
    id::short_hash,
    probe::{reached, rule},
    tree::{Fingerprint, Span},
};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{calls::Doubt, join::find_sources};
use crate::{
    Cluster,
    replica::{
        Txn, View,
        calls::Seat,
        index::{self, Entries},
        rows,
    },
    rpc::Router,
};

const PAGE_BYTES: usize = 256 << 10;
const PAGE_ROWS: usize = 1024;
/// A routine scrub rests this many times as long as it reads, and so takes a tenth of a disk that is slow or busy.
const REST: u32 = 9;
/// The pause after each look at a partition in doubt, which may have to wait long for both its sources.
const DOUBT_PAUSE: Duration = Duration::from_secs(2);

/// The partitions to look at before their turn.
#[derive(Default)]
pub(super) struct Doubts {
    raised: Mutex<BTreeSet<PartitionId>>,
    /// Those that are known to be damaged.
    proven: Mutex<BTreeSet<PartitionId>>,
    news: Notify,
}

impl Doubts {
    pub(super) fn raise(&self, partition: PartitionId) {
        self.raised.lock().insert(partition);
        self.news.notify_one();
    }

    fn prove(&self, partition: PartitionId) {
        if self.proven.lock().insert(partition) {
            reached("damaged_rows");
            tracing::warn!(
                partition = partition.0,
                "rows are lost or rotten; refilling the partition from other nodes"
            );
        }
        self.news.notify_one();
    }

    pub(super) fn is_damaged(&self, partition: PartitionId) -> bool {
        self.proven.lock().contains(&partition)
    }
}

pub(super) fn routes(router: &mut Router) {
    router.on(|cluster, _, Doubt(partition)| async move {
        cluster.repair.doubts.raise(partition);
        Ok(())
    });
}

impl Cluster {
    /// Whether this node could lose all its rows right now, and join all its partitions again.
    pub async fn can_be_refilled(self: &Arc<Self>) -> bool {
        self.layout().is_some() && self.have_two_sources(|_| true).await
    }

    async fn have_two_sources(self: &Arc<Self>, is_meant: impl Fn(PartitionId) -> bool) -> bool {
        let (state, mut by_candidates) = (self.replica.state(), BTreeMap::<Vec<NodeId>, Vec<Seat>>::new());
        for (partition, placement) in state.own_partitions().filter(|&(partition, _)| is_meant(partition)) {
            let candidates = placement.keepers().into_iter().filter(|&node| node != state.id).collect();
            by_candidates.entry(candidates).or_default().push(Seat { partition, since: placement.since });
        }
        let found = by_candidates.iter().map(|(candidates, seats)| find_sources(self, candidates.clone(), seats));
        join_all(found).await.iter().flatten().all(|sources| sources.len() >= 2)
    }

    pub(crate) fn doubt_if_damaged<T>(
        &self,
        partition: PartitionId,
        read: Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        if matches!(read, Err(DiskError::Corrupt(_))) {
            self.repair.doubts.raise(partition);
        }
        read
    }

    /// A peer sent a live version that this replica's floor calls dead. Usually a purge overtook it. But if a read that
    /// begins only now still finds it, the other two agree on it, and it is this replica that has lost it.
    pub(super) async fn settle_dispute(self: &Arc<Self>, key: &Key, stamp: Stamp) {
        let found = Box::pin(self.read(key)).await;
        if found.is_ok_and(|found| found.entry.is_some_and(|entry| entry.stamp == stamp)) {
            self.repair.doubts.prove(key.partition);
        }
    }
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    let doubts = &cluster.repair.doubts;
    loop {
        let own: Vec<PartitionId> = cluster.replica.state().own_partitions().map(|(partition, _)| partition).collect();
        let interval = cluster.settings.tuning.row_scrub_interval;
        let slot = (interval / own.len().max(1) as u32).max(Duration::from_millis(1));
        let wait = if own.is_empty() || !doubts.proven.lock().is_empty() { DOUBT_PAUSE } else { slot };
        if timeout(wait, doubts.news.notified()).await.is_err() && wait == slot && rule("row_scrub") {
            // The clock names the partition, so that a node that restarts often still gets round.
            let turn = u128::from(cluster.now()) / slot.as_micros();
            if let Some(index) = turn.checked_rem(own.len() as u128) {
                scrub(&cluster, own[index as usize], REST).await;
            }
        }
        let raised = std::mem::take(&mut *doubts.raised.lock());
        for &partition in raised.iter().filter(|&&partition| !doubts.is_damaged(partition)) {
            scrub(&cluster, partition, 0).await;
        }
        let proven = doubts.proven.lock().clone();
        for partition in proven {
            if !own.contains(&partition) || refill(&cluster, partition).await {
                doubts.proven.lock().remove(&partition);
            }
        }
        if !raised.is_empty() {
            sleep(DOUBT_PAUSE).await;
        }
    }
}

async fn scrub(cluster: &Cluster, partition: PartitionId, rest: u32) {
    if !cluster.replica.has_trees() {
        return;
    }
    let sound = match cluster.replica.freeze(&[partition]).await.1.pop().flatten() {
        Some(view) => adds_up(&view, rest).await.inspect(|_| cluster.repair.backlog.scrubbed(view.tree.root().count)),
        None => Ok(false),
    };
    if matches!(sound, Ok(false) | Err(DiskError::Corrupt(_))) {
        cluster.repair.doubts.prove(partition);
    }
}

async fn adds_up(view: &View, rest: u32) -> Result<bool, DiskError> {
    let (rows, partition) = (&*view.rows, view.partition);
    let mut indexed = Fingerprint::default();
    index::visit_items(rows, partition, Span::ALL, |item| indexed = indexed + item.fingerprint()).await?;

    // Each entry adds its item, and a hash of the head that both its small and its large row hold.
    let add = |(items, heads): (Fingerprint, u64), key: &Key, stamp, head: Option<&Bytes>| {
        let hash = head.map_or(0, |head| short_hash(&[&key.name, head]));
        (items + index::item(key, stamp, head).fingerprint(), heads.wrapping_add(hash))
    };
    let (mut small, mut large) = (Default::default(), Default::default());
    let (mut from, mut entries) = (Some(Bytes::new()), Entries::new(partition, Span::ALL));
    while from.is_some() || entries.bookmark().is_some() {
        let began = Instant::now();
        if let Some(name) = from {
            let heads = rows::scan_heads(rows, partition, &name, &[], PAGE_ROWS).await?;
            from = heads.get(PAGE_ROWS - 1).map(|(last, _)| rows::successor(last));
            for (name, head) in heads {
                small = add(small, &Key { partition, name }, head.stamp, head.head.as_ref());
            }
        }
        for (key, entry) in entries.page(rows, PAGE_BYTES).await? {
            large = add(large, &key, entry.stamp, entry.head());
        }
        sleep(began.elapsed() * rest).await;
    }
    Ok(small == large && small.0 == indexed && indexed == view.tree.root())
}

/// Returns whether the partition is now erased and joining.
async fn refill(cluster: &Arc<Cluster>, partition: PartitionId) -> bool {
    if !cluster.have_two_sources(|own| own == partition).await {
        return false;
    }
    // Readers must learn that the replica no longer counts before its rows go.
    let stop = move |txn: &mut Txn| {
        let id = txn.state().id;
        txn.change_partition(partition, |state| state.begin_joining(id));
    };
    let erase = move |txn: &mut Txn| {
        let still_stopped = txn.state().partition(partition).joining;
        if still_stopped {
            stop(txn);
            txn.erase_entries(partition);
        }
        still_stopped
    };
    cluster.replica.update(Vec::new(), stop).await.is_ok()
        && cluster.replica.update(Vec::new(), erase).await == Ok(true)
}
