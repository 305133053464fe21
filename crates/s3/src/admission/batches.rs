//! How many deletions of batches a payer has under way.
//!
//! No queue refuses their calls, and each serves them first. So they wait here instead, or everybody else's requests would
//! wait behind all of them at the replicas.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{Admission, Payer};

/// While work waits for the node's processor, more deletions at once would only lengthen that queue.
const WEIGHT_WHEN_BUSY: u32 = 4;

/// Of the payers that have a batch in progress.
#[derive(Default)]
pub(super) struct Batches(Mutex<HashMap<Payer, Weak<Semaphore>>>);

/// It is shared by all of one payer's batches, and has room for one whole batch.
pub(crate) struct BatchWindow<'a> {
    admission: &'a Admission,
    room: Arc<Semaphore>,
}

impl Admission {
    pub(crate) fn batch_window(&self, payer: &Payer, whole_batch: usize) -> BatchWindow<'_> {
        let mut windows = self.batches.0.lock();
        let room = windows.get(payer).and_then(Weak::upgrade).unwrap_or_else(|| {
            windows.retain(|_, room| room.strong_count() > 0);
            let room = Arc::new(Semaphore::new(whole_batch));
            windows.insert(payer.clone(), Arc::downgrade(&room));
            room
        });
        BatchWindow { admission: self, room }
    }
}

impl BatchWindow<'_> {
    pub(crate) async fn run<F: Future>(&self, deletion: impl FnOnce() -> F) -> F::Output {
        let weight = if self.admission.cpu.pace().is_zero() { 1 } else { WEIGHT_WHEN_BUSY };
        let _turn = self.room.acquire_many(weight).await;
        deletion().await
    }
}
