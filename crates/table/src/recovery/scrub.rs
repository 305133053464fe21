//! The scrub, which reads all rows to find those that are lost or damaged.
//!
//! An entry is three rows and a share of a leaf, so each of them checks the others: all four must sum to the same
//! fingerprint. A partition that fails is rebuilt and [resynced](super::resync).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::{
    Key, PartitionId,
    damage::Damage,
    id::short_hash,
    mutation::{Limit, rule},
    tree::{Fingerprint, Span},
};
use cobble_peers::rpc::Router;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Table,
    repair::calls::ReportBadTree,
    replica::{
        View,
        index::{self, Entries},
        rows,
    },
};

const PAGE_BYTES: Limit = Limit::new(256 << 10, 300);
const PAGE_ROWS: Limit = Limit::new(1024, 3);
/// A routine scrub rests this many times as long as it reads, and so takes a tenth of a disk that is slow or busy.
const REST: u32 = 9;
/// The pause after each look at the partitions that readers have reported.
const DOUBT_PAUSE: Duration = Duration::from_secs(2);

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, ReportBadTree(partition)| async move {
        table.scrub_requests.raise(partition);
        Ok(())
    });
}

pub(crate) async fn run(table: Arc<Table>) {
    let scrub_requests = &table.scrub_requests;
    loop {
        let own: Vec<PartitionId> = table.replica.state().own_partitions().map(|(partition, _)| partition).collect();
        let interval = table.settings.row_scrub_interval;
        let slot = (interval / own.len().max(1) as u32).max(Duration::from_millis(1));
        let wait = if own.is_empty() { DOUBT_PAUSE } else { slot };
        if timeout(wait, scrub_requests.news.notified()).await.is_err() && wait == slot && rule("row_scrub") {
            // The clock names the partition, so that a node that restarts often still gets round.
            let turn = u128::from(table.peers.now().micros()) / slot.as_micros();
            if let Some(index) = turn.checked_rem(own.len() as u128) {
                scrub(&table, own[index as usize], REST).await;
            }
        }
        let raised = std::mem::take(&mut *scrub_requests.raised.lock());
        for &partition in raised.iter().filter(|&&partition| !table.resyncing.will_rebuild(partition)) {
            scrub(&table, partition, 0).await;
        }
        if !raised.is_empty() {
            sleep(DOUBT_PAUSE).await;
        }
    }
}

async fn scrub(table: &Table, partition: PartitionId, rest: u32) {
    if table.replica.has_trees() && !is_sound(table, partition, rest).await {
        table.ask_for_rebuild(partition);
    }
}

/// Whether the partition has no damage but what its state records.
pub(super) async fn is_sound(table: &Table, partition: PartitionId, rest: u32) -> bool {
    let (state, mut views) = table.replica.freeze(&[partition]).await;
    let Some(view) = views.pop().flatten() else { return false };
    let sound = adds_up(&view, &state.partition(partition).damage, rest).await;
    table.repair.backlog.scrubbed(view.tree.root().count);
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
            let heads = rows::scan_heads(rows, partition, &name, &[], PAGE_ROWS.get()).await?;
            from = heads.get(PAGE_ROWS.get() - 1).map(|(last, _)| rows::successor(last));
            for (key, head) in heads.into_iter().map(|(name, head)| (Key { partition, name }, head)) {
                if damage.damaged_ranges.contains(&key.name) && !index::has_item(rows, &key, &head).await? {
                    lost_bodies.insert(key.name);
                } else if !lost_bodies.contains(&key.name) {
                    small = add(small, &key, head.stamp, head.head.as_ref());
                }
            }
        }
        for (key, entry) in entries.page(rows, PAGE_BYTES.get()).await? {
            large = add(large, &key, entry.stamp, entry.head());
        }
        sleep(began.elapsed() * rest).await;
    }
    let is_known = entries.unreadable.iter().all(|(key, _)| lost_bodies.contains(&key.name));
    Ok(is_known && small == large && small.0 == indexed && indexed == view.tree.root())
}
