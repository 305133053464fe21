//! The same replica does not count, so it keeps nothing aside, and the others may purge a tombstone that it has never seen.
//!
//! It either pulls snapshots, of which any may break off, or resyncs one of the two entries at a time.

use super::*;

const NO_LOSS: &str = "no loss takes the version";
const NO_RETURN: &str = "a replica that has caught up brings back no purged version";
const IS_NOT_STUCK: &str = "a pull can go on, whatever is written meanwhile";
const COUNTS: &str = "it catches up after its head was replaced";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Joiner {
    Pulls,
    PullsInAnyOrder,
    DropsEarly,
    /// It pulls in any order, and keeps versions aside as one that counts does.
    KeepsAll,
    Resyncs,
    ResyncsWithoutCounterparts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Hash)]
enum Pass {
    First,
    HeldBack,
    Drops,
    Done,
}

/// What the others held at one moment, as positions in [`State::heads`] and [`State::entries`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Snapshot {
    head: usize,
    entry: Option<usize>,
    is_deleted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Join {
    replica: State,
    has_head: bool,
    /// The others have purged the last of this many entries.
    purged: usize,
    pull: Option<(Snapshot, Pass)>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Write(Action),
    OthersPurge,
    Open,
    TakeHead,
    TakeEntry,
    DropHead,
    DropEntry,
    NextPass,
    ResyncHead,
    ResyncEntry,
}

const PULLING: [Step; 5] = [Step::TakeHead, Step::TakeEntry, Step::DropHead, Step::DropEntry, Step::NextPass];

impl Join {
    fn act(&mut self, action: Action) -> Option<()> {
        self.replica = Displacing::Sound.next_state(&self.replica, action)?;
        Some(())
    }

    fn snapshot(&self) -> Snapshot {
        let State { heads, entries, is_deleted, .. } = &self.replica;
        Snapshot {
            head: heads.len() - 1,
            entry: (entries.len() > self.purged).then(|| entries.len() - 1),
            is_deleted: *is_deleted,
        }
    }

    fn outlasts_a_loss(&self) -> bool {
        self.has_head && self.replica.outlasts_a_loss()
    }

    fn lacks_head(&self, of: Snapshot) -> bool {
        !self.has_head || self.replica.head != self.replica.heads[of.head]
    }

    fn lacks_entry(&self, of: Snapshot) -> bool {
        of.entry.is_some_and(|at| self.replica.entry != Some(self.replica.entries[at]))
    }

    fn head_displaces(&self, of: Snapshot) -> bool {
        self.has_head && self.replica.heads[of.head].has_archived(&self.replica.head)
    }

    fn entry_displaces(&self, of: Snapshot) -> bool {
        self.replica.entry.is_some_and(|it| it.live)
            && of.entry.is_none_or(|at| is_removed_copy(self.replica.entries[at]))
    }

    fn take_head(&mut self, of: Snapshot) {
        self.act(Action::TakeHead(of.head));
        self.has_head = true;
    }

    fn take_entry(&mut self, of: Snapshot) {
        of.entry.and_then(|at| self.act(Action::TakeEntry(at)));
    }
}

impl Joiner {
    fn pull(self, state: &mut Join, step: &Step) -> Option<()> {
        let (of, pass) = state.pull?;
        let holds_back = pass == Pass::First && matches!(self, Self::Pulls | Self::DropsEarly);
        let takes_head = state.lacks_head(of) && !(holds_back && state.head_displaces(of));
        let takes_entry = state.lacks_entry(of) && !(holds_back && state.entry_displaces(of));
        let may_drop = pass == Pass::Drops || self == Self::DropsEarly;
        let has_extra = state.replica.entry.is_some() && (of.entry.is_none() || state.lacks_entry(of));
        match step {
            Step::TakeHead if takes_head => state.take_head(of),
            Step::TakeEntry if takes_entry => state.take_entry(of),
            Step::DropHead if may_drop && state.has_head && state.lacks_head(of) => state.has_head = false,
            Step::DropEntry if may_drop && has_extra => state.replica.entry = None,
            Step::NextPass if !takes_head && !takes_entry => {
                let next = match pass {
                    Pass::First => Pass::HeldBack,
                    Pass::HeldBack => Pass::Drops,
                    Pass::Drops if !has_extra => Pass::Done,
                    _ => return None,
                };
                state.pull = Some((of, next));
            }
            _ => return None,
        }
        Some(())
    }

