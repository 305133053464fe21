//! [Leases](crate::leases) together with [catching up](crate::catching_up), in three sites of two nodes.
//!
//! A change has been acknowledged. Nodes then lose power or are cut off, and catch up in any of the four ways, or make do with
//! a lease. No quorum that gives leases may lack the change.
//!
//! If the first step of spreading was enough, every node that is caught up has the change, and some node in each of most sites
//! has saved it, which may be the absent one. Otherwise a quorum of grantors has saved it, and since a cut may go through a site,
//! any nodes may take themselves to be caught up.

use cobble_model::layout::Grantors;
use stateright::{Checker, Model, Property};

use crate::votes::{among, appointed};

const SITES: [u8; 3] = [0b00_00_11, 0b00_11_00, 0b11_00_00];
const ALL: u8 = 0b11_11_11;
const ABSENT: u8 = 0b00_00_10;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    RestartedGrantorCatchesUpFirst,
    RegistersOrLeasesMakeUpForTheAbsent,
    OnlyOneHalfIsAQuorum,
    GrantorConfirmsWhatItSaved,
}

/// Each set of nodes is a mask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    have_change: u8,
    saved: u8,
    caught_up: u8,
    /// They have been caught up since their start, or have made do with a lease.
    granting: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Restart(u8),
    CutOff(u8),
    /// It pulls from the nodes that lack the change, which is the worst choice.
    CatchUp(u8),
    ReadRegisters(u8),
    /// From a node that lacks the change, if there is one.
    TakeLease(u8),
}

struct Forgetful {
    lacks: Option<Rule>,
    quorums: Vec<bool>,
}

impl Forgetful {
    /// With the voters that were appointed while these nodes were `silent`.
    fn new(silent: u8, lacks: Option<Rule>) -> Self {
        let grantors = Grantors::of(&appointed(&[2; 3], (!silent).into()));
        let is_half = |set: u16| set.count_ones() >= 3 && lacks == Some(Rule::OnlyOneHalfIsAQuorum);
        Self { lacks, quorums: (0..=ALL.into()).map(|set| grantors.is_quorum(among(set)) || is_half(set)).collect() }
    }

    fn gives_stale_leases(&self, state: &State) -> bool {
        self.quorums[usize::from(state.granting & !state.have_change)]
    }
}

impl Model for Forgetful {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut states = Vec::new();
        for told in (0..=ALL).filter(|&told| self.quorums[usize::from(told)]) {
            let hung = if self.lacks == Some(Rule::GrantorConfirmsWhatItSaved) { 1 << told.ilog2() } else { 0 };
            states.push(State { have_change: told, saved: told & !hung, caught_up: ALL, granting: ALL });
            let is_in_most_sites = |saved: &u8| SITES.iter().filter(|&site| site & saved != 0).count() >= 2;
            let savers = (0..=ALL).filter(|saved| saved & !told == 0).filter(is_in_most_sites);
            states.extend(savers.map(|saved| State { have_change: told, saved, caught_up: told, granting: told }));
        }
        states
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        let kinds = [Action::Restart, Action::CutOff, Action::CatchUp, Action::ReadRegisters, Action::TakeLease];
        actions.extend(kinds.into_iter().flat_map(|kind| (0..6).map(move |node| kind(1 << node))));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Restart(node) => {
                state.have_change &= state.saved | !node;
                state.caught_up &= !node;
                state.granting &= if self.lacks == Some(Rule::RestartedGrantorCatchesUpFirst) { ALL } else { !node };
            }
            Action::CutOff(node) => state.caught_up &= !node,
            Action::CatchUp(node) => {
                let pulled = ALL & !state.have_change | node;
                let skips =
                    self.gives_stale_leases(before) || self.lacks == Some(Rule::RegistersOrLeasesMakeUpForTheAbsent);
                let covered = if skips { pulled | ABSENT } else { pulled };
                let whole_sites = SITES.iter().filter(|&site| site & !covered == 0).count();
                (pulled & state.caught_up != 0 || whole_sites >= 2).then_some(())?;
                state.caught_up |= node;
            }
            Action::TakeLease(node) => {
                let givers = Some(state.granting & !node).filter(|givers| *givers != 0)?;
                state.have_change |= if givers & !state.have_change == 0 { node } else { 0 };
                state.granting |= node;
            }
            Action::ReadRegisters(node) => {
                (state.have_change, state.caught_up) = (state.have_change | node, state.caught_up | node);
            }
        }
        state.granting |= state.caught_up;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the right has ended", |model: &Self, it: &State| !model.gives_stale_leases(it)),
            Property::sometimes("leases go on with no node caught up", |model: &Self, it: &State| {
                it.caught_up == 0 && model.quorums[usize::from(it.granting)]
            }),
        ]
    }
}

#[test]
fn no_quorum_gives_leases_without_an_acknowledged_change() {
    for silent in [ABSENT, ABSENT | SITES[1], SITES[1]] {
        Forgetful::new(silent, None).checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        RestartedGrantorCatchesUpFirst,
        RegistersOrLeasesMakeUpForTheAbsent,
        OnlyOneHalfIsAQuorum,
        GrantorConfirmsWhatItSaved,
    ] {
        Forgetful::new(ABSENT, Some(rule)).checker().spawn_bfs().join().assert_any_discovery("the right has ended");
    }
}
