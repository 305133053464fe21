//! Telling each site's **contact** of trouble with that site's own nodes and disks, once.
//!
//! Three nodes in three sites are the **watchers**, and take turns by the cluster's time, since any of them may die or be
//! kept from sending by its provider. What was sent is in the gossip map, and so is who is sending. So a message is repeated only if its sender
//! dies, or is cut off, just as it has sent it. `journal/decisions/contacts.md` has the alternatives.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{NodeId, layout::Sites, record};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{Lookout, channel::Channel};
use crate::{
    Admin,
    api::{Finding, Status},
    words::short,
};

const WATCHERS: usize = 3;
/// A turn is a tenth of the delay, within these bounds. Messages leave as it begins, and all watchers look halfway.
const TURN: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(60));

record!(const TOLD: BTreeSet<String> = "findings that a contact was told");
record!(const SENDER: Option<NodeId> = "node that is telling a contact");

/// The first node that is up in each of three sites. There are none on the small side of a cut, where all others seem away.
fn watchers(admin: &Admin) -> Vec<NodeId> {
    let cluster = &admin.cluster;
    let has_contacts =
        admin.front.names.settings().sites.values().any(|site| site.email.is_some() || site.ntfy.is_some());
    let Some(layout) = cluster.layout().filter(|_| has_contacts) else {
        return Vec::new();
    };
    let sites = Sites::of(&layout);
    let first_up = |nodes: &[NodeId]| {
        nodes.iter().copied().filter(|&node| cluster.is_up(node)).min_by_key(|&node| !cluster.is_at_work(node))
    };
    let firsts: BTreeSet<NodeId> = sites.nodes.values().filter_map(|nodes| first_up(nodes)).collect();
    firsts.into_iter().take(if sites.are_most(|_, nodes| first_up(nodes).is_some()) { WATCHERS } else { 0 }).collect()
}

/// What one watcher has seen.
struct Watch {
    delay: Duration,
    began: Instant,
    looked: Instant,
    /// When each finding was first seen since it was last absent, and when it was last seen.
    seen: BTreeMap<String, (Instant, Instant)>,
}

impl Watch {
    fn new(delay: Duration, now: Instant) -> Self {
        Self { delay, began: now, looked: now, seen: BTreeMap::new() }
    }

    fn note<'a>(&mut self, names: impl Iterator<Item = &'a str>, now: Instant) {
        for name in names {
            let since = self.seen.get(name).filter(|(_, last)| *last == self.looked).map_or(now, |(first, _)| *first);
            self.seen.insert(name.into(), (since, now));
        }
        self.seen.retain(|_, (_, last)| now - *last <= self.delay);
        self.looked = now;
    }

    fn has_lasted(&self, name: &str) -> bool {
        self.seen.get(name).is_some_and(|&(first, last)| last == self.looked && last - first >= self.delay)
    }

    /// A trouble that comes and goes is one trouble.
    fn is_over(&self, name: &str) -> bool {
        !self.seen.contains_key(name) && self.looked - self.began >= self.delay
    }
}

pub(crate) async fn run(admin: Arc<Admin>) {
    loop {
        let delay = admin.cluster.tuning().contact_after;
        let turn = (delay / 10).clamp(TURN.0, TURN.1);
        let micros = turn.as_micros() as u64;
        sleep(turn).await;
        let (mut lookout, mut watch) = (Lookout::default(), Watch::new(delay, Instant::now()));
        let mut complaints = BTreeSet::new();
        while watchers(&admin).contains(&admin.cluster.id()) && admin.cluster.tuning().contact_after == delay {
            let (status, is_unseen) = lookout.look(&admin).await;
            watch.note(lookout.in_force.iter().map(|finding| &*finding.name), Instant::now());
            let now = admin.cluster.now().micros();
            sleep(Duration::from_micros(micros - now % micros)).await;
            let watchers = watchers(&admin);
            if (now / micros).checked_rem(watchers.len() as u64).map(|it| watchers[it as usize])
                == Some(admin.cluster.id())
            {
                let is_over = |name: &str| watch.is_over(name) && !is_unseen(name);
                let lasting = Vec::from_iter(lookout.in_force.iter().filter(|finding| watch.has_lasted(&finding.name)));
                let failures = tell_all(&admin, &status, &lasting, &is_over).await;
                failures.difference(&complaints).for_each(|why| tracing::warn!("{why}; nodes will keep trying"));
                complaints = failures;
            }
            sleep(turn / 2).await;
        }
    }
}

