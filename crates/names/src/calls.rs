//! What the nodes ask each other on behalf of this crate.

use std::sync::Arc;

use cobble_cluster::Cluster;
use cobble_model::NodeId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::encode;

/// Part of the wire format.
#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// How does this site look from where you are?
    Check(String),
    /// How do I hand you a member's connection?
    Handover,
}

pub(crate) async fn ask<T: DeserializeOwned>(cluster: &Arc<Cluster>, peer: NodeId, question: &Question) -> Option<T> {
    postcard::from_bytes(&cluster.call_service(peer, encode(question)).await?).ok()
}
