//! Signing in to the members' page and out of it, and the ways to do so. Whoever calls has verified the credential.
//!
//! Invariant: a sign-in changes nothing that is gossiped. An identity at the provider leads to the one account that its
//! **claim**, a register, names, and only while that account lists it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Date, mutation::rule};
use data_encoding::HEXLOWER;

use super::{
    AccessKey, Account, AccountState, Credential, Handle, SignInMethod, WebAccess,
    keys::check_name,
    web::{FRESH_FOR, SESSION_LASTS, is_from_the_future, parts_of},
};
use crate::{Error, InForce, Objects, QuotaChange, Result};

/// The members' page trades a typed key for one with this name and an end, which is then its sign-in.
const TRADED_KEY: &str = "members-page";
/// Closed tabs leave such keys behind, and must not use up the account's.
const MAX_TRADED_KEYS: usize = 5;
const MAX_METHODS: usize = 8;
const MAX_SIGNED_OUT: usize = 16;
/// A passkey has this long to answer a challenge.
pub const CHALLENGE_LASTS: Duration = Duration::from_secs(600);
/// Of one account, while they are remembered.
const MAX_ANSWERED: usize = 64;
const SEAL_REGISTER: &[u8] = b"seal of challenges";

cobble_model::record!(const SEAL: [u8; 32] = "seal of challenges");
cobble_model::record!(const ANSWERED: Vec<([u8; 16], u64, Date)> = "answered challenges");
cobble_model::record!(const IDENTITY: String = "claim to an identity");

fn claim_of(identity: &[u8; 16]) -> Vec<u8> {
    [b"identity/", &identity[..]].concat()
}

impl Account {
    pub fn method(&self, credential: &[u8; 16]) -> Option<&SignInMethod> {
        self.web.methods.iter().find(|method| method.credential.id() == credential)
    }

    /// Lets the oldest sign-ins by typed keys run out, until one more fits. Their links stay.
    pub(super) fn make_room_for_sign_in(&mut self, signer: &str, now: Date) {
        let is_other = |key: &AccessKey| key.is_traded() && key.works_at(now) && key.id != signer;
        let others = self.keys.iter().filter(|key| is_other(key)).count();
        let surplus = (others + 1).saturating_sub(MAX_TRADED_KEYS);
        self.keys.extract_if(.., |key| is_other(key)).take(surplus).for_each(drop);
    }
}

impl AccessKey {
    /// When the keys that it makes must end.
    pub(super) fn end_of_heirs(&self, now: Date) -> Option<Date> {
        self.expires.filter(|_| !(self.is_session() && now < self.created + FRESH_FOR))
    }

    pub(super) fn is_traded(&self) -> bool {
        self.name == TRADED_KEY && self.expires.is_some()
    }

    /// Whether the members' page has got it, for a passkey, an identity or a typed key.
    pub fn is_sign_in(&self) -> bool {
        self.is_session() || (self.is_traded() && !self.is_link())
    }

    /// Fails if the members' page got it for a typed key too long ago for it to make keys.
    pub fn check_trade_is_recent(&self, now: Date) -> Result<()> {
        if self.is_traded() && now >= self.created + FRESH_FOR { Err(Error::SignInAgain) } else { Ok(()) }
    }

    /// Fails unless it may give its account another way to sign in, which has no end.
    pub fn check_may_vouch(&self, now: Date) -> Result<()> {
        match self.end_of_heirs(now) {
            _ if !self.may_manage() => Err(Error::MayNotManageKeys),
            None => Ok(()),
            Some(_) if self.is_session() => Err(Error::SignInAgain),
            Some(_) => {
                Err(Error::BadKey("a key that has an end cannot add a way to sign in; ask an operator for a link"))
            }
        }
    }
}

impl Objects {
    /// The key with which nodes seal the challenges that they hand out, so that none need be stored. Each expulsion brings a
    /// new one, since a thief could have had a passkey answer a challenge that he has dated ahead.
    pub async fn seal_of_challenges(&self) -> Result<[u8; 32]> {
        let mut register = SEAL_REGISTER.to_vec();
        register.extend(self.cluster.hash_of_expulsions().into_iter().flat_map(u64::to_be_bytes));
        let mut held = self.cluster.gossip().get(&register);
        if held.is_none() {
            let (_turn, new) = (self.account_lookups.acquire().await, SEAL.encode(&self.random()));
            held = self.cluster.change(&register, |held| held.is_none().then(|| new.clone())).await?;
        }
        Ok(SEAL.decode(&held.ok_or(Error::Unreadable)?)?)
    }

