//! The watermarks that let replicas purge tombstones without a grace period.
//!
//! Below its **closed** watermark a replica accepts no new write. Its **resolved** watermark follows once it has pulled
//! all that the other two held when they had closed that far. A tombstone is purged once all three resolved watermarks
//! have passed it.
//!
//! Invariant: a replica whose resolved watermark has passed a stamp holds that write or a later one, or has purged the
//! later one. So where it holds nothing, every version at or below that watermark is dead. `cobble-proofs` checks these
//! rules together.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Stamp, mutation::rule};

/// A line between stamps: it has passed every stamp up to its time, whoever wrote it. It compares with stamps, and
/// never equals one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Watermark {
    pub time: u64,
}

impl Watermark {
    pub const fn at(time: u64) -> Self {
        Self { time }
    }

    /// The greatest stamp that it has passed.
    pub const fn last_stamp(self) -> Stamp {
        Stamp { time: self.time, writer: u64::MAX }
    }
}

impl PartialEq<Watermark> for Stamp {
    fn eq(&self, _: &Watermark) -> bool {
        false
    }
}

impl PartialOrd<Watermark> for Stamp {
    fn partial_cmp(&self, watermark: &Watermark) -> Option<Ordering> {
        Some(if self.time <= watermark.time { Ordering::Less } else { Ordering::Greater })
    }
}

/// One replica's durable watermarks for one partition. They only rise, and `cleared <= resolved <= closed <=
/// announced`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watermarks {
    /// The next closed watermark. Gateways stamp above it, so only one that was frozen is ever refused.
    pub announced: Watermark,
    /// Gateways may add nothing at or below this stamp, except [edits](crate::stored_edits) of a write that the replica holds.
    pub closed: Watermark,
    /// The replica has seen every write and tombstone that any replica will ever hold at or below this stamp.
    pub resolved: Watermark,
    /// All three resolved watermarks have passed this stamp, so tombstones at or below it are purged.
    pub cleared: Watermark,
}

impl Watermarks {
    /// Whether a gateway may add an entry with this stamp.
    pub fn admits(&self, stamp: Stamp) -> bool {
        stamp > self.closed || !rule("closed_watermark")
    }

    /// Enforces `enforced`, as far as it was announced here, and announces `next`.
    pub fn raise_closed_watermark(&mut self, enforced: Watermark, next: Watermark) {
        self.closed = self.closed.max(enforced.min(self.announced));
        self.announced = self.announced.max(next);
    }

    /// The highest closed watermark that may be enforced, given what the other two replicas have announced. A write
    /// that was stamped above the announcement of any one replica is then refused by none.
    pub fn enforceable(&self, [first, second]: [Watermark; 2]) -> Watermark {
        if rule("closed_watermark_waits_for_all_announcements") {
            self.announced.min(first).min(second)
        } else {
            self.announced
        }
    }

    /// The closed watermark to announce next: `now`, unless wrong clocks have left a replica's announcement in the
    /// future. Writes are then stamped in the future too, so the watermarks follow, and advance by `step` until the
    /// time has caught up with them.
    pub fn next_announcement(&self, [first, second]: [Watermark; 2], now: u64, step: u64) -> Watermark {
        let ahead = Watermark::at(self.announced.time.saturating_add(step)).max(first).max(second);
        Watermark::at(now).max(if rule("watermarks_go_on_ahead_of_the_clock") { ahead } else { self.announced })
    }

    /// Raises the resolved watermark, given what a finished pull from each of the other two replicas has [`covered`].
    pub fn raise_resolved_watermark(&mut self, [first, second]: [Watermark; 2]) {
        let covered = if rule("resolved_watermark_needs_both_pulls") { first.min(second) } else { first.max(second) };
        self.resolved = self.resolved.max(covered);
    }

