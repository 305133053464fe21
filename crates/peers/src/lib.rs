//! The other nodes, as one node sees them: who they are, how to call them, how fast they answer, and what time they
//! keep.
//!
//! This is the lowest of the four crates that make a node: `peers`, `table`, `blocks` and `cluster`. It stores nothing,
//! and no answer to a client depends on what it believes about a peer's health or a line's load.

pub mod bulk;
mod calendar;
mod clock;
pub mod compression;
mod cpu;
mod distances;
mod error;
mod formats;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod generation;
mod health;
pub mod lines;
mod links;
pub mod load_reports;
mod nodes;
pub mod paxos;
pub mod quorum;
pub mod requester;
pub mod rpc;
mod silence;

use std::sync::{Arc, OnceLock, Weak};

use cobble_host::{Runtime, Service, Transport};
use cobble_model::{NodeId, Site};
use tokio::sync::{Semaphore, oneshot};

pub use self::{
    calendar::{Calendar, CalendarNote},
    clock::{
        Clocks, ClusterClock, MatesReading, StampClock, StampReading, Times, outlasting_dropped_writes,
        outlasting_its_stamps,
    },
    cpu::Cpu,
    error::{Error, Result},
    formats::{FormatNote, Formats},
    generation::Generation,
    health::{CHEAP_SEEK, DiskReport, DiskWork, Health, Link, OUT_OF_TOUCH_AFTER, Status, TICK},
    lines::Direction,
    nodes::{Contact, Membership, NodeRecord, Release},
};
use self::{lines::Lines, rpc::Router};

/// The most rounds that may have their quorum and still wait for a third replica: over ten seconds of a node's share of
/// the peak.
const MAX_STRAGGLERS: usize = 1024;

/// The whole node of which [`Peers`] is a part. It answers the calls that the node makes to itself.
pub trait Node: Service {
    /// Finds out, in the background, whether `peer` answers again.
    fn send_heartbeat(self: Arc<Self>, peer: NodeId);
}

pub struct Peers {
    id: NodeId,
    site: Site,
    pub generation: Generation,
    pub formats: Arc<Formats>,
    pub runtime: Arc<dyn Runtime>,
    net: Arc<dyn Transport>,
    node: OnceLock<Weak<dyn Node>>,
    pub membership: Membership,
    pub health: Health,
    pub lines: Lines,
    pub clock: ClusterClock,
    pub sightings: clock::Sightings,
    pub cpu: Arc<Cpu>,
    stragglers: Arc<Semaphore>,
    bundles: bulk::Bundles,
}

pub fn routes(router: &mut Router<Peers>) {
    bulk::routes(router);
    distances::routes(router);
    load_reports::routes(router);
    silence::routes(router);
}

impl Peers {
    pub fn new(
        runtime: Arc<dyn Runtime>,
        net: Arc<dyn Transport>,
        id: NodeId,
        site: Site,
        generation: Generation,
        formats: Arc<Formats>,
    ) -> Arc<Self> {
        Arc::new(Self {
            membership: Membership::default(),
            health: Health::new(site.clone()),
            lines: Lines::new(site.clone()),
            clock: ClusterClock::new(runtime.wall_clock()),
            sightings: clock::Sightings::default(),
            cpu: Cpu::start(runtime.clone()),
            stragglers: Arc::new(Semaphore::new(MAX_STRAGGLERS)),
            bundles: Default::default(),
            node: OnceLock::new(),
            id,
            site,
            generation,
            formats,
            runtime,
            net,
        })
    }

    /// Names the node that this is a part of. Call it before any task starts. Only the first call counts.
    pub fn belong_to(&self, node: &Arc<impl Node>) {
        self.node.get_or_init(|| Arc::downgrade(node) as Weak<dyn Node>);
    }

    /// `None` once the node has stopped.
    fn node(&self) -> Option<Arc<dyn Node>> {
        self.node.get()?.upgrade()
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn site(&self) -> &Site {
        &self.site
    }

    pub fn random(&self) -> u64 {
        self.runtime.random()
    }

    /// See [`Transport::expect`].
    pub fn expect_reply(&self, peer: NodeId, bytes: u32) {
        self.net.expect(peer, bytes);
    }

    /// See [`Transport::rate_to`].
    pub fn rate_to(&self, peer: NodeId) -> Option<(f64, bool)> {
        self.net.rate_to(peer)
    }

    /// Runs a task until it ends or the node stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(Box::pin(task));
    }

    /// Lets calls that no request waits for finish by themselves. When too many are out they are dropped, and repair
    /// finds what is missing.
    pub fn straggle(&self, calls: impl Future<Output = ()> + Send + 'static) {
        let stragglers = if bulk::is_bulk() { &self.bundles.stragglers } else { &self.stragglers };
        if let Ok(permit) = stragglers.clone().try_acquire_owned() {
            self.spawn(async move {
                calls.await;
                drop(permit);
            });
        }
    }

    /// Runs `work` away from the threads that serve requests. `None` if the node is stopping.
    pub async fn compute<R: Send + 'static>(&self, work: impl FnOnce() -> R + Send + 'static) -> Option<R> {
        let (tell, told) = oneshot::channel();
        self.runtime.compute(Box::new(move || drop(tell.send(work()))));
        told.await.ok()
    }
}