    /// Signs in by a passkey of `account` that has answered this challenge, unless that answer has been used.
    pub async fn sign_in_once(&self, account: &Account, passkey: &[u8; 16], challenge: [u8; 16]) -> Result<AccessKey> {
        let (attempt, now) = (self.cluster.random(), self.times().await?.earlier());
        let decode = |held: Option<&Bytes>| held.map_or(Ok(Vec::new()), |held| ANSWERED.decode(held));
        let note = |held: Option<&Bytes>| {
            let mut answered = decode(held).ok()?;
            answered.retain(|&(_, _, time)| time.abs_diff(now) < 2 * CHALLENGE_LASTS);
            let is_new = answered.len() < MAX_ANSWERED && answered.iter().all(|&(other, ..)| other != challenge);
            answered.push((challenge, attempt, now));
            (is_new || !rule("a_challenge_is_answered_once")).then(|| ANSWERED.encode(&answered))
        };
        let held = self.cluster.change_quietly(&[b"answered/", account.id.as_bytes()].concat(), note).await?;
        match decode(held.as_ref())?.into_iter().rfind(|&(other, ..)| other == challenge) {
            Some((_, winner, _)) if winner == attempt => self.start_session(account, passkey).await,
            Some(_) => Err(Error::NotSignedIn("this answer of the passkey has been used; try again")),
            None => Err(Error::NotSignedIn("this account has signed in too often; try again in 20 minutes")),
        }
    }

    pub(super) async fn start_session(&self, account: &Account, credential: &[u8; 16]) -> Result<AccessKey> {
        self.start_aged_session(account, credential, Duration::ZERO).await
    }

    /// The session counts as `age` old from its start.
    async fn start_aged_session(&self, account: &Account, credential: &[u8; 16], age: Duration) -> Result<AccessKey> {
        if account.state != AccountState::Active {
            return Err(Error::NotSignedIn("this account is suspended; ask an operator"));
        }
        let now = self.times().await?.earlier();
        let began = Date::from_micros(now.micros().saturating_sub(age.as_micros() as u64));
        // It must not look like one that has been signed out.
        let began = account.web.signed_out_before.map_or(began, |before| began.max(before.min(now)));
        let key = account.method(credential).and_then(|method| account.session_key(method, began, self.random()));
        key.ok_or(Error::NotSignedIn("this way to sign in has been removed; ask an operator for a link"))
    }

    /// Signs in by an identity at the provider, if an account has it. The time in which it may make keys counts from the
    /// login there, and is over if that is not known.
    pub async fn sign_in_as(&self, identity: &[u8; 16], login_age: Option<Duration>) -> Result<Option<AccessKey>> {
        let claim = self.cluster.lookup_quietly(&claim_of(identity)).await?;
        let Some(account) = self.holder_of(identity, claim.as_ref()).await? else { return Ok(None) };
        let age = login_age.map_or(FRESH_FOR, |age| age.min(FRESH_FOR));
        self.start_aged_session(&account, identity, age).await.map(Some)
    }

    async fn holder_of(&self, identity: &[u8; 16], claim: Option<&Bytes>) -> Result<Option<Account>> {
        let Some(claim) = claim else { return Ok(None) };
        match self.current_account(&IDENTITY.decode(claim)?).await {
            Err(Error::NoSuchAccount) => Ok(None),
            found => Ok(Some(found?).filter(|account| account.method(identity).is_some())),
        }
    }

    /// A passkey needs no claim, since it names its account itself.
    pub(super) async fn claim_identity(&self, credential: &Credential, account: &str) -> Result<()> {
        let Credential::Provider { id } = credential else { return Ok(()) };
        let (register, ours) = (claim_of(id), IDENTITY.encode(&account.into()));
        let mut held = self.cluster.lookup_quietly(&register).await?;
        if self.holder_of(id, held.as_ref()).await?.is_none() {
            held = self.cluster.change_quietly(&register, |now| (now == held.as_ref()).then(|| ours.clone())).await?;
        }
        let taken =
            Error::NotSignedIn("your identity at the provider belongs to another account; remove it there first");
        if held == Some(ours) { Ok(()) } else { Err(taken) }
    }

