//! Listing: a read of every name in a range, across the shards of a bucket.
//!
//! Each shard is asked for a little more than its share of the page, so one trip is usually enough. Tombstones are
//! merged before they are dropped, a name on which the replicas differ is settled by an ordinary read, and nothing is
//! shown past the lowest point at which any reply was cut short.
//!
//! Deleted names take more rounds. Invariant: whatever their number, a round fetches a bounded number of bytes, and brings
//! every shard that is behind further. A shard that had nothing else to show [skips](crate::replica::range::dead_run)
//! those on which its replicas agree.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cobble_model::{
    Content, Entry, Format, Key, PartitionId, Stamp, Watermark,
    mutation::{Limit, reached, rule},
    verdict::{Holding, Verdict, Version, verdict},
    versions::is_delete_marker,
};
use cobble_peers::Result;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use super::{Found, Votes, quorum::Fanout};
use crate::{
    Table,
    replica::{
        calls::{Page, PageRow, Range, ends_its_group},
        range::dead_run::{self, DeadRun},
        rows::{prefix_end, successor},
    },
};

/// How many names on which a shard's replicas differ are read at once.
const SETTLING_READS: Limit = Limit::new(64, 4);
/// The rows that a later round may ask of all shards together, unless the first asked for more.
const NARROW_ROWS: usize = 128;
/// The same for a wide one: 2 MiB from each replica, which the thinnest line carries in a second.
const WIDE_ROWS: usize = 8192;
/// How many of a node's rounds may be wide at once. The others do not wait for that.
pub(super) const WIDE_ROUNDS: usize = 4;
/// This many bytes of deleted names are as much [effort](Listing::effort) as a trip.
const BYTES_PER_TRIP: u64 = 64 << 10;
/// How many deleted names a wide round skips at most, in all shards together.
const SKIPPED_ROWS: Limit = Limit::new(1 << 17, 8);
/// A narrow round skips this many times the rows that it may fetch.
const SKIPS_FURTHER: usize = 16;
/// A name that is skipped crosses no line, but is read. That counts as this many bytes.
const BYTES_PER_SKIPPED_ROW: u64 = 8;

#[derive(Clone, Debug, Default)]
pub struct ListQuery {
    pub partitions: Vec<PartitionId>,
    /// The prefix of whole names, the kind included.
    pub prefix: Bytes,
    /// The first name that may be shown.
    pub from: Bytes,
    /// Names that hold this after the prefix are rolled up into common prefixes.
    pub delimiter: Option<Bytes>,
    pub limit: usize,
    /// The number of an attempt to delete the bucket. Each replica that answers stores it first, so every write is
    /// either shown by this listing or learns of the attempt.
    pub seal: Option<u64>,
    /// Of a common prefix's, only those before its first live name in their shard.
    pub shows_tombstones: bool,
    /// Whether the shards will never change again.
    pub is_final: bool,
    /// Whether delete markers count as tombstones.
    pub hides_markers: bool,
    /// The [effort](Listing::effort) after which the page ends, however little it holds.
    pub patience: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listed {
    Entry {
        key: Key,
        stamp: Stamp,
        head: Bytes,
    },
    /// With the key and head of the entry that it is shown for, unless its names have been listed apart.
    Prefix(Bytes, Option<(Key, Bytes)>),
    Deleted(Key),
}

#[derive(Debug, Default)]
pub struct Listing {
    pub items: Vec<Listed>,
    /// Where the next page starts, if there is more.
    pub next: Option<Bytes>,
    /// The latest attempt to delete the bucket that one of the replicas has seen, or 0.
    pub seal: u64,
    /// The highest that an answer rests on.
    pub resolved: Watermark,
    /// Roughly what each replica has sent of deleted names, in bytes. The page's limit does not bound them.
    pub passed_over: u64,
    /// What those names have cost, in trips.
    pub effort: u64,
}

impl Listed {
    pub fn name(&self) -> &Bytes {
        match self {
            Self::Entry { key, .. } | Self::Deleted(key) => &key.name,
            Self::Prefix(prefix, _) => prefix,
        }
    }

