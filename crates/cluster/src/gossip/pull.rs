//! Catching up with a peer whose digest differs: the sums of branches, then of leaves, then the missing records.
//!
//! Every page that arrives is kept, so a pull that breaks off goes on where it was, with any peer.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{NodeId, mutation::rule};
use cobble_peers::rpc::{Call, Failure, Refusal, Router};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::{
    GossipRecords, PushRecords, RecordKind,
    map::{FANOUT, GossipPage, Map, Missing, place},
    registers::gossiped,
    screening::AskExpulsions,
};
use crate::Cluster;

/// How long one call may hold up pulls from other peers: the time of a page over a line of 400 kbit/s.
const CALL_LIMIT: Duration = Duration::from_secs(6);
/// How many registers are read at once, to check records that may have been deleted.
const CHECKS_AT_ONCE: usize = 16;
/// In a flood of changes every digest differs, by records that are on their way. Comparing so many branches takes up to 70 kB
/// at 40,000 members, so a heartbeat sets that off only once in this time.
const WIDE_PULL: (usize, Duration) = (8, Duration::from_secs(10));

#[derive(Serialize, Deserialize)]
struct BranchSums;

#[derive(Serialize, Deserialize)]
struct TreeSums {
    sums: Vec<u64>,
    dropped_through: u64,
}

impl Call for BranchSums {
    const ID: u8 = 9;
    type Reply = TreeSums;
}

#[derive(Serialize, Deserialize)]
struct LeafSums(BTreeSet<u16>);

impl Call for LeafSums {
    const ID: u8 = 10;
    type Reply = Vec<u64>;
}

impl Call for Missing {
    const ID: u8 = 11;
    type Reply = GossipPage;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, BranchSums| async move {
        let map = cluster.gossip.map.read();
        Ok(TreeSums { sums: map.branch_sums(), dropped_through: map.dropped_through })
    });
    router.on(|cluster, _, LeafSums(branches)| async move {
        Ok(cluster.gossip.map.read().leaf_sums(&branches).map(|(_, sum)| sum).collect())
    });
    router.on(|cluster, _, missing: Missing| async move { Ok(cluster.gossip.map.read().page(missing)) });
}

fn differing(ours: impl Iterator<Item = (u16, u64)>, theirs: Vec<u64>) -> BTreeSet<u16> {
    ours.zip(theirs).filter(|((_, ours), theirs)| ours != theirs).map(|((index, _), _)| index).collect()
}

pub(crate) async fn ask<C: Call>(cluster: &Arc<Cluster>, peer: NodeId, call: &C) -> Result<C::Reply, Failure> {
    timeout(CALL_LIMIT, cluster.peers.call(peer, call)).await.unwrap_or(Err(Failure::Unreachable))
}

/// Starts a pull if the peer's digest differs from this node's.
pub(crate) fn compare(cluster: &Arc<Cluster>, peer: NodeId, digest: u64) {
    let Some(site) = cluster.peers.site_of(peer) else { return };
    if digest == cluster.gossip.digest() {
        cluster.gossip.behind.lock().remove(&site);
        return drop_old_tombstones(cluster, 0);
    }
    cluster.gossip.behind.lock().entry(site).or_insert_with(Instant::now);
    start_pull(cluster, peer);
}

/// Pulls in the background. If that fails, a later heartbeat starts another pull.
pub(crate) fn start_pull(cluster: &Arc<Cluster>, peer: NodeId) {
    let node = cluster.clone();
    cluster.spawn(async move { drop(pull(&node, peer).await) });
}

/// Takes whatever `peer` has newer, unless a pull is already under way.
async fn pull(cluster: &Arc<Cluster>, peer: NodeId) -> Result<(), Failure> {
    cluster.screened().await;
    let sums = ask(cluster, peer, &BranchSums).await?;
    // Only a peer that has answered gets the lock, or a silent one would keep an empty disk from finding the others.
    let Ok(_alone) = cluster.gossip.pulling.try_lock() else { return Ok(()) };
    let (branches, pause) = WIDE_PULL;
    let is_wide =
        differing((0..FANOUT).zip(cluster.gossip.map.read().branch_sums()), sums.sums.clone()).len() > branches;
    let pulled_widely = &cluster.gossip.pulled_widely;
    if is_wide && pulled_widely.lock().is_some_and(|at| at.elapsed() < pause) && rule("wide_pulls_are_spaced_out") {
        return Ok(());
    }
    take_newer(cluster, peer, sums).await?;
    if is_wide {
        *pulled_widely.lock() = Some(Instant::now());
    }
    Ok(())
}

/// Once it has succeeded, this node holds all that `peer` did when it began, and nothing that `peer` knew to be deleted.
pub(crate) async fn pull_wholly(cluster: &Arc<Cluster>, peer: NodeId) -> Result<(), Failure> {
    cluster.screened().await;
    let sums = ask(cluster, peer, &BranchSums).await?;
    let (branch_sums, dropped_through) = (sums.sums.clone(), sums.dropped_through);
    let alone = cluster.gossip.pulling.lock().await;
    take_newer(cluster, peer, sums).await?;
    drop(alone);

    // The peer may have dropped the tombstone of a record that this node still has.
    let map = &cluster.gossip.map;
    let branches = differing((0..FANOUT).zip(map.read().branch_sums()), branch_sums);
    if branches.is_empty() || dropped_through == 0 || !rule("catching_up_finds_what_was_deleted") {
        return Ok(());
    }
    let sums = ask(cluster, peer, &LeafSums(branches.clone())).await?;
    let leaves = differing(map.read().leaf_sums(&branches), sums);
    let mut lacking = map.read().older_registers(&leaves, dropped_through);
    let mut next = Some(Default::default());
    while let Some(from) = next.filter(|_| !lacking.is_empty()) {
        let page = ask(cluster, peer, &Map::everything(&leaves, Clone::clone(&from))).await?;
        page.records.iter().for_each(|(name, _)| _ = lacking.remove(name));
        next = page.next.filter(|next| *next > from);
    }
    check(cluster, peer, lacking.into_iter().collect()).await
}

