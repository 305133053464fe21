//! Leases, without which even a node that is [caught up](super::catch_up) judges no right by its gossip map.
//!
//! Invariant: a lease counts from when it was asked for, and only once its holder has the [changes](super::changes) that its grantor
//! lists. A node needs leases from a quorum of [grantors](super::grantors). A change that has missed some node is acknowledged
//! only once a quorum has it, and has [outlasted](Cluster::outlast_leases) the leases that it gave to that node before. So it
//! does not matter who reaches whom, or how long a message takes. `cobble-proofs` checks these rules, and says what they assume.
//!
//! A node that has just returned need not wait to be caught up, since the first lease from each grantor brings all that the
//! grantor has. But unless it was only cut off, it gives no lease, not even to itself, until it has caught up or has failed to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{
    Date, Layout, NodeId,
    id::short_hash,
    layout::{Grantors, Voters},
    mutation::rule,
};
use cobble_peers::{
    TICK,
    rpc::{Call, Router},
};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{GLANCE, GossipRecords, SPREAD_WAIT, changes::Cursor, grantors::nodes_of, pull::pull_wholly};
use crate::Cluster;

/// How long a lease lasts for its holder.
const TERM: Duration = Duration::from_millis(3500);
/// And for its grantor, whose clock may be slewed by a tenth.
const GRANTED_TERM: Duration = Duration::from_millis(3900);
/// That leaves time for a second try.
const RENEW_AFTER: Duration = Duration::from_millis(1400);
const RETRY_AFTER: Duration = Duration::from_millis(900);
/// A change that the grantor has and the holder lacks is probably on its way. After this it is pulled.
const PUSH_WAIT: Duration = Duration::from_millis(500);

// So the leases that a node gave before it fell silent have ended when a change stops waiting for it.
const _: () = assert!(GRANTED_TERM.as_millis() < SPREAD_WAIT.as_millis());

/// With the cursor of the last lease from this grantor.
#[derive(Serialize, Deserialize)]
struct AskLease(Option<Cursor>);

#[derive(Serialize, Deserialize)]
struct Grant {
    cursor: Cursor,
    /// The names and versions that have changed since the holder's cursor, if the grantor still knows them.
    changes: Option<Vec<(Bytes, u64)>>,
    digest: u64,
}

impl Call for AskLease {
    const ID: u8 = 230;
    type Reply = Option<Grant>;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, from, AskLease(last)| async move { Ok(cluster.grant_lease(from, last)) });
}

/// By the monotonic clock, which stands still while the machine sleeps, and [`Cluster::time_with_sleep`], which can go back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Moment(Instant, Date);

impl Moment {
    fn since(self, earlier: Self) -> Duration {
        (self.0 - earlier.0).max(self.1.abs_diff(earlier.1))
    }
}

/// What this node has from one grantor.
#[derive(Default)]
struct Lease {
    held: Option<(Moment, Cursor)>,
    asked: Option<Instant>,
    /// Since the last one that succeeded.
    tries: usize,
}

pub(super) struct Leases {
    started: Instant,
    of_grantors: Mutex<BTreeMap<NodeId, Lease>>,
    /// When the oldest began of the leases that make up a quorum.
    of_quorum: Mutex<Option<Moment>>,
    /// The sets of grantors of which a quorum is needed, each with the last time at which it was in force or proposed.
    needed: Mutex<Vec<(Grantors, Instant)>>,
    /// When each node last got one from this node.
    granted: Mutex<BTreeMap<NodeId, Instant>>,
    /// Whether [`Cluster::recall_changes`] has ended.
    has_recalled: AtomicBool,
}

impl Leases {
    pub(super) fn new() -> Self {
        let (of_grantors, of_quorum, needed, granted, has_recalled) = Default::default();
        let started = Instant::now();
        Self { started, of_grantors, of_quorum, needed, granted, has_recalled }
    }
}

impl Cluster {
    /// Whether this node may judge rights by its gossip map, with no trip.
    pub fn judges_by_gossip(&self) -> bool {
        if !rule("rights_need_a_lease") {
            return self.is_caught_up();
        }
        let Some(began) = *self.gossip.leases.of_quorum.lock() else { return false };
        self.moment().since(began) < TERM && !self.was_away_since(began.0)
    }

    fn moment(&self) -> Moment {
        Moment(Instant::now(), self.time_with_sleep())
    }

    fn may_grant(&self) -> bool {
        (self.is_caught_up() || self.was_only_cut_off()) && self.has_recalled_changes()
    }

