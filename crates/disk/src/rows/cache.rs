//! The values of large rows that are kept in memory.
//!
//! The page cache would keep two pages for a value of 3 kB, and let uploads and large blocks push it out. This keeps
//! only the value, and only for members' reads. What was just written is kept apart, and pushes out nothing.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::DefaultLifecycle};

use super::files::Place;

/// Some seconds of a node's share of the peak, which is when reads ask replicas that may not agree yet.
const RECENT_BYTES: u64 = 4 << 20;
/// What the cache and the allocator spend on a value, with the history of one that was evicted.
const OVERHEAD: u64 = 160;
const TYPICAL_VALUE: u64 = 2048;

#[derive(Clone)]
struct Size;

impl Weighter<Place, Bytes> for Size {
    fn weight(&self, _: &Place, value: &Bytes) -> u64 {
        weight(value)
    }
}

fn weight(value: &Bytes) -> u64 {
    value.len() as u64 + OVERHEAD
}

/// A place holds a checksum of the key and the value, so a hit needs no check.
pub struct ValueCache {
    popular: quick_cache::sync::Cache<Place, Bytes, Size>,
    /// In the order of their places, with their weight.
    recent: Mutex<(VecDeque<(Place, Bytes)>, u64)>,
}

impl ValueCache {
    pub fn new(bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(1).weight_capacity(bytes).estimated_items_capacity((bytes / TYPICAL_VALUE) as usize);
        let options = options.build().expect("both capacities are set");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self {
            popular: quick_cache::sync::Cache::with_options(options, Size, hasher, lifecycle),
            recent: <_>::default(),
        }
    }

    pub fn resize(&self, bytes: u64) {
        // Each change rounds down how many evicted values are remembered, so small ones are not made.
        if bytes.abs_diff(self.popular.capacity()) > bytes / 32 {
            self.popular.set_capacity(bytes);
        }
    }

    pub fn get(&self, place: Place) -> Option<Bytes> {
        self.popular.get(&place).or_else(|| {
            let recent = &self.recent.lock().0;
            recent.binary_search_by_key(&place, |(at, _)| *at).ok().map(|index| recent[index].1.clone())
        })
    }

    pub fn was_read(&self, place: Place, value: Bytes) {
        self.popular.insert(place, value);
    }

    pub fn was_written(&self, place: Place, value: Bytes) {
        let (recent, total) = &mut *self.recent.lock();
        *total += weight(&value);
        recent.push_back((place, value));
        while let Some((_, oldest)) = recent.pop_front_if(|_| *total > RECENT_BYTES) {
            *total -= weight(&oldest);
        }
    }

    pub fn was_moved(&self, from: Place, to: Place) {
        if let Some((_, value)) = self.popular.remove(&from) {
            self.popular.insert(to, value);
        }
    }
}
