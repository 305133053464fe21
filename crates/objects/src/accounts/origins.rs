//! Which access key has made each shared link and each sign-in by a typed key, and which bucket a link was made for.
//!
//! Invariant: neither works while that key does not, and a link opens no later bucket of the same name. What a sign-in makes
//! counts as made by the key that was typed, so a link outlasts a sign-in that signs out or runs out. It does not outlast one
//! that somebody else ends. Only a sign-in that ends its own typed key goes on, until anybody else changes a key, and it makes
//! no more links or sign-ins.

use std::collections::BTreeMap;

use cobble_model::BucketId;
use serde::{Deserialize, Serialize};

use super::{AccessKey, Account, Handle, ID_LENGTH, KeyState, keys::earlier, web::parts_of};
use crate::{Error, Result};

/// What follows the account's id in the id of a stored key.
type KeySuffix = String;

/// The sign-in by a typed key that made each link, for as long as the account has that sign-in's key.
pub(crate) type LinkSignIns = BTreeMap<Handle, KeySuffix>;

const TYPED_KEY_IS_OFF: &str = "the key with which you signed in no longer works; sign in with another one";

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origins {
    /// The key that was typed for each.
    sign_ins: BTreeMap<KeySuffix, KeySuffix>,
    pub links: BTreeMap<Handle, LinkOrigin>,
    /// Since [`cobble_model::Format::RELEASE_0_6`]. It is stored beside the rest.
    #[serde(skip)]
    pub link_sign_ins: LinkSignIns,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkOrigin {
    /// Absent if the member had signed in by a passkey or the provider.
    pub maker: Option<KeySuffix>,
    pub bucket: BucketId,
}

pub(super) fn suffix_of(id: &str) -> &str {
    id.get(ID_LENGTH..).unwrap_or_default()
}

impl Origins {
    pub(super) fn is_empty(&self) -> bool {
        self.sign_ins.is_empty() && self.links.is_empty()
    }
}

impl Account {
    fn key_with_suffix(&self, suffix: &str) -> Option<&AccessKey> {
        self.keys.iter().find(|key| suffix_of(&key.id) == suffix)
    }

    /// The typed key with this suffix, unless it has been ended or switched off.
    fn typed_key(&self, suffix: &str) -> Option<&AccessKey> {
        self.key_with_suffix(suffix).filter(|key| key.state == KeyState::Active && key.may_manage())
    }

    /// The access key that stands behind `signer`: itself, or the one that was typed for it. Fails if that has been ended.
    pub(super) fn maker_behind(&self, signer: &str) -> Result<Option<KeySuffix>> {
        match self.web.origins.sign_ins.get(suffix_of(signer)) {
            Some(maker) => self.typed_key(maker).map(|_| Some(maker.clone())).ok_or(Error::BadKey(TYPED_KEY_IS_OFF)),
            None => Ok(self.key(signer).filter(|key| !key.is_traded()).map(|_| suffix_of(signer).into())),
        }
    }

    /// Notes that `signer` has made the key `id`, if that is a sign-in.
    pub(super) fn note_maker(&mut self, id: &str, signer: &str) -> Result<()> {
        if self.key(id).is_some_and(AccessKey::is_traded)
            && let Some(maker) = self.maker_behind(signer)?
        {
            self.web.origins.sign_ins.insert(suffix_of(id).into(), maker);
        }
        Ok(())
    }

    /// The sign-in by a typed key that made this link, if that is known and its key is still there.
    pub fn sign_in_behind(&self, link: Handle) -> Option<&AccessKey> {
        self.key_with_suffix(self.web.origins.link_sign_ins.get(&link)?)
    }

    /// The key of the link with this handle, switched off with its maker or its sign-in, and ending with its maker.
    pub(super) fn bound_by_maker(&self, handle: Handle, key: AccessKey) -> Option<AccessKey> {
        let key = AccessKey { state: self.sign_in_behind(handle).map_or(key.state, |it| it.state), ..key };
        let Some(maker) = self.web.origins.links.get(&handle).and_then(|it| it.maker.as_ref()) else {
            return Some(key);
        };
        let maker = self.key_with_suffix(maker)?;
        Some(AccessKey { state: key.state.max(maker.state), expires: earlier(key.expires, maker.expires), ..key })
    }

    /// Whether the link whose key has this id was made for another bucket than this one.
    pub fn is_link_to_another_bucket(&self, id: &str, bucket: BucketId) -> bool {
        parts_of(id).and_then(|(handle, ..)| self.web.origins.links.get(&handle)).is_some_and(|it| it.bucket != bucket)
    }

    /// Call it after each edit of keys. A sign-in that is the edit's `signer` stays, since the member is just using it.
    pub(super) fn end_what_ended_keys_made(&mut self, signer: Option<&str>) {
        for (sign_in, maker) in self.web.origins.sign_ins.clone() {
            let id = format!("{}{sign_in}", self.id);
            match self.typed_key(&maker).map(|maker| maker.expires) {
                Some(end) => {
                    self.keys.iter_mut().filter(|it| it.id == id).for_each(|it| it.expires = earlier(it.expires, end));
                }
                None if signer == Some(&id) => {}
                None => self.keys.retain(|key| key.id != id),
            }
        }
        self.keep_links(|key| key.state != KeyState::Revoked);
    }

    /// Ends for good the links that the sign-in `id` has made.
    pub(super) fn end_links_of(&mut self, id: &str) {
        let made_by = &self.web.origins.link_sign_ins;
        self.web.links.retain(|link| made_by.get(&link.handle).is_none_or(|sign_in| sign_in != suffix_of(id)));
    }

    /// Ends for good each link whose key is gone, or does not pass.
    pub(super) fn keep_links(&mut self, passes: impl Fn(AccessKey) -> bool) {
        let mut links = std::mem::take(&mut self.web.links);
        links.retain(|link| self.link_key(link).is_some_and(&passes));
        self.web.links = links;
    }

    /// Forgets the origins of the sign-ins and links that are gone. A sign-in that was switched off `before` it went takes
    /// its links along, since nothing else would keep them off.
    pub(super) fn prune_origins(&mut self, before: &Self) {
        for off in before.keys.iter().filter(|key| key.state != KeyState::Active) {
            if !self.keys.iter().any(|key| key.id == off.id) {
                self.end_links_of(&off.id);
            }
        }
        let Origins { sign_ins, links, link_sign_ins } = &mut self.web.origins;
        let is_there = |sign_in: &str| self.keys.iter().any(|key| suffix_of(&key.id) == sign_in);
        sign_ins.retain(|sign_in, _| is_there(sign_in));
        links.retain(|handle, _| self.web.links.iter().any(|link| link.handle == *handle));
        link_sign_ins.retain(|handle, sign_in| links.contains_key(handle) && is_there(sign_in));
    }
}
