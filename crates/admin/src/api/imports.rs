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
    /// Restore this run of the export that `from` then names, as in `https://s3.example.org/backups`.
    pub run: Option<u32>,
    /// The export's. The run is refused unless it was signed with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub passphrase: Option<String>,
    /// For the audit log, if that export is a folder which the command serves.
    pub folder: Option<String>,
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
    /// Restore only these keys of the one bucket, and all under those that end in a slash.
    #[serde(default)]
    pub only: Vec<String>,
    /// Restore the one bucket under this name, as a private one with no settings but versioning.
    pub new_name: Option<String>,
    /// Put the one bucket's objects back, whatever members have done since. To overwrite one counts as a deletion.
    #[serde(default)]
    pub replace: bool,
    /// Take a body that does not match its ETag, if two reads of it agree.
    #[serde(default)]
    pub etags_are_not_md5: bool,
    /// Consent to any number of deletions, and to passing over versions whose files the export lacks.
    #[serde(default)]
    pub delete_freely: bool,
    /// Consent to this many, by bucket.
    #[serde(default)]
    pub agreed_deletions: BTreeMap<String, u64>,
    /// Whether new buckets get owners and grants from the imported accounts. If absent they do, but a bucket that would is
    /// skipped if others have come from another address.
    pub grants: Option<bool>,
}

/// A member of another store. Importing one again adds only the keys that are new, and revives none.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct AccountImport {
    pub name: String,
    #[serde(default)]
    pub suspended: bool,
    /// What the member was allowed there, written as a scope's `permits`. Imports of buckets take owners and grants from it.
    #[serde(default)]
    pub claims: Vec<String>,
    /// The member's own comes first.
    // The audit log hides a field that has `secret` in its name.
    pub secret_keys: Vec<OldKey>,
    /// Add the keys to any account of this name.
    #[serde(default)]
    pub merge: bool,
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct OldKey {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub name: String,
    /// In seconds since 1970. Null for never.
    #[schema(required)]
    pub expires_at: Option<u64>,
    pub active: bool,
    /// Null if it may do all that its account may.
    #[schema(required)]
    pub permits: Option<Vec<String>>,
}

/// What was done, or in a dry run what would be.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportedAccount {
    pub is_new: bool,
    /// Whether anything in the account changes.
    pub changes: bool,
    pub suspends: bool,
    /// In the order of the request.
    pub keys: Vec<ImportedKey>,
    /// The ids of the keys that were imported earlier, still work, and are not in the request.
    pub unlisted: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportedKey {
    /// `new`, `unchanged`, `changed`, `kept` (a change here stands) or `skipped`.
    pub fate: String,
    /// Of the last two.
    pub cause: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FinishedImports {
    /// In a request, none means all that this node knows to be open to imports.
    #[serde(default)]
    pub buckets: Vec<String>,
}
