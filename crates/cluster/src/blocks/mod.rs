//! Blocks: the bytes of large bodies.
//!
//! Invariant: no entry is visible anywhere before all its blocks are synced in two zones, and a block is freed only on
//! proof that no version which can still win needs it.
//!
//! As a gateway, a node runs an [`upload`], which has each block [`place`]d on two replicas of the best candidate
//! partition, or [`adopt`]s blocks that are there already. It [`read`]s from the nearest holder, through a cache that
//! its site shares. Every transfer runs in a [`race`], which moves on from a peer that fails its [`check`], and
//! teaches [`steering`]. On a line that is full, the [`crowd`] of them takes turns.
//!
//! As a replica, it [`serve`]s those calls from its [`holdings`], and keeps one rule true: it holds a block exactly
//! when it holds a live reference to it. An [`audit`] finds where that fails and frees what nothing needs, [`mend`]
//! fetches what is missing, the third copy of each new block included, at a [`width`] and under a [`throttle`] that suit the line, and [`scrub`]
//! finds what has rotted. [`backlog`] says where to look. [`release`] turns the references of dead versions into
//! tombstones.

mod adopt;
mod audit;
mod backlog;
mod calls;
mod check;
mod crowd;
mod format;
mod holdings;
mod keep;
mod mend;
mod place;
mod race;
mod read;
mod release;
mod scrub;
mod serve;
mod steering;
mod throttle;
mod upload;
mod width;

use std::sync::Arc;

#[cfg(feature = "fuzz")]
pub(crate) use self::format::decode as decode_block;
pub(crate) use self::{backlog::Backlog, format::encode as encode_block, serve::routes};
pub use self::{backlog::BlockBacklog, upload::Upload};
use crate::Cluster;

pub(crate) struct Blocks {
    pub backlog: Arc<Backlog>,
    cache: read::SiteCache,
    checks: check::Checks,
    crowd: crowd::Crowd,
    holdings: holdings::Holdings,
    steering: steering::Steering,
    /// Of repair, by [`crate::Direction`].
    throttles: [throttle::Throttle; 2],
    width: width::Width,
}

impl Blocks {
    pub(crate) fn new(backlog: Arc<Backlog>) -> Self {
        Self {
            backlog,
            cache: Default::default(),
            checks: Default::default(),
            crowd: Default::default(),
            holdings: Default::default(),
            steering: Default::default(),
            throttles: Default::default(),
            width: Default::default(),
        }
    }
}

pub(crate) fn start(cluster: &Arc<Cluster>) {
    cluster.spawn(crowd::run(cluster.clone()));
    cluster.spawn(mend::third_copies(cluster.clone()));
    cluster.spawn(mend::missing_blocks(cluster.clone()));
    cluster.spawn(release::run(cluster.clone()));
    cluster.spawn(scrub::run(cluster.clone()));
}
