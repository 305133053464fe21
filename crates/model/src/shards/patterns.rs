//! Choosing the partitions that become a bucket's shards.
//!
//! Every partition lies in three sites, so the choice changes no promise. It decides how far a member's requests
//! travel, how evenly sites and nodes share the work, and how many pairs of sites can stop the bucket's listings.
//!
//! Buckets that are made at the same time cannot see each other. So each node works out beforehand where buckets would go
//! if all sites made them in turn, each by its size. Every such imagined bucket takes the triple of sites that costs least:
//! its distance from the home, plus prices for its sites and nodes that rise with the shards which are there already. The
//! result is a few **patterns** for each home, of which a real bucket takes the next.
//! `journal/decisions/one-triple.md` shows how the weights were found.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    time::Duration,
};

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_pcg::Pcg64Mcg;

use super::{
    FIRST_SHARDS,
    terrain::{Candidate, Terrain, Triple},
};
use crate::{
    Layout, PartitionId, Site,
    layout::{SitePair, site_pair},
};

/// A distance costs this power of itself, since the slowest requests count most.
const DISTANCE_POWER: f64 = 1.6;
/// For each home.
const PATTERNS: usize = 32;
/// What a site of the mean size costs when it has its share of all shards. The price goes with a power of that.
const SITE_PRICE: f64 = 0.3;
const SITE_POWER: f64 = 4.0;
/// A small site is on a thin line, which it needs for its own members' buckets. So its price goes with this power of its size.
const SIZE_POWER: f64 = 2.6;
/// One busy bucket of a large home could fill that line. This is what a site costs whose home is twice its size.
const SMALLER_PRICE: f64 = 0.15;
/// What a node costs when it has as much work for its size as its site has. The price goes with the square of that.
const NODE_PRICE: f64 = 0.3;
/// A larger disk seeks no faster. So a site also costs this when its nodes have the mean node's seeks, whatever their
/// size. The price goes with a power of that, up to about the cost of the mean distance.
const BUSY_PRICE: f64 = 0.15;
const BUSY_POWER: f64 = 6.0;
const MAX_BUSY_PRICE: f64 = 1.0;
/// The replica in the home also reads the bodies, so it counts as this many in a node's work, and in its site's seeks.
const WORK_AT_HOME: f64 = 3.0;
const SEEKS_AT_HOME: f64 = 10.0;
/// Each of the shards with which the play begins counts as this many seeks, or the first few buckets would make their homes busy.
const FIRST_SEEKS: f64 = 16.0;
/// What a node costs for each shard that it has of the same bucket.
const REPEAT_PRICE: f64 = 0.05;
/// What a site of the mean size would cost a bucket that is to be spread, if it had all its shards.
const SPREAD_PRICE: f64 = 1.0;
/// What two sites cost if their loss would stop all the buckets of one other home. The price goes with the square of that.
const PAIR_PRICE: f64 = 0.2;
/// What a triple costs that has too few partitions, so that the bucket needs another. The price goes with the logarithm.
const SPILL_PRICE: f64 = 0.15;
/// Each of these outweighs any distance, and the one before: a site that is crowded, a triple without the home, and two sites
/// that fail together.
const CROWDED_PRICE: f64 = 1e2;
const AWAY_PRICE: f64 = 1e3;
const EXPOSED_PRICE: f64 = 1e4;
/// These bound the work in a cluster of very many sites or partitions.
const NEAREST_TRIPLES: usize = 64;
const MAX_CANDIDATES: usize = 4096;

/// The shards of the imagined buckets so far.
struct Load {
    sites: Vec<f64>,
    /// The work of each node, and of each site's nodes together.
    node_work: Vec<f64>,
    site_work: Vec<f64>,
    site_seeks: Vec<f64>,
    /// The patterns that each pair of sites could stop.
    pairs: BTreeMap<[usize; 2], f64>,
    /// For each home.
    patterns: f64,
}

