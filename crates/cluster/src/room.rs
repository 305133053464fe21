//! What a node still has room for.
//!
//! Invariant: a node that is full refuses only what adds to members' data. It goes on reading, deleting and keeping
//! its own books, out of the reserve that the disks leave.
//!
//! Blocks are refused first, since they can go to other nodes. An object's entry has nowhere else to go.

use std::{sync::Arc, time::Duration};

use cobble_host::Space;
use cobble_model::{BLOCK_SIZE, Entry, Key, Kind, probe::rule};
use tokio::time::{Instant, sleep};

use crate::{Cluster, rpc::Refusal};

/// Blocks leave one part in this many of the capacity to entries. At Cobblenet, entries take about one in a hundred.
const ENTRIES_SHARE: u64 = 50;
const RECLAIM_PAUSE: Duration = Duration::from_secs(2);
/// Reclaiming rests this many times as long as it took.
const REST_FACTOR: u32 = 9;

#[derive(Clone, Copy, Debug)]
pub struct Room {
    capacity: u64,
    rows: Space,
    pub(crate) blocks: Space,
}

impl Room {
    pub fn used(self) -> u64 {
        self.rows.used + self.blocks.used
    }

    fn blocks_share(self) -> u64 {
        self.capacity - self.capacity / ENTRIES_SHARE
    }

    pub(crate) fn capacity_for_blocks(self) -> u64 {
        self.blocks_share().saturating_sub(self.used())
    }

    pub(crate) fn for_blocks(self) -> u64 {
        self.capacity_for_blocks().min(self.blocks.free)
    }

    pub(crate) fn takes_blocks(self) -> bool {
        self.for_blocks() >= BLOCK_SIZE as u64
    }

    /// Entries keep their share even where the capacity was lowered under the blocks that are there.
    pub(crate) fn takes_objects(self) -> bool {
        self.rows.free > 0 && self.rows.used + self.blocks.used.min(self.blocks_share()) < self.capacity
    }

    pub(crate) fn beyond_capacity(self) -> Self {
        Self { capacity: u64::MAX, ..self }
    }

    pub(crate) fn admit(self, key: &Key, entry: &Entry) -> Result<(), Refusal> {
        let adds_data = entry.content.is_some() && key.kind().0 >= Kind::OBJECT.0;
        if adds_data && !self.takes_objects() && rule("entries_heed_room") { Err(Refusal::DiskFull) } else { Ok(()) }
    }
}

impl Cluster {
    pub fn room(&self) -> Room {
        let rows = Space { used: self.host.store.size(), free: self.host.store.free() };
        Room { capacity: self.settings.capacity, rows, blocks: self.host.blocks.space() }
    }
}

/// A store gives back the space of deleted rows as it takes new ones, which a full node does not.
pub(crate) async fn reclaim_while_full(cluster: Arc<Cluster>) {
    // The position before the last attempt, if that left nothing more to gain.
    let mut exhausted_at = None;
    loop {
        sleep(RECLAIM_PAUSE).await;
        let (position, before) = (cluster.replica.position(), cluster.room());
        if before.takes_objects() || exhausted_at == Some(position) {
            continue;
        }
        let began = Instant::now();
        let is_exhausted = cluster.host.store.reclaim().await.is_ok() && cluster.host.store.size() >= before.rows.used;
        exhausted_at = is_exhausted.then_some(position);
        sleep(began.elapsed() * REST_FACTOR).await;
    }
}
