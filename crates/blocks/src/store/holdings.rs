//! The blocks on this node's own disks.
//!
//! Invariant: between finding a block's bytes and syncing a reference to them, nothing frees the block. Whoever adds a
//! reference pins the block. Whoever frees one holds it alone, from reading its references until it is gone.

use std::{collections::BTreeMap, time::Duration};

use cobble_host::DiskError;
use cobble_model::{
    BLOCK_SIZE, BlockHash, BlockRef, PartitionId,
    mutation::{self, Limit},
};
use cobble_peers::rpc::Refusal;
use parking_lot::Mutex;
use tokio::{
    sync::{RwLock, RwLockReadGuard, RwLockWriteGuard},
    time::Instant,
};

use super::format::Verified;
use crate::{Blocks, calls::Condition};

/// Blocks that may wait for the disks: three seconds of the fastest line. Beyond it they are refused.
const MAX_WAITING_BYTES: usize = 64 * BLOCK_SIZE;
/// Small blocks are as many seeks as large ones. With this many under way, and the oldest for this long, more are
/// refused.
const LONG_QUEUE: (usize, Duration) = (32, Duration::from_millis(700));
/// Damaged blocks that are remembered until they are replaced, in 4 MB. The next scrub finds any others again.
const MAX_DAMAGED: Limit = Limit::new(65_536, 2);
/// A measured disk time is forgotten after this, so that a node which gateways avoid gets another chance.
const DISK_TIME_LIFE: Duration = Duration::from_secs(10);

pub(crate) struct Holdings {
    /// By the first byte of the hash. Freeing never waits for one, so several may be pinned in any order.
    locks: [RwLock<()>; 256],
    damaged: Mutex<BTreeMap<(PartitionId, BlockHash), BlockDamage>>,
    load: Mutex<Load>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BlockDamage {
    WrongBytes,
    /// The next attempt may succeed.
    Unreadable,
}

#[derive(Default)]
struct Load {
    /// When each operation under way began, the oldest first.
    under_way: BTreeMap<u64, Instant>,
    next_number: u64,
    bytes: usize,
    /// The smoothed time of an operation, and when the last one ended.
    recent: Option<(Duration, Instant)>,
}

/// An operation on the disks, from when it is admitted until it is dropped.
pub(crate) struct DiskPermit<'a> {
    load: &'a Mutex<Load>,
    number: u64,
    bytes: usize,
}

impl Default for Holdings {
    fn default() -> Self {
        Self { locks: std::array::from_fn(|_| RwLock::new(())), damaged: Mutex::default(), load: Mutex::default() }
    }
}

impl Holdings {
    pub(crate) async fn pin(&self, hash: BlockHash) -> Option<RwLockReadGuard<'_, ()>> {
        if mutation::rule("block_lock") { Some(self.locks[usize::from(hash.0[0])].read().await) } else { None }
    }

    pub(crate) fn try_hold_alone(&self, hash: BlockHash) -> Option<RwLockWriteGuard<'_, ()>> {
        self.locks[usize::from(hash.0[0])].try_write().ok()
    }

    pub(crate) fn is_damaged(&self, partition: PartitionId, hash: BlockHash) -> bool {
        self.damaged.lock().contains_key(&(partition, hash))
    }

    pub(crate) fn take_permit(&self, bytes: usize) -> Result<DiskPermit<'_>, Refusal> {
        let mut load = self.load.lock();
        if load.bytes.saturating_add(bytes) > MAX_WAITING_BYTES {
            return Err(Refusal::Busy);
        }
        let number = load.next_number;
        (load.next_number, load.bytes) = (number + 1, load.bytes + bytes);
        load.under_way.insert(number, Instant::now());
        Ok(DiskPermit { load: &self.load, number, bytes })
    }

    pub(super) fn has_long_queue(&self) -> bool {
        let under_way = &self.load.lock().under_way;
        under_way.len() >= LONG_QUEUE.0 && under_way.values().next().is_some_and(|began| began.elapsed() > LONG_QUEUE.1)
    }

    pub(crate) fn disk_time(&self) -> Duration {
        let load = self.load.lock();
        load.recent_time().max(load.under_way.values().next().map(Instant::elapsed)).unwrap_or_default()
    }

    /// For an operation that needed no permit.
    pub(crate) fn note_disk_time(&self, took: Duration) {
        self.load.lock().note(took);
    }
}

impl Load {
    fn note(&mut self, took: Duration) {
        self.recent = Some((self.recent_time().map_or(took, |time| (time * 3 + took) / 4), Instant::now()));
    }

    fn recent_time(&self) -> Option<Duration> {
        self.recent.filter(|(_, at)| at.elapsed() < DISK_TIME_LIFE).map(|(time, _)| time)
    }
}

impl Drop for DiskPermit<'_> {
    fn drop(&mut self) {
        let mut load = self.load.lock();
        let took = load.under_way.remove(&self.number).map(|began| began.elapsed()).unwrap_or_default();
        load.bytes -= self.bytes;
        load.note(took);
    }
}

impl Blocks {
    /// Bytes that blocks take on this node's disks.
    pub fn stored_bytes(&self) -> u64 {
        self.disk.space().used
    }

    pub(crate) fn condition(&self) -> Condition {
        let room = self.table.room();
        Condition {
            disk_time: self.holdings.disk_time(),
            full: !room.takes_blocks(),
            fill: (room.used() / ((room.used() + room.for_blocks()) / 100).max(1)).min(100) as u8,
            overloaded: room.for_blocks() < room.blocks.used / 20 || self.backlog.is_behind(),
        }
    }

