//! Passing the gossiped records of the cluster's nodes on to [`Peers`](cobble_peers::Peers).

use bytes::Bytes;
use cobble_model::NodeId;

use super::names::{EXPELLED, MEMBER, NODE_RECORD, name_of};
use crate::{Cluster, NodeRecord};

impl Cluster {
    /// Applies those of these gossip records that describe or expel a node.
    pub(crate) fn note_nodes(&self, names: &[Bytes]) {
        let ids = names.iter().filter_map(|name| name.strip_prefix(MEMBER).or(name.strip_prefix(EXPELLED)));
        for id in ids.filter_map(<[u8]>::first_chunk).copied().map(NodeId) {
            self.peers.set_expelled(id, !self.expulsions(id).is_empty());
            if id != self.id()
                && !self.is_expelled(id)
                && let Some(node) = self.published_record(id)
            {
                self.host.net.introduce(id, &node.addresses);
                self.host.net.keep_warm(id);
                self.peers.enrol(node);
            }
        }
    }

    pub(crate) fn published_record(&self, id: NodeId) -> Option<NodeRecord> {
        let record = self.gossip.get(&name_of(MEMBER, id))?;
        NODE_RECORD.decode(&record).ok().filter(|node| node.id == id)
    }

    pub(crate) fn expulsions(&self, node: NodeId) -> Vec<(Bytes, Bytes)> {
        let mut records = self.gossip.with_prefix(&name_of(EXPELLED, node));
        records.retain(|(_, audit_record)| !audit_record.is_empty());
        records
    }
}
