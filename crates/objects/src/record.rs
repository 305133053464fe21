//! How records become bytes, and the registers that hold the records which every node keeps.

use bytes::Bytes;
use cobble_cluster::DELETED;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, Objects, Result};

/// The first byte of every record. A head has none: it is short, and grows only at its end.
const FORMAT: u8 = 1;

/// Room for a typical record, so that encoding seldom reallocates.
const TYPICAL_RECORD: usize = 96;

fn append(record: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(record, bytes).expect("records hold only types that postcard can write")
}

pub(crate) fn encode(record: &impl Serialize) -> Bytes {
    encode_with_tail(record, &[])
}

/// The tail follows the record as it is, so that a reader can slice it out without copying.
pub(crate) fn encode_with_tail(record: &impl Serialize, tail: &[u8]) -> Bytes {
    let mut bytes = Vec::with_capacity(TYPICAL_RECORD + tail.len());
    bytes.push(FORMAT);
    let mut bytes = append(record, bytes);
    bytes.extend_from_slice(tail);
    bytes.into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &Bytes) -> Result<T> {
    Ok(decode_with_tail(bytes)?.0)
}

pub(crate) fn decode_with_tail<T: DeserializeOwned>(bytes: &Bytes) -> Result<(T, Bytes)> {
    let Some((&FORMAT, rest)) = bytes.split_first() else { return Err(Error::Unreadable) };
    let (record, tail) = postcard::take_from_bytes(rest).map_err(|_| Error::Unreadable)?;
    Ok((record, bytes.slice_ref(tail)))
}

pub(crate) fn encoded_len(record: &impl Serialize) -> u64 {
    postcard::serialize_with_flavor(record, postcard::ser_flavors::Size::default()).unwrap_or_default() as u64
}

pub(crate) fn encode_head(head: &impl Serialize) -> Bytes {
    append(head, Vec::with_capacity(TYPICAL_RECORD / 2)).into()
}

pub(crate) fn decode_head<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| Error::Unreadable)
}

/// A record that lives in a compare-and-set register, and therefore on every node's bulletin.
pub(crate) trait Registered: Serialize + DeserializeOwned {
    const PREFIX: &str;

    fn register(name: &str) -> Vec<u8> {
        [Self::PREFIX.as_bytes(), name.as_bytes()].concat()
    }

    /// Whether it says only that its name is free, so that nodes need not keep it for long.
    fn is_tombstone(&self) -> bool {
        false
    }

    fn to_value(&self) -> Bytes {
        [if self.is_tombstone() { DELETED } else { &[] }, &encode(self)].concat().into()
    }

    fn from_value(value: &Bytes) -> Result<Self> {
        decode(&value.slice(if value.starts_with(DELETED) { DELETED.len() } else { 0 }..))
    }
}

impl Objects {
    /// This node's copy, which may be behind.
    pub(crate) fn cached<T: Registered>(&self, name: &str) -> Option<T> {
        T::from_value(&self.cluster.bulletin().get(&T::register(name))?).ok()
    }

    pub(crate) fn all_cached<T: Registered>(&self) -> impl Iterator<Item = T> + use<T> {
        self.sample_cached(usize::MAX)
    }

    /// At most this many of them, at even steps.
    pub(crate) fn sample_cached<T: Registered>(&self, most: usize) -> impl Iterator<Item = T> + use<T> {
        let records = self.cluster.bulletin().with_prefix(T::PREFIX.as_bytes());
        let step = records.len().div_ceil(most).max(1);
        records.into_iter().step_by(step).filter_map(|(_, bytes)| T::from_value(&bytes).ok())
    }

    /// The record in force, by quorum.
    pub(crate) async fn lookup<T: Registered>(&self, name: &str) -> Result<Option<T>> {
        self.cluster.lookup(&T::register(name)).await?.as_ref().map(T::from_value).transpose()
    }

    /// Replaces a record with what `edit` makes of it, if anything, and returns the one then in force. `edit` may run
    /// several times, and may meet its own earlier result.
    pub(crate) async fn change<T: Registered>(
        &self,
        name: &str,
        edit: impl Fn(Option<T>) -> Option<T> + Send + Sync,
    ) -> Result<Option<T>> {
        let edit_bytes = |bytes: Option<&Bytes>| Some(edit(bytes.map(T::from_value).transpose().ok()?)?.to_value());
        self.cluster.change(&T::register(name), edit_bytes).await?.as_ref().map(T::from_value).transpose()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{AccessKey, Attributes, Bucket};

    proptest! {
        #[test]
        fn a_tail_comes_back_untouched(record: (String, Option<u64>), tail: Vec<u8>) {
            let (decoded, rest) = decode_with_tail::<(String, Option<u64>)>(&encode_with_tail(&record, &tail)).unwrap();
            prop_assert_eq!((decoded, rest.to_vec()), (record, tail));
        }

        #[test]
        fn arbitrary_bytes_never_panic_a_decoder(rest: Vec<u8>) {
            let bytes = Bytes::from([&[FORMAT], &rest[..]].concat());
            let _ = (decode::<Bucket>(&bytes), decode::<AccessKey>(&bytes), decode::<Attributes>(&bytes));
        }
    }

    #[test]
    fn a_later_format_is_refused() {
        assert!(matches!(decode::<u8>(&Bytes::from_static(&[FORMAT + 1, 0])), Err(Error::Unreadable)));
    }
}
