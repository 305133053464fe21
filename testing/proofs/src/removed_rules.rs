//! A pass deletes an object by a lifecycle rule, while a member removes the rule and housekeeping clears notices away.
//!
//! The rules and the pass's notice are linearizable registers here. A deletion that has been sent may take effect at any
//! later time, until the key is stored again under a higher ballot; `swaps` and `edits::sparing` show that it then
//! cannot. Anybody may stand still for ever after any step.

use stateright::{Checker, Model, Property};

const MEMBER: usize = 0;
/// The pass tries again after it has lost a ballot.
const MAX_BALLOT: u8 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Notice {
    #[default]
    None,
    Posted,
    Recalled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Pass {
    #[default]
    Posts,
    ReadsRules,
    Prepares,
    Looks(u8),
    Sends(u8),
    Waits,
    Ended,
}

/// The steps of the member's request. Housekeeping takes the same, but for the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Recall {
    RemovesRule,
    #[default]
    Lists,
    Recalls,
    Buries,
    Deletes,
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    is_removed: bool,
    notice: Notice,
    pass: Pass,
    recalls: [Recall; 2],
    ballot: u8,
    /// The ballot under which the object was last stored.
    stored: u8,
    /// That of the last deletion that was sent.
    sent: u8,
    is_deleted: bool,
    was_deleted_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Pass,
    /// The pass's deletion fails, and it cannot tell what will become of it.
    GiveUp,
    Recall(usize),
    TakeEffect,
}

#[derive(Clone, Copy, Default)]
struct RemovedRule {
    reads_rules_first: bool,
    looks_before_its_ballot: bool,
    failure_drops_the_notice: bool,
    buries_before_recalling: bool,
}

impl RemovedRule {
    fn check(self) -> impl Checker<Self> {
        self.checker().spawn_bfs().join()
    }

    fn pass(self, state: &mut State) -> Option<Pass> {
        Some(match state.pass {
            Pass::Posts => {
                state.notice = Notice::Posted;
                if self.reads_rules_first { Pass::Prepares } else { Pass::ReadsRules }
            }
            Pass::ReadsRules if state.is_removed => Pass::Ended,
            Pass::ReadsRules => Pass::Prepares,
            Pass::Prepares => {
                state.ballot += 1;
                Pass::Looks(state.ballot)
            }
            Pass::Looks(ballot) if state.notice == Notice::Posted => Pass::Sends(ballot),
            Pass::Looks(_) => Pass::Ended,
            Pass::Sends(ballot) => {
                state.ballot += u8::from(self.looks_before_its_ballot);
                state.sent = if self.looks_before_its_ballot { state.ballot } else { ballot };
                Pass::Waits
            }
            Pass::Waits if state.is_deleted => {
                state.notice = Notice::None;
                Pass::Ended
            }
            Pass::Waits if state.stored > state.sent => Pass::Prepares,
            Pass::Waits | Pass::Ended => return None,
        })
    }

    fn recall(self, state: &mut State, who: usize) -> Option<Recall> {
        let is_swapped = self.buries_before_recalling;
        Some(match state.recalls[who] {
            Recall::RemovesRule => {
                state.is_removed = true;
                Recall::Lists
            }
            Recall::Lists if state.notice == Notice::None => Recall::Ended,
            Recall::Lists if is_swapped => Recall::Buries,
            Recall::Lists => Recall::Recalls,
            Recall::Recalls => {
                state.notice = Notice::Recalled;
                if is_swapped { Recall::Deletes } else { Recall::Buries }
            }
            Recall::Buries => {
                state.ballot += 1;
                state.stored = state.ballot;
                if is_swapped { Recall::Recalls } else { Recall::Deletes }
            }
            Recall::Deletes => {
                state.notice = Notice::None;
                Recall::Ended
            }
            Recall::Ended => return None,
        })
    }
}

impl Model for RemovedRule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { recalls: [Recall::RemovesRule, Recall::Lists], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Pass, Action::GiveUp, Action::Recall(0), Action::Recall(1), Action::TakeEffect]);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Pass => state.pass = self.pass(&mut state)?,
            Action::GiveUp if state.pass == Pass::Waits => {
                state.notice = if self.failure_drops_the_notice { Notice::None } else { Notice::Recalled };
                state.pass = Pass::Ended;
            }
            Action::Recall(who) => state.recalls[who] = self.recall(&mut state, who)?,
            Action::TakeEffect if state.sent > state.stored && !state.is_deleted => {
                (state.is_deleted, state.was_deleted_late) = (true, state.recalls[MEMBER] == Recall::Ended);
            }
            Action::GiveUp | Action::TakeEffect => return None,
        }
        (state.ballot <= MAX_BALLOT).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing goes afterwards", |_, state: &State| !state.was_deleted_late),
            Property::sometimes("the rule deletes", |_, state: &State| state.is_deleted),
            Property::sometimes("a deletion is buried", |_, state: &State| {
                state.sent > 0 && !state.is_deleted && state.recalls[MEMBER] == Recall::Ended
            }),
        ]
    }
}

#[test]
fn a_rule_deletes_nothing_once_its_removal_is_acknowledged() {
    RemovedRule::default().check().assert_properties();
}

#[test]
fn no_step_can_be_left_out_or_taken_sooner() {
    let sound = RemovedRule::default();
    for broken in [
        RemovedRule { reads_rules_first: true, ..sound },
        RemovedRule { looks_before_its_ballot: true, ..sound },
        RemovedRule { failure_drops_the_notice: true, ..sound },
        RemovedRule { buries_before_recalling: true, ..sound },
    ] {
        broken.check().assert_any_discovery("nothing goes afterwards");
    }
}
