//! Choosing the **heir** of each partition that has lost two replicas: the one from which the others will join.
//!
//! Invariant: no replica of such a partition counts before the heir has gathered and reconciled all that any holder has left,
//! and none but the heir counts without a source. So every quorum has everything from its first answer on, and so has every learner.
//!
//! The heir is an owner that still counts, and otherwise the one with the highest resolved watermark. Either has passed
//! every tombstone that any of them has purged, so it takes nothing back that is known to be deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{
    BucketId, Epoch, Format, Kind, Layout, NodeId, PartitionId, Placement, Watermark, mutation::rule, ranges::Ranges,
};
use cobble_peers::rpc::{Call, Failure, Refusal, Router};
use cobble_table::{Forward, Gather, ListSets, Reconcile, Underlay, replica::rows};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{POLL_LIMIT, POLL_PAUSE};
use crate::{Cluster, Error, Result};

/// How long a call is tried for. A node that has just started on an empty disk has yet to find its cluster.
const PATIENCE: Duration = Duration::from_secs(30);
/// Steps of gathering that are under way at once. Most find nothing to take, and cost only their trips.
const AT_ONCE: usize = 64;

#[derive(Serialize, Deserialize)]
struct AskRemains {
    epoch: Epoch,
    partitions: BTreeSet<PartitionId>,
}

/// What a node has left of a partition. The greatest makes the best heir.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Remains {
    has_joined: bool,
    resolved: Watermark,
    holds_any: bool,
    is_undamaged: bool,
}

impl Call for AskRemains {
    const ID: u8 = 196;
    type Reply = BTreeMap<PartitionId, Remains>;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, operator, AskRemains { epoch, partitions }| async move {
        let table = &cluster.table;
        if !partitions.is_empty() {
            cluster.until_sound_at(operator, epoch).await?;
            table.replica.has_trees().then_some(()).ok_or(Refusal::NotCounting)?;
        }
        let state = table.replica.state();
        let remains = |partition| Remains {
            has_joined: state.has_joined(partition),
            resolved: state.partition(partition).watermarks.resolved,
            holds_any: table.replica.holds_any(partition),
            is_undamaged: !table.is_damaged(partition),
        };
        Ok(partitions.into_iter().map(|partition| (partition, remains(partition))).collect())
    });
}

/// How one partition goes on.
pub(super) struct Succession {
    /// The owners that still count.
    counting: Vec<NodeId>,
    /// None if two owners count, since those have everything. If every owner is gone, all the learners.
    heirs: Vec<NodeId>,
    /// The nodes that hold any of its entries. A newcomer's copy may be partial, so it is a source and never an heir.
    sources: Vec<NodeId>,
}

impl Succession {
    fn new(placement: &Placement, remains: impl Fn(NodeId) -> Option<Remains>) -> Self {
        let owners = || placement.owners().into_iter().filter_map(|node| Some((remains(node)?, node)));
        let counting = Vec::from_iter(owners().filter(|(remains, _)| remains.has_joined).map(|(_, node)| node));
        let heirs = match owners().max() {
            _ if counting.len() >= 2 => Vec::new(),
            Some((_, best)) => vec![best],
            None => placement.learners().filter(|&node| remains(node).is_some()).collect(),
        };
        let mut sources = Vec::from_iter(placement.holders());
        let newcomers =
            placement.newcomers().filter(|node| !sources.contains(node) && rule("heir_gathers_from_newcomers"));
        sources.extend(Vec::from_iter(newcomers));
        sources.retain(|&node| remains(node).is_some_and(|it| it.holds_any));
        Self { counting, heirs, sources }
    }

    /// The replicas that go on with what they hold.
    fn takers(&self) -> &[NodeId] {
        if self.heirs.is_empty() { &self.counting } else { &self.heirs }
    }

    /// The number of sources from which this node has to join.
    pub(super) fn sources_for(&self, node: NodeId) -> usize {
        let awaits_heir = !self.heirs.contains(&node) && rule("only_the_heir_joins_from_nobody");
        self.counting.len().max(awaits_heir.into())
    }
}

impl Cluster {
    /// Those of `nodes` that do not answer.
    pub(super) async fn unable_to_hand_down(self: &Arc<Self>, mut nodes: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let nothing = AskRemains { epoch: Epoch::default(), partitions: BTreeSet::new() };
        for (node, _) in self.poll_all(Vec::from_iter(nodes.clone()), &nothing).await {
            nodes.remove(&node);
        }
        nodes
    }

    /// Those of `holders` that would go on with some entries, and run a release that cannot reconcile them.
    pub(super) async fn outdated_heirs(
        self: &Arc<Self>,
        layout: &Layout,
        partitions: BTreeSet<PartitionId>,
        holders: &BTreeSet<NodeId>,
    ) -> Result<Vec<NodeId>> {
        let (needed, releases) = (self.newest_format().min(Format::RELEASE_0_6), self.newest_formats_of(holders).await);
        let mut old =
            Vec::from_iter(holders.iter().copied().filter(|it| releases.get(it).is_none_or(|it| *it < needed)));
        if !old.is_empty() {
            let successions = self.choose_heirs(layout, partitions, holders).await?;
            old.retain(|node| successions.values().any(|it| it.takers().contains(node) && it.sources.contains(node)));
        }
        Ok(old)
    }

