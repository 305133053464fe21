//! The rules of a **swap**: a compare-and-set that replaces whatever a key holds, or its absence, by any new content.
//!
//! It is Paxos in the key's own entry. The ballot is the new entry's stamp, and a plain write counts as a value that was
//! accepted under its stamp. A quorum **promises** a time and says what it holds. The newest of that is the **base**, on
//! which the condition is tested. Then a quorum accepts the new entry.
//!
//! Invariant: nothing that is stamped between a swap and its base is ever acknowledged or read. Plain writes and repair
//! heed no promise, so such an entry can still reach a replica. It is then **late** there, and the replica casts no vote
//! for it. Whoever gets no quorum for that reason **settles** the key, by a swap that stores its base again.
//!
//! A swap that a plain write has replaced may have reached one replica only. The next proposer finishes it, as Paxos does
//! any value that may have been chosen: it counts as made just before that write. So every base must be one that may take
//! effect, which a fast write is only once a quorum has been seen to hold nothing greater.

use serde::{Deserialize, Serialize};

use crate::{
    NodeId, Stamp, UploadId, Watermark, Watermarks, mutation::rule, verdict::Version, watermarks::absence_kills,
};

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

    /// Whether the replica accepts a swap of `base`. It must hold nothing newer, except a plain write that has passed the
    /// promise, and so comes just after the swap.
    pub fn accepts(self, stamp: Stamp, base: Option<Version>, held: Option<Stamp>, watermarks: &Watermarks) -> bool {
        let is_overtaken = match held {
            Some(held) if held >= stamp => held > stamp && !held.is_plain(),
            Some(held) => Some(held) > base.map(|base| base.stamp),
            None => base.is_some_and(|base| base.live && absence_kills(watermarks.resolved, base.stamp)),
        };
        (self.time <= stamp.time || !rule("swap_heeds_promises")) && !is_overtaken && watermarks.admits(stamp)
    }
}

/// Whether a proposer must ask a quorum again before it builds on `base`, and give way if that holds anything greater. The
/// first quorum may have answered too early to show that the base is a fast write which has lost.
pub fn needs_a_second_look(base: Stamp, is_on_a_quorum: bool) -> bool {
    base.is_tentative() && !is_on_a_quorum && rule("swap_looks_again_at_a_fast_write")
}

/// The versions that led to an entry. Nothing else took effect between them, except perhaps in the gaps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The oldest comes first. Settling adds none, so that a crowd of losers does not push the winner out.
    versions: Vec<Stamp>,
    /// The stamp that the last of them has now.
    last: Stamp,
    /// A plain write does not say what it replaced, so a gap ends at each.
    gaps: Vec<Gap>,
    /// The last swap that finished a plain write, and so did not depend on what it replaced.
    last_blind: Option<Stamp>,
}

/// Plain writes and edits may have taken effect between these two stamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Gap {
    start: Stamp,
    end: Stamp,
    /// So may swaps, up to this time.
    hides_swaps_until: u64,
}

/// A [`Lineage`] as commit `6f2fd36` stored it, under the same version. No bytes are both: after the same beginning, this
/// has 32 for each gap, and that has more.
#[derive(Serialize, Deserialize)]
pub struct EarlyLineage {
    versions: Vec<Stamp>,
    last: Stamp,
    gaps: Vec<(Stamp, Stamp)>,
}

impl From<EarlyLineage> for Lineage {
    fn from(EarlyLineage { versions, last, gaps }: EarlyLineage) -> Self {
        let gaps = gaps.into_iter().map(|(start, end)| Gap { start, end, hides_swaps_until: end.time }).collect();
        Self { versions, last, gaps, last_blind: None }
    }
}

/// What a lineage says of a request's earlier attempts, supposing that its last entry stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    /// The attempt with this stamp took effect.
    Made(Stamp),
    NotMade,
    /// A gap hides an attempt, or one lies before the lineage begins.
    Unknown,
}

/// What is known of a request's first attempt, which may have been a plain write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum FirstAttempt {
    #[default]
    Unexplored,
    /// It has no condition, and its stamp is above every write that ended before it began. So it can be ordered just before
    /// any greater plain write.
    Blind,
    /// It is a fast write that no reader has returned, or ever will. Only a swap can have built on it.
    Unread,
}

fn is_or_was_edited_from(version: Stamp, from: Stamp) -> bool {
    version >= from && version.unedited() == from.unedited()
}

