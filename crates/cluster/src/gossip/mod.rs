//! Gossip: a small map of which every node has a full copy, so that looking up a node, a bucket or an access key costs
//! no round trip.
//!
//! The higher version of a name wins. A change is pushed at once to one node of each site, which passes it on over its
//! LAN. A node that missed it sees a different digest in a later heartbeat, and [pulls](pull) what it lacks. The map is
//! only a cache: whatever must be agreed is agreed in a register first. Rights are judged by it only while the node is
//! [caught up](catch_up) and holds [leases].
//!
//! So a tombstone can be dropped after a while, however long some node has been away. A record that is older than a
//! dropped tombstone is not taken from a peer, but read from its register, which never forgets.

mod batches;
pub(crate) mod catch_up;
mod changes;
pub(crate) mod expulsions;
mod from_registers;
mod grantors;
mod late_records;
pub(crate) mod leases;
mod map;
mod most_sites;
pub(crate) mod names;
mod nodes;
mod outlasting;
mod pull;
mod registers;
mod restoring;
mod saving;
pub(crate) mod screening;
mod to_all;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{DiskError, Rows};
use cobble_model::{Horizon, NodeId, Site, mutation::rule};
use cobble_peers::rpc::{Call, Refusal, Router};
use cobble_table::replica::rows::{self, Keyspace};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use self::map::{GossipRecords, Map, Merged};
use crate::{Cluster, Error, Result};

pub use self::registers::DELETED;
pub(crate) use self::{
    map::{GossipRecord, RecordKind},
    pull::{ask, compare, pull_wholly, shares_a_record, start_pull},
};

/// How long a relay waits for the rest of its site, and a publisher beyond a site's round trip.
const LAN_WAIT: Duration = Duration::from_millis(250);
/// How long a publisher tries to reach at least one other site.
const SPREAD_WAIT: Duration = Duration::from_secs(4);
/// How often to look whether what is waited for has come, or is away by now.
const GLANCE: Duration = Duration::from_millis(100);

cobble_model::record!(const DROPPED: u64 = "newest dropped gossip");
cobble_model::record!(pub(crate) const GOSSIPED: GossipRecord = "gossip");

pub struct Gossip {
    map: RwLock<Map>,
    pulling: tokio::sync::Mutex<()>,
    /// When a pull last ended that found differences all over the map.
    pulled_widely: Mutex<Option<Instant>>,
    batches: batches::Batches,
    /// Locked after the map.
    unsaved: Mutex<saving::Unsaved>,
    /// The sites whose digest differs from this node's, each with the time since which no pull has made progress.
    behind: Mutex<BTreeMap<Site, Instant>>,
    catch_up: catch_up::CatchUp,
    leases: leases::Leases,
    /// Held while [`Peers`](cobble_peers::Peers) is told who belongs, so that no older verdict follows a newer.
    noting_nodes: Mutex<()>,
}

impl Gossip {
    pub(crate) async fn load(store: &dyn Rows, random: u64) -> Result<Self, DiskError> {
        let mut map =
            Map::new(rows::get(store, Keyspace::Disk.key(&[rows::DROPPED_GOSSIP_ROW]), DROPPED).await?.unwrap_or(0));
        for (key, value) in rows::whole_table(store, Keyspace::Gossip).await? {
            map.insert(&key[1..], &GOSSIPED.decode(&value)?);
        }
        map.changes.forget(random);
        let (pulling, pulled_widely, batches, unsaved, behind, catch_up, noting_nodes) = Default::default();
        let (map, leases) = (RwLock::new(map), leases::Leases::new());
        Ok(Self { map, pulling, pulled_widely, batches, unsaved, behind, catch_up, leases, noting_nodes })
    }

    pub fn get(&self, name: &[u8]) -> Option<Bytes> {
        self.map.read().get(name).map(|record| record.value.clone())
    }

    /// While this number stays the same, so does every record.
    pub fn edition(&self) -> u64 {
        self.map.read().edition
    }

    /// The version of a name's record, or 0 if there is none.
    pub fn version(&self, name: &[u8]) -> u64 {
        self.map.read().get(name).map_or(0, |record| record.version)
    }

