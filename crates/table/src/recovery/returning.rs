//! A node that returns to partitions in which others have stood in for it, and copies only what it missed.
//!
//! Invariant: when it enters as a learner, it holds only what an owner has held under that very placement. So it is
//! where a learner would be that had started from nothing, and pulled.
//!
//! What it kept may have been deleted and purged since, or be a failed write that nobody else has. So it **mirrors** one
//! owner: it takes whatever differs, even if older, and drops whatever that one lacks. It does so before it asks for its
//! place, when no quorum waits for it. Before it votes it only **prunes**: it drops what has changed since, and fetches
//! nothing, so that takes a few trips however busy its line is. Should a quorum wait all the same, it starts from nothing.
//!
//! A newcomer that has been [copying](super::copying) enters in the same way.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{Format, NodeId, PartitionId, Placement, Stamp, Watermarks, mutation::rule, ranges::Ranges};
use cobble_peers::rpc::{Call, Router};
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::sources::{are_two_sound, find_sources, owners_of, until_outpaced};
use crate::{
    Table,
    repair::{
        calls::ReplicaStatus,
        pull::Mode,
        round::{PullOrder, pull_all},
    },
    replica::{State, Txn, calls::PartitionEpoch},
};

/// How long a node waits for another replica to say that it counts, and how long it prunes before it asks. Twice both are
/// well within the time for which a request retries.
const PATIENCE: Duration = Duration::from_secs(2);
/// A newcomer looks only once, and for this long. Handovers are frequent, and a wrong guess costs only a few copies.
const PATIENCE_OF_A_NEWCOMER: Duration = Duration::from_millis(1200);
const PAUSE: Duration = Duration::from_millis(500);

/// A partition, and the peers that can be its sources.
type Sourced<'a> = (PartitionEpoch, &'a [(NodeId, ReplicaStatus)]);

/// Is answered once the commit under way has ended. A replica whose disk has just stalled still says that it counts.
/// Since [`Format::RELEASE_0_6`].
#[derive(Serialize, Deserialize)]
struct AwaitCommit;

impl Call for AwaitCommit {
    const ID: u8 = 107;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, AwaitCommit| async move {
        table.replica.freeze(&[]).await;
        Ok(())
    });
}

#[derive(Clone, Copy)]
enum Pass {
    /// A mirror before the move.
    Early,
    /// A prune under the move's own placement, just before the node votes.
    Last,
}

impl State {
    /// Whether nobody relies on what this node holds of the partition, and all of it can be read.
    pub(crate) fn may_mirror(&self, PartitionEpoch { partition, since }: PartitionEpoch) -> bool {
        let is_unused = self.placement(partition).is_some_and(|it| {
            it.since == since && !it.owners().contains(&self.id) && it.keepers().any(|node| node == self.id)
        });
        is_unused && self.partition(partition).entered != since && self.is_unharmed(partition)
    }

    fn is_unharmed(&self, partition: PartitionId) -> bool {
        let state = self.partition(partition);
        state.damage.is_empty() && state.accepted_loss.is_empty()
    }
}

impl Table {
    /// Brings these partitions, in which this node is absent or a newcomer, up to date. Returns those for which that is done, and the
    /// damaged ones. Nothing mends those while it is absent, so it has to enter them with nothing.
    pub async fn catch_up_without_a_vote(
        self: &Arc<Self>,
        partitions: &BTreeSet<PartitionId>,
    ) -> BTreeSet<PartitionId> {
        let state = self.replica.state();
        let owners = |placement: &Placement| {
            // Under any other placement its join prunes the partition, which a mirror would undo.
            let is_outside = placement.is_absent(state.id) || placement.newcomers().any(|node| node == state.id);
            let is_outside = is_outside || !rule("only_an_absent_node_catches_up");
            placement.owners().into_iter().filter(|&node| is_outside && !self.peers.is_away(node)).collect()
        };
        let found = self.sources_among(partitions, owners, Duration::MAX).await;
        let found = found.iter().map(|(it, sources)| (*it, &sources[..])).collect();
        let mirrored = self.mirror(found, Pass::Early).await;
        let damaged =
            partitions.iter().copied().filter(|&it| !state.is_unharmed(it) && rule("damaged_node_returns_too"));
        damaged.chain(mirrored).collect()
    }

