//! An account's access keys: making, rotating and ending them.
//!
//! Invariant: no member gets a key that may do more, or lasts longer, than the one that asked for it. That one is
//! judged in the same compare-and-set that makes the change, so a key that is being revoked cannot leave an heir. Only the key
//! of a sign-in that is minutes old makes longer ones, since it stands for the passkey.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use cobble_cluster::requester::urgently;
use cobble_model::{Date, mutation::rule};
use data_encoding::{BASE32_NOPAD, HEXLOWER};
use serde::{Deserialize, Serialize};

use super::{Account, AccountState, Scope};
use crate::{Doubt, Error, InForce, Objects, ProposedKey, Result, Spender};

/// Of one account. With the limits on names and scopes, it keeps a record under 27 KiB. Keys that have ended for good
/// give up their places, and an operator's rotation is never refused.
pub const MAX_KEYS: usize = 20;
const MAX_NAME: usize = 128;
/// In bytes, for a change by a member. That allows two a second through each node.
const LEAST_CHARGE: u64 = 8 << 10;
/// What follows the account's id in the id of each key but the first.
pub(super) const SUFFIX_LENGTH: usize = 6;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    pub id: String,
    pub secret: String,
    /// For people. It need not be unique.
    pub name: String,
    pub created: Date,
    pub expires: Option<Date>,
    pub state: KeyState,
    /// The id of the key that a rotation has made to take its place.
    pub replaced_by: Option<String>,
    pub scope: Scope,
}

/// The greater of two states is the stricter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyState {
    Active,
    /// The member has switched it off, and may switch it on again.
    Inactive,
    /// For good.
    Revoked,
}

#[derive(Clone, Default)]
pub struct NewKey {
    pub name: String,
    pub expires: Option<Date>,
    pub scope: Scope,
}

/// A key, and what a request needs to know of its account.
pub struct Signer {
    pub account: String,
    pub account_state: AccountState,
    pub key: AccessKey,
}

/// `keys` are those that were proposed, each with the id of the one that it replaces, if any.
pub(super) fn in_doubt(error: Error, account: &str, keys: Vec<(String, AccessKey)>) -> Error {
    match error {
        Error::Cluster(cause) if !keys.is_empty() && rule("secrets_in_doubt_are_handed_over") => {
            let propose = |(replaces, AccessKey { id, secret, name, .. })| ProposedKey { id, secret, name, replaces };
            let keys = keys.into_iter().map(propose).collect();
            Error::KeysInDoubt(Box::new(Doubt { cause, account: account.into(), keys }))
        }
        error => error,
    }
}

/// Who asks for a change to an account's keys.
#[derive(Clone, Copy)]
pub enum Manager<'a> {
    Operator,
    /// By the id of the key that signed the request.
    Member(&'a str),
}

impl AccessKey {
    pub fn works_at(&self, now: Date) -> bool {
        self.state == KeyState::Active && !self.has_ended(now)
    }

    pub fn has_ended(&self, now: Date) -> bool {
        self.state == KeyState::Revoked || self.expires.is_some_and(|expires| expires <= now)
    }

    /// Whether it may make, switch and delete its account's keys. One that is being replaced may have been stolen.
    pub fn may_manage(&self) -> bool {
        self.scope.is_unlimited() && self.replaced_by.is_none()
    }
}

impl NewKey {
    pub fn named(name: &str) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    pub(super) fn check(&self) -> Result<()> {
        self.scope.check_size()?;
        check_name(&self.name)
    }
}

pub(super) fn check_name(name: &str) -> Result<()> {
    if name.is_empty() || name.len() > MAX_NAME {
        return Err(Error::BadKey("give a name of one line and at most 128 bytes"));
    }
    check_one_line(name)
}

pub(super) fn check_one_line(text: &str) -> Result<()> {
    let is_unprintable = |char: char| char.is_control() || matches!(char, '\u{fffe}' | '\u{ffff}');
    if text.contains(is_unprintable) { Err(Error::BadKey("give names and prefixes of one line")) } else { Ok(()) }
}

pub(super) fn earlier(a: Option<Date>, b: Option<Date>) -> Option<Date> {
    a.into_iter().chain(b).min()
}

