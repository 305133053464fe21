//! An empty bucket gets versioning by dropping its first set of shards, while a gateway that has not heard writes an object
//! or an upload there, and another reads it.
//!
//! The bucket's record is a linearizable register here. Any call may reach any replica late, or never.

use stateright::{Checker, Model, Property};

const WRITER: usize = 0;
const READER: usize = 1;
const SEALER: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    Undecided,
    Kept,
    Dropped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    has_entry: bool,
    is_sealed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    record: Record,
    replicas: [Shard; 3],
    /// What each party has heard from each replica.
    answers: [[Option<Shard>; 3]; 3],
    /// The entry has been acknowledged or read.
    was_shown: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Call(usize, usize),
    End(usize),
}

#[derive(Clone, Copy, Default)]
struct FreshStart {
    /// This party answers without making the attempt fail, as it does for an upload when a bucket is deleted.
    lets_the_attempt_go_on: Option<usize>,
    /// A record that is alive and past the seal is taken for a failed attempt, as after a deletion.
    overlooks_the_drop: bool,
}

impl Model for FreshStart {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (who, answers) in state.answers.iter().enumerate() {
            let is_due = |&at: &usize| answers[at].is_none_or(|it| who == READER && !it.has_entry);
            actions.extend((0..3).filter(is_due).map(|at| Action::Call(who, at)));
            actions.extend((answers.iter().flatten().count() >= 2).then_some(Action::End(who)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let heard = |who: usize, test: fn(&Shard) -> bool| before.answers[who].iter().flatten().any(test);
        let decide = |to| if before.record == Record::Undecided { to } else { before.record };
        match action {
            Action::Call(who, at) => {
                let writes_back = who == READER && heard(who, |it| it.has_entry);
                state.replicas[at].has_entry |= who == WRITER || writes_back;
                state.replicas[at].is_sealed |= who == SEALER;
                state.answers[who][at] = Some(state.replicas[at]);
            }
            Action::End(SEALER) if heard(SEALER, |it| it.has_entry) => state.record = decide(Record::Kept),
            Action::End(SEALER) => state.record = decide(Record::Dropped),
            Action::End(who) if before.answers[who].iter().flatten().filter(|it| it.has_entry).count() < 2 => {
                return None;
            }
            Action::End(who) if !heard(who, |it| it.is_sealed) => state.was_shown = true,
            Action::End(who) => {
                if self.lets_the_attempt_go_on != Some(who) {
                    state.record = decide(Record::Kept);
                }
                state.was_shown |= state.record != Record::Dropped || self.overlooks_the_drop;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("what was shown is kept", |_, it: &State| !it.was_shown || it.record != Record::Dropped),
            Property::sometimes("a failed write is dropped", |_, it: &State| {
                it.record == Record::Dropped && it.replicas.iter().any(|it| it.has_entry)
            }),
            Property::sometimes("a write is shown", |_, it: &State| it.was_shown),
        ]
    }
}

#[test]
fn a_fresh_start_drops_nothing_that_was_acknowledged_or_read() {
    FreshStart::default().checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    let careless = |who| FreshStart { lets_the_attempt_go_on: Some(who), ..FreshStart::default() };
    let overlooking = FreshStart { overlooks_the_drop: true, ..FreshStart::default() };
    for broken in [careless(WRITER), careless(READER), overlooking] {
        broken.checker().spawn_bfs().join().assert_any_discovery("what was shown is kept");
    }
}
