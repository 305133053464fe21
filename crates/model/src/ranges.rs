//! Sets of byte strings, given as ranges.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// Ranges in rising order. None is empty, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<Bytes>>", into = "Vec<Range<Bytes>>")]
pub struct Ranges(RangeSet<Bytes>);

/// The range that holds this one string.
pub fn only(name: &[u8]) -> Range<Bytes> {
    Bytes::copy_from_slice(name)..[name, &[0]].concat().into()
}

/// The strings that are in at least two of these sets.
pub fn in_two(sets: impl IntoIterator<Item = Ranges>) -> Ranges {
    let add = |(once, twice): (Ranges, Ranges), set| (once.clone().union(&set), twice.union(&once.intersection(&set)));
    sets.into_iter().fold(Default::default(), add).1
}

impl Ranges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<Bytes>> + '_ {
        self.0.iter().cloned()
    }

    pub fn contains(&self, name: &Bytes) -> bool {
        self.0.contains(name)
    }

    /// The parts that lie within `bounds`.
    pub fn within(&self, bounds: Range<Bytes>) -> impl Iterator<Item = Range<Bytes>> + '_ {
        let Range { start, end } = bounds.clone();
        let overlapping = (start < end).then(|| self.0.overlapping(bounds)).into_iter().flatten();
        overlapping.map(move |part| (&part.start).max(&start).clone()..(&part.end).min(&end).clone())
    }

    pub fn overlaps(&self, bounds: Range<Bytes>) -> bool {
        self.within(bounds).next().is_some()
    }

    pub fn union(mut self, other: &Self) -> Self {
        self.extend(other.iter());
        self
    }

    pub fn intersection(&self, other: &Self) -> Self {
        Self(&self.0 & &other.0)
    }

    pub fn without(mut self, other: &Self) -> Self {
        other.iter().for_each(|range| self.0.remove(range));
        self
    }

    /// At most `most` ranges that cover these.
    pub fn coarsened(&self, most: usize) -> Self {
        let all: Vec<_> = self.iter().collect();
        let runs = all.chunks(all.len().div_ceil(most).max(1));
        runs.map(|run| run[0].start.clone()..run[run.len() - 1].end.clone()).collect()
    }

    /// Ranges that cover these and take at most about `bytes`, or else one.
    pub fn shortened(mut self, bytes: usize) -> Self {
        while self.0.len() > 1 && self.bytes() > bytes {
            self = self.coarsened(self.0.len() / 2);
        }
        self
    }

    /// About what they take in a message.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|range| range.start.len() + range.end.len()).sum()
    }
}

impl Extend<Range<Bytes>> for Ranges {
    fn extend<I: IntoIterator<Item = Range<Bytes>>>(&mut self, ranges: I) {
        self.0.extend(ranges.into_iter().filter(|range| !range.is_empty()));
    }
}

impl FromIterator<Range<Bytes>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<Bytes>>>(ranges: I) -> Self {
        let mut set = Self::default();
        set.extend(ranges);
        set
    }
}

impl From<Range<Bytes>> for Ranges {
    fn from(range: Range<Bytes>) -> Self {
        Self::from_iter([range])
    }
}

impl From<Vec<Range<Bytes>>> for Ranges {
    fn from(ranges: Vec<Range<Bytes>>) -> Self {
        Self::from_iter(ranges)
    }
}

impl From<Ranges> for Vec<Range<Bytes>> {
    fn from(ranges: Ranges) -> Self {
        ranges.0.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn name(byte: u8) -> Bytes {
        vec![byte].into()
    }

    /// Some are empty or backwards, as a peer may send them.
    fn ranges() -> impl Strategy<Value = Ranges> {
        let range = (0..20u8, 0..20u8).prop_map(|(start, end)| name(start)..name(end.min(start + 3)));
        prop::collection::vec(range, 0..8).prop_map(Ranges::from)
    }

    proptest! {
        #[test]
        fn they_behave_as_sets(a in ranges(), b in ranges(), byte in 0..20u8, most in 1..4usize) {
            let (name, coarse) = (name(byte), a.coarsened(most));
            let (in_a, in_b) = (a.contains(&name), b.contains(&name));
            prop_assert_eq!(a.overlaps(only(&name)), in_a);
            prop_assert_eq!(a.intersection(&b).contains(&name), in_a && in_b);
            prop_assert_eq!(a.clone().union(&b).contains(&name), in_a || in_b);
            prop_assert_eq!(in_two([a.clone(), Ranges::default(), b.clone()]), a.intersection(&b));
            prop_assert_eq!(a.without(&b).contains(&name), in_a && !in_b);
            prop_assert!(coarse.iter().count() <= most && (coarse.contains(&name) || !in_a));
        }
    }
}