/// Returns what failed.
async fn tell_all(
    admin: &Admin,
    status: &Status,
    lasting: &[&Finding],
    is_over: &(impl Fn(&str) -> bool + Sync),
) -> BTreeSet<String> {
    let (settings, mut deliveries) = (admin.front.names.settings(), Vec::new());
    for site in status.sites.iter().map(|site| &site.site) {
        for channel in Channel::all_of(&settings, &admin.front.names.label(site)) {
            let (way, gossip) = (channel.name(), admin.cluster.gossip());
            let [name, claim] = ["told", "telling"].map(|it| format!("{it}/{site}/{way}").into_bytes());
            let sender = gossip.get(&claim).and_then(|sender| SENDER.decode(&sender).ok()?);
            if sender.is_some_and(|node| node != admin.cluster.id() && watchers(admin).contains(&node)) {
                continue;
            }
            let publish =
                |name: &[u8], value| admin.cluster.publish_soon(name, gossip.version(name).saturating_add(1), value);
            let before = gossip.get(&name).and_then(|told| TOLD.decode(&told).ok()).unwrap_or_default();
            let mut told: BTreeSet<String> = before.iter().filter(|name| !is_over(name)).cloned().collect();
            let own = lasting.iter().copied().filter(|finding| finding.site(status) == Some(site));
            let news: Vec<&Finding> = own.filter(|finding| told.insert(finding.name.clone())).collect();
            let text = (!news.is_empty()).then(|| describe(&news, status));
            deliveries.extend((told != before || sender.is_some()).then_some(async move {
                let name_sender = |node| publish(&claim, SENDER.encode(&node));
                let mut sent = Ok(());
                if let Some(text) = text {
                    name_sender(Some(admin.cluster.id()));
                    sent = channel.send(format!("Cobble needs you in {site}"), text).await;
                }
                if sent.is_ok() {
                    publish(&name, TOLD.encode(&told));
                }
                name_sender(None);
                sent.map_err(|why| format!("cannot tell the contact of {site} by {way}: {why}"))
            }));
        }
    }
    join_all(deliveries).await.into_iter().filter_map(Result::err).collect()
}

fn describe(findings: &[&Finding], status: &Status) -> String {
    let paragraph = |finding: &&Finding| {
        let host = finding.node(status).and_then(|node| node.host_name.as_ref());
        let host = host.map(|host| format!(" It is the machine named {host}.")).unwrap_or_default();
        format!("{}{host}\n{}\n\n", finding.problem, finding.advice)
    };
    let text: String = findings.iter().map(paragraph).collect();
    format!("{text}{}\nSent by node {} in {}, once.", status.summary, short(&status.node_id), status.site)
}

#[test]
fn a_finding_must_last_to_be_told_and_stay_away_to_be_over() {
    let start = Instant::now();
    let mut watch = Watch::new(Duration::from_secs(600), start);
    let mut at = |minutes: u64, is_seen: bool| {
        watch.note(is_seen.then_some("away").into_iter(), start + Duration::from_secs(60 * minutes));
        (watch.has_lasted("away"), watch.is_over("away"))
    };
    assert_eq!(at(1, false), (false, false), "a new watcher cannot say that anything is over");
    assert_eq!([at(2, true), at(8, false), at(9, true), at(15, true)], [(false, false); 4]);
    assert_eq!([at(19, true), at(25, false), at(30, false)], [(true, false), (false, false), (false, true)]);
}
