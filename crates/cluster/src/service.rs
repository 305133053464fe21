//! Calls between nodes on behalf of the crates above. This crate only passes their bytes on.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cobble_model::NodeId;
use cobble_peers::rpc::{Call, Router};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::Cluster;

pub(crate) type ServiceHandler = OnceLock<Box<dyn Fn(Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>>;

#[derive(Serialize, Deserialize)]
struct ServiceCall(Bytes);

impl Call for ServiceCall {
    const ID: u8 = 119;
    type Reply = Option<Bytes>;
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, ServiceCall(request)| async move {
        let Some(handler) = cluster.service.get() else { return Ok(None) };
        Ok(handler(request).await)
    });
}

impl Cluster {
    /// Says how this node answers [`Cluster::call_service`]. Only the first call counts.
    pub fn serve_with(&self, handler: impl Fn(Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync + 'static) {
        self.service.get_or_init(|| Box::new(handler));
    }

    /// Calls the handler that `peer` has set. `None` if it gives no answer.
    pub async fn call_service(self: &Arc<Self>, peer: NodeId, request: Bytes) -> Option<Bytes> {
        self.peers.call(peer, &ServiceCall(request)).await.ok()?
    }
}
