//! An old object outlasts its bucket's move, although two machines may be lost at any moment, and no reader misses it when it is
//! erased early to make room.
//!
//! The old and the new shard lie on the same three machines. The old one is final.

use stateright::{Checker, Model, Property};

const SURVIVES: &str = "some machine has the object";
const IS_READ: &str = "no read misses the object";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    has_original: bool,
    has_copy: bool,
    /// The number of the old shard's seal.
    seal: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    machines: [Machine; 3],
    step: u8,
    /// The machines that have told the mover of their copies.
    confirmed: [bool; 3],
    was_lost: bool,
    /// The step in the record of a reader that has found nothing in the new shard.
    reader: Option<u8>,
    has_missed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Copy(usize),
    Confirm(usize),
    Step,
    Seal(usize),
    Erase(usize),
    LoseAllBut(usize),
    ReadNew,
    ReadOld(usize),
}

#[derive(Clone, Copy)]
struct Mover {
    confirmations: usize,
    seals: usize,
    copies_before_the_step: usize,
}

impl Model for Mover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { machines: [Machine { has_original: true, ..Machine::default() }; 3], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Step, ReadNew]);
        actions
            .extend((0..3).flat_map(|at| [Copy, Confirm, Seal, Erase, LoseAllBut, ReadOld].map(|action| action(at))));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let count = |test: fn(&Machine) -> bool| before.machines.iter().filter(|it| test(it)).count();
        let may_erase = before.confirmed.iter().filter(|&&it| it).count() >= self.confirmations
            && count(|it| it.seal > 0) >= self.seals;
        match action {
            Action::Copy(at) if count(|it| it.has_original || it.has_copy) > 0 => state.machines[at].has_copy = true,
            Action::Confirm(at) if state.machines[at].has_copy => state.confirmed[at] = true,
            Action::Step if count(|it| it.has_copy) >= self.copies_before_the_step => state.step = 1,
            Action::Seal(at) => state.machines[at].seal = state.step,
            Action::Erase(at) if may_erase => state.machines[at].has_original = false,
            Action::LoseAllBut(at) if !state.was_lost => {
                (state.machines, state.was_lost, state.reader) = (Default::default(), true, None);
                state.machines[at] = before.machines[at];
            }
            Action::ReadNew if count(|it| it.has_copy) < 2 && !state.was_lost => state.reader = Some(state.step),
            Action::ReadOld(at) => {
                let Machine { has_original, seal, .. } = state.machines[at];
                state.has_missed |= seal <= state.reader.take()? && !has_original;
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVES, |_, it: &State| it.machines.iter().any(|it| it.has_original || it.has_copy)),
            Property::always(IS_READ, |_, it: &State| !it.has_missed),
            Property::sometimes("it is erased", |_, it: &State| it.machines.iter().all(|it| !it.has_original)),
        ]
    }
}

const SOUND: Mover = Mover { confirmations: 3, seals: 3, copies_before_the_step: 2 };

#[test]
fn an_old_object_outlasts_a_move_and_a_loss() {
    SOUND.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (broken, property) in [
        (Mover { confirmations: 2, ..SOUND }, SURVIVES),
        (Mover { seals: 2, ..SOUND }, IS_READ),
        (Mover { copies_before_the_step: 1, ..SOUND }, IS_READ),
    ] {
        broken.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
