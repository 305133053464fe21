//! The same replica does not count, and the others may purge a tombstone that it has never seen.
//!
//! It either pulls a snapshot from each of two sources, and any pull may break off, or resyncs one of the two entries at a time.
//! Until it begins, a write may miss one source, since the replica itself had voted for it. A full disk is a pull that never takes
//! a new entry.

use super::*;

const NO_LOSS: &str = "no loss takes the version";
const NO_RETURN: &str = "a replica that has caught up brings back no purged version";
const IS_NOT_STUCK: &str = "a pull can go on, whatever is written meanwhile";
const COUNTS: &str = "it catches up after its head was replaced";
/// Heads that a run has at most.
const HEADS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Joiner {
    Pulls,
    KeepsNothingAside,
    KeepsNothingThatItDrops,
    KeepsAllOnceItCounts,
    ForgetsAfterOneSource,
    DropsEarly,
    Resyncs,
    ResyncsWithoutCounterparts,
}

/// What a source holds, as positions in [`State::heads`] and [`State::entries`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Snapshot {
    head: usize,
    entry: Option<usize>,
    /// The last head that its resolved watermark has passed.
    resolved: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Away,
    /// From the source with this index.
    Pulling(usize, Snapshot),
    /// With whether the version had been deleted when the last pull began.
    Counting(bool),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Join {
    replica: State,
    has_head: bool,
    sources: [Snapshot; 2],
    /// The replica takes nothing that the resolved watermark of its first source proves dead.
    earlier: usize,
    was_deleted: bool,
    stage: Stage,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    /// With the sources that miss its head, and its entry.
    Write(Action, [Option<usize>; 2]),
    OthersRepairAndPurge,
    /// The replica has not left yet.
    KeepUp,
    Open,
    TakeHead,
    TakeEntry,
    DropHead,
    DropEntry,
    EndPull,
    ResyncHead,
    ResyncEntry,
}

const PULLING: [Step; 5] = [Step::TakeHead, Step::TakeEntry, Step::DropHead, Step::DropEntry, Step::EndPull];

impl Join {
    fn act(&mut self, action: Action) -> Option<()> {
        self.replica = Displacing::Sound.next_state(&self.replica, action)?;
        Some(())
    }

    fn write(&mut self, action: Action, [lacks_head, lacks_entry]: [Option<usize>; 2]) -> Option<()> {
        let entries = self.replica.entries.len();
        self.act(action)?;
        for (index, source) in self.sources.iter_mut().enumerate() {
            if lacks_head != Some(index) {
                source.head = self.replica.heads.len() - 1;
            }
            if lacks_entry != Some(index) && self.replica.entries.len() > entries {
                source.entry = Some(entries);
            }
        }
        Some(())
    }

    /// What a quorum of the two sources shows.
    fn quorum(&self) -> Snapshot {
        let [one, other] = self.sources;
        Snapshot { head: one.head.max(other.head), entry: one.entry.max(other.entry), ..one }
    }

    fn time_of(&self, head: usize) -> Watermark {
        Watermark::at(self.replica.heads[head].token.time)
    }

    /// A copy is made under the token of the head before, so a watermark that has passed that head may lack it.
    fn resolved_by(&self, head: usize) -> Watermark {
        Watermark::at(self.time_of(head).time - 1)
    }

    fn outlasts_a_loss(&self) -> bool {
        self.has_head && self.replica.outlasts_a_loss()
    }

    fn lacks_head(&self, of: Snapshot) -> bool {
        !self.has_head || self.replica.head.token.time < self.time_of(of.head).time
    }

    fn lacks_entry(&self, of: Snapshot) -> bool {
        let held = self.replica.entry.map(|it| it.stamp);
        of.entry.is_some_and(|at| takes_pulled(self.resolved_by(self.earlier), held, self.replica.entries[at].stamp))
    }

    fn has_dead_entry(&self, of: Snapshot) -> bool {
        let theirs = of.entry.map(|at| self.replica.entries[at]);
        self.replica.entry.is_some_and(|it| Some(it) != theirs && it.stamp <= self.resolved_by(of.resolved))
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

    fn open(&mut self, source: usize) {
        self.stage = Stage::Pulling(source, self.sources[source]);
    }
}

impl Joiner {
    fn pull(self, state: &mut Join, step: &Step) -> Option<()> {
        let Stage::Pulling(source, of) = state.stage else { return None };
        let has_taken_all = !state.lacks_head(of) && !state.lacks_entry(of);
        // A full disk takes only what replaces a live entry, and still drops.
        let lacks_successor =
            state.lacks_head(of) || (state.lacks_entry(of) && state.replica.entry.is_some_and(|it| it.live));
        let may_drop = !lacks_successor || self == Self::DropsEarly;
        match step {
            Step::TakeHead if state.lacks_head(of) => state.take_head(of),
            Step::TakeEntry if state.lacks_entry(of) => state.take_entry(of),
            Step::DropHead if may_drop && state.has_head && state.lacks_head(of) => state.has_head = false,
            Step::DropEntry if may_drop && state.has_dead_entry(of) => {
                let was_live = state.replica.entry.take().is_some_and(|it| it.live);
                let awaited = HeldHead::Live(state.replica.head.clone()).awaits(OLD, None);
                state.replica.is_displaced |=
                    was_live && awaited > Some(state.time_of(of.resolved)) && self != Self::KeepsNothingThatItDrops;
            }
            Step::EndPull if has_taken_all && !state.has_dead_entry(of) && source == 0 => {
                state.replica.is_displaced &= self != Self::ForgetsAfterOneSource;
                state.earlier = of.resolved;
                state.open(1);
            }
            Step::EndPull if has_taken_all && !state.has_dead_entry(of) => {
                state.replica.is_displaced &= self == Self::KeepsAllOnceItCounts;
                state.stage = Stage::Counting(state.was_deleted);
            }
            _ => return None,
        }
        state.replica.is_displaced &= self != Self::KeepsNothingAside;
        Some(())
    }

