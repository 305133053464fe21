//! How long a peer may take to serve a request before the caller probes for a lost packet.
//!
//! It is learnt from the probes that prove needless. So an overloaded peer is not burdened with them, and once it
//! answers promptly again the allowance falls fast.
//!
//! In a large cluster a session has a call every few seconds, which is too few to learn from. So a node also learns one
//! allowance from all its calls. That one rises only if many peers are slow, or the node itself is.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;

pub const LEAST: Duration = Duration::from_millis(20);
const MOST: Duration = Duration::from_secs(2);
/// With these, about one call in fifty to each peer gets a needless probe, and one in ten of all calls.
const RISE: f64 = 1.25;
const SHARED_RISE: f64 = 1.05;
const FALL: f64 = 0.995;
const FAST_FALL: f64 = 0.95;

/// A clone is for another session of the same node.
#[derive(Clone)]
pub struct ServiceTime {
    own: Duration,
    shared: Arc<Mutex<Duration>>,
}

impl ServiceTime {
    pub fn new() -> Self {
        Self { own: LEAST, shared: Arc::new(LEAST.into()) }
    }

    pub fn allowance(&self) -> Duration {
        self.own.max(*self.shared.lock())
    }

    pub fn probe_was_needless(&mut self) {
        self.scale(RISE, SHARED_RISE);
    }

    /// `took` is what the call has taken beyond a round trip.
    pub fn call_has_ended(&mut self, took: Duration) {
        self.scale(if took < self.own / 8 { FAST_FALL } else { FALL }, FALL);
    }

    fn scale(&mut self, own: f64, shared: f64) {
        for (time, factor) in [(&mut self.own, own), (&mut *self.shared.lock(), shared)] {
            *time = time.mul_f64(factor).clamp(LEAST, MOST);
        }
    }
}