    /// Raises the cleared watermark, given resolved watermarks that the other two replicas have had.
    pub fn raise_cleared(&mut self, [first, second]: [Watermark; 2]) {
        let others = if rule("purge_needs_all_resolved_watermarks") { first.min(second) } else { self.resolved };
        self.cleared = self.cleared.max(self.resolved.min(others));
    }

    /// Takes over the watermarks of a replica whose entries this one has taken over in a join.
    pub fn inherit(&mut self, source: &Self) {
        if rule("join_inherits_watermarks") {
            self.announced = self.announced.max(source.announced);
            self.closed = self.closed.max(source.closed);
            self.resolved = self.resolved.max(source.resolved);
            self.cleared = self.cleared.max(source.cleared);
        }
    }
}

/// Whether a replica that holds nothing for a key, and has this resolved watermark, proves the version with this stamp
/// dead.
pub fn absence_kills(resolved: Watermark, stamp: Stamp) -> bool {
    stamp <= resolved && rule("absence")
}

/// How far a finished pull lets the puller's resolved watermark rise, given its own closed watermark before the source
/// took its snapshot, and the source's closed watermark in that snapshot.
pub fn covered(own_closed_watermark: Watermark, source_closed_watermark: Watermark) -> Watermark {
    match (
        rule("resolved_watermark_after_own_closed_watermark"),
        rule("resolved_watermark_after_source_closed_watermark"),
    ) {
        (false, _) => source_closed_watermark,
        (_, false) => own_closed_watermark,
        _ => own_closed_watermark.min(source_closed_watermark),
    }
}

/// Whether a replica with this resolved watermark, which holds `held` for a key, takes the version that it pulled from
/// a peer.
pub fn takes_pulled(resolved: Watermark, held: Option<Stamp>, pulled: Stamp) -> bool {
    held.map_or_else(|| !absence_kills(resolved, pulled), |held| pulled > held)
}

/// Whether a joining replica drops a version that a source with this resolved watermark does not hold.
pub fn join_drops(source_resolved_watermark: Watermark, stamp: Stamp) -> bool {
    stamp <= source_resolved_watermark && rule("join_drops_the_dead")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn watermarks() -> impl Strategy<Value = Watermarks> {
        prop::array::uniform4(0..6u64).prop_map(|mut times| {
            times.sort();
            let [cleared, resolved, closed, announced] = times.map(Watermark::at);
            Watermarks { announced, closed, resolved, cleared }
        })
    }

    fn in_order(watermarks: &Watermarks) -> [Watermark; 4] {
        [watermarks.cleared, watermarks.resolved, watermarks.closed, watermarks.announced]
    }

    proptest! {
        /// Each round is one replica's, at any time by its clock, with the others' announcements as of any earlier
        /// round.
        #[test]
        fn no_closed_watermark_is_above_any_announcement(rounds in prop::collection::vec((0..3usize, 0..99u64, 0..9usize), 0..40)) {
            let mut states = vec![[Watermarks::default(); 3]];
            for (own, now, age) in rounds {
                let (heard, mut all) = (states[states.len().saturating_sub(1 + age)], states[states.len() - 1]);
                let others = [1, 2].map(|further| heard[(own + further) % 3].announced);
                all[own].raise_closed_watermark(heard[own].enforceable(others), heard[own].next_announcement(others, now, 1));
                prop_assert!(all.iter().all(|other| all[own].closed <= other.announced));
                states.push(all);
            }
        }

        #[test]
        fn watermarks_only_rise_and_keep_their_order(before in watermarks(), others in [watermarks(), watermarks()], joins: bool) {
            let mut after = before;
            after.raise_closed_watermark(others[0].announced, others[1].announced);
            after.raise_resolved_watermark(others.map(|other| covered(before.closed, other.closed)));
            after.raise_cleared(others.map(|other| other.resolved));
            if joins {
                after.inherit(&others[0]);
            }
            prop_assert!(in_order(&after).is_sorted());
            prop_assert!(in_order(&before).iter().zip(in_order(&after)).all(|(&before, after)| before <= after));
        }
    }
}
