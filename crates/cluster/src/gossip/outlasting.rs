//! The second step of [spreading a change of rights](super::to_all), if the first has missed some nodes.
//!
//! Invariant: it succeeds only once a quorum of [grantors](super::grantors) has saved the change, and each of those has said
//! itself that it has outlasted the [leases](super::leases) which it gave to those nodes before.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{NodeId, Site, mutation::rule};
use cobble_peers::rpc::{Call, Failure, Refusal, Router};
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::{
    GLANCE, GossipRecords, LAN_WAIT, SPREAD_WAIT,
    grantors::nodes_of,
    most_sites::BaseVersion,
    names::PROPOSED_VOTERS,
    to_all::{Audience, SECOND_WAIT, until},
};
use crate::{Cluster, Result};

/// How much longer than [`SECOND_WAIT`] grantors have, if too few have answered.
const LAST_WAIT: Duration = Duration::from_secs(2);
/// How long a node waits for its disk before it answers without counting itself. The others may be enough.
const SAVE_WAIT: Duration = Duration::from_secs(1);
/// In bytes. To push so little costs hardly more than to ask whether it is needed.
const PUSHED_UNASKED: usize = 512;

/// The reply comes once none of the holders has a lease from the receiver without having the records.
#[derive(Serialize, Deserialize)]
struct OutlastLeases(MissedChange, BaseVersion);

#[derive(Serialize, Deserialize)]
struct MissedChange {
    records: GossipRecords,
    holders: BTreeSet<NodeId>,
    /// The receiver also asks the other nodes of its site.
    relay: bool,
}

impl Call for OutlastLeases {
    const ID: u8 = 220;
    type Reply = Outlasted;
}

#[derive(Serialize, Deserialize)]
struct Outlasted {
    nodes: Vec<NodeId>,
    /// Of the grantors that may have replaced those of the caller's layout.
    announcements: GossipRecords,
}

/// Asks whether the receiver has these versions or later ones. It waits a moment for them, since they are usually on their way.
#[derive(Serialize, Deserialize)]
struct AskHeldRecords(Vec<(Bytes, u64)>);

impl Call for AskHeldRecords {
    const ID: u8 = 222;
    type Reply = bool;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskHeldRecords(wanted)| async move {
        let has_all = || wanted.iter().all(|(name, version)| cluster.gossip.version(name) >= *version);
        Ok(timeout(LAN_WAIT, until(has_all)).await.is_ok())
    });
    router.on(|cluster, from, OutlastLeases(change, base)| serve(cluster, from, change, base));
}

async fn serve(
    cluster: Arc<Cluster>,
    from: NodeId,
    change: MissedChange,
    base: BaseVersion,
) -> Result<Outlasted, Refusal> {
    let MissedChange { records, holders, relay } = change;
    cluster.receive(from, &records).await?;
    let (saver, names) = (cluster.clone(), records.iter().map(|(name, _)| name.clone()).collect());
    let (report, saved) = oneshot::channel();
    cluster.spawn(async move { drop(report.send(saver.save(names).await)) });

    let step = &Outlasting { cluster: &cluster, records, holders, base, done: Mutex::default() };
    let ask = |mate| async move {
        let is_away = until(|| step.cluster.peers.is_away(mate));
        tokio::select! { biased; () = is_away => {}, () = step.insist(mate, false) => {} }
    };
    let mates = join_all(cluster.site_mates().into_iter().filter(|_| relay).map(ask));
    let own = cluster.outlast_leases(&step.records, &step.holders);
    let _ = futures::join!(own, timeout(SAVE_WAIT, saved), timeout(SPREAD_WAIT, mates));
    let own =
        Some(cluster.id()).filter(|_| cluster.has_saved(&step.records) || !rule("grantor_confirms_what_it_saved"));
    let nodes = step.done.lock().iter().copied().chain(own).collect();
    Ok(Outlasted { nodes, announcements: cluster.announcements(PROPOSED_VOTERS, base) })
}

/// Asks other nodes to outlast the leases of `holders`.
struct Outlasting<'a> {
    cluster: &'a Arc<Cluster>,
    records: GossipRecords,
    holders: BTreeSet<NodeId>,
    base: BaseVersion,
    /// The nodes that have done so.
    done: Mutex<BTreeSet<NodeId>>,
}

