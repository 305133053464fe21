//! May a version that only changes places take its new reference without the bytes?
//!
//! One block lies on two of three replicas, under the reference of its upload. The version is archived, promoted or
//! moved, and any replica votes for the new reference, with the block or without. The old one is released afterwards.
//! Each row spreads by itself, so a holder may hear of that release and never of the new reference. One replica may lose
//! its rows. No holder may ever free the block.

use cobble_model::mutation;
use stateright::{Model, Property};

use super::keeping::Row;

const OLD: usize = 0;
const NEW: usize = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    has_block: bool,
    rows: [Row; 2],
    voted: bool,
    joining: bool,
    /// It has found no live reference of its own, and these replicas have since said the same.
    freeing: Option<[bool; 3]>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    acknowledged: bool,
    has_lost_rows: bool,
    has_freed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Vote(usize),
    Release(usize),
    Fetch(usize),
    BeginFree(usize),
    EndFree(usize),
    LoseRows(usize),
    Join(usize),
    Ask { at: usize, of: usize },
    Pull { at: usize, of: usize, row: usize },
}

pub struct Handover {
    pub votes_needed: usize,
    pub without: Option<&'static str>,
}

impl Replica {
    fn knows_no_need(&self) -> bool {
        !self.joining && !self.rows.contains(&Row::Live)
    }
}

impl Model for Handover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let holder = Replica { has_block: true, rows: [Row::Live, Row::Absent], ..Replica::default() };
        vec![State { replicas: [holder, holder, Replica::default()], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for at in 0..3 {
            actions.extend([Vote, Release, Fetch, BeginFree, EndFree, LoseRows, Join].map(|action| action(at)));
            for of in 0..3 {
                actions.extend([Ask { at, of }, Pull { at, of, row: OLD }, Pull { at, of, row: NEW }]);
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let _broken = self.without.map(mutation::without);
        let (mut state, was) = (before.clone(), &before.replicas);
        let replicas = &mut state.replicas;
        match action {
            Action::Vote(at) if !was[at].joining => {
                (replicas[at].rows[NEW], replicas[at].voted) = (Row::Live, true);
                state.acknowledged |= replicas.iter().filter(|it| it.voted).count() >= self.votes_needed;
            }
            Action::Release(at) if before.acknowledged && was[at].rows[OLD] == Row::Live => {
                replicas[at].rows[OLD] = Row::Released;
            }
            Action::Fetch(at) => replicas[at].has_block |= was[at].rows.contains(&Row::Live),
            Action::BeginFree(at) if was[at].has_block && was[at].knows_no_need() => {
                replicas[at].freeing = Some([false; 3]);
            }
            Action::Ask { at, of } => replicas[at].freeing.as_mut()?[of] |= was[of].knows_no_need(),
            Action::EndFree(at) => {
                let agree = replicas[at].freeing.take()?.into_iter().filter(|&it| it).count();
                state.has_freed |= was[at].knows_no_need() && (agree >= 2 || !mutation::rule("freeing_asks_a_quorum"));
            }
            Action::LoseRows(at) if !before.has_lost_rows => {
                replicas[at] = Replica { has_block: was[at].has_block, joining: true, ..Replica::default() };
                state.has_lost_rows = true;
            }
            Action::Join(at) if was[at].joining => {
                replicas[at].rows = [OLD, NEW].map(|row| was.iter().map(|it| it.rows[row]).max().unwrap_or_default());
                replicas[at].joining = false;
            }
            Action::Pull { at, of, row } => replicas[at].rows[row] = was[at].rows[row].max(was[of].rows[row]),
            _ => {}
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no holder frees the block", |_, state: &State| !state.has_freed),
            Property::sometimes("a vote without the bytes counts", |_, state: &State| {
                state.acknowledged && !state.replicas[1].voted && !state.replicas[2].has_block && !state.has_lost_rows
            }),
            Property::sometimes("a holder knows of no live reference", |_, state: &State| {
                state.replicas.iter().any(|it| it.freeing.is_some())
            }),
        ]
    }
}
