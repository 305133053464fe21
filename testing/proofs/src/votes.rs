//! Which nodes are a quorum of the layout's voters, for every small cluster and every set of nodes that answers.

use cobble_model::{
    Layout, LayoutNode, NodeId,
    layout::{Grantors, LayoutVoter, Voters},
};

/// Each set of nodes is a mask.
pub fn among(set: u16) -> impl Fn(NodeId) -> bool + Copy {
    move |node| set & 1 << node.0[0] != 0
}

/// Sites of these sizes, whose voters were appointed while those nodes were `up`.
pub fn appointed(sizes: &[u8], up: u16) -> Layout {
    let sites = (0..).zip(sizes).flat_map(|(site, &size)| (0..size).map(move |_| format!("{site}")));
    let node = |(id, site): (u8, String)| LayoutNode { id: NodeId([id; 32]), site: site.as_str().into(), capacity: 1 };
    let nodes = Vec::from_iter((0..).zip(sites).map(node));
    let voters = Voters::choose(&nodes, among(up)).with_pairs(&nodes, among(up)).listed();
    Layout {
        nodes,
        voters: voters.into_iter().map(|node| LayoutVoter { node, life: 1 }).collect(),
        ..Layout::default()
    }
}

fn sites(sizes: &[u8]) -> Vec<u16> {
    (0..sizes.len()).map(|site| ((1 << sizes[site]) - 1) << sizes[..site].iter().sum::<u8>()).collect()
}

fn small_clusters() -> impl Iterator<Item = Vec<u8>> {
    let with = |sites| (0..3u8.pow(sites)).map(move |n| Vec::from_iter((0..sites).map(|at| 1 + n / 3u8.pow(at) % 3)));
    (3..=5).flat_map(with).filter(|sizes| sizes.iter().sum::<u8>() <= 9)
}

#[test]
fn any_two_quorums_meet_and_no_site_is_needed_whichever_was_away() {
    for sizes in small_clusters() {
        let nodes: u8 = sizes.iter().sum();
        for away in sites(&sizes).into_iter().chain([0]) {
            let grantors = Grantors::of(&appointed(&sizes, !away));
            let is_quorum = |set| grantors.is_quorum(among(set));
            for set in (0..1 << nodes).filter(|&set| is_quorum(set)) {
                assert!(!is_quorum(!set) && (0..nodes).all(|node| is_quorum(set | 1 << node)), "{sizes:?} {set:b}");
            }
            assert!(sites(&sizes).into_iter().all(|site| grantors.voters.is_quorum(among(!site))));
        }
    }
}

/// Unless the node is all of its site, which makes two sites.
#[test]
fn a_site_and_a_node_can_fail_in_either_order_if_voters_are_appointed_in_between() {
    for sizes in small_clusters() {
        for site in sites(&sizes) {
            for node in (0..sizes.iter().sum()).map(|node: u8| 1 << node).filter(|it| !sites(&sizes).contains(it)) {
                for first in [site, node] {
                    assert!(appointed(&sizes, !first).voters().is_quorum(among(!(site | node))), "{sizes:?}");
                }
            }
        }
    }
}

/// In three sites of two, what a site and a node leave is also one side of a cut, whose other side is what another site and node
/// leave. Only one of them may have a quorum. So no rule survives more than half of these losses, if they come at once.
#[test]
fn no_fixed_voters_would_survive_more_losses_of_a_site_and_a_node_at_once() {
    let (sizes, all) = ([2; 3], 0b11_11_11);
    let with_a_node = |site: u16| (0..6).map(move |node| site | 1 << node).filter(move |&lost| lost != site);
    let losses = Vec::from_iter(sites(&sizes).into_iter().flat_map(with_a_node));
    assert!(losses.iter().all(|lost| losses.contains(&(all & !lost))));
    for away in sites(&sizes).into_iter().chain([0]) {
        let voters = appointed(&sizes, !away).voters();
        assert_eq!(2 * losses.iter().filter(|&lost| voters.is_quorum(among(!lost))).count(), losses.len());
    }
}
