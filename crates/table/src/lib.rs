//! A replicated table: linearizable keys, each on the three replicas that the layout gives its partition.
//!
//! It offers [`read`](Table::read), [`write`](Table::write), [`swap`](Table::swap), [`list`](Table::list) and
//! [registers](Table::agree_on). Values are bytes to it, but for what a [`Schema`](replica::Schema) tells
//! of versions. It never decides a layout. Each folder uses only those
//! before it:
//!
//! 1. [`replica`] stores this node's partitions, and votes on them.
//! 2. [`coordinator`] runs the quorum protocols for this node's own callers.
//! 3. `repair` finds and pulls what a replica has missed.
//! 4. `recovery` refills a replica that has lost something.
//! 6. `gc` purges tombstones.

mod at_work;
mod compressed;
pub mod coordinator;
mod gc;
mod recovery;
mod repair;
pub mod replica;
cobble_model::mutant! { mod mutants; }

use std::{sync::Arc, time::Duration};

use cobble_host::{DiskError, Room, Store};
use cobble_peers::{Peers, rpc::Router};
use tokio::{sync::watch, time::sleep};

#[cfg(feature = "fuzz")]
pub use self::repair::fuzz_packed;
use self::{
    coordinator::Coordinator,
    recovery::{copying::Copies, join::Joins},
    repair::Repair,
    replica::{
        Observer, Replica,
        damage::{Resyncing, ScrubRequests},
        positions::Witness,
    },
};
pub use self::{
    recovery::{
        Layouts,
        forwarding::{Forward, ListSets},
        gathering::Gather,
        reconciling::Reconcile,
        underlying::Underlay,
    },
    repair::EntryBacklog,
};

#[derive(Clone, Debug)]
pub struct Settings {
    pub partitions: u16,
    /// Whether this node has been in a cluster before. If so, an empty store is one that was lost.
    pub has_served: bool,
    /// Stays the same from start to start, unless the node's folder has been copied or restored.
    pub lineage: u64,
    /// How long a closed watermark is announced before it is enforced.
    pub collection_delay: Duration,
    /// How long after its last write a key takes writes in one trip again. With `None`, every write takes two.
    pub quiet_after: Option<Duration>,
    /// How often all rows are read and checked.
    pub row_scrub_interval: Duration,
    /// Others are told that a read from this node's disk takes at least this long.
    pub least_read_time: Duration,
    /// The bytes of the entries that this node keeps for its own clients' reads.
    pub gateway_cache: u64,
}

pub struct Table {
    pub peers: Arc<Peers>,
    settings: Settings,
    room: Box<dyn Fn() -> Room + Send + Sync>,
    taken_from_reserve: parking_lot::Mutex<replica::room::Taken>,
    observer: Arc<dyn Observer>,
    pub replica: Replica,
    arriving: replica::layout::Arriving,
    wrong_partitions: watch::Sender<Option<DiskError>>,
    pub witness: Witness,
    given_up: at_work::GivenUp,
    scrub_requests: ScrubRequests,
    resyncing: Resyncing,
    coordinator: Coordinator,
    repair: Repair,
    joins: Joins,
    copies: Copies,
}

pub fn routes(router: &mut Router<Table>) {
    replica::routes(router);
    coordinator::routes(router);
    repair::routes(router);
    recovery::routes(router);
}

impl Table {
    /// Loads the replica's state. It votes only once it has been [started](Self::start).
    pub async fn open(
        peers: Arc<Peers>,
        store: Arc<dyn Store>,
        settings: Settings,
        room: impl Fn() -> Room + Send + Sync + 'static,
        observer: Arc<dyn Observer>,
        schema: replica::Schema,
    ) -> Result<Arc<Self>, DiskError> {
        let replica = Replica::open(
            &peers.runtime,
            store,
            (peers.id(), peers.site().clone()),
            settings.has_served,
            (observer.clone(), schema),
            peers.formats.clone(),
            peers.clock.calendar().clone(),
        )
        .await?;
        replica::stamp_clock::load(&*replica.store, peers.clock.stamps()).await?;
        let table = Arc::new(Self {
            witness: Witness::load(&*replica.store).await?,
            room: Box::new(room),
            taken_from_reserve: replica::room::Taken::load(&*replica.store).await.into(),
            arriving: Default::default(),
            given_up: Default::default(),
            wrong_partitions: watch::Sender::default(),
            scrub_requests: ScrubRequests::default(),
            resyncing: Resyncing::default(),
            coordinator: Coordinator::new(settings.gateway_cache),
            repair: Repair::new(),
            joins: Joins::default(),
            copies: Copies::default(),
            peers,
            settings,
            observer,
            replica,
        });
        table.layout().map_or(Ok(()), |layout| table.check_partitions(&layout))?;
        Ok(table)
    }

    /// Starts the background tasks.
    pub fn start(self: &Arc<Self>, layouts: Arc<impl Layouts>) {
        self.peers.spawn(recovery::witness::run(self.clone(), layouts.clone()));
        self.peers.spawn(recovery::join::run(self.clone()));
        self.peers.spawn(recovery::copying::run(self.clone()));
        self.peers.spawn(repair::anti_entropy::run(self.clone()));
        self.peers.spawn(gc::raise_closed_watermarks(self.clone()));
        self.peers.spawn(recovery::scrub::run(self.clone()));
        self.peers.spawn(recovery::resync::run(self.clone(), layouts));
        self.peers.spawn(gc::keep_house(self.clone()));
        self.peers.spawn(replica::calendar::save_while_idle(self.clone()));
        self.peers.spawn(replica::stamp_clock::keep_reserving(self.clone()));
        let table = self.clone();
        self.peers.spawn(async move {
            loop {
                sleep(gc::HOUSEKEEPING_PAUSE).await;
                table.repair.snapshots.expire();
                replica::positions::save(table.clone()).await;
            }
        });
    }

    pub fn partitions(&self) -> u16 {
        self.settings.partitions
    }
}
