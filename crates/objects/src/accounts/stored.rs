//! The versions of an account's record.
//!
//! An account that the first version can describe is always written in it, since that is shorter and every node keeps it.

use bytes::Bytes;
use cobble_model::Date;
use serde::{Deserialize, Serialize};

use super::{
    AccessKey, Account, KeyState, Scope, WebAccess,
    aliases::Imported,
    ends::EndsSet,
    origins::{LinkSignIns, Origins},
};
use crate::{Quota, Result, record::Registered};

#[derive(Serialize, Deserialize)]
pub(crate) enum StoredAccount {
    V1(OneKey),
    V2(Account),
    /// Since [`cobble_model::Format::RELEASE_0_4`], for one that has been changed and has a key with an end.
    V3(Account, EndsSet),
    /// Since the same, for one that has used an invitation, a passkey or a link.
    V4(Account, EndsSet, Box<WebAccess>),
    /// Since [`cobble_model::Format::RELEASE_0_5`], for one that has a link or a sign-in by a typed key.
    V5(Account, EndsSet, Box<WebAccess>, Origins),
    /// Since [`cobble_model::Format::RELEASE_0_6`], for one that has a link and still has the sign-in that made it.
    V6(Account, EndsSet, Box<WebAccess>, Origins, LinkSignIns),
    /// Since the same, for one that has ever had an imported key.
    V7(Account, EndsSet, Box<WebAccess>, Origins, LinkSignIns, Imported),
}

/// An account with one key, which has the account's id and name, and may do everything.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OneKey {
    id: String,
    secret: String,
    name: String,
    created: Date,
    expires: Option<Date>,
    revoked: bool,
    quota: Quota,
}

cobble_model::record!(const ACCOUNT: enum StoredAccount = "access key");

impl Registered for StoredAccount {
    const PREFIX: &str = "key/";

    fn encode(&self) -> Bytes {
        ACCOUNT.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(ACCOUNT.decode(bytes)?)
    }

    fn is_tombstone(&self) -> bool {
        matches!(self, Self::V2(account) if !account.exists())
    }
}

impl From<StoredAccount> for Account {
    fn from(stored: StoredAccount) -> Self {
        let OneKey { id, secret, name, created, expires, revoked, quota } = match stored {
            StoredAccount::V1(key) => key,
            StoredAccount::V2(account) => return account,
            StoredAccount::V3(account, ends_set) => return Self { ends_set, ..account },
            StoredAccount::V4(account, ends_set, web) => return Self { ends_set, web: *web, ..account },
            StoredAccount::V5(account, ends_set, web, origins) => {
                return Self { ends_set, web: WebAccess { origins, ..*web }, ..account };
            }
            StoredAccount::V6(account, ends_set, web, mut origins, link_sign_ins) => {
                origins.link_sign_ins = link_sign_ins;
                return Self::from(StoredAccount::V5(account, ends_set, web, origins));
            }
            StoredAccount::V7(account, ends_set, web, origins, link_sign_ins, imported) => {
                let account = Self { imported, ..account };
                return Self::from(StoredAccount::V6(account, ends_set, web, origins, link_sign_ins));
            }
        };
        let state = if revoked { KeyState::Revoked } else { KeyState::Active };
        let (scope, replaced_by) = (Scope::default(), None);
        let key = AccessKey { id: id.clone(), secret, name: name.clone(), created, expires, state, replaced_by, scope };
        Self { keys: vec![key], ..Self::blank(id, &name, created, quota) }
    }
}

impl From<Account> for StoredAccount {
    fn from(account: Account) -> Self {
        let simple =
            account.keys.first().cloned().map(|AccessKey { id, secret, name, created, expires, state, .. }| OneKey {
                id,
                secret,
                name,
                created,
                expires,
                revoked: state == KeyState::Revoked,
                quota: account.quota,
            });
        match simple.filter(|simple| Account::from(Self::V1(simple.clone())) == account) {
            Some(simple) => Self::V1(simple),
            None if !account.imported.is_empty() => {
                let Account { ends_set, web, imported, .. } = account.clone();
                let (origins, link_sign_ins) = (web.origins.clone(), web.origins.link_sign_ins.clone());
                Self::V7(account, ends_set, web.into(), origins, link_sign_ins, imported)
            }
            None if !account.web.origins.link_sign_ins.is_empty() => {
                let link_sign_ins = account.web.origins.link_sign_ins.clone();
                Self::V6(
                    account.clone(),
                    account.ends_set,
                    account.web.clone().into(),
                    account.web.origins,
                    link_sign_ins,
                )
            }
            None if !account.web.origins.is_empty() => {
                Self::V5(account.clone(), account.ends_set, account.web.clone().into(), account.web.origins)
            }
            None if account.web.seed.is_some() => Self::V4(account.clone(), account.ends_set, account.web.into()),
            None if account.ends_set.is_empty() => Self::V2(account),
            None => Self::V3(account.clone(), account.ends_set),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn arbitrary_bytes_never_panic_the_decoder(version in 0..6u8, rest: Vec<u8>) {
            let _ = StoredAccount::from_value(&Bytes::from([&[version], &rest[..]].concat()));
        }

        #[test]
        fn a_key_of_the_first_version_is_written_back_as_it_was(
            id: String, secret: String, name: String, expires: Option<u64>, revoked: bool, bytes: Option<u64>,
        ) {
            let (created, expires) = (Date::from_micros(7), expires.map(Date::from_micros));
            let quota = Quota { bytes, objects: None };
            let old = StoredAccount::V1(OneKey { id, secret, name, created, expires, revoked, quota });
            prop_assert_eq!(old.to_value(), StoredAccount::from(Account::from(old)).to_value());
        }
    }
}
