//! One node of a Cobble cluster, in its two roles.
//!
//! As a **gateway** it runs the quorum protocols for its own callers. As a **replica** it stores the partitions that
//! the layout gives it. Each module owns its messages, registers their handlers in `rpc`, and starts its own tasks.
//! All of it reaches the world only through a [`Host`].

mod ailments;
mod blocks;
mod bulletin;
mod error;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod gateway;
pub mod import;
mod layout;
mod lines;
mod membership;
mod repair;
mod replica;
mod room;
mod rpc;
mod service;
mod settings;
mod survey;

use std::sync::Arc;

pub use blocks::{BlockBacklog, Upload};
pub use bulletin::Bulletin;
use cobble_host::{DiskError, Host};
use cobble_model::{NodeId, Zone};
pub use error::{Error, Result};
pub use gateway::{DELETED, Edited, Found, ListQuery, Listed, Listing, Written};
pub use layout::Staged;
pub use lines::Direction;
pub use membership::{Charter, Contact, Draft, Generation, Link, Member, Times, Token};
pub use repair::EntryBacklog;
pub use replica::{Tally, rows::LAYOUT_ROW};
pub use room::Room;
pub use rpc::message_name;
pub use settings::{Origin, Settings, Tuning};
pub use survey::{Depth, Survey};

pub struct Cluster {
    host: Host,
    settings: Settings,
    generation: Generation,
    bulletin: Bulletin,
    members: membership::Members,
    health: membership::Health,
    lines: lines::Lines,
    clock: membership::ClusterClock,
    gateway: gateway::Gateway,
    replica: replica::Replica,
    surveys: survey::Surveys,
    service: service::Handler,
    layouts: layout::Layouts,
    repair: repair::Repair,
    blocks: blocks::Blocks,
}

impl Cluster {
    /// Loads this node's state and starts serving. Joining and catching up go on in the background.
    pub async fn start(mut host: Host, settings: Settings) -> Result<Arc<Self>, DiskError> {
        replica::take_in_losses(&*host.store, settings.origin.partitions).await?;
        let generation = membership::enter_generation(&*host.store, &settings).await?;
        let backlog = Arc::new(blocks::Backlog::new(settings.tuning.collection_delay));
        let bulletin = Bulletin::load(&*host.store).await?;
        let (store, has_served) = (host.store.clone(), !settings.known.is_empty());
        let replica = replica::Replica::open(&*host.runtime, store, settings.id, has_served, backlog.clone()).await?;
        host.store = replica.store.clone();
        let cluster = Arc::new(Self {
            bulletin,
            members: membership::Members::default(),
            health: membership::Health::new(settings.zone.clone()),
            lines: lines::Lines::new(settings.zone.clone()),
            clock: membership::ClusterClock::new(host.runtime.wall_clock()),
            gateway: gateway::Gateway::new(),
            replica,
            layouts: layout::Layouts::default(),
            repair: repair::Repair::load(&*host.store).await?,
            blocks: blocks::Blocks::new(backlog),
            surveys: survey::Surveys::default(),
            service: service::Handler::new(),
            host,
            settings,
            generation,
        });
        membership::start(&cluster);
        cluster.spawn(lines::run(cluster.clone()));
        layout::start(&cluster);
        repair::start(&cluster);
        blocks::start(&cluster);
        cluster.spawn(room::reclaim_while_full(cluster.clone()));
        cluster.host.net.serve(cluster.clone());
        Ok(cluster)
    }

    pub fn id(&self) -> NodeId {
        self.settings.id
    }

    pub fn zone(&self) -> &Zone {
        &self.settings.zone
    }

    pub fn partitions(&self) -> u16 {
        self.settings.origin.partitions
    }

    /// Whether this node can take members' requests.
    pub fn is_ready(&self) -> bool {
        let state = self.replica.state();
        state.layout.is_some() && state.confirmed
    }

    pub fn random(&self) -> u64 {
        self.host.runtime.random()
    }

    /// Runs a task until it ends or the node stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.runtime.spawn(Box::pin(task));
    }
}
