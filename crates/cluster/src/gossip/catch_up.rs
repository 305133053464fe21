//! Knowing whether this node's gossip may be trusted to judge rights, and what to do while it may not.
//!
//! Invariant: a node that is **caught up** holds every change that [was spread to all](super::to_all). It stops being so
//! by itself, once it is out of touch with the other sites or no longer hears [most](super::most_sites), and that is sooner
//! than they stop waiting for it. After that, as after a start, it must pull from a node that is caught up. If there is none,
//! it must pull from every node of most sites, since most had each change. Where absent nodes stand in the way of that, it
//! [reads the registers](super::from_registers).
//!
//! Without enough [leases](super::leases), of which it needs more meanwhile, each record is
//! [read from its register](Cluster::refresh) before it is used.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{Date, Layout, NodeId, Site, mutation::rule};
use cobble_peers::{
    OUT_OF_TOUCH_AFTER, TICK,
    requester::is_urgent,
    rpc::{Call, Router},
};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{
    pull::{ask, pull_wholly},
    screening::AskExpulsions,
};
use crate::{Cluster, Error, Result};

/// How long after a node's return the others may still take it to be away, and not wait for it.
const SETTLING: Duration = Duration::from_secs(2);
/// Time enough to catch up, and short enough to refuse a request within five seconds.
const HEARING_LIMIT: Duration = Duration::from_secs(4);

/// When the latest lookup of a name began, and how it ended.
type LastLookup = Arc<tokio::sync::Mutex<Option<(Instant, Result<()>)>>>;

#[derive(Default)]
pub(super) struct CatchUp {
    presence: Mutex<Presence>,
    /// Only of names that the gossip map has.
    lookups: Mutex<BTreeMap<Bytes, LastLookup>>,
}

#[derive(Default)]
struct Presence {
    /// When this node was last in touch and yet may have been missing changes.
    doubted: Option<Instant>,
    /// [`Cluster::time_with_sleep`] at the latest tick.
    ticked: Option<Date>,
    /// The [`Cluster::present_since`] for which it has caught up.
    caught_up: Option<Instant>,
    /// See [`Cluster::was_only_cut_off`].
    has_its_memory: bool,
}

impl Presence {
    fn has_slept(&self, now: Date) -> bool {
        self.ticked.is_some_and(|ticked| ticked.abs_diff(now) > OUT_OF_TOUCH_AFTER)
    }
}

/// What a node's gossip is good for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum GossipIs {
    CaughtUp,
    /// It has all that it ever saved.
    Intact,
    /// Its disk may be an old one.
    InDoubt,
}

#[derive(Serialize, Deserialize)]
struct AskCaughtUp;

impl Call for AskCaughtUp {
    const ID: u8 = 155;
    type Reply = GossipIs;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskCaughtUp| async move { Ok(cluster.gossip_is()) });
}

/// The nodes of which this one has taken all that they had, and what that was good for.
type Pulled = BTreeMap<NodeId, GossipIs>;

impl Cluster {
    /// A time that jumps when this machine has slept: at once if its kernel knows, and else when it hears the other
    /// sites' clocks. A step of one site's wall clock does not move it, and so costs that site's requests no trip.
    pub(super) fn time_with_sleep(&self) -> Date {
        let date = if rule("clock_step_is_no_sleep") {
            self.peers.date_without_false_jumps()
        } else {
            self.host.runtime.wall_clock()
        };
        date + if rule("suspension_is_absence") { self.host.runtime.time_suspended() } else { Duration::ZERO }
    }

    /// Since when this node has not been stopped, paused or cut off. `None` while it is.
    pub(super) fn present_since(&self) -> Option<Instant> {
        let in_touch = self.peers.health.in_touch_since()?;
        let presence = self.gossip.catch_up.presence.lock();
        let since = presence.doubted.map_or(in_touch, |doubted| doubted.max(in_touch));
        (!presence.has_slept(self.time_with_sleep())).then_some(since)
    }

    /// Whether this node may have missed a change since then.
    pub fn was_away_since(&self, time: Instant) -> bool {
        self.present_since().is_none_or(|since| since > time)
    }

    /// Whether this node holds every change of rights that has been acknowledged.
    pub fn is_caught_up(&self) -> bool {
        self.present_since().is_some_and(|since| self.gossip.catch_up.presence.lock().caught_up == Some(since))
    }

    /// Whether this node was caught up while each grantor spoke for itself, or [has made up for that](Self::make_do_with_a_lease),
    /// and has since been neither stopped nor paused. So it has every change that it has acknowledged, which is all that its leases need.
    pub(super) fn was_only_cut_off(&self) -> bool {
        let has_its_memory = self.gossip.catch_up.presence.lock().has_its_memory;
        has_its_memory && self.present_since().is_some() && self.is_screened() && rule("cut_does_not_stop_a_grantor")
    }

