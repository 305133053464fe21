//! Rebuilding a damaged partition's tables from each other, without any peer.
//!
//! An entry is three rows: a head, a version and an item. A row is trusted if it can be read and lies in no lost range,
//! and one trusted row is enough to tell which version is current.
//!
//! Invariant: whatever this cannot prove ends up as a damaged range or a lost body, and keeps the newest version that
//! is left.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cobble_host::{DiskError, Rows};
use cobble_model::{
    Key, PartitionId, Stamp,
    damage::{ALL_NAMES, Damage, Salvaged},
    fast_write::ReplacedStamps,
    mutation::{Limit, reached, rule},
    ranges::{Ranges, only},
    tree::{Item, ItemId, Span},
};
use cobble_peers::rpc::Refusal;

use super::{
    Replica, SyncPriority, Txn,
    index::{self, Entries},
    rows::{self, Head, Keyspace},
};

const PAGE_BYTES: Limit = Limit::new(256 << 10, 300);
const FIXES_PER_CHANGE: Limit = Limit::new(1024, 2);
/// How many lost bodies a partition's state lists. Any more become damaged ranges.
const MAX_LOST_BODIES: Limit = Limit::new(4096, 2);

/// A version, as one row tells of it.
#[derive(Clone, PartialEq, Eq)]
struct Version {
    stamp: Stamp,
    head: Option<Bytes>,
}

/// All that is on disk under one name.
#[derive(Default)]
struct RowsOfName {
    head: Option<Version>,
    head_is_garbled: bool,
    /// Oldest first, each with its row unless that cannot be read.
    versions: BTreeMap<Stamp, Option<Version>>,
    has_expiry_marker: bool,
}

struct Inventory {
    partition: PartitionId,
    damage: Damage,
    salvaged: Salvaged,
    names: BTreeMap<Bytes, RowsOfName>,
    items: BTreeMap<(u64, ItemId), Item>,
}

/// How well a name's current version is known.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Proof {
    Certain,
    /// It is only the newest untrusted entry. If every item is accounted for without it, it is dead.
    Untrusted,
    /// Trusted rows contradict each other, or the head is gone with the body.
    DamagedRange,
}

struct Fix {
    key: Key,
    found: RowsOfName,
    current: Option<Version>,
}

impl RowsOfName {
    fn has_body(&self, version: &Version) -> bool {
        self.versions.get(&version.stamp).is_some_and(|row| row.as_ref() == Some(version))
    }
}

fn item(key: &Key, version: &Version) -> Item {
    index::item(key, version.stamp, version.head.as_ref())
}

fn is_expiry_marker(key: &Key, Version { stamp, head }: &Version) -> bool {
    key.kind().is_expiry_marker(cobble_model::verdict::Version { stamp: *stamp, live: head.is_some() })
}

impl Inventory {
    async fn take(rows: &dyn Rows, partition: PartitionId, damage: Damage) -> Result<Self, DiskError> {
        let (mut names, mut items) = (BTreeMap::<Bytes, RowsOfName>::new(), BTreeMap::new());
        for (name, value) in rows::all_of_partition(rows, Keyspace::Heads, partition).await? {
            let head = rows::HEAD.decode(&value).ok().map(|Head { stamp, head, .. }| Version { stamp, head });
            names.insert(name, RowsOfName { head_is_garbled: head.is_none(), head, ..RowsOfName::default() });
        }
        for (name, _) in rows::all_of_partition(rows, Keyspace::ExpiryMarkers, partition).await? {
            names.entry(name).or_default().has_expiry_marker = true;
        }
        let mut entries = Entries::new(partition, Span::ALL);
        while entries.bookmark().is_some() {
            for (key, entry) in entries.page(rows, PAGE_BYTES.get()).await? {
                let version = Version { stamp: entry.stamp, head: entry.head().cloned() };
                names.entry(key.name).or_default().versions.insert(entry.stamp, Some(version));
            }
        }
        for (key, stamp) in entries.unreadable {
            names.entry(key.name).or_default().versions.insert(stamp, None);
        }
        for name in &damage.lost_bodies {
            names.entry(name.clone()).or_default();
        }
        index::visit_items(rows, partition, Span::ALL, |item| _ = items.insert((item.time, item.id), item)).await?;
        Ok(Self { partition, salvaged: damage.salvaged.clone().unwrap_or_default(), damage, names, items })
    }

    /// Whether an earlier rebuild found the body lost.
    fn was_lost(&self, key: &Key, found: &RowsOfName) -> bool {
        let lacks_item = |head| Some(item(key, head)).is_some_and(|it| !self.items.contains_key(&(it.time, it.id)));
        self.damage.lost_bodies.contains(&key.name)
            || (self.damage.damaged_ranges.contains(&key.name) && found.head.as_ref().is_some_and(lacks_item))
    }