impl Lineage {
    /// That of `base`, given the lineages that the replicas keep for the key, and the one that a quorum has `accepted`,
    /// if any. Where there is no base, any version up to the `resolved` watermark may have been purged.
    pub fn of<'a>(
        base: Option<Stamp>,
        resolved: Watermark,
        mut kept: impl Iterator<Item = &'a Self>,
        accepted: Option<&Self>,
    ) -> Self {
        let last = base.unwrap_or(resolved.last_stamp());
        let own = kept.find(|lineage| lineage.leads_to(last) && base.is_some());
        match (own, accepted.filter(|earlier| earlier.last < last)) {
            (Some(lineage), _) if lineage.last == last => lineage.clone(),
            (Some(lineage), _) => lineage.then(last),
            (None, Some(earlier)) => earlier.then_after_a_gap(last, last.time),
            (None, None) => Self { versions: vec![last], last, gaps: Vec::new(), last_blind: None },
        }
    }

    /// The same with the swaps that came before its last entry, if that is a plain write. No replica of a quorum has held
    /// or accepted a swap after `swaps_until`, so no later one has taken effect. It is true only once it is accepted.
    pub fn bridged<'a>(&self, kept: impl Iterator<Item = &'a Self>, swaps_until: u64) -> Self {
        if !self.last.is_plain() || !rule("lineage_bridges_a_plain_write") {
            return self.clone();
        }
        let is_the_last_swap = |newest: &&Self| newest.last < self.last && newest.last.time >= swaps_until;
        if let Some(newest) = kept.max_by_key(|lineage| lineage.last).filter(is_the_last_swap) {
            return newest.then_after_a_gap(self.last, 0);
        }
        let mut lineage = self.clone();
        let start = lineage.gaps.pop().map(|gap| gap.start).unwrap_or_default();
        lineage.gaps.push(Gap { start, end: self.last, hides_swaps_until: swaps_until });
        lineage
    }

    fn then_after_a_gap(&self, end: Stamp, hides_swaps_until: u64) -> Self {
        let mut lineage = self.then(end);
        lineage.gaps.push(Gap { start: self.last, end, hides_swaps_until });
        lineage
    }

    /// The stamp that its last entry has.
    pub fn last(&self) -> Stamp {
        self.last
    }

    /// Whether it is that of this version, or of one that this was edited from.
    pub fn leads_to(&self, version: Stamp) -> bool {
        is_or_was_edited_from(version, self.last)
    }

    /// The same, once the last entry has been settled under this stamp.
    pub fn settled(&self, last: Stamp) -> Self {
        Self { last, ..self.clone() }
    }

    /// Whether its last entry was stored by settling.
    pub fn ends_settled(&self) -> bool {
        self.versions.last() != Some(&self.last)
    }

    /// That of a swap with this stamp, whose base has this lineage.
    pub fn then(&self, stamp: Stamp) -> Self {
        let kept = self.versions.iter().copied().skip((self.versions.len() + 1).saturating_sub(MAX_LINEAGE));
        let versions: Vec<Stamp> = kept.chain([stamp]).collect();
        let gaps = self.gaps.iter().copied().filter(|gap| gap.end >= versions[0]).collect();
        Self { versions, last: stamp, gaps, last_blind: self.last_blind }
    }

    /// The same for a swap that finishes a plain write.
    pub fn then_blindly(&self, stamp: Stamp) -> Self {
        Self { last_blind: Some(stamp), ..self.then(stamp) }
    }

    /// Whether it would list this attempt if that had taken effect. With `needs_a_swap`, only a swap can have made it.
    fn covers(&self, attempt: Stamp, needs_a_swap: bool) -> bool {
        match self.gaps.iter().find(|gap| gap.start < attempt && attempt < gap.end) {
            Some(gap) => (needs_a_swap && attempt.time > gap.hides_swaps_until) || !rule("plain_write_leaves_a_gap"),
            None => self.versions.first().is_some_and(|first| attempt >= *first),
        }
    }

    /// `attempts` are in the order in which they were made.
    pub fn fate(&self, attempts: &[Stamp], first: FirstAttempt) -> Fate {
        let is_listed =
            |attempt: &&Stamp| self.versions.iter().any(|&version| is_or_was_edited_from(version, **attempt));
        if let Some(&made) = attempts.iter().find(is_listed).filter(|_| rule("swap_looks_for_itself")) {
            return Fate::Made(made);
        }
        let is_overwritten = |first: &&Stamp| {
            self.last_blind > Some(**first)
                || self.versions.iter().any(|version| version > *first && version.is_plain())
        };
        let needs_a_swap = |it: Stamp| first == FirstAttempt::Unread || (it.is_swapped() && it.edits() == 0);
        match attempts.first().filter(is_overwritten) {
            Some(&stamp) if first == FirstAttempt::Blind => Fate::Made(stamp),
            _ if attempts.iter().all(|&it| self.covers(it, needs_a_swap(it))) || !rule("lineage_must_reach_back") => {
                Fate::NotMade
            }
            _ => Fate::Unknown,
        }
    }

    /// Whether the version that followed `base` was a swap of this upload. `None` if it cannot tell.
    pub fn was_followed_by(&self, base: Stamp, upload: UploadId) -> Option<bool> {
        let later = || self.versions.iter().filter(|version| version.unedited() > base.unedited());
        if later().any(|version| version.is_swapped() && version.upload() == upload) {
            return Some(true);
        }
        let reaches_back = self.versions.first()?.unedited() <= base.unedited();
        match later().next().and_then(|next| self.gaps.iter().find(|gap| gap.end == *next)) {
            Some(gap) => (reaches_back || gap.start <= base) && gap.hides_swaps_until <= base.time,
            None => reaches_back,
        }
        .then_some(false)
    }

    /// Whether none of the `attempts` can replace the last entry any more.
    pub fn has_passed(&self, attempts: &[Stamp]) -> bool {
        attempts.iter().all(|attempt| *attempt <= self.last) || !rule("refused_swap_buries_its_attempts")
    }
}

