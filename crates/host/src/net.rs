//! Calls between nodes: one request, one reply, encrypted, and authenticated by public key.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::NodeId;
use futures::future::BoxFuture;

/// The largest request or reply: a block or a page of entries, with room to spare.
pub const MAX_MESSAGE: usize = 4 << 20;

/// The largest request from a node that has not joined. It can only be asking to be let in.
pub const MAX_STRANGER_MESSAGE: usize = 4 << 10;

/// Who goes first on a shared line. A reply travels in its request's class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Small messages that a member is waiting for, and heartbeats. They never queue behind the other classes.
    Request,
    /// Blocks that a member is waiting for.
    Bulk,
    /// Repair and moves, which take what the others leave.
    Repair,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum NetError {
    /// The peer may or may not have acted on the request.
    #[error("unreachable: {0}")]
    Unreachable(String),
    /// The bounded queue for this peer and class is full. Nothing was sent.
    #[error("too much is already waiting to be sent there")]
    Congested,
}

/// How congested a site's line is in each direction, from 0 to [`Congestion::MOST`]. Every packet carries its sender's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Congestion {
    pub up: u8,
    pub down: u8,
    /// The line overflows although all that can give way has, so the site is refusing its own members.
    pub is_saturated: bool,
}

impl Congestion {
    pub const MOST: u8 = 15;
    /// Above this, the line has lately had a long queue.
    pub const BUSY: u8 = 5;
}

/// The queueing and loss that packets have met in one direction between two nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Leg {
    /// The least time that one of them spent in queues, if any was timed. Jitter and waiting for a processor do not
    /// count.
    pub queue: Option<Duration>,
    /// The lost ones included.
    pub packets: u32,
    pub lost: u32,
}

impl Leg {
    pub fn note_queue(&mut self, queue: Duration) {
        self.queue = Some(self.queue.map_or(queue, |least| least.min(queue)));
    }
}

/// What the transport has measured between this node and one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    pub outward: Leg,
    pub inward: Leg,
    /// The latest, with its queues, and without the time that either node took.
    pub round_trip: Option<Duration>,
    /// As the peer last announced it.
    pub congestion: Congestion,
}

/// The bytes that a node has exchanged with other sites since its start, by [`Class`], with all headers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carried {
    pub sent: [u64; 3],
    pub received: [u64; 3],
}

/// How fast a node may send long messages to all other sites together, in bytes a second.
#[derive(Clone, Copy, Debug)]
pub struct Pacing {
    /// For [`Class::Bulk`] and [`Class::Repair`] together, and for the second alone.
    pub long: f64,
    pub repair: f64,
}

/// How fast other sites may send long messages to a node, in bytes a second.
#[derive(Clone, Copy, Debug)]
pub struct Inflow {
    /// Each of them in [`Class::Bulk`], and all together in [`Class::Repair`].
    pub block: f64,
    pub repair: f64,
}

/// How calls get to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Direct { can_relay: bool },
    Through(NodeId),
}

pub trait Transport: Send + Sync + 'static {
    /// Delivers the request at most once, in no order relative to other calls. On a silent link the future may stay
    /// pending for long: callers set their own deadlines, and drop it to give up.
    fn call(&self, peer: NodeId, class: Class, request: Bytes) -> BoxFuture<'static, Result<Bytes, NetError>>;

    /// Sends a request of up to a kilobyte in one packet, and wants no reply. It arrives at most once, and may well be
    /// lost.
    fn tell(&self, peer: NodeId, request: Bytes);

    /// Says that the next call to `peer` is for a long reply, which a member waits for. That may then start faster.
    fn expect(&self, _peer: NodeId, _bytes: u32) {}

    /// The bytes a second that have got through to the site of `peer`, and whether that is known to be all it takes.
    fn rate_to(&self, _peer: NodeId) -> Option<(f64, bool)> {
        None
    }

    /// Starts handing requests to `service`. Called once.
    fn serve(&self, service: Arc<dyn Service>);

    /// Says where a peer may be found, as its own [`Transport::addresses`] gave it. With no addresses it is a stranger
    /// again: not kept warm, not believed, and not used as a relay.
    fn introduce(&self, peer: NodeId, addresses: &[String]);

    /// Keeps a connection to this peer ready from now on, so that no request pays for a handshake.
    fn keep_warm(&self, peer: NodeId);

    /// Announces `own` from now on. Returns what was measured since the last call, for each known node that was heard.
    fn measure(&self, own: Congestion) -> Vec<(NodeId, Path)>;

    fn carried(&self) -> Carried;

    /// With `None`, long messages go as fast as the line's queue allows.
    fn pace(&self, pacing: Option<Pacing>);

    /// The same for those that other sites send to this node.
    fn limit_inflow(&self, _inflow: Option<Inflow>) {}

    /// Where others may find this node, each as `HOST:PORT` or another form that the transport understands.
    fn addresses(&self) -> Vec<String>;

    /// `None` without a connection that works.
    fn way_to(&self, _peer: NodeId) -> Option<Way> {
        None
    }

    /// Whether two processes have lately taken turns in speaking with the key of `peer`.
    fn has_twin(&self, _peer: NodeId) -> bool {
        false
    }
}

pub trait Service: Send + Sync + 'static {
    /// Whether this peer belongs to the cluster. Others get [`MAX_STRANGER_MESSAGE`], and few and short connections.
    fn knows(&self, peer: NodeId) -> bool;

    /// The reply, or `None` to drop a malformed or forbidden request, which the caller sees as unreachable. The
    /// transport runs the future to its end even if the caller gives up, unless the request only reads.
    fn answer(self: Arc<Self>, from: NodeId, request: Bytes) -> BoxFuture<'static, Option<Bytes>>;

    /// Whether the reply is all that this request is good for. It may then be dropped once its caller has given up, and
    /// so leaves the disk's queue.
    fn only_reads(&self, _request: &[u8]) -> bool {
        false
    }
}
