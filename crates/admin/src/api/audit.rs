//! Suspending and deleting, and the log of such acts.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The header in which a client says who is using it, percent-encoded.
pub const OPERATOR_HEADER: &str = "cobble-operator";

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Reason {
    /// For the audit log: one line of at most 200 characters.
    #[serde(default)]
    pub reason: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DeletionOrder {
    /// For the audit log: one line of at most 200 characters.
    #[serde(default)]
    pub reason: String,
    /// What the operator has agreed to destroy. If there is more, nothing is deleted. If absent, all that there is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shown: Option<Contents>,
    /// Without it, nothing is deleted if a bucket has object lock.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub even_if_locked: bool,
}

/// What a deletion destroys, as the details of the account or bucket give it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Contents {
    pub buckets: Vec<String>,
    pub bytes: u64,
    pub objects: u64,
    /// With it, nothing is deleted after any write, nor another bucket that has taken the name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<String>,
}

/// An entry of the audit log.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Act {
    pub time: String,
    /// The name that the client gave in the header `Cobble-Operator`.
    pub operator: String,
    /// The host name and the start of the id of the node whose admin token was used.
    pub node: String,
    /// Such as `suspend bucket`.
    pub action: String,
    pub subject: String,
    pub reason: String,
    /// `done`, `refused`, or `unknown` if it failed or was broken off in a way that may have left it in effect.
    pub outcome: String,
}

/// A page of the audit log, the latest first.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Acts {
    pub items: Vec<Act>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
    /// A sentence for each kind of act that has no quorum. On the first page also for each of which the oldest have been dropped.
    #[serde(default)]
    pub gaps: Vec<String>,
}

/// A deletion that is under way.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deletion {
    /// `bucket` or `account`.
    pub kind: String,
    pub name: String,
}
