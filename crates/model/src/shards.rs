//! Choosing the partitions that become a new bucket's shards.
//!
//! Every partition lies in three sites, so the choice changes no promise. It decides how far a member's requests
//! travel, and how evenly the sites share the work. Each shard in turn goes to the partition that costs least, where
//! the cost is its distance from the bucket's home plus a price for each of its sites and nodes. A price rises with the
//! shards that are there already. `journal/decisions/homes.md` shows how the weights were found.

use std::{collections::BTreeMap, time::Duration};

use rand::{SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};

use crate::{Layout, NodeId, PartitionId, Site, layout::SHORTEST_UNIT};

/// The weights of the round trips to the nearest replica, which sends bodies; to the second, which completes a quorum;
/// and to the third, which does while one of the others is away.
const WEIGHTS: [f64; 3] = [0.3, 0.5, 0.2];
/// What a site costs when it has its share of all shards. The price goes with the square of that.
const SITE_PRICE: f64 = 0.1;
/// What a node costs when it has its share of all shards, and again for each shard that it has of this bucket.
const NODE_PRICE: f64 = 0.05;
/// What a partition costs that two sites which fail together would take away: more than any distance.
const EXPOSED_PRICE: f64 = 10.0;
/// Shards that are taken to be spread evenly already. Otherwise a young cluster's first bucket would overfill any home.
const IMAGINED_SHARDS: f64 = 64.0;
/// A home has room for its share of at least this many shards for each site. Otherwise most shards of a small site's
/// first buckets would lie elsewhere, and each of its members' writes would cross its thin line twice.
const SHARDS_TO_COME: f64 = 64.0;
/// Bounds the work in a cluster of very many partitions.
const MAX_CANDIDATES: usize = 4096;

/// The site where a bucket's members are.
pub struct Home {
    pub site: Site,
    /// From there to other sites. One that is missing is taken to be at the mean distance.
    pub round_trips: BTreeMap<Site, Duration>,
}

impl Home {
    /// For each of `sites`, in units of the mean round trip.
    fn distances(&self, sites: &[&Site]) -> Vec<f64> {
        let known = sites.iter().filter(|&&site| *site != self.site).filter_map(|&site| self.round_trips.get(site));
        let mean = known
            .clone()
            .fold(Duration::ZERO, |sum, &next| sum.saturating_add(next))
            .checked_div(known.count() as u32)
            .unwrap_or(SHORTEST_UNIT);
        let distance = |&site: &&Site| match self.round_trips.get(site) {
            _ if *site == self.site => 0.0,
            known => known.unwrap_or(&mean).div_duration_f64(mean.max(SHORTEST_UNIT)),
        };
        sites.iter().map(distance).collect()
    }
}

/// How many shards a site or a node has, beside its fair share.
#[derive(Clone, Copy, Default)]
struct ShardLoad {
    /// Its share of all replicas in the layout.
    share: f64,
    /// The replicas that it has of all buckets' shards, and of the new bucket's.
    held: f64,
    chosen: f64,
}

