//! Passing the gossiped records of the cluster's nodes on to [`Peers`](cobble_peers::Peers).

use std::collections::BTreeSet;

use bytes::Bytes;
use cobble_model::NodeId;

use super::names::{ADMITTED, EXPELLED, MEMBER, NODE_RECORD, name_of};
use crate::{Cluster, NodeRecord};

impl Cluster {
    /// Applies those of these gossip records that describe, admit or expel a node.
    pub(crate) fn note_nodes(&self, names: &[Bytes]) {
        let id_after = |prefix: &[u8], name: &Bytes| Some(NodeId(*name.strip_prefix(prefix)?.first_chunk()?));
        let named: BTreeSet<_> =
            names.iter().filter_map(|it| id_after(MEMBER, it).or(id_after(EXPELLED, it))).collect();
        let any = |prefix| names.iter().any(|name| name.starts_with(prefix));
        if named.is_empty() && !any(ADMITTED) {
            return;
        }
        let _alone = self.gossip.noting_nodes.lock();
        let (in_force, mut ids) = (self.expulsions_in_force(), named.clone());
        // Either may decide about other nodes than the one that it names.
        if any(EXPELLED) || (any(ADMITTED) && !in_force.is_empty()) {
            ids.extend(self.gossip.with_prefix(MEMBER).iter().filter_map(|(name, _)| id_after(MEMBER, name)));
        }
        for id in ids {
            self.peers.set_expelled(id, !self.expulsions_among(&in_force, id).is_empty());
            if id == self.id() || self.is_expelled(id) {
                continue;
            }
            let is_enrolled = self.peers.site_of(id).is_some();
            if !self.is_vouched_for(&in_force, id) {
                if is_enrolled {
                    self.peers.forget(id);
                }
            } else if let Some(node) = self.published_record(id).filter(|_| named.contains(&id) || !is_enrolled) {
                self.host.net.introduce(id, &node.addresses);
                self.host.net.keep_warm(id);
                self.peers.enrol(node);
            }
        }
    }

    /// The one node that all others have heard of. Nobody admitted it.
    pub fn founder(&self) -> NodeId {
        self.settings.origin.token.as_ref().map_or(self.id(), |token| token.founder)
    }

    pub(crate) fn published_record(&self, id: NodeId) -> Option<NodeRecord> {
        let record = self.gossip.get(&name_of(MEMBER, id))?;
        NODE_RECORD.decode(&record).ok().filter(|node| node.id == id)
    }
}