    /// The counterpart is asked for at the same moment here. In the product that is one trip later.
    fn resync(self, state: &mut Join, step: &Step) {
        let (now, asks) = (state.quorum(), self == Self::Resyncs);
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
        state.replica.is_displaced = false;
        if !state.lacks_head(now) && state.replica.entry == now.entry.map(|at| state.replica.entries[at]) {
            state.stage = Stage::Counting(state.replica.is_deleted);
        }
    }
}

impl Model for Joiner {
    type State = Join;
    type Action = Step;

    fn init_states(&self) -> Vec<Join> {
        let sources = [Snapshot::default(); 2];
        let join =
            |replica| Join { replica, has_head: true, sources, earlier: 0, was_deleted: false, stage: Stage::Away };
        Displacing::Sound.init_states().into_iter().map(join).collect()
    }

    fn actions(&self, state: &Join, steps: &mut Vec<Step>) {
        if matches!(state.stage, Stage::Counting(_)) {
            return;
        }
        let mut actions = Vec::new();
        Displacing::Sound.actions(&state.replica, &mut actions);
        actions.retain(|it| {
            matches!(it, Action::Add | Action::Promote | Action::Delete) && state.replica.heads.len() < HEADS
        });
        let missing: &[_] = if state.stage == Stage::Away { &[None, Some(0), Some(1)] } else { &[None] };
        for (&head, &entry) in missing.iter().flat_map(|head| missing.iter().map(move |entry| (head, entry))) {
            steps.extend(actions.iter().map(|action| Step::Write(action.clone(), [head, entry])));
        }
        steps.push(Step::OthersRepairAndPurge);
        steps.extend((state.stage == Stage::Away).then_some(Step::KeepUp));
        match self {
            Self::Resyncs | Self::ResyncsWithoutCounterparts => steps.extend([Step::ResyncHead, Step::ResyncEntry]),
            _ => steps.extend(PULLING.into_iter().chain([Step::Open])),
        }
    }

    fn next_state(&self, before: &Join, step: Step) -> Option<Join> {
        let mut state = before.clone();
        match step {
            Step::Write(action, missing) => state.write(action, missing)?,
            Step::OthersRepairAndPurge => {
                let Snapshot { head, entry, .. } = state.quorum();
                let entry = entry.filter(|&at| state.replica.entries[at].live);
                state.sources = [Snapshot { head, entry, resolved: head }; 2];
            }
            Step::KeepUp => {
                let Snapshot { head, entry, .. } = state.quorum();
                state.replica.head = state.replica.heads[head].clone();
                (state.replica.entry, state.has_head) = (entry.map(|at| state.replica.entries[at]), true);
            }
            Step::Open => {
                (state.earlier, state.was_deleted) = (0, state.replica.is_deleted);
                state.open(0);
            }
            Step::ResyncHead | Step::ResyncEntry => self.resync(&mut state, &step),
            _ => self.pull(&mut state, &step)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, it: &Join| it.replica.is_deleted || it.outlasts_a_loss()),
            Property::always(NO_RETURN, |_, it: &Join| !(it.stage == Stage::Counting(true) && it.outlasts_a_loss())),
            Property::always(IS_NOT_STUCK, |joiner: &Self, it: &Join| {
                let may_go_on = PULLING.iter().any(|step| joiner.pull(&mut it.clone(), step).is_some());
                may_go_on || !matches!(it.stage, Stage::Pulling(..))
            }),
            Property::sometimes(COUNTS, |_, it: &Join| {
                matches!(it.stage, Stage::Counting(_)) && it.replica.head.current != OLD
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
fn each_of_its_rules_is_needed() {
    for (broken, property) in [
        (Joiner::KeepsNothingAside, NO_LOSS),
        (Joiner::KeepsNothingThatItDrops, NO_LOSS),
        (Joiner::KeepsAllOnceItCounts, NO_RETURN),
        (Joiner::ForgetsAfterOneSource, NO_LOSS),
        (Joiner::DropsEarly, NO_LOSS),
        (Joiner::ResyncsWithoutCounterparts, NO_LOSS),
    ] {
        assert!(broken.checker().spawn_bfs().join().discovery(property).is_some(), "{broken:?} passes");
    }
}
