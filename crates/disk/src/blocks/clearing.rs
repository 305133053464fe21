//! Clearing blocks off the disk that also holds the rows, which have nowhere else to go.
//!
//! Where a node has other disks, blocks leave the rows' share of that one free. They come near it only while no other
//! disk takes them, and are moved away once one does.
//!
//! Invariant: a block leaves that disk only once another has the same bytes, synced. Nobody sees it in between.

use std::{fs, os::unix::fs::MetadataExt, path::Path, sync::Arc, time::Duration};

use cobble_host::DiskError;
use cobble_model::{BLOCK_SIZE, BlockHash, PartitionId};
use futures::{StreamExt, future::ready, stream};
use tokio::time::{Instant, sleep};

use super::{BlockDisks, disk::Disk, remove_copy};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The pause after a round in which no block could be moved, since those that are left cannot be read.
const PAUSE_WHEN_STUCK: Duration = Duration::from_secs(600);
/// Blocks that are moved at once, so that they share syncs.
const AT_ONCE: usize = 8;

/// Whether both folders are there, and on one file system.
pub fn is_one_disk(one: &Path, other: &Path) -> bool {
    let device = |path| fs::metadata(path).map(|found| found.dev()).ok();
    device(one).is_some_and(|it| Some(it) == device(other))
}

impl BlockDisks {
    /// Says that the first disk also holds the rows, and how many more bytes those may need.
    pub fn share_first_with_rows(&self, for_rows: impl Fn() -> u64 + Send + Sync + 'static) {
        let _ = self.all()[0].for_rows.set(Box::new(for_rows));
    }

    /// Runs for as long as the node does.
    pub async fn keep_clearing_first(self: Arc<Self>, partitions: u16) {
        loop {
            sleep(LOOK_EVERY).await;
            if !self.wants_clearing() {
                continue;
            }
            let disks = self.all();
            let elsewhere = move || {
                let is_elsewhere = |disk: &&Arc<Disk>| has_room(disk) && !is_one_disk(disks[0].path(), disk.path());
                Vec::from_iter(disks[1..].iter().filter(is_elsewhere).cloned())
            };
            let others = tokio::task::spawn_blocking(elsewhere).await.unwrap_or_default();
            if others.iter().any(has_room) && self.clear_first(partitions, &others).await == 0 && self.wants_clearing()
            {
                sleep(PAUSE_WHEN_STUCK).await;
            }
        }
    }

    fn wants_clearing(&self) -> bool {
        let disks = self.all();
        disks[0].is_crowded() && disks[0].space().0 > 0 && disks[1..].iter().any(has_room)
    }

    pub(super) async fn clear_first(&self, partitions: u16, others: &[Arc<Disk>]) -> usize {
        self.clear(&self.all()[0], partitions, others, || self.wants_clearing()).await
    }

    /// Returns how many blocks it has moved, or has left for the next round since they were in use.
    pub(super) async fn clear(
        &self,
        from: &Arc<Disk>,
        partitions: u16,
        to: &[Arc<Disk>],
        goes_on: impl Fn() -> bool,
    ) -> usize {
        let mut count = 0;
        for partition in (0..partitions).map(PartitionId) {
            until_awake(from).await;
            let hashes = from.run(move |shelf| shelf.list(partition)).await.unwrap_or_default();
            let began = Instant::now();
            let wanted = stream::iter(hashes).take_while(|_| ready(goes_on()));
            let moves = wanted.map(|hash| self.move_off(from, partition, hash, to)).buffer_unordered(AT_ONCE);
            let moved = moves.filter(|outcome| ready(outcome.is_ok())).count().await;
            if moved > 0 {
                // Members get the disks for half of the time.
                sleep(began.elapsed()).await;
            }
            count += moved;
        }
        count
    }

    async fn move_off(
        &self,
        from: &Arc<Disk>,
        partition: PartitionId,
        hash: BlockHash,
        to: &[Arc<Disk>],
    ) -> Result<(), DiskError> {
        until_awake(from).await;
        let lock = self.lock_of(hash);
        let Ok(alone) = lock.try_write_owned() else { return Ok(()) };
        let Some(bytes) = from.get(partition, hash).await? else { return Ok(()) };
        let mut others = self.preferred(partition);
        others.retain(|disk| to.iter().any(|it| Arc::ptr_eq(it, disk)));
        others.sort_by_cached_key(|disk| disk.is_crowded());
        for disk in &others {
            // Only the block's hash could say which of the two is damaged. The scrub reads the one that counts.
            if disk.get(partition, hash).await.is_ok_and(|held| held.is_some_and(|held| held != bytes)) {
                return Err(DiskError::Corrupt(format!("two disks disagree on block {hash}")));
            }
        }
        for disk in others {
            if disk.put(partition, hash, bytes.clone()).await.is_ok() {
                return remove_copy(from.clone(), (partition, hash), alone).await;
            }
        }
        Err(DiskError::Full)
    }
}

/// A bad sector may stall a disk for a minute. The blocks that come after it must still get their turn.
async fn until_awake(disk: &Disk) {
    while disk.watchdog.has_hung() {
        sleep(LOOK_EVERY).await;
    }
}

fn has_room(disk: &Arc<Disk>) -> bool {
    disk.space().1 > (2 * AT_ONCE * BLOCK_SIZE) as u64
}
