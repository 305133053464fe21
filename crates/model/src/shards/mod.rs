//! A bucket's shards: how many it has, [where they go](Patterns), and when they should move.

mod patterns;
mod terrain;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::patterns::Patterns;
use crate::{
    Layout, NodeId, PartitionId, Site,
    layout::{SitePair, site_pair},
};

/// A site is crowded once it has this many times its share of all shards.
const CROWDED: f64 = 1.5;
/// Shards that are taken to be spread evenly already. Otherwise a young cluster's first buckets would crowd any home.
const IMAGINED_SHARDS: f64 = 128.0 * FIRST_SHARDS as f64;

/// The sites that should get no more shards, since far more buckets are made through them or near them than [`Patterns`]
/// expects. `existing` are the shards of all buckets, or of a fair sample of them.
pub fn crowded(layout: &Layout, existing: impl IntoIterator<Item = PartitionId>) -> BTreeSet<Site> {
    let site_of: BTreeMap<NodeId, &Site> = layout.nodes.iter().map(|node| (node.id, &node.site)).collect();
    let count = |shards: &mut dyn Iterator<Item = PartitionId>| {
        let (mut held, mut total) = (BTreeMap::<&Site, f64>::new(), 0.0);
        for placement in shards.filter_map(|shard| layout.placement(shard)) {
            let sites = placement.regulars().into_iter().filter_map(|node| site_of.get(&node));
            sites.for_each(|site| *held.entry(site).or_default() += 1.0);
            total += 1.0;
        }
        (held, total)
    };
    let (due, partitions) = count(&mut layout.partitions().map(|(id, _)| id));
    let (held, shards) = count(&mut existing.into_iter());
    let is_crowded = |&(site, held): &(&Site, f64)| {
        held * partitions / due[site] + IMAGINED_SHARDS > CROWDED * (shards + IMAGINED_SHARDS)
    };
    held.into_iter().filter(is_crowded).map(|(site, _)| site.clone()).collect()
}

/// The pairs of other sites than its home, without which a bucket with these shards cannot be listed.
pub fn vital_pairs(layout: &Layout, home: &Site, shards: &[PartitionId]) -> BTreeSet<SitePair> {
    let mut pairs = BTreeSet::new();
    for placement in shards.iter().filter_map(|&shard| layout.placement(shard)) {
        let sites = placement.regulars().into_iter().filter_map(|node| Some(&layout.node(node)?.site));
        let others = Vec::from_iter(sites.filter(|&site| site != home));
        for (index, site) in others.iter().enumerate() {
            pairs.extend(others[..index].iter().map(|other| site_pair(site, other)));
        }
    }
    pairs
}

/// Whether so many more pairs of sites can stop `shards` than `fresh`, that moving the whole bucket is worth it. Two choices
/// of [`Patterns`] seldom differ so much, and fewer than four pairs are never too many.
pub fn are_scattered(layout: &Layout, home: &Site, shards: &[PartitionId], fresh: &[PartitionId]) -> bool {
    let [now, afterwards] = [shards, fresh].map(|shards| vital_pairs(layout, home, shards).len());
    shards.len() <= FIRST_SHARDS.into() && now >= afterwards.max(1) + 3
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

/// Requests a second to one bucket: a tenth of a node's share of the peak.
pub const BUSY: f32 = 30.0;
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
