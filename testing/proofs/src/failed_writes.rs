//! A write fails while stamp clocks jump and nodes restart, in three sites of one node.
//!
//! Its stamp may lie on one replica, so once its error has been given, every write that begins must get a greater one.
//! Such a write goes by its gateway's clock under a lease, and otherwise by the clocks of a quorum. No wall clock is in
//! the model: a jump stands for whatever they do. That all monotonic clocks tick together is assumed.

use stateright::{Checker, Model, Property};

const NODES: usize = 3;
/// The gateways of the write that fails, and of the later one.
const FIRST: usize = 0;
const LATER: usize = 2;
/// In ticks.
const TERM: u8 = 2;
const RESERVATION: u8 = 4;
const JUMP: u8 = 9;
const TICKS: u8 = 3;
const JUMPS: u8 = 1;
const RESTARTS: u8 = 1;
/// The search ends after this many steps, if not sooner.
const MAX_STEPS: usize = 40_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ClockIsShared,
    StampIsCovered,
    WitnessHasReserved,
    LeaseRunsOut,
    ErrorIsHeld,
    DroppedWriteIsHeld,
    StartPassesTheReservation,
}

const RULES: [Rule; 7] = [
    Rule::ClockIsShared,
    Rule::StampIsCovered,
    Rule::WitnessHasReserved,
    Rule::LeaseRunsOut,
    Rule::ErrorIsHeld,
    Rule::DroppedWriteIsHeld,
    Rule::StartPassesTheReservation,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    clock: u8,
    reserved: u8,
    is_witness: bool,
    /// The ticks that its lease has left.
    lease: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Write {
    Unsent,
    Held { stamp: u8, ticks: u8 },
    Failed { stamp: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    /// How far the first gateway knows most sites to have come, and for how many ticks it has known that.
    witnessed: (u8, u8),
    write: Write,
    ticks: u8,
    jumps: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    Jump(usize),
    Reserve(usize),
    Hear {
        node: usize,
        from: usize,
    },
    Restart(usize),
    /// It becomes a witness by hearing both others, or without them.
    Rejoin(usize),
    GoOnAlone(usize),
    SendAlone,
    /// After telling the two replicas other than this one.
    SendWitnessed {
        without: usize,
    },
    Fail,
    /// The gateway stops waiting for the write, as on a full line, and answers with an error.
    GiveUp,
}

/// Holds the rules that are taken out.
struct FailedWrites(Vec<Rule>);

impl FailedWrites {
    fn has(&self, rule: Rule) -> bool {
        !self.0.contains(&rule)
    }

    fn vouched_by(&self, node: Node) -> u8 {
        if self.has(Rule::WitnessHasReserved) { node.clock.min(node.reserved) } else { node.clock }
    }

    fn hear(&self, state: &mut State, node: usize, from: usize) -> Option<()> {
        let witness = Some(state.nodes[from]).filter(|it| it.is_witness)?;
        let own = &mut state.nodes[node];
        own.clock = own.clock.max(if self.has(Rule::ClockIsShared) { witness.clock } else { 0 });
        own.lease = if own.is_witness && [FIRST, LATER].contains(&node) { TERM } else { 0 };
        let most = self.vouched_by(*own).min(self.vouched_by(witness));
        if node == FIRST && own.is_witness && state.write == Write::Unsent && most > state.witnessed.0 {
            state.witnessed = (most, 0);
        }
        Some(())
    }

    fn send(&self, state: &mut State) {
        let (stamp, (witnessed, known_for)) = (state.nodes[FIRST].clock, state.witnessed);
        let ticks = if known_for >= TERM && stamp <= witnessed { 1 } else { TERM };
        state.write = Write::Held { stamp, ticks: if self.has(Rule::ErrorIsHeld) { ticks } else { 1 } };
        state.witnessed = (0, 0);
    }

    fn tick(&self, state: &mut State) {
        for node in &mut state.nodes {
            node.clock += 1;
            node.lease = node.lease.saturating_sub(self.has(Rule::LeaseRunsOut).into());
        }
        match &mut state.write {
            Write::Unsent => state.witnessed = (state.witnessed.0 + 1, TERM.min(state.witnessed.1 + 1)),
            Write::Held { ticks, .. } => *ticks = ticks.saturating_sub(1),
            Write::Failed { .. } => {}
        }
    }
}

fn others(node: usize) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |other| *other != node)
}

/// The least stamp that a write can get which begins now.
fn least_later_stamp(State { nodes, .. }: &State) -> Option<u8> {
    let by_a_quorum = (0..NODES).filter(|&without| others(without).all(|node| nodes[node].is_witness));
    let by_a_quorum = by_a_quorum.filter_map(|without| others(without).map(|node| nodes[node].clock).max());
    by_a_quorum.chain((nodes[LATER].lease > 0).then_some(nodes[LATER].clock)).min()
}

