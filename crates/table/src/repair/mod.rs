//! Anti-entropy: replicas find their differences, and each pulls what it lacks.
//!
//! Invariant: a backlog is a difference between replicas, never a queue in memory. A replica that missed writes pulls
//! them, at its own pace, and nobody keeps anything for it meanwhile.
//!
//! - An [`anti_entropy`] session with a peer finds the shared partitions that differ. A [`round`] then has that
//!   [`source`] take a snapshot, and makes one [`pull`] for each partition, as fast as the line allows.
//! - A pull fetches each span that differs as a [`stream`] of pages. For a join, the other owners [`prefetch`] too.
//! - After an outage, filling the [`gaps`] comes first, and leaves little for that to find.
//! - Each partition comes from the one source that [`claims`] it. Their [`paces`] decide when another takes over.
//! - Finished pulls raise the [`watermarks`], below which tombstones are purged.

pub(crate) mod anti_entropy;
mod apply;
mod backlog;
pub(crate) mod calls;
mod claims;
mod gaps;
mod late;
pub(crate) mod leftovers;
mod overwrites;
mod paces;
mod prefetch;
pub(crate) mod pull;
pub(crate) mod round;
pub(crate) mod source;
mod span_queue;
mod stream;
mod uncompared;
mod watermarks;

use std::{collections::BTreeMap, time::Duration};

use cobble_model::{
    Epoch, Key, NodeId, PartitionId,
    mutation::{Limit, rule},
};
use cobble_peers::{
    lines::MAX_PAGE,
    rpc::{Refusal, Router},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::{
    Table,
    replica::{Txn, rows},
};

pub use backlog::EntryBacklog;
#[cfg(feature = "fuzz")]
pub use calls::fuzz_packed;

/// The most that is read of a partition at a time.
pub(crate) const PAGE_BYTES: Limit = Limit::new(MAX_PAGE, 3000);
/// Entries in one change, which then holds up members' writes by a few milliseconds at most.
pub(crate) const ENTRIES_PER_CHANGE: Limit = Limit::new(1024, 6);
/// Repair's entries that may wait for the writer: a change being synced, and one ready to follow it.
const WAITING_ENTRIES: usize = 2 * ENTRIES_PER_CHANGE.real;
/// A smaller change counts as this many, so that repair takes at most 128 places in the writer's queue, or 256.
const SMALLEST_CHANGE: usize = 16;
/// A page takes several times the memory once it is unpacked, so it stays packed until the writer is nearly ready.
const UNPACKED_BYTES: usize = 4 * MAX_PAGE;
/// On a slow disk both bounds are so many times higher. A commit there takes 30 ms or more, however little it holds.
const MORE_IF_SLOW: usize = 2;
/// Each page that is being packed or unpacked takes a thread, which keeps a megabyte or so for as long as it lives.
const PAGES_AT_WORK: usize = 4;
/// A pull is given up once its source has been away at this many looks in a row, a second apart.
const AWAY_LOOKS: u32 = 2;

pub(crate) struct Repair {
    pub(crate) anti_entropy: anti_entropy::AntiEntropy,
    pub(crate) snapshots: source::Snapshots,
    claims: claims::Claims,
    pub(crate) paces: paces::Paces,
    laggards: round::Laggards,
    /// Until when joins and mirrors rest, unless the disk gets room.
    joins_rest_until: Mutex<Option<Instant>>,
    resolved_watermarks: watermarks::ResolvedWatermarks,
    fills: gaps::Fills,

    pub(crate) backlog: backlog::RepairBacklog,
    late: late::LateEntries,
    /// The latest placement with a stand-in under which each partition has caught up.
    beside_stand_ins: Mutex<BTreeMap<PartitionId, Epoch>>,
    writer_turns: Semaphore,
    unpacked_bytes: Semaphore,
    page_turns: Semaphore,
}

impl Repair {
    pub(crate) fn new() -> Self {
        Self {
            anti_entropy: Default::default(),
            snapshots: Default::default(),
            claims: Default::default(),
            paces: Default::default(),
            laggards: Default::default(),
            joins_rest_until: Default::default(),
            resolved_watermarks: Default::default(),
            fills: Default::default(),
            backlog: Default::default(),
            late: Default::default(),
            beside_stand_ins: Default::default(),
            writer_turns: Semaphore::new(WAITING_ENTRIES * MORE_IF_SLOW),
            unpacked_bytes: Semaphore::new(UNPACKED_BYTES * MORE_IF_SLOW),
            page_turns: Semaphore::new(PAGES_AT_WORK),
        }
    }
}

pub(crate) fn routes(router: &mut Router<Table>) {
    anti_entropy::routes(router);
    gaps::routes(router);
    source::routes(router);
}

impl Table {
    /// This replica has all that a peer had `at` that moment.
    fn caught_up(&self, partition: PartitionId, at: Instant) {
        self.repair.backlog.caught_up(partition);
        self.repair.late.caught_up(partition, at);
        if let Some(since) = self.may_lack_references_since(partition) {
            self.observer.partition_taken_over(partition);
            self.repair.beside_stand_ins.lock().insert(partition, since);
        }
    }

    /// The epoch of the partition's placement, if that has a stand-in and this replica has not caught up under it. The absent
    /// node may have had the second copy of a block of which this one has never heard.
    pub fn may_lack_references_since(&self, partition: PartitionId) -> Option<Epoch> {
        let since = self.replica.state().placement(partition).filter(|it| !it.stand_ins.is_empty())?.since;
        let has_caught_up = self.repair.beside_stand_ins.lock().get(&partition) == Some(&since);
        (!has_caught_up && rule("replica_beside_a_stand_in_doubts_its_blocks")).then_some(since)
    }

    /// Changes the replica without crowding members' writes out of the writer's queue.
    pub async fn update_in_background<R: Send + 'static>(
        &self,
        keys: Vec<Key>,
        change: impl FnOnce(&mut Txn) -> R + Send + 'static,
    ) -> Result<R, Refusal> {
        // The heads are then in memory, and neither the writer nor members' lookups wait behind their seeks.
        let _ = rows::heads(&*self.replica.store.background(), &keys).await;
        let entries = keys.len().clamp(SMALLEST_CHANGE, ENTRIES_PER_CHANGE.real);
        let _turn = self.repair.writer_turns.acquire_many(self.permits_for(entries)).await;
        self.replica.update(keys, change).await
    }

    fn permits_for(&self, amount: usize) -> u32 {
        (if self.replica.store.is_slow() { amount } else { amount * MORE_IF_SLOW }) as u32
    }

    /// Resolves once a peer is away, so that a pull need not sit out the time limits of its calls.
    pub(crate) async fn until_away(&self, peer: NodeId) {
        let mut looks = 0;
        while looks < AWAY_LOOKS {
            sleep(Duration::from_secs(1)).await;
            looks = if self.peers.is_away(peer) { looks + 1 } else { 0 };
        }
    }

    async fn work_on_page<R: Send + 'static>(&self, work: impl FnOnce() -> R + Send + 'static) -> Option<R> {
        self.peers.cpu.turn_of_repair().await;
        let _turn = self.repair.page_turns.acquire().await;
        self.peers.compute(work).await
    }
}
