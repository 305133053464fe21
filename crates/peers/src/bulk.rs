//! **Bulk work**, such as copying or expiring a bucket's entries by the thousand.
//!
//! It makes the same calls as a member's request, but those to one node travel together in a compressed **bundle**, in the
//! class of repair and at its priority. So it takes what members leave of lines, processors and disks.
//!
//! Invariant: each call of a bundle is answered by its own handler, as if it had come alone and late.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{
    Class,
    net::MAX_MESSAGE,
    priority::{Priority, Urgency},
    runtime::extra_threads,
};
use cobble_model::{
    NodeId,
    mutation::{Limit, reached},
    record,
};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Semaphore, oneshot},
    task::JoinSet,
    time::sleep,
};

use crate::{
    Peers,
    compression::{compress, decompress},
    rpc::{Call, Failure, Refusal, Router},
};

/// How long a call of bulk work may take before it is late. Until then its bundle may only be waiting for members' traffic.
pub const LATE_AFTER: Duration = Duration::from_secs(10);
/// The calls that one bundle's replies give rise to are all made within about this time.
const GATHERING_TIME: Duration = Duration::from_millis(2);
const MAX_CALLS: Limit = Limit::new(256, 3);
const MAX_BYTES: usize = 256 << 10;
/// The calls that a node works on at once, of all bundles. Half of a sync is thus left to members' changes.
const CALLS_AT_ONCE: usize = 256;
/// The same for reads, each of which may be a seek.
const READS_AT_ONCE: usize = 4;
/// Third copies that are on their way. They have a bound of their own, so that they crowd out none of members'.
const MAX_STRAGGLERS: usize = 16_384;

tokio::task_local! {
    static IN_BULK: ();
}

pub fn in_bulk<F: Future>(work: F) -> impl Future<Output = F::Output> {
    IN_BULK.scope((), Urgency::new(Priority::BACKGROUND).scope(work))
}

/// Does long work in a task of its own, if the node is busy enough to have extra threads.
pub async fn apart<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let Some(threads) = extra_threads() else { return work.await };
    let mut task = JoinSet::new();
    task.spawn_on(Urgency::current().scope(work), &threads);
    match task.join_next().await {
        Some(Ok(outcome)) => outcome,
        // The node is stopping.
        _ => std::future::pending().await,
    }
}

pub fn is_bulk() -> bool {
    IN_BULK.try_with(|()| ()).is_ok()
}

/// It holds whole requests, and its reply their replies.
#[derive(Serialize, Deserialize)]
struct Bundle(Bytes);

impl Call for Bundle {
    const ID: u8 = 162;
    const CLASS: Class = Class::Repair;
    type Reply = Bytes;
}

record!(const REQUESTS: Vec<Bytes> = "requests of a bundle");
record!(
/// `None` for one that got no answer, or whose answer did not fit.
const REPLIES: Vec<Option<Bytes>> = "replies of a bundle");

type Waiting = (Bytes, oneshot::Sender<Result<Option<Bytes>, Failure>>);

pub(crate) struct Bundles {
    waiting: Mutex<BTreeMap<NodeId, Vec<Waiting>>>,
    calls: Semaphore,
    reads: Semaphore,
    pub stragglers: Arc<Semaphore>,
}

impl Default for Bundles {
    fn default() -> Self {
        let [calls, reads, stragglers] = [CALLS_AT_ONCE, READS_AT_ONCE, MAX_STRAGGLERS].map(Semaphore::new);
        Self { waiting: Mutex::default(), calls, reads, stragglers: stragglers.into() }
    }
}

impl Peers {
    /// Sends a request with the next bundle. `None` means that it has to be sent by itself.
    pub(crate) async fn in_bundle(self: &Arc<Self>, peer: NodeId, request: Bytes) -> Result<Option<Bytes>, Failure> {
        let (tell, told) = oneshot::channel();
        let send_soon = || {
            self.spawn(self.clone().send_bundles(peer));
            Vec::new()
        };
        self.bundles.waiting.lock().entry(peer).or_insert_with(send_soon).push((request, tell));
        told.await.map_err(|_| Failure::Unreachable)?
    }

    fn send_bundles(self: Arc<Self>, peer: NodeId) -> futures::future::BoxFuture<'static, ()> {
        Box::pin(async move {
            sleep(GATHERING_TIME).await;
            self.cpu.turn_of_repair().await;
            let (mut bundles, mut room) = (Vec::<Vec<Waiting>>::new(), 0);
            for call in self.bundles.waiting.lock().remove(&peer).unwrap_or_default() {
                let size = call.0.len();
                match bundles.last_mut().filter(|last| last.len() < MAX_CALLS.get() && size <= room) {
                    Some(last) => last.push(call),
                    None => {
                        bundles.push(vec![call]);
                        room = MAX_BYTES;
                    }
                }
                room = room.saturating_sub(size);
            }
            join_all(bundles.into_iter().map(|calls| self.send_bundle(peer, calls))).await;
        })
    }

    async fn send_bundle(self: &Arc<Self>, peer: NodeId, calls: Vec<Waiting>) {
        reached("bundle_sent");
        let (requests, callers): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
        let exchange = async {
            if peer == self.id() {
                return Ok(self.answer_all(peer, requests).await);
            }
            let reply = self.call(peer, &Bundle(compress(&REQUESTS.encode(&requests))?)).await?;
            decompress(&reply).and_then(|reply| REPLIES.decode(&reply).ok()).ok_or(Failure::Unreachable)
        };
        match exchange.await {
            Ok(replies) => callers.into_iter().zip(replies).for_each(|(caller, reply)| drop(caller.send(Ok(reply)))),
            Err(failure) => callers.into_iter().for_each(|caller| drop(caller.send(Err(failure.clone())))),
        }
    }

    async fn answer_all(&self, from: NodeId, requests: Vec<Bytes>) -> Vec<Option<Bytes>> {
        let answer = |request: Bytes| async move {
            let node = self.node().filter(|_| request.first() != Some(&Bundle::ID))?;
            let _turn =
                if node.only_reads(&request) { &self.bundles.reads } else { &self.bundles.calls }.acquire().await;
            node.answer(from, request).await
        };
        join_all(requests.into_iter().map(answer)).await
    }
}

pub(crate) fn routes(router: &mut Router<Peers>) {
    router.on(|peers, from, Bundle(packed)| async move {
        let requests =
            decompress(&packed).and_then(|it| REQUESTS.decode(&it).ok()).filter(|it| it.len() <= MAX_CALLS.get());
        let requests = requests.ok_or_else(|| Refusal::Denied("the bundle is malformed".into()))?;
        let (mut replies, mut room) = (peers.answer_all(from, requests).await, MAX_MESSAGE / 2);
        for reply in &mut replies {
            reply.take_if(|reply| reply.len() > room);
            room -= reply.as_ref().map_or(0, Bytes::len);
        }
        compress(&REPLIES.encode(&replies))
    });
}
