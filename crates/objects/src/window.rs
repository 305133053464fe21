//! How many blocks of one body are in flight at once.
//!
//! One transfer needs many to fill a long link, but a node cannot give that many to each of hundreds. So the transfers
//! under way share a pool equally, and each keeps a minimum that lets it move however many others are stalled.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures::{FutureExt, future::RemoteHandle};

use crate::{Objects, Result};

/// 200 Mbit/s for two round trips of 300 ms are 14.3 MiB, and blocks finish out of order.
const WIDEST: usize = 20;

/// More would only stand in the queue ahead of other members' blocks.
pub(crate) const WIDEST_ON_FULL_LINE: usize = 4;

const NARROWEST: usize = 1;

/// Blocks in flight for all of a node's transfers together.
const POOL: usize = 64;

/// Counts the transfers under way on this node.
#[derive(Default)]
pub(crate) struct Transfers(AtomicUsize);

/// Runs operations on blocks side by side, and hands back their results in order. Dropping it cancels them.
pub(crate) struct Window<T> {
    objects: Arc<Objects>,
    flying: VecDeque<RemoteHandle<Result<T>>>,
}

impl<T: Send + 'static> Window<T> {
    pub(crate) fn new(objects: Arc<Objects>) -> Self {
        objects.transfers.0.fetch_add(1, Relaxed);
        Self { objects, flying: VecDeque::new() }
    }

    pub(crate) fn in_flight(&self) -> usize {
        self.flying.len()
    }

    pub(crate) fn is_full(&self) -> bool {
        let widest = if self.objects.cluster.was_line_full() { WIDEST_ON_FULL_LINE } else { WIDEST };
        self.flying.len() >= (POOL / self.objects.transfers.0.load(Relaxed).max(1)).clamp(NARROWEST, widest)
    }

    /// The operation gets a task of its own, so that it goes on while the transfer waits for a slow client.
    pub(crate) fn start(&mut self, operation: impl Future<Output = Result<T>> + Send + 'static) {
        let (task, result) = operation.remote_handle();
        self.objects.cluster.spawn(task);
        self.flying.push_back(result);
    }

    /// The result of the oldest operation.
    pub(crate) async fn next(&mut self) -> Result<Option<T>> {
        match self.flying.pop_front() {
            Some(result) => result.await.map(Some),
            None => Ok(None),
        }
    }
}

impl<T> Drop for Window<T> {
    fn drop(&mut self) {
        self.objects.transfers.0.fetch_sub(1, Relaxed);
    }
}
