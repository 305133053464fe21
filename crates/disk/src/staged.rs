//! Staging small blocks as rows, so that they share the rows' syncs.
//!
//! A sync of a pack costs a spinning disk four operations or more, whatever it carries, and at the peak a node takes a
//! dozen small blocks a second. So such a block first becomes a row, in a commit that was due anyway, and stays in
//! memory. Every two seconds all of them go into the packs with one sync, and on a strained disk less often.
//!
//! Invariant: a block's row is deleted only once a pack holds the block.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{
    BlockStore, DiskError, Rows, Scan, Space,
    disk::{DiskFuture, DiskHealth},
};
use cobble_model::{BlockHash, PartitionId};
use futures::{FutureExt, future::ready};
use parking_lot::Mutex;
use tokio::sync::{RwLock, Semaphore};

use crate::{BlockDisks, RocksStore, rows::STAGED_TABLE, vfs::ERRORS_PASS_WITHIN};

/// Larger blocks are rare at the peak, and are not worth writing twice.
const LARGEST: usize = 64 << 10;
/// But a strained disk lacks operations and not bandwidth. Preparing this much of a log and writing it takes it 9 ms, and
/// a sync of a pack over 30.
const LARGEST_UNDER_STRAIN: usize = 512 << 10;
/// Beyond it blocks go straight into the packs. Half of it is some seconds of the peak, and calls for a move.
const MAX_BYTES: usize = 8 << 20;
/// Each may hold a thread while it waits for its commit, and a hung disk must leave threads for the others.
const MAX_COMMITTING: usize = 128;
const MOVE_EVERY: Duration = Duration::from_secs(2);
/// A strained disk skips up to this many moves in a row.
const MOST_SKIPPED: usize = 7;

type StagedName = (PartitionId, BlockHash);

#[derive(Clone)]
pub struct StagedBlocks {
    rows: Arc<RocksStore>,
    packs: Arc<BlockDisks>,
    /// Those whose rows are synced, with the sum of their lengths.
    staged: Arc<Mutex<(BTreeMap<StagedName, Bytes>, usize)>>,
    /// Shared by puts. Whoever deletes rows holds it alone, so that it cannot delete one that was just written again.
    deleting_rows: Arc<RwLock<()>>,
    /// Held from copying a staged block into a pack until it is unstaged, and by whoever removes a staged block.
    moving: Arc<tokio::sync::Mutex<()>>,
    committing: Arc<Semaphore>,
}

fn row_key((partition, hash): StagedName) -> Bytes {
    [&[STAGED_TABLE], &partition.0.to_be_bytes()[..], &hash.0].concat().into()
}

fn name_in(key: &[u8]) -> Option<StagedName> {
    let (partition, hash) = key.get(1..)?.split_first_chunk()?;
    Some((PartitionId(u16::from_be_bytes(*partition)), BlockHash(hash.try_into().ok()?)))
}

impl StagedBlocks {
    /// A block whose row is damaged is missing from here on, and the node fetches it again like any other.
    pub async fn open(rows: Arc<RocksStore>, packs: Arc<BlockDisks>) -> Result<Self, DiskError> {
        let this = Self {
            rows,
            packs,
            staged: Arc::default(),
            deleting_rows: Arc::default(),
            moving: Arc::default(),
            committing: Semaphore::new(MAX_COMMITTING).into(),
        };
        let (mut from, until) = (Bytes::from_static(&[STAGED_TABLE]), Bytes::from_static(&[STAGED_TABLE + 1]));
        let mut has_waited = false;
        loop {
            let next = Scan { from: from.clone(), until: until.clone(), max_rows: 1, max_bytes: usize::MAX };
            let key = match this.rows.scan(next).await.map(|mut rows| rows.pop()) {
                Ok(None) => return Ok(this),
                Ok(Some((key, bytes))) => {
                    name_in(&key).into_iter().for_each(|name| this.set(name, Some(bytes.clone())));
                    key
                }
                // The block may have no other copy.
                Err(DiskError::BadValue(_)) if !std::mem::replace(&mut has_waited, true) => {
                    tokio::time::sleep(ERRORS_PASS_WITHIN).await;
                    continue;
                }
                Err(DiskError::BadValue(key)) => {
                    let _ = this.rows.commit_along(vec![(key.clone(), None)]).await;
                    key
                }
                Err(error) => return Err(error),
            };
            from = [&key[..], &[0]].concat().into();
        }
    }

    /// Runs for as long as the node does. What a full or failing disk does not take waits for the next round.
    pub async fn keep_moving(self) {
        loop {
            for _ in 0..=MOST_SKIPPED {
                tokio::time::sleep(MOVE_EVERY).await;
                if !self.packs.is_strained() || self.staged.lock().1 >= MAX_BYTES / 2 {
                    break;
                }
            }
            let _ = self.move_into_packs().await;
        }
    }

