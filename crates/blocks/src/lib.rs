//! Blocks: the bytes of large bodies, named by their hashes and kept alive by references in the table.
//!
//! Invariant: no entry is visible anywhere before all its blocks are synced in two sites, and a block is freed only on
//! proof that no version which can still win needs it.
//!
//! Each part uses only those before it:
//!
//! 1. `calls` are the messages, and `store` has this node's own blocks.
//! 2. `transfer` moves one block between two nodes.
//! 3. `read` gets a block from the nearest holder, through a cache that its site shares.
//! 4. `write` runs an [`Upload`].
//! 5. `resync` fetches what a replica lacks and frees what it does not need, and `gc` releases dead references, also beside
//!    `full_replicas`.
//! 6. `serve` answers other nodes.

mod calls;
mod claimed;
mod full_replicas;
mod gc;
mod read;
mod resync;
mod serve;
mod store;
mod transfer;
mod write;

use std::{sync::Arc, time::Duration};

use cobble_host::BlockStore;
use cobble_peers::Peers;
use cobble_table::Table;

#[cfg(feature = "fuzz")]
pub use self::store::{format::decode as decode_block, proof::verify as verify_piece};
pub use self::{
    resync::rebuilding::Walk,
    serve::routes,
    store::{
        backlog::{Backlog, BlockBacklog},
        format::{Verified, encode as encode_block},
    },
    write::upload::Upload,
};
use self::{
    store::holdings::Holdings,
    transfer::{check::Checks, steering::Steering},
};

#[derive(Clone, Debug)]
pub struct Settings {
    /// As the table's. It also sets how long an upload's references run.
    pub collection_delay: Duration,
    /// How often all blocks are read and checked.
    pub block_scrub_interval: Duration,
    /// How long a stand-in lets an old block have one reachable copy.
    pub stand_in_after: tokio::sync::watch::Receiver<Duration>,
}

pub struct Blocks {
    peers: Arc<Peers>,
    table: Arc<Table>,
    disk: Arc<dyn BlockStore>,
    settings: Settings,
    backlog: Arc<Backlog>,
    cache: read::SiteCache,
    credits: read::piece::Credits,
    checks: Checks,
    holdings: Holdings,
    steering: Steering,
    concurrency: resync::concurrency::ConcurrencyLimit,
    strays: resync::strays::Strays,
    uncollected: gc::Uncollected,
    rebuilding: resync::rebuilding::Rebuilding,
    searching: tokio::sync::Mutex<()>,
    unfinished: write::unfinished::Unfinished,
    unwritten_parts: full_replicas::UnwrittenParts,
}

impl Blocks {
    /// `backlog` is the observer with which `table` was opened.
    pub fn new(table: Arc<Table>, disk: Arc<dyn BlockStore>, backlog: Arc<Backlog>, settings: Settings) -> Arc<Self> {
        Arc::new(Self {
            peers: table.peers.clone(),
            table,
            disk,
            settings,
            backlog,
            cache: Default::default(),
            credits: Default::default(),
            checks: Default::default(),
            holdings: Default::default(),
            steering: Default::default(),
            concurrency: Default::default(),
            strays: Default::default(),
            uncollected: Default::default(),
            rebuilding: Default::default(),
            searching: Default::default(),
            unfinished: Default::default(),
            unwritten_parts: Default::default(),
        })
    }

    /// Starts the background tasks.
    pub fn start(self: &Arc<Self>) {
        self.peers.spawn(resync::fetch::third_copies(self.clone()));
        self.peers.spawn(resync::fetch::missing_blocks(self.clone()));
        self.peers.spawn(resync::strays::run(self.clone()));
        self.peers.spawn(resync::spares::run(self.clone()));
        self.peers.spawn(resync::marks::run(self.clone()));
        self.peers.spawn(resync::rebuilding::run(self.clone()));
        self.peers.spawn(gc::run(self.clone()));
        self.peers.spawn(gc::follow_hints(self.clone()));
        self.peers.spawn(resync::scrub::run(self.clone()));
        self.peers.spawn(resync::last_copies::run(self.clone()));
        self.peers.spawn(write::unfinished::run(self.clone()));
    }
}
