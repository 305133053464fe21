//! Spreading new registers in batches, so that a flood of new members costs calls by the second and not by the member.
//!
//! A batch is [spread to all](super::to_all) as one change, and each of its records shares its outcome. Only a register's first
//! value waits for one, since that ends no right. One that comes alone leaves at once.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

use super::{GossipRecord, GossipRecords, to_all::Delivery};
use crate::{Cluster, Error, Result};

/// The next batch leaves this long after the last, or as soon as that has spread.
const PAUSE: Duration = Duration::from_millis(300);
/// Of the batches that most sites have yet to get. For eleven sites they take 0.3 s of a line of 20 Mbit/s. Behind a longer
/// queue every node would seem to have missed them.
const BYTES_UNDER_WAY: usize = 64 << 10;

/// With whom to tell the outcome.
type Waiting = ((Bytes, GossipRecord), oneshot::Sender<Result<()>>);

/// `None` while nothing is being sent. Callers bound how many wait.
#[derive(Default)]
pub(super) struct Batches(Mutex<Option<VecDeque<Waiting>>>);

impl Batches {
    /// The next batch, and its bytes. If nothing waits, the sender must end.
    fn next(&self) -> Option<(Vec<Waiting>, usize)> {
        let mut queue = self.0.lock();
        queue.take_if(|waiting| waiting.is_empty());
        let (waiting, mut batch, mut bytes) = (queue.as_mut()?, Vec::new(), 0);
        while bytes < BYTES_UNDER_WAY
            && let Some(next) = waiting.pop_front()
        {
            let ((name, record), _) = &next;
            bytes += name.len() + record.value.len();
            batch.push(next);
        }
        Some((batch, bytes.min(BYTES_UNDER_WAY)))
    }
}

impl Cluster {
    pub(super) async fn spread_in_a_batch(self: &Arc<Self>, name: &[u8], record: GossipRecord) -> Result<()> {
        let (record, (tell, told)) = ((Bytes::copy_from_slice(name), record), oneshot::channel());
        self.remember_certain(&vec![record.clone()]);
        let is_first = {
            let mut queue = self.gossip.batches.0.lock();
            let is_first = queue.is_none();
            queue.get_or_insert_default().push_back((record, tell));
            is_first
        };
        if is_first {
            self.spawn(send_batches(self.clone()));
        }
        told.await.unwrap_or(Err(Error::Overloaded))
    }
}

async fn send_batches(cluster: Arc<Cluster>) {
    let window = Arc::new(Semaphore::new(BYTES_UNDER_WAY));
    while let Some((batch, bytes)) = cluster.gossip.batches.next() {
        let room = window.clone().acquire_many_owned(bytes as u32).await.ok();
        let (records, callers): (GossipRecords, Vec<_>) = batch.into_iter().unzip();
        let (delivery, (spreading, has_spread)) = (Delivery::new(&cluster, records), oneshot::channel::<()>());
        let leaving = delivery.clone();
        cluster.spawn(async move {
            leaving.left_the_line().await;
            drop(room);
        });
        cluster.spawn(async move {
            let outcome = delivery.spread_to_all().await;
            callers.into_iter().for_each(|caller| drop(caller.send(outcome.clone())));
            drop(spreading);
        });
        let _ = timeout(PAUSE, has_spread).await;
    }
}
