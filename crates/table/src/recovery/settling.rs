//! The pause between the end of a learner's join and the end of its move.
//!
//! A learner cannot say what became of a fast write from before its join. If the old replica that can has left, and a second is
//! down, that write's abort waits for the second. So the move outlasts such writes. A large change would spend most of its
//! time on that, so its newcomers ask the voters, and go on once none has such a write open.
//!
//! Invariant: no answer depends on the pause. It keeps a write from failing.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{PartitionId, mutation::rule};
use cobble_peers::rpc::{Call, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Table;

/// Time for a fast write to finish.
const FAST_WRITES_SETTLE: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// When each partition's join ended, unless its fast writes are known to have finished.
#[derive(Default)]
pub(super) struct Settling(Mutex<BTreeMap<PartitionId, Instant>>);

impl Settling {
    pub(super) fn begin(&self, partitions: &[PartitionId], now: Instant) {
        self.0.lock().extend(partitions.iter().map(|&partition| (partition, now)));
    }
}

/// Waits for the writers of the fast writes that are open now. The reply says whether all have finished.
/// Only planned moves call it, so since [`cobble_model::Format::RELEASE_0_6`].
#[derive(Serialize, Deserialize)]
struct AwaitFastWrites(PartitionId);

impl Call for AwaitFastWrites {
    const ID: u8 = 93;
    type Reply = bool;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, AwaitFastWrites(partition)| async move {
        let lately = table.peers.now().micros().saturating_sub(FAST_WRITES_SETTLE.as_micros() as u64);
        let (open, began) = (table.open_fast_writes(partition, lately), Instant::now());
        while !open.is_disjoint(&table.open_fast_writes(partition, lately))
            && rule("handover_outlasts_open_fast_writes")
        {
            if began.elapsed() > FAST_WRITES_SETTLE {
                return Ok(false);
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(true)
    });
}

impl Table {
    /// Whether the move must not yet take the old replica away.
    pub fn has_just_joined(&self, partition: PartitionId) -> bool {
        let finished = self.joins.settling.0.lock().get(&partition).copied();
        finished.is_some_and(|at| at.elapsed() < FAST_WRITES_SETTLE) && rule("move_outlasts_fast_writes")
    }

    /// Ends the pause that `began` then, as soon as every voter has seen its open fast writes finish.
    pub(super) fn settle_early(self: &Arc<Self>, partition: PartitionId, began: Instant) {
        let (table, state) = (self.clone(), self.replica.state());
        let voters = state.placement(partition).into_iter().flat_map(|it| it.voters());
        let calls = Vec::from_iter(voters.map(|voter| self.peers.call(voter, &AwaitFastWrites(partition))));
        self.peers.spawn(async move {
            if join_all(calls).await.into_iter().all(|reply| reply == Ok(true)) {
                table.joins.settling.0.lock().retain(|&it, &mut at| (it, at) != (partition, began));
            }
        });
    }
}