impl Account {
    fn key_mut(&mut self, id: &str) -> Result<&mut AccessKey> {
        self.keys.iter_mut().find(|key| key.id == id).ok_or(Error::NoSuchAccessKey)
    }

    /// Fails unless they may change its keys. Returns when the keys that they make must end.
    fn admit(&self, manager: Manager, now: Date) -> Result<Option<Date>> {
        let Manager::Member(id) = manager else { return Ok(None) };
        Ok(self.manager(id, now)?.end_of_heirs(now))
    }

    /// The key with this id, if it may change the account.
    pub(super) fn manager(&self, id: &str, now: Date) -> Result<AccessKey> {
        let may = |key: &AccessKey| key.works_at(now) && key.may_manage() && self.state == AccountState::Active;
        let key = self.any_key(id, now).filter(|key| may(key) || !rule("keys_are_judged_in_the_change"));
        key.ok_or(Error::MayNotManageKeys)
    }

    /// Forgets the oldest keys that have ended, until there is room for one more.
    pub(super) fn make_room(&mut self, now: Date) {
        while self.keys.len() >= MAX_KEYS
            && let Some(ended) = self.keys.iter().position(|key| key.has_ended(now))
        {
            self.keys.remove(ended);
        }
    }

    fn signer(&self, id: &str, objects: &Objects) -> Option<Signer> {
        let key = self.key(id).cloned().or_else(|| self.any_key(id, objects.known_times().later()))?;
        Some(Signer { account: self.id.clone(), account_state: self.state, key })
    }
}

impl Objects {
    /// This node's copy. It never takes a trip.
    pub fn known_key(&self, id: &str) -> Option<Signer> {
        self.shared_account(Account::id_of(id)?)?.signer(id, self)
    }

    /// Takes a trip only if this node has not heard of the key, and the id could be one of ours.
    pub async fn key(&self, id: &str) -> Result<Signer> {
        if let Some(signer) = self.known_key(id) {
            return Ok(signer);
        }
        let account = Account::id_of(id).ok_or(Error::NoSuchAccessKey)?;
        let _turn = self.account_lookups.acquire().await;
        let found = match self.known_key(id) {
            None => Box::pin(self.current_account(account)).await.map_err(as_of_a_key)?.signer(id, self),
            heard_meanwhile => heard_meanwhile,
        };
        found.ok_or(Error::NoSuchAccessKey)
    }

    pub(super) fn make_key(&self, id: String, NewKey { name, expires, scope }: NewKey) -> AccessKey {
        let (secret, created) = (HEXLOWER.encode(&self.random::<20>()), self.now());
        AccessKey { id, secret, name, created, expires, state: KeyState::Active, replaced_by: None, scope }
    }

    pub(super) fn make_later_key(&self, account: &str, new: NewKey) -> AccessKey {
        self.make_key(format!("{account}{}", &BASE32_NOPAD.encode(&self.random::<4>())[..SUFFIX_LENGTH]), new)
    }

    /// An operator who rotates a key that has ended wants one that works. It lasts as long as the old one did.
    fn make_successor(&self, account: &str, old: &AccessKey, now: Date) -> AccessKey {
        let expires = old.expires.map(|end| if end > now { end } else { now + end.since(old.created) });
        let new = self.make_later_key(account, NewKey { name: old.name.clone(), expires, scope: old.scope.clone() });
        if old.state == KeyState::Inactive { AccessKey { state: old.state, ..new } } else { new }
    }