    pub fn with_prefix(&self, prefix: &[u8]) -> Vec<(Bytes, Bytes)> {
        self.map.read().with_prefix(prefix).map(|(name, record)| (name.clone(), record.value.clone())).collect()
    }

    fn records(&self, prefix: &[u8]) -> GossipRecords {
        self.map.read().with_prefix(prefix).map(|(name, record)| (name.clone(), record.clone())).collect()
    }

    /// The values under a prefix.
    pub fn values(&self, prefix: &[u8]) -> Vec<Bytes> {
        self.map.read().with_prefix(prefix).map(|(_, record)| record.value.clone()).collect()
    }

    /// From now on gives each record the key that `key_of` finds in its name and value. There is one index at a time.
    pub fn index_by(&self, key_of: fn(&[u8], &Bytes) -> Option<u64>) {
        self.map.write().index_by(key_of);
    }

    /// The values with this key of [`Self::index_by`].
    pub fn indexed(&self, key: u64) -> Vec<Bytes> {
        self.map.read().indexed(key).cloned().collect()
    }

    /// At most this many of the values under a prefix, picked at random.
    pub fn sample(&self, prefix: &[u8], most: usize) -> Vec<Bytes> {
        self.map.read().shuffled(prefix).take(most).cloned().collect()
    }

    /// From now on tests each record as it changes, so that the few which pass are found without a search. There is one
    /// such test at a time.
    pub fn watch(&self, test: fn(&[u8], &Bytes) -> bool) {
        self.map.write().watch(test);
    }

    /// The values under this prefix that pass the test of [`Self::watch`].
    pub fn watched(&self, prefix: &[u8]) -> Vec<Bytes> {
        self.map.read().watched(prefix).cloned().collect()
    }

    /// Changes whenever any record does, and is equal on nodes that hold the same.
    pub fn digest(&self) -> u64 {
        self.map.read().digest
    }

    /// The bytes of all names and values.
    pub fn size(&self) -> u64 {
        self.map.read().bytes
    }
}

#[derive(Serialize, Deserialize)]
struct PushRecords {
    records: GossipRecords,
    /// Whether the receiver passes it on to the rest of its site.
    relay: bool,
}

impl Call for PushRecords {
    const ID: u8 = 8;
    type Reply = ();
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    catch_up::routes(router);
    grantors::routes(router);
    leases::routes(router);
    outlasting::routes(router);
    pull::routes(router);
    restoring::routes(router);
    screening::routes(router);
    to_all::routes(router);
    router.on(|cluster, from, PushRecords { records, relay }| async move {
        let passed_on = async {
            if relay {
                let post = PushRecords { records: records.clone(), relay: false };
                let mates = cluster.site_mates().into_iter().filter(|&mate| cluster.is_up(mate));
                let _ = timeout(LAN_WAIT, join_all(mates.map(|mate| cluster.peers.call(mate, &post)))).await;
            }
        };
        cluster.receive(from, &records).await?;
        futures::join!(cluster.save(records.iter().map(|(name, _)| name.clone()).collect()), passed_on).0
    });
}

impl Cluster {
    pub fn gossip(&self) -> &Gossip {
        &self.gossip
    }

    /// The longest that a deleted register's last value stays in the gossip map. It stays at least half as long.
    pub fn tombstone_lifetime(&self) -> Duration {
        self.settings.tuning.collection_delay.saturating_mul(2)
    }

    /// For how long this node has failed to catch up with the gossip of some site that answers.
    pub fn gossip_stuck_for(&self) -> Duration {
        let (links, mut behind) = (self.links(), self.gossip.behind.lock());
        behind.retain(|site, _| links.iter().any(|link| link.site == *site && link.up));
        behind.values().map(Instant::elapsed).max().unwrap_or_default()
    }

    /// Resolves once every site that answers in good time has the record. It fails if there are other sites and none
    /// has saved it, though it still spreads when links return.
    pub async fn publish(self: &Arc<Self>, name: &[u8], version: u64, value: Bytes) -> Result<()> {
        self.spread(name, GossipRecord { version, kind: RecordKind::Plain, value }).await
    }

