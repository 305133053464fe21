//! Two importers copy one key from a source that changes, while a member writes and deletes it, a lifecycle rule expires it,
//! and an operator finishes the import. Anybody may stall or die at any step.
//!
//! The key is a linearizable register here, and a deletion leaves nothing in it, as if each tombstone were purged at once.
//! A swap is as `swaps.rs` shows it: once its ballot is fixed, it takes effect before any other change of the key, or never.

use stateright::{Checker, Model, Property};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Held {
    #[default]
    Nothing,
    /// This generation of the source's object.
    Imported(u8),
    Members,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Open,
    Closing,
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    Idle,
    Listed,
    /// The source has said what the key should hold.
    Fetched,
    Prepared,
    ReadTraces,
    Looked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Importer {
    step: Step,
    seen: Held,
    wanted: Held,
    has_ballot: bool,
    /// Whether nobody else has changed the source or the key since it began.
    is_alone: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    source: Held,
    generation: u8,
    key: Held,
    has_trace: bool,
    /// One bit for each generation: those that have a trace of their own, and those that have expired.
    traced: u8,
    expired: u8,
    stage: Stage,
    /// Every gateway goes by this stage or a later one.
    spread: Stage,
    importers: [Importer; 2],
    /// The member's deletion has done all that comes before its tombstone.
    is_deleting: bool,
    is_members: bool,
    has_overruled: bool,
    has_missed: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    ChangeSource { deletes: bool },
    Put,
    BeginDeletion(Stage),
    EndDeletion,
    BeginExpiry,
    EndExpiry,
    Advance,
    Spread,
    Sweep,
    Import(usize, Stage),
    Kill(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    DeletionLeavesNoTrace,
    ExpiryLeavesNoTrace,
    /// It would keep the source's later objects out.
    ExpiryClaimsTheKey,
    ReadsTracesBeforeTheBallot,
    ReadsTheRecordBeforeTheTraces,
    FinishesInOneStep,
    ReplacesAnything,
}

struct Imports(Option<Flaw>);

const GENERATIONS: u8 = 2;

fn bit(held: Held) -> u8 {
    if let Held::Imported(generation) = held { 1 << generation } else { 0 }
}

impl State {
    fn disturb(&mut self) {
        self.importers.iter_mut().for_each(|it| it.is_alone = false);
    }

    fn store(&mut self, held: Held) {
        self.key = held;
        self.importers.iter_mut().for_each(|it| it.has_ballot = false);
        self.disturb();
    }
}

impl Imports {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// The importer after its next step, or `None` if its run has ended. Its gateway goes by the `known` stage.
    fn import(&self, state: &mut State, it: Importer, known: Stage) -> Option<Importer> {
        let (is_untraced, is_open) = (!state.has_trace && state.traced & bit(it.wanted) == 0, known == Stage::Open);
        let (is_early, is_swapped) =
            (self.has(Flaw::ReadsTracesBeforeTheBallot), self.has(Flaw::ReadsTheRecordBeforeTheTraces));
        let at = |step| Importer { step, ..it };
        match it.step {
            Step::Idle => Some(Importer { seen: state.key, is_alone: true, ..at(Step::Listed) }),
            Step::Listed => (it.seen != Held::Members && it.seen != state.source && (!is_early || is_untraced))
                .then_some(Importer { wanted: state.source, ..at(Step::Fetched) }),
            Step::Fetched => (state.key == it.seen || self.has(Flaw::ReplacesAnything))
                .then_some(Importer { has_ballot: true, ..at(Step::Prepared) }),
            Step::Prepared => if is_swapped { is_open } else { is_untraced || is_early }.then(|| at(Step::ReadTraces)),
            Step::ReadTraces => if is_swapped { is_untraced } else { is_open }.then(|| at(Step::Looked)),
            Step::Looked => {
                if it.has_ballot {
                    state.has_overruled |= state.is_members || state.expired & bit(it.wanted) != 0;
                    state.store(it.wanted);
                }
                None
            }
        }
    }
}

impl Model for Imports {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([true, false].map(|deletes| ChangeSource { deletes }));
        actions.extend([Put, EndDeletion, BeginExpiry, EndExpiry, Advance, Spread, Sweep, Kill(0), Kill(1)]);
        for known in [state.spread, state.stage] {
            actions.extend([BeginDeletion(known), Import(0, known), Import(1, known)]);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::ChangeSource { deletes } if deletes || state.generation < GENERATIONS => {
                state.generation += u8::from(!deletes);
                state.source = if deletes { Held::Nothing } else { Held::Imported(state.generation) };
                state.disturb();
            }
            Action::Put => {
                state.is_members = true;
                state.store(Held::Members);
            }
            Action::BeginDeletion(known) => {
                state.has_trace |= known != Stage::Finished && !self.has(Flaw::DeletionLeavesNoTrace);
                state.is_deleting = true;
            }
            Action::EndDeletion if state.is_deleting => {
                state.is_members = true;
                state.store(Held::Nothing);
            }
            Action::BeginExpiry if bit(state.key) != 0 && state.stage == Stage::Open => {
                state.traced |= bit(state.key);
                state.has_trace |= self.has(Flaw::ExpiryClaimsTheKey);
            }
            Action::EndExpiry if state.traced & bit(state.key) != 0 || self.has(Flaw::ExpiryLeavesNoTrace) => {
                state.expired |= bit(state.key);
                state.store(Held::Nothing);
            }
            Action::Advance if state.stage == state.spread => {
                let is_last = state.stage > Stage::Open || self.has(Flaw::FinishesInOneStep);
                state.stage = if is_last { Stage::Finished } else { Stage::Closing };
            }
            Action::Spread => state.spread = state.stage,
            Action::Sweep if state.stage == Stage::Finished => (state.has_trace, state.traced) = (false, 0),
            Action::Kill(who) => state.importers[who] = Importer::default(),
            Action::Import(who, known) => {
                let next = self.import(&mut state, before.importers[who], known);
                let is_free = !state.is_members && !state.is_deleting && state.traced & bit(state.source) == 0;
                let owes = before.importers[who].is_alone && is_free && state.stage == Stage::Open;
                state.has_missed |= next.is_none() && owes && state.key != state.source;
                state.importers[who] = next.unwrap_or_default();
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, it: &State| !it.has_overruled),
            Property::always(BROUGHT, |_, it: &State| !it.has_missed),
            Property::sometimes("a later object follows an expired one", |_, it: &State| {
                it.expired != 0 && bit(it.key) > it.expired
            }),
        ]
    }
}

const KEPT: &str = "no import undoes what a member or a rule has done";
const BROUGHT: &str = "an undisturbed run makes the key as the source's, whoever died before";

#[test]
fn an_import_brings_every_change_and_overrules_no_member() {
    Imports(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Flaw::*;
    for (flaw, broken) in [
        (DeletionLeavesNoTrace, KEPT),
        (ExpiryLeavesNoTrace, KEPT),
        (ExpiryClaimsTheKey, BROUGHT),
        (ReadsTracesBeforeTheBallot, KEPT),
        (ReadsTheRecordBeforeTheTraces, KEPT),
        (FinishesInOneStep, KEPT),
        (ReplacesAnything, KEPT),
    ] {
        assert!(Imports(Some(flaw)).checker().spawn_bfs().join().discovery(broken).is_some(), "{flaw:?}");
    }
}