    /// The counterpart is asked for at the same moment here. In the product that is one trip later.
    fn resync(self, state: &mut Join, step: &Step) {
        let (now, asks) = (state.snapshot(), self == Self::Resyncs);
        if *step == Step::ResyncHead {
            if asks && state.head_displaces(now) && !state.entry_displaces(now) {
                state.take_entry(now);
            }
            state.take_head(now);
        } else {
            if asks && state.entry_displaces(now) && !state.head_displaces(now) {
                state.take_head(now);
            }
            state.replica.entry = now.entry.map(|at| state.replica.entries[at]);
        }
        let is_done = !state.lacks_head(now) && state.replica.entry == now.entry.map(|at| state.replica.entries[at]);
        state.pull = is_done.then_some((now, Pass::Done));
    }
}

impl Model for Joiner {
    type State = Join;
    type Action = Step;

    fn init_states(&self) -> Vec<Join> {
        let join = |replica| Join { replica, has_head: true, purged: 0, pull: None };
        Displacing::Sound.init_states().into_iter().map(join).collect()
    }

    fn actions(&self, state: &Join, steps: &mut Vec<Step>) {
        let mut actions = Vec::new();
        Displacing::Sound.actions(&state.replica, &mut actions);
        actions.retain(|action| matches!(action, Action::Add | Action::Promote | Action::Delete));
        steps.extend(actions.into_iter().map(Step::Write));
        steps.extend(state.replica.entries.last().filter(|it| !it.live).map(|_| Step::OthersPurge));
        match self {
            Self::Resyncs | Self::ResyncsWithoutCounterparts => steps.extend([Step::ResyncHead, Step::ResyncEntry]),
            _ => steps.extend(PULLING.into_iter().chain([Step::Open])),
        }
    }

    fn next_state(&self, before: &Join, step: Step) -> Option<Join> {
        let mut state = before.clone();
        match step {
            Step::Write(action) => state.act(action)?,
            Step::OthersPurge => state.purged = state.replica.entries.len(),
            Step::Open => state.pull = Some((state.snapshot(), Pass::First)),
            Step::ResyncHead | Step::ResyncEntry => self.resync(&mut state, &step),
            _ => self.pull(&mut state, &step)?,
        }
        state.replica.is_displaced &= *self == Self::KeepsAll;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, it: &Join| it.replica.is_deleted || it.outlasts_a_loss()),
            Property::always(NO_RETURN, |_, it: &Join| {
                !(matches!(it.pull, Some((of, Pass::Done)) if of.is_deleted) && it.outlasts_a_loss())
            }),
            Property::always(IS_NOT_STUCK, |joiner: &Self, it: &Join| {
                let may_go_on = PULLING.iter().any(|step| joiner.pull(&mut it.clone(), step).is_some());
                may_go_on || it.pull.is_none_or(|(_, pass)| pass == Pass::Done)
            }),
            Property::sometimes(COUNTS, |_, it: &Join| {
                matches!(it.pull, Some((_, Pass::Done))) && it.replica.head.current != OLD
            }),
        ]
    }
}

#[test]
fn a_replica_that_does_not_count_neither_loses_nor_revives_a_version() {
    for joiner in [Joiner::Pulls, Joiner::Resyncs] {
        joiner.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_rule_of_its_order_is_needed_and_keeping_versions_aside_would_not_do() {
    for (broken, property) in [
        (Joiner::PullsInAnyOrder, NO_LOSS),
        (Joiner::DropsEarly, NO_LOSS),
        (Joiner::KeepsAll, NO_RETURN),
        (Joiner::ResyncsWithoutCounterparts, NO_LOSS),
    ] {
        broken.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
