//! The changes that wait for the writer. It takes them in the order of their arrival. When too many wait, the least
//! urgent is refused, so the replicas of a burst keep the same writes, whichever came first.

use std::{sync::Arc, time::Duration};

use cobble_host::{
    priority::Urgency,
    queue::{Bounds, Queue},
};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};

/// Ten seconds of a node's share of the peak, and 32 MiB of the largest entries.
const MAX_WAITING: usize = 2048;
/// That is a bound on memory, so no wait exempts a change from it.
const REFUSABLE_FOR: Duration = Duration::from_secs(24 * 3600);

pub(super) struct Sender<T> {
    queue: std::sync::Weak<Mutex<Queue<T>>>,
    bell: mpsc::Sender<()>,
}

pub(super) struct Receiver<T> {
    queue: Arc<Mutex<Queue<T>>>,
    bell: mpsc::Receiver<()>,
}

pub(super) fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let (queue, (ring, bell)) = (Arc::new(Mutex::new(Queue::new(Bounds::count(MAX_WAITING)))), mpsc::channel(1));
    (Sender { queue: Arc::downgrade(&queue), bell: ring }, Receiver { queue, bell })
}

impl<T> Sender<T> {
    /// A job that is refused, now or later, is dropped.
    pub(super) fn send(&self, job: T) {
        let (Some(queue), priority) = (self.queue.upgrade(), Urgency::current().priority) else { return };
        let _refused = queue.lock().push(Urgency { priority, due: Instant::now() + REFUSABLE_FOR }, job);
        let _ = self.bell.try_send(());
    }
}

impl<T> Receiver<T> {
    /// Waits for a job, and moves up to `most` into `jobs`. It returns how many, which is zero once the sender has gone.
    pub(super) async fn recv_many(&mut self, jobs: &mut Vec<T>, most: usize) -> usize {
        let before = jobs.len();
        loop {
            jobs.extend(std::iter::from_fn(|| self.queue.lock().pop_oldest()).take(most));
            if jobs.len() > before || self.bell.recv().await.is_none() {
                return jobs.len() - before;
            }
        }
    }
}
