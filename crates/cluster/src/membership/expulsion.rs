//! Shutting a node out, and letting it back in.
//!
//! Each expulsion has a name of its own in the gossip map, which ends in a random number, and is lifted under that
//! name. So no node can lift an expulsion before it is made, and a node that has heard of one no longer talks to its
//! subject.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{Date, NodeId};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, Result,
    gossip::names::{EXPELLED, name_of},
};

pub(super) const IN_FORCE: u64 = 1;
const LIFTED: u64 = 2;

/// Which node admitted or expelled another, and when. It is not signed: it guides the draft of a trust list, and no
/// more.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct AuditRecord {
    pub by: NodeId,
    pub at: Date,
}

/// The expulsion of a node that a trust list does not list. It is the same record whichever node makes it.
pub(super) fn by_trust_list(node: NodeId, founder: NodeId) -> (Bytes, Bytes) {
    (name_of(EXPELLED, node).into(), DEED.encode(&AuditRecord { by: founder, at: Date::UNIX_EPOCH }))
}

impl Cluster {
    pub(super) fn audit_record(&self) -> Bytes {
        DEED.encode(&AuditRecord { by: self.id(), at: self.now() })
    }

    /// Shuts a node out. Each other node stops talking to it as soon as it hears of this.
    pub async fn expel(self: &Arc<Self>, node: NodeId) -> Result<()> {
        let name = [&name_of(EXPELLED, node)[..], &self.random().to_be_bytes()].concat();
        self.publish(&name, IN_FORCE, self.audit_record()).await
    }

    /// Lifts the expulsions of a node that this one has heard of.
    pub async fn readmit(self: &Arc<Self>, node: NodeId) -> Result<()> {
        let lift = async |(name, _): (Bytes, Bytes)| self.publish(&name, LIFTED, Bytes::new()).await;
        match try_join_all(self.expulsions(node).into_iter().map(lift)).await {
            // The only other site may be that node's, which does not listen until it has lifted its own.
            Err(_) if !self.is_expelled(node) => Ok(()),
            lifted => lifted.map(drop),
        }
    }

    pub(crate) fn leave_out(self: &Arc<Self>, node: NodeId) {
        if !self.is_expelled(node) {
            let (name, audit_record) = by_trust_list(node, self.id());
            self.publish_soon(&name, IN_FORCE, audit_record);
        }
    }
}

cobble_model::record!(pub(super) const DEED: AuditRecord = "who admitted or expelled a node");
