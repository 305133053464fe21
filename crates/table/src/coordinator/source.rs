//! Which replica sends a read's content.
//!
//! A read waits for its two nearest replicas anyway, so either can send the content at no cost in time. The choice goes
//! to the one with the least expected extra wait. Every gateway ranks a key's replicas alike, and counts a seek on the
//! second and third for more than one on the first. So replicas cache different bodies, and the longer the disks'
//! queues are, the further a read goes for the replica that is likely to have it. On fast disks it is the nearest,
//! unless that one's uplink is under congestion level.
//!
//! Buckets stay near their homes, so nodes in a crowded region hold more than others, with no more disks to seek on. A
//! replica that holds more therefore comes first for a smaller share of its keys (weighted rendezvous hashing).

use std::time::Duration;

use cobble_model::{NodeId, id::short_hash, mutation::rule};
use cobble_peers::CHEAP_SEEK;

/// How many more seeks a read counts for, with each step down a key's ranking. It is less likely to find the key in the
/// cache there, and what it brings into that cache pushes out a key that only this replica would have kept.
const MISS_WEIGHT: u32 = 30;

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub node: NodeId,
    pub round_trip: Duration,
    /// What a seek takes there, with its time in the queue.
    pub seek: Duration,
    /// The bytes that it holds, if they are known.
    pub size: Option<f64>,
    /// The wait that it is worth to spare its uplink the content.
    pub line: Duration,
    /// Relying on it for the content would take a hedge, and so a second seek.
    pub is_degraded: bool,
}

/// The index of the candidate to ask for the content of the key with this hash. They come nearest first.
pub(super) fn sender_of_content(key: u64, candidates: &[Candidate]) -> usize {
    let [first, second, ..] = candidates else { return 0 };
    let waited_anyway = first.round_trip.max(second.round_trip);
    let knows_sizes = candidates.iter().all(|candidate| candidate.size.is_some());
    let draw = |candidate: &Candidate| {
        let hash = short_hash(&[&key.to_be_bytes(), &candidate.node.0]) as f64 / u64::MAX as f64;
        // Of three, a replica's share changes by only two thirds as much as its weight. Hence the power.
        hash.ln() * candidate.size.filter(|_| knows_sizes).map_or(1.0, |size| size * size.sqrt())
    };
    let cost = |candidate: &Candidate| {
        let avoidable_seek = candidate.seek.saturating_sub(CHEAP_SEEK);
        let is_warmer = |other: &&Candidate| !avoidable_seek.is_zero() && draw(other) > draw(candidate);
        let warmer = candidates.iter().filter(is_warmer).count() as u32;
        let line = Some(candidate.line).filter(|line| !line.is_zero() && rule("body_comes_from_the_freer_line"));
        candidate.round_trip.saturating_sub(waited_anyway)
            + line.unwrap_or_default()
            + avoidable_seek * (1 + MISS_WEIGHT * warmer)
    };
    (0..candidates.len()).min_by_key(|&index| (candidates[index].is_degraded, cost(&candidates[index]))).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 300 keys, how many each replica sends, given its round trip and its seek in milliseconds.
    fn shares(replicas: [(u64, u64); 3]) -> [usize; 3] {
        let candidate = |n: usize| Candidate {
            node: NodeId([n as u8; 32]),
            round_trip: Duration::from_millis(replicas[n].0),
            seek: Duration::from_millis(replicas[n].1),
            size: None,
            line: Duration::ZERO,
            is_degraded: false,
        };
        [0, 1, 2].map(|n| (0..300).filter(|&key| sender_of_content(key, &[0, 1, 2].map(candidate)) == n).count())
    }

    #[test]
    fn content_comes_from_the_nearest_disk_that_is_fast() {
        assert_eq!(shares([(0, 1), (80, 0), (200, 0)]), [300, 0, 0]);
        assert_eq!(shares([(0, 20), (80, 0), (200, 0)]), [0, 300, 0]);
    }

    #[test]
    fn a_replica_that_holds_more_sends_no_more() {
        // Three near sites share a fifth of the keys. The others lie on any three of six.
        let triples = (0..64u8).filter(|set| set.count_ones() == 3).chain([0b111; 5]);
        let placements: Vec<Vec<usize>> = triples.map(|set| (0..6).filter(|n| set >> n & 1 == 1).collect()).collect();
        let candidate = |&n: &usize| Candidate {
            node: NodeId([n as u8; 32]),
            round_trip: Duration::ZERO,
            seek: Duration::from_millis(20),
            size: Some(placements.iter().filter(|nodes| nodes.contains(&n)).count() as f64),
            line: Duration::ZERO,
            is_degraded: false,
        };
        let mut sent = [0; 6];
        for (key, nodes) in (0..60_000).zip(placements.iter().cycle()) {
            sent[nodes[sender_of_content(key, &nodes.iter().map(candidate).collect::<Vec<_>>())]] += 1;
        }
        // Unweighted, the near ones would send 12,000 each and the others 8,000.
        assert!(sent.iter().all(|sent| (9_500..10_500).contains(sent)), "{sent:?}");
    }

    #[test]
    fn slow_disks_divide_the_keys_and_the_slower_they_are_the_further_a_read_goes() {
        let [near, next, far] = shares([(0, 6), (80, 6), (200, 6)]);
        assert!(near > 100 && next > 100 && far == 0);
        assert!(shares([(0, 20), (80, 20), (200, 20)]).iter().all(|&share| share > 70));
    }
}
