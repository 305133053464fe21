//! Prefers partitions whose three sites are near each other, and unlikely to fail together.
//!
//! Invariant: it only swaps the holders of two slots, so every node keeps its share and every partition three sites.
//! Nearness never adds a move. It only chooses among the ways to make the moves that are due anyway.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{Rng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;

use super::assign::Share;
use crate::{NodeId, PartitionId, Site};

/// Three sites become e times rarer with each this much of their three round trips, in units of the mean round trip.
/// Distant sites keep partitions in common, so that blocks can go around any site. See `journal/decisions/homes.md`.
const TEMPERATURE: f64 = 1.0;
/// Differences within a building must count for nothing.
pub(crate) const SHORTEST_UNIT: Duration = Duration::from_millis(20);
/// Each of these outweighs all of the one before: a second move in one partition or a move between sites, any move, and
/// two replicas in sites that fail together.
const WORSE_MOVE: f64 = 1e3;
const MOVE: f64 = 1e4;
const SHARED_FATE: f64 = 1e6;
/// Attempted swaps for each slot that may change hands.
const ROUNDS: usize = 32;

/// Two sites, the lesser name first.
pub type SitePair = [Site; 2];

pub fn site_pair(a: &Site, b: &Site) -> SitePair {
    [a.min(b).clone(), a.max(b).clone()]
}

/// What the planner knows of the sites.
#[derive(Clone, Debug, Default)]
pub struct Geography {
    /// As measured. A pair that is missing is taken to be at the mean distance.
    pub round_trips: BTreeMap<SitePair, Duration>,
    /// As operators have said.
    pub fail_together: BTreeSet<SitePair>,
    /// The partitions of which each new node has found blocks on its disks.
    pub found_blocks: BTreeMap<NodeId, BTreeSet<PartitionId>>,
}

impl Geography {
    /// What it costs a partition to lie in both of two sites.
    fn costs(&self, sites: &[&Site]) -> Vec<Vec<f64>> {
        let sum: f64 = self.round_trips.values().map(Duration::as_secs_f64).sum();
        let mean = sum / self.round_trips.len().max(1) as f64;
        let cost = |pair: SitePair| {
            let round_trip = self.round_trips.get(&pair).map_or(mean, Duration::as_secs_f64);
            let fate = if self.fail_together.contains(&pair) { SHARED_FATE } else { 0.0 };
            fate + round_trip / mean.max(SHORTEST_UNIT.as_secs_f64()) / TEMPERATURE
        };
        sites.iter().map(|a| sites.iter().map(|b| cost(site_pair(a, b))).collect()).collect()
    }

    /// Improves `trios`, which follow `before`, by the Metropolis method. Both hold indices into `shares`.
    pub(super) fn arrange(
        &self,
        sites: &[&Site],
        shares: &[Share],
        before: &[[usize; 3]],
        trios: &mut [[usize; 3]],
        random: &mut Pcg64Mcg,
    ) {
        if self.round_trips.is_empty() && self.fail_together.is_empty() {
            return;
        }
        let (costs, site) = (self.costs(sites), |node: usize| shares[node].site);
        let cost = |partition: usize, trio: [usize; 3]| {
            let [a, b, c] = trio.map(site);
            let moves = before.get(partition).map_or(0.0, |was| {
                let comers = trio.iter().filter(|node| !was.contains(node));
                let far = comers.clone().filter(|&&node| !was.map(site).contains(&site(node))).count();
                let all = comers.count();
                MOVE * all as f64 + WORSE_MOVE * (far + all.saturating_sub(1)) as f64
            });
            if a == b || a == c || b == c { f64::INFINITY } else { moves + costs[a][b] + costs[a][c] + costs[b][c] }
        };
        let mut held = vec![Vec::new(); shares.len()];
        for (partition, was) in before.iter().enumerate() {
            was.iter().for_each(|&node| held[node].push(partition));
        }
        let all: Vec<usize> = (0..trios.len()).collect();
        // First among all that move, and then with all attempts spent on those that are still exposed.
        for least in [if before.is_empty() { 0.0 } else { MOVE }, SHARED_FATE, SHARED_FATE] {
            let is_open = |partition, trio| cost(partition, trio) >= least;
            let mut open: Vec<usize> = all.iter().copied().filter(|&it| is_open(it, trios[it])).collect();
            for _ in 0..3 * ROUNDS * open.len() {
                let at = random.random_range(0..open.len());
                let (first, slot) = (open[at], random.random_range(0..3));
                // A node that leaves this partition could leave another of its own instead.
                let left = before.get(first).and_then(|was| was.iter().find(|node| !trios[first].contains(node)));
                let others = match left {
                    _ if cost(first, trios[first]) >= SHARED_FATE && random.random() => &all,
                    Some(&node) if random.random() => &held[node],
                    _ => &open,
                };
                let Some(&second) = others.choose(random).filter(|&&second| second != first) else { continue };
                let (mut one, mut other) = (trios[first], trios[second]);
                let its_slot = other.iter().position(|node| Some(node) == left).unwrap_or(random.random_range(0..3));
                std::mem::swap(&mut one[slot], &mut other[its_slot]);
                let gain =
                    cost(first, trios[first]) + cost(second, trios[second]) - cost(first, one) - cost(second, other);
                if gain > random.random::<f64>().ln() {
                    let was = std::mem::replace(&mut trios[second], other);
                    trios[first] = one;
                    if !is_open(second, was) {
                        open.push(second);
                    }
                    if !is_open(first, one) && open.len() > 1 {
                        open.swap_remove(at);
                    }
                }
            }
        }
    }
}