    /// Whether the block is synced here, and not known to be damaged.
    pub(crate) async fn holds(&self, block: &BlockRef) -> bool {
        !self.holdings.is_damaged(block.partition, block.hash) && self.has_block(block).await == Some(true)
    }

    /// `None` if the disk cannot tell for now. Others must then not conclude that the block is lost.
    pub(crate) async fn has_block(&self, block: &BlockRef) -> Option<bool> {
        let damage = self.holdings.damaged.lock().get(&(block.partition, block.hash)).copied();
        let has = match damage {
            Some(BlockDamage::WrongBytes) => Some(false),
            Some(BlockDamage::Unreadable) => self.read_own(block.partition, block.hash).await.map(|_| true),
            None => match self.disk.has(block.partition, block.hash).await {
                Ok(has) => Some(has),
                Err(DiskError::Busy | DiskError::Hung) => None,
                // Only this node reports a copy that it has lost, and nobody who was told "cannot tell" will read it.
                Err(_) => self.read_own(block.partition, block.hash).await.map(|_| true),
            },
        };
        has.or((!mutation::rule("unreadable_is_not_absent")).then_some(false))
    }

    /// A sound copy needs none, since it takes the place of the damaged one.
    pub(crate) fn needs_room(&self, partition: PartitionId, hash: BlockHash) -> bool {
        !(self.holdings.is_damaged(partition, hash) && mutation::rule("mending_needs_no_room"))
    }

    /// Stores a block. The caller has pinned it.
    pub(crate) async fn keep_block(&self, partition: PartitionId, block: &Verified) -> Result<(), Refusal> {
        if self.table.room().capacity_for_blocks() < block.stored.len() as u64 && self.needs_room(partition, block.hash)
        {
            return Err(Refusal::DiskFull);
        }
        self.disk.put(partition, block.hash, block.stored.clone()).await?;
        self.holdings.damaged.lock().remove(&(partition, block.hash));
        Ok(())
    }

    /// Deletes a block. The caller holds it alone.
    pub(crate) async fn discard_block(&self, partition: PartitionId, hash: BlockHash) -> Result<(), Refusal> {
        self.disk.remove(partition, hash).await?;
        self.holdings.damaged.lock().remove(&(partition, hash));
        self.backlog.count(|totals| totals.freed += 1);
        Ok(())
    }

    /// Reads and checks a block. A damaged one counts as missing from then on, and so is fetched again.
    pub(crate) async fn read_own(&self, partition: PartitionId, hash: BlockHash) -> Option<Verified> {
        let read = match self.disk.get(partition, hash).await {
            Ok(Some(stored)) => self.verify_block(hash, stored).await.map(Some).ok_or(BlockDamage::WrongBytes),
            Ok(None) => Ok(None),
            Err(DiskError::Busy) => return None,
            Err(DiskError::Corrupt(_)) => Err(BlockDamage::WrongBytes),
            // Its own sector may be what stalls the disk, and would do so at every read.
            Err(DiskError::Hung) => Err(BlockDamage::Unreadable),
            // What the store does not claim to have is missing already.
            Err(_) if !self.lists(partition, hash).await => return None,
            Err(_) => Err(BlockDamage::Unreadable),
        };
        let mut damaged = self.holdings.damaged.lock();
        match read {
            Ok(_) if damaged.remove(&(partition, hash)).is_some() => self.backlog.audit_soon(partition),
            Ok(_) => {}
            Err(damage) => {
                let has_room = damaged.len() < MAX_DAMAGED.get();
                if has_room && damaged.insert((partition, hash), damage).is_none() {
                    tracing::warn!("block {hash} is damaged on this node's disk, and will be fetched again");
                    self.backlog.found_damage(partition);
                }
            }
        }
        read.ok().flatten()
    }

    async fn lists(&self, partition: PartitionId, hash: BlockHash) -> bool {
        let blocks = &self.disk;
        match blocks.has(partition, hash).await {
            Ok(has) => has,
            Err(_) => blocks.list(partition).await.is_ok_and(|listed| listed.contains(&hash)),
        }
    }

    pub(crate) async fn serve_block(&self, block: BlockRef) -> Result<Option<Verified>, Refusal> {
        if self.holdings.has_long_queue() {
            return Err(Refusal::Busy);
        }
        let _turn = self.holdings.take_permit(block.len as usize)?;
        let found = self.read_own(block.partition, block.hash).await;
        if found.is_none() {
            self.backlog.expect(block, self.peers.now().micros());
        }
        Ok(found)
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_of_blocks_is_long_only_if_many_wait_and_have_done_so_for_a_while() {
    let holdings = Holdings::default();
    let mut turns: Vec<_> = (0..LONG_QUEUE.0).map(|_| holdings.take_permit(20_000).unwrap()).collect();
    assert!(!holdings.has_long_queue(), "a burst may queue");
    tokio::time::advance(LONG_QUEUE.1 * 2).await;
    assert!(holdings.has_long_queue());
    turns.pop();
    assert!(!holdings.has_long_queue(), "a few slow ones are no queue");
    assert_eq!(holdings.take_permit(MAX_WAITING_BYTES).err(), Some(Refusal::Busy));
    turns.clear();
    assert!(holdings.take_permit(MAX_WAITING_BYTES).is_ok());
}