    pub async fn move_into_packs(&self) -> Result<(), DiskError> {
        let _moving = self.moving.lock().await;
        let blocks = self.staged.lock().0.clone();
        let puts = Vec::from_iter(blocks.iter().map(|(&(partition, hash), bytes)| (partition, hash, bytes.clone())));
        let outcomes = self.packs.put_all(&puts).await;
        let moved = blocks.into_iter().zip(&outcomes).filter_map(|(block, outcome)| outcome.is_ok().then_some(block));
        self.unstage(moved.collect()).await?;
        outcomes.into_iter().collect()
    }

    /// Forgets those of the blocks that have not been replaced since.
    async fn unstage(&self, mut blocks: Vec<(StagedName, Bytes)>) -> Result<(), DiskError> {
        if blocks.is_empty() {
            return Ok(());
        }
        let alone = self.deleting_rows.write().await;
        blocks.retain(|(name, bytes)| self.held(*name).as_ref() == Some(bytes));
        blocks.iter().for_each(|(name, _)| self.set(*name, None));
        // Commits keep the order of these calls, so later puts need not wait for this one.
        let deleted = self.rows.commit_along(blocks.iter().map(|(name, _)| (row_key(*name), None)).collect());
        drop(alone);
        // Rows that stay must be known, or nothing would ever delete them.
        deleted.await.inspect_err(|_| {
            let stayed = blocks.into_iter().filter(|(name, _)| self.held(*name).is_none());
            stayed.for_each(|(name, bytes)| self.set(name, Some(bytes)));
        })
    }

    fn held(&self, name: StagedName) -> Option<Bytes> {
        self.staged.lock().0.get(&name).cloned()
    }

    fn set(&self, name: StagedName, bytes: Option<Bytes>) {
        let (blocks, total) = &mut *self.staged.lock();
        *total += bytes.as_ref().map_or(0, Bytes::len);
        let before = match bytes {
            Some(bytes) => blocks.insert(name, bytes),
            None => blocks.remove(&name),
        };
        *total -= before.map_or(0, |before| before.len());
    }

    async fn stage(&self, name: StagedName, bytes: &Bytes) -> bool {
        let total = self.staged.lock().1 + bytes.len();
        let largest = if self.packs.is_strained() { LARGEST_UNDER_STRAIN } else { LARGEST };
        if bytes.len() > largest || total > MAX_BYTES || total as u64 > self.packs.space().free {
            return false;
        }
        let (this, bytes, turn) = (self.clone(), bytes.clone(), self.committing.clone().acquire_owned().await);
        // In a task, so that the row is noted even if the caller goes away.
        let staging = tokio::spawn(async move {
            let (_turn, _shared) = (turn, this.deleting_rows.read().await);
            let committed = this.rows.commit_along(vec![(row_key(name), Some(bytes.clone()))]).await;
            committed.inspect(|()| this.set(name, Some(bytes))).is_ok()
        });
        staging.await.unwrap_or(false)
    }

    /// For a change to the packs that a staged copy would hide.
    async fn without_staged(self, name: StagedName, change: DiskFuture<()>) -> Result<(), DiskError> {
        let Some(staged) = self.held(name) else { return change.await };
        let _moving = self.moving.lock().await;
        change.await?;
        self.unstage(vec![(name, staged)]).await
    }
}

impl BlockStore for StagedBlocks {
    fn put(&self, partition: PartitionId, hash: BlockHash, bytes: Bytes) -> DiskFuture<()> {
        let this = self.clone();
        Box::pin(async move {
            if this.stage((partition, hash), &bytes).await {
                return Ok(());
            }
            let put = this.packs.put(partition, hash, bytes);
            this.without_staged((partition, hash), put).await
        })
    }

    fn get(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<Option<Bytes>> {
        match self.held((partition, hash)) {
            Some(bytes) => ready(Ok(Some(bytes))).boxed(),
            None => self.packs.get(partition, hash),
        }
    }

    fn has(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<bool> {
        match self.held((partition, hash)) {
            Some(_) => ready(Ok(true)).boxed(),
            None => self.packs.has(partition, hash),
        }
    }

    fn remove(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<()> {
        self.clone().without_staged((partition, hash), self.packs.remove(partition, hash)).boxed()
    }

    fn list(&self, partition: PartitionId) -> DiskFuture<Vec<BlockHash>> {
        // The staged ones first, so that one that moves meanwhile is seen twice rather than not at all.
        let all = (partition, BlockHash([0; 32]))..=(partition, BlockHash([u8::MAX; 32]));
        let mut hashes: Vec<_> = self.staged.lock().0.range(all).map(|(&(_, hash), _)| hash).collect();
        let packed = self.packs.list(partition);
        Box::pin(async move {
            hashes.extend(packed.await?);
            hashes.sort_unstable();
            hashes.dedup();
            Ok(hashes)
        })
    }

    fn space(&self) -> Space {
        let (packs, staged) = (self.packs.space(), self.staged.lock().1 as u64);
        Space { used: packs.used + staged, free: packs.free.saturating_sub(staged) }
    }

    fn health(&self) -> DiskHealth {
        self.packs.health()
    }

    fn surprises(&self) -> u64 {
        self.packs.surprises()
    }
}
