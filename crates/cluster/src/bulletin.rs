//! The bulletin: a small map that every node keeps whole, so that members, buckets and access keys cost no trip.
//!
//! The higher version of a name wins. A change is pushed at once to one node of each zone, which passes it on over its
//! LAN. Whoever missed it sees a different digest in a later probe, and pulls the leaves of a two-level hash tree that
//! differ. The bulletin is a cache and decides nothing: what must be agreed is agreed in a register first.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{DiskError, Rows};
use cobble_model::{NodeId, id::short_hash, probe::rule};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{
    Cluster, Error, Result,
    replica::{
        Txn,
        rows::{self, Table},
    },
    rpc::{Call, Failure, Refusal, Router, encode},
};

/// Branches of the tree, and leaves of each branch. 4,096 leaves hold about 20 records each with 40,000 members.
const FANOUT: u16 = 64;
/// A reply of records ends with the leaf that reaches this size.
const PAGE_BYTES: usize = 256 << 10;
/// How long a relay waits for the rest of its zone, and a publisher beyond a zone's round trip.
const LAN_WAIT: Duration = Duration::from_millis(250);
/// How long a publisher tries to reach at least one other zone.
const SPREAD_WAIT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Record {
    version: u64,
    value: Bytes,
}

type Records = Vec<(Bytes, Record)>;

#[derive(Default)]
struct Leaf {
    sum: u64,
    names: BTreeSet<Bytes>,
}

#[derive(Default)]
struct Tree {
    records: BTreeMap<Bytes, Record>,
    leaves: BTreeMap<u16, Leaf>,
    digest: u64,
}

impl Tree {
    fn merge(&mut self, name: &Bytes, record: &Record) -> bool {
        if self.records.get(name).is_some_and(|held| held >= record) {
            return false;
        }
        let fingerprint = |record: &Record| short_hash(&[name, &record.version.to_le_bytes(), &record.value]);
        let replaced = self.records.insert(name.clone(), record.clone());
        let change = fingerprint(record).wrapping_sub(replaced.as_ref().map_or(0, fingerprint));
        let leaf = self.leaves.entry(short_hash(&[name]) as u16 % (FANOUT * FANOUT)).or_default();
        leaf.names.insert(name.clone());
        leaf.sum = leaf.sum.wrapping_add(change);
        self.digest = self.digest.wrapping_add(change);
        true
    }

    fn branch_sums(&self) -> Vec<u64> {
        let mut sums = vec![0u64; FANOUT.into()];
        for (index, leaf) in &self.leaves {
            let sum = &mut sums[usize::from(index / FANOUT)];
            *sum = sum.wrapping_add(leaf.sum);
        }
        sums
    }
}

pub struct Bulletin {
    tree: RwLock<Tree>,
    pulling: tokio::sync::Mutex<()>,
    /// Records that the disk has refused. No peer would send them again, since the digests agree.
    unsaved: Mutex<BTreeSet<Bytes>>,
}

impl Bulletin {
    pub(crate) async fn load(store: &dyn Rows) -> Result<Self, DiskError> {
        let mut tree = Tree::default();
        for (key, value) in rows::whole_table(store, Table::Bulletin).await? {
            tree.merge(&key.slice(1..), &rows::decode(&value)?);
        }
        Ok(Self { tree: RwLock::new(tree), pulling: tokio::sync::Mutex::new(()), unsaved: Mutex::default() })
    }

    pub fn get(&self, name: &[u8]) -> Option<Bytes> {
        self.tree.read().records.get(name).map(|record| record.value.clone())
    }

    /// 0 if there is no such name.
    pub fn version(&self, name: &[u8]) -> u64 {
        self.tree.read().records.get(name).map_or(0, |record| record.version)
    }

    pub fn with_prefix(&self, prefix: &[u8]) -> Vec<(Bytes, Bytes)> {
        let tree = self.tree.read();
        let records = tree.records.range(Bytes::copy_from_slice(prefix)..);
        let records = records.take_while(|(name, _)| name.starts_with(prefix));
        records.map(|(name, record)| (name.clone(), record.value.clone())).collect()
    }

    /// Changes whenever any record does, and is equal on nodes that hold the same.
    pub fn digest(&self) -> u64 {
        self.tree.read().digest
    }
}

#[derive(Serialize, Deserialize)]
struct Post {
    records: Records,
    /// Whether the receiver passes it on to the rest of its zone.
    relay: bool,
}

impl Call for Post {
    const ID: u8 = 8;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct BranchSums;

impl Call for BranchSums {
    const ID: u8 = 9;
    type Reply = Vec<u64>;
}

/// Asks for the leaves of these branches whose sums are not the ones given.
#[derive(Serialize, Deserialize)]
struct OtherLeaves {
    branches: BTreeSet<u16>,
    sums: BTreeMap<u16, u64>,
    from_leaf: u16,
}

impl Call for OtherLeaves {
    const ID: u8 = 10;
    /// The records, and the leaf to go on from.
    type Reply = (Records, Option<u16>);
}

pub(crate) fn routes(router: &mut Router) {
    router.on(|cluster, _, Post { records, relay }| async move {
        let passed_on = async {
            if relay {
                let post = Post { records: records.clone(), relay: false };
                let mates = cluster.zone_mates().into_iter().filter(|&mate| cluster.is_up(mate));
                let _ = timeout(LAN_WAIT, join_all(mates.map(|mate| cluster.call(mate, &post)))).await;
            }
        };
        futures::join!(cluster.keep(&records), passed_on).0
    });
    router.on(|cluster, _, BranchSums| async move { Ok(cluster.bulletin.tree.read().branch_sums()) });
    router.on(|cluster, _, asked: OtherLeaves| async move {
        let tree = cluster.bulletin.tree.read();
        let (mut records, mut bytes) = (Records::new(), 0);
        for (&index, leaf) in tree.leaves.range(asked.from_leaf..) {
            if bytes >= PAGE_BYTES {
                return Ok((records, Some(index)));
            }
            if asked.branches.contains(&(index / FANOUT)) && asked.sums.get(&index) != Some(&leaf.sum) {
                for (name, record) in leaf.names.iter().filter_map(|name| tree.records.get_key_value(name)) {
                    bytes += name.len() + record.value.len();
                    records.push((name.clone(), record.clone()));
                }
            }
        }
        Ok((records, None))
    });
}

impl Cluster {
    pub fn bulletin(&self) -> &Bulletin {
        &self.bulletin
    }

