//! Filling the registers of partitions that have lost two replicas, from every node's gossip.
//!
//! Invariant: when such a partition answers again, none of its registers is older than the record of any node that
//! answered. That includes deletions whose tombstones have left the gossip map. A node drops those only while it has
//! every older record, so its lack of one shows that it was deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{Ballot, NodeId, PartitionId, mutation::rule};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::{StreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{
    GossipRecord, GossipRecords, RecordKind,
    map::PAGE_BYTES,
    registers::{BARE_TOMBSTONE, is_whole_copy},
};
use crate::{Cluster, Error, Result};

/// How long one page is tried for.
const PAGE_LIMIT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const NODES_AT_ONCE: usize = 4;

/// Asks for a page of the copies of these partitions' registers.
#[derive(Serialize, Deserialize)]
struct AskCopies {
    partitions: BTreeSet<PartitionId>,
    from: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Copies {
    records: GossipRecords,
    next: Option<Bytes>,
    dropped_through: u64,
    is_caught_up: bool,
}

impl Call for AskCopies {
    const ID: u8 = 171;
    type Reply = Copies;
}

#[derive(Serialize, Deserialize)]
struct KeepChosen(GossipRecords);

impl Call for KeepChosen {
    const ID: u8 = 172;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskCopies { partitions, from }| async move {
        let (is_caught_up, map) = (cluster.is_caught_up(), cluster.gossip.map.read());
        let is_wanted = |name: &Bytes, record| {
            is_whole_copy(name, record) && partitions.contains(&PartitionId::of(name, cluster.partitions()))
        };
        let (records, next) = page(map.starting_at(&from).filter(|(name, record)| is_wanted(name, record)));
        Ok(Copies { records, next, dropped_through: map.dropped_through, is_caught_up })
    });
    router.on(|cluster, _, KeepChosen(records)| async move { cluster.keep_chosen(records).await });
}

/// Also returns the name with which the next page begins.
fn page<'a>(all: impl Iterator<Item = (&'a Bytes, &'a GossipRecord)>) -> (GossipRecords, Option<Bytes>) {
    let (mut records, mut bytes) = (GossipRecords::new(), 0);
    for (name, record) in all {
        if bytes >= PAGE_BYTES {
            return (records, Some(name.clone()));
        }
        bytes += size_of::<u128>() + name.len() + record.value.len();
        records.push((name.clone(), record.clone()));
    }
    (records, None)
}

/// What the nodes know together.
#[derive(Default)]
struct Recollection {
    newest: BTreeMap<Bytes, GossipRecord>,
    /// The names that some node has which is caught up.
    current: BTreeSet<Bytes>,
    /// For each node, the names that it has, and the version up to which it would have any other.
    held: Vec<(BTreeSet<Bytes>, u64)>,
}

impl Recollection {
    fn add(&mut self, Copies { records, dropped_through, is_caught_up, .. }: Copies) {
        let names: BTreeSet<Bytes> = records.iter().map(|(name, _)| name.clone()).collect();
        self.current.extend(names.iter().filter(|_| is_caught_up).cloned());
        self.held.push((names, dropped_through));
        for (name, record) in records {
            if self.newest.get(&name).is_none_or(|held| *held < record) {
                self.newest.insert(name, record);
            }
        }
    }

    fn into_records(mut self) -> BTreeMap<Bytes, GossipRecord> {
        for (name, record) in self.newest.iter_mut().filter(|(name, _)| !self.current.contains(*name)) {
            let lacking = self.held.iter().filter(|(names, _)| !names.contains(name));
            let dropped_through = lacking.map(|&(_, version)| version).max().unwrap_or(0);
            if record.kind == RecordKind::Register && record.version < dropped_through && rule("lack_shows_a_deletion")
            {
                tracing::warn!("only nodes that are behind have {name:?}, so it was deleted, and stays so");
                let value = Bytes::from_static(BARE_TOMBSTONE);
                *record = GossipRecord { version: dropped_through, kind: RecordKind::Tombstone, value };
            }
        }
        self.newest
    }
}

