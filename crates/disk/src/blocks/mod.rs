//! Blocks on one or more data disks.
//!
//! Each partition prefers the disks in an order of its own, so a block is nearly always on the first disk that is
//! asked. A disk that is full or failing is set aside: it takes no new blocks, and serves what it still can. What it
//! cannot serve is simply missing, and the node fetches it again onto the others.

mod disk;
mod index;
mod pack;
mod shelf;
#[cfg(test)]
mod tests;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use cobble_host::{BlockStore, DiskError, Space, disk::DiskFuture};
use cobble_model::{BlockHash, PartitionId};
use futures::{FutureExt, future::join_all};

pub use self::disk::DiskState;
use self::{disk::Disk, shelf::Shelf};

pub struct BlockDisks {
    disks: Vec<Arc<Disk>>,
}

impl BlockDisks {
    /// Fills a folder that no node has open with small blocks, for benchmarks that need millions.
    pub fn import(folder: &Path, blocks: impl Iterator<Item = (PartitionId, BlockHash, Bytes)>) -> io::Result<()> {
        const IN_ONE_SYNC: usize = 4096;
        let (shelf, mut blocks) = (Shelf::open(folder, Arc::default())?, blocks.peekable());
        while blocks.peek().is_some() {
            shelf.put_all(blocks.by_ref().take(IN_ONE_SYNC))?;
        }
        Ok(())
    }

    /// Opens a store in each folder. One that cannot be opened is set aside, unless that leaves none.
    pub fn open(folders: &[PathBuf]) -> Result<Self, DiskError> {
        let disks: Vec<_> = folders.iter().map(|folder| Arc::new(Disk::open(folder))).collect();
        if disks.iter().any(|disk| disk.is_open()) {
            return Ok(Self { disks });
        }
        let reason = disks.first().and_then(|disk| disk.state().set_aside);
        Err(DiskError::Io(reason.unwrap_or_else(|| "no folder was given for blocks".into())))
    }

    pub fn disks(&self) -> Vec<DiskState> {
        self.disks.iter().map(|disk| disk.state()).collect()
    }

    fn preferred(&self, partition: PartitionId) -> Vec<Arc<Disk>> {
        let mut disks: Vec<_> = self.disks.iter().filter(|disk| disk.is_open()).cloned().collect();
        disks.sort_by(|a, b| b.affinity(partition).total_cmp(&a.affinity(partition)));
        disks
    }
}

impl BlockStore for BlockDisks {
    fn put(&self, partition: PartitionId, hash: BlockHash, bytes: Bytes) -> DiskFuture<()> {
        let disks = self.preferred(partition);
        async move {
            let mut refusal = DiskError::Full;
            for (index, disk) in disks.iter().enumerate() {
                if let Err(error) = disk.put(partition, hash, bytes.clone()).await {
                    refusal = error;
                    continue;
                }
                // An older copy on a disk that is asked sooner would hide this one, and may be the damaged one.
                for sooner in &disks[..index] {
                    let _ = sooner.run(move |shelf| shelf.remove(partition, hash)).await;
                }
                return Ok(());
            }
            Err(refusal)
        }
        .boxed()
    }

    fn get(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<Option<Bytes>> {
        let disks = self.preferred(partition);
        async move {
            let mut outcome = Ok(None);
            for disk in disks {
                match disk.run(move |shelf| shelf.get(partition, hash)).await {
                    Ok(Some(bytes)) => return Ok(Some(bytes)),
                    Ok(None) => {}
                    Err(error) => outcome = Err(error),
                }
            }
            outcome
        }
        .boxed()
    }

    fn has(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<bool> {
        let disks = self.preferred(partition);
        async move {
            for disk in disks {
                if disk.run(move |shelf| shelf.has(partition, hash)).await.unwrap_or(false) {
                    return Ok(true);
                }
            }
            Ok(false)
        }
        .boxed()
    }

    fn remove(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<()> {
        let disks = self.preferred(partition);
        async move {
            let removals = disks.iter().map(|disk| disk.run(move |shelf| shelf.remove(partition, hash)));
            join_all(removals).await.into_iter().collect()
        }
        .boxed()
    }

    fn list(&self, partition: PartitionId) -> DiskFuture<Vec<BlockHash>> {
        let disks = self.preferred(partition);
        async move {
            let lists = join_all(disks.iter().map(|disk| disk.run(move |shelf| shelf.list(partition)))).await;
            let mut hashes: Vec<_> = lists.into_iter().flatten().flatten().collect();
            hashes.sort_unstable();
            hashes.dedup();
            Ok(hashes)
        }
        .boxed()
    }

    fn space(&self) -> Space {
        let disks = self.disks();
        let usable = disks.iter().filter(|disk| disk.set_aside.is_none());
        Space { used: disks.iter().map(|disk| disk.used).sum(), free: usable.map(|disk| disk.free).sum() }
    }
}
