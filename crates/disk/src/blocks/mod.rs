//! Blocks on one or more data disks.
//!
//! Each partition prefers the disks in an order of its own, so a block is nearly always on the first disk that is
//! asked. A disk that is full or failing is set aside: it takes no new blocks, and serves what it still can. What it
//! cannot serve is not listed, so the node fetches it again onto the others. But it is never said to be absent.

mod anchor;
mod clearing;
mod disk;
mod doubles;
mod drain_mark;
mod draining;
mod faults;
#[cfg(test)]
mod hang_tests;
mod index;
mod owner;
mod pack;
mod rocks;
mod shelf;
#[cfg(test)]
mod tests;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{
    BlockStore, DiskError, Space,
    disk::{DiskFuture, DiskHealth},
};
use cobble_model::{BLOCK_SIZE, BlockHash, PartitionId};
use futures::{
    FutureExt,
    future::{join_all, ready},
};
use tokio::sync::RwLock;

pub use self::{
    clearing::is_one_disk,
    disk::DiskState,
    owner::{Owner, is_unlabelled},
};
use self::{disk::Disk, shelf::Shelf};

const TEND_EVERY: Duration = Duration::from_secs(1);

pub struct BlockDisks {
    /// The first is in the node's own folder, and always stays.
    disks: parking_lot::RwLock<Vec<Arc<Disk>>>,
    owner: Option<Owner>,
    /// Those of the disks that were closed.
    former_surprises: AtomicU64,
    /// By the first byte of the hash. Whoever moves a block to another disk holds one alone, and never waits for it.
    locks: [Arc<RwLock<()>>; 256],
    /// A thread for each disk, so that one which hangs holds up no other. It ends when its sender is dropped.
    tenders: parking_lot::Mutex<Vec<(PathBuf, Tender)>>,
}

type Tender = (mpsc::Sender<()>, JoinHandle<()>);

fn start_tender(disk: &Arc<Disk>) -> Tender {
    let (disk, (stop, stopped), mut upkeep) = (disk.clone(), mpsc::channel(), disk.upkeep());
    let tend = move || {
        while stopped.recv_timeout(TEND_EVERY) == Err(RecvTimeoutError::Timeout) {
            if let Some((job, _)) = disk.watchdog.admit() {
                job.run(|| disk.tend(&mut upkeep));
            }
        }
    };
    (stop, thread::spawn(tend))
}

impl Drop for BlockDisks {
    fn drop(&mut self) {
        for (path, (stop, tender)) in self.tenders.get_mut().drain(..) {
            drop(stop);
            let has_hung = || self.disks.read().iter().any(|disk| disk.path() == path && disk.watchdog.has_hung());
            while !tender.is_finished() && !has_hung() {
                thread::sleep(TEND_EVERY / 1000);
            }
        }
    }
}

