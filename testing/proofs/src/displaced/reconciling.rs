//! One replica has got any of the writes of all a key's versions, in any order, and is the heir of a loss.
//!
//! It begins with nothing, as a joiner may. Versions are added, with or without the id `null`, and deleted. The bucket may move,
//! which stamps all entries anew, and leaves the old set to look into. And damage may take the body of the head.

use std::collections::{BTreeMap, BTreeSet};

use cobble_model::{
    Stamp, UploadId, mutation,
    reconciliation::Reconciliation,
    shard_move::copy_stamp,
    versions::{Write, archived_key},
};

use super::*;

const NO_LOSS: &str = "a version that it has held is shown, unless it was deleted";
const KEEPS_THE_OLD_SET: &str = "once the old set is copied, each of its versions is shown or deleted for good";
const NO_RETURN: &str = "a version that its head shows to be deleted is not shown";
const IS_STABLE: &str = "the next version changes nothing else";
const IS_IDEMPOTENT: &str = "a second loss changes nothing";
/// Steps that a run has at most, besides renewals.
const MAX_STEPS: usize = 4;
/// A move stamps its copies within this time.
const MOVED: u64 = 1 << 20;

fn head_key() -> Key {
    Key::new(PartitionId(0), Kind::OBJECT, &[&[0; 8], b"photo"])
}

