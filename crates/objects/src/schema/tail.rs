//! Where a [lock](cobble_model::lock) and an [origin](crate::schema::origin) are stored: in a record of their own, directly
//! after an object's head or an upload's attributes. So what has neither costs no byte, and a delete marker keeps its
//! first byte.

use bytes::Bytes;
use cobble_model::lock::Lock;
use serde::{Deserialize, Serialize};

use crate::{Origin, Result};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Locks {
    pub own: Lock,
    /// That of the old version which the head amends.
    pub amended: Lock,
    #[serde(skip)]
    pub origin: Option<Origin>,
}

#[derive(Serialize, Deserialize)]
enum Tail {
    /// Since [`Format::RELEASE_0_4`](cobble_model::Format::RELEASE_0_4), which a bucket needs to get object lock.
    V1(Locks),
    Imported(Origin, Option<Locks>),
}

cobble_model::record!(const TAIL: enum Tail = "locks after a record");

impl Locks {
    pub(super) fn to_tail(&self) -> Bytes {
        let locks = Some(Self { origin: None, ..*self }).filter(|it| *it != Self::default());
        match self.origin {
            Some(origin) => TAIL.encode(&Tail::Imported(origin, locks)),
            None => locks.map(|locks| TAIL.encode(&Tail::V1(locks))).unwrap_or_default(),
        }
    }

    pub(super) fn from_tail(tail: &[u8]) -> Result<Self> {
        if tail.is_empty() {
            return Ok(Self::default());
        }
        Ok(match TAIL.decode(tail)? {
            Tail::V1(locks) => locks,
            Tail::Imported(origin, locks) => Self { origin: Some(origin), ..locks.unwrap_or_default() },
        })
    }
}
