//! A node as a gateway: the quorum protocols, run for this node's own callers.
//!
//! Invariant: every key is a linearizable register, whatever the clocks say.

pub(crate) mod acknowledged;
mod edit;
mod list;
mod median;
mod offer;
pub(crate) mod quorum;
mod read;
pub(crate) mod register;
pub(crate) mod site_cache;
mod source;
pub(crate) mod tally;
pub(crate) mod votes;
mod write;

use std::{collections::BTreeMap, sync::Arc};

use cobble_model::{Entry, Key, PartitionId};
use parking_lot::Mutex;
use quick_cache::{Weighter, sync::Cache};
use tokio::sync::Semaphore;

pub(crate) use self::write::Heard;
pub use self::{
    edit::Edited,
    list::{ListQuery, Listed, Listing},
    read::Found,
    register::DELETED,
    write::Written,
};
use crate::Cluster;

const CACHE_BYTES: u64 = 32 << 20;
const SHORT_BODY: usize = 256;
/// Rounds that have their quorum and still wait for a third replica: over ten seconds of a node's share of the peak.
const MAX_STRAGGLERS: usize = 1024;

pub(crate) struct Gateway {
    /// Entries known to have reached a quorum. A read that finds the same stamp needs no content and no write-back.
    settled: Cache<Key, Entry, EntryBytes>,
    stragglers: Arc<Semaphore>,
    outlooks: Mutex<BTreeMap<PartitionId, offer::Outlook>>,
    acknowledged: acknowledged::Lately,
}

impl Gateway {
    pub(crate) fn new() -> Self {
        let settled = Cache::with_weighter((CACHE_BYTES / 4096) as usize, CACHE_BYTES, EntryBytes);
        Self {
            settled,
            stragglers: Arc::new(Semaphore::new(MAX_STRAGGLERS)),
            outlooks: Mutex::default(),
            acknowledged: Default::default(),
        }
    }
}

impl Cluster {
    /// Lets calls that no request waits for finish by themselves. When too many are out they are dropped, and repair
    /// finds what is missing.
    pub(crate) fn straggle(&self, calls: impl Future<Output = ()> + Send + 'static) {
        if let Ok(permit) = self.gateway.stragglers.clone().try_acquire_owned() {
            self.spawn(async move {
                calls.await;
                drop(permit);
            });
        }
    }
}

/// Whether sending the entry costs about as little as talking about it.
fn is_short(entry: &Entry) -> bool {
    entry.content.as_ref().is_none_or(|content| content.body.len() < SHORT_BODY)
}

#[derive(Clone)]
struct EntryBytes;

impl Weighter<Key, Entry> for EntryBytes {
    fn weight(&self, key: &Key, entry: &Entry) -> u64 {
        let content = entry.content.as_ref().map_or(0, |content| content.head.len() + content.body.len());
        (size_of::<(Key, Entry)>() + key.name.len() + content) as u64
    }
}
