//! Spreading a change of rights, which no node may miss without knowing that it may have.
//!
//! Invariant: when that has succeeded, each node has the record or has been silent for longer than it takes to notice
//! that itself, and to stop being [caught up](super::catch_up). And [most sites](super::most_sites) have answered.
//!
//! A site that is silent here may still hear most others, and so stay caught up. One of those has then answered. So each
//! site is asked to **pass on** the record to the silent ones.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{NodeId, Site, layout::Sites, mutation::rule};
use cobble_peers::{
    OUT_OF_TOUCH_AFTER,
    rpc::{Call, Failure, Refusal, Router},
};
use futures::{
    FutureExt, StreamExt,
    future::{join_all, maybe_done},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{GossipRecord, GossipRecords, LAN_WAIT, SPREAD_WAIT};
use crate::{Cluster, Error, Result};

const _: () = assert!(OUT_OF_TOUCH_AFTER.as_millis() < SPREAD_WAIT.as_millis());

/// How often to look whether those who are still waited for are away by now.
const GLANCE: Duration = Duration::from_millis(100);

/// Like a [`super::PushRecords`] that is passed on. The reply names the nodes of the site that are not known to have them, nor
/// to be away.
#[derive(Serialize, Deserialize)]
struct PushRecords(GossipRecords);

impl Call for PushRecords {
    const ID: u8 = 156;
    type Reply = Vec<NodeId>;
}

/// The reply comes once each node of these sites has the records, or is away.
#[derive(Serialize, Deserialize)]
struct PassOn {
    records: GossipRecords,
    sites: Vec<Site>,
}

impl Call for PassOn {
    const ID: u8 = 173;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, PassOn { records, mut sites }| async move {
        sites.retain(|site| site != cluster.site());
        Delivery::new(&cluster, records).reach_sites(sites, || true).await;
        Ok(())
    });
    router.on(|cluster, _, PushRecords(records)| async move {
        cluster.remember(&records);
        let saved = cluster.save(records.iter().map(|(name, _)| name.clone()).collect());
        let post = super::PushRecords { records, relay: false };
        let (away, mates): (Vec<_>, _) = cluster.site_mates().into_iter().partition(|&it| cluster.peers.is_away(it));
        // They may have just returned.
        away.into_iter()
            .for_each(|mate| cluster.spawn(timeout(SPREAD_WAIT, cluster.peers.call(mate, &post)).map(drop)));
        let pass_on = |mate| {
            let call = timeout(LAN_WAIT, cluster.peers.call(mate, &post));
            async move { (!call.await.is_ok_and(|reply| is_received(&reply))).then_some(mate) }
        };
        let (saved, missed) = futures::join!(saved, join_all(mates.into_iter().map(pass_on)));
        saved.map(|()| missed.into_iter().flatten().collect())
    });
}

/// A node has the records in memory even if its disk has refused them.
fn is_received(reply: &Result<(), Failure>) -> bool {
    !matches!(reply, Err(Failure::Unreachable | Failure::Refused(Refusal::Busy)))
}

/// One record on its way.
struct Delivery {
    cluster: Arc<Cluster>,
    records: GossipRecords,
    until: Instant,
    /// The sites in which some node has it on its disk.
    saved: Mutex<BTreeSet<Site>>,
}

impl Delivery {
    fn new(cluster: &Arc<Cluster>, records: GossipRecords) -> Arc<Self> {
        Arc::new(Self {
            cluster: cluster.clone(),
            records,
            until: Instant::now() + SPREAD_WAIT,
            saved: Mutex::default(),
        })
    }

    fn is_away(&self, site: &Site) -> bool {
        self.cluster.peers.membership.in_site(site).into_iter().all(|node| self.cluster.peers.is_away(node))
    }

    /// Resolves once each site has it or is away, and that `is_enough`, or the time is up.
    async fn reach_sites(self: &Arc<Self>, mut awaited: Vec<Site>, is_enough: impl Fn() -> bool) {
        let mut posts: FuturesUnordered<_> = awaited.iter().map(|site| self.clone().reach_site(site.clone())).collect();
        while Instant::now() < self.until && !(is_enough() && awaited.iter().all(|site| self.is_away(site))) {
            match timeout(GLANCE, posts.next()).await {
                Ok(Some(reached)) => awaited.retain(|site| *site != reached),
                Ok(None) => sleep(GLANCE).await,
                Err(_) => {}
            }
        }
        self.cluster.spawn(posts.for_each(|_| async {}));
    }

