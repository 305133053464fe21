//! Where the sites are, and what joins them. The maps are fixed, so that every run and every store meets the same.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const SITES: usize = 12;
/// Name, latitude and longitude.
type Cities = [(&'static str, f64, f64); SITES];

const WORLD: Cities = [
    ("lyon", 45.8, 4.8),
    ("montreal", 45.5, -73.6),
    ("gdansk", 54.4, 18.6),
    ("porto", 41.1, -8.6),
    ("pune", 18.5, 73.9),
    ("denver", 39.7, -105.0),
    ("athens", 38.0, 23.7),
    ("osaka", 34.7, 135.5),
    ("recife", -8.1, -34.9),
    ("reykjavik", 64.1, -21.9),
    ("nairobi", -1.3, 36.8),
    ("perth", -32.0, 115.9),
];
const CONTINENT: Cities = [
    ("lyon", 45.8, 4.8),
    ("madrid", 40.4, -3.7),
    ("gdansk", 54.4, 18.6),
    ("porto", 41.1, -8.6),
    ("pune", 18.5, 73.9),
    ("denver", 39.7, -105.0),
    ("athens", 38.0, 23.7),
    ("bergen", 60.4, 5.3),
    ("leeds", 53.8, -1.5),
    ("graz", 47.1, 15.4),
    ("recife", -8.1, -34.9),
    ("turin", 45.1, 7.7),
];
/// In Mbit/s, for [`Limit::Lines`].
const LINES: [f64; SITES] = [200.0, 100.0, 150.0, 20.0, 50.0, 200.0, 80.0, 180.0, 40.0, 120.0, 20.0, 160.0];
/// For [`Limit::Homes`]: the line in Mbit/s, 1,120 in all, and how many of 120 nodes stand behind it.
const HOMES: [(f64, f64); SITES] = [
    (200.0, 14.0),
    (100.0, 13.0),
    (150.0, 14.0),
    (20.0, 3.0),
    (50.0, 7.0),
    (200.0, 14.0),
    (80.0, 11.0),
    (100.0, 13.0),
    (40.0, 6.0),
    (60.0, 9.0),
    (20.0, 3.0),
    (100.0, 13.0),
];
/// Where sites are of one size, the busiest of 12 sends 22% of the small requests, and the quietest 4%.
const SITE_SKEW: f64 = 0.7;
const ROUND_TRIP_MS: (f64, f64) = (40.0, 300.0);
const PAIR_MBIT: (f64, f64) = (20.0, 200.0);
const JITTER_MS: f64 = 2.0;
const LOSS_PERCENT: f64 = 0.05;
/// With [`Limit::Lines`], this site's line loses 1% of packets.
const LOSSY_SITE: usize = 4;

/// What limits the rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Limit {
    /// Each pair of sites has 20 to 200 Mbit/s.
    #[default]
    Pairs,
    /// Each site's line has 20 to 200 Mbit/s, and one loses 1%.
    Lines,
    /// Each site's line has 20 to 200 Mbit/s, and a site on a thin line has fewer nodes and clients.
    Homes,
    /// Each site's line is one node's share of all those, 9.3 Mbit/s, and the sites have the same number of clients.
    Shares,
}

/// Where the sites are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Map {
    /// All over the world.
    #[default]
    World,
    /// Nine in Europe, and three far away.
    Continent,
}

/// A WAN as a scenario file or the command line describes it: the map, with any figure made the same everywhere.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// What limits the rate.
    #[arg(long, value_enum, default_value_t)]
    pub limit: Limit,
    /// Where the sites are.
    #[arg(long, value_enum, default_value_t)]
    pub map: Map,
    /// One round trip for all pairs [default: 40 to 300, by distance].
    #[arg(long)]
    pub round_trip_ms: Option<f64>,
    /// Up to this much is added to each round trip [default: 2].
    #[arg(long)]
    pub jitter_ms: Option<f64>,
    /// Packets lost in each direction of each pair [default: 0.05].
    #[arg(long)]
    pub loss_percent: Option<f64>,
    /// One rate for all pairs, or for all lines [default: 20 to 200].
    #[arg(long)]
    pub mbit: Option<f64>,
    /// Multiplies every rate. With the load's scale, a small machine meets links as full as the whole peak makes them.
    #[arg(long)]
    pub rate_scale: Option<f64>,
}

