//! Spreading a change of rights, which no node may miss without knowing that it may have.
//!
//! Invariant: when that has succeeded, each node has the record or has been silent for longer than it takes to notice
//! that itself, and to stop being [caught up](super::catch_up). And [most sites](super::most_sites) have answered.
//!
//! A node that is silent here may still hear most sites, and so stay caught up. So every site is then asked to
//! [outlast the leases](super::outlasting) of the nodes that were missed.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    Layout, NodeId, Site,
    layout::{Grantors, Sites},
    mutation::rule,
};
use cobble_peers::{
    OUT_OF_TOUCH_AFTER,
    rpc::{Call, Failure, Refusal, Router},
};
use futures::{
    FutureExt, StreamExt,
    future::{join_all, maybe_done, try_join_all},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{GLANCE, GossipRecord, GossipRecords, LAN_WAIT, SPREAD_WAIT};
use crate::{Cluster, Error, Result};

const _: () = assert!(OUT_OF_TOUCH_AFTER.as_millis() < SPREAD_WAIT.as_millis());

/// How long sites have to pass a change on or to outlast leases.
pub(super) const SECOND_WAIT: Duration = SPREAD_WAIT.saturating_add(Duration::from_secs(1));

/// Those of whom most must confirm a change.
#[derive(Clone, Copy)]
pub(super) struct Audience<'a> {
    pub layout: &'a Layout,
    /// Whether the sites and grantors that may have replaced the layout's are needed too.
    pub with_proposals: bool,
}

impl Audience<'_> {
    fn sites(self, cluster: &Cluster) -> Vec<Sites> {
        if self.with_proposals { cluster.counted_sites(self.layout) } else { vec![Sites::present_in(self.layout)] }
    }

    pub(super) fn grantors(self, cluster: &Cluster) -> Vec<Grantors> {
        if self.with_proposals { cluster.grantors(self.layout) } else { vec![Grantors::of(self.layout)] }
    }
}

/// Like a [`super::PushRecords`] that is passed on. The reply says which nodes of the site have them.
#[derive(Serialize, Deserialize)]
struct PushRecords(GossipRecords);

impl Call for PushRecords {
    const ID: u8 = 231;
    type Reply = Relayed;
}

#[derive(Serialize, Deserialize)]
struct Relayed {
    reached: Vec<NodeId>,
    /// Without those that are away.
    missed: Vec<NodeId>,
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, from, PushRecords(records)| relay(cluster, from, records));
}

async fn relay(cluster: Arc<Cluster>, from: NodeId, records: GossipRecords) -> Result<Relayed, Refusal> {
    cluster.receive(from, &records).await?;
    let saved = cluster.save(records.iter().map(|(name, _)| name.clone()).collect());
    let post = super::PushRecords { records, relay: false };
    let (away, mates): (Vec<_>, Vec<_>) = cluster.site_mates().into_iter().partition(|&it| cluster.peers.is_away(it));
    // They may have just returned.
    away.into_iter().for_each(|mate| cluster.spawn(timeout(SPREAD_WAIT, cluster.peers.call(mate, &post)).map(drop)));
    let pass_on = |&mate| {
        let call = timeout(LAN_WAIT, cluster.peers.call(mate, &post));
        async move { call.await.is_ok_and(|reply| is_received(&reply)).then_some(mate) }
    };
    let (saved, reached) = futures::join!(saved, join_all(mates.iter().map(pass_on)));
    let reached: Vec<NodeId> = reached.into_iter().flatten().chain([cluster.id()]).collect();
    saved.map(|()| Relayed { missed: mates.into_iter().filter(|mate| !reached.contains(mate)).collect(), reached })
}

pub(super) async fn until(is_so: impl Fn() -> bool) {
    while !is_so() {
        sleep(GLANCE).await;
    }
}

/// A node has the records in memory even if its disk has refused them.
fn is_received(reply: &Result<(), Failure>) -> bool {
    !matches!(reply, Err(Failure::Unreachable | Failure::Refused(Refusal::Busy)))
}

/// Some records on their way.
pub(super) struct Delivery {
    cluster: Arc<Cluster>,
    records: GossipRecords,
    until: Instant,
    /// The sites in which some node has it on its disk.
    saved: Mutex<BTreeSet<Site>>,
    /// The nodes that are known to have it.
    reached: Mutex<BTreeSet<NodeId>>,
}

impl Delivery {
    pub(super) fn new(cluster: &Arc<Cluster>, records: GossipRecords) -> Arc<Self> {
        Arc::new(Self {
            cluster: cluster.clone(),
            records,
            until: Instant::now() + SPREAD_WAIT,
            saved: Mutex::default(),
            reached: Mutex::new([cluster.id()].into()),
        })
    }