    fn current(&self, key: &Key, found: &RowsOfName) -> (Option<Version>, Proof) {
        let (Self { salvaged, damage, .. }, was_lost) = (self, self.was_lost(key, found));
        let may_be_made_up = was_lost && damage.damaged_ranges.contains(&key.name);
        let trusts_head = !(salvaged.heads.contains(&key.name) || found.head_is_garbled || may_be_made_up);
        let is_trusted = |stamp| !salvaged.versions.contains(&rows::version_key(key, stamp).slice(rows::PREFIX..));
        let trusted = found.versions.iter().rfind(|(stamp, _)| is_trusted(**stamp));
        let stamp_of_head = found.head.as_ref().map(|head| head.stamp);
        let agreement = if trusts_head { Proof::DamagedRange } else { Proof::Certain };
        match trusted {
            _ if trusts_head && trusted.map(|(&stamp, _)| stamp) <= stamp_of_head => {
                (found.head.clone(), Proof::Certain)
            }
            Some((_, Some(version))) => (Some(version.clone()), agreement),
            Some((&stamp, None)) if Some(stamp) == stamp_of_head => (found.head.clone(), agreement),
            // The head is made up, and stays hidden. It keeps the row, which may be readable another time.
            Some((&stamp, None)) => (Some(Version { stamp, head: Some(Bytes::new()) }), Proof::DamagedRange),
            None if found.head_is_garbled || was_lost => (found.head.clone(), Proof::DamagedRange),
            None if salvaged.versions.is_empty() => (None, Proof::Certain),
            None => {
                let mut untrusted_entries = found.head.iter().chain(found.versions.values().flatten());
                let has_item = |item: Item| !salvaged.items && self.items.contains_key(&(item.time, item.id));
                let newest = untrusted_entries.clone().max_by_key(|version| (found.has_body(version), version.stamp));
                match untrusted_entries.find(|version| has_item(item(key, version))) {
                    Some(proven) => (Some(proven.clone()), Proof::Certain),
                    None => (newest.cloned(), Proof::Untrusted),
                }
            }
        }
    }

    /// The damaged ranges to open, the names whose rows are wrong, and the items that stand for nothing.
    fn judge(mut self) -> (Ranges, Vec<Fix>, Vec<Item>) {
        let judged = std::mem::take(&mut self.names).into_iter().map(|(name, found)| {
            let key = Key { partition: self.partition, name };
            let (current, proof) = self.current(&key, &found);
            (Fix { key, found, current }, proof)
        });
        let judged: Vec<(Fix, Proof)> = judged.collect();
        let items = judged.iter().filter_map(|(fix, _)| Some(item(&fix.key, fix.current.as_ref()?)));
        let accounted_for: BTreeSet<_> = items.map(|item| (item.time, item.id)).collect();
        let spare = self.items.iter().filter(|(id, _)| !accounted_for.contains(id)).map(|(_, &item)| item);
        let spare: Vec<Item> = spare.collect();

        let Salvaged { heads, versions, items: items_are_lost, will_join } = &self.salvaged;
        let may_lack_an_entry = if *items_are_lost { !versions.is_empty() } else { !spare.is_empty() };
        let mut damaged_ranges = self.damage.damaged_ranges.clone();
        if may_lack_an_entry && !will_join && rule("lost_rows_leave_a_damaged_range") {
            damaged_ranges = damaged_ranges.union(heads);
            if heads.is_empty() && !items_are_lost && judged.iter().all(|(_, proof)| *proof != Proof::DamagedRange) {
                reached("entry_left_only_its_item");
                damaged_ranges = ALL_NAMES.into();
            }
        }
        let mut fixes = Vec::new();
        for (mut fix, proof) in judged {
            let was_lost = self.was_lost(&fix.key, &fix.found);
            if proof == Proof::DamagedRange {
                damaged_ranges.extend([only(&fix.key.name)]);
            } else if proof == Proof::Untrusted && !will_join && !damaged_ranges.contains(&fix.key.name) {
                fix.current = None;
            }
            if !self.is_in_order(&fix, was_lost) {
                fixes.push(fix);
            }
        }
        (damaged_ranges.without(&self.damage.damaged_ranges), fixes, spare)
    }

    fn is_in_order(&self, Fix { key, found, current }: &Fix, was_lost: bool) -> bool {
        let Some(current) = current.as_ref().filter(|_| found.head == *current) else { return false };
        let item = item(key, current);
        found.has_body(current)
            && !was_lost
            && found.versions.len() == 1
            && found.has_expiry_marker == is_expiry_marker(key, current)
            && self.items.get(&(item.time, item.id)) == Some(&item)
    }
}

