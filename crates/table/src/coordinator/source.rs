//! Which replica sends a read's content.
//!
//! On fast disks it is one of the two nearest, which the read waits for anyway, and of those the one with the freer line.
//!
//! A slow disk's cache must not hold what another's does. So every gateway ranks a key's replicas alike: first the one in
//! the bucket's **home**, where most readers are and no line is crossed, and then the others by a hash. A step down that
//! ranking counts for several seeks, and the key's hash says how many. So a replica whose disk or uplink is overworked
//! loses a share of its keys that grows with the trouble, and loses the same ones at every gateway.
//!
//! A far reader's own site may hold a replica too. Where the home's body would take room on a busy line, that one ranks
//! with the home, and sends for as long as its disk's queue is shorter than the line is worth.
//!
//! Nothing here bears on safety. A poor choice costs a wait, a seek or bytes on a line.

use std::time::Duration;

use cobble_model::{NodeId, id::short_hash, mutation::rule};
use cobble_peers::{CHEAP_SEEK, DiskWork, Status};

use crate::Table;

/// A step down a key's ranking counts for between so many seeks. The read is less likely to find the key in the cache
/// there, and what it brings into that cache pushes out a key that only this replica would have kept.
const MISS_WEIGHTS: (f64, f64) = (2.0, 32.0);

/// Reads that take longer than this are the slowest 1%, so each millisecond that a sender adds beyond it counts for so many more.
const LONG_TRIP: (Duration, u32) = (Duration::from_millis(200), 4);

#[derive(Clone, Copy)]
struct Candidate {
    node: NodeId,
    round_trip: Duration,
    /// What a seek takes there, with its time in the queue.
    seek: Duration,
    /// The wait that it is worth to spare the lines the content.
    line: Duration,
    /// Its answer may well be late, which would cost another trip.
    is_degraded: bool,
    is_home: bool,
    is_in_site: bool,
}

impl Table {
    /// The one of `holders` to ask for the content of the key with this name. `None` if none can be relied on.
    pub(super) fn sender_of_content(
        &self,
        name: &[u8],
        home: Option<&str>,
        holders: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        let (peers, home) = (&self.peers, home.filter(|_| rule("home_sends_the_body")));
        let candidate = |(node, status)| Candidate {
            node,
            round_trip: peers.health.round_trip(node),
            seek: peers.health.disk_time(node, DiskWork::Seek),
            line: peers.lines.cost_of_reading(node, peers.id()),
            is_degraded: status > Status::Up,
            is_home: home.is_some_and(|home| peers.site_of(node).is_some_and(|site| *site.0 == *home)),
            is_in_site: peers.lines.is_in_site(node),
        };
        let sound = peers.health.rank(holders).into_iter().filter(|(_, status)| *status < Status::Saturated);
        cheapest(short_hash(&[name]), &sound.map(candidate).collect::<Vec<_>>())
    }
}