/// One direction of a pair of sites, or of a site's line.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Conditions {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss_percent: f64,
    /// `None` is unlimited.
    pub mbit: Option<f64>,
    pub cut: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Topology {
    pub names: Vec<String>,
    pub lines: Vec<Conditions>,
    /// By sender, then by receiver.
    pub pairs: Vec<Vec<Conditions>>,
    /// Each site's share of the nodes and of the disk space.
    pub sizes: Vec<f64>,
    /// Each site's share of the small requests.
    pub clients: Vec<f64>,
    /// Applies to chokes too.
    pub rate_scale: f64,
}

impl Topology {
    /// The first `sites` cities of the map.
    pub fn new(sites: usize, links: &Links) -> Result<Self> {
        ensure!((1..=SITES).contains(&sites), "the map has 1 to {SITES} sites");
        let cities = if links.map == Map::World { &WORLD } else { &CONTINENT };
        let rate_scale = links.rate_scale.unwrap_or(1.0);
        let one_way = |round_trip_ms: f64| Duration::from_secs_f64(round_trip_ms / 2e3);
        let rate = |of_map: f64| links.mbit.unwrap_or(of_map) * rate_scale;
        let pair = |from, to| Conditions {
            delay: one_way(links.round_trip_ms.unwrap_or_else(|| round_trip_ms(cities, from, to))),
            jitter: one_way(links.jitter_ms.unwrap_or(JITTER_MS)),
            loss_percent: links.loss_percent.unwrap_or(LOSS_PERCENT),
            mbit: (links.limit == Limit::Pairs).then(|| rate(pair_mbit(from, to))),
            cut: false,
        };
        let line = |site: usize| match links.limit {
            Limit::Pairs => Conditions::default(),
            Limit::Lines => Conditions {
                mbit: Some(rate(LINES[site])),
                loss_percent: if site == LOSSY_SITE && links.loss_percent.is_none() { 1.0 } else { 0.0 },
                ..Conditions::default()
            },
            Limit::Shares => {
                let (mbit, nodes) = HOMES.iter().fold((0.0, 0.0), |sum, home| (sum.0 + home.0, sum.1 + home.1));
                Conditions { mbit: Some(rate(mbit / nodes)), ..Conditions::default() }
            }
            Limit::Homes => Conditions { mbit: Some(rate(HOMES[site].0)), ..Conditions::default() },
        };
        let shares = |otherwise: fn(f64) -> f64| {
            let weight = |site: usize| match links.limit {
                Limit::Homes => HOMES[site].1,
                Limit::Shares => 1.0,
                Limit::Pairs | Limit::Lines => otherwise(site as f64),
            };
            (0..sites).map(|site| weight(site) / (0..sites).map(weight).sum::<f64>()).collect()
        };
        Ok(Self {
            sizes: shares(|_| 1.0),
            clients: shares(|site| (site + 1.0).powf(-SITE_SKEW)),
            rate_scale,
            names: cities[..sites].iter().map(|city| city.0.to_owned()).collect(),
            lines: (0..sites).map(line).collect(),
            pairs: (0..sites).map(|from| (0..sites).map(|to| pair(from, to)).collect()).collect(),
        })
    }

    pub fn sites(&self) -> usize {
        self.names.len()
    }

    /// The site of each of `nodes` nodes: one for every site, and each further one where the most are missing.
    pub fn deal(&self, nodes: usize) -> Vec<usize> {
        let mut dealt = vec![0.0; self.sites()];
        let next = |_| {
            let filled = |site: usize| if dealt[site] == 0.0 { 0.0 } else { (dealt[site] + 0.5) / self.sizes[site] };
            let site = (0..self.sites()).min_by(|&a, &b| filled(a).total_cmp(&filled(b))).unwrap_or(0);
            dealt[site] += 1.0;
            site
        };
        (0..nodes).map(next).collect()
    }