    pub(super) fn note_whether_caught_up(&self) {
        let is_caught_up = self.is_caught_up();
        self.gossip.catch_up.presence.lock().has_its_memory |= is_caught_up;
    }

    /// The last resort of a grantor that cannot catch up after a restart or a pause, and has pulled from all in reach. Its disk
    /// has what it has confirmed itself. Any other change has reached every node, so another grantor's lease has brought it.
    fn make_do_with_a_lease(&self, since: Instant) {
        if self.gossip_is() == GossipIs::Intact
            && self.has_got_a_lease_since(since)
            && !self.was_away_since(since)
            && rule("lease_makes_up_for_catching_up")
        {
            self.gossip.catch_up.presence.lock().has_its_memory = true;
        }
    }

    /// Call it at every tick.
    pub(crate) fn note_presence(&self) {
        let is_heard = |site: &Site| !self.peers.health.is_silent(site);
        let is_in_minority =
            self.layout().is_some_and(|layout| !self.make_most(&self.counted_sites(&layout), is_heard));
        let (mut presence, now) = (self.gossip.catch_up.presence.lock(), self.time_with_sleep());
        if (is_in_minority && rule("minority_is_away")) || presence.has_slept(now) {
            presence.doubted = Some(Instant::now());
        }
        // It may have been resumed from an old snapshot.
        let has_slept = presence.has_slept(now);
        presence.has_its_memory &= !has_slept;
        presence.ticked = Some(now);
        drop(presence);
        if has_slept {
            self.void_cursors();
        }
    }

    /// Once it has returned, this node's copy of a register, if it has one, may be used to judge rights. It takes no
    /// trip while it [judges by gossip](Self::judges_by_gossip). Returns the size of the value if this call has read it, and not shared another's
    /// lookup.
    pub async fn refresh(self: &Arc<Self>, name: &[u8]) -> Result<Option<usize>> {
        if self.judges_by_gossip() || self.gossip.version(name) == 0 || !rule("returning_node_asks_a_quorum") {
            return Ok(None);
        }
        // A choked line ends the leases. All requests would then pile up here, and come all at once when it is free.
        let lookup = Box::pin(self.share_lookup(name));
        if is_urgent() || !rule("lookups_of_rights_are_admitted") { lookup.await } else { self.admit(lookup).await }
    }

    async fn share_lookup(self: &Arc<Self>, name: &[u8]) -> Result<Option<usize>> {
        let arrived = Instant::now();
        let last = self.gossip.catch_up.lookups.lock().entry(Bytes::copy_from_slice(name)).or_default().clone();
        let mut last = last.lock().await;
        if self.judges_by_gossip() {
            return Ok(None);
        }
        if let Some((_, outcome)) = last.as_ref().filter(|(began, _)| *began >= arrived) {
            return outcome.clone().map(|()| None);
        }
        let began = Instant::now();
        let found = Box::pin(self.lookup(name)).await;
        *last = Some((began, found.clone().map(drop)));
        Ok(found?.map(|value| value.len()))
    }

    /// Takes all that most sites know now, or fails. For whatever acts on every record of a kind, since
    /// no register can tell of a name that this node has not heard of.
    pub async fn catch_up(self: &Arc<Self>) -> Result<()> {
        let (layout, mut pulled) = (self.layout().ok_or(Error::NoLayout)?, Pulled::new());
        if self.pull_until(&mut pulled, |pulled| self.covers_a_majority(&layout, pulled)).await {
            return Ok(());
        }
        let is_lacking = |node: &NodeId| !pulled.contains_key(node);
        Err(self.peers.unreachable(layout.nodes.iter().map(|node| node.id).filter(is_lacking)))
    }

    fn gossip_is(&self) -> GossipIs {
        if self.is_caught_up() {
            GossipIs::CaughtUp
        } else if (self.is_ready() && self.not_counting().is_empty()) || self.was_only_cut_off() {
            GossipIs::Intact
        } else {
            GossipIs::InDoubt
        }
    }

    fn covers_a_majority(&self, layout: &Layout, pulled: &Pulled) -> bool {
        self.are_enough(&self.counted_sites(layout), |_, nodes| {
            nodes.iter().any(|node| pulled.get(node) == Some(&GossipIs::CaughtUp) && !self.is_expelled(*node))
                || self.is_whole_site(nodes, |node| pulled.contains_key(&node))
        })
    }

    fn is_whole_site(&self, nodes: &[NodeId], test: impl Fn(NodeId) -> bool) -> bool {
        let mut nodes = nodes.iter().copied().filter(|&node| !self.is_expelled(node)).peekable();
        nodes.peek().is_some() && nodes.all(test)
    }

