//! **Underlaying** the new shard of a moving bucket, whose loss an operator is accepting, with what the old one has of its keys.
//!
//! The heir may have got a key's later writes, and not the copies that came before them. It then lacks the head that they
//! follow, or they hide a version that it has never held, and so could not keep [aside](crate::replica::displaced).
//! And where it has missed a deletion, the old set's entry would show through once the key is written again.
//!
//! Invariant: afterwards each key that the heir has any entry of is as if those copies had come first, and can be
//! [reconciled](super::reconciling) like any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    sync::Arc,
};

use bytes::Bytes;
use cobble_host::{Class, DiskError, Rows};
use cobble_model::{
    Content, Entry, Key, Kind, NodeId, PartitionId, Watermark,
    damage::ALL_NAMES,
    mutation::{Limit, reached, rule},
    ranges::Ranges,
    shard_move::{Overlay, is_copy},
    versions::{History, Token, archived_key, head_and_number, is_removed_copy, names_in_archive, split_archived},
};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::{
    Table,
    coordinator::ListQuery,
    replica::{
        SyncPriority, Txn,
        displaced::Displaced,
        rows::{self, Head},
    },
};

/// The entries that one step goes through. It reads up to twice as many of the old set, all at once.
const ENTRIES_PER_STEP: Limit = Limit::new(64, 2);

/// Has a replica take one step through a new shard. The reply is where the next begins, unless this was the last.
#[derive(Serialize, Deserialize)]
pub struct Underlay {
    pub partition: PartitionId,
    pub from: Bytes,
    /// As in [`Reconcile`](super::reconciling::Reconcile).
    pub lost: Ranges,
    pub unsound: Ranges,
    /// The bucket's record.
    pub record: Bytes,
    /// The replicas that go on in those old shards which are lost too. The others have a quorum.
    pub heirs: BTreeMap<PartitionId, Vec<NodeId>>,
}

impl Call for Underlay {
    const ID: u8 = 128;
    const CLASS: Class = Class::Bulk;
    type Reply = Option<Bytes>;
}

/// Reads an entry on a replica that need not count.
#[derive(Serialize, Deserialize)]
struct ReadRemains {
    partition: PartitionId,
    name: Bytes,
}

impl Call for ReadRemains {
    const ID: u8 = 129;
    const CLASS: Class = Class::Repair;
    type Reply = Option<Entry>;
}

/// Lists the names of some of the entries that such a replica has from this one on. The reply is empty after the last.
#[derive(Serialize, Deserialize)]
struct ListRemains {
    partition: PartitionId,
    prefix: Bytes,
    from: Bytes,
}

impl Call for ListRemains {
    const ID: u8 = 130;
    const CLASS: Class = Class::Repair;
    type Reply = Vec<Bytes>;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, ListRemains { partition, prefix, from }| async move {
        table.require_rebuilt(partition)?;
        let (_, own) = table.replica.unguarded_snapshot().await;
        let page = rows::scan_heads(&*own, partition, &from, &prefix, ENTRIES_PER_STEP.get()).await?;
        Ok(page.into_iter().map(|(name, _)| name).collect())
    });
    router.on(underlay);
    router.on(|table, _, ReadRemains { partition, name }| async move {
        table.require_rebuilt(partition)?;
        let ((_, own), keys) = (table.replica.unguarded_snapshot().await, [Key { partition, name }]);
        let is_readable = table.bodiless(&*own, &keys).await?.is_empty();
        let Some(held) = rows::heads(&*own, &keys).await?.pop().flatten().filter(|_| is_readable) else {
            return Ok(None);
        };
        Ok(Some(Entry { stamp: held.stamp, content: rows::content(&*own, &keys[0], &held).await? }))
    });
}

