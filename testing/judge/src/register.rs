//! Decides whether one key's requests are linearizable, in O(n log n) and without a search.
//!
//! Values are unique, so each PUT and the reads that returned it form a **version**, and take effect with nothing
//! between them. If one of those requests ended before another started, the version must **reign** over the whole gap,
//! and need not reign longer. Otherwise all of them share a window, and any single instant in it will do. Reigns must
//! not overlap, and everything else must find an instant outside them (Gibbons and Korach, "Testing Shared Memories").
//!
//! Deletes are not unique: a read of "absent" does not say which one it saw. [`match_absences`] settles that greedily.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::{Action, Kind, Op, Value};

pub(crate) type Finding = (Kind, Vec<Op>);

/// A recorded time, refined so that a start sorts before an end at the same time, with room on either side of both.
type Instant = u128;

const NEVER: Instant = Instant::MAX;

fn opens(op: &Op) -> Instant {
    Instant::from(op.start) * 8 + 2
}

fn closes(op: &Op) -> Instant {
    if op.action.has_failed() { NEVER } else { Instant::from(op.end) * 8 + 6 }
}

/// Requests that take effect together: a version, or a lone delete, or a lone read of "absent".
#[derive(Clone, Copy)]
struct Group<'a> {
    /// A version's PUT.
    cause: &'a Op,
    ends_first: &'a Op,
    starts_last: &'a Op,
}

impl<'a> Group<'a> {
    fn of(op: &'a Op) -> Self {
        Self { cause: op, ends_first: op, starts_last: op }
    }

    fn add(&mut self, read: &'a Op) {
        if closes(read) < closes(self.ends_first) {
            self.ends_first = read;
        }
        if opens(read) > opens(self.starts_last) {
            self.starts_last = read;
        }
    }

    fn last_start(&self) -> Instant {
        opens(self.starts_last)
    }

    fn first_end(&self) -> Instant {
        closes(self.ends_first)
    }

    fn reigns(&self) -> bool {
        self.first_end() < self.last_start()
    }

    fn role(&self) -> Role {
        match self.cause.action {
            Action::Put(_) | Action::FailedPut(_) => Role::Version,
            Action::Delete | Action::FailedDelete => Role::Delete,
            _ => Role::Absence,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Version,
    Delete,
    Absence,
}

fn evidence(groups: &[&Group]) -> Vec<Op> {
    groups.iter().flat_map(|group| [*group.cause, *group.ends_first, *group.starts_last]).collect()
}

/// A group that must take effect at one instant from `from` to `until`.
struct Window<'a> {
    group: Group<'a>,
    from: Instant,
    until: Instant,
}

/// None of the requests may be conditional.
pub(crate) fn check(ops: &[Op]) -> Result<(), Finding> {
    let (mut reigns, others): (Vec<_>, Vec<_>) = group(ops)?.into_iter().partition(Group::reigns);
    reigns.sort_by_key(Group::first_end);
    if let Some(pair) = reigns.windows(2).find(|pair| pair[1].first_end() < pair[0].last_start()) {
        return Err((Kind::StaleRead, evidence(&[&pair[0], &pair[1]])));
    }

    let reign_over = |at: Instant| {
        let begun = &reigns[..reigns.partition_point(|reign| reign.first_end() <= at)];
        begun.last().filter(|reign| at <= reign.last_start())
    };
    let mut windows = Vec::with_capacity(others.len() + reigns.len());
    for group in others {
        let (from, until) = (group.last_start(), group.first_end());
        if let Some(reign) = reign_over(from).filter(|reign| until < reign.last_start()) {
            return Err((name_intrusion(ops, reign, &group), evidence(&[reign, &group])));
        }
        let from = reign_over(from).map_or(from, |reign| reign.last_start() + 1);
        let until = reign_over(until).map_or(until, |reign| reign.first_end() - 1);
        windows.push(Window { group, from, until });
    }
    // Nothing opens or closes within a reign any more, so one instant can stand for all of it.
    windows.extend(reigns.iter().map(|&group| Window { group, from: group.first_end(), until: group.first_end() }));
    match_absences(&windows)
}

fn group(ops: &[Op]) -> Result<Vec<Group<'_>>, Finding> {
    let mut versions: Vec<(Value, Group)> = Vec::new();
    let mut groups = Vec::new();
    for op in ops {
        match op.action {
            _ if closes(op) < opens(op) => return Err((Kind::BadRecord, vec![*op])),
            Action::Torn => return Err((Kind::TornBody, vec![*op])),
            Action::Put(value) | Action::FailedPut(value) => versions.push((value, Group::of(op))),
            Action::Read(Some(_)) | Action::Listed(Some(_)) => {}
            _ => groups.push(Group::of(op)),
        }
    }
    versions.sort_by_key(|&(value, _)| value);
    if let Some(pair) = versions.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err((Kind::BadRecord, evidence(&[&pair[0].1, &pair[1].1])));
    }
    for read in ops {
        let (Action::Read(Some(value)) | Action::Listed(Some(value))) = read.action else { continue };
        let found = versions.binary_search_by_key(&value, |&(value, _)| value);
        let version = &mut versions[found.map_err(|_| (Kind::Phantom, vec![*read]))?].1;
        if closes(read) < opens(version.cause) {
            return Err((Kind::Phantom, vec![*read, *version.cause]));
        }
        version.add(read);
    }
    groups.extend(versions.into_iter().map(|(_, version)| version));
    Ok(groups)
}

