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

/// New accounts spread in batches, which take care of the line. So this only bounds the memory and the calls for them: those
/// of eight seconds at 500 a second, since each takes about so long while a site is choked.
const NEW_BYTES_AT_ONCE: u64 = 4096 * LEAST_NEW_BYTES;
const LEAST_NEW_BYTES: u64 = 256;
const MAX_NEW_WAITING: usize = 8192;

pub(crate) struct Spreading {
    /// An import's changes of accounts have no spender, and share one queue.
    queues: Mutex<BTreeMap<Option<Spender>, Arc<Semaphore>>>,
    new_accounts: Arc<Semaphore>,
}

impl Default for Spreading {
    fn default() -> Self {
        Self { queues: Mutex::default(), new_accounts: Semaphore::new(NEW_BYTES_AT_ONCE as usize).into() }
    }
}

async fn wait_in(queue: Arc<Semaphore>, most_waiting: usize, bytes: u64) -> Result<OwnedSemaphorePermit> {
    if Arc::strong_count(&queue) > most_waiting {
        return Err(Error::ChangedTooOften);
    }
    let turn = timeout(LONGEST_WAIT, queue.acquire_many_owned(bytes as u32)).await;
    turn.ok().and_then(Result::ok).ok_or(Error::ChangedTooOften)
}

impl Spreading {
    /// Like [`Self::turn`].
    pub(crate) async fn turn_of_a_new_account(&self, bytes: u64) -> Result<OwnedSemaphorePermit> {
        wait_in(self.new_accounts.clone(), MAX_NEW_WAITING, bytes.clamp(LEAST_NEW_BYTES, NEW_BYTES_AT_ONCE)).await
    }

    /// Waits until a record of so many `bytes` may be changed. Hold the result until it has spread.
    pub(crate) async fn turn(
        &self,
        cluster: &Cluster,
        spender: Option<Spender>,
        bytes: u64,
    ) -> Result<OwnedSemaphorePermit> {
        let queue = {
            let mut queues = self.queues.lock();
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
            queues.entry(spender).or_insert_with(|| Semaphore::new(BYTES_AT_ONCE as usize).into()).clone()
        };
        let others = cluster.links().iter().filter(|link| link.site != *cluster.site()).count().max(1);
        let sent = bytes.max(LEAST_BYTES).saturating_mul(others as u64);
        let bytes = if rule("members_changes_spread_in_turn") { sent.min(BYTES_AT_ONCE) } else { 0 };
        wait_in(queue, MAX_WAITING, bytes).await
    }
}
