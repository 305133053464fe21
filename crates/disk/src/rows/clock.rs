//! How the [cache](super::cache) of values lies in memory, and what it evicts.
//!
//! Values lie end to end in **segments**, so the cache takes what it says, a smaller one gives memory back at once, and
//! a segment can be [saved](super::saved_cache) as it is. A miss is one seek whatever its size, so a value is worth its
//! reads per byte. A hand goes round the segments, evicts the values that are worth least, and lets the others' reads fade.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;

use super::files::{Address, Place};
use crate::scheduler::CHUNK;

/// With its seal, a saved segment is one operation of a disk.
pub const SEGMENT: usize = CHUNK - 16;
/// A sweep frees at least this much of its segment, so that making room takes one sweep.
const LEAST_FREED: usize = SEGMENT / 8;
/// A record is an encoded [`Place`], a count of reads and the value.
const PLACE: usize = 16;
const HEADER: usize = PLACE + size_of::<u16>();
/// What a read adds to that count, which so ends at 64 reads.
const ONE_READ: u16 = 1024;
/// What a value counts for that nobody has read.
const UNREAD: u16 = ONE_READ / 4;
/// Each turn of the hand takes this fraction off every count. At the peak that halves it in one to three hours.
const FADING: u16 = 32;

/// Invariant: `slots` has exactly the records in `segments`, each under the address in its header.
#[derive(Default)]
pub struct Clock {
    capacity: usize,
    segments: Vec<Segment>,
    /// The segment that takes new values. The next one is swept when it is full.
    hand: usize,
    slots: HashMap<Address, Slot>,
}

struct Segment {
    records: Vec<u8>,
    /// Its number in the saved cache, if it has been there.
    saved_as: Option<usize>,
    /// How many records have come or changed since.
    unsaved: u32,
}

#[derive(Clone, Copy)]
struct Slot {
    segment: u32,
    offset: u32,
}

fn record_len(place: Place) -> usize {
    HEADER + place.len as usize
}

fn reads(record: &[u8]) -> u16 {
    u16::from_be_bytes([record[PLACE], record[PLACE + 1]])
}

fn set_reads(record: &mut [u8], reads: u16) {
    record[PLACE..HEADER].copy_from_slice(&reads.to_be_bytes());
}

/// Up to the first that is not whole.
fn records_in(mut rest: &[u8]) -> impl Iterator<Item = (Place, &[u8])> {
    std::iter::from_fn(move || {
        let place = Place::decode(rest.get(..PLACE)?).ok()?;
        Some((place, rest.split_off(..record_len(place))?))
    })
}