    /// Gives an account one more key.
    pub async fn add_key(&self, account: &str, manager: Manager<'_>, new: NewKey) -> Result<AccessKey> {
        new.check()?;
        self.cluster.hear_most_sites().await?;
        let (key, now) = (self.make_later_key(account, new), self.times().await?.earlier());
        let proposed_to = OnceLock::new();
        let added = self.edit_keys(account, manager, |account, latest_end| {
            if account.key(&key.id).is_none() {
                let is_session = matches!(manager, Manager::Member(id) if account.key(id).is_none());
                if is_session && latest_end.is_some() {
                    return Err(Error::SignInAgain);
                }
                if let (Manager::Member(signer), true) = (manager, key.is_traded()) {
                    account.make_room_for_sign_in(signer, now);
                }
                account.make_room(now);
                if account.keys.len() >= MAX_KEYS {
                    return Err(Error::TooManyKeys(MAX_KEYS));
                }
                account.keys.push(AccessKey { expires: earlier(key.expires, latest_end), ..key.clone() });
                if let Manager::Member(signer) = manager {
                    account.note_maker(&key.id, signer)?;
                }
                proposed_to.get_or_init(|| account.name.clone());
            }
            Ok(())
        });
        let added = added.await.map_err(|error| match (proposed_to.get(), manager) {
            // IAM's errors have no room for a secret. A member sees the key in their list, and can delete it.
            (Some(name), Manager::Operator) => in_doubt(error, name, vec![(String::new(), key.clone())]),
            _ => error,
        });
        // It takes no right away, and a node that has not heard of the key looks it up.
        added?.value.key(&key.id).filter(|added| added.secret == key.secret).cloned().ok_or(Error::Contended)
    }

    /// Replaces keys of an account by new ones with the same names, scopes and ends. The old ones go on working for
    /// `overlap` at most, as do those that were replaced before. Returns each old key's id with its successor.
    ///
    /// It is one change, so with a `which` that picks every key, none that was made with an old secret is left.
    pub async fn rotate_keys(
        &self,
        account: &str,
        which: impl Fn(&AccessKey) -> bool + Send + Sync,
        overlap: Duration,
    ) -> Result<InForce<Vec<(String, AccessKey)>>> {
        self.rotate(account, which, overlap, None).await
    }

    /// Rotates every key that has not ended. In the same change, and with no overlap, it ends the account's sign-ins, its
    /// invitation, its shared links, and the passkeys that were added with a key.
    pub async fn rotate_account(&self, account: &str, overlap: Duration) -> Result<InForce<Vec<(String, AccessKey)>>> {
        let now = self.times().await?.earlier();
        self.rotate(account, |key| !key.has_ended(now), overlap, Some(self.random())).await
    }

    async fn rotate(
        &self,
        account: &str,
        which: impl Fn(&AccessKey) -> bool + Send + Sync,
        overlap: Duration,
        seed: Option<[u8; 32]>,
    ) -> Result<InForce<Vec<(String, AccessKey)>>> {
        self.cluster.hear_most_sites().await?;
        let now = self.times().await?.earlier();
        // All that this call has made, also in rounds that seemed lost.
        let made = parking_lot::Mutex::new(Vec::<(String, AccessKey)>::new());
        let name = OnceLock::new();
        let rotated = self.edit_keys(account, Manager::Operator, |account, _| {
            name.get_or_init(|| account.name.clone());
            let mut made = made.lock();
            if made.iter().any(|(_, new)| account.key(&new.id).is_some()) {
                return Ok(());
            }
            if let Some(seed) = seed.filter(|&seed| account.web.seed != Some(seed)) {
                account.web.rotate(seed);
            }
            let (mut successors, id) = (Vec::new(), account.id.clone());
            for old in account.keys.iter_mut().filter(|key| which(key)) {
                if old.replaced_by.is_none() {
                    // Each key gets one successor in all rounds, so that there is one secret to hand over.
                    let earlier_try = made.iter().find(|(replaced, _)| *replaced == old.id);
                    let new = self.make_successor(&id, old, now);
                    let new = match earlier_try {
                        Some((_, it)) => AccessKey { id: it.id.clone(), secret: it.secret.clone(), ..new },
                        None => new,
                    };
                    made.retain(|(replaced, _)| *replaced != old.id);
                    successors.push(new.clone());
                    old.replaced_by = Some(new.id.clone());
                    made.push((old.id.clone(), new));
                }
                // Without an overlap no clock has a say.
                match overlap.is_zero() {
                    true => old.state = KeyState::Revoked,
                    false => old.expires = earlier(old.expires, Some(now + overlap)),
                }
            }
            for new in successors {
                account.make_room(now);
                account.keys.push(new);
            }
            Ok(())
        });
        let InForce { value: rotated, spread } =
            rotated.await.map_err(|error| in_doubt(error, name.get().map_or("", |it| it), made.lock().clone()))?;
        let value = made.into_inner().into_iter().filter(|(_, new)| rotated.key(&new.id).is_some()).collect();
        Ok(InForce { value, spread })
    }