/// Chooses up to `wanted` different partitions, in ascending order. `existing` are the shards of the other buckets, or
/// of a fair sample of them.
pub fn choose(
    layout: &Layout,
    home: Option<&Home>,
    existing: impl IntoIterator<Item = PartitionId>,
    wanted: usize,
    seed: u64,
) -> Vec<PartitionId> {
    let mut site_names: Vec<&Site> = layout.nodes.iter().map(|node| &node.site).collect();
    site_names.sort_unstable();
    site_names.dedup();
    let site_of: Vec<usize> =
        layout.nodes.iter().map(|node| site_names.partition_point(|&it| *it < node.site)).collect();
    let number_of: BTreeMap<NodeId, usize> = layout.nodes.iter().map(|node| node.id).zip(0..).collect();
    let replicas_of = |partition| {
        let [a, b, c] = layout.placement(partition)?.regulars().map(|id| number_of.get(&id).copied());
        Some([a?, b?, c?])
    };
    let mut candidates: Vec<_> = layout.partitions().filter_map(|(id, _)| Some((id, replicas_of(id)?))).collect();

    let (mut nodes, mut sites) =
        (vec![ShardLoad::default(); site_of.len()], vec![ShardLoad::default(); site_names.len()]);
    let one_replica = 1.0 / (3 * candidates.len()) as f64;
    for node in candidates.iter().flat_map(|(_, replicas)| *replicas) {
        nodes[node].share += one_replica;
        sites[site_of[node]].share += one_replica;
    }
    let mut total = 3.0 * (IMAGINED_SHARDS + wanted as f64);
    for node in existing.into_iter().filter_map(replicas_of).flatten() {
        nodes[node].held += 1.0;
        sites[site_of[node]].held += 1.0;
        total += 1.0;
    }

    candidates.shuffle(&mut Pcg64Mcg::seed_from_u64(seed));
    candidates.truncate(MAX_CANDIDATES);
    let distances = home.map_or_else(|| vec![0.0; sites.len()], |home| home.distances(&site_names));
    let exposed = layout.exposed_partitions();
    let home_site = site_names.iter().position(|&site| home.is_some_and(|home| home.site == *site));
    let with_distance = |(id, replicas): (PartitionId, [usize; 3])| {
        let mut nearest_first = replicas.map(|node| distances[site_of[node]]);
        nearest_first.sort_by(f64::total_cmp);
        let distance: f64 = nearest_first.iter().zip(WEIGHTS).map(|(distance, weight)| distance * weight).sum();
        (id, replicas, distance + if exposed.contains(&id) { EXPOSED_PRICE } else { 0.0 })
    };
    let mut candidates: Vec<_> = candidates.into_iter().map(with_distance).collect();

    let mut shards = Vec::new();
    while shards.len() < wanted {
        // Spreading a bucket over the nodes of its home must not push it out of there.
        let at_home = nodes.iter().zip(&site_of).filter(|&(node, &site)| Some(site) == home_site && node.share > 0.0);
        let least_at_home = at_home.map(|(node, _)| node.chosen).fold(f64::MAX, f64::min);
        let price = |(node, &site): (&ShardLoad, &usize)| {
            let ShardLoad { share, held, .. } = sites[site];
            // A small site is on a thin line, which it needs for its own members' buckets.
            let (size, chosen, total) = match Some(site) == home_site {
                true => (1.0, node.chosen - least_at_home, total.max(3.0 * SHARDS_TO_COME * sites.len() as f64)),
                false => (share * sites.len() as f64, node.chosen, total),
            };
            let fullness = (held / share + 3.0 * IMAGINED_SHARDS) / total;
            SITE_PRICE * fullness.powi(2) / size + NODE_PRICE * (node.held / node.share / total + chosen)
        };
        let prices: Vec<f64> = nodes.iter().zip(&site_of).map(price).collect();
        let costs = candidates
            .iter()
            .map(|(_, replicas, distance)| distance + replicas.iter().map(|&node| prices[node]).sum::<f64>());
        let Some((cheapest, _)) = costs.enumerate().min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
        let (partition, replicas, _) = candidates.swap_remove(cheapest);
        for node in replicas {
            nodes[node].held += 1.0;
            nodes[node].chosen += 1.0;
            sites[site_of[node]].held += 1.0;
        }
        shards.push(partition);
    }
    shards.sort_unstable();
    shards
}

/// Whether so many more of `fresh` than of `shards` are in the home, and safe from sites that fail together, that
/// moving the whole bucket is worth it.
pub fn have_strayed(layout: &Layout, home: Option<&Site>, shards: &[PartitionId], fresh: &[PartitionId]) -> bool {
    let is_home = |id| layout.node(id).is_some_and(|node| Some(&node.site) == home);
    let exposed = layout.exposed_partitions();
    let is_astray = |shard: &&PartitionId| {
        let is_at_home = layout.placement(**shard).is_some_and(|it| it.regulars().into_iter().any(is_home));
        exposed.contains(shard) || (home.is_some() && !is_at_home)
    };
    let [now, afterwards] = [shards, fresh].map(|shards| shards.iter().filter(is_astray).count());
    now >= afterwards + shards.len().div_ceil(8)
}

/// What a bucket starts with: enough for a load that comes at once, which no move could overtake.
pub const FIRST_SHARDS: u16 = 16;
/// A LIST asks every shard, so more would make it dear.
pub const MAX_SHARDS: u16 = 256;

/// Requests a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// In the last seconds.
    pub now: f32,
    /// In the last hour or so.
    pub lately: f32,
}

impl std::iter::Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self { now: sum.now + part.now, lately: sum.lately + part.lately })
    }
}

