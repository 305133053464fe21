//! Handing over the partitions of a large change a few at a time, once their newcomers have copied them.
//!
//! A moving partition costs its requests a second quorum, and its writes a second trip. So the version only plans the moves,
//! and the [rebalancer](super::rebalancer) begins each when its newcomers say that they are ready.
//!
//! Invariant: all of this decides only when a move begins. It would be safe at any time, with or without a copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    Epoch, Format, Layout, NodeId, PartitionId, Placement,
    mutation::{reached, rule},
};
use cobble_peers::rpc::{Call, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Cluster;

/// A change is under load if its partitions have taken this many writes in the period: a hundred a second.
const BUSY: (u64, Duration) = (1000, Duration::from_secs(10));
/// Under load, a change is large from this part of the setting on.
const SMALLER_IF_BUSY: u64 = 10;
/// A move that has lasted this long holds up no other. Stand-ins, which go first, are filled by then.
const STUCK_AFTER: Duration = Duration::from_secs(10 * 60);
/// The same for one whose learner does not answer.
const LEARNER_AWAITED: Duration = Duration::from_secs(60);
/// How long handovers make way for a new version. A node that has lost an election tries again within about a minute.
const WAY_MADE_FOR: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(super) struct Pacing {
    /// When this node, as a rebalancer, first saw the moves that began in each epoch.
    first_seen: BTreeMap<Epoch, Instant>,
    /// The version that somebody is trying to replace, and when they last said so.
    contested: Option<(u32, Instant)>,
}

/// The reply has the entries of these partitions, and those that were written lately.
#[derive(Serialize, Deserialize)]
struct CountEntries(BTreeSet<PartitionId>);

impl Call for CountEntries {
    const ID: u8 = 103;
    type Reply = (u64, u64);
}

/// Asks a newcomer which of its planned moves may begin.
#[derive(Serialize, Deserialize)]
struct AskReady(Epoch);

impl Call for AskReady {
    const ID: u8 = 104;
    type Reply = BTreeSet<PartitionId>;
}

/// Asks a rebalancer to make no epoch for a while, so that the next version after this one can be agreed.
#[derive(Serialize, Deserialize)]
struct MakeWay(u32);

impl Call for MakeWay {
    const ID: u8 = 105;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, CountEntries(some)| async move { Ok(cluster.table.count_entries(&some, BUSY.1).await) });
    router.on(|cluster, rebalancer, AskReady(epoch)| async move {
        cluster.table.reach_epoch(rebalancer, epoch).await;
        Ok(cluster.table.moves_that_may_begin())
    });
    router.on(|cluster, _, MakeWay(version)| async move {
        cluster.layouts.handovers.lock().contested = Some((version, Instant::now()));
        Ok(())
    });
}

impl Cluster {
    /// Leaves the moves of `next` for later, if the planner made it and they are many. Stand-ins and returns never wait.
    pub(super) async fn postpone_large_change(self: &Arc<Self>, base: &Layout, next: &mut Layout) {
        if next.nodes == base.nodes && next.fail_together == base.fail_together {
            return;
        }
        let moves = next.postponable_moves(base, |node| self.is_up(node) && !self.is_expelled(node));
        if moves.is_empty() || self.format() < Format::RELEASE_0_6 {
            return;
        }
        let (large, (entries, recent)) = (self.settings.tuning.copy_first_from, self.count_entries(base, &moves).await);
        if entries >= large || (entries >= large / SMALLER_IF_BUSY && recent >= BUSY.0) {
            reached("moves_are_postponed");
            next.postpone(base, &moves);
        }
    }

