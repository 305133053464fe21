//! [Catching up](super::catch_up) without the nodes for which others stand in. Here a node without a place counts as absent too.
//!
//! An absent node may be the only one of its site that has saved a change of rights, so the rest of the site cannot speak
//! for it. But each change is in its register before it is spread. So a node that has compared its map with a quorum of every
//! partition lacks none, whoever is silent. Nor does one that holds [leases](super::leases), even if some partitions have no quorum.
//!
//! [Announced sites](super::most_sites) have no register. Beside absent nodes, a quorum of the layout's voters has them.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use cobble_model::{Layout, NodeId, PartitionId, mutation::rule};
use futures::{StreamExt, TryStreamExt, stream};

use super::registers::is_quiet;
use crate::{Cluster, Result};

/// With 4,096 partitions and a round trip of 150 ms, all take 20 s.
const PARTITIONS_AT_ONCE: usize = 32;

impl Cluster {
    /// Whether this node holds every change of rights, now that it has `pulled` from these. It adds to the partitions
    /// that it has `compared`. Only voters go to this length, and the others then pull from them.
    pub(super) async fn catch_up_without_the_absent(
        self: &Arc<Self>,
        layout: &Layout,
        pulled: &BTreeSet<NodeId>,
        compared: &mut BTreeSet<PartitionId>,
        learn_layout: impl Future<Output = Result<()>>,
    ) -> bool {
        let is_covered = |&node: &NodeId| pulled.contains(&node) || self.is_expelled(node) || layout.does_without(node);
        let has_answered = |node: &NodeId| pulled.contains(node) && !self.is_expelled(*node);
        layout.voter(self.id()).is_some()
            && self.are_enough(&self.counted_sites(layout), |_, it| {
                it.iter().any(has_answered) && it.iter().all(is_covered)
            })
            && layout.voters().meet_every_quorum(|node| pulled.contains(&node))
            && rule("catching_up_does_without_absent_nodes")
            && learn_layout.await.is_ok()
            && self.table.epoch() == layout.epoch
            && (self.judges_by_gossip()
                || !rule("registers_make_up_for_absent_nodes")
                || self.compare_with_registers(compared).await.is_ok())
    }

    async fn compare_with_registers(self: &Arc<Self>, compared: &mut BTreeSet<PartitionId>) -> Result<()> {
        let rest = Vec::from_iter((0..self.partitions()).map(PartitionId).filter(|it| !compared.contains(it)));
        let compare = |partition| async move { self.compare_partition(partition).await.map(|()| partition) };
        let mut comparisons = stream::iter(rest).map(compare).buffer_unordered(PARTITIONS_AT_ONCE);
        while let Some(partition) = comparisons.try_next().await? {
            compared.insert(partition);
        }
        Ok(())
    }

    async fn compare_partition(self: &Arc<Self>, partition: PartitionId) -> Result<()> {
        let mut next = Some(Bytes::new());
        while let Some(from) = next {
            let rounds;
            (rounds, next) = self.table.rounds_of_registers(partition, from).await?;
            for (name, round) in rounds {
                if !is_quiet(&name) && self.is_news(&name, round) {
                    Box::pin(self.lookup(&name)).await?;
                }
            }
        }
        Ok(())
    }

    fn is_news(&self, name: &[u8], round: u64) -> bool {
        let map = self.gossip.map.read();
        round > map.get(name).map_or(map.dropped_through, |held| held.version)
    }
}
