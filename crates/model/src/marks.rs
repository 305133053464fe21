//! The marks that let replicas forget tombstones without a grace period.
//!
//! Invariant: a replica whose floor has passed a stamp holds that write or a later one, or has purged the later one.
//! So where it holds nothing, every version at or below its floor is dead. `cobble-proofs` checks these rules together.

use serde::{Deserialize, Serialize};

use crate::{Stamp, probe::rule};

/// One replica's durable marks for one partition. They only rise, and `cleared <= floor <= fence <= announced`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Marks {
    /// The fence to come. Gateways stamp above it, so only a frozen one ever meets the fence itself.
    pub announced: Stamp,
    /// Gateways may add nothing at or below this stamp, but for [edits](crate::edit) of a write that is held.
    pub fence: Stamp,
    /// The replica has seen every write and tombstone that any replica will ever hold at or below this stamp.
    pub floor: Stamp,
    /// All three floors have passed this stamp, so tombstones at or below it are purged.
    pub cleared: Stamp,
}

impl Marks {
    /// Whether a gateway may add an entry with this stamp.
    pub fn admits(&self, stamp: Stamp) -> bool {
        stamp > self.fence || !rule("fence")
    }

    /// Enforces `enforced`, as far as it was announced here, and announces `next`.
    pub fn raise_fence(&mut self, enforced: Stamp, next: Stamp) {
        self.fence = self.fence.max(enforced.min(self.announced));
        self.announced = self.announced.max(next);
    }

    /// The highest fence that may be enforced, given what the other two replicas have announced. A write that was
    /// stamped above the announcement of any one replica is then refused by none.
    pub fn enforceable(&self, [first, second]: [Stamp; 2]) -> Stamp {
        if rule("fence_waits_for_all_announcements") { self.announced.min(first).min(second) } else { self.announced }
    }

    /// The fence to announce next: at `now`, unless wrong clocks have left a replica's announcement in the future.
    /// Writes are stamped there too, so the marks follow, and go on by `step` until the time has caught up with them.
    pub fn next_announcement(&self, [first, second]: [Stamp; 2], now: u64, step: u64) -> Stamp {
        let ahead = Stamp::last_at(self.announced.time.saturating_add(step)).max(first).max(second);
        Stamp::last_at(now).max(if rule("marks_go_on_ahead_of_the_clock") { ahead } else { self.announced })
    }

    /// Raises the floor, given what a finished pull from each of the other two replicas has [`covered`].
    pub fn raise_floor(&mut self, [first, second]: [Stamp; 2]) {
        let covered = if rule("floor_needs_both_pulls") { first.min(second) } else { first.max(second) };
        self.floor = self.floor.max(covered);
    }

    /// Raises the cleared mark, given floors that the other two replicas have had.
    pub fn raise_cleared(&mut self, [first, second]: [Stamp; 2]) {
        let others = if rule("purge_needs_all_floors") { first.min(second) } else { self.floor };
        self.cleared = self.cleared.max(self.floor.min(others));
    }

    /// Takes over the marks of a replica whose entries this one has taken over in a join.
    pub fn inherit(&mut self, source: &Self) {
        if rule("join_inherits_marks") {
            self.announced = self.announced.max(source.announced);
            self.fence = self.fence.max(source.fence);
            self.floor = self.floor.max(source.floor);
            self.cleared = self.cleared.max(source.cleared);
        }
    }
}

/// Whether a replica that holds nothing for a key, and has this floor, proves the version with this stamp dead.
pub fn absence_kills(floor: Stamp, stamp: Stamp) -> bool {
    stamp <= floor && rule("absence")
}

/// How far a finished pull lets the puller's floor rise, given its own fence before the source took its snapshot, and
/// the source's fence in that snapshot.
pub fn covered(own_fence: Stamp, source_fence: Stamp) -> Stamp {
    match (rule("floor_after_own_fence"), rule("floor_after_source_fence")) {
        (false, _) => source_fence,
        (_, false) => own_fence,
        _ => own_fence.min(source_fence),
    }
}

/// Whether a replica with this floor, which holds `held` for a key, takes the version that it pulled from a peer.
pub fn takes_pulled(floor: Stamp, held: Option<Stamp>, pulled: Stamp) -> bool {
    held.map_or_else(|| !absence_kills(floor, pulled), |held| pulled > held)
}

/// Whether a joining replica drops a version that a source with this floor does not hold.
pub fn join_drops(source_floor: Stamp, stamp: Stamp) -> bool {
    stamp <= source_floor && rule("join_drops_the_dead")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn marks() -> impl Strategy<Value = Marks> {
        prop::array::uniform4(0..6u64).prop_map(|mut times| {
            times.sort();
            let [cleared, floor, fence, announced] = times.map(Stamp::last_at);
            Marks { announced, fence, floor, cleared }
        })
    }

    fn in_order(marks: &Marks) -> [Stamp; 4] {
        [marks.cleared, marks.floor, marks.fence, marks.announced]
    }

    proptest! {
        /// Each round is one replica's, at any time by its clock, with the others' announcements as of any earlier round.
        #[test]
        fn no_fence_is_above_any_announcement(rounds in prop::collection::vec((0..3usize, 0..99u64, 0..9usize), 0..40)) {
            let mut states = vec![[Marks::default(); 3]];
            for (own, now, age) in rounds {
                let (heard, mut all) = (states[states.len().saturating_sub(1 + age)], states[states.len() - 1]);
                let others = [1, 2].map(|further| heard[(own + further) % 3].announced);
                all[own].raise_fence(heard[own].enforceable(others), heard[own].next_announcement(others, now, 1));
                prop_assert!(all.iter().all(|other| all[own].fence <= other.announced));
                states.push(all);
            }
        }

        #[test]
        fn marks_only_rise_and_keep_their_order(before in marks(), others in [marks(), marks()], joins: bool) {
            let mut after = before;
            after.raise_fence(others[0].announced, others[1].announced);
            after.raise_floor(others.map(|other| covered(before.fence, other.fence)));
            after.raise_cleared(others.map(|other| other.floor));
            if joins {
                after.inherit(&others[0]);
            }
            prop_assert!(in_order(&after).is_sorted());
            prop_assert!(in_order(&before).iter().zip(in_order(&after)).all(|(&before, after)| before <= after));
        }
    }
}
