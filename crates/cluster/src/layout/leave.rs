//! Letting go of partitions that have moved away, and telling when a removed node can be switched off.

use std::{sync::Arc, time::Duration};

use cobble_model::{NodeId, PartitionId, Watermarks, mutation::rule};
use cobble_peers::rpc::{Call, Router};
use cobble_table::replica::{State, Txn};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Cluster;

const TICK: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct AskEmptied;

impl Call for AskEmptied {
    const ID: u8 = 39;
    type Reply = bool;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskEmptied| async move {
        let has_entries = |partition| cluster.table.replica.holds_any(partition);
        let has_entries = (0..cluster.partitions()).map(PartitionId).any(has_entries);
        Ok(!has_entries && cluster.blocks.has_freed_all_it_can().await)
    });
}

fn has_left(state: &State, partition: PartitionId) -> bool {
    state.placement(partition).is_some_and(|placement| placement.keepers().all(|node| node != state.id))
}

/// Erases the entries of every partition that this node has left. The blocks module does the same for blocks.
pub(super) async fn run(cluster: Arc<Cluster>) {
    let mut tidy_at = None;
    loop {
        sleep(TICK).await;
        let state = cluster.table.replica.state();
        // A lost range of rows may reach into partitions that this node does not hold.
        let has_stray_damage =
            state.damaged_partitions().any(|partition| has_left(&state, partition)) && rule("stray_damage_is_erased");
        if (tidy_at == Some(state.epoch()) && !has_stray_damage) || !cluster.table.replica.has_trees() {
            continue;
        }
        let holds_something = |partition| {
            state.partition(partition).watermarks != Watermarks::default() || cluster.table.replica.holds_any(partition)
        };
        let partitions = (0..cluster.partitions()).map(PartitionId);
        let left: Vec<_> =
            partitions.filter(|&partition| has_left(&state, partition) && holds_something(partition)).collect();
        // Watermarks and entries go in one batch. A resolved watermark over erased entries would declare them all dead.
        let erase = move |txn: &mut Txn| {
            for partition in left {
                if has_left(txn.state(), partition) {
                    txn.change_partition(partition, |state| state.watermarks = Watermarks::default());
                    txn.erase_entries(partition);
                }
            }
        };
        if cluster.table.replica.update(Vec::new(), erase).await.is_ok() {
            tidy_at = Some(state.epoch());
        }
    }
}

impl Cluster {
    /// Whether the node is out of the layout, holds nothing that the cluster needs, and has freed its space if it runs.
    pub async fn safe_to_stop(self: &Arc<Self>, node: NodeId) -> bool {
        let is_needed = self.layout().is_none_or(|layout| {
            layout.node(node).is_some() || layout.placements.iter().any(|at| at.holders().any(|holder| holder == node))
        });
        !is_needed && (!self.is_up(node) || self.poll([node], &AskEmptied).await == [(node, true)])
    }
}
