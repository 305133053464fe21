//! Which nodes the cluster's own work can be left to.
//!
//! A node whose disk has died still answers heartbeats. It asks for stand-ins, so the layout tells every node of it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use cobble_model::{Layout, NodeId, PartitionId, mutation::rule};
use parking_lot::Mutex;

use crate::Table;

/// What one layout says of each node that was asked about. Finding that out takes a look at every partition.
#[derive(Default)]
pub(crate) struct GivenUp(Mutex<(Weak<Layout>, BTreeMap<NodeId, bool>)>);

impl GivenUp {
    fn by(&self, layout: &Arc<Layout>, node: NodeId) -> bool {
        let (asked, answers) = &mut *self.0.lock();
        if asked.as_ptr() != Arc::as_ptr(layout) {
            (*asked, *answers) = (Arc::downgrade(layout), BTreeMap::new());
        }
        *answers.entry(node).or_insert_with(|| layout.has_given_up(node))
    }
}

impl Table {
    /// Whether the node answers, and the layout has not [given it up](cobble_model::Layout::has_given_up).
    pub fn is_at_work(&self, node: NodeId) -> bool {
        let is_given_up = || self.layout().is_some_and(|layout| self.given_up.by(&layout, node));
        self.peers.is_up(node) && !(is_given_up() && rule("work_leaves_an_absent_node"))
    }

    /// The replica that sees to what only one of them should. Nodes may disagree on it for a while.
    pub fn keeps_house_in(&self, partition: PartitionId) -> bool {
        let (own, replicas) = (self.peers.id(), self.replica.state().placement(partition).map(|it| it.replicas));
        replicas.is_some_and(|replicas| replicas.contains(&own) && self.in_order_of_duty(replicas)[0] == own)
    }

    /// Those of the nodes that answer. The ones that are not at work come last, in case there is no other.
    pub fn in_order_of_duty(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let mut up: Vec<NodeId> = nodes.into_iter().filter(|&node| self.peers.is_up(node)).collect();
        up.sort_by_cached_key(|&node| !self.is_at_work(node));
        up
    }
}
