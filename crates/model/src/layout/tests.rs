use std::{collections::BTreeSet, time::Duration};

use proptest::prelude::*;

use super::*;

const TB: u64 = 1_000_000_000_000;
const PARTITIONS: u16 = 4096;

fn node(number: usize, site: usize, capacity: u64) -> LayoutNode {
    let id = NodeId(*blake3::hash(&number.to_le_bytes()).as_bytes());
    LayoutNode { id, site: format!("zone-{site}").as_str().into(), capacity }
}

/// Old desktops of 2 to 8 TB, dealt round the sites.
fn desktops(count: usize, sites: usize) -> Vec<LayoutNode> {
    (0..count).map(|number| node(number, number % sites, [2, 4, 4, 6, 8][number / sites % 5] * TB)).collect()
}

fn first(nodes: &[LayoutNode]) -> Layout {
    plan(None, nodes, PARTITIONS, 0).unwrap().layout
}

fn next(current: &Layout, nodes: &[LayoutNode]) -> Plan {
    plan(Some(current), nodes, current.placements.len() as u16, 0).unwrap()
}

/// No plan that ends with these shares moves fewer replicas.
fn least_moved(before: &Layout, after: &Layout) -> u32 {
    let had = before.replicas_held();
    after.replicas_held().iter().map(|(id, held)| held.saturating_sub(*had.get(id).unwrap_or(&0))).sum()
}

/// How far the worst node is from its capacity's part of all replicas.
fn imbalance(layout: &Layout) -> f64 {
    let held = layout.replicas_held();
    let per_byte = 3.0 * layout.placements.len() as f64 / layout.nodes.iter().map(|n| n.capacity as f64).sum::<f64>();
    layout.nodes.iter().map(|n| (f64::from(held[&n.id]) / n.capacity as f64 / per_byte - 1.0).abs()).fold(0.0, f64::max)
}

fn sites_of<'a>(layout: &'a Layout, placement: &Placement) -> BTreeSet<&'a Site> {
    placement.replicas.iter().map(|&id| &layout.node(id).unwrap().site).collect()
}

#[test]
fn adding_20_nodes_to_120_moves_the_least_and_mostly_within_sites() {
    let before = first(&desktops(120, 12));
    let added = (120..140).map(|number| node(number, number % 12, 5 * TB));
    let plan = next(&before, &before.nodes.iter().cloned().chain(added).collect::<Vec<_>>());
    assert!(imbalance(&before) < 0.05 && imbalance(&plan.layout) < 0.05);
    assert_eq!(plan.moved(), least_moved(&before, &plan.layout));
    let within_sites = plan.transfers.iter().filter(|transfer| transfer.from == transfer.to);
    assert!(within_sites.map(|transfer| transfer.replicas).sum::<u32>() * 5 >= plan.moved() * 4);
    assert!(plan.layout.placements.iter().all(|placement| placement.learners().count() <= 1));
}

#[test]
fn adding_or_removing_a_site_or_a_node_moves_within_a_tenth_of_the_least() {
    for (count, sites) in [(120, 12), (20, 5), (8, 4), (1000, 12), (1000, 100)] {
        let all = desktops(count, sites);
        let without_site: Vec<_> = all.iter().filter(|node| node.site != all[0].site).cloned().collect();
        let mut resized = all.clone();
        resized[0].capacity *= 2;
        for other in [&without_site[..], &all[1..], &resized[..]] {
            for (from, to) in [(&all[..], other), (other, &all[..])] {
                let before = first(from);
                let plan = next(&before, to);
                let least = least_moved(&before, &plan.layout);
                assert!(plan.moved() * 10 <= least * 11, "{count} in {sites}: {} against {least}", plan.moved());
            }
        }
    }
}

