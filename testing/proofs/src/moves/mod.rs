//! One partition that moves while its key is put and deleted, tombstones are collected, and a disk is lost.
//!
//! Five nodes each adopt the agreed placements late and in their own time. A gateway may use any placement that ever
//! was, and the put may arrive anywhere, at any time, long after its gateway gave up. In every state, every quorum
//! that would answer a read must give an answer that a register could give.
//!
//! A node that is dead or cut off is one that takes no step, so any number of such failures overlap. A stand-in is a move,
//! and the absent node's return is the move back, in which it may mirror an owner and need not start from nothing.
//! The newcomer of a planned move does the same. A plan is no placement, so here it may mirror at any time.
//!
//! Left out: a pull and a read each happen at one instant, and there is one closed watermark, above both stamps.

mod checks;

use cobble_model::{Epoch, NodeId, Placement, quorum};
use stateright::{Model, Property};

const NODES: usize = 5;
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const E: usize = 4;

/// A rule of the protocol, which a test may take out.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// During a move, requests reach a quorum of the old replicas too.
    OldQuorum,
    /// During a move, requests reach a quorum of the new replicas too.
    NewQuorum,
    /// A replica serves a request or a pull only under the placement that it holds itself.
    SamePlacement,
    /// A move finishes only when every learner has joined.
    WaitForLearners,
    /// A learner accepts no write before it has the closed watermark of an old replica.
    LearnerTakesClosedWatermark,
    /// A learner starts from nothing, whatever it held as a replica before.
    LearnerStartsEmpty,
    /// One whose move is redirected is the exception, and keeps what it has.
    RedirectedLearnerKeeps,
    /// If it has missed a placement meanwhile, it no longer votes, and trusts what it has no more than an old disk does.
    MissedPlacementMeansJoin,
    /// A node with a lost disk asks the sites for the latest layout before it joins.
    LatestLayoutFirst,
    /// A change during a move leaves the old replicas as they are.
    SecondChangeKeepsOld,
    /// A mirror drops what its source lacks.
    MirrorDrops,
    /// A newcomer compares its copy with an owner once more, under the placement of the move.
    CopyIsChecked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Version {
    #[default]
    Nothing,
    Put,
    Tombstone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum FastWriteState {
    #[default]
    Counts,
    /// Added by a move, with the entries that it had kept. It does not vote before it has pruned them.
    Returning,
    /// Added by a move. It votes, but takes no write yet.
    AwaitsClosedWatermark,
    /// Added by a move. It votes and takes writes, and still lacks the history.
    Catching,
    /// Has lost its disk, and does not vote.
    Forgot,
}

/// A set of nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Set(u8);

impl Set {
    fn has(self, node: usize) -> bool {
        self.0 & 1 << node != 0
    }

    fn with(self, node: usize) -> Self {
        Self(self.0 | 1 << node)
    }

    fn nodes(self) -> impl Iterator<Item = usize> + Clone {
        (0..NODES).filter(move |&node| self.has(node))
    }

    fn of(ids: impl IntoIterator<Item = NodeId>) -> Self {
        ids.into_iter().fold(Self(0), |set, id| set.with(id.0[0].into()))
    }

    fn covers(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// The view that it has adopted.
    view: u8,
    status: FastWriteState,
    holds: Version,
    closed: bool,
    resolved: bool,
    /// The sources of the join or the resolved watermark under way, and whether one of them had a resolved watermark.
    pulled: Set,
    pulled_resolved_watermark: bool,
    /// Whether it has heard that a disk was lost.
    knows_loss: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    /// The newest agreed view.
    latest: u8,
    /// The learners that have said that they joined under it.
    joined: Set,
    /// Who has ever announced a resolved watermark.
    floored: Set,
    lost: Option<u8>,
    /// The write under way, the view that its gateway uses, and who has acknowledged it.
    writing: Version,
    gateway: u8,
    votes: Set,
    /// Whether the lost disk's vote is among `votes`.
    void_vote: bool,
    /// The newest version that a client was told of.
    told: Version,
    /// Whether a learner has erased something because its move was redirected.
    has_erased: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Agree {
        view: u8,
    },
    Adopt {
        node: usize,
        view: u8,
    },
    Start {
        version: Version,
        view: u8,
    },
    Deliver {
        node: usize,
    },
    DeliverLatePut {
        node: usize,
    },
    ReadThePut,
    ClosedWatermark {
        node: usize,
    },
    TakeClosedWatermark {
        node: usize,
        source: usize,
    },
    Pull {
        node: usize,
        source: usize,
    },
    /// Takes what an owner holds, drops nothing, and does not count toward the join.
    Prefetch {
        node: usize,
        source: usize,
    },
    Mirror {
        node: usize,
        source: usize,
    },
    /// Keeps at most what the source holds too. A node that is awaited keeps nothing.
    Prune {
        node: usize,
        source: usize,
        keeps: bool,
    },
    Purge {
        node: usize,
    },
    LoseDisk {
        node: usize,
        view: u8,
    },
}

/// A placement that may come to be agreed. The views form a tree, since a change may come before or after a finish.
struct View {
    placement: Placement,
    /// The views that lead here, this one included.
    past: Vec<u8>,
    after_change: Option<u8>,
    after_finish: Option<u8>,
    quorums: Vec<Set>,
}

struct Moves {
    views: Vec<View>,
    collects: bool,
    loses_disk: bool,
    /// The nodes that catch up while others stand in for them.
    returning: Set,
    prefetches: bool,
    without: Option<Rule>,
}

impl Moves {
    fn new(targets: &[[usize; 3]], without: Option<Rule>) -> Self {
        let mut model = Self {
            views: Vec::new(),
            collects: false,
            loses_disk: false,
            returning: Set(0),
            prefetches: false,
            without,
        };
        model.add_view(Placement::settled(Epoch(0), ids([A, B, C])), Vec::new(), targets);
        model
    }

    fn collecting(self) -> Self {
        Self { collects: true, ..self }
    }

    fn prefetching(self) -> Self {
        Self { prefetches: true, ..self }
    }

    fn losing_a_disk(self) -> Self {
        Self { loses_disk: true, ..self }
    }

    fn returning(self, nodes: &[usize]) -> Self {
        Self { returning: nodes.iter().fold(Set(0), |set, &node| set.with(node)), ..self }
    }

    /// No change comes before the move under way has finished, which keeps three of them within reach.
    fn in_turn(mut self) -> Self {
        self.views.iter_mut().filter(|view| view.placement.old.is_some()).for_each(|view| view.after_change = None);
        self
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn add_view(&mut self, placement: Placement, mut past: Vec<u8>, targets: &[[usize; 3]]) -> u8 {
        let index = self.views.len();
        past.push(index as u8);
        let counted = match placement.old {
            Some(_) if !self.obeys(Rule::OldQuorum) => Placement::settled(placement.since, placement.replicas),
            Some(old) if !self.obeys(Rule::NewQuorum) => Placement::settled(placement.since, old),
            _ => placement.clone(),
        };
        let is_quorum = |set: &Set| quorum::is_quorum(&counted, |id| set.has(id.0[0].into()));
        let quorums = (0..1 << NODES).map(Set).filter(|set| Set::of(placement.voters()).covers(*set)).filter(is_quorum);
        let (quorums, epoch) = (quorums.collect(), placement.since.next());
        self.views.push(View {
            placement: placement.clone(),
            past: past.clone(),
            after_change: None,
            after_finish: None,
            quorums,
        });
        if let [target, later @ ..] = targets {
            let mut changed = placement.clone();
            if !self.obeys(Rule::SecondChangeKeepsOld) {
                changed.old = None;
            }
            changed.move_to(ids(*target), epoch);
            self.views[index].after_change = Some(self.add_view(changed, past.clone(), later));
        }
        if placement.old.is_some() {
            let mut finished = placement;
            finished.finish_move(epoch);
            self.views[index].after_finish = Some(self.add_view(finished, past, targets));
        }
        index as u8
    }

    fn view(&self, view: u8) -> &View {
        &self.views[usize::from(view)]
    }

    fn voters(&self, view: u8) -> Set {
        Set::of(self.view(view).placement.voters())
    }

    fn owners(&self, view: u8) -> Set {
        Set::of(self.view(view).placement.owners())
    }

    fn serves(&self, state: &State, node: usize, view: u8) -> bool {
        let held = state.nodes[node].view;
        !matches!(state.nodes[node].status, FastWriteState::Forgot | FastWriteState::Returning)
            && self.voters(view).has(node)
            && (held == view || !self.obeys(Rule::SamePlacement))
    }

    /// Every set of nodes that could answer a read now, under any placement that ever was.
    fn read_quorums<'a>(&'a self, state: &'a State) -> impl Iterator<Item = Set> + 'a {
        self.view(state.latest).past.iter().flat_map(move |&view| {
            let answers = move |set: &Set| set.nodes().all(|node| self.serves(state, node, view));
            self.view(view).quorums.iter().copied().filter(answers)
        })
    }

    fn reads_are_right(&self, state: &State) -> bool {
        self.read_quorums(state).all(|quorum| {
            let replies = quorum.nodes().map(|node| state.nodes[node]);
            let proves_dead = replies.clone().any(|reply| reply.holds == Version::Nothing && reply.resolved);
            if !proves_dead && replies.map(|reply| reply.holds).max() == Some(Version::Put) {
                state.told != Version::Tombstone
            } else {
                state.told != Version::Put || state.writing == Version::Tombstone
            }
        })
    }

    fn adopt(&self, state: &mut State, index: usize, view: u8) {
        let node = &mut state.nodes[index];
        let voted = self.voters(node.view).has(index);
        let is_learner = |view| Set::of(self.view(view).placement.learners()).has(index);
        let has_entered = !matches!(node.status, FastWriteState::AwaitsClosedWatermark | FastWriteState::Returning);
        let is_redirected = is_learner(node.view) && is_learner(view) && has_entered;
        let is_next = self.view(view).past.ends_with(&[node.view, view]) || !self.obeys(Rule::MissedPlacementMeansJoin);
        *node = Node { view, pulled: Set(0), pulled_resolved_watermark: false, ..*node };
        if is_redirected && self.obeys(Rule::RedirectedLearnerKeeps) {
            if is_next && node.status != FastWriteState::Forgot {
                node.status = FastWriteState::Catching;
            } else {
                // It keeps its rows for an accepted loss, but shows only those that a source has too.
                *node = Node { status: FastWriteState::Forgot, holds: Version::Nothing, resolved: false, ..*node };
            }
        } else if is_learner(view) && self.returning.has(index) {
            *node = Node { status: FastWriteState::Returning, closed: false, resolved: false, ..*node };
        } else if is_learner(view) {
            state.has_erased |= is_redirected && node.holds != Version::Nothing;
            let holds = if self.obeys(Rule::LearnerStartsEmpty) { Version::Nothing } else { node.holds };
            let waits = self.collects && self.obeys(Rule::LearnerTakesClosedWatermark);
            let status = if waits { FastWriteState::AwaitsClosedWatermark } else { FastWriteState::Catching };
            *node = Node { status, holds, closed: false, resolved: false, ..*node };
        } else if !self.voters(view).has(index) {
            *node = Node { status: FastWriteState::Counts, closed: false, resolved: false, ..*node };
        } else if !voted {
            node.status = FastWriteState::Forgot;
        } else if node.status != FastWriteState::Forgot {
            node.status = FastWriteState::Counts;
        }
    }

    fn pull(&self, state: &mut State, index: usize, source: usize) {
        let (mut node, from) = (state.nodes[index], state.nodes[source]);
        let joins = node.status != FastWriteState::Counts;
        if node.holds != Version::Nothing || !node.resolved {
            node.holds = node.holds.max(from.holds);
        }
        if joins && from.holds == Version::Nothing && from.resolved {
            node.holds = Version::Nothing;
        }
        if joins {
            state.nodes[source].knows_loss |= state.lost == Some(index as u8);
            node = Node {
                pulled: node.pulled.with(source),
                pulled_resolved_watermark: node.pulled_resolved_watermark | from.resolved,
                ..node
            };
            node.closed |= from.closed;
        } else if node.closed && from.closed && !node.resolved && self.view(node.view).placement.old.is_none() {
            node.pulled = node.pulled.with(source);
        }
        if node.pulled.nodes().count() == 2 {
            node = Node { status: FastWriteState::Counts, resolved: node.pulled_resolved_watermark || !joins, ..node };
            node = Node { pulled: Set(0), pulled_resolved_watermark: false, ..node };
            if node.resolved {
                state.floored = state.floored.with(index);
            }
            if node.view == state.latest && Set::of(self.view(node.view).placement.learners()).has(index) {
                state.joined = state.joined.with(index);
            }
        }
        state.nodes[index] = node;
    }

    fn deliver(&self, state: &mut State, index: usize) -> Option<()> {
        state.nodes[index].write(state.writing)?;
        state.votes = state.votes.with(index);
        let lost = state.lost.map(usize::from);
        state.void_vote &= lost != Some(index);
        if let Some(lost) = lost.filter(|_| state.void_vote && state.nodes[index].knows_loss) {
            (state.votes.0, state.void_vote) = (state.votes.0 & !(1 << lost), false);
        }
        if self.view(state.gateway).quorums.iter().any(|&quorum| state.votes.covers(quorum)) {
            *state = State { told: state.writing, gateway: 0, votes: Set(0), void_vote: false, ..*state };
        }
        Some(())
    }

    fn node_actions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let (me, past) = (state.nodes[node], &self.view(state.latest).past);
        let is_known_node = |view: &u8| self.voters(*view).has(node);
        let is_settled_voter = self.serves(state, node, me.view) && self.view(me.view).placement.old.is_none();
        let later = past.iter().filter(|&&view| view > me.view && (is_known_node(&view) || is_known_node(&me.view)));
        actions.extend(later.map(|&view| Action::Adopt { node, view }));
        if state.writing > state.told && self.serves(state, node, state.gateway) {
            actions.push(Action::Deliver { node });
        }
        if state.writing >= Version::Put && self.serves(state, node, me.view) {
            actions.push(Action::DeliverLatePut { node });
        }
        if self.collects && is_settled_voter {
            actions.push(Action::ClosedWatermark { node });
            if me.holds == Version::Tombstone && me.resolved && state.floored.covers(self.voters(me.view)) {
                actions.push(Action::Purge { node });
            }
        }
        for source in self.owners(me.view).nodes().filter(|&source| source != node) {
            if self.serves(state, source, me.view) {
                let is_returning = is_known_node(&me.view) && me.status == FastWriteState::Returning;
                actions.extend(is_returning.then_some(Action::Prune { node, source, keeps: false }));
                let joins = matches!(me.status, FastWriteState::Catching | FastWriteState::Forgot);
                let may_prefetch = if is_known_node(&me.view) { joins } else { self.returning.has(node) };
                if self.prefetches && may_prefetch && !me.pulled.has(source) {
                    actions.push(Action::Prefetch { node, source });
                }
                actions.extend(match me.status {
                    _ if !is_known_node(&me.view) => {
                        self.returning.has(node).then_some(Action::Mirror { node, source })
                    }
                    FastWriteState::Returning => Some(Action::Prune { node, source, keeps: true }),
                    FastWriteState::AwaitsClosedWatermark => Some(Action::TakeClosedWatermark { node, source }),
                    _ => Some(Action::Pull { node, source }),
                });
            }
        }
        if self.loses_disk && state.lost.is_none() && past.iter().any(is_known_node) {
            let found = past.iter().filter(|&&view| view == state.latest || !self.obeys(Rule::LatestLayoutFirst));
            actions.extend(found.map(|&view| Action::LoseDisk { node, view }));
        }
    }
}

impl Node {
    /// Takes a gateway's write, unless the closed watermark refuses it.
    fn write(&mut self, version: Version) -> Option<()> {
        let is_closed = self.closed || self.status == FastWriteState::AwaitsClosedWatermark;
        (self.holds >= version || !is_closed).then(|| self.holds = self.holds.max(version))
    }
}

impl Model for Moves {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let latest = self.view(state.latest);
        let may_finish =
            state.joined.covers(Set::of(latest.placement.learners())) || !self.obeys(Rule::WaitForLearners);
        let next = latest.after_change.into_iter().chain(latest.after_finish.filter(|_| may_finish));
        actions.extend(next.map(|view| Action::Agree { view }));
        for version in [Version::Put, Version::Tombstone].into_iter().filter(|&version| version > state.told) {
            let is_new = |&&view: &&u8| (version, view) > (state.writing, state.gateway);
            actions.extend(latest.past.iter().filter(is_new).map(|&view| Action::Start { version, view }));
        }
        let all_hold_it = |quorum: Set| quorum.nodes().all(|node| state.nodes[node].holds == Version::Put);
        if state.told == Version::Nothing && self.read_quorums(state).any(all_hold_it) {
            actions.push(Action::ReadThePut);
        }
        (0..NODES).for_each(|node| self.node_actions(state, node, actions));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Agree { view } => (state.latest, state.joined) = (view, Set(0)),
            Action::Adopt { node, view } => self.adopt(&mut state, node, view),
            Action::Start { version, view } => {
                state = State { writing: version, gateway: view, votes: Set(0), void_vote: false, ..state };
            }
            Action::Deliver { node } => self.deliver(&mut state, node)?,
            Action::DeliverLatePut { node } => state.nodes[node].write(Version::Put)?,
            Action::ReadThePut => state.told = Version::Put,
            Action::ClosedWatermark { node } => state.nodes[node].closed = true,
            Action::TakeClosedWatermark { node, source } => {
                state.nodes[node].closed = state.nodes[source].closed;
                state.nodes[node].status = FastWriteState::Catching;
            }
            Action::Pull { node, source } => self.pull(&mut state, node, source),
            Action::Prefetch { node, source } => {
                let (from, node) = (state.nodes[source], &mut state.nodes[node]);
                if node.holds != Version::Nothing || !node.resolved {
                    node.holds = node.holds.max(from.holds);
                }
            }
            Action::Mirror { node, source } => {
                let (from, node) = (state.nodes[source], &mut state.nodes[node]);
                node.holds = if self.obeys(Rule::MirrorDrops) { from.holds } else { from.holds.max(node.holds) };
            }
            Action::Prune { node, source, keeps } => {
                let (from, node) = (state.nodes[source], &mut state.nodes[node]);
                if !keeps
                    || (node.holds != from.holds && self.obeys(Rule::MirrorDrops) && self.obeys(Rule::CopyIsChecked))
                {
                    node.holds = Version::Nothing;
                }
                (node.status, node.closed) = (FastWriteState::Catching, from.closed);
            }
            Action::Purge { node } => state.nodes[node].holds = Version::Nothing,
            Action::LoseDisk { node, view } => {
                let status = if self.voters(view).has(node) { FastWriteState::Forgot } else { FastWriteState::Counts };
                state.nodes[node] = Node { view, status, ..Node::default() };
                (state.lost, state.void_vote) = (Some(node as u8), state.votes.has(node));
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("reads are right", Self::reads_are_right),
            Property::sometimes("the last move finishes and the key is deleted", |model: &Self, state: &State| {
                let latest = model.view(state.latest);
                latest.after_change.or(latest.after_finish).is_none() && state.told == Version::Tombstone
            }),
        ];
        // The search for any other rule's counterexample would not end when it has found one.
        if matches!(self.without, None | Some(Rule::RedirectedLearnerKeeps)) {
            properties.push(Property::always("a learner keeps what it has", |_, state: &State| !state.has_erased));
        }
        properties
    }
}

fn ids(nodes: [usize; 3]) -> [NodeId; 3] {
    nodes.map(|node| NodeId([node as u8; 32]))
}
