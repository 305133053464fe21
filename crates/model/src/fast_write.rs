//! The rules of a write in one trip.
//!
//! A gateway **fast writes** an entry, stamped from its clock, to a quorum. If each replica finds the stamp greater
//! than its own, then it is greater than every write that finished before this one began, and the write is done.
//! Otherwise the clock may be behind, and the write needs a new stamp.
//!
//! Invariant: a write is restamped only if no reader has returned, or ever will return, it under the tentative stamp.
//! A reader returns a tentative entry only when a quorum **vouches** for it: holds exactly that entry, and is not still
//! waiting to hear what became of the fast write. A writer restamps only when a quorum has never vouched for it and now
//! holds something greater. The two quorums meet. Clocks decide how often one trip is enough, and nothing else.
//!
//! A replica that gets a **copy** of a fresh fast write waits to hear of it just as one that was tentative it. So a
//! replica vouches only for what it knows to stand, unless it has restarted, and any two others can decide an abort.
//!
//! A writer that has acknowledged its fast write never restamps it, so word of that is as good as a quorum's vouching.

use serde::{Deserialize, Serialize};

use crate::{Stamp, mutation::rule};

/// How many tentative stamps a [`ReplacedStamps`] lists. A key takes fast writes only when quiet, so at most three in
/// each quiet time.
const MAX_REMEMBERED: usize = 32;
/// In microseconds: how long after a fast write its writer may still ask about it.
const REMEMBERED_FOR: u64 = 30_000_000;

/// What a replica that accepted a fast write has heard of it since. It is kept in memory, and may be lost at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FastWriteState {
    Pending,
    /// The stamp has been the greatest on a quorum, so the write may keep it.
    Confirmed,
    Aborted,
}

impl FastWriteState {
    /// Whichever of a confirmation and an abort comes first is final.
    pub fn settle(&mut self, outcome: Self) {
        if *self == Self::Pending || !rule("fast_write_settles_once") {
            *self = outcome;
        }
    }
}

/// Whether a replica that holds a tentative entry vouches for it.
pub fn reports_confirmed(status: Option<FastWriteState>) -> bool {
    matches!(status, None | Some(FastWriteState::Confirmed)) || !rule("pending_fast_write_is_not_confirmed")
}

/// Whether the writer of this stamp may still have to abort it. A wrong clock does no harm either way: an old fast
/// write that is pending costs its first reader a trip, and a fresh one that is not may need the third replica to abort
/// it.
pub fn is_fresh(stamp: Stamp, now: u64) -> bool {
    stamp.is_tentative() && stamp.time.abs_diff(now) < REMEMBERED_FOR
}

/// Whether a replica that has joined accepts the copy of a fresh fast write as if it were the fast write. It must be
/// sure that its seat has never vouched for it.
pub fn copy_is_pending(copy: Stamp, held: Option<Stamp>, past: &ReplacedStamps) -> bool {
    Some(copy) > held && copy.time > past.unknown_up_to && rule("copy_of_a_fast_write_is_pending")
}

/// Whether a reader may return a tentative entry on this one replica's word. Another reader's confirmation will not do:
/// the writer may yet abort the fast write from the other two.
pub fn speaks_alone(status: FastWriteState, has_writers_word: bool) -> bool {
    has_writers_word || (status == FastWriteState::Confirmed && !rule("only_the_writers_word_is_final"))
}

/// The tentative stamps that a replica held for a key before its present one. It is stored with the entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplacedStamps {
    /// The list may lack stamps up to this time.
    unknown_up_to: u64,
    tentative: Vec<Stamp>,
    /// The time of the first stamp that was replaced. A join starts the past afresh.
    first: Option<u64>,
}

impl ReplacedStamps {
    /// The past of a key that a replica did not hold. Then no join brought it either, or a resolved watermark has
    /// passed it since.
    pub fn of_absent_key() -> Self {
        Self { first: rule("absent_key_has_no_past").then_some(0), ..Self::default() }
    }

    /// Allows for the pasts that went with purged tombstones, and with a lost disk. Whatever this seat vouched for
    /// before a join is no greater than what the join brought for the key, which is no greater than `joined` or than
    /// any stamp held since.
    pub fn given(self, held: Option<Stamp>, resolved: Stamp, joined: Stamp) -> Self {
        let brought = self.first.or(held.map(|held| held.time)).map_or(0, |time| time.min(joined.time));
        Self { unknown_up_to: self.unknown_up_to.max(resolved.time).max(brought), ..self }
    }

    /// Of a fast write up to this time, the replica may be unable to say that it never held it.
    pub fn unknown_until(&self) -> u64 {
        self.unknown_up_to
    }

    /// The past once `new` has replaced `old`.
    pub fn after(&self, old: Stamp, new: Stamp) -> Self {
        let mut past = Self { first: self.first.or(Some(old.time)), ..self.clone() };
        past.tentative.extend(Some(old).filter(|old| old.is_tentative() && rule("remember_replaced_fast_writes")));
        while let Some(&oldest) = past.tentative.first()
            && (past.tentative.len() > MAX_REMEMBERED || oldest.time.saturating_add(REMEMBERED_FOR) < new.time)
        {
            past.unknown_up_to = past.unknown_up_to.max(oldest.time);
            past.tentative.remove(0);
        }
        past
    }
}

