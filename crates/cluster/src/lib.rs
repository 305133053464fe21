//! One node of a Cobble cluster: its three lower parts wired together, and the control above them.
//!
//! [`cobble_peers`] knows the other nodes, [`cobble_table`] replicates entries, and [`cobble_blocks`] stores large
//! bodies. This crate adds what steers them: gossip, heartbeats, membership, the layout, and surveys for operators.
//! The crates above see only [`Cluster`]. All of it reaches the world only through a [`Host`].

mod copies_in_reach;
pub mod delays;
mod ends;
mod facade;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod gossip;
mod heartbeat;
pub mod import;
mod layout;
mod membership;
mod paths;
mod problems;
mod restarts;
mod service;
mod settings;
mod survey;
mod traffic;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cobble_blocks::{Backlog, Blocks};
pub use cobble_blocks::{BlockBacklog, Upload, Walk};
pub use cobble_host::Room;
use cobble_host::{DiskError, Host, Service};
use cobble_model::NodeId;
pub use cobble_peers::{
    Contact, Cpu, Direction, Error, Generation, Link, NodeRecord, Release, Result, Times, bulk,
    outlasting_dropped_writes, outlasting_its_stamps, requester,
};
use cobble_peers::{Formats, Node, Peers, lines, rpc::Router};
pub use cobble_table::{
    EntryBacklog,
    coordinator::{
        Decided, Doubt, Found, LastLook, ListQuery, Listed, Listing, Obstacle, Outcome, Progress as SwapProgress,
        Promise, Record, Remake, Restamp, ShardIs, ShardTally, Start, Swap, Swapped, Test, Write, Written,
    },
    replica::{Rank, Tally, rows::LAYOUT_ROW},
};
use cobble_table::{Table, replica};
use futures::future::BoxFuture;
use tokio::sync::Mutex;

pub use self::{
    gossip::{DELETED, Gossip},
    layout::{LossSurvey, Staged},
    membership::{Draft, Token, TrustList},
    restarts::{Installation, Program, Turn},
    settings::{Origin, Settings, Tuning},
    survey::{Depth, Survey, WeakPaths},
};
pub use cobble_table::replica::Schema;

pub struct Cluster {
    peers: Arc<Peers>,
    table: Arc<Table>,
    blocks: Arc<Blocks>,
    host: Host,
    settings: Settings,
    delays: delays::InForce,
    /// In bytes: the most that this node stores, and the capacity that it gossips. Both begin as the setting.
    ceiling: Arc<AtomicU64>,
    weight: AtomicU64,
    gossip: Gossip,
    /// Held while an invitation is being used. It has those that were made since the start.
    admitting: Mutex<BTreeMap<[u8; 16], membership::Invited>>,
    /// The latest calendar that this node has had most sites save.
    spread_calendar: Mutex<Option<cobble_peers::CalendarNote>>,
    screening: gossip::screening::Screening,
    join_problem: parking_lot::Mutex<Option<String>>,
    unvetted: membership::Unvetted,
    layouts: layout::Layouts,
    surveys: survey::Surveys,
    meters: traffic::Meters,
    service: service::ServiceHandler,
    admin: service::ServiceHandler,
    inquiries: service::ServiceHandler,
    acts: service::ActRecorder,
}

