//! What members have done: the log of changes, and every account's usage and traffic.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Amount, UsageDoubt};

/// A node whose part of the answer is missing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct SilentNode {
    pub id: String,
    #[serde(rename = "zone")]
    pub site: String,
    /// Its release keeps no such record.
    pub is_too_old: bool,
}

/// An entry of the log of changes. A text that does not apply is empty.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ObjectChange {
    /// When it ended, by the cluster's clock.
    pub time: String,
    pub bucket: String,
    /// Empty for a change of the bucket's settings.
    pub key: String,
    pub version: String,
    /// The operation of S3, such as `PutObject`.
    pub action: String,
    /// `done`, or `unknown` if it failed or was broken off in a way that may have left it in effect.
    pub outcome: String,
    /// `key`, `presigned`, `page`, `anonymous`, `import`, `lifecycle` or `accept-loss`.
    pub via: String,
    /// The name that the signer's account had then.
    pub account: String,
    pub account_id: String,
    pub access_key_id: String,
    /// The other end of the connection.
    pub address: String,
    /// For whom that end said that it acts. Believe it only if `address` is your own proxy's.
    pub forwarded_for: String,
    /// The node that took it.
    pub node: String,
    #[serde(rename = "zone")]
    pub site: String,
}

/// A page of all nodes' logs of changes, the latest first.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Changes {
    pub items: Vec<ObjectChange>,
    /// The `until` of the next page, if there is one.
    pub next: Option<String>,
    /// How far back the logs go. 0 if they are turned off.
    pub kept_seconds: u64,
    pub silent_nodes: Vec<SilentNode>,
    /// A sentence for each part that a node's log lacks.
    pub gaps: Vec<String>,
}

/// What an account's buckets hold now, and their traffic in a month, whoever caused it.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AccountUsage {
    pub account: String,
    pub id: String,
    /// `active` or `suspended`.
    pub state: String,
    pub buckets: usize,
    /// This and the next are null if it could not be counted.
    pub bytes: Option<u64>,
    pub objects: Option<u64>,
    #[serde(flatten)]
    pub doubt: UsageDoubt,
    pub quota: Amount,
    /// Of objects and of parts.
    pub uploads: u64,
    pub uploaded_bytes: u64,
    pub downloads: u64,
    pub downloaded_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct UsageReport {
    /// Of the traffic, in UTC, such as `2027-01`.
    pub month: String,
    /// In order of name.
    pub items: Vec<AccountUsage>,
    /// The traffic that passed through these is missing.
    pub silent_nodes: Vec<SilentNode>,
}
