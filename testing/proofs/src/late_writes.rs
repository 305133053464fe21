//! Known issues 720 and 721: what it would take to stop a write that has passed its gateway's last look at its rights.
//!
//! A write leaves for three replicas, and each message may take any time. A key is revoked meanwhile. Once that is acknowledged,
//! the write must have taken effect already, or never. The product has none of these cures.

use stateright::{Checker, Model, Property};

const QUORUMS: [u8; 3] = [0b011, 0b101, 0b110];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cure {
    None,
    /// Replicas refuse old stamps, as they do below a closed watermark, and a revocation waits for that long.
    AgeLimit,
    /// Calls say how recent the gateway's rights are, and a revocation waits until a quorum refuses older ones.
    ReplicasJudge,
    /// That quorum also finishes the write if it holds it. Otherwise it notes that the write is void, and readers drop it.
    ReplicasSettle,
}

/// Each set of replicas is a mask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    is_sent: bool,
    /// A gateway that was frozen with its clocks has sent it after the revocation.
    is_sent_late: bool,
    holders: u8,
    refusing: u8,
    is_void: bool,
    is_revoked: bool,
    /// Reads that began after the revocation.
    was_absent: bool,
    has_appeared: bool,
    has_appeared_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Send,
    Arrive(u8),
    Revoke(u8),
    Read(u8),
}

impl Model for Cure {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(if state.is_sent { [1, 2, 4].map(Action::Arrive) } else { [Action::Send; 3] });
        actions.extend(QUORUMS.map(if state.is_revoked { Action::Read } else { Action::Revoke }));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Send => (state.is_sent, state.is_sent_late) = (true, state.is_revoked),
            Action::Arrive(replica) => state.holders |= replica & !state.refusing,
            Action::Revoke(quorum) => {
                state.is_revoked = true;
                state.refusing = match self {
                    Self::None => 0,
                    Self::AgeLimit => 0b111,
                    Self::ReplicasJudge | Self::ReplicasSettle => quorum,
                };
                if *self == Self::ReplicasSettle {
                    state.is_void = state.holders & quorum == 0;
                    state.holders |= if state.is_void { 0 } else { quorum };
                }
            }
            Action::Read(quorum) if state.holders & quorum == 0 || state.is_void => state.was_absent = true,
            Action::Read(quorum) => {
                state.holders |= quorum;
                state.has_appeared |= state.was_absent && !state.is_sent_late;
                state.has_appeared_late |= state.is_sent_late;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HELD_UP, |_, it: &State| !it.has_appeared),
            Property::always(FROZEN, |_, it: &State| !it.has_appeared_late),
        ]
    }
}

const HELD_UP: &str = "a write that was held up does not appear";
const FROZEN: &str = "nor does one of a gateway that was frozen";

#[test]
fn to_refuse_late_messages_is_not_enough_since_a_write_may_lie_on_one_replica() {
    use Action::*;
    for cure in [Cure::None, Cure::AgeLimit, Cure::ReplicasJudge] {
        let steps = vec![Send, Arrive(0b001), Revoke(0b110), Read(0b110), Read(0b011)];
        cure.checker().spawn_bfs().join().assert_discovery(HELD_UP, steps);
    }
}

#[test]
fn a_frozen_gateway_is_stopped_by_all_three_replicas_and_not_by_a_quorum() {
    Cure::AgeLimit.checker().spawn_bfs().join().assert_no_discovery(FROZEN);
    Cure::ReplicasJudge.checker().spawn_bfs().join().assert_any_discovery(FROZEN);
}

#[test]
fn a_quorum_that_settles_each_write_under_way_stops_both() {
    Cure::ReplicasSettle.checker().spawn_bfs().join().assert_properties();
}
