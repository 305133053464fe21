//! A [write fails](crate::failed_writes) just after a jump of the stamp clock, in three sites of two nodes that need not hear
//! each other.
//!
//! One node of each site is a replica of the key, and the other its mate. The first gateway has seen the jump. Once its error
//! has been given, no gateway may write without having heard of it. Both gateways may call either node of a site.

use stateright::{Checker, Model, Property};

const SITES: usize = 3;
/// In ticks: a lease, and the time in which a node calls all its mates.
const TERM: u8 = 1;
const ROUND: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CoverNamesReplicas,
    LeaseNamesReplicas,
    OnlyRecentMatesAreNamed,
    HoldIncludesTheRound,
    HoldCountsFromEachReplica,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Site {
    replica_knows: bool,
    mate_knows: bool,
    /// Whether the replica knew when its mate last heard it, and how many ticks ago that was.
    word: Option<(bool, u8)>,
    /// For how many ticks the first gateway has taken the replica to know.
    covered_for: Option<u8>,
    /// The ticks for which the later gateway takes itself to have passed the replica.
    lease: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Write {
    Unsent,
    Held(u8),
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    sites: [Site; SITES],
    write: Write,
}

/// The later gateway hears only nodes that have missed the jump, since any other would make it safe.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    ReplicaLearns(usize),
    MateLearns(usize),
    MateHearsReplica(usize),
    FirstHearsReplica(usize),
    FirstHearsMate(usize),
    LaterHearsReplica(usize),
    LaterHearsMate(usize),
    Send,
    Fail,
    /// It hears a node of each other site, and so does not go on from the end of its reservation.
    Restart(usize),
}

struct SplitSites {
    lacks: Option<Rule>,
    restarts: bool,
}

fn is_quorum(state: &State, test: impl Fn(&Site) -> bool) -> bool {
    state.sites.iter().filter(|site| test(site)).count() >= 2
}

impl SplitSites {
    fn has(&self, rule: Rule) -> bool {
        self.lacks != Some(rule)
    }

    fn tick(&self, site: &mut Site) {
        let is_kept = |&(_, age): &(bool, u8)| age < ROUND || !self.has(Rule::OnlyRecentMatesAreNamed);
        site.word = site.word.filter(is_kept).map(|(knew, age)| (knew, ROUND.min(age + 1)));
        site.covered_for = site.covered_for.map(|ticks| (TERM + ROUND).min(ticks + 1));
        site.lease = site.lease.saturating_sub(1);
    }

    fn hold(&self, state: &State) -> u8 {
        let whole = TERM + if self.has(Rule::HoldIncludesTheRound) { ROUND } else { 0 };
        let is_settled = |site: &Site| site.covered_for >= Some(whole);
        let by_one = !self.has(Rule::HoldCountsFromEachReplica) && state.sites.iter().any(is_settled);
        if by_one || is_quorum(state, is_settled) { 0 } else { whole }
    }
}

impl Model for SplitSites {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { sites: Default::default(), write: Write::Unsent }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Send, Fail]);
        for site in 0..SITES {
            actions.extend([MateHearsReplica(site), LaterHearsReplica(site), LaterHearsMate(site)]);
            actions.extend(self.restarts.then_some(Restart(site)));
            if state.write == Write::Unsent {
                actions.extend([ReplicaLearns(site), MateLearns(site), FirstHearsReplica(site), FirstHearsMate(site)]);
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        let (require, sites) = (|holds: bool| holds.then_some(()), &mut state.sites);
        match action {
            Action::Tick => {
                sites.iter_mut().for_each(|site| self.tick(site));
                if let Write::Held(ticks) = &mut state.write {
                    *ticks = ticks.saturating_sub(1);
                }
            }
            Action::ReplicaLearns(at) => sites[at].replica_knows = true,
            Action::MateLearns(at) => sites[at].mate_knows = true,
            Action::MateHearsReplica(at) => {
                sites[at].mate_knows |= sites[at].replica_knows;
                sites[at].word = Some((sites[at].replica_knows, 0));
            }
            Action::FirstHearsReplica(at) => {
                require(sites[at].replica_knows)?;
                sites[at].covered_for.get_or_insert(0);
            }
            Action::FirstHearsMate(at) => {
                let is_named = matches!(sites[at].word, Some((true, _))) || !self.has(Rule::CoverNamesReplicas);
                require(sites[at].mate_knows && is_named)?;
                sites[at].covered_for.get_or_insert(0);
            }
            Action::LaterHearsReplica(at) => {
                require(!sites[at].replica_knows)?;
                sites[at].lease = TERM;
            }
            Action::LaterHearsMate(at) => {
                require(!sites[at].mate_knows && (sites[at].word.is_some() || !self.has(Rule::LeaseNamesReplicas)))?;
                sites[at].lease = TERM;
            }
            Action::Send => {
                require(before.write == Write::Unsent && is_quorum(before, |site| site.covered_for.is_some()))?;
                sites.iter_mut().for_each(|site| site.covered_for = None);
                state.write = Write::Held(self.hold(before));
            }
            Action::Fail => state.write = require(before.write == Write::Held(0)).map(|()| Write::Failed)?,
            Action::Restart(at) => {
                let tells = |other: usize| sites[other].replica_knows && sites[other].mate_knows;
                sites[at].replica_knows = (0..SITES).any(|other| other != at && tells(other));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, it: &State| {
                let is_undone = is_quorum(it, |site| site.lease > 0) || is_quorum(it, |site| !site.replica_knows);
                it.write != Write::Failed || !is_undone
            }),
            Property::sometimes("an error is given while a replica has missed the jump", |_, it: &State| {
                it.write == Write::Failed && it.sites.iter().any(|site| !site.replica_knows)
            }),
        ]
    }
}

const SAFE: &str = "a later write passes the one that failed";

fn is_unsafe(model: SplitSites) -> bool {
    model.checker().finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join().discovery(SAFE).is_some()
}

#[test]
fn a_write_that_has_failed_replaces_none_that_begins_later() {
    SplitSites { lacks: None, restarts: false }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        CoverNamesReplicas,
        LeaseNamesReplicas,
        OnlyRecentMatesAreNamed,
        HoldIncludesTheRound,
        HoldCountsFromEachReplica,
    ] {
        assert!(is_unsafe(SplitSites { lacks: Some(rule), restarts: false }), "{rule:?}");
    }
}

/// Known issue 307.
#[test]
fn a_replica_that_restarts_among_nodes_that_have_missed_the_jump_forgets_it() {
    assert!(is_unsafe(SplitSites { lacks: None, restarts: true }));
}
