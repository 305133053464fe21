//! A right is taken away while one node, which no push may ever reach, keeps renewing its leases.
//!
//! Five sites have one grantor each, and the watched node is in the first. It judges by its own copy while it holds leases
//! of so many other sites that with its own they are most. The change is acknowledged once the grantors of most sites have
//! it and have outlasted their earlier leases. Every message may take any time.
//!
//! Two things are assumed. A lease ends for its holder before it does for its grantor. And a node that its own site has
//! given up does not, with the sites that the change has given up, make most sites. A node that has just returned does
//! not count its own site, and so needs only the first.

use stateright::{Checker, Model, Property};

const SITES: usize = 5;
const OWN_SITE: u8 = 1;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    LeaseNeedsTheGrantorsChanges,
    LeasesOfMostSites,
    EarlierLeasesAreOutlasted,
    MostSitesOutlast,
    RestartedGrantorAssumesALease,
    ReturnedNodeLeavesOutItsSite,
}

/// Each set of grantors is a mask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    have_change: u8,
    /// Their grants are on the way, or held. Those in `came_with_change` were made once the grantor had the change.
    granted: u8,
    came_with_change: u8,
    held: u8,
    /// They think that a lease from before they had the change may still run.
    noted: u8,
    have_outlasted: u8,
    node_has_change: bool,
    is_acknowledged: bool,
    /// The same, whoever has given the node up.
    is_acknowledged_anyhow: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Grant(usize),
    Take(usize),
    Lapse(usize),
    Restart(usize),
    Tell(usize),
    Outlast(usize),
    Fetch,
    Acknowledge,
}

struct Leases(Option<Rule>);

fn are_most(sites: u8) -> bool {
    sites.count_ones() as usize * 2 > SITES
}

impl Leases {
    fn has(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }

    fn judges_by_its_copy(&self, state: &State) -> bool {
        if self.has(Rule::LeasesOfMostSites) { are_most(state.held | OWN_SITE) } else { state.held != 0 }
    }

    fn judges_on_its_return(&self, state: &State) -> bool {
        are_most(state.held | if self.has(Rule::ReturnedNodeLeavesOutItsSite) { 0 } else { OWN_SITE })
    }
}

impl Model for Leases {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        let of_leases = [Action::Grant, Action::Take, Action::Lapse, Action::Restart];
        actions.extend(of_leases.into_iter().flat_map(|kind| (1..SITES).map(kind)));
        actions.extend([Action::Tell, Action::Outlast].into_iter().flat_map(|kind| (0..SITES).map(kind)));
        actions.extend([Action::Fetch, Action::Acknowledge]);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        let among = |set: u8, site: usize| Some(1 << site).filter(|site| set & site != 0);
        match action {
            Action::Grant(site) => {
                let site = among(!state.granted, site)?;
                state.granted |= site;
                state.came_with_change |= site & state.have_change;
                state.noted |= site & !state.have_change;
            }
            Action::Take(site) => {
                let lacks_it = !state.node_has_change && self.has(Rule::LeaseNeedsTheGrantorsChanges);
                state.held |= among(state.granted & !if lacks_it { state.came_with_change } else { 0 }, site)?;
            }
            Action::Lapse(site) => {
                for set in [&mut state.granted, &mut state.came_with_change, &mut state.held, &mut state.noted] {
                    *set &= !(1 << site);
                }
            }
            Action::Restart(site) if self.has(Rule::RestartedGrantorAssumesALease) => state.noted |= 1 << site,
            Action::Restart(site) => state.noted &= !(1 << site),
            Action::Tell(site) => state.have_change |= 1 << site,
            Action::Outlast(site) => {
                let waits = !state.node_has_change && self.has(Rule::EarlierLeasesAreOutlasted);
                state.have_outlasted |= among(state.have_change & !if waits { state.noted } else { 0 }, site)?;
            }
            Action::Fetch => state.node_has_change |= state.have_change != 0,
            Action::Acknowledge => {
                let is_an_island = state.have_outlasted & OWN_SITE != 0
                    && are_most(!state.have_outlasted & ((1 << SITES) - 1) | OWN_SITE);
                let is_enough = are_most(state.have_outlasted) || !self.has(Rule::MostSitesOutlast);
                state.is_acknowledged |= is_enough && (state.node_has_change || !is_an_island);
                state.is_acknowledged_anyhow |= is_enough;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the right has ended", |model: &Self, it: &State| {
                let obeys = it.is_acknowledged && model.judges_by_its_copy(it)
                    || it.is_acknowledged_anyhow && model.judges_on_its_return(it);
                it.node_has_change || !obeys
            }),
            Property::sometimes("a change goes on without the node", |_, it: &State| {
                it.is_acknowledged && !it.node_has_change
            }),
        ]
    }
}

#[test]
fn no_node_that_holds_leases_lacks_an_acknowledged_change() {
    Leases(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        LeaseNeedsTheGrantorsChanges,
        LeasesOfMostSites,
        EarlierLeasesAreOutlasted,
        MostSitesOutlast,
        RestartedGrantorAssumesALease,
        ReturnedNodeLeavesOutItsSite,
    ] {
        Leases(Some(rule)).checker().spawn_bfs().join().assert_any_discovery("the right has ended");
    }
}
