//! What an operator does to the layout, and what must be true once a change has run its course.

use cobble_cluster::Staged;
use cobble_model::{NodeId, Placement};

use crate::{Failure, World};

impl World {
    /// `cobble layout apply` on this node.
    pub fn apply_layout(&self, node: NodeId) -> impl Future<Output = Result<u32, Failure>> + use<> {
        self.on(node, |cluster| async move { cluster.apply_layout(None).await })
    }

    /// `cobble layout remove` or `restore`, on the node `through`.
    pub async fn stage(&self, through: NodeId, node: NodeId, staged: Staged) -> Result<(), Failure> {
        self.on(through, |cluster| async move { cluster.stage(node, staged).await }).await
    }

    /// Stages the removal of these nodes and applies it, with every node that has joined.
    pub async fn remove(&self, through: NodeId, nodes: &[NodeId]) -> Result<u32, Failure> {
        for &node in nodes {
            self.stage(through, node, Staged::Remove).await?;
        }
        self.apply_layout(through).await
    }

    /// What `cobble status` says on the node `through`.
    pub async fn is_safe_to_stop(&self, through: NodeId, node: NodeId) -> bool {
        self.on(through, |cluster| async move { Ok::<_, Failure>(cluster.safe_to_stop(node).await) })
            .await
            .unwrap_or(false)
    }

    /// Waits until no partition has old replicas any more. Blocks may still be on their way.
    pub async fn entries_have_moved(&self) {
        let has_moved = |at: &Placement| at.old.is_none() && at.planned.is_none();
        self.until("the entries have moved", async || self.layout().placements.iter().all(has_moved)).await;
    }

    /// Waits until nothing moves, every running node knows it, and none keeps entries that are no longer its own.
    pub async fn settle(&self) {
        self.until_ok(async || {
            let layout = self.layout();
            if let Some(moving) = layout.partitions().find(|(_, placement)| placement.is_moving()) {
                return Err(format!("a partition is still moving: {moving:?}"));
            }
            for node in self.nodes().into_iter().filter(|&node| self.is_running(node)) {
                if self.cluster(node).layout().is_none_or(|held| held.epoch < layout.epoch) {
                    return Err(format!("{node:?} has not heard of {:?}", layout.epoch));
                }
                if layout.absent_nodes().contains_key(&node) {
                    return Err(format!("others still stand in for {node:?}"));
                }
                for (partition, placement) in layout.partitions() {
                    if !placement.replicas.contains(&node) && !self.entries(node, partition).await.is_empty() {
                        return Err(format!("{node:?} still keeps entries of {partition:?}"));
                    }
                }
            }
            Ok(())
        })
        .await;
    }
}