    /// A revoked key stays so, and no key switches on one that would outlast it.
    pub async fn set_key_state(&self, id: &str, manager: Manager<'_>, state: KeyState) -> Result<Arc<Account>> {
        if state == KeyState::Active {
            self.cluster.hear_most_sites().await?;
        }
        self.edit_keys_beside(id, manager, |account, latest_end| {
            let key = account.key_mut(id)?;
            if key.state == KeyState::Revoked && state != key.state {
                return Err(Error::BadKey("this key is revoked for good; make a new one"));
            }
            if state == KeyState::Active && state != key.state && earlier(key.expires, latest_end) != key.expires {
                return Err(Error::BadKey("that key ends later than this one, which therefore cannot switch it on"));
            }
            key.state = state;
            Ok(())
        })
        .await
    }

    /// Sets the time at which the key stops working, or with `None` lets it work for ever. Links that have ended with it stay so.
    pub async fn expire_key(&self, id: &str, expires: Option<Date>) -> Result<Arc<Account>> {
        let now = self.times().await?.later();
        let expire = |account: &mut Account, _| {
            account.keep_links(|key| !key.has_ended(now));
            account.key_mut(id).map(|key| key.expires = expires)
        };
        self.edit_keys_beside(id, Manager::Operator, expire).await
    }

    /// Leaves nothing of the key. A sign-in that deletes itself signs out, which leaves its links.
    pub async fn delete_key(&self, id: &str, manager: Manager<'_>) -> Result<()> {
        let remove = |account: &mut Account, _| {
            if !matches!(manager, Manager::Member(signer) if signer == id) {
                account.end_links_of(id);
            }
            account.keys.retain(|key| key.id != id);
            Ok(())
        };
        self.edit_keys_beside(id, manager, remove).await.map(drop)
    }

    /// Edits the account that this key would belong to.
    async fn edit_keys_beside(
        &self,
        id: &str,
        manager: Manager<'_>,
        edit: impl Fn(&mut Account, Option<Date>) -> Result<()> + Send + Sync,
    ) -> Result<Arc<Account>> {
        let account = Account::id_of(id).ok_or(Error::NoSuchAccessKey)?;
        self.edit_keys(account, manager, edit).await.map_err(as_of_a_key)?.everywhere()
    }

    /// A member pays as for a change to a bucket.
    pub fn charge_for_change(&self, account: &Account) -> Result<()> {
        self.rate_limits.spend(&Spender::Member(account.id.clone()), account.record_bytes().max(LEAST_CHARGE))
    }

    /// `edit` is told when the keys that it makes must end.
    async fn edit_keys(
        &self,
        id: &str,
        manager: Manager<'_>,
        edit: impl Fn(&mut Account, Option<Date>) -> Result<()> + Send + Sync,
    ) -> Result<InForce<Arc<Account>>> {
        if let Manager::Member(key) = manager {
            if Account::id_of(key) != Some(id) {
                return Err(Error::NoSuchAccessKey);
            }
            self.charge_for_change(&self.account(id).await?)?;
        }
        let now = self.times().await?.later();
        let last = parking_lot::Mutex::new(None);
        let edited = self.agree_on_account(id, |account| {
            // A key that ends itself must not be refused when it meets its own earlier result. Equal keys show that only
            // for a member's edit, since an operator's may change more than keys.
            let mut last = last.lock();
            if (matches!(manager, Manager::Operator) && rule("operators_edit_is_never_skipped"))
                || last.as_ref() != Some(&account.keys)
            {
                edit(account, account.admit(manager, now)?)?;
                account.end_what_ended_keys_made(if let Manager::Member(signer) = manager {
                    Some(signer)
                } else {
                    None
                });
                *last = Some(account.keys.clone());
            }
            Ok(())
        });
        if matches!(manager, Manager::Operator) { urgently(edited).await } else { edited.await }
    }
}

fn as_of_a_key(error: Error) -> Error {
    if matches!(error, Error::NoSuchAccount) { Error::NoSuchAccessKey } else { error }
}