/// A replica's answer to an abort: whether it can have vouched for the fast write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AbortAnswer {
    Never,
    /// It accepted the fast write, and has never vouched for it.
    Aborted,
    Confirmed,
    /// It has held the entry, and does not remember accepting it as a fast write.
    Held,
    Unknown,
}

impl AbortAnswer {
    pub fn never_confirmed(self) -> bool {
        matches!(self, Self::Never | Self::Aborted)
    }

    /// Allows for a move's learner that accepted the fast write before it joined the partition. It can speak for
    /// itself, but the replica whose seat it took may have vouched for the same fast write earlier.
    pub fn given(self, is_early: bool) -> Self {
        if self.never_confirmed() && is_early && rule("early_fast_write_has_no_past") { Self::Unknown } else { self }
    }
}

/// `status` is what the abort has left it at.
pub fn trace(
    fast_write: Stamp,
    status: Option<FastWriteState>,
    held: Option<Stamp>,
    past: &ReplacedStamps,
) -> AbortAnswer {
    match status {
        Some(FastWriteState::Confirmed) => AbortAnswer::Confirmed,
        Some(_) => AbortAnswer::Aborted,
        None if held == Some(fast_write) || past.tentative.contains(&fast_write) => AbortAnswer::Held,
        None if fast_write.time <= past.unknown_up_to => AbortAnswer::Unknown,
        None => AbortAnswer::Never,
    }
}

/// What a writer does next, when a quorum has answered its fast write and not all have taken it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// The entry is nowhere, so the fast write was an ordinary first trip.
    Restamp,
    /// The stamp is the greatest, so it stays, and an ordinary second trip stores it.
    Spread,
    /// A quorum must take the greater entry, and say whether it vouched for the fast write.
    Abort,
}

/// `is_out` is false only if every replica that was sent the fast write has refused it.
pub fn after_refusal(fast_write: Stamp, greatest_held: Option<Stamp>, is_out: bool) -> Next {
    if !is_out {
        Next::Restamp
    } else if greatest_held <= Some(fast_write) || !rule("fast_write_yields_to_a_greater_stamp") {
        Next::Spread
    } else if rule("abort_before_restamping") {
        Next::Abort
    } else {
        Next::Restamp
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AbortOutcome {
    /// No reader can return the tentative stamp. The write goes on under a new one.
    Done,
    /// The fast write was the greatest on a quorum before it was overwritten. The write is complete.
    TooLate,
    /// A replica has forgotten. Unless the others are a quorum without it, the write fails, and may have taken effect.
    Undecided,
}

/// Judges the traces of a quorum. With each comes whether some other replica must have held the entry if this one has:
/// because that one said so, or because this one never accepted the fast write. Then the two were a quorum.
pub fn after_abort(traces: &[(AbortAnswer, bool)]) -> AbortOutcome {
    let proves = |&(trace, is_not_alone): &(AbortAnswer, bool)| {
        trace == AbortAnswer::Confirmed
            || (trace == AbortAnswer::Held && (is_not_alone || !rule("one_holder_proves_nothing")))
    };
    let count = |wanted| traces.iter().filter(|(trace, _)| *trace == wanted).count();
    let (held, taken) = (count(AbortAnswer::Held), count(AbortAnswer::Aborted));
    if traces.iter().any(proves)
        || (held >= 2 && rule("two_holders_are_a_quorum"))
        || (held >= 1 && taken >= 1 && rule("taker_is_a_holder"))
    {
        AbortOutcome::TooLate
    } else if traces.iter().all(|(trace, _)| trace.never_confirmed()) {
        AbortOutcome::Done
    } else {
        AbortOutcome::Undecided
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_join_casts_doubt_only_on_fast_writes_below_what_it_brought_for_the_key() {
        let (at, fast_write) = (|time| Stamp { time, writer: 0 }, Stamp::tentative(5, 0));
        let trace =
            |past: ReplacedStamps| trace(fast_write, None, Some(at(8)), &past.given(Some(at(8)), at(0), at(100)));
        assert_eq!(trace(ReplacedStamps::default()), AbortAnswer::Unknown);
        assert_eq!(trace(ReplacedStamps::default().after(at(6), at(8))), AbortAnswer::Unknown);
        assert_eq!(trace(ReplacedStamps::default().after(at(4), at(8))), AbortAnswer::Never);
        assert_eq!(trace(ReplacedStamps::of_absent_key()), AbortAnswer::Never);
    }

    proptest! {
        #[test]
        fn a_replica_never_denies_a_fast_write_that_it_held(steps in prop::collection::vec(1..2 * REMEMBERED_FOR, 1..12)) {
            let (mut held, mut past) = (vec![Stamp::tentative(0, 0)], ReplacedStamps::default());
            for step in steps {
                let old = held[held.len() - 1];
                let new = Stamp { time: old.time + step, writer: 0 };
                past = past.after(old, new);
                held.push(new);
            }
            for fast_write in held.iter().filter(|stamp| stamp.is_tentative()) {
                prop_assert_ne!(trace(*fast_write, None, held.last().copied(), &past), AbortAnswer::Never);
            }
        }
    }
}