impl Load {
    /// It begins with one bucket of each home, spread evenly.
    fn new(terrain: &Terrain) -> Self {
        let evenly = |shares: &[f64]| Vec::from_iter(shares.iter().map(|share| share * f64::from(3 * FIRST_SHARDS)));
        let (sites, node_work) = (evenly(&terrain.site_shares), evenly(&terrain.node_shares));
        Self {
            site_work: sites.clone(),
            site_seeks: sites.iter().map(|shards| shards * FIRST_SEEKS).collect(),
            sites,
            node_work,
            pairs: BTreeMap::new(),
            patterns: 1.0,
        }
    }

    fn add(&mut self, terrain: &Terrain, home: usize, shards: &[Candidate]) {
        let weight = terrain.site_shares[home];
        for node in shards.iter().flat_map(|(_, nodes)| *nodes) {
            let site = terrain.site_of[node];
            let [work, seeks] = if site == home { [WORK_AT_HOME, SEEKS_AT_HOME] } else { [1.0; 2] };
            self.sites[site] += weight;
            self.node_work[node] += weight * work;
            self.site_work[site] += weight * work;
            self.site_seeks[site] += weight * seeks;
        }
        self.patterns += 1.0 / terrain.sites.len() as f64;
    }

    /// For each node, with that of its site.
    fn prices(&self, terrain: &Terrain, home: usize, crowded: &BTreeSet<Site>) -> Vec<f64> {
        let total: f64 = self.sites.iter().sum();
        let mean_seeks = self.site_seeks.iter().sum::<f64>() / terrain.site_of.len() as f64;
        let site_price = |site: usize| match self.sites[site] / total / terrain.site_shares[site] {
            _ if site == home => 0.0,
            _ if crowded.contains(&terrain.sites[site]) => CROWDED_PRICE,
            fullness => {
                let (size, smaller) = (terrain.size(site), (terrain.size(home) / terrain.size(site) - 1.0).max(0.0));
                let nodes = terrain.site_of.iter().filter(|&&of| of == site).count() as f64;
                let busy =
                    (BUSY_PRICE * (self.site_seeks[site] / nodes / mean_seeks).powf(BUSY_POWER)).min(MAX_BUSY_PRICE);
                let full = SITE_PRICE * fullness.powf(SITE_POWER) / size.powf(SIZE_POWER);
                (full + SMALLER_PRICE * smaller + busy).min(CROWDED_PRICE)
            }
        };
        let site_prices = Vec::from_iter((0..terrain.sites.len()).map(site_price));
        let price = |(node, &site): (usize, &usize)| {
            let fair = self.site_work[site] * terrain.node_shares[node] / terrain.site_shares[site];
            site_prices[site] + NODE_PRICE * (self.node_work[node] / fair).powi(2)
        };
        terrain.site_of.iter().enumerate().map(price).collect()
    }

    fn price_of_pairs(&self, triple: &Triple, home: usize) -> f64 {
        let price = |pair| PAIR_PRICE * (self.pairs.get(&pair).unwrap_or(&0.0) / self.patterns).powi(2);
        triple.pairs_beside(home).map(price).sum()
    }
}

/// Where the buckets of each home go.
pub struct Patterns {
    terrain: Terrain,
    round_trips: BTreeMap<SitePair, Duration>,
    crowded: BTreeSet<Site>,
    load: Load,
    /// For each site. One that holds nothing has none.
    by_home: Vec<Vec<Vec<PartitionId>>>,
    seed: u64,
}

