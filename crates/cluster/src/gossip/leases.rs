//! Leases, without which even a node that is [caught up](super::catch_up) judges no right by its gossip map.
//!
//! Invariant: a lease counts from when it was asked for, and only once its holder has every change of rights that its grantor
//! had. A node needs leases of [most sites](super::most_sites). A change that has missed some node is acknowledged only once
//! the nodes of most sites have it, and have [outlasted](Cluster::outlast_leases) the leases that they gave to that node
//! before. So it does not matter who reaches whom, or how long a message takes. `cobble-proofs` checks these rules, and says
//! what they assume.
//!
//! A node that has just returned need not wait to be caught up. Its own site may have given it up, so it needs most sites
//! without that one, and the first lease from each must bring all that the grantor has.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{Date, Format, NodeId, Site, layout::Sites, mutation::rule};
use cobble_peers::{
    TICK,
    rpc::{Call, Router},
};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{GLANCE, GossipRecords, SPREAD_WAIT, pull::pull_wholly};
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
/// This long after the switch to a format with leases, no change is under way that does not outlast them.
const AFTER_THE_SWITCH: Duration = Duration::from_secs(20);

// So the leases that a node gave before it fell silent have ended when a change stops waiting for it.
const _: () = assert!(GRANTED_TERM.as_millis() < SPREAD_WAIT.as_millis());

/// How far a grantor's changes of rights had come.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Cursor {
    /// Random for each start of a node.
    start: u64,
    changes: u64,
}

/// With the cursor of the last lease from this site. A node that is not caught up gives none.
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

/// What this node has from one other site.
#[derive(Default)]
struct Lease {
    held: Option<(Moment, Cursor)>,
    asked: Option<Instant>,
    /// Each try after a failed one goes to the site's next node.
    tries: usize,
}

pub(super) struct Leases {
    started: Instant,
    start: u64,
    of_sites: Mutex<BTreeMap<Site, Lease>>,
    /// When the oldest began of the leases that make up most sites.
    of_most: Mutex<Option<Moment>>,
    /// The same, if this node's site does not count.
    of_most_others: Mutex<Option<Moment>>,
    /// When each node last got one from this node.
    granted: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Leases {
    pub(super) fn new(random: u64) -> Self {
        let (of_sites, of_most, of_most_others, granted) = Default::default();
        Self { started: Instant::now(), start: random, of_sites, of_most, of_most_others, granted }
    }
}

impl Cluster {
    pub(super) fn uses_leases(&self) -> bool {
        self.peers.formats.state().format >= Format::RELEASE_0_4 && rule("rights_need_a_lease")
    }

    /// Whether this node may judge rights by its gossip map, with no trip.
    pub fn judges_by_gossip(&self) -> bool {
        let is_leased = || self.gossip.leases.of_most.lock().is_some_and(|began| self.moment().since(began) < TERM);
        (self.is_caught_up() && (!self.uses_leases() || is_leased())) || self.is_leased_since_its_return()
    }

    fn is_leased_since_its_return(&self) -> bool {
        let Some(began) = *self.gossip.leases.of_most_others.lock() else { return false };
        self.moment().since(began) < TERM && !self.was_away_since(began.0)
    }

    fn moment(&self) -> Moment {
        Moment(Instant::now(), self.time_with_sleep())
    }

    fn grant_lease(&self, holder: NodeId, last: Option<Cursor>) -> Option<Grant> {
        let leases = self.is_caught_up().then_some(&self.gossip.leases)?;
        // First, so that a change which comes too late for the grant finds it noted.
        leases.granted.lock().insert(holder, Instant::now());
        let map = self.gossip.map.read();
        let last = last.filter(|last| last.start == leases.start && rule("lease_lists_the_latest_changes"));
        Some(Grant {
            cursor: Cursor { start: leases.start, changes: map.changes_of_rights },
            changes: last.and_then(|last| map.changes_of_rights_since(last.changes)),
            digest: map.digest,
        })
    }

    /// Resolves once each of these nodes has the records, or holds no lease that this node gave before it had them itself.
    pub(super) async fn outlast_leases(self: &Arc<Self>, records: &GossipRecords, holders: &BTreeSet<NodeId>) {
        let leases = &self.gossip.leases;
        // Before its start it may have given one to anybody.
        let end = |holder| *leases.granted.lock().get(holder).unwrap_or(&leases.started) + GRANTED_TERM;
        let running = holders.iter().map(|holder| (*holder, end(holder))).filter(|&(_, end)| end > Instant::now());
        let running = running.filter(|_| rule("change_outlasts_leases"));
        join_all(running.map(|(holder, end)| timeout_at(end, self.push_until_received(holder, records)))).await;
    }

