//! Lookups of one register beside changes of it, each of which may stop for good between any two steps.
//!
//! Any message may be lost or late, and repair carries promises and accepted values apart, so it may copy a value past
//! a later promise. A change adds its own mark to the value. All that is ever returned must be one history, and a lookup
//! must return at least what had been returned when it began.
//!
//! Lookups share their ballots, so whatever one of them has sent may be delivered at any later time, and any quorum's
//! answers may be acted on. A lookup of release 0.2 is a change that adds no mark.

use std::collections::BTreeSet;

use cobble_model::{
    Ballot, Epoch, NodeId, Placement, mutation,
    quorum::is_quorum,
    register::{Acceptor, Latest, finishing_after, judge},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

/// The fourth takes the place of the first, if the partition moves.
const NODES: usize = 4;

/// The marks of the changes that led to it, one bit each.
type Value = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    promise: Ballot,
    accepted: Option<(Ballot, Value)>,
}

impl Replica {
    fn promised(self) -> Ballot {
        self.accepted.map_or(self.promise, |(ballot, _)| ballot.max(self.promise))
    }

    fn promise(&mut self, ballot: Ballot) {
        if ballot.round > self.promised().round {
            self.promise = ballot;
        }
    }

    fn merge(&mut self, accepted: Option<(Ballot, Value)>) {
        if accepted.map(|(ballot, _)| ballot) > self.accepted.map(|(ballot, _)| ballot) {
            self.accepted = accepted;
        }
    }
}

/// The answers to one round of calls.
type Answers = [Option<Replica>; NODES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Event {
    None,
    /// The third replica loses its disk, and joins again.
    Join,
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Before,
    Moving,
    After,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; NODES],
    stage: Stage,
    /// The promises that each change has had, until it proposes.
    changes: [Option<Answers>; 2],
    /// The finishing ballots that have been bid.
    bids: BTreeSet<Ballot>,
    /// What has been proposed, and the replicas that have accepted it, a bit each.
    proposals: Vec<(Ballot, Value, u8)>,
    /// The answers of the look that is under way, and all that was chosen when it began.
    look: Option<(Answers, Value)>,
    /// All that has been chosen, which is the most that anybody can have been told.
    chosen: BTreeSet<(Ballot, Value)>,
    is_wrong: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Prepare { change: usize, node: usize },
    Bid { ballot: Ballot, node: usize },
    Accept { proposal: usize, node: usize },
    Look { nodes: u8 },
    CopyPromise { from: usize, to: usize },
    CopyValue { from: usize, to: usize },
    NextStage,
}

#[derive(Clone)]
struct Registers {
    /// What each change adds.
    marks: [Value; 2],
    /// How many different finishing ballots may be bid.
    bids: usize,
    event: Event,
    /// Whether the answers of one look are all of one moment, which keeps a larger case within seconds.
    looks_at_once: bool,
    /// The pairs of nodes along which repair may copy.
    repair: &'static [(usize, usize)],
    without: Option<&'static str>,
}

fn ballot_of(change: usize) -> Ballot {
    Ballot { round: 2 + 2 * change as u64, random: 0 }
}

impl Registers {
    fn placement(&self, stage: Stage) -> Placement {
        let [old, new] = [[0, 1, 2], [3, 1, 2]].map(|nodes| nodes.map(|node| NodeId([node; 32])));
        match (self.event, stage) {
            (Event::Move, Stage::Moving) => Placement { old: Some(old), ..Placement::settled(Epoch(1), new) },
            (Event::Move, Stage::After) => Placement::settled(Epoch(1), new),
            _ => Placement::settled(Epoch(1), old),
        }
    }

    fn is_quorum(&self, state: &State, has: impl Fn(usize) -> bool) -> bool {
        is_quorum(&self.placement(state.stage), |node| has(node.0[0].into()))
    }

