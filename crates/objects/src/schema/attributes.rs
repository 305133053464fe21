//! What is stored with an object besides its bytes. Every GET carries these over the WAN, so what is absent costs one
//! byte and a well-known header's name costs one more.

use std::fmt;

use cobble_model::lock::Lock;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// Headers that are served with the object, exactly as they were received.
    pub fields: Vec<(Field, Vec<u8>)>,
    pub tags: Vec<Tag>,
    pub acl: Acl,
    pub checksum: Option<Checksum>,
    pub encryption: Option<Encryption>,
    /// It is [stored apart](crate::schema::tail), and counts toward no quota.
    #[serde(skip)]
    pub lock: Lock,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Field {
    ContentType,
    CacheControl,
    ContentDisposition,
    ContentEncoding,
    ContentLanguage,
    Expires,
    WebsiteRedirect,
    /// The member's own, without S3's prefix.
    User(String),
    /// It has no value, and is left out for the standard class. Since [`cobble_model::Format::RELEASE_0_4`].
    Class(StorageClass),
}

/// A label that tools send and read back. All objects are kept alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageClass {
    #[default]
    Standard,
    ReducedRedundancy,
    StandardInfrequent,
    OneZoneInfrequent,
    IntelligentTiering,
    GlacierInstant,
}

impl Attributes {
    pub fn class(&self) -> StorageClass {
        let class = |(field, _): &(Field, _)| if let Field::Class(class) = field { Some(*class) } else { None };
        self.fields.iter().find_map(class).unwrap_or_default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag {
    pub key: String,
    pub value: String,
}

/// What is open to those who have no grant: S3's canned ACLs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Acl {
    #[default]
    Private,
    AuthenticatedRead,
    PublicRead,
    PublicReadWrite,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
    Sha512,
    Md5,
    XxHash64,
    XxHash3,
    XxHash128,
}

/// A checksum that the member asked for. It was verified on the way in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    pub digest: Vec<u8>,
    /// Whether it is a checksum of the parts' checksums, and not of the bytes.
    pub composite: bool,
}

/// Drawn at random for each body that is encrypted.
pub type Nonce = [u8; 16];

/// Marks a body as encrypted with a key that only the member has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encryption {
    pub nonce: Nonce,
    /// A hash of the nonce under the key, by which the right key is recognised.
    pub proof: [u8; 16],
}

/// Identifies a body to clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Etag {
    pub digest: [u8; 16],
    /// How many parts the body was assembled from, or 0 if it came in one request.
    pub parts: u16,
}

impl Etag {
    /// `None` unless it would be shown as this text.
    pub fn parse(text: &str) -> Option<Self> {
        let (digest, parts) = text.split_once('-').unwrap_or((text, "0"));
        let etag =
            Self { digest: HEXLOWER.decode(digest.as_bytes()).ok()?.try_into().ok()?, parts: parts.parse().ok()? };
        (etag.to_string() == text).then_some(etag)
    }
}

impl fmt::Display for Etag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(HEXLOWER.encode_mut_str(&self.digest, &mut [0; 32]))?;
        if self.parts > 0 { write!(f, "-{}", self.parts) } else { Ok(()) }
    }
}