/// How many shards a bucket should have that has `shards` now. The limits for growing are far from those for shrinking,
/// and none shrinks below what it began with, so a small and quiet bucket is never moved.
pub fn wanted(shards: u16, entries: u64, traffic: Traffic) -> u16 {
    /// One page of a listing.
    const LITTLE: u64 = 1_000;
    /// A tenth of a node's share of the peak.
    const BUSY: f32 = 30.0;
    /// For each shard: a fortieth of a node's entries, and its whole share of the peak.
    const FULL: (u64, f32) = (250_000, 300.0);
    if entries <= LITTLE && traffic.now.max(traffic.lately) < BUSY / 100.0 {
        shards.min(FIRST_SHARDS)
    } else if shards < FIRST_SHARDS {
        if entries > 10 * LITTLE || traffic.now > BUSY { FIRST_SHARDS } else { shards }
    } else if entries > FULL.0 * u64::from(shards) || traffic.lately > FULL.1 * f32::from(shards) {
        shards.saturating_mul(4).min(MAX_SHARDS)
    } else {
        shards
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{LayoutNode, layout::plan};

    fn site(number: usize) -> Site {
        Site(format!("site-{number:02}").into())
    }

    fn layout(sizes: &[u8], partitions: u16) -> Layout {
        let node = |site_number: usize, number| {
            let mut id = [0; 32];
            id[..2].copy_from_slice(&[site_number as u8, number]);
            LayoutNode { id: NodeId(id), site: site(site_number), capacity: 1 << 40 }
        };
        let nodes = sizes.iter().enumerate().flat_map(|(site, &size)| (0..size).map(move |number| node(site, number)));
        plan(None, &nodes.collect::<Vec<_>>(), partitions, 0).unwrap().layout
    }

    /// Twelve sites in a ring, 40 ms apart.
    fn steps(a: usize, b: usize) -> usize {
        a.abs_diff(b).min(12 - a.abs_diff(b))
    }

    fn home(number: usize) -> Home {
        let round_trips = (0..12).map(|other| (site(other), Duration::from_millis(40 * steps(number, other) as u64)));
        Home { site: site(number), round_trips: round_trips.collect() }
    }

    /// Makes a bucket in each of `homes`, and returns the sites of each one's shards.
    fn make(layout: &Layout, homes: impl Iterator<Item = Option<usize>>) -> Vec<Vec<[usize; 3]>> {
        let mut all = Vec::new();
        let sites = |shard: &PartitionId| layout.placement(*shard).unwrap().replicas.map(|id| usize::from(id.0[0]));
        let make = |number: Option<usize>| {
            let shards = choose(layout, number.map(home).as_ref(), all.iter().copied(), 16, all.len() as u64);
            all.extend(&shards);
            shards.iter().map(sites).collect()
        };
        homes.map(make).collect()
    }

    /// The part of all shards of which the site has a replica.
    fn held(buckets: &[Vec<[usize; 3]>], site: usize) -> f64 {
        buckets.iter().flatten().filter(|sites| sites.contains(&site)).count() as f64 / (16 * buckets.len()) as f64
    }

    #[test]
    fn a_bucket_lies_in_its_home_and_near_it_and_on_many_nodes() {
        let layout = layout(&[10; 12], 4096);
        for (number, shards) in make(&layout, (0..48).map(|number| Some(number % 12))).iter().enumerate().skip(12) {
            let is_near = |sites: &&[usize; 3]| {
                sites.contains(&(number % 12)) && sites.iter().all(|&site| steps(site, number % 12) <= 3)
            };
            // Drawn at random, one in fifteen would be.
            assert!(shards.iter().filter(is_near).count() >= 13, "{number}: {shards:?}");
        }
        let shards = choose(&layout, Some(&home(0)), [], 16, 0);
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
        let layout = layout(&[3, 14, 13, 14, 7, 14, 11, 13, 6, 9, 3, 13], 4096);
        assert_eq!(held(&make(&layout, [Some(0); 3].into_iter()), 0), 1.0);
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
            existing: Vec<u16>,
            wanted in 1..50usize,
        ) {
            let (layout, existing) = (layout(&sizes, partitions), existing.into_iter().map(|id| PartitionId(id % 50)));
            let shards = choose(&layout, number.map(home).as_ref(), existing, wanted, 0);
            prop_assert_eq!(shards.len(), wanted.min(partitions.into()));
            prop_assert!(shards.is_sorted_by(|a, b| a < b) && shards.iter().all(|shard| shard.0 < partitions));
        }
    }
}
