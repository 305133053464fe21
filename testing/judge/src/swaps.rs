//! Decides whether the requests of a key that has conditional writes are linearizable, by a search.
//!
//! The search takes the requests in some order that their times allow, and remembers every dead end (Wing and Gong, with
//! Lowe's cache). Values are unique, so no version is replaced while a request that saw it is still to be taken. That
//! leaves few choices, and a sound history is nearly always found at once.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use crate::{Action, Kind, Op, Value, register::Finding};

/// The search gives up after this many states, and this many more for each request.
const MAX_STATES: usize = 2_000_000;
const STATES_PER_REQUEST: usize = 50;

/// What a request demands of the key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Needs {
    Nothing,
    Exactly(Option<Value>),
    AnotherThan(Option<Value>),
}

impl Needs {
    fn is_met(self, held: Option<Value>) -> bool {
        match self {
            Self::Nothing => true,
            Self::Exactly(wanted) => held == wanted,
            Self::AnotherThan(unwanted) => held.is_some() && held != unwanted,
        }
    }

    fn saw(self) -> Option<Value> {
        if let Self::Exactly(value) = self { value } else { None }
    }
}

#[derive(Clone, Copy)]
struct Request {
    op: Op,
    needs: Needs,
    leaves: Option<Option<Value>>,
    /// When it must have taken effect. `None` if it need not at all.
    due: Option<u64>,
}

impl Request {
    fn of(&op: &Op) -> Self {
        let (needs, leaves) = match op.action {
            Action::Put(value) | Action::FailedPut(value) => (Needs::Nothing, Some(Some(value))),
            Action::Delete | Action::FailedDelete => (Needs::Nothing, Some(None)),
            Action::Swap { from, to } | Action::FailedSwap { from, to } => (Needs::Exactly(from), Some(to)),
            Action::Mismatch(expected) => (Needs::AnotherThan(expected), None),
            Action::Read(value) | Action::Listed(value) => (Needs::Exactly(value), None),
            Action::Torn => (Needs::Nothing, None),
        };
        Self { op, needs, leaves, due: (!op.action.has_failed()).then_some(op.end) }
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    held: Option<Value>,
    /// How many requests have begun, and which of those are still to be taken.
    begun: usize,
    open: Vec<usize>,
    /// The failed requests that were taken though nobody saw them, as the number from each group.
    spent: BTreeMap<usize, usize>,
}

struct Search {
    /// Those that must be taken, in the order of their starts.
    requests: Vec<Request>,
    /// The others, likewise, in groups whose members can stand in for each other.
    optional: Vec<Vec<Request>>,
    /// For each value, the last of the requests that saw it.
    last_witness: BTreeMap<Value, usize>,
}

/// A write is due by the time that anybody who has seen it is.
fn with_deadlines(ops: &[Op]) -> Vec<Request> {
    let mut requests: Vec<Request> = ops.iter().map(Request::of).collect();
    let written = requests.iter().enumerate().filter_map(|(index, it)| Some((it.leaves??, index)));
    let (writers, mut witnesses): (BTreeMap<_, _>, Vec<_>) = (written.collect(), (0..requests.len()).collect());
    while let Some(Request { needs, due, .. }) = witnesses.pop().map(|index| requests[index]) {
        if let Some((&writer, due)) = needs.saw().and_then(|value| writers.get(&value)).zip(due)
            && requests[writer].due.is_none_or(|later| later > due)
        {
            requests[writer].due = Some(due);
            witnesses.push(writer);
        }
    }
    requests.sort_by_key(|request| request.op.start);
    requests
}

impl Search {
    fn new(ops: &[Op]) -> Self {
        let (requests, failed): (Vec<_>, Vec<_>) = with_deadlines(ops).into_iter().partition(|it| it.due.is_some());
        let name = |it: &Request| if let Needs::AnotherThan(value) = it.needs { value } else { it.needs.saw() };
        let named: BTreeSet<Value> = requests.iter().chain(&failed).filter_map(name).collect();
        let mut groups = BTreeMap::<_, Vec<Request>>::new();
        for request in failed {
            let effect = request.leaves.flatten().map(|value| named.get(&value));
            groups.entry((request.needs, effect)).or_default().push(request);
        }
        let last_witness =
            requests.iter().enumerate().filter_map(|(index, it)| Some((it.needs.saw()?, index))).collect();
        Self { requests, optional: groups.into_values().collect(), last_witness }
    }

