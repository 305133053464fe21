//! The paths between other sites, which the node that makes a [survey](crate::survey) cannot try itself.
//!
//! One node of each site says whether it depends on removed nodes as relays. It also asks every node of its site where
//! that one's full packets do not get through.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_host::net::Way;
use cobble_model::{
    NodeId, Site,
    layout::{SitePair, site_pair},
};
use cobble_peers::rpc::{Call, Failure, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Cluster,
    survey::{LAN_TIMEOUT, Trial, WAN_TIMEOUT},
};

/// The nodes that one node tries in half a minute. Among 120, all pairs at once would put 3 MB on each uplink. The nodes of a
/// site begin with different ones, so the first round tries every node from every site.
const TRIED_AT_ONCE: usize = 16;

/// How one node gets to the nodes of the layout in other sites.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Paths {
    /// The sites of which it hears no node.
    pub unreached: BTreeSet<Site>,
    /// What the nodes of its site have found.
    pub flaws: Flaws,
    pub relayed: BTreeSet<Site>,
    /// The sites in which a node of the layout could relay for it.
    lasting_relays: BTreeSet<Site>,
    /// The nodes outside the layout that could.
    other_relays: BTreeSet<NodeId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Flaws {
    /// Each node that has sent full packets in vain, with the one that it sent them to.
    pub narrow: Vec<[NodeId; 2]>,
    /// See [`cobble_host::Transport::has_twin`].
    pub twins: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct AskFlaws;

impl Call for AskFlaws {
    const ID: u8 = 235;
    type Reply = Flaws;
}

#[derive(Serialize, Deserialize)]
struct AskPaths;

impl Call for AskPaths {
    const ID: u8 = 234;
    type Reply = Paths;
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskPaths| async move { Ok(cluster.own_paths().await) });
    router.on(|cluster, _, AskFlaws| async move { Ok(cluster.own_flaws().await) });
}

/// The nodes outside the layout that can relay between two sites for which no node of the layout can, each with such a pair.
pub(crate) fn outside_relays(paths: &BTreeMap<&Site, Paths>) -> BTreeMap<NodeId, SitePair> {
    let mut found = BTreeMap::new();
    for (&from, here) in paths {
        for (&to, there) in here.relayed.iter().filter_map(|to| paths.get_key_value(to)) {
            if here.lasting_relays.is_disjoint(&there.lasting_relays) {
                found.extend(here.other_relays.intersection(&there.other_relays).map(|&it| (it, site_pair(from, to))));
            }
        }
    }
    found
}

impl Cluster {
    pub(crate) fn is_in_layout(&self, node: NodeId) -> bool {
        self.layout().is_some_and(|layout| layout.node(node).is_some())
    }

    /// `None` if the node stays silent, and `Some(None)` if it cannot say. One outside the layout is not asked.
    pub(crate) async fn paths_of(self: &Arc<Self>, node: NodeId) -> Option<Option<Paths>> {
        if !self.is_in_layout(node) {
            return Some(None);
        }
        // It may have to wait for an echo of its own.
        match timeout(2 * WAN_TIMEOUT, self.peers.call(node, &AskPaths)).await {
            Err(_) | Ok(Err(Failure::Unreachable)) => None,
            Ok(reply) => Some(reply.ok()),
        }
    }

    async fn own_paths(self: &Arc<Self>) -> Paths {
        let mut paths = Paths::default();
        for node in self.nodes().into_iter().filter(|node| node.id != self.id()) {
            let (stays, way) = (self.is_in_layout(node.id), self.host.net.way_to(node.id));
            match way {
                Some(Way::Direct { can_relay: true }) if stays => paths.lasting_relays.insert(node.site),
                Some(Way::Direct { can_relay: true }) => paths.other_relays.insert(node.id),
                Some(Way::Through(_)) if stays => paths.relayed.insert(node.site),
                _ => continue,
            };
        }
        paths.unreached.extend(self.partners().into_iter().filter(|(_, up)| up.is_empty()).map(|(site, _)| site));
        let here = self.peers.membership.in_site(self.site()).into_iter();
        let here = here.filter(|&node| self.is_up(node) && self.is_in_layout(node));
        let ask = async |node| timeout(WAN_TIMEOUT + LAN_TIMEOUT, self.peers.call(node, &AskFlaws)).await.ok()?.ok();
        for Flaws { narrow, twins } in join_all(here.map(ask)).await.into_iter().flatten() {
            paths.flaws.narrow.extend(narrow);
            paths.flaws.twins.extend(twins);
        }
        paths
    }

