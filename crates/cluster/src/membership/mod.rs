//! Who belongs to the cluster, and who answers.
//!
//! Each member keeps its own record on the bulletin. Being a member only lets a node talk to the others: what it holds
//! is for the layout to say, and liveness never decides that either.

mod admission;
mod charter;
mod clock;
mod distances;
mod expulsion;
mod health;
mod pace;
mod probe;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{LayoutNode, NodeId, Zone};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

pub use self::admission::Token;
pub use self::charter::{Charter, Draft, Generation};
pub use self::clock::Times;
use self::expulsion::EXPELLED;
pub(crate) use self::{
    charter::enter_generation,
    clock::ClusterClock,
    health::{DiskReport, DiskWork, Health},
};
use crate::{
    Cluster, Result,
    rpc::{Router, encode},
};

/// A bulletin name, followed by a node's id.
const MEMBER: &[u8] = b"member/";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub zone: Zone,
    /// In bytes.
    pub capacity: u64,
    pub addresses: Vec<String>,
}

impl From<&Member> for LayoutNode {
    fn from(member: &Member) -> Self {
        Self { id: member.id, zone: member.zone.clone(), capacity: member.capacity }
    }
}

impl From<&Member> for Contact {
    fn from(member: &Member) -> Self {
        Self { id: member.id, addresses: member.addresses.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub id: NodeId,
    pub addresses: Vec<String>,
}

/// How a zone looks from this node.
#[derive(Clone, Debug)]
pub struct Link {
    pub zone: Zone,
    pub up: bool,
    pub round_trip: Option<Duration>,
}

/// The bulletin's member records, decoded.
#[derive(Default)]
pub(crate) struct Members {
    roll: RwLock<Roll>,
    admitting: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Roll {
    members: BTreeMap<NodeId, Member>,
    zones: BTreeMap<Zone, BTreeSet<NodeId>>,
    /// Nodes that are trusted although their records have not arrived, and may be asked for them.
    contacts: BTreeMap<NodeId, Contact>,
}

impl Roll {
    fn remove(&mut self, id: NodeId) {
        self.contacts.remove(&id);
        if self.members.remove(&id).is_some() {
            self.zones.retain(|_, nodes| {
                nodes.remove(&id);
                !nodes.is_empty()
            });
        }
    }
}

impl Members {
    pub(crate) fn admits(&self, peer: NodeId) -> bool {
        let roll = self.roll.read();
        roll.members.contains_key(&peer) || roll.contacts.contains_key(&peer)
    }

    pub(crate) fn in_zone(&self, zone: &Zone) -> Vec<NodeId> {
        self.roll.read().zones.get(zone).into_iter().flatten().copied().collect()
    }

    fn zones(&self) -> Vec<Zone> {
        self.roll.read().zones.keys().cloned().collect()
    }
}

pub(crate) fn routes(router: &mut Router) {
    admission::routes(router);
    distances::routes(router);
    probe::routes(router);
}

pub(crate) fn start(cluster: &Arc<Cluster>) {
    for contact in cluster.settings.known.iter().filter(|contact| contact.id != cluster.id()) {
        cluster.trust(contact);
    }
    let names = [MEMBER, EXPELLED].into_iter().flat_map(|prefix| cluster.bulletin.with_prefix(prefix));
    cluster.note_members(&names.map(|(name, _)| name).collect::<Vec<_>>());
    cluster.enrol(cluster.own_record());
    cluster.spawn(admission::stay_a_member(cluster.clone()));
    cluster.spawn(probe::run(cluster.clone()));
}

pub(crate) fn name_of(prefix: &[u8], id: NodeId) -> Vec<u8> {
    [prefix, &id.0].concat()
}

impl Cluster {
    /// This node and every node that has joined, by id.
    pub fn members(&self) -> Vec<Member> {
        self.members.roll.read().members.values().cloned().collect()
    }

    pub fn member_count(&self) -> usize {
        self.members.roll.read().members.len()
    }

    /// What to remember outside the store, for [`crate::Settings::known`].
    pub fn contacts(&self) -> Vec<Contact> {
        let roll = self.members.roll.read();
        let members = roll.members.values().filter(|member| member.id != self.id());
        members.map(Contact::from).chain(roll.contacts.values().cloned()).collect()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        node == self.id() || self.health.is_up(node)
    }

    /// Every zone, this node's own included.
    pub fn links(&self) -> Vec<Link> {
        self.members.zones().into_iter().map(|zone| self.health.link(zone)).collect()
    }

    pub(crate) fn zone_of(&self, node: NodeId) -> Option<Zone> {
        self.members.roll.read().members.get(&node).map(|member| member.zone.clone())
    }

    /// The other nodes of this zone.
    pub fn zone_mates(&self) -> Vec<NodeId> {
        self.members.in_zone(self.zone()).into_iter().filter(|&node| node != self.id()).collect()
    }

    /// The nodes through which to reach a zone, the best first. The choice is stable, to keep connections few, and
    /// differs between the nodes of one zone, to spread the work.
    pub(crate) fn relays(&self, zone: &Zone) -> Vec<NodeId> {
        if zone == self.zone() {
            return vec![self.id()];
        }
        let mut nodes = self.members.in_zone(zone);
        let rank = self.members.in_zone(self.zone()).partition_point(|&node| node < self.id());
        let first = rank.checked_rem(nodes.len()).unwrap_or(0);
        nodes.rotate_left(first);
        self.health.sort_by_silence(&mut nodes);
        nodes
    }

    /// Takes in the bulletin records of these names that are about members.
    pub(crate) fn note_members(&self, names: &[Bytes]) {
        let ids = names.iter().filter_map(|name| name.strip_prefix(MEMBER).or(name.strip_prefix(EXPELLED)));
        for id in ids.filter_map(<[u8]>::first_chunk).copied().map(NodeId).filter(|&id| id != self.id()) {
            if self.is_expelled(id) {
                self.members.roll.write().remove(id);
                self.host.net.introduce(id, &[]);
            } else if let Some(member) = self.published_record(id) {
                self.host.net.introduce(id, &member.addresses);
                self.host.net.keep_warm(id);
                self.enrol(member);
            }
        }
    }

    fn published_record(&self, id: NodeId) -> Option<Member> {
        let record = self.bulletin.get(&name_of(MEMBER, id))?;
        postcard::from_bytes::<Member>(&record).ok().filter(|member| member.id == id)
    }

    async fn publish_record(self: &Arc<Self>, member: &Member) -> Result<()> {
        let name = name_of(MEMBER, member.id);
        self.publish(&name, self.bulletin.version(&name).saturating_add(1), encode(member)).await
    }

    fn own_record(&self) -> Member {
        let addresses = self.host.net.addresses();
        Member { id: self.id(), zone: self.zone().clone(), capacity: self.settings.capacity, addresses }
    }

    fn enrol(&self, member: Member) {
        self.health.place(member.id, &member.zone);
        self.lines.place(member.id, &member.zone);
        let mut roll = self.members.roll.write();
        roll.remove(member.id);
        roll.zones.entry(member.zone.clone()).or_default().insert(member.id);
        roll.members.insert(member.id, member);
    }

    fn trust(&self, contact: &Contact) {
        let mut roll = self.members.roll.write();
        if !roll.members.contains_key(&contact.id) {
            roll.contacts.insert(contact.id, contact.clone());
            drop(roll);
            self.host.net.introduce(contact.id, &contact.addresses);
        }
    }
}
