//! Everything that a node takes from the world, behind narrow interfaces, so that the simulator runs the code that
//! ships.
//!
//! Monotonic time and timers are `tokio::time`, which the simulator drives. Code above this crate reads no other
//! clock, draws no other randomness, spawns only through [`Runtime::spawn`], and never lets the order of a `HashMap`
//! decide anything.

pub mod buffers;
pub mod disk;
pub mod net;
pub mod priority;
pub mod queue;
mod room;
pub mod runtime;
pub mod uplink;
pub mod waits;

use std::sync::Arc;

pub use buffers::Buffer;
pub use disk::{Batch, BlockStore, DiskError, Row, Rows, Scan, Space, Store};
pub use net::{Class, NetError, Service, Transport};
pub use room::Room;
pub use runtime::{RealRuntime, Runtime};

/// One node's view of the world.
#[derive(Clone)]
pub struct Host {
    pub runtime: Arc<dyn Runtime>,
    pub net: Arc<dyn Transport>,
    pub store: Arc<dyn Store>,
    pub blocks: Arc<dyn BlockStore>,
    /// Whether the disk of `store` may have been too full to save anything when the node last stopped.
    pub was_full: bool,
}