#[cfg(test)]
mod tests {
    use super::{FirstAttempt::*, *};

    fn plain(time: u64) -> Stamp {
        Stamp { time, writer: Stamp::writer(time) }
    }

    fn swapped(time: u64) -> Stamp {
        Stamp::swapped(time, plain(time).upload())
    }

    fn lineage(root: Stamp, swaps: impl IntoIterator<Item = u64>) -> Lineage {
        swaps.into_iter().fold(Lineage::of(Some(root), Watermark::at(0), [].iter(), None), |lineage, time| {
            lineage.then(swapped(time))
        })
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
        assert_eq!(short.fate(&[swapped(6), swapped(8)], Unexplored), Fate::Made(swapped(8)));
        assert_eq!(short.fate(&[swapped(10)], Unexplored), Fate::NotMade);
        assert_eq!(short.fate(&[swapped(2)], Unexplored), Fate::Unknown);
        assert_eq!(short.fate(&[plain(2)], Blind), Fate::Made(plain(2)));
        assert_eq!(short.fate(&[plain(2)], Unexplored), Fate::Unknown);
        let overwritten = short.then_blindly(swapped(16)).then(swapped(20));
        assert_eq!([14, 18].map(|it| overwritten.fate(&[plain(it)], Blind)), [Fate::Made(plain(14)), Fate::NotMade]);
        assert_eq!(lineage(plain(4), (4..50).map(|n| 2 * n)).fate(&[plain(6)], Blind), Fate::Unknown);
    }

    #[test]
    fn a_plain_write_hides_only_what_came_after_the_last_swap() {
        let after = Lineage::of(Some(plain(20)), Watermark::at(0), [].iter(), Some(&lineage(plain(4), [8, 12])));
        let fates = [8, 10, 14, 22].map(|time| after.then(swapped(24)).fate(&[swapped(time)], Unexplored));
        assert_eq!(fates, [Fate::Made(swapped(8)), Fate::NotMade, Fate::Unknown, Fate::NotMade]);
    }

    #[test]
    fn the_last_swap_before_a_plain_write_counts_as_made_unless_a_replica_has_held_a_later_one() {
        let (kept, sure) = ([lineage(plain(4), [8]), lineage(plain(4), [10])], lineage(plain(20), []));
        let fates = |until| [8, 10, 14].map(|time| sure.bridged(kept.iter(), until).fate(&[swapped(time)], Unexplored));
        assert_eq!(fates(10), [Fate::NotMade, Fate::Made(swapped(10)), Fate::NotMade]);
        assert_eq!(fates(12), [Fate::Unknown, Fate::Unknown, Fate::NotMade]);

        let bridged = sure.bridged(kept.iter(), 10);
        let fates = [Unexplored, Blind, Unread].map(|first| bridged.fate(&[plain(15)], first));
        assert_eq!(fates, [Fate::Unknown, Fate::Made(plain(15)), Fate::NotMade]);
        assert_eq!(bridged.fate(&[swapped(10).edited()], Unexplored), Fate::Unknown);
        let follows = |until| sure.bridged(kept.iter(), until).was_followed_by(swapped(10), swapped(14).upload());
        assert_eq!([follows(10), follows(12)], [Some(false), None]);
    }

    #[test]
    fn a_lineage_tells_what_followed_a_version_unless_a_gap_does() {
        let swaps = lineage(plain(4), [8, 12]);
        let after = Lineage::of(Some(plain(20)), Watermark::at(0), [].iter(), Some(&swaps)).then(swapped(24));
        let follows = |base, time| after.was_followed_by(base, swapped(time).upload());
        assert_eq!([follows(plain(4), 8), follows(plain(4), 6)], [Some(true), Some(false)]);
        assert_eq!([follows(swapped(12), 14), follows(plain(2), 6)], [None, None]);

        let purged = Lineage::of(None, Watermark::at(30), [].iter(), None);
        assert_eq!(purged.was_followed_by(swapped(30), swapped(32).upload()), None);
    }

    #[test]
    fn an_edit_keeps_the_lineage_of_its_write() {
        let edited = Lineage::of(Some(swapped(8).edited()), Watermark::at(0), [lineage(plain(4), [8])].iter(), None);
        assert_eq!(edited.fate(&[swapped(8)], Unexplored), Fate::Made(swapped(8)));
        assert_eq!(edited.fate(&[swapped(6)], Unexplored), Fate::NotMade);
    }
}
