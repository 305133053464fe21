//! The rules of a **swap**: a compare-and-set that replaces whatever a key holds, or its absence, by any new content.
//!
//! It is Paxos in the key's own entry. The ballot is the new entry's stamp, and a plain write counts as a value that was
//! accepted under its stamp. A quorum **promises** a time and says what it holds. The newest of that is the **base**, on
//! which the condition is tested. Then a quorum accepts the new entry.
//!
//! Invariant: nothing that is stamped between a swap and its base is ever acknowledged or read. Plain writes and repair
//! heed no promise, so such an entry can still reach a replica. It is then **late** there, and the replica casts no vote
//! for it. Whoever gets no quorum for that reason **settles** the key, by a swap that stores its base again.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Stamp, Watermark, Watermarks, mutation::rule, verdict::Version, watermarks::absence_kills};

/// How many stamps a [`Lineage`] lists: more swaps than fit into the longest pause of a proposer that lost a ballot.
const MAX_LINEAGE: usize = 32;

/// That this replica held this version, or nothing, before it had promised anything above it. Repair may carry it to
/// other replicas, where it is still true and of no use.
pub type InTime = (NodeId, Option<Stamp>);

/// What one replica has promised for a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Promised {
    /// The highest ballot's time, or 0.
    pub time: u64,
    /// What this very replica is known to have held in time.
    pub in_time: Option<Option<Stamp>>,
}

impl Promised {
    /// What a promise's row means to the replica `own`. Once the resolved watermark has passed a ballot, the replica
    /// holds its swap or something later, or that swap will never be stored anywhere.
    pub fn new(time: u64, in_time: Option<InTime>, own: NodeId, resolved: Watermark) -> Self {
        let is_own = |(node, _): &InTime| *node == own || !rule("in_time_speaks_for_one_replica");
        let in_time = in_time.filter(is_own).map(|(_, held)| held);
        if time > resolved.time { Self { time, in_time } } else { Self::default() }
    }

    /// Whether the promised swap would replace this version. It is stamped with the promise's very time.
    pub fn is_above(self, held: Option<Stamp>) -> bool {
        let Stamp { time, .. } = held.unwrap_or_default();
        self.time > time || (self.time == time && held.is_some_and(|held| !held.is_swapped()))
    }

    /// Whether a swap that has not seen what this replica holds may replace it.
    pub fn is_late(self, held: Option<Stamp>) -> bool {
        self.is_above(held) && self.in_time != Some(held)
    }

    /// Whether the replica may vote that it has `stamp` or something greater, if it holds `held` so far. Of two plain
    /// writes the loser can be ordered just before the winner, unseen. A swap cannot: it depends on what came before.
    pub fn may_vote(self, stamp: Stamp, held: Option<Stamp>) -> bool {
        match held.filter(|held| *held >= stamp) {
            Some(held) if held == stamp => !self.is_late(Some(held)) || !rule("late_write_gets_no_vote"),
            Some(held) if held.is_swapped() || stamp.is_swapped() => !rule("swap_supersedes_nothing"),
            _ => !self.is_above(Some(stamp)) || !rule("late_write_gets_no_vote"),
        }
    }

    /// The time that a ballot must exceed to be promised. So no two proposers have a quorum for one time.
    pub fn bound(self, held: Option<Stamp>, watermarks: &Watermarks) -> u64 {
        self.time.max(held.unwrap_or_default().time).max(watermarks.closed.time)
    }

    /// The promise once this replica has promised `time` as well.
    pub fn after(self, time: u64, held: Option<Stamp>) -> Self {
        Self { time, in_time: (!self.is_late(held) || !rule("late_stays_late")).then_some(held) }
    }

    /// Whether the replica accepts a swap of `base`. If it holds anything newer, then the proposer's quorum may have
    /// answered too early to show that a fast write has lost, or that a tombstone has come and been purged.
    pub fn accepts(self, stamp: Stamp, base: Option<Version>, held: Option<Stamp>, watermarks: &Watermarks) -> bool {
        let is_newer = match held {
            Some(held) => held != stamp && Some(held) > base.map(|base| base.stamp),
            None => base.is_some_and(|base| base.live && absence_kills(watermarks.resolved, base.stamp)),
        };
        (self.time <= stamp.time || !rule("swap_heeds_promises"))
            && (!is_newer || !rule("swap_needs_its_base"))
            && watermarks.admits(stamp)
    }
}

/// The versions that led to an entry, with nothing between them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The oldest comes first. Settling adds none, so that a crowd of losers does not push the winner out.
    versions: Vec<Stamp>,
    /// The stamp that the last of them has now.
    last: Stamp,
}

/// What a lineage says of a request's earlier attempts, supposing that its last entry stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    /// The attempt with this stamp took effect.
    Made(Stamp),
    NotMade,
    /// The lineage does not reach back that far.
    Unknown,
}

