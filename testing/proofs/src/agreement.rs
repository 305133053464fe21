//! Two operators apply different changes at once, in three sites of one voter each, and a voter loses its disk.
//!
//! Any message may be lost or late, and each operator may try again with a higher ballot. Only one of the two
//! layouts may ever be chosen.
//!
//! With four sites any number of disks are lost, and a voter that has lost one may propose with the votes of two others.

use cobble_model::{
    Ballot, LayoutNode, NodeId,
    layout::{Vote, Voters},
};
use stateright::{Checker, Model, Property};

const VOTERS: usize = 4;
const ATTEMPTS: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// A proposal that a quorum's promises reveal is proposed in place of one's own.
    AdoptPending,
    /// The right to vote belongs to one life of a disk.
    VoteDiesWithDisk,
    /// A proposer breaks a tie only if it had lost its vote before its ballot began.
    OnlyTheRebornBreakTies,
}

/// One ballot. Even ones propose layout 0 and odd ones layout 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    promises: [Option<Vote<usize>>; VOTERS],
    proposal: Option<usize>,
    /// The proposer, if it has lost its vote.
    reborn: Option<usize>,
    accepts: [bool; VOTERS],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    votes: [Vote<usize>; VOTERS],
    lost: [bool; VOTERS],
    attempts: [Attempt; ATTEMPTS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Prepare { attempt: usize, voter: usize },
    Accept { attempt: usize, voter: usize },
    LoseDisk { voter: usize },
    BeReborn { attempt: usize, voter: usize },
}

struct Agreement {
    sites: usize,
    voters: Voters,
    without: Option<Rule>,
}

impl Agreement {
    fn check(sites: usize, without: Option<Rule>) -> impl Checker<Self> {
        let node = |(id, site): (u8, &str)| LayoutNode { id: NodeId([id; 32]), site: site.into(), capacity: 1 };
        let nodes: Vec<_> = (0..).zip(["a", "b", "c", "d"]).take(sites).map(node).collect();
        Self { sites, voters: nodes.iter().collect(), without }.checker().spawn_bfs().join()
    }

    fn is_quorum(&self, voted: [bool; VOTERS], reborn: Option<usize>) -> bool {
        let voted = |node: NodeId| voted[usize::from(node.0[0])];
        match reborn {
            Some(voter) => self.voters.suffice_for_rebirth(NodeId([voter as u8; 32]), voted),
            None => self.voters.is_quorum(voted),
        }
    }

    fn is_chosen(&self, state: &State, layout: usize) -> bool {
        state
            .attempts
            .iter()
            .any(|attempt| attempt.proposal == Some(layout) && self.is_quorum(attempt.accepts, attempt.reborn))
    }
}

impl Model for Agreement {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let may_vote = |&voter: &usize| !state.lost[voter] || self.without == Some(Rule::VoteDiesWithDisk);
        let (attempts, losses) = if self.sites == 3 { (ATTEMPTS, 1) } else { (2, VOTERS) };
        let may_break_ties = |&voter: &usize| state.lost[voter] || self.without == Some(Rule::OnlyTheRebornBreakTies);
        for attempt in (0..attempts).filter(|&attempt| state.attempts[attempt] == Attempt::default()) {
            actions.extend((0..self.sites).filter(may_break_ties).map(|voter| Action::BeReborn { attempt, voter }));
        }
        let may_lose_more = state.lost.iter().filter(|&&lost| lost).count() < losses;
        for voter in (0..self.sites).filter(may_vote) {
            actions.extend(state.attempts[..attempts].iter().enumerate().map(|(attempt, sent)| match sent.proposal {
                None => Action::Prepare { attempt, voter },
                Some(_) => Action::Accept { attempt, voter },
            }));
            actions.extend(may_lose_more.then_some(Action::LoseDisk { voter }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let ballot = |attempt: usize| Ballot { round: attempt as u64 + 1, random: 0 };
        match action {
            Action::Prepare { attempt, voter } => {
                state.votes[voter].cast(ballot(attempt), None).then_some(())?;
                let Attempt { promises, proposal, reborn, .. } = &mut state.attempts[attempt];
                promises[voter] = Some(state.votes[voter].clone());
                if self.is_quorum(promises.each_ref().map(Option::is_some), *reborn) {
                    let pending = Vote::pending(std::mem::take(promises).into_iter().flatten());
                    *proposal = pending.filter(|_| self.without != Some(Rule::AdoptPending)).or(Some(attempt % 2));
                }
            }
            Action::Accept { attempt, voter } => {
                state.votes[voter].cast(ballot(attempt), state.attempts[attempt].proposal).then_some(())?;
                state.attempts[attempt].accepts[voter] = true;
            }
            Action::LoseDisk { voter } => (state.votes[voter], state.lost[voter]) = (Vote::default(), true),
            Action::BeReborn { attempt, voter } => state.attempts[attempt].reborn = Some(voter),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one layout", |model: &Self, state| {
                !(model.is_chosen(state, 0) && model.is_chosen(state, 1))
            }),
            Property::sometimes("the first wins", |model: &Self, state| model.is_chosen(state, 0)),
            Property::sometimes("the second wins", |model: &Self, state| model.is_chosen(state, 1)),
        ]
    }
}

#[test]
fn two_operators_never_both_win() {
    Agreement::check(3, None).assert_properties();
}

#[test]
fn an_operator_who_ignores_a_pending_proposal_makes_a_second_layout() {
    Agreement::check(3, Some(Rule::AdoptPending)).assert_any_discovery("one layout");
}

#[test]
fn a_voter_that_still_votes_on_an_empty_disk_makes_a_second_layout() {
    Agreement::check(3, Some(Rule::VoteDiesWithDisk)).assert_any_discovery("one layout");
}

#[test]
fn only_one_half_of_four_sites_can_give_a_vote_back() {
    Agreement::check(4, None).assert_properties();
    Agreement::check(4, Some(Rule::OnlyTheRebornBreakTies)).assert_any_discovery("one layout");
}
