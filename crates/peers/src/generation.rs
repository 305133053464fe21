//! Keeping apart the nodes that trust different sets of nodes.
//!
//! A cluster begins a new **generation** when its operators take it back from a stolen node. Every request ends in the
//! fingerprint of its sender's generation, and a node answers only its own.

use serde::{Deserialize, Serialize};

/// A cluster is founded in generation 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub number: u8,
    /// Tells apart two trust lists with one number.
    pub fingerprint: u64,
}

impl Generation {
    /// What follows every request. A cluster that never needed a trust list pays nothing.
    pub(crate) fn trailer(self) -> Vec<u8> {
        if self.number == 0 { Vec::new() } else { self.fingerprint.to_le_bytes().into() }
    }

    /// Before any trust list, what follows a request is ignored, unless it could be a fingerprint.
    pub(crate) fn is_named_by(self, trailer: &[u8]) -> bool {
        if self.number == 0 { trailer.len() != size_of::<u64>() } else { trailer == self.fingerprint.to_le_bytes() }
    }
}