    /// The other sites in which no node is known to have saved it.
    fn lacking(&self) -> Vec<Site> {
        let (mut sites, saved) = (self.cluster.peers.membership.sites(), self.saved.lock());
        sites.retain(|site| site != self.cluster.site() && !saved.contains(site));
        sites
    }

    /// Has every other site try to reach those that lack it.
    async fn pass_on(&self) {
        let (peers, call) = (&self.cluster.peers, &PassOn { records: self.records.clone(), sites: self.lacking() });
        if call.sites.is_empty() || !rule("other_sites_pass_a_change_on") {
            return;
        }
        let ask = |site: Site| async move {
            let is_away = async {
                while !self.is_away(&site) {
                    sleep(GLANCE).await;
                }
            };
            let insist = async {
                for relay in peers.relays(&site) {
                    if is_received(&peers.call(relay, call).await) {
                        break;
                    }
                }
            };
            tokio::select! { biased; () = is_away => {}, () = insist => {} }
        };
        let mut others = peers.membership.sites();
        others.retain(|site| site != peers.site() && call.sites != [site.clone()]);
        let _ = timeout(SPREAD_WAIT + SPREAD_WAIT / 4, join_all(others.into_iter().map(ask))).await;
    }

    /// Resolves once every node of the site has it or is away, or the time is up.
    async fn reach_site(self: Arc<Self>, site: Site) -> Site {
        let peers = &self.cluster.peers;
        let mut missed = peers.membership.in_site(&site);
        for relay in peers.relays(&site) {
            if let Ok(Ok(mates)) = timeout(SPREAD_WAIT / 2, peers.call(relay, &PushRecords(self.records.clone()))).await
            {
                self.saved.lock().insert(site.clone());
                missed = mates;
                break;
            }
        }
        missed.retain(|&node| node != peers.id() && Instant::now() < self.until);
        let _ = timeout_at(self.until, join_all(missed.into_iter().map(|node| self.reach_node(node, &site)))).await;
        site
    }

    async fn reach_node(&self, node: NodeId, site: &Site) {
        let (peers, post) = (&self.cluster.peers, super::PushRecords { records: self.records.clone(), relay: false });
        let insist = async {
            loop {
                match peers.call(node, &post).await {
                    Ok(()) => return self.saved.lock().extend([site.clone()]),
                    reply if is_received(&reply) => return,
                    _ => sleep(GLANCE).await,
                }
            }
        };
        let is_away = async {
            sleep(LAN_WAIT + peers.health.round_trip(node)).await;
            while !peers.is_away(node) {
                sleep(GLANCE).await;
            }
        };
        tokio::select! { biased; () = insist => {}, () = is_away => {} }
    }
}

impl Cluster {
    /// If it fails, the record still spreads when links return.
    pub(super) async fn spread_to_all(self: &Arc<Self>, name: &[u8], record: GossipRecord) -> Result<()> {
        if !rule("change_of_rights_waits_for_every_node") {
            return self.spread(name, record).await;
        }
        self.spread_among(&self.counted_sites(&self.layout().unwrap_or_default()), name, record).await
    }

    pub(super) async fn spread_among(
        self: &Arc<Self>,
        counted: &[Sites],
        name: &[u8],
        record: GossipRecord,
    ) -> Result<()> {
        let (start, delivery) = (Instant::now(), Delivery::new(self, vec![(Bytes::copy_from_slice(name), record)]));
        self.remember_certain(&delivery.records);
        let has_answered = |site: &Site| {
            site == self.site()
                || delivery.saved.lock().contains(site)
                || self.peers.health.has_answered_since(site, start)
        };
        let is_known_widely = || {
            let is_elsewhere = delivery.saved.lock().iter().any(|site| site != self.site());
            let are_enough = self.are_enough(counted, |site, nodes| self.as_named_now(site, nodes, has_answered));
            is_elsewhere && (are_enough || !rule("change_of_rights_needs_most_sites"))
        };
        let slowest = self.links().into_iter().filter(|link| link.up).filter_map(|link| link.round_trip).max();
        let mut direct = pin!(maybe_done(delivery.reach_sites(self.peers.membership.sites(), is_known_widely)));
        let _ = timeout(slowest.unwrap_or_default() + 2 * LAN_WAIT, &mut direct).await;
        let direct = async {
            direct.await;
            if is_known_widely() { Ok(()) } else { Err(Error::NoQuorum { unreachable: delivery.lacking() }) }
        };
        futures::try_join!(direct, delivery.pass_on().map(Ok)).map(drop)
    }
}
