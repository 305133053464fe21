//! The rule by which the format in force spreads.
//!
//! Invariant: a node takes in a message only once its own format is at least the sender's, and it never has a format
//! that its release cannot read. Its state only rises.

use serde::{Deserialize, Serialize};

use super::Format;
use crate::mutation::rule;

/// What one node knows of the format in force. Every request and reply carries its sender's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatState {
    /// The node writes nothing newer.
    pub format: Format,
    /// False on an empty disk, whose format is merely the oldest of its release. Nobody follows such a node.
    pub is_confirmed: bool,
}

/// Why a node cannot take in a peer's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "The cluster has switched to format {0}, which this node cannot read. Install the newer release here. \
         The node keeps its data, and then catches up."
    )]
    ClusterIsAhead(Format),
    #[error(
        "The cluster still uses format {0}, which is too old for the release that filled this node's empty disk. \
         Install the release that the others run, move meta/ away, and keep blocks/."
    )]
    ClusterIsBehind(Format),
    #[error("A node with an empty disk runs a release that is too new for this cluster.")]
    PeerIsTooNew,
}

impl FormatState {
    pub fn unconfirmed(format: Format) -> Self {
        Self { format, is_confirmed: false }
    }

    pub fn confirmed(format: Format) -> Self {
        Self { format, is_confirmed: true }
    }

    /// Bytes are in the same order as states.
    pub fn to_byte(self) -> u8 {
        self.format.0 << 1 | u8::from(self.is_confirmed)
    }

    pub fn from_byte(byte: u8) -> Self {
        Self { format: Format(byte >> 1), is_confirmed: byte & 1 == 1 }
    }

    /// The state after hearing of a peer's, for a node that reads formats up to `newest`.
    ///
    /// A node that is too old still comes as far as it can, so that the next release accepts its disk.
    pub fn after_hearing(self, peer: Self, newest: Format) -> Self {
        let follows = peer.is_confirmed || !rule("empty_disk_raises_no_format");
        if follows && rule("format_spreads_with_every_message") {
            self.max(Self::confirmed(peer.format.min(newest)))
        } else {
            self
        }
    }

    /// Whether a node may take in a message from `peer`, now that it has heard of its state.
    pub fn check(self, peer: Self) -> Result<(), Mismatch> {
        match peer.is_confirmed {
            _ if !rule("newer_formats_are_refused") => Ok(()),
            true if peer.format > self.format => Err(Mismatch::ClusterIsAhead(peer.format)),
            true if !self.is_confirmed => Err(Mismatch::ClusterIsBehind(peer.format)),
            false if peer.format > self.format => Err(Mismatch::PeerIsTooNew),
            _ => Ok(()),
        }
    }
}

#[test]
fn whatever_a_node_hears_it_keeps_the_invariant() {
    let states = || (2..16).map(FormatState::from_byte);
    for (own, peer) in states().flat_map(|own| states().map(move |peer| (own, peer))) {
        assert_eq!((FormatState::from_byte(own.to_byte()), own.cmp(&peer)), (own, own.to_byte().cmp(&peer.to_byte())));
        for newest in (own.format.0..8).map(Format) {
            let after = own.after_hearing(peer, newest);
            assert!(after >= own && after.format <= newest);
            assert!(after == own || (peer.is_confirmed && after <= peer), "it went past the cluster");
            assert!(after.check(peer).is_err() || peer.format <= after.format);
            let are_in_one_cluster = own.is_confirmed && peer.is_confirmed;
            assert!(!are_in_one_cluster || after.check(peer).is_ok() == (peer.format <= newest));
        }
    }
}
