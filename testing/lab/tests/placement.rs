//! Where buckets go on the lab's maps, by arithmetic. These are the figures of `journal/decisions/one-triple.md`.

use std::collections::BTreeMap;

use cobble_lab::wan::{Limit, Links, Map, Topology};
use cobble_model::{
    Layout, LayoutNode, NodeId, Site,
    layout::{Geography, SitePair, plan_with, site_pair},
    shards::{Patterns, vital_pairs},
};

const SITES: usize = 12;
const PAIRS: f64 = 66.0;

#[derive(Debug)]
struct Figures {
    /// The part of the other sites' buckets that a pair of sites can stop.
    mean_pair: f64,
    worst_pair: f64,
    /// The greatest part that a site gets of the writes of other homes, over its part of all lines.
    fullest_line: f64,
}

/// Each site makes so many buckets at the same instant. Their traffic follows Zipf's law.
fn place(map: Map, nodes: usize, partitions: u16, for_each_site: u32, seed: u8) -> Figures {
    let topology = Topology::new(SITES, &Links { limit: Limit::Homes, map, ..Links::default() }).unwrap();
    let (name, dealt) = (|site: usize| Site::from(&*topology.names[site]), topology.deal(nodes));
    let node = |(number, &site): (usize, &usize)| {
        let (mut id, mates) = ([seed; 32], dealt.iter().filter(|&&other| other == site).count());
        id[..2].copy_from_slice(&[site as u8, number as u8]);
        LayoutNode { id: NodeId(id), site: name(site), capacity: (1e14 * topology.sizes[site] / mates as f64) as u64 }
    };
    let pairs = (0..SITES).flat_map(|a| (0..a).map(move |b| (a, b)));
    let round_trips = pairs.map(|(a, b)| (site_pair(&name(a), &name(b)), topology.round_trip(a, b))).collect();
    let (geography, nodes) = (Geography { round_trips, ..Geography::default() }, dealt.iter().enumerate().map(node));
    let layout: Layout = plan_with(&geography, None, &Vec::from_iter(nodes), partitions, 0).unwrap().layout;

    let (mut stopped, mut writes) = (BTreeMap::<SitePair, f64>::new(), [0.0; SITES]);
    let all_ranks: f64 = (1..=for_each_site).map(|rank| 1.0 / f64::from(rank)).sum();
    for home in 0..SITES {
        let seed = u64::from(seed) * 1000 + 37 * home as u64;
        let patterns = Patterns::new(&layout, geography.round_trips.clone(), [].into(), seed);
        for rank in 1..=for_each_site {
            let shards = patterns.choose(Some(&name(home)), 16, rank.into());
            for pair in vital_pairs(&layout, &name(home), &shards) {
                *stopped.entry(pair).or_default() += 1.0 / f64::from(10 * for_each_site);
            }
            let replicas = shards.iter().flat_map(|&shard| layout.placement(shard).unwrap().replicas);
            for site in replicas.map(|node| usize::from(node.0[0])).filter(|&site| site != home) {
                writes[site] += topology.clients[home] / f64::from(rank) / all_ranks / 32.0;
            }
        }
    }
    let lines = topology.lines.iter().map(|line| line.mbit.unwrap());
    let all_lines: f64 = lines.clone().sum();
    Figures {
        mean_pair: stopped.values().sum::<f64>() / PAIRS,
        worst_pair: stopped.into_values().fold(0.0, f64::max),
        fullest_line: lines.zip(writes).map(|(line, writes)| writes * all_lines / line).fold(0.0, f64::max),
    }
}

#[test]
fn two_sites_that_are_away_stop_few_buckets_of_homes() {
    for (map, seed) in [Map::World, Map::Continent].into_iter().flat_map(|map| (0..3).map(move |seed| (map, seed))) {
        let figures = place(map, 36, 4096, 5, seed);
        println!("{map:?}: {figures:.3?}");
        assert!(figures.mean_pair <= 0.03 && figures.worst_pair <= 0.2);
    }
}

#[test]
fn buckets_that_are_made_at_once_give_no_line_of_the_target_twice_its_part() {
    for map in [Map::World, Map::Continent] {
        let figures = place(map, 120, 4096, 60, 0);
        println!("{map:?}: {figures:.3?}");
        assert!(figures.fullest_line < 2.0);
    }
}
