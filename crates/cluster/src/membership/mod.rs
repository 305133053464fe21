//! Who belongs to the cluster: admitting nodes, expelling them, and taking the cluster back from a stolen one.
//!
//! Each member keeps its own record on the bulletin. Being a member only lets a node talk to the others: what it holds
//! is for the layout to say, and liveness never decides that either.

mod admission;
mod expulsion;
mod trust_list;

use std::sync::Arc;

use cobble_peers::rpc::encode;

use crate::{
    Cluster, Member, Result,
    gossip::names::{EXPELLED, MEMBER, name_of},
};

pub use self::{
    admission::Token,
    trust_list::{Charter, Draft},
};
pub(crate) use self::{admission::routes, trust_list::enter_generation};

pub(crate) fn start(cluster: &Arc<Cluster>) {
    for contact in cluster.settings.known.iter().filter(|contact| contact.id != cluster.id()) {
        cluster.peers.trust(contact);
    }
    let names = [MEMBER, EXPELLED].into_iter().flat_map(|prefix| cluster.bulletin.with_prefix(prefix));
    cluster.note_members(&names.map(|(name, _)| name).collect::<Vec<_>>());
    cluster.peers.enrol(cluster.own_record());
    cluster.spawn(admission::stay_a_member(cluster.clone()));
}

impl Cluster {
    async fn publish_record(self: &Arc<Self>, member: &Member) -> Result<()> {
        let name = name_of(MEMBER, member.id);
        self.publish(&name, self.bulletin.version(&name).saturating_add(1), encode(member)).await
    }

    fn own_record(&self) -> Member {
        let addresses = self.host.net.addresses();
        Member { id: self.id(), zone: self.zone().clone(), capacity: self.settings.capacity, addresses }
    }
}
