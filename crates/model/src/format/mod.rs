//! Formats: how the bytes that nodes send and store change from one release to the next.
//!
//! A release reads a range of formats. A cluster has one **format in force**, which only rises, and no node writes
//! anything newer. `journal/decisions/upgrades.md` has the reasons, and `testing/formats/README.md` says how to change
//! a format.

#[cfg(feature = "fixtures")]
pub mod fixtures;
mod record;
#[cfg(feature = "fixtures")]
mod sampler;
mod state;

use std::fmt;

pub use record::{Record, Undecodable, Versions, digest_of, encoded_len, leading_fields};
use serde::{Deserialize, Serialize};
pub use state::{FormatState, Mismatch};

/// A version of all calls between nodes and all stored records together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    /// The oldest that this release can work in. It is at most the newest of the release before.
    pub const OLDEST: Self = Self::RELEASE_0_5;
    /// All that release 0.4 adds.
    pub const RELEASE_0_4: Self = Self(8);
    /// All that release 0.5 adds.
    pub const RELEASE_0_5: Self = Self(9);
    /// All that release 0.6 adds.
    pub const RELEASE_0_6: Self = Self(10);
    /// The newest that this release reads.
    pub const NEWEST: Self = Self::RELEASE_0_6;
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Declares a constant that encodes and decodes one kind of record, and gives that record a fixture under its name.
///
/// ```
/// cobble_model::record!(const VISITS: (String, u32) = "visits");
/// let bytes = VISITS.encode(&("lyon".into(), 3));
/// assert_eq!(VISITS.decode(&bytes).unwrap().1, 3);
/// ```
///
/// The type is stored as the one variant of [`Versions`]. To change a released record, write an enum of its own whose
/// first variant is `V1` with the old type, and declare it as `const NAME: enum TheEnum`.
#[macro_export]
macro_rules! record {
    ($(#[$doc:meta])* $visibility:vis const $constant:ident: enum $type:ty = $name:literal) => {
        $(#[$doc])*
        $visibility const $constant: $crate::format::Record<$type> = $crate::format::Record::declare($name, true);
        $crate::fixture!(concat!("record ", $name), type $type);
    };
    ($(#[$doc:meta])* $visibility:vis const $constant:ident: $type:ty = $name:literal) => {
        $(#[$doc])*
        $visibility const $constant: $crate::format::Record<$type> = $crate::format::Record::declare($name, false);
        $crate::fixture!(concat!("record ", $name), type $crate::format::Versions<$type>);
    };
}

/// Pins bytes that are neither a call nor a [`record!`]: those of a `type`, or the `bytes` of an expression. It adds
/// nothing to the product.
#[cfg(not(feature = "fixtures"))]
#[macro_export]
macro_rules! fixture {
    ($name:expr, type $type:ty) => {};
    ($name:expr, bytes $bytes:expr) => {};
}
