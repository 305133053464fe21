//! Telling a peer that has restarted from one that runs twice.
//!
//! Each process draws a number, its **life**, and names it in every handshake. A process that has ended shakes no more
//! hands. So if a life comes back after another has taken its place, two processes have one key.

use std::time::{Duration, Instant};

use cobble_model::NodeId;

/// The displaced process dials again within seconds, for as long as both run.
const TWIN_SHOWN_FOR: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Lives {
    present: u64,
    former: Option<u64>,
    last_return: Option<Instant>,
}

impl Lives {
    /// Returns whether this is another process than the last one.
    pub fn meet(&mut self, now: Instant, peer: NodeId, life: u64) -> bool {
        if life == self.present {
            return false;
        }
        if self.former == Some(life) {
            if !self.has_twin(now) {
                tracing::warn!(%peer, "two machines run this peer, and keep displacing each other: stop one");
            }
            self.last_return = Some(now);
        }
        self.former = Some(std::mem::replace(&mut self.present, life));
        true
    }

    pub fn has_twin(&self, now: Instant) -> bool {
        self.last_return.is_some_and(|at| now - at < TWIN_SHOWN_FOR)
    }
}

#[test]
fn restarts_make_no_twin_and_a_life_that_returns_does_for_a_while() {
    let (mut lives, now, peer) = (Lives::default(), Instant::now(), NodeId([1; 32]));
    assert_eq!([1, 1, 2, 3].map(|life| lives.meet(now, peer, life)), [true, false, true, true]);
    assert!(!lives.has_twin(now));
    assert!(lives.meet(now, peer, 2) && lives.has_twin(now));
    assert!(!lives.has_twin(now + TWIN_SHOWN_FOR));
}
