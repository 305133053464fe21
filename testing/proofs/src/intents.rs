//! A plain write to a move's new set has failed, and may show at any time. A swap closes the key in the old shard with two of
//! its three replicas, and copies it. Meanwhile an earlier swap and an earlier plain write may still reach that shard.
//!
//! The intent is a linearizable register here. Any call may reach any replica late, or never.

use stateright::{Checker, Model, Property};

const SWAPPER: usize = 0;
const CLOSER: usize = 1;
const CLOSERS_BALLOT: u8 = 4;
const IS_FINAL: &str = "the copy has all that the old shard acknowledges or shows";
const STAYS: &str = "a failed write undoes no later swap";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Value {
    #[default]
    First,
    Plain,
    Swapped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Held {
    time: u8,
    value: Value,
    is_settled: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    held: Held,
    promised: u8,
    is_sealed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Proposer {
    #[default]
    Idle,
    Preparing {
        ballot: u8,
        promises: u8,
        base: Held,
        has_met_seal: bool,
    },
    Accepting {
        entry: Held,
        votes: [bool; 3],
    },
    Chosen(Value),
    Left,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    old: [Replica; 3],
    has_intent: bool,
    has_failed: bool,
    swap_follows_the_failure: bool,
    proposers: [Proposer; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Declare,
    FailInNewSet,
    Seal(usize),
    PlainWrite(usize),
    Repair(usize, usize),
    Begin(usize, u8),
    Call(usize, usize),
    Propose(usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    WriteSkipsItsIntent,
    SwapOverlooksTheIntent,
    SwapBuildsOnAClosedKey,
    UnsealedReplicaVotesToClose,
    PlainWritePassesTheFloor,
}

struct Intents(Option<Flaw>);

impl Intents {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn call(&self, (who, at): (usize, usize), proposer: &mut Proposer, replica: &mut Replica) -> Option<()> {
        match proposer {
            Proposer::Preparing { ballot, promises, base, has_met_seal }
                if *promises < 2 && *ballot > replica.promised.max(replica.held.time) =>
            {
                replica.promised = *ballot;
                (*promises, *base) = (*promises + 1, replica.held.max(*base));
                *has_met_seal |= replica.is_sealed;
            }
            Proposer::Accepting { entry, votes } if entry.time >= replica.promised.max(replica.held.time) => {
                replica.held = *entry;
                votes[at] = who == SWAPPER || replica.is_sealed || self.has(Flaw::UnsealedReplicaVotesToClose);
                if votes.iter().filter(|&&it| it).count() == 2 {
                    *proposer = Proposer::Chosen(entry.value);
                }
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Intents {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Declare, FailInNewSet, Propose(SWAPPER), Propose(CLOSER), Begin(CLOSER, CLOSERS_BALLOT)]);
        actions.extend([CLOSERS_BALLOT - 1, CLOSERS_BALLOT + 1].map(|ballot| Begin(SWAPPER, ballot)));
        for at in 0..3 {
            actions.extend([Seal(at), PlainWrite(at), Call(SWAPPER, at), Call(CLOSER, at)]);
            actions.extend((0..3).map(|from| Repair(from, at)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Declare => state.has_intent = true,
            Action::FailInNewSet if state.has_intent || self.has(Flaw::WriteSkipsItsIntent) => state.has_failed = true,
            Action::Seal(at) => state.old[at].is_sealed = true,
            Action::PlainWrite(at) => {
                let time = if self.has(Flaw::PlainWritePassesTheFloor) { CLOSERS_BALLOT + 2 } else { 1 };
                state.old[at].held = before.old[at].held.max(Held { time, value: Value::Plain, is_settled: false });
            }
            Action::Repair(from, to) => state.old[to].held = before.old[to].held.max(before.old[from].held),
            Action::Begin(who, ballot) if state.proposers[who] == Proposer::Idle => {
                let may_begin = match who {
                    CLOSER => state.has_intent && state.old.iter().filter(|it| it.is_sealed).count() >= 2,
                    _ => !state.has_intent || self.has(Flaw::SwapOverlooksTheIntent),
                };
                state.swap_follows_the_failure |= who == SWAPPER && state.has_failed;
                let (promises, base, has_met_seal) = Default::default();
                state.proposers[who] =
                    may_begin.then_some(Proposer::Preparing { ballot, promises, base, has_met_seal })?;
            }
            Action::Call(who, at) => self.call((who, at), &mut state.proposers[who], &mut state.old[at])?,
            Action::Propose(who) => {
                let Proposer::Preparing { ballot, promises: 2, base, has_met_seal } = state.proposers[who] else {
                    return None;
                };
                let looks_again = who == SWAPPER && has_met_seal && base.is_settled;
                let value = if who == SWAPPER { Value::Swapped } else { base.value };
                let entry = Held { time: ballot, value, is_settled: who == CLOSER };
                state.proposers[who] = match looks_again && state.has_intent && !self.has(Flaw::SwapBuildsOnAClosedKey)
                {
                    true => Proposer::Left,
                    false => Proposer::Accepting { entry, votes: [false; 3] },
                };
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_acknowledged(state: &State) -> bool {
            matches!(state.proposers[SWAPPER], Proposer::Chosen(_))
        }
        let is_final = |_: &Self, state: &State| {
            let Proposer::Chosen(copy) = state.proposers[CLOSER] else { return true };
            let newest = state.old.iter().map(|it| it.held).max().unwrap_or_default();
            newest.value == copy && (copy == Value::Swapped || !is_acknowledged(state))
        };
        vec![
            Property::always(IS_FINAL, is_final),
            Property::always(STAYS, |_, it: &State| !(it.swap_follows_the_failure && is_acknowledged(it))),
            Property::sometimes("a swap is copied", |_, it: &State| {
                it.proposers == [Proposer::Chosen(Value::Swapped); 2]
            }),
            Property::sometimes("a swap leaves", |_, it: &State| it.proposers[SWAPPER] == Proposer::Left),
        ]
    }
}

#[test]
fn a_key_that_a_quorum_has_closed_is_final() {
    Intents(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (flaw, property) in [
        (Flaw::WriteSkipsItsIntent, STAYS),
        (Flaw::SwapOverlooksTheIntent, STAYS),
        (Flaw::SwapBuildsOnAClosedKey, IS_FINAL),
        (Flaw::UnsealedReplicaVotesToClose, IS_FINAL),
        (Flaw::PlainWritePassesTheFloor, IS_FINAL),
    ] {
        Intents(Some(flaw)).checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
