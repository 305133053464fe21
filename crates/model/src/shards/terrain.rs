//! The layout and the round trips as the choice of shards sees them: numbered sites and nodes, and partitions by triple.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::SliceRandom;
use rand_pcg::Pcg64Mcg;

use crate::{
    Layout, NodeId, PartitionId, Site,
    layout::{SHORTEST_UNIT, SitePair, site_pair},
};

/// The weights of the round trips to the nearest replica, which sends bodies; to the second, which completes a quorum;
/// and to the third, which does while one of the others is away.
const WEIGHTS: [f64; 3] = [0.3, 0.5, 0.2];

/// A partition, with its nodes in the order of their sites.
pub(super) type Candidate = (PartitionId, [usize; 3]);

/// Three sites, and the partitions that lie in just these.
pub(super) struct Triple {
    pub sites: [usize; 3],
    /// Whether two of them fail together.
    pub is_exposed: bool,
    /// In a random order.
    pub partitions: Vec<Candidate>,
}

impl Triple {
    /// The pairs of sites whose loss would take the quorum from the members of `home`.
    pub(super) fn pairs_beside(&self, home: usize) -> impl Iterator<Item = [usize; 2]> {
        let [a, b, c] = self.sites;
        [[a, b], [a, c], [b, c]].into_iter().filter(move |pair| !pair.contains(&home))
    }
}

pub(super) struct Terrain {
    /// In order.
    pub sites: Vec<Site>,
    /// For each node.
    pub site_of: Vec<usize>,
    /// Of all replicas.
    pub site_shares: Vec<f64>,
    pub node_shares: Vec<f64>,
    pub triples: Vec<Triple>,
    /// Between two sites, in units of the mean round trip from the first.
    distances: Vec<Vec<f64>>,
}

impl Terrain {
    pub(super) fn new(layout: &Layout, round_trips: &BTreeMap<SitePair, Duration>, random: &mut Pcg64Mcg) -> Self {
        let mut sites = Vec::from_iter(layout.nodes.iter().map(|node| node.site.clone()));
        sites.sort_unstable();
        sites.dedup();
        let site_of = Vec::from_iter(layout.nodes.iter().map(|node| sites.partition_point(|it| *it < node.site)));
        let number_of: BTreeMap<NodeId, usize> = layout.nodes.iter().map(|node| node.id).zip(0..).collect();
        let (mut site_shares, mut node_shares) = (vec![0.0; sites.len()], vec![0.0; site_of.len()]);
        let mut by_triple = BTreeMap::<[usize; 3], Vec<Candidate>>::new();
        let one_replica = 1.0 / (3 * layout.placements.len()) as f64;
        for (id, placement) in layout.partitions() {
            let [Some(&a), Some(&b), Some(&c)] = placement.regulars().map(|id| number_of.get(&id)) else { continue };
            let mut nodes = [a, b, c];
            nodes.sort_by_key(|&node| site_of[node]);
            for node in nodes {
                node_shares[node] += one_replica;
                site_shares[site_of[node]] += one_replica;
            }
            by_triple.entry(nodes.map(|node| site_of[node])).or_default().push((id, nodes));
        }
        let triple = |(numbers, mut partitions): ([usize; 3], Vec<Candidate>)| {
            partitions.shuffle(random);
            let has_both = |pair: &SitePair| numbers.iter().filter(|&&site| pair.contains(&sites[site])).count() > 1;
            Triple { sites: numbers, is_exposed: layout.fail_together.iter().any(has_both), partitions }
        };
        let triples = by_triple.into_iter().map(triple).collect();
        let distances = sites.iter().map(|site| distances_from(site, &sites, round_trips)).collect();
        Self { sites, site_of, site_shares, node_shares, triples, distances }
    }

    pub(super) fn distance(&self, home: usize, triple: &Triple) -> f64 {
        let mut nearest_first = triple.sites.map(|site| self.distances[home][site]);
        nearest_first.sort_by(f64::total_cmp);
        nearest_first.iter().zip(WEIGHTS).map(|(distance, weight)| distance * weight).sum()
    }

    /// A site's size, where that of the mean site is 1.
    pub(super) fn size(&self, site: usize) -> f64 {
        self.site_shares[site] * self.sites.len() as f64
    }
}

/// A site to which no round trip is known is taken to be at the mean distance.
fn distances_from(home: &Site, sites: &[Site], round_trips: &BTreeMap<SitePair, Duration>) -> Vec<f64> {
    let to = |site| round_trips.get(&site_pair(home, site)).map(Duration::as_secs_f64);
    let known = Vec::from_iter(sites.iter().filter(|&site| site != home).filter_map(to));
    let mean = (known.iter().sum::<f64>() / known.len().max(1) as f64).max(SHORTEST_UNIT.as_secs_f64());
    sites.iter().map(|site| if site == home { 0.0 } else { to(site).map_or(1.0, |it| it / mean) }).collect()
}
