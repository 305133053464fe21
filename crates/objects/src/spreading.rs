//! How many of one member's changes of rights spread from this node at once.
//!
//! Each change sends its record to every site, and sends it again to nodes that seem to have missed it. Changes that wait behind
//! each other on one uplink all seem to have been missed. So they wait here instead, where they cost nothing and hold up
//! nobody else's.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_cluster::Cluster;
use cobble_model::mutation::rule;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{Error, Result, Spender};

/// To all other sites together. They take 0.15 s of a line of 20 Mbit/s. A larger change spreads alone.
const BYTES_AT_ONCE: u64 = 11 * (32 << 10);
/// For the calls around a small record.
const LEAST_BYTES: u64 = 1 << 10;
/// The SDKs wait for 60 s.
const LONGEST_WAIT: Duration = Duration::from_secs(55);
/// One for each of a member's buckets.
const MAX_WAITING: usize = 1024;

/// New accounts have no spender, and share one queue.
#[derive(Default)]
pub(crate) struct Spreading(Mutex<BTreeMap<Option<Spender>, Arc<Semaphore>>>);

impl Spreading {
    /// Waits until a record of so many `bytes` may be changed. Hold the result until it has spread.
    pub(crate) async fn turn(
        &self,
        cluster: &Cluster,
        spender: Option<Spender>,
        bytes: u64,
    ) -> Result<OwnedSemaphorePermit> {
        let queue = {
            let mut queues = self.0.lock();
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
            queues.entry(spender).or_insert_with(|| Semaphore::new(BYTES_AT_ONCE as usize).into()).clone()
        };
        if Arc::strong_count(&queue) > MAX_WAITING {
            return Err(Error::ChangedTooOften);
        }
        let others = cluster.links().iter().filter(|link| link.site != *cluster.site()).count().max(1);
        let sent = bytes.max(LEAST_BYTES).saturating_mul(others as u64);
        let bytes = if rule("members_changes_spread_in_turn") { sent.min(BYTES_AT_ONCE) } else { 0 };
        let turn = timeout(LONGEST_WAIT, queue.acquire_many_owned(bytes as u32)).await;
        turn.ok().and_then(Result::ok).ok_or(Error::ChangedTooOften)
    }
}
