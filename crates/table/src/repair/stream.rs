//! Fetching the entries of one span, a page at a time.
//!
//! A bookmark is a stamp and a name, so one source can go on where another has stopped.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use cobble_model::{
    Entry, Key,
    mutation::{Limit, rule},
    tree::{Fingerprint, Item, Span},
};
use cobble_peers::{
    lines::{Need, Page},
    rpc::{Failure, Refusal},
};

use super::{
    PAGE_BYTES,
    apply::Untaken,
    calls::{Compressed, EntryPage, Fetch, FetchedPage},
    pull::{Mode, Pull, PullError},
    span_queue::ComparedSpan,
};
use crate::replica::{calls::PartitionEpoch, index};

/// No request lists more. Spans are split by the source's items, so this replica may have any number in one.
pub(super) const MAX_NAMED: Limit = Limit::new(100_000, 4);
/// What an entry is taken to weigh when the first page of a span is sized: a late copy, and one of a whole partition.
const LATE_ENTRY_BYTES: usize = 1024;
const MOVED_ENTRY_BYTES: usize = 4096;

/// How far the fetching of a span has come.
pub(super) struct Stream {
    /// As it was before the first page.
    pub part: ComparedSpan,
    /// This replica's items, as far as no source has shown that it has them too.
    pub unmatched: Vec<Item>,
    /// The sum of what the sources have shown.
    pub seen: Fingerprint,
    bookmark: Option<Bytes>,
    pages: usize,
    /// That have arrived.
    entries: usize,
    bytes: usize,
}

impl Stream {
    pub(super) fn new(part: ComparedSpan) -> Self {
        let (unmatched, seen, bookmark, pages, entries, bytes) = Default::default();
        Self { part, unmatched, seen, bookmark, pages, entries, bytes }
    }

    /// Call it before the first page, so that the source leaves out what this replica has.
    pub(super) async fn name_own_items(&mut self, pull: &Pull) -> Result<(), PullError> {
        self.unmatched.clear();
        Ok(pull.view()?.visit(self.part.span, pull.cleared, |item| self.unmatched.push(item)).await?)
    }

    pub(super) fn has_begun(&self) -> bool {
        self.pages > 0
    }

    pub(super) fn has_ended(&self) -> bool {
        self.has_begun() && self.bookmark.is_none()
    }

    /// The bytes to ask for next, and those that will probably come.
    fn next_page(&self, mode: Mode) -> (usize, usize) {
        let weigh = |count: u64, each: usize| usize::try_from(count).unwrap_or(usize::MAX).saturating_mul(each);
        let wanted = |each| if self.has_begun() { PAGE_BYTES.get() } else { weigh(self.part.theirs.count, each) };
        if matches!(mode, Mode::Merge) {
            return (wanted(LATE_ENTRY_BYTES), usize::MAX);
        }
        let missing = self.part.missing().saturating_sub(self.entries as u64).max(1);
        (wanted(MOVED_ENTRY_BYTES), weigh(missing, self.bytes.checked_div(self.entries).unwrap_or(MOVED_ENTRY_BYTES)))
    }
}

impl Pull {
    pub(super) fn need(&self, span: Span) -> Need {
        let (table, partition) = (&self.table, self.terms.partition_epoch.partition);
        let since = table.repair.late.since(partition, table.age_of_time(span.first));
        if matches!(self.mode, Mode::Merge) {
            Need::Late(since)
        } else if table.replica.state().has_joined(partition) {
            Need::Copy(self.began)
        } else {
            Need::Join { lacking: self.lacking, since }
        }
    }

