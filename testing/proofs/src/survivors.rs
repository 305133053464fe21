//! Two operators accept a loss at once, on the two nodes of one site, after an ordinary proposal that may have been chosen.
//!
//! The three other nodes may die at any time, and one disk may be emptied. An operator names exactly the nodes that are dead
//! by then. Any message may be lost or late. No two living nodes may ever hold different layouts.

use cobble_model::{
    Ballot, LayoutNode, NodeId,
    layout::{Vote, Voters},
};
use stateright::{Checker, Model, Property};

const NODES: usize = 5;
/// Node `n` makes attempt `n`, which proposes layout `n`. The last is the ordinary one.
const ATTEMPTS: usize = 3;
const ORDINARY: usize = 2;

type Set = [bool; NODES];

/// Who decides, once the voters that are left are no quorum.
#[derive(Clone, Copy, PartialEq)]
enum Deciders {
    AllSurvivors,
    /// A quorum of the voters that are left, and the operator if there are none.
    VotersLeft,
    MostSurvivors,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    /// The nodes that lived when it began.
    asked: Set,
    /// Those that have answered in its present phase.
    voted: Set,
    seen: Option<(Ballot, usize)>,
    proposal: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    votes: [Vote<usize>; NODES],
    held: [Option<usize>; NODES],
    dead: Set,
    emptied: Option<usize>,
    begun: [bool; ATTEMPTS],
    attempts: [Option<Attempt>; ATTEMPTS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Begin { attempt: usize },
    Ask { attempt: usize, node: usize },
    Learn { from: usize, node: usize },
    Die { node: usize },
    Empty { node: usize },
}

struct Survivors {
    voters: Voters,
    deciders: Deciders,
    /// The ballot of each attempt.
    rounds: [u64; ATTEMPTS],
}

fn among(set: Set) -> impl Fn(NodeId) -> bool {
    move |node| set[usize::from(node.0[0])]
}

fn nodes(sites: [&str; NODES]) -> Vec<LayoutNode> {
    (0..).zip(sites).map(|(id, site)| LayoutNode { id: NodeId([id; 32]), site: site.into(), capacity: 1 }).collect()
}

fn without_votes() -> Voters {
    nodes(["a", "a", "b", "c", "d"])[2..].iter().collect()
}

/// As appointed while the third site is away.
fn a_pair() -> Voters {
    let nodes = nodes(["a", "a", "b", "b", "c"]);
    Voters::choose(&nodes, |_| ()).with_pairs(&nodes, |node| node.0[0] < 4)
}

impl Survivors {
    fn check(voters: Voters, deciders: Deciders, rounds: [u64; ATTEMPTS]) -> impl Checker<Self> {
        Self { voters, deciders, rounds }.checker().spawn_dfs().join()
    }

    fn is_enough(&self, attempt: usize, &Attempt { asked, voted, .. }: &Attempt) -> bool {
        let count = |set: Set| set.into_iter().filter(|&it| it).count();
        match self.deciders {
            _ if attempt == ORDINARY => self.voters.is_quorum(among(voted)),
            Deciders::AllSurvivors => voted == asked,
            Deciders::MostSurvivors => 2 * count(voted) > count(asked),
            Deciders::VotersLeft => {
                let mut left = self.voters.clone();
                left.by_site.values_mut().for_each(|nodes| nodes.retain(|&node| among(asked)(node)));
                left.by_site.retain(|_, nodes| !nodes.is_empty());
                left.by_site.is_empty() || left.is_quorum(among(voted))
            }
        }
    }

