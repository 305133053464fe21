//! Listing: a read of every name in a range, across the shards of a bucket. `docs/internals/protocols/listing.md` has
//! the argument.
//!
//! Each shard is asked for a little more than its share of the page, so one trip is usually enough. Tombstones are
//! merged before they are dropped, a name on which the replicas differ is settled by an ordinary read, and nothing is
//! shown past the lowest point at which any reply was cut short.
//!
//! Deleted names and common prefixes take more rounds. Invariant: a round fetches a bounded number of bytes, and every
//! shard comes further within a few.

mod comparison;
mod cursor;
mod laggard;
mod shard;

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{
    Key, PartitionId, Seal, Stamp, Watermark,
    mutation::{Limit, reached, rule},
};
use cobble_peers::Result;
use futures::{FutureExt, TryStreamExt, future::join_all, stream::FuturesUnordered};

use self::{cursor::Cursor, shard::Step};
use crate::{
    Table,
    compressed::Compressed,
    replica::{
        calls::Range,
        range::{
            folders::{self, Folders, FoundFolders},
            sketch::Sketch,
        },
        rows::{prefix_end, successor},
    },
};

/// The rows that a later round may ask of all shards together, unless the first asked for more.
const NARROW_ROWS: usize = 128;
/// The same for a wide one: 2 MiB from each replica, which the thinnest line carries in a second.
const WIDE_ROWS: usize = 8192;
/// How many of a node's rounds may be wide at once. The others do not wait for that.
pub(super) const WIDE_ROUNDS: usize = 4;
/// A wide round goes on with so many gaps at once, of so many rows each, until it has fetched so much.
const GAPS_AT_ONCE: usize = 32;
const ROWS_OF_A_GAP: Limit = Limit::new(1536, 4);
const BYTES_OF_GAPS: u64 = 2 << 20;
/// This many bytes of deleted names are as much [effort](Listing::effort) as a trip, and so are this many that are skipped.
const BYTES_PER_TRIP: u64 = 64 << 10;
const SKIPPED_PER_TRIP: u64 = 1 << 17;
/// How many deleted names a round skips at most, in all shards together.
const SKIPPED_ROWS: Limit = Limit::new(1 << 21, 8);
/// What an old desktop may take for a name that it skips, and for a common prefix. One node may have every shard.
const TIME_PER_SKIPPED_ROW: Duration = Duration::from_micros(2);
const TIME_PER_FOLDER: Duration = Duration::from_micros(8);
const LONGEST_READING_TIME: Duration = Duration::from_secs(2);
/// So few shards are all asked while some of them scout, which may save a trip.
const FEW_SHARDS: Limit = Limit::new(32, 1);
/// It is not worth a call to tell of fewer common prefixes.
const FEWEST_FOLDERS: Limit = Limit::new(8, 1);
/// The replicas of each shard that are asked first.
const TOLD_OF_FOLDERS: usize = 2;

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
    pub seal: Option<Seal>,
    /// Of a common prefix's, only those before its first live name in their shard.
    pub shows_tombstones: bool,
    /// Whether the shards will never change again.
    pub is_final: bool,
    /// Whether delete markers count as tombstones.
    pub hides_markers: bool,
    /// Whether the [tombstones of promotions](cobble_model::versions::is_removed_copy) count as entries, with empty heads.
    pub shows_removed_copies: bool,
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
    pub seal: Seal,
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

/// A few shards that go ahead to find most of the common prefixes, so that the others need not send them all again.
struct Scouts {
    count: usize,
    rows: usize,
}

impl Scouts {
    /// For a page of `limit` items, of which each has so far come from `repeats` of the `shards`. They leave about as many
    /// rows to the others as the page has.
    fn new(shards: usize, repeats: f64, limit: usize) -> Option<Self> {
        let share = (repeats / shards as f64).min(0.99);
        let count = (repeats.ln() / -(1.0 - share).ln()).ceil() as usize;
        let rows = ((2.0 * share * limit as f64) as usize + 2).min(limit + 1);
        (repeats >= 2.0 && count < shards).then_some(Self { count, rows })
    }
}

