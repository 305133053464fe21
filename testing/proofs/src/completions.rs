//! Two gateways complete one upload or one does and another aborts it, while a member writes and deletes the object, plainly or on
//! a condition, and its tombstones are purged.
//!
//! The upload's entry and the object's are each one linearizable register here; the other models show that they are. A
//! gateway may stand still for ever after any step, which is how it dies.

use cobble_model::completion::{Evidence, Outcome};
use stateright::{Checker, Model, Property};

const ABORTER: usize = 2;
const MEMBERS_WRITES: u8 = 2;
/// Bounds the stamps of the object, and so the attempts.
const MAX_VERSIONS: usize = 5;
const MAX_EDITS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Holds {
    Nothing,
    /// The member's write with this number.
    Other(u8),
    Upload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Version {
    holds: Holds,
    is_plain: bool,
}

/// A stamp is an index into the object's versions. A tombstone that is purged has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seen {
    stamp: Option<usize>,
    version: Version,
}

/// The base of each completion's attempt.
type Attempts = [Option<usize>; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Upload {
    Open { edits: u8, attempts: Attempts },
    Answered,
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Gateway {
    ReadsUpload { was_refused: bool },
    ReadsObject { was_refused: bool, upload: Upload },
    Acts { was_refused: bool, upload: Upload, seen: Seen },
    Swaps { base: usize },
    WritesReceipt,
    DeletesUpload,
    Succeeded,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    versions: Vec<Version>,
    is_purged: bool,
    upload: Upload,
    has_receipt: bool,
    gateways: [Gateway; 3],
    writes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Step(usize),
    Write { deletes: bool, is_plain: bool },
    Purge,
}

#[derive(Clone, Copy, Default)]
struct Completions {
    is_versioned: bool,
    /// That the key be absent.
    is_conditional: bool,
    swaps_any_base: bool,
    drops_what_is_unknown: bool,
    aborts_at_once: bool,
    steps_end_no_upload: bool,
}

impl State {
    fn seen(&self) -> Seen {
        let last = self.versions.len() - 1;
        let version = Version { is_plain: self.versions[last].is_plain && !self.is_purged, ..self.versions[last] };
        Seen { stamp: (!self.is_purged).then_some(last), version }
    }

    fn store(&mut self, holds: Holds, is_plain: bool) -> Option<()> {
        self.versions.push(Version { holds, is_plain });
        self.is_purged = false;
        (self.versions.len() <= MAX_VERSIONS).then_some(())
    }

    fn effects(&self) -> usize {
        self.versions.iter().filter(|version| version.holds == Holds::Upload).count()
    }

    /// A compare-and-set of the upload's entry.
    fn change(&mut self, read: Upload, to: Upload) -> bool {
        let is_made = self.upload == read;
        self.upload = if is_made { to } else { self.upload };
        is_made
    }
}

impl Completions {
    fn check(self) -> impl Checker<Self> {
        self.checker().spawn_bfs().join()
    }

    fn act(self, state: &mut State, me: usize, (was_refused, upload, seen): (bool, Upload, Seen)) -> Option<Gateway> {
        let again = Gateway::ReadsUpload { was_refused };
        let Upload::Open { edits, mut attempts } = upload else { return Some(Gateway::WritesReceipt) };
        if seen.version.holds == Holds::Upload {
            return Some(Gateway::WritesReceipt);
        }
        let mut is_in_doubt = false;
        for (writer, attempt) in attempts.iter_mut().enumerate() {
            let Some(base) = *attempt else { continue };
            let evidence = Evidence {
                has_stamp_of_base: seen.stamp == Some(base),
                has_object_of_base: seen.version.holds != Holds::Nothing
                    && seen.version.holds == state.versions[base].holds,
                has_plain_write: seen.version.is_plain && seen.stamp > Some(base),
                is_own: writer == me,
                was_made: (was_refused && writer == me).then_some(false),
                ..Evidence::default()
            };
            match evidence.outcome(self.is_conditional, self.is_versioned) {
                Outcome::Made => return Some(Gateway::WritesReceipt),
                Outcome::Overwritten if state.change(upload, Upload::Answered) => return Some(Gateway::WritesReceipt),
                Outcome::Overwritten => return Some(again),
                Outcome::NotMade => *attempt = None,
                Outcome::Unknown if self.drops_what_is_unknown => *attempt = None,
                Outcome::Pending => {}
                Outcome::Unknown => is_in_doubt = true,
            }
        }
        let is_pending = !is_in_doubt && attempts != [None; 2];
        if me == ABORTER && (!is_pending || self.aborts_at_once) {
            let end = if is_in_doubt { Gateway::Failed } else { Gateway::Succeeded };
            return Some(if state.change(upload, Upload::Gone) { end } else { again });
        } else if me != ABORTER && (is_in_doubt || (self.is_conditional && seen.version.holds != Holds::Nothing)) {
            return Some(Gateway::Failed);
        }
        match seen.stamp.filter(|_| me != ABORTER) {
            Some(base) => {
                attempts[me] = Some(base);
                (edits < MAX_EDITS).then_some(())?;
                let is_listed = state.change(upload, Upload::Open { edits: edits + 1, attempts });
                Some(if is_listed { Gateway::Swaps { base } } else { again })
            }
            None if state.seen().version.holds == seen.version.holds => {
                state.store(seen.version.holds, false).map(|()| again)
            }
            None => Some(again),
        }
    }

    fn step(self, state: &mut State, me: usize) -> Option<Gateway> {
        Some(match state.gateways[me] {
            Gateway::ReadsUpload { .. } if state.upload == Upload::Gone => {
                if state.has_receipt && me != ABORTER {
                    Gateway::Succeeded
                } else {
                    Gateway::Failed
                }
            }
            Gateway::ReadsUpload { was_refused } => Gateway::ReadsObject { was_refused, upload: state.upload },
            Gateway::ReadsObject { was_refused, upload } => Gateway::Acts { was_refused, upload, seen: state.seen() },
            Gateway::Acts { was_refused, upload, seen } => self.act(state, me, (was_refused, upload, seen))?,
            Gateway::Swaps { base } => {
                let is_alike = self.swaps_any_base && state.seen().version.holds == state.versions[base].holds;
                if state.seen().stamp == Some(base) || is_alike {
                    state.store(Holds::Upload, false)?;
                    Gateway::WritesReceipt
                } else {
                    Gateway::ReadsUpload { was_refused: true }
                }
            }
            Gateway::WritesReceipt => {
                state.has_receipt = true;
                Gateway::DeletesUpload
            }
            Gateway::DeletesUpload => {
                state.upload = Upload::Gone;
                if me == ABORTER { Gateway::Failed } else { Gateway::Succeeded }
            }
            Gateway::Succeeded | Gateway::Failed => return None,
        })
    }
}

impl Model for Completions {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let begins = Gateway::ReadsUpload { was_refused: false };
        let state = |holds, gateways| State {
            versions: vec![Version { holds, is_plain: true }],
            is_purged: false,
            upload: Upload::Open { edits: 0, attempts: [None; 2] },
            has_receipt: false,
            gateways,
            writes: 0,
        };
        let pairs = [[begins, begins, Gateway::Failed], [begins, Gateway::Failed, begins]];
        pairs.into_iter().flat_map(|pair| [state(Holds::Nothing, pair), state(Holds::Other(0), pair)]).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..3).map(Action::Step));
        actions.extend((state.seen().version.holds == Holds::Nothing).then_some(Action::Purge));
        for is_plain in [false, true].into_iter().filter(|&is_plain| !(is_plain && self.is_versioned)) {
            let writes = [false, true].map(|deletes| Action::Write { deletes, is_plain });
            actions.extend(writes.into_iter().filter(|_| state.writes < MEMBERS_WRITES));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Step(me) => state.gateways[me] = self.step(&mut state, me)?,
            Action::Purge => state.is_purged = true,
            Action::Write { deletes, is_plain } => {
                let must_end = self.is_versioned && !self.steps_end_no_upload && state.upload != Upload::Gone;
                if must_end && state.seen().version.holds == Holds::Upload {
                    (state.has_receipt, state.upload) = (true, Upload::Gone);
                } else {
                    state.writes += 1;
                    state.store(if deletes { Holds::Nothing } else { Holds::Other(state.writes) }, is_plain)?;
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_completed(state: &State) -> bool {
            state.gateways[..ABORTER].contains(&Gateway::Succeeded)
        }
        vec![
            Property::always("once", |_, state: &State| state.effects() <= 1),
            Property::always("never after an abort", |_, state: &State| {
                state.gateways[ABORTER] != Gateway::Succeeded || (state.effects() == 0 && !state.has_receipt)
            }),
            // The first version is the last write that was acknowledged before the completion was sent.
            Property::always("not lost", |model: &Self, state: &State| {
                let is_hidden = !model.is_conditional && state.versions[1..].iter().any(|version| version.is_plain);
                !is_completed(state) || state.effects() == 1 || is_hidden
            }),
            Property::sometimes("both succeed", |_, state: &State| state.gateways[..2] == [Gateway::Succeeded; 2]),
            Property::sometimes("it is aborted", |_, state: &State| state.gateways[ABORTER] == Gateway::Succeeded),
        ]
    }
}

#[test]
fn an_upload_takes_effect_once_or_never() {
    for (is_versioned, is_conditional) in [(false, false), (false, true), (true, false), (true, true)] {
        Completions { is_versioned, is_conditional, ..Completions::default() }.check().assert_properties();
    }
}

#[test]
fn a_swap_of_whatever_looks_like_its_base_brings_a_deleted_upload_back() {
    Completions { swaps_any_base: true, ..Completions::default() }.check().assert_any_discovery("once");
}

#[test]
fn an_attempt_that_is_dropped_without_proof_is_made_again() {
    Completions { drops_what_is_unknown: true, ..Completions::default() }.check().assert_any_discovery("once");
}

#[test]
fn an_abort_that_leaves_the_base_in_place_is_overtaken() {
    Completions { aborts_at_once: true, ..Completions::default() }.check().assert_any_discovery("never after an abort");
}

#[test]
fn a_step_that_does_not_end_the_upload_lets_it_make_a_second_version() {
    let model = Completions { is_versioned: true, steps_end_no_upload: true, ..Completions::default() };
    model.check().assert_any_discovery("once");
}
