//! Healing: replicas find and mend their differences, forget their tombstones, and notice a disk that has forgotten.
//!
//! Invariant: a backlog is a difference between replicas, never a queue in memory. A replica that missed writes pulls
//! them, at its own pace, and nobody keeps anything for it meanwhile.
//!
//! - An [`exchange`] with a peer finds the shared partitions that differ. A [`round`] then has that [`source`] take a
//!   snapshot, and makes one [`pull`] for each partition, as fast as the [`pacer`] and the [`restraint`] allow.
//! - After an outage, filling the [`gaps`] comes first, and leaves little for that to find.
//! - Finished pulls raise [`floors`], which lets [`collect`] purge tombstones, and [`bury`] turn graves into them.
//! - The [`witness`]es of a node tell it when its disk is empty or old. It then has to [`join`], as the newcomers of a
//!   move do.
//! - A read or the [`scrub`] finds damage. What the replica cannot rebuild alone it [`mend`]s from peers' [`excerpt`]s.

mod agenda;
mod backlog;
mod bury;
mod calls;
mod collect;
mod copied;
mod excerpt;
mod exchange;
mod floors;
mod gaps;
mod join;
mod mend;
mod pacer;
mod pull;
mod restraint;
mod round;
mod scrub;
mod source;
mod witness;

use std::{sync::Arc, time::Duration};

pub use backlog::EntryBacklog;
#[cfg(feature = "fuzz")]
pub(crate) use calls::fuzz_packed;
use cobble_host::{DiskError, Rows};
use cobble_model::{Key, NodeId};
use tokio::{
    sync::{Semaphore, oneshot},
    time::sleep,
};

use crate::{
    Cluster,
    replica::{Txn, rows},
    rpc::{Refusal, Router},
};

/// Entries in one change, which then holds up members' writes by a few milliseconds at most.
const ENTRIES_PER_CHANGE: usize = 1024;
/// Repair's entries that may wait for the writer: a change being synced, and one ready to follow it.
const WAITING_ENTRIES: usize = 2 * ENTRIES_PER_CHANGE;
/// A smaller change counts as this many, so that repair takes at most 128 places in the writer's queue.
const SMALLEST_CHANGE: usize = 16;
/// A page takes several times the memory once it is unpacked, so it stays packed until the writer is nearly ready.
const UNPACKED_BYTES: usize = 4 * pacer::MAX_PAGE;
/// Each page that is being packed or unpacked takes a thread, which keeps a megabyte or so for as long as it lives.
const PAGES_AT_WORK: usize = 4;
const HOUSEKEEPING_PAUSE: Duration = Duration::from_secs(2);
/// A pull is given up once its source has been away at this many looks in a row, a second apart.
const AWAY_LOOKS: u32 = 2;

pub(crate) struct Repair {
    pub witness: witness::Witness,
    pub restraint: restraint::Restraint,
    exchanges: exchange::Exchanges,
    snapshots: source::Snapshots,
    claims: round::Claims,
    floors: floors::Floors,
    fills: gaps::Fills,
    joins: join::Joins,
    doubts: scrub::Doubts,
    mending: mend::Mending,
    pacer: pacer::Pacer,
    backlog: backlog::Backlog,
    writer_turns: Semaphore,
    unpacked_bytes: Semaphore,
    page_turns: Semaphore,
}

impl Repair {
    pub(crate) async fn load(store: &dyn Rows) -> Result<Self, DiskError> {
        Ok(Self {
            witness: witness::Witness::load(store).await?,
            restraint: Default::default(),
            exchanges: Default::default(),
            snapshots: Default::default(),
            claims: Default::default(),
            floors: Default::default(),
            fills: Default::default(),
            joins: Default::default(),
            doubts: Default::default(),
            mending: Default::default(),
            pacer: Default::default(),
            backlog: Default::default(),
            writer_turns: Semaphore::new(WAITING_ENTRIES),
            unpacked_bytes: Semaphore::new(UNPACKED_BYTES),
            page_turns: Semaphore::new(PAGES_AT_WORK),
        })
    }
}

pub(crate) fn routes(router: &mut Router) {
    excerpt::routes(router);
    copied::routes(router);
    exchange::routes(router);
    gaps::routes(router);
    scrub::routes(router);
    source::routes(router);
    witness::routes(router);
}

pub(crate) fn start(cluster: &Arc<Cluster>) {
    cluster.spawn(witness::run(cluster.clone()));
    cluster.spawn(join::run(cluster.clone()));
    cluster.spawn(exchange::run(cluster.clone()));
    cluster.spawn(collect::raise_fences(cluster.clone()));
    cluster.spawn(scrub::run(cluster.clone()));
    cluster.spawn(mend::run(cluster.clone()));
    cluster.spawn(keep_house(cluster.clone()));
    let cluster = cluster.clone();
    cluster.clone().spawn(async move {
        loop {
            sleep(HOUSEKEEPING_PAUSE).await;
            cluster.repair.snapshots.expire();
            witness::save(cluster.clone()).await;
        }
    });
}

/// Builds the trees, and then keeps them and the rows in trim whenever something has changed.
async fn keep_house(cluster: Arc<Cluster>) {
    for unreadable in cluster.replica.load_trees(cluster.partitions()).await {
        cluster.repair.mending.rebuild(unreadable);
    }
    let (mut purged, mut seen) = (collect::Purged::default(), None);
    loop {
        let position = Some(cluster.replica.position());
        if std::mem::replace(&mut seen, position) != position {
            cluster.replica.split_overgrown_leaves().await;
            purged.catch_up(&cluster).await;
        }
        sleep(HOUSEKEEPING_PAUSE.min(cluster.settings.tuning.collection_delay / 2)).await;
    }
}

impl Cluster {
    /// Changes the replica without crowding members' writes out of the writer's queue.
    pub(crate) async fn update_in_background<R: Send + 'static>(
        &self,
        keys: Vec<Key>,
        change: impl FnOnce(&mut Txn) -> R + Send + 'static,
    ) -> Result<R, Refusal> {
        // The heads are then in memory, and neither the writer nor members' lookups wait behind their seeks.
        let _ = rows::heads(&*self.replica.store.background(), &keys).await;
        let _turn =
            self.repair.writer_turns.acquire_many(keys.len().clamp(SMALLEST_CHANGE, ENTRIES_PER_CHANGE) as u32).await;
        self.replica.update(keys, change).await
    }

    /// Resolves once a peer is away, so that a pull need not sit out the time limits of its calls.
    async fn until_away(&self, peer: NodeId) {
        let mut looks = 0;
        while looks < AWAY_LOOKS {
            sleep(Duration::from_secs(1)).await;
            looks = if self.health.is_away(peer) { looks + 1 } else { 0 };
        }
    }

    /// Members' requests are waiting for the processor, so repair goes slowly for a moment.
    pub fn note_strain(&self) {
        self.repair.restraint.note_strain();
    }

    async fn work_on_page<R: Send + 'static>(&self, work: impl FnOnce() -> R + Send + 'static) -> Option<R> {
        self.repair.restraint.turn().await;
        let _turn = self.repair.page_turns.acquire().await;
        self.compute(work).await
    }

    /// Runs `work` away from the threads that serve requests. `None` if the node is stopping.
    pub(crate) async fn compute<R: Send + 'static>(&self, work: impl FnOnce() -> R + Send + 'static) -> Option<R> {
        let (tell, told) = oneshot::channel();
        self.host.runtime.compute(Box::new(move || drop(tell.send(work()))));
        told.await.ok()
    }
}
