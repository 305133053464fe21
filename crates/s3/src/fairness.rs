//! Keeping one member's flood from starving the others.
//!
//! Every request in progress holds a **turn**, weighted by the memory that it can tie up. While the node is not
//! crowded, anybody may have any number. Once it is, a member who holds more than an equal share is told to slow down,
//! which S3 clients do by themselves, and everybody else is still let in. Nothing waits here, so there is no queue.
//!
//! Connections are shared out among clients' addresses by the same rule.

use std::{
    collections::HashMap,
    hash::{BuildHasher, Hash},
    sync::Arc,
};

use parking_lot::Mutex;

use crate::error::Result;

const BYTES_PER_WEIGHT: u64 = 64 << 10;

/// A transfer on a crowded node holds one block in flight and fills or drains another.
const MOST_BYTES_HELD: u64 = 2 << 20;

/// The total weight at which a node is crowded: 4,096 small requests, which is 13,000 a second at 300 ms, or about 120
/// large transfers in 256 MiB.
pub(crate) const CROWDED: usize = 4096;

pub(crate) struct Fairness {
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    /// At twice this total nobody is let in, however many share the load.
    crowded: usize,
    total: usize,
    /// The same two in turns, whatever they weigh. It is the number of requests that takes the processor.
    crowded_turns: usize,
    turns: usize,
    by_member: HashMap<u64, usize>,
}

pub(crate) struct Turn {
    fairness: Arc<Fairness>,
    member: u64,
    weight: usize,
}

impl Fairness {
    pub(crate) fn new(crowded: usize) -> Arc<Self> {
        Arc::new(Self { held: Mutex::new(Held { crowded, crowded_turns: crowded, ..Held::default() }) })
    }

    pub(crate) fn in_progress(&self) -> usize {
        self.held.lock().turns
    }

    /// Of all the turns that are held.
    pub(crate) fn weight(&self) -> usize {
        self.held.lock().total
    }

    pub(crate) fn set_crowded_turns(&self, turns: usize) {
        self.held.lock().crowded_turns = turns;
    }

    /// `member` is an access key's id or, for an anonymous request, the bucket's name. `bytes` is the length of the
    /// body that is to be moved, if it is known.
    pub(crate) fn admit(self: &Arc<Self>, member: &str, bytes: Option<u64>) -> Result<Turn> {
        self.admit_many(member, 1 + (bytes.unwrap_or(u64::MAX).min(MOST_BYTES_HELD) / BYTES_PER_WEIGHT) as usize)
    }

    /// For a request that does the work of `count` small ones at once.
    pub(crate) fn admit_many(self: &Arc<Self>, member: &str, count: usize) -> Result<Turn> {
        self.take(member, count).ok_or_else(|| refusal!(SlowDown, "This node is crowded; send fewer requests at once."))
    }

    pub(crate) fn take(self: &Arc<Self>, member: impl Hash, weight: usize) -> Option<Turn> {
        let mut held = self.held.lock();
        let member = held.by_member.hasher().hash_one(member);
        let is_over = |times| held.total >= times * held.crowded || held.turns >= times * held.crowded_turns;
        let has_its_share = |own: &usize| *own >= held.total.min(held.crowded) / held.by_member.len();
        if is_over(2) || (is_over(1) && held.by_member.get(&member).is_some_and(has_its_share)) {
            return None;
        }
        held.turns += 1;
        held.total += weight;
        *held.by_member.entry(member).or_default() += weight;
        Some(Turn { fairness: self.clone(), member, weight })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut held = self.fairness.held.lock();
        held.turns -= 1;
        held.total -= self.weight;
        let own = held.by_member.entry(self.member).or_insert(self.weight);
        *own -= self.weight;
        if *own == 0 {
            held.by_member.remove(&self.member);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flood(fairness: &Arc<Fairness>, member: &str, bytes: u64) -> Vec<Turn> {
        std::iter::from_fn(|| fairness.admit(member, Some(bytes)).ok()).collect()
    }

    #[test]
    fn a_flood_fills_an_idle_node_and_still_leaves_others_their_share() {
        let fairness = Fairness::new(CROWDED);
        let first = flood(&fairness, "flood", 0);
        let second = flood(&fairness, "other", 0);
        assert_eq!((first.len(), second.len()), (CROWDED, CROWDED / 2));
        assert!(fairness.admit("third", None).is_ok());

        drop((first, second));
        assert!(fairness.held.lock().by_member.is_empty());
    }

    #[test]
    fn a_strained_node_counts_requests_and_not_their_size() {
        let fairness = Fairness::new(CROWDED);
        fairness.set_crowded_turns(100);
        let transfers = flood(&fairness, "flood", 1 << 30);
        assert_eq!(transfers.len(), 100);
        assert!(fairness.admit("other", Some(0)).is_ok());
    }

    #[test]
    fn large_transfers_are_bounded_however_many_members_send_them() {
        let fairness = Fairness::new(CROWDED);
        let turns: Vec<_> = (0..1000).flat_map(|member| flood(&fairness, &member.to_string(), 1 << 30)).collect();
        assert!(turns.len() as u64 * MOST_BYTES_HELD <= 2 * CROWDED as u64 * BYTES_PER_WEIGHT);
    }
}
