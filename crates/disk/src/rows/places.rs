//! The **place table**: where the values of large rows lie, in memory, for a store whose index does not fit there.
//!
//! Two fifths of the index are large rows' keys and places. Here each takes 32 bytes however long its key is, so the page
//! cache needs to hold only the heads. It is loaded from the index after each start, and nothing of it is stored.
//!
//! Invariant: a place from here is the one that the index has at that moment. A row that is not here may still be in the
//! index, so anything may be left out. Members choose the keys, so a **fingerprint** is 128 bits of a hash with a secret.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use cobble_host::disk::LARGE_TABLE;
use cobble_model::mutation::rule;
use parking_lot::Mutex;

use super::files::Place;

/// With what the lists keep in reserve, and the allocator.
const BYTES_PER_ROW: u64 = 35;
/// The lists of a group are split once they have this many rows on average, so that an insertion moves some 6 kB.
const LONGEST_LIST: usize = 512;
/// Rows that are added while readers wait, for a third of a millisecond.
const ROWS_PER_LOCK: usize = 1024;

type Fingerprint = [u8; 16];
/// The first three bytes of a key: its table and partition. Rows are erased, and left out, by whole groups.
type Prefix = [u8; 3];
/// The key after all large rows.
pub const END: [u8; 1] = [LARGE_TABLE + 1];

/// A shorter key would lie before its own prefix.
fn is_kept(key: &[u8]) -> bool {
    matches!(key, [LARGE_TABLE, _, _, ..])
}

fn prefix_of(key: &[u8]) -> Prefix {
    [0, 1, 2].map(|at| key.get(at).copied().unwrap_or(0))
}

/// A sorted map in several lists. A hash table would leave a third of its room empty, and need thrice as much to grow.
struct Group {
    /// Their number is a power of two, and a fingerprint's first bits choose one.
    lists: Vec<Vec<(Fingerprint, Place)>>,
    len: usize,
}

fn list_of(fingerprint: Fingerprint, lists: usize) -> usize {
    (((u128::from_be_bytes(fingerprint) >> 64) * lists as u128) >> 64) as usize
}

impl Group {
    fn find(&mut self, fingerprint: Fingerprint) -> (&mut Vec<(Fingerprint, Place)>, Result<usize, usize>) {
        let list = list_of(fingerprint, self.lists.len());
        let list = &mut self.lists[list];
        let at = list.binary_search_by_key(&u128::from_be_bytes(fingerprint), |row| u128::from_be_bytes(row.0));
        (list, at)
    }

    fn set(&mut self, fingerprint: Fingerprint, place: Option<Place>) {
        match (self.find(fingerprint), place) {
            ((list, Ok(at)), Some(place)) => list[at].1 = place,
            ((list, Ok(at)), None) => {
                list.remove(at);
                list.shrink_to(list.len() + list.len() / 8 + 4);
                self.len -= 1;
            }
            ((list, Err(at)), Some(place)) => {
                if list.len() == list.capacity() {
                    list.reserve_exact(list.len() / 16 + 2);
                }
                list.insert(at, (fingerprint, place));
                self.len += 1;
            }
            ((_, Err(_)), None) => {}
        }
        if self.len > LONGEST_LIST * self.lists.len() {
            let lists = 2 * self.lists.len();
            let halves = |list: Vec<(Fingerprint, Place)>| {
                let (low, high) = list.split_at(list.partition_point(|row| list_of(row.0, lists).is_multiple_of(2)));
                [low.to_vec(), high.to_vec()]
            };
            self.lists = std::mem::take(&mut self.lists).into_iter().flat_map(halves).collect();
        }
    }
}

#[derive(Default)]
struct Table {
    groups: BTreeMap<Prefix, Group>,
    limit: u64,
    /// The first key that has yet to be loaded. `None` until the table is turned on.
    loaded_until: Option<Bytes>,
    /// The rows that have changed since the loader began to read. Without this, what it reads is of no use.
    changed: Option<HashSet<Fingerprint>>,
}

impl Table {
    fn size(&self) -> u64 {
        self.groups.values().map(|group| group.len as u64 * BYTES_PER_ROW).sum()
    }

    fn next_to_load(&self) -> Option<Bytes> {
        // The margin keeps it from loading a group again that it has just dropped.
        let margin = || self.groups.values().map(|group| group.len as u64 * BYTES_PER_ROW).max().unwrap_or(0);
        let has_room = || self.size() + margin() + self.limit / 16 < self.limit;
        self.loaded_until.clone().filter(|from| from[..] < END[..] && has_room())
    }

    fn set(&mut self, prefix: Prefix, fingerprint: Fingerprint, place: Option<Place>) {
        if place.is_some() || self.groups.contains_key(&prefix) {
            self.groups
                .entry(prefix)
                .or_insert_with(|| Group { lists: vec![Vec::new()], len: 0 })
                .set(fingerprint, place);
        }
    }
}

