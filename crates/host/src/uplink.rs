//! The site's line, as answers to clients share it with the calls between sites.

use std::net::IpAddr;

use tokio::sync::oneshot;

/// Each lane has a queue of its own, so that a small answer never waits behind a download.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Small,
    Download,
}

/// Holds what clients are sent to the site's cap.
pub trait Uplink: Send + Sync {
    /// Asks to send `wanted` bytes, and is told in its turn how many of them may leave. `None` if no cap applies to
    /// this client. A connection asks for one grant at a time, which bounds the queues.
    fn ask(&self, client: IpAddr, lane: Lane, wanted: usize) -> Option<oneshot::Receiver<usize>>;
}
