//! Reads the files in which operators bring members. It changes nothing, and no error of it quotes a secret.
//!
//! | Module | What it reads |
//! |---|---|
//! | `roster` | a list of members, as spreadsheets save it |
//! | `key_list` | such a list with a row for each key |
//! | `minio` | MinIO's export of users, groups and service accounts |
//! | `policy` | one policy in that, as permits which allow no more |

#[cfg(feature = "fuzz")]
pub mod fuzz;
pub mod key_list;
pub mod minio;
mod policy;
mod roster;

use cobble_objects::OldAccount;
pub use roster::{Form, Roster, delimiter_named, encoding_named};

/// The members of another store.
#[derive(Default)]
pub struct Members {
    pub accounts: Vec<Member>,
    /// The ids of the keys that cannot be imported, each with the cause.
    pub skipped: Vec<(String, String)>,
}

#[derive(Default)]
pub struct Member {
    pub account: OldAccount,
    /// Why some of its keys may do less than they could.
    pub losses: Vec<String>,
}