impl Cluster {
    pub(super) async fn keep_chosen(&self, mut records: GossipRecords) -> Result<(), Refusal> {
        records.retain(|(name, record)| is_whole_copy(name, record));
        let chosen = records.into_iter().map(|(name, record)| (name, Ballot::last_of(record.version), record.value));
        self.table.keep_chosen(chosen.collect()).await
    }

    /// Call it before the `lost` partitions answer again. It fails unless the `replicas` have all taken the records,
    /// and the `witnesses` have all given theirs. Any other node is asked unless it is away. Returns the names and values.
    pub(crate) async fn restore_registers(
        self: &Arc<Self>,
        lost: BTreeSet<PartitionId>,
        replicas: &BTreeSet<NodeId>,
        witnesses: &BTreeSet<NodeId>,
    ) -> Result<Vec<(Bytes, Bytes)>> {
        if lost.is_empty() || !rule("accepted_loss_keeps_gossiped_records") {
            return Ok(Vec::new());
        }
        let (layout, mut known) = (self.layout().ok_or(Error::NoLayout)?, Recollection::default());
        let nodes = BTreeSet::from_iter(self.nodes().into_iter().map(|node| node.id).chain(witnesses.iter().copied()));
        let ask = |node| self.copies_on(node, &lost, witnesses.contains(&node));
        let mut answers = stream::iter(nodes).map(ask).buffer_unordered(NODES_AT_ONCE);
        let mut dropped_through = 0;
        while let Some(copies) = answers.next().await {
            if let Some((copies, dropped_at_last)) = copies? {
                dropped_through = dropped_through.max(dropped_at_last);
                known.add(copies);
            }
        }
        let mut records = known.into_records();
        records.extend(self.marks_of_loss(lost.clone(), dropped_through));
        let (records, layout) = (&records, &layout);
        let fill = |&node: &NodeId| async move {
            let is_its_own = |name: &Bytes| {
                let placement = layout.placement(PartitionId::of(name, self.partitions()));
                placement.is_some_and(|placement| placement.voters().any(|voter| voter == node))
            };
            let mut next = Some(Bytes::new());
            while let Some(from) = next {
                let some;
                (some, next) = page(records.range(from..).filter(|(name, _)| is_its_own(name)));
                self.insist(node, &KeepChosen(some), || false).await?;
            }
            Result::<_>::Ok(())
        };
        try_join_all(replicas.iter().map(fill)).await?;
        Ok(records.iter().map(|(name, record)| (name.clone(), record.value.clone())).collect())
    }

    /// `None` if the node is away, and not needed. Also returns how far it had dropped tombstones by its last page.
    async fn copies_on(
        self: &Arc<Self>,
        node: NodeId,
        lost: &BTreeSet<PartitionId>,
        is_needed: bool,
    ) -> Result<Option<(Copies, u64)>> {
        let is_away = || !is_needed && node != self.id() && self.peers.is_away(node);
        let mut all =
            Copies { records: Vec::new(), next: Some(Bytes::new()), dropped_through: u64::MAX, is_caught_up: true };
        let mut dropped_at_last = 0;
        while let Some(from) = all.next.take() {
            let call = AskCopies { partitions: lost.clone(), from: from.clone() };
            let Some(page) = self.insist(node, &call, is_away).await? else { return Ok(None) };
            all.records.extend(page.records);
            all.next = page.next.filter(|next| *next > from);
            all.dropped_through = all.dropped_through.min(page.dropped_through);
            dropped_at_last = page.dropped_through;
            all.is_caught_up &= page.is_caught_up;
        }
        Ok(Some((all, dropped_at_last)))
    }

    /// `None` if the node does not have the call, or `is_excused`.
    async fn insist<C: Call>(
        self: &Arc<Self>,
        node: NodeId,
        call: &C,
        is_excused: impl Fn() -> bool,
    ) -> Result<Option<C::Reply>> {
        let insist = async {
            while !is_excused() {
                match self.peers.call(node, call).await {
                    Ok(reply) => return Some(reply),
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
            None
        };
        let why = || format!("node {node} could not help to restore buckets and keys; run this again once it answers");
        timeout(PAGE_LIMIT, insist).await.map_err(|_| Error::Refused(why()))
    }
}