impl Patterns {
    /// New shards keep off the [`crowded`](super::crowded) sites.
    pub fn new(layout: &Layout, round_trips: BTreeMap<SitePair, Duration>, crowded: BTreeSet<Site>, seed: u64) -> Self {
        let terrain = Terrain::new(layout, &round_trips, &mut Pcg64Mcg::seed_from_u64(seed));
        let (mut load, mut by_home) = (Load::new(&terrain), vec![Vec::new(); terrain.sites.len()]);
        let homes = (0..terrain.sites.len()).filter(|&site| terrain.site_shares[site] > 0.0);
        let offers = Vec::from_iter(homes.map(|home| (home, nearest_triples(&terrain, home))));
        for (home, triples) in offers.iter().cycle().take(PATTERNS * offers.len()) {
            let prices = load.prices(&terrain, *home, &crowded);
            let shards = together(&terrain, *home, triples.clone(), prices, &mut load);
            load.add(&terrain, *home, &shards);
            by_home[*home].push(shards.into_iter().map(|(id, _)| id).collect());
        }
        Self { terrain, round_trips, crowded, load, by_home, seed }
    }

    /// Chooses up to `wanted` different partitions, in ascending order. Each bucket should have the next `turn`.
    ///
    /// A bucket of more than [`FIRST_SHARDS`], or without a home, is spread over many sites.
    pub fn choose(&self, home: Option<&Site>, wanted: usize, turn: u64) -> Vec<PartitionId> {
        let (turn, random) = (turn.wrapping_add(self.seed), &mut Pcg64Mcg::seed_from_u64(turn ^ self.seed));
        let mut shards = match home.and_then(|home| self.site_for(home, random)) {
            Some(home) if wanted <= FIRST_SHARDS.into() => {
                self.by_home[home][turn as usize % PATTERNS].choose_multiple(random, wanted).copied().collect()
            }
            home => self.spread(home, wanted, random),
        };
        shards.sort_unstable();
        shards
    }

    pub fn crowded(&self) -> &BTreeSet<Site> {
        &self.crowded
    }

    /// The home itself, or the nearest site that holds something. In place of a crowded one, any other is drawn by its size.
    fn site_for(&self, home: &Site, random: &mut Pcg64Mcg) -> Option<usize> {
        let (names, shares) = (&self.terrain.sites, &self.terrain.site_shares);
        let distance = |site: usize| match &names[site] {
            name if name == home => Some((None, site)),
            name => Some((Some(self.round_trips.get(&site_pair(home, name))?), site)),
        };
        let mut sites = Vec::from_iter((0..names.len()).filter(|&site| shares[site] > 0.0));
        let nearest = sites.iter().copied().filter_map(distance).min().map(|(_, site)| site);
        sites.retain(|&site| !self.crowded.contains(&names[site]));
        let drawn = || sites.choose_weighted(random, |&site| shares[site]).ok().copied();
        nearest.filter(|site| sites.contains(site)).or_else(drawn)
    }

    /// Each shard in turn goes to the partition that costs least.
    fn spread(&self, home: Option<usize>, wanted: usize, random: &mut Pcg64Mcg) -> Vec<PartitionId> {
        let terrain = &self.terrain;
        let if_crowded = |&site: &usize| if self.crowded.contains(&terrain.sites[site]) { CROWDED_PRICE } else { 0.0 };
        // The load's prices make up for distances, so they mean nothing to a bucket that has none.
        let mut prices = match home {
            Some(home) => self.load.prices(terrain, home, &self.crowded),
            None => terrain.site_of.iter().map(if_crowded).collect(),
        };
        let raise = |prices: &mut [f64], site: usize, shards: f64| {
            let size = match home {
                Some(home) if home == site => return,
                Some(_) => terrain.size(site).powf(SIZE_POWER),
                None => terrain.size(site),
            };
            let rise = SPREAD_PRICE * shards / wanted as f64 / size;
            prices
                .iter_mut()
                .zip(&terrain.site_of)
                .filter(|(_, of)| **of == site)
                .for_each(|(price, _)| *price += rise);
        };
        // Each site and node begins with a random part of one shard, or the smallest would get one of every bucket.
        (0..terrain.sites.len()).for_each(|site| raise(&mut prices, site, random.random()));
        (0..prices.len()).for_each(|node| prices[node] += repeat_price(terrain, node) * random.random::<f64>());
        let mut candidates = Vec::new();
        for triple in &terrain.triples {
            let cost = fixed_cost(terrain, home, triple);
            candidates.extend(triple.partitions.iter().map(|&candidate| (candidate, cost)));
        }
        candidates.shuffle(random);
        candidates.truncate(MAX_CANDIDATES);
        let next = || {
            let (id, nodes) = take_cheapest(terrain, &mut candidates, &mut prices)?;
            nodes.into_iter().for_each(|node| raise(&mut prices, terrain.site_of[node], 1.0));
            Some(id)
        };
        iter::from_fn(next).take(wanted).collect()
    }
}

