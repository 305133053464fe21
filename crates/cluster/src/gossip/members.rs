//! Telling [`Peers`](cobble_peers::Peers) what the gossip says about who belongs to the cluster.

use bytes::Bytes;
use cobble_model::NodeId;

use super::names::{EXPELLED, MEMBER, name_of};
use crate::{Cluster, Member};

impl Cluster {
    /// Takes in the bulletin records of these names that are about members.
    pub(crate) fn note_members(&self, names: &[Bytes]) {
        let ids = names.iter().filter_map(|name| name.strip_prefix(MEMBER).or(name.strip_prefix(EXPELLED)));
        for id in ids.filter_map(<[u8]>::first_chunk).copied().map(NodeId) {
            self.peers.set_expelled(id, !self.expulsions(id).is_empty());
            if id != self.id()
                && !self.is_expelled(id)
                && let Some(member) = self.published_record(id)
            {
                self.host.net.introduce(id, &member.addresses);
                self.host.net.keep_warm(id);
                self.peers.enrol(member);
            }
        }
    }

    pub(crate) fn published_record(&self, id: NodeId) -> Option<Member> {
        let record = self.bulletin.get(&name_of(MEMBER, id))?;
        postcard::from_bytes::<Member>(&record).ok().filter(|member| member.id == id)
    }

    pub(crate) fn expulsions(&self, node: NodeId) -> Vec<(Bytes, Bytes)> {
        let mut records = self.bulletin.with_prefix(&name_of(EXPELLED, node));
        records.retain(|(_, deed)| !deed.is_empty());
        records
    }
}
