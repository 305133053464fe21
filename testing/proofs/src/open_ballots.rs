//! A step that goes by a bucket's old settings takes effect before their change has been answered, or never.
//!
//! One key lies on three replicas. The stale step, the change and a reader who settles the key each reach any replica at
//! any time, or never, so any one may be away. Meanwhile repair copies entries, and watermarks pass and purge the promises.

use cobble_model::{
    Stamp, UploadId, Watermark,
    mutation::{self, rule},
    open_ballots::{self, LastBallot},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const REPLICAS: usize = 3;
const STEP: usize = 0;
const READER: usize = 1;
const CHANGE: usize = 2;

/// The time of an entry's ballot, and whether the stale step is in it.
type Held = (u8, bool);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    is_sealed: bool,
    promise: u8,
    held: Held,
    /// Whether its entry arrived below a promise that had not seen it.
    is_late: bool,
    resolved: u8,
}

impl Replica {
    fn merge(&mut self, entry: Held) {
        if entry > self.held {
            (self.held, self.is_late) = (entry, entry.0 < self.promise);
        }
    }

    fn vote(self) -> Option<Held> {
        Some(self.held).filter(|_| !self.is_late || self.promise <= self.resolved)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Proposer {
    /// Replicas, as bits.
    promised: u8,
    accepted: u8,
    base: Held,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    proposers: [Proposer; 3],
    closed: u8,
    /// The first answer to the change's survey, and the verdict after the second.
    surveyed: Option<(usize, Replica)>,
    open_ballot: Option<Option<u64>>,
    /// Whether a read could return the old version, at some time after the change had been answered.
    was_still_current: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Prepare { who: usize, at: usize },
    Accept { who: usize, at: usize },
    Survey(usize),
    Repair { from: usize, to: usize },
    Close(u8),
    Resolve(usize),
    Purge(usize),
}

struct OpenBallots {
    ballots: [u8; 3],
    without: Option<&'static str>,
}

fn open_ballot(quorum: [Replica; 2]) -> Option<u64> {
    let last = |it: Replica| {
        let held = Some(Stamp::swapped(it.held.0.into(), UploadId(0)));
        (it.promise > 0).then_some(LastBallot { promised: it.promise.into(), held })
    };
    open_ballots::open_ballot(&quorum.map(|it| (last(it), Watermark::at(it.resolved.into())))).map(|it| it.time)
}

impl State {
    fn is_answered(&self) -> bool {
        self.open_ballot == Some(None) || self.proposers[CHANGE].accepted.count_ones() >= 2
    }

    /// Whether some quorum votes for an entry that has the step, or lacks it. Repair stands for a read's write-back.
    fn may_read(&self, has_step: bool) -> bool {
        let votes = self.replicas.map(Replica::vote);
        (0..REPLICAS).any(|at| votes[at] == votes[(at + 1) % REPLICAS] && votes[at].is_some_and(|it| it.1 == has_step))
    }
}

impl Model for OpenBallots {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Close(self.ballots[STEP]), Close(self.ballots[READER])]);
        for at in 0..REPLICAS {
            actions
                .extend([STEP, READER, CHANGE].into_iter().flat_map(|who| [Prepare { who, at }, Accept { who, at }]));
            actions.extend((0..REPLICAS).map(|from| Repair { from, to: at }).chain([
                Survey(at),
                Resolve(at),
                Purge(at),
            ]));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let _broken = self.without.map(mutation::without);
        let mut state = before.clone();
        let require = |holds: bool| holds.then_some(());
        match action {
            Action::Prepare { who, at } => {
                let (proposer, replica, time) = (&mut state.proposers[who], &mut state.replicas[at], self.ballots[who]);
                require(
                    proposer.promised.count_ones() < 2
                        && (who != CHANGE || state.open_ballot.flatten().is_some_and(|least| least < time.into())),
                )?;
                require(time > replica.promise.max(replica.held.0).max(state.closed))?;
                replica.promise = time;
                if who != STEP || !replica.is_sealed || !rule("step_heeds_a_later_seal") {
                    (proposer.promised, proposer.base) = (proposer.promised | 1 << at, proposer.base.max(replica.held));
                }
            }
            Action::Accept { who, at } => {
                let (proposer, replica, time) = (&mut state.proposers[who], &mut state.replicas[at], self.ballots[who]);
                require(proposer.promised.count_ones() == 2)?;
                require(time >= replica.promise.max(replica.held.0) && time > state.closed)?;
                replica.merge((time, who == STEP || proposer.base.1));
                proposer.accepted |= u8::from(who == CHANGE) << at;
            }
            Action::Survey(at) => {
                require(state.open_ballot.is_none() && state.surveyed.is_none_or(|(first, _)| first != at))?;
                state.replicas[at].is_sealed |= rule("survey_of_ballots_seals_first");
                match state.surveyed.take() {
                    Some((_, first)) => state.open_ballot = Some(open_ballot([first, state.replicas[at]])),
                    None => state.surveyed = Some((at, state.replicas[at])),
                }
            }
            Action::Repair { from, to } => state.replicas[to].merge(before.replicas[from].held),
            Action::Close(time) => state.closed = state.closed.max(time),
            Action::Resolve(at) => {
                before.replicas.iter().for_each(|it| state.replicas[at].merge(it.held));
                state.replicas[at].resolved = state.closed;
            }
            Action::Purge(at) => {
                require(state.replicas.iter().all(|it| it.resolved >= state.replicas[at].promise))?;
                state.replicas[at].promise = 0;
            }
        }
        state.was_still_current |= state.is_answered() && state.may_read(false);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, it: &State| !(it.was_still_current && it.may_read(true))),
            Property::sometimes("the step lies on a replica that the change has never reached", |_, it: &State| {
                it.was_still_current && it.replicas.iter().any(|it| it.held.1 && !it.is_sealed)
            }),
        ]
    }
}

const SAFE: &str = "what is current after the change is not replaced by the stale step";

/// A proposer that is outbid bids again, which the other orders of ballots stand for. A ballot of 0 gets no promise.
const WITHOUT_THE_READER: [[u8; 3]; 2] = [[1, 0, 2], [2, 0, 1]];
const WITH_THE_READER: [[u8; 3]; 6] = [[1, 2, 3], [2, 1, 3], [1, 3, 2], [2, 3, 1], [3, 1, 2], [3, 2, 1]];

fn check(ballots: [u8; 3]) {
    let checked = OpenBallots { ballots, without: None }.checker().spawn_dfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_no_discovery(SAFE);
    if ballots[CHANGE] > ballots[STEP] {
        checked.assert_properties();
    }
}

#[test]
fn a_stale_step_takes_effect_before_the_answer_or_never() {
    WITHOUT_THE_READER.into_iter().for_each(check);
}

#[test]
#[ignore = "takes a minute"]
fn also_beside_a_reader_who_settles_the_key() {
    WITH_THE_READER.into_iter().for_each(check);
}

#[test]
fn each_rule_of_open_ballots_is_needed() {
    for rule in [
        "step_heeds_a_later_seal",
        "survey_of_ballots_seals_first",
        "burial_passes_the_promise",
        "unanswered_promise_is_open",
        "entry_on_one_replica_is_open",
        "ballot_is_open_until_a_quorum_has_resolved_it",
    ] {
        let breaks = |model: OpenBallots| {
            model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join().discovery(SAFE).is_some()
        };
        assert!(
            WITHOUT_THE_READER.into_iter().map(|ballots| OpenBallots { ballots, without: Some(rule) }).any(breaks),
            "nothing breaks without {rule}"
        );
    }
}