#[test]
fn a_site_larger_than_all_others_together_holds_one_replica_of_everything() {
    let nodes = [node(0, 0, 100 * TB), node(1, 1, 2 * TB), node(2, 2, TB), node(3, 3, TB)];
    let layout = first(&nodes);
    assert_eq!(nodes.map(|node| layout.replicas_held()[&node.id]), [4096, 4096, 2048, 2048]);
    assert_eq!(layout.usable_capacity(), 2 * TB);
}

#[test]
fn every_three_sites_have_partitions_in_common() {
    let layout = first(&desktops(120, 12));
    let trios: BTreeSet<_> = layout.placements.iter().map(|placement| sites_of(&layout, placement)).collect();
    assert_eq!(trios.len(), 12 * 11 * 10 / 6);
}

/// Twelve sites in a ring, 40 ms apart, of which these pairs fail together.
fn ring(fail_together: &[(usize, usize)]) -> Geography {
    let pair = |(a, b): (usize, usize)| site_pair(&node(0, a, 0).site, &node(0, b, 0).site);
    let round_trip = |a: usize, b: usize| Duration::from_millis(40 * (a - b).min(12 - (a - b)) as u64);
    Geography {
        found_blocks: Default::default(),
        round_trips: (0..12).flat_map(|a| (0..a).map(move |b| (pair((a, b)), round_trip(a, b)))).collect(),
        fail_together: fail_together.iter().copied().map(pair).collect(),
    }
}

/// The mean round trip between a partition's sites, in milliseconds.
fn spread(layout: &Layout) -> f64 {
    let (ring, sites) = (ring(&[]), |placement| Vec::from_iter(sites_of(layout, placement)));
    let pairs = layout.placements.iter().map(sites).flat_map(|it| [(it[0], it[1]), (it[0], it[2]), (it[1], it[2])]);
    pairs.map(|(a, b)| ring.round_trips[&site_pair(a, b)].as_millis() as f64).sum::<f64>() / (3.0 * PARTITIONS as f64)
}

#[test]
fn partitions_stay_in_near_sites_through_changes_that_move_no_more_than_otherwise() {
    let sites = |count| Vec::from_iter(desktops(120, 12).into_iter().zip((0..12).cycle()).filter(|it| it.1 < count));
    let nodes = |count| Vec::from_iter(sites(count).into_iter().map(|(node, _)| node));
    let mut layout = plan_with(&ring(&[]), None, &nodes(8), PARTITIONS, 0).unwrap().layout;
    let within = |plan: &Plan| plan.transfers.iter().filter(|it| it.from == it.to).map(|it| it.replicas).sum::<u32>();
    for wanted in [nodes(10), nodes(12), desktops(140, 12), nodes(11)] {
        let (near, blind) =
            (plan_with(&ring(&[]), Some(&layout), &wanted, PARTITIONS, 0).unwrap(), next(&layout, &wanted));
        assert!(near.moved() <= blind.moved() && within(&near) + blind.moved() >= within(&blind) + near.moved());
        assert_eq!(near.layout.replicas_held(), blind.layout.replicas_held());
        assert!(spread(&near.layout) < 0.9 * spread(&first(&wanted)), "{}", spread(&near.layout));
        layout = near.layout;
    }
}

#[test]
fn sites_that_fail_together_share_no_partition_where_there_is_room() {
    let (nodes, pairs) = (desktops(120, 12), [(0, 1), (1, 2), (0, 2), (7, 8)]);
    let fresh = plan_with(&ring(&pairs), None, &nodes, PARTITIONS, 0).unwrap().layout;
    assert!(fresh.exposed_partitions().is_empty());

    let before = plan_with(&ring(&[]), None, &nodes, PARTITIONS, 0).unwrap().layout;
    let exposed = Layout { fail_together: ring(&pairs).fail_together, ..before.clone() }.exposed_partitions().len();
    let parted = plan_with(&ring(&pairs), Some(&before), &nodes, PARTITIONS, 0).unwrap();
    assert_eq!((parted.is_empty(), parted.layout.exposed_partitions().len()), (false, 0));
    assert!(parted.moved() as usize <= exposed * 5 / 2, "{} moves for {exposed}", parted.moved());
    assert_eq!(parted.layout.replicas_held(), before.replicas_held());
    for wanted in [desktops(140, 12), nodes[12..].to_vec()] {
        let changed = plan_with(&ring(&pairs), Some(&parted.layout), &wanted, PARTITIONS, 0).unwrap();
        assert!(changed.layout.exposed_partitions().is_empty());
    }

    // Two of four equal sites hold six of every twelve replicas, and there are four partitions for them.
    let tight = plan_with(&ring(&[(0, 1)]), None, &desktops(4, 4), PARTITIONS, 0).unwrap().layout;
    assert_eq!(tight.exposed_partitions().len(), usize::from(PARTITIONS) / 2);
}

