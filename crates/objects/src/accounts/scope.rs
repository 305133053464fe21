//! What one key may do of all that its account may. A scope only narrows: it opens nothing that a policy or an ACL
//! does not.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Actions, Permits};

/// Every node keeps every scope in memory, and decodes it for each request of the account.
pub(super) const MAX_BYTES: u64 = 1024;
const MAX_PLACES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// Where the key works. If there is none, everywhere.
    pub only: Vec<Place>,
    pub access: Access,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    #[default]
    Full,
    ReadOnly,
    /// It reads, and stores objects under keys that hold none. It replaces and deletes objects only in these places.
    AddOnly {
        except: Vec<Place>,
    },
    /// What it had in another store. Since [`cobble_model::Format::RELEASE_0_6`], and only from an import.
    Permitted(Permits),
}

pub(super) fn is_in_a_name(byte: u8) -> bool {
    byte.is_ascii_lowercase() || byte.is_ascii_digit() || b".-".contains(&byte)
}

/// A bucket, or those of its keys that begin with a prefix. It is written `bucket` or `bucket/prefix`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    bucket: String,
    prefix: String,
}

impl std::str::FromStr for Place {
    type Err = crate::Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        let (bucket, prefix) = text.split_once('/').unwrap_or((text, ""));
        if bucket.is_empty() || !bucket.bytes().all(is_in_a_name) || prefix.contains(['*', ',']) {
            return Err(crate::Error::BadKey("write a place as BUCKET or BUCKET/PREFIX, with no star or comma"));
        }
        super::keys::check_one_line(prefix)?;
        Ok(Self { bucket: bucket.into(), prefix: prefix.into() })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}{}", self.bucket, if self.prefix.is_empty() { "" } else { "/" }, self.prefix)
    }
}

impl Place {
    pub(super) fn new(bucket: &str, prefix: &str) -> Self {
        Self { bucket: bucket.into(), prefix: prefix.into() }
    }

    fn holds(&self, bucket: &str, key: &str) -> bool {
        self.bucket == bucket && key.starts_with(&self.prefix)
    }
}

impl Scope {
    pub fn permitting(permits: Permits) -> Self {
        Self { only: Vec::new(), access: Access::Permitted(permits) }
    }

    /// If it has them, each action is judged by these alone.
    pub fn permits(&self) -> Option<&Permits> {
        if let Access::Permitted(permits) = &self.access { Some(permits) } else { None }
    }

    pub(super) fn check_size(&self) -> crate::Result<()> {
        let exceptions = if let Access::AddOnly { except } = &self.access { except.len() } else { 0 };
        if self.only.len() + exceptions > MAX_PLACES || cobble_model::format::encoded_len(self) > MAX_BYTES {
            return Err(crate::Error::BadKey("a key may name 16 places, of a thousand bytes together; name fewer"));
        }
        Ok(())
    }

    pub fn is_unlimited(&self) -> bool {
        self.only.is_empty() && self.access == Access::Full
    }

    /// Whether it covers any part of the bucket.
    pub fn touches(&self, bucket: &str) -> bool {
        let is_named = || self.only.is_empty() || self.only.iter().any(|place| place.bucket == bucket);
        self.permits().map_or_else(is_named, |permits| permits.shows(bucket))
    }

    /// Whether it covers this key, and so every key that begins with it. The empty one stands for the whole bucket.
    pub fn covers(&self, bucket: &str, key: &str) -> bool {
        self.only.is_empty() || self.only.iter().any(|place| place.holds(bucket, key))
    }

    /// For a shared link: whether its place is a folder. Otherwise it is one object, and no prefix of others.
    pub fn is_a_folder(&self) -> bool {
        self.only.iter().all(|place| place.prefix.is_empty() || place.prefix.ends_with('/'))
    }

    pub fn names(&self, bucket: &str, key: &str) -> bool {
        self.only.iter().any(|place| place.bucket == bucket && place.prefix == key)
    }

    pub fn may_add(&self, bucket: &str, key: &str) -> bool {
        self.covers(bucket, key) && self.access != Access::ReadOnly
    }

    /// Whether it may replace, edit or delete the object.
    pub fn may_change(&self, bucket: &str, key: &str) -> bool {
        self.covers(bucket, key)
            && match &self.access {
                Access::Full => true,
                Access::ReadOnly => false,
                Access::AddOnly { except } => except.iter().any(|place| place.holds(bucket, key)),
                Access::Permitted(permits) => permits.allows(Actions::PUT, bucket, key),
            }
    }

    /// Whether it may change the bucket's settings, or delete it.
    pub fn may_configure(&self, bucket: &str) -> bool {
        let is_full = || self.covers(bucket, "") && self.access == Access::Full;
        self.permits().map_or_else(is_full, |permits| permits.throughout(bucket) == Actions::ALL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn places(texts: &[&str]) -> Vec<Place> {
        texts.iter().map(|text| text.parse().unwrap()).collect()
    }

    #[test]
    fn a_place_is_not_a_prefix_of_bucket_names() {
        let scope = Scope { only: places(&["photos", "backups/laptop/"]), access: Access::Full };
        assert!(scope.covers("photos", "") && scope.covers("backups", "laptop/a") && scope.touches("backups"));
        assert!(!scope.covers("photos2", "a") && !scope.covers("backups", "laptop") && !scope.touches("backup"));
        assert!(scope.may_configure("photos") && !scope.may_configure("backups"));
    }

    #[test]
    fn an_exception_opens_neither_the_settings_nor_anything_outside_the_scope() {
        let access = Access::AddOnly { except: places(&["backups", "photos"]) };
        let scope = Scope { only: places(&["backups"]), access };
        assert!(
            scope.may_change("backups", "a") && !scope.may_change("photos", "a") && !scope.may_configure("backups")
        );
    }
}