    /// The open request that is due first. Whatever starts after that has to wait for it.
    fn most_urgent(&self, state: &State) -> Option<&Request> {
        state.open.iter().map(|&index| &self.requests[index]).min_by_key(|request| request.due)
    }

    fn may_begin(&self, state: &State, request: &Request) -> bool {
        self.most_urgent(state).is_none_or(|urgent| Some(request.op.start) <= urgent.due)
    }

    /// Opens every request that may be next, and takes those that change nothing and are content.
    fn advance(&self, mut state: State) -> State {
        let is_free = |request: &Request| request.leaves.is_none() && request.needs.is_met(state.held);
        state.open.retain(|&index| !is_free(&self.requests[index]));
        while let Some(request) = self.requests.get(state.begun).filter(|request| self.may_begin(&state, request)) {
            state.open.extend((!is_free(request)).then_some(state.begun));
            state.begun += 1;
        }
        state
    }

    /// The likeliest comes last.
    fn successors(&self, state: &State) -> Vec<State> {
        let is_awaited = |taken: Option<usize>| {
            let saw_it = |&index: &usize| Some(index) != taken && self.requests[index].needs.saw() == state.held;
            let last_witness = state.held.and_then(|value| self.last_witness.get(&value));
            last_witness.is_some_and(|&last| last >= state.begun || state.open.iter().any(saw_it))
        };
        let mut next = Vec::new();
        let is_stuck = state.open.iter().any(|&index| !self.requests[index].needs.is_met(state.held));
        for (group, requests) in self.optional.iter().enumerate().filter(|_| is_stuck && !is_awaited(None)) {
            if let Some(request) = requests.get(state.spent.get(&group).copied().unwrap_or(0))
                && let Some(held) = request.leaves.filter(|leaves| *leaves != state.held)
                && request.needs.is_met(state.held)
                && self.may_begin(state, request)
            {
                let mut after = State { held, ..state.clone() };
                *after.spent.entry(group).or_default() += 1;
                next.push(self.advance(after));
            }
        }
        let mut open = state.open.clone();
        open.sort_by_key(|&index| std::cmp::Reverse(self.requests[index].due));
        for index in open {
            let Request { needs, leaves, .. } = self.requests[index];
            if let Some(held) = leaves.filter(|_| needs.is_met(state.held) && !is_awaited(Some(index))) {
                let mut after = State { held, ..state.clone() };
                after.open.retain(|&other| other != index);
                next.push(self.advance(after));
            }
        }
        next
    }
}

/// The evidence is what was under way, and the write in force, where the search came furthest.
pub(crate) fn check(ops: &[Op]) -> Result<(), Finding> {
    let search = Search::new(ops);
    let first = search.advance(State { held: None, begun: 0, open: Vec::new(), spent: BTreeMap::new() });
    let (mut furthest, mut stack, mut seen) = (first.clone(), vec![first], HashSet::new());
    let taken = |state: &State| state.begun - state.open.len();
    while let Some(state) = stack.pop() {
        if state.open.is_empty() {
            return Ok(());
        } else if seen.len() > MAX_STATES + STATES_PER_REQUEST * ops.len() {
            break;
        } else if taken(&state) > taken(&furthest) {
            furthest = state.clone();
        }
        stack.extend(search.successors(&state).into_iter().filter(|next| seen.insert(next.clone())));
    }
    let in_force = search.requests.iter().filter(|it| furthest.held.is_some() && it.leaves == Some(furthest.held));
    let evidence = furthest.open.iter().map(|&index| &search.requests[index]).chain(in_force).map(|it| it.op);
    Err((if stack.is_empty() { Kind::BrokenCondition } else { Kind::TooTangled }, evidence.collect()))
}

/// What a request amounts to if its test and its write may lie apart. Whatever is wrong with that is wrong anyway, and
/// is found and explained without a search.
pub(crate) fn loosened(&op: &Op) -> impl Iterator<Item = Op> {
    let actions = match op.action {
        Action::Swap { from, to } => [Some(Action::Read(from)), Some(to.map_or(Action::Delete, Action::Put))],
        Action::FailedSwap { to, .. } => [Some(to.map_or(Action::FailedDelete, Action::FailedPut)), None],
        Action::Mismatch(_) => [None, None],
        other => [Some(other), None],
    };
    actions.into_iter().flatten().map(move |action| Op { action, ..op })
}
