//! Freeing **doubles**: second copies of a block on one node. While a disk is absent, its blocks are fetched again onto
//! the others, and when it returns the node has each twice.
//!
//! Invariant: a copy goes only while another disk that works has just shown the same bytes. Only the block's salt could
//! say which of two different copies is damaged, so both stay until the scrub has mended one.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_host::BlockStore;
use cobble_model::{BlockHash, PartitionId};
use tokio::time::{Instant, sleep};

use super::{BlockDisks, remove_copy};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOCK_TRIED_EVERY: Duration = Duration::from_millis(20);

impl BlockDisks {
    /// Goes through all blocks after the start, and again whenever a disk has come. Runs for as long as the node does.
    pub async fn keep_freeing_doubles(self: Arc<Self>, partitions: u16) {
        let mut seen = None;
        loop {
            sleep(LOOK_EVERY).await;
            let surprises = self.surprises();
            if self.all().len() > 1 && seen.replace(surprises) != Some(surprises) {
                self.free_doubles(partitions).await;
            }
        }
    }

    /// One round of that. Whatever fails leaves a double until the next.
    pub async fn free_doubles(&self, partitions: u16) {
        for partition in (0..partitions).map(PartitionId) {
            let (began, mut held) = (Instant::now(), BTreeSet::new());
            for disk in self.all() {
                for hash in disk.run(move |shelf| shelf.list(partition)).await.unwrap_or_default() {
                    if !held.insert(hash) {
                        self.free_double(partition, hash).await;
                    }
                }
            }
            // Members get the disks for half of the time.
            sleep(began.elapsed()).await;
        }
    }

    async fn free_double(&self, partition: PartitionId, hash: BlockHash) {
        let alone = loop {
            match self.lock_of(hash).try_write_owned() {
                Ok(alone) => break Arc::new(alone),
                Err(_) => sleep(LOCK_TRIED_EVERY).await,
            }
        };
        let (mut disks, mut kept) = (self.preferred(partition), None);
        disks.sort_by_cached_key(|disk| (disk.is_draining(), disk.refusal().is_some(), disk.is_crowded()));
        for disk in disks {
            let Ok(Some(bytes)) = disk.get(partition, hash).await else { continue };
            if kept.as_ref() == Some(&bytes) {
                let _ = remove_copy(disk, (partition, hash), alone.clone()).await;
            }
            kept.get_or_insert(bytes);
        }
    }
}
