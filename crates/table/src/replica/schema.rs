//! The little that replicas must know of what the crates above them store, so that an accepted loss keeps every version.

use bytes::Bytes;
use cobble_model::{
    Stamp,
    reconciliation::HeldHead,
    shard_move::{Forwarding, Overlay},
    versions::History,
};

use super::rows::Head;

type SplitHead = fn(&[u8], Stamp) -> Option<(History<()>, Bytes)>;
type JoinHead = fn((&[u8], Stamp), History<()>, Option<&[u8]>) -> Option<Bytes>;

#[derive(Clone, Copy)]
pub struct Schema {
    /// Splits the head of an object's entry into its history, and the head that its version would have in the archive.
    pub split_head: SplitHead,
    /// The inverse, for the version in the entry with this head and stamp. It keeps the amendment of the key's former head.
    pub join_head: JoinHead,
    /// The move that a watched record of the gossip map shows, if any.
    pub overlay: fn(&Bytes) -> Option<Box<dyn Overlay>>,
    /// How the names of buckets' records begin.
    pub names_of_buckets: &'static [u8],
    /// The sets that the bucket with this record has left, if any.
    pub forwarding: fn(&Bytes) -> Option<Box<dyn Forwarding>>,
}

impl Schema {
    /// For a table that never accepts a loss of versions.
    pub const OPAQUE: Self = Self {
        split_head: |_, _| None,
        join_head: |_, _, _| None,
        overlay: |_| None,
        names_of_buckets: b"",
        forwarding: |_| None,
    };

    /// `None` if the row is no object's.
    pub(crate) fn held_head(&self, held: Option<&Head>) -> Option<HeldHead> {
        Some(match held {
            None => HeldHead::Nothing,
            Some(Head { stamp, head: None, .. }) => HeldHead::Tombstone(*stamp),
            Some(Head { stamp, head: Some(head), .. }) => HeldHead::Live((self.split_head)(head, *stamp)?.0),
        })
    }
}