    /// Like [`Self::publish`], in the background. This node has the record at once.
    pub fn publish_soon(self: &Arc<Self>, name: &[u8], version: u64, value: Bytes) {
        let (cluster, name) = (self.clone(), Bytes::copy_from_slice(name));
        let record = GossipRecord { version, kind: RecordKind::Plain, value };
        self.remember_certain(&vec![(name.clone(), record.clone())]);
        self.spawn(async move { drop(cluster.spread(&name, record).await) });
    }

    fn is_site_away(&self, site: &Site) -> bool {
        self.peers.membership.in_site(site).into_iter().all(|node| self.peers.is_away(node))
    }

    pub(crate) async fn spread(self: &Arc<Self>, name: &[u8], record: GossipRecord) -> Result<()> {
        let post = PushRecords { records: vec![(Bytes::copy_from_slice(name), record)], relay: true };
        self.remember_certain(&post.records);
        let (start, links) = (Instant::now(), self.links());
        let slowest = links.iter().filter(|link| link.up).filter_map(|link| link.round_trip).max();
        let late = start + slowest.unwrap_or_default() + 2 * LAN_WAIT;

        let post = Arc::new(post);
        let mut posts = FuturesUnordered::new();
        for link in &links {
            let (cluster, post, link) = (self.clone(), post.clone(), link.clone());
            posts.push(async move {
                for relay in cluster.peers.relays(&link.site) {
                    if let Ok(Ok(())) = timeout(SPREAD_WAIT / 2, cluster.peers.call(relay, &*post)).await {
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
            spread |= saved && link.site != *self.site();
            awaited -= usize::from(link.up);
        }
        self.spawn(posts.for_each(|_| async {}));
        let others = links.into_iter().map(|link| link.site).filter(|site| site != self.site());
        if spread { Ok(()) } else { Err(Error::NoQuorum { unreachable: others.collect() }) }
    }

    /// Takes records from a peer. Returns the names of those that are new, and of those that must be checked against
    /// their registers.
    ///
    /// Memory comes before the disk, so that a node with a hung disk still learns of a revoked key.
    fn remember(&self, records: &GossipRecords) -> (Vec<Bytes>, Vec<Bytes>) {
        let horizon = self.horizon();
        let merge = |map: &mut Map, name: &Bytes, record: &GossipRecord| match record.kind {
            _ if horizon.admits(record.version) => map.merge(name, record),
            RecordKind::Plain => Merged::Ignored,
            // It is forged, or has passed a forged one by a clock that is ahead of this node's.
            RecordKind::Register | RecordKind::Tombstone => Merged::Doubtful,
        };
        self.merge_with(merge, records)
    }

    fn horizon(&self) -> Horizon {
        Horizon::at(self.host.runtime.wall_clock())
    }

    /// Takes records that were pushed. It refuses them if the sender must not count on that.
    async fn receive(self: &Arc<Self>, from: NodeId, records: &GossipRecords) -> Result<(), Refusal> {
        if !records.iter().all(|(_, record)| self.horizon().admits(record.version)) {
            return Err(Refusal::Busy);
        }
        // A new record looks older than a dropped tombstone if the clocks have gone back.
        let (_, doubtful) = self.remember(records);
        if doubtful.is_empty() || !rule("pushed_record_that_looks_old_is_checked") {
            return Ok(());
        }
        Box::pin(pull::check(self, from, doubtful)).await.map_err(|_| Refusal::Busy)
    }

    /// Takes records from a peer, and saves them in the background.
    fn take_records(self: &Arc<Self>, records: &GossipRecords) {
        self.save_soon(self.remember(records).0);
    }

    fn remember_certain(&self, records: &GossipRecords) -> Vec<Bytes> {
        self.merge_with(Map::merge_certain, records).0
    }

    fn merge_with(
        &self,
        merge: impl Fn(&mut Map, &Bytes, &GossipRecord) -> Merged,
        records: &GossipRecords,
    ) -> (Vec<Bytes>, Vec<Bytes>) {
        let (mut map, mut news, mut doubtful) = (self.gossip.map.write(), Vec::new(), Vec::new());
        for (name, record) in records {
            match merge(&mut map, name, record) {
                Merged::Taken => news.push(name.clone()),
                Merged::Doubtful => doubtful.push(name.clone()),
                Merged::Ignored => {}
            }
        }
        self.gossip.unsaved.lock().add(&news);
        drop(map);
        self.note_nodes(&news);
        (news, doubtful)
    }
}
