//! The values of large rows that are kept in memory.
//!
//! The page cache would keep two pages for a value of 3 kB, and let uploads and large blocks push it out. This keeps
//! only the value, and mostly for members' reads. What was just written is kept apart, and pushes out nothing.
//!
//! Invariant: a value is returned only if it has the checksum that its row names, as one from the disk must. So nothing
//! that a [saved cache](super::saved_cache) has brought is taken on trust.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use cobble_model::mutation::rule;
use parking_lot::Mutex;

use super::{clock::Clock, files::Place};

/// Some seconds of a node's share of the peak, which is when reads ask replicas that may not agree yet.
const RECENT_BYTES: u64 = 4 << 20;
/// What the queue and the allocator spend on each of those.
const RECENT_OVERHEAD: u64 = 160;
/// A value up to this size is worth room that nothing else wants, even if nobody has read it. Two in three are so small.
const SMALL_VALUE: usize = 4 << 10;

pub struct ValueCache {
    pub popular: Mutex<Clock>,
    /// In the order of their places, with their weight.
    recent: Mutex<(VecDeque<(Place, Bytes)>, u64)>,
    /// The most that `popular` takes, however much memory there is.
    limit: AtomicU64,
    misses: AtomicU64,
    moves: AtomicU64,
    /// There is a saved cache that has yet to be read. It names values by their places, so those should not change.
    pub awaits_saved: AtomicBool,
}

impl ValueCache {
    pub fn new(bytes: u64) -> Self {
        let popular = Mutex::new(Clock::new(bytes as usize));
        let (recent, misses, moves, awaits_saved) = Default::default();
        Self { popular, recent, limit: u64::MAX.into(), misses, moves, awaits_saved }
    }

    /// It takes effect with the next [`resize`](Self::resize).
    pub fn limit_to(&self, bytes: u64) {
        self.limit.store(bytes, Relaxed);
    }

    /// How many values members' reads have had to take from the disk.
    pub fn misses(&self) -> u64 {
        self.misses.load(Relaxed)
    }

    /// How many values have come, or have got other places than a saved cache knows them by.
    pub fn changes(&self) -> u64 {
        self.misses() + self.moves.load(Relaxed)
    }

    pub fn resize(&self, bytes: u64) {
        self.popular.lock().resize(bytes.min(self.limit.load(Relaxed)) as usize);
    }

    pub fn get(&self, key: &[u8], place: Place) -> Option<Bytes> {
        let popular = self.popular.lock().get(place);
        popular.filter(|value| place.holds(key, value) || !rule("cached_value_is_checked")).or_else(|| {
            let recent = &self.recent.lock().0;
            recent.binary_search_by_key(&place, |(at, _)| *at).ok().map(|index| recent[index].1.clone())
        })
    }

    pub fn was_read(&self, place: Place, value: &[u8]) {
        self.misses.fetch_add(1, Relaxed);
        self.popular.lock().insert(place, value);
    }

    /// For a value that is in memory anyway. So a node that has just been filled does not begin with an empty cache.
    pub fn offer(&self, place: Place, value: &[u8]) {
        if value.len() <= SMALL_VALUE {
            self.popular.lock().insert_unread(place, value);
        }
    }

    pub fn was_written(&self, place: Place, value: Bytes) {
        let weight = |value: &Bytes| value.len() as u64 + RECENT_OVERHEAD;
        let (recent, total) = &mut *self.recent.lock();
        *total += weight(&value);
        recent.push_back((place, value));
        while let Some((_, oldest)) = recent.pop_front_if(|_| *total > RECENT_BYTES) {
            *total -= weight(&oldest);
        }
    }

    /// The values that were lately written to this file.
    pub fn recent_in(&self, file: u32) -> Vec<(Place, Bytes)> {
        self.recent.lock().0.iter().filter(|(place, _)| place.file == file).cloned().collect()
    }

    pub fn was_moved(&self, from: Place, to: Place) {
        let was_held = self.popular.lock().rename(from, to);
        self.moves.fetch_add(was_held.into(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::{super::clock::SEGMENT, *};

    const MIB: u64 = 1 << 20;

    fn value(number: u32, len: usize) -> (Place, Vec<u8>) {
        let value: Vec<u8> = number.to_be_bytes().into_iter().cycle().take(len).collect();
        (Place::of(b"key", &value, (0, number)), value)
    }

    /// Returns whether it was a hit.
    fn read(cache: &ValueCache, (place, value): (Place, Vec<u8>)) -> bool {
        let found = cache.get(b"key", place).inspect(|found| assert_eq!(*found, value));
        cache.was_read(place, &value);
        found.is_some()
    }

    #[test]
    fn it_returns_what_was_read_and_keeps_to_its_size_through_moves_and_resizing() {
        let (cache, mut random) = (ValueCache::new(4 * MIB), SmallRng::seed_from_u64(1));
        let (mut files, mut hits, mut size) = ([0; 3000], 0, 4 * MIB);
        for step in 1..30_000 {
            let number = random.random_range(0..files.len());
            let (place, value) = value(number as u32, if number == 7 { 200_000 } else { number * 97 % 5000 });
            let place = Place { file: files[number], ..place };
            hits += u32::from(read(&cache, (place, value)));
            if step % 10 == 0 {
                files[number] += 1;
                cache.was_moved(place, Place { file: files[number], ..place });
                assert_eq!(cache.get(b"key", place), None);
                assert_eq!(cache.get(b"key", Place { file: files[number], ..place }).is_some(), number != 7);
            }
            if step % 3000 == 0 {
                size = random.random_range(2..8) * MIB;
                cache.resize(size);
            }
            assert!((cache.popular.lock().segment_count() * SEGMENT) as u64 <= size);
        }
        assert!(hits > 5000, "{hits}");
    }

    #[test]
    fn what_is_read_once_pushes_out_neither_popular_values_nor_small_ones_before_large_ones() {
        let cache = ValueCache::new(5 * MIB);
        let (popular, small, large) = (value(0, 12_000), value(1, 500), value(2, 12_000));
        [&popular, &small, &large].into_iter().for_each(|value| _ = read(&cache, value.clone()));
        for number in 3..1500 {
            read(&cache, value(number, 12_000));
            assert!(number % 200 > 0 || read(&cache, popular.clone()));
        }
        assert_eq!((read(&cache, small), read(&cache, large)), (true, false));
    }

    #[test]
    fn values_that_nobody_has_read_take_only_free_room_and_are_the_first_to_go() {
        let cache = ValueCache::new(5 * MIB);
        let offer = |(place, value): (Place, Vec<u8>)| cache.offer(place, &value);
        let hits = |numbers: std::ops::Range<u32>| numbers.filter(|&number| read(&cache, value(number, 3000))).count();
        assert_eq!(hits(0..100), 0);
        offer(value(99_999, 5000));
        (100..5000).for_each(|number| offer(value(number, 3000)));
        assert_eq!((read(&cache, value(99_999, 5000)), hits(100..200), hits(4500..5000)), (false, 100, 0));
        assert_eq!(hits(0..200), 200);
    }
}
