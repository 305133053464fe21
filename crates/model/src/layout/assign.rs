//! Gives every node its share while moving as few replicas as it can.
//!
//! It works on two levels. First slots pass from sites that have too many to sites that have too few, which is all
//! that must cross the WAN. Then each site hands its vacant slots to its own nodes. Every free choice is pseudo-random,
//! so any two sites, and any two nodes, have partitions in common: a gateway can steer blocks to any site, and a
//! refill has many sources.

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;

/// Attempted swaps for each slot of a first layout. A random walk like this forgets its start after about
/// ln(slots) rounds, which is 12 for the most partitions that there can be.
const MIXING_ROUNDS: usize = 32;

/// A node as the assignment sees it. One that is leaving has a share of nothing.
#[derive(Clone, Copy)]
pub struct Share {
    pub site: usize,
    pub replicas: usize,
}

/// One of a partition's three places: in a site, and vacant or held by the node with this index.
#[derive(Clone, Copy)]
struct Slot {
    site: usize,
    node: Option<usize>,
}

/// A partition and one of its three slots.
type SlotIndex = (usize, usize);

struct Assignment<'a> {
    shares: &'a [Share],
    slots: Vec<[Slot; 3]>,
    /// Slots held less slots due, for each node and each site.
    node_surplus: Vec<isize>,
    site_surplus: Vec<isize>,
    /// The partitions, in the order in which they are asked to move.
    order: Vec<usize>,
    random: Pcg64Mcg,
}

/// The three nodes of each partition, as indices into `shares`. `before` is empty for a first layout.
pub fn assign(shares: &[Share], before: &[[usize; 3]], seed: u64) -> Vec<[usize; 3]> {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let held = |node: usize| Slot { site: shares[node].site, node: Some(node) };
    let slots = match before {
        [] => deal_sites(shares, &mut random),
        _ => before.iter().map(|trio| trio.map(held)).collect(),
    };
    let mut assignment = Assignment::new(shares, slots, random);
    assignment.balance_sites();
    assignment.vacate_surplus();
    assignment.fill(before)
}

/// Assigns sites to slots for a first layout. It lays the sites end to end over three rows of slots, where none is long
/// enough to appear twice in one partition, and then mixes them.
fn deal_sites(shares: &[Share], random: &mut Pcg64Mcg) -> Vec<[Slot; 3]> {
    let mut sites: Vec<usize> = shares.iter().flat_map(|share| vec![share.site; share.replicas]).collect();
    sites.sort_unstable();
    let partitions = sites.len() / 3;
    let has =
        |sites: &[usize], slot: usize, site| (0..3).any(|row| sites[row * partitions + slot % partitions] == site);
    for _ in 0..MIXING_ROUNDS * sites.len() {
        let (a, b) = (random.random_range(0..sites.len()), random.random_range(0..sites.len()));
        if !has(&sites, a, sites[b]) && !has(&sites, b, sites[a]) {
            sites.swap(a, b);
        }
    }
    let vacant = |partition, row| Slot { site: sites[row * partitions + partition], node: None };
    (0..partitions).map(|partition| [0, 1, 2].map(|row| vacant(partition, row))).collect()
}

impl<'a> Assignment<'a> {
    fn new(shares: &'a [Share], slots: Vec<[Slot; 3]>, mut random: Pcg64Mcg) -> Self {
        let mut node_surplus: Vec<isize> = shares.iter().map(|share| -(share.replicas as isize)).collect();
        let mut site_surplus = vec![0; shares.iter().map(|share| share.site + 1).max().unwrap_or(0)];
        for share in shares {
            site_surplus[share.site] -= share.replicas as isize;
        }
        for slot in slots.iter().flatten() {
            site_surplus[slot.site] += 1;
            if let Some(node) = slot.node {
                node_surplus[node] += 1;
            }
        }
        let mut order: Vec<usize> = (0..slots.len()).collect();
        order.shuffle(&mut random);
        Self { shares, slots, node_surplus, site_surplus, order, random }
    }

    fn lacks(&self, partition: usize, site: usize) -> bool {
        self.slots[partition].iter().all(|slot| slot.site != site)
    }

    fn vacancies(&self, partition: usize) -> usize {
        self.slots[partition].iter().filter(|slot| slot.node.is_none()).count()
    }

    /// Whether this slot can change hands without adding to the replicas that move anyway.
    fn is_free(&self, (partition, index): SlotIndex) -> bool {
        self.slots[partition][index].node.is_none_or(|node| self.node_surplus[node] > 0)
    }

    /// Empties a slot and puts it in `site`.
    fn vacate(&mut self, (partition, index): SlotIndex, site: usize) {
        let slot = std::mem::replace(&mut self.slots[partition][index], Slot { site, node: None });
        self.site_surplus[slot.site] -= 1;
        self.site_surplus[site] += 1;
        if let Some(node) = slot.node {
            self.node_surplus[node] -= 1;
        }
    }

