//! Two proposers who take turns at three replicas. No message is lost, and they arrive in any order.
//!
//! Turns only delay and refuse prepares, and the models of swaps and registers allow both. This one is about progress:
//! the older request has its promises within three ballots, however the younger bids. Its accept can still lose, if that
//! reaches one replica two trips before the next. If it keeps its turn for a further step, no later ballot of the younger
//! gets promises meanwhile.

use std::collections::BTreeSet;

use cobble_model::{
    mutation,
    turns::{Standing, Turns},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const OLDER: usize = 0;
/// The first may meet an earlier promise. The second may, at the replica that the first did not hear.
const BALLOTS: u8 = 3;
const NOT_OVERTAKEN: &str = "the younger does not come between two steps of the older";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    promised: u64,
    turns: Turns<usize, ()>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Proposer {
    ballot: u64,
    highest: u64,
    losses: u8,
    is_accepting: bool,
    /// The refusals and the votes of this phase.
    answers: [u8; 2],
    has_won: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Message {
    from: usize,
    to: usize,
    ballot: u64,
    is_accept: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 3],
    proposers: [Proposer; 2],
    under_way: BTreeSet<Message>,
    older_keeps_its_turn: bool,
}

impl State {
    fn begin_phase(&mut self, from: usize, is_accept: bool) {
        let proposer = &mut self.proposers[from];
        let ballot = if is_accept { proposer.ballot } else { proposer.highest.max(proposer.ballot) + 1 };
        *proposer = Proposer { ballot, is_accepting: is_accept, answers: [0; 2], ..*proposer };
        if proposer.losses < BALLOTS {
            self.under_way.extend((0..3).map(|to| Message { from, to, ballot, is_accept }));
        }
    }

    /// `None` while the replica keeps the message.
    fn vote(&mut self, Message { from, to, ballot, is_accept }: Message) -> Option<bool> {
        let Replica { promised, turns } = &mut self.replicas[to];
        let agrees = if is_accept {
            turns.end_turn(ballot, |ticket| ticket == from, (from == OLDER && self.older_keeps_its_turn).then_some(()));
            ballot >= *promised
        } else {
            turns.enter(from, ballot, ());
            let standing = Some(turns.standing(from, ballot)).filter(|&it| it != Standing::Waiting)?;
            turns.inform(from, ballot);
            standing == Standing::First && ballot > *promised
        };
        *promised = if agrees { ballot } else { *promised };
        Some(agrees)
    }

    fn deliver(&mut self, message: Message) {
        let Some(agrees) = self.vote(message) else { return };
        self.under_way.remove(&message);
        let proposer = &mut self.proposers[message.from];
        if proposer.has_won || (proposer.ballot, proposer.is_accepting) != (message.ballot, message.is_accept) {
            return;
        }
        proposer.highest = proposer.highest.max(self.replicas[message.to].promised);
        proposer.answers[usize::from(agrees)] += 1;
        match (proposer.answers, proposer.is_accepting) {
            ([0, 2], false) => self.begin_phase(message.from, true),
            ([_, 2], true) => proposer.has_won = true,
            ([1, 1], false) | ([2, _], _) => {
                proposer.losses += 1;
                self.begin_phase(message.from, false);
            }
            _ => {}
        }
    }
}

struct Contest {
    without: Option<&'static str>,
    /// If the older has a further step, whether it keeps its turn. The model then goes on beyond its accept.
    keeps_turn: Option<bool>,
}

impl Model for Contest {
    type State = State;
    type Action = Message;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { older_keeps_its_turn: self.keeps_turn == Some(true), ..State::default() };
        (0..2).for_each(|from| state.begin_phase(from, false));
        vec![state]
    }

    fn actions(&self, state: &State, messages: &mut Vec<Message>) {
        messages.extend(
            state.under_way.iter().filter(|_| self.keeps_turn.is_some() || !state.proposers[OLDER].is_accepting),
        );
    }

    fn next_state(&self, before: &State, message: Message) -> Option<State> {
        let (_without, mut state) = (self.without.map(mutation::without), before.clone());
        state.deliver(message);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.keeps_turn.is_some() {
            return vec![Property::always(NOT_OVERTAKEN, |_, State { proposers: [older, younger], .. }: &State| {
                !(older.has_won && younger.is_accepting && younger.ballot > older.ballot)
            })];
        }
        vec![
            Property::always("the older is not starved", |_, state: &State| state.proposers[OLDER].losses < BALLOTS),
            Property::always("the older is not stuck", |contest: &Self, state: &State| {
                let moves_on =
                    |&it: &Message| it.from == OLDER && contest.next_state(state, it).as_ref() != Some(state);
                state.proposers[OLDER].is_accepting || state.under_way.iter().any(moves_on)
            }),
            Property::sometimes("both get promises", |_, state: &State| {
                state.proposers.iter().all(|it| it.is_accepting)
            }),
        ]
    }
}

#[test]
fn the_older_of_two_rivals_has_its_promises_within_three_ballots() {
    let check = |without| {
        Contest { without, keeps_turn: None }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
    };
    let sound = check(None);
    println!("{} states", sound.unique_state_count());
    sound.assert_properties();
    assert!(check(Some("oldest_ticket_goes_first")).discovery("the older is not starved").is_some());
}

#[test]
fn no_younger_rival_comes_between_the_steps_of_a_request_that_keeps_its_turn() {
    let check = |keeps| {
        Contest { without: None, keeps_turn: Some(keeps) }
            .checker()
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join()
    };
    let sound = check(true);
    println!("{} states", sound.unique_state_count());
    sound.assert_properties();
    assert!(check(false).discovery(NOT_OVERTAKEN).is_some());
}
