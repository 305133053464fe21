//! What an imported version keeps of the store that it came from, beside its date and its ETag. It is part of the
//! version's head, so a listing shows it. Since [`Format::RELEASE_0_6`](cobble_model::Format::RELEASE_0_6).

use std::fmt;

use cobble_model::{format::digest_of, id::short_hash, lock::Lock};
use serde::{Deserialize, Serialize};

use crate::{Acl, Tag};

/// MinIO's ids have 36 characters, and Amazon's and Ceph's 32.
const MAX_ALIAS: usize = 39;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Tells this version from every other that its key has had in the source.
    pub fingerprint: [u8; 8],
    /// Of the tags, the lock and the ACL that it has now, so that a second run need not read them.
    digest: [u8; 4],
    pub id: SourceId,
}

/// The id that a version had in its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceId {
    Null,
    Kept(Alias),
    /// It cannot be an alias, so the version shows an id of Cobble's.
    Dropped,
    /// It is the delete marker with which a lifecycle rule has expired an imported version here.
    Expiry,
}

impl Origin {
    pub(crate) const EXPIRY: Self = Self { fingerprint: [0; 8], digest: [0; 4], id: SourceId::Expiry };

    /// Of the delete marker with which an import hides a key whose newest version it could not bring.
    pub const COVER: Self = Self { fingerprint: [0xff; 8], digest: [0; 4], id: SourceId::Dropped };

    pub fn new(fingerprint: [u8; 8], id: SourceId) -> Self {
        Self { fingerprint, digest: [0; 4], id }.with(&[], Lock::default(), Acl::Private)
    }

    /// Of a version whose id in its source is not `null`.
    pub fn of_id(id: &str) -> Self {
        Self::new(short_hash(&[id.as_bytes()]).to_be_bytes(), Alias::new(id).map_or(SourceId::Dropped, SourceId::Kept))
    }

    /// Whether its version has these tags, which must be sorted, and this retention, hold and ACL.
    pub fn is_of(&self, tags: &[Tag], lock: Lock, acl: Acl) -> bool {
        *self == self.with(tags, lock, acl)
    }

    pub(crate) fn with(self, tags: &[Tag], lock: Lock, acl: Acl) -> Self {
        Self { digest: (digest_of(&(tags, lock.retention, lock.hold)) as u32 ^ acl as u32).to_le_bytes(), ..self }
    }

    pub fn is_a_copy(&self) -> bool {
        self.id != SourceId::Expiry
    }

    pub fn is_a_cover(&self) -> bool {
        (self.fingerprint, self.id) == (Self::COVER.fingerprint, Self::COVER.id)
    }

    pub(crate) fn alias(self) -> Option<Alias> {
        if let SourceId::Kept(alias) = self.id { Some(alias) } else { None }
    }
}

/// Another store's id of a version. Clients see and send it in the place of the version's number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Alias {
    len: u8,
    bytes: [u8; MAX_ALIAS],
}

impl Alias {
    /// `None` if the id is too long, or would need escaping in a header or in XML.
    pub fn new(id: &str) -> Option<Self> {
        let is_plain = id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._+/=".contains(&byte));
        (is_plain && (1..=MAX_ALIAS).contains(&id.len())).then(|| Self::from(id.to_owned()))
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.len.into()]).unwrap_or_default()
    }
}

impl From<String> for Alias {
    fn from(id: String) -> Self {
        let (len, mut bytes) = (id.len().min(MAX_ALIAS), [0; MAX_ALIAS]);
        bytes[..len].copy_from_slice(&id.as_bytes()[..len]);
        Self { len: len as u8, bytes }
    }
}

impl From<Alias> for String {
    fn from(alias: Alias) -> Self {
        alias.as_str().to_owned()
    }
}

impl fmt::Debug for Alias {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

cobble_model::fixture!(
    "digest of an imported version's tags and lock",
    bytes
        & Origin::EXPIRY
            .with(&[Tag { key: "kind".into(), value: "photo".into() }], Lock::default(), Acl::Private)
            .digest
);
