//! Surveys: asking every reachable node for a report, for `status`, `doctor` and the dashboard.
//!
//! A survey crosses the WAN once for each site: one node there asks the others over the LAN, and shares their answers
//! for a moment among all who ask. Nothing is sent while nobody asks. What a node reports is not this crate's business,
//! and nothing that the cluster does depends on it.
//!
//! Some lines pass small packets, and so heartbeats, but no full ones. A site behind such a line can carry no upload. So
//! each survey also sends full packets there and back, and a site that fails this counts as silent. With them it
//! learns which sites reach each other only through a third. Any one node may be behind such a path too, so each is
//! tried that has not passed lately.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use cobble_host::net::Way;
use cobble_model::{
    NodeId, Site,
    layout::{SitePair, site_pair},
};
use cobble_peers::rpc::{Call, Failure, Refusal, Router};
use futures::future::{join_all, try_join};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use crate::{
    Cluster,
    paths::{Paths, outside_relays},
};

/// How long a site's answers are shared.
const FRESH_FOR: Duration = Duration::from_millis(500);
pub(crate) const LAN_TIMEOUT: Duration = Duration::from_millis(500);
/// The LAN's wait, a handshake and two of the longest round trips.
pub(crate) const WAN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node that has passed full packets is not tried again. With 120 nodes, that is 12 kB/s at most.
const WIDE_FOR: Duration = Duration::from_secs(30);
/// More than any one packet carries.
const PADDING: [u8; 1400] = [0; _];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Depth {
    /// Only what is wrong, so that a healthy cluster answers with next to nothing.
    Brief,
    Full,
}

type Reporter = Box<dyn Fn(Depth) -> Option<Bytes> + Send + Sync>;

/// The nodes' reports. A node that is in neither list answered that it has nothing to report.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Survey {
    pub reports: Vec<(NodeId, Bytes)>,
    /// The nodes that were not heard from in time. Nothing may be assumed about them.
    pub silent: Vec<NodeId>,
}

impl Survey {
    fn with_silent(mut self, nodes: &[NodeId]) -> Self {
        self.reports.retain(|(node, _)| !nodes.contains(node));
        self.silent.retain(|node| !nodes.contains(node));
        self.silent.extend(nodes);
        self
    }

    fn note(&mut self, node: NodeId, answer: Option<Option<Bytes>>) {
        match answer {
            Some(report) => self.reports.extend(report.map(|report| (node, report))),
            None => self.silent.push(node),
        }
    }
}

/// What the latest survey found of the paths between sites.
#[derive(Clone, Default)]
pub struct WeakPaths {
    /// The sites that answered small packets, but no full ones.
    pub narrow: BTreeSet<Site>,
    /// Each site without which two others could not talk, with such a pair.
    pub only_relays: BTreeMap<Site, SitePair>,
    /// Each node outside the layout that relays, or could, for a pair of sites that have no relay within it.
    pub outside_relays: BTreeMap<NodeId, SitePair>,
    /// The sites of the layout that have not said which relays they need, so that it may be any node.
    pub with_unknown_relays: BTreeSet<Site>,
    /// For each site, those with which some node of it exchanges no full packets, although both answer here.
    pub unreached: BTreeMap<Site, BTreeSet<Site>>,
    /// The nodes between which that was found.
    pub narrow_pairs: Vec<[NodeId; 2]>,
    /// The nodes that run on two machines at once.
    pub twins: BTreeSet<NodeId>,
}

/// What came of the last full packets to a node. The least is the most due.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trial {
    Failed,
    Untried,
    Passed(Instant),
}

impl Trial {
    pub(crate) fn has_passed_lately(self) -> bool {
        matches!(self, Self::Passed(when) if when.elapsed() < WIDE_FOR)
    }
}

/// How one node gets to the other sites.
#[derive(Default, Serialize, Deserialize)]
struct Ways {
    /// Those that it reaches only through another, with that one.
    relayed: BTreeMap<Site, Site>,
    /// Those that could relay for it.
    relays: BTreeSet<Site>,
}

fn only_relays(ways: &BTreeMap<&Site, Ways>) -> BTreeMap<Site, SitePair> {
    let mut found = BTreeMap::new();
    for (&from, here) in ways {
        for (to, relay) in &here.relayed {
            let is_a_choice = |there: &Ways| here.relays.intersection(&there.relays).any(|other| other != relay);
            if ![from, to].contains(&relay) && ways.get(to).is_some_and(|there| !is_a_choice(there)) {
                found.insert(relay.clone(), site_pair(from, to));
            }
        }
    }
    found
}

#[derive(Default)]
pub(crate) struct Surveys {
    reporter: OnceLock<Reporter>,
    /// The other nodes of this site, as last asked at each depth.
    recent: [Mutex<Option<(Instant, Survey)>>; 2],
    weak_paths: parking_lot::Mutex<WeakPaths>,
    /// The sites that needed no relay when they last answered.
    unrelayed: parking_lot::Mutex<BTreeSet<Site>>,
    trials: parking_lot::Mutex<BTreeMap<NodeId, Trial>>,
}