    pub(super) fn admit_page<'a>(&'a self, stream: &Stream, need: Need) -> impl Future<Output = Page<'a>> + use<'a> {
        let (wanted, expected) = stream.next_page(self.mode);
        self.table.peers.lines.admit_page(self.terms.source, wanted, expected, need)
    }

    /// Changes nothing, so it may be dropped.
    pub(super) async fn ask_for_page<'a>(
        &self,
        stream: &Stream,
        mut turn: Page<'a>,
    ) -> Result<(FetchedPage, Page<'a>), Failure> {
        let (table, source, place) = (&self.table, self.terms.source, self.place(stream.part.span));
        let have = stream.unmatched.iter().take(MAX_NAMED.get()).map(|item| item.id).collect();
        let call = Fetch { place, bookmark: stream.bookmark.clone(), have, max_bytes: turn.bytes as u32 };
        let fetched = table.peers.call_as(self.mode.class(table, source), source, &call).await?;
        turn.arrived(fetched.page.len());
        table.repair.paces.arrived(source, fetched.page.len());
        Ok((fetched, turn))
    }

    pub(super) async fn take_page(
        &self,
        stream: &mut Stream,
        (FetchedPage { page, shared, bookmark }, turn): (FetchedPage, Page<'_>),
    ) -> Result<(), PullError> {
        let (table, partition_epoch, bytes) = (&self.table, self.terms.partition_epoch, page.len());
        let _unpacked = table.repair.unpacked_bytes.acquire_many(table.permits_for(turn.bytes)).await;
        let page = table.work_on_page(move || unpack(partition_epoch, &page)).await.flatten();
        let (mut entries, sent) = page.ok_or(PullError::Inconsistent)?;
        let has_unnamed = stream.unmatched.len() > MAX_NAMED.get();
        let shared: BTreeSet<usize> = shared.into_iter().map(|position| position as usize).collect();
        let (matched, rest): (Vec<_>, Vec<_>) =
            (0..).zip(stream.unmatched.drain(..)).partition(|(at, _)| shared.contains(at));
        stream.seen = stream.seen + sent + matched.iter().map(|(_, item)| item.fingerprint()).sum();
        stream.unmatched = rest.into_iter().map(|(_, item)| item).collect();
        (stream.pages, stream.entries, stream.bytes) =
            (stream.pages + 1, stream.entries + entries.len(), stream.bytes + bytes);
        stream.bookmark = bookmark;
        if has_unnamed && rule("what_was_sent_is_no_extra") {
            leave_out_what_both_hold(&mut entries, &mut stream.unmatched);
        }
        entries.retain(|(key, _)| {
            !self.damage.damaged_ranges.contains(&key.name) || !rule("untrusted_entries_are_not_pulled")
        });
        let Untaken { refused, unfit } = table.take_pulled(self.terms, self.mode, entries).await?;
        self.surplus.lock().outranked.extend(refused);
        if !unfit.is_empty() {
            // Other pages may have tombstones, which make room.
            rule("pull_goes_on_without_room").then_some(()).ok_or(Refusal::DiskFull)?;
            self.is_incomplete.store(true, Relaxed);
            self.keep_predecessors_of(unfit).await?;
        }
        Ok(())
    }
}

/// The source also sends what this replica holds and had no room to name.
fn leave_out_what_both_hold(sent: &mut Vec<(Key, Entry)>, unmatched: &mut Vec<Item>) {
    let id = |(key, entry): &(Key, Entry)| index::item(key, entry.stamp, entry.head()).id;
    let mut news: BTreeSet<_> = sent.iter().map(id).collect();
    unmatched.retain(|item| !news.remove(&item.id));
    sent.retain(|sent| news.contains(&id(sent)));
}

fn unpack(partition_epoch: PartitionEpoch, packed: &Compressed<EntryPage>) -> Option<(Vec<(Key, Entry)>, Fingerprint)> {
    let page = packed.unpack()?;
    let entries: Vec<_> = page.into_iter().map(|(name, entry)| (partition_epoch.key(name), entry)).collect();
    let items = entries.iter().map(|(key, entry)| index::item(key, entry.stamp, entry.head()));
    let sum = items.map(|item| item.fingerprint()).sum();
    Some((entries, sum))
}
