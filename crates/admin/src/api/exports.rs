//! Exports, and restoring accounts from one. Buckets are restored by an import.

use cobble_import::Address;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Another S3 store. The node must be able to reach it, and keeps its key in memory until the request ends.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Store {
    /// For an export, with its bucket and any folder: `https://s3.example.org/backups/cobble`.
    pub url: String,
    /// `us-east-1`, if absent.
    pub region: Option<String>,
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
    /// The only certificates to trust, in PEM.
    pub ca_bundle: Option<String>,
}

impl From<Store> for Address {
    fn from(Store { url, region, access_key_id, secret_access_key, session_token, ca_bundle }: Store) -> Self {
        let region = region.unwrap_or_else(|| "us-east-1".into());
        Self { url, region, access_key_id, secret_access_key, session_token, ca_bundle }
    }
}

/// One run of an export.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ExportRun {
    // The audit log hides a field that has `secret` in its name.
    pub secret_store: Store,
    /// What the audit log is to call the place.
    pub to: Option<String>,
    /// All, if empty. The others stay as the last run has them.
    #[serde(default)]
    pub buckets: Vec<String>,
    /// It encrypts accounts and settings. If it is null, they stay as the last run has them.
    #[schema(required)]
    pub passphrase: Option<String>,
    /// It need not be that of the last run.
    #[serde(default)]
    pub rekey: bool,
    /// Write these buckets anew, and rely on nothing that the export has of them.
    #[serde(default)]
    pub full: bool,
    /// Go on although this cluster does not have all that the last run has. That gives up what it lacks of the named buckets.
    #[serde(default)]
    pub adopt: bool,
}

/// Makes an export's accounts that this cluster has never had, and sets the settings that it lacks.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct AccountsRestore {
    pub secret_store: Store,
    /// What the audit log is to call the place.
    pub from: Option<String>,
    /// The last, if absent.
    pub run: Option<u32>,
    pub passphrase: String,
    #[serde(default)]
    pub no_settings: bool,
    /// Take a run that was not signed with the passphrase.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsigned: bool,
    #[serde(default)]
    pub dry_run: bool,
}

/// What was done, or in a dry run what would be.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoredAccounts {
    pub new: u64,
    pub unchanged: u64,
    /// The names of those that are set.
    pub settings: Vec<String>,
    /// A line for each account or setting that differs from the export, and is left as it is here.
    pub kept: Vec<String>,
    /// A line for each way in that the export has closed, and that is now closed here too.
    #[serde(default)]
    pub closed: Vec<String>,
    /// A line for each thing that is not as it was.
    pub skipped: Vec<String>,
}
