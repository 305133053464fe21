//! How many deletions of batches a payer has under way.
//!
//! No queue refuses their calls, and each serves them first. So they wait here instead, or everybody else's requests would
//! wait behind all of them at the replicas.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};

use super::{Admission, Payer};

/// While work waits for the node's processor, more deletions at once would only lengthen that queue.
const WEIGHT_WHEN_BUSY: u32 = 4;
const LOOK_EVERY: Duration = Duration::from_millis(250);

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
    /// A deletion gives its room up once its client has fallen silent, since it then waits for that and loads no replica.
    pub(crate) async fn run<F: Future>(&self, deletion: impl FnOnce() -> F, is_silent: impl Fn() -> bool) -> F::Output {
        let weight = if self.admission.cpu.pace().is_zero() { 1 } else { WEIGHT_WHEN_BUSY };
        let turn = self.room.acquire_many(weight).await;
        let mut deletion = pin!(deletion());
        while !is_silent() {
            if let Ok(outcome) = timeout(LOOK_EVERY, &mut deletion).await {
                return outcome;
            }
        }
        drop(turn);
        deletion.await
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::{super::tests::admission, *};

    #[tokio::test(start_paused = true)]
    async fn a_deletion_keeps_its_room_unless_its_client_is_silent() {
        let admission = admission(8 << 30);
        let window = admission.batch_window(&Payer::Member("ada".into()), WEIGHT_WHEN_BUSY as usize);
        for is_silent in [false, true] {
            let stuck = (0..WEIGHT_WHEN_BUSY).map(|_| window.run(pending::<()>, || is_silent));
            tokio::select! {
                biased;
                _ = futures::future::join_all(stuck) => unreachable!(),
                next = timeout(8 * LOOK_EVERY, window.run(|| ready(()), || false)) => assert_eq!(next.is_ok(), is_silent),
            }
        }
    }
}