    /// Whether it has asked another grantor for one since then.
    pub(super) fn has_got_a_lease_since(&self, time: Instant) -> bool {
        let leases = &self.gossip.leases;
        leases.of_grantors.lock().values().any(|lease| lease.held.is_some_and(|(began, _)| began.0 >= time))
    }

    pub(super) fn has_recalled_changes(&self) -> bool {
        self.gossip.leases.has_recalled.load(Relaxed)
    }

    /// Lets this node give leases. Call it once it is known to have lost no change that it had acknowledged as a grantor.
    pub(crate) fn note_changes_are_recalled(&self) {
        self.gossip.leases.has_recalled.store(true, Relaxed);
    }

    fn grant_lease(&self, holder: NodeId, last: Option<Cursor>) -> Option<Grant> {
        let leases = self.may_grant().then_some(&self.gossip.leases)?;
        // First, so that a change which comes too late for the grant finds it noted.
        leases.granted.lock().insert(holder, Instant::now());
        let map = self.gossip.map.read();
        let last = last.filter(|_| rule("lease_lists_the_latest_changes"));
        let changes = last.and_then(|last| map.changes.since(last, holder));
        Some(Grant { cursor: map.changes.cursor(), changes, digest: map.digest })
    }

    /// Has each holder compare its whole map with this node's, for its next lease.
    pub(super) fn void_cursors(&self) {
        self.gossip.map.write().changes.forget(self.random());
    }

    /// Resolves once each of these nodes has the records, or holds no lease that this node gave before it had them itself.
    pub(super) async fn outlast_leases(self: &Arc<Self>, records: &GossipRecords, holders: &BTreeSet<NodeId>) {
        let leases = &self.gossip.leases;
        // First, so that each grant lists them or is outlasted.
        self.gossip.map.write().changes.note_missed(records, holders);
        // Before its start it may have given one to anybody.
        let end = |holder| *leases.granted.lock().get(holder).unwrap_or(&leases.started) + GRANTED_TERM;
        let running = holders.iter().map(|holder| (*holder, end(holder))).filter(|&(_, end)| end > Instant::now());
        let running = Vec::from_iter(running.filter(|_| rule("change_outlasts_leases")));
        // A push only shortens the wait. That is not worth a copy from every grantor unless a right may be ending.
        if self.gossip.map.read().changes.has_replaced(records) || !rule("grantors_push_no_new_records") {
            join_all(running.into_iter().map(|(it, end)| timeout_at(end, self.push_unless_held(it, records)))).await;
        } else if let Some(last) = running.into_iter().map(|(_, end)| end).max() {
            sleep_until(last).await;
        }
    }

    /// Former grantors are needed for one more term, since the new ones may have given leases before they took over.
    fn needed_grantors(&self, layout: &Layout) -> Vec<Grantors> {
        let (current, now) = (self.grantors(layout), Instant::now());
        let mut needed = self.gossip.leases.needed.lock();
        needed.retain(|(sites, seen)| now - *seen < GRANTED_TERM && !current.contains(sites));
        needed.extend(current.into_iter().map(|sites| (sites, now)));
        needed.iter().map(|(sites, _)| sites.clone()).collect()
    }

    /// Has the nearest sites that make a quorum, and one to spare, renew their leases in time.
    fn renew_leases(self: &Arc<Self>, needed: &[Grantors], present_since: Instant) {
        let all = nodes_of(needed);
        self.gossip.leases.of_grantors.lock().retain(|grantor, lease| {
            lease.held.take_if(|(began, _)| began.0 < present_since);
            all.contains(grantor)
        });
        let links = self.links();
        let distance = |node: &NodeId| match self.peers.site_of(*node)? {
            site if site == *self.site() => Some(Duration::ZERO),
            site => links.iter().find(|it| it.site == site && it.up).map(|it| it.round_trip.unwrap_or(Duration::MAX)),
        };
        for grantors in needed {
            let in_reach =
                grantors.voters.by_site.values().filter_map(|nodes| Some((nodes.iter().find_map(distance)?, nodes)));
            let mut relied_on = BTreeSet::new();
            for (_, nodes) in BTreeSet::from_iter(in_reach) {
                let is_spare = grantors.is_quorum(|node| relied_on.contains(&node));
                relied_on.extend(self.renew_in_site(nodes));
                if is_spare && Voters::is_majority(nodes, |node| relied_on.contains(&node)) {
                    break;
                }
            }
        }
    }

