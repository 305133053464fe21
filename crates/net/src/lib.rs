//! The real transport between nodes: calls in encrypted UDP datagrams, on one port.
//!
//! A node has a hundred peers and calls each only a few times a second, so what a call costs is what its packets cost.
//! A small call is therefore two packets and nothing else, and an idle peer needs next to none. Large messages follow
//! the delay in the line's queue, so that they fill a lossy link and leave small calls their speed.
//! `journal/decisions/transport.md` has the measurements against QUIC and TCP.
//!
//! | Module | Its idea |
//! |---|---|
//! | `wire`, `crypto` | packets, and the Noise handshake that keys them |
//! | `rates` | what the sites' lines carry, so that a transfer can start at that |
//! | `session` | calls between two nodes: fragments, probes, windows |
//! | `engine` | all peers: dialling, home routers, relays, the site's cap |
//! | `clients` | answers to S3 clients, which wait for room under that cap |
//! | `network`, `socket`, `waits` | the only parts that touch the world |

mod chance;
mod clients;
mod crypto;
mod engine;
mod key;
mod network;
mod outbox;
mod rates;
mod session;
mod socket;
mod waits;
mod wire;

use std::{net::SocketAddr, num::NonZeroU64, ops::Add};

#[cfg(feature = "fuzz")]
pub use engine::fuzz;
pub use key::NodeKey;
pub use network::Network;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct Settings {
    pub listen: SocketAddr,
    /// Where others reach this node, each as `HOST:PORT`, if not at `listen`.
    pub advertise: Vec<String>,
}

impl Settings {
    pub fn new(listen: SocketAddr) -> Self {
        Self { listen, advertise: Vec::new() }
    }
}

/// The most that all the nodes of a site together may put on its line, in bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cap {
    pub send: Option<NonZeroU64>,
    pub receive: Option<NonZeroU64>,
}

/// In bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub sent: u64,
    pub received: u64,
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { sent: self.sent + other.sent, received: self.received + other.received }
    }
}
