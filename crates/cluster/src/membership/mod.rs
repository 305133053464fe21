//! Who belongs to the cluster: admitting nodes, expelling them, and taking the cluster back from a stolen one.
//!
//! Each node keeps its own record in the gossip map. That only lets it talk to the others. What it stores is decided by
//! the layout alone.

mod admission;
mod expulsion;
mod trust_list;
mod vetting;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use cobble_peers::rpc::Router;

use crate::{
    Cluster, NodeRecord, Release, Result,
    gossip::names::{EXPELLED, MEMBER, NODE_RECORD, name_of},
};

pub(crate) use self::{admission::Invited, trust_list::enter_generation, vetting::Unvetted};
pub use self::{
    admission::Token,
    trust_list::{Draft, TrustList},
};

pub(crate) fn routes(router: &mut Router<Cluster>) {
    admission::routes(router);
    vetting::routes(router);
}

pub(crate) fn start(cluster: &Arc<Cluster>) {
    vetting::start(cluster);
    let names = [MEMBER, EXPELLED].into_iter().flat_map(|prefix| cluster.gossip.with_prefix(prefix));
    cluster.note_nodes(&names.map(|(name, _)| name).collect::<Vec<_>>());
    cluster.peers.enrol(cluster.own_record());
    cluster.spawn(admission::stay_a_member(cluster.clone()));
}

impl Cluster {
    /// A change would be gossiped within a second anyway.
    pub async fn publish_own_record(self: &Arc<Self>) -> Result<()> {
        self.peers.enrol(self.own_record());
        self.publish_record(&self.own_record()).await
    }

    async fn publish_record(self: &Arc<Self>, node: &NodeRecord) -> Result<()> {
        let name = name_of(MEMBER, node.id);
        self.publish(&name, self.gossip.version(&name).saturating_add(1), NODE_RECORD.encode(node)).await
    }

    fn own_record(&self) -> NodeRecord {
        let addresses = self.host.net.addresses();
        let release = Some(Release {
            version: env!("CARGO_PKG_VERSION").into(),
            newest_format: self.settings.tuning.newest_format(),
        });
        NodeRecord { id: self.id(), site: self.site().clone(), capacity: self.weight.load(Relaxed), addresses, release }
    }
}