impl Table {
    pub async fn list(self: &Arc<Self>, query: ListQuery) -> Result<Listing> {
        let ListQuery { ref partitions, ref from, limit, shows_tombstones, patience, .. } = query;
        // Three standard deviations over an even share.
        let share = (limit + 1).div_ceil(partitions.len().max(1));
        let rows = (share + 3 * share.isqrt() + 2).min(limit + 1);
        let (mut wanted, narrow) = (rows, NARROW_ROWS.max(rows.saturating_mul(partitions.len())));
        // A sealed range must reach its replicas.
        let has_sketches = query.seal.is_none();
        let may_skip = !shows_tombstones && !query.shows_removed_copies && rule("listing_skips_dead_runs");
        let may_tell = has_sketches && rule("found_folders_are_not_sent_again");

        let mut cursors = Vec::from_iter(partitions.iter().map(|&shard| Cursor::new(shard, from.clone())));
        let (mut items, mut sum, mut scouts) = (BTreeMap::<Bytes, Listed>::new(), Listing::default(), None::<Scouts>);
        let cut = loop {
            let last = last_of_page(&items, limit);
            let last = last.as_ref();
            cursors.retain(|cursor| last.is_none_or(|last| cursor.from < last));
            let Some(least) = cursors.iter().map(|cursor| &cursor.from).min() else { break None };
            if limit == 0 && !items.is_empty() {
                break None;
            } else if sum.effort > 0 && least > from && patience.is_some_and(|it| sum.effort >= it) {
                break Some(least.clone());
            }
            cursors.sort_by_key(|cursor| cursor.shard);
            let mut behind = std::mem::take(&mut cursors);
            let salt = self.peers.random();
            scouts.take_if(|_| last.is_some());
            if let Some(Scouts { count, .. }) = scouts {
                reached("listing_sent_scouts");
                let first = salt as usize % behind.len();
                behind.rotate_left(first);
                if behind.len() > FEW_SHARDS.get() {
                    cursors = behind.split_off(count.min(behind.len()));
                }
            }
            let is_wide = wanted.saturating_mul(behind.len()) > narrow;
            let mut turn = is_wide.then(|| self.coordinator.wide_rounds.try_acquire().ok()).flatten();
            wanted = wanted.min(if turn.is_some() { WIDE_ROWS.max(narrow) } else { narrow } / behind.len()).max(1);

            let folders = Some(folders_among(&items, &query, last))
                .filter(|it| it.names.len() >= FEWEST_FOLDERS.get() && may_tell);
            let (salt, has_folders, folders) = (salt.to_le_bytes(), folders.is_some(), &folders.unwrap_or_default());
            if has_folders {
                self.tell_of_folders(behind.iter().map(|cursor| cursor.shard), salt, folders)?;
            }
            let most_skipped = (SKIPPED_ROWS.get() / behind.len()).max(1);
            let expected: usize = behind.iter().map(Cursor::expected).sum();
            let reading_time = LONGEST_READING_TIME.min(
                TIME_PER_SKIPPED_ROW * expected.try_into().unwrap_or(u32::MAX)
                    + TIME_PER_FOLDER * (folders.names.len() * behind.len()) as u32,
            );
            let step = |mut cursor: Cursor, rows: usize, last: Option<&Bytes>| {
                let (rows, skip) = cursor.reach(rows);
                let ListQuery { prefix, delimiter, seal, hides_markers, .. } = &query;
                let (limit, from) = (rows.try_into().unwrap_or(u32::MAX), cursor.from.clone());
                let range = Range { prefix: prefix.clone(), from, delimiter: delimiter.clone(), limit, seal: *seal };
                let skip = most_skipped.min(skip) as u32 * u32::from(may_skip);
                let sketch = Sketch {
                    range,
                    skip,
                    hides_markers: *hides_markers,
                    wants_hashes: false,
                    salt,
                    has_folders,
                    reading_time,
                };
                let (query, until) = (&query, cursor.until.iter().chain(last).min().cloned());
                async move {
                    let step = match has_sketches && !cursor.needs_pages {
                        true => self.list_sketches((&mut cursor, until.as_ref()), &sketch, folders, query).await,
                        false => Box::pin(self.list_pages((&mut cursor, until.as_ref()), &sketch.range, query)).await,
                    };
                    step.map(|mut step| (cursor.until.is_none(), cursor.after(&mut step), step))
                }
            };
            let mut endless = behind.iter().chain(&cursors).filter(|cursor| cursor.until.is_none()).count();
            let rows = |index| scouts.as_ref().filter(|it| index < it.count).map_or(wanted, |it| it.rows.max(wanted));
            let mut steps: FuturesUnordered<_> =
                behind.into_iter().enumerate().map(|(index, cursor)| step(cursor, rows(index), last)).collect();
            let (asked, mut received, mut new, mut dead_bytes, mut all_skipped) = (steps.len(), 0, 0_u32, 0, 0);
            while let Some((was_endless, left, Step { listing, skipped, cost_of_runs, .. })) = steps.try_next().await? {
                for item in listing.items.into_iter().filter(|it| shows_tombstones || !matches!(it, Listed::Deleted(_)))
                {
                    received += 1;
                    match items.entry(item.name().clone()) {
                        Entry::Vacant(place) => (_, new) = (place.insert(item), new + 1),
                        Entry::Occupied(held)
                            if held.get().is_prefix(item.name())
                                && rule("prefix_outlasts_the_tombstone_of_its_name") => {}
                        Entry::Occupied(mut held) => _ = held.insert(item),
                    }
                }
                (sum.seal, sum.resolved) = (sum.seal.max(listing.seal), sum.resolved.max(listing.resolved));
                (dead_bytes, all_skipped) = (dead_bytes + listing.passed_over, all_skipped + skipped as u64);
                sum.passed_over += cost_of_runs;
                endless -= usize::from(was_endless && left.iter().all(|cursor| cursor.until.is_some()));
                cursors.extend(left);

                // Once nothing else is left to find, a gap need not wait for the slowest step of the round.
                let is_last_work = (endless == 0 || items.len() > limit) && !has_folders;
                let has_room = dead_bytes < BYTES_OF_GAPS && all_skipped < SKIPPED_ROWS.count();
                if is_last_work && has_room && cursors.iter().any(|cursor| cursor.until.is_some()) {
                    turn = turn.or_else(|| self.coordinator.wide_rounds.try_acquire().ok());
                    let last = last_of_page(&items, limit);
                    let is_due =
                        |it: &mut Cursor| it.until.is_some() && last.as_ref().is_none_or(|last| it.from < last);
                    let room = turn.as_ref().map_or(0, |_| GAPS_AT_ONCE.saturating_sub(steps.len()));
                    for gap in cursors.extract_if(.., is_due).take(room) {
                        steps.push(step(gap, ROWS_OF_A_GAP.get(), last.as_ref()));
                    }
                }
            }
            while items.len() > limit + 1 {
                items.pop_last();
            }
            sum.passed_over += dead_bytes;
            sum.effort += dead_bytes.div_ceil(BYTES_PER_TRIP).max(all_skipped.div_ceil(SKIPPED_PER_TRIP));
            wanted = wanted.saturating_mul(4);
            let repeats = f64::from(received) / f64::from(new.max(1));
            scouts = Scouts::new(asked, repeats, limit).filter(|_| may_tell && scouts.is_none());
        };
        items.retain(|name, _| cut.as_ref().is_none_or(|cut| name < cut));
        let more = items.len() > limit || cut.is_some();
        let items: Vec<Listed> = items.into_values().take(limit).collect();
        // A common prefix that is shown stands for its names beyond the cut too.
        let next = more.then(|| items.last().map(Listed::end).max(cut).unwrap_or(from.clone()));
        Ok(Listing { next, items, ..sum })
    }

