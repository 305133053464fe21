//! Two gateways complete one upload, or one does and another aborts it. A reader looks at the key, a member overwrites
//! or deletes it, its tombstones are purged, and its bucket moves. In an upgrade, the cluster begins in format 7, where
//! completions list attempts, and may switch at any moment.
//!
//! The key, the upload's entry and each sighting are linearizable registers here; the other models show that they are.
//! No lineage tells anything. Anybody may stand still for ever after any step, which is how a gateway dies.

use cobble_model::{BucketId, Stamp, UploadId, Watermark, completion::Permit, mutation};
use stateright::{Checker, HasDiscoveries, Model, Property};

const ABORTER: usize = 2;
const READER: usize = 3;
const MEMBERS_WRITES: u8 = 2;
/// These bound the turns that gateways take.
const MAX_STORES: u8 = 4;
const MAX_RENEWALS: u8 = 2;
const SETS: [BucketId; 2] = [BucketId([0; 8]), BucketId([1; 8])];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Holds {
    /// No entry. The key's time is then its resolved watermark's.
    Nothing,
    Tombstone,
    Other,
    /// The upload's object, made under the permit with this number.
    Provisional(u8),
    Upload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Key {
    set: u8,
    time: u8,
    holds: Holds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Upload {
    Begun,
    /// Format 7: attempts are listed on this base.
    Attempted {
        set: u8,
        base: u8,
    },
    Permitted {
        id: u8,
        set: u8,
        until: u8,
    },
    Answered,
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    ReadsUpload,
    ReadsKey { upload: Upload, sighted: Option<u8> },
    RecordsSighting { upload: Upload, of: u8 },
    Reviews { upload: Upload, key: Key },
    ChangesUpload { from: Upload, to: Upload },
    Swaps(Upload),
    Finishes,
    Succeeded,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    key: Key,
    upload: Upload,
    sightings: [bool; MAX_RENEWALS as usize + 1],
    steps: [Step; 4],
    has_switched: bool,
    writes: u8,
    stores: u8,
    renewals: u8,
    was_stored: bool,
    /// Whether anybody has been shown the upload's object, or told that it was stored.
    was_shown: bool,
    was_stored_again: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Step(usize),
    Write(Holds),
    Purge,
    Move,
    Switch,
    /// The object of an upload that has its answer stops being provisional.
    Confirm,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    Without(&'static str),
    ObjectIsStampedBelowItsPermit,
    PermitHoldsInAnySet,
    AbortSpendsNoPermit,
    ReaderRecordsNothing,
    ReaderDoesNotReadAgain,
    AnswerIsAPlainWrite,
    StepEndsNoUpload,
}

#[derive(Clone, Copy, Default)]
struct Completions {
    is_versioned: bool,
    is_upgraded: bool,
    flaw: Option<Flaw>,
}

impl Key {
    fn stamp(self) -> Option<Stamp> {
        (self.holds != Holds::Nothing).then_some(Stamp { time: self.time.into(), writer: 0 })
    }
}

impl State {
    fn store(&mut self, holds: Holds, above: u8) -> Option<()> {
        self.key = Key { time: self.key.time.max(above) + 1, holds, ..self.key };
        self.stores += 1;
        (self.stores <= MAX_STORES).then_some(())
    }

    /// An abort's swap tests only the content, which it may have read before the upload. It then stands for a read.
    fn spend(&mut self, upload: Upload, read: Key) -> Option<Step> {
        let [read, held] =
            [read, self.key].map(|it| if it.holds == Holds::Nothing { Holds::Tombstone } else { it.holds });
        if read != held {
            return Some(Step::ReadsUpload);
        }
        self.store(held, 0).map(|()| Step::Reviews { upload, key: self.key })
    }

    fn restamp(&mut self, read: Key) -> Option<Step> {
        if self.key == read {
            self.store(if read.holds == Holds::Nothing { Holds::Tombstone } else { read.holds }, 0)?;
        }
        Some(Step::ReadsUpload)
    }
}

impl Completions {
    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// `key` does not hold the upload's object.
    fn review(self, state: &mut State, me: usize, from: Upload, key: Key) -> Option<Step> {
        let (aborts, found_in) = (me == ABORTER, SETS[usize::from(key.set)]);
        match from {
            _ if aborts && self.has(Flaw::AbortSpendsNoPermit) => {}
            Upload::Permitted { id, set, until } => {
                let (set, until) = (SETS[usize::from(set)], Watermark::at(until.into()));
                let permit = Permit { id: UploadId(id.into()), set, until };
                if !permit.is_spent(found_in, key.stamp(), SETS[usize::from(state.key.set)]) {
                    if aborts && key.set == state.key.set {
                        return state.spend(from, key);
                    }
                    let would_be_refused = key == state.key && u64::from(key.time) > until.time;
                    let tries = !aborts && permit.may_cover(found_in, key.stamp()) && !would_be_refused;
                    return if tries { Some(Step::Swaps(from)) } else { state.restamp(key) };
                } else if state.sightings[usize::from(id)] {
                    return Some(Step::ChangesUpload { from, to: Upload::Answered });
                }
            }
            Upload::Attempted { set, base } if (set, base) == (key.set, key.time) && key.stamp().is_some() => {
                return if aborts || state.has_switched { state.restamp(key) } else { Some(Step::Swaps(from)) };
            }
            // It is in doubt.
            Upload::Attempted { .. } if !self.is_versioned => return Some(Step::Failed),
            _ => {}
        }
        if aborts {
            return Some(Step::ChangesUpload { from, to: Upload::Aborted });
        } else if !state.has_switched && key.stamp().is_none() {
            return state.restamp(key);
        }
        state.renewals += 1;
        let to = match state.has_switched {
            // It may run ahead of the key.
            true => Upload::Permitted { id: state.renewals, set: key.set, until: key.time + me as u8 },
            false => Upload::Attempted { set: key.set, base: key.time },
        };
        (state.renewals <= MAX_RENEWALS).then_some(Step::ChangesUpload { from, to })
    }

    fn swap(self, state: &mut State, from: Upload) -> Option<Step> {
        let key = state.key;
        let (holds, above, next) = match from {
            Upload::Permitted { id, set, until }
                if key.time <= until && (key.set == set || self.has(Flaw::PermitHoldsInAnySet)) =>
            {
                let holds = if self.is_versioned { Holds::Upload } else { Holds::Provisional(id) };
                let above = if self.has(Flaw::ObjectIsStampedBelowItsPermit) { 0 } else { until };
                (holds, above, Step::ChangesUpload { from, to: Upload::Answered })
            }
            Upload::Attempted { set, base } if (set, base) == (key.set, key.time) && key.stamp().is_some() => {
                (Holds::Upload, 0, Step::Finishes)
            }
            _ => return Some(Step::ReadsUpload),
        };
        state.was_stored_again |= state.was_shown || state.upload == Upload::Aborted;
        state.was_stored = true;
        // A version stays, and can be listed at any time.
        state.was_shown |= self.is_versioned;
        state.store(holds, above).map(|()| if self.is_versioned { Step::Finishes } else { next })
    }

    fn step(self, state: &mut State, me: usize) -> Option<Step> {
        Some(match state.steps[me] {
            Step::ReadsUpload => match state.upload {
                Upload::Answered if me != ABORTER => Step::Succeeded,
                Upload::Answered | Upload::Aborted => Step::Failed,
                upload => Step::ReadsKey { upload, sighted: None },
            },
            Step::ReadsKey { upload, sighted } => match state.key.holds {
                Holds::Provisional(of) if sighted != Some(of) && !self.has(Flaw::ReaderRecordsNothing) => {
                    Step::RecordsSighting { upload, of }
                }
                Holds::Provisional(_) | Holds::Upload if me == READER => Step::Succeeded,
                _ if me == READER => Step::Failed,
                Holds::Provisional(_) | Holds::Upload => Step::Finishes,
                _ => Step::Reviews { upload, key: state.key },
            },
            Step::RecordsSighting { upload, of } => {
                state.sightings[usize::from(of)] = true;
                let is_done = me == READER && self.has(Flaw::ReaderDoesNotReadAgain);
                if is_done { Step::Succeeded } else { Step::ReadsKey { upload, sighted: Some(of) } }
            }
            Step::Reviews { upload, key } => self.review(state, me, upload, key)?,
            Step::ChangesUpload { to: Upload::Answered, .. } if self.has(Flaw::AnswerIsAPlainWrite) => Step::Finishes,
            Step::ChangesUpload { from, .. } if state.upload != from => Step::ReadsUpload,
            Step::ChangesUpload { to, .. } => {
                state.upload = to;
                match to {
                    Upload::Aborted => Step::Succeeded,
                    Upload::Answered => Step::ReadsUpload,
                    _ => Step::Swaps(to),
                }
            }
            Step::Swaps(upload) => self.swap(state, upload)?,
            Step::Finishes => {
                state.upload = Upload::Answered;
                Step::ReadsUpload
            }
            Step::Succeeded | Step::Failed => return None,
        })
    }
}

impl Model for Completions {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (begins, reads) = (Step::ReadsUpload, Step::ReadsKey { upload: Upload::Begun, sighted: None });
        let state = |steps| State {
            key: Key { set: 0, time: 0, holds: Holds::Nothing },
            upload: if self.is_upgraded { Upload::Begun } else { Upload::Permitted { id: 0, set: 0, until: 2 } },
            sightings: Default::default(),
            steps,
            has_switched: !self.is_upgraded,
            writes: 0,
            stores: 0,
            renewals: 0,
            was_stored: false,
            was_shown: false,
            was_stored_again: false,
        };
        let states = [[begins, begins, Step::Failed, reads], [begins, Step::Failed, begins, reads]].map(state);
        let replacing = states.clone().map(|it| State { key: Key { set: 0, time: 2, holds: Holds::Other }, ..it });
        [states, replacing].concat()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_provisional = matches!(state.key.holds, Holds::Provisional(_));
        actions.extend((0..4).map(Action::Step));
        actions.extend((state.key.holds == Holds::Tombstone).then_some(Action::Purge));
        actions.extend((state.key.set == 0).then_some(Action::Move));
        actions.extend((!state.has_switched).then_some(Action::Switch));
        actions.extend((is_provisional && state.upload == Upload::Answered).then_some(Action::Confirm));
        let writes = [Holds::Tombstone, Holds::Other].map(Action::Write);
        actions.extend(writes.into_iter().filter(|_| state.writes < MEMBERS_WRITES));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let _broken = if let Some(Flaw::Without(rule)) = self.flaw { Some(mutation::without(rule)) } else { None };
        match action {
            Action::Step(me) => {
                state.steps[me] = self.step(&mut state, me)?;
                state.was_shown |= me != ABORTER && state.steps[me] == Step::Succeeded;
            }
            Action::Purge => state.key.holds = Holds::Nothing,
            // A move leaves tombstones behind, and may give a copy a lower stamp than it had.
            Action::Move => {
                let holds = if state.key.holds == Holds::Tombstone { Holds::Nothing } else { state.key.holds };
                state.key = Key { set: 1, time: 0, holds };
            }
            Action::Switch => state.has_switched = true,
            Action::Confirm => state.key.holds = Holds::Upload,
            Action::Write(holds) => {
                if self.is_versioned && state.key.holds == Holds::Upload && !self.has(Flaw::StepEndsNoUpload) {
                    state.upload = Upload::Answered;
                }
                state.writes += 1;
                state.store(holds, 0)?;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("once", |_, state: &State| !state.was_stored_again),
            Property::always("never if aborted", |_, state: &State| {
                state.steps[ABORTER] != Step::Succeeded || !state.was_shown
            }),
            Property::always("not lost", |_, state: &State| !state.was_shown || state.was_stored),
            Property::sometimes("both succeed", |_, state: &State| state.steps[..2] == [Step::Succeeded; 2]),
            Property::sometimes("it is aborted", |_, state: &State| state.steps[ABORTER] == Step::Succeeded),
            Property::sometimes("a later turn makes it", |_, state: &State| state.was_shown && state.renewals > 1),
        ]
    }
}

#[test]
fn an_upload_takes_effect_once_or_never() {
    for (is_versioned, is_upgraded) in [(false, false), (false, true), (true, false), (true, true)] {
        let checker = Completions { is_versioned, is_upgraded, flaw: None }.checker().spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_step_of_a_completion_is_needed() {
    for (flaw, broken) in [
        (Flaw::Without("absence_spends_no_permit"), "once"),
        (Flaw::ObjectIsStampedBelowItsPermit, "once"),
        (Flaw::PermitHoldsInAnySet, "once"),
        (Flaw::AbortSpendsNoPermit, "never if aborted"),
        (Flaw::ReaderRecordsNothing, "once"),
        (Flaw::ReaderDoesNotReadAgain, "never if aborted"),
        (Flaw::AnswerIsAPlainWrite, "never if aborted"),
        (Flaw::StepEndsNoUpload, "once"),
    ] {
        let model = Completions { is_versioned: flaw == Flaw::StepEndsNoUpload, is_upgraded: false, flaw: Some(flaw) };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([broken].into())).spawn_bfs().join();
        assert!(checker.discovery(broken).is_some(), "{flaw:?} does not break {broken:?}");
    }
}
