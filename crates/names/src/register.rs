//! A typed value in one of the cluster's compare-and-set registers. Gossip gives every node a copy, so it must be
//! small.

use std::sync::Arc;

use bytes::Bytes;
use cobble_cluster::{Cluster, Result};
use cobble_model::format::{Record, Undecodable};
use serde::{Serialize, de::DeserializeOwned};

/// A register that was never written holds the default.
pub struct Register<T> {
    cluster: Arc<Cluster>,
    name: &'static str,
    record: Record<T>,
}

impl<T: Default + Serialize + DeserializeOwned> Register<T> {
    pub fn new(cluster: &Arc<Cluster>, name: &'static str, record: Record<T>) -> Self {
        Self { cluster: cluster.clone(), name, record }
    }

    /// This node's copy, which may be behind.
    pub fn cached(&self) -> T {
        self.decode(self.cluster.gossip().get(self.name.as_bytes()).as_ref()).unwrap_or_default()
    }

    /// Changes whenever this node's copy does.
    pub fn version(&self) -> u64 {
        self.cluster.gossip().version(self.name.as_bytes())
    }

    /// Replaces the value with what `edit` makes of it, if anything, and returns the one then in force. By then every
    /// site that answers has it. `edit` may run several times, and may meet its own earlier result.
    pub async fn change(&self, mut edit: impl FnMut(T) -> Option<T> + Send) -> Result<T> {
        let edit = |held: Option<&Bytes>| Some(self.record.encode(&edit(self.decode(held).ok()?)?));
        Ok(self.decode(self.cluster.change(self.name.as_bytes(), edit).await?.as_ref())?)
    }

    fn decode(&self, bytes: Option<&Bytes>) -> Result<T, Undecodable> {
        bytes.map_or(Ok(T::default()), |bytes| self.record.decode(bytes))
    }
}