    /// Whether it is this common prefix. A deleted key that ends in the delimiter has the same name as its own.
    fn is_prefix(&self, group: &[u8]) -> bool {
        self.name() == group && (matches!(self, Self::Prefix(..)) || !rule("tombstone_is_no_common_prefix"))
    }

    /// The first name that this item does not stand for.
    fn end(&self) -> Bytes {
        match self {
            Self::Entry { key, .. } | Self::Deleted(key) => successor(&key.name),
            Self::Prefix(prefix, _) => prefix_end(prefix),
        }
    }
}

impl Table {
    pub async fn list(self: &Arc<Self>, query: ListQuery) -> Result<Listing> {
        let ListQuery {
            partitions,
            prefix,
            from,
            delimiter,
            limit,
            seal,
            shows_tombstones,
            is_final,
            hides_markers,
            patience,
        } = query;
        // Three standard deviations over an even share.
        let share = (limit + 1).div_ceil(partitions.len().max(1));
        let rows = (share + 3 * share.isqrt() + 2).min(limit + 1);
        let (mut wanted, narrow) = (rows, NARROW_ROWS.max(rows.saturating_mul(partitions.len())));
        let range = Range { prefix, from: from.clone(), delimiter, limit: 0, seal };

        // For each shard that is not exhausted, the name below which everything is known.
        let mut cursors: BTreeMap<PartitionId, Bytes> = partitions.iter().map(|&shard| (shard, from.clone())).collect();
        let (mut items, mut seal, mut resolved) = (BTreeMap::<Bytes, Listed>::new(), 0, Watermark::default());
        let (mut passed_over, mut effort) = (0, 0);
        // A sealed range must reach its replicas.
        let may_skip =
            !shows_tombstones && range.seal.is_none() && self.peers.formats.state().format >= Format::RELEASE_0_4;
        let narrow_skip = narrow.saturating_mul(SKIPS_FURTHER);
        let (mut among_the_dead, mut skip) = (BTreeSet::new(), narrow_skip);
        let cut = loop {
            // One item beyond the page shows that there is more.
            let last = items.values().take(limit).next_back().filter(|_| items.len() > limit).map(Listed::name);
            let behind = cursors.iter().filter(|(_, cursor)| last.is_none_or(|last| *cursor < last));
            let behind: Vec<_> = behind.map(|(&shard, from)| (shard, from.clone())).collect();
            if behind.is_empty() || (limit == 0 && !items.is_empty()) {
                break None;
            } else if effort > 0 && patience.is_some_and(|patience| effort >= patience) {
                break behind.into_iter().map(|(_, cursor)| cursor).min();
            }
            let is_wide = wanted.saturating_mul(behind.len()) > narrow || skip > narrow_skip;
            let turn = is_wide.then(|| self.coordinator.wide_rounds.try_acquire().ok()).flatten();
            wanted = wanted.min(if turn.is_some() { WIDE_ROWS.max(narrow) } else { narrow } / behind.len());
            let (each, before) = (wanted.try_into().unwrap_or(u32::MAX), passed_over);
            skip = SKIPPED_ROWS.get().min(if turn.is_some() { skip } else { narrow_skip });
            let most = (skip / behind.len()).max(1) as u32;
            let step = |(shard, from)| {
                let (range, skips) = (Range { from, limit: each, ..range.clone() }, among_the_dead.contains(&shard));
                async move {
                    let listing = match skips {
                        true => Box::pin(self.skip_and_list(shard, range, most, is_final, hides_markers)).await,
                        false => self.list_shard(shard, range, is_final, hides_markers).await,
                    };
                    Result::<_>::Ok((shard, listing?))
                }
            };
            let steps = try_join_all(behind.into_iter().map(step).collect::<Vec<_>>()).await?;
            skip = skip.saturating_mul(if among_the_dead.is_empty() { 1 } else { 4 });
            among_the_dead.clear();
            for (shard, listing) in steps {
                let is_dead =
                    listing.passed_over > 0 && listing.items.iter().all(|it| matches!(it, Listed::Deleted(_)));
                among_the_dead.extend((is_dead && may_skip && rule("listing_skips_dead_runs")).then_some(shard));
                let shown =
                    listing.items.into_iter().filter(|item| shows_tombstones || !matches!(item, Listed::Deleted(_)));
                for item in shown {
                    if !items.get(item.name()).is_some_and(|held| held.is_prefix(item.name()))
                        || !rule("prefix_outlasts_the_tombstone_of_its_name")
                    {
                        items.insert(item.name().clone(), item);
                    }
                }
                (seal, resolved) = (seal.max(listing.seal), resolved.max(listing.resolved));
                passed_over += listing.passed_over;
                match listing.next {
                    Some(next) => cursors.insert(shard, next),
                    None => cursors.remove(&shard),
                };
            }
            while items.len() > limit + 1 {
                items.pop_last();
            }
            effort += (passed_over - before).div_ceil(BYTES_PER_TRIP);
            wanted = wanted.saturating_mul(4);
        };
        items.retain(|name, _| cut.as_ref().is_none_or(|cut| name < cut));
        let more = items.len() > limit || cut.is_some();
        let items: Vec<Listed> = items.into_values().take(limit).collect();
        // A common prefix that is shown stands for its names beyond the cut too.
        let next = more.then(|| items.last().map(Listed::end).max(cut).unwrap_or(from));
        Ok(Listing { next, items, seal, resolved, passed_over, effort })
    }

