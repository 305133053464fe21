//! One change of a register that opens a bucket and tries several ballots, beside a rival's that closes it again.
//!
//! Any call or reply may be lost. The opening cannot tell its own work from another's, as no setting can. Each value
//! counts how often it has been made, which only the model sees.

use cobble_model::{mutation, register::may_change_again};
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
    /// The rounds in which the opener has changed the value.
    proposed: Vec<u64>,
    has_failed: bool,
    /// Accepts that have been sent, and may arrive at any time.
    sent: Vec<(u64, Value)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Prepare { proposer: usize, without: usize },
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
            actions.extend((0..2).map(|proposer| Action::Prepare { proposer, without: node }));
            actions.extend((0..state.sent.len()).map(|proposal| Action::Accept { proposal, node }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, _without) = (before.clone(), self.0.map(mutation::without));
        match action {
            Action::Prepare { proposer, without } => {
                state.ballots[proposer] = state.ballots[proposer].checked_sub(1)?;
                state.round += 1;
                let quorum = (0..3).filter(|&node| node != without);
                quorum.clone().for_each(|node| state.acceptors[node].promised = state.round);
                let (base, value) = quorum.filter_map(|node| state.acceptors[node].accepted).max().unzip();
                let mut value = value.unwrap_or_default();
                if proposer != OPENER {
                    value.is_open = false;
                } else if !value.is_open && may_change_again(&state.proposed, base) {
                    value = Value { is_open: true, openings: value.openings + 1 };
                    state.proposed.push(state.round);
                } else if !value.is_open {
                    (state.has_failed, state.ballots[OPENER]) = (true, 0);
                }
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
            Property::sometimes("it is made again", |_, it: &State| it.proposed.len() == 3),
            Property::sometimes("it is in doubt", |_, it: &State| it.has_failed),
        ]
    }
}

const ONCE: &str = "no value rests on two openings";

#[test]
fn a_change_takes_effect_at_most_once() {
    ChangesOnce(None).checker().spawn_bfs().join().assert_properties();
    let broken = ChangesOnce(Some("change_in_doubt_is_not_made_again")).checker();
    assert!(broken.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join().discovery(ONCE).is_some());
}
