//! A right is taken away while one node, which no push may ever reach, keeps renewing its leases.
//!
//! There are five grantors, in each of the [`CLUSTERS`]. The watched node judges by its own copy while it holds leases from a
//! quorum. The change is acknowledged once a quorum has it and has outlasted its earlier leases.
//! Every message may take any time, so any nodes may be cut off from any others.
//!
//! Two things are assumed. A lease ends for its holder before it does for its grantor. And a grantor that restarts has its
//! changes again before it grants. [`crate::grantors`] has a change of grantors.

use cobble_model::layout::Grantors;
use stateright::{Checker, Model, Property};

use crate::votes;

const GRANTORS: usize = 5;
/// The sizes of the sites, and the nodes that were away when the grantors were appointed. The last has two pairs.
const CLUSTERS: [(&[u8], u16); 3] = [(&[3, 1, 1], 0), (&[1; 5], 0), (&[2, 2, 1], 0b10000)];
/// The watched node's site, in the first of those.
const OWN_SITE: u8 = 0b00111;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    LeaseNeedsTheGrantorsChanges,
    LeasesOfMostSites,
    EarlierLeasesAreOutlasted,
    MostSitesOutlast,
    RestartedGrantorAssumesALease,
    OwnSiteGivesLeasesToo,
    SiteCountsByMostOfItsGrantors,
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

/// The rule that is left out, and for each set of grantors whether it is a quorum.
struct Leases(Option<Rule>, [bool; 1 << GRANTORS]);

impl Leases {
    fn new((sizes, away): (&[u8], u16), lacks: Option<Rule>) -> Self {
        let grantors = Grantors::of(&votes::appointed(sizes, !away));
        Self(lacks, std::array::from_fn(|set| grantors.is_quorum(votes::among(set as u16))))
    }

    fn has(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }

    fn is_quorum(&self, grantors: u8) -> bool {
        let one_speaks_for_all = grantors & OWN_SITE != 0 && !self.has(Rule::SiteCountsByMostOfItsGrantors);
        self.1[usize::from(if one_speaks_for_all { grantors | OWN_SITE } else { grantors })]
    }

    fn judges_by_its_copy(&self, state: &State) -> bool {
        let on_trust = if self.has(Rule::OwnSiteGivesLeasesToo) { 0 } else { OWN_SITE };
        if self.has(Rule::LeasesOfMostSites) { self.is_quorum(state.held | on_trust) } else { state.held != 0 }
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
        actions.extend(of_leases.into_iter().flat_map(|kind| (0..GRANTORS).map(kind)));
        actions.extend([Action::Tell, Action::Outlast].into_iter().flat_map(|kind| (0..GRANTORS).map(kind)));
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
                state.is_acknowledged |= self.is_quorum(state.have_outlasted) || !self.has(Rule::MostSitesOutlast);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the right has ended", |model: &Self, it: &State| {
                it.node_has_change || !(it.is_acknowledged && model.judges_by_its_copy(it))
            }),
            Property::sometimes("a change goes on without the node", |_, it: &State| {
                it.is_acknowledged && !it.node_has_change
            }),
        ]
    }
}

#[test]
fn no_node_that_holds_leases_lacks_an_acknowledged_change() {
    for cluster in CLUSTERS {
        Leases::new(cluster, None).checker().spawn_bfs().join().assert_properties();
    }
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
        OwnSiteGivesLeasesToo,
        SiteCountsByMostOfItsGrantors,
    ] {
        Leases::new(CLUSTERS[0], Some(rule)).checker().spawn_bfs().join().assert_any_discovery("the right has ended");
    }
}
