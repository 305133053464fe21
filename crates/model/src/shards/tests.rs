use std::time::Duration;

use proptest::prelude::*;

use super::*;
use crate::{
    LayoutNode,
    layout::{Geography, plan, plan_with},
};

/// The nodes of each site. The two small ones lie among large ones.
const UNEVEN: [u8; 12] = [3, 14, 13, 14, 7, 14, 11, 13, 6, 9, 3, 13];

/// The sites of each shard.
type Placed = Vec<[usize; 3]>;

fn site(number: usize) -> Site {
    Site(format!("site-{number:02}").into())
}

fn nodes(sizes: &[u8]) -> Vec<LayoutNode> {
    let node = |site_number: usize, number| {
        let mut id = [0; 32];
        id[..2].copy_from_slice(&[site_number as u8, number]);
        LayoutNode { id: NodeId(id), site: site(site_number), capacity: 1 << 40 }
    };
    sizes.iter().enumerate().flat_map(|(site, &size)| (0..size).map(move |number| node(site, number))).collect()
}

fn layout(sizes: &[u8], partitions: u16) -> Layout {
    plan(None, &nodes(sizes), partitions, 0).unwrap().layout
}

/// Twelve sites in a ring, 40 ms apart.
fn steps(a: usize, b: usize) -> usize {
    a.abs_diff(b).min(12 - a.abs_diff(b))
}

fn ring() -> BTreeMap<SitePair, Duration> {
    let round_trip = |a, b| (site_pair(&site(a), &site(b)), Duration::from_millis(40 * steps(a, b) as u64));
    (0..12).flat_map(|a| (0..a).map(move |b| round_trip(a, b))).collect()
}

fn patterns(layout: &Layout, seed: u64) -> Patterns {
    Patterns::new(layout, ring(), BTreeSet::new(), seed)
}

fn placed(layout: &Layout, shards: &[PartitionId]) -> Placed {
    shards.iter().map(|&shard| layout.placement(shard).unwrap().replicas.map(|id| usize::from(id.0[0]))).collect()
}

/// Makes a bucket in each of `homes`, one after another.
fn make(layout: &Layout, homes: impl Iterator<Item = Option<usize>>) -> Vec<Placed> {
    let (mut all, mut known) = (Vec::new(), patterns(layout, 0));
    let make = |(number, turn): (Option<usize>, u64)| {
        let crowded = crowded(layout, all.iter().copied());
        if crowded != *known.crowded() {
            known = Patterns::new(layout, ring(), crowded, turn);
        }
        let shards = known.choose(number.map(site).as_ref(), 16, turn);
        all.extend(&shards);
        placed(layout, &shards)
    };
    homes.zip(0..).map(make).collect()
}

/// Each site makes so many buckets for each of its nodes, and none sees any other. They come with their homes.
fn make_at_once(layout: &Layout, sizes: &[u8], for_each_node: u64) -> Vec<(Site, Vec<PartitionId>)> {
    let through = |(home, &size): (usize, &u8)| {
        let patterns = patterns(layout, home as u64);
        (0..u64::from(size) * for_each_node).map(move |turn| (site(home), patterns.choose(Some(&site(home)), 16, turn)))
    };
    sizes.iter().enumerate().flat_map(through).collect()
}

/// The part of all shards of which the site has a replica.
fn held(buckets: &[Placed], site: usize) -> f64 {
    let shards = buckets.iter().flatten();
    shards.clone().filter(|sites| sites.contains(&site)).count() as f64 / shards.count() as f64
}

#[test]
fn a_bucket_lies_in_its_home_and_near_it_and_on_many_nodes() {
    let layout = layout(&[10; 12], 4096);
    let mut near = 0;
    for (number, shards) in make(&layout, (0..48).map(|number| Some(number % 12))).iter().enumerate() {
        assert!(shards.iter().all(|sites| sites.contains(&(number % 12))), "{number}: {shards:?}");
        near += shards.iter().filter(|sites| sites.iter().all(|&site| steps(site, number % 12) <= 3)).count();
    }
    // Drawn at random, one in fifteen would be.
    assert!(near >= 48 * 13, "{near} shards are near");
    let shards = patterns(&layout, 0).choose(Some(&site(0)), 16, 0);
    let mut nodes: Vec<_> = shards.iter().flat_map(|&shard| layout.placement(shard).unwrap().replicas).collect();
    nodes.sort_unstable();
    assert!(nodes.chunk_by(|a, b| a == b).all(|same| same.len() <= 3));
}

#[test]
fn a_home_with_one_node_gets_every_shard_of_its_first_bucket() {
    assert_eq!(held(&make(&layout(&[1; 5], 128), [Some(0)].into_iter()), 0), 1.0);
}

#[test]
fn the_first_buckets_of_a_small_site_lie_there() {
    assert_eq!(held(&make(&layout(&UNEVEN, 4096), [Some(0); 3].into_iter()), 0), 1.0);
}

#[test]
fn a_site_through_which_every_bucket_is_made_does_not_get_them_all() {
    let buckets = make(&layout(&[3, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10], 4096), [Some(0); 60].into_iter());
    // Its share is 8%.
    assert!((0.08..0.3).contains(&held(&buckets, 0)), "{}", held(&buckets, 0));
}

#[test]
fn buckets_without_a_home_are_spread_evenly() {
    let buckets = make(&layout(&[10; 12], 4096), [None; 3].into_iter());
    assert!((0..12).all(|site| (0.2..0.3).contains(&held(&buckets, site))));
}

