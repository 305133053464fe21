//! Two gateways complete one upload, or one does and another aborts it, in a bucket without versioning. A reader looks
//! at the key, and a member deletes or overwrites it by plain writes. No lineage tells anything, as after a move.
//!
//! The key, the upload's entry and each sighting are linearizable registers here. Anybody may stand still for ever after
//! any step.

use cobble_model::{
    completion::{Evidence, Outcome},
    mutation,
};
use stateright::{Checker, Model, Property};

const ABORTER: usize = 2;
const READER: usize = 3;
const MEMBERS_WRITES: u8 = 2;
/// Bounds the stamps of the key, and so the attempts.
const MAX_STAMP: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Holds {
    Tombstone,
    /// A tombstone that reads no longer show, but that a swap may still find on one replica.
    Purged,
    Other,
    /// The object of this gateway's attempt.
    Provisional(usize),
    Confirmed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Key {
    stamp: u8,
    holds: Holds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Upload {
    /// With the base of each gateway's attempt.
    Open([Option<u8>; 2]),
    Completed,
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    ReadsUpload,
    ReadsKey { upload: Upload, sighted: Option<usize> },
    RecordsSighting { upload: Upload, of: usize },
    ReadsSightings { upload: Upload, key: Key },
    Acts { upload: Upload, key: Key, sightings: [bool; 2] },
    Swaps { base: u8 },
    RecordsOwnSighting,
    Confirms { of: usize, has_read_again: bool },
    Finishes,
    Succeeded,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    key: Key,
    upload: Upload,
    sightings: [bool; 2],
    steps: [Step; 4],
    writes: u8,
    was_stored: bool,
    /// Whether anybody has been shown the upload's object, or told that it was stored.
    was_shown: bool,
    was_stored_again: bool,
    is_in_doubt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Step(usize),
    Write(Holds),
    Purge,
}

#[derive(Clone, Copy, Default)]
struct Sightings {
    without: Option<&'static str>,
    reader_records_nothing: bool,
    reader_does_not_read_again: bool,
    sighting_alone_ends_the_upload: bool,
}

impl State {
    fn store(&mut self, holds: Holds) -> Option<()> {
        self.key = Key { stamp: self.key.stamp + 1, holds };
        (self.key.stamp <= MAX_STAMP).then_some(())
    }

    /// A compare-and-set of the upload's entry.
    fn change(&mut self, read: Upload, to: Upload) -> bool {
        let is_made = self.upload == read;
        self.upload = if is_made { to } else { self.upload };
        is_made
    }
}

impl Sightings {
    fn check(self) -> impl Checker<Self> {
        self.checker().spawn_bfs().join()
    }

    fn act(self, state: &mut State, me: usize, (upload, key, sightings): (Upload, Key, [bool; 2])) -> Option<Step> {
        let Upload::Open(mut attempts) = upload else { unreachable!("it has ended") };
        let is_absent = key.holds == Holds::Purged;
        for (attempt, was_sighted) in attempts.iter_mut().zip(sightings) {
            let Some(base) = *attempt else { continue };
            let has_stamp_of_base = key.stamp == base && !is_absent;
            let evidence = Evidence { has_stamp_of_base, is_absent, was_sighted: Some(was_sighted), ..<_>::default() };
            match evidence.outcome(false, false) {
                Outcome::Made if self.sighting_alone_ends_the_upload => return Some(Step::Finishes),
                Outcome::Made | Outcome::Overwritten => {
                    state.change(upload, Upload::Completed);
                    return Some(Step::ReadsUpload);
                }
                Outcome::NotMade => *attempt = None,
                Outcome::Pending => {}
                Outcome::Unknown => state.is_in_doubt = true,
            }
        }
        if me == ABORTER && attempts == [None; 2] {
            return Some(if state.change(upload, Upload::Aborted) { Step::Succeeded } else { Step::ReadsUpload });
        } else if me == ABORTER || is_absent {
            if state.key == key {
                state.store(if is_absent { Holds::Tombstone } else { key.holds })?;
            }
            return Some(Step::ReadsUpload);
        }
        attempts[me] = Some(key.stamp);
        let is_listed = state.change(upload, Upload::Open(attempts));
        Some(if is_listed { Step::Swaps { base: key.stamp } } else { Step::ReadsUpload })
    }

    fn step(self, state: &mut State, me: usize) -> Option<Step> {
        Some(match state.steps[me] {
            Step::ReadsUpload => match state.upload {
                upload @ Upload::Open(_) => Step::ReadsKey { upload, sighted: None },
                Upload::Completed if me != ABORTER => Step::Succeeded,
                _ => Step::Failed,
            },
            Step::ReadsKey { upload, sighted } => match state.key.holds {
                Holds::Provisional(of) if sighted != Some(of) && !(me == READER && self.reader_records_nothing) => {
                    Step::RecordsSighting { upload, of }
                }
                Holds::Provisional(_) | Holds::Confirmed if me == READER => Step::Succeeded,
                _ if me == READER => Step::Failed,
                Holds::Provisional(of) => Step::Confirms { of, has_read_again: true },
                Holds::Confirmed => Step::Finishes,
                _ => Step::ReadsSightings { upload, key: state.key },
            },
            Step::RecordsSighting { upload, of } => {
                state.sightings[of] = true;
                let is_done = me == READER && self.reader_does_not_read_again;
                if is_done { Step::Succeeded } else { Step::ReadsKey { upload, sighted: Some(of) } }
            }
            Step::ReadsSightings { upload, key } => Step::Acts { upload, key, sightings: state.sightings },
            Step::Acts { upload, key, sightings } => self.act(state, me, (upload, key, sightings))?,
            Step::Swaps { base } if state.key.stamp == base => {
                state.was_stored_again |= state.was_shown || state.upload == Upload::Aborted;
                state.was_stored = true;
                state.store(Holds::Provisional(me))?;
                Step::RecordsOwnSighting
            }
            Step::Swaps { .. } => Step::ReadsUpload,
            Step::RecordsOwnSighting => {
                state.sightings[me] = true;
                Step::Confirms { of: me, has_read_again: false }
            }
            Step::Confirms { of, .. } if state.key.holds == Holds::Provisional(of) => {
                state.store(Holds::Confirmed)?;
                Step::Finishes
            }
            Step::Confirms { has_read_again: true, .. } => Step::Finishes,
            Step::Confirms { .. } => Step::ReadsUpload,
            Step::Finishes => {
                state.upload = Upload::Completed;
                Step::ReadsUpload
            }
            Step::Succeeded | Step::Failed => return None,
        })
    }
}

impl Model for Sightings {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (upload, begins) = (Upload::Open([None; 2]), Step::ReadsUpload);
        let reads = Step::ReadsKey { upload, sighted: None };
        let state = |steps| State {
            key: Key { stamp: 0, holds: Holds::Tombstone },
            upload,
            sightings: [false; 2],
            steps,
            writes: 0,
            was_stored: false,
            was_shown: false,
            was_stored_again: false,
            is_in_doubt: false,
        };
        [[begins, begins, Step::Failed, reads], [begins, Step::Failed, begins, reads]].map(state).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..4).map(Action::Step));
        actions.extend((state.key.holds == Holds::Tombstone).then_some(Action::Purge));
        let writes = [Holds::Tombstone, Holds::Other].map(Action::Write);
        actions.extend(writes.into_iter().filter(|_| state.writes < MEMBERS_WRITES));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, _broken) = (before.clone(), self.without.map(mutation::without));
        match action {
            Action::Step(me) => {
                state.steps[me] = self.step(&mut state, me)?;
                state.was_shown |= me != ABORTER && state.steps[me] == Step::Succeeded;
            }
            Action::Purge => state.key.holds = Holds::Purged,
            Action::Write(holds) => {
                state.writes += 1;
                state.store(holds)?;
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
            Property::always("no doubt", |_, state: &State| !state.is_in_doubt),
            Property::sometimes("both succeed", |_, state: &State| state.steps[..2] == [Step::Succeeded; 2]),
            Property::sometimes("an object that nobody saw is aborted", |_, state: &State| {
                state.steps[ABORTER] == Step::Succeeded && state.was_stored
            }),
        ]
    }
}

#[test]
fn an_upload_is_seen_to_take_effect_once_or_never_and_is_never_in_doubt() {
    Sightings::default().check().assert_properties();
}

#[test]
fn an_object_that_is_shown_without_a_sighting_is_made_again() {
    Sightings { reader_records_nothing: true, ..<_>::default() }.check().assert_any_discovery("once");
}

#[test]
fn a_sighting_may_come_too_late_unless_the_key_is_read_again() {
    Sightings { reader_does_not_read_again: true, ..<_>::default() }.check().assert_any_discovery("never if aborted");
}

#[test]
fn a_late_sighting_that_ends_the_upload_by_a_plain_write_undoes_an_abort() {
    let model = Sightings { sighting_alone_ends_the_upload: true, ..<_>::default() };
    model.check().assert_any_discovery("never if aborted");
}

#[test]
fn an_attempt_on_a_purged_tombstone_may_yet_be_made() {
    Sightings { without: Some("absence_buries_no_attempt"), ..<_>::default() }.check().assert_any_discovery("once");
}
