//! Calls between nodes on behalf of the crates above. This crate only passes their bytes on.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cobble_host::Class;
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

/// For what operators look at, which gives way to members' traffic.
#[derive(Serialize, Deserialize)]
struct AdminCall(Bytes);

impl Call for AdminCall {
    const ID: u8 = 115;
    const CLASS: Class = Class::Repair;
    type Reply = Option<Bytes>;
}

/// A question to which every node has an answer of its own. Its class is the caller's choice.
#[derive(Serialize, Deserialize)]
struct Inquiry(Bytes);

impl Call for Inquiry {
    const ID: u8 = 143;
    const CLASS: Class = Class::Bulk;
    type Reply = Option<Bytes>;
}

/// It takes what was done, to what, and why.
pub(crate) type ActRecorder = OnceLock<Box<dyn Fn(&'static str, String, &'static str) + Send + Sync>>;

pub(crate) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, Inquiry(request)| async move { Ok(answer(&cluster.inquiries, request).await) });
    router.on(|cluster, _, ServiceCall(request)| async move { Ok(answer(&cluster.service, request).await) });
    router.on(|cluster, _, AdminCall(request)| async move { Ok(answer(&cluster.admin, request).await) });
}

async fn answer(handler: &ServiceHandler, request: Bytes) -> Option<Bytes> {
    handler.get()?(request).await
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

    /// Like [`Self::serve_with`], for [`Cluster::call_admin`].
    pub fn serve_admin_with(
        &self,
        handler: impl Fn(Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync + 'static,
    ) {
        self.admin.get_or_init(|| Box::new(handler));
    }

    pub async fn call_admin(self: &Arc<Self>, peer: NodeId, request: Bytes) -> Option<Bytes> {
        self.peers.call(peer, &AdminCall(request)).await.ok()?
    }

    /// Like [`Self::serve_with`], for [`Cluster::inquire`].
    pub fn answer_inquiries_with(
        &self,
        handler: impl Fn(Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync + 'static,
    ) {
        self.inquiries.get_or_init(|| Box::new(handler));
    }

    pub async fn inquire(self: &Arc<Self>, peer: NodeId, class: Class, request: Bytes) -> Option<Bytes> {
        self.peers.call_as(class, peer, &Inquiry(request)).await.ok()?
    }

    /// Says what becomes of [`Cluster::note_act`]. Only the first call counts.
    pub fn record_acts_with(&self, recorder: impl Fn(&'static str, String, &'static str) + Send + Sync + 'static) {
        self.acts.get_or_init(|| Box::new(recorder));
    }

    /// Tells the audit log of something that this node has done for the cluster with no operator. It does not wait.
    pub fn note_act(&self, action: &'static str, subject: String, reason: &'static str) {
        self.acts.get().inspect(|record| record(action, subject, reason));
    }
}
