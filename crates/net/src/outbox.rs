//! What the engine wants done, collected under its lock and carried out after it.

use std::{
    net::{IpAddr, SocketAddr},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::NodeId;
use tokio::sync::oneshot;

use crate::wire::{CallId, SessionId};

/// How packets get to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// `local` is the address at which the peer reaches this machine, which may have several.
    Direct { remote: SocketAddr, local: Option<IpAddr> },
    /// Inside a session with `relay`, which cannot read them.
    Relayed { relay: NodeId, peer: NodeId },
}

impl Route {
    pub fn to(remote: SocketAddr) -> Self {
        Self::Direct { remote, local: None }
    }

    pub fn remote(&self) -> Option<SocketAddr> {
        match self {
            Self::Direct { remote, .. } => Some(*remote),
            Self::Relayed { .. } => None,
        }
    }
}

/// A packet, after its route and the time for which it has lain in the socket.
pub type Arrival<'a> = (Route, Duration, &'a [u8]);

/// Says which request a reply answers.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(pub SessionId, pub CallId);

/// A request that has arrived whole.
pub struct Request {
    pub from: NodeId,
    /// If it wants a reply.
    pub ticket: Option<Ticket>,
    pub bytes: Bytes,
    /// Resolves once no reply can reach the caller any more.
    pub abandoned: oneshot::Receiver<()>,
}

#[derive(Default)]
pub struct Outbox {
    /// The packets to send, end to end.
    pub bytes: Vec<u8>,
    pub packets: Vec<(Route, Range<usize>)>,
    pub requests: Vec<Request>,
    /// Packets that a relay has brought, to be received in their turn.
    pub unwrapped: Vec<(Route, Vec<u8>)>,
    /// Peers' host names to look up.
    pub lookups: Vec<(NodeId, Vec<String>)>,
    /// Whether the engine has contained a panic. The panic hook has reported it already; tests must not overlook it.
    pub has_panicked: bool,
}

impl Outbox {
    /// Adds the packet that `write` appends, and returns its length.
    pub fn send(&mut self, route: Route, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.packets.push((route, start..self.bytes.len()));
        self.bytes.len() - start
    }
}