impl Cluster {
    /// Loads this node's state and starts serving. Joining and catching up go on in the background.
    pub async fn start(mut host: Host, settings: Settings, schema: Schema) -> Result<Arc<Self>, DiskError> {
        replica::take_in_losses(&*host.store, settings.origin.partitions).await?;
        let generation =
            membership::enter_generation(&*host.store, settings.generation(), settings.trust_list.as_ref()).await?;
        let gossip = Gossip::load(&*host.store, host.runtime.random()).await?;

        let formats = Arc::new(Formats::new(settings.labelled_format, settings.tuning.newest_format()));
        let peers =
            Peers::new(host.runtime.clone(), host.net.clone(), settings.id, settings.site.clone(), generation, formats);
        let backlog = Arc::new(Backlog::new(settings.tuning.collection_delay));
        let ceiling = Arc::new(AtomicU64::new(settings.capacity));
        let (disks, capacity) = (host.clone(), ceiling.clone());
        let room = move || disks.room(capacity.load(Relaxed));
        let table =
            Table::open(peers.clone(), host.store.clone(), settings.of_table(), room, backlog.clone(), schema).await?;
        let delays = delays::InForce::new(&settings.tuning);
        let blocks = Blocks::new(table.clone(), host.blocks.clone(), backlog, settings.of_blocks(&delays));
        host.store = table.replica.store.clone();
        let cluster = Arc::new(Self {
            peers: peers.clone(),
            table: table.clone(),
            blocks,
            host,
            ceiling,
            weight: settings.capacity.into(),
            settings,
            delays,
            gossip,
            admitting: Mutex::default(),
            spread_calendar: Mutex::default(),
            screening: Default::default(),
            join_problem: Default::default(),
            unvetted: Default::default(),
            layouts: layout::Layouts::default(),
            surveys: survey::Surveys::default(),
            meters: traffic::Meters::default(),
            service: service::ServiceHandler::new(),
            admin: service::ServiceHandler::new(),
            inquiries: service::ServiceHandler::new(),
            acts: service::ActRecorder::new(),
        });
        peers.belong_to(&cluster);

        let were_silences_kept = layout::silences::Silences::were_kept(&cluster);
        membership::start(&cluster);
        peers.spawn(gossip::screening::run(cluster.clone()));
        peers.spawn(heartbeat::run(cluster.clone()));
        let learn_layout = |cluster: Arc<Self>| async move { cluster.catch_up_with_layout(false).await };
        peers.spawn(gossip::catch_up::run(cluster.clone(), learn_layout));
        peers.spawn(gossip::leases::run(cluster.clone()));
        peers.spawn(lines::run(peers.clone(), cobble_peers::load_reports::send));
        peers.spawn(traffic::run(cluster.clone()));
        layout::start(&cluster, were_silences_kept);
        table.start(cluster.clone());
        cluster.blocks.start();
        peers.spawn(replica::reclaim_while_full(table));
        cluster.host.net.serve(cluster.clone());
        Ok(cluster)
    }

    /// Resolves if this node can never take its cluster's layout, and so has to stop.
    pub async fn until_wrong_partitions(&self) -> DiskError {
        self.table.until_wrong_partitions().await
    }

    /// Whether this node can take members' requests.
    pub fn is_ready(&self) -> bool {
        let state = self.table.replica.state();
        state.layout.is_some() && state.confirmed
    }
}

/// The id of the heartbeat, which is answered even while other calls wait for screening.
const HEARTBEAT_ID: u8 = 240;

/// Every call that a node answers.
static ROUTER: LazyLock<Router<Cluster>> = LazyLock::new(|| {
    Router::<Cluster>::new(|router| {
        router.include(cobble_peers::routes, |cluster| &cluster.peers);
        router.include(cobble_table::routes, |cluster| &cluster.table);
        router.include(cobble_blocks::routes, |cluster| &cluster.blocks);
        ends::routes(router);
        gossip::routes(router);
        heartbeat::routes(router);
        layout::routes(router);
        membership::routes(router);
        service::routes(router);
        survey::routes(router);
        traffic::routes(router);
    })
});

/// The name of the call in an encoded request, for traces and scenarios.
pub fn message_name(request: &[u8]) -> &'static str {
    ROUTER.name(request).unwrap_or("unknown")
}

#[cfg(feature = "fixtures")]
pub fn fixtures_of_calls() -> Vec<(String, Vec<cobble_model::format::fixtures::Sample>)> {
    ROUTER.fixtures()
}

impl Service for Cluster {
    fn knows(&self, peer: NodeId) -> bool {
        self.peers.knows(peer)
    }

    fn answer(self: Arc<Self>, from: NodeId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        if !self.must_screen(from, &request) {
            return ROUTER.answer(&self, &self.peers, from, &request);
        }
        Box::pin(async move {
            self.screened().await;
            ROUTER.answer(&self, &self.peers, from, &request).await
        })
    }

    fn only_reads(&self, request: &[u8]) -> bool {
        ROUTER.only_reads(request)
    }
}

impl Node for Cluster {
    fn send_heartbeat(self: Arc<Self>, peer: NodeId) {
        self.peers.spawn(heartbeat::heartbeat(self.clone(), peer));
    }
}

#[test]
fn no_call_that_writes_is_dropped_when_its_caller_gives_up() {
    let dropped: Vec<_> = (0..=u8::MAX).filter(|&id| ROUTER.only_reads(&[id])).map(|id| message_name(&[id])).collect();
    assert_eq!(dropped, ["Read", "ReadBlock", "ReadPiece"]);
}
