//! What the admin API sends and receives. The comments here are its OpenAPI description.
//!
//! Scripts rely on these names: add fields, but never rename or remove one. Sizes are bytes, and times are RFC 3339.

mod access;
mod accounts;
mod activity;
mod audit;
mod disks;
mod exports;
mod health;
mod imported;
mod imports;
mod layout;
mod name;

pub use access::*;
pub use accounts::*;
pub use activity::*;
pub use audit::*;
pub use disks::*;
pub use exports::*;
pub use health::*;
pub use imported::*;
pub use imports::*;
pub use layout::*;
pub use name::*;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every refusal.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What is wrong and what to do, in one line.
    pub error: String,
    /// With a 503 only: the keys that were made if the request took effect all the same. No other answer has their secrets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<RotatedKey>,
}

/// The first items of a list.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub total: usize,
}

/// Some of a node's own object entries.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Entries {
    /// Each has `bucket`, `key`, `stamp`, `deleted` and `blocks_missing`.
    #[schema(value_type = Vec<Object>)]
    pub entries: Vec<serde_json::Value>,
    /// The partition that the next page starts in.
    pub partition: u16,
    /// The `from` of the next page, if there is one.
    pub next: Option<String>,
}
