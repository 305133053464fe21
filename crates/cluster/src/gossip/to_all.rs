//! Spreading a change of rights, which no node may miss without knowing that it may have.
//!
//! Invariant: when that has succeeded, each node has the record or has been silent for longer than it takes to notice
//! that itself, and to stop being [caught up](super::catch_up). And a majority of the sites has answered.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{NodeId, Site, mutation::rule};
use cobble_peers::{
    OUT_OF_TOUCH_AFTER,
    rpc::{Call, Failure, Refusal, Router},
};
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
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

pub(super) fn routes(router: &mut Router<Cluster>) {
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
    /// Resolves once every node of the site has it or is away, or the time is up.
    async fn reach_site(self: Arc<Self>, site: Site) -> Site {
        let peers = &self.cluster.peers;
        let mut missed = peers.membership.in_site(&site);
        for relay in peers.relays(&site) {
            match timeout(SPREAD_WAIT / 2, peers.call(relay, &PushRecords(self.records.clone()))).await {
                Ok(Ok(mates)) => {
                    self.saved.lock().insert(site.clone());
                    missed = mates;
                    break;
                }
                Ok(Err(Failure::Refused(Refusal::UnknownCall(_)))) => break,
                _ => {}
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
        let (start, records) = (Instant::now(), vec![(Bytes::copy_from_slice(name), record)]);
        self.remember_certain(&records);
        let until = start + SPREAD_WAIT;
        let delivery = Arc::new(Delivery { cluster: self.clone(), records, until, saved: Mutex::default() });
        let (layout, mut awaited) = (self.layout().unwrap_or_default(), self.peers.membership.sites());
        let mut posts: FuturesUnordered<_> = awaited.iter().map(|it| delivery.clone().reach_site(it.clone())).collect();

        let has_answered = |site: &Site| {
            site == self.site()
                || delivery.saved.lock().contains(site)
                || self.peers.health.has_answered_since(site, start)
        };
        let is_known_widely = || {
            delivery.saved.lock().iter().any(|site| site != self.site())
                && (self.is_majority(&layout, has_answered) || !rule("change_of_rights_needs_most_sites"))
        };
        let is_away = |site: &Site| self.peers.membership.in_site(site).into_iter().all(|it| self.peers.is_away(it));
        while Instant::now() < until && !(is_known_widely() && awaited.iter().all(is_away)) {
            match timeout(GLANCE, posts.next()).await {
                Ok(Some(reached)) => awaited.retain(|site| *site != reached),
                Ok(None) => sleep(GLANCE).await,
                Err(_) => {}
            }
        }
        self.spawn(posts.for_each(|_| async {}));
        if is_known_widely() {
            return Ok(());
        }
        let mut unreachable = self.peers.membership.sites();
        unreachable.retain(|site| site != self.site() && !delivery.saved.lock().contains(site));
        Err(Error::NoQuorum { unreachable })
    }
}
