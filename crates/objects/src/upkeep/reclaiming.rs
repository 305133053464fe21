//! Walking this node's entries after an accepted loss of references, to claim their blocks again.
//!
//! A block is claimed even if no node has it. Operators are then told of its object, and a disk that comes later keeps it.
//!
//! Invariant: a walk ends only once all blocks of all entries are claimed. So an entry whose list of blocks cannot be read
//! holds it up until that list is back, or the entry is deleted.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::Walk;
use cobble_model::{BlockRef, Entry, Key, Kind, PartitionId, Stamp, mutation::rule};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Objects, Result,
    schema::{
        body,
        names::{ARCHIVED, PART},
        part::table_of_part,
        table::{Page, Table},
    },
};

/// Entries that are read at a time: 4 MB, if all have their bytes inline.
const PAGE: usize = 256;
const PARTITIONS_AT_ONCE: usize = 8;
/// Walks whose ends are being recorded, which takes two trips and no memory.
const ENDS_AT_ONCE: usize = 256;
const CLAIMS_AT_ONCE: usize = 8;
/// A partition's walk goes no further while this many of its entries have to be tried again.
const MAX_FAILED: usize = 1024;
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// Entries that have to be tried again, each with the version whose lists of blocks are claimed already.
type Failed = BTreeMap<Key, Option<Stamp>>;

struct Progress {
    walk: Walk,
    /// Where the next page starts, unless the last has been read.
    from: Option<Bytes>,
    failed: Failed,
}

pub(crate) async fn run(objects: Arc<Objects>) {
    let (objects, mut walks, mut pause) = (&*objects, BTreeMap::new(), RETRY_PAUSE);
    let advance = |(partition, mut progress): (PartitionId, Option<Progress>)| async move {
        (objects.walk_on(partition, &mut progress).await.is_ok(), partition, progress)
    };
    let end = |(has_walked, partition, progress): (bool, PartitionId, Option<Progress>)| async move {
        if let Some(done) = progress.as_ref().filter(|it| has_walked && it.failed.is_empty()) {
            let _ = objects.cluster.end_walk(&done.walk).await;
        }
        (!has_walked || progress.is_some()).then_some((partition, progress))
    };
    loop {
        tokio::select! {
            biased;
            due = objects.cluster.partitions_to_walk() => due.into_iter().for_each(|it| _ = walks.entry(it).or_default()),
            () = sleep(pause), if !walks.is_empty() => {}
        }
        let began = Instant::now();
        let walked = stream::iter(walks).map(advance).buffer_unordered(PARTITIONS_AT_ONCE);
        walks = walked.map(end).buffer_unordered(ENDS_AT_ONCE).flat_map(stream::iter).collect().await;
        pause = (began.elapsed() * 4).clamp(RETRY_PAUSE, LONGEST_PAUSE);
    }
}

impl Objects {
    /// Leaves no `progress` if nothing more is asked of this replica.
    async fn walk_on(&self, partition: PartitionId, progress: &mut Option<Progress>) -> Result<()> {
        let due = self.cluster.walk_due(partition).await?;
        progress.take_if(|progress| Some(&progress.walk) != due.as_ref());
        let Some(walk) = due else { return Ok(()) };
        let start = Some(Key::new(partition, Kind::OBJECT, &[]).name);
        let Progress { walk, from, failed } =
            progress.get_or_insert(Progress { walk, from: start, failed: Failed::new() });
        let mut again = Vec::new();
        for key in failed.keys() {
            let next = self.cluster.local_entries(partition, key.name.clone(), 1).await?;
            again.extend(next.into_iter().filter(|(found, _)| found == key));
        }
        *failed = self.claim_all(walk, again, failed).await;
        while let Some(start) = from.clone().filter(|_| failed.len() < MAX_FAILED) {
            let page = self.cluster.local_entries(partition, start, PAGE).await?;
            *from = page.last().map(|(key, _)| [&key.name[..], &[0]].concat().into());
            let more = self.claim_all(walk, page, failed).await;
            failed.extend(more);
        }
        Ok(())
    }

    /// Returns the entries that have to be tried again.
    async fn claim_all(&self, walk: &Walk, entries: Vec<(Key, Entry)>, failed: &Failed) -> Failed {
        let is_wanted = |block: &BlockRef| walk.claims_in(block.partition) && rule("lost_references_are_rebuilt");
        let fails = |(key, entry): (Key, Entry)| async move {
            // A block whose reference is written again and again would seem to be still on its way, and not lost.
            let has_lists = failed.get(&key) == Some(&Some(entry.stamp));
            if !has_lists && matches!(self.claim_lists(&key, &entry, is_wanted).await, Err(Error::Cluster(_))) {
                return Some((key, None));
            }
            let claimed = self.claim_data(&key, &entry, is_wanted).await;
            matches!(claimed, Err(Error::Cluster(_))).then_some((key, Some(entry.stamp)))
        };
        stream::iter(entries).map(fails).buffer_unordered(CLAIMS_AT_ONCE).flat_map(stream::iter).collect().await
    }

    /// Takes new references to the blocks that list an entry's blocks and parts. Call it before [`Self::claim_data`], so
    /// that operators are told of the object if a list is lost.
    pub(super) async fn claim_lists(
        &self,
        key: &Key,
        entry: &Entry,
        is_wanted: impl Fn(&BlockRef) -> bool,
    ) -> Result<()> {
        let Some((table, of_parts)) = tables_of(key, entry)? else { return Ok(()) };
        let mut lists: Vec<_> = table.pages().iter().chain(&of_parts).map(|page| page.block).collect();
        lists.retain(is_wanted);
        Ok(self.cluster.claim_for(key, entry.stamp, &lists).await?)
    }

    /// The same for the blocks with its bytes.
    pub(super) async fn claim_data(
        &self,
        key: &Key,
        entry: &Entry,
        is_wanted: impl Fn(&BlockRef) -> bool,
    ) -> Result<()> {
        let Some((table, _)) = tables_of(key, entry)? else { return Ok(()) };
        let mut blocks = self.load(&table).await?;
        blocks.retain(is_wanted);
        Ok(self.cluster.claim_for(key, entry.stamp, &blocks).await?)
    }
}

/// An entry's table of blocks and the pages of its table of parts, if it has any blocks.
pub(super) fn tables_of(key: &Key, entry: &Entry) -> Result<Option<(Table<BlockRef>, Vec<Page>)>> {
    Ok(match (key.kind(), &entry.content) {
        (Kind::OBJECT | ARCHIVED, Some(content)) => body::decode(&content.body)?.1.map(|manifest| {
            let of_parts = manifest.assembly.iter().flat_map(|(_, segments)| segments.pages());
            (manifest.blocks.clone(), of_parts.cloned().collect())
        }),
        (PART, Some(content)) => Some((table_of_part(&content.body)?, Vec::new())),
        _ => None,
    })
}