    /// All entries, and about how many are recent. Partitions whose owner does not answer are taken to be like the rest.
    pub(super) async fn count_entries(
        self: &Arc<Self>,
        base: &Layout,
        partitions: &BTreeSet<PartitionId>,
    ) -> (u64, u64) {
        let mut by_owner = BTreeMap::<NodeId, BTreeSet<PartitionId>>::new();
        for &partition in partitions {
            let owner = base.placement(partition).and_then(|it| {
                let mut owners = it.owners();
                owners.rotate_left(usize::from(partition.0) % it.replicas.len());
                owners.into_iter().find(|&owner| self.is_up(owner))
            });
            owner.inspect(|&owner| _ = by_owner.entry(owner).or_default().insert(partition));
        }
        let ask = async |(owner, some): (NodeId, BTreeSet<PartitionId>)| {
            let sampled = some.len() as u64;
            self.poll([owner], &CountEntries(some)).await.pop().map(|(_, (all, recent))| [sampled, all, recent])
        };
        let counts = join_all(by_owner.into_iter().map(ask).collect::<Vec<_>>()).await;
        let [sampled, all, recent] =
            [0, 1, 2].map(|at| counts.iter().flatten().map(|it| it[at]).fold(0, u64::saturating_add));
        let scale = |count: u64| count.saturating_mul(partitions.len() as u64) / sampled.max(1);
        (scale(all), scale(recent))
    }

    /// The planned moves whose newcomers are all ready. Those that cross a line come first, since it idles while they wait.
    pub(super) async fn moves_that_may_begin(self: &Arc<Self>, layout: &Layout) -> Vec<PartitionId> {
        let newcomers = BTreeSet::from_iter(layout.placements.iter().flat_map(Placement::newcomers));
        let ready = BTreeMap::from_iter(self.poll(newcomers, &AskReady(layout.epoch)).await);
        let is_ready = |(partition, it): &(PartitionId, &Placement)| {
            it.planned.is_some() && it.newcomers().all(|node| ready.get(&node).is_some_and(|it| it.contains(partition)))
        };
        let mut ready = Vec::from_iter(layout.partitions().filter(is_ready));
        ready.sort_by_cached_key(|(_, it)| layout.awaiting_sites(it).next().is_none());
        ready.into_iter().map(|(partition, _)| partition).collect()
    }

    /// As many of those that are `ready` as there is room for, beside the moves that have not `finished`.
    pub(super) fn next_handovers(
        &self,
        layout: &Layout,
        finished: &BTreeSet<PartitionId>,
        ready: Vec<PartitionId>,
    ) -> BTreeSet<PartitionId> {
        let first_seen = &mut self.layouts.handovers.lock().first_seen;
        let moving = layout.partitions().filter(|(partition, it)| it.old.is_some() && !finished.contains(partition));
        let moving = Vec::from_iter(moving.map(|(_, placement)| placement));
        let seen = |it: &&Placement| (it.since, first_seen.get(&it.since).copied().unwrap_or_else(Instant::now));
        *first_seen = moving.iter().map(seen).collect();
        let is_advancing = |it: &&&Placement| {
            let patience = if it.learners().all(|node| self.is_up(node)) { STUCK_AFTER } else { LEARNER_AWAITED };
            first_seen[&it.since].elapsed() < patience
        };
        let taken = moving.iter().filter(is_advancing).count();
        let room = if rule("few_partitions_change_hands") {
            layout.max_handovers().saturating_sub(taken)
        } else {
            ready.len()
        };
        ready.into_iter().take(room).collect()
    }

    /// Call it after proposing a version. Handovers make an epoch every few seconds, so a slower proposer would never win one.
    pub(super) async fn make_way_if_overtaken(self: &Arc<Self>, base: &Layout) {
        let is_overtaken = self.layout().is_some_and(|it| it.version == base.version);
        if is_overtaken && base.planned_moves() > 0 && rule("handovers_make_way_for_a_version") {
            self.poll(base.voters().nodes(), &MakeWay(base.version)).await;
        }
    }

    pub(super) fn is_making_way(&self, layout: &Layout) -> bool {
        let contested = self.layouts.handovers.lock().contested;
        contested.is_some_and(|(version, at)| version == layout.version && at.elapsed() < WAY_MADE_FOR)
    }
}
