//! Shutting a node out, and letting it back in.
//!
//! Each expulsion has a name of its own in the gossip map, with a random number, and is lifted under that name. So no
//! node can lift an expulsion before it is made, and a node that has heard of one no longer talks to its subject.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Date, NodeId};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;

use crate::{
    Cluster, Result,
    gossip::{
        self,
        expulsions::{AuditRecord, DEED, LIFTED, ROLL_BYTES},
        names::{EXPELLED, name_of},
    },
};

pub(super) const IN_FORCE: u64 = 1;
/// How long a node that may not have heard of all nodes asks the others, before it makes a roll.
const ROLL_WAIT: Duration = Duration::from_secs(5);

/// The expulsion of a node that a trust list does not list. It is the same record whichever node makes it.
pub(super) fn by_trust_list(node: NodeId, founder: NodeId) -> (Bytes, Bytes) {
    (name_of(EXPELLED, node).into(), DEED.encode(&AuditRecord { by: founder, at: Date::UNIX_EPOCH }))
}

impl Cluster {
    pub(super) fn audit_record(&self) -> Bytes {
        DEED.encode(&AuditRecord { by: self.id(), at: self.now() })
    }

    /// Shuts a node out, and all that it invites from now on. Each other node stops talking to them as soon as it hears
    /// of this.
    pub async fn expel(self: &Arc<Self>, node: NodeId) -> Result<()> {
        if !self.is_caught_up() {
            let mut relays = self.first_relays();
            relays.retain(|&relay| relay != node && relay != self.id() && !self.peers.is_away(relay));
            let _ = timeout(ROLL_WAIT, join_all(relays.into_iter().map(|it| gossip::pull_wholly(self, it)))).await;
        }
        let mut name = [&name_of(EXPELLED, node)[..], &self.random().to_be_bytes()].concat();
        self.known_nodes().iter().for_each(|known| name.extend(&known.id.0[..ROLL_BYTES]));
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

    /// Records the expulsions that only follow from another. They must outlast the one
    /// from which they follow. A node that is behind may have missed that it was lifted.
    pub(super) fn record_expulsions(self: &Arc<Self>) {
        let expelled = self.peers.expelled();
        if expelled.is_empty() || !self.is_caught_up() {
            return;
        }
        let in_force = self.expulsions_in_force();
        for (name, audit_record) in expelled.into_iter().flat_map(|node| self.expulsions_among(&in_force, node)) {
            if self.gossip.version(&name) == 0 {
                self.publish_soon(&name, IN_FORCE, audit_record);
            }
        }
    }
}
