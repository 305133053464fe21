//! What buckets hold, and what they may hold.

use std::ops::Add;

use cobble_cluster::Tally;
use cobble_model::{Key, Kind, format::leading_fields};
use serde::{Deserialize, Serialize};

use crate::schema::names::{ARCHIVED, MULTIPART};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Of objects and of parts, before compression and deduplication.
    pub bytes: u64,
    /// The bytes of their names, headers and tags, and a fixed amount for each object, upload and part.
    pub metadata: u64,
    /// Each version and each delete marker counts as one.
    pub objects: u64,
    /// Unfinished ones.
    pub uploads: u64,
}

impl Usage {
    pub(crate) fn of(kind: Kind, Tally { entries, bytes, metadata, .. }: Tally) -> Self {
        let count = |counted| if kind == counted { entries } else { 0 };
        Self { bytes, metadata, objects: count(Kind::OBJECT) + count(ARCHIVED), uploads: count(MULTIPART) }
    }

    pub(crate) fn max(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.max(other.bytes),
            metadata: self.metadata.max(other.metadata),
            objects: self.objects.max(other.objects),
            uploads: self.uploads.max(other.uploads),
        }
    }

    pub(crate) fn minus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(other.bytes),
            metadata: self.metadata.saturating_sub(other.metadata),
            objects: self.objects.saturating_sub(other.objects),
            uploads: self.uploads.saturating_sub(other.uploads),
        }
    }

    pub(crate) fn of_head(key: &Key, head: &[u8]) -> Self {
        let (bytes, metadata) = leading_fields(head).unwrap_or_default();
        Self::of_entry(key, bytes, metadata)
    }

    /// Of an entry whose head begins with these numbers.
    pub(crate) fn of_entry(key: &Key, bytes: u64, metadata: u64) -> Self {
        Self::of(key.kind(), Tally::of_entry(&key.name, bytes, metadata))
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(other.bytes),
            metadata: self.metadata.saturating_add(other.metadata),
            objects: self.objects.saturating_add(other.objects),
            uploads: self.uploads.saturating_add(other.uploads),
        }
    }
}

/// `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// Metadata included.
    pub bytes: Option<u64>,
    /// Unfinished uploads included.
    pub objects: Option<u64>,
}

/// New limits. One that is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default)]
pub struct QuotaChange {
    pub bytes: Option<Option<u64>>,
    pub objects: Option<Option<u64>>,
}

impl QuotaChange {
    pub(crate) fn applied_to(self, old: Quota) -> Quota {
        Quota { bytes: self.bytes.unwrap_or(old.bytes), objects: self.objects.unwrap_or(old.objects) }
    }
}

impl From<Quota> for QuotaChange {
    fn from(Quota { bytes, objects }: Quota) -> Self {
        Self { bytes: Some(bytes), objects: Some(objects) }
    }
}
