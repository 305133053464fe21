//! A **sketch** is a page in fewer bytes. A run of deleted names is one digest. The second replica sends only a hash of each
//! item, since the gateway has the item itself from a nearer replica.
//!
//! Invariant: the gateway makes of each sketch only a true beginning of that replica's page, without the runs that every
//! replica of the quorum has. Their rows would have settled as deleted, with no further read and nothing to write back.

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
};
use crate::{
    Table,
    replica::calls::{At, PageRow, QuorumRequest, Range, Voted},
};

/// Ten megabytes of short names, which a spinning disk reads well within a call's time.
const MOST_SKIPPED: Limit = Limit::new(1 << 17, 8);
/// A run ends at this length, and each next one at four times the last, up to the longest. So replicas that differ somewhere
/// skip nearly all the way there, and one page then gets past that place.
const FIRST_RUN: Limit = Limit::new(64, 1);
const LONGEST_RUN: Limit = Limit::new(128, 4);
/// The same two bounds in a sketch of release 0.5. A run that ends elsewhere than the other replica's is of no use.
const BOUNDS_OF_0_5: (usize, usize) = (1 << 15, 1 << 15);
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

fn shortened(hash: blake3::Hash) -> [u8; 8] {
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
    pub(crate) fn name_mut(&mut self) -> &mut Bytes {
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
        let (mut last, mut hasher) = (Bytes::new(), ItemHasher::new(self.salt));
        let pack = |mut item: Item| {
            let is_unsure =
                matches!(&item, Item::Row(row) if !row.reports_confirmed || now.abs_diff(row.stamp.time) < YOUNG);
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
pub(super) async fn answer(table: Arc<Table>, gateway: NodeId, call: At<Sketch>) -> Result<Voted<Sketched>, Refusal> {
    let is_long = gateway == table.peers.id() && (call.1.has_folders || call.1.skip as usize > LONG_SKIP.get());
    let vote = Box::pin(vote(table, gateway, call));
    if is_long { cobble_peers::bulk::apart(vote).await } else { vote.await }
}

async fn vote(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, asked): At<Sketch>,
) -> Result<Voted<Sketched>, Refusal> {
    let told = if asked.has_folders { folders::told(&table.replica, (gateway, asked.salt)).await } else { None };
    let (table, asked, folders) = (&table, &asked, &*told.unwrap_or_default());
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
    let (most_skipped, run_limit) = if is_new { (MOST_SKIPPED.get(), LONGEST_RUN.get()) } else { BOUNDS_OF_0_5 };

    let (mut range, mut items, mut hasher) = (asked.range.clone(), Vec::new(), Box::new(blake3::Hasher::new()));
    let (mut rows, mut skip) = (Budget::of(range.rows()), Budget::of(most_skipped.min(asked.skip as usize)));
    let (mut skipped, mut longest_run) = (0, FIRST_RUN.get() as u32);
    let cut_at = |name: &[u8]| Item::Cut(Bytes::copy_from_slice(name.get(prefix.name.len()..).unwrap_or_default()));
    loop {
        range.limit = rows.count.max(DEAD_ROWS_PER_PAGE.get().min(4 * skipped).min(skip.count)) as u32;
        let _turn = if skipped > 0 { replica.long_walks.acquire().await.ok() } else { None };
        let page = page(replica, prefix, &range, folders, resolved).await?;
        items.reserve(page.rows.len().min(rows.count) + 1);
        let skipped_before = skipped;
        for row in page.rows {
            let is_hidden = |head: &Bytes| asked.hides_markers && is_delete_marker(&range.prefix, head);
            let is_dead = asked.skip > 0 && row.reports_confirmed && row.head.as_ref().is_none_or(is_hidden);
            let goes_on = is_dead && matches!(items.last(), Some(Item::Run { .. }));
            if (is_dead && !skip.spend(&row)) || (!goes_on && !rows.spend(&row)) {
                items.push(Item::Cut(row.suffix));
                return Ok((items, page.seal));
            } else if !is_dead {
                items.push(Item::Row(row));
                continue;
            }
            if !matches!(items.last(), Some(Item::Run { count, .. }) if *count < longest_run) {
                longest_run = if goes_on { (longest_run * 4).min(run_limit as u32) } else { FIRST_RUN.get() as u32 };
                items.push(Item::Run { count: 0, last: Bytes::new(), digest: [0; 8] });
            }
            if let Some(Item::Run { count, last, digest }) = items.last_mut() {
                hasher
                    .reset()
                    .update(&asked.salt)
                    .update(digest)
                    .update(&<[u8; 16]>::from(row.stamp))
                    .update(&row.suffix);
                (*count, *last, *digest, skipped) = (*count + 1, row.suffix, shortened(hasher.finalize()), skipped + 1);
            }
        }
        let Some(cut) = page.cut else { return Ok((items, page.seal)) };
        // Reading on into a damaged range would cost this replica its vote on the names before it.
        let is_damaged =
            replica.state().hides(&Key { name: cut.clone(), ..*prefix }) && rule("dead_run_ends_at_damage");
        if skipped == skipped_before || skip.count == 0 || is_damaged || Some(&cut) == folders.until.as_ref() {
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

    /// Says whether anything was left.
    pub(super) fn spend(&mut self, row: &PageRow) -> bool {
        let was_left = self.count > 0 && (self.bytes > 0 || !rule("page_is_bounded_in_bytes"));
        let size = PageRow::OVERHEAD + row.suffix.len() + row.head.as_ref().map_or(0, Bytes::len);
        *self = Self { count: self.count.saturating_sub(1), bytes: self.bytes.saturating_sub(size) };
        was_left
    }
}