    /// Resolves once each site has it or is away, and that `is_enough`, or the time is up.
    async fn reach_sites(self: &Arc<Self>, mut awaited: Vec<Site>, is_enough: impl Fn() -> bool) {
        let mut posts: FuturesUnordered<_> = awaited.iter().map(|site| self.clone().reach_site(site.clone())).collect();
        while Instant::now() < self.until
            && !(is_enough() && awaited.iter().all(|site| self.cluster.is_site_away(site)))
        {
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

    /// The nodes that are not known to have it.
    fn missed(&self) -> BTreeSet<NodeId> {
        let (membership, reached) = (&self.cluster.peers.membership, self.reached.lock().clone());
        membership.sites().iter().flat_map(|site| membership.in_site(site)).filter(|it| !reached.contains(it)).collect()
    }

    /// Resolves once most of the other sites have saved it, or the time is up.
    pub(super) async fn left_the_line(&self) {
        let others = self.cluster.peers.membership.sites().len().saturating_sub(1);
        let _ = timeout_at(self.until, until(|| 2 * self.lacking().len() <= others)).await;
    }

    /// Fails unless enough grantors have outlasted the leases of these nodes.
    async fn outlast_leases(&self, audience: Audience<'_>, holders: BTreeSet<NodeId>) -> Result<()> {
        if holders.is_empty() || !rule("rights_need_a_lease") {
            return Ok(());
        }
        self.cluster.have_leases_outlasted(audience, self.records.clone(), holders).await
    }

    pub(super) async fn spread_to_all(self: &Arc<Self>) -> Result<()> {
        if !rule("change_of_rights_waits_for_every_node") {
            let spread = |(name, record): (Bytes, _)| async move { self.cluster.spread(&name, record).await };
            return try_join_all(self.records.clone().into_iter().map(spread)).await.map(drop);
        }
        let layout = &self.cluster.layout().unwrap_or_default();
        self.spread_among(Audience { layout, with_proposals: true }).await
    }

    async fn spread_among(self: &Arc<Self>, audience: Audience<'_>) -> Result<()> {
        let (start, cluster) = (Instant::now(), &self.cluster);
        cluster.remember_certain(&self.records);
        let counted = &audience.sites(cluster);
        let has_answered = |site: &Site| {
            site == cluster.site()
                || self.saved.lock().contains(site)
                || cluster.peers.health.has_answered_since(site, start)
        };
        let is_known_widely = || {
            let is_elsewhere = self.saved.lock().iter().any(|site| site != cluster.site());
            let are_enough = cluster.are_enough(counted, |site, nodes| cluster.as_named_now(site, nodes, has_answered));
            is_elsewhere && (are_enough || !rule("change_of_rights_needs_most_sites"))
        };
        let slowest = cluster.links().into_iter().filter(|link| link.up).filter_map(|link| link.round_trip).max();
        let mut direct = pin!(maybe_done(self.reach_sites(cluster.peers.membership.sites(), is_known_widely)));
        let _ = timeout(slowest.unwrap_or_default() + 2 * LAN_WAIT, &mut direct).await;
        let late = self.missed();
        let mut outlasting = pin!(self.outlast_leases(audience, late.clone()).fuse());
        let mut outlasted = None;
        loop {
            tokio::select! { biased; () = &mut direct => break, done = &mut outlasting => outlasted = Some(done) }
        }
        if !is_known_widely() {
            return Err(Error::NoQuorum { unreachable: self.lacking() });
        }
        // Those that were only late have it by now, and their leases need not run out.
        let missed = self.missed();
        match outlasted {
            Some(outlasted) => outlasted,
            None if missed != late && Instant::now() < self.until => tokio::select! {
                biased;
                Ok(()) = self.outlast_leases(audience, missed) => Ok(()),
                outlasted = outlasting => outlasted,
            },
            None => outlasting.await,
        }
    }

    async fn push_through(&self, relay: NodeId) -> Result<Vec<NodeId>, Failure> {
        let (peers, records) = (&self.cluster.peers, self.records.clone());
        let Relayed { reached, missed } = peers.call(relay, &PushRecords(records)).await?;
        self.reached.lock().extend(reached);
        Ok(missed)
    }

    /// Resolves once every node of the site has it or is away, or the time is up.
    async fn reach_site(self: Arc<Self>, site: Site) -> Site {
        let peers = &self.cluster.peers;
        let mut missed = peers.membership.in_site(&site);
        for relay in peers.relays(&site) {
            if let Ok(Ok(mates)) = timeout(SPREAD_WAIT / 2, self.push_through(relay)).await {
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
        let peers = &self.cluster.peers;
        let insist = async {
            let is_saved = self.cluster.push_until_received(node, &self.records).await;
            self.saved.lock().extend(is_saved.then(|| site.clone()));
            self.reached.lock().insert(node);
        };
        let is_away = async {
            sleep(LAN_WAIT + peers.health.round_trip(node)).await;
            until(|| peers.is_away(node)).await;
        };
        tokio::select! { biased; () = insist => {}, () = is_away => {} }
    }
}

impl Cluster {
    /// Returns whether the node has also saved them.
    pub(super) async fn push_until_received(&self, node: NodeId, records: &GossipRecords) -> bool {
        let post = super::PushRecords { records: records.clone(), relay: false };
        loop {
            match self.peers.call(node, &post).await {
                reply if is_received(&reply) => return reply.is_ok(),
                _ => sleep(GLANCE).await,
            }
        }
    }

    /// If it fails, the record still spreads when links return.
    pub(super) async fn spread_to_all(self: &Arc<Self>, name: &[u8], record: GossipRecord) -> Result<()> {
        Delivery::new(self, vec![(Bytes::copy_from_slice(name), record)]).spread_to_all().await
    }

    pub(super) async fn spread_among(
        self: &Arc<Self>,
        audience: Audience<'_>,
        name: &[u8],
        record: GossipRecord,
    ) -> Result<()> {
        Delivery::new(self, vec![(Bytes::copy_from_slice(name), record)]).spread_among(audience).await
    }
}
