//! The Merkle tree of one partition, ordered by the time of each entry's stamp.
//!
//! In a tree ordered by key, six hours of changes dirty every leaf. Ordered by time they are one range. A
//! [`Fingerprint`] is a sum, so only leaves are kept: any inner node is the sum of its leaves, and replicas need not
//! agree on a shape. A leaf sums a few hundred [`Item`]s. The items themselves stay on disk, and are read only where a
//! range ends inside a leaf.

use std::{
    iter::Sum,
    ops::{Add, Sub},
};

use serde::{Deserialize, Serialize};

use crate::{Stamp, id::short_hash, mutation::Limit};

/// Items in a full leaf. Ten million entries then take 40,000 leaves of 48 bytes.
const LEAF_ITEMS: Limit = Limit::new(256, 4);

/// A leaf that late arrivals have filled beyond this is built again.
const OVERGROWN: Limit = Limit::new(1024, 8);

/// The parts that a range is split into. Eight cost fewer bytes for each difference found than sixteen.
const FAN_OUT: u64 = 8;

/// In microseconds. What a shorter break delays, the transport still delivers.
const SHORTEST_OUTAGE: u64 = 1_000_000;

/// One entry, as far as the tree is concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item {
    pub time: u64,
    pub id: ItemId,
    /// Whether it is a tombstone or a proposal, which will be purged.
    pub mortal: bool,
}

/// A hash of an entry's name and stamp. Each stamp has 40 random bits, so nobody can choose a collision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ItemId(#[serde(with = "postcard::fixint::le")] pub u64);

impl Item {
    pub fn new(name: &[u8], stamp: Stamp, mortal: bool) -> Self {
        Self { time: stamp.time, id: ItemId(short_hash(&[&<[u8; 16]>::from(stamp), name])), mortal }
    }

    /// Whether comparisons see this item. Replicas purge at different moments, so all leave out what any may purge.
    pub fn is_compared(&self, cleared: u64) -> bool {
        !self.mortal || self.time > cleared
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint { count: 1, sum: self.id.0 }
    }
}

/// A sum of hashes that identifies a set of items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub count: u64,
    #[serde(with = "postcard::fixint::le")]
    pub sum: u64,
}

impl Add for Fingerprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { count: self.count.saturating_add(other.count), sum: self.sum.wrapping_add(other.sum) }
    }
}

impl Sub for Fingerprint {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { count: self.count.saturating_sub(other.count), sum: self.sum.wrapping_sub(other.sum) }
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

/// The times from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    pub fn at(time: u64) -> Self {
        Self { first: time, last: time }
    }

    pub fn contains(self, time: u64) -> bool {
        (self.first..=self.last).contains(&time)
    }
}

#[derive(Clone, Copy, Debug)]
struct Leaf {
    span: Span,
    lasting: Fingerprint,
    mortal: Fingerprint,
}

impl Leaf {
    fn count(&self) -> u64 {
        self.lasting.count + self.mortal.count
    }

    fn half_for(&mut self, item: Item) -> &mut Fingerprint {
        if item.mortal { &mut self.mortal } else { &mut self.lasting }
    }
}

/// A stretch of a span, as far as the leaves can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stretch {
    Summed(Span, Fingerprint),
    /// Part of a leaf: its items must be read.
    Unread(Span),
}

/// Leaves in order of time, none empty and no two overlapping.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    leaves: Vec<Leaf>,
    root: Fingerprint,
    weight: u128,
}

impl Tree {
    /// All items, those below the cleared watermark too.
    pub fn root(&self) -> Fingerprint {
        self.root
    }

    /// The sum of all stamps' times. Every merge raises it, so of two replicas the one with less surely lacks
    /// something.
    pub fn weight(&self) -> u128 {
        self.weight
    }

    /// The position of the first leaf that does not end before `time`.
    fn seek(&self, time: u64) -> usize {
        self.leaves.partition_point(|leaf| leaf.span.last < time)
    }

