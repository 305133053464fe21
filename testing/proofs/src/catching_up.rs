//! A right is taken away while nodes come and go, in three sites of two nodes.
//!
//! The change is acknowledged once every node has it or is away, and a majority of the sites has it. A node that was away
//! is not caught up until it has pulled from one that is, or from all nodes of a majority of the sites. No node that is
//! caught up may then lack the change. That a node notices its absence before the others do is assumed.
//!
//! Two nodes have stand-ins, or no place. They are left out by a node that has read the registers, where a change is before it is spread.

use stateright::{Checker, Model, Property};

const SITES: [u8; 3] = [0b00_00_11, 0b00_11_00, 0b11_00_00];
const NODES: usize = 6;
const ALL: u8 = (1 << NODES) - 1;
/// The pulls of only this node are followed one by one. The others make theirs all at once.
const WATCHED: usize = 0;
const ABSENT: u8 = 0b10_10_00;
/// They are in the masks like one more node.
const REGISTERS: u8 = 1 << NODES;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    WaitForEveryNode,
    MostSitesHaveTheChange,
    WitnessIsCaughtUp,
    PullFromWholeSites,
    AbsenceVoidsPulls,
    ReadRegisters,
}

/// Each set of nodes is a mask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    away: u8,
    caught_up: u8,
    has_change: u8,
    pulled: u8,
    is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Leave(usize),
    Return(usize),
    Push(usize),
    Acknowledge,
    PullOne(usize),
    PullAll(usize),
    ReadRegisters,
}

struct CatchingUp(Option<Rule>);

impl CatchingUp {
    fn has(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }

    fn is_enough(&self, pulled: u8) -> bool {
        let pulled = if pulled & REGISTERS != 0 || !self.has(Rule::ReadRegisters) { pulled | ABSENT } else { pulled };
        let is_covered = |&&site: &&u8| match self.has(Rule::PullFromWholeSites) {
            true => pulled & site == site,
            false => pulled & site != 0,
        };
        SITES.iter().filter(is_covered).count() >= 2
    }

    fn pull(&self, state: &mut State, node: u8, (from, in_all): (u8, u8)) {
        state.has_change |= if state.has_change & from != 0 { node } else { 0 };
        if from & state.caught_up != 0 || !self.has(Rule::WitnessIsCaughtUp) || self.is_enough(in_all | node) {
            state.caught_up |= node;
        }
    }
}

impl Model for CatchingUp {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { caught_up: ALL, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        let kinds = [Action::Leave, Action::Return, Action::Push, Action::PullOne, Action::PullAll];
        actions.extend(
            kinds.into_iter().flat_map(|kind| (0..NODES).map(kind)).chain([Action::Acknowledge, Action::ReadRegisters]),
        );
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, present) = (*before, ALL & !before.away);
        let if_present = |node: usize| Some(1 << node).filter(|node| present & node != 0);
        match action {
            Action::Leave(node) => {
                (state.away, state.caught_up) = (state.away | 1 << node, state.caught_up & !(1 << node));
                if node == WATCHED && self.has(Rule::AbsenceVoidsPulls) {
                    state.pulled = 0;
                }
            }
            Action::Return(node) => state.away &= !(1 << node),
            Action::Push(node) => {
                state.has_change |= REGISTERS | if_present(node).filter(|_| !state.is_acknowledged)?
            }
            Action::Acknowledge => {
                let sites = SITES.iter().filter(|&site| state.has_change & site != 0).count();
                let is_everywhere = present & !state.has_change == 0 || !self.has(Rule::WaitForEveryNode);
                (is_everywhere && sites > usize::from(self.has(Rule::MostSitesHaveTheChange))).then_some(())?;
                state.is_acknowledged = true;
            }
            Action::PullOne(peer) => {
                let (node, peer) = (if_present(WATCHED)?, if_present(peer)?);
                state.pulled |= peer;
                self.pull(&mut state, node, (peer, before.pulled | peer));
            }
            Action::ReadRegisters => {
                state.pulled |= REGISTERS;
                self.pull(&mut state, if_present(WATCHED)?, (REGISTERS, before.pulled | REGISTERS));
            }
            Action::PullAll(node) => self.pull(&mut state, if_present(node)?, (present, present)),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the right has ended", |_, it: &State| {
                !it.is_acknowledged || it.caught_up & !it.has_change == 0
            }),
            Property::sometimes("two sites go on", |_, it: &State| {
                it.is_acknowledged && it.caught_up == ALL & !SITES[2]
            }),
        ]
    }
}

#[test]
fn no_node_that_is_caught_up_lacks_an_acknowledged_change() {
    CatchingUp(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        WaitForEveryNode,
        MostSitesHaveTheChange,
        WitnessIsCaughtUp,
        PullFromWholeSites,
        AbsenceVoidsPulls,
        ReadRegisters,
    ] {
        CatchingUp(Some(rule)).checker().spawn_bfs().join().assert_any_discovery("the right has ended");
    }
}
