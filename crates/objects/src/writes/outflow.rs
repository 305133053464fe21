//! How far this node is behind with the blocks of members' uploads. The front lets new bodies begin by it.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Objects;

/// The backlog that keeps a line busy: two round trips of 300 ms and a disk's sync, with room for the rate to double.
const BACKLOG_TIME: Duration = Duration::from_secs(2);
/// The backlog that is allowed before any rate is known. It takes 20 Mbit/s about three seconds.
const LEAST_BACKLOG: u64 = 8 << 20;

#[derive(Clone, Default)]
pub struct Outflow(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The bytes of the blocks that are not yet stored.
    backlog: u64,
    last_stored: Option<Instant>,
    /// The bytes that had been stored by then, each counting less as it grew older.
    stored: f64,
}

impl State {
    /// About what was stored in the last [`BACKLOG_TIME`].
    fn stored_lately(&self) -> f64 {
        self.last_stored.map_or(0.0, |at| self.stored * (-at.elapsed().div_duration_f64(BACKLOG_TIME)).exp())
    }
}

/// A block in the backlog, until it is dropped.
pub(super) struct Unsent {
    outflow: Outflow,
    bytes: u64,
}

impl Unsent {
    pub(super) fn note_stored(self) {
        let mut state = self.outflow.0.lock();
        (state.stored, state.last_stored) = (state.stored_lately() + self.bytes as f64, Some(Instant::now()));
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.outflow.0.lock().backlog -= self.bytes;
    }
}

impl Outflow {
    pub(super) fn add(&self, bytes: usize) -> Unsent {
        self.0.lock().backlog += bytes as u64;
        Unsent { outflow: self.clone(), bytes: bytes as u64 }
    }

    /// By how many bytes the backlog may grow before more of it would only make each upload slower.
    pub fn room(&self) -> u64 {
        let state = self.0.lock();
        LEAST_BACKLOG.max(state.stored_lately() as u64).saturating_sub(state.backlog)
    }

    pub fn has_moved_since(&self, time: Instant) -> bool {
        self.0.lock().last_stored >= Some(time)
    }
}

impl Objects {
    pub fn outflow(&self) -> &Outflow {
        &self.outflow
    }
}