fn is_or_was_edited_from(version: Stamp, from: Stamp) -> bool {
    version >= from && version.unedited() == from.unedited()
}

impl Lineage {
    /// That of `base`, given the lineages that the replicas keep for the key. Where there is no base, any version up to
    /// the `resolved` watermark may have been purged.
    pub fn of<'a>(base: Option<Stamp>, resolved: Watermark, mut kept: impl Iterator<Item = &'a Self>) -> Self {
        let last = base.unwrap_or(resolved.last_stamp());
        match kept.find(|lineage| is_or_was_edited_from(last, lineage.last) && base.is_some()) {
            Some(lineage) if lineage.last == last => lineage.clone(),
            Some(lineage) => lineage.then(last),
            None => Self { versions: vec![last], last },
        }
    }

    /// The same, once the last entry has been settled under this stamp.
    pub fn settled(&self, last: Stamp) -> Self {
        Self { last, ..self.clone() }
    }

    /// That of a swap with this stamp, whose base has this lineage.
    pub fn then(&self, stamp: Stamp) -> Self {
        let kept = self.versions.iter().copied().skip((self.versions.len() + 1).saturating_sub(MAX_LINEAGE));
        Self { versions: kept.chain([stamp]).collect(), last: stamp }
    }

    /// `attempts` are in the order in which they were made. A request that `is_blind` has no condition, and so can be
    /// ordered just before any plain write that it overlaps.
    pub fn fate(&self, attempts: &[Stamp], is_blind: bool) -> Fate {
        let is_listed =
            |attempt: &&Stamp| self.versions.iter().any(|&version| is_or_was_edited_from(version, **attempt));
        let root = self.versions.first().copied().unwrap_or_default();
        match (attempts.iter().find(is_listed).filter(|_| rule("swap_looks_for_itself")), attempts.first()) {
            (Some(&made), _) => Fate::Made(made),
            (None, Some(&first)) if first < root && rule("lineage_must_reach_back") => {
                // A fast write's stamp does not show that it overlaps anything.
                let is_overwritten = is_blind && !first.is_tentative() && root.is_plain();
                if is_overwritten { Fate::Made(first) } else { Fate::Unknown }
            }
            (None, _) => Fate::NotMade,
        }
    }

    /// Whether none of the `attempts` can replace the last entry any more.
    pub fn has_passed(&self, attempts: &[Stamp]) -> bool {
        attempts.iter().all(|attempt| *attempt <= self.last) || !rule("refused_swap_buries_its_attempts")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plain(time: u64) -> Stamp {
        Stamp { time, writer: Stamp::writer(time) }
    }

    fn swapped(time: u64) -> Stamp {
        Stamp::swapped(time, plain(time).upload())
    }

    fn lineage(root: Stamp, swaps: impl IntoIterator<Item = u64>) -> Lineage {
        swaps
            .into_iter()
            .fold(Lineage::of(Some(root), Watermark::at(0), [].iter()), |lineage, time| lineage.then(swapped(time)))
    }

    #[test]
    fn what_came_after_a_promise_is_late_whatever_is_promised_next() {
        let first = Promised::default().after(10, Some(plain(2)));
        assert!(!first.is_late(Some(plain(2))) && !first.is_late(Some(swapped(10))));
        assert!(first.is_late(Some(plain(4))) && first.is_late(Some(plain(10))) && first.is_late(None));
        assert!(first.after(12, Some(plain(4))).is_late(Some(plain(4))));
        assert!(!first.after(12, Some(swapped(10))).is_late(Some(swapped(10))));
    }

    #[test]
    fn a_lineage_tells_who_won_as_far_back_as_it_reaches() {
        let short = lineage(plain(4), [8, 12]);
        assert_eq!(short.fate(&[swapped(6), swapped(8)], false), Fate::Made(swapped(8)));
        assert_eq!(short.fate(&[swapped(10)], false), Fate::NotMade);
        assert_eq!(short.fate(&[swapped(2)], false), Fate::Unknown);
        assert_eq!(short.fate(&[plain(2)], true), Fate::Made(plain(2)));
        assert_eq!(short.fate(&[Stamp::tentative(2, 0)], true), Fate::Unknown);
        assert_eq!(lineage(plain(4), (4..50).map(|n| 2 * n)).fate(&[plain(6)], true), Fate::Unknown);
    }

    #[test]
    fn an_edit_keeps_the_lineage_of_its_write() {
        let edited = Lineage::of(Some(swapped(8).edited()), Watermark::at(0), [lineage(plain(4), [8])].iter());
        assert_eq!(edited.fate(&[swapped(8)], false), Fate::Made(swapped(8)));
        assert_eq!(edited.fate(&[swapped(6)], false), Fate::NotMade);
    }
}
