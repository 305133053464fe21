//! Three nodes in three sites that run only some parts of Cobble, on a simulated network. Nothing gossips or sends
//! heartbeats: the nodes are told of each other by hand. The tests of `table` and `blocks` use this too.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_fakes::{Clock, Dice, Disk, Network, Process, shifted};
use cobble_host::{Host, Service};
use cobble_model::{Format, NodeId, Site};
use cobble_peers::{Formats, Generation, Node, NodeRecord, Peers, rpc::Router};
use futures::future::BoxFuture;
use tokio::time::Instant;

pub const NODES: [NodeId; 3] = [NodeId([0; 32]), NodeId([1; 32]), NodeId([2; 32])];

pub fn record(id: NodeId) -> NodeRecord {
    let site = Site::from(format!("site{}", id.0[0]).as_str());
    NodeRecord { id, site, capacity: 1 << 40, addresses: Vec::new(), release: None }
}

pub struct Rig {
    dice: Dice,
    pub net: Arc<Network>,
}

impl Rig {
    pub fn new() -> Self {
        let dice = Dice::new(shifted(1));
        Self { net: Network::new(dice.of("network"), |_| "call"), dice }
    }

    /// A machine with an empty disk, which takes the three [`NODES`] for its cluster and for being up.
    pub fn machine(&self, id: NodeId, generation: Generation) -> (Host, Arc<Peers>) {
        let process = Process::new(self.dice.fork(), Arc::new(Clock::new(Instant::now())), tracing::Span::none());
        let disk = Disk::new(self.dice.fork()).mount(process.clone());
        let net = self.net.attach(id, record(id).site, process.clone());
        let formats = Arc::new(Formats::new(Format::OLDEST, Format::NEWEST));
        let peers = Peers::new(process.clone(), net.clone(), id, record(id).site, generation, formats);
        for node in NODES {
            peers.enrol(record(node));
            peers.health.answered(node, Some(Duration::from_millis(if node == id { 0 } else { 300 })));
        }
        (Host { runtime: process, net, store: disk.clone(), blocks: disk, was_full: false }, peers)
    }
}

/// Has the machine answer the calls that `routes` registers for `part`, and no others.
pub fn serve<P: Send + Sync + 'static>(host: &Host, peers: &Arc<Peers>, part: Arc<P>, routes: fn(&mut Router<P>)) {
    let node = Arc::new(PartialNode { peers: peers.clone(), part, router: Router::new(routes) });
    peers.belong_to(&node);
    host.net.serve(node);
}

struct PartialNode<P> {
    peers: Arc<Peers>,
    part: Arc<P>,
    router: Router<P>,
}

impl<P: Send + Sync + 'static> Service for PartialNode<P> {
    fn knows(&self, peer: NodeId) -> bool {
        self.peers.knows(peer)
    }

    fn answer(self: Arc<Self>, from: NodeId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        self.router.answer(&self.part, &self.peers, from, &request)
    }
}

impl<P: Send + Sync + 'static> Node for PartialNode<P> {
    /// A node that calls is taken to be back.
    fn send_heartbeat(self: Arc<Self>, peer: NodeId) {
        self.peers.health.answered(peer, None);
    }
}
