//! How the store divides its memory between its own caches and the page cache.
//!
//! While the index fits in the page cache, each has what the node has planned for it. Beyond that the page cache needs to
//! hold only the [heads](super::residency), and the store's own caches get the rest, be that more or less than planned.

/// The caches of a node that has no memory to spare.
pub const SMALLEST_CACHES: u64 = 48 << 20;
pub const SMALLEST_INDEX_CACHE: u64 = 32 << 20;
/// As a rule, the page cache has about this much more than the caches do.
pub const PAGE_CACHE_BEYOND_CACHES: u64 = 128 << 20;
/// What is in it besides the heads at a busy time: the program, a compaction's new tables, a log that is being sorted, and blocks.
const PASSING: u64 = 192 << 20;
/// A miss in the index's cache costs only CPU, since the page cache has the block. So it gets only this fraction.
const INDEX_SHARE: u64 = 8;
const INDEX_SHARE_WHEN_FULL: u64 = 12;
/// A place saves more seeks for its bytes than any but the most popular values. Those keep this much, or a third.
const POPULAR_VALUES: u64 = 96 << 20;
/// The room for heads shrinks by this fraction each time that they take less, so that a compaction evicts no values.
const HEADS_FADE: u64 = 512;

/// All are in bytes.
#[derive(Clone, Copy)]
pub struct Memory {
    pub caches: u64,
    pub page_cache: u64,
    /// The most that the files with heads have lately taken. `None` while the place table is off.
    heads: Option<u64>,
}

impl Memory {
    pub const SMALLEST: Self = Self { caches: SMALLEST_CACHES, page_cache: PAGE_CACHE_BEYOND_CACHES, heads: None };

    pub fn note_heads(&mut self, size: u64) {
        self.heads = Some(self.heads.map_or(size, |before| size.max(before - before / HEADS_FADE)));
    }

    /// A megabyte of heads saves ten times as many seeks as one of values, so they may take half of the caches' memory.
    pub fn most_for_heads(self) -> u64 {
        (self.page_cache + self.caches / 2).saturating_sub(PASSING).max(self.caches / 2)
    }

    fn for_own_caches(self) -> u64 {
        let Some(heads) = self.heads else { return self.caches };
        let left = (self.caches + self.page_cache).saturating_sub(heads + PASSING);
        left.clamp(self.caches / 2, self.caches + self.caches / 4).max(SMALLEST_CACHES)
    }

    pub fn for_index(self) -> u64 {
        let share = if self.heads.is_some() { INDEX_SHARE_WHEN_FULL } else { INDEX_SHARE };
        (self.for_own_caches() / share).max(SMALLEST_INDEX_CACHE)
    }

    pub fn for_places_and_values(self) -> u64 {
        self.for_own_caches() - self.for_index()
    }

    pub fn most_for_places(self) -> u64 {
        let both = self.for_places_and_values();
        (both.saturating_sub(SMALLEST_CACHES - SMALLEST_INDEX_CACHE) / 3 * 2).max(both.saturating_sub(POPULAR_VALUES))
    }
}

#[test]
fn heads_come_first_then_places_and_then_values() {
    // What a machine of 2 GiB leaves for ten million entries, and for half as many or twice as many.
    let mebibytes_beside = |heads: u64| {
        let mut memory = Memory { caches: 614 << 20, page_cache: 870 << 20, heads: None };
        memory.note_heads(heads << 20);
        let places = memory.most_for_places().min((heads / 5 * 3) << 20);
        let values = memory.for_places_and_values() - places;
        let heads = memory.most_for_heads().min(heads << 20);
        assert!(heads + PASSING + memory.for_index() + places + values <= memory.caches + memory.page_cache);
        [heads, places, values].map(|bytes| bytes >> 20)
    };
    assert_eq!(mebibytes_beside(300), [300, 180, 523]);
    assert_eq!(mebibytes_beside(600), [600, 360, 274]);
    assert_eq!(mebibytes_beside(1200), [985, 179, 96]);
}