    async fn choose_heirs(
        self: &Arc<Self>,
        layout: &Layout,
        partitions: BTreeSet<PartitionId>,
        holders: &BTreeSet<NodeId>,
    ) -> Result<BTreeMap<PartitionId, Succession>> {
        let ask = &AskRemains { epoch: layout.epoch, partitions };
        let answers = try_join_all(holders.iter().map(|&node| self.call_patiently(node, ask))).await?;
        let answers: BTreeMap<NodeId, _> = holders.iter().copied().zip(answers).collect();
        let mut successions = BTreeMap::new();
        for (partition, placement) in layout.partitions().filter(|(it, _)| ask.partitions.contains(it)) {
            let succession = Succession::new(placement, |node| answers.get(&node)?.get(&partition).copied());
            successions.insert(partition, succession);
        }
        Ok(successions)
    }

    /// Chooses the heirs of these partitions among the `holders`, and has them gather.
    pub(super) async fn hand_down(
        self: &Arc<Self>,
        layout: &Layout,
        partitions: BTreeSet<PartitionId>,
        holders: &BTreeSet<NodeId>,
    ) -> Result<BTreeMap<PartitionId, Succession>> {
        let (successions, mut pairs) = (self.choose_heirs(layout, partitions, holders).await?, Vec::new());
        for (&partition, succession) in &successions {
            pairs.extend(succession.takers().iter().map(|&taker| (partition, taker)).filter(|_| rule("heir_gathers")));
        }
        let gathering = stream::iter(pairs).map(|(it, taker)| self.gather(it, taker, &successions[&it]));
        gathering.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        Ok(successions)
    }

    /// From one source at a time, so that nothing is fetched twice.
    async fn gather(self: &Arc<Self>, partition: PartitionId, taker: NodeId, succession: &Succession) -> Result<()> {
        let is_heir = succession.heirs.contains(&taker);
        for &source in &succession.sources {
            let mut next = (source != taker).then(Bytes::new);
            while let Some(from) = next {
                next = self.call_patiently(taker, &Gather { partition, source, from, is_heir }).await?;
            }
        }
        Ok(())
    }

    /// Has the heirs [forward](Forward) what they hold in sets of shards that its bucket has left. `registers` are the newest
    /// records of the lost partitions, which this node's gossip may lack.
    pub(super) async fn forward_left_sets(
        self: &Arc<Self>,
        successions: &BTreeMap<PartitionId, Succession>,
        lost: &BTreeMap<PartitionId, Ranges>,
        registers: Vec<(Bytes, Bytes)>,
    ) -> Result<()> {
        let schema = self.table.replica.schema;
        let mut records = BTreeMap::from_iter(self.gossip().with_prefix(schema.names_of_buckets));
        records.extend(registers.into_iter().filter(|(name, _)| name.starts_with(schema.names_of_buckets)));
        let moved = Vec::from_iter(records.into_values().filter_map(|it| Some(((schema.forwarding)(&it)?, it))));
        if moved.is_empty() || !rule("loss_forwards_left_sets") {
            return Ok(());
        }
        let heirs = successions.iter().flat_map(|(&partition, it)| it.heirs.iter().map(move |&heir| (heir, partition)));
        let ask = |(heir, partition)| async move {
            Result::<_>::Ok((
                heir,
                partition,
                self.call_if_known(heir, &ListSets(partition)).await?.unwrap_or_default(),
            ))
        };
        let answers: Vec<_> = stream::iter(Vec::from_iter(heirs)).map(ask).buffered(AT_ONCE).try_collect().await?;
        let mut places = BTreeMap::<BucketId, Vec<(NodeId, PartitionId)>>::new();
        for (heir, partition, sets) in answers {
            sets.into_iter().for_each(|set| places.entry(set).or_default().push((heir, partition)));
        }

        // A name takes the first entry that comes, so each bucket's later sets go first.
        let mut rounds = BTreeMap::<usize, Vec<_>>::new();
        for (bucket, record) in moved {
            let takers = |&it: &PartitionId| Some((it, (successions.get(&it)?.heirs.clone(), lost[&it].clone())));
            let takers = BTreeMap::from_iter(bucket.shards().iter().filter_map(takers));
            let found = Vec::from_iter(bucket.left_sets().iter().filter_map(|&it| Some((it, places.get(&it.prefix)?))));
            for (round, &(set, places)) in found.iter().enumerate().filter(|_| !takers.is_empty()) {
                for &(heir, partition) in places {
                    let (record, takers, covers_another) = (record.clone(), takers.clone(), round + 1 < found.len());
                    let call = Forward { partition, from: Bytes::new(), set, covers_another, record, takers };
                    rounds.entry(round).or_default().push((heir, call));
                }
            }
        }
        for jobs in rounds.into_values() {
            self.step_through(jobs, |call| &mut call.from).await?;
        }
        Ok(())
    }