/// `key` is the hash of its name. The candidates come nearest first.
fn cheapest(key: u64, candidates: &[Candidate]) -> Option<NodeId> {
    let waited_anyway = candidates.iter().take(2).map(|candidate| candidate.round_trip).max()?;
    let rank = |candidate: &Candidate| (candidate.is_home, short_hash(&[&key.to_be_bytes(), &candidate.node.0]));
    let (least, most) = MISS_WEIGHTS;
    let is_home_dear = candidates.iter().any(|candidate| candidate.is_home && !candidate.line.is_zero());
    let cost = |candidate: &&Candidate| {
        let mut seeks = candidate.seek.saturating_sub(CHEAP_SEEK);
        let ranks_with_the_home = candidate.is_in_site && is_home_dear;
        if !seeks.is_zero() && !ranks_with_the_home {
            let steps = candidates.iter().filter(|other| rank(other) > rank(candidate)).count();
            let weight = least * (most / least).powf(key as f64 / u64::MAX as f64);
            seeks = seeks.mul_f64(1.0 + weight * steps as f64);
        }
        let line = Some(candidate.line).filter(|line| !line.is_zero() && rule("body_comes_from_the_freer_line"));
        let risk = if candidate.is_degraded { waited_anyway } else { Duration::ZERO };
        let beyond = |trip: Duration| candidate.round_trip.saturating_sub(trip.max(waited_anyway));
        beyond(Duration::ZERO) + beyond(LONG_TRIP.0) * LONG_TRIP.1 + line.unwrap_or_default() + risk + seeks
    };
    candidates.iter().min_by_key(cost).map(|candidate| candidate.node)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From each replica's round trip and seek, in milliseconds.
    fn candidates(replicas: [(u64, u64); 3], home: Option<usize>) -> [Candidate; 3] {
        [0, 1, 2].map(|n| Candidate {
            node: NodeId([n as u8; 32]),
            round_trip: Duration::from_millis(replicas[n].0),
            seek: Duration::from_millis(replicas[n].1),
            line: Duration::ZERO,
            is_degraded: false,
            is_home: home == Some(n),
            is_in_site: replicas[n].0 == 0,
        })
    }

    /// The sender of each of 300 keys.
    fn senders(candidates: [Candidate; 3]) -> Vec<u8> {
        (0..300u32).map(|key| cheapest(short_hash(&[&key.to_be_bytes()]), &candidates).unwrap().0[0]).collect()
    }

    fn shares(candidates: [Candidate; 3]) -> [usize; 3] {
        [0, 1, 2].map(|n| senders(candidates).into_iter().filter(|&sender| sender == n).count())
    }

    #[test]
    fn content_comes_from_the_nearest_disk_that_is_fast() {
        for home in [None, Some(0), Some(2)] {
            assert_eq!(shares(candidates([(0, 1), (80, 0), (200, 0)], home)), [300, 0, 0]);
            assert_eq!(shares(candidates([(0, 20), (80, 0), (200, 0)], home)), [0, 300, 0]);
        }
    }

    #[test]
    fn slow_disks_divide_the_keys_and_the_slower_they_are_the_further_a_read_goes() {
        let [near, next, far] = shares(candidates([(0, 6), (80, 6), (200, 6)], None));
        assert!(near > 100 && next > 100 && far == 0);
        assert!(shares(candidates([(0, 40), (80, 40), (200, 40)], None)).iter().all(|&share| share > 70));
    }

    #[test]
    fn among_slow_disks_the_home_sends_every_key_however_long_their_queues_are() {
        for seek in [15, 500] {
            assert_eq!(shares(candidates([(0, seek), (80, seek), (200, seek)], Some(0))), [300, 0, 0]);
            assert_eq!(shares(candidates([(0, seek), (80, seek), (200, seek)], Some(1))), [0, 300, 0]);
        }
    }

    #[test]
    fn a_read_that_is_slow_anyway_seldom_goes_further_for_the_home() {
        let from_home = |trip: u64| shares(candidates([(trip, 15), (trip, 15), (trip + 50, 15)], Some(2)))[2];
        assert!(from_home(100) > 200 && from_home(240) < 75, "{} and {}", from_home(100), from_home(240));
    }

    #[test]
    fn a_far_readers_own_replica_spares_a_busy_line_unless_its_disk_has_a_queue() {
        let with_own_seek = |seek| {
            let [own, home, far] = candidates([(0, seek), (80, 20), (200, 20)], Some(1));
            shares([own, Candidate { line: Duration::from_millis(30), ..home }, far])
        };
        assert_eq!([40, 60].map(with_own_seek), [[300, 0, 0], [0, 300, 0]]);
    }

    #[test]
    fn an_overworked_or_thin_home_loses_ever_more_keys_and_none_comes_back_meanwhile() {
        let overworked = |millis: u64| senders(candidates([(0, 20 + millis), (80, 20), (80, 20)], Some(0)));
        let thin = |millis| {
            let [near, home, far] = candidates([(80, 20), (80, 20), (80, 20)], Some(1));
            senders([Candidate { line: Duration::from_millis(millis), ..home }, near, far])
        };
        for (home, steps) in [(0, [20, 120, 300, 900].map(overworked)), (1, [20, 120, 300, 900].map(thin))] {
            let kept = steps.each_ref().map(|senders| senders.iter().filter(|&&sender| sender == home).count());
            assert!(kept[0] == 300 && kept[3] == 0 && kept.is_sorted_by(|a, b| a > b), "{kept:?}");
            assert!(steps[1].iter().zip(&steps[2]).all(|(before, after)| *before == home || before == after));
        }
    }
}
