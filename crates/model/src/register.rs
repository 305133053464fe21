//! What a lookup of a compare-and-set register may conclude from a quorum's answers.
//!
//! Invariant: a lookup returns only a value that is chosen, and that was the latest in some quorum's answers after the
//! lookup began. So it never goes back.
//!
//! A lookup gets a half-made change chosen under that change's own ballot, which disturbs nobody. Only where a later
//! promise stands in the way does it need a ballot, a **finishing ballot**. That names the one value which it may
//! propose, so any number of lookups can use it together.

use serde::{Deserialize, Serialize};

use crate::{Ballot, id::short_hash, mutation::rule};

/// What one replica holds of a register, without the value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Acceptor {
    /// The highest ballot promised or accepted.
    pub promised: Ballot,
    pub accepted: Option<Ballot>,
}

/// The state of the latest value that any replica of a quorum has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Latest {
    Chosen,
    /// Anybody may have it accepted under this ballot.
    Acceptable(Ballot),
    /// It may be chosen or not, and this later ballot has been promised.
    Behind(Ballot),
}

/// Judges the value that was accepted under `latest`, the highest such ballot in `quorum`.
pub fn judge(latest: Ballot, quorum: &[Acceptor]) -> Latest {
    let highest = quorum.iter().map(|acceptor| acceptor.promised).fold(latest, Ballot::max);
    // Repair may copy an accepted value past a later promise, so only replicas with no later promise count as having
    // accepted it.
    let is_unopposed = highest == latest || !rule("copy_past_a_promise_is_no_vote");
    if is_unopposed && quorum.iter().all(|acceptor| acceptor.accepted == Some(latest)) {
        return Latest::Chosen;
    }
    let is_promised = quorum.iter().all(|it| it.promised == highest) || !rule("finishing_ballot_needs_its_promises");
    if highest == latest || (is_promised && highest == finishing_in(highest.round, latest)) {
        Latest::Acceptable(highest)
    } else {
        Latest::Behind(highest)
    }
}

/// How the value that was proposed in one round came about. No two ballots of one round get their promises.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Step {
    pub round: u64,
    /// The round in which the value that it began from was accepted.
    pub base: Option<u64>,
    /// The ids of the changes that it went through.
    pub changes: Vec<u64>,
}

/// Whether a value rests on a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    NotMade,
    /// In this round. Others may have read and replaced it since.
    Made(u64),
    Unknown,
}

/// Follows `steps` back from the value that was accepted in the round `base`, to the round in which the change was first `proposed`.
pub fn fate_of(change: u64, proposed: u64, mut base: Option<u64>, steps: &[Step]) -> Fate {
    while let Some(round) = base.filter(|&round| round >= proposed && rule("change_takes_effect_once")) {
        match steps.iter().find(|step| step.round == round && step.base < Some(round)) {
            None => return Fate::Unknown,
            Some(step) if step.changes.contains(&change) => return Fate::Made(round),
            Some(step) => base = step.base,
        }
    }
    Fate::NotMade
}

/// The least ballot after `round` that finishes the value accepted under `latest`. Its round is odd, which no change's
/// is, so a change that has heard of the same promise outbids it.
pub fn finishing_after(round: u64, latest: Ballot) -> Ballot {
    finishing_in(round.saturating_add(1), latest)
}

pub fn is_finishing(ballot: Ballot) -> bool {
    ballot.round & 1 == 1
}

fn finishing_in(round: u64, latest: Ballot) -> Ballot {
    let named = if rule("finishing_ballot_names_its_value") { latest } else { Ballot::default() };
    // The lowest bit keeps its stamp from passing for a fast write's.
    Ballot { round: round | 1, random: short_hash(&[&<[u8; 16]>::from(named.stamp())]) | 1 }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_change_outbids_the_lookups_that_finish_the_one_before(round in 0..u64::MAX / 2, now: u64, random: u64) {
            let stuck = Ballot::after(Ballot::default(), round, random);
            let (finishing, change) = (finishing_after(stuck.round, stuck), Ballot::after(stuck, now, random));
            prop_assert!(stuck.round < finishing.round && finishing.round < change.round);
            prop_assert!(is_finishing(finishing) && !is_finishing(change) && !finishing.stamp().is_tentative());
        }
    }
}