impl BlockDisks {
    /// Fills a folder that no node has open with small blocks, for benchmarks that need millions.
    pub fn import(folder: &Path, blocks: impl Iterator<Item = (PartitionId, BlockHash, Bytes)>) -> io::Result<()> {
        const IN_ONE_SYNC: usize = 4096;
        let (disk, mut blocks) = (Disk::open(folder, None), blocks.peekable());
        while blocks.peek().is_some() {
            disk.attempt(|shelf| shelf.put_all(blocks.by_ref().take(IN_ONE_SYNC))).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Opens the folders whoever's they are, for tests and benchmarks.
    pub fn open(folders: &[PathBuf]) -> Result<Self, DiskError> {
        Self::open_as(folders, None)
    }

    /// Opens a store in each folder. It fails only if none can be opened, and none is merely full, hung or not mounted.
    pub fn open_as(folders: &[PathBuf], owner: Option<Owner>) -> Result<Self, DiskError> {
        // The first is labelled last, so that its label vouches for the others'.
        let mut disks: Vec<_> = folders.iter().rev().map(|folder| Disk::open(folder, owner.clone())).collect();
        disks.reverse();
        if !disks.iter().any(|disk| disk.is_late() || matches!(disk.why_closed(), None | Some(DiskError::Full))) {
            let reason = disks.first().and_then(|disk| disk.why_closed());
            return Err(reason.unwrap_or_else(|| DiskError::Io("no folder was given for blocks".into())));
        }
        let tenders = Vec::from_iter(disks.iter().map(|disk| (disk.path().into(), start_tender(disk)))).into();
        let locks = std::array::from_fn(|_| Arc::default());
        Ok(Self { tenders, disks: disks.into(), owner, former_surprises: 0.into(), locks })
    }

    fn all(&self) -> Vec<Arc<Disk>> {
        self.disks.read().clone()
    }

    /// Says that the folders may have come from a backup. A disk that fails now is passed over.
    pub async fn doubt(&self) {
        join_all(self.all().iter().map(|disk| disk.run(|shelf| shelf.doubt()))).await;
    }

    pub fn disks(&self) -> Vec<DiskState> {
        self.all().iter().map(|disk| disk.state()).collect()
    }

    /// How long the slowest disk that takes blocks has lately needed for a synced write.
    pub fn sync_time(&self) -> Duration {
        let in_use = self.all().into_iter().filter(|disk| disk.refusal().is_none());
        in_use.map(|disk| *disk.faults.trial_time.lock()).max().unwrap_or_default()
    }

    /// The bytes of all file systems on which a disk works and is to stay. It blocks its thread.
    pub fn working_size(&self) -> u64 {
        let mut disks = self.all();
        disks.retain(|disk| matches!(disk.refusal(), None | Some(DiskError::Full)) && !disk.is_draining());
        let is_first_there = |&at: &usize| !disks[..at].iter().any(|other| is_one_disk(other.path(), disks[at].path()));
        (0..disks.len()).filter(is_first_there).map(|at| disks[at].size()).sum()
    }

    /// Whether the blocks share a strained disk with the rows.
    pub(crate) fn is_strained(&self) -> bool {
        self.disks.read().iter().all(|disk| disk.scheduler().is_strained())
    }

    /// Stores the blocks with one sync for each disk, where nothing is amiss. Returns the outcome for each.
    pub(crate) async fn put_all(&self, blocks: &[(PartitionId, BlockHash, Bytes)]) -> Vec<Result<(), DiskError>> {
        let homes = Vec::from_iter(blocks.iter().map(|(partition, ..)| self.preferred(*partition).remove(0)));
        let disks = self.all();
        let together = async |disk: &Arc<Disk>| {
            let own = blocks.iter().zip(&homes).filter(|(_, home)| Arc::ptr_eq(home, disk));
            let own = Vec::from_iter(own.map(|(block, _)| block.clone()));
            if own.is_empty() || disks.len() > 1 && (disk.faults.crawls() || disk.is_crowded()) {
                return None;
            }
            let locks = Vec::from_iter(own.iter().map(|(_, hash, _)| self.lock_of(*hash).read_owned()));
            let _stay_put = join_all(locks).await;
            disk.put_all(own).await.ok().map(|()| disk.clone())
        };
        let done = Vec::from_iter(join_all(disks.iter().map(together)).await.into_iter().flatten());
        let one_by_one = blocks.iter().zip(&homes).map(|((partition, hash, bytes), home)| {
            match done.iter().any(|disk| Arc::ptr_eq(disk, home)) {
                true => ready(Ok(())).boxed(),
                false => self.put(*partition, *hash, bytes.clone()),
            }
        });
        join_all(Vec::from_iter(one_by_one)).await
    }

    fn lock_of(&self, hash: BlockHash) -> Arc<RwLock<()>> {
        self.locks[usize::from(hash.0[0])].clone()
    }

    fn preferred(&self, partition: PartitionId) -> Vec<Arc<Disk>> {
        let mut disks: Vec<_> = self.disks.read().iter().map(|disk| (disk.affinity(partition), disk.clone())).collect();
        disks.sort_by(|(a, _), (b, _)| b.total_cmp(a));
        disks.into_iter().map(|(_, disk)| disk).collect()
    }
}

/// Removes one of a block's two copies. The removal may outlive its caller, and so must the block's lock. Only a hang
/// frees that sooner: the disk then shows no block until the removal has ended.
async fn remove_copy(
    disk: Arc<Disk>,
    (partition, hash): (PartitionId, BlockHash),
    alone: impl Send + 'static,
) -> Result<(), DiskError> {
    let removal = tokio::spawn(async move {
        let _alone = alone;
        disk.run(move |shelf| shelf.remove(partition, hash)).await
    });
    removal.await.map_err(|error| DiskError::Io(error.to_string()))?
}

impl BlockStore for BlockDisks {
    fn put(&self, partition: PartitionId, hash: BlockHash, bytes: Bytes) -> DiskFuture<()> {
        let (disks, lock) = (self.preferred(partition), self.lock_of(hash));
        async move {
            let (_stays_put, mut refusal) = (lock.read().await, DiskError::Full);
            let mut in_turn: Vec<_> = disks.iter().enumerate().collect();
            in_turn.sort_by_cached_key(|(_, disk)| (disk.faults.crawls(), disk.is_crowded()));
            for (index, disk) in in_turn {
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
        let (disks, lock) = (self.preferred(partition), self.lock_of(hash));
        async move {
            let (_stays_put, mut outcome) = (lock.read().await, Ok(None));
            for disk in disks {
                match disk.get(partition, hash).await {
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
        let (disks, lock) = (self.preferred(partition), self.lock_of(hash));
        async move {
            let (_stays_put, mut outcome) = (lock.read().await, Ok(false));
            for disk in disks {
                match disk.has(partition, hash).await {
                    Ok(Some(true)) => return Ok(true),
                    Ok(Some(false)) => {}
                    Ok(None) => outcome = Err(DiskError::Io("the block may lie where the disk cannot be read".into())),
                    Err(error) => outcome = Err(error),
                }
            }
            outcome
        }
        .boxed()
    }

    fn remove(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<()> {
        let (disks, lock) = (self.preferred(partition), self.lock_of(hash));
        async move {
            let _stays_put = lock.read().await;
            // A copy on a closed disk is listed again when that opens, and can be removed then.
            let open = disks.iter().filter(|disk| disk.why_closed().is_none());
            let removals = open.map(|disk| disk.run(move |shelf| shelf.remove(partition, hash)));
            join_all(removals).await.into_iter().collect()
        }
        .boxed()
    }

    fn list(&self, partition: PartitionId) -> DiskFuture<Vec<BlockHash>> {
        let disks = self.all();
        async move {
            let unless_unread =
                move |shelf: &Shelf| (!shelf.is_in_first_round()).then(|| shelf.list(partition)).transpose();
            let list = async |disks: &[Arc<Disk>]| join_all(disks.iter().map(|disk| disk.run(unless_unread))).await;
            // In the order in which blocks move, so that one that does so meanwhile is seen twice rather than not at all.
            let (draining, others): (Vec<_>, Vec<_>) = disks[1..].iter().cloned().partition(|disk| disk.is_draining());
            let lists = [list(&draining).await, list(&disks[..1]).await, list(&others).await].concat();
            // To leave those blocks out would have them all fetched again.
            let lists: Option<Vec<_>> = lists.into_iter().flatten().collect();
            let mut hashes =
                lists.ok_or_else(|| DiskError::Io("a disk is being read, to find its blocks".into()))?.concat();
            hashes.sort_unstable();
            hashes.dedup();
            Ok(hashes)
        }
        .boxed()
    }

    fn space(&self) -> Space {
        let each = self.all().into_iter().map(|disk| disk.space());
        each.fold(Space::default(), |all, (used, free)| Space { used: all.used + used, free: all.free + free })
    }

    fn health(&self) -> DiskHealth {
        let disks = self.disks.read();
        let count = |is_so: fn(&Disk) -> bool| disks.iter().filter(|disk| is_so(disk)).count();
        DiskHealth {
            working: count(|disk| !disk.has_failed() && !disk.is_draining()),
            failed: count(Disk::has_failed),
            hung: count(Disk::has_hung),
            crawls: count(|disk| disk.faults.crawls()) > 0
                && count(|disk| !disk.faults.crawls() && disk.space().1 >= BLOCK_SIZE as u64) == 0,
        }
    }

    fn surprises(&self) -> u64 {
        self.former_surprises.load(Relaxed) + self.disks.read().iter().map(|disk| disk.surprises()).sum::<u64>()
    }
}