fn place(number: Number) -> Key {
    archived_key(&head_key(), number)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Written {
    Head(Stamp, HeldHead),
    Entry(Number, Version),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    head: (Stamp, HeldHead),
    archive: BTreeMap<Number, Version>,
    displaced: BTreeSet<Number>,
}

impl Replica {
    fn empty() -> Self {
        Self { head: (Stamp::default(), HeldHead::Nothing), archive: BTreeMap::new(), displaced: BTreeSet::new() }
    }

    fn history(&self) -> Option<&History> {
        self.head.1.history()
    }

    fn awaits(&self, number: Number) -> bool {
        self.head.1.awaits(number, self.archive.get(&number).copied()).is_some()
    }

    fn take(&mut self, written: &Written) {
        let leaving = match written.clone() {
            Written::Head(stamp, head) if stamp > self.head.0 => {
                let (_, before) = std::mem::replace(&mut self.head, (stamp, head));
                let both = before.history().zip(self.history());
                both.filter(|(before, after)| after.has_archived(before)).map(|(before, _)| before.current)
            }
            Written::Entry(number, entry) if Some(entry.stamp) > self.archive.get(&number).map(|it| it.stamp) => {
                let was_live = self.archive.insert(number, entry).is_some_and(|it| it.live);
                self.displaced.retain(|&it| it != number || is_removed_copy(entry));
                was_live.then_some(number)
            }
            _ => None,
        };
        self.displaced.extend(leaving.filter(|&number| self.awaits(number)));
    }

    fn shown(&self) -> BTreeSet<Number> {
        let Some(history) = self.history() else { return BTreeSet::new() };
        let old = self.archive.iter().filter(|(number, entry)| entry.live && history.shows(**number));
        old.map(|(&number, _)| number).chain([history.current]).collect()
    }

    fn put_back(&mut self) {
        for number in std::mem::take(&mut self.displaced) {
            if self.awaits(number) {
                self.write_above(number, true);
            }
        }
    }

    fn write_above(&mut self, number: Number, live: bool) {
        let stamp = Token::stamp_to_put_back(&place(number), self.archive.get(&number).copied(), Watermark::default());
        self.archive.insert(number, Version { stamp, live });
    }

    /// With the heads and versions of the `old` set, whose `copies` it may have missed, that its own entries need.
    fn underlaid(&self, old: &Self, copies: &[Written]) -> Self {
        let mut heir = self.clone();
        heir.put_back();
        if mutation::rule("loss_looks_beneath_a_new_set") {
            if heir.head.1 == HeldHead::Nothing && !heir.archive.is_empty() {
                copies.iter().filter(|it| matches!(it, Written::Head(..))).for_each(|head| heir.take(head));
            }
            let is_deleted = |number: Number| heir.history().is_none_or(|it| number > it.current);
            let deleted = Vec::from_iter(old.archive.keys().copied().filter(|&it| is_deleted(it)));
            if heir.head.1 != HeldHead::Nothing && mutation::rule("loss_buries_what_a_new_head_has_deleted") {
                for number in deleted {
                    let stamp = Token::stamp_to_put_back(&place(number), None, Watermark::at(heir.head.0.time));
                    heir.archive.entry(number).or_insert(Version { stamp, live: false });
                }
            }
            let is_hidden = |number: &Number| heir.archive.get(number).is_some_and(|&it| is_removed_copy(it));
            let hidden = old.archive.iter().filter(|(number, it)| it.live && is_hidden(number)).map(|(&it, _)| it);
            heir.displaced =
                hidden.chain(old.history().map(|it| it.current).filter(|_| heir.history().is_some())).collect();
        }
        heir
    }

    fn after_a_loss(&self, is_readable: bool) -> Self {
        let mut heir = self.clone();
        heir.put_back();
        let mut reconciliation = Reconciliation::new(heir.head.1.clone(), is_readable);
        for (number, entry) in heir.archive.clone() {
            if reconciliation.note((&place(number), number), entry, true) {
                heir.write_above(number, false);
            }
        }
        match reconciliation.history(&head_key(), Watermark::default()) {
            Some(history) => {
                let stamp = Stamp::after(heir.head.0, history.token.time, 0);
                heir.take(&Written::Head(stamp, HeldHead::Live(history)));
            }
            None if !is_readable => heir.head.1 = HeldHead::Nothing,
            None => {}
        }
        if !is_readable {
            heir.displaced.clear();
        }
        heir.put_back();
        heir
    }

    /// Does the writes that its head dictates and then takes a step, as a quorum would. Returns all that it has written.
    fn step(&mut self, with_copy: bool, next: impl Fn(Option<&History>, Token) -> Option<History>) -> Vec<Written> {
        let mut written = Vec::new();
        if self.history().is_some_and(|it| it.writes(with_copy).is_none()) {
            written = self.take_step(|last, token| Some(last?.renewed(token, true)));
        }
        [written, self.complete(with_copy), self.take_step(next)].concat()
    }

    /// `next` makes the head from the last one and a new token.
    fn take_step(&mut self, next: impl Fn(Option<&History>, Token) -> Option<History>) -> Vec<Written> {
        let latest = self.archive.values().map(|it| it.stamp).fold(self.head.0, Stamp::max);
        let stamp = Stamp { time: latest.time + 10, writer: 0 };
        let head = next(self.history(), Token { time: stamp.time, set: BucketId([0; 8]) });
        let written = Written::Head(stamp, head.map_or(HeldHead::Tombstone(stamp), HeldHead::Live));
        self.take(&written);
        [vec![written], self.complete(false)].concat()
    }

    /// Makes the writes that its head dictates.
    fn complete(&mut self, with_copy: bool) -> Vec<Written> {
        let Some(mut history) = self.history().cloned() else { return Vec::new() };
        history.token = history.token.raised_to(self.head.0, history.token.set);
        let entry = |write| {
            let (number, live) =
                if let Write::Remove(number) = write { (number, false) } else { (history.current, true) };
            let stamp = match !live && number == history.current {
                true => history.token.stamp_to_remove_copy(&place(number)),
                false => history.token.stamp(&place(number)),
            };
            Written::Entry(number, Version { stamp, live })
        };
        let written: Vec<_> = history.writes(with_copy).into_iter().flatten().map(entry).collect();
        written.iter().for_each(|it| self.take(it));
        written
    }

    fn add(&mut self, is_null: bool) -> Vec<Written> {
        let with_copy = self.history().is_some_and(|it| it.keeps_current(is_null));
        self.step(with_copy, |last, token| {
            let first = || History::beginning(Number { time: token.time, random: 0 }, is_null, token);
            Some(last.map_or_else(first, |last| last.pushed(token, 0, is_null)))
        })
    }

    fn delete(&mut self, number: Number) -> Vec<Written> {
        let (is_current, next) = (self.shown().last() == Some(&number), self.shown().into_iter().nth_back(1));
        let mut written = self.step(false, |last, token| match next.filter(|_| is_current) {
            Some(next) => Some(last?.promoted(token, &[number], next)),
            None => Some(last?.without(token, &[number])),
        });
        if next.is_none() {
            written.extend(self.step(false, |_, _| None));
        }
        written
    }

    /// Deletes the current version by a step that a rival outbids. The rival writes for that version by its ballot, and the
    /// step is settled afterwards.
    fn delete_outbid(&mut self) -> Option<Vec<Written>> {
        let (last, next) = (self.history()?.clone(), self.shown().into_iter().nth_back(1)?);
        let time = self.archive.values().map(|it| it.stamp).fold(self.head.0, Stamp::max).time + 10;
        let ([token, ballot], key) = ([time, time + 2].map(|time| Token { time, ..last.token }), place(last.current));
        let live = last.writes(true).is_some();
        let stamp = if live { ballot.stamp(&key) } else { ballot.stamp_to_remove_copy(&key) };
        let promoted = HeldHead::Live(last.promoted(token, &[last.current], next));
        let written = vec![
            Written::Entry(last.current, Version { stamp, live }),
            Written::Head(Stamp::swapped(time + 4, UploadId(0)), promoted),
        ];
        written.iter().for_each(|it| self.take(it));
        Some([written, self.complete(false)].concat())
    }

    /// The same in a new set of shards. The copy of a version whose deletion is pending comes along.
    fn moved(&self) -> Vec<Written> {
        let (base, pending) = (self.head.0.time + 10, self.history().into_iter().flat_map(|it| it.removed.clone()));
        let copies = self.shown().into_iter().rev().skip(1).chain(pending);
        let copy = |number| Written::Entry(number, Version { stamp: copy_stamp(base, &place(number)), live: true });
        let head = Written::Head(Stamp { time: base + MOVED, writer: 0 }, self.head.1.clone());
        copies.map(copy).chain([head]).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Run {
    quorum: Replica,
    steps: usize,
    /// The writes that the replica has not got.
    missed: Vec<Written>,
    replica: Replica,
    has_held: BTreeSet<Number>,
    /// What the bucket has left behind, if it has moved.
    old: Option<Replica>,
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    Add { is_null: bool },
    Delete(Number),
    DeleteOutbid,
    Move,
    Take(usize),
}

/// With the rule that is taken out, if any.
struct Reconciling(Option<&'static str>);

impl Model for Reconciling {
    type State = Run;
    type Action = Event;

    fn init_states(&self) -> Vec<Run> {
        let (quorum, replica) = (Replica::empty(), Replica::empty());
        vec![Run { quorum, steps: 0, missed: Vec::new(), replica, has_held: BTreeSet::new(), old: None }]
    }

    fn actions(&self, run: &Run, events: &mut Vec<Event>) {
        // No write depends on what the replica has got, so it may as well get them last.
        if run.steps < MAX_STEPS && run.replica == Replica::empty() {
            events.extend([true, false].map(|is_null| Event::Add { is_null }));
            events.extend(run.quorum.shown().into_iter().map(Event::Delete));
            events.push(Event::DeleteOutbid);
            events.extend((run.quorum.history().is_some() && run.quorum.head.0.time < MOVED).then_some(Event::Move));
        }
        events.extend((0..run.missed.len()).map(Event::Take));
    }

    fn next_state(&self, before: &Run, event: Event) -> Option<Run> {
        let (mut run, _broken) = (before.clone(), self.0.map(mutation::without));
        let written = match event {
            Event::Add { is_null } => run.quorum.add(is_null),
            Event::Delete(number) => run.quorum.delete(number),
            Event::DeleteOutbid => run.quorum.delete_outbid()?,
            Event::Move => {
                let mut written = run.quorum.moved();
                run.old = Some(run.quorum);
                (run.quorum, run.missed) = (Replica::empty(), Vec::new());
                written.iter().for_each(|it| run.quorum.take(it));
                written.extend(run.quorum.take_step(|last, token| Some(last?.renewed(token, false))));
                written
            }
            Event::Take(at) => {
                run.replica.take(&run.missed[at]);
                run.has_held.extend(run.replica.history().map(|it| it.current));
                run.has_held.extend(run.replica.archive.iter().filter(|(_, it)| it.live).map(|(&number, _)| number));
                return Some(run);
            }
        };
        run.steps += 1;
        written.into_iter().for_each(|it| run.missed.extend((!run.missed.contains(&it)).then_some(it)));
        Some(run)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |model: &Self, it: &Run| {
                let _broken = model.0.map(mutation::without);
                (&it.has_held & &it.quorum.shown()).is_subset(&it.replica.after_a_loss(true).shown())
            }),
            Property::always(KEEPS_THE_OLD_SET, |model: &Self, it: &Run| {
                let _broken = model.0.map(mutation::without);
                let Some(old) = &it.old else { return true };
                let mut heir = it.replica.underlaid(old, &old.moved()).after_a_loss(true);
                old.moved().iter().for_each(|copy| heir.take(copy));
                // A token is good in one set. So the next step renews it, and deletes again what the head lists.
                if heir.history().is_some_and(|it| it.token.time < MOVED) {
                    heir.take_step(|last, token| Some(last?.renewed(token, false)));
                }
                let before = heir.shown();
                heir.add(false);
                (&(&old.shown() | &it.has_held) & &it.quorum.shown()).is_subset(&before)
                    && heir.shown().into_iter().rev().skip(1).eq(before.into_iter().rev())
            }),
            Property::always(NO_RETURN, |model: &Self, it: &Run| {
                let _broken = model.0.map(mutation::without);
                // Either rule keeps out the moved copy of a deleted version.
                let _both = (model.0 == Some("moved_copy_is_no_step"))
                    .then(|| mutation::without("loss_believes_a_listed_deletion"));
                let Some(history) = it.replica.history() else { return true };
                let is_deleted = |number: &Number| {
                    *number != history.current && number.time <= history.token.time && !history.shows(*number)
                };
                [true, false]
                    .into_iter()
                    .all(|is_readable| !it.replica.after_a_loss(is_readable).shown().iter().any(is_deleted))
            }),
            Property::always(IS_STABLE, |model: &Self, it: &Run| {
                let _broken = model.0.map(mutation::without);
                [true, false].into_iter().all(|is_readable| {
                    let mut heir = it.replica.after_a_loss(is_readable);
                    let before = heir.shown();
                    heir.add(false);
                    heir.shown().into_iter().rev().skip(1).eq(before.into_iter().rev())
                })
            }),
            Property::always(IS_IDEMPOTENT, |_, it: &Run| {
                let heir = it.replica.after_a_loss(true);
                heir.after_a_loss(true).shown() == heir.shown()
            }),
            Property::sometimes("a version is hidden", |_, it: &Run| {
                it.replica.after_a_loss(true).shown().last() > it.replica.shown().last()
            }),
        ]
    }
}

#[test]
fn an_heir_shows_every_version_that_it_has_held_and_none_that_would_appear_later() {
    Reconciling(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_of_its_rules_is_needed() {
    for (rule, property) in [
        ("promotion_needs_no_earlier_head", NO_LOSS),
        ("loss_looks_beneath_a_new_set", KEEPS_THE_OLD_SET),
        ("loss_buries_what_a_new_head_has_deleted", KEEPS_THE_OLD_SET),
        ("moved_copy_is_no_step", NO_RETURN),
        ("loss_believes_a_listed_deletion", NO_RETURN),
        ("loss_removes_stray_copies", IS_STABLE),
        ("reconciled_token_passes_the_archive", IS_STABLE),
    ] {
        Reconciling(Some(rule)).checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
