//! A **sketch** is a page in fewer bytes. A run of deleted names is one digest. The second replica sends only a hash of each
//! item, since the gateway has the item itself from a nearer replica.
//!
//! Invariant: a sketch stands for exactly the rows of that replica's pages. The gateway leaves out only the [runs](super::runs)
//! that every replica of the quorum has. Their rows would have settled as deleted, with no further read and nothing to write back.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{DiskError, buffers::Pieces};
use cobble_model::{
    Format, Key, NodeId, Seal, Watermark,
    mutation::{Limit, rule},
    record,
    versions::is_delete_marker,
};
use cobble_peers::{DiskWork, rpc::Refusal};
use serde::{Deserialize, Serialize};

use super::{
    BYTES_PER_ROW,
    folders::{self, Folders},
    page,
    runs::Runs,
};
use crate::{
    Table,
    replica::calls::{At, PageRow, QuorumRequest, Range, Voted},
};

/// Ten megabytes of short names, which a spinning disk reads well within a call's time.
const MOST_SKIPPED: Limit = Limit::new(1 << 17, 8);
const MOST_SKIPPED_IN_0_5: usize = 1 << 15;
/// So many deletions that are under way take none of the rows that were asked for, which can then show what lies beyond them.
const MOST_UNCONFIRMED: Limit = Limit::new(1024, 2);
/// The deleted rows that a replica holds in memory at once. Each such page takes several turns of a busy node's threads.
const DEAD_ROWS_PER_PAGE: Limit = Limit::new(2000, 3);
/// A gateway reads its own shard on another task if it may skip more names than this.
const LONG_SKIP: Limit = Limit::new(256, 3);
/// In microseconds. A row is sent whole while it is so young that the other replica may well lack it.
pub(crate) const YOUNG: u64 = 2_000_000;
/// Likewise all of a range that has no more items than this.
const FEW_ITEMS: Limit = Limit::new(8, 0);

/// Its range has no seal.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sketch {
    pub range: Range,
    /// How many deleted names may go into runs.
    pub skip: u32,
    /// Whether delete markers count as deleted.
    pub hides_markers: bool,
    pub wants_hashes: bool,
    /// Drawn for each round, so that nobody can choose names whose hashes collide.
    pub salt: [u8; 8],
    /// Whether the gateway has sent its [`Folders`] under that number.
    pub has_folders: bool,
    #[serde(skip)]
    pub reading_time: Duration,
}

/// The same without the names from this one on. Since [`Format::RELEASE_0_6`].
#[derive(Serialize, Deserialize)]
pub(crate) struct SketchUntil(pub Sketch, pub Bytes);

#[derive(Serialize, Deserialize)]
pub(crate) struct Sketched {
    pub items: Vec<Sent>,
    pub resolved: Watermark,
    pub seal: Seal,
}

/// Names are without the range's prefix.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Item {
    Row(PageRow),
    /// Confirmed rows of deleted names, with no other row between them. The digest is of their names and stamps.
    Run {
        count: u32,
        last: Bytes,
        digest: [u8; 8],
    },
    /// The last item, unless the range has ended.
    Cut(Bytes),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Sent {
    /// Its name lacks so many first bytes, which are those of the last name that was sent.
    Whole(u16, Item),
    Hash([u8; 8]),
}

record!(const ITEM: Item = "hashed item of a sketch");
cobble_model::fixture!("hash of an item", bytes { ItemHasher::new([7; 8]).hash(&Item::Cut("name".into())).to_vec() });

impl QuorumRequest for Sketch {
    const ID: u8 = 131;
    const DISK: Option<DiskWork> = None;
    type Answer = Sketched;

    fn leeway(&self) -> Duration {
        self.reading_time
    }
}

impl QuorumRequest for SketchUntil {
    const ID: u8 = 94;
    const DISK: Option<DiskWork> = None;
    type Answer = Sketched;

    fn leeway(&self) -> Duration {
        self.0.reading_time
    }
}

pub(super) fn shortened(hash: blake3::Hash) -> [u8; 8] {
    std::array::from_fn(|at| hash.as_bytes()[at])
}

/// Holds the salt, and after it the item that was hashed last.
pub(crate) struct ItemHasher(Vec<u8>);

