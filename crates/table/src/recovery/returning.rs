//! A node that returns to partitions in which others have stood in for it, and copies only what it missed.
//!
//! Invariant: when it enters as a learner, it holds only what an owner has held under that very placement. So it is
//! where a learner would be that had started from nothing, and pulled.
//!
//! What it kept may have been deleted and purged since, or be a failed write that nobody else has. So it **mirrors** one
//! owner: it takes whatever differs, even if older, and drops whatever that one lacks. It does so before it asks for its
//! place, when no quorum waits for it, and once more, for the last seconds' changes, before it votes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_model::{NodeId, PartitionId, Stamp, Watermarks, mutation::rule};
use futures::future::join_all;

use super::join::find_sources;
use crate::{
    Table,
    repair::{
        calls::ReplicaStatus,
        pull::Mode,
        round::{PullOrder, pull_all},
    },
    replica::{State, Txn, calls::PartitionEpoch},
};

impl State {
    /// Whether nobody relies on what this node holds of the partition, and all of it can be read.
    pub(crate) fn may_mirror(&self, PartitionEpoch { partition, since }: PartitionEpoch) -> bool {
        let is_unused =
            self.placement(partition).is_some_and(|it| it.since == since && !it.owners().contains(&self.id));
        is_unused && self.partition(partition).entered != since && self.is_unharmed(partition)
    }

    fn is_unharmed(&self, partition: PartitionId) -> bool {
        let state = self.partition(partition);
        state.damage.is_empty() && state.accepted_loss.is_empty()
    }
}

impl Table {
    /// Brings these partitions, in which this node is absent, up to date. Returns those for which that is done, and the
    /// damaged ones. Nothing mends those while it is absent, so it has to enter them with nothing.
    pub async fn catch_up_for_return(self: &Arc<Self>, partitions: &BTreeSet<PartitionId>) -> BTreeSet<PartitionId> {
        let (state, mut by_owners) = (self.replica.state(), BTreeMap::<Vec<NodeId>, Vec<PartitionEpoch>>::new());
        for (partition, placement) in partitions.iter().filter_map(|&it| Some((it, state.placement(it)?))) {
            // Under any other placement its join mirrors the partition, and two mirrors would undo each other.
            if !placement.is_absent(state.id) && rule("only_an_absent_node_catches_up") {
                continue;
            }
            let present = placement.owners().into_iter().filter(|&node| !self.peers.is_away(node));
            by_owners.entry(present.collect()).or_default().push(PartitionEpoch { partition, since: placement.since });
        }
        let found = join_all(by_owners.iter().map(|(owners, some)| find_sources(self, owners.clone(), some))).await;
        let sources = by_owners.values().flatten().copied().zip(found.iter().flatten().map(Vec::as_slice));
        let mirrored = self.mirror(sources.collect()).await;
        self.joins.caught_up.lock().extend(&mirrored);
        let damaged =
            partitions.iter().copied().filter(|&it| !state.is_unharmed(it) && rule("damaged_node_returns_too"));
        damaged.chain(mirrored).collect()
    }

    /// Mirrors the first source of each partition. It drops nothing unless two sound ones have the whole history.
    pub(super) async fn mirror(
        self: &Arc<Self>,
        partitions: Vec<(PartitionEpoch, &[(NodeId, ReplicaStatus)])>,
    ) -> BTreeSet<PartitionId> {
        let mut by_source = BTreeMap::<NodeId, Vec<PartitionEpoch>>::new();
        for (partition_epoch, sources) in partitions.into_iter().filter(|(_, sources)| are_two_sound(sources)) {
            by_source.entry(sources[0].0).or_default().push(partition_epoch);
        }
        let mirrors = by_source.into_iter().map(|(source, some)| self.mirror_source(source, some));
        join_all(mirrors).await.into_iter().flatten().flatten().collect()
    }

    async fn mirror_source(
        self: &Arc<Self>,
        source: NodeId,
        mut some: Vec<PartitionEpoch>,
    ) -> Option<Vec<PartitionId>> {
        let now = Stamp { time: self.peers.now().micros(), writer: 0 };
        let begin = move |txn: &mut Txn| {
            some.retain(|&it| txn.state().may_mirror(it));
            for PartitionEpoch { partition, .. } in &some {
                txn.change_partition(*partition, |state| {
                    (state.watermarks, state.past_unknown) = (Watermarks::default(), state.past_unknown.max(now));
                });
            }
            some
        };
        let some = self.replica.update(Vec::new(), begin).await.ok()?;
        let mode = if rule("returning_node_mirrors_an_owner") { Mode::Mirror } else { Mode::Merge };
        let orders =
            Vec::from_iter(some.into_iter().map(|it| PullOrder { partition_epoch: it, mode, announces: false }));
        let pulls = tokio::select! {
            biased;
            pulls = pull_all(self, source, &orders) => pulls.ok()?,
            () = self.until_away(source) => return None,
        };
        Some(pulls.iter().map(|pull| pull.terms.partition_epoch.partition).collect())
    }
}

pub(super) fn are_two_sound(sources: &[(NodeId, ReplicaStatus)]) -> bool {
    sources.iter().filter(|(_, status)| !status.is_damaged).count() >= 2
}
