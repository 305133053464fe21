//! Where a [lock](cobble_model::lock) is stored: in a record of its own, directly after an object's head or an upload's
//! attributes. So what has no lock costs no byte, and a delete marker that amends a locked version keeps its first byte.
//!
//! Since [`Format::RELEASE_0_4`](cobble_model::Format::RELEASE_0_4), which a bucket needs to get object lock.

use bytes::Bytes;
use cobble_model::lock::Lock;
use serde::{Deserialize, Serialize};

use crate::Result;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Locks {
    pub own: Lock,
    /// That of the old version which the head amends.
    pub amended: Lock,
}

cobble_model::record!(const LOCKS: Locks = "locks after a record");

impl Locks {
    pub(super) fn to_tail(&self) -> Bytes {
        if *self == Self::default() { Bytes::new() } else { LOCKS.encode(self) }
    }

    pub(super) fn from_tail(tail: &[u8]) -> Result<Self> {
        Ok(if tail.is_empty() { Self::default() } else { LOCKS.decode(tail)? })
    }
}