    /// Acts on a quorum's answers, as a lookup does that began when `known` had been chosen.
    fn conclude(&self, state: &mut State, answers: Answers, known: Value) {
        let Some((latest, value)) = answers.iter().flatten().filter_map(|it| it.accepted).max() else {
            return state.is_wrong |= known != 0;
        };
        // It may be returned as soon as it is chosen, or gossip says so.
        state.is_wrong |= value & known != known;
        let acceptor = |it: &Replica| Acceptor { promised: it.promised(), accepted: it.accepted.map(|it| it.0) };
        match judge(latest, &answers.iter().flatten().map(acceptor).collect::<Vec<_>>()) {
            Latest::Chosen => _ = state.chosen.insert((latest, value)),
            Latest::Acceptable(ballot) => state.propose(ballot, value),
            Latest::Behind(promised) if state.bids.len() < self.bids => {
                state.bids.insert(finishing_after(promised.round, latest));
            }
            Latest::Behind(_) => {}
        }
    }

    /// A learner, or a replica with an empty disk, pulls from two others in one step. Votes from before count no longer.
    fn next_stage(&self, state: &mut State) -> Option<()> {
        let (stage, pull) = match (self.event, state.stage) {
            (Event::Join, Stage::Before) => (Stage::After, Some((2, [0, 1]))),
            (Event::Move, Stage::Before) => (Stage::Moving, None),
            (Event::Move, Stage::Moving) => (Stage::After, Some((3, [0, 1]))),
            _ => return None,
        };
        let is_void = |node| self.event == Event::Move || node == 2;
        if self.event == Event::Join {
            state.replicas[2] = Replica::default();
        }
        if let Some((node, sources)) = pull {
            for Replica { promise, accepted } in sources.map(|source| state.replicas[source]) {
                state.replicas[node].promise = state.replicas[node].promise.max(promise);
                state.replicas[node].merge(accepted);
            }
        }
        for node in (0..NODES).filter(|&node| is_void(node)) {
            let looked = state.look.iter_mut().map(|(answers, _)| answers);
            state.changes.iter_mut().flatten().chain(looked).for_each(|answers| answers[node] = None);
            state.proposals.iter_mut().for_each(|(_, _, accepts)| *accepts &= !(1 << node));
        }
        state.stage = stage;
        Some(())
    }
}

impl State {
    fn propose(&mut self, ballot: Ballot, value: Value) {
        if let Err(at) = self.proposals.binary_search_by_key(&(ballot, value), |it| (it.0, it.1)) {
            self.proposals.insert(at, (ballot, value, 0));
        }
    }

    fn is_one_history(&self) -> bool {
        let mut pairs = self.chosen.iter().zip(self.chosen.iter().skip(1));
        let is_in_order = pairs.all(|(&(a, earlier), &(b, later))| a.round < b.round && later & earlier == earlier);
        is_in_order && !self.is_wrong
    }
}

