//! **Gathering** what is left of a partition that has lost two replicas, on the one replica from which the others will join.
//!
//! Invariant: afterwards that **heir** has every version that the source can read, or a newer one, unless its own resolved
//! watermark proves it dead. The source need not vote: it may be a copy, an old disk, a learner, or absent.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use cobble_host::{Class, DiskError, Rows};
use cobble_model::{
    Entry, Key, NodeId, PartitionId, Stamp, Watermark,
    damage::ALL_NAMES,
    mutation::{Limit, rule},
    tree::ItemId,
    watermarks::absence_kills,
};
use cobble_peers::rpc::{Call, Failure, Refusal, Router};
use serde::{Deserialize, Serialize};

use super::{
    excerpt::{MAX_ITEMS, ReadItems},
    resync::stamp_if_bodiless,
};
use crate::{
    Table,
    replica::{SyncPriority, Txn, displaced::Displaced, index, rows},
};

/// The versions that one step takes at most: 4 MB, if all have their bytes inline.
const VERSIONS_PER_STEP: Limit = Limit::new(256, 3);
/// The heads among which the source looks for them.
const HEADS_PER_STEP: Limit = Limit::new(4096, 5);

/// Has a replica take one step through the source's names. The reply is where the next begins, unless this was the last.
#[derive(Serialize, Deserialize)]
pub struct Gather {
    pub partition: PartitionId,
    pub source: NodeId,
    pub from: Bytes,
    /// Otherwise it takes only what it has lost to damage.
    pub is_heir: bool,
}

impl Call for Gather {
    const ID: u8 = 194;
    const CLASS: Class = Class::Bulk;
    type Reply = Option<Bytes>;
}

/// Lists the versions that a resolved watermark has not passed.
#[derive(Serialize, Deserialize)]
struct ListUnresolved {
    partition: PartitionId,
    resolved: Watermark,
    from: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Unresolved {
    versions: Vec<(Bytes, Stamp, (u64, ItemId))>,
    next: Option<Bytes>,
}

impl Call for ListUnresolved {
    const ID: u8 = 195;
    const CLASS: Class = Class::Repair;
    type Reply = Unresolved;
}

/// Reads some of the source's [displaced](crate::replica::displaced) versions.
#[derive(Serialize, Deserialize)]
struct ReadDisplaced {
    partition: PartitionId,
    from: Bytes,
}

impl Call for ReadDisplaced {
    const ID: u8 = 198;
    const CLASS: Class = Class::Repair;
    type Reply = Vec<(Bytes, Option<Displaced>)>;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, ReadDisplaced { partition, from }| async move {
        Ok(table.page_of_displaced(partition, from).await?)
    });
    router.on(gather);
    router.on(list);
}

impl Table {
    /// Until a damaged partition is rebuilt, its heads may not name all that it can read.
    pub(super) fn require_rebuilt(&self, partition: PartitionId) -> Result<(), Refusal> {
        let is_rebuilt = self.replica.has_trees() && !self.resyncing.will_rebuild(partition);
        if is_rebuilt { Ok(()) } else { Err(Refusal::Damaged) }
    }

    /// The versions under these keys of which only the head can be read.
    pub(super) async fn bodiless(&self, own: &dyn Rows, keys: &[Key]) -> Result<BTreeSet<(Key, Stamp)>, DiskError> {
        let mut bodiless = BTreeSet::new();
        for key in keys.iter().filter(|key| self.has_lost_body(key)) {
            let held = rows::heads(own, [key]).await?.pop().flatten();
            bodiless.extend(stamp_if_bodiless(own, key, held.as_ref()).await?.map(|stamp| (key.clone(), stamp)));
        }
        Ok(bodiless)
    }
}

async fn list(table: Arc<Table>, _: NodeId, call: ListUnresolved) -> Result<Unresolved, Refusal> {
    let ListUnresolved { partition, resolved, from } = call;
    table.require_rebuilt(partition)?;
    let (_, own) = table.replica.unguarded_snapshot().await;
    let heads = rows::scan_heads(&*own, partition, &from, &[], HEADS_PER_STEP.get()).await;
    let heads = table.doubt_if_damaged(partition, heads)?;
    let (mut versions, next) = (Vec::new(), heads.get(HEADS_PER_STEP.get() - 1).map(|(last, _)| rows::successor(last)));
    for (key, head) in heads.into_iter().map(|(name, head)| (Key { partition, name }, head)) {
        if versions.len() == VERSIONS_PER_STEP.get() {
            return Ok(Unresolved { versions, next: Some(key.name) });
        }
        // An edit has the time of its write, however late it was made.
        if head.stamp > resolved || head.stamp != head.stamp.unedited() || !key.kind().is_collected() {
            let item = index::item(&key, head.stamp, head.head.as_ref());
            versions.push((key.name, head.stamp, (item.time, item.id)));
        }
    }
    Ok(Unresolved { versions, next })
}

