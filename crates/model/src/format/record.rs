//! How records become bytes.
//!
//! Invariant: a record decodes only if this release knows its version and every one of its bytes. So a node never
//! writes back a record from which it has dropped something.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Room for a typical record, so that encoding seldom reallocates.
const TYPICAL_SIZE: usize = 96;

/// The versions of a record that has never changed.
#[derive(Serialize, Deserialize)]
pub enum Versions<T> {
    V1(T),
}

/// One kind of record, as [`record!`](crate::record) declares it.
pub struct Record<T> {
    name: &'static str,
    /// Whether `T` is itself the enum of the record's versions.
    is_enum: bool,
    value: PhantomData<fn() -> T>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a record ({0}) does not decode: it is damaged, or a newer release of Cobble wrote it")]
pub struct Undecodable(&'static str);

impl<T> Clone for Record<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Record<T> {}

impl<T> Record<T> {
    /// Only for `record!`, which also makes the fixture.
    #[doc(hidden)]
    pub const fn declare(name: &'static str, is_enum: bool) -> Self {
        Self { name, is_enum, value: PhantomData }
    }
}

impl<T: Serialize> Record<T> {
    pub fn encode(self, value: &T) -> Bytes {
        self.encode_with_tail(value, &[])
    }

    /// The tail follows the record as it is, so that a reader can slice it out without copying.
    pub fn encode_with_tail(self, value: &T, tail: &[u8]) -> Bytes {
        let mut bytes = self.encode_after(Vec::with_capacity(TYPICAL_SIZE + tail.len()), value);
        bytes.extend_from_slice(tail);
        bytes.into()
    }

    /// Appends the record to `bytes`.
    pub fn encode_after(self, bytes: Vec<u8>, value: &T) -> Vec<u8> {
        let bytes = match self.is_enum {
            true => postcard::to_extend(value, bytes),
            false => postcard::to_extend(&Versions::V1(value), bytes),
        };
        bytes.expect("records hold only types that postcard can write")
    }
}

impl<T: DeserializeOwned> Record<T> {
    pub fn decode(self, bytes: &[u8]) -> Result<T, Undecodable> {
        match self.decode_with_tail(bytes)? {
            (value, []) => Ok(value),
            _ => Err(Undecodable(self.name)),
        }
    }

    /// Also reads a record that ends before its last field, and takes that for 0 or empty. Commit `6f2fd36` stored such
    /// records under the same version.
    pub fn decode_or_pad(self, bytes: &[u8]) -> Result<T, Undecodable> {
        self.decode(bytes).or_else(|_| self.decode(&[bytes, &[0]].concat()))
    }

    /// The caller must account for every byte of the tail.
    pub fn decode_with_tail(self, bytes: &[u8]) -> Result<(T, &[u8]), Undecodable> {
        let decoded = match self.is_enum {
            true => postcard::take_from_bytes(bytes),
            false => postcard::take_from_bytes(bytes).map(|(Versions::V1(value), tail)| (value, tail)),
        };
        decoded.map_err(|_| Undecodable(self.name))
    }
}

/// The fields with which every version of a record begins, for a reader that needs no more and writes nothing back.
pub fn leading_fields<T: DeserializeOwned>(record: &[u8]) -> Option<T> {
    postcard::from_bytes::<(u32, T)>(record).ok().map(|(_version, fields)| fields)
}

/// How many bytes a value takes within a record.
pub fn encoded_len(value: &impl Serialize) -> u64 {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or_default() as u64
}

/// A short hash, by which nodes can tell whether they hold the same value.
pub fn digest_of(value: &impl Serialize) -> u64 {
    crate::id::short_hash(&[&postcard::to_stdvec(value).expect("our own types always encode")])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        V1(String),
        V2(String, u8),
    }

    const OLD: Record<String> = Record::declare("old", false);
    const NEW: Record<Later> = Record::declare("new", true);

    #[test]
    fn a_record_that_has_gained_a_version_still_reads_and_writes_the_first() {
        let bytes = OLD.encode(&"lyon".into());
        assert_eq!(NEW.decode(&bytes), Ok(Later::V1("lyon".into())));
        assert_eq!(NEW.encode(&Later::V1("lyon".into())), bytes);
    }

    #[test]
    fn a_later_version_and_a_further_field_are_both_refused() {
        assert!(OLD.decode(&NEW.encode(&Later::V2("lyon".into(), 1))).is_err());
        assert!(OLD.decode(&OLD.encode_with_tail(&"lyon".into(), &[0])).is_err());
    }

    proptest! {
        #[test]
        fn a_tail_comes_back_untouched(value: String, tail: Vec<u8>) {
            let bytes = OLD.encode_with_tail(&value, &tail);
            prop_assert_eq!(OLD.decode_with_tail(&bytes), Ok((value, &tail[..])));
        }
    }
}
