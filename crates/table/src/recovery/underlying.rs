//! **Underlaying** the new shard of a moving bucket, whose loss an operator is accepting, with what the old one has of its keys.
//!
//! The heir may have got a key's later writes, and not the copies that came before them. It then lacks the head that they
//! follow, or they hide a version that it has never held, and so could not keep [aside](crate::replica::displaced).
//!
//! Invariant: afterwards each key that the heir has any entry of is as if those copies had come first, and can be
//! [reconciled](super::reconciling) like any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cobble_host::{Class, DiskError, Rows};
use cobble_model::{
    Content, Entry, Key, Kind, NodeId, PartitionId,
    damage::ALL_NAMES,
    mutation::{Limit, reached},
    ranges::Ranges,
    shard_move::is_copy,
    versions::{Number, archived_key, head_and_number, is_removed_copy},
};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::{
    Table,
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

pub(super) fn routes(router: &mut Router<Table>) {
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
    let names = [Kind::OBJECT, Kind::ARCHIVED].map(|kind| rows::all_with(Key::new(partition, kind, &[&set.0]).name));
    let Some(names) = Ranges::from_iter(names).within(from..ALL_NAMES.end).next() else { return Ok(None) };
    let (_, own) = table.replica.unguarded_snapshot().await;
    let page = rows::scan_heads_in(&*own, partition, names.clone(), ENTRIES_PER_STEP.get()).await;
    let page = table.doubt_if_damaged(partition, page)?;
    let next = page.last().map_or(names.end, |(last, _)| rows::successor(last));

    let wanted = wanted(&table, &*own, page.into_iter().map(|(name, head)| (Key { partition, name }, head))).await?;
    let olds = try_join_all(wanted.iter().map(|key| read_old(&table, overlay.beneath(key), &heirs))).await?;
    let mut copies = Vec::new();
    for (key, old) in wanted.into_iter().zip(olds) {
        copies.extend(old.and_then(|old| OldCopy::new(&table, overlay.copy(&key, old)?, key)));
    }
    let keys = copies.iter().flat_map(|it| [it.head.clone(), it.archived.clone()]).collect();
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
        } else {
            let head = table.replica.schema.held_head(Some(&held)).filter(|_| !is_copy(&key, held.stamp));
            head.is_some_and(|head| head.history().is_some_and(|it| it.current != Number::default()))
        };
        wanted.extend(is_wanted.then_some(key));
    }
    let held = rows::heads(own, &heads).await?;
    wanted.extend(heads.into_iter().zip(held).filter_map(|(key, held)| held.is_none().then_some(key)));
    Ok(wanted)
}

async fn read_old(
    table: &Arc<Table>,
    key: Key,
    heirs: &BTreeMap<PartitionId, Vec<NodeId>>,
) -> Result<Option<Entry>, Refusal> {
    let found = match heirs.get(&key.partition) {
        Some(heirs) => {
            let call = ReadRemains { partition: key.partition, name: key.name };
            let all = try_join_all(heirs.iter().map(|&heir| table.peers.call(heir, &call))).await;
            all.map(|all| all.into_iter().flatten().max_by_key(|it| it.stamp)).map_err(|why| why.to_string())
        }
        None => Box::pin(table.read_final(&key)).await.map(|found| found.entry).map_err(|why| why.to_string()),
    };
    found.map_err(|why| Refusal::Denied(format!("it needs the shards that a bucket is leaving ({why})")))
}

/// The copy of an old entry, with both entries in which its version may belong.
struct OldCopy {
    head: Key,
    archived: Key,
    /// If it is a head's.
    as_head: Option<Entry>,
    as_version: Displaced,
}

impl OldCopy {
    fn new(table: &Table, copy: Entry, key: Key) -> Option<Self> {
        let (history, head) = (table.replica.schema.split_head)(copy.head()?, copy.stamp)?;
        let content = Some(Content { head, body: copy.content.as_ref()?.body.clone() });
        Some(if key.kind() == Kind::ARCHIVED {
            let as_version = Displaced { content, is_null: false };
            Self { head: head_and_number(&key)?.0, archived: key, as_head: None, as_version }
        } else {
            let as_version = Displaced { content, is_null: history.null == Some(history.current) };
            Self { archived: archived_key(&key, history.current), head: key, as_head: Some(copy), as_version }
        })
    }

    fn lay_under(self, txn: &mut Txn, lost: &Ranges, unsound: &Ranges) {
        let Self { head, archived, as_head, as_version } = self;
        let Some(copy) = as_head.filter(|_| txn.held(&head).is_none()) else {
            return txn.put_back(&archived, as_version, lost, unsound);
        };
        if lost.contains(&head.name) && (!txn.state().hides(&head) || unsound.contains(&head.name)) {
            reached("head_is_underlaid");
            txn.merge(&head, &copy);
        }
    }
}
