//! The order in which a pull works on the spans that differ.
//!
//! Spans where the source has more go first, the oldest of them first. Their entries replace old ones here, so most of the
//! other spans match by the time that their turn comes, and are never walked.

use std::collections::BTreeMap;

use cobble_model::{
    mutation::{Limit, rule},
    tree::{Fingerprint, Span},
};

use super::pull::Mode;

/// Spans of one partition that are worked on at once. With the largest pages, four partitions fill
/// 200 Mbit/s at 300 ms.
pub(super) const MAX_STEPS: Limit = Limit::new(16, 12);
/// Spans in which the source has no more than this replica are first tried one at a time, this many of them. One may
/// hide new entries that make all the others match.
const CAUTIOUS_STEPS: Limit = Limit::new(8, 2);

/// A span as both sides see it.
#[derive(Clone, Copy)]
pub(super) struct ComparedSpan {
    pub span: Span,
    pub theirs: Fingerprint,
    pub mine: Fingerprint,
}

impl ComparedSpan {
    /// At least this many entries are missing here.
    pub(super) fn missing(&self) -> u64 {
        self.theirs.count.saturating_sub(self.mine.count)
    }

    /// The two spans as one, if `newer` follows directly and entries are missing in both.
    pub(super) fn joined_to(self, newer: Self) -> Option<Self> {
        let go_together =
            self.span.last.checked_add(1) == Some(newer.span.first) && self.missing().min(newer.missing()) > 0;
        let span = Span { first: self.span.first, last: newer.span.last };
        go_together.then(|| Self { span, theirs: self.theirs + newer.theirs, mine: self.mine + newer.mine })
    }

    fn goes_first(&self) -> bool {
        (self.missing() > 0) == rule("newest_first")
    }
}

#[derive(Default)]
pub(super) struct SpanQueue {
    first: BTreeMap<Span, ComparedSpan>,
    later: BTreeMap<Span, ComparedSpan>,
    running: usize,
    running_first: usize,
    later_begun: usize,
    /// Then no span changes another, and none need wait.
    fetches_nothing: bool,
    /// In all the spans that have not ended.
    pub missing: u64,
}

impl SpanQueue {
    pub(super) fn new(mode: Mode) -> Self {
        Self { fetches_nothing: matches!(mode, Mode::Prune), ..Self::default() }
    }

    pub(super) fn add(&mut self, part: ComparedSpan) {
        self.missing = self.missing.saturating_add(part.missing());
        (if part.goes_first() { &mut self.first } else { &mut self.later }).insert(part.span, part);
    }

    /// The next span to work on, unless it must wait for one to end.
    pub(super) fn begin_next(&mut self) -> Option<ComparedSpan> {
        let is_time_for_later = self.fetches_nothing
            || (self.running_first == 0 && (self.running == 0 || self.later_begun >= CAUTIOUS_STEPS.get()));
        let (list, count) = match self.first.is_empty() {
            _ if self.running >= MAX_STEPS.get() => return None,
            false => (&mut self.first, &mut self.running_first),
            true if is_time_for_later => (&mut self.later, &mut self.later_begun),
            true => return None,
        };
        let is_lacking = list.values().next()?.missing() > 0 && rule("oldest_copy_comes_first");
        let (_, part) = if is_lacking { list.pop_first() } else { list.pop_last() }?;
        *count += 1;
        self.running += 1;
        Some(part)
    }

    pub(super) fn end(&mut self, part: ComparedSpan) {
        self.running -= 1;
        self.running_first -= usize::from(part.goes_first());
        self.missing = self.missing.saturating_sub(part.missing());
    }
}