/// The part of a triple's cost that no load changes.
fn fixed_cost(terrain: &Terrain, home: Option<usize>, triple: &Triple) -> f64 {
    let away = |home| if triple.sites.contains(&home) { 0.0 } else { AWAY_PRICE };
    let exposed = if triple.is_exposed { EXPOSED_PRICE } else { 0.0 };
    exposed + home.map_or(0.0, |home| terrain.distance(home, triple).powf(DISTANCE_POWER) + away(home))
}

/// With their fixed costs.
fn nearest_triples(terrain: &Terrain, home: usize) -> Vec<(&Triple, f64)> {
    let mut triples = Vec::from_iter(terrain.triples.iter().map(|it| (it, fixed_cost(terrain, Some(home), it))));
    triples.sort_by(|a, b| a.1.total_cmp(&b.1));
    triples.truncate(NEAREST_TRIPLES);
    triples
}

/// Takes the cheapest triple, and then the next for as long as shards are left. It notes their pairs in `load`.
fn together(
    terrain: &Terrain,
    home: usize,
    mut triples: Vec<(&Triple, f64)>,
    mut prices: Vec<f64>,
    load: &mut Load,
) -> Vec<Candidate> {
    let mut shards = Vec::new();
    while let left @ 1.. = usize::from(FIRST_SHARDS) - shards.len() {
        let cost = |&(triple, fixed): &(&Triple, f64)| {
            let mut costs = Vec::from_iter(triple.partitions.iter().map(|(_, nodes)| price_of(nodes, &prices)));
            let taken = costs.len().min(left);
            costs.select_nth_unstable_by(taken - 1, f64::total_cmp);
            let spill = SPILL_PRICE * (left as f64 / taken as f64).ln();
            fixed + load.price_of_pairs(triple, home) + spill + costs[..taken].iter().sum::<f64>() / taken as f64
        };
        let Some(cheapest) = least(triples.iter().map(cost)) else { break };
        let (triple, _) = triples.swap_remove(cheapest);
        let mut candidates = triple.partitions.iter().take(MAX_CANDIDATES).map(|&it| (it, 0.0)).collect();
        shards.extend(iter::from_fn(|| take_cheapest(terrain, &mut candidates, &mut prices)).take(left));
        triple.pairs_beside(home).for_each(|pair| *load.pairs.entry(pair).or_default() += 1.0);
    }
    shards
}

/// Each candidate comes with its fixed cost. The prices of the chosen one's nodes rise.
fn take_cheapest(terrain: &Terrain, candidates: &mut Vec<(Candidate, f64)>, prices: &mut [f64]) -> Option<Candidate> {
    let cheapest = least(candidates.iter().map(|((_, nodes), fixed)| fixed + price_of(nodes, prices)))?;
    let (shard, _) = candidates.swap_remove(cheapest);
    shard.1.into_iter().for_each(|node| prices[node] += repeat_price(terrain, node));
    Some(shard)
}

fn repeat_price(terrain: &Terrain, node: usize) -> f64 {
    REPEAT_PRICE / (terrain.node_shares[node] * terrain.site_of.len() as f64)
}

fn price_of(nodes: &[usize; 3], prices: &[f64]) -> f64 {
    nodes.iter().map(|&node| prices[node]).sum()
}

fn least(costs: impl Iterator<Item = f64>) -> Option<usize> {
    costs.enumerate().min_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index)
}
