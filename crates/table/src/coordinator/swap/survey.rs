//! What the answers to a swap's prepare show. It sends nothing and keeps nothing.

use bytes::Bytes;
use cobble_model::{
    Content, Entry, Seal, Stamp, Watermark,
    fast_write::{AbortAnswer, AbortOutcome, after_abort},
    mutation::rule,
    swap::{Fate, FirstAttempt, Lineage},
    verdict::{Holding, Verdict, Version, verdict},
};

use crate::{
    coordinator::{Found, Vote, Votes},
    replica::swap::Prepared,
};

pub(super) struct Survey {
    pub version: Option<Version>,
    pub head: Option<Bytes>,
    pub body: Option<Bytes>,
    /// It is true once a quorum has accepted it.
    pub lineage: Lineage,
    /// The part of it that is true already, if the version is chosen.
    pub sure_lineage: Lineage,
    /// That of an earlier swap, if a quorum has accepted it.
    accepted: Option<Lineage>,
    /// The time of a swap that matters, and whose lineage nobody has sent.
    pub unexplained: Option<u64>,
    pub is_on_a_quorum: bool,
    /// Whether a reader could return it.
    pub is_chosen: bool,
    pub resolved: Watermark,
    pub seal: Seal,
}

/// A move's learners may not have the history yet. The old replicas are a quorum without them.
fn is_learner(votes: &Votes<Prepared>, vote: &Vote<Prepared>) -> bool {
    votes.placement().learners().any(|node| node == vote.node)
}

fn owners(votes: &Votes<Prepared>) -> impl Iterator<Item = &Prepared> {
    votes.votes.iter().filter(|vote| !is_learner(votes, vote)).map(|vote| &vote.answer)
}

/// What the replicas' traces show of the request's fast write.
pub(super) fn first_attempt(votes: &Votes<Prepared>) -> FirstAttempt {
    let traces: Vec<_> = owners(votes).filter_map(|answer| Some((answer.trace?, false))).collect();
    let denies = |vote: &Vote<Prepared>| vote.answer.trace.is_some_and(AbortAnswer::never_confirmed);
    if after_abort(&traces) == AbortOutcome::TooLate && rule("fast_write_that_was_read_is_made") {
        FirstAttempt::Blind
    } else if votes.is_quorum_of(|vote| denies(vote) || is_learner(votes, vote))
        || !rule("fast_write_that_was_read_is_made")
    {
        FirstAttempt::Unread
    } else {
        FirstAttempt::Unexplored
    }
}

impl Survey {
    /// `None` if the answers straddle a purge.
    pub(super) fn of(votes: &Votes<Prepared>) -> Option<Self> {
        let holdings = || votes.answers().map(|answer| answer.holding);
        let version = match verdict(holdings()) {
            Verdict::Contradiction => return None,
            Verdict::Absent => None,
            Verdict::Winner(version) => Some(version),
        };
        let holds = |answer: &Prepared| version.is_none_or(|version| answer.holding == Holding::Version(version));
        let holders = || votes.answers().filter(|answer| holds(answer));
        let resolved = holdings().filter_map(Holding::resolved).max().unwrap_or_default();
        let kept = || votes.answers().filter_map(|answer| answer.lineage.as_ref()).map(|(lineage, _)| lineage);
        let has_accepted =
            |answer: &Prepared, it: &Lineage| answer.lineage.as_ref().is_some_and(|(own, is_own)| *is_own && own == it);
        let accepted = kept().find(|lineage| votes.is_quorum_of(|vote| has_accepted(&vote.answer, lineage)));
        let base = version.map(|version| version.stamp);
        let sure_lineage = Lineage::of(base, resolved, kept(), accepted);
        let last_swap = votes.answers().map(|answer| answer.last_swap).max().unwrap_or(0);
        let swaps_until = owners(votes).map(|answer| answer.forgotten_until).fold(last_swap, u64::max);
        let unexplained = base.and_then(|base| match base.is_swapped() {
            true => Some(base.time).filter(|_| !kept().any(|it| it.leads_to(base))),
            false => Some(last_swap).filter(|&time| !kept().any(|it| it.last().time == time && it.last() < base)),
        });
        let stamp = |holding| if let Holding::Version(version) = holding { Some(version) } else { None };
        Some(Self {
            // A tombstone that another replica has purged is still what this one compares with.
            version: holdings().filter_map(stamp).max(),
            head: holders().find_map(|answer| answer.head.clone()).filter(|_| version.is_some()),
            body: holders().find_map(|answer| answer.body.clone()),
            lineage: sure_lineage.bridged(kept(), swaps_until),
            sure_lineage,
            accepted: accepted.cloned(),
            unexplained,
            is_on_a_quorum: votes.is_quorum_of(|vote| holds(&vote.answer)),
            is_chosen: votes.is_saved_by(|vote| holds(&vote.answer) && vote.answer.is_readable)
                || !rule("refusal_needs_a_chosen_base"),
            resolved,
            seal: votes.answers().map(|answer| answer.seal).max().unwrap_or_default(),
        })
    }

    /// Whether a ballot of this time may go on to its accept.
    pub(super) fn is_promised(&self, votes: &Votes<Prepared>, time: u64) -> bool {
        votes.is_quorum_of(|vote| vote.answer.outbid_by.is_none()) && self.stamp().is_none_or(|stamp| stamp.time < time)
    }

    /// Whether this swap has not taken effect and never will, whatever becomes of the present ballot.
    pub(super) fn rules_out(&self, swap: Stamp) -> bool {
        let chosen = if self.is_chosen { Some(&self.sure_lineage) } else { self.accepted.as_ref() };
        chosen.is_some_and(|it| it.has_passed(&[swap]) && it.fate(&[swap], FirstAttempt::Unexplored) == Fate::NotMade)
    }

    /// Whether the base may be the entry that has [closed](crate::Table::close_key) its key, under a stamp above `floor`.
    pub(super) fn may_be_closed(&self, floor: Watermark) -> bool {
        let may_be_settled = self.unexplained.is_some() || self.sure_lineage.ends_settled();
        let may_be_purged = self.resolved > floor && self.stamp().is_none_or(|stamp| stamp <= self.resolved);
        may_be_purged || self.stamp().is_some_and(|stamp| stamp > floor && stamp.is_swapped() && may_be_settled)
    }

    pub(super) fn stamp(&self) -> Option<Stamp> {
        self.version.map(|version| version.stamp)
    }

    pub(super) fn live(&self) -> Option<(Stamp, &Bytes)> {
        self.stamp().zip(self.head.as_ref())
    }

    pub(super) fn lacks_body(&self) -> bool {
        self.head.is_some() && self.body.is_none()
    }

    /// Its body is empty if nobody has sent it.
    pub(super) fn entry(&self) -> Option<Entry> {
        let content = self.head.clone().map(|head| Content { head, body: self.body.clone().unwrap_or_default() });
        self.stamp().map(|stamp| Entry { stamp, content })
    }

    pub(super) fn found(&self) -> Found {
        Found { entry: self.entry(), seal: self.seal, resolved: self.resolved }
    }
}
