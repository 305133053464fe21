//! Accounts: one register for each member, which holds their quota and all their access keys.
//!
//! So whatever is done to an account's keys is one compare-and-set, and a request finds its key, scope and account in one
//! record of the gossip map. An account's id is the id of its first key, and the id of each later key begins with it.

mod aliases;
mod closing;
mod ends;
mod intake;
mod invitations;
mod keys;
mod last_use;
mod minio_actions;
mod names;
mod origins;
mod permits;
mod restoring;
mod scope;
mod sharing;
mod sign_in;
mod stored;
mod web;

use std::sync::Arc;

use bytes::Bytes;
use cobble_cluster::requester::urgently;
use cobble_model::Date;
use serde::{Deserialize, Serialize};

pub(crate) use self::last_use::Uses;
pub(crate) use self::names::index_key;
pub(crate) use self::stored::StoredAccount;
pub use self::{
    intake::{Fate, Intake, IntakeTerms, OldAccount, OldKey},
    invitations::Invited,
    keys::{AccessKey, KeyState, MAX_KEYS, Manager, NewKey, Signer},
    names::visible_name,
    permits::{Actions, Permits, Reach},
    restoring::Restored,
    scope::{Access, Place, Scope},
    sign_in::CHALLENGE_LASTS,
    web::{Credential, Handle, SharedLink, SignInMethod, WebAccess, short_hash},
};
use crate::{Error, InForce, Objects, Quota, QuotaChange, Result, record::Registered};

const ID_PREFIX: &str = "CK";
const ID_LENGTH: usize = 20;
/// How many unknown accounts are looked up at a time. Anybody can make up an id, and each costs a quorum read. The
/// others wait.
pub(crate) const MAX_LOOKUPS: usize = 8;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// What buckets, grants and policies know it by.
    pub id: String,
    /// What operators know it by. Only keys that were made before accounts had [unique names](names) can share one.
    pub name: String,
    pub created: Date,
    pub state: AccountState,
    /// For all the buckets that it owns together.
    pub quota: Quota,
    /// The oldest first.
    pub keys: Vec<AccessKey>,
    /// It is stored beside the rest.
    #[serde(skip)]
    pub ends_set: ends::EndsSet,
    /// So is this.
    #[serde(skip)]
    pub web: WebAccess,
    /// And this.
    #[serde(skip)]
    pub imported: aliases::Imported,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountState {
    Active,
    /// None of its keys works, until it is active again.
    Suspended,
    /// For good. It has no keys, and its name is free.
    Deleted,
    /// Suspended by the deletion with this number, while that [counts what it holds](crate::upkeep::last_count).
    BeingCounted(u64),
}

/// What each new account starts with.
#[derive(Serialize, Deserialize)]
struct Defaults {
    quota: Quota,
}

cobble_model::record!(const DEFAULTS: Defaults = "defaults of accounts");

impl Registered for Defaults {
    const PREFIX: &str = "defaults of accounts";

    fn encode(&self) -> Bytes {
        DEFAULTS.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(DEFAULTS.decode(bytes)?)
    }
}

impl Account {
    /// With no key, and no other way in.
    fn blank(id: String, name: &str, created: Date, quota: Quota) -> Self {
        let (keys, ends_set, web, imported) = Default::default();
        Self { id, name: name.into(), created, state: AccountState::Active, quota, keys, ends_set, web, imported }
    }

    pub(crate) fn exists(&self) -> bool {
        self.state != AccountState::Deleted
    }

    /// What each copy of its record takes, roughly.
    pub fn record_bytes(&self) -> u64 {
        let web = self.web.seed.map_or(0, |_| cobble_model::format::encoded_len(&self.web));
        let imported = if self.imported.is_empty() { 0 } else { cobble_model::format::encoded_len(&self.imported) };
        cobble_model::format::encoded_len(self) + web + imported + cobble_model::format::encoded_len(&self.web.origins)
    }

    pub fn key(&self, id: &str) -> Option<&AccessKey> {
        self.keys.iter().find(|key| key.id == id)
    }

    /// The id of the account that a key of this id would belong to, if it could be one of ours.
    pub fn id_of(key: &str) -> Option<&str> {
        let lengths = [0, keys::SUFFIX_LENGTH, web::DERIVED_LENGTH].map(|suffix| ID_LENGTH + suffix);
        let is_ours = lengths.contains(&key.len()) && key.starts_with(ID_PREFIX);
        key.get(..ID_LENGTH).filter(|_| is_ours)
    }
}

