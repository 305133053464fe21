//! **Forwarding** the entries that an heir holds in a set of shards which their bucket has left. Its disk is from before that
//! move, and the loss that an operator is accepting may have taken the copies.
//!
//! Invariant: a forwarded entry replaces nothing, and goes only to an heir that can have purged no deletion of it. The move
//! held that heir's resolved watermark below its base until all copies were made, and every later deletion is above it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cobble_host::{Class, DiskError, Rows};
use cobble_model::{
    BucketId, Entry, Key, Kind, NodeId, PartitionId,
    damage::ALL_NAMES,
    mutation::{Limit, reached, rule},
    ranges::Ranges,
    shard_move::{LeftSet, is_over},
    versions::{Token, names_in_archive},
};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::underlying::OldVersion;
use crate::{
    Table,
    replica::{SyncPriority, Txn, rows},
};

/// What a move copies. Heads come before archives.
const KINDS: [Kind; 4] = [Kind::OBJECT, Kind::MULTIPART, Kind::PART, Kind::ARCHIVED];
const ENTRIES_PER_STEP: Limit = Limit::new(256, 2);
/// They fit into one message.
const BYTES_PER_STEP: usize = 256 << 10;

/// Asks for the sets of shards of which a replica has any entry.
#[derive(Serialize, Deserialize)]
pub struct ListSets(pub PartitionId);

impl Call for ListSets {
    const ID: u8 = 61;
    const CLASS: Class = Class::Bulk;
    type Reply = BTreeSet<BucketId>;
}

/// Has an heir take one step through a left set. The reply is where the next begins, unless this was the last.
#[derive(Serialize, Deserialize)]
pub struct Forward {
    pub partition: PartitionId,
    pub from: Bytes,
    pub set: LeftSet,
    /// Whether an earlier set follows, which this one's tombstones must hide. Otherwise they are left out, since they may only
    /// mean that the move has erased the entry.
    pub covers_another: bool,
    /// The bucket's record.
    pub record: Bytes,
    /// The heirs of the bucket's lost shards, and the names that are lost there.
    pub takers: BTreeMap<PartitionId, (Vec<NodeId>, Ranges)>,
}

impl Call for Forward {
    const ID: u8 = 62;
    const CLASS: Class = Class::Bulk;
    type Reply = Option<Bytes>;
}

#[derive(Serialize, Deserialize)]
struct TakeForwarded {
    partition: PartitionId,
    /// That of the move which left their set.
    base: u64,
    lost: Ranges,
    entries: Vec<(Bytes, Entry)>,
}

impl Call for TakeForwarded {
    const ID: u8 = 63;
    const CLASS: Class = Class::Repair;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, ListSets(partition)| async move {
        table.require_rebuilt(partition)?;
        let (_, own) = table.replica.unguarded_snapshot().await;
        Ok(table.doubt_if_damaged(partition, sets_in(&*own, partition).await)?)
    });
    router.on(forward);
    router.on(take);
}

async fn sets_in(own: &dyn Rows, partition: PartitionId) -> Result<BTreeSet<BucketId>, DiskError> {
    let mut sets = BTreeSet::new();
    for kind in KINDS {
        let mut names = rows::all_with(vec![kind.0].into());
        while let Some((name, _)) = rows::scan_heads_in(own, partition, names.clone(), 1).await?.pop() {
            let Some(set) = (Key { partition, name }).bucket() else { break };
            sets.insert(set);
            names.start = rows::prefix_end(&Key::new(partition, kind, &[&set.0]).name);
            if names.is_empty() {
                break;
            }
        }
    }
    Ok(sets)
}

