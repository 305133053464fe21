//! Finding [stand-ins](cobble_model::layout::StandIn) for a node that has been silent for some minutes, and taking its
//! places back when it returns.
//!
//! Both are ordinary moves, so a wrong guess costs only the entries that it copies. `journal/decisions/stand-ins.md`
//! has the model behind the delays.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cobble_model::{
    Format, Layout, NodeId, PartitionId,
    layout::Offer,
    mutation::{reached, rule},
};
use cobble_peers::rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{POLL_LIMIT, hangs, replace};
use crate::{Cluster, Result};

/// In bytes a second: 20 Mbit/s, unless a line has been seen to carry more.
const THINNEST_LINE: f64 = 2.5e6;
/// About what stand-ins get of a line at the peak.
const SHARE_OF_A_LINE: f64 = 0.1;
/// A node asks for its places once it has been well for this part of the delay, so that one that keeps crashing does not.
const PROBATION_DIVISOR: u32 = 3;
/// It catches up again and again until a pass is this short, since it has to prune what changes after the last.
const SHORT_PASS: Duration = Duration::from_secs(3);
const MAX_PASSES: usize = 4;

#[derive(Serialize, Deserialize)]
struct AskRoom;

/// In bytes.
#[derive(Serialize, Deserialize)]
struct EntryRoom {
    used: u64,
    free: u64,
}

impl Call for AskRoom {
    const ID: u8 = 140;
    type Reply = EntryRoom;
}

/// Since [`Format::RELEASE_0_6`].
#[derive(Serialize, Deserialize)]
struct AskLine;

#[derive(Serialize, Deserialize)]
struct LineAndEntries {
    /// What the site's downlink carries, in bytes a second, if it has been full.
    line: Option<u64>,
    /// That the node holds.
    entries: u64,
}

impl Call for AskLine {
    const ID: u8 = 91;
    type Reply = LineAndEntries;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskLine| async move {
        let line = cluster.peers.lines.capacity_of_downlink().map(|it| it as u64);
        Ok(LineAndEntries { line, entries: cluster.entry_backlog().held })
    });
    router.on(|cluster, _, AskRoom| async move {
        let room = cluster.room();
        let is_well = room.takes_objects()
            && !cluster.host.store.is_failing()
            && (!cluster.is_absent() || cluster.has_recovered().await);
        let free = room.rows.free.min(cluster.ceiling.load(Relaxed).saturating_sub(room.used()));
        // The other half is for its own partitions, so that standing in fills no disk.
        Ok(EntryRoom { used: room.rows.used, free: if is_well { free / 2 } else { 0 } })
    });
}

impl Cluster {
    /// Those of `silent` that still have a place which some node that is up could take. It asks nobody.
    pub(super) fn worth_relieving(&self, base: &Layout, mut silent: Vec<NodeId>) -> Vec<NodeId> {
        let offers = self.could_stand_in(base).map(|node| (node, Offer { room: u64::MAX, line: u64::MAX })).collect();
        silent.retain(|&node| rule("silent_node_gets_stand_ins") && base.relieve(&[node], &offers, 0).is_some());
        silent
    }

    /// The nodes that are up, and are in the layout or have yet to hand a partition over.
    fn could_stand_in<'a>(&'a self, layout: &'a Layout) -> impl Iterator<Item = NodeId> + 'a {
        let is_owner = |node: &NodeId| layout.placements.iter().any(|it| it.owners().contains(node));
        // One that the proposed version removes is not kept by that same version.
        let agreed = self.layout().unwrap_or_default();
        let may_stay = move |&node: &NodeId| agreed.node(node).is_none() && !self.is_expelled(node);
        let leavers = layout.retired.iter().map(|it| it.node.id).filter(is_owner).filter(may_stay);
        layout.nodes.iter().map(|it| it.id).chain(leavers).filter(|&node| self.is_up(node))
    }

    fn is_absent(&self) -> bool {
        self.layout().is_some_and(|layout| layout.placements.iter().any(|it| it.is_absent(self.id())))
    }

    /// Whether this node could vote again. One whose disk hangs answers calls all the same.
    async fn has_recovered(&self) -> bool {
        self.table.replica.state().is_sound()
            && self.room().rows.free > 0
            && timeout(POLL_LIMIT, hangs::until_disks_work(self, replace::tick(self).min(POLL_LIMIT))).await.is_ok()
    }

    /// Those of these absent nodes that could not take a place now.
    pub(super) async fn unwell_among(self: &Arc<Self>, mut absent: Vec<NodeId>) -> Vec<NodeId> {
        // This node asks for its own places only once it has recovered.
        absent.retain(|&node| node != self.id());
        let rooms = BTreeMap::from_iter(self.poll(absent.clone(), &AskRoom).await);
        absent.retain(|node| rooms.get(node).is_none_or(|room| room.free == 0));
        absent
    }