impl Objects {
    /// This node's copy. It never takes a trip.
    pub fn known_account(&self, id: &str) -> Option<Account> {
        self.shared_account(id).map(Arc::unwrap_or_clone)
    }

    pub fn shared_account(&self, id: &str) -> Option<Arc<Account>> {
        self.shared::<StoredAccount, _>(&self.decoded_accounts, id).filter(|account| account.exists())
    }

    /// Makes this node's copy fit to judge rights by. If that took a lookup, it returns the size of the record.
    pub async fn refresh_account(&self, id: &str) -> Result<Option<usize>> {
        self.refresh::<StoredAccount>(id).await
    }

    /// Takes a trip only if this node has not heard of the account, and the id could be one of ours.
    pub async fn account(&self, id: &str) -> Result<Account> {
        if let Some(account) = self.known_account(id) {
            return Ok(account);
        }
        let _turn = self.account_lookups.acquire().await;
        match self.known_account(id) {
            Some(heard_meanwhile) => Ok(heard_meanwhile),
            None => Box::pin(self.current_account(id)).await,
        }
    }

    /// The account as it is now, by quorum.
    pub async fn current_account(&self, id: &str) -> Result<Account> {
        let found = if Account::id_of(id) == Some(id) { self.lookup::<StoredAccount>(id).await? } else { None };
        found.map(Account::from).filter(Account::exists).ok_or(Error::NoSuchAccount)
    }

    /// Every account that this node has heard of, in order of id.
    pub fn accounts(&self) -> impl Iterator<Item = Account> + use<> {
        self.all_cached::<StoredAccount>().map(Account::from).filter(Account::exists)
    }

    /// Deleting is final, and leaves the account's buckets as they are.
    pub async fn set_account_state(&self, id: &str, state: AccountState) -> Result<Arc<Account>> {
        if state == AccountState::Active {
            self.cluster.hear_most_sites().await?;
        }
        urgently(self.edit_account(id, |account| {
            account.state = state;
            if state == AccountState::Deleted {
                (account.keys, account.web, account.imported) = Default::default();
            }
            Ok(())
        }))
        .await
    }

    pub async fn default_quota(&self) -> Result<Quota> {
        Ok(self.lookup::<Defaults>("").await?.map(|defaults| defaults.quota).unwrap_or_default())
    }

    /// For the accounts that are made from now on.
    pub async fn set_default_quota(&self, change: impl Into<QuotaChange>) -> Result<Quota> {
        let (change, quota_of) = (change.into(), |held: Option<Defaults>| held.map(|it| it.quota).unwrap_or_default());
        self.change("", |held| Some(Defaults { quota: change.applied_to(quota_of(held)) })).await.map(quota_of)
    }

    /// Changes nothing if `edit` fails. `edit` may run several times, and may meet its own earlier result.
    pub(crate) async fn edit_account(
        &self,
        id: &str,
        edit: impl Fn(&mut Account) -> Result<()> + Send + Sync,
    ) -> Result<Arc<Account>> {
        self.agree_on_account(id, edit).await?.everywhere()
    }

    async fn agree_on_account(
        &self,
        id: &str,
        edit: impl Fn(&mut Account) -> Result<()> + Send + Sync,
    ) -> Result<InForce<Arc<Account>>> {
        let edited = |held: Option<StoredAccount>| {
            let before = held.map(Account::from).filter(Account::exists).ok_or(Error::NoSuchAccount)?;
            let mut account = before.clone();
            edit(&mut account)?;
            account.note_ends(&before, self.known_times().earlier());
            account.prune_origins(&before);
            Ok::<_, Error>(StoredAccount::from(account))
        };
        let refusal = parking_lot::Mutex::new(None);
        let changed = self.agree_on_rights(id, |held| {
            let (changed, error) = edited(held).map_or_else(|error| (None, Some(error)), |it| (Some(it), None));
            *refusal.lock() = error;
            changed
        });
        let InForce { value, spread } = changed.await?;
        refusal.into_inner().map_or(Ok(()), Err)?;
        Ok(InForce { value: Arc::new(value.ok_or(Error::NoSuchAccount)?.into()), spread })
    }
}
