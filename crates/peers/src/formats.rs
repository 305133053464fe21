//! The format in force, as this node knows it. [`FormatState`] has the rule, and [`rpc`](crate::rpc) applies it to
//! every message.

use std::{
    sync::atomic::{AtomicU8, Ordering::SeqCst},
    time::Duration,
};

use cobble_model::{
    Format, NodeId,
    format::{FormatState, Mismatch},
    mutation::rule,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A mismatch that lasts is heard again with every heartbeat. One that a single faulty peer caused is forgotten.
const MISMATCH_SHOWN_FOR: Duration = Duration::from_secs(60);

/// What a store remembers of the release that last wrote to it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct FormatNote {
    /// No row of the store is in a newer format. It comes first in every version, for any release to read.
    pub state: FormatState,
    newest: Format,
    trial: Duration,
}

pub struct Formats {
    labelled: Format,
    /// The newest that this node reads.
    pub newest: Format,
    state: AtomicU8,
    /// How long this node has run a release with this newest format, by the monotonic clock and across restarts.
    pub trial: Mutex<Duration>,
    /// What the store is known to say.
    pub saved: Mutex<Option<FormatNote>>,
    last_mismatch: Mutex<Option<(Instant, Mismatch)>>,
}

impl Formats {
    /// The node has no format older than its folder is `labelled` with, whatever its store says.
    pub fn new(labelled: Format, newest: Format) -> Self {
        let (trial, saved, last_mismatch) = Default::default();
        let state = FormatState::unconfirmed(labelled.max(Format::OLDEST)).to_byte().into();
        Self { labelled, newest, state, trial, saved, last_mismatch }
    }

    /// Goes on from what the store says. A trial of another release is void, so a node that went back begins again.
    ///
    /// It fails if the cluster may still use a format that is too old. A store that has never been in a cluster with a
    /// layout has no format of its own.
    pub fn resume(&self, saved: FormatNote) -> Result<(), Format> {
        if saved.state.is_confirmed && saved.state.format.max(self.labelled) < Format::OLDEST {
            return Err(saved.state.format);
        }
        self.state.fetch_max(saved.state.to_byte(), SeqCst);
        if saved.newest == self.newest || !rule("going_back_voids_the_trial") {
            *self.trial.lock() = saved.trial;
        }
        *self.saved.lock() = Some(saved);
        Ok(())
    }

    /// What the store should say now.
    pub fn note(&self) -> FormatNote {
        FormatNote { state: self.state(), newest: self.newest, trial: *self.trial.lock() }
    }

    pub fn state(&self) -> FormatState {
        FormatState::from_byte(self.state.load(SeqCst))
    }

    /// Puts `format` in force here. It spreads with the next message to each peer.
    pub fn switch_to(&self, format: Format) {
        assert!(format <= self.newest, "a node switches only to a format that it reads");
        self.state.fetch_max(FormatState::confirmed(format).to_byte(), SeqCst);
    }

    /// Why this node cannot work with its cluster, if it cannot.
    pub fn mismatch(&self) -> Option<Mismatch> {
        let (heard, mismatch) = (*self.last_mismatch.lock())?;
        let is_over = matches!(mismatch, Mismatch::ClusterIsBehind(_)) && self.state().is_confirmed;
        (heard.elapsed() < MISMATCH_SHOWN_FOR && !is_over).then_some(mismatch)
    }

    /// Follows a trusted peer's state, and returns whether its message may be taken in.
    pub(crate) fn hear(&self, from: NodeId, peer: FormatState) -> bool {
        let own = self.state();
        if own == peer {
            return true;
        }
        let after = own.after_hearing(peer, self.newest);
        let before = FormatState::from_byte(self.state.fetch_max(after.to_byte(), SeqCst));
        if before.is_confirmed && before.format < after.format {
            tracing::info!(?from, "the cluster has switched to format {}", after.format);
        }
        match after.check(peer) {
            Ok(()) => return true,
            Err(Mismatch::PeerIsTooNew) => {}
            Err(mismatch) => {
                if self.mismatch().is_none() {
                    tracing::error!(?from, "{mismatch}");
                }
                *self.last_mismatch.lock() = Some((Instant::now(), mismatch));
            }
        }
        false
    }
}
