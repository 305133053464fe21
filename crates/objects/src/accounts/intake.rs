//! Taking in a member of another store, with their keys.
//!
//! Invariant: each key is added at most once, to one account. No later import switches it on, lengthens its life, or changes its
//! secret. An account that exists gets more keys only if the member's first key still works in it, or an operator says so.
//!
//! The name is claimed first, and then each key's [alias](super::aliases). One compare-and-set then adds the keys and notes that
//! it has. So an import that dies at any step is completed by the next.

use cobble_model::{Date, Format, mutation::rule};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use super::{
    AccessKey, Account, AccountState, KeyState, MAX_KEYS, NewKey, Permits, Scope, StoredAccount, aliases,
    keys::{check_name, check_one_line, earlier},
    names::check_trimmed,
    origins::suffix_of,
};
use crate::{Error, Objects, Result};

const SECRET_BYTES: std::ops::RangeInclusive<usize> = 8..=256;
/// For a key whose own name will not do.
const PLAIN_NAME: &str = "imported";
const ACCOUNT_IS_DELETED: Fate = Fate::Kept("its account has been deleted here");
const IS_ANOTHERS: Fate = Fate::Skipped("another account here has a key with this id");

/// A member of another store.
#[derive(Clone, Default)]
pub struct OldAccount {
    pub name: String,
    pub is_suspended: bool,
    pub claims: Permits,
    /// The member's own comes first.
    pub keys: Vec<OldKey>,
}

#[derive(Clone, Default)]
pub struct OldKey {
    pub id: String,
    pub secret: String,
    pub name: String,
    pub expires: Option<Date>,
    pub is_off: bool,
    pub scope: Scope,
}

#[derive(Clone, Copy, Default)]
pub struct IntakeTerms {
    pub is_dry_run: bool,
    /// Add keys to any account of the same name.
    pub merges: bool,
}

/// What an import does about one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    New,
    Same,
    /// It is switched off, ends sooner, or has another scope.
    Changed,
    /// A change that was made here stands.
    Kept(&'static str),
    /// It should have been imported.
    Skipped(&'static str),
}

#[derive(Debug, Default)]
pub struct Intake {
    pub is_new: bool,
    /// Whether anything in the account changes.
    pub changes: bool,
    pub suspends: bool,
    /// Of each key.
    pub fates: Vec<Fate>,
    /// The aliases of the keys that work here, and that the member no longer has.
    pub unlisted: Vec<String>,
}

/// Our id of a key, or why it has none.
type Slot = Result<String, Fate>;

impl OldKey {
    fn flaw(&self) -> Option<&'static str> {
        if !aliases::is_fit(&self.id) {
            Some("an id has at most 128 bytes, and no slash, space or control character")
        } else if !SECRET_BYTES.contains(&self.secret.len()) || check_one_line(&self.secret).is_err() {
            Some("a secret is one line of 8 to 256 bytes")
        } else {
            self.scope.check_size().err().map(|_| "its scope is too large")
        }
    }

    fn as_ours(&self, id: &str, now: Date) -> AccessKey {
        let Self { secret, name, expires, scope, .. } = self.clone();
        let state = if self.is_off { KeyState::Inactive } else { KeyState::Active };
        let mut key = AccessKey { id: id.into(), secret, name, created: now, expires, state, replaced_by: None, scope };
        // It must not pass for a sign-in.
        if check_name(&key.name).is_err() || key.is_traded() {
            key.name = PLAIN_NAME.into();
        }
        key
    }
}

impl AccessKey {
    /// Switches it off or ends it sooner, as the other store has.
    fn narrow(&mut self, to: &Self) {
        (self.state, self.expires) = (self.state.max(to.state), earlier(self.expires, to.expires));
    }

    /// Whether somebody here has ended it or switched it off.
    fn is_behind(&self, old: &Self, now: Date) -> bool {
        self.replaced_by.is_some() || self.state > old.state || (self.has_ended(now) && !old.has_ended(now))
    }
}

