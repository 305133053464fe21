//! Three nodes restart into a new release in turn. It may be broken, a node may reboot into it at any moment or be put
//! back to the old one, and the answer to a change of the register may be lost.
//!
//! `registers.rs` shows what is taken for granted here: the register's changes have one order.

use stateright::{Checker, Model, Property};

const ONE_AT_A_TIME: &str = "no node restarts by itself while another that did is unproven";
const ONE_VICTIM: &str = "a broken release takes only one node by itself";
const NODES: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_new: bool,
    is_up: bool,
    /// It has been well for long enough since it started.
    is_proven: bool,
    /// Counts its starts.
    run: u8,
    /// It knows that it has the turn.
    is_told: bool,
    has_restarted_itself: bool,
    is_put_back: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    /// The node, and its run when it took the turn.
    turn: Option<(usize, u8)>,
    is_broken: bool,
    has_overlapped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Take,
    TakeUnknowingly,
    Restart,
    Reboot,
    Start,
    Prove,
    PutBack,
    End,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    IgnoresTheHolder,
    EndsAtTheStart,
    EndsOnAnyRelease,
}

impl Model for Flaw {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let nodes = [Node { is_up: true, ..Node::default() }; NODES];
        [false, true].map(|is_broken| State { nodes, is_broken, ..State::default() }).into()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let steps = [Take, TakeUnknowingly, Restart, Reboot, Start, Prove, PutBack, End];
        actions.extend((0..NODES).flat_map(|who| steps.map(|step| (who, step))));
    }

    fn next_state(&self, before: &State, (who, step): Self::Action) -> Option<State> {
        let (mut state, was) = (before.clone(), before.nodes[who]);
        let node = &mut state.nodes[who];
        let is_waiting = was.is_up && !was.is_new && !was.is_put_back;
        let stopped = Node { is_up: false, is_proven: false, is_told: false, run: was.run + 1, ..was };
        match step {
            Step::Take | Step::TakeUnknowingly if is_waiting => {
                let is_free = before.turn.is_none() || *self == Flaw::IgnoresTheHolder;
                state.turn = if is_free { Some((who, was.run)) } else { before.turn };
                node.is_told = step == Step::Take && state.turn?.0 == who;
            }
            Step::Restart if is_waiting && was.is_told => {
                *node = Node { is_new: true, has_restarted_itself: true, ..stopped };
                state.has_overlapped |=
                    before.nodes.iter().any(|it| it.has_restarted_itself && it.run == 1 && !it.is_proven);
            }
            Step::Reboot if is_waiting => *node = Node { is_new: true, ..stopped },
            Step::PutBack if was.is_new => *node = Node { is_new: false, is_put_back: true, ..stopped },
            Step::Start => node.is_up = true,
            Step::Prove if was.is_up && !(was.is_new && before.is_broken) => node.is_proven = true,
            Step::End if was.is_up => {
                let (_, run) = before.turn.filter(|turn| turn.0 == who)?;
                let has_passed =
                    (was.is_new || *self == Flaw::EndsOnAnyRelease) && (was.is_proven || *self == Flaw::EndsAtTheStart);
                (run == was.run || has_passed).then_some(())?;
                (state.turn, node.is_told) = (None, false);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn restarted(state: &State) -> usize {
            state.nodes.iter().filter(|node| node.has_restarted_itself).count()
        }
        vec![
            Property::always(ONE_AT_A_TIME, |_, it: &State| !it.has_overlapped),
            Property::always(ONE_VICTIM, |_, it: &State| !it.is_broken || restarted(it) <= 1),
            Property::sometimes("all restart by themselves", |_, it: &State| {
                restarted(it) == NODES && it.turn.is_none()
            }),
        ]
    }
}

#[test]
fn nodes_restart_one_at_a_time_and_stop_at_a_broken_release() {
    Flaw::None.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_condition_on_a_turn_is_needed() {
    let flaws = [
        (Flaw::IgnoresTheHolder, ONE_AT_A_TIME),
        (Flaw::EndsAtTheStart, ONE_VICTIM),
        (Flaw::EndsOnAnyRelease, ONE_VICTIM),
    ];
    for (flaw, promise) in flaws {
        flaw.checker().spawn_bfs().join().assert_any_discovery(promise);
    }
}
