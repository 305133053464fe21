//! Whether a bucket keeps versions.

use serde::{Deserialize, Serialize};

/// A bucket that has had either never goes back to having none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Versioning {
    Enabled,
    /// Old versions stay, and each new one is the null version.
    Suspended,
}