    /// Each other site of the layout, with those of its nodes in the layout that are up.
    fn partners(&self) -> BTreeMap<Site, Vec<NodeId>> {
        let of_site = |site: Site| {
            let mut nodes = self.peers.relays(&site);
            nodes.retain(|&node| node != self.id() && self.is_in_layout(node));
            (!nodes.is_empty()).then(|| (site, nodes.into_iter().filter(|&node| self.is_up(node)).collect()))
        };
        self.peers.membership.sites().into_iter().filter_map(of_site).collect()
    }

    async fn own_flaws(self: &Arc<Self>) -> Flaws {
        let partners = self.partners();
        let share = (TRIED_AT_ONCE / partners.len().max(1)).max(1);
        let with_trials = |nodes: Vec<NodeId>| nodes.into_iter().map(|node| (self.last_trial(node), node)).collect();
        let due = Vec::from_iter(partners.into_values().flat_map(|nodes| next_to_try(with_trials(nodes), share)));
        Flaws {
            narrow: self.choked(due.into_iter()).await.into_iter().map(|node| [self.id(), node]).collect(),
            twins: self.nodes().into_iter().map(|node| node.id).filter(|&node| self.host.net.has_twin(node)).collect(),
        }
    }
}

/// Of one site's nodes: those that have failed, and then those that have waited longest, until `share` have passed lately.
fn next_to_try(mut nodes: Vec<(Trial, NodeId)>, share: usize) -> impl Iterator<Item = NodeId> {
    nodes.sort_by_key(|&(trial, _)| trial);
    let failed = nodes.iter().filter(|(trial, _)| *trial == Trial::Failed).count();
    let passed = nodes.iter().filter(|(trial, _)| trial.has_passed_lately()).count();
    nodes.into_iter().take(share.saturating_sub(passed).max(failed.min(share))).map(|(_, node)| node)
}

#[test]
fn removed_relays_are_all_needed_unless_a_node_of_the_layout_can_relay_for_both_ends() {
    let ([a, b, third], removed) = (["a", "b", "third"].map(Site::from), [1, 2].map(|it| NodeId([it; 32])));
    let found = |is_relayed: bool, reach_the_third: [bool; 2]| {
        let paths = |to: &Site, reaches: bool| Paths {
            relayed: is_relayed.then(|| to.clone()).into_iter().collect(),
            lasting_relays: reaches.then(|| third.clone()).into_iter().collect(),
            other_relays: removed.into(),
            ..Paths::default()
        };
        let paths = [(&a, paths(&b, reach_the_third[0])), (&b, paths(&a, reach_the_third[1]))];
        outside_relays(&paths.into()).into_keys().collect::<Vec<_>>()
    };
    assert_eq!(found(true, [true, false]), removed);
    assert_eq!(found(true, [true, true]), []);
    assert_eq!(found(false, [false, false]), []);
}

#[test]
fn a_node_tries_what_has_failed_first_and_no_more_than_its_share() {
    let due = |trials: &[Trial]| {
        let nodes = trials.iter().zip(0..).map(|(&trial, id)| (trial, NodeId([id; 32])));
        Vec::from_iter(next_to_try(nodes.collect(), 2).map(|node| node.0[0]))
    };
    let (passed, failed, untried) = (Trial::Passed(tokio::time::Instant::now()), Trial::Failed, Trial::Untried);
    assert_eq!(due(&[untried, untried, failed]), [2, 0]);
    assert_eq!(due(&[passed, untried, untried]), [1]);
    assert_eq!(due(&[passed, passed, untried, failed]), [3]);
}
