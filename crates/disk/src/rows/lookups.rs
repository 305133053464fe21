//! What the index lately had for some keys, including that it had nothing.
//!
//! RocksDB asks the filter of each of its files before it knows that a row is absent, and a node's requests keep asking
//! for the same few: a bucket's seal, a popular key, and each key that is about to be written, twice.
//!
//! Invariant: an answer from here is the one that the index would give at that moment. A commit takes its keys out
//! before it changes the index, and an answer is kept only if no commit was under way since before it was looked up.

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};

/// About 15,000 rows.
const BYTES: u64 = 4 << 20;
/// What the cache and the allocator spend on a row.
const OVERHEAD: u64 = 128;
const TYPICAL_ROW: u64 = 256;

#[derive(Clone)]
struct Size;

impl Weighter<Bytes, Option<Bytes>> for Size {
    fn weight(&self, key: &Bytes, value: &Option<Bytes>) -> u64 {
        (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64 + OVERHEAD
    }
}

pub struct LookupCache(Mutex<Kept>);

struct Kept {
    rows: Cache<Bytes, Option<Bytes>, Size>,
    /// Rises before and after each change, so it is odd during one.
    version: u64,
}

impl LookupCache {
    pub fn new() -> Self {
        Self(Mutex::new(Kept { rows: Cache::with_weighter((BYTES / TYPICAL_ROW) as usize, BYTES, Size), version: 0 }))
    }

    pub fn get_or<E>(
        &self,
        key: &[u8],
        look_up: impl FnOnce() -> Result<Option<Bytes>, E>,
    ) -> Result<Option<Bytes>, E> {
        let version = {
            let kept = self.0.lock();
            match kept.rows.get(key) {
                Some(value) => return Ok(value.clone()),
                None => kept.version,
            }
        };
        let value = look_up()?;
        let mut kept = self.0.lock();
        if kept.version == version && version.is_multiple_of(2) {
            kept.rows.insert(Bytes::copy_from_slice(key), value.clone());
        }
        Ok(value)
    }

    /// Runs `change`, which may write the rows of `keys`, or with `None` any rows. Only one may run at a time.
    pub fn around<'a, T>(&self, keys: Option<impl Iterator<Item = &'a Bytes>>, change: impl FnOnce() -> T) -> T {
        let mut kept = self.0.lock();
        kept.version += 1;
        match keys {
            Some(keys) => keys.for_each(|key| drop(kept.rows.remove(key))),
            None => kept.rows.clear(),
        }
        drop(kept);
        let outcome = change();
        self.0.lock().version += 1;
        outcome
    }
}

#[test]
fn an_answer_is_kept_unless_its_lookup_has_overlapped_a_change() {
    let (cache, key) = (LookupCache::new(), Bytes::from("key"));
    let get = |in_index: &'static str, meanwhile: &dyn Fn()| {
        let look_up = || {
            meanwhile();
            Ok::<_, ()>(Some(in_index.into()))
        };
        cache.get_or(&key, look_up).unwrap().unwrap()
    };
    let change = |meanwhile: &dyn Fn()| cache.around(Some([&key].into_iter()), meanwhile);

    assert_eq!(get("first", &|| change(&|| ())), "first");
    assert_eq!(get("second", &|| ()), "second");
    assert_eq!(get("never looked up", &|| ()), "second");
    change(&|| assert_eq!(get("either", &|| ()), "either"));
    assert_eq!(get("third", &|| ()), "third");
}
