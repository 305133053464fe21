//! The changes of one key through one gateway take turns.

use std::{collections::BTreeMap, sync::Arc};

use cobble_model::Key;
use parking_lot::Mutex;

/// Makes the swaps of one key through one gateway run one after another. Many at once over long links would outbid each
/// other until all gave up.
#[derive(Default)]
pub(crate) struct Queues(Mutex<BTreeMap<Key, Arc<tokio::sync::Mutex<()>>>>);

impl Queues {
    pub(crate) fn of(&self, key: &Key) -> Arc<tokio::sync::Mutex<()>> {
        let mut queues = self.0.lock();
        queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        queues.entry(key.clone()).or_default().clone()
    }

    /// For the request whose turn it is: whether another waits behind it.
    pub(crate) fn has_waiters(&self, key: &Key) -> bool {
        // The map and the caller hold the queue too.
        self.0.lock().get(key).is_some_and(|queue| Arc::strong_count(queue) > 2)
    }
}