impl Clock {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, ..Self::default() }
    }

    pub fn resize(&mut self, capacity: usize) {
        self.capacity = capacity;
        while let Some(segment) = (self.size() > capacity).then(|| self.segments.pop()).flatten() {
            records_in(&segment.records).for_each(|(place, _)| _ = self.slots.remove(&place.address()));
        }
        self.hand = self.hand.min(self.segments.len().saturating_sub(1));
    }

    fn size(&self) -> usize {
        // A hash table has eight buckets for seven entries, and a byte more for each.
        self.segments.len() * SEGMENT + self.slots.capacity() / 7 * 8 * (size_of::<(Address, Slot)>() + 1)
    }

    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    pub fn can_grow(&self) -> bool {
        self.segments.is_empty() || self.size() + SEGMENT <= self.capacity
    }

    /// With its record.
    fn find(&mut self, place: Place) -> Option<(Slot, &mut [u8])> {
        let slot = *self.slots.get(&place.address())?;
        let records = &mut self.segments[slot.segment as usize].records;
        let record = records[slot.offset as usize..].get_mut(..record_len(place))?;
        (Place::decode(&record[..PLACE]).ok()? == place).then_some((slot, record))
    }

    pub fn get(&mut self, place: Place) -> Option<Bytes> {
        let (_, record) = self.find(place)?;
        set_reads(record, reads(record).saturating_add(ONE_READ));
        Some(Bytes::copy_from_slice(&record[HEADER..]))
    }

    pub fn insert(&mut self, place: Place, value: &[u8]) {
        match self.find(place) {
            // What it holds may have failed its check.
            Some((_, record)) if record.len() == HEADER + value.len() => record[HEADER..].copy_from_slice(value),
            _ => self.add(place, ONE_READ, value),
        }
    }

    /// It evicts nothing.
    pub fn insert_unread(&mut self, place: Place, value: &[u8]) {
        if self.can_grow() {
            self.add(place, UNREAD, value);
        }
    }

    fn add(&mut self, place: Place, reads: u16, value: &[u8]) {
        let len = record_len(place);
        if len > LEAST_FREED || value.len() != place.len as usize || self.slots.contains_key(&place.address()) {
            return;
        }
        if self.segments.get(self.hand).is_none_or(|segment| segment.records.len() + len > SEGMENT) {
            self.advance();
        }
        self.segments[self.hand].unsaved = self.segments[self.hand].unsaved.saturating_add(1);
        self.append(self.hand, place, &[&place.encode(), &reads.to_be_bytes(), value]);
    }

    fn append(&mut self, segment: usize, place: Place, pieces: &[&[u8]]) {
        let records = &mut self.segments[segment].records;
        self.slots.insert(place.address(), Slot { segment: segment as u32, offset: records.len() as u32 });
        pieces.iter().for_each(|piece| records.extend_from_slice(piece));
    }

    /// Returns whether it held the value.
    pub fn rename(&mut self, from: Place, to: Place) -> bool {
        if from.len == to.len
            && !self.slots.contains_key(&to.address())
            && let Some((slot, record)) = self.find(from)
        {
            record[..PLACE].copy_from_slice(&to.encode());
            self.slots.remove(&from.address());
            self.slots.insert(to.address(), slot);
            let segment = &mut self.segments[slot.segment as usize];
            segment.unsaved = segment.unsaved.saturating_add(1);
            return true;
        }
        false
    }

    /// Returns the new segment's index.
    fn grow(&mut self, saved_as: Option<usize>) -> usize {
        self.segments.push(Segment { records: Vec::with_capacity(SEGMENT), saved_as, unsaved: 0 });
        self.segments.len() - 1
    }

    /// Moves the hand to a segment with room: a new one, or else the next.
    fn advance(&mut self) {
        if self.can_grow() {
            self.hand = self.grow(None);
        } else {
            self.hand = (self.hand + 1) % self.segments.len();
            self.sweep();
        }
    }

    /// Evicts the values under the hand that are worth least, and closes the gaps.
    fn sweep(&mut self) {
        let (records, slots) = (&mut self.segments[self.hand].records, &mut self.slots);
        let worth = |record: &[u8]| (u64::from(reads(record)) << 32) / record.len() as u64;
        let found: Vec<_> = records_in(records).map(|(place, record)| (worth(record), place)).collect();
        let (mut by_worth, mut room) = (found.clone(), SEGMENT - records.len());
        by_worth.sort_by_key(|&(worth, _)| worth);
        for (_, place) in by_worth {
            if room >= LEAST_FREED {
                break;
            }
            slots.remove(&place.address());
            room += record_len(place);
        }
        let mut end = 0;
        for (_, place) in found {
            let Some(slot) = slots.get_mut(&place.address()) else { continue };
            records.copy_within(slot.offset as usize..slot.offset as usize + record_len(place), end);
            let before = reads(&records[end..]);
            set_reads(&mut records[end..], before - before.div_ceil(FADING));
            slot.offset = end as u32;
            end += record_len(place);
        }
        records.truncate(end);
    }

    /// Of the first `most` segments, the one that has changed most since it was saved: its number in the saved cache,
    /// and its records. It counts as saved from now on.
    pub fn take_most_changed(&mut self, most: usize) -> Option<(usize, Vec<u8>)> {
        let taken: BTreeSet<usize> = self.segments.iter().filter_map(|segment| segment.saved_as).collect();
        let changed = self.segments.iter_mut().take(most).filter(|segment| segment.unsaved > 0);
        let segment = changed.rev().max_by_key(|segment| segment.unsaved)?;
        let number = segment.saved_as.or_else(|| (0..most).find(|number| !taken.contains(number)))?;
        (segment.saved_as, segment.unsaved) = (Some(number), 0);
        Some((number, segment.records.clone()))
    }

    /// The number after the last that a segment has in the saved cache.
    pub fn end_of_saved(&self) -> usize {
        self.segments.iter().filter_map(|segment| segment.saved_as).max().map_or(0, |last| last + 1)
    }

    /// For when the saved cache has gone.
    pub fn forget_saving(&mut self) {
        self.segments.iter_mut().for_each(|segment| (segment.saved_as, segment.unsaved) = (None, u32::MAX));
    }

    /// Adds a saved segment if there is room, with those of its values that are wanted and new. Returns how many those are.
    pub fn restore(&mut self, number: usize, records: &[u8], is_wanted: impl Fn(Place) -> bool) -> usize {
        if !self.can_grow() || records.len() > SEGMENT {
            return 0;
        }
        let (segment, before) = (self.grow(Some(number)), self.slots.len());
        for (place, record) in records_in(records) {
            if is_wanted(place) && !self.slots.contains_key(&place.address()) {
                self.append(segment, place, &[record]);
            }
        }
        self.slots.len() - before
    }
}
