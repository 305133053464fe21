//! One change of a register that opens a bucket and tries several ballots, beside a rival's that closes it again.
//!
//! Any call or reply may be lost, and so may any step of the lineage. The opening cannot tell its own work from another's, as no setting can. Each value
//! counts how often it has been made, which only the model sees.

use cobble_model::{
    mutation,
    register::{Fate, Step, fate_of},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const OPENER: usize = 0;
/// How many ballots the opener and its rival each try.
const BALLOTS: [u8; 2] = [3, 1];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Value {
    is_open: bool,
    openings: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Acceptor {
    promised: u64,
    accepted: Option<(u64, Value)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    acceptors: [Acceptor; 3],
    round: u64,
    ballots: [u8; 2],
    /// The first round in which the opener has changed the value.
    proposed: Option<u64>,
    steps: Vec<Step>,
    has_failed: bool,
    /// Whether the opener was told that a value rests on its change, and whether that was ever untrue.
    was_made: bool,
    is_misled: bool,
    /// Accepts that have been sent, and may arrive at any time.
    sent: Vec<(u64, Value)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Prepare { proposer: usize, without: usize, is_noted: bool },
    Accept { proposal: usize, node: usize },
}

/// Holds the rule that is taken out.
struct ChangesOnce(Option<&'static str>);

impl Model for ChangesOnce {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { ballots: BALLOTS, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in 0..3 {
            for is_noted in [false, true] {
                actions.extend((0..2).map(|proposer| Action::Prepare { proposer, without: node, is_noted }));
            }
            actions.extend((0..state.sent.len()).map(|proposal| Action::Accept { proposal, node }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, _without) = (before.clone(), self.0.map(mutation::without));
        match action {
            Action::Prepare { proposer, without, is_noted } => {
                state.ballots[proposer] = state.ballots[proposer].checked_sub(1)?;
                state.round += 1;
                let quorum = (0..3).filter(|&node| node != without);
                quorum.clone().for_each(|node| state.acceptors[node].promised = state.round);
                let (base, value) = quorum.filter_map(|node| state.acceptors[node].accepted).max().unzip();
                let mut value = value.unwrap_or_default();
                match state.proposed.map_or(Fate::NotMade, |first| fate_of(OPENER as u64, first, base, &state.steps)) {
                    _ if proposer != OPENER => value.is_open = false,
                    Fate::Made(_) => (state.was_made, state.is_misled) = (true, state.is_misled || value.openings == 0),
                    _ if value.is_open => {}
                    Fate::NotMade => {
                        value = Value { is_open: true, openings: value.openings + 1 };
                        state.proposed.get_or_insert(state.round);
                    }
                    Fate::Unknown => (state.has_failed, state.ballots[OPENER]) = (true, 0),
                }
                let changes = Vec::from_iter((proposer != OPENER || !state.has_failed).then_some(proposer as u64));
                state.steps.extend(is_noted.then_some(Step { round: state.round, base, changes }));
                state.sent.push((state.round, value));
            }
            Action::Accept { proposal, node } => {
                let (round, value) = state.sent[proposal];
                (round >= state.acceptors[node].promised).then_some(())?;
                state.acceptors[node] = Acceptor { promised: round, accepted: Some((round, value)) };
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, it: &State| it.sent.iter().all(|(_, value)| value.openings <= 1)),
            Property::always("it is taken for made only if it is", |_, it: &State| !it.is_misled),
            Property::sometimes("it is found to be made", |_, it: &State| it.was_made),
            Property::sometimes("it is in doubt", |_, it: &State| it.has_failed),
        ]
    }
}

const ONCE: &str = "no value rests on two openings";

#[test]
fn a_change_takes_effect_at_most_once() {
    ChangesOnce(None).checker().spawn_bfs().join().assert_properties();
    let broken = ChangesOnce(Some("change_takes_effect_once")).checker();
    assert!(broken.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join().discovery(ONCE).is_some());
}