    /// Sends the folders to the replicas that are about to be asked.
    fn tell_of_folders(&self, shards: impl Iterator<Item = PartitionId>, id: [u8; 8], folders: &Folders) -> Result<()> {
        let (call, mut calls) = (FoundFolders { id, folders: Compressed::new(folders)? }, BTreeMap::new());
        for shard in shards {
            let nearest = self.peers.health.rank(self.no_votes::<()>(shard)?.placement().voters());
            for (node, _) in nearest.into_iter().take(TOLD_OF_FOLDERS) {
                calls.entry(node).or_insert_with(|| self.peers.call(node, &call));
            }
        }
        self.peers.straggle(join_all(calls.into_values()).map(drop));
        Ok(())
    }
}

/// The last name of a whole page. One item beyond it shows that there is more.
fn last_of_page(items: &BTreeMap<Bytes, Listed>, limit: usize) -> Option<Bytes> {
    items.values().nth(limit.checked_sub(1).filter(|_| items.len() > limit)?).map(|item| item.name().clone())
}

/// The common prefixes among the items, as far as there is room for them. `last` is the last name of a whole page.
fn folders_among(items: &BTreeMap<Bytes, Listed>, query: &ListQuery, last: Option<&Bytes>) -> Folders {
    let names =
        items.values().filter(|it| matches!(it, Listed::Prefix(..))).map(|it| it.name().slice(query.prefix.len()..));
    let mut size = 0;
    let fits = |name: &Bytes| {
        size += Folders::size_of(name);
        size <= folders::MAX_BYTES.get()
    };
    Folders { names: names.take_while(fits).collect(), until: last.cloned() }
}
