//! Folders that are copies, beside each other and beside emptied disks: three replicas, one write, up to three mishaps.
//!
//! The write is acknowledged by replicas 0 and 1. No replica remembers anything that would expose a backup, which is the worst
//! case. A machine or an operator vouches only for a folder that is the one with which its node last ran. But a machine that
//! doubts every start also vouches for a snapshot, which the other holder of the write exposes unless its disk was emptied.

use stateright::{Checker, Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Standing {
    Counts,
    /// Its join has not begun.
    Copy {
        is_vouched_for: bool,
    },
    /// The same, for a snapshot on a machine that doubts every start.
    Snapshot,
    /// It has to pull from these replicas yet.
    Joining([bool; 3]),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    standings: [Standing; 3],
    has_write: [bool; 3],
    mishaps: u8,
    /// How many of them have made a replica forget.
    losses: u8,
    /// Whether it joins as a copy that is vouched for. Its pulls only add to what it has.
    is_joining_as_copy: [bool; 3],
    /// A snapshot beside another old disk is known issue 25, and is left out.
    has_backup: bool,
    has_snapshot: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The folder is moved, or its node restarts in doubt.
    Move(usize),
    /// A backup from before the write.
    Restore(usize),
    RollBack(usize),
    Empty(usize),
    Repair {
        puller: usize,
        source: usize,
    },
    BeginJoin(usize),
    Pull {
        puller: usize,
        source: usize,
    },
    CountAsItIs(usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Copies {
    Sound,
    /// Bug 1001.
    EmptiedDiskDoesNotAnswer,
    /// The rest of bug 1001.
    BegunJoinMustEnd,
    /// Bug 314.
    NobodyHasToVouch,
    /// Bug 850: a note from before a run on another machine.
    NoteVouchesForABackup,
    SnapshotTakesAnEmptiedDisksWord,
}

fn others(replica: usize) -> [usize; 2] {
    [(replica + 1) % 3, (replica + 2) % 3]
}

fn from_both(replica: usize) -> Standing {
    Standing::Joining([0, 1, 2].map(|source| source != replica))
}

impl State {
    fn counts(&self, replica: usize) -> bool {
        self.standings[replica] == Standing::Counts
    }

    fn suffer(&mut self, replica: usize, standing: Standing, forgets: bool) {
        self.is_joining_as_copy[replica] = false;
        self.standings[replica] = standing;
        self.has_write[replica] &= !forgets;
        self.mishaps += 1;
        self.losses += u8::from(forgets);
    }
}

impl Copies {
    /// What the replicas do by themselves, or at an operator's word.
    fn steps(self, state: &State) -> Vec<Action> {
        let mut steps = Vec::new();
        for replica in 0..3 {
            let (sources, is_source) = (others(replica).into_iter(), |source: &usize| state.counts(*source));
            match state.standings[replica] {
                Standing::Counts => {
                    let lacks = |&source: &usize| state.has_write[source] && !state.has_write[replica];
                    let useful = sources.filter(is_source).filter(lacks);
                    steps.extend(useful.map(|source| Action::Repair { puller: replica, source }));
                }
                Standing::Copy { .. } if others(replica).iter().all(is_source) => {
                    steps.push(Action::BeginJoin(replica))
                }
                Standing::Copy { is_vouched_for } => {
                    let is_emptied = |&other: &usize| matches!(state.standings[other], Standing::Joining(_));
                    let both_answer = self != Self::EmptiedDiskDoesNotAnswer || !others(replica).iter().any(is_emptied);
                    let may_count = both_answer && (is_vouched_for || self == Self::NobodyHasToVouch);
                    steps.extend(may_count.then_some(Action::CountAsItIs(replica)));
                }
                Standing::Snapshot => {
                    let is_exposed = others(replica).iter().any(|&other| state.has_write[other]);
                    if is_exposed || others(replica).iter().all(is_source) {
                        steps.push(Action::BeginJoin(replica));
                    } else if self == Self::SnapshotTakesAnEmptiedDisksWord {
                        steps.push(Action::CountAsItIs(replica));
                    }
                }
                Standing::Joining(left) => {
                    let lacks_a_source = !others(replica).iter().all(is_source);
                    if lacks_a_source && state.is_joining_as_copy[replica] && self != Self::BegunJoinMustEnd {
                        steps.push(Action::CountAsItIs(replica));
                    }
                    let due = sources.filter(is_source).filter(|&source| left[source]);
                    steps.extend(due.map(|source| Action::Pull { puller: replica, source }));
                }
            }
        }
        steps
    }
}

impl Model for Copies {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            standings: [Standing::Counts; 3],
            has_write: [true, true, false],
            mishaps: 0,
            losses: 0,
            is_joining_as_copy: [false; 3],
            has_backup: false,
            has_snapshot: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.steps(state));
        for replica in (0..3).filter(|_| state.mishaps < 3) {
            actions.push(Action::Empty(replica));
            actions.extend((!state.has_snapshot).then_some(Action::Restore(replica)));
            actions.extend((!state.has_snapshot && !state.has_backup).then_some(Action::RollBack(replica)));
            actions.extend(state.counts(replica).then_some(Action::Move(replica)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Move(replica) => state.suffer(replica, Standing::Copy { is_vouched_for: true }, false),
            Action::Restore(replica) => {
                state.has_backup = true;
                state.suffer(replica, Standing::Copy { is_vouched_for: *self == Self::NoteVouchesForABackup }, true)
            }
            Action::RollBack(replica) => {
                state.has_snapshot = true;
                state.suffer(replica, Standing::Snapshot, true)
            }
            Action::Empty(replica) => state.suffer(replica, from_both(replica), true),
            Action::Repair { puller, .. } => state.has_write[puller] = true,
            Action::BeginJoin(replica) => {
                state.is_joining_as_copy[replica] = state.standings[replica] == Standing::Copy { is_vouched_for: true };
                state.standings[replica] = from_both(replica);
            }
            Action::Pull { puller, source } => {
                let Standing::Joining(mut left) = state.standings[puller] else { return None };
                left[source] = false;
                state.has_write[puller] |= state.has_write[source];
                state.standings[puller] = if left.contains(&true) { Standing::Joining(left) } else { Standing::Counts };
                state.is_joining_as_copy[puller] &= !state.counts(puller);
            }
            Action::CountAsItIs(replica) => {
                (state.standings[replica], state.is_joining_as_copy[replica]) = (Standing::Counts, false)
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RIGHT_ANSWERS, |_, state: &State| {
                (0..3).filter(|&replica| state.counts(replica) && !state.has_write[replica]).count() < 2
            }),
            Property::always(HEALS, |model: &Self, state: &State| state.losses > 1 || !model.is_stuck(state)),
            Property::sometimes("two lost replicas wait for an operator", |model: &Self, state: &State| {
                state.losses == 2 && model.is_stuck(state)
            }),
        ]
    }
}

impl Copies {
    fn is_stuck(self, state: &State) -> bool {
        self.steps(state).is_empty() && !(0..3).all(|replica| state.counts(replica))
    }
}

const RIGHT_ANSWERS: &str = "every quorum has the write";
const HEALS: &str = "all count again if at most one replica has lost anything";

#[test]
fn no_write_is_lost_in_silence_and_whole_copies_go_on() {
    let checker = Copies::Sound.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_broken_variant_is_caught() {
    for (model, property) in [
        (Copies::EmptiedDiskDoesNotAnswer, HEALS),
        (Copies::BegunJoinMustEnd, HEALS),
        (Copies::NobodyHasToVouch, RIGHT_ANSWERS),
        (Copies::NoteVouchesForABackup, RIGHT_ANSWERS),
        (Copies::SnapshotTakesAnEmptiedDisksWord, RIGHT_ANSWERS),
    ] {
        println!("{:?}", model.checker().spawn_bfs().join().assert_any_discovery(property).into_actions());
    }
}
