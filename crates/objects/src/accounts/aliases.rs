//! The ids that imported keys had in another store.
//!
//! Such a key is an ordinary one, with an id of ours. Its old id is an **alias**: a register that names that key. An alias is
//! resolved once, where a request or a command comes in, so nothing else reads a meaning into a foreign id.
//!
//! Invariant: an alias is written once, and outlives its key and its account. Every node that judges by gossip has it before
//! its key exists.

use std::collections::BTreeMap;

use bytes::Bytes;
use cobble_model::{Format, mutation::rule};
use serde::{Deserialize, Serialize};

use super::{Account, Permits, Signer, origins::suffix_of};
use crate::{Error, Objects, Result, record::Registered};

/// As long as Amazon's may be.
const MAX_ALIAS: usize = 128;

/// Our own id of the key.
#[derive(Serialize, Deserialize)]
struct KeyAlias(String);

cobble_model::record!(const KEY_ALIAS: KeyAlias = "alias of a key");

impl Registered for KeyAlias {
    const PREFIX: &str = "key alias/";

    fn encode(&self) -> Bytes {
        KEY_ALIAS.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(KEY_ALIAS.decode(bytes)?)
    }
}

/// What an account's record keeps of imports.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imported {
    /// Of every key that was ever imported, by what follows the account's id in ours. So a key that is gone is not taken for new.
    pub(super) aliases: BTreeMap<String, String>,
    /// What its member was allowed in the other store.
    pub claims: Permits,
}

impl Imported {
    pub fn is_empty(&self) -> bool {
        self.aliases.is_empty()
    }

    /// The ids that its keys had in the other store.
    pub fn old_ids(&self) -> impl Iterator<Item = &str> {
        self.aliases.values().map(String::as_str)
    }
}

/// Whether a signature and a command can carry it.
pub(super) fn is_fit(alias: &str) -> bool {
    let is_unfit = |letter: char| letter == '/' || letter.is_whitespace() || letter.is_control();
    alias.len() <= MAX_ALIAS && !alias.contains(is_unfit) && !["", ".", ".."].contains(&alias)
}

impl Account {
    /// The id by which people know the key that has this id of ours.
    pub fn shown_id<'a>(&'a self, id: &'a str) -> &'a str {
        self.imported.aliases.get(suffix_of(id)).map_or(id, String::as_str)
    }
}

impl Objects {
    /// Whether [`Self::unalias`] takes a trip for this id.
    pub fn must_look_up_alias(&self, id: &str) -> bool {
        !self.cluster.judges_by_gossip()
            && self.cluster.has_format(Format::RELEASE_0_6)
            && is_fit(id)
            && self.cached::<KeyAlias>(id).is_none()
            && Account::id_of(id).is_none_or(|account| self.known_account(account).is_none())
            && rule("returning_node_looks_up_an_alias")
    }

    /// Our id of the key, if `id` is an alias.
    pub async fn unalias(&self, id: &str) -> Result<Option<String>> {
        if !self.must_look_up_alias(id) {
            return Ok(self.cached(id).map(|KeyAlias(own)| own));
        }
        let _turn = self.account_lookups.acquire().await;
        Box::pin(self.current_alias(id)).await
    }

    /// This node's copy of the key with this id or alias. It never takes a trip.
    pub fn known_key_called(&self, id: &str) -> Option<Signer> {
        self.known_key(self.cached(id).as_ref().map_or(id, |KeyAlias(own)| own))
    }

    pub(super) async fn current_alias(&self, alias: &str) -> Result<Option<String>> {
        Ok(self.lookup(alias).await?.map(|KeyAlias(own)| own))
    }

    /// Has the alias name this key, unless it names one already. Returns the one that it names.
    pub(super) async fn claim_alias(&self, alias: &str, own: &str) -> Result<String> {
        let claimed = self.change_rights(alias, |held: Option<KeyAlias>| held.is_none().then(|| KeyAlias(own.into())));
        claimed.await?.map(|KeyAlias(own)| own).ok_or(Error::Contended)
    }
}