async fn underlay(table: Arc<Table>, _: NodeId, call: Underlay) -> Result<Option<Bytes>, Refusal> {
    let Underlay { partition, from, lost, unsound, record, heirs } = call;
    table.require_rebuilt(partition)?;
    let overlay = (table.replica.schema.overlay)(&record).ok_or(Refusal::Denied("the bucket is not moving".into()))?;
    let [_, (set, _)] = overlay.sets();
    let [heads, uploads, archive] =
        [Kind::OBJECT, Kind::MULTIPART, Kind::ARCHIVED].map(|kind| Key::new(partition, kind, &[&set.0]));
    let promises = [&heads, &uploads]
        .map(Key::swap_promise)
        .into_iter()
        .flatten()
        .filter(|_| rule("loss_copies_the_head_under_a_promise"));
    let names = Ranges::from_iter([heads, archive].into_iter().chain(promises).map(|it| rows::all_with(it.name)));
    let Some(names) = names.within(from..ALL_NAMES.end).next() else { return Ok(None) };
    let (_, own) = table.replica.unguarded_snapshot().await;
    let page = rows::scan_heads_in(&*own, partition, names.clone(), ENTRIES_PER_STEP.get()).await;
    let page = table.doubt_if_damaged(partition, page)?;
    let next = page.last().map_or(names.end, |(last, _)| rows::successor(last));

    let wanted = wanted(&table, &*own, page.into_iter().map(|(name, head)| (Key { partition, name }, head))).await?;
    let old = OldSet { table: &table, overlay: &*overlay, heirs: &heirs };
    let heads =
        Vec::from_iter(wanted.iter().filter(|it| it.kind() == Kind::OBJECT && lost.contains(&it.name)).cloned());
    let held =
        rows::heads(&*own, &heads).await?.into_iter().filter(|_| rule("loss_buries_what_a_new_head_has_deleted"));
    try_join_all(heads.iter().zip(held).filter_map(|(key, held)| Some(old.bury_deleted(key, held?)))).await?;
    let copies = try_join_all(wanted.into_iter().map(|key| old.copy_of(key))).await?;
    let copies = Vec::from_iter(copies.into_iter().flatten());
    let keys = copies.iter().flat_map(OldCopy::keys).collect();
    let take_all = move |txn: &mut Txn| copies.into_iter().for_each(|it| it.lay_under(txn, &lost, &unsound));
    table.replica.update_unguarded(SyncPriority::Now, keys, take_all).await?;
    Ok(Some(next))
}

/// The keys at which these entries may need the old set's. Heads come first.
async fn wanted(
    table: &Table,
    own: &dyn Rows,
    entries: impl Iterator<Item = (Key, Head)>,
) -> Result<BTreeSet<Key>, DiskError> {
    let (mut wanted, mut heads) = (BTreeSet::new(), BTreeSet::new());
    for (key, held) in entries {
        let is_wanted = if key.kind() == Kind::ARCHIVED {
            heads.extend(head_and_number(&key).map(|(head, _)| head));
            is_removed_copy(held.version())
        } else if key.kind() == Kind::SWAP_PROMISE {
            // Without an entry, the next read would settle the key or the upload as deleted.
            heads.insert(Key { partition: key.partition, name: key.name.slice(1..) });
            false
        } else {
            let head = table.replica.schema.held_head(Some(&held)).filter(|_| !is_copy(&key, held.stamp));
            head.is_some_and(|head| head.history().is_none_or(|it| *it != History::unversioned()))
        };
        wanted.extend(is_wanted.then_some(key));
    }
    let held = rows::heads(own, &heads).await?;
    wanted.extend(heads.into_iter().zip(held).filter_map(|(key, held)| held.is_none().then_some(key)));
    Ok(wanted)
}

struct OldSet<'a> {
    table: &'a Arc<Table>,
    overlay: &'a dyn Overlay,
    heirs: &'a BTreeMap<PartitionId, Vec<NodeId>>,
}

fn of_old_set(why: impl Display) -> Refusal {
    Refusal::Denied(format!("it needs the shards that a bucket is leaving ({why})"))
}