#[derive(Serialize, Deserialize)]
struct SurveyNode(Depth);

impl Call for SurveyNode {
    const ID: u8 = 112;
    type Reply = Option<Bytes>;
}

#[derive(Serialize, Deserialize)]
struct SurveySite(Depth);

impl Call for SurveySite {
    const ID: u8 = 113;
    type Reply = Survey;
}

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const ID: u8 = 116;
    type Reply = (Ways, Bytes);
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    crate::copies_in_reach::routes(router);
    crate::paths::routes(router);
    router.on(|cluster, _, Echo(padding)| async move { Ok((cluster.ways(), padding)) });
    router.on(|cluster, _, SurveyNode(depth)| async move { cluster.own_report(depth).ok_or(Refusal::Busy) });
    router.on(|cluster, _, SurveySite(depth)| async move { Ok(cluster.survey_own_site(depth).await) });
}

impl Cluster {
    /// Says how this node answers surveys. Only the first call counts.
    pub fn report_with(&self, reporter: impl Fn(Depth) -> Option<Bytes> + Send + Sync + 'static) {
        self.surveys.reporter.get_or_init(|| Box::new(reporter));
    }

    pub async fn survey(self: &Arc<Self>, depth: Depth) -> Survey {
        let mut sites = BTreeMap::<Site, Vec<NodeId>>::new();
        self.nodes().into_iter().for_each(|record| sites.entry(record.site).or_default().push(record.id));
        let ask_through = async |site: &Site, nodes: &[NodeId], speaker: NodeId| {
            let late = Instant::now() + LAN_TIMEOUT;
            let relay = if site == self.site() { self.id() } else { speaker };
            let (answer, tried, choked) = futures::join!(
                timeout(WAN_TIMEOUT, self.peers.call(relay, &SurveySite(depth))),
                try_join(async { self.echo(relay).await.ok_or(()) }, async { self.paths_of(speaker).await.ok_or(()) }),
                self.choked(nodes.iter().copied().filter(|&node| node != relay)),
            );
            let is_wide = tried.is_ok();
            let answer = answer.ok().and_then(Result::ok).map(|answer| answer.with_silent(&choked));
            // A full report is itself too long for such a line.
            let is_heard = self.is_up(relay) && self.peers.health.has_answered_since(site, late);
            let is_narrow = !is_wide && (answer.is_some() || is_heard);
            (answer.filter(|_| is_wide), is_narrow, tried.ok())
        };
        let ask = async |site: &Site, nodes: &[NodeId]| {
            // Everybody picks the same node of a site, so that they share its answers.
            let mut speakers = Vec::from_iter(nodes.iter().copied().filter(|&node| self.is_up(node)));
            speakers.sort_by_key(|&node| (!self.shows_life(node), !self.is_in_layout(node), node != self.id()));
            let first = ask_through(site, nodes, *speakers.first()?).await;
            // A node that has just died still seems up, and its silence says nothing about the rest of its site.
            match speakers.get(1).filter(|&&next| first.0.is_none() && self.is_up(next)) {
                Some(&next) => Some(ask_through(site, nodes, next).await),
                None => Some(first),
            }
        };
        let (mut answers, mut narrow, mut ways) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
        let mut paths = BTreeMap::new();
        for (site, found) in sites.keys().zip(join_all(sites.iter().map(|(site, nodes)| ask(site, nodes))).await) {
            let (answer, is_narrow, tried) = found.unwrap_or_default();
            answers.push(answer);
            narrow.extend(is_narrow.then(|| site.clone()));
            if let Some((its_ways, its_paths)) = tried {
                ways.extend(its_ways.map(|its_ways| (site, its_ways)));
                paths.extend(its_paths.map(|its_paths| (site, its_paths)));
            }
        }
        let mut survey = Survey::default();
        for (answer, nodes) in answers.into_iter().zip(sites.values()) {
            let part = answer.unwrap_or(Survey { reports: Vec::new(), silent: nodes.clone() });
            survey.reports.extend(part.reports);
            survey.silent.extend(part.silent);
        }
        *self.surveys.weak_paths.lock() = WeakPaths { narrow, ..self.weak_paths_given(&ways, &paths, &survey.silent) };
        survey
    }