    /// Has the replicas that go on [reconcile](Reconcile) their keys, given the names that are lost, and those that are unsound.
    pub(super) async fn reconcile(
        self: &Arc<Self>,
        successions: &BTreeMap<PartitionId, Succession>,
        names: impl Fn(PartitionId) -> (Ranges, Ranges),
    ) -> Result<()> {
        let overlay = |record: Bytes| Some(((self.table.replica.schema.overlay)(&record)?, record));
        let moves = Vec::from_iter(self.gossip().watched(b"").into_iter().filter_map(overlay));
        let being_copied =
            BTreeSet::from_iter(moves.iter().filter(|(it, _)| it.is_final()).map(|(it, _)| it.sets()[0].0));
        let heads_in = |set: BucketId| rows::all_with([&[Kind::OBJECT.0][..], &set.0].concat().into());
        let in_new_sets = Ranges::from_iter(moves.iter().map(|(it, _)| heads_in(it.sets()[1].0)));
        let takers = |partition| successions.get(&partition).into_iter().flat_map(|it| it.takers().iter().copied());
        let reconcile = |partition: PartitionId, is_new_set: bool| {
            let (lost, unsound) = names(partition);
            let lost = if is_new_set { lost.intersection(&in_new_sets) } else { lost.without(&in_new_sets) };
            let call = Reconcile { partition, from: Bytes::new(), lost, unsound, being_copied: being_copied.clone() };
            takers(partition).filter(|_| rule("loss_reconciles_heads")).map(move |node| (node, call.clone()))
        };
        let jobs = successions.keys().flat_map(|&it| reconcile(it, false)).collect();
        self.step_through::<Reconcile>(jobs, |call| &mut call.from).await?;

        // A move's new set comes last, since it goes by the old one.
        let (mut jobs, mut new_shards) = (Vec::new(), BTreeSet::new());
        for (overlay, record) in &moves {
            let [old, new] = overlay.sets().map(|(_, shards)| shards.iter().filter(|it| successions.contains_key(it)));
            let heirs = BTreeMap::from_iter(old.map(|&it| (it, Vec::from_iter(takers(it)))));
            for &partition in new {
                new_shards.insert(partition);
                for node in takers(partition).filter(|_| rule("loss_looks_beneath_a_new_set")) {
                    let ((lost, unsound), record, heirs) = (names(partition), record.clone(), heirs.clone());
                    jobs.push((node, Underlay { partition, from: Bytes::new(), lost, unsound, record, heirs }));
                }
            }
        }
        self.step_through(jobs, |call| &mut call.from).await?;
        let jobs = new_shards.into_iter().flat_map(|it| reconcile(it, true)).collect();
        self.step_through::<Reconcile>(jobs, |call| &mut call.from).await
    }

    /// Repeats each call `from` where its reply says, until that is the last.
    async fn step_through<C: Call<Reply = Option<Bytes>>>(
        self: &Arc<Self>,
        jobs: Vec<(NodeId, C)>,
        from: fn(&mut C) -> &mut Bytes,
    ) -> Result<()> {
        let run = |(node, mut call): (NodeId, C)| async move {
            while let Some(next) = self.call_if_known(node, &call).await?.flatten() {
                *from(&mut call) = next;
            }
            Ok(())
        };
        stream::iter(jobs).map(run).buffer_unordered(AT_ONCE).try_collect().await
    }

    pub(super) async fn call_patiently<C: Call>(self: &Arc<Self>, node: NodeId, call: &C) -> Result<C::Reply> {
        let is_too_old = || Error::Refused(format!("node {node} runs a release that cannot do its part"));
        self.call_if_known(node, call).await?.ok_or_else(is_too_old)
    }

    /// `None` if the node's release does not have the call.
    async fn call_if_known<C: Call>(self: &Arc<Self>, node: NodeId, call: &C) -> Result<Option<C::Reply>> {
        let mut first_failure = None;
        loop {
            match self.peers.call(node, call).await {
                Ok(reply) => return Ok(Some(reply)),
                Err(Failure::Refused(Refusal::UnknownCall(_))) => return Ok(None),
                Err(why) if first_failure.get_or_insert_with(Instant::now).elapsed() > PATIENCE => {
                    return Err(Error::Refused(format!("node {node} could not do its part ({why}); run this again")));
                }
                Err(_) => sleep(POLL_PAUSE).await,
            }
        }
    }

    /// Waits a little for this node to trust its disk, and to hold the layout that `peer` has shown.
    pub(super) async fn until_sound_at(&self, peer: NodeId, epoch: Epoch) -> Result<(), Refusal> {
        self.table.reach_epoch(peer, epoch).await;
        let mut changes = self.table.replica.changes();
        let is_ready = async { changes.wait_for(|state| state.is_sound() && state.epoch() >= epoch).await.is_ok() };
        if timeout(POLL_LIMIT, is_ready).await == Ok(true) { Ok(()) } else { Err(Refusal::NotCounting) }
    }
}
