//! Making accounts, and finding them by name.
//!
//! Invariant: an account takes a name only while that name's **claim**, a register, holds the account's id. A claim
//! passes to another id only once its account is deleted, which is final. So an account keeps its earlier names too.
//!
//! Whoever finds a claim whose account does not exist yet makes the account under that id. So those who race for a
//! name, or come after a crash, meet in the account's register, where one of them wins.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cobble_cluster::requester::urgently;
use cobble_model::{id::short_hash, mutation::rule};
use data_encoding::BASE32_NOPAD;
use icu_properties::{
    CodePointSetData,
    props::{DefaultIgnorableCodePoint, JoinControl, VariationSelector},
};

use super::{
    Account, ID_LENGTH, ID_PREFIX, NewKey, StoredAccount, WebAccess,
    keys::{check_name, in_doubt},
};
use crate::{Error, Objects, QuotaChange, Result, record::Registered};

cobble_model::record!(const CLAIM: String = "claim to an account's name");

fn claim_of(name: &str) -> Vec<u8> {
    [b"account name/", name.as_bytes()].concat()
}

/// The key by which the gossip map finds an account: the hash of its name.
pub(crate) fn index_key(register: &[u8], value: &Bytes) -> Option<u64> {
    let stored = register.starts_with(StoredAccount::PREFIX.as_bytes()).then(|| StoredAccount::from_value(value))?;
    Some(short_hash(&[Account::from(stored.ok()?).name.as_bytes()]))
}

/// A name without the characters that nothing shows, such as the marks of direction that come with a copied contact.
/// Joiners and variation selectors stay after a character beyond ASCII, whose shape they may change.
pub fn visible_name(name: &str) -> String {
    let (invisible, mut shown) = (CodePointSetData::new::<DefaultIgnorableCodePoint>(), String::new());
    for letter in name.chars() {
        let is_shaping = CodePointSetData::new::<JoinControl>().contains(letter)
            || CodePointSetData::new::<VariationSelector>().contains(letter);
        if !invisible.contains(letter) || (is_shaping && shown.ends_with(|last: char| !last.is_ascii())) {
            shown.push(letter);
        }
    }
    shown.trim().into()
}

/// Otherwise two accounts could look the same.
pub(super) fn check_trimmed(name: &str) -> Result<()> {
    if name.trim() == name {
        Ok(())
    } else {
        Err(Error::BadKey("give a name that neither begins nor ends with a space"))
    }
}

impl Objects {
    /// Makes an account with one key, which has the same name.
    pub async fn create_account(&self, name: &str) -> Result<Arc<Account>> {
        self.create_account_with(name, QuotaChange::default()).await
    }

    /// The same with limits that differ from the default quota's.
    pub async fn create_account_with(&self, name: &str, limits: QuotaChange) -> Result<Arc<Account>> {
        self.create_named(name, Some(NewKey::named(name)), WebAccess::default(), limits).await
    }

    /// Makes a key in an account of its own. If the name is taken, the account gets it with a few letters more.
    pub async fn create_lone_key(&self, key: NewKey) -> Result<Arc<Account>> {
        match self.create_named(&key.name, Some(key.clone()), WebAccess::default(), QuotaChange::default()).await {
            Err(Error::NameTaken(_)) => {
                let name = format!("{}-{}", key.name, BASE32_NOPAD.encode(&self.random::<5>()).to_lowercase());
                self.create_named(&name, Some(key), WebAccess::default(), QuotaChange::default()).await
            }
            made => made,
        }
    }

    pub(super) fn new_account_id(&self) -> String {
        let mut id = format!("{ID_PREFIX}{}", BASE32_NOPAD.encode(&self.random::<16>()));
        id.truncate(ID_LENGTH);
        id
    }