    /// Has the nearest sites that make most, and one to spare, renew their leases in time.
    fn renew_leases(self: &Arc<Self>, counted: &[Sites], present_since: Instant) {
        let mut links = self.links();
        links.retain(|link| link.up && link.site != *self.site());
        links.sort_by_key(|link| link.round_trip.unwrap_or(Duration::MAX));
        let (mut relied_on, now) = (BTreeSet::new(), self.moment());
        for link in links {
            let is_spare = self.make_most(counted, |site| relied_on.contains(site));
            let (age, turn) = {
                let mut leases = self.gossip.leases.of_sites.lock();
                let lease = leases.entry(link.site.clone()).or_default();
                lease.held.take_if(|(began, _)| began.0 < present_since);
                let age = lease.held.map_or(Duration::MAX, |(began, _)| now.since(began));
                let is_due = age >= RENEW_AFTER && lease.asked.is_none_or(|asked| now.0 - asked >= RETRY_AFTER);
                let turn = is_due.then(|| (lease.tries, lease.held.map(|(_, cursor)| cursor)));
                if is_due {
                    (lease.asked, lease.tries) = (Some(now.0), lease.tries + 1);
                }
                (age, turn)
            };
            if let Some((tries, last)) = turn {
                let (cluster, site) = (self.clone(), link.site.clone());
                self.spawn(async move { drop(timeout(TERM, cluster.renew_lease(site, tries, last)).await) });
            }
            if age < RENEW_AFTER + RETRY_AFTER {
                if is_spare {
                    break;
                }
                relied_on.insert(link.site);
            }
        }
    }

    async fn renew_lease(self: &Arc<Self>, site: Site, tries: usize, last: Option<Cursor>) -> Option<()> {
        let (relays, began) = (self.peers.relays(&site), self.moment());
        let grantor = relays[tries.checked_rem(relays.len())?];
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
            let mut leases = self.gossip.leases.of_sites.lock();
            let lease = leases.entry(site).or_default();
            if lease.held.is_none_or(|(held, _)| held < began) {
                (lease.held, lease.tries) = (Some((began, cursor)), 0);
            }
        }
        self.count_leases(&self.counted_sites(&*self.layout()?));
        Some(())
    }

    /// Whether this node's site and those that pass the test are most.
    pub(super) fn make_most(&self, counted: &[Sites], test: impl Fn(&Site) -> bool) -> bool {
        self.are_most(counted, |site| site == self.site() || test(site))
    }

    fn are_most(&self, counted: &[Sites], test: impl Fn(&Site) -> bool) -> bool {
        counted.iter().all(|sites| sites.are_most(|site, nodes| self.as_named_now(site, nodes, &test)))
    }

    fn count_leases(&self, counted: &[Sites]) {
        let leases = self.gossip.leases.of_sites.lock();
        let began = |site: &Site| leases.get(site).and_then(|lease| lease.held).map(|(began, _)| began);
        let mut moments: Vec<Moment> = leases.keys().filter_map(began).collect();
        moments.sort_unstable();
        let with_most = moments.partition_point(|&since| {
            self.make_most(counted, |site| began(site) >= Some(since)) || !rule("leases_of_most_sites")
        });
        *self.gossip.leases.of_most.lock() = moments[..with_most].last().copied();
        let with_most_others =
            moments.partition_point(|&since| self.are_most(counted, |site| began(site) >= Some(since)));
        *self.gossip.leases.of_most_others.lock() = moments[..with_most_others].last().copied();
    }
}

pub(crate) async fn run(cluster: Arc<Cluster>) {
    let mut switched = Instant::now();
    loop {
        let _ = timeout(TICK, cluster.next_screening()).await;
        if !cluster.uses_leases() {
            switched = Instant::now();
            continue;
        }
        let may_ask = cluster.is_caught_up()
            || cluster.is_screened()
                && switched.elapsed() > AFTER_THE_SWITCH
                && rule("returned_node_takes_leases_at_once");
        let Some((layout, present_since)) = cluster.layout().zip(cluster.present_since()).filter(|_| may_ask) else {
            continue;
        };
        let counted = cluster.counted_sites(&layout);
        cluster.count_leases(&counted);
        cluster.renew_leases(&counted, present_since);
    }
}
