//! A lease lists a new record only for the holders that it has missed.
//!
//! [`crate::leases`] takes it for granted that a grant which is made once its grantor has outlasted a change brings that change.
//! This model checks that for one grantor and one holder. The record may reach the grantor with no word of whom it has missed,
//! and the grantor may lose its notes, or take the change over from other grantors. Two grants may be on their way at once.

use stateright::{Checker, Model, Property};

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    MissedChangeIsListed,
    NoteComesBeforeTheOutlasting,
    LostNotesVoidCursors,
    TakingOverVoidsCursors,
    ForgetfulHolderDropsItsCursor,
}

/// A start, and the notes since.
type Cursor = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Grant {
    cursor: Cursor,
    /// By its list, or for want of one by the whole map.
    demands_it: bool,
    /// Otherwise it is among those that are outlasted.
    is_later: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    grantor_has_it: bool,
    cursor: Cursor,
    /// It has begun to outlast its earlier leases.
    answers_for_it: bool,
    on_the_way: [Option<Grant>; 2],
    held: Option<Grant>,
    holder_has_it: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Push,
    Note,
    Outlast,
    /// As a new grantor, or after it was resumed from an old snapshot.
    TakeOver,
    Restart,
    Grant(usize),
    Take(usize),
    Lose(usize),
    Fetch,
    /// The holder restarts before it has saved the record.
    Forget,
}

struct Notes(Option<Rule>);

impl Notes {
    fn has(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }
}

impl Model for Notes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Push, Note, Outlast, TakeOver, Restart, Fetch, Forget]);
        actions.extend([Grant, Take, Lose].into_iter().flat_map(|kind| (0..2).map(kind)));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, (start, notes)) = (*before, before.cursor);
        match action {
            Action::Push => state.grantor_has_it = true,
            Action::Note if notes < 2 => (state.grantor_has_it, state.cursor) = (true, (start, notes + 1)),
            Action::Outlast if state.grantor_has_it && (notes > 0 || !self.has(Rule::NoteComesBeforeTheOutlasting)) => {
                state.answers_for_it = true;
            }
            Action::TakeOver if start < 2 => {
                (state.grantor_has_it, state.answers_for_it) = (true, true);
                state.cursor = if self.has(Rule::TakingOverVoidsCursors) { (start + 1, 0) } else { state.cursor };
            }
            Action::Restart if start < 2 => state.cursor = (start + u8::from(self.has(Rule::LostNotesVoidCursors)), 0),
            Action::Grant(slot) if state.on_the_way[slot].is_none() => {
                let demands_it = match state.held.map(|held| held.cursor) {
                    Some((of, seen)) if of == start && seen <= notes => {
                        seen < notes && self.has(Rule::MissedChangeIsListed)
                    }
                    _ => state.grantor_has_it,
                };
                state.on_the_way[slot] =
                    Some(Grant { cursor: state.cursor, demands_it, is_later: state.answers_for_it });
            }
            Action::Take(slot) => {
                state.held = Some(state.on_the_way[slot].take().filter(|it| state.holder_has_it || !it.demands_it)?);
            }
            Action::Lose(slot) => state.on_the_way[slot] = None,
            Action::Fetch => state.holder_has_it |= state.grantor_has_it,
            Action::Forget => {
                let kept = state.held.filter(|_| !self.has(Rule::ForgetfulHolderDropsItsCursor));
                state.held = kept.map(|held| Grant { is_later: false, ..held });
                (state.holder_has_it, state.on_the_way) = (false, [None; 2]);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a later lease brings it", |_, it: &State| {
                it.holder_has_it || it.held.is_none_or(|held| !held.is_later)
            }),
            Property::sometimes("a lease leaves out what its grantor has", |_, it: &State| {
                it.grantor_has_it && it.held.is_some() && !it.holder_has_it
            }),
        ]
    }
}

#[test]
fn a_lease_that_is_not_outlasted_brings_the_change() {
    Notes(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        MissedChangeIsListed,
        NoteComesBeforeTheOutlasting,
        LostNotesVoidCursors,
        TakingOverVoidsCursors,
        ForgetfulHolderDropsItsCursor,
    ] {
        Notes(Some(rule)).checker().spawn_bfs().join().assert_any_discovery("a later lease brings it");
    }
}