pub struct PlaceTable {
    secret: [u8; 32],
    table: Mutex<Table>,
}

impl PlaceTable {
    pub fn new() -> Self {
        Self { secret: rand::random(), table: Mutex::default() }
    }

    fn fingerprint(&self, key: &[u8]) -> Fingerprint {
        let hash = blake3::keyed_hash(&self.secret, key);
        std::array::from_fn(|at| hash.as_bytes()[at])
    }

    pub fn turn_on(&self) {
        self.table.lock().loaded_until.get_or_insert(Bytes::from_static(&[LARGE_TABLE]));
    }

    pub fn is_on(&self) -> bool {
        self.table.lock().loaded_until.is_some()
    }

    pub fn rows(&self) -> u64 {
        self.table.lock().size() / BYTES_PER_ROW
    }

    /// Drops the last groups until it fits, and returns the bytes that it then takes.
    pub fn resize(&self, limit: u64) -> u64 {
        let mut table = self.table.lock();
        let mut size = table.size();
        table.limit = limit;
        while let Some((prefix, group)) = (size > limit).then(|| table.groups.pop_last()).flatten() {
            size -= group.len as u64 * BYTES_PER_ROW;
            table.loaded_until = table.loaded_until.take().min(Some(Bytes::copy_from_slice(&prefix)));
            table.changed = None;
        }
        size
    }

    pub fn get(&self, key: &[u8]) -> Option<Place> {
        let mut table = self.table.lock();
        let (list, at) = table.groups.get_mut(&prefix_of(key))?.find(self.fingerprint(key));
        Some(list[at.ok()?].1)
    }

    /// Runs `write`, which erases these ranges of the index and then gives these rows their places. The caller holds
    /// `changing_index`.
    pub fn around<'a, E>(
        &self,
        erased: &[(Bytes, Bytes)],
        rows: impl Iterator<Item = (&'a Bytes, Option<Place>)>,
        write: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        if !self.is_on() {
            return write();
        }
        let rows = rows.filter(|(key, _)| is_kept(key));
        let rows: Vec<_> = rows.map(|(key, place)| (prefix_of(key), self.fingerprint(key), place)).collect();
        for (from, until) in erased.iter().filter(|_| rule("erased_places_are_forgotten")) {
            let mut table = self.table.lock();
            let is_hit = |prefix: &Prefix| prefix_of(from) <= *prefix && prefix[..] < until[..];
            table.groups.retain(|prefix, _| !is_hit(prefix));
            table.changed = None;
        }
        for rows in rows.chunks(ROWS_PER_LOCK).filter(|_| rule("changing_place_is_forgotten")) {
            let mut table = self.table.lock();
            rows.iter().for_each(|&(prefix, fingerprint, _)| table.set(prefix, fingerprint, None));
            table.changed.iter_mut().for_each(|changed| changed.extend(rows.iter().map(|row| row.1)));
        }
        write()?;
        // One key may come several times, and only its last place is ever the index's.
        let last_places: BTreeMap<_, _> = rows.into_iter().map(|(prefix, it, place)| ((prefix, it), place)).collect();
        let placed: Vec<_> = last_places.into_iter().filter(|(_, place)| place.is_some()).collect();
        for rows in placed.chunks(ROWS_PER_LOCK) {
            let mut table = self.table.lock();
            let last_group = table.loaded_until.as_deref().map(prefix_of);
            let wanted = rows.iter().filter(|((prefix, _), _)| Some(*prefix) <= last_group);
            wanted.for_each(|&((prefix, fingerprint), place)| table.set(prefix, fingerprint, place));
        }
        Ok(())
    }

    pub fn wants_more(&self) -> bool {
        self.table.lock().next_to_load().is_some()
    }

    /// The key from which the index is to be read, if there is room for more. The caller holds `changing_index`, and
    /// reads afterwards.
    pub fn begin_loading(&self) -> Option<Bytes> {
        let mut table = self.table.lock();
        let from = table.next_to_load();
        table.changed = from.as_ref().map(|_| HashSet::new());
        from
    }

    /// Takes what was read, which is all before `until`.
    pub fn finish_loading(&self, rows: &[(Bytes, Place)], until: Bytes) {
        for rows in rows.chunks(ROWS_PER_LOCK) {
            let rows: Vec<_> = rows
                .iter()
                .filter(|(key, _)| is_kept(key))
                .map(|(key, place)| (prefix_of(key), self.fingerprint(key), *place))
                .collect();
            let mut table = self.table.lock();
            let Some(changed) = table.changed.take() else { return };
            let unchanged =
                rows.into_iter().filter(|row| !changed.contains(&row.1) || !rule("changed_place_is_not_loaded"));
            unchanged.for_each(|(prefix, fingerprint, place)| table.set(prefix, fingerprint, Some(place)));
            table.changed = Some(changed);
        }
        let mut table = self.table.lock();
        if table.changed.take().is_some() {
            table.loaded_until = Some(until);
        }
    }
}