impl Fix {
    /// A name that has been written since the inventory is in order, but for versions that its head did not name.
    fn apply(self, txn: &mut Txn, lost_bodies: &mut BTreeSet<Bytes>, damaged_ranges: &mut Ranges) {
        let Self { key, found, current } = self;
        let held = if found.head_is_garbled { None } else { txn.held(&key).map(|held| held.stamp) };
        let changes_head = found.head != current || found.head_is_garbled;
        let applies = held == found.head.as_ref().map(|head| head.stamp)
            && (!changes_head || txn.state().partition(key.partition).damage.hides(&key.name));
        let kept = if applies { current.as_ref().map(|current| current.stamp) } else { held };
        for &stamp in found.versions.keys().filter(|&&stamp| Some(stamp) != kept) {
            txn.set_row(rows::version_key(&key, stamp), None);
        }
        if !applies {
            return;
        }
        if changes_head {
            let head =
                current.clone().map(|Version { stamp, head }| Head { stamp, head, past: ReplacedStamps::default() });
            txn.set_head(&key, head, false);
        }
        let expiry_marker = current.as_ref().filter(|current| is_expiry_marker(&key, current));
        txn.set_row(rows::expiry_marker_key(key.partition, &key.name), expiry_marker.map(|_| Bytes::new()));
        lost_bodies.remove(&key.name);
        let Some(current) = current else { return };
        let is_lost = current.head.is_some() && !found.has_body(&current);
        if current.head.is_none() {
            txn.set_row(rows::version_key(&key, current.stamp), Some(rows::CONTENT.encode(&None)));
        } else if is_lost && found.versions.get(&current.stamp).is_some_and(Option::is_some) {
            // It is of another edit with the same stamp.
            txn.set_row(rows::version_key(&key, current.stamp), None);
        }
        if is_lost && lost_bodies.len() < MAX_LOST_BODIES.get() {
            lost_bodies.insert(key.name.clone());
        } else if is_lost && !txn.state().partition(key.partition).damage.damaged_ranges.contains(&key.name) {
            damaged_ranges.extend([only(&key.name)]);
        }
        let (row, value) = index::item_row(&key, item(&key, &current));
        txn.set_row(row, (!is_lost).then_some(value));
    }
}

impl Replica {
    async fn inventory(&self, partition: PartitionId) -> Result<Inventory, DiskError> {
        let (state, rows) = self.unguarded_snapshot().await;
        Inventory::take(&*rows, partition, state.partition(partition).damage.clone()).await
    }

    /// The entries of which a salvage has left only the item. With all of them, a rebuild would need no damaged range.
    pub(crate) async fn missing_items(&self, partition: PartitionId) -> Result<Vec<Item>, DiskError> {
        let salvaged = self.state().partition(partition).damage.salvaged.clone().unwrap_or_default();
        let may_help = !(salvaged.heads.is_empty() || salvaged.versions.is_empty() || salvaged.items);
        Ok(if may_help { self.inventory(partition).await?.judge().2 } else { Vec::new() })
    }

    /// The partition has no Merkle tree meanwhile, and so takes part in no pull. Nothing else may close its damaged
    /// ranges. Returns whether anything was amiss.
    pub(crate) async fn rebuild(&self, partition: PartitionId) -> Result<bool, Refusal> {
        let (damaged_ranges, mut fixes, spare_items) = self.inventory(partition).await?.judge();
        let was_amiss = !(damaged_ranges.is_empty() && fixes.is_empty() && spare_items.is_empty());
        self.merkle_trees.withhold(partition).await;

        let begin = move |txn: &mut Txn| {
            txn.open_damaged_ranges(partition, &damaged_ranges);
            spare_items.into_iter().for_each(|item| txn.set_row(index::item_key(partition, item), None));
        };
        self.update(Vec::new(), begin).await?;
        while !fixes.is_empty() {
            let some = fixes.split_off(fixes.len().saturating_sub(FIXES_PER_CHANGE.get()));
            let keys = some.iter().filter(|fix| !fix.found.head_is_garbled).map(|fix| fix.key.clone()).collect();
            let apply = move |txn: &mut Txn| {
                let mut lost_bodies = txn.state().partition(partition).damage.lost_bodies.clone();
                let mut damaged_ranges = Ranges::default();
                some.into_iter().for_each(|fix| fix.apply(txn, &mut lost_bodies, &mut damaged_ranges));
                txn.open_damaged_ranges(partition, &damaged_ranges);
                txn.change_partition(partition, |state| state.damage.lost_bodies = lost_bodies);
            };
            self.update_unguarded(SyncPriority::Now, keys, apply).await?;
        }
        let finish = move |txn: &mut Txn| txn.change_partition(partition, |state| state.damage.salvaged = None);
        self.update(Vec::new(), finish).await?;
        self.reload_tree(partition).await?;
        Ok(was_amiss)
    }
}
