//! Accounts and their access keys. Wherever a path names an account, its id will do too.

use cobble_objects::AccountState;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Amount, QuotaChange, UsageDoubt};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AccountName {
    pub name: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewAccount {
    pub name: String,
    /// Where it differs from the default quota.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quota: Option<QuotaChange>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// What ACLs and policies know it by.
    pub id: String,
    pub name: String,
    pub created: String,
    /// `active` or `suspended`.
    pub state: String,
    /// How many of its keys are active.
    pub active_keys: usize,
    pub quota: Amount,
    /// Of all its buckets together. Absent if it was not asked for, or could not be counted.
    pub usage: Option<Amount>,
    #[serde(flatten)]
    pub doubt: UsageDoubt,
}

pub(crate) fn state_in_words(state: AccountState) -> &'static str {
    match state {
        AccountState::Active => "active",
        AccountState::Suspended | AccountState::BeingCounted(_) => "suspended",
        AccountState::Deleted => "deleted",
    }
}

/// Some of the accounts, in order of name.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Accounts {
    pub items: Vec<Account>,
    /// Of all that the search finds.
    pub total: usize,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AccountDetails {
    #[serde(flatten)]
    pub account: Account,
    /// What counts toward the quota besides: the bytes of metadata, and the number of unfinished uploads.
    pub overhead: Amount,
    /// It changes with what is held. Give it to a deletion, as a part of `shown`.
    #[serde(default)]
    pub fingerprint: String,
    /// The buckets that it owns.
    pub buckets: Vec<String>,
    pub keys: Vec<Key>,
    /// All else that lets somebody in.
    #[serde(default)]
    pub other_access: Vec<OtherAccess>,
}

/// Something other than an access key that lets somebody into an account.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct OtherAccess {
    /// `passkey`, `provider`, `invitation` (which may be a sign-in link) or `shared link`.
    pub kind: String,
    pub created: Option<String>,
    pub expires: Option<String>,
    /// The bucket and path of a shared link. The other kinds open the whole account.
    pub opens: Option<String>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct NewKey {
    /// A label, such as the device that will hold it.
    pub name: String,
    /// The account that gets it. If absent, a new account is made and named after the key.
    pub account: Option<String>,
    /// From now. Absent for never.
    pub expires_in_seconds: Option<u64>,
    #[serde(default)]
    pub scope: Scope,
}

/// What a key may do of all that its account may. Each place is `bucket` or `bucket/prefix`.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Scope {
    /// The places where it works. If there is none, everywhere.
    pub only: Vec<String>,
    pub access: Access,
    /// The places where an add-only key may replace and delete objects all the same.
    pub except: Vec<String>,
    /// What a key with `permitted` access had in another store, such as `allow GetObject,ListBucket in photos/2020/`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub permits: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    #[default]
    Full,
    ReadOnly,
    AddOnly,
    /// Only an import gives it.
    Permitted,
}

/// A new key. Its secret is never shown again.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct SecretKey {
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.access_key_id)
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct CreatedKey {
    #[serde(flatten)]
    pub key: SecretKey,
    /// Its account's name.
    #[serde(default)]
    pub account: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Rotation {
    /// How long the old secrets go on working.
    #[serde(default)]
    pub overlap_seconds: u64,
}

/// A key that has taken another's place, with the same name, scope and end.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RotatedKey {
    pub account: String,
    pub name: String,
    /// The old key's id. Empty in a `Problem`, for a key that replaces none.
    pub replaces: String,
    /// Present if some nodes could not be told. The new key works, but the old one may still work there too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    #[serde(flatten)]
    pub key: SecretKey,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Key {
    pub access_key_id: String,
    pub name: String,
    /// Its account's name.
    #[serde(default)]
    pub account: String,
    pub created: String,
    pub expires: Option<String>,
    /// `active`, `inactive` (switched off by the member), `expired` or `revoked`.
    pub state: String,
    pub replaced_by: Option<String>,
    #[serde(default)]
    pub scope: Scope,
    /// A day in UTC, such as `2027-01-05`. Only the details of a key or an account have it.
    pub last_used: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyDetails {
    #[serde(flatten)]
    pub key: Key,
    /// The buckets that its account owns.
    pub buckets: Vec<String>,
    /// Of those buckets together.
    pub usage: Amount,
    #[serde(flatten)]
    pub doubt: UsageDoubt,
    /// What counts toward the quota besides: the bytes of metadata, and the number of unfinished uploads.
    pub overhead: Amount,
    pub quota: Amount,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Expiry {
    /// From now. Null for never.
    #[schema(required)]
    pub in_seconds: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewMember {
    pub name: String,
    /// Limits that differ from the default quota's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quota: Option<QuotaChange>,
    /// Of the link. At most 90 days.
    pub expires_in_seconds: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Lifetime {
    /// At most 90 days.
    pub expires_in_seconds: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberLink {
    pub account: String,
    /// It works once, and is shown only now.
    pub link: String,
    pub expires: String,
}