impl Model for FailedWrites {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut nodes = [Node { clock: JUMP, reserved: JUMP + RESERVATION, is_witness: true, lease: 0 }; NODES];
        [FIRST, LATER].into_iter().for_each(|gateway| nodes[gateway].lease = TERM);
        let (ticks, jumps, restarts) = (TICKS, JUMPS, RESTARTS);
        vec![State { nodes, witnessed: (JUMP, TERM), write: Write::Unsent, ticks, jumps, restarts }]
    }

    /// Once the stamp is fixed, a jump or a reservation can only help, and so can time after the error.
    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([SendAlone, Fail, GiveUp]);
        actions.extend((!matches!(state.write, Write::Failed { .. })).then_some(Tick));
        for node in 0..NODES {
            actions.extend([Jump(node), Reserve(node)].into_iter().filter(|_| state.write == Write::Unsent));
            actions.extend([Restart(node), Rejoin(node), GoOnAlone(node)]);
            actions.extend(others(node).map(|from| Hear { node, from }).chain([SendWitnessed { without: node }]));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        let require = |holds: bool| holds.then_some(());
        match action {
            Action::Tick => {
                state.ticks = state.ticks.checked_sub(1)?;
                self.tick(&mut state);
            }
            Action::Jump(node) => {
                state.jumps = state.jumps.checked_sub(1)?;
                state.nodes[node].clock += JUMP;
            }
            Action::Reserve(node) => {
                let node = Some(&mut state.nodes[node]).filter(|it| it.is_witness && it.reserved <= it.clock)?;
                node.reserved = node.clock + RESERVATION;
            }
            Action::Hear { node, from } => self.hear(&mut state, node, from)?,
            Action::Restart(node) => {
                // A gateway that stops gives no error.
                require(node != FIRST || !matches!(state.write, Write::Held { .. }))?;
                state.restarts = state.restarts.checked_sub(1)?;
                state.nodes[node] = Node { clock: 0, is_witness: false, lease: 0, ..state.nodes[node] };
                state.witnessed = if node == FIRST { (0, 0) } else { state.witnessed };
            }
            Action::Rejoin(node) => {
                require(!state.nodes[node].is_witness)?;
                others(node).try_for_each(|from| self.hear(&mut state, node, from))?;
                state.nodes[node].is_witness = true;
            }
            Action::GoOnAlone(node) => {
                let node = Some(&mut state.nodes[node]).filter(|it| !it.is_witness)?;
                let least = if self.has(Rule::StartPassesTheReservation) { node.reserved + TERM } else { 0 };
                (node.clock, node.is_witness) = (node.clock.max(least), true);
            }
            Action::SendAlone => {
                let Node { clock, lease, .. } = state.nodes[FIRST];
                let is_covered = lease > 0 && clock <= state.witnessed.0;
                require(state.write == Write::Unsent && (is_covered || !self.has(Rule::StampIsCovered)))?;
                self.send(&mut state);
            }
            Action::SendWitnessed { without } => {
                require(state.write == Write::Unsent)?;
                let stamp = state.nodes[FIRST].clock;
                for replica in others(without) {
                    let replica = Some(&mut state.nodes[replica]).filter(|it| it.is_witness)?;
                    replica.clock = replica.clock.max(stamp);
                    replica.reserved = replica.reserved.max(stamp);
                }
                self.send(&mut state);
            }
            Action::Fail => {
                let Write::Held { stamp, ticks: 0 } = state.write else { return None };
                state.write = Write::Failed { stamp };
            }
            Action::GiveUp => {
                let Write::Held { stamp, ticks } = state.write else { return None };
                require(ticks == 0 || !self.has(Rule::DroppedWriteIsHeld))?;
                state.write = Write::Failed { stamp };
            }
        }
        state.nodes[FIRST].lease *= u8::from(state.write == Write::Unsent);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, it: &State| match it.write {
                Write::Failed { stamp } => least_later_stamp(it).is_none_or(|later| later > stamp),
                _ => true,
            }),
            Property::sometimes("a write follows in one trip, after every kind of trouble", |_, it: &State| {
                matches!(it.write, Write::Failed { .. }) && it.nodes[LATER].lease > 0 && it.jumps + it.restarts == 0
            }),
        ]
    }
}

const SAFE: &str = "a later write passes the one that failed";

#[test]
fn a_write_that_has_failed_replaces_none_that_begins_later() {
    let checked = FailedWrites(Vec::new()).checker().target_state_count(MAX_STEPS).spawn_bfs().join();
    println!("{} states, {} steps", checked.unique_state_count(), checked.state_count());
    checked.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in RULES {
        let checker = FailedWrites(vec![rule]).checker().finish_when(stateright::HasDiscoveries::AnyFailures);
        assert!(checker.spawn_bfs().join().discovery(SAFE).is_some(), "{rule:?}");
    }
}

/// Release 0.3 had none of the rules: each gateway stamped by its own idea of the time.
#[test]
fn gateways_that_go_by_their_own_clocks_need_only_drift_or_a_restart_to_undo_a_write() {
    use Action::*;
    let checked = FailedWrites(RULES.into()).checker().finish_when(stateright::HasDiscoveries::AnyFailures);
    let checked = checked.spawn_bfs().join();
    checked.assert_discovery(SAFE, vec![Jump(FIRST), SendAlone, Tick, Fail]);
    checked.assert_discovery(
        SAFE,
        vec![SendAlone, Tick, Fail, Restart(LATER), GoOnAlone(LATER), Hear { node: LATER, from: 1 }],
    );
}
