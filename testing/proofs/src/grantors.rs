//! The grantors of [leases](crate::leases) are replaced, while a node that knows only the old ones takes a right away.
//!
//! Once the new grantors are in force, their leases alone count. So every quorum of them must then have a grantor with each
//! acknowledged change. Every message may take any time, and nothing spreads by itself.
//!
//! The grantors that lose their votes keep running. Any disk may hang for a while, and any node may restart.

use stateright::{Checker, Model, Property};

const NODES: usize = 5;
const OLD: u8 = 0b00111;
const NEW: u8 = 0b11100;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    ReplyBringsTheAnnouncement,
    AnnouncementComesBeforeThePull,
    AnnouncementIsSavedBeforeThePull,
    ProposerPullsFromAQuorum,
    QuorumOfNewGrantorsTakesOver,
}

/// Each set of nodes is a mask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    have_change: u8,
    have_announcement: u8,
    saved_announcement: u8,
    have_replied: u8,
    change_needs_new_grantors: bool,
    is_acknowledged: bool,
    pulled: u8,
    proposer_has_change: bool,
    have_taken_over: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tell(u8),
    Reply(u8),
    Acknowledge,
    Announce(u8),
    SaveAnnouncement(u8),
    /// A change counts as told only once it is saved, so only the announcement can be lost.
    Restart(u8),
    Pull(u8),
    TakeOver(u8),
}

struct Handover(Option<Rule>);

fn is_quorum(nodes: u8, of: u8) -> bool {
    (nodes & of).count_ones() * 2 > of.count_ones()
}

impl Handover {
    fn lacks(&self, rule: Rule) -> bool {
        self.0 == Some(rule)
    }

    fn has_pulled_enough(&self, state: &State) -> bool {
        is_quorum(state.pulled, OLD) || self.lacks(Rule::ProposerPullsFromAQuorum)
    }

    fn may_be_in_force(&self, state: &State) -> bool {
        self.has_pulled_enough(state)
            && (is_quorum(state.have_taken_over, NEW) || self.lacks(Rule::QuorumOfNewGrantorsTakesOver))
    }
}

impl Model for Handover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        let kinds = [
            Action::Tell,
            Action::Reply,
            Action::Announce,
            Action::SaveAnnouncement,
            Action::Restart,
            Action::Pull,
            Action::TakeOver,
        ];
        actions.extend(kinds.into_iter().flat_map(|kind| (0..NODES).map(move |node| kind(1 << node))));
        actions.push(Action::Acknowledge);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        let has_announcement = |node: u8| before.have_announcement & node != 0;
        let may_pull = |node: u8| {
            before.saved_announcement & node != 0
                || (has_announcement(node) && self.lacks(Rule::AnnouncementIsSavedBeforeThePull))
                || self.lacks(Rule::AnnouncementComesBeforeThePull)
        };
        match action {
            Action::Tell(node) => state.have_change |= node,
            Action::Reply(node) if state.have_change & node != 0 => {
                state.have_replied |= node;
                state.change_needs_new_grantors |=
                    has_announcement(node) && !self.lacks(Rule::ReplyBringsTheAnnouncement);
            }
            Action::Acknowledge => {
                state.is_acknowledged |= is_quorum(state.have_replied, OLD)
                    && (is_quorum(state.have_replied, NEW) || !state.change_needs_new_grantors);
            }
            Action::Announce(node) => state.have_announcement |= node,
            Action::SaveAnnouncement(node) => state.saved_announcement |= before.have_announcement & node,
            Action::Restart(node) => state.have_announcement &= before.saved_announcement | !node,
            Action::Pull(node) if node & OLD != 0 && may_pull(node) => {
                state.pulled |= node;
                state.proposer_has_change |= state.have_change & node != 0;
            }
            Action::TakeOver(node) if self.has_pulled_enough(before) => {
                state.have_taken_over |= node;
                state.have_change |= if state.proposer_has_change { node } else { 0 };
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the right has ended", |model: &Self, it: &State| {
                !(it.is_acknowledged && model.may_be_in_force(it) && is_quorum(!it.have_change, NEW))
            }),
            Property::sometimes("a change is only handed over", |model: &Self, it: &State| {
                it.is_acknowledged && model.may_be_in_force(it) && it.have_replied & NEW == 0
            }),
        ]
    }
}

#[test]
fn no_quorum_of_new_grantors_lacks_an_acknowledged_change() {
    Handover(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        ReplyBringsTheAnnouncement,
        AnnouncementComesBeforeThePull,
        AnnouncementIsSavedBeforeThePull,
        ProposerPullsFromAQuorum,
        QuorumOfNewGrantorsTakesOver,
    ] {
        Handover(Some(rule)).checker().spawn_bfs().join().assert_any_discovery("the right has ended");
    }
}
