//! Counting each bucket's requests at the gateway that takes them, and adding the counts up by site.
//!
//! A request costs one increment. Nothing is sent until somebody asks, and then one node of each site asks the others.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{BucketId, Site, shards::Traffic};
use cobble_peers::rpc::{Call, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Cluster,
    survey::{LAN_TIMEOUT, WAN_TIMEOUT},
};

const TICK: Duration = Duration::from_secs(5);
/// The time constant of [`Traffic::lately`].
const MEMORY: Duration = Duration::from_secs(3600);

struct Meter {
    name: Box<str>,
    since_tick: u32,
    traffic: Traffic,
}

/// One for each bucket that has had a request in the last hours.
#[derive(Default)]
pub(crate) struct Meters(Mutex<BTreeMap<BucketId, Meter>>);

#[derive(Serialize, Deserialize)]
struct GetTraffic {
    bucket: BucketId,
    of_whole_site: bool,
}

impl Call for GetTraffic {
    const ID: u8 = 114;
    type Reply = Traffic;
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, GetTraffic { bucket, of_whole_site }| async move {
        let mates = cluster.site_mates().into_iter().filter(|&mate| of_whole_site && cluster.is_up(mate));
        let ask = |mate| timeout(LAN_TIMEOUT, cluster.peers.call(mate, &GetTraffic { bucket, of_whole_site: false }));
        let others = join_all(mates.map(ask)).await.into_iter().flatten().flatten();
        let own = cluster.meters.0.lock().get(&bucket).map(|meter| {
            let fresh = meter.since_tick as f32 / MEMORY.as_secs_f32();
            Traffic { lately: meter.traffic.lately + fresh, ..meter.traffic }
        });
        Ok(others.chain(own).sum())
    });
}

pub(crate) async fn run(cluster: Arc<Cluster>) {
    loop {
        let began = Instant::now();
        sleep(TICK).await;
        let (elapsed, memory) = (began.elapsed().as_secs_f32(), MEMORY.as_secs_f32());
        cluster.meters.0.lock().retain(|_, Meter { since_tick, traffic, .. }| {
            let count = std::mem::take(since_tick) as f32;
            *traffic =
                Traffic { now: count / elapsed, lately: traffic.lately * (-elapsed / memory).exp() + count / memory };
            traffic.lately * memory > 0.5
        });
    }
}

impl Cluster {
    pub fn note_request(&self, bucket: BucketId, name: &str) {
        let new = || Meter { name: name.into(), since_tick: 0, traffic: Traffic::default() };
        self.meters.0.lock().entry(bucket).or_insert_with(new).since_tick += 1;
    }

    /// By name, of the buckets that now get at least this many requests a second through this node.
    pub fn own_traffic(&self, least: f32) -> Vec<(String, Traffic)> {
        let meters = self.meters.0.lock();
        meters.values().filter(|it| it.traffic.now >= least).map(|it| (it.name.to_string(), it.traffic)).collect()
    }

    /// Sites that do not answer are left out.
    pub async fn traffic(&self, bucket: BucketId) -> BTreeMap<Site, Traffic> {
        let ask = |site: Site| async move {
            let call = self.peers.call(*self.peers.relays(&site).first()?, &GetTraffic { bucket, of_whole_site: true });
            Some((site, timeout(WAN_TIMEOUT, call).await.ok()?.ok()?))
        };
        join_all(self.links().into_iter().map(|link| ask(link.site))).await.into_iter().flatten().collect()
    }
}

impl Cluster {
    /// The bytes that each kind of call has taken over the site's line, to or from this node, since its start.
    pub fn line_bytes(&self, direction: crate::Direction) -> impl Iterator<Item = (&'static str, u64)> {
        self.peers.lines.bytes_by_call(direction).map(|(id, bytes)| (crate::message_name(&[id]), bytes))
    }
}