    fn weak_paths_given(
        &self,
        ways: &BTreeMap<&Site, Ways>,
        paths: &BTreeMap<&Site, Paths>,
        silent: &[NodeId],
    ) -> WeakPaths {
        let needs_no_relay = |site: &Site| {
            ways.get(site).is_some_and(|it| it.relayed.is_empty())
                && paths.values().all(|it| !it.relayed.contains(site))
        };
        let mut unrelayed = self.surveys.unrelayed.lock();
        unrelayed.retain(|site| !ways.contains_key(site));
        unrelayed.extend(ways.keys().copied().filter(|site| needs_no_relay(site)).cloned());
        let sites = self.nodes().into_iter().filter(|node| self.is_in_layout(node.id)).map(|node| node.site);
        let mut found = WeakPaths {
            only_relays: only_relays(ways),
            outside_relays: outside_relays(paths),
            with_unknown_relays: sites.filter(|site| !paths.contains_key(site) && !unrelayed.contains(site)).collect(),
            ..WeakPaths::default()
        };
        // The paths lead only to nodes of the layout, so no other shows that they are to blame.
        let serves = |node: &NodeId| self.is_in_layout(*node) && self.is_up(*node) && !silent.contains(node);
        let answers = |site: &Site| self.peers.membership.in_site(site).iter().any(serves);
        for (&from, Paths { unreached, flaws, .. }) in paths {
            let pairs = flaws.narrow.iter().filter(|pair| pair.iter().all(|node| !silent.contains(node)));
            let narrow = pairs.clone().filter_map(|&[_, to]| self.peers.site_of(to));
            for to in unreached.iter().filter(|to| answers(to)).cloned().chain(narrow) {
                found.unreached.entry(from.clone()).or_default().insert(to);
            }
            found.narrow_pairs.extend(pairs);
            found.twins.extend(&flaws.twins);
        }
        found
    }

    /// `None` if full packets do not get there and back.
    async fn echo(self: &Arc<Self>, node: NodeId) -> Option<Option<Ways>> {
        match timeout(WAN_TIMEOUT, self.peers.call(node, &Echo(Bytes::from_static(&PADDING)))).await {
            Err(_) | Ok(Err(Failure::Unreachable)) => None,
            Ok(reply) => Some(reply.ok().map(|(ways, _)| ways)),
        }
    }

    /// Those of the nodes that seem up, and pass no full packets.
    pub(crate) async fn choked(self: &Arc<Self>, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let due = nodes.filter(|&node| self.is_up(node) && !self.last_trial(node).has_passed_lately());
        let fails = async |node| {
            let has_passed = self.echo(node).await.is_some();
            let trial = if has_passed { Trial::Passed(Instant::now()) } else { Trial::Failed };
            self.surveys.trials.lock().insert(node, trial);
            (!has_passed).then_some(node)
        };
        join_all(due.map(fails)).await.into_iter().flatten().collect()
    }

    pub(crate) fn last_trial(&self, node: NodeId) -> Trial {
        self.surveys.trials.lock().get(&node).copied().unwrap_or(Trial::Untried)
    }

    pub fn weak_paths(&self) -> WeakPaths {
        self.surveys.weak_paths.lock().clone()
    }

    fn ways(&self) -> Ways {
        let (mut ways, mut direct) = (Ways::default(), BTreeSet::new());
        for node in self.nodes().into_iter().filter(|node| node.site != *self.site()) {
            match self.host.net.way_to(node.id) {
                Some(Way::Direct { can_relay }) => {
                    ways.relays.extend(can_relay.then(|| node.site.clone()));
                    direct.insert(node.site);
                }
                Some(Way::Through(relay)) => ways.relayed.extend(self.peers.site_of(relay).map(|it| (node.site, it))),
                None => {}
            }
        }
        ways.relayed.retain(|site, _| !direct.contains(site));
        ways
    }

    /// `None` while the node is still starting.
    fn own_report(&self, depth: Depth) -> Option<Option<Bytes>> {
        self.surveys.reporter.get().map(|reporter| reporter(depth))
    }

    async fn survey_own_site(self: &Arc<Self>, depth: Depth) -> Survey {
        let mut recent = self.surveys.recent[depth as usize].lock().await;
        let mut survey = match &*recent {
            Some((asked, mates)) if asked.elapsed() < FRESH_FOR => mates.clone(),
            _ => {
                let mates = self.survey_mates(depth).await;
                *recent = Some((Instant::now(), mates.clone()));
                mates
            }
        };
        survey.note(self.id(), self.own_report(depth));
        survey
    }

    async fn survey_mates(self: &Arc<Self>, depth: Depth) -> Survey {
        let (up, silent): (Vec<NodeId>, _) = self.site_mates().into_iter().partition(|&mate| self.is_up(mate));
        let ask = async |mate| timeout(LAN_TIMEOUT, self.peers.call(mate, &SurveyNode(depth))).await.ok()?.ok();
        let answers = join_all(up.iter().copied().map(ask)).await;
        let mut survey = Survey { reports: Vec::new(), silent };
        up.into_iter().zip(answers).for_each(|(mate, answer)| survey.note(mate, answer));
        survey
    }
}

#[test]
fn a_relay_is_needed_only_if_no_other_site_could_take_its_place() {
    let [a, b, relay, spare] = ["a", "b", "relay", "spare"].map(Site::from);
    let found = |of_a: &[&Site], of_b: &[&Site]| {
        let ways = |to: &Site, relays: &[&Site]| Ways {
            relayed: [(to.clone(), relay.clone())].into(),
            relays: relays.iter().copied().cloned().collect(),
        };
        only_relays(&[(&a, ways(&b, of_a)), (&b, ways(&a, of_b))].into()).into_keys().collect::<Vec<_>>()
    };
    assert_eq!(found(&[&relay, &spare], &[&relay]), std::slice::from_ref(&relay));
    assert_eq!(found(&[&relay, &spare], &[&relay, &spare]), []);
}
