//! The nodes that belong to the cluster, as far as this one has heard.
//!
//! The set is passive: the crate above fills it from gossip, and nothing here decides who belongs.

use std::collections::{BTreeMap, BTreeSet};

use cobble_model::{Format, LayoutNode, NodeId, Site};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{Link, Peers};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub id: NodeId,
    pub site: Site,
    /// In bytes.
    pub capacity: u64,
    pub addresses: Vec<String>,
    /// What it ran when it last said so. It may have gone back since, so nothing that must be right goes by this.
    pub release: Option<Release>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    pub newest_format: Format,
}

impl From<&NodeRecord> for LayoutNode {
    fn from(node: &NodeRecord) -> Self {
        Self { id: node.id, site: node.site.clone(), capacity: node.capacity }
    }
}

impl From<&NodeRecord> for Contact {
    fn from(node: &NodeRecord) -> Self {
        Self { id: node.id, addresses: node.addresses.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub id: NodeId,
    pub addresses: Vec<String>,
}

#[derive(Default)]
pub struct Membership {
    roll: RwLock<NodeTable>,
}

#[derive(Default)]
struct NodeTable {
    membership: BTreeMap<NodeId, NodeRecord>,
    sites: BTreeMap<Site, BTreeSet<NodeId>>,
    /// Nodes that are trusted although their records have not arrived, and may be asked for them.
    contacts: BTreeMap<NodeId, Contact>,
    expelled: BTreeSet<NodeId>,
}

impl NodeTable {
    fn remove(&mut self, id: NodeId) {
        self.contacts.remove(&id);
        if self.membership.remove(&id).is_some() {
            self.sites.retain(|_, nodes| {
                nodes.remove(&id);
                !nodes.is_empty()
            });
        }
    }
}

impl Membership {
    pub fn in_site(&self, site: &Site) -> Vec<NodeId> {
        self.roll.read().sites.get(site).into_iter().flatten().copied().collect()
    }

    pub fn sites(&self) -> Vec<Site> {
        self.roll.read().sites.keys().cloned().collect()
    }

    /// The number of its nodes.
    pub(crate) fn largest_site(&self) -> usize {
        self.roll.read().sites.values().map(BTreeSet::len).max().unwrap_or(0)
    }
}

impl Peers {
    /// This node and every node that has joined, by id.
    pub fn nodes(&self) -> Vec<NodeRecord> {
        self.membership.roll.read().membership.values().cloned().collect()
    }

    pub fn node_count(&self) -> usize {
        self.membership.roll.read().membership.len()
    }

    /// What to remember outside the store, so that a node with an empty disk finds its cluster again.
    pub fn contacts(&self) -> Vec<Contact> {
        let roll = self.membership.roll.read();
        let nodes = roll.membership.values().filter(|node| node.id != self.id());
        nodes.map(Contact::from).chain(roll.contacts.values().cloned()).collect()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        node == self.id() || self.health.status(node).is_up()
    }

    /// See [`Status::Away`](crate::Status::Away).
    pub fn is_away(&self, node: NodeId) -> bool {
        self.health.status(node) == crate::Status::Away
    }

    /// Every site, this node's own included.
    pub fn links(&self) -> Vec<Link> {
        self.membership.sites().into_iter().map(|site| self.health.link(site)).collect()
    }

    pub fn site_of(&self, node: NodeId) -> Option<Site> {
        self.membership.roll.read().membership.get(&node).map(|record| record.site.clone())
    }

    /// The sites of those of these nodes whose records are known, or nothing if no two are in one site.
    pub fn sites_unless_all_differ(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<(NodeId, Site)> {
        let roll = self.membership.roll.read();
        let known: Vec<_> = nodes.filter_map(|node| roll.membership.get(&node)).collect();
        let all_differ = (1..known.len()).all(|at| known[..at].iter().all(|other| other.site != known[at].site));
        if all_differ { Vec::new() } else { known.iter().map(|node| (node.id, node.site.clone())).collect() }
    }

    /// The other nodes of this site.
    pub fn site_mates(&self) -> Vec<NodeId> {
        self.membership.in_site(self.site()).into_iter().filter(|&node| node != self.id()).collect()
    }

    /// The nodes through which to reach a site, the best first. The choice is stable, to keep connections few, and
    /// differs between the nodes of one site, to spread the work.
    pub fn relays(&self, site: &Site) -> Vec<NodeId> {
        if site == self.site() {
            return vec![self.id()];
        }
        let mut nodes = self.membership.in_site(site);
        let rank = self.membership.in_site(self.site()).partition_point(|&node| node < self.id());
        let first = rank.checked_rem(nodes.len()).unwrap_or(0);
        nodes.rotate_left(first);
        self.health.sort_by_silence(&mut nodes);
        nodes
    }

    pub fn enrol(&self, node: NodeRecord) {
        self.health.place(node.id, &node.site);
        self.lines.place(node.id, &node.site);
        let mut roll = self.membership.roll.write();
        roll.remove(node.id);
        roll.sites.entry(node.site.clone()).or_default().insert(node.id);
        roll.membership.insert(node.id, node);
    }

    pub fn trust(&self, contact: &Contact) {
        let mut roll = self.membership.roll.write();
        if !roll.membership.contains_key(&contact.id) {
            roll.contacts.insert(contact.id, contact.clone());
            drop(roll);
            self.net.introduce(contact.id, &contact.addresses);
        }
    }

    /// Whether this node answers the calls of `peer`.
    pub fn knows(&self, peer: NodeId) -> bool {
        let roll = self.membership.roll.read();
        peer == self.id() || roll.membership.contains_key(&peer) || roll.contacts.contains_key(&peer)
    }

    /// The trusted nodes whose records have yet to arrive.
    pub fn unmet_contacts(&self) -> Vec<NodeId> {
        self.membership.roll.read().contacts.keys().copied().collect()
    }

    pub fn is_expelled(&self, node: NodeId) -> bool {
        self.membership.roll.read().expelled.contains(&node)
    }

    pub fn expelled(&self) -> Vec<NodeId> {
        self.membership.roll.read().expelled.iter().copied().collect()
    }

    /// Undoes [`Self::enrol`].
    pub fn forget(&self, node: NodeId) {
        self.membership.roll.write().remove(node);
    }

    /// An expelled node becomes a stranger. Once that is lifted, it has to be [enrolled](Self::enrol) again.
    pub fn set_expelled(&self, node: NodeId, is_expelled: bool) {
        let mut roll = self.membership.roll.write();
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