impl Outlasting<'_> {
    fn is_done(&self, node: NodeId) -> bool {
        self.done.lock().contains(&node)
    }

    async fn insist(&self, node: NodeId, relay: bool) {
        while self.ask(node, relay).await.is_err() {
            sleep(GLANCE).await;
        }
    }

    /// Its disk may only be slow.
    async fn insist_until_done(&self, node: NodeId) {
        while self.ask(node, false).await.is_err() || !self.is_done(node) {
            sleep(GLANCE).await;
        }
    }

    async fn ask(&self, node: NodeId, relay: bool) -> Result<(), Failure> {
        let peers = &self.cluster.peers;
        let change = MissedChange { records: self.records.clone(), holders: self.holders.clone(), relay };
        let outlasted = peers.call(node, &OutlastLeases(change, self.base)).await?;
        self.cluster.take_records(&outlasted.announcements);
        self.done.lock().extend(outlasted.nodes);
        if !rule("each_grantor_speaks_for_itself") {
            let site = peers.site_of(node).filter(|_| relay);
            self.done.lock().extend(site.map_or(vec![node], |site| peers.membership.in_site(&site)));
        }
        Ok(())
    }

    /// A relay that has died cannot be told from one that waits, so a second is asked meanwhile.
    async fn ask_site(&self, site: &Site) {
        let mut relays = self.cluster.peers.relays(site);
        relays.sort_by_key(|relay| self.holders.contains(relay));
        let ask = |(turn, relay)| sleep(SPREAD_WAIT / 2 * turn).then(move |()| self.insist(relay, true));
        (0..2).zip(relays).map(ask).collect::<FuturesUnordered<_>>().next().await;
    }
}

impl Cluster {
    /// Resolves once the node has the records. Every grantor calls this for every node that a change may have missed.
    pub(super) async fn push_unless_held(&self, node: NodeId, records: &GossipRecords) {
        let is_large = records.iter().map(|(_, record)| record.value.len()).sum::<usize>() > PUSHED_UNASKED;
        if is_large && rule("grantor_asks_before_it_pushes") {
            let call = AskHeldRecords(records.iter().map(|(name, record)| (name.clone(), record.version)).collect());
            if let Ok(true) = self.peers.call(node, &call).await {
                return;
            }
        }
        self.push_until_received(node, records).await;
    }

    /// Fails unless enough grantors have outlasted the leases of `holders`, which are not known to have the records.
    pub(super) async fn have_leases_outlasted(
        self: &Arc<Self>,
        audience: Audience<'_>,
        records: GossipRecords,
        holders: BTreeSet<NodeId>,
    ) -> Result<()> {
        let (base, sites) = (BaseVersion::of(audience.layout), self.peers.membership.sites());
        let step = &Outlasting { cluster: self, records, holders, base, done: Mutex::default() };
        let left = || nodes_of(&audience.grantors(self)).into_iter().filter(|&node| !step.is_done(node));
        let are_enough = || {
            self.are_enough_grantors(&audience.grantors(self), |node| step.is_done(node))
                || !rule("change_of_rights_needs_most_sites")
        };
        let has_answered = |site| self.peers.membership.in_site(site).into_iter().any(|node| step.is_done(node));
        let have_all_answered = || sites.iter().all(|site| has_answered(site) || self.is_site_away(site));
        // This node may reach grantors that their sites' relays do not.
        let ask_the_rest = async {
            let _ = timeout(SPREAD_WAIT / 2, until(have_all_answered)).await;
            until(|| !are_enough()).await;
            join_all(left().map(|node| step.insist_until_done(node))).await;
            until(|| are_enough() && have_all_answered()).await;
        };
        tokio::select! {
            biased;
            () = join_all(sites.iter().map(|site| step.ask_site(site))).then(|_| until(are_enough)) => {}
            () = until(|| are_enough() && have_all_answered()) => {}
            () = ask_the_rest => {}
            _ = sleep(SECOND_WAIT).then(|()| timeout(LAST_WAIT, until(are_enough))) => {}
        }
        if are_enough() { Ok(()) } else { Err(self.peers.unreachable(left())) }
    }
}
