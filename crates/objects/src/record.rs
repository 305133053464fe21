//! The registers that hold the records which every node keeps.

use std::{cell::Cell, sync::Arc};

use bytes::Bytes;
use cobble_cluster::DELETED;
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};

use crate::{Objects, Result};

/// A record that lives in a compare-and-set register, and therefore in every node's gossip map.
pub(crate) trait Registered: Sized {
    const PREFIX: &str;

    fn encode(&self) -> Bytes;

    fn decode(bytes: &[u8]) -> Result<Self>;

    fn register(name: &str) -> Vec<u8> {
        [Self::PREFIX.as_bytes(), name.as_bytes()].concat()
    }

    /// Whether it says only that its name is free, so that nodes need not keep it for long.
    fn is_tombstone(&self) -> bool {
        false
    }

    fn to_value(&self) -> Bytes {
        [if self.is_tombstone() { DELETED } else { &[] }, &self.encode()].concat().into()
    }

    fn from_value(value: &Bytes) -> Result<Self> {
        Self::decode(value.strip_prefix(DELETED).unwrap_or(value))
    }
}

/// Records that were lately in use, each with the bytes that it was decoded from. A request looks at its bucket's and its
/// account's several times. One is used only while the gossip map holds those very bytes.
pub(crate) struct Decoded<T>(Mutex<Cache<String, Held<T>, Size>>);

struct Held<T> {
    bytes: Bytes,
    record: Arc<T>,
    /// The edition of the gossip map in which the bytes were last found.
    edition: Cell<u64>,
}

#[derive(Clone)]
struct Size;

impl Size {
    const OF_ALL: u64 = 2 << 20;
    /// What a record takes besides its bytes and their decoded form.
    const OVERHEAD: u64 = 1 << 10;
}

impl<T> Weighter<String, Held<T>> for Size {
    fn weight(&self, _: &String, held: &Held<T>) -> u64 {
        Self::OVERHEAD + 3 * held.bytes.len() as u64
    }
}

impl<T> Default for Decoded<T> {
    fn default() -> Self {
        Self(Mutex::new(Cache::with_weighter((Size::OF_ALL / Size::OVERHEAD) as usize, Size::OF_ALL, Size)))
    }
}

impl Objects {
    /// As [`Self::cached`], for the records that every request needs.
    pub(crate) fn shared<R: Registered, T: From<R>>(&self, decoded: &Decoded<T>, name: &str) -> Option<Arc<T>> {
        // It is read before the bytes, so that they are never older than it says.
        let edition = self.cluster.gossip().edition();
        if let Some(held) = decoded.0.lock().get(name).filter(|held| held.edition.get() == edition) {
            return Some(held.record.clone());
        }
        let bytes = self.cluster.gossip().get(&R::register(name))?;
        if let Some(held) = decoded.0.lock().get(name).filter(|held| held.bytes == bytes) {
            held.edition.set(edition);
            return Some(held.record.clone());
        }
        let record = Arc::new(T::from(R::from_value(&bytes).ok()?));
        decoded.0.lock().insert(name.into(), Held { bytes, record: record.clone(), edition: edition.into() });
        Some(record)
    }

    /// This node's copy, which may be behind.
    pub(crate) fn cached<T: Registered>(&self, name: &str) -> Option<T> {
        T::from_value(&self.cluster.gossip().get(&T::register(name))?).ok()
    }

    pub(crate) fn all_cached<T: Registered>(&self) -> impl Iterator<Item = T> + use<T> {
        let records = self.cluster.gossip().values(T::PREFIX.as_bytes());
        records.into_iter().filter_map(|bytes| T::from_value(&bytes).ok())
    }

    /// The few that are amid a move or a deletion, found without a search.
    pub(crate) fn watched<T: Registered>(&self) -> impl Iterator<Item = T> + use<T> {
        self.cluster.gossip().watched(T::PREFIX.as_bytes()).into_iter().flat_map(|bytes| T::from_value(&bytes))
    }

    /// At most this many of them, picked at random.
    pub(crate) fn sample_cached<T: Registered>(&self, most: usize) -> impl Iterator<Item = T> + use<T> {
        self.cluster
            .gossip()
            .sample(T::PREFIX.as_bytes(), most)
            .into_iter()
            .filter_map(|bytes| T::from_value(&bytes).ok())
    }

    /// Makes this node's copy fit to judge rights by. See [`Cluster::refresh`](cobble_cluster::Cluster::refresh).
    pub(crate) async fn refresh<T: Registered>(&self, name: &str) -> Result<Option<usize>> {
        Ok(self.cluster.refresh(&T::register(name)).await?)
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
        self.cluster.change(&T::register(name), on_bytes(edit)).await?.as_ref().map(T::from_value).transpose()
    }

    /// The same for a change that may take a right away. Once it has succeeded, no node allows by the earlier record.
    pub(crate) async fn change_rights<T: Registered>(
        &self,
        name: &str,
        edit: impl Fn(Option<T>) -> Option<T> + Send + Sync,
    ) -> Result<Option<T>> {
        self.agree_on_rights(name, edit).await?.everywhere()
    }

    /// The same for a caller who must learn the outcome even if not every node has.
    pub(crate) async fn agree_on_rights<T: Registered>(
        &self,
        name: &str,
        edit: impl Fn(Option<T>) -> Option<T> + Send + Sync,
    ) -> Result<InForce<Option<T>>> {
        let (value, spread) = self.cluster.change_rights(&T::register(name), on_bytes(edit)).await?;
        Ok(InForce { value: value.as_ref().map(T::from_value).transpose()?, spread: spread.map_err(Into::into) })
    }
}

/// The outcome of a change of rights that has taken effect.
#[must_use]
pub struct InForce<T> {
    pub value: T,
    /// If this has failed, some node may go by the earlier record until it is reached.
    pub spread: Result<()>,
}

impl<T> InForce<T> {
    /// Fails unless no node goes by the earlier record.
    pub fn everywhere(self) -> Result<T> {
        self.spread.map(|()| self.value)
    }
}

fn on_bytes<T: Registered>(edit: impl Fn(Option<T>) -> Option<T>) -> impl Fn(Option<&Bytes>) -> Option<Bytes> {
    move |bytes| Some(edit(bytes.map(T::from_value).transpose().ok()?)?.to_value())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Bucket, Error, schema::upload::ATTRIBUTES};

    proptest! {
        #[test]
        fn arbitrary_bytes_never_panic_a_decoder(rest: Vec<u8>) {
            let bytes = Bytes::from([&[0], &rest[..]].concat());
            let _ = (Bucket::from_value(&bytes), ATTRIBUTES.decode(&bytes));
        }
    }

    #[test]
    fn a_later_format_is_refused() {
        let mut bytes = Bucket::example([7; 8]).to_value().to_vec();
        assert!(Bucket::from_value(&bytes.clone().into()).is_ok());
        bytes[0] = 100;
        assert!(matches!(Bucket::from_value(&bytes.into()), Err(Error::Unreadable)));
    }
}