    /// What the nodes offer to stand in for the `silent` ones, and how many bytes the entries of one of their partitions take.
    pub(super) async fn offers(self: &Arc<Self>, layout: &Layout, silent: &[NodeId]) -> (BTreeMap<NodeId, Offer>, u64) {
        let asked = || Vec::from_iter(self.could_stand_in(layout).filter(|node| !silent.contains(node)));
        let is_switched = self.format() >= Format::RELEASE_0_6;
        let places = layout.partitions().filter(|(_, it)| it.replicas.iter().any(|it| silent.contains(it)));
        let theirs = BTreeSet::from_iter(places.map(|(partition, _)| partition).filter(|_| is_switched));
        let (rooms, lines, (entries, _)) = futures::join!(
            self.poll(asked(), &AskRoom),
            self.poll(asked().into_iter().filter(|_| is_switched), &AskLine),
            self.count_entries(layout, &theirs),
        );
        let (rooms, lines) = (BTreeMap::from_iter(rooms), BTreeMap::from_iter(lines));
        let keepers =
            layout.placements.iter().flat_map(|it| it.owners().into_iter().chain(it.draining.iter().copied()));
        let held = keepers.filter(|node| rooms.contains_key(node)).count();
        let used = rooms.values().map(|room| room.used).fold(0, u64::saturating_add);
        // A site with large buckets has larger partitions than the mean.
        let all_entries = lines.values().map(|it| it.entries).fold(0, u64::saturating_add);
        let counted =
            used.checked_div(all_entries).map(|each| each.saturating_mul(entries) / theirs.len().max(1) as u64);
        let entry_bytes = counted.filter(|&it| it > 0).unwrap_or(used / held.max(1) as u64);
        let seen = |node| self.peers.rate_to(node).map_or(0.0, |(rate, _)| rate).max(THINNEST_LINE);
        let carries = |node| lines.get(&node).and_then(|it| it.line).map_or_else(|| seen(node), |rate| rate as f64);
        let line = |node| (carries(node) * SHARE_OF_A_LINE) as u64;
        let offers = rooms.iter().map(|(&node, room)| (node, Offer { room: room.free, line: line(node) })).collect();
        (offers, entry_bytes)
    }

    pub(super) async fn relieve(self: &Arc<Self>, base: Arc<Layout>, silent: Vec<NodeId>) -> Result<()> {
        let (offers, entry_bytes) = self.offers(&base, &silent).await;
        let Some(next) = base.relieve(&silent, &offers, entry_bytes) else {
            return Err(crate::Error::Refused("no other node has room for its entries".into()));
        };
        tracing::warn!("other nodes will stand in for those that do not answer: {silent:?}");
        reached("stand_ins_are_proposed");
        self.propose_version(base.clone(), next).await.inspect(|()| self.note_stand_ins(&base, &silent))
    }

    /// Those of these partitions that this node should take back now. While another replica is away or refilling, a stand-in
    /// that has joined is the safer of the two.
    async fn due_back(&self, partitions: BTreeSet<PartitionId>) -> BTreeSet<PartitionId> {
        if rule("return_waits_for_the_other_replicas") {
            self.table.with_quorum_of_others(&partitions).await
        } else {
            partitions
        }
    }

    async fn catch_up_and_take_back(self: &Arc<Self>, partitions: BTreeSet<PartitionId>) -> Result<()> {
        let mut partitions = self.due_back(partitions).await;
        for _ in 0..MAX_PASSES {
            let began = Instant::now();
            partitions = self.table.catch_up_without_a_vote(&partitions).await;
            if began.elapsed() < SHORT_PASS {
                break;
            }
        }
        let base = self.layout().unwrap_or_default();
        self.take_back(base, &self.due_back(partitions).await).await
    }

    async fn take_back(self: &Arc<Self>, base: Arc<Layout>, partitions: &BTreeSet<PartitionId>) -> Result<()> {
        let Some(next) = base.hand_back(self.id(), partitions) else { return Ok(()) };
        tracing::info!("taking back partitions in which others have stood in for this node");
        reached("return_is_proposed");
        self.propose_version(base.clone(), next).await.inspect(|()| self.note_return(&base))
    }
}

/// Takes this node's places back from its stand-ins.
pub(super) async fn run(cluster: Arc<Cluster>) {
    let (tick, mut well_since) = (replace::tick(&cluster).min(POLL_LIMIT), Instant::now());
    loop {
        sleep(tick).await;
        let layout = cluster.layout().unwrap_or_default();
        let is_well = cluster.is_absent()
            && layout.voters().is_quorum(|node| cluster.is_up(node))
            && cluster.has_recovered().await;
        if !is_well {
            well_since = Instant::now();
            continue;
        }
        let probation = cluster.tuning().stand_in_after / PROBATION_DIVISOR;
        // Where its stand-in has not joined yet, the node has never stopped voting, and the move is just called off.
        let is_owner = |&it: &PartitionId| layout.placement(it).is_some_and(|it| it.owners().contains(&cluster.id()));
        let absences = layout.partitions().filter(|(_, it)| it.is_absent(cluster.id())).map(|(partition, _)| partition);
        let (unmoved, moved): (BTreeSet<_>, BTreeSet<_>) = absences.partition(is_owner);
        let outcome = if !unmoved.is_empty() {
            cluster.take_back(layout, &unmoved).await
        } else if !moved.is_empty() && well_since.elapsed() >= probation {
            cluster.catch_up_and_take_back(moved).await
        } else {
            continue;
        };
        if let Err(error) = outcome {
            tracing::debug!("cannot take partitions back yet: {error}");
        }
    }
}
