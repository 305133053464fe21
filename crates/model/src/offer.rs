//! The rules of a write in one trip.
//!
//! A gateway **offers** an entry, stamped from its clock, to a quorum. If each replica finds the stamp greater than its
//! own, then it is greater than every write that finished before this one began, and the write is done. Otherwise the
//! clock may be behind, and the write needs a new stamp.
//!
//! Invariant: a write is restamped only if no reader has returned, or ever will return, it under the offered stamp.
//! A reader returns an offered entry only when a quorum **vouches** for it: holds exactly that entry, and is not still
//! waiting to hear what became of the offer. A writer restamps only when a quorum has never vouched for it and now
//! holds something greater. The two quorums meet. Clocks decide how often one trip is enough, and nothing else.
//!
//! A replica that gets a **copy** of a fresh offer waits to hear of it just as one that was offered it. So a replica
//! vouches only for what it knows to stand, unless it has restarted, and any two others can decide a withdrawal.
//!
//! A writer that has acknowledged its offer never restamps it, so word of that is as good as a quorum's vouching.

use serde::{Deserialize, Serialize};

use crate::{Stamp, probe::rule};

/// How many offered stamps a [`Past`] lists. A key takes offers only when quiet, so at most three in each quiet time.
const MAX_REMEMBERED: usize = 32;
/// In microseconds: how long after an offer its writer may still ask about it.
const REMEMBERED_FOR: u64 = 30_000_000;

/// What a replica that accepted an offer has heard of it since. It is kept in memory, and may be lost at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing {
    Pending,
    /// The stamp has been the greatest on a quorum, so the write may keep it.
    Confirmed,
    Withdrawn,
}

impl Standing {
    /// Whichever of a confirmation and a withdrawal comes first is final.
    pub fn settle(&mut self, outcome: Self) {
        if *self == Self::Pending || !rule("offer_settles_once") {
            *self = outcome;
        }
    }
}

/// Whether a replica that holds an offered entry vouches for it.
pub fn vouches(standing: Option<Standing>) -> bool {
    matches!(standing, None | Some(Standing::Confirmed)) || !rule("pending_offer_is_not_vouched_for")
}

/// Whether the writer of this stamp may still have to withdraw it. A wrong clock does no harm either way: an old offer
/// that is pending costs its first reader a trip, and a fresh one that is not may need the third replica to withdraw it.
pub fn is_fresh(stamp: Stamp, now: u64) -> bool {
    stamp.is_offered() && stamp.time.abs_diff(now) < REMEMBERED_FOR
}

/// Whether a replica that has joined accepts the copy of a fresh offer as if it were the offer. It must be sure that its
/// seat has never vouched for it.
pub fn copy_is_pending(copy: Stamp, held: Option<Stamp>, past: &Past) -> bool {
    Some(copy) > held && copy.time > past.unknown_up_to && rule("copy_of_an_offer_is_pending")
}

/// Whether a reader may return an offered entry on this one replica's word. Another reader's confirmation will not do:
/// the writer may yet withdraw the offer from the other two.
pub fn speaks_alone(standing: Standing, has_writers_word: bool) -> bool {
    has_writers_word || (standing == Standing::Confirmed && !rule("only_the_writers_word_is_final"))
}

/// The offered stamps that a replica held for a key before its present one. It is stored with the entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Past {
    /// The list may lack stamps up to this time.
    unknown_up_to: u64,
    offered: Vec<Stamp>,
    /// The time of the first stamp that was replaced. A join starts the past afresh.
    first: Option<u64>,
}

impl Past {
    /// The past of a key that a replica did not hold. Then no join brought it either, or a floor has passed it since.
    pub fn of_absent_key() -> Self {
        Self { first: rule("absent_key_has_no_past").then_some(0), ..Self::default() }
    }

    /// Allows for the pasts that went with purged tombstones, and with a lost disk. Whatever this seat vouched for
    /// before a join is no greater than what the join brought for the key, which is no greater than `joined` or than
    /// any stamp held since.
    pub fn given(self, held: Option<Stamp>, floor: Stamp, joined: Stamp) -> Self {
        let brought = self.first.or(held.map(|held| held.time)).map_or(0, |time| time.min(joined.time));
        Self { unknown_up_to: self.unknown_up_to.max(floor.time).max(brought), ..self }
    }

    /// Of an offer up to this time, the replica may be unable to say that it never held it.
    pub fn unknown_until(&self) -> u64 {
        self.unknown_up_to
    }

    /// The past once `new` has replaced `old`.
    pub fn after(&self, old: Stamp, new: Stamp) -> Self {
        let mut past = Self { first: self.first.or(Some(old.time)), ..self.clone() };
        past.offered.extend(Some(old).filter(|old| old.is_offered() && rule("remember_replaced_offers")));
        while let Some(&oldest) = past.offered.first()
            && (past.offered.len() > MAX_REMEMBERED || oldest.time.saturating_add(REMEMBERED_FOR) < new.time)
        {
            past.unknown_up_to = past.unknown_up_to.max(oldest.time);
            past.offered.remove(0);
        }
        past
    }
}