    /// Skips up to `most` deleted names of one shard. If they end sooner, or its replicas differ, it lists from there.
    async fn skip_and_list(
        self: &Arc<Self>,
        shard: PartitionId,
        range: Range,
        most: u32,
        is_final: bool,
        hides_markers: bool,
    ) -> Result<Listing> {
        let run = DeadRun { prefix: range.prefix.clone(), from: range.from.clone(), most, hides_markers };
        let votes = self.gather(shard, Fanout::Nearest, || run.clone()).await?;
        let Some(agreed) = dead_run::agreed(votes.answers()) else {
            return self.list_shard(shard, range, is_final, hides_markers).await;
        };
        reached("listing_skipped_a_dead_run");
        let from = successor(&agreed.last);
        let mut listing = match agreed.count >= run.limit() {
            true => Listing { next: Some(from), ..Listing::default() },
            false => self.list_shard(shard, Range { from, ..range }, is_final, hides_markers).await?,
        };
        listing.passed_over += u64::from(agreed.count) * BYTES_PER_SKIPPED_ROW;
        for answer in votes.answers() {
            (listing.seal, listing.resolved) = (listing.seal.max(answer.seal), listing.resolved.max(answer.resolved));
        }
        Ok(listing)
    }

    /// One trip's worth of one shard.
    async fn list_shard(
        self: &Arc<Self>,
        shard: PartitionId,
        range: Range,
        is_final: bool,
        hides_markers: bool,
    ) -> Result<Listing> {
        let votes = self.gather(shard, Fanout::Nearest, || range.clone()).await?;
        let cuts = votes.answers().filter_map(|page| page.cut.clone());
        let mut next = if rule("list_stops_at_lowest_cut") { cuts.min() } else { cuts.max() };
        let rows = merge(&votes, &range, next.as_ref());

        let settle = |row: MergedRow| async move {
            let key = Key { partition: shard, name: row.name };
            let found = match row.agreed {
                Some(entry) => Found { entry, seal: 0, resolved: Watermark::default() },
                None if is_final => self.read_final(&key).await?,
                None => self.read(&key).await?,
            };
            Result::<_>::Ok((key, row.ends_group, found))
        };
        let settled: Vec<_> = stream::iter(rows).map(settle).buffered(SETTLING_READS.get()).try_collect().await?;

        let pages = votes.answers().map(|page| (page.seal, page.resolved));
        let (seal, resolved) = pages
            .chain(settled.iter().map(|(.., found)| (found.seal, found.resolved)))
            .fold((0, Watermark::default()), |(seal, resolved), next| (seal.max(next.0), resolved.max(next.1)));

        let after_last = settled.last().map(|(key, ..)| successor(&key.name));
        let (mut items, mut passed_over) = (Vec::<Listed>::new(), 0);
        for (key, ends_group, Found { mut entry, .. }) in settled {
            if let Some(entry) = entry.as_mut().filter(|_| hides_markers) {
                entry.content.take_if(|content| is_delete_marker(&key.name, &content.head));
            }
            let is_tombstone = entry.as_ref().is_some_and(|entry| entry.content.is_none());
            match (entry.and_then(|entry| Some((entry.stamp, entry.content?.head))), range.group(&key.name)) {
                (_, Some(group)) if items.last().is_some_and(|item| item.is_prefix(group)) => {}
                (Some((_, head)), Some(group)) => {
                    items.push(Listed::Prefix(key.name.slice(..group.len()), Some((key, head))))
                }
                (Some((stamp, head)), None) => items.push(Listed::Entry { key, stamp, head }),
                (None, _) => {
                    passed_over += (PageRow::OVERHEAD + key.name.len()) as u64;
                    let after = ends_group.then(|| successor(&key.name));
                    items.extend(is_tombstone.then_some(Listed::Deleted(key)));
                    // A replica skipped the rest of the group for a name that turned out dead.
                    if ends_group && rule("list_returns_to_skipped_names") {
                        next = after;
                        break;
                    }
                }
            }
        }
        // A page that ends among deleted names can then name the last of them, as it would its last key.
        if items.iter().all(|item| matches!(item, Listed::Deleted(_))) {
            next = next.map(|next| after_last.filter(|after| *after < next).unwrap_or(next));
        }
        let next = next.map(|next| items.last().map(Listed::end).filter(|end| *end > next).unwrap_or(next));
        Ok(Listing { items, next, seal, resolved, passed_over, effort: 0 })
    }
}

struct MergedRow {
    name: Bytes,
    /// Whether a quorum agrees, and if so, the entry without its body.
    agreed: Option<Option<Entry>>,
    /// Whether some replica sent nothing more of this name's common prefix.
    ends_group: bool,
}

/// The names below `cut` about which every reply says something.
fn merge(votes: &Votes<Page>, range: &Range, cut: Option<&Bytes>) -> Vec<MergedRow> {
    let mut suffixes: Vec<&Bytes> = votes.answers().flat_map(|page| &page.rows).map(|row| &row.suffix).collect();
    suffixes.sort();
    suffixes.dedup();

    let mut rows: Vec<MergedRow> = Vec::with_capacity(suffixes.len());
    for suffix in suffixes {
        let name = Bytes::from([&range.prefix[..], suffix].concat());
        if cut.is_some_and(|cut| name >= cut) {
            break;
        }
        let group = range.group(&name);
        if rows.last().is_some_and(|last| last.ends_group && range.group(&last.name) == group) {
            continue;
        }
        let holding = |page: &Page| match find(page, suffix) {
            Some(row) => Holding::Version(Version { stamp: row.stamp, live: row.head.is_some() }),
            None => Holding::Nothing { resolved: page.resolved },
        };
        let heads = || votes.answers().filter_map(|page| find(page, suffix));
        // When listing for a bucket's deletion, a write that one replica took counts: a read might miss it, and yet
        // it may be acknowledged.
        let is_settled = |winner: Version| {
            (winner.live && range.seal.is_some() && rule("sealed_list_counts_one_copy"))
                || votes.is_quorum_of(|vote| {
                    find(&vote.answer, suffix).is_some_and(|row| row.stamp == winner.stamp && row.reports_confirmed)
                })
        };
        let entry = |row: &PageRow| Entry {
            stamp: row.stamp,
            content: row.head.clone().map(|head| Content { head, body: Bytes::new() }),
        };
        let agreed = match verdict(votes.answers().map(holding)) {
            _ if !rule("list_merges_tombstones") => Some(heads().find(|row| row.head.is_some()).map(entry)),
            Verdict::Absent if heads().all(|row| row.reports_confirmed || row.stamp.is_tentative()) => Some(None),
            Verdict::Winner(winner) if is_settled(winner) => {
                Some(heads().find(|row| row.stamp == winner.stamp).map(entry))
            }
            Verdict::Absent | Verdict::Winner(_) | Verdict::Contradiction => None,
        };
        let ends_group = group.is_some() && heads().any(|row| ends_its_group(&name, row.head.as_deref()));
        rows.push(MergedRow { name, agreed, ends_group });
    }
    rows
}

fn find<'a>(page: &'a Page, suffix: &Bytes) -> Option<&'a PageRow> {
    page.rows.binary_search_by(|row| row.suffix.cmp(suffix)).ok().map(|index| &page.rows[index])
}
