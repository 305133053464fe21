//! Imports from another S3 store.

use std::collections::BTreeMap;

pub use cobble_import as import;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One run of an import. The node keeps the source's key in memory until the run ends, and nowhere else.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct BucketImport {
    /// The other store, such as `https://s3.example.org`. The node must be able to reach it.
    pub from: String,
    /// `us-east-1`, if absent.
    pub region: Option<String>,
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
    /// The only certificates to trust, in PEM.
    pub ca_bundle: Option<String>,
    /// The account that is to own the buckets. If absent, they must exist here.
    pub owner: Option<String>,
    /// All, if empty.
    #[serde(default)]
    pub buckets: Vec<String>,
    #[serde(default)]
    pub dry_run: bool,
    /// Also fill a bucket whose name an imported and since deleted one had.
    #[serde(default)]
    pub again: bool,
    /// Such as `2/5`: only the second fifth of each bucket's keys.
    pub part: Option<String>,
    /// Consent to any number of deletions.
    #[serde(default)]
    pub delete_freely: bool,
    /// Consent to this many, by bucket.
    #[serde(default)]
    pub agreed_deletions: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FinishedImports {
    /// In a request, none means all that this node knows to be open to imports.
    #[serde(default)]
    pub buckets: Vec<String>,
}
