//! The two stores on a node's disks: ordered rows, and blocks.
//!
//! # Damage to rows
//!
//! A failed checksum and an unreadable sector are both damage. A store never hides it: no read returns a wrong value,
//! or leaves out a row, because of it. It shows in one of three ways.
//!
//! 1. The value of one row of [`LARGE_TABLE`] fails, and its key is known: [`DiskError::BadValue`]. Every other row
//!    stays readable, commits go on, and writing or deleting the row cures it. The store itself never drops the row.
//! 2. Anything else fails reads, and perhaps commits, until the store has been salvaged and opened again. It then
//!    holds all that was readable, and lists in [`LOST_TABLE`] the ranges of keys that were not.
//! 3. The store opens as it was after some earlier commit. Peers notice, as they do with a restored backup.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{BlockHash, Format, PartitionId, format::Undecodable};
use futures::future::BoxFuture;

#[derive(Clone, Debug, thiserror::Error)]
pub enum DiskError {
    #[error("the disk is full")]
    Full,
    /// A read was turned away, because too many others were waiting. It says nothing about the data.
    #[error("the disk has more reads waiting than it can serve")]
    Busy,
    #[error("stored data is damaged: {0}")]
    Corrupt(String),
    /// One row's value is damaged, and this is its key. A scan fails with the first such row that it would have
    /// returned.
    #[error("the value of a row is damaged")]
    BadValue(Bytes),
    /// Damage to these rows is still being repaired. Only a replica returns this, never a store.
    #[error("stored data was damaged, and has yet to be mended")]
    Unproven,
    /// No store says this either, but a node that finds at its start that a newer release has used the store.
    #[error("the data has format {0}, which this node cannot read: install the newer release again")]
    NewerFormat(Format),
    /// Nor this.
    #[error(
        "the data has format {0}, which is too old for this release. Nothing is lost: install the releases one at a \
         time, up to 0.5, and this one only once `cobble status` on this node says that format 9 is in force"
    )]
    OlderFormat(Format),
    /// Nor this. With the wrong number, a node would look for every name in another partition than the others do.
    #[error(
        "the cluster has {of_layout} partitions, and cobble.toml says {of_settings}: put `partitions = {of_layout}` there"
    )]
    WrongPartitions { of_layout: usize, of_settings: u16 },
    /// A folder of blocks is another node's or another cluster's, and this says how.
    #[error("{NOT_ITS_OWN}: {0}")]
    NotItsOwn(String),
    /// The disk has kept some work waiting for [`HUNG_AFTER`]. A change that fails so may yet take effect, but only
    /// before the disk takes any other.
    #[error("it has hung, with no answer for {} s", HUNG_AFTER.as_secs())]
    Hung,
    #[error("the disk failed: {0}")]
    Io(String),
}

impl From<Undecodable> for DiskError {
    fn from(error: Undecodable) -> Self {
        Self::Corrupt(error.to_string())
    }
}

/// How [`DiskError::NotItsOwn`] begins, for those who get only its text.
pub const NOT_ITS_OWN: &str = "it is not this node's, and is left untouched";

/// A disk that takes longer than this for one read, write or sync counts as failed until it answers again.
pub const HUNG_AFTER: Duration = Duration::from_secs(10);

pub type DiskFuture<T> = BoxFuture<'static, Result<T, DiskError>>;

/// A row's key and value. The key's first byte names its table, and the store may keep tables apart.
pub type Row = (Bytes, Bytes);

/// The first byte of the one table whose rows are large (up to tens of KiB) and mostly written in key order.
pub const LARGE_TABLE: u8 = b'v';

/// The first byte of the table that repeats the head of each large row.
pub const SMALL_TABLE: u8 = b'e';

/// The key of the small row that goes with a large one: the same partition and name, without the stamp between them.
pub fn small_row_of(large: &[u8]) -> Option<Vec<u8>> {
    let [LARGE_TABLE, high, low, rest @ ..] = large else { return None };
    Some([&[SMALL_TABLE, *high, *low], rest.get(16..)?].concat())
}

/// The first byte of the table in which a salvage lists what it could not read. Each row is a range within one table:
/// the rest of its key is the first key, and its value is the end, exclusive. The rows in such a range may be missing,
/// out of date, or back from deletion. The store reads and writes them as usual, and its user deletes the record.
pub const LOST_TABLE: u8 = b'!';

/// A range of rows within one table, in key order. A scan returns at least one row unless the range is empty.
#[derive(Clone, Debug)]
pub struct Scan {
    pub from: Bytes,
    /// Exclusive.
    pub until: Bytes,
    pub max_rows: usize,
    /// The scan stops after the row that reaches this many bytes of keys and values.
    pub max_bytes: usize,
}

/// Given a row's key and value, a later key before which no further row is of use.
pub type Leap = Arc<dyn Fn(&[u8], &[u8]) -> Option<Bytes> + Send + Sync>;

