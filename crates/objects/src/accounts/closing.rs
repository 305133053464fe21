//! Closing a restored account as far as a later run of its export has it closed.
//!
//! Invariant: it only takes rights away, and leaves what was made after the run began, which the run cannot know of. A key that
//! the run lacks may have been deleted there or made here, so it is only switched off.

use cobble_cluster::requester::urgently;
use cobble_model::Date;

use super::{AccessKey, Account, AccountState, KeyState, Scope, StoredAccount, keys::earlier, web::SESSION_LASTS};
use crate::{Error, Objects, Result};

impl AccessKey {
    fn close_like(&mut self, saved: &Self) {
        self.state = self.state.max(saved.state);
        self.expires = earlier(self.expires, saved.expires);
        self.replaced_by = self.replaced_by.take().or_else(|| saved.replaced_by.clone());
        if self.scope != saved.scope && !saved.scope.is_unlimited() {
            self.scope = self.scope.permits().zip(saved.scope.permits()).map_or(saved.scope.clone(), |(has, had)| {
                let mut both = has.within(had);
                both.fit();
                Scope::permitting(both)
            });
        }
    }
}

impl Account {
    /// Returns a line for each change.
    fn close_like(&mut self, saved: Option<&Self>, began: Date, now: Date) -> Vec<String> {
        let mut closed = Vec::new();
        if self.state == AccountState::Active && saved.is_none_or(|it| it.state != AccountState::Active) {
            self.state = AccountState::Suspended;
            closed.push(format!("it is {} in the export", if saved.is_some() { "suspended" } else { "deleted" }));
        }
        let Some(saved) = saved else { return closed };
        for key in self.keys.iter_mut().filter(|key| !key.has_ended(now)) {
            let before = key.clone();
            match saved.key(&key.id) {
                Some(saved) => key.close_like(saved),
                None if key.created < began => key.state = KeyState::Inactive,
                None => {}
            }
            let how = if saved.key(&key.id).is_some() { "is ended, off or narrower in" } else { "is not in" };
            closed.extend((*key != before).then(|| format!("its key {} {how} the export", saved.shown_id(&key.id))));
        }
        let is_invited = self.open_invitation(now).is_some() && self.web.invitation != saved.web.invitation;
        let (web, had) = (&mut self.web, &saved.web);
        let (methods, links) = (web.methods.len(), web.links.len());
        web.methods.retain(|it| it.created >= began || had.methods.iter().any(|had| had.handle == it.handle));
        web.links.retain(|it| {
            it.created >= began || it.expires <= now || had.links.iter().any(|had| had.handle == it.handle)
        });
        let has_signed_out = now < began + SESSION_LASTS
            && web.signed_out_before < Some(began)
            && (had.seed.is_some_and(|seed| web.seed != Some(seed))
                || had.signed_out_before > web.signed_out_before
                || had.signed_out.iter().any(|it| !web.signed_out.contains(it)));
        if has_signed_out {
            web.signed_out_before = Some(began);
        }
        let ended = [
            (web.methods.len() < methods, "a passkey or an identity"),
            (web.links.len() < links, "a shared link"),
            (web.invitation.take_if(|it| is_invited && it.created < began).is_some(), "its invitation"),
            (has_signed_out, "a sign-in"),
        ];
        closed.extend(ended.iter().filter(|it| it.0).map(|(_, what)| format!("{what} has ended in the export")));
        if !closed.is_empty() {
            self.end_what_ended_keys_made(None);
        }
        closed
    }
}

impl Objects {
    /// Whether its register says so, which it does for good.
    pub async fn has_deleted_account(&self, id: &str) -> Result<bool> {
        Ok(self.lookup::<StoredAccount>(id).await?.is_some_and(|it| !Account::from(it).exists()))
    }

    /// The ids of those that this node has heard of. Gossip forgets them after some hours.
    pub fn deleted_accounts(&self) -> Vec<String> {
        self.all_cached::<StoredAccount>().map(Account::from).filter(|it| !it.exists()).map(|it| it.id).collect()
    }

    /// `saved` is the account in a run of another cluster's export, which `began` then, or `None` if it has been deleted there.
    /// Returns the account's name with a line for each change.
    pub async fn close_account(
        &self,
        (id, saved): (&str, Option<&Account>),
        began: Date,
        is_dry_run: bool,
    ) -> Result<Vec<(String, String)>> {
        let mut held = match self.current_account(id).await {
            Err(Error::NoSuchAccount) => return Ok(Vec::new()),
            found => found?,
        };
        let now = self.times().await?.earlier();
        let closed = held.close_like(saved, began, now);
        if !closed.is_empty() && !is_dry_run {
            let close = |account: &mut Account| {
                account.close_like(saved, began, now);
                Ok(())
            };
            urgently(self.edit_account(id, close)).await?;
        }
        Ok(closed.into_iter().map(|line| (held.name.clone(), line)).collect())
    }
}