    fn ask(&self, state: &mut State, attempt: usize, node: usize) -> Option<()> {
        let mut sent = state.attempts[attempt].take()?;
        if state.held[node].is_some() {
            state.held[attempt] = state.held[attempt].or(state.held[node]);
            return Some(());
        }
        state.votes[node].cast(Ballot { round: self.rounds[attempt], random: 0 }, sent.proposal).then_some(())?;
        sent.voted[node] = attempt != ORDINARY || state.emptied != Some(node);
        sent.seen = sent.seen.max(state.votes[node].accepted).filter(|_| sent.proposal.is_none());
        if self.is_enough(attempt, &sent) {
            if sent.proposal.is_some() {
                state.held[attempt] = state.held[attempt].or(sent.proposal);
                return Some(());
            }
            let proposal = Some(sent.seen.map_or(attempt, |(_, pending)| pending));
            sent = Attempt { asked: sent.asked, proposal, ..Attempt::default() };
        }
        state.attempts[attempt] = Some(sent);
        Some(())
    }
}

impl Model for Survivors {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let living = || (0..NODES).filter(|&node| !state.dead[node]);
        let has_quorum = self.voters.is_quorum(among(state.dead.map(|dead| !dead)));
        for attempt in living().filter(|&node| node < ATTEMPTS) {
            let may_begin = !state.begun[attempt] && state.held[attempt].is_none();
            actions.extend((may_begin && has_quorum == (attempt == ORDINARY)).then_some(Action::Begin { attempt }));
            for sent in state.attempts[attempt].iter() {
                let awaited = living().filter(|&node| sent.asked[node] && !sent.voted[node]);
                actions.extend(awaited.map(|node| Action::Ask { attempt, node }));
            }
        }
        for node in living() {
            let knowing = living().filter(|&from| state.held[from].is_some() && state.held[node].is_none());
            actions.extend(knowing.map(|from| Action::Learn { from, node }));
            actions.extend((node >= ORDINARY).then_some(Action::Die { node }));
            actions.extend((node < ORDINARY && state.emptied.is_none()).then_some(Action::Empty { node }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Begin { attempt } => {
                let asks = |node: usize| attempt != ORDINARY || self.voters.nodes().any(|it| it.0[0] == node as u8);
                let asked = std::array::from_fn(|node| !before.dead[node] && asks(node));
                (state.begun[attempt], state.attempts[attempt]) = (true, Some(Attempt { asked, ..Attempt::default() }));
            }
            Action::Ask { attempt, node } => self.ask(&mut state, attempt, node)?,
            Action::Learn { from, node } => state.held[node] = state.held[from],
            Action::Die { node } => state.dead[node] = true,
            Action::Empty { node } => state.emptied = Some(node),
        }
        if let Action::Die { node } | Action::Empty { node } = action {
            (state.votes[node], state.held[node]) = Default::default();
            state.attempts.get_mut(node).map(Option::take);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one layout", |_, state: &State| {
                state.held.iter().flatten().min() == state.held.iter().flatten().max()
            }),
            Property::sometimes("the last two go on", |_, state: &State| {
                state.held[..2] == [Some(1); 2] && !state.dead[2..].contains(&false)
            }),
        ]
    }
}

#[test]
fn all_survivors_together_decide_one_layout() {
    for rounds in [[2, 3, 1], [3, 2, 1]] {
        Survivors::check(without_votes(), Deciders::AllSurvivors, rounds).assert_properties();
        Survivors::check(a_pair(), Deciders::AllSurvivors, rounds).assert_properties();
    }
}

#[test]
fn operators_whose_word_decides_make_two() {
    Survivors::check(without_votes(), Deciders::VotersLeft, [2, 3, 1]).assert_any_discovery("one layout");
}

#[test]
fn so_do_the_halves_of_a_last_pair() {
    Survivors::check(a_pair(), Deciders::VotersLeft, [2, 3, 1]).assert_any_discovery("one layout");
}

#[test]
fn so_do_most_survivors_beside_one_that_has_learnt_an_earlier_decision() {
    Survivors::check(without_votes(), Deciders::MostSurvivors, [2, 3, 1]).assert_any_discovery("one layout");
}

#[test]
fn so_do_all_survivors_below_a_ballot_that_has_the_promises_of_the_dead() {
    Survivors::check(without_votes(), Deciders::AllSurvivors, [1, 2, 3]).assert_any_discovery("one layout");
}