    /// A node that is not caught up may have missed an expulsion, even its own. So it gives no right before every node
    /// of most sites has answered it. Those that know of the expulsion answer no stolen node, and tell any other.
    ///
    /// Every change of rights waits for this, except an urgent one, which may be a revocation. If it is none, call this first.
    pub async fn hear_most_sites(self: &Arc<Self>) -> Result<()> {
        if self.is_caught_up() || is_urgent() || !rule("returning_node_gives_no_right_alone") {
            return Ok(());
        }
        let (layout, until) = (self.layout().ok_or(Error::NoLayout)?, Instant::now() + HEARING_LIMIT);
        let ask = |node| async move {
            loop {
                match self.peers.call(node, &AskExpulsions).await {
                    Ok(records) => return (node, records),
                    Err(_) => sleep(TICK).await,
                }
            }
        };
        let nodes = || layout.nodes.iter().map(|node| node.id);
        let (mut calls, mut heard) = (nodes().map(ask).collect::<FuturesUnordered<_>>(), BTreeSet::new());
        let counted = self.counted_sites(&layout);
        while !self.is_caught_up()
            && !self.are_enough(&counted, |_, it| self.is_whole_site(it, |it| heard.contains(&it)))
        {
            if Instant::now() >= until {
                return Err(self.peers.unreachable(nodes().filter(|node| !heard.contains(node))));
            }
            match timeout(TICK, calls.next()).await {
                Ok(Some((node, records))) => {
                    if records.iter().any(|(name, record)| self.gossip.version(name) < record.version) {
                        self.screened().await;
                    }
                    if !self.is_expelled(node) {
                        self.take_records(&records);
                    }
                    heard.insert(node);
                }
                Ok(None) => sleep(TICK).await,
                Err(_) => {}
            }
        }
        Ok(())
    }

    pub(crate) fn first_relays(&self) -> Vec<NodeId> {
        self.peers.membership.sites().iter().filter_map(|site| self.peers.relays(site).first().copied()).collect()
    }

    /// Pulls from one node of each site, and then from all the others. Returns true as soon as that `is_enough`.
    async fn pull_until(self: &Arc<Self>, pulled: &mut Pulled, is_enough: impl Fn(&Pulled) -> bool) -> bool {
        let pull = |node| async move {
            let is = ask(self, node, &AskCaughtUp).await.ok().filter(|&is| is != GossipIs::InDoubt)?;
            pull_wholly(self, node).await.ok().map(|()| (node, is))
        };
        pulled.extend(Some((self.id(), self.gossip_is())).filter(|&(_, is)| is != GossipIs::InDoubt));
        let relays = self.first_relays();
        let others = self.nodes().iter().map(|node| node.id).filter(|node| !relays.contains(node)).collect();
        for mut nodes in [relays, others] {
            nodes.retain(|&node| node != self.id() && !pulled.contains_key(&node) && !self.peers.is_away(node));
            let mut pulls: FuturesUnordered<_> = nodes.into_iter().map(pull).collect();
            while !is_enough(pulled)
                && let Some(done) = pulls.next().await
            {
                pulled.extend(done);
            }
        }
        is_enough(pulled)
    }
}

/// Catches up after each return. `learn_layout` gets the latest layout from its voters.
pub(crate) async fn run<F: Future<Output = Result<()>>>(cluster: Arc<Cluster>, learn_layout: fn(Arc<Cluster>) -> F) {
    let mut progress = None;
    loop {
        sleep(TICK).await;
        if cluster.judges_by_gossip() {
            cluster.gossip.catch_up.lookups.lock().clear();
        }
        let since = cluster.present_since().filter(|since| since.elapsed() >= SETTLING && !cluster.is_caught_up());
        let Some((since, layout)) = since.zip(cluster.layout()) else { continue };
        let (mut pulled, mut compared) =
            progress.take().filter(|(of, _)| *of == since).map(|(_, it)| it).unwrap_or_default();
        let is_enough = |pulled: &Pulled| {
            let is_a_witness = |(&node, &is): (&NodeId, &GossipIs)| {
                is == GossipIs::CaughtUp || (node != cluster.id() && !rule("witness_must_be_caught_up"))
            };
            pulled.iter().any(is_a_witness) || cluster.covers_a_majority(&layout, pulled)
        };
        let is_caught_up = cluster.pull_until(&mut pulled, is_enough).await || {
            let (pulled, learn_layout) = (pulled.keys().copied().collect(), learn_layout(cluster.clone()));
            cluster.catch_up_without_the_absent(&layout, &pulled, &mut compared, learn_layout).await
        };
        if is_caught_up {
            cluster.gossip.catch_up.presence.lock().caught_up = Some(since);
            tracing::debug!("this node has caught up with the cluster's keys and buckets");
        } else {
            cluster.make_do_with_a_lease(since);
            // These are asked again, in case one has caught up meanwhile.
            cluster.first_relays().iter().for_each(|node| _ = pulled.remove(node));
            if layout.does_without_some() {
                pulled.retain(|&node, _| layout.voter(node).is_none());
            }
            progress = Some((since, (pulled, compared)));
            sleep(SETTLING).await;
        }
    }
}
