//! Names for nodes, sites, partitions, buckets and blocks.

use std::{fmt, str::FromStr, sync::Arc};

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
#[error("expected 64 hexadecimal digits")]
pub struct BadId;

macro_rules! digest_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&HEX.encode(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&HEX.encode(&self.0[..4]))
            }
        }

        impl FromStr for $name {
            type Err = BadId;

            fn from_str(text: &str) -> Result<Self, BadId> {
                let bytes = HEX.decode(text.as_bytes()).map_err(|_| BadId)?;
                bytes.try_into().map(Self).map_err(|_| BadId)
            }
        }
    };
}

digest_id! {
    /// A node's public key.
    NodeId
}

digest_id! {
    /// The BLAKE3 hash that names a block.
    BlockHash
}

/// A site: the nodes that share a line and fail together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Site(pub Arc<str>);

crate::fixture!("digest of a site", bytes Site("gent".into()).digest().to_be_bytes());

impl Site {
    /// Stands for it in a vote.
    pub fn digest(&self) -> u32 {
        short_hash(&[self.0.as_bytes()]) as u32
    }

    /// Whether the two differ only in case, accents or punctuation, and so most likely mean one place.
    pub fn is_respelling_of(&self, other: &Self) -> bool {
        let bare =
            |site: &Self| deunicode::deunicode(&site.0).to_lowercase().replace(|c: char| !c.is_alphanumeric(), "");
        self != other && bare(self) == bare(other)
    }
}

impl From<&str> for Site {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The one unit of placement, repair, collection and movement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId(pub u16);

impl PartitionId {
    /// Spreads arbitrary bytes evenly over `partitions`.
    pub fn of(bytes: &[u8], partitions: u16) -> Self {
        Self((short_hash(&[bytes]) % u64::from(partitions)) as u16)
    }
}

/// Drawn at random when a bucket is made, so that a later bucket of the same name shares no entry with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BucketId(pub [u8; 8]);

/// 64 bits of the BLAKE3 hash of `pieces` joined together.
pub fn short_hash(pieces: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for piece in pieces {
        hasher.update(piece);
    }
    let mut short = [0; 8];
    short.copy_from_slice(&hasher.finalize().as_bytes()[..8]);
    u64::from_le_bytes(short)
}