/// What to call it when `intruder` lies wholly within `reign`.
fn name_intrusion(ops: &[Op], reign: &Group, intruder: &Group) -> Kind {
    let could_explain = |op: &Op| {
        Group::of(op).role() == Role::Delete && opens(op) < intruder.first_end() && closes(op) > opens(reign.cause)
    };
    match intruder.role() {
        Role::Version => Kind::StaleRead,
        Role::Absence if !ops.iter().any(could_explain) => Kind::LostWrite,
        Role::Absence | Role::Delete => Kind::Resurrection,
    }
}

/// Finds an instant for every window such that each read of "absent" comes when the key is absent.
///
/// It puts off whatever has a price until a window closes, and does at once whatever is free. A version is free while
/// the key is present or just before a delete, and a read of "absent" is free while the key is absent. When such a read
/// can wait no longer, it spends the open delete that closes first. Any valid order can be turned into this one by
/// exchanges, so if this one fails there is none.
fn match_absences(windows: &[Window]) -> Result<(), Finding> {
    let mut events = Vec::with_capacity(2 * windows.len());
    for (index, window) in windows.iter().enumerate() {
        events.push((window.from, false, index));
        events.extend((window.until != NEVER).then_some((window.until, true, index)));
    }
    events.sort_unstable();

    let mut present: Option<&Group> = None;
    // Versions while the key is absent, and reads of "absent" while it is present. Any write settles them all.
    let mut waiting: Vec<usize> = Vec::new();
    let mut deletes = BinaryHeap::new();
    let mut settled = vec![false; windows.len()];
    for (_, closing, index) in events {
        let Window { group, until, .. } = &windows[index];
        match (group.role(), closing) {
            _ if settled[index] => continue,
            (Role::Delete, false) => deletes.push(Reverse((*until, index))),
            (Role::Version, false) if present.is_some() => settled[index] = true,
            (Role::Absence, false) if present.is_none() => settled[index] = true,
            (Role::Version | Role::Absence, false) => waiting.push(index),
            (Role::Version, true) => present = Some(group),
            // Events and the heap sort alike, so a delete that closes is at the top.
            (Role::Delete | Role::Absence, true) => {
                let Some(Reverse((_, delete))) = deletes.pop() else {
                    let involved: Vec<_> = present.into_iter().chain([group]).collect();
                    return Err((Kind::LostWrite, evidence(&involved)));
                };
                settled[delete] = true;
                present = None;
            }
        }
        if closing {
            waiting.drain(..).for_each(|waiter| settled[waiter] = true);
        }
    }
    Ok(())
}