    pub fn insert(&mut self, item: Item) {
        let mut index = self.seek(item.time);
        if !self.leaves.get(index).is_some_and(|leaf| leaf.span.contains(item.time)) {
            if index > 0 && self.leaves[index - 1].count() < LEAF_ITEMS.count() {
                index -= 1;
                self.leaves[index].span.last = item.time;
            } else {
                let (span, none) = (Span::at(item.time), Fingerprint::default());
                self.leaves.insert(index, Leaf { span, lasting: none, mortal: none });
            }
        }
        let half = self.leaves[index].half_for(item);
        *half = *half + item.fingerprint();
        self.root = self.root + item.fingerprint();
        self.weight += u128::from(item.time);
    }

    pub fn remove(&mut self, item: Item) {
        let index = self.seek(item.time);
        let Some(leaf) = self.leaves.get_mut(index).filter(|leaf| leaf.span.contains(item.time)) else { return };
        let half = leaf.half_for(item);
        *half = *half - item.fingerprint();
        self.root = self.root - item.fingerprint();
        self.weight = self.weight.saturating_sub(item.time.into());
        // Thin leaves are folded together, so that memory follows the entries held and not all that ever were.
        let thin = *leaf;
        if thin.count() == 0 {
            self.leaves.remove(index);
        } else if index > 0 && self.leaves[index - 1].count() + thin.count() <= LEAF_ITEMS.count() / 2 {
            self.leaves.remove(index);
            let before = &mut self.leaves[index - 1];
            (before.lasting, before.mortal) = (before.lasting + thin.lasting, before.mortal + thin.mortal);
            before.span.last = thin.span.last;
        }
    }

    /// The spans of the leaves that have grown too large to read quickly, and can be split.
    pub fn overgrown(&self) -> impl Iterator<Item = Span> + '_ {
        let splittable = |leaf: &&Leaf| leaf.count() > OVERGROWN.count() && leaf.span.first < leaf.span.last;
        self.leaves.iter().filter(splittable).map(|leaf| leaf.span)
    }

    /// Adds all the items of one time to a tree that is being built in order. If they overfill a leaf they get one
    /// of their own, so that no leaf of the result is [overgrown](Self::overgrown).
    pub fn extend(&mut self, same_time: &[Item]) {
        if let Some(first) = same_time.first().filter(|_| same_time.len() > LEAF_ITEMS.get()) {
            let (span, none) = (Span::at(first.time), Fingerprint::default());
            self.leaves.push(Leaf { span, lasting: none, mortal: none });
        }
        same_time.iter().for_each(|&item| self.insert(item));
    }

    /// Puts the leaves of `rebuilt`, which sum the same items, in the place of the leaf with this span.
    pub fn replace(&mut self, span: Span, rebuilt: Tree) {
        let end = self.leaves.partition_point(|leaf| leaf.span.first <= span.last);
        self.leaves.splice(self.seek(span.first)..end, rebuilt.leaves);
    }

    /// What `span` holds, oldest first, leaving out tombstones at or below `cleared`.
    pub fn stretches(&self, span: Span, cleared: u64) -> impl Iterator<Item = Stretch> + '_ {
        let leaves = self.leaves[self.seek(span.first)..].iter().take_while(move |leaf| leaf.span.first <= span.last);
        leaves.map(move |leaf| {
            let overlap = Span { first: leaf.span.first.max(span.first), last: leaf.span.last.min(span.last) };
            if overlap != leaf.span {
                Stretch::Unread(overlap)
            } else if leaf.span.first > cleared || leaf.mortal.count == 0 {
                Stretch::Summed(overlap, leaf.lasting + leaf.mortal)
            } else if leaf.span.last <= cleared {
                Stretch::Summed(overlap, leaf.lasting)
            } else {
                Stretch::Unread(overlap)
            }
        })
    }

    /// The time from which on the tree has no more than this many leaves.
    pub fn start_of_newest(&self, leaves: usize) -> u64 {
        self.leaves.iter().rev().nth(leaves).map_or(0, |older| older.span.last.saturating_add(1))
    }

    /// The span of the oldest leaf that ends at or after `from`, starts at or below `cleared` and holds a tombstone.
    pub fn next_to_purge(&self, from: u64, cleared: u64) -> Option<Span> {
        let mut old = self.leaves[self.seek(from)..].iter().take_while(|leaf| leaf.span.first <= cleared);
        let leaf = old.find(|leaf| leaf.mortal.count > 0)?;
        Some(Span { first: leaf.span.first.max(from), last: leaf.span.last.min(cleared) }).filter(|_| from <= cleared)
    }
}