impl OldSet<'_> {
    async fn copy_of(&self, key: Key) -> Result<Option<OldCopy>, Refusal> {
        let place = self.overlay.beneath(&key);
        let found = match self.heirs.get(&place.partition) {
            Some(heirs) => {
                let call = ReadRemains { partition: place.partition, name: place.name };
                let all = try_join_all(heirs.iter().map(|&heir| self.table.peers.call(heir, &call))).await;
                all.map_err(of_old_set)?.into_iter().flatten().max_by_key(|it| it.stamp)
            }
            None => Box::pin(self.table.read_final(&place)).await.map_err(of_old_set)?.entry,
        };
        let copy = found.and_then(|old| self.overlay.copy(&key, old));
        Ok(copy.map(|entry| OldCopy { version: OldVersion::new(self.table, &key, &entry), key, entry }))
    }

    /// Some names in the archive of the `old` head, newest first, and where the rest begin.
    async fn list(&self, old: &Key, from: Bytes) -> Result<(Vec<Bytes>, Option<Bytes>), Refusal> {
        let (partition, prefix) = (old.partition, names_in_archive(old).start);
        let Some(heirs) = self.heirs.get(&partition) else {
            let (limit, is_final) = (ENTRIES_PER_STEP.get(), self.overlay.is_final());
            let query =
                ListQuery { partitions: vec![partition], prefix, from, limit, is_final, ..ListQuery::default() };
            let listing = Box::pin(self.table.list(query)).await.map_err(of_old_set)?;
            return Ok((listing.items.iter().map(|it| it.name().clone()).collect(), listing.next));
        };
        let call = ListRemains { partition, prefix, from };
        let pages = try_join_all(heirs.iter().map(|&heir| self.table.peers.call(heir, &call))).await;
        let pages = pages.map_err(of_old_set)?;
        let next = pages.iter().filter_map(|page| page.last()).min().map(|last| rows::successor(last));
        Ok((pages.concat(), next))
    }

    /// Makes the tombstones that this replica has missed for the old set's versions above the head that is `held`.
    /// A head goes back only by deletions.
    async fn bury_deleted(&self, key: &Key, held: Head) -> Result<(), Refusal> {
        let Some(head) = self.table.replica.schema.held_head(Some(&held)) else { return Ok(()) };
        let is_deleted = |name: &Bytes| {
            split_archived(name).map(|(_, it)| it).filter(|&it| head.history().is_none_or(|head| it > head.current))
        };
        let (old, deleted_by) = (self.overlay.beneath(key), Watermark::at(held.stamp.time));
        let mut next = Some(names_in_archive(&old).start);
        while let Some(from) = next {
            let (names, rest) = self.list(&old, from).await?;
            let keys = Vec::from_iter(names.iter().filter_map(is_deleted).map(|it| archived_key(key, it)));
            next = rest.filter(|_| keys.len() == names.len());
            if keys.is_empty() {
                continue;
            }
            let named = keys.clone();
            let bury = move |txn: &mut Txn| {
                for key in keys {
                    if txn.held(&key).is_none() {
                        let passed = deleted_by.max(txn.state().partition(key.partition).watermarks.closed);
                        txn.merge(&key, &Entry { stamp: Token::stamp_to_put_back(&key, None, passed), content: None });
                    }
                }
            };
            self.table.replica.update_unguarded(SyncPriority::Now, named, bury).await?;
        }
        Ok(())
    }
}

/// The version in the copy of a head or of an old version, with both entries in which it may belong.
pub(super) struct OldVersion {
    pub head: Key,
    pub archived: Key,
    pub version: Displaced,
}

impl OldVersion {
    pub(super) fn new(table: &Table, key: &Key, copy: &Entry) -> Option<Self> {
        let content = copy.content.as_ref().filter(|_| [Kind::OBJECT, Kind::ARCHIVED].contains(&key.kind()))?;
        let (history, head) = (table.replica.schema.split_head)(&content.head, copy.stamp)?;
        let content = Some(Content { head, body: content.body.clone() });
        Some(if key.kind() == Kind::ARCHIVED {
            let version = Displaced { content, is_null: false };
            Self { head: head_and_number(key)?.0, archived: key.clone(), version }
        } else {
            let version = Displaced { content, is_null: history.null == Some(history.current) };
            Self { archived: archived_key(key, history.current), head: key.clone(), version }
        })
    }

    pub(super) fn keys(&self) -> [Key; 2] {
        [self.head.clone(), self.archived.clone()]
    }
}

struct OldCopy {
    key: Key,
    entry: Entry,
    version: Option<OldVersion>,
}

impl OldCopy {
    fn keys(&self) -> impl Iterator<Item = Key> {
        self.version.iter().flat_map(OldVersion::keys).chain([self.key.clone()])
    }

    fn lay_under(self, txn: &mut Txn, lost: &Ranges, unsound: &Ranges) {
        let Self { key, entry, version } = self;
        if key.kind() == Kind::ARCHIVED || txn.held(&key).is_some() {
            version.into_iter().for_each(|it| txn.put_back(&it.archived, it.version, lost, unsound));
        } else if lost.contains(&key.name) && (!txn.state().hides(&key) || unsound.contains(&key.name)) {
            reached("head_is_underlaid");
            txn.merge(&key, &entry);
        }
    }
}