    /// Keeps leases from a majority of one site's grantors. Returns those whose leases are not overdue.
    fn renew_in_site(self: &Arc<Self>, grantors: &[NodeId]) -> Vec<NodeId> {
        let (mut order, now) = (grantors.to_vec(), self.moment());
        // Each node prefers other grantors, which spreads the work.
        order.sort_by_cached_key(|&node| (node != self.id(), short_hash(&[&node.0, &self.id().0])));
        let (mut timely, mut awaited) = (Vec::new(), Vec::new());
        for grantor in order {
            if Voters::is_majority(grantors, |node| timely.contains(&node) || awaited.contains(&node)) {
                break;
            }
            if grantor == self.id() {
                timely.extend(self.may_grant().then_some(grantor));
                continue;
            }
            let mut leases = self.gossip.leases.of_grantors.lock();
            let lease = leases.entry(grantor).or_default();
            let age = lease.held.map_or(Duration::MAX, |(began, _)| now.since(began));
            if age >= RENEW_AFTER && lease.asked.is_none_or(|asked| now.0 - asked >= RETRY_AFTER) {
                (lease.asked, lease.tries) = (Some(now.0), lease.tries + 1);
                let (cluster, last) = (self.clone(), lease.held.map(|(_, cursor)| cursor));
                self.spawn(async move { drop(timeout(TERM, cluster.renew_lease(grantor, last)).await) });
            }
            if age < RENEW_AFTER + RETRY_AFTER {
                timely.push(grantor);
            } else if lease.held.is_none() && lease.tries == 1 {
                awaited.push(grantor);
            }
        }
        timely
    }

    async fn renew_lease(self: &Arc<Self>, grantor: NodeId, last: Option<Cursor>) -> Option<()> {
        let began = self.moment();
        let Grant { cursor, changes, digest } = self.peers.call(grantor, &AskLease(last)).await.ok()??;
        let has = |(name, version): &(Bytes, u64)| self.gossip.version(name) >= *version;
        let has_all = || self.gossip.digest() == digest || changes.as_ref().is_some_and(|it| it.iter().all(has));
        let until = Instant::now() + PUSH_WAIT;
        while !has_all() && rule("lease_needs_the_grantors_changes") {
            if changes.is_none() || Instant::now() >= until {
                pull_wholly(self, grantor).await.ok()?;
                break;
            }
            sleep(GLANCE).await;
        }
        {
            let mut leases = self.gossip.leases.of_grantors.lock();
            let lease = leases.entry(grantor).or_default();
            if lease.held.is_none_or(|(held, _)| held < began) {
                (lease.held, lease.tries) = (Some((began, cursor)), 0);
            }
        }
        self.count_leases(&self.needed_grantors(&*self.layout()?));
        Some(())
    }

    fn count_leases(&self, needed: &[Grantors]) {
        let own = self.may_grant().then(|| (self.id(), self.moment()));
        let leases = self.gossip.leases.of_grantors.lock();
        let held = leases.iter().filter_map(|(grantor, lease)| Some((*grantor, lease.held?.0)));
        let began: BTreeMap<NodeId, Moment> = held.chain(own).collect();
        let mut moments: Vec<Moment> = began.values().copied().collect();
        moments.sort_unstable();
        let is_taken_on_trust =
            |node| !rule("own_site_gives_leases_too") && self.peers.site_of(node).as_ref() == Some(self.site());
        let with_quorum = moments.partition_point(|since| {
            let counts = |node| began.get(&node) >= Some(since) || is_taken_on_trust(node);
            needed.iter().all(|grantors| grantors.is_quorum(counts)) || !rule("leases_of_most_sites")
        });
        *self.gossip.leases.of_quorum.lock() = moments[..with_quorum].last().copied();
    }
}

pub(crate) async fn run(cluster: Arc<Cluster>) {
    let grantor = cluster.clone();
    cluster.spawn(async move {
        grantor.recall_changes().await;
        grantor.note_changes_are_recalled();
    });
    loop {
        let _ = timeout(TICK, cluster.next_screening()).await;
        cluster.note_whether_caught_up();
        let may_ask = cluster.is_caught_up() || cluster.is_screened() && rule("returned_node_takes_leases_at_once");
        let Some((layout, present_since)) = cluster.layout().zip(cluster.present_since()).filter(|_| may_ask) else {
            continue;
        };
        let needed = cluster.needed_grantors(&layout);
        cluster.count_leases(&needed);
        cluster.renew_leases(&needed, present_since);
    }
}