    /// Finds a site by its name or its number.
    pub fn site(&self, name: &str) -> Result<usize> {
        let numbered = || name.parse().ok().filter(|&site| site < self.sites());
        (self.names.iter().position(|known| known == name).or_else(numbered))
            .with_context(|| format!("there is no site {name}: choose from {}", self.names.join(", ")))
    }

    /// The site that `lyon` or `lyon/2` names, and the one node in it, if any.
    pub fn nodes(&self, name: &str) -> Result<(usize, Option<usize>)> {
        let (site, number) = name.split_once('/').map_or((name, None), |(site, number)| (site, Some(number)));
        Ok((self.site(site)?, number.map(str::parse).transpose()?))
    }

    /// Without jitter or queues, and zero within a site.
    pub fn round_trip(&self, from: usize, to: usize) -> Duration {
        if from == to { Duration::ZERO } else { self.pairs[from][to].delay + self.pairs[to][from].delay }
    }
}

fn all_pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..SITES).flat_map(|high| (0..high).map(move |low| (low, high)))
}

/// The angle between two cities, seen from the centre of the Earth.
fn distance(cities: &Cities, (a, b): (usize, usize)) -> f64 {
    let (north_a, north_b) = (cities[a].1.to_radians(), cities[b].1.to_radians());
    let east = (cities[a].2 - cities[b].2).to_radians();
    (north_a.sin() * north_b.sin() + north_a.cos() * north_b.cos() * east.cos()).min(1.0).acos()
}

/// Grows with distance, from the nearest pair's 40 ms to the farthest pair's 300.
fn round_trip_ms(cities: &Cities, a: usize, b: usize) -> f64 {
    let distance = |pair| distance(cities, pair);
    let nearest = all_pairs().map(distance).fold(f64::MAX, f64::min);
    let farthest = all_pairs().map(distance).fold(0.0, f64::max);
    between(ROUND_TRIP_MS, (distance((a, b)) - nearest).max(0.0) / (farthest - nearest))
}

/// The 66 pairs take 66 evenly spaced rates, in an order that has nothing to do with distance.
fn pair_mbit(a: usize, b: usize) -> f64 {
    let pairs = all_pairs().count();
    let number = all_pairs().position(|pair| pair == (a.min(b), a.max(b))).unwrap_or(0);
    between(PAIR_MBIT, ((number * 29 + 40) % pairs) as f64 / (pairs - 1) as f64)
}

fn between((low, high): (f64, f64), share: f64) -> f64 {
    low + (high - low) * share
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_map_spans_the_round_trips_and_rates_of_the_real_sites() {
        let span = |figure: fn(usize, usize) -> f64| {
            let figures = || all_pairs().map(|(a, b)| figure(a, b).round());
            (figures().fold(f64::MAX, f64::min), figures().fold(0.0, f64::max))
        };
        assert_eq!(span(|a, b| round_trip_ms(&WORLD, a, b)), ROUND_TRIP_MS);
        assert_eq!(span(|a, b| round_trip_ms(&CONTINENT, a, b)), ROUND_TRIP_MS);
        assert_eq!(span(pair_mbit), PAIR_MBIT);
    }

    #[test]
    fn nodes_are_dealt_in_turn_or_by_the_size_of_each_home() {
        let deal = |limit, nodes| Topology::new(SITES, &Links { limit, ..Links::default() }).unwrap().deal(nodes);
        assert_eq!(deal(Limit::Pairs, 30), (0..30).map(|node| node % SITES).collect::<Vec<_>>());
        let count = |nodes, site| deal(Limit::Homes, nodes).iter().filter(|&&dealt| dealt == site).count() as f64;
        assert!((0..SITES).all(|site| count(120, site) == HOMES[site].1 && count(SITES, site) == 1.0));
    }
}
