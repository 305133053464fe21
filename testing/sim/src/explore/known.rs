//! The **known failures**: ways in which the product still breaks a promise of availability or of space. A run that meets
//! one goes on, and lists it in its report. None gives a wrong answer, and none spares a run the judge.
//!
//! Invariant: each is recognised by its cause, and excuses nothing else. Delete it, with its test, once that is mended.

use std::time::Duration;

use cobble_objects::Error;

use super::load::PROMPT;
use crate::{Failure, trail::Branches};

const IS_LATE: &str = "late_write_is_finished";
pub(super) const LOSES_A_BALLOT: &str = "swap_loses_a_ballot";
const FINDS_A_GAP: &str = "fate_of_a_swap_is_unknown";
const MEETS_A_FREEZE: &str = "edit_met_a_frozen_set";
const MEETS_A_MOVE: &str = "request_met_a_seal";
const MEETS_A_PROVISIONAL: &str = "read_met_a_provisional_object";
/// The branches of the product that tell the causes apart.
pub(super) const CAUSES: &[&str] =
    &[IS_LATE, LOSES_A_BALLOT, FINDS_A_GAP, MEETS_A_FREEZE, MEETS_A_MOVE, MEETS_A_PROVISIONAL];

/// How long a slow request may take in all.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KnownFailure {
    /// It came too late for a swap's promise, and the key's lineage cannot tell whether it took effect. Known issue 57.
    PlainWriteIsRefusedAmongSwaps,
    /// It came too late for a swap's promise, and then had to take its turn among the proposers, or had
    /// already had to follow a move of its bucket. Known issues 56 and 57.
    PlainWriteWaitsAmongSwaps,
    /// The same, and it was still losing ballots when its client gave up. Known issue 56.
    PlainWriteStarvesAmongSwaps,
    /// It found the key late at too many replicas. So it had to settle it among the same proposers, or to wait for the
    /// freeze of a move, in which no key can be settled. Known issues 56 and 60.
    ReadWaitsAmongSwaps,
    /// Its source was an upload in parts that was still provisional, so it read several times before it could begin to
    /// write. Known issue 56.
    CopyWaitsForItsSource,
    /// A conditional write or a change of tags can be decided only once the old shards of a move are final.
    ChangeWaitsForAFreeze,
}

/// The only requests that can meet a known failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Exposed {
    /// A PUT or DELETE of a key that others swap.
    PlainWriteAmongSwaps,
    /// A GET or LIST that reads such a key.
    ReadAmongSwaps,
    /// A copy of such a key. It can also meet all that a read can.
    CopyAmongSwaps,
    /// A conditional creation or a change of tags, on a key of its own.
    ChangeWithoutARival,
}

/// How a request ended that was owed a prompt success, and had none.
#[derive(Debug)]
pub(super) enum End {
    Succeeded,
    Failed(Failure),
    /// It was slow, and then its own site was struck, so that it is owed no answer any more.
    Struck,
    Unanswered,
}

#[derive(Debug)]
pub(super) struct Miss {
    pub end: End,
    pub took: Duration,
    pub branches: Branches,
    pub last_lost_ballot: Option<Duration>,
}