impl ItemHasher {
    pub(crate) fn new(salt: [u8; 8]) -> Self {
        Self(salt.into())
    }

    pub(crate) fn hash(&mut self, item: &Item) -> [u8; 8] {
        self.0.truncate(8);
        self.0 = ITEM.encode_after(std::mem::take(&mut self.0), item);
        shortened(blake3::hash(&self.0))
    }
}

impl Item {
    pub(crate) fn name(&self) -> &Bytes {
        let (Self::Row(PageRow { suffix: name, .. }) | Self::Run { last: name, .. } | Self::Cut(name)) = self;
        name
    }

    fn name_mut(&mut self) -> &mut Bytes {
        let (Self::Row(PageRow { suffix: name, .. }) | Self::Run { last: name, .. } | Self::Cut(name)) = self;
        name
    }
}

impl Sent {
    /// Each item with its whole name, or else its hash.
    pub(crate) fn unpack(items: Vec<Self>) -> impl Iterator<Item = Result<Item, [u8; 8]>> {
        let (mut last, mut names) = (Vec::new(), Pieces::default());
        items.into_iter().map(move |sent| match sent {
            Sent::Hash(hash) => Err(hash),
            Sent::Whole(shared, mut item) => {
                last.truncate(shared.into());
                last.extend_from_slice(item.name_mut());
                *item.name_mut() = names.copy(&last);
                Ok(item)
            }
        })
    }
}

impl Sketch {
    fn pack(&self, items: Vec<Item>, now: u64) -> Vec<Sent> {
        let is_long = items.len() > FEW_ITEMS.get() || matches!(items.last(), Some(Item::Cut(_)));
        let has_runs =
            items.iter().any(|item| matches!(item, Item::Run { .. } | Item::Row(PageRow { head: None, .. })));
        let (mut last, mut hasher) = (Bytes::new(), ItemHasher::new(self.salt));
        let pack = |mut item: Item| {
            let is_unsure = match &item {
                Item::Row(row) => !row.reports_confirmed || now.abs_diff(row.stamp.time) < YOUNG,
                // These show the gateway how far deletions have come at this replica.
                Item::Run { .. } | Item::Cut(_) => has_runs,
            };
            if self.wants_hashes && is_long && !is_unsure {
                return Sent::Hash(hasher.hash(&item));
            }
            let name = item.name_mut();
            let shared = last.iter().zip(name.iter()).take(u16::MAX.into()).take_while(|(a, b)| a == b).count();
            last = std::mem::replace(name, name.slice(shared..));
            Sent::Whole(shared as u16, item)
        };
        items.into_iter().map(pack).collect()
    }
}

/// A gateway's own shards would otherwise all be read by its one task.
pub(super) async fn answer(
    table: Arc<Table>,
    gateway: NodeId,
    call: At<Sketch>,
    until: Option<Bytes>,
) -> Result<Voted<Sketched>, Refusal> {
    let is_long = gateway == table.peers.id() && (call.1.has_folders || call.1.skip as usize > LONG_SKIP.get());
    let vote = Box::pin(vote(table, gateway, call, until));
    if is_long { cobble_peers::bulk::apart(vote).await } else { vote.await }
}

async fn vote(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, asked): At<Sketch>,
    until: Option<Bytes>,
) -> Result<Voted<Sketched>, Refusal> {
    let told = if asked.has_folders { folders::told(&table.replica, (gateway, asked.salt)).await } else { None };
    let folders = told.unwrap_or_else(|| Arc::new(Folders { names: Vec::new(), until }));
    let (table, asked, folders) = (&table, &asked, &*folders);
    let prefix = &partition_epoch.key(asked.range.prefix.clone());
    let look = |resolved| async move {
        let (items, seal) = walk(table, prefix, asked, folders, resolved).await?;
        Ok(Sketched { items: asked.pack(items, table.peers.now().micros()), resolved, seal })
    };
    table.vote_reading(gateway, partition_epoch, |state| look(state.resolved_watermark_for(prefix))).await
}

