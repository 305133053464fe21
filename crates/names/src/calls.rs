//! What the nodes ask each other on behalf of this crate.

use std::sync::Arc;

use cobble_cluster::Cluster;
use cobble_model::{NodeId, format::Record, record};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

record!(pub(crate) const QUESTION: NameCall = "question about the name");

#[derive(Serialize, Deserialize)]
pub(crate) enum NameCall {
    /// How does this site look from where you are?
    Check(String),
    /// How do I hand you a member's connection?
    Handover,
    /// How many bytes has the client with this ticket acknowledged?
    Acknowledged(u64),
}

pub(crate) async fn ask<T: DeserializeOwned>(
    cluster: &Arc<Cluster>,
    peer: NodeId,
    call: &NameCall,
    reply: Record<T>,
) -> Option<T> {
    reply.decode(&cluster.call_service(peer, QUESTION.encode(call)).await?).ok()
}