/// Whether `peer` holds any of this node's records whose names begin with `prefix`, with the same value. It takes none.
pub(crate) async fn shares_a_record(cluster: &Arc<Cluster>, peer: NodeId, prefix: &[u8]) -> Result<bool, Failure> {
    let own = cluster.gossip.records(prefix);
    let leaves = own.iter().map(|(name, _)| place(name).0).collect();
    let mut next = Some(Default::default());
    while let Some(from) = next {
        let page = ask(cluster, peer, &Map::everything(&leaves, Clone::clone(&from))).await?;
        if page.records.iter().any(|record| own.contains(record)) {
            return Ok(true);
        }
        next = page.next.filter(|next| *next > from);
    }
    Ok(false)
}

async fn take_newer(cluster: &Arc<Cluster>, peer: NodeId, sums: TreeSums) -> Result<(), Failure> {
    let (gossip, TreeSums { sums, dropped_through }) = (&cluster.gossip, sums);
    let branches = differing((0..FANOUT).zip(gossip.map.read().branch_sums()), sums);
    let mut leaves: BTreeSet<u16> = gossip.map.read().leaf_sums(&branches).map(|(leaf, _)| leaf).collect();
    // A node with fewer records than leaves, such as a new one, saves a trip by naming the records.
    if gossip.map.read().has_more_records_than_leaves() {
        let sums = ask(cluster, peer, &LeafSums(branches.clone())).await?;
        leaves = differing(gossip.map.read().leaf_sums(&branches), sums);
    }

    let (mut next, mut checked) = ((!leaves.is_empty()).then(Default::default), Ok(()));
    while let Some(from) = next {
        let missing = Map::missing(&gossip.map.read(), &leaves, Clone::clone(&from));
        let page = ask(cluster, peer, &missing).await?;
        // An expelled node must not be handed the keys that were made since, because they came in an earlier page.
        if from == Default::default() && page.next.is_some() {
            cluster.take_records(&ask(cluster, peer, &AskExpulsions).await?);
        }
        // It may have been expelled while this pull waited.
        if cluster.is_expelled(peer) {
            return Err(Failure::Unreachable);
        }
        let (news, doubtful) = cluster.remember(&page.records);
        if !news.is_empty() {
            gossip.behind.lock().values_mut().for_each(|since| *since = Instant::now());
        }
        cluster.save_soon(news);
        // A register that is out of reach must not hold up the pages that follow.
        if checked.is_ok() {
            checked = check(cluster, peer, doubtful).await;
        }
        next = page.next.filter(|next| *next > from);
    }
    checked?;
    cluster.peers.site_of(peer).inspect(|site| _ = gossip.behind.lock().remove(site));
    drop_old_tombstones(cluster, dropped_through);
    Ok(())
}

/// Reads the registers of records that may have been deleted, and tells `peer` of those that were.
pub(super) async fn check(cluster: &Arc<Cluster>, peer: NodeId, doubtful: Vec<Bytes>) -> Result<(), Failure> {
    let read = |name: Bytes| async move {
        let record = Box::pin(cluster.read_or_restore_register(&name)).await.map_err(|_| Refusal::Busy)?;
        // The register has lost its tombstone with two of its replicas.
        let mut map = cluster.gossip.map.write();
        let is_old = map.get(&name).is_some_and(|held| held.version <= map.dropped_through);
        if record.is_none() && is_old && rule("old_record_without_a_register_goes") {
            map.remove(&name);
            cluster.save_soon(vec![name.clone()]);
        }
        Ok::<_, Failure>(Vec::from_iter(record.map(|record| (name.clone(), gossiped(&name, &record)))))
    };
    let mut records: GossipRecords = stream::iter(doubtful).map(read).buffered(CHECKS_AT_ONCE).try_concat().await?;
    cluster.save_soon(cluster.remember_certain(&records));
    records.retain(|(_, record)| record.kind == RecordKind::Tombstone);
    if !records.is_empty() {
        ask(cluster, peer, &PushRecords { records, relay: true }).await?;
    }
    Ok(())
}

/// Drops expired tombstones. Call it only once this node holds all that some peer does: any sooner, each old record
/// that it still lacked would need a read of its register. It also adopts the peer's [`Map::dropped_through`], so that
/// this outlasts the nodes that saw the deletions.
fn drop_old_tombstones(cluster: &Arc<Cluster>, peer_dropped_through: u64) {
    // All nodes drop the same ones at the same moments, so that their digests stay equal.
    let period = (cluster.tombstone_lifetime().as_micros() as u64 / 2).max(1);
    let before = (cluster.times().earliest().micros() / period).saturating_sub(1) * period;
    // Others take its lack of an older record for a deletion.
    let before = if cluster.is_caught_up() { before } else { 0 };
    let mut map = cluster.gossip.map.write();
    if cluster.horizon().admits(peer_dropped_through) {
        map.dropped_through = map.dropped_through.max(peer_dropped_through);
    }
    let (tombstones, dropped) = (map.tombstones_before(before), map.drop_tombstones(before));
    drop(map);
    if !dropped.is_empty() {
        let node = cluster.clone();
        cluster.spawn(async move {
            // This replica may have missed the deletion, and the other two may be lost.
            if rule("dropped_tombstone_stays_in_its_register") {
                drop(node.keep_chosen(tombstones).await);
            }
            drop(node.save(dropped).await);
        });
    }
}
