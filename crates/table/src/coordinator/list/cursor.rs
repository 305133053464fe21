//! What a listing has yet to ask of a shard: the names from some point on, and the [gaps](super::comparison) before that.
//!
//! A gap does not grow, so a listing never chases deletions: once it has live names beyond them, the rest is finite.
//!
//! Invariant: a name is left out of the next cursors only if a step has answered for it. A name gets a bounded number of
//! sketches, and then a whole page, which always brings its cursor further.

use bytes::Bytes;
use cobble_model::{
    NodeId, PartitionId,
    mutation::{Limit, rule},
};

use super::{comparison::Gap, shard::Step};

/// How many sketches may find deletions under way, before their names are read one by one.
const MOST_LOOKS: Limit = Limit::new(4, 2);
/// A shard may skip this many times the rows that it is asked for, or that many times what it has skipped in the round before.
const FIRST_SKIP: usize = 16;
const SKIPS_FURTHER: usize = 128;
/// After a page, the rest of a gap gets another sketch only if it has more names than this.
const SHORT_GAP: Limit = Limit::new(2048, 4);
/// For names that are written into a gap meanwhile.
const SPARE_ROWS: usize = 8;

#[derive(Clone)]
pub(super) struct Cursor {
    pub shard: PartitionId,
    pub from: Bytes,
    /// Only a gap has an end.
    pub until: Option<Bytes>,
    /// About how many the gap has, or else how many the last step has skipped.
    pub names: usize,
    /// The sketches that have differed here.
    looks: usize,
    pub needs_pages: bool,
    /// A replica that has shown itself to be far behind. It is asked only if there is no quorum without it.
    pub laggard: Option<NodeId>,
}

impl Cursor {
    pub(super) fn new(shard: PartitionId, from: Bytes) -> Self {
        Self { shard, from, until: None, names: 0, looks: 0, needs_pages: false, laggard: None }
    }

    pub(super) fn may_wait(&self) -> bool {
        self.looks < MOST_LOOKS.get()
    }

    /// The rows to ask for, of at most `rows`, and the deleted names that may be skipped.
    pub(super) fn reach(&self, rows: usize) -> (usize, usize) {
        match self.until {
            Some(_) => (rows.min(self.names + SPARE_ROWS), 2 * self.names + SPARE_ROWS),
            None => (rows, rows.saturating_mul(FIRST_SKIP).max(self.names.saturating_mul(SKIPS_FURTHER))),
        }
    }

    /// The deleted names that a replica should be given the time to read.
    pub(super) fn expected(&self) -> usize {
        if self.until.is_some() { self.names } else { self.names * FIRST_SKIP }
    }

    /// What is left after the step, in order.
    pub(super) fn after(self, step: &mut Step) -> Vec<Self> {
        let (next, mut gaps) = (step.listing.next.take(), std::mem::take(&mut step.gaps));
        let for_gap = |gap: &Gap, cursor: Self| {
            let looks = self.looks + 1;
            Self { looks, needs_pages: !gap.is_changing || looks >= MOST_LOOKS.get(), ..cursor }
        };
        let (endless, mut left) = (gaps.pop_if(|gap| gap.until.is_none()), Vec::new());
        for gap in gaps.iter().filter(|_| rule("listing_fills_its_gaps")) {
            let until = [&gap.until, &next, &self.until].into_iter().flatten().min().cloned();
            left.push(for_gap(gap, Self { from: gap.from.clone(), until, names: gap.names, ..self.clone() }));
        }
        if let Some(from) = next {
            let shown = step.listing.items.len();
            let (names, looks) = match self.until {
                Some(_) if self.needs_pages && shown < self.names => (self.names - shown, self.looks),
                Some(_) => (self.names.max(2 * shown), self.looks),
                None => (step.skipped, 0),
            };
            let needs_pages = self.needs_pages && self.until.is_some() && names <= SHORT_GAP.get();
            let rest = Self { from, names, looks, needs_pages, ..self.clone() };
            left.push(if let Some(gap) = &endless { for_gap(gap, rest) } else { rest });
        }
        left.retain(|it| it.until.as_ref().is_none_or(|until| it.from < until));
        left
    }
}
