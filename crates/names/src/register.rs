//! A typed value in one of the cluster's compare-and-set registers. Gossip gives every node a copy, so it must be small.

use std::{marker::PhantomData, sync::Arc};

use bytes::Bytes;
use cobble_cluster::{Cluster, Result};
use serde::{Serialize, de::DeserializeOwned};

/// A register that was never written holds the default.
pub struct Register<T> {
    cluster: Arc<Cluster>,
    name: &'static str,
    value: PhantomData<fn() -> T>,
}

impl<T: Default + Serialize + DeserializeOwned> Register<T> {
    pub fn new(cluster: &Arc<Cluster>, name: &'static str) -> Self {
        Self { cluster: cluster.clone(), name, value: PhantomData }
    }

    /// This node's copy, which may be behind.
    pub fn cached(&self) -> T {
        decode(self.cluster.bulletin().get(self.name.as_bytes()).as_ref())
    }

    /// Changes whenever this node's copy does.
    pub fn version(&self) -> u64 {
        self.cluster.bulletin().version(self.name.as_bytes())
    }

    /// Replaces the value with what `edit` makes of it, if anything, and returns the one then in force. By then every
    /// site that answers has it. `edit` may run several times, and may meet its own earlier result.
    pub async fn change(&self, mut edit: impl FnMut(T) -> Option<T> + Send) -> Result<T> {
        let edit = |held: Option<&Bytes>| edit(decode(held)).as_ref().map(encode);
        Ok(decode(self.cluster.change(self.name.as_bytes(), edit).await?.as_ref()))
    }
}

fn decode<T: Default + DeserializeOwned>(bytes: Option<&Bytes>) -> T {
    bytes.and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default()
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("our own types always encode").into()
}