/// Reads the very pages that a [`Range`] would bring. Also returns the seal.
async fn walk(
    table: &Table,
    prefix: &Key,
    asked: &Sketch,
    folders: &Folders,
    resolved: Watermark,
) -> Result<(Vec<Item>, Seal), DiskError> {
    let (replica, is_new) = (&table.replica, table.peers.formats.state().format >= Format::RELEASE_0_6);
    let (most_skipped, most_unconfirmed) =
        if is_new { (MOST_SKIPPED.get(), MOST_UNCONFIRMED.get()) } else { (MOST_SKIPPED_IN_0_5, 0) };
    // Known folders leave holes in the pages.
    let is_whole = folders.names.is_empty() && replica.state().partition(prefix.partition).damage.is_empty();
    let watch = (is_new && is_whole && asked.skip > 0).then(|| replica.runs.watch(prefix, &asked.range.from));

    let (mut range, mut items) = (asked.range.clone(), Vec::new());
    let (mut rows, mut skip) = (Budget::of(range.rows()), Budget::of(most_skipped.min(asked.skip as usize)));
    let mut unconfirmed = Budget::of(most_unconfirmed.min(asked.skip as usize));
    let (mut runs, mut follows_the_dead) = (Box::new(Runs::new(asked, prefix, is_new, watch)), false);
    let cut_at = |name: &[u8]| Item::Cut(Bytes::copy_from_slice(name.get(prefix.name.len()..).unwrap_or_default()));
    'pages: loop {
        range.limit = rows.count.max(DEAD_ROWS_PER_PAGE.get().min(4 * runs.read).min(skip.count)) as u32;
        let _turn = if runs.read > 0 { replica.long_walks.acquire().await.ok() } else { None };
        let page = page(replica, prefix, &range, folders, resolved).await?;
        items.reserve(page.rows.len().min(rows.count) + 1);
        let left_before = skip.count + unconfirmed.count;
        for row in page.rows {
            let is_hidden = |head: &Bytes| asked.hides_markers && is_delete_marker(&range.prefix, head);
            let is_dead = asked.skip > 0 && row.reports_confirmed && row.head.as_ref().is_none_or(is_hidden);
            let is_dying = !is_dead && row.head.is_none() && unconfirmed.spend(&row);
            let is_free = is_dying || (is_dead && follows_the_dead);
            follows_the_dead = is_dead || is_dying;
            if (is_dead && !skip.spend(&row)) || (!is_free && !rows.spend(&row)) {
                items.push(Item::Cut(row.suffix));
                return Ok((items, page.seal));
            } else if !is_dead {
                items.push(Item::Row(row));
                continue;
            }
            runs.add(&mut items, row);
            if let Some(from) = runs.recall(&mut items, &mut skip, folders.until.as_ref()) {
                range.from = from;
                continue 'pages;
            }
        }
        let Some(cut) = page.cut else { return Ok((items, page.seal)) };
        // Reading on into a damaged range would cost this replica its vote on the names before it.
        let is_damaged =
            replica.state().hides(&Key { name: cut.clone(), ..*prefix }) && rule("dead_run_ends_at_damage");
        if skip.count + unconfirmed.count == left_before
            || skip.count == 0
            || is_damaged
            || Some(&cut) == folders.until.as_ref()
        {
            items.push(cut_at(&cut));
            return Ok((items, page.seal));
        }
        range.from = cut;
    }
}

/// So many rows, or fewer long ones.
pub(super) struct Budget {
    count: usize,
    bytes: usize,
}

impl Budget {
    pub(super) fn of(count: usize) -> Self {
        Self { count, bytes: count * BYTES_PER_ROW }
    }

    pub(super) fn size_of(row: &PageRow) -> usize {
        PageRow::OVERHEAD + row.suffix.len() + row.head.as_ref().map_or(0, Bytes::len)
    }

    /// Spends nothing unless there is enough for all these rows.
    pub(super) fn spend_on_all(&mut self, count: usize, size: usize) -> bool {
        let left = self.count.checked_sub(count).zip(self.bytes.checked_sub(size));
        left.map(|(count, bytes)| *self = Self { count, bytes }).is_some()
    }

    /// Says whether anything was left.
    pub(super) fn spend(&mut self, row: &PageRow) -> bool {
        let was_left = self.count > 0 && (self.bytes > 0 || !rule("page_is_bounded_in_bytes"));
        let size = Self::size_of(row);
        *self = Self { count: self.count.saturating_sub(1), bytes: self.bytes.saturating_sub(size) };
        was_left
    }
}
