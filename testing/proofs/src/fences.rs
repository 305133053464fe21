//! A bucket gets versioning while one replica is away, and a gateway that may stall anywhere sends a plain DELETE to that replica.
//!
//! Other models show what is taken for granted here: a last look sees a change of rights that has been spread (`leases.rs`), and a
//! term later every clock has passed the stamps that were fixed before (`failed_writes.rs`).

use stateright::{Checker, Model, Property};

const KEEPS: &str = "no plain write replaces what is shown under versioning";
const LAST_TIME: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Stamp,
    Look,
    Send,
    Spread,
    AwaitTerm,
    TakeFloor,
    Bury,
    Enable,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The writer's and the enabler's, as are the clocks.
    steps_taken: [usize; 2],
    clocks: [u8; 2],
    is_spread: bool,
    stamp: u8,
    floor: u8,
    /// The stamps of the object on the quorum, and of the tombstone on the absent replica.
    object: u8,
    tombstone: u8,
    is_enabled: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Tick(usize),
    Take(usize),
}

struct Fence([&'static [Step]; 2]);

impl Model for Fence {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((0..2).flat_map(|who| [Action::Tick(who), Action::Take(who)]));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Tick(who) => state.clocks[who] = LAST_TIME.min(state.clocks[who] + 1),
            Action::Take(who) => {
                state.steps_taken[who] += 1;
                match self.0[who].get(before.steps_taken[who])? {
                    Step::Stamp => state.stamp = state.clocks[who],
                    Step::Look => (!state.is_spread).then_some(())?,
                    Step::Send => state.tombstone = state.stamp,
                    Step::Spread => state.is_spread = true,
                    Step::AwaitTerm => state.clocks[who] = state.clocks[who].max(state.stamp),
                    Step::TakeFloor => state.floor = state.clocks[who],
                    Step::Bury => state.object = state.floor + 1,
                    Step::Enable => state.is_enabled = true,
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS, |_, it: &State| !it.is_enabled || it.tombstone <= it.object),
            Property::sometimes("a failed write is buried", |_, it: &State| it.is_enabled && it.tombstone > 0),
        ]
    }
}

const WRITER: &[Step] = &[Step::Stamp, Step::Look, Step::Send];
const ENABLER: &[Step] = &[Step::Spread, Step::AwaitTerm, Step::TakeFloor, Step::Bury, Step::Enable];

#[test]
fn a_fence_holds_without_the_third_replica() {
    Fence([WRITER, ENABLER]).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_step_is_needed_in_its_place() {
    use Step::*;
    for broken in [
        [&[Look, Stamp, Send], ENABLER],
        [WRITER, &[AwaitTerm, Spread, TakeFloor, Bury, Enable]],
        [WRITER, &[Spread, TakeFloor, AwaitTerm, Bury, Enable]],
        [WRITER, &[Spread, AwaitTerm, TakeFloor, Enable, Bury]],
    ] {
        Fence(broken).checker().spawn_bfs().join().assert_any_discovery(KEEPS);
    }
}