impl Model for Registers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (replicas, bids, proposals, look, chosen, is_wrong) = Default::default();
        let changes = [Some(Answers::default()); 2];
        let empty = State { replicas, stage: Stage::Before, changes, bids, proposals, look, chosen, is_wrong };
        let mut written = empty.clone();
        written.replicas[..3].iter_mut().for_each(|replica| replica.accepted = Some((Ballot::default(), 4)));
        written.chosen.insert((Ballot::default(), 4));
        vec![if self.bids > 1 { written } else { empty }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in self.placement(state.stage).voters().map(|node| usize::from(node.0[0])) {
            actions.extend((0..2).map(|change| Action::Prepare { change, node }));
            actions.extend(state.bids.iter().map(|&ballot| Action::Bid { ballot, node }));
            actions.extend((0..state.proposals.len()).map(|proposal| Action::Accept { proposal, node }));
            actions.extend((!self.looks_at_once).then_some(Action::Look { nodes: 1 << node }));
        }
        let is_quorum = |&nodes: &u8| self.looks_at_once && self.is_quorum(state, |node| nodes & 1 << node != 0);
        let voters = self.placement(state.stage).voters().fold(0, |all, node| all | 1 << node.0[0]);
        actions.extend(
            (0..=voters).filter(|nodes| nodes & !voters == 0).filter(is_quorum).map(|nodes| Action::Look { nodes }),
        );
        for &(from, to) in self.repair {
            actions.extend([Action::CopyPromise { from, to }, Action::CopyValue { from, to }]);
        }
        actions.push(Action::NextStage);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let _without = self.without.map(mutation::without);
        let mut state = before.clone();
        match action {
            Action::Prepare { change, node } => {
                let (ballot, mut answers) = (ballot_of(change), state.changes[change]?);
                state.replicas[node].promise(ballot);
                (answers[node].is_none() && state.replicas[node].promised() == ballot).then_some(())?;
                answers[node] = Some(state.replicas[node]);
                state.changes[change] = Some(answers);
                if self.is_quorum(&state, |node| answers[node].is_some()) {
                    let latest = answers.iter().flatten().filter_map(|it| it.accepted).max();
                    state.propose(ballot, latest.map_or(0, |(_, value)| value) | self.marks[change]);
                    state.changes[change] = None;
                }
            }
            Action::Bid { ballot, node } => state.replicas[node].promise(ballot),
            Action::Accept { proposal, node } => {
                let (ballot, value, accepts) = state.proposals[proposal];
                (ballot >= state.replicas[node].promised()).then_some(())?;
                state.replicas[node].merge(Some((ballot, value)));
                let accepts = accepts | 1 << node;
                state.proposals[proposal].2 = accepts;
                if self.is_quorum(&state, |node| accepts & 1 << node != 0) {
                    state.chosen.insert((ballot, value));
                }
            }
            Action::Look { nodes } => {
                let known = state.chosen.last().map_or(0, |&(_, value)| value);
                let (mut answers, known) = state.look.take().unwrap_or((Answers::default(), known));
                for node in (0..NODES).filter(|node| nodes & 1 << node != 0) {
                    answers[node].replace(state.replicas[node]).is_none().then_some(())?;
                }
                match self.is_quorum(&state, |node| answers[node].is_some()) {
                    true => self.conclude(&mut state, answers, known),
                    false => state.look = Some((answers, known)),
                }
            }
            Action::CopyPromise { from, to } => {
                state.replicas[to].promise = state.replicas[to].promise.max(state.replicas[from].promise);
            }
            Action::CopyValue { from, to } => state.replicas[to].merge(before.replicas[from].accepted),
            Action::NextStage => self.next_stage(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one history", |_, state: &State| state.is_one_history()),
            Property::sometimes("a finishing ballot wins", |_, state: &State| {
                state.chosen.iter().any(|(ballot, _)| state.bids.contains(ballot))
            }),
        ]
    }
}

impl Registers {
    /// It must be sound, and go wrong without each of these rules.
    fn check(self, rules: &[&'static str]) {
        let checker = |without| Self { without, ..self.clone() }.checker().threads(4);
        checker(None).spawn_dfs().join().assert_properties();
        for &rule in rules {
            let broken = checker(Some(rule)).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
            assert!(broken.discovery("one history").is_some(), "it is sound without {rule:?}");
        }
    }
}

const TWO_CHANGES: Registers =
    Registers { marks: [1, 2], bids: 1, event: Event::None, looks_at_once: false, repair: &[], without: None };

#[test]
fn a_lookup_returns_no_value_that_repair_has_copied_past_a_promise() {
    let repair = &[(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];
    Registers { repair, ..TWO_CHANGES }
        .check(&["copy_past_a_promise_is_no_vote", "finishing_ballot_needs_its_promises"]);
}

#[test]
fn lookups_that_have_seen_different_values_never_share_a_ballot() {
    Registers { bids: 2, looks_at_once: true, repair: &[(0, 1)], ..TWO_CHANGES }
        .check(&["finishing_ballot_names_its_value"]);
}

#[test]
fn lookups_of_two_releases_agree() {
    Registers { marks: [1, 0], repair: &[(0, 1)], ..TWO_CHANGES }.check(&[]);
}

#[test]
fn lookups_are_right_while_a_replica_loses_its_disk_and_joins() {
    Registers { event: Event::Join, ..TWO_CHANGES }.check(&["copy_past_a_promise_is_no_vote"]);
}

#[test]
fn lookups_are_right_while_their_partition_moves() {
    Registers { event: Event::Move, looks_at_once: true, ..TWO_CHANGES }.check(&["copy_past_a_promise_is_no_vote"]);
}