impl Miss {
    pub fn known_failure(&self, request: Exposed) -> Option<KnownFailure> {
        // What a request met only once it was slow already is not why it was slow.
        let met_in_time = |branch| self.branches.get(branch).is_some_and(|&at| at < PROMPT);
        let is_slow = (PROMPT..=LONGEST_WAIT).contains(&self.took);
        let has_only_waited = is_slow && matches!(self.end, End::Succeeded | End::Struck);
        let fell_into_a_gap = matches!(self.end, End::Failed(Failure::Objects(Error::Contended)))
            && self.branches.contains_key(FINDS_A_GAP);
        // A move of its bucket costs a write many trips before it even comes to the swaps.
        let is_late_after_a_move = met_in_time(MEETS_A_MOVE) && self.branches.contains_key(IS_LATE);
        let is_starved = matches!(self.end, End::Unanswered)
            && self.took >= LONGEST_WAIT
            && self.last_lost_ballot.is_some_and(|at| self.took - at < PROMPT);
        match request {
            Exposed::PlainWriteAmongSwaps if is_late_after_a_move && has_only_waited => {
                Some(KnownFailure::PlainWriteWaitsAmongSwaps)
            }
            Exposed::PlainWriteAmongSwaps if !met_in_time(IS_LATE) => None,
            Exposed::PlainWriteAmongSwaps if met_in_time(LOSES_A_BALLOT) && is_starved => {
                Some(KnownFailure::PlainWriteStarvesAmongSwaps)
            }
            Exposed::PlainWriteAmongSwaps if self.took <= PROMPT && fell_into_a_gap => {
                Some(KnownFailure::PlainWriteIsRefusedAmongSwaps)
            }
            Exposed::PlainWriteAmongSwaps => (met_in_time(LOSES_A_BALLOT)
                && (has_only_waited || (is_slow && fell_into_a_gap)))
                .then_some(KnownFailure::PlainWriteWaitsAmongSwaps),
            Exposed::ReadAmongSwaps => ((met_in_time(LOSES_A_BALLOT) || met_in_time(MEETS_A_FREEZE))
                && has_only_waited)
                .then_some(KnownFailure::ReadWaitsAmongSwaps),
            Exposed::CopyAmongSwaps => self.known_failure(Exposed::ReadAmongSwaps).or_else(|| {
                (met_in_time(MEETS_A_PROVISIONAL) && has_only_waited).then_some(KnownFailure::CopyWaitsForItsSource)
            }),
            Exposed::ChangeWithoutARival => {
                (met_in_time(MEETS_A_FREEZE) && has_only_waited).then_some(KnownFailure::ChangeWaitsForAFreeze)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cobble_cluster::Error::{Overloaded, Undecided};

    use super::{Exposed::*, KnownFailure::*, *};

    const ENDS: [fn() -> End; 9] = [
        || End::Succeeded,
        || End::Struck,
        || End::Failed(Error::Contended.into()),
        || End::Unanswered,
        || End::Failed(Failure::Down),
        || End::Failed(Error::Conflict.into()),
        || End::Failed(Error::NoSuchKey.into()),
        || End::Failed(Error::Cluster(Overloaded).into()),
        || End::Failed(Error::Cluster(Undecided).into()),
    ];
    const SUCCEEDED: usize = 0;
    const STRUCK: usize = 1;
    const CONTENDED: usize = 2;

    /// Of all requests, ends, lengths and causes, exactly those count as `failure` that have one of these ends with its
    /// causes, and took these seconds.
    fn only_this_counts_as(failure: KnownFailure, request: Exposed, seconds: u64, ends: &[(usize, &[&str])]) {
        for (case, (end, make)) in
            (0..3u32.pow(CAUSES.len() as u32)).flat_map(|case| ENDS.iter().enumerate().map(move |end| (case, end)))
        {
            // Each cause is met never, at once, or when the request is slow already.
            let when = |index: usize| [None, Some(1), Some(5)][(case / 3u32.pow(index as u32) % 3) as usize];
            let met = CAUSES.iter().enumerate().filter_map(|(index, &cause)| Some((cause, when(index)?)));
            let branches: Branches = met.map(|(cause, at)| (cause, Duration::from_secs(at))).collect();
            let are_met = |causes: &[&str]| {
                let may_be_late =
                    |cause| cause == FINDS_A_GAP || (causes.contains(&MEETS_A_MOVE) && cause != MEETS_A_MOVE);
                causes.iter().all(|&cause| branches.get(cause).is_some_and(|&at| at < PROMPT || may_be_late(cause)))
            };
            let is_listed = ends.iter().any(|(listed, causes)| *listed == end && are_met(causes));
            for took in [2, 6, LONGEST_WAIT.as_secs() + 1] {
                let miss = Miss {
                    end: make(),
                    took: Duration::from_secs(took),
                    branches: branches.clone(),
                    last_lost_ballot: None,
                };
                for other in [PlainWriteAmongSwaps, ReadAmongSwaps, ChangeWithoutARival] {
                    let is_expected = is_listed && took == seconds && other == request;
                    assert_eq!(miss.known_failure(other) == Some(failure), is_expected, "{other:?}: {miss:?}");
                }
            }
        }
    }

    #[test]
    fn a_refusal_is_known_only_of_a_late_plain_write_in_a_gap() {
        let ends = [(CONTENDED, &[IS_LATE, FINDS_A_GAP][..])];
        only_this_counts_as(PlainWriteIsRefusedAmongSwaps, PlainWriteAmongSwaps, 2, &ends);
    }

    #[test]
    fn a_plain_writes_wait_is_known_only_if_it_was_late_and_lost_a_ballot_or_met_a_move() {
        let lost = &[IS_LATE, LOSES_A_BALLOT][..];
        let moved = &[MEETS_A_MOVE, IS_LATE][..];
        let ends = [
            (SUCCEEDED, lost),
            (STRUCK, lost),
            (SUCCEEDED, moved),
            (STRUCK, moved),
            (CONTENDED, &[IS_LATE, LOSES_A_BALLOT, FINDS_A_GAP]),
        ];
        only_this_counts_as(PlainWriteWaitsAmongSwaps, PlainWriteAmongSwaps, 6, &ends);
    }

    #[test]
    fn a_reads_wait_is_known_only_if_it_had_to_settle_and_was_not_refused() {
        let (lost, frozen) = (&[LOSES_A_BALLOT][..], &[MEETS_A_FREEZE][..]);
        let ends = [(SUCCEEDED, lost), (STRUCK, lost), (SUCCEEDED, frozen), (STRUCK, frozen)];
        only_this_counts_as(ReadWaitsAmongSwaps, ReadAmongSwaps, 6, &ends);
    }

    #[test]
    fn a_wait_for_a_provisional_source_is_known_only_of_a_copy_that_was_not_refused() {
        let known = |request, end, cause, met_at, took| {
            let branches = [(cause, Duration::from_secs(met_at))].into_iter().collect();
            Miss { end, took: Duration::from_secs(took), branches, last_lost_ballot: None }.known_failure(request)
        };
        for (index, end) in ENDS.iter().enumerate() {
            let has_only_waited = [SUCCEEDED, STRUCK].contains(&index);
            for (cause, failure) in
                [(MEETS_A_PROVISIONAL, CopyWaitsForItsSource), (LOSES_A_BALLOT, ReadWaitsAmongSwaps)]
            {
                assert_eq!(known(CopyAmongSwaps, end(), cause, 1, 6), has_only_waited.then_some(failure));
                assert_eq!(known(CopyAmongSwaps, end(), cause, 5, 6), None);
                assert_eq!(known(CopyAmongSwaps, end(), cause, 1, 13), None);
            }
            assert_eq!(known(CopyAmongSwaps, end(), MEETS_A_MOVE, 1, 6), None);
            assert_eq!(known(ReadAmongSwaps, end(), MEETS_A_PROVISIONAL, 1, 6), None);
        }
    }

    #[test]
    fn a_write_without_an_answer_is_known_only_if_it_was_losing_ballots_to_the_end() {
        let known = |request, causes: &[&'static str], last_lost_at| {
            let branches = causes.iter().map(|&cause| (cause, Duration::from_secs(1))).collect();
            let last_lost_ballot = Some(Duration::from_secs(last_lost_at));
            Miss { end: End::Unanswered, took: LONGEST_WAIT, branches, last_lost_ballot }.known_failure(request)
        };
        assert_eq!(known(PlainWriteAmongSwaps, &[IS_LATE, LOSES_A_BALLOT], 11), Some(PlainWriteStarvesAmongSwaps));
        assert_eq!(known(PlainWriteAmongSwaps, &[IS_LATE, LOSES_A_BALLOT], 7), None);
        assert_eq!(known(PlainWriteAmongSwaps, &[LOSES_A_BALLOT], 11), None);
        assert_eq!(known(ReadAmongSwaps, &[IS_LATE, LOSES_A_BALLOT], 11), None);
    }

    #[test]
    fn a_changes_wait_is_known_only_if_it_met_a_freeze_and_was_not_refused() {
        let ends = [SUCCEEDED, STRUCK].map(|end| (end, &[MEETS_A_FREEZE][..]));
        only_this_counts_as(ChangeWaitsForAFreeze, ChangeWithoutARival, 6, &ends);
    }
}
