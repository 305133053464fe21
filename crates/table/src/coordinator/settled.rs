//! A gateway's memory of entries that are known to have reached a quorum. A read that finds the same stamp needs no content
//! and no write-back.
//!
//! A miss mostly costs a call over the LAN. But for the keys that this node [caches for its site](super::site_cache) it costs
//! a body on a thin line, and those are read too seldom to hold their own among the others. So they have a part to themselves,
//! and the others get whatever they leave.
//!
//! Invariant: any entry may be forgotten or out of date. None is an answer by itself.

use cobble_model::{Entry, Key};
use quick_cache::{Weighter, sync::Cache};

/// The part of the memory that the site's entries cannot take.
const LEAST_FOR_OWN: u64 = 4;
const MEAN_ENTRY_BYTES: u64 = 4096;

pub(super) struct Settled {
    own: Cache<Key, Entry, EntryBytes>,
    for_site: Cache<Key, Entry, EntryBytes>,
    bytes: u64,
}

impl Settled {
    pub(super) fn new(bytes: u64) -> Self {
        // A cache has more shards for more items, and takes no entry that is larger than a shard.
        let cache = |least: u64, most| Cache::with_weighter((least / MEAN_ENTRY_BYTES) as usize, most, EntryBytes);
        let (own, for_site) = (bytes / LEAST_FOR_OWN, bytes - bytes / LEAST_FOR_OWN);
        Self { own: cache(own, bytes), for_site: cache(for_site, for_site), bytes }
    }

    pub(super) fn get(&self, key: &Key) -> Option<Entry> {
        self.own.get(key).or_else(|| self.for_site.get(key))
    }

    /// Does not count as a use.
    pub(super) fn peek(&self, key: &Key) -> Option<Entry> {
        self.own.peek(key).or_else(|| self.for_site.peek(key))
    }

    pub(super) fn insert(&self, key: Key, entry: Entry) {
        if let Err((key, entry)) = self.for_site.replace(key, entry, false) {
            self.own.insert(key, entry);
        }
    }

    pub(super) fn insert_for_site(&self, key: Key, entry: Entry) {
        self.own.remove(&key);
        self.for_site.insert(key, entry);
        let left = self.bytes.saturating_sub(self.for_site.weight());
        if left < self.own.capacity() {
            self.own.set_capacity(left);
        }
    }
}

#[derive(Clone)]
struct EntryBytes;

impl Weighter<Key, Entry> for EntryBytes {
    fn weight(&self, key: &Key, entry: &Entry) -> u64 {
        let content = entry.content.as_ref().map_or(0, |content| content.head.len() + content.body.len());
        (size_of::<(Key, Entry)>() + key.name.len() + content) as u64
    }
}

#[test]
fn the_sites_entries_outlast_any_number_of_others_and_both_keep_to_one_size() {
    use cobble_model::{Content, PartitionId, Stamp};
    const BYTES: u64 = 1 << 20;
    let key = |number: u32| Key { partition: PartitionId(0), name: number.to_be_bytes().to_vec().into() };
    let content = Content { body: vec![0; 4000].into(), ..Content::default() };
    let entry = |time| Entry { stamp: Stamp { time, writer: 1 }, content: Some(content.clone()) };
    let settled = Settled::new(BYTES);
    let read_others = || (1000..9000).flat_map(|number| [number; 2]).for_each(|it| settled.insert(key(it), entry(2)));
    read_others();
    assert!(settled.own.weight() > BYTES * 9 / 10);
    (0..80).for_each(|number| settled.insert_for_site(key(number), entry(2)));
    read_others();
    assert!((0..80).all(|number| settled.get(&key(number)).is_some()));
    settled.insert(key(0), entry(4));
    assert_eq!(settled.peek(&key(0)), Some(entry(4)));
    (80..1000).for_each(|number| settled.insert_for_site(key(number), entry(2)));
    read_others();
    assert!(settled.own.weight() > BYTES / 5 && settled.own.weight() + settled.for_site.weight() <= BYTES);
}