    /// Resolves once every zone that answers in good time has the record. It fails if there are other zones and none
    /// has saved it, though it still spreads when links return.
    pub async fn publish(self: &Arc<Self>, name: &[u8], version: u64, value: Bytes) -> Result<()> {
        let post = Post { records: vec![(Bytes::copy_from_slice(name), Record { version, value })], relay: true };
        self.remember(&post.records);
        let (start, links) = (Instant::now(), self.links());
        let slowest = links.iter().filter(|link| link.up).filter_map(|link| link.round_trip).max();
        let late = start + slowest.unwrap_or_default() + 2 * LAN_WAIT;

        let post = Arc::new(post);
        let mut posts = FuturesUnordered::new();
        for link in &links {
            let (cluster, post, link) = (self.clone(), post.clone(), link.clone());
            posts.push(async move {
                for relay in cluster.relays(&link.zone) {
                    if let Ok(Ok(())) = timeout(SPREAD_WAIT / 2, cluster.call(relay, &*post)).await {
                        return (link, true);
                    }
                }
                (link, false)
            });
        }
        let mut spread = links.len() <= 1;
        let mut awaited = links.iter().filter(|link| link.up).count();
        while !spread || awaited > 0 {
            let until = if spread { late } else { start + SPREAD_WAIT };
            let Ok(Some((link, saved))) = timeout_at(until, posts.next()).await else { break };
            spread |= saved && link.zone != *self.zone();
            awaited -= usize::from(link.up);
        }
        self.spawn(posts.for_each(|_| async {}));
        let others = links.into_iter().map(|link| link.zone).filter(|zone| zone != self.zone());
        if spread { Ok(()) } else { Err(Error::NoQuorum { unreachable: others.collect() }) }
    }

    /// Takes whatever `peer` has newer, unless a pull is already under way.
    pub(crate) async fn pull_bulletin(self: &Arc<Self>, peer: NodeId) -> Result<(), Failure> {
        let theirs = self.call(peer, &BranchSums).await?;
        // Only a peer that answers gets the turn, or a silent one would keep an empty disk from finding the others.
        let Ok(_alone) = self.bulletin.pulling.try_lock() else { return Ok(()) };
        let mut ask = {
            let tree = self.bulletin.tree.read();
            let sums = (0..FANOUT).zip(tree.branch_sums().into_iter().zip(theirs));
            let branches: BTreeSet<u16> = sums.filter(|(_, (ours, theirs))| ours != theirs).map(|sum| sum.0).collect();
            let leaves = tree.leaves.iter().filter(|(index, _)| branches.contains(&(*index / FANOUT)));
            OtherLeaves { sums: leaves.map(|(&index, leaf)| (index, leaf.sum)).collect(), branches, from_leaf: 0 }
        };
        while !ask.branches.is_empty() {
            let (records, next) = self.call(peer, &ask).await?;
            let (cluster, news) = (self.clone(), self.remember(&records));
            self.spawn(async move { drop(cluster.save(news).await) });
            let Some(next) = next.filter(|&next| next > ask.from_leaf) else { break };
            ask.from_leaf = next;
        }
        Ok(())
    }

    async fn keep(self: &Arc<Self>, records: &Records) -> Result<(), Refusal> {
        self.remember(records);
        self.save(records.iter().map(|(name, _)| name.clone()).collect()).await
    }

    /// Memory comes before the disk, so that a node with a hung disk still learns of a revoked key.
    fn remember(&self, records: &Records) -> Vec<Bytes> {
        let mut tree = self.bulletin.tree.write();
        let news = records.iter().filter(|(name, record)| tree.merge(name, record));
        let names: Vec<Bytes> = news.map(|(name, _)| name.clone()).collect();
        drop(tree);
        self.note_members(&names);
        names
    }

    async fn save(self: &Arc<Self>, names: Vec<Bytes>) -> Result<(), Refusal> {
        let (cluster, wanted) = (self.clone(), names.clone());
        let write = move |txn: &mut Txn| {
            let tree = cluster.bulletin.tree.read();
            for (name, record) in wanted.iter().filter_map(|name| tree.records.get_key_value(name)) {
                txn.set_row(Table::Bulletin.key(&[name]), Some(encode(record)));
            }
        };
        self.replica.update(Vec::new(), write).await.inspect_err(|_| self.bulletin.unsaved.lock().extend(names))
    }

    /// Tries again to save what the disk has refused.
    pub(crate) fn save_bulletin(self: &Arc<Self>) {
        let (cluster, unsaved) = (self.clone(), std::mem::take(&mut *self.bulletin.unsaved.lock()));
        if !unsaved.is_empty() && rule("bulletin_is_saved_later") {
            self.spawn(async move { drop(cluster.save(unsaved.into_iter().collect()).await) });
        }
    }
}
