//! A listing takes a stretch of two replicas' sketches, and asks later for the gap before it. All names lie in one common
//! prefix, of which a replica sends nothing after its first live name.
//!
//! The prefix must be shown if one name has been live on a quorum throughout. [`super::listings`] checks what is said of each name.

use stateright::{Checker, Model, Property};

const NAMES: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// Otherwise a stretch may begin at any name.
    BeginsAtASharedItem,
    /// Otherwise a shared live row belongs to the gap, as a run does.
    KeepsTheSharedRow,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// For each replica of the quorum. Names are only deleted.
    is_live: [[bool; NAMES]; 2],
    /// The names that the listing has yet to answer for, as `from..until`.
    left: Vec<(usize, usize)>,
    is_shown: bool,
    has_left_a_gap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Delete {
        replica: usize,
        name: usize,
    },
    /// Asks for the last of what is left. The names before `start` become a gap.
    Step {
        start: usize,
    },
}

struct Gaps(Option<Rule>);

impl Model for Gaps {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { is_live: [[true; NAMES]; 2], left: vec![(0, NAMES)], is_shown: false, has_left_a_gap: false }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for name in 0..NAMES {
            actions.push(Action::Step { start: name });
            actions.extend([0, 1].map(|replica| Action::Delete { replica, name }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, keeps) = (before.clone(), |rule| self.0 != Some(rule));
        match action {
            Action::Delete { replica, name } => state.is_live[replica][name] = false,
            Action::Step { start } => {
                let (from, until) = state.left.pop().filter(|&(from, until)| (from..until).contains(&start))?;
                let ends = state.is_live.map(|own| (from..NAMES).find(|&name| own[name]));
                let row = |replica: usize, name| {
                    ends[replica].is_none_or(|end| name <= end).then(|| before.is_live[replica][name])
                };
                let shared = |name| row(0, name).filter(|_| row(0, name) == row(1, name));
                if start > from {
                    let follows = shared(start - 1).is_some_and(|is_live| !is_live || !keeps(Rule::KeepsTheSharedRow));
                    (follows || shared(start).is_some() || !keeps(Rule::BeginsAtASharedItem)).then_some(())?;
                    state.left.push((from, start));
                    state.has_left_a_gap = true;
                }
                if let Some(name) = (start..until).find(|&name| [0, 1].iter().any(|&it| row(it, name) == Some(true))) {
                    // If it turns out to be deleted, a replica has passed over the names after it for nothing.
                    state.is_shown |= shared(name).is_some();
                    state.left.extend((shared(name).is_none() && name + 1 < until).then_some((name + 1, until)));
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a live name shows its prefix", |_, it: &State| {
                it.is_shown || !it.left.is_empty() || (0..NAMES).all(|name| it.is_live.iter().any(|own| !own[name]))
            }),
            Property::sometimes("a gap is filled", |_, it: &State| it.has_left_a_gap && it.left.is_empty()),
        ]
    }
}

#[test]
fn no_gap_hides_a_common_prefix() {
    Gaps(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::BeginsAtASharedItem, Rule::KeepsTheSharedRow] {
        Gaps(Some(rule)).checker().spawn_bfs().join().assert_any_discovery("a live name shows its prefix");
    }
}
