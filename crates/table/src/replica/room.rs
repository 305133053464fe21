//! A replica whose node is full. It refuses only what adds to members' data.

use std::{sync::Arc, time::Duration};

use cobble_host::Room;
use cobble_model::{Entry, Key, mutation::rule};
use cobble_peers::rpc::Refusal;
use tokio::time::{Instant, sleep};

use crate::Table;

const RECLAIM_PAUSE: Duration = Duration::from_secs(2);
/// Reclaiming rests this many times as long as it took.
const REST_FACTOR: u32 = 9;

pub(crate) fn admit(room: Room, key: &Key, entry: &Entry) -> Result<(), Refusal> {
    let adds_data = entry.content.is_some() && key.kind().is_in_a_bucket();
    if adds_data && !room.takes_objects() && rule("entries_heed_room") { Err(Refusal::DiskFull) } else { Ok(()) }
}

impl Table {
    pub fn room(&self) -> Room {
        (self.room)()
    }
}

/// Has the store give back the space of deleted rows. It usually does that as it takes new ones, which a full node does
/// not.
pub async fn reclaim_while_full(table: Arc<Table>) {
    // The position before the last attempt, if that left nothing more to gain.
    let mut exhausted_at = None;
    loop {
        sleep(RECLAIM_PAUSE).await;
        let (position, before) = (table.replica.position(), table.room());
        if before.takes_objects() || exhausted_at == Some(position) {
            continue;
        }
        let began = Instant::now();
        let is_exhausted =
            table.replica.store.reclaim().await.is_ok() && table.replica.store.size() >= before.rows.used;
        exhausted_at = is_exhausted.then_some(position);
        sleep(began.elapsed() * REST_FACTOR).await;
    }
}
