//! The values of large rows that are kept in memory.
//!
//! The page cache would keep two pages for a value of 3 kB, and let uploads and large blocks push it out. This keeps
//! only the value, and only for members' reads. What was just written is kept apart, and pushes out nothing.
//!
//! Values lie end to end in segments, so the cache takes what it says, and a smaller one gives memory back at once.
//! Values that were allocated one by one left gaps that no eviction closed. A miss is one seek whatever its size, so a
//! small value stays for longer than a large one that is read as often. The policy is GreedyDual-Size, run as a clock.

use std::{
    collections::{HashMap, VecDeque},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::files::{Address, Place};

/// Some seconds of a node's share of the peak, which is when reads ask replicas that may not agree yet.
const RECENT_BYTES: u64 = 4 << 20;
/// What the queue and the allocator spend on each of those.
const RECENT_OVERHEAD: u64 = 160;

const SEGMENT: usize = 1 << 20;
/// A sweep frees at least this much of its segment, so that making room takes one sweep.
const LEAST_FREED: usize = SEGMENT / 8;
/// An encoded [`Place`] goes before each value.
const HEADER: usize = 16;
/// Each read earns a value of this size one more turn of the clock, and one of a tenth of it ten.
const BYTES_PER_TURN: usize = 8 << 10;
/// A value that is no longer read is gone after this many turns.
const MOST_TURNS: usize = 32;

/// A place holds a checksum of the key and the value, so a hit needs no check.
pub struct ValueCache {
    popular: Mutex<Clock>,
    /// In the order of their places, with their weight.
    recent: Mutex<(VecDeque<(Place, Bytes)>, u64)>,
    /// The most that `popular` takes, however much memory there is.
    limit: AtomicU64,
    misses: AtomicU64,
}

impl ValueCache {
    pub fn new(bytes: u64) -> Self {
        let popular = Mutex::new(Clock { capacity: bytes as usize, ..Clock::default() });
        Self { popular, recent: <_>::default(), limit: u64::MAX.into(), misses: 0.into() }
    }

    /// It takes effect with the next [`resize`](Self::resize).
    pub fn limit_to(&self, bytes: u64) {
        self.limit.store(bytes, Relaxed);
    }

    /// How many values members' reads have had to take from the disk.
    pub fn misses(&self) -> u64 {
        self.misses.load(Relaxed)
    }

    pub fn resize(&self, bytes: u64) {
        let mut clock = self.popular.lock();
        clock.capacity = bytes.min(self.limit.load(Relaxed)) as usize;
        while clock.size() > clock.capacity && clock.drop_a_segment() {}
    }

    pub fn get(&self, place: Place) -> Option<Bytes> {
        let popular = self.popular.lock().get(place);
        popular.or_else(|| {
            let recent = &self.recent.lock().0;
            recent.binary_search_by_key(&place, |(at, _)| *at).ok().map(|index| recent[index].1.clone())
        })
    }

    pub fn was_read(&self, place: Place, value: &[u8]) {
        self.misses.fetch_add(1, Relaxed);
        self.popular.lock().insert(place, value);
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
        self.popular.lock().rename(from, to);
    }
}

/// Invariant: `slots` has exactly the records in `segments`, each under the address in its header.
#[derive(Default)]
struct Clock {
    capacity: usize,
    segments: Vec<Vec<u8>>,
    /// The segment that takes new values. The next one is swept when it is full.
    hand: usize,
    slots: HashMap<Address, Slot>,
}

#[derive(Clone, Copy)]
struct Slot {
    segment: u32,
    offset: u32,
    /// How many more sweeps it outlasts.
    turns: u8,
}

fn record_len(place: Place) -> usize {
    HEADER + place.len as usize
}

fn places_in(mut segment: &[u8]) -> impl Iterator<Item = Place> {
    std::iter::from_fn(move || {
        let place = Place::decode(segment.get(..HEADER)?).ok()?;
        segment = &segment[record_len(place)..];
        Some(place)
    })
}

impl Clock {
    fn size(&self) -> usize {
        // A hash table has eight buckets for seven entries, and a byte more for each.
        self.segments.len() * SEGMENT + self.slots.capacity() / 7 * 8 * (size_of::<(Address, Slot)>() + 1)
    }

    /// With its record.
    fn find(&mut self, place: Place) -> Option<(&mut Slot, &mut [u8])> {
        let slot = self.slots.get_mut(&place.address())?;
        let record = self.segments[slot.segment as usize][slot.offset as usize..].get_mut(..record_len(place))?;
        (Place::decode(&record[..HEADER]).ok()? == place).then_some((slot, record))
    }

    fn get(&mut self, place: Place) -> Option<Bytes> {
        let (slot, record) = self.find(place)?;
        slot.turns = (usize::from(slot.turns) + (BYTES_PER_TURN / record.len()).max(1)).min(MOST_TURNS) as u8;
        Some(Bytes::copy_from_slice(&record[HEADER..]))
    }

    fn insert(&mut self, place: Place, value: &[u8]) {
        let len = record_len(place);
        if len > LEAST_FREED || value.len() != place.len as usize || self.slots.contains_key(&place.address()) {
            return;
        }
        if self.segments.get(self.hand).is_none_or(|segment| segment.len() + len > SEGMENT) {
            self.advance();
        }
        let segment = &mut self.segments[self.hand];
        let turns = (BYTES_PER_TURN / len).min(MOST_TURNS) as u8;
        self.slots.insert(place.address(), Slot { segment: self.hand as u32, offset: segment.len() as u32, turns });
        segment.extend_from_slice(&place.encode());
        segment.extend_from_slice(value);
    }

    fn rename(&mut self, from: Place, to: Place) {
        if from.len == to.len
            && !self.slots.contains_key(&to.address())
            && let Some((&mut slot, record)) = self.find(from)
        {
            record[..HEADER].copy_from_slice(&to.encode());
            self.slots.remove(&from.address());
            self.slots.insert(to.address(), slot);
        }
    }

    /// Moves the hand to a segment with room: a new one, or else the next.
    fn advance(&mut self) {
        if self.segments.is_empty() || self.size() + SEGMENT <= self.capacity {
            self.hand = self.segments.len();
            self.segments.push(Vec::with_capacity(SEGMENT));
        } else {
            self.hand = (self.hand + 1) % self.segments.len();
            self.sweep();
        }
    }

    /// Evicts the values under the hand that have the fewest turns left, and closes the gaps.
    fn sweep(&mut self) {
        let (segment, slots) = (&mut self.segments[self.hand], &mut self.slots);
        let places: Vec<Place> = places_in(segment).collect();
        let mut by_turns: Vec<_> = places.iter().map(|&place| (slots[&place.address()].turns, place)).collect();
        by_turns.sort_by_key(|&(turns, _)| turns);
        let (mut room, mut toll) = (SEGMENT - segment.len(), 1);
        for (turns, place) in by_turns {
            if turns > 0 && room >= LEAST_FREED {
                break;
            }
            slots.remove(&place.address());
            // The others age by as much as it took to evict this one.
            (room, toll) = (room + record_len(place), turns + 1);
        }
        let mut end = 0;
        for place in places {
            let Some(slot) = slots.get_mut(&place.address()) else { continue };
            segment.copy_within(slot.offset as usize..slot.offset as usize + record_len(place), end);
            (slot.offset, slot.turns) = (end as u32, slot.turns.saturating_sub(toll));
            end += record_len(place);
        }
        segment.truncate(end);
    }

    /// Returns whether there was one.
    fn drop_a_segment(&mut self) -> bool {
        let Some(segment) = self.segments.pop() else { return false };
        places_in(&segment).for_each(|place| _ = self.slots.remove(&place.address()));
        self.hand = self.hand.min(self.segments.len().saturating_sub(1));
        true
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    const MIB: u64 = 1 << 20;

    fn value(number: u32, len: usize) -> (Place, Vec<u8>) {
        let value: Vec<u8> = number.to_be_bytes().into_iter().cycle().take(len).collect();
        (Place::of(b"key", &value, (0, number)), value)
    }

    /// Returns whether it was a hit.
    fn read(cache: &ValueCache, (place, value): (Place, Vec<u8>)) -> bool {
        let found = cache.get(place).inspect(|found| assert_eq!(*found, value));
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
                assert_eq!(cache.get(place), None);
                assert_eq!(cache.get(Place { file: files[number], ..place }).is_some(), number != 7);
            }
            if step % 3000 == 0 {
                size = random.random_range(2..8) * MIB;
                cache.resize(size);
            }
            let held: usize = cache.popular.lock().segments.iter().map(Vec::capacity).sum();
            assert!(held as u64 <= size);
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
}
