//! The paths between other sites, which the node that makes a [survey](crate::survey) cannot try itself.
//!
//! One node of each site says where its full packets do not get through, and whether it depends on removed nodes as relays.
//! Release 0.4 refuses the question.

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
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Cluster, survey::WAN_TIMEOUT};

/// How one node gets to the nodes of the layout in other sites.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Paths {
    /// The sites with which it exchanges no full packets, or none at all.
    pub unreached: BTreeSet<Site>,
    relayed: BTreeSet<Site>,
    /// The sites in which a node of the layout could relay for it.
    lasting_relays: BTreeSet<Site>,
    /// The nodes outside the layout that could.
    other_relays: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct AskPaths;

impl Call for AskPaths {
    const ID: u8 = 234;
    type Reply = Paths;
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskPaths| async move { Ok(cluster.own_paths().await) });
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

    /// The node of the layout through which this one would call a site.
    fn contact_in(&self, site: &Site) -> Option<NodeId> {
        self.peers.relays(site).into_iter().find(|&node| self.is_up(node) && self.is_in_layout(node))
    }

    /// `None` if the node stays silent. One outside the layout is not asked.
    pub(crate) async fn paths_of(self: &Arc<Self>, node: NodeId) -> Option<Paths> {
        if !self.is_in_layout(node) {
            return Some(Paths::default());
        }
        // It may have to wait for an echo of its own.
        match timeout(2 * WAN_TIMEOUT, self.peers.call(node, &AskPaths)).await {
            Err(_) | Ok(Err(Failure::Unreachable)) => None,
            Ok(reply) => Some(reply.unwrap_or_default()),
        }
    }

    async fn own_paths(self: &Arc<Self>) -> Paths {
        let (mut paths, mut sites) = (Paths::default(), BTreeSet::new());
        for node in self.nodes().into_iter().filter(|node| node.id != self.id()) {
            let (stays, way) = (self.is_in_layout(node.id), self.host.net.way_to(node.id));
            sites.extend((stays && node.site != *self.site()).then(|| node.site.clone()));
            match way {
                Some(Way::Direct { can_relay: true }) if stays => paths.lasting_relays.insert(node.site),
                Some(Way::Direct { can_relay: true }) => paths.other_relays.insert(node.id),
                Some(Way::Through(_)) if stays => paths.relayed.insert(node.site),
                _ => continue,
            };
        }
        let contacts: Vec<_> = sites.into_iter().map(|site| (self.contact_in(&site), site)).collect();
        let tried: Vec<NodeId> = contacts.iter().filter_map(|(node, _)| *node).collect();
        let choked = self.choked(tried.into_iter()).await;
        let unreached = contacts.into_iter().filter(|(node, _)| node.is_none_or(|node| choked.contains(&node)));
        Paths { unreached: unreached.map(|(_, site)| site).collect(), ..paths }
    }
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