/// A replica's answer to a withdrawal: whether it can have vouched for the offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trace {
    Never,
    /// It accepted the offer, and has never vouched for it.
    Withdrawn,
    Confirmed,
    /// It has held the entry, and does not remember accepting it as an offer.
    Held,
    Unknown,
}

impl Trace {
    pub fn denies_vouching(self) -> bool {
        matches!(self, Self::Never | Self::Withdrawn)
    }

    /// Allows for a move's newcomer that accepted the offer before it joined the partition. It can speak for
    /// itself, but the replica whose seat it took may have vouched for the same offer earlier.
    pub fn given(self, is_early: bool) -> Self {
        if self.denies_vouching() && is_early && rule("early_offer_has_no_past") { Self::Unknown } else { self }
    }
}

/// `standing` is what the withdrawal has left it at.
pub fn trace(offer: Stamp, standing: Option<Standing>, held: Option<Stamp>, past: &Past) -> Trace {
    match standing {
        Some(Standing::Confirmed) => Trace::Confirmed,
        Some(_) => Trace::Withdrawn,
        None if held == Some(offer) || past.offered.contains(&offer) => Trace::Held,
        None if offer.time <= past.unknown_up_to => Trace::Unknown,
        None => Trace::Never,
    }
}

/// What a writer does next, when a quorum has answered its offer and not all have taken it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// The entry is nowhere, so the offer was an ordinary first trip.
    Restamp,
    /// The stamp is the greatest, so it stays, and an ordinary second trip stores it.
    Spread,
    /// A quorum must take the greater entry, and say whether it vouched for the offer.
    Withdraw,
}

/// `is_out` is false only if every replica that was sent the offer has refused it.
pub fn after_refusal(offer: Stamp, greatest_held: Option<Stamp>, is_out: bool) -> Next {
    if !is_out {
        Next::Restamp
    } else if greatest_held <= Some(offer) || !rule("offer_yields_to_a_greater_stamp") {
        Next::Spread
    } else if rule("withdraw_before_restamping") {
        Next::Withdraw
    } else {
        Next::Restamp
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withdrawal {
    /// No reader can return the offered stamp. The write goes on under a new one.
    Done,
    /// The offer was the greatest on a quorum before it was overwritten. The write is complete.
    TooLate,
    /// A replica has forgotten. Unless the others are a quorum without it, the write fails, and may have taken effect.
    Undecided,
}

/// Judges the traces of a quorum. With each comes whether some other replica must have held the entry if this one has:
/// because that one said so, or because this one never accepted the offer. Then the two were a quorum.
pub fn after_withdrawal(traces: &[(Trace, bool)]) -> Withdrawal {
    let proves = |&(trace, is_not_alone): &(Trace, bool)| {
        trace == Trace::Confirmed || (trace == Trace::Held && (is_not_alone || !rule("one_holder_proves_nothing")))
    };
    let count = |wanted| traces.iter().filter(|(trace, _)| *trace == wanted).count();
    let (held, taken) = (count(Trace::Held), count(Trace::Withdrawn));
    if traces.iter().any(proves)
        || (held >= 2 && rule("two_holders_are_a_quorum"))
        || (held >= 1 && taken >= 1 && rule("taker_is_a_holder"))
    {
        Withdrawal::TooLate
    } else if traces.iter().all(|(trace, _)| trace.denies_vouching()) {
        Withdrawal::Done
    } else {
        Withdrawal::Undecided
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_join_casts_doubt_only_on_offers_below_what_it_brought_for_the_key() {
        let (at, offer) = (|time| Stamp { time, writer: 0 }, Stamp::offered(5, 0));
        let trace = |past: Past| trace(offer, None, Some(at(8)), &past.given(Some(at(8)), at(0), at(100)));
        assert_eq!(trace(Past::default()), Trace::Unknown);
        assert_eq!(trace(Past::default().after(at(6), at(8))), Trace::Unknown);
        assert_eq!(trace(Past::default().after(at(4), at(8))), Trace::Never);
        assert_eq!(trace(Past::of_absent_key()), Trace::Never);
    }

    proptest! {
        #[test]
        fn a_replica_never_denies_an_offer_that_it_held(steps in prop::collection::vec(1..2 * REMEMBERED_FOR, 1..12)) {
            let (mut held, mut past) = (vec![Stamp::offered(0, 0)], Past::default());
            for step in steps {
                let old = held[held.len() - 1];
                let new = Stamp { time: old.time + step, writer: 0 };
                past = past.after(old, new);
                held.push(new);
            }
            for offer in held.iter().filter(|stamp| stamp.is_offered()) {
                prop_assert_ne!(trace(*offer, None, held.last().copied(), &past), Trace::Never);
            }
        }
    }
}