#[test]
fn two_spellings_of_one_site_are_refused() {
    let with = |names: [&str; 2]| {
        let mut nodes = desktops(4, 4);
        nodes.iter_mut().zip(names).for_each(|(node, name)| node.site = name.into());
        plan(None, &nodes, PARTITIONS, 0)
    };
    for names in [["Lyon", "lyon"], ["st-malo", "st_malo"], ["gdansk", "gdańsk"], ["lyon", "lyon."]] {
        assert_eq!(with(names), Err(Refusal::TwoSpellings(names[0].into(), names[1].into())));
    }
    for names in [["lyon", "lyon"], ["lyon", "lyon2"], ["bonn", "born"], ["京都", "東京"]] {
        assert!(with(names).is_ok(), "{names:?}");
    }
}

#[test]
fn refusals_give_their_reason() {
    assert_eq!(plan(None, &desktops(10, 2), PARTITIONS, 0), Err(Refusal::TooFewSites(2)));
    let four = desktops(4, 4);
    let shrunk = plan(Some(&first(&four)), &four[1..], PARTITIONS, 2 * TB + 1);
    assert_eq!(shrunk, Err(Refusal::TooLittleRoom { usable: 2 * TB, stored: 2 * TB + 1 }));
    assert!(plan(Some(&first(&four[1..])), &four, PARTITIONS, 100 * TB).is_ok(), "a full cluster may grow");
}

#[test]
fn a_second_change_keeps_the_old_replicas_and_remembers_who_may_hold_blocks() {
    let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|number| node(number, 0, 0).id);
    let mut placement = Placement::settled(Epoch(1), [a, b, c]);
    placement.move_to([a, b, d], Epoch(2));
    placement.move_to([a, b, e], Epoch(3));
    assert_eq!(
        placement,
        Placement {
            since: Epoch(3),
            replicas: [a, b, e],
            old: Some([a, b, c]),
            draining: vec![d],
            stand_ins: vec![],
            planned: None
        }
    );
    placement.finish_move(Epoch(4));
    assert_eq!(
        placement,
        Placement {
            since: Epoch(4),
            replicas: [a, b, e],
            old: None,
            draining: vec![c, d],
            stand_ins: vec![],
            planned: None
        }
    );
    placement.move_to([a, b, c], Epoch(5));
    placement.move_to([e, b, a], Epoch(6));
    assert_eq!(
        placement,
        Placement {
            since: Epoch(6),
            replicas: [a, b, e],
            old: None,
            draining: vec![c, d],
            stand_ins: vec![],
            planned: None
        }
    );
}

#[test]
fn a_move_takes_as_long_as_its_busiest_line() {
    let (all, three) = (desktops(12, 12), desktops(3, 3));
    let seconds = |from: &[LayoutNode], to: &[LayoutNode]| {
        let plan = next(&first(from), to);
        // A line carries one replica a second.
        let sound = &from.iter().map(|node| node.id).collect();
        ((plan.duration(1_000_000, 1_250_000, sound) - plan.duration(0, 1, sound)).as_secs_f64().round() as u32, plan)
    };
    let (adding, plan) = seconds(&all[1..], &all);
    assert_eq!(adding, plan.moved(), "all goes to one site");
    let (removing, plan) = seconds(&all, &all[1..]);
    assert_eq!(Some(removing), plan.transfers.iter().map(|transfer| transfer.replicas).max(), "all sites take some");
    let (spreading, plan) = seconds(&three, &all);
    assert!(spreading.abs_diff(plan.moved() / 3) <= 1, "three sites send it all");
}

