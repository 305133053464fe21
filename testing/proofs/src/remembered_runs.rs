//! A replica remembers a run of deleted names that a listing has read, while its writer commits changes to them.
//!
//! Any later listing may use the run in place of the rows, so it must never differ from them.

use stateright::{Checker, Model, Property};

const NAMES: usize = 2;
const COMMITS: u8 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// Otherwise a change removes its run only after it can be read.
    ForgetsFirst,
    /// Otherwise a walk hears only of the commit that was under way when it began.
    TellsWalks,
    /// Otherwise it hears only of those that begin later.
    AsksWhatIsChanging,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The number of the commit that wrote each.
    rows: [u8; NAMES],
    commits: u8,
    /// The name of the latest commit, and whether that has ended.
    changing: Option<(usize, bool)>,
    /// What each walk has read, and whether it has heard of a change.
    walks: [Option<(Vec<u8>, bool)>; 2],
    run: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Begin(Option<usize>),
    Show,
    End,
    Walk(usize),
}

struct RememberedRuns(Option<Rule>);

impl Model for RememberedRuns {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Begin(None), Action::Show, Action::End, Action::Walk(0), Action::Walk(1)]);
        actions.extend((0..NAMES).map(Some).map(Action::Begin));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, keeps) = (before.clone(), |rule| self.0 != Some(rule));
        let under_way = state.changing.filter(|(_, has_ended)| !has_ended).map(|(name, _)| name);
        match action {
            Action::Begin(name) => {
                (under_way.is_none() && state.commits < COMMITS).then_some(())?;
                (state.commits, state.changing) = (state.commits + 1, name.map(|name| (name, false)));
                state.run.take_if(|_| name.is_some() && keeps(Rule::ForgetsFirst));
                for (_, has_heard) in state.walks.iter_mut().flatten() {
                    *has_heard |= name.is_some() && keeps(Rule::TellsWalks);
                }
            }
            Action::Show => state.rows[under_way?] = state.commits,
            Action::End => {
                state.changing = Some((under_way?, true));
                state.run.take_if(|_| !keeps(Rule::ForgetsFirst));
            }
            Action::Walk(walk) => match state.walks[walk].take() {
                None => {
                    state.walks[walk] = Some((Vec::new(), state.changing.is_some() && keeps(Rule::AsksWhatIsChanging)));
                }
                Some((mut read, has_heard)) if read.len() < NAMES => {
                    read.push(state.rows[read.len()]);
                    state.walks[walk] = Some((read, has_heard));
                }
                Some((read, has_heard)) => state.run = Some(read).filter(|_| !has_heard).or(state.run),
            },
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a run is true", |_, it: &State| it.run.as_ref().is_none_or(|run| *run == it.rows)),
            Property::sometimes("a run follows a change", |_, it: &State| it.run.is_some() && it.rows != [0; NAMES]),
        ]
    }
}

#[test]
fn a_remembered_run_is_what_the_rows_say() {
    RememberedRuns(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::ForgetsFirst, Rule::TellsWalks, Rule::AsksWhatIsChanging] {
        RememberedRuns(Some(rule)).checker().spawn_bfs().join().assert_any_discovery("a run is true");
    }
}