/// How to size the parts of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Split {
    /// The newest part is small and each older one is four times as large, since most differences are recent.
    FinestNewest,
    Even,
}

/// Groups `pieces`, which lie in order within `span`, into parts that cover `span` exactly, oldest first. Parts go by
/// count and not by width, since stamps can bunch up. Pieces that share a time stay together.
pub fn split(span: Span, pieces: &[(Span, Fingerprint)], how: Split) -> Vec<(Span, Fingerprint)> {
    let total = pieces.iter().map(|(_, fingerprint)| fingerprint.count).sum::<u64>();
    let (mut size, growth) = match how {
        Split::FinestNewest => (FAN_OUT.min(total.div_ceil(2)), 4),
        Split::Even => (total.div_ceil(FAN_OUT), 1),
    };
    let mut parts = Vec::new();
    let (mut last, mut sum) = (span.last, Fingerprint::default());
    for (index, &(piece, fingerprint)) in pieces.iter().enumerate().rev() {
        sum = sum + fingerprint;
        let older = index.checked_sub(1).map(|older| pieces[older]);
        let Some((older, next)) = older.filter(|(older, _)| older.last < piece.first) else { continue };
        if sum.count + next.count > size {
            parts.push((Span { first: older.last + 1, last }, sum));
            (last, sum, size) = (older.last, Fingerprint::default(), size.saturating_mul(growth));
        }
    }
    parts.push((Span { first: span.first, last }, sum));
    parts.reverse();
    parts
}

