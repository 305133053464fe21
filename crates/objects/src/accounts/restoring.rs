//! Taking back an account of another Cobble from an export. It keeps its id, so its keys, passkeys and links work as they did,
//! and grants and policies still name it.
//!
//! Invariant: an account that this cluster has, or has deleted, is never replaced. So no key comes back that was ended here.
//!
//! The claims come first and the record last, so a restore that dies at any step is completed by the next.

use bytes::Bytes;
use cobble_model::{BucketId, Format, mutation::rule};
use futures::future::try_join_all;

use super::{Account, AccountState, ID_LENGTH, StoredAccount};
use crate::{Error, Objects, Result, record::Registered};

/// What a restore does about one account.
#[derive(Debug, PartialEq, Eq)]
pub enum Restored {
    /// With a line for each thing that is not as it was.
    New(Vec<String>),
    Same,
    /// What is here stands.
    Kept(&'static str),
}

impl Account {
    /// Its whole record, with every secret. Each later release can read it.
    pub fn to_saved(&self) -> Bytes {
        StoredAccount::from(self.clone()).encode()
    }

    pub fn from_saved(bytes: &[u8]) -> Result<Self> {
        let account = Self::from(StoredAccount::decode(bytes)?);
        let is_sound = Self::id_of(&account.id) == Some(&account.id) && account.id.is_ascii() && account.exists();
        is_sound.then_some(account).ok_or(Error::Unreadable)
    }

    fn beside(&self, saved: &Self) -> Restored {
        if !self.exists() {
            Restored::Kept("it has been deleted here")
        } else if (&self.keys, self.state) != (&saved.keys, saved.state) {
            Restored::Kept("it is here already, with other keys or in another state")
        } else {
            Restored::Same
        }
    }
}

impl Objects {
    /// Its own name, or that with some letters of its id if another account has it.
    async fn name_for(&self, Account { id, name, .. }: &Account, is_dry_run: bool) -> Result<String> {
        for name in [name.clone(), format!("{name}-{}", id[ID_LENGTH - 8..].to_lowercase())] {
            let holder = match is_dry_run {
                true => self.holder_of_name(&name).await.map(|it| it.map_or(id.clone(), |(holder, _)| holder)),
                false => self.claim(&name, id).await,
            };
            match holder {
                Ok(holder) if holder == *id => return Ok(name),
                Ok(_) | Err(Error::NameTaken(_) | Error::NameShared(..)) => {}
                Err(error) => return Err(error),
            }
        }
        Err(Error::NameTaken(name.clone()))
    }

    pub async fn restore_account(&self, saved: &Account, is_dry_run: bool) -> Result<Restored> {
        self.require_format(Format::RELEASE_0_6)?;
        let (mut account, id) = (saved.clone(), &saved.id);
        if let AccountState::BeingCounted(_) = account.state {
            account.state = AccountState::Suspended;
        }
        let replaces = !rule("restore_replaces_no_account");
        if let Some(held) = self.lookup::<StoredAccount>(id).await?.filter(|_| !replaces) {
            return Ok(Account::from(held).beside(&account));
        }
        let _turn = self.spreading.turn_of_a_new_account(if is_dry_run { 0 } else { saved.record_bytes() }).await?;
        account.name = self.name_for(saved, is_dry_run).await?;
        let mut flaws = Vec::new();
        if account.name != saved.name {
            flaws.push(format!("another account has its name here, so it is called {}", account.name));
        }
        let claims = saved.imported.aliases.iter().map(|(suffix, alias)| async move {
            let own = format!("{id}{suffix}");
            let named =
                if is_dry_run { self.current_alias(alias).await? } else { Some(self.claim_alias(alias, &own).await?) };
            let flaw = format!("another account here has a key with the id {alias}, so its own is known as {own}");
            Ok::<_, Error>(named.is_some_and(|it| it != own).then_some(flaw))
        });
        flaws.extend(try_join_all(Vec::from_iter(claims)).await?.into_iter().flatten());
        if is_dry_run {
            return Ok(Restored::New(flaws));
        }
        for method in &saved.web.methods {
            match self.claim_identity(&method.credential, id).await {
                Err(Error::NotSignedIn(_)) => {
                    flaws.push("another account here has its identity at the provider".into())
                }
                claimed => claimed?,
            }
        }
        let make = |held: Option<StoredAccount>| (held.is_none() || replaces).then(|| account.clone().into());
        let made = Account::from(self.change_rights(id, make).await?.ok_or(Error::Contended)?);
        Ok(Some(made.beside(&account)).filter(|it| *it != Restored::Same).unwrap_or(Restored::New(flaws)))
    }

    /// Has the account's links to one bucket open another, which is its restored copy.
    pub(crate) async fn move_links(&self, account: &str, from: BucketId, to: BucketId) -> Result<()> {
        let has_any = |it: Account| it.web.origins.links.values().any(|link| link.bucket == from);
        let edit = |account: &mut Account| {
            account.web.origins.links.values_mut().filter(|it| it.bucket == from).for_each(|it| it.bucket = to);
            Ok(())
        };
        match self.account(account).await.map(has_any) {
            Ok(true) => self.edit_account(account, edit).await.map(drop),
            Ok(false) | Err(Error::NoSuchAccount) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