#[test]
fn a_layout_in_mid_move_is_small_and_decodes_to_itself() {
    let layout = next(&first(&desktops(120, 12)), &desktops(140, 12)).layout;
    let bytes = postcard::to_stdvec(&layout).unwrap();
    assert!(bytes.len() < 50_000, "{} bytes", bytes.len());
    assert_eq!(postcard::from_bytes::<Layout>(&bytes).unwrap(), layout);
}

/// Up to 24 nodes of wildly different sizes. The same number may come back in another site.
fn any_nodes() -> impl Strategy<Value = Vec<LayoutNode>> {
    prop::collection::btree_map(0..24usize, (0..6usize, 0..12u32), 3..24)
        .prop_map(|nodes| {
            Vec::from_iter(nodes.into_iter().map(|(number, (site, size))| node(number, site, TB << size)))
        })
        .prop_filter("three sites", |nodes| nodes.iter().map(|node| &node.site).collect::<BTreeSet<_>>().len() >= 3)
}

proptest! {
    #[test]
    fn any_series_of_changes_keeps_three_sites_and_wastes_no_capacity(
        series in prop::collection::vec(any_nodes(), 1..5), partitions in 1..200u16, knows_sites: bool,
    ) {
        let geography = if knows_sites { ring(&[(0, 1)]) } else { Geography::default() };
        let mut current: Option<Layout> = None;
        for nodes in series {
            let layout = plan_with(&geography, current.as_ref(), &nodes, partitions, 0).unwrap().layout;
            prop_assert_eq!(layout.placements.len(), usize::from(partitions));
            prop_assert!(layout.placements.iter().all(|placement| sites_of(&layout, placement).len() == 3));
            let fresh = plan(None, &nodes, partitions, 0).unwrap().layout;
            prop_assert_eq!(layout.usable_capacity(), fresh.usable_capacity());
            prop_assert!(plan_with(&geography, Some(&layout), &nodes, partitions, 0).unwrap().is_empty());
            for (was, is) in current.iter().flat_map(|current| current.placements.iter().zip(&layout.placements)) {
                prop_assert_eq!(is.owners(), was.owners());
                prop_assert!(was.holders().all(|node| is.holders().any(|holder| holder == node)));
            }
            current = Some(layout);
        }
    }
}

#[test]
fn a_new_node_gets_the_partitions_whose_blocks_it_has_found() {
    let nodes = desktops(120, 12);
    let (layout, heir) = (first(&nodes), node(120, 0, nodes[0].capacity));
    let held = |layout: &Layout, id| {
        BTreeSet::from_iter(layout.partitions().filter(|it| it.1.replicas.contains(&id)).map(|it| it.0))
    };
    let found = held(&layout, nodes[0].id);
    let geography = Geography { found_blocks: [(heir.id, found.clone())].into(), ..Geography::default() };
    let wanted = [&nodes[1..], std::slice::from_ref(&heir)].concat();
    for before in [next(&layout, &nodes[1..]).layout, layout.clone()] {
        let (blind, plan) =
            (next(&before, &wanted), plan_with(&geography, Some(&before), &wanted, PARTITIONS, 0).unwrap());
        let fetched = |plan: &Plan| plan.moved() as usize - (&held(&plan.layout, heir.id) & &found).len();
        println!(
            "of {} partitions, {} are fetched, and {} without knowing",
            found.len(),
            fetched(&plan),
            fetched(&blind)
        );
        assert!(held(&plan.layout, heir.id) == found && fetched(&plan) < found.len() / 4);
    }
}
