//! Generations, which keep apart nodes that have different trust lists.
//!
//! A cluster begins a new **generation** when its operators take it back from a stolen node. Every request ends in the
//! fingerprint of its sender's generation, and a node answers only its own.

use serde::{Deserialize, Serialize};

/// One generation of a cluster. It is founded in generation 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub number: u8,
    /// Tells apart two trust lists with one number.
    pub fingerprint: u64,
}

impl Generation {
    /// The bytes that follow every request. There are none in a cluster that never needed a trust list.
    pub(crate) fn trailer(self) -> Vec<u8> {
        if self.number == 0 { Vec::new() } else { self.fingerprint.to_le_bytes().into() }
    }

    /// Whether a request with this trailer is of this generation. In generation 0 a trailer is ignored, unless it could
    /// be a fingerprint.
    pub(crate) fn is_named_by(self, trailer: &[u8]) -> bool {
        if self.number == 0 { trailer.len() != size_of::<u64>() } else { trailer == self.fingerprint.to_le_bytes() }
    }
}