    /// Those of these partitions that have a quorum without this node and its stand-in: both other replicas say that they
    /// count.
    pub async fn with_quorum_of_others(self: &Arc<Self>, partitions: &BTreeSet<PartitionId>) -> BTreeSet<PartitionId> {
        let found = self.others_that_count(partitions, PATIENCE).await;
        found.into_iter().filter(|(_, others)| are_two_sound(others)).map(|(partition, _)| partition).collect()
    }

    /// Each replica is asked by itself, so that a silent one hides no other's answer.
    async fn others_that_count(
        self: &Arc<Self>,
        partitions: &BTreeSet<PartitionId>,
        limit: Duration,
    ) -> BTreeMap<PartitionId, Vec<(NodeId, ReplicaStatus)>> {
        let ask = |place: usize| {
            let other = move |placement: &Placement| {
                Vec::from_iter((placement.regulars()[place] != self.peers.id()).then_some(placement.replicas[place]))
            };
            self.sources_among(partitions, other, limit)
        };
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for (PartitionEpoch { partition, .. }, sources) in join_all([0, 1, 2].map(ask)).await.into_iter().flatten() {
            found.entry(partition).or_default().extend(sources);
        }
        found
    }

    /// Leaves out the partitions whose `candidates` take longer than `limit` to answer, or to end the commit that they have
    /// under way.
    async fn sources_among(
        self: &Arc<Self>,
        partitions: &BTreeSet<PartitionId>,
        candidates: impl Fn(&Placement) -> Vec<NodeId>,
        limit: Duration,
    ) -> Vec<(PartitionEpoch, Vec<(NodeId, ReplicaStatus)>)> {
        let (state, mut groups) = (self.replica.state(), BTreeMap::<Vec<NodeId>, Vec<PartitionEpoch>>::new());
        for (partition, placement) in partitions.iter().filter_map(|&it| Some((it, state.placement(it)?))) {
            groups.entry(candidates(placement)).or_default().push(PartitionEpoch { partition, since: placement.since });
        }
        let ask = |(nodes, some): (Vec<NodeId>, Vec<PartitionEpoch>)| async move {
            let is_asked = limit < Duration::MAX
                && self.peers.formats.state().format >= Format::RELEASE_0_6
                && rule("replica_with_a_stalled_disk_is_no_vote");
            let commits =
                Vec::from_iter(nodes.iter().filter(|_| is_asked).map(|&it| self.peers.call(it, &AwaitCommit)));
            let both = join(find_sources(self, nodes, &some), join_all(commits));
            let (found, _) = timeout(limit, both).await.unwrap_or_default();
            some.into_iter().zip(found)
        };
        join_all(groups.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Prunes partitions to which this node is returning. Returns those that it is to enter now, and whether each was pruned.
    /// The others wait for the next attempt, so that they need not start from nothing.
    pub(super) async fn prune(self: &Arc<Self>, partitions: Vec<Sourced<'_>>) -> BTreeMap<PartitionId, bool> {
        let all = BTreeSet::from_iter(partitions.iter().map(|(it, _)| it.partition));
        let until_awaited = async {
            loop {
                sleep(PAUSE).await;
                let awaited = self.awaiting_this_node(&all).await;
                if !awaited.is_empty() {
                    return awaited;
                }
            }
        };
        let (pruned, awaited) = tokio::select! {
            biased;
            pruned = self.mirror(partitions, Pass::Last) => {
                (pruned.clone(), self.awaiting_this_node(&(&all - &pruned)).await)
            }
            awaited = until_awaited => (BTreeSet::new(), awaited),
        };
        pruned.union(&awaited).map(|partition| (*partition, pruned.contains(partition))).collect()
    }

    /// Those of the partitions in which this node's vote would complete a quorum, by two looks in a row: a cut of its own
    /// line may fall between the two answers of one. Requests may be waiting, so the two share one [`PATIENCE`]
    /// if a replica answers the first promptly.
    async fn awaiting_this_node(self: &Arc<Self>, partitions: &BTreeSet<PartitionId>) -> BTreeSet<PartitionId> {
        let lacking_one = |mut found: BTreeMap<PartitionId, Vec<_>>| {
            found.retain(|_, others| {
                !are_two_sound(others)
                    && (!others.is_empty() || !rule("node_that_hears_nobody_is_not_awaited"))
                    && rule("awaited_node_votes_at_once")
            });
            BTreeSet::from_iter(found.into_keys())
        };
        if partitions.iter().all(|&it| self.copies.has_begun(it)) {
            return lacking_one(self.others_that_count(partitions, PATIENCE_OF_A_NEWCOMER).await);
        }
        let pause = sleep(PAUSE);
        let (mut found, mut patience) = (self.others_that_count(partitions, PAUSE).await, PATIENCE - PAUSE);
        if partitions.iter().any(|it| found.get(it).is_none_or(Vec::is_empty))
            || !rule("returning_node_looks_briefly_first")
        {
            (found, patience) = (self.others_that_count(partitions, PATIENCE).await, PATIENCE);
        }
        let suspected = lacking_one(found);
        if suspected.is_empty() {
            return suspected;
        }
        pause.await;
        lacking_one(self.others_that_count(&suspected, patience).await)
    }

    /// Pulls from the first source of each partition. It drops nothing unless two sound ones have the whole history.
    async fn mirror(self: &Arc<Self>, partitions: Vec<Sourced<'_>>, pass: Pass) -> BTreeSet<PartitionId> {
        let mut by_source = BTreeMap::<NodeId, Vec<PartitionEpoch>>::new();
        for (partition_epoch, sources) in partitions.into_iter().filter(|(_, sources)| are_two_sound(sources)) {
            by_source.entry(sources[0].0).or_default().push(partition_epoch);
        }
        let mirrors = by_source.into_iter().map(|(source, some)| self.mirror_source(source, some, pass));
        join_all(mirrors).await.into_iter().flatten().flatten().collect()
    }

    async fn mirror_source(
        self: &Arc<Self>,
        source: NodeId,
        mut some: Vec<PartitionEpoch>,
        pass: Pass,
    ) -> Option<Vec<PartitionId>> {
        let now = Stamp { time: self.peers.now().micros(), writer: 0 };
        some.iter().for_each(|it| self.copies.note_source(it.partition, None));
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
        let prunes = matches!(pass, Pass::Last) && rule("returning_node_fetches_after_it_votes");
        let mode = if prunes { Mode::Prune } else { Mode::Mirror };
        let mode = if rule("returning_node_mirrors_an_owner") { mode } else { Mode::Merge };
        let orders =
            Vec::from_iter(some.into_iter().map(|it| PullOrder { partition_epoch: it, mode, announces: false }));
        // Pruning fetches nothing, and so has no pace.
        let sample = orders.first().filter(|_| !matches!(mode, Mode::Prune)).map(|it| it.partition_epoch);
        let helpers = if matches!(mode, Mode::Mirror) { owners_of(self, &orders) } else { Vec::new() };
        let pulls = tokio::select! {
            biased;
            pulls = pull_all(self, source, &orders, &helpers) => pulls.ok()?,
            () = self.until_away(source) => return None,
            () = until_outpaced(self, source, 0, sample) => return None,
        };
        for pull in &pulls {
            self.drop_uncompared(pull).await.ok()?;
            let partition = pull.terms.partition_epoch.partition;
            match pass {
                Pass::Early => self.copies.note_source(partition, Some(source)),
                Pass::Last => self.drop_displaced(partition, Ranges::default()).await.ok()?,
            }
        }
        Some(pulls.iter().map(|pull| pull.terms.partition_epoch.partition).collect())
    }
}
