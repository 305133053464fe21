//! Changing a running node's capacity, and its share of the partitions.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use cobble_model::LayoutNode;

use crate::{Cluster, Error, Result};

impl Cluster {
    /// Sets the most that this node stores, and the capacity that the next version of the layout gives it.
    pub fn set_capacity(&self, ceiling: u64, weight: u64) {
        self.ceiling.store(ceiling, Relaxed);
        self.weight.store(weight, Relaxed);
    }

    /// Proposes a version in which nothing has changed but this node's capacity. Returns whether the layout now has it.
    pub async fn apply_own_weight(self: &Arc<Self>) -> Result<bool> {
        let (base, weight) = (self.layout().ok_or(Error::NoLayout)?, self.weight.load(Relaxed));
        let is_in_force =
            || self.layout().is_some_and(|it| it.node(self.id()).is_none_or(|own| own.capacity == weight));
        if !is_in_force() {
            // A partition that had one silent replica, and was given a second, would have no quorum. An absent node gets
            // stand-ins in its new places, and one without capacity gets no places.
            let is_harmless =
                |node: &LayoutNode| base.does_without(node.id) && (node.capacity == 0 || base.has_given_up(node.id));
            if let Some(silent) = base.nodes.iter().find(|node| !self.is_up(node.id) && !is_harmless(node)) {
                return Err(Error::Refused(format!("node {:?} in {} does not answer", silent.id, silent.site)));
            }
            let mut nodes = base.nodes.clone();
            nodes.iter_mut().filter(|node| node.id == self.id()).for_each(|own| own.capacity = weight);
            self.propose_nodes(base.clone(), &nodes).await?;
            self.note_own_share(&base);
        }
        Ok(is_in_force())
    }
}
