//! The nodes that belong to the cluster, as far as this one has heard.
//!
//! The set is passive: the crate above fills it from gossip, and nothing here decides who belongs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cobble_model::{LayoutNode, NodeId, Zone};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::Peers;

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

#[derive(Default)]
pub struct Members {
    roll: RwLock<Roll>,
}

#[derive(Default)]
struct Roll {
    members: BTreeMap<NodeId, Member>,
    zones: BTreeMap<Zone, BTreeSet<NodeId>>,
    /// Nodes that are trusted although their records have not arrived, and may be asked for them.
    contacts: BTreeMap<NodeId, Contact>,
    expelled: BTreeSet<NodeId>,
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
    pub fn in_zone(&self, zone: &Zone) -> Vec<NodeId> {
        self.roll.read().zones.get(zone).into_iter().flatten().copied().collect()
    }

    pub fn zones(&self) -> Vec<Zone> {
        self.roll.read().zones.keys().cloned().collect()
    }
}

impl Peers {
    /// This node and every node that has joined, by id.
    pub fn members(&self) -> Vec<Member> {
        self.members.roll.read().members.values().cloned().collect()
    }

    pub fn member_count(&self) -> usize {
        self.members.roll.read().members.len()
    }

    /// What to remember outside the store, so that a node with an empty disk finds its cluster again.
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

    pub fn zone_of(&self, node: NodeId) -> Option<Zone> {
        self.members.roll.read().members.get(&node).map(|member| member.zone.clone())
    }

    /// The other nodes of this zone.
    pub fn zone_mates(&self) -> Vec<NodeId> {
        self.members.in_zone(self.zone()).into_iter().filter(|&node| node != self.id()).collect()
    }

    /// The nodes through which to reach a zone, the best first. The choice is stable, to keep connections few, and
    /// differs between the nodes of one zone, to spread the work.
    pub fn relays(&self, zone: &Zone) -> Vec<NodeId> {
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

    pub fn enrol(&self, member: Member) {
        self.health.place(member.id, &member.zone);
        self.lines.place(member.id, &member.zone);
        let mut roll = self.members.roll.write();
        roll.remove(member.id);
        roll.zones.entry(member.zone.clone()).or_default().insert(member.id);
        roll.members.insert(member.id, member);
    }

    pub fn trust(&self, contact: &Contact) {
        let mut roll = self.members.roll.write();
        if !roll.members.contains_key(&contact.id) {
            roll.contacts.insert(contact.id, contact.clone());
            drop(roll);
            self.net.introduce(contact.id, &contact.addresses);
        }
    }

    /// Whether this node answers the calls of `peer`.
    pub fn knows(&self, peer: NodeId) -> bool {
        let roll = self.members.roll.read();
        peer == self.id() || roll.members.contains_key(&peer) || roll.contacts.contains_key(&peer)
    }

    /// The trusted nodes whose records have yet to arrive.
    pub fn unmet_contacts(&self) -> Vec<NodeId> {
        self.members.roll.read().contacts.keys().copied().collect()
    }

    pub fn is_expelled(&self, node: NodeId) -> bool {
        self.members.roll.read().expelled.contains(&node)
    }

    /// An expelled node becomes a stranger. Once that is lifted, it has to be [enrolled](Self::enrol) again.
    pub fn set_expelled(&self, node: NodeId, is_expelled: bool) {
        let mut roll = self.members.roll.write();
        if !is_expelled {
            roll.expelled.remove(&node);
            return;
        }
        roll.expelled.insert(node);
        if node != self.id() {
            roll.remove(node);
            drop(roll);
            self.net.introduce(node, &[]);
        }
    }
}