impl Account {
    fn take_in(&mut self, old: &OldAccount, slots: &[Slot], is_new: bool, merges: bool, now: Date) -> Vec<Fate> {
        let wanted = old.keys.iter().zip(slots).map(|(key, slot)| slot.clone().map(|id| key.as_ours(&id, now)));
        let wanted = Vec::from_iter(wanted);
        // A stranger of the same name lacks the secret, and a thief's later keys stay out once the stolen one is revoked.
        let vouches = |first: &AccessKey| {
            self.key(&first.id).is_some_and(|held| held.secret == first.secret && !held.is_behind(first, now))
        };
        let is_theirs = is_new || wanted.iter().flatten().next().is_some_and(vouches);
        let may_add = merges || is_theirs || !rule("import_joins_no_strangers_account");
        if is_theirs && old.is_suspended && self.state == AccountState::Active {
            self.state = AccountState::Suspended;
        }
        let take = |(wanted, key): (Result<AccessKey, Fate>, &OldKey)| match wanted {
            Ok(wanted) if old.is_suspended && !is_theirs => {
                self.take_key(AccessKey { state: KeyState::Inactive, ..wanted }, &key.id, may_add, now)
            }
            Ok(wanted) => self.take_key(wanted, &key.id, may_add, now),
            Err(fate) => fate,
        };
        let fates = Vec::from_iter(wanted.into_iter().zip(&old.keys).map(take));
        if may_add && !self.imported.is_empty() {
            self.imported.claims.clone_from(&old.claims);
        }
        fates
    }

    /// A rotation carries a key's rights on, so its successors lose what it loses. Returns whether any has changed.
    fn pass_to_successors(&mut self, before: &AccessKey, wanted: &AccessKey) -> bool {
        let (mut next, mut has_changed) = (before.replaced_by.clone(), false);
        while let Some(key) = next.and_then(|id| self.keys.iter_mut().find(|key| key.id == id)) {
            let unchanged = key.clone();
            key.narrow(wanted);
            if key.scope == before.scope {
                key.scope.clone_from(&wanted.scope);
            }
            has_changed |= *key != unchanged;
            next = key.replaced_by.clone();
        }
        has_changed
    }

    fn take_key(&mut self, wanted: AccessKey, alias: &str, may_add: bool, now: Date) -> Fate {
        let suffix = suffix_of(&wanted.id).to_owned();
        let was_imported = self.imported.aliases.contains_key(&suffix);
        match self.keys.iter_mut().find(|key| key.id == wanted.id) {
            Some(held) if held.secret != wanted.secret => {
                // It may be a namesake's, who must not widen the scope.
                let before = held.clone();
                held.narrow(&wanted);
                self.pass_to_successors(&before, &AccessKey { scope: before.scope.clone(), ..wanted });
                Fate::Skipped("it has another secret here, which stays")
            }
            Some(held) => {
                let before = held.clone();
                held.narrow(&wanted);
                held.scope.clone_from(&wanted.scope);
                let (is_behind, is_same) = (held.is_behind(&wanted, now), *held == before);
                if self.pass_to_successors(&before, &wanted) {
                    Fate::Changed
                } else if is_behind {
                    Fate::Kept("it has been ended or switched off here")
                } else if is_same {
                    Fate::Same
                } else {
                    Fate::Changed
                }
            }
            None if was_imported && rule("import_revives_no_key") => Fate::Kept("it has ended or been deleted here"),
            None if !may_add => Fate::Skipped(
                "an account of this name is here, and the member's first key does not work in it; --merge adds it all the same",
            ),
            None => {
                if !wanted.has_ended(now) {
                    self.make_room(now);
                }
                if self.keys.len() >= MAX_KEYS {
                    return Fate::Skipped("its account has as many keys as one may");
                }
                self.imported.aliases.insert(suffix, alias.into());
                self.keys.push(wanted);
                Fate::New
            }
        }
    }
}

impl Objects {
    /// Where the key's alias leads, if anywhere.
    async fn slot_of(&self, key: &OldKey) -> Result<Option<Slot>> {
        if let Some(flaw) = key.flaw() {
            return Ok(Some(Err(Fate::Skipped(flaw))));
        }
        let own = self.current_alias(&key.id).await?;
        // One in 1,296 of MinIO's random ids looks like ours. That does no harm unless it is ours.
        let account = match Account::id_of(own.as_ref().unwrap_or(&key.id)) {
            Some(id) => self.lookup::<StoredAccount>(id).await?.map(Account::from),
            None => None,
        };
        Ok(match (own, account) {
            (Some(_), Some(account)) if !account.exists() => Some(Err(ACCOUNT_IS_DELETED)),
            (None, Some(_)) => Some(Err(IS_ANOTHERS)),
            (own, _) => own.map(Ok),
        })
    }

    /// Makes the member's account if need be, and adds the keys that it has never had.
    pub async fn import_account(&self, old: &OldAccount, terms: IntakeTerms) -> Result<Intake> {
        let attempt = || Box::pin(self.try_to_import_account(old, terms));
        match attempt().await {
            // A rival or a killed import had claimed the name, which a second look finds.
            Err(Error::Contended) => attempt().await,
            outcome => outcome,
        }
    }

