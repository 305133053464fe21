//! The links by which a member joins, or gets a lost sign-in back.
//!
//! Invariant: an invitation admits one credential. It is used up in the compare-and-set that stores that credential, so a
//! request that is cut short leaves either a link that still works or a credential that does.

use std::{sync::Arc, time::Duration};

use cobble_cluster::requester::urgently;
use cobble_model::{Date, mutation::rule};
use data_encoding::BASE32_NOPAD;

use super::{
    AccessKey, Account, AccountState, Credential, ID_LENGTH, WebAccess,
    web::{FRESH_FOR, Invitation, is_from_the_future, short_hash},
};
use crate::{Error, Objects, QuotaChange, Result};

const LONGEST: Duration = Duration::from_secs(90 * 86_400);
const UNKNOWN: &str = "this link is incomplete, or a newer one has replaced it; ask an operator for another";

pub struct Invited {
    pub account: String,
    /// The account's id, and then a secret that no node keeps.
    pub token: String,
    pub expires: Date,
}

impl Account {
    /// The id of the account that an invitation's token claims to be for.
    pub fn id_in_token(token: &str) -> &str {
        token.get(..ID_LENGTH).unwrap_or_default()
    }

    /// Whether it has an invitation that has not been used.
    pub fn is_invited(&self) -> bool {
        self.web.invitation.as_ref().is_some_and(|invitation| invitation.used_for.is_none())
    }

    /// When its invitation or sign-in link expires, if that can still be used.
    pub fn open_invitation(&self, now: Date) -> Option<Date> {
        self.web.invitation.as_ref().map(|it| it.expires).filter(|&expires| self.is_invited() && expires > now)
    }

    /// The invitation with this token, if it may admit `credential`. For a while it goes on admitting the one that it has.
    fn invitation(&mut self, token: &str, credential: Option<&Credential>, now: Date) -> Result<&mut Invitation> {
        let hash = short_hash(token.as_bytes().get(ID_LENGTH..).unwrap_or_default());
        let found = self.web.invitation.as_mut().filter(|it| it.hash == hash).ok_or(Error::NotSignedIn(UNKNOWN))?;
        let admitted = self.web.methods.iter().find(|method| Some(method.handle) == found.used_for);
        let is_repeated = admitted.is_some_and(|it| Some(&it.credential) == credential && now < it.created + FRESH_FOR);
        Err(Error::NotSignedIn(match () {
            () if self.state != AccountState::Active => "this account is suspended; ask an operator",
            () if is_repeated => return Ok(found),
            () if found.used_for.is_some() && rule("an_invitation_is_used_once") => {
                "this link has been used. If that was you, sign in; if not, tell an operator"
            }
            () if found.expires <= now || is_from_the_future(found.created, now) => {
                "this link has expired; ask an operator for another"
            }
            () => return Ok(found),
        }))
    }
}

impl Objects {
    /// Makes an account that has no key, and its invitation.
    pub async fn invite(&self, name: &str, limits: QuotaChange, lasts: Duration) -> Result<Invited> {
        let (secret, invitation) = self.new_invitation(lasts).await?;
        let web = WebAccess { seed: Some(self.random()), invitation: Some(invitation.clone()), ..Default::default() };
        Ok(invited(self.create_named(name, None, web, limits).await?, &secret, &invitation))
    }

    /// Gives an account a new invitation in place of any earlier one. Nothing else changes until it is used.
    pub async fn invite_again(&self, account: &str, lasts: Duration) -> Result<Invited> {
        let ((secret, invitation), seed) = (self.new_invitation(lasts).await?, self.random());
        let edited = self.agree_on_account(account, |Account { web, .. }| {
            web.seed.get_or_insert(seed);
            web.invitation = Some(invitation.clone());
            Ok(())
        });
        // Invitations are judged by the register, so no node need have heard of it.
        Ok(invited(urgently(edited).await?.value, &secret, &invitation))
    }

    async fn new_invitation(&self, lasts: Duration) -> Result<(String, Invitation)> {
        if lasts.is_zero() || lasts > LONGEST {
            return Err(Error::BadKey("let the link last between a second and 90 days"));
        }
        let (secret, created) = (BASE32_NOPAD.encode(&self.random::<20>()), self.times().await?.earlier());
        let hash = short_hash(secret.as_bytes());
        Ok((secret, Invitation { hash, created, expires: created + lasts, used_for: None }))
    }

    /// The account to which this token would admit the credential, by quorum. It changes nothing.
    pub async fn invited_account(&self, token: &str, credential: Option<&Credential>) -> Result<Account> {
        let mut account = match self.current_account(Account::id_in_token(token)).await {
            Err(Error::NoSuchAccount) => return Err(Error::NotSignedIn(UNKNOWN)),
            found => found?,
        };
        let now = self.times().await?.later();
        if let Some(ended) = account.web.invitation.as_ref().filter(|it| it.expires <= now) {
            self.remember_end(ended.expires).await;
        }
        account.invitation(token, credential, now)?;
        Ok(account)
    }

    /// Makes the credential the account's only way to sign in, and signs in. It can be repeated if its answer is lost.
    pub async fn join(&self, token: &str, credential: Credential) -> Result<AccessKey> {
        let account = self.invited_account(token, Some(&credential)).await?;
        self.charge_for_change(&account)?;
        self.claim_identity(&credential, &account.id).await?;
        let (now, method) = (self.times().await?.later(), self.new_method(credential, false).await?);
        let joined = self.agree_on_account(&account.id, |account| {
            let has_it = account.method(method.credential.id()).map(|it| it.handle);
            let invitation = account.invitation(token, Some(&method.credential), now)?;
            if invitation.used_for.is_none() || invitation.used_for != has_it {
                invitation.used_for = Some(method.handle);
                account.web.methods = vec![method.clone()];
            }
            Ok(())
        });
        self.start_session(&*joined.await?.everywhere()?, method.credential.id()).await
    }
}

fn invited(account: Arc<Account>, secret: &str, invitation: &Invitation) -> Invited {
    Invited { account: account.name.clone(), token: format!("{}{secret}", account.id), expires: invitation.expires }
}
