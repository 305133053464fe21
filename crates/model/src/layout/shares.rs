//! Of how many partitions each node should be a replica.
//!
//! Replicas are handed out one at a time, each to the node that would then have the most room for each of its own
//! (D'Hondt's method). No other division leaves more usable capacity, and a new node never raises another's share.

use std::collections::{BTreeMap, BinaryHeap};

use super::LayoutNode;
use crate::{Site, id::short_hash};

/// The number of partitions for each of `nodes`, which must span three sites. No site gets more than one replica of
/// each partition. Between equals, a node keeps what it has `held`.
pub fn shares(nodes: &[LayoutNode], held: &[usize], partitions: usize) -> Vec<usize> {
    let claim = |index: usize, share: usize| {
        let room = (u128::from(nodes[index].capacity) << u64::BITS) / (share as u128 + 1);
        (room, share < held[index], short_hash(&[&nodes[index].id.0]), index)
    };
    let mut claims: BinaryHeap<_> = (0..nodes.len()).map(|index| claim(index, 0)).collect();
    let mut shares = vec![0; nodes.len()];
    let mut site_shares = BTreeMap::<&Site, usize>::new();
    let mut left = 3 * partitions;
    while left > 0
        && let Some((.., index)) = claims.pop()
    {
        let site_share = site_shares.entry(&nodes[index].site).or_default();
        if *site_share < partitions {
            *site_share += 1;
            shares[index] += 1;
            left -= 1;
            claims.push(claim(index, shares[index]));
        }
    }
    shares
}