async fn gather(table: Arc<Table>, _: NodeId, call: Gather) -> Result<Option<Bytes>, Refusal> {
    let Gather { partition, source, from, is_heir } = call;
    table.require_rebuilt(partition)?;
    let of_source = |failure: Failure| Refusal::Denied(format!("it needs node {source} ({failure})"));
    // Its displaced versions come last, behind the end of all names.
    if let Some(name) = from.strip_prefix(&ALL_NAMES.end[..]) {
        let page = match table.peers.call(source, &ReadDisplaced { partition, from: from.slice_ref(name) }).await {
            Err(Failure::Refused(Refusal::UnknownCall(_))) => Vec::new(),
            page => page.map_err(of_source)?,
        };
        let next = page.last().map(|(last, _)| [ALL_NAMES.end, rows::successor(last)].concat().into());
        let adopt_all = move |txn: &mut Txn| {
            for (name, displaced) in page {
                displaced.inspect(|it| txn.adopt_displaced(&Key { partition, name }, it));
            }
        };
        return table.replica.update(Vec::new(), adopt_all).await.map(|()| next);
    }
    let resolved = table.replica.state().partition(partition).watermarks.resolved;
    let resolved = if rule("heir_takes_nothing_dead") { resolved } else { Watermark::default() };
    // In a damaged range, holding nothing proves nothing.
    let passed = if table.is_damaged(partition) { Watermark::default() } else { resolved };
    let Unresolved { versions, next } =
        table.peers.call(source, &ListUnresolved { partition, resolved: passed, from }).await.map_err(of_source)?;

    let (state, own) = table.replica.unguarded_snapshot().await;
    let keys: Vec<Key> = versions.iter().map(|(name, ..)| Key { partition, name: name.clone() }).collect();
    let (mut wanted, bodiless) = (Vec::new(), table.bodiless(&*own, &keys).await?);
    for ((key, head), (_, stamp, item)) in keys.iter().zip(rows::heads(&*own, &keys).await?).zip(versions) {
        let held = head.as_ref().map(|head| head.stamp);
        let lacks_body = held.is_some_and(|held| bodiless.contains(&(key.clone(), held)));
        let is_dead = key.kind().is_collected()
            && absence_kills(resolved, stamp)
            && held.map(Stamp::unedited) != Some(stamp.unedited());
        let takes_news = if state.hides(key) { rule("damaged_range_is_gathered") } else { is_heir && !is_dead };
        if (Some(stamp) > held && takes_news) || (Some(stamp) == held && lacks_body) {
            wanted.push(item);
        }
    }
    for items in wanted.chunks(MAX_ITEMS.get()) {
        let found = table.peers.call(source, &ReadItems { partition, items: items.into() }).await.map_err(of_source)?;
        let found: Vec<_> = found.into_iter().map(|(name, entry)| (Key { partition, name }, entry)).collect();
        let (keys, bodiless) = (found.iter().map(|(key, _)| key.clone()).collect(), bodiless.clone());
        let take_all = move |txn: &mut Txn| found.iter().for_each(|(key, entry)| take(txn, key, entry, &bodiless));
        table.replica.update_unguarded(SyncPriority::Now, keys, take_all).await?;
    }
    Ok(next.or((is_heir && rule("heir_gathers_displaced_versions")).then_some(ALL_NAMES.end)))
}

/// In a damaged range the entry stays untrusted, and resync chooses. The `bodiless` versions are not in the Merkle tree.
pub(super) fn take(txn: &mut Txn, key: &Key, entry: &Entry, bodiless: &BTreeSet<(Key, Stamp)>) {
    match txn.held(key).map(|held| held.stamp).filter(|&held| bodiless.contains(&(key.clone(), held))) {
        Some(held) if txn.state().hides(key) && entry.stamp >= held => txn.replace_held(key, Some(entry), false),
        _ => txn.merge(key, entry),
    }
}
