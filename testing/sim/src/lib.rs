//! The deterministic simulator: whole clusters of the code that ships, on one thread, with a simulated network, disks
//! and clocks. Time passes only when every task waits, so minutes of trouble take a fraction of a second, and a seed
//! replays a run message for message.
//!
//! There are two ways to use it. A **scenario** (`tests/scenarios`) plays one sequence of events in a [`World`],
//! holding or losing particular messages to stage it, and proves with [`needs_rule`] that it would notice the rule's
//! absence. An **exploration** ([`explore`]) draws a cluster, a load and faults from a seed, and checks every promise.
//!
//! It leaves out what sits behind `cobble_host`: RocksDB, sockets and real threads. The lab covers those.

mod client;
mod convergence;
mod custody;
mod edits;
pub mod explore;
mod imports;
mod known_issue;
mod locks;
mod log;
mod member;
mod operator;
mod record;
mod setup;
mod shard_moves;
mod swaps;
mod trail;
mod upgrades;
mod verdicts;
mod versions;
mod world;

pub use client::{Failure, Page, Started};
pub use cobble_fakes as fake;
pub use edits::Edits;
pub use fake::Calls;
pub use imports::OtherStore;
pub use known_issue::{Shows, known_issue, known_issue_among};
pub use log::log_at;
pub use setup::{Setup, needs_rule};
pub use upgrades::Upgrades;
pub use world::World;