/// The spans of `recent` that hold none of `times` and look most like an outage, the likeliest first: those that are
/// long compared with their age. The newest has no end.
pub fn likeliest_gaps(recent: Span, mut times: Vec<u64>, most: usize) -> Vec<Span> {
    times.retain(|&time| recent.contains(time));
    times.sort_unstable();
    let starts = || [recent.first].into_iter().chain(times.iter().map(|time| time.saturating_add(1)));
    let ends = times.iter().copied().chain([u64::MAX]);
    let long = starts().zip(ends).filter(|&(start, end)| end.saturating_sub(start) >= SHORTEST_OUTAGE);
    let mut gaps: Vec<Span> = long.map(|(first, end)| Span { first, last: end - 1 }).collect();
    let likelihood = |gap: &Span| (gap.last - gap.first) as f64 / recent.last.saturating_sub(gap.first) as f64;
    gaps.sort_by(|a, b| likelihood(b).total_cmp(&likelihood(a)));
    gaps.truncate(most);
    gaps
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    /// Up to a few thousand items over few enough times that they bunch up.
    fn items() -> impl Strategy<Value = Vec<Item>> {
        (1..2000u64).prop_flat_map(|times| {
            let item = (0..times, any::<u64>(), any::<bool>());
            prop::collection::vec(item.prop_map(|(time, id, mortal)| Item { time, id: ItemId(id), mortal }), 0..3000)
        })
    }

    fn span() -> impl Strategy<Value = Span> {
        (0..2000u64, 0..2000u64).prop_map(|(a, b)| Span { first: a.min(b), last: a.max(b) })
    }

    fn by_hand(items: &BTreeSet<Item>, span: Span, cleared: u64) -> Fingerprint {
        items.iter().filter(|item| span.contains(item.time) && item.is_compared(cleared)).map(Item::fingerprint).sum()
    }

    fn by_tree(tree: &Tree, items: &BTreeSet<Item>, span: Span, cleared: u64) -> Fingerprint {
        let sum = |stretch| match stretch {
            Stretch::Summed(_, fingerprint) => fingerprint,
            Stretch::Unread(part) => by_hand(items, part, cleared),
        };
        tree.stretches(span, cleared).map(sum).sum()
    }

    /// Inserts all items and removes `removed` of every eight again.
    fn grown(items: &[Item], removed: u64) -> (Tree, BTreeSet<Item>) {
        let mut tree = Tree::default();
        items.iter().for_each(|&item| tree.insert(item));
        let (gone, kept): (Vec<_>, Vec<_>) = items.iter().partition(|item| item.id.0 % 8 < removed);
        gone.into_iter().for_each(|item| tree.remove(item));
        (tree, kept.into_iter().collect())
    }

    #[test]
    fn a_short_outage_just_now_is_likelier_than_a_long_silence_yesterday() {
        let second = |n: u64| n * SHORTEST_OUTAGE;
        let busy = |from, until| (second(from)..=second(until)).step_by(SHORTEST_OUTAGE as usize / 2);
        let times = busy(0, 100).chain(busy(1000, 9000)).chain(busy(9020, 9022)).collect();
        let gaps = likeliest_gaps(Span { first: 0, last: second(9022) }, times, 2);
        let outage = Span { first: second(9000) + 1, last: second(9020) - 1 };
        assert_eq!(gaps, [Span { first: second(9022) + 1, last: u64::MAX - 1 }, outage]);
    }

    proptest! {
        #[test]
        fn any_span_sums_to_its_items_whatever_the_order_of_changes(
            items in items(), removed in 0..=8u64, span in span(), cleared in 0..2000u64,
        ) {
            let (tree, held) = grown(&items, removed);
            prop_assert_eq!(by_tree(&tree, &held, span, cleared), by_hand(&held, span, cleared));
            prop_assert_eq!(tree.root(), held.iter().map(Item::fingerprint).sum());
        }

        #[test]
        fn rebuilding_ends_with_no_leaf_overgrown_and_the_same_sums(mut items in items(), span in span()) {
            // The two ends come first, so that one leaf has to take all the rest.
            items.sort_by_key(|item| item.time % 1999 != 0);
            let (mut tree, held) = grown(&items, 0);
            let sorted: Vec<_> = held.iter().copied().collect();
            for overgrown in tree.clone().overgrown() {
                let mut rebuilt = Tree::default();
                let runs = sorted.chunk_by(|a, b| a.time == b.time);
                runs.filter(|run| overgrown.contains(run[0].time)).for_each(|run| rebuilt.extend(run));
                tree.replace(overgrown, rebuilt);
            }
            prop_assert_eq!(tree.overgrown().next(), None);
            prop_assert_eq!(by_tree(&tree, &held, span, 0), by_hand(&held, span, 0));
        }

        #[test]
        fn purging_visits_every_cleared_tombstone(items in items(), cleared in 0..2000u64) {
            let (tree, mut held) = grown(&items, 0);
            let mut from = 0;
            while let Some(span) = tree.next_to_purge(from, cleared) {
                prop_assert!(span.last <= cleared);
                held.retain(|item| !(item.mortal && span.contains(item.time)));
                from = span.last + 1;
            }
            prop_assert!(held.iter().all(|item| item.is_compared(cleared)));
        }

        #[test]
        fn parts_cover_the_span_and_are_smaller_than_it(items in items(), even: bool) {
            let held: BTreeSet<_> = items.into_iter().map(|item| Item { mortal: false, ..item }).collect();
            let piece = |item: &Item| (Span::at(item.time), item.fingerprint());
            let pieces: Vec<_> = held.iter().map(piece).collect();
            let parts = split(Span::ALL, &pieces, if even { Split::Even } else { Split::FinestNewest });
            prop_assert_eq!((parts[0].0.first, parts[parts.len() - 1].0.last), (0, u64::MAX));
            prop_assert!(parts.windows(2).all(|pair| pair[0].0.last + 1 == pair[1].0.first));
            prop_assert!(parts.iter().all(|&(span, fingerprint)| fingerprint == by_hand(&held, span, 0)));
            let spread = held.first().map(|item| item.time) != held.last().map(|item| item.time);
            prop_assert_eq!(parts.len() > 1, spread);
        }
    }
}
