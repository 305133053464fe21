//! The records of the gossip map, with the two-level Merkle tree by which nodes compare them.
//!
//! Invariant: every reply to a peer has a size limit that no choice of names or values can raise. And once a node has
//! dropped a tombstone, it never again accepts an older value of that name from a peer.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use bytes::Bytes;
use cobble_model::{id::short_hash, mutation::rule};
use serde::{Deserialize, Serialize};

use super::{
    changes::Changes,
    names::{PROPOSED_SITES, PROPOSED_VOTERS},
};

/// Branches of the tree, and leaves of each branch. 40,000 members with 100,000 buckets put 35 records in each leaf.
pub(super) const FANOUT: u16 = 64;
const LEAVES: u16 = FANOUT * FANOUT;
/// A page ends with the record that reaches this size.
pub(super) const PAGE_BYTES: usize = 256 << 10;
/// A request for a page names at most this many records that its sender has, in 8 bytes each.
const MAX_FINGERPRINTS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RecordKind {
    /// A value that is stored only in the gossip map.
    Plain,
    /// A copy of a register's value. Its version is the round of the ballot.
    Register,
    /// A copy of a register's value that says that the name is deleted.
    Tombstone,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct GossipRecord {
    pub version: u64,
    pub kind: RecordKind,
    pub value: Bytes,
}

pub(super) type GossipRecords = Vec<(Bytes, GossipRecord)>;

/// A record's leaf and name. Pages follow this order, and may end anywhere within a leaf.
type RecordPlace = (u16, Bytes);

pub(super) fn place(name: &Bytes) -> RecordPlace {
    (short_hash(&[name]) as u16 % LEAVES, name.clone())
}

fn fingerprint(name: &[u8], record: &GossipRecord) -> u64 {
    short_hash(&[name, &record.version.to_le_bytes(), &[record.kind as u8], &record.value])
}

cobble_model::fixture!("leaf and fingerprint of gossip", bytes {
    let record = GossipRecord { version: 7, kind: RecordKind::Register, value: "value".into() };
    [place(&"name".into()).0.into(), fingerprint(b"name", &record)].map(u64::to_be_bytes).concat()
});

/// Asks for the records of some leaves that lie in a range, except those that the sender has.
#[derive(Serialize, Deserialize)]
pub(super) struct Missing {
    leaves: BTreeSet<u16>,
    from: RecordPlace,
    /// Exclusive.
    until: Option<RecordPlace>,
    held: Vec<[u8; 8]>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct GossipPage {
    pub records: GossipRecords,
    /// Where to go on, if there is more.
    pub next: Option<RecordPlace>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Merged {
    Taken,
    Ignored,
    /// It may be older than a tombstone that was dropped here. Only its register can tell.
    Doubtful,
}

/// A test of a record's name and value.
pub(super) type Watch = fn(&[u8], &Bytes) -> bool;

/// What a record with this name and value is to be found by, if anything.
pub(super) type KeyOf = fn(&[u8], &Bytes) -> Option<u64>;

pub(super) struct Map {
    records: BTreeMap<Bytes, GossipRecord>,
    fingerprints: BTreeMap<RecordPlace, u64>,
    /// The names of the tombstones, ordered by version.
    tombstones: BTreeSet<(u64, Bytes)>,
    /// The names of the records that pass `is_watched`.
    watched: BTreeSet<Bytes>,
    is_watched: Watch,
    /// The names of the records, ordered by `key_of`.
    index: BTreeSet<(u64, Bytes)>,
    key_of: KeyOf,
    leaf_sums: Vec<u64>,
    pub digest: u64,
    /// The size of all names and values.
    pub bytes: u64,
    /// No tombstone with a later version has been dropped.
    pub dropped_through: u64,
    pub changes: Changes,
    /// Rises with every change of a record.
    pub edition: u64,
}

impl Map {
    pub(super) fn new(dropped_through: u64) -> Self {
        let (records, fingerprints, tombstones, watched) = Default::default();
        Self {
            records,
            fingerprints,
            tombstones,
            watched,
            is_watched: |_, _| false,
            index: BTreeSet::new(),
            key_of: |_, _| None,
            leaf_sums: vec![0; LEAVES.into()],
            digest: 0,
            bytes: 0,
            dropped_through,
            changes: Changes::default(),
            edition: 0,
        }
    }

    pub(super) fn get(&self, name: &[u8]) -> Option<&GossipRecord> {
        self.records.get(name)
    }

    pub(super) fn with_prefix<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a Bytes, &'a GossipRecord)> {
        let records = self.records.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        records.take_while(move |(name, _)| name.starts_with(prefix))
    }

    /// The values under a prefix in the order of their leaves, which is a random one. It starts elsewhere after each
    /// change.
    pub(super) fn shuffled<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = &'a Bytes> {
        let start = (self.digest as u16 % LEAVES, Bytes::new());
        let places = self.fingerprints.range(start.clone()..).chain(self.fingerprints.range(..start));
        places.filter(move |((_, name), _)| name.starts_with(prefix)).map(|((_, name), _)| &self.records[name].value)
    }

    pub(super) fn watch(&mut self, test: Watch) {
        let passing = self.records.iter().filter(|(name, record)| test(name, &record.value));
        (self.watched, self.is_watched) = (passing.map(|(name, _)| name.clone()).collect(), test);
    }

    pub(super) fn watched(&self, prefix: &[u8]) -> impl Iterator<Item = &Bytes> {
        self.watched.iter().filter(move |name| name.starts_with(prefix)).map(|name| &self.records[name].value)
    }

    pub(super) fn index_by(&mut self, key_of: KeyOf) {
        let keyed = self.records.iter().filter_map(|(name, record)| Some((key_of(name, &record.value)?, name.clone())));
        (self.index, self.key_of) = (keyed.collect(), key_of);
    }

    pub(super) fn indexed(&self, key: u64) -> impl Iterator<Item = &Bytes> {
        let found = self.index.range((key, Bytes::new())..).take_while(move |(other, _)| *other == key);
        found.map(|(_, name)| &self.records[name].value)
    }

    /// Takes a record from a peer.
    pub(super) fn merge(&mut self, name: &Bytes, record: &GossipRecord) -> Merged {
        let is_old_news = record.version <= self.dropped_through && !self.records.contains_key(name);
        if is_old_news && record.kind == RecordKind::Register && rule("old_gossip_is_checked") {
            return Merged::Doubtful;
        }
        self.merge_certain(name, record)
    }

    /// Takes a record that this node has made, or has just read from its register.
    pub(super) fn merge_certain(&mut self, name: &Bytes, record: &GossipRecord) -> Merged {
        let is_news = match self.records.get(name) {
            Some(held) => held < record,
            None => record.kind != RecordKind::Tombstone || record.version > self.dropped_through,
        };
        if !is_news {
            return Merged::Ignored;
        }
        self.insert(name, record);
        Merged::Taken
    }

    pub(super) fn insert(&mut self, name: &[u8], record: &GossipRecord) {
        let replaces = self.records.contains_key(name) || !rule("lease_leaves_out_new_names");
        self.remove(name);
        // Copies, so that a record does not keep the whole message or page of rows that it came in.
        let (name, value) = (Bytes::copy_from_slice(name), Bytes::copy_from_slice(&record.value));
        let (place, fingerprint) = (place(&name), fingerprint(&name, record));
        self.add_to_sums(place.0, fingerprint);
        self.bytes += (name.len() + value.len()) as u64;
        self.fingerprints.insert(place, fingerprint);
        if record.kind == RecordKind::Tombstone {
            self.tombstones.insert((record.version, name.clone()));
        }
        if (self.is_watched)(&name, &value) {
            self.watched.insert(name.clone());
        }
        self.index.extend((self.key_of)(&name, &value).map(|key| (key, name.clone())));
        let is_announcement = name.starts_with(PROPOSED_SITES) || name.starts_with(PROPOSED_VOTERS);
        if is_announcement || (replaces && record.kind != RecordKind::Plain) {
            self.changes.note_replaced(name.clone(), record.version);
        }
        self.records.insert(name, GossipRecord { value, ..*record });
    }

    pub(super) fn remove(&mut self, name: &[u8]) {
        let Some((name, record)) = self.records.remove_entry(name) else { return };
        let place = place(&name);
        let fingerprint = self.fingerprints.remove(&place).unwrap_or_default();
        self.add_to_sums(place.0, fingerprint.wrapping_neg());
        self.bytes -= (name.len() + record.value.len()) as u64;
        self.watched.remove(&name);
        (self.key_of)(&name, &record.value).inspect(|&key| _ = self.index.remove(&(key, name.clone())));
        self.tombstones.remove(&(record.version, name));
    }

    fn add_to_sums(&mut self, leaf: u16, change: u64) {
        self.edition += 1;
        let sum = &mut self.leaf_sums[usize::from(leaf)];
        (*sum, self.digest) = (sum.wrapping_add(change), self.digest.wrapping_add(change));
    }

    /// The records from a name on.
    pub(super) fn starting_at<'a>(
        &'a self,
        name: &[u8],
    ) -> impl Iterator<Item = (&'a Bytes, &'a GossipRecord)> + use<'a> {
        self.records.range::<[u8], _>((Bound::Included(name), Bound::Unbounded))
    }

    /// What [`Self::drop_tombstones`] would drop.
    pub(super) fn tombstones_before(&self, version: u64) -> GossipRecords {
        let old = self.tombstones.iter().take_while(|(it, _)| *it < version || *it <= self.dropped_through);
        old.map(|(_, name)| (name.clone(), self.records[name].clone())).collect()
    }

    /// Drops the tombstones that are older than `version`, or no newer than one that was dropped before. Returns their
    /// names.
    pub(super) fn drop_tombstones(&mut self, version: u64) -> Vec<Bytes> {
        let mut names = Vec::new();
        while let Some((oldest, name)) = self.tombstones.first().cloned()
            && (oldest < version || oldest <= self.dropped_through)
        {
            self.dropped_through = self.dropped_through.max(oldest);
            self.remove(&name);
            names.push(name);
        }
        names
    }

    pub(super) fn has_more_records_than_leaves(&self) -> bool {
        self.records.len() > LEAVES.into()
    }

    pub(super) fn branch_sums(&self) -> Vec<u64> {
        let sum = |leaves: &[u64]| leaves.iter().copied().fold(0, u64::wrapping_add);
        self.leaf_sums.chunks(FANOUT.into()).map(sum).collect()
    }

    /// The leaves of these branches, in order, with their sums.
    pub(super) fn leaf_sums<'a>(&'a self, branches: &'a BTreeSet<u16>) -> impl Iterator<Item = (u16, u64)> + 'a {
        (0..LEAVES).zip(self.leaf_sums.iter().copied()).filter(|(leaf, _)| branches.contains(&(leaf / FANOUT)))
    }

    fn walk<'a>(
        &'a self,
        leaves: &'a BTreeSet<u16>,
        from: &'a RecordPlace,
    ) -> impl Iterator<Item = (&'a RecordPlace, &'a u64)> {
        leaves.range(from.0..).flat_map(move |&leaf| {
            let start = (leaf, Bytes::new()).max(from.clone());
            self.fingerprints.range(start..).take_while(move |(place, _)| place.0 == leaf)
        })
    }

    /// The request for the next page of these leaves.
    pub(super) fn missing(&self, leaves: &BTreeSet<u16>, from: RecordPlace) -> Missing {
        let mut walk = self.walk(leaves, &from);
        let held = walk.by_ref().take(MAX_FINGERPRINTS).map(|(_, fingerprint)| fingerprint.to_le_bytes()).collect();
        let until = walk.next().map(|(place, _)| place.clone());
        let leaves = leaves.range(from.0..=until.as_ref().map_or(u16::MAX, |until| until.0)).copied().collect();
        Missing { leaves, from: from.clone(), until, held }
    }

    /// The request for the next page of all that a peer has in these leaves.
    pub(super) fn everything(leaves: &BTreeSet<u16>, from: RecordPlace) -> Missing {
        Missing { leaves: leaves.clone(), from, until: None, held: Vec::new() }
    }

    /// The names in these leaves of the copies of registers that are no newer than `version`.
    pub(super) fn older_registers(&self, leaves: &BTreeSet<u16>, version: u64) -> BTreeSet<Bytes> {
        let is_older = |it: &GossipRecord| it.kind == RecordKind::Register && it.version <= version;
        let start = RecordPlace::default();
        self.walk(leaves, &start)
            .map(|((_, name), _)| name)
            .filter(|it| is_older(&self.records[*it]))
            .cloned()
            .collect()
    }

    pub(super) fn page(&self, Missing { leaves, from, until, held }: Missing) -> GossipPage {
        let held: BTreeSet<u64> = held.into_iter().map(u64::from_le_bytes).collect();
        let in_range = self.walk(&leaves, &from).take_while(|(place, _)| until.as_ref().is_none_or(|end| *place < end));
        let (mut records, mut bytes) = (GossipRecords::new(), 0);
        for (place, _) in in_range.filter(|(_, fingerprint)| !held.contains(fingerprint)) {
            if bytes >= PAGE_BYTES {
                return GossipPage { records, next: Some(place.clone()) };
            }
            let (name, record) = (&place.1, &self.records[&place.1]);
            bytes += size_of::<u128>() + name.len() + record.value.len();
            records.push((name.clone(), record.clone()));
        }
        GossipPage { records, next: until }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use cobble_model::format::encoded_len;

    fn record(version: u64, kind: RecordKind, size: usize) -> GossipRecord {
        GossipRecord { version, kind, value: vec![7; size].into() }
    }

    fn filled(names: impl Iterator<Item = Bytes>, size: usize) -> Map {
        let mut map = Map::new(0);
        names.for_each(|name| map.insert(&name, &record(1, RecordKind::Register, size)));
        map
    }

    fn names() -> impl Iterator<Item = Bytes> {
        (0..).map(|number| format!("bucket/{number}").into())
    }

    /// Returns the size of each message.
    fn pull(ours: &mut Map, theirs: &Map) -> Vec<usize> {
        let leaves = (0..LEAVES).filter(|&leaf| ours.leaf_sums[leaf as usize] != theirs.leaf_sums[leaf as usize]);
        let (leaves, mut sizes, mut next) = (leaves.collect(), Vec::new(), Some(RecordPlace::default()));
        while let Some(from) = next {
            let request = ours.missing(&leaves, from);
            sizes.push(encoded_len(&request) as usize);
            let page = theirs.page(request);
            sizes.push(encoded_len(&page) as usize);
            page.records.iter().for_each(|(name, record)| _ = ours.merge(name, record));
            next = page.next;
        }
        assert_eq!((ours.digest, ours.bytes, ours.branch_sums()), (theirs.digest, theirs.bytes, theirs.branch_sums()));
        sizes
    }

    #[test]
    fn a_leaf_of_any_size_comes_in_pages_and_one_change_in_it_costs_one_record() {
        const SIZE: usize = 100_000;
        let crowded: Vec<Bytes> = names().filter(|name| place(name).0 == 0).take(100).collect();
        let (mut ours, mut theirs) = (Map::new(0), filled(crowded.iter().cloned(), SIZE));
        assert!(pull(&mut ours, &theirs).into_iter().all(|size| size < PAGE_BYTES + SIZE + 100));

        theirs.insert(&crowded[50], &record(2, RecordKind::Register, SIZE));
        assert!(pull(&mut ours, &theirs).into_iter().sum::<usize>() < SIZE + 1000);
    }

    #[test]
    fn the_keys_and_buckets_of_40_000_members_come_in_pages_and_a_missed_hundredth_costs_little() {
        let mut theirs = filled(names().take(140_000), 120);
        let mut ours = Map::new(0);
        let whole = pull(&mut ours, &theirs);
        assert!(whole.iter().all(|&size| size < PAGE_BYTES + 200));

        names().take(140_000).step_by(100).for_each(|name| theirs.insert(&name, &record(2, RecordKind::Register, 120)));
        let (whole, hundredth): (usize, usize) = (whole.iter().sum(), pull(&mut ours, &theirs).iter().sum());
        println!("all: {whole} bytes, a hundredth: {hundredth}");
        assert!(hundredth < whole / 30);
    }

    #[test]
    fn the_watched_records_follow_every_change_and_a_shuffle_has_each_record_once() {
        let (mut map, name) = (filled(names().take(1000), 1), Bytes::from("bucket/7"));
        map.insert(b"key/7", &record(1, RecordKind::Register, 2));
        map.watch(|_, value| value.len() == 2);
        for (size, watched) in [(2, 2), (2, 2), (1, 1), (2, 2)] {
            map.insert(&name, &record(2, RecordKind::Register, size));
            assert_eq!(map.watched(b"").count(), watched);
        }
        map.remove(&name);
        assert_eq!((map.watched(b"key/").count(), map.shuffled(b"bucket/").count()), (1, 999));
    }

    #[test]
    fn the_index_follows_every_change() {
        let (mut map, name) = (filled(names().take(3), 1), Bytes::from("bucket/1"));
        let counts = |map: &Map| [1, 2].map(|size| map.indexed(size).count());
        map.index_by(|_, value| Some(value.len() as u64));
        assert_eq!(counts(&map), [3, 0]);
        map.insert(&name, &record(2, RecordKind::Register, 2));
        assert_eq!(counts(&map), [2, 1]);
        map.remove(&name);
        assert_eq!(counts(&map), [2, 0]);
    }

    #[test]
    fn a_dropped_tombstone_leaves_nothing_and_what_it_deleted_is_not_taken_back() {
        let (mut map, name) = (Map::new(0), Bytes::from("bucket/photos"));
        let (live, deleted) = (record(10, RecordKind::Register, 9), record(20, RecordKind::Tombstone, 9));
        assert_eq!([&live, &deleted].map(|record| map.merge(&name, record)), [Merged::Taken, Merged::Taken]);
        assert!(map.drop_tombstones(20).is_empty());
        assert_eq!(map.drop_tombstones(21), std::slice::from_ref(&name));
        assert_eq!((map.digest, map.bytes, map.fingerprints.len()), (0, 0, 0));

        assert_eq!([&live, &deleted].map(|record| map.merge(&name, record)), [Merged::Doubtful, Merged::Ignored]);
        assert_eq!(map.merge(&name, &record(30, RecordKind::Register, 9)), Merged::Taken);
    }
}
