//! A node as a gateway: the quorum protocols, run for this node's own callers.
//!
//! Invariant: every key is a linearizable register, whatever the clocks say.

mod acknowledged;
mod crowds;
mod decide;
mod fast_write;
mod fence;
mod forwarded_lookup;
mod last_look;
mod lineage;
mod list;
mod lookup;
mod median;
mod open_ballots;
mod outcome;
mod peek;
mod quorum;
mod read;
mod register;
mod riders;
mod settled;
mod shard_move;
mod site_cache;
mod source;
mod stamp_clock;
mod swap;
mod tally;
mod thrift;
mod ticket;
mod votes;
mod write;

use std::sync::{OnceLock, atomic::AtomicU64};

use cobble_model::Entry;
use cobble_peers::rpc::Router;

use crate::Table;

pub use self::{
    fast_write::{FastStamp, PendingWrite},
    last_look::{LastLook, Record},
    list::{ListQuery, Listed, Listing},
    outcome::{Doubt, Obstacle, Outcome, Written},
    quorum::Fanout,
    read::Found,
    register::{Agreed, Changed, Known},
    swap::{Decided, Progress, Promise, Remake, Restamp, ShardIs, Swap, Swapped, Test},
    tally::ShardTally,
    votes::{Vote, Votes},
    write::{Heard, References, Start, Write},
};

const SHORT_BODY: usize = 256;

pub(crate) struct Coordinator {
    settled: settled::Settled,
    acknowledged: acknowledged::RecentAcks,
    restamp: OnceLock<Restamp>,
    last_ticket: AtomicU64,
    wide_rounds: tokio::sync::Semaphore,
    lookups: crowds::Crowds<lookup::Lookups>,
    changes: crowds::Crowds<riders::Riders>,
    urgent_changes: crowds::Crowds<riders::Riders>,
    lineage: lineage::Lineage,
}

impl Coordinator {
    pub(crate) fn new(cache_bytes: u64) -> Self {
        Self {
            settled: settled::Settled::new(cache_bytes),
            acknowledged: Default::default(),
            restamp: OnceLock::new(),
            last_ticket: AtomicU64::default(),
            wide_rounds: tokio::sync::Semaphore::new(list::WIDE_ROUNDS),
            lookups: Default::default(),
            changes: Default::default(),
            urgent_changes: Default::default(),
            lineage: Default::default(),
        }
    }
}

/// Whether sending the entry costs about as little as talking about it.
fn is_short(entry: &Entry) -> bool {
    entry.content.as_ref().is_none_or(|content| content.body.len() < SHORT_BODY)
}

pub(crate) fn routes(router: &mut Router<Table>) {
    acknowledged::routes(router);
    site_cache::routes(router);
    forwarded_lookup::routes(router);
    fence::routes(router);
    open_ballots::routes(router);
    riders::routes(router);
    lineage::routes(router);
    tally::routes(router);
}