    /// Makes an account for an identity that has none, and signs in. A name never leads into somebody else's account: if
    /// it is taken, it gets some letters more. Those depend only on the identity, so two tries meet in one account.
    pub async fn sign_up(&self, identity: &[u8; 16], name: &str) -> Result<AccessKey> {
        let credential = Credential::Provider { id: *identity };
        let methods = vec![self.new_method(credential.clone(), false).await?];
        let web = WebAccess { seed: Some(self.random()), methods, ..Default::default() };
        let longer = |name: &str| format!("{name}-{}", HEXLOWER.encode(&identity[..4]));
        let name = &*super::visible_name(name);
        // Operators' commands take an id in place of a name.
        let is_usable = !name.is_empty() && Account::id_of(name).is_none();
        let name = if is_usable && check_name(&longer(name)).is_ok() { name } else { "member" };
        for name in [name, &longer(name)] {
            let id = match self.create_named(name, None, web.clone(), QuotaChange::default()).await {
                Err(Error::NameTaken(_)) => match self.account_named(name).await {
                    Err(Error::NoSuchAccount | Error::NameShared(..)) => continue,
                    found => found?.id,
                },
                made => made?.id.clone(),
            };
            let account = self.current_account(&id).await?;
            if account.method(identity).is_some() {
                self.claim_identity(&credential, &id).await?;
                return self.start_session(&account, identity).await;
            }
        }
        Err(Error::NameTaken(name.into()))
    }

    pub(super) async fn new_method(&self, credential: Credential, was_added_by_a_key: bool) -> Result<SignInMethod> {
        let created = self.times().await?.earlier();
        Ok(SignInMethod { handle: self.random(), credential, created, was_added_by_a_key })
    }

    /// Gives the account of the key `signer` one more way to sign in.
    pub async fn add_method(&self, signer: &str, credential: Credential) -> Result<()> {
        self.claim_identity(&credential, Account::id_of(signer).ok_or(Error::NoSuchAccessKey)?).await?;
        let method = self.new_method(credential, true).await?;
        let added = self.edit_web(signer, |web, key, now| {
            key.check_may_vouch(now)?;
            if web.methods.iter().all(|other| other.credential.id() != method.credential.id()) {
                web.methods.push(method.clone());
            }
            let too_many = Error::BadKey("an account may have 8 ways to sign in; remove one first");
            if web.methods.len() > MAX_METHODS { Err(too_many) } else { Ok(()) }
        });
        added.await.map(drop)
    }

    /// Also ends the sessions that it has begun.
    pub async fn remove_method(&self, signer: &str, handle: Handle) -> Result<()> {
        let removed = self.edit_web(signer, |web, _, _| {
            web.methods.retain(|method| method.handle != handle);
            Ok(())
        });
        let is_done = |account: &Account| account.web.methods.iter().all(|method| method.handle != handle);
        self.confirm_ending(signer, removed.await, is_done).await
    }

    /// Ends the session whose key this is.
    pub async fn sign_out(&self, session: &str) -> Result<()> {
        let (_, began, nonce) = parts_of(session).ok_or(Error::BadKey("this key is not that of a sign-in"))?;
        let ended = self.edit_web(session, |web, _, now| {
            // Twice as long as needed, so that no node with a slow clock lets one back in.
            let matters = |began: Date| began + 2 * SESSION_LASTS > now && !is_from_the_future(began, now);
            web.signed_out.retain(|&(_, began)| matters(began));
            web.signed_out_before.take_if(|began| !matters(*began));
            web.signed_out.push((nonce, began));
            web.signed_out.sort_by_key(|&(_, began)| began);
            if web.signed_out.len() > MAX_SIGNED_OUT {
                web.signed_out_before = Some(web.signed_out.remove(0).1 + Duration::from_secs(1));
            }
            Ok(())
        });
        let is_done = |account: &Account| account.any_key(session, began).is_none_or(|key| key.has_ended(began));
        self.confirm_ending(session, ended.await, is_done).await
    }

    /// A change that ends its own signer is refused if it meets its result beneath a rival's. It has then been made.
    async fn confirm_ending(
        &self,
        signer: &str,
        edited: Result<InForce<Arc<Account>>>,
        is_done: impl Fn(&Account) -> bool + Send,
    ) -> Result<()> {
        let Err(Error::MayNotManageKeys) = edited else { return edited?.everywhere().map(drop) };
        let id = Account::id_of(signer).ok_or(Error::NoSuchAccessKey)?;
        // This waits until every node goes by the record.
        let account = self.edit_account(id, |_| Ok(())).await?;
        if is_done(&account) { Ok(()) } else { Err(Error::MayNotManageKeys) }
    }
}
