//! Starting from a store that has been salvaged.
//!
//! Invariant: the store's list of lost ranges is deleted only together with the record of what each range means.
//!
//! A range of entries' rows is noted in its partitions, for a [rebuild](super::rebuild). The tables without which the
//! whole replica would have to join again are written twice, far apart, and are restored from the other copy. So are the
//! peers' log positions, which expose an old disk. Gossip comes back by itself.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use cobble_host::{Batch, DiskError, Scan, Store, disk::LOST_TABLE};
use cobble_model::{
    PartitionId,
    damage::ALL_NAMES,
    mutation::{reached, rule},
    position::LogPosition,
    ranges::Ranges,
};

use super::{
    rows::{self, Keyspace, all_with},
    state::{DISK, DISK_ROW, DiskState, PARTITION},
};

const WRITTEN_TWICE: [Keyspace; 5] =
    [Keyspace::Disk, Keyspace::Layout, Keyspace::VoterState, Keyspace::Partitions, Keyspace::Witnessed];

pub fn add_copies(batch: &mut Batch) {
    let is_written_twice = |key: &Bytes| WRITTEN_TWICE.iter().any(|&table| key.first() == Some(&(table as u8)));
    let originals = batch.rows.iter().filter(|(key, _)| is_written_twice(key));
    let copies: Vec<_> = originals.map(|(key, value)| (Keyspace::Copies.key(&[key]), value.clone())).collect();
    batch.rows.extend(copies);
}

fn erase(batch: &mut Batch, Range { start, end }: Range<Bytes>) {
    batch.erase.push((start, end));
}

/// Records what a salvage has lost. Call it before anything else reads the store.
pub async fn take_in_losses(store: &dyn Store, partitions: u16) -> Result<(), DiskError> {
    if !store.may_have_losses() {
        return Ok(());
    }
    let list = all_with(vec![LOST_TABLE].into());
    let lost = rows::all_in(store, list.clone()).await?.into_iter().map(|(key, end)| key.slice(1..)..end);
    let lost: Ranges = lost.collect();
    if lost.is_empty() {
        return Ok(());
    }
    let has_forgotten = WRITTEN_TWICE.into_iter().any(|table| is_lost(table, &lost));
    let has_forgotten = has_forgotten && rule("lost_bookkeeping_means_an_old_disk");
    store.commit(restore_bookkeeping(store, &lost, has_forgotten).await?).await?;

    // The settings' number has yet to be checked against it.
    let layout = rows::get(store, Keyspace::Layout.key(&[]), rows::LAYOUT).await?;
    let partitions = layout.map_or(partitions, |layout| layout.placements.len() as u16);
    let mut batch = Batch::default();
    for partition in (0..partitions).map(PartitionId) {
        let [heads, versions, items, expiry_markers] =
            rows::ENTRY_TABLES.map(|table| lost_after(&lost, table.key(&[&partition.0.to_be_bytes()])));
        let is_touched = [&heads, &versions, &items, &expiry_markers].iter().any(|ranges| !ranges.is_empty());
        // With the bookkeeping goes what was known of earlier damage, and a rebuild finds that again.
        if !if has_forgotten { has_rows(store, partition).await } else { is_touched } {
            continue;
        }
        // A lost value would have left its head. A copied folder doubts every value, and most partitions have no row there.
        if heads.is_empty() && items.is_empty() && !has_rows(store, partition).await {
            continue;
        }
        let key = Keyspace::Partitions.key(&[&partition.0.to_be_bytes()]);
        let mut state = rows::get(store, key.clone(), PARTITION).await?.unwrap_or((partition, Arc::default())).1;
        let salvaged = Arc::make_mut(&mut state).damage.salvaged.get_or_insert_default();
        salvaged.heads.extend(heads.iter());
        salvaged.versions.extend(versions.iter());
        salvaged.items |= !items.is_empty();
        salvaged.will_join |= has_forgotten;
        batch.rows.push((key, Some(PARTITION.encode(&(partition, state)))));
    }
    // A record that is lost must not pass for one that was deleted.
    if lost.within(all_with(Keyspace::Gossip.key(&[]))).next().is_some() && rule("lost_gossip_was_not_deleted") {
        batch.rows.push((Keyspace::Disk.key(&[rows::DROPPED_GOSSIP_ROW]), None));
    }
    // A used invitation must not come back.
    lost.within(all_with(Keyspace::Invitations.key(&[]))).for_each(|range| erase(&mut batch, range));
    erase(&mut batch, list);
    add_copies(&mut batch);
    store.commit(batch).await
}

async fn has_rows(store: &dyn Store, partition: PartitionId) -> bool {
    for table in rows::ENTRY_TABLES {
        let Range { start: from, end: until } = all_with(table.key(&[&partition.0.to_be_bytes()]));
        if !store.scan(Scan { from, until, max_rows: 1, max_bytes: 1 }).await.is_ok_and(|found| found.is_empty()) {
            return true;
        }
    }
    false
}

/// The lost rows that begin with `prefix`, without it.
fn lost_after(lost: &Ranges, prefix: Bytes) -> Ranges {
    let rest = |key: Bytes| if key.starts_with(&prefix) { key.slice(prefix.len()..) } else { ALL_NAMES.end };
    lost.within(all_with(prefix.clone())).map(|range| rest(range.start)..rest(range.end)).collect()
}

fn places(table: Keyspace) -> [Range<Bytes>; 2] {
    [table.key(&[]), Keyspace::Copies.key(&[&[table as u8]])].map(all_with)
}

/// Whether both copies of some row may be lost.
fn is_lost(table: Keyspace, lost: &Ranges) -> bool {
    let [original, copy] = places(table).map(|place| lost_after(lost, place.start));
    !if rule("bookkeeping_has_a_copy") { original.intersection(&copy) } else { original }.is_empty()
}

async fn restore_bookkeeping(store: &dyn Store, lost: &Ranges, has_forgotten: bool) -> Result<Batch, DiskError> {
    let mut batch = Batch::default();
    for table in WRITTEN_TWICE {
        let [original, copy] = places(table);
        let mut kept = BTreeMap::from_iter(rows::all_in(store, original.clone()).await?);
        let copy_is_better = |key: &Bytes| lost.contains(key) && !lost.contains(&Keyspace::Copies.key(&[key]));
        kept.retain(|key, _| !copy_is_better(key));
        for (key, value) in rows::all_in(store, copy.clone()).await? {
            if lost.contains(&key.slice(1..)) {
                kept.entry(key.slice(1..)).or_insert(value);
            }
        }
        // An old layout and history are what any old disk has. Watermarks and ballots from another time would not fit
        // them.
        if !has_forgotten || matches!(table, Keyspace::Layout | Keyspace::Disk | Keyspace::Witnessed) {
            batch.rows.extend(kept.into_iter().map(|(key, value)| (key, Some(value))));
        }
        [original, copy].into_iter().for_each(|place| erase(&mut batch, place));
    }
    if has_forgotten {
        reached("bookkeeping_is_lost");
        tracing::error!("damage has reached this node's own records; it keeps its entries, and joins again");
        let key = Keyspace::Disk.key(&[DISK_ROW]);
        let saved = batch.rows.iter().find(|(found, _)| *found == key).and_then(|(_, value)| value.as_ref());
        let mut disk: DiskState = saved.map(|value| DISK.decode(value)).transpose()?.unwrap_or_default();
        disk.forget(LogPosition::default());
        batch.rows.push((key, Some(DISK.encode(&disk))));
    }
    add_copies(&mut batch);
    Ok(batch)
}