async fn forward(table: Arc<Table>, _: NodeId, call: Forward) -> Result<Option<Bytes>, Refusal> {
    let Forward { partition, from, set, covers_another, record, takers } = call;
    table.require_rebuilt(partition)?;
    let bucket =
        (table.replica.schema.forwarding)(&record).ok_or(Refusal::Denied("the bucket has not moved".into()))?;
    let names = Ranges::from_iter(KINDS.map(|kind| rows::all_with(Key::new(partition, kind, &[&set.prefix.0]).name)));
    let Some(names) = names.within(from..ALL_NAMES.end).next() else { return Ok(None) };
    let (_, own) = table.replica.unguarded_snapshot().await;
    let page = rows::scan_heads_in(&*own, partition, names.clone(), ENTRIES_PER_STEP.get()).await;
    let page = table.doubt_if_damaged(partition, page)?;

    let (mut next, mut bytes, mut by_shard) = (names.end, 0, BTreeMap::<PartitionId, Vec<_>>::new());
    for (name, held) in page {
        let key = Key { partition, name };
        next = rows::successor(&key.name);
        let is_wanted = held.head.is_some() || (covers_another && rule("forwarded_tombstone_hides_an_earlier_set"));
        if !is_wanted || !table.bodiless(&*own, std::slice::from_ref(&key)).await?.is_empty() {
            continue;
        }
        let content = table.doubt_if_news(&key, rows::content(&*own, &key, &held).await)?;
        bytes += key.name.len() + content.as_ref().map_or(0, |it| it.head.len() + it.body.len());
        if let Some((to, entry)) = bucket.forward(&key, Entry { stamp: held.stamp, content }) {
            by_shard.entry(to.partition).or_default().push((to.name, entry));
        }
        if bytes >= BYTES_PER_STEP {
            break;
        }
    }
    let mut calls = Vec::new();
    for (partition, entries) in by_shard {
        let Some((heirs, lost)) = takers.get(&partition) else { continue };
        let call = TakeForwarded { partition, base: set.base, lost: lost.clone(), entries };
        calls.extend(heirs.iter().map(|&heir| table.peers.call(heir, &call)));
    }
    let of_new_set = |failure| Refusal::Denied(format!("it needs the shards that a bucket has moved to ({failure})"));
    try_join_all(calls).await.map_err(of_new_set)?;
    Ok(Some(next))
}

async fn take(table: Arc<Table>, _: NodeId, call: TakeForwarded) -> Result<(), Refusal> {
    let TakeForwarded { partition, base, lost, entries } = call;
    table.require_rebuilt(partition)?;
    let (state, own) = table.replica.unguarded_snapshot().await;
    if is_over(state.partition(partition).watermarks.resolved, base) && rule("heir_that_saw_the_move_end_takes_nothing")
    {
        return Ok(());
    }
    let (mut keys, mut found) = (Vec::new(), Vec::new());
    for (key, entry) in entries.into_iter().map(|(name, entry)| (Key { partition, name }, entry)) {
        if !lost.contains(&key.name) || state.hides(&key) {
            continue;
        }
        let has_later_versions = key.kind() == Kind::OBJECT
            && rule("forwarded_head_denies_no_later_version")
            && !rows::scan_heads_in(&*own, partition, names_in_archive(&key), 1).await?.is_empty();
        let version = OldVersion::new(&table, &key, &entry);
        keys.extend(version.iter().flat_map(OldVersion::keys).chain([key.clone()]));
        found.push((key, entry, version, has_later_versions));
    }
    let take_all = move |txn: &mut Txn| {
        for (key, entry, version, has_later_versions) in found {
            let is_free = txn.held(&key).is_none();
            match version {
                _ if is_free && !has_later_versions => {
                    reached("entry_is_forwarded");
                    txn.merge(&key, &entry);
                }
                // As a head it would say that those are deleted. Reconciling makes the key's newest version its head.
                Some(OldVersion { archived, version, .. }) if is_free && txn.held(&archived).is_none() => {
                    let stamp =
                        Token::stamp_to_put_back(&archived, None, txn.state().partition(partition).watermarks.closed);
                    txn.merge(&archived, &Entry { stamp, content: version.content });
                }
                Some(OldVersion { archived, version, .. }) => {
                    txn.put_back(&archived, version, &lost, &Ranges::default())
                }
                None => {}
            }
        }
    };
    table.replica.update_unguarded(SyncPriority::Now, keys, take_all).await
}
