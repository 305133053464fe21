//! What earlier imports have brought, with which `cobble import accounts` compares its file.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Grant;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ImportedRights {
    pub members: Vec<ImportedMember>,
    pub buckets: Vec<ImportedBucket>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ImportedMember {
    pub id: String,
    pub name: String,
    /// Whether the account is active, and any of its keys works.
    pub works: bool,
    /// The ids that its keys had in the other store.
    pub old_keys: Vec<String>,
    /// As the last import gave them.
    pub claims: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ImportedBucket {
    pub name: String,
    /// The id of its account.
    pub owner: String,
    /// They name accounts by their ids alone.
    pub grants: Vec<Grant>,
    pub has_policy: bool,
}
