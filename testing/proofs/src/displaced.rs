//! One replica gets any of a key's writes, in any order, and the other two may be lost at any moment.
//!
//! All three held the key's first version at the start. It then moves to the archive and back, and may be deleted.

use cobble_model::{
    BucketId, Key, Kind, PartitionId, Watermark,
    reconciliation::HeldHead,
    verdict::Version,
    versions::{self, Number, Token, is_removed_copy},
    watermarks::takes_pulled,
};
use stateright::{Checker, Model, Property};

mod joining;
mod reconciling;

type History = versions::History<()>;

const STEPS: usize = 6;
const OLD: Number = Number { time: 2, random: 0 };

fn key() -> Key {
    Key::new(PartitionId(0), Kind::ARCHIVED, &[])
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// What a quorum has taken, oldest first: the heads, and the archive's entries for the first version.
    heads: Vec<History>,
    entries: Vec<Version>,
    is_deleted: bool,
    /// What the third replica holds.
    head: History,
    entry: Option<Version>,
    is_displaced: bool,
    resolved: Watermark,
    has_seen_deletion: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Add,
    Promote,
    Delete,
    TakeHead(usize),
    TakeEntry(usize),
    /// Ends a pull that began when this head was the last.
    Resolve(usize),
    Purge,
}

#[derive(Clone, Copy, PartialEq)]
enum Displacing {
    Sound,
    HeadIsJustReplaced,
    RemovedCopyLooksDeleted,
    DeletionLeavesItKept,
    OnlyTheHeadIsAwaited,
}

impl State {
    fn last(&self) -> &History {
        self.heads.last().unwrap()
    }

    fn next_token(&self) -> Token {
        Token { time: self.last().token.time + 2, ..self.last().token }
    }

    fn still_lacks(&self) -> bool {
        HeldHead::Live(self.head.clone()).awaits(OLD, self.entry) > Some(self.resolved)
    }

    fn outlasts_a_loss(&self) -> bool {
        let stamp = Token::stamp_to_put_back(&key(), self.entry, self.resolved);
        let put_back = (self.is_displaced && self.still_lacks()).then_some(Version { stamp, live: true });
        self.head.current == OLD || (self.head.shows(OLD) && self.entry.max(put_back).is_some_and(|it| it.live))
    }

    /// Whether the replica holds what a quorum did just after this step, or something later.
    fn has_pulled(&self, head: &History) -> bool {
        let entry = self.entries.iter().rfind(|it| it.stamp.time < head.token.time + u64::from(!it.live));
        let is_held = |it: &Version| !takes_pulled(self.resolved, self.entry.map(|it| it.stamp), it.stamp);
        // A copy under this head's token was made before that time was closed.
        let copy = self.entries.iter().find(|it| it.stamp.time == head.token.time);
        self.head.token.time >= head.token.time && entry.into_iter().chain(copy).all(is_held)
    }
}

impl Model for Displacing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let head = History::beginning(OLD, false, Token { time: OLD.time, set: BucketId([0; 8]) });
        vec![State {
            heads: vec![head.clone()],
            entries: Vec::new(),
            is_deleted: false,
            head,
            entry: None,
            is_displaced: false,
            resolved: Watermark::default(),
            has_seen_deletion: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.heads.len() <= STEPS {
            actions.push(Action::Add);
            if state.last().current != OLD && !state.is_deleted {
                actions.extend([Action::Promote, Action::Delete]);
            }
        }
        actions.extend((0..state.heads.len()).map(Action::TakeHead));
        actions.extend((0..state.entries.len()).map(Action::TakeEntry));
        actions.extend((0..state.heads.len()).filter(|&at| state.has_pulled(&state.heads[at])).map(Action::Resolve));
        actions.extend(state.entry.filter(|it| !it.live && it.stamp <= state.resolved).map(|_| Action::Purge));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, token) = (before.clone(), before.next_token());
        match action {
            Action::Add => {
                if state.last().current == OLD {
                    if state.last().writes(true).is_none() || state.last().token.time <= state.resolved.time {
                        state.heads.push(state.last().renewed(token, true));
                    }
                    state.entries.push(Version { stamp: state.last().token.stamp(&key()), live: true });
                }
                state.heads.push(state.last().pushed(state.next_token(), 0, false));
            }
            Action::Promote => {
                state.heads.push(state.last().promoted(token, &[state.last().current], OLD));
                let stamp = match self {
                    Self::RemovedCopyLooksDeleted => token.stamp(&key()),
                    _ => token.stamp_to_remove_copy(&key()),
                };
                state.entries.push(Version { stamp, live: false });
            }
            Action::Delete => {
                state.heads.push(state.last().without(token, &[OLD]));
                state.entries.push(Version { stamp: token.stamp(&key()), live: false });
                state.is_deleted = true;
            }
            Action::TakeHead(at) => {
                state.head = Some(&before.heads[at]).filter(|it| it.token.time > before.head.token.time)?.clone();
                state.is_displaced &= state.head.current != OLD;
                let leaves = before.head.current == OLD && state.head.has_archived(&before.head);
                state.is_displaced |= leaves && state.still_lacks() && *self != Self::HeadIsJustReplaced;
            }
            Action::TakeEntry(at) => {
                let new = before.entries[at];
                takes_pulled(state.resolved, state.entry.map(|it| it.stamp), new.stamp).then_some(())?;
                state.entry = Some(new);
                if is_removed_copy(new) {
                    state.is_displaced |= before.entry.is_some_and(|it| it.live) && state.still_lacks();
                } else {
                    state.is_displaced &= !new.live && *self == Self::DeletionLeavesItKept;
                    state.has_seen_deletion |= !new.live;
                }
            }
            Action::Resolve(at) => {
                state.resolved = state.resolved.max(Watermark::at(before.heads[at].token.time));
                state.is_displaced &= match self {
                    Self::OnlyTheHeadIsAwaited => state.head.token.time > state.resolved.time,
                    _ => state.still_lacks(),
                };
            }
            Action::Purge => state.entry = None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no loss takes the version", |_, it: &State| it.is_deleted || it.outlasts_a_loss()),
            Property::always("what is known to be deleted is not kept", |_, it: &State| {
                !(it.has_seen_deletion && it.is_displaced)
            }),
            Property::always("a replica that has caught up keeps nothing", |_, it: &State| {
                !(it.has_pulled(it.last()) && it.is_displaced)
            }),
            Property::sometimes("it is displaced", |_, it: &State| it.is_displaced),
        ]
    }
}

#[test]
fn a_version_that_all_replicas_held_outlasts_the_loss_of_two_wherever_it_moves() {
    Displacing::Sound.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (broken, property) in [
        (Displacing::HeadIsJustReplaced, "no loss takes the version"),
        (Displacing::RemovedCopyLooksDeleted, "no loss takes the version"),
        (Displacing::OnlyTheHeadIsAwaited, "no loss takes the version"),
        (Displacing::DeletionLeavesItKept, "what is known to be deleted is not kept"),
    ] {
        broken.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
