//! Runs of deleted names that this replica has read lately, so that the next listing need not read them again.
//!
//! Invariant: a remembered run is what the rows say. A change removes its run before the change can be read, and a walk
//! remembers nothing at or beyond a name that has been changing since the walk began.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use cobble_host::Batch;
use cobble_model::{
    Key, Kind,
    mutation::{Limit, rule},
};
use parking_lot::Mutex;

use crate::replica::rows::{self, PREFIX};

/// For about three million short names. When it is full, all is forgotten.
const MAX_BYTES: Limit = Limit::new(4 << 20, 4 << 10);

/// All the rows from `start` to `last`. Both are the keys of rows, as are all names here.
#[derive(Clone)]
pub(super) struct Run {
    pub start: Bytes,
    pub last: Bytes,
    pub count: u32,
    /// What the rows take of a [`Budget`](super::sketch::Budget).
    pub size: usize,
    pub has_markers: bool,
    pub digest: [u8; 8],
}

#[derive(Default)]
pub(in crate::replica) struct RememberedRuns(Mutex<Memory>);

#[derive(Default)]
struct Memory {
    /// By their last names. No two overlap.
    runs: BTreeMap<Bytes, Run>,
    bytes: usize,
    /// The names that the latest commit changes, or `None` if it erases whole ranges. It may not have ended.
    changing: Option<Vec<Bytes>>,
    /// For each walk, the names that have not changed since it began.
    unchanged: BTreeMap<u64, Range<Bytes>>,
    walks: u64,
}

/// One walk's leave to remember what it reads.
pub(super) struct Watch<'a> {
    memory: &'a Mutex<Memory>,
    number: u64,
}

impl Run {
    fn bytes(&self) -> usize {
        size_of::<(Bytes, Self)>() + self.start.len() + self.last.len()
    }
}

impl Memory {
    fn forget(&mut self, from: &Bytes, to: &Bytes) {
        while let Some((last, _)) = self.runs.range::<Bytes, _>(from..).next().filter(|(_, run)| run.start <= to) {
            self.bytes -= self.runs.remove(&last.clone()).map_or(0, |run| run.bytes());
        }
    }
}

/// Makes `names` end before the first of them that is changing.
fn shorten(names: &mut Range<Bytes>, changing: Option<&[Bytes]>) {
    let first = changing.map_or(Some(&names.start), |all| all.iter().filter(|&name| names.contains(name)).min());
    if let Some(first) = first {
        names.end = first.clone();
    }
}

/// The name whose row in a page depends on this row. A promise can make an entry, or its absence, late.
fn listed_name(row: &Bytes) -> Option<Bytes> {
    rows::partition_of_head(row)?;
    let is_promise = row.get(PREFIX) == Some(&Kind::SWAP_PROMISE.0);
    Some(if is_promise { [&row[..PREFIX], &row[PREFIX + 1..]].concat().into() } else { row.clone() })
}

impl RememberedRuns {
    /// The writer calls this before each commit, and after the last has ended.
    pub(in crate::replica) fn forget_what_changes(&self, batch: &Batch) {
        let names = || Vec::from_iter(batch.rows.iter().filter_map(|(row, _)| listed_name(row)));
        let (changing, mut memory) = (batch.erase.is_empty().then(names), self.0.lock());
        match &changing {
            _ if !rule("change_forgets_its_run") => {}
            Some(names) => names.iter().for_each(|name| memory.forget(name, name)),
            None => (memory.runs, memory.bytes) = Default::default(),
        }
        memory.unchanged.values_mut().for_each(|names| shorten(names, changing.as_deref()));
        memory.changing = changing;
    }

    /// A walk calls this before it reads anything.
    pub(super) fn watch(&self, prefix: &Key, from: &[u8]) -> Watch<'_> {
        let (Range { start, end }, row) =
            (rows::names_with(&prefix.name, from), |name| rows::head_key(&Key { name, ..*prefix }));
        let (mut names, mut memory) = (row(start)..row(end), self.0.lock());
        shorten(&mut names, memory.changing.as_deref());
        memory.walks += 1;
        let number = memory.walks;
        memory.unchanged.insert(number, names);
        Watch { memory: &self.0, number }
    }
}

impl Watch<'_> {
    pub(super) fn run_from(&self, start: &Bytes) -> Option<Run> {
        let memory = self.memory.lock();
        memory.runs.range::<Bytes, _>(start..).next().map(|(_, run)| run).filter(|run| run.start == start).cloned()
    }

    pub(super) fn remember(&self, run: Run) {
        let mut memory = self.memory.lock();
        if memory.unchanged.get(&self.number).is_some_and(|names| names.contains(&run.last)) {
            memory.forget(&run.start, &run.last);
            if memory.bytes > MAX_BYTES.get() {
                (memory.runs, memory.bytes) = Default::default();
            }
            memory.bytes += run.bytes();
            memory.runs.insert(run.last.clone(), run);
        }
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.memory.lock().unchanged.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use cobble_model::PartitionId;

    use super::*;

    fn key(name: &str) -> Key {
        Key::new(PartitionId(1), Kind::OBJECT, &[name.as_bytes()])
    }

    fn run(start: &str, last: &str) -> Run {
        let [start, last] = [start, last].map(|name| rows::head_key(&key(name)));
        Run { start, last, count: 1, size: 1, has_markers: false, digest: [0; 8] }
    }

    fn change(runs: &RememberedRuns, keys: &[Key]) {
        let rows = keys.iter().map(|key| (rows::head_key(key), None)).collect();
        runs.forget_what_changes(&Batch { rows, erase: Vec::new() });
    }

    /// Remembers the runs a to c, d to f and g to i while these changes come, and says which are left.
    fn left(before: &[Key], meanwhile: &[Key], after: &[Key]) -> [bool; 3] {
        let (runs, all) = (RememberedRuns::default(), [run("a", "c"), run("d", "f"), run("g", "i")]);
        change(&runs, before);
        let watch = runs.watch(&key(""), &[]);
        change(&runs, meanwhile);
        all.iter().for_each(|run| watch.remember(run.clone()));
        change(&runs, after);
        all.map(|run| watch.run_from(&run.start).is_some())
    }

    #[test]
    fn a_change_or_a_promise_ends_only_the_run_that_has_its_name() {
        assert_eq!(left(&[], &[], &[]), [true; 3]);
        assert_eq!(left(&[], &[], &[key("d")]), [true, false, true]);
        assert_eq!(left(&[], &[], &[key("f").swap_promise().unwrap()]), [true, false, true]);
        assert_eq!(left(&[], &[], &[key("ff"), Key { partition: PartitionId(2), ..key("e") }]), [true; 3]);
    }

    #[test]
    fn a_walk_remembers_nothing_from_a_name_on_that_may_have_changed_under_it() {
        assert_eq!(left(&[key("e")], &[], &[]), [true, false, false]);
        assert_eq!(left(&[], &[key("f")], &[]), [true, false, false]);
    }
}
