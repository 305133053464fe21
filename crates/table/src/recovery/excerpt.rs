//! Serving a peer that [resyncs](super::resync) its damage: the entries under some names.
//!
//! Invariant: entries, resolved watermark and damage are of one moment, after the asker's incarnation was synced. A
//! name that cannot be read is reported as damaged, and never merely left out.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cobble_host::Class;
use cobble_host::DiskError;
use cobble_model::{
    Entry, NodeId, PartitionId, Stamp, Watermark,
    mutation::Limit,
    ranges::{Ranges, only},
    tree::{ItemId, Span},
};
use cobble_peers::rpc::{Call, Refusal, Router};
use serde::{Deserialize, Serialize};

use crate::{
    Table,
    repair::source::{note_incarnations, status},
    replica::{
        calls::PartitionEpoch,
        index::{self, Entries},
        rows,
    },
};

/// With names of 1 KiB, this many take half a megabyte.
pub(super) const MAX_RANGES: Limit = Limit::new(256, 2);
/// Two seconds of a line that is choked to 1 Mbit/s.
const PAGE_BYTES: Limit = Limit::new(256 << 10, 500);
/// Of the largest entries, this many make two pages.
pub(super) const MAX_ITEMS: Limit = Limit::new(32, 2);
const ROWS_PER_SCAN: Limit = Limit::new(256, 2);

#[derive(Serialize, Deserialize)]
pub(super) struct ReadExcerpt {
    pub partition_epoch: PartitionEpoch,
    pub incarnation: u32,
    pub names: Ranges,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Excerpt {
    /// The source's own.
    pub incarnation: u32,
    pub resolved: Watermark,
    /// The damaged ranges among the names asked for, or in the whole partition if none were. The entries there are
    /// untrusted.
    pub damaged: Ranges,
    pub entries: BTreeMap<Bytes, Entry>,
    /// The first name that is not covered, unless all are.
    pub cut: Option<Bytes>,
}

impl Call for ReadExcerpt {
    const ID: u8 = 57;
    const CLASS: Class = Class::Repair;
    type Reply = Excerpt;
}

/// The entries with these items, by time and id, as far as the source can read them.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadItems {
    pub partition: PartitionId,
    pub items: Vec<(u64, ItemId)>,
}

impl Call for ReadItems {
    const ID: u8 = 58;
    const CLASS: Class = Class::Repair;
    type Reply = Vec<(Bytes, Entry)>;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(serve);
    router.on(serve_items);
}

async fn serve_items(table: Arc<Table>, asker: NodeId, call: ReadItems) -> Result<Vec<(Bytes, Entry)>, Refusal> {
    let (state, own) = table.replica.unguarded_snapshot().await;
    state.placement(call.partition).filter(|at| at.voters().any(|node| node == asker)).ok_or(Refusal::NotCounting)?;
    let mut found = Vec::new();
    for (time, id) in call.items.into_iter().take(MAX_ITEMS.get()) {
        let mut entries = Entries::new(call.partition, Span::at(time));
        while entries.bookmark().is_some() {
            let mut page = entries.page(&*own, PAGE_BYTES.get()).await?.into_iter();
            let wanted = page.find(|(key, entry)| index::item(key, entry.stamp, entry.head()).id == id);
            found.extend(wanted.map(|(key, entry)| (key.name, entry)));
        }
    }
    Ok(found)
}

async fn serve(table: Arc<Table>, asker: NodeId, call: ReadExcerpt) -> Result<Excerpt, Refusal> {
    let ReadExcerpt { partition_epoch, incarnation, names } = call;
    table.reach_epoch(asker, partition_epoch.since).await;
    if table.replica.state().partition(partition_epoch.partition).incarnation(asker) < incarnation {
        note_incarnations(&table, asker, vec![(partition_epoch, incarnation)]).await?;
    }
    let (state, own) = table.replica.unguarded_snapshot().await;
    let partition = state.partition(partition_epoch.partition);
    status(&state, partition_epoch, asker)
        .filter(|_| partition.incarnation(asker) == incarnation)
        .ok_or(Refusal::NotCounting)?;
    let damaged = partition.damage.names();
    let damaged = if names.is_empty() { damaged } else { damaged.intersection(&names) };
    let mut excerpt = Excerpt {
        incarnation: partition.incarnation(state.id),
        resolved: partition.watermarks.resolved,
        damaged: damaged.shortened(PAGE_BYTES.get()),
        entries: BTreeMap::new(),
        cut: None,
    };
    let mut bytes = 0;
    for mut range in names.iter().take(MAX_RANGES.get()) {
        while !range.is_empty() {
            let heads = rows::scan_heads_in(&*own, partition_epoch.partition, range.clone(), ROWS_PER_SCAN.get()).await;
            let heads = table.doubt_if_damaged(partition_epoch.partition, heads)?;
            range.start =
                heads.get(ROWS_PER_SCAN.get() - 1).map_or(range.end.clone(), |(last, _)| rows::successor(last));
            for (name, head) in heads {
                if bytes >= PAGE_BYTES.get() {
                    return Ok(Excerpt { cut: Some(name), ..excerpt });
                }
                let key = partition_epoch.key(name);
                let content = rows::content(&*own, &key, &head).await;
                bytes += 2 * key.name.len() + size_of::<Stamp>();
                match table.doubt_if_news(&key, content) {
                    Ok(content) => {
                        bytes += content.as_ref().map_or(0, |content| content.head.len() + content.body.len());
                        excerpt.entries.insert(key.name, Entry { stamp: head.stamp, content });
                    }
                    Err(hung @ DiskError::Hung) => return Err(hung.into()),
                    Err(_) => excerpt.damaged.extend([only(&key.name)]),
                }
            }
        }
    }
    Ok(excerpt)
}