/// Reading rows. Only what has been synced is ever visible. A read whose future is dropped leaves the disk's queue.
pub trait Rows: Send + Sync + 'static {
    /// The values of `keys`, in order. On a [`Store`], each may be read at a different moment.
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>>;

    /// Rows as they were at one moment.
    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>>;

    /// A scan of small rows that may leave out those which `leap` passes over, or may not.
    fn scan_leaping(&self, scan: Scan, _leap: Leap) -> DiskFuture<Vec<Row>> {
        self.scan(scan)
    }

    /// The same rows, for work that no member waits for. Such reads yield to members' reads, but always get a small
    /// share of the disk. They leave the caches alone, and are never turned away as [`DiskError::Busy`].
    fn background(&self) -> Arc<dyn Rows>;
}

/// Changes that take effect together: first the ranges are erased, then the rows are applied in order.
#[derive(Debug, Default)]
pub struct Batch {
    /// Each from its first key up to but not including its second, within one table.
    pub erase: Vec<(Bytes, Bytes)>,
    /// `None` deletes the row.
    pub rows: Vec<(Bytes, Option<Bytes>)>,
}

pub trait Store: Rows {
    /// About how many bytes of disk the rows take, without what a log holds only for a moment. Answered from memory.
    fn size(&self) -> u64;

    /// How many more bytes new objects may take on the rows' disk. Deletions may go beyond it.
    fn free(&self) -> u64 {
        u64::MAX
    }

    /// The free bytes of that disk, its reserve included.
    fn available(&self) -> u64 {
        u64::MAX
    }

    /// Whether [`LOST_TABLE`] may have rows. Answered from memory.
    fn may_have_losses(&self) -> bool {
        true
    }

    /// Whether the last commit failed, or the disk is dead, hung or read-only.
    fn is_failing(&self) -> bool {
        false
    }

    /// Whether the disk is dead, hung or read-only. Unlike [`Self::is_failing`], a lack of room never causes this.
    fn is_dead(&self) -> bool {
        false
    }

    /// Gives back the space of deleted rows now, if the store would otherwise wait for more writes.
    fn reclaim(&self) -> DiskFuture<()> {
        Box::pin(async { Ok(()) })
    }

    /// Applies the batch atomically. It is synced before any reader sees it, and before the future resolves. After an
    /// error no reader sees it, though it may turn out to have been applied after a restart.
    fn commit(&self, batch: Batch) -> DiskFuture<()>;

    /// A view that later commits do not change.
    fn snapshot(&self) -> Arc<dyn Rows>;

    /// The row's value, if there is one and it can be had from memory.
    fn get_cached(&self, key: &[u8]) -> Option<Bytes>;

    /// Brings rows into memory, so that a read of them soon after needs no seek. It fails only as [`DiskError::Busy`].
    fn preload(&self, _keys: Vec<Bytes>) -> DiskFuture<()> {
        Box::pin(async { Ok(()) })
    }

    /// How long a member's read of a large row that is not in memory would now take, with its time in the queue.
    fn wait(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether its disk has lately been too slow to sync each change at once.
    fn is_slow(&self) -> bool {
        false
    }

    /// What the next commit should wait for, so that syncs leave a slow disk time for its other work. One that
    /// `is_pressing` waits only for the reads that members are waiting for now.
    fn rest_before_sync(&self, _is_pressing: bool) -> Option<Rest> {
        None
    }
}

/// It ends when a sync is due.
pub type Rest = BoxFuture<'static, ()>;

#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// Bytes that blocks take.
    pub used: u64,
    /// Bytes that the disks still have.
    pub free: u64,
}

/// How many of a node's data disks are in each state. A sound disk that is being drained is in none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskHealth {
    /// Those that take blocks, or are only full.
    pub working: usize,
    /// Those that are dead, hung, read-only, not mounted or not this node's.
    pub failed: usize,
    /// Those of the failed ones that have hung.
    pub hung: usize,
    /// Whether new blocks can only go to a disk that takes seconds for each write.
    pub crawls: bool,
}

impl DiskHealth {
    /// Whether a disk has hung, and no other can take its blocks.
    pub fn is_stalled(self) -> bool {
        self.working == 0 && self.hung > 0
    }
}

/// Stores blocks as given. Hashing and compression are the caller's business.
pub trait BlockStore: Send + Sync + 'static {
    /// Replaces any block of that name. Resolves once the block would survive a power cut.
    fn put(&self, partition: PartitionId, hash: BlockHash, bytes: Bytes) -> DiskFuture<()>;

    fn get(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<Option<Bytes>>;

    /// Whether the block is there and synced, without reading it. `false` is certain: a store that cannot tell fails.
    fn has(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<bool>;

    fn remove(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<()>;

    /// Leaves out what lies on a disk that has failed, so that it is fetched again.
    fn list(&self, partition: PartitionId) -> DiskFuture<Vec<BlockHash>>;

    /// Leaves out the disks that cannot be read.
    fn space(&self) -> Space;

    /// Answered from memory.
    fn health(&self) -> DiskHealth;

    /// A counter that rises whenever blocks may have vanished or appeared by themselves, as when a disk fails or
    /// returns.
    fn surprises(&self) -> u64;
}