    /// Offers the slots of nodes that hold too many to `take`, the fullest node's first. No partition is asked for a
    /// second slot before all were asked for one, since a partition that moves one replica keeps a quorum in place.
    fn offer_surplus(&mut self, mut take: impl FnMut(&mut Self, SlotIndex)) {
        for round in 0..3 {
            for partition in self.order.clone() {
                let surplus = |slot: Slot| slot.node.map_or(0, |node| self.node_surplus[node]);
                let mut offers = [0, 1, 2].map(|index| (surplus(self.slots[partition][index]), index));
                offers.sort_unstable();
                for (surplus, index) in offers.into_iter().rev() {
                    if surplus > 0 && self.vacancies(partition) <= round {
                        take(self, (partition, index));
                    }
                }
            }
        }
    }

    fn balance_sites(&mut self) {
        self.offer_surplus(|this, at| {
            if this.site_surplus[this.slots[at.0][at.1].site] > 0
                && let Some(site) = this.draw_needy_site(at.0)
            {
                this.vacate(at, site);
            }
        });
        while let Some(from) = self.site_surplus.iter().position(|&surplus| surplus > 0)
            && let Some(to) = self.site_surplus.iter().position(|&surplus| surplus < 0)
        {
            for (at, site) in self.cheapest_route(from, to) {
                self.vacate(at, site);
            }
        }
    }

    /// A site that this partition lacks, drawn in proportion to the slots that it still needs.
    fn draw_needy_site(&mut self, partition: usize) -> Option<usize> {
        let need = |site| if self.lacks(partition, site) { self.site_surplus[site].min(0).unsigned_abs() } else { 0 };
        let needs: Vec<usize> = (0..self.site_surplus.len()).map(need).collect();
        let total: usize = needs.iter().sum();
        let mut ticket = (total > 0).then(|| self.random.random_range(0..total))?;
        needs.iter().position(|&need| ticket.checked_sub(need).map(|rest| ticket = rest).is_none())
    }

    /// One or two changes of site that together pass a slot from one site to another.
    ///
    /// Two always suffice. Some partition lacks `to`, which has too few. If it lacks `from` as well, it has three other
    /// sites, and any partition in `from` lacks one of those.
    fn cheapest_route(&self, from: usize, to: usize) -> Vec<(SlotIndex, usize)> {
        let mut slots_of = vec![Vec::new(); self.site_surplus.len()];
        for at in self.order.iter().flat_map(|&partition| [0, 1, 2].map(|index| (partition, index))) {
            slots_of[self.slots[at.0][at.1].site].push(at);
        }
        let step = |from: usize, to: usize| {
            let mut open = slots_of[from].iter().copied().filter(|at| self.lacks(at.0, to));
            open.clone().find(|&at| self.is_free(at)).or_else(|| open.next()).map(|at| (at, to))
        };
        let direct = step(from, to).map(|only| vec![only]);
        let detours = (0..slots_of.len()).filter_map(|via| Some(vec![step(from, via)?, step(via, to)?]));
        let cost = |route: &Vec<(SlotIndex, usize)>| route.iter().filter(|(at, _)| !self.is_free(*at)).count();
        direct.into_iter().chain(detours).min_by_key(cost).expect("no site's share exceeds the partitions")
    }

    fn vacate_surplus(&mut self) {
        self.offer_surplus(|this, at| this.vacate(at, this.slots[at.0][at.1].site));
    }

    /// Gives each vacant slot to a node of its site that holds too few: the one that held the partition `before`, if
    /// a detour has brought the slot back to its site.
    fn fill(mut self, before: &[[usize; 3]]) -> Vec<[usize; 3]> {
        for (slots, trio) in self.slots.iter_mut().zip(before) {
            for slot in slots.iter_mut().filter(|slot| slot.node.is_none()) {
                let wants_it = |&node: &usize| self.shares[node].site == slot.site && self.node_surplus[node] < 0;
                slot.node = trio.iter().copied().find(wants_it).inspect(|&node| self.node_surplus[node] += 1);
            }
        }
        let mut takers = vec![Vec::new(); self.site_surplus.len()];
        for (node, share) in self.shares.iter().enumerate() {
            takers[share.site].extend(vec![node; self.node_surplus[node].unsigned_abs()]);
        }
        takers.iter_mut().for_each(|takers| takers.shuffle(&mut self.random));
        let mut holder = |slot: Slot| slot.node.or_else(|| takers[slot.site].pop()).expect("the sites are balanced");
        self.slots.iter().map(|slots| slots.map(&mut holder)).collect()
    }
}