    /// It needs a `first` key or a seed in `web`, by which it knows its own account from a rival's.
    pub(super) async fn create_named(
        &self,
        name: &str,
        first: Option<NewKey>,
        web: WebAccess,
        limits: QuotaChange,
    ) -> Result<Arc<Account>> {
        first.as_ref().map_or_else(|| check_name(name), NewKey::check)?;
        check_trimmed(name)?;
        let _turn = self.spreading.turn_of_a_new_account(0).await?;
        let id = self.new_account_id();
        let (id, quota) = futures::try_join!(self.claim(name, &id), self.default_quota())?;
        let key = first.map(|first| self.make_key(id.clone(), first));
        let created = key.as_ref().map_or_else(|| self.now(), |key| key.created);
        let blank = Account::blank(id, name, created, limits.applied_to(quota));
        let account = Account { keys: Vec::from_iter(key), web, ..blank };
        let proposed = OnceLock::new();
        let make = |held: Option<StoredAccount>| {
            held.is_none().then(|| proposed.get_or_init(|| account.clone()).clone().into())
        };
        let mut made = self.agree_on_rights(&account.id, make).await;
        // If that has taken effect, the caller's next try would find the name taken. So a busy node settles it first.
        if made.is_err() && proposed.get().is_some() {
            made = Box::pin(urgently(self.agree_on_rights(&account.id, make))).await;
        }
        let keys =
            || proposed.get().into_iter().flat_map(|it| &it.keys).map(|key| (String::new(), key.clone())).collect();
        let made = made.map_err(|error| in_doubt(error, name, keys()));
        // A node that has not heard of the account looks it up, and the secret is shown only now.
        let made = Account::from(made?.value.ok_or(Error::NoSuchAccount)?);
        let is_ours = match account.keys.first() {
            Some(first) => made.key(&first.id).is_some_and(|key| key.secret == first.secret),
            None => made.web.seed == account.web.seed,
        };
        if is_ours { Ok(Arc::new(made)) } else { Err(Error::NameTaken(name.into())) }
    }

    pub async fn rename_account(&self, id: &str, name: &str) -> Result<Arc<Account>> {
        check_name(name)?;
        check_trimmed(name)?;
        if self.claim(name, id).await? != id {
            return Err(Error::NameTaken(name.into()));
        }
        self.edit_account(id, |account| {
            account.name = name.into();
            Ok(())
        })
        .await
    }

    /// Claims a name for this id, if it is free. Returns the id that has the claim.
    pub(super) async fn claim(&self, name: &str, id: &str) -> Result<String> {
        // Older keys have no claims.
        if self.known_accounts_named(name).iter().any(|account| account.id != id) {
            return Err(Error::NameTaken(name.into()));
        }
        let (register, mut deleted) = (claim_of(name), None::<Bytes>);
        loop {
            let is_free = |held: Option<&Bytes>| held == deleted.as_ref() || !rule("a_name_has_one_claim");
            let held = self.cluster.change_quietly(&register, |held| is_free(held).then(|| CLAIM.encode(&id.into())));
            let held = held.await?.ok_or(Error::Unreadable)?;
            let holder = CLAIM.decode(&held)?;
            if holder == id || !self.lookup::<StoredAccount>(&holder).await?.is_some_and(|it| it.is_tombstone()) {
                return Ok(holder);
            }
            deleted = Some(held);
        }
    }

    /// The id that has or has had this name, with its account if that has been made. It is `None` if the name is free.
    pub(super) async fn holder_of_name(&self, name: &str) -> Result<Option<(String, Option<Account>)>> {
        let id = match self.cluster.lookup_quietly(&claim_of(name)).await? {
            Some(claim) => Some(CLAIM.decode(&claim)?),
            None => self.known_account_named(name)?.map(|account| account.id),
        };
        let Some(id) = id else { return Ok(None) };
        let account = self.lookup::<StoredAccount>(&id).await?.map(Account::from);
        Ok(account.as_ref().is_none_or(Account::exists).then_some((id, account)))
    }

    fn known_account_named(&self, name: &str) -> Result<Option<Account>> {
        let mut known = self.known_accounts_named(name);
        if known.len() > 1 {
            return Err(Error::NameShared(name.into(), known.into_iter().map(|account| account.id).collect()));
        }
        Ok(known.pop())
    }

    fn known_accounts_named(&self, name: &str) -> Vec<Account> {
        let records = self.cluster.gossip().indexed(short_hash(&[name.as_bytes()]));
        let accounts = records.iter().filter_map(|record| StoredAccount::from_value(record).ok()).map(Account::from);
        accounts.filter(|account| account.exists() && account.name == name).collect()
    }

    /// The account that an operator means: by its name, by its id, or by the id of one of its keys.
    pub async fn account_named(&self, name: &str) -> Result<Account> {
        if let Some(id) = Account::id_of(name) {
            match self.account(id).await {
                Ok(account) if id == name || account.key(name).is_some() => return Ok(account),
                Ok(_) | Err(Error::NoSuchAccount) => {}
                Err(error) => return Err(error),
            }
        }
        if let Some(account) = self.known_account_named(name)? {
            return Ok(account);
        }
        let claim = self.cluster.lookup_quietly(&claim_of(name)).await?.ok_or(Error::NoSuchAccount)?;
        let account = self.current_account(&CLAIM.decode(&claim)?).await?;
        if account.name == name { Ok(account) } else { Err(Error::NoSuchAccount) }
    }
}