    async fn try_to_import_account(&self, old: &OldAccount, terms: IntakeTerms) -> Result<Intake> {
        self.require_format(Format::RELEASE_0_6)?;
        Scope::permitting(old.claims.clone()).check_size()?;
        let for_all = |fate| Ok(Intake { fates: vec![fate; old.keys.len()], ..Intake::default() });
        if let Err(Error::BadKey(flaw)) = check_name(&old.name).and_then(|()| check_trimmed(&old.name)) {
            return for_all(Fate::Skipped(flaw));
        }
        let lookups = Vec::from_iter(old.keys.iter().map(|key| self.slot_of(key)));
        let slots = stream::iter(lookups).buffered(MAX_KEYS).try_collect::<Vec<_>>();
        let found = futures::try_join!(slots, self.holder_of_name(&old.name), self.default_quota(), self.times());
        let (slots, holder, quota, times) = match found {
            Err(Error::NameShared(..)) => return for_all(Fate::Skipped("several accounts here have this name")),
            found => found?,
        };
        if slots.iter().find(|it| !matches!(it, Some(Err(Fate::Skipped(_))))) == Some(&Some(Err(ACCOUNT_IS_DELETED))) {
            return for_all(ACCOUNT_IS_DELETED);
        }
        let (id, held) = holder.unwrap_or_else(|| (self.new_account_id(), None));
        let in_account = |slot: Slot| slot.and_then(|own| own.starts_with(&id).then_some(own).ok_or(IS_ANOTHERS));
        let new_id = || Ok(self.make_later_key(&id, NewKey::default()).id);
        let slots = Vec::from_iter(slots.into_iter().map(|slot| in_account(slot.unwrap_or_else(new_id))));

        let (now, blank) = (times.earlier(), Account::blank(id.clone(), &old.name, self.now(), quota));
        let take_in = |held: Option<&Account>, slots: &[Slot]| {
            let mut account = held.unwrap_or(&blank).clone();
            let fates = account.take_in(old, slots, held.is_none(), terms.merges, now);
            (account, fates)
        };
        let (tried, fates) = take_in(held.as_ref(), &slots);
        let before = held.as_ref().unwrap_or(&blank);
        let working = tried.keys.iter().filter(|key| key.works_at(now) && key.replaced_by.is_none());
        let aliases = working.filter_map(|key| tried.imported.aliases.get(suffix_of(&key.id)));
        let unlisted = aliases.filter(|&alias| old.keys.iter().all(|key| key.id != *alias)).cloned().collect();
        if tried.imported.is_empty() {
            return Ok(Intake { fates, ..Intake::default() });
        }
        let (is_new, changes, suspends) = (held.is_none(), tried != *before, tried.state != before.state);
        let mut intake = Intake { is_new, changes, suspends, fates, unlisted };
        if terms.is_dry_run {
            return Ok(intake);
        }

        let _turn = match is_new {
            true => self.spreading.turn_of_a_new_account(tried.record_bytes()).await?,
            false => self.spreading.turn(&self.cluster, None, tried.record_bytes()).await?,
        };
        if is_new && self.claim(&old.name, &id).await? != id {
            return Err(Error::Contended);
        }
        let claims = old.keys.iter().zip(slots).zip(intake.fates.clone()).map(|((key, slot), fate)| async move {
            Ok::<_, Error>(match (slot, fate) {
                (Ok(own), Fate::New) => Ok(self.claim_alias(&key.id, &own).await?),
                // Its id may be one that no alias names.
                (Ok(own), Fate::Skipped(_)) if before.key(&own).is_none() => Err(fate),
                (slot, _) => slot,
            })
        });
        let slots = Vec::from_iter(try_join_all(Vec::from_iter(claims)).await?.into_iter().map(in_account));
        let outcome = parking_lot::Mutex::new(Vec::new());
        let changed = self.change_rights(&id, |held: Option<StoredAccount>| {
            let held = held.map(Account::from);
            if held.as_ref().is_some_and(|it| !it.exists()) {
                *outcome.lock() = vec![ACCOUNT_IS_DELETED; slots.len()];
                return None;
            }
            let ((mut account, fates), before) = (take_in(held.as_ref(), &slots), held.as_ref().unwrap_or(&blank));
            *outcome.lock() = fates;
            (account != *before && !account.imported.is_empty()).then(|| {
                account.end_what_ended_keys_made(None);
                account.note_ends(before, now);
                account.prune_origins(before);
                account.into()
            })
        });
        changed.await?;
        // The change may have met its own earlier result.
        let differing = intake.fates.iter_mut().zip(outcome.into_inner()).filter(|(_, fate)| *fate != Fate::Same);
        differing.for_each(|(told, fate)| *told = fate);
        Ok(intake)
    }
}
