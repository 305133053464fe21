//! The latest changes of rights that a grantor lists in its [leases](super::leases).
//!
//! A record that **replaces** another is listed for every holder, since it may take a right away. One with a new name is
//! listed only for the holders that it is known to have [missed](super::outlasting). In a flood of new members, listing
//! all for all would cost four times as much as sending them.
//!
//! Invariant: a list has every record that has replaced another, or has missed its holder, since the holder's cursor.
//! Otherwise there is no list, and the holder compares the whole map.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use cobble_model::{NodeId, mutation::rule};
use serde::{Deserialize, Serialize};

use super::GossipRecords;

/// In one list. With more, comparing the map is cheaper.
const MAX_LISTED: usize = 1024;
/// Names and holders together: some seconds of a flood that misses a site.
const MAX_REMEMBERED: usize = 1 << 15;

/// How far a grantor's changes had come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// Random for each start of a node, and whenever it [forgets](Changes::forget).
    start: u64,
    changes: u64,
}

struct Change {
    versions: Vec<(Bytes, u64)>,
    /// `None` if it is for all.
    missed: Option<BTreeSet<NodeId>>,
}

impl Change {
    fn size(&self) -> usize {
        self.versions.len() + self.missed.as_ref().map_or(0, BTreeSet::len)
    }
}

#[derive(Default)]
pub(super) struct Changes {
    start: u64,
    count: u64,
    latest: VecDeque<Change>,
    size: usize,
}

impl Changes {
    pub(super) fn cursor(&self) -> Cursor {
        Cursor { start: self.start, changes: self.count }
    }

    /// Makes every cursor void. Call it when this node comes to answer for changes of whose spreading it may not have been told.
    pub(super) fn forget(&mut self, random: u64) {
        *self = Self { start: random, ..Self::default() };
    }

    pub(super) fn note_replaced(&mut self, name: Bytes, version: u64) {
        self.note(Change { versions: vec![(name, version)], missed: None });
    }

    pub(super) fn note_missed(&mut self, records: &GossipRecords, holders: &BTreeSet<NodeId>) {
        if rule("lease_lists_what_missed_its_holder") {
            let versions = records.iter().map(|(name, record)| (name.clone(), record.version)).collect();
            self.note(Change { versions, missed: Some(holders.clone()) });
        }
    }

    fn note(&mut self, change: Change) {
        (self.count, self.size) = (self.count + 1, self.size + change.size());
        self.latest.push_back(change);
        while self.size > MAX_REMEMBERED
            && let Some(oldest) = self.latest.pop_front()
        {
            self.size -= oldest.size();
        }
    }

    /// The names and versions that this holder must have, unless they are forgotten or too many.
    pub(super) fn since(&self, cursor: Cursor, holder: NodeId) -> Option<Vec<(Bytes, u64)>> {
        let count = usize::try_from(self.count.checked_sub(cursor.changes)?).ok()?;
        let first = self.latest.len().checked_sub(count).filter(|_| cursor.start == self.start)?;
        let is_for_it = |change: &&Change| change.missed.as_ref().is_none_or(|missed| missed.contains(&holder));
        let mut listed = BTreeMap::new();
        for (name, version) in self.latest.range(first..).filter(is_for_it).flat_map(|change| &change.versions) {
            let newest = listed.entry(name.clone()).or_default();
            *newest = (*version).max(*newest);
            if listed.len() > MAX_LISTED {
                return None;
            }
        }
        Some(listed.into_iter().collect())
    }

    /// Whether any of these has lately replaced another record here.
    pub(super) fn has_replaced(&self, records: &GossipRecords) -> bool {
        let names = BTreeSet::from_iter(records.iter().map(|(name, _)| name));
        let replaced = self.latest.iter().rev().filter(|change| change.missed.is_none()).take(MAX_LISTED);
        replaced.flat_map(|change| &change.versions).any(|(name, _)| names.contains(name))
    }
}

#[test]
fn a_list_is_whole_or_there_is_none() {
    use super::{GossipRecord, RecordKind};
    let (late, other, mut changes) = (NodeId([1; 32]), NodeId([2; 32]), Changes::default());
    let new = |names: std::ops::Range<usize>| {
        let record = GossipRecord { version: 1, kind: RecordKind::Register, value: Bytes::new() };
        GossipRecords::from_iter(names.map(|name| (name.to_string().into(), record.clone())))
    };
    let listed = |changes: &Changes, cursor| [late, other].map(|it| changes.since(cursor, it).map(|list| list.len()));
    let first = changes.cursor();
    changes.note_replaced("key".into(), 2);
    changes.note_missed(&new(0..3), &[late].into());
    assert_eq!((listed(&changes, first), listed(&changes, changes.cursor())), ([Some(4), Some(1)], [Some(0); 2]));
    changes.note_missed(&new(0..MAX_LISTED), &[late].into());
    assert_eq!(listed(&changes, first), [None, Some(1)]);
    changes.note_missed(&new(0..MAX_REMEMBERED), &[late].into());
    assert_eq!(listed(&changes, first), [None; 2]);
    changes.forget(7);
    assert_eq!(listed(&changes, first), [None; 2]);
}
