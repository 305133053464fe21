//! The same replica does not count at first, so the others may purge a tombstone that it has never seen.
//!
//! This is known issue 851. The product does what [`Joiner::KeepsNothing`] does, and the rest are cures to compare.

use super::*;

const NO_LOSS: &str = "no loss takes the version";
const COUNTS: &str = "it counts again after its head was replaced";
const NO_RETURN: &str = "a replica that counts again brings back no purged version";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Joiner {
    KeepsNothing,
    KeepsAll,
    /// Only what became current after the others' purge watermark.
    KeepsTheYoung,
    KeepsUntilItCounts,
    /// And longer, unless the others' purge watermark has passed its own resolved one.
    KeepsUnlessOutrun,
    /// It does not count until it has asked a source for the archive's entry of each version that it keeps.
    KeepsUntilItHasAsked,
    /// A head comes in one batch with the source's entry for the version that it replaces.
    TakesBothAtOnce,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Join {
    replica: State,
    counts: bool,
    /// Which head was the last when the others last purged.
    outrun_at: Option<usize>,
    is_purged: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    AsBefore(Action),
    OthersPurge,
    Ask,
    /// Ends a join that began when this head was the last.
    Count(usize),
}

impl Join {
    fn act(&mut self, action: Action) -> Option<()> {
        self.replica = Displacing::Sound.next_state(&self.replica, action)?;
        Some(())
    }

    /// Takes what the others' archive holds now.
    fn ask(&mut self) {
        if self.is_purged {
            (self.replica.entry, self.replica.is_displaced) = (None, false);
        } else if let Some(last) = self.replica.entries.len().checked_sub(1) {
            self.act(Action::TakeEntry(last));
        }
    }

    /// Takes the others' head too if the archive's entry is a promotion's tombstone.
    fn take_both(&mut self) {
        self.ask();
        if self.replica.entry.is_some_and(is_removed_copy) {
            self.act(Action::TakeHead(self.replica.heads.len() - 1));
        }
    }
}

impl Model for Joiner {
    type State = Join;
    type Action = Step;

    fn init_states(&self) -> Vec<Join> {
        let join = |replica| Join { replica, counts: false, outrun_at: None, is_purged: false };
        Displacing::Sound.init_states().into_iter().map(join).collect()
    }

    fn actions(&self, state: &Join, steps: &mut Vec<Step>) {
        let mut actions = Vec::new();
        Displacing::Sound.actions(&state.replica, &mut actions);
        actions.retain(|action| match action {
            Action::TakeEntry(_) => !state.is_purged,
            Action::Resolve(_) | Action::Purge => state.counts,
            _ => true,
        });
        steps.extend(actions.into_iter().map(Step::AsBefore));
        if !state.counts {
            steps.extend([Step::OthersPurge, Step::Ask]);
            steps.extend((state.outrun_at.unwrap_or(0)..state.replica.heads.len()).map(Step::Count));
        }
    }

    fn next_state(&self, before: &Join, step: Step) -> Option<Join> {
        let (mut state, held) = (before.clone(), &before.replica);
        match step {
            Step::AsBefore(action) => state.act(action)?,
            Step::OthersPurge => (state.outrun_at, state.is_purged) = (Some(held.heads.len() - 1), held.is_deleted),
            Step::Ask => state.take_both(),
            Step::Count(at) => {
                let has_head = held.head.token.time >= held.heads[at].token.time;
                (if state.is_purged { has_head } else { held.has_pulled(&held.heads[at]) }).then_some(())?;
                (*self != Self::KeepsUntilItHasAsked || !held.is_displaced).then_some(())?;
                state.counts = true;
                state.replica.entry.take_if(|_| before.is_purged);
                state.replica.is_displaced &= match self {
                    Self::KeepsUntilItCounts => false,
                    Self::KeepsUnlessOutrun => before.outrun_at.is_none(),
                    _ => true,
                };
                state.act(Action::Resolve(at))?;
            }
        }
        if !before.counts && !held.is_displaced && state.replica.is_displaced {
            let is_young = before.outrun_at.is_none_or(|at| held.head.token.time > held.heads[at].token.time);
            if *self == Self::TakesBothAtOnce {
                state.take_both();
            }
            state.replica.is_displaced &= match self {
                Self::KeepsNothing | Self::TakesBothAtOnce => false,
                Self::KeepsTheYoung => is_young,
                _ => true,
            };
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, it: &Join| it.replica.is_deleted || it.replica.outlasts_a_loss()),
            Property::always(NO_RETURN, |_, it: &Join| !(it.counts && it.is_purged && it.replica.outlasts_a_loss())),
            Property::sometimes(COUNTS, |_, it: &Join| it.counts && it.replica.head.current != OLD),
        ]
    }
}

#[test]
fn only_a_joiner_that_asks_for_the_archives_entry_neither_loses_nor_revives_a_version() {
    for (joiner, loses, revives) in [
        (Joiner::KeepsNothing, true, false),
        (Joiner::KeepsAll, false, true),
        (Joiner::KeepsTheYoung, true, true),
        (Joiner::KeepsUntilItCounts, true, false),
        (Joiner::KeepsUnlessOutrun, true, false),
        (Joiner::KeepsUntilItHasAsked, false, false),
        (Joiner::TakesBothAtOnce, false, false),
    ] {
        let checked = joiner.checker().spawn_bfs().join();
        let found = [NO_LOSS, NO_RETURN].map(|property| checked.discovery(property).is_some());
        assert_eq!(found, [loses, revives], "{joiner:?}");
        checked.assert_any_discovery(COUNTS);
    }
}
