//! When may a replica delete a block?
//!
//! One block on three replicas. An upload stores it, and a copy (or a renewal, which is the same) takes a second
//! reference without sending bytes. Either may die at any moment and be released. Replicas pull references, fetch the
//! block, free it in two steps, lose their rows, and are replaced by a move. From the moment that a reference is
//! acknowledged until it dies, the block must be on two disks.

use cobble_model::mutation;
use stateright::{Model, Property};

const UPLOAD: usize = 0;
const COPY: usize = 1;

/// A reference's entry at one replica. Merging takes the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Row {
    #[default]
    Absent,
    Live,
    Released,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    has_block: bool,
    rows: [Row; 2],
    joining: bool,
    /// The references for which it has seen to the bytes, and has yet to write the row.
    holding: [bool; 2],
    voted: [bool; 2],
    /// It has found no live reference, and has yet to delete the block.
    freeing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    acknowledged: [bool; 2],
    dead: [bool; 2],
    /// Whether the first replica has lost its rows or been replaced. It happens once.
    disturbed: bool,
    draining_has_block: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    BeginHold(usize, usize),
    EndHold(usize, usize),
    Release(usize, usize),
    Pull(usize),
    Fetch(usize),
    BeginFree(usize),
    EndFree(usize),
    LoseRows,
    Move,
    DismissDraining,
}

pub struct Keeping {
    pub without: Option<&'static str>,
}

impl Replica {
    fn needs_block(&self) -> bool {
        self.rows.contains(&Row::Live)
    }
}

impl State {
    fn copies(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.has_block).count() + usize::from(self.draining_has_block)
    }

    /// The first replica starts afresh. Its earlier votes are void, or were cast in an older placement.
    fn restart_first(&mut self, has_block: bool) {
        self.replicas[0] = Replica { has_block, joining: true, ..Replica::default() };
        self.disturbed = true;
    }
}

impl Model for Keeping {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for at in 0..3 {
            for reference in [UPLOAD, COPY] {
                actions.extend([Action::BeginHold, Action::EndHold, Action::Release].map(|of| of(at, reference)));
            }
            actions.extend([Action::Pull, Action::Fetch, Action::BeginFree, Action::EndFree].map(|of| of(at)));
        }
        actions.extend(if state.disturbed {
            &[Action::DismissDraining][..]
        } else {
            &[Action::LoseRows, Action::Move]
        });
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let _broken = self.without.map(mutation::without);
        let mut state = before.clone();
        let unlocked = !mutation::rule("block_lock");
        match action {
            Action::BeginHold(at, reference) => {
                let replica = &mut state.replicas[at];
                let has_bytes = reference == UPLOAD || replica.has_block || !mutation::rule("reference_needs_bytes");
                let wanted = !replica.voted[reference] && !before.dead[reference];
                if wanted && has_bytes && !replica.joining && (!replica.freeing || unlocked) {
                    replica.has_block |= reference == UPLOAD;
                    replica.holding[reference] = true;
                }
            }
            Action::EndHold(at, reference) => {
                let replica = &mut state.replicas[at];
                if std::mem::take(&mut replica.holding[reference]) {
                    replica.rows[reference] = replica.rows[reference].max(Row::Live);
                    replica.voted[reference] = true;
                    state.acknowledged[reference] |=
                        state.replicas.iter().filter(|replica| replica.voted[reference]).count() >= 2;
                }
            }
            Action::Release(at, reference) => {
                state.dead[reference] = true;
                state.replicas[at].rows[reference] = Row::Released;
            }
            Action::Pull(at) => {
                let newest = |reference: usize| before.replicas.iter().map(|replica| replica.rows[reference]).max();
                state.replicas[at].rows = [UPLOAD, COPY].map(|reference| newest(reference).unwrap_or_default());
                state.replicas[at].joining = false;
            }
            Action::Fetch(at) => {
                state.replicas[at].has_block |= before.replicas[at].needs_block() && before.copies() > 0
            }
            Action::BeginFree(at) => {
                let replica = &mut state.replicas[at];
                let knows_all = !replica.joining || !mutation::rule("joiner_frees_nothing");
                let alone = !replica.holding.contains(&true) || unlocked;
                replica.freeing |= replica.has_block && !replica.needs_block() && knows_all && alone;
            }
            Action::EndFree(at) => state.replicas[at].has_block &= !std::mem::take(&mut state.replicas[at].freeing),
            Action::LoseRows => state.restart_first(before.replicas[0].has_block),
            Action::Move => {
                state.restart_first(false);
                state.draining_has_block = before.replicas[0].has_block;
            }
            Action::DismissDraining => {
                let complete = |replica: &Replica| replica.has_block || !replica.needs_block();
                let joined = before.replicas.iter().all(|replica| !replica.joining);
                let may_go =
                    joined && (before.replicas.iter().all(complete) || !mutation::rule("draining_keeps_blocks"));
                state.draining_has_block &= !may_go;
            }
        }
        // What was said about a dead reference no longer matters, nor does the order of the undisturbed replicas.
        let dead = state.dead;
        for reference in [UPLOAD, COPY].into_iter().filter(|&reference| dead[reference]) {
            state.replicas.iter_mut().for_each(|replica| replica.voted[reference] = false);
            state.acknowledged[reference] = false;
        }
        state.replicas[1..].sort();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an acknowledged reference has its block on two disks", |_, state: &State| {
                let stands = |reference: usize| state.acknowledged[reference] && !state.dead[reference];
                state.copies() >= 2 || !(stands(UPLOAD) || stands(COPY))
            }),
            Property::sometimes("a copy outlives its source", |_, state: &State| {
                state.dead[UPLOAD] && state.acknowledged[COPY] && !state.dead[COPY]
            }),
            Property::sometimes("every replica frees a block", |_, state: &State| {
                state.replicas.iter().all(|replica| replica.freeing)
            }),
        ]
    }
}
