//! What an account's record holds for the members' page, and the keys that follow from it.
//!
//! The key of a sign-in or of a shared link is **derived**: its id says what it is, and its secret is a keyed hash of that id. So
//! a sign-in changes no record, and every node can judge its requests at once.
//!
//! Invariant: a derived key works only while the record holds its passkey, identity or link, and the seed that made it.

use std::time::Duration;

use cobble_model::Date;
use data_encoding::{BASE32_NOPAD, HEXLOWER};
use serde::{Deserialize, Serialize};

use super::{Access, AccessKey, Account, ID_LENGTH, KeyState, Place, Scope, origins::Origins};

/// A night's upload fits into it.
pub(super) const SESSION_LASTS: Duration = Duration::from_secs(12 * 3600);
/// For so long after a sign-in, its key may make keys and passkeys. Whoever finds an open tab later cannot.
pub(super) const FRESH_FOR: Duration = Duration::from_secs(600);
/// What was made further ahead than this was reckoned from a time that operators have taken back.
const CLOCKS_DIFFER: Duration = Duration::from_secs(900);

const SESSION: u8 = b'S';
const LINK: u8 = b'L';
/// What follows the account's id: the kind, and in base 32 a handle, a time, a nonce and a tag, of five bytes each.
pub(super) const DERIVED_LENGTH: usize = 1 + 32;

/// Names a way to sign in, a link or a session within its account.
pub type Handle = [u8; 5];

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebAccess {
    /// It never leaves the nodes.
    pub(super) seed: Option<[u8; 32]>,
    pub(super) invitation: Option<Invitation>,
    pub methods: Vec<SignInMethod>,
    pub links: Vec<SharedLink>,
    /// The nonces of the sessions that were ended early, each with the time at which it began.
    pub(super) signed_out: Vec<(Handle, Date)>,
    /// Every session that began before this has ended. It keeps that list short.
    pub(super) signed_out_before: Option<Date>,
    /// Every host that the member has added. A domain's record stays for good, so these count for good.
    pub(super) domains: Vec<String>,
    /// It is stored beside the rest.
    #[serde(skip)]
    pub(super) origins: Origins,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Invitation {
    /// Of its token.
    pub hash: [u8; 16],
    pub created: Date,
    pub expires: Date,
    pub used_for: Option<Handle>,
}

/// By what a member is recognised.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credential {
    /// The hash of its id, and its public key as `cobble_identity` stores it.
    Passkey { id: [u8; 16], verifier: Vec<u8> },
    /// The hash of an issuer and a subject of OpenID Connect.
    Provider { id: [u8; 16] },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignInMethod {
    pub handle: Handle,
    pub credential: Credential,
    pub created: Date,
    /// A rotation of the account removes it, since that key's secret may have been stolen.
    pub was_added_by_a_key: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedLink {
    pub handle: Handle,
    pub bucket: String,
    /// A folder if it is empty or ends in a slash, and otherwise exactly one object.
    pub path: String,
    pub created: Date,
    pub expires: Date,
}

impl Credential {
    pub fn id(&self) -> &[u8; 16] {
        let (Self::Passkey { id, .. } | Self::Provider { id }) = self;
        id
    }
}

/// What stands in a record for something long or secret.
pub fn short_hash(bytes: &[u8]) -> [u8; 16] {
    first(blake3::hash(bytes))
}

fn first<const N: usize>(hash: blake3::Hash) -> [u8; N] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}

pub(super) fn is_from_the_future(created: Date, now: Date) -> bool {
    created > now + CLOCKS_DIFFER
}

fn kind_of(id: &str) -> Option<u8> {
    (id.len() == ID_LENGTH + DERIVED_LENGTH).then(|| id.as_bytes()[ID_LENGTH])
}

/// A derived key's handle, time and nonce.
pub(super) fn parts_of(id: &str) -> Option<(Handle, Date, Handle)> {
    let bytes = BASE32_NOPAD.decode(id.as_bytes().get(ID_LENGTH + 1..)?).ok()?;
    let (&[handle, time, nonce, _tag], []) = bytes.as_chunks() else { return None };
    Some((handle, Date::from_seconds(time.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte))), nonce))
}

impl AccessKey {
    pub fn is_session(&self) -> bool {
        kind_of(&self.id) == Some(SESSION)
    }

    pub fn is_link(&self) -> bool {
        kind_of(&self.id) == Some(LINK)
    }
}

impl WebAccess {
    /// Ends all that anybody could have got from the account's secrets. The next seed is `seed`.
    pub(super) fn rotate(&mut self, seed: [u8; 32]) {
        self.seed = self.seed.and(Some(seed));
        self.methods.retain(|method| !method.was_added_by_a_key);
        (self.invitation, self.links, self.signed_out, self.signed_out_before) = Default::default();
    }
}

impl Account {
    /// The stored or derived key with this id.
    pub fn any_key(&self, id: &str, now: Date) -> Option<AccessKey> {
        let Some(kind) = kind_of(id) else { return self.key(id).cloned() };
        let (handle, began, nonce) = parts_of(id)?;
        let key = match kind {
            LINK => self.link_key(self.web.links.iter().find(|link| link.handle == handle)?),
            _ => self.session_key(self.web.methods.iter().find(|method| method.handle == handle)?, began, nonce),
        };
        key.filter(|key| key.id == id && !is_from_the_future(key.created, now))
    }

    /// Whether the member can still get in.
    pub fn is_attended(&self, now: Date) -> bool {
        !self.web.methods.is_empty() || self.keys.iter().any(|key| key.works_at(now))
    }

    pub(super) fn session_key(&self, method: &SignInMethod, began: Date, nonce: Handle) -> Option<AccessKey> {
        let key = self.derive(SESSION, method.handle, began, nonce)?;
        let is_ended = self.web.signed_out_before > Some(key.created)
            || self.web.signed_out.iter().any(|&(ended, _)| ended == nonce);
        let state = if is_ended { KeyState::Revoked } else { KeyState::Active };
        Some(AccessKey { expires: Some(key.created + SESSION_LASTS), state, ..key })
    }

    pub fn link_key(&self, link: &SharedLink) -> Option<AccessKey> {
        let scope = Scope { only: vec![Place::new(&link.bucket, &link.path)], access: Access::ReadOnly };
        let key = self.derive(LINK, link.handle, link.created, [0; 5])?;
        self.bound_by_maker(link.handle, AccessKey { expires: Some(link.expires), scope, ..key })
    }

    /// The tag makes the key of an earlier seed unknown, also to a request whose signature was judged long ago.
    fn derive(&self, kind: u8, handle: Handle, time: Date, nonce: Handle) -> Option<AccessKey> {
        let (seed, seconds) = (self.web.seed.as_ref()?, time.seconds());
        let parts = [&handle, &seconds.to_be_bytes()[3..], &nonce].concat();
        let hash = |purpose: &[u8]| blake3::keyed_hash(seed, &[purpose, &[kind], &parts].concat());
        let tagged = BASE32_NOPAD.encode(&[&parts[..], &first::<5>(hash(b"tag"))].concat());
        Some(AccessKey {
            id: format!("{}{}{tagged}", self.id, char::from(kind)),
            secret: HEXLOWER.encode(&first::<20>(hash(b"secret"))),
            name: self.name.clone(),
            created: Date::from_seconds(seconds),
            expires: None,
            state: KeyState::Active,
            replaced_by: None,
            scope: Scope::default(),
        })
    }
}