#[test]
fn buckets_that_are_made_at_once_overfill_no_site_and_no_node() {
    let layout = layout(&UNEVEN, 4096);
    let buckets = make_at_once(&layout, &UNEVEN, 8);
    let all = Vec::from_iter(buckets.iter().map(|(_, shards)| placed(&layout, shards)));
    for (site, size) in UNEVEN.into_iter().enumerate() {
        let times_its_share = held(&all, site) / (3.0 * f64::from(size) / 120.0);
        assert!(times_its_share < if size == 3 { 0.8 } else { 1.3 }, "site {site} has {times_its_share}");
    }
    let replicas = |(_, shards): &(_, Vec<_>)| Vec::from_iter(shards.iter().map(|&it| layout.placement(it).unwrap()));
    let mut nodes = Vec::from_iter(buckets.iter().flat_map(replicas).flat_map(|it| it.replicas));
    nodes.sort_unstable();
    let most = nodes.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap();
    assert!(most * 120 * 2 < nodes.len() * 3, "one node has {most} of {}", nodes.len());
}

#[test]
fn two_sites_that_are_away_stop_few_of_the_other_sites_buckets() {
    let layout = layout(&UNEVEN, 4096);
    let (buckets, mut stopped) = (make_at_once(&layout, &UNEVEN, 1), BTreeMap::<SitePair, usize>::new());
    for pair in buckets.iter().flat_map(|(home, shards)| vital_pairs(&layout, home, shards)) {
        *stopped.entry(pair).or_default() += 1;
    }
    let part = |(pair, &count): (&SitePair, &usize)| {
        count as f64 / buckets.iter().filter(|(home, _)| !pair.contains(home)).count() as f64
    };
    let parts = Vec::from_iter(stopped.iter().map(part));
    assert!(parts.iter().sum::<f64>() / 66.0 < 0.03 && parts.iter().all(|&part| part < 0.2), "{parts:?}");
}

#[test]
fn a_wide_bucket_stays_in_its_home_and_spreads_over_many_sites_and_nodes() {
    let layout = layout(&UNEVEN, 4096);
    let shards = patterns(&layout, 0).choose(Some(&site(1)), 256, 0);
    let all = [placed(&layout, &shards)];
    assert_eq!(held(&all, 1), 1.0);
    assert!((2..12).all(|site| held(&all, site) < 0.5), "{:?}", Vec::from_iter((0..12).map(|it| held(&all, it))));
    let nodes = BTreeSet::from_iter(shards.iter().flat_map(|&shard| layout.placement(shard).unwrap().replicas));
    assert!(nodes.len() > 60, "{} nodes", nodes.len());
}

#[test]
fn a_bucket_keeps_off_partitions_in_sites_that_fail_together() {
    let geography = Geography { fail_together: [site_pair(&site(0), &site(1))].into(), ..Geography::default() };
    let layout = plan_with(&geography, None, &nodes(&[3, 3, 2, 2]), 128, 0).unwrap().layout;
    let (exposed, patterns) = (layout.exposed_partitions(), patterns(&layout, 0));
    assert!((1..=128 - 16).contains(&exposed.len()));
    for home in [Some(site(0)), Some(site(2)), None] {
        assert!(patterns.choose(home.as_ref(), 16, 0).iter().all(|shard| !exposed.contains(shard)));
    }
}

#[test]
fn a_home_that_holds_nothing_borrows_the_nearest_site() {
    let layout = layout(&[2; 8], 512);
    assert_eq!(held(&[placed(&layout, &patterns(&layout, 0).choose(Some(&site(8)), 16, 0))], 7), 1.0);
}

#[test]
fn only_an_ordinary_bucket_that_many_pairs_can_stop_counts_as_scattered() {
    let (layout, home) = (layout(&[3; 12], 4096), site(0));
    let patterns = patterns(&layout, 0);
    let fresh = |turn| patterns.choose(Some(&home), 16, turn);
    assert!((0..32).all(|turn| !are_scattered(&layout, &home, &fresh(turn), &[])));
    assert!(are_scattered(&layout, &home, &patterns.choose(None, 16, 0), &fresh(0)));
    assert!(!are_scattered(&layout, &home, &patterns.choose(None, 64, 0), &fresh(0)));
}

#[test]
fn a_burst_spreads_a_narrow_bucket_and_only_lasting_load_a_wide_one() {
    let (quiet, burst) = (Traffic::default(), Traffic { now: 10_000.0, lately: 100.0 });
    assert_eq!([1, 16, 64].map(|shards| wanted(shards, 10, quiet)), [1, 16, 16]);
    assert_eq!([1, 16].map(|shards| wanted(shards, 5_000, quiet)), [1, 16]);
    assert_eq!([1, 16].map(|shards| wanted(shards, 10, burst)), [16, 16]);
    assert_eq!(wanted(16, 10, Traffic { lately: 10_000.0, ..burst }), 64);
    assert_eq!([1, 16, 64, 256].map(|shards| wanted(shards, 1 << 30, quiet)), [16, 64, 256, 256]);
}

proptest! {
    #[test]
    fn shards_are_as_many_different_partitions_as_there_can_be(
        sizes in prop::collection::vec(1..4u8, 3..6),
        partitions in 1..40u16,
        number in prop::option::of(0..12usize),
        full in prop::collection::btree_set((0..6usize).prop_map(site), 0..6),
        existing: Vec<u16>,
        wanted in 1..50usize,
    ) {
        let (layout, existing) = (layout(&sizes, partitions), existing.into_iter().map(|id| PartitionId(id % 50)));
        let patterns = Patterns::new(&layout, ring(), &crowded(&layout, existing) | &full, 0);
        let shards = patterns.choose(number.map(site).as_ref(), wanted, 0);
        prop_assert_eq!(shards.len(), wanted.min(partitions.into()));
        prop_assert!(shards.is_sorted_by(|a, b| a < b) && shards.iter().all(|shard| shard.0 < partitions));
    }
}
