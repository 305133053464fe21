//! Pulling many partitions from one source, through one snapshot.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{
    NodeId, PartitionId,
    mutation::{Limit, rule},
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use super::{
    anti_entropy::FULL_NODES_REST,
    calls::{Open, SnapshotRequest},
    overwrites,
    prefetch::prefetch,
    pull::{Mode, Pull, PullError, Terms},
};
use crate::{
    Table,
    replica::{State, calls::PartitionEpoch},
};

/// Partitions in one snapshot. Their outlines, of some 300 bytes each, must fit in one message.
pub(super) const MAX_PARTITIONS: Limit = Limit::new(4096, 3);
/// Partitions that are walked at once, so that many small differences share their round trips.
const MAX_WALKS: Limit = Limit::new(256, 2);
/// A partition that lacks this many entries is heavy. Only a few heavy ones are pulled from one source at a time, which
/// leaves the others to the second source if its line is the faster.
const HEAVY: Limit = Limit::new(1024, 4);
const MAX_HEAVY_WALKS: Limit = Limit::new(4, 1);
/// A source that is behind is waited for during half a collection delay, and at least this long.
const SHORTEST_PATIENCE: Duration = Duration::from_secs(10);
/// How often a join that rests looks whether the disk has room again.
const LOOK_FOR_ROOM: Duration = Duration::from_secs(1);

/// Since when each source has been behind, without being pulled from.
#[derive(Default)]
pub(super) struct Laggards(Mutex<BTreeMap<(NodeId, PartitionId), Instant>>);

impl Table {
    /// A source that is full stays behind. But it has releases of references that no other replica has, and the resolved
    /// watermarks need a pull from it.
    fn waits_for(&self, source: NodeId, partition: PartitionId, is_behind: bool) -> bool {
        let mut laggards = self.repair.laggards.0.lock();
        let since = laggards.remove(&(source, partition)).unwrap_or_else(Instant::now);
        let is_overdue = since.elapsed() > SHORTEST_PATIENCE.max(self.settings.collection_delay / 2);
        let waits = is_behind && !(is_overdue && rule("laggard_is_pulled_from_in_the_end"));
        laggards.extend(waits.then_some(((source, partition), since)));
        waits
    }
}

/// One partition to pull.
#[derive(Clone, Copy)]
pub(crate) struct PullOrder {
    pub partition_epoch: PartitionEpoch,
    pub mode: Mode,
    /// Whether the source must first learn this replica's incarnation.
    pub announces: bool,
}

/// Returns the pulls that were finished. The others failed or were put off, and are for the caller to try again.
/// The `helpers` may [send a part](super::prefetch) of the partitions that they own.
pub(crate) async fn pull_all(
    table: &Arc<Table>,
    source: NodeId,
    orders: &[PullOrder],
    helpers: &[NodeId],
) -> Result<Vec<Pull>, PullError> {
    let partitions: Vec<PartitionId> = orders.iter().map(|order| order.partition_epoch.partition).collect();
    let takes_all = orders.iter().any(|order| matches!(order.mode, Mode::Join { .. } | Mode::Mirror));
    let is_in_vain = || takes_all && table.room().rows.free == 0;
    while is_in_vain() && *table.repair.joins_rest_until.lock() > Some(Instant::now()) {
        sleep(LOOK_FOR_ROOM).await;
    }
    let began = Instant::now();
    let (state, views) = table.replica.freeze(&partitions).await;
    let mut earlier: BTreeMap<PartitionId, _> =
        views.into_iter().flatten().map(|view| (view.partition, view)).collect();
    let pulls = open(table, state, source, orders).await.inspect_err(|_| table.repair.paces.failed(source))?;
    let surveys = pulls.into_iter().map(move |(order, mut pull)| {
        let earlier = earlier.remove(&order.partition_epoch.partition);
        async move { (order, pull.survey(earlier).await, pull) }
    });
    let surveyed: Vec<_> = stream::iter(surveys).buffered(MAX_WALKS.get()).collect().await;
    let (mut walks, mut kept_orders) = (Vec::with_capacity(surveyed.len()), Vec::new());
    for (order, survey, pull) in surveyed {
        let is_repair = matches!(order.mode, Mode::Merge);
        if let Some(survey) = survey.as_ref().ok().filter(|_| is_repair) {
            table.repair.late.found(order.partition_epoch.partition, began, survey.missing, survey.age);
        }
        let waits = |is_behind| is_repair && table.waits_for(source, order.partition_epoch.partition, is_behind);
        if let Some(survey) = survey.ok().filter(|survey| !waits(survey.source_is_behind)) {
            table.repair.backlog.lacks(order.partition_epoch.partition, survey.missing);
            walks.push((survey.missing, is_repair, pull));
            kept_orders.push(order);
        }
    }
    let repairs = || walks.iter().filter(|walk| walk.1).map(|(missing, _, pull)| (*missing, pull));
    if let Some(factor) = overwrites::factor(repairs().collect()).await {
        for (missing, pull) in repairs() {
            table.repair.backlog.expects(pull.terms.partition_epoch.partition, (missing as f64 * factor) as u64);
        }
    }
    let pulls = kept_orders.into_iter().zip(walks.iter().map(|walk| &walk.2)).collect();
    Box::pin(prefetch(table, source, pulls, helpers)).await;
    walks.sort_by_key(|&(missing, ..)| missing);

    let heavy_turns = &Semaphore::new(MAX_HEAVY_WALKS.get());
    let walks = walks.into_iter().map(|(missing, is_repair, pull)| async move {
        let partition = pull.terms.partition_epoch.partition;
        let _turn = if missing >= HEAVY.count() { heavy_turns.acquire().await.ok() } else { None };
        let claim = if is_repair && pull.differs() {
            Some(table.repair.claim(partition, source, missing >= HEAVY.count()).await?)
        } else {
            None
        };
        let outcome = pull.run(claim.as_ref()).await;
        if matches!(outcome, Err(PullError::Source(_) | PullError::Inconsistent)) {
            table.repair.paces.failed(source);
        }
        outcome
            .inspect_err(|error| tracing::debug!(?source, partition = partition.0, "a pull broke off: {error}"))
            .ok()?;
        table.caught_up(partition, began);
        Some(pull)
    });
    let walks: Vec<_> = walks.collect();
    let finished: Vec<_> =
        stream::iter(walks).buffer_unordered(MAX_WALKS.get()).filter_map(std::future::ready).collect().await;
    if is_in_vain() && finished.len() < orders.len() {
        let mut until = table.repair.joins_rest_until.lock();
        *until = until.max(Some(Instant::now() + began.elapsed() * FULL_NODES_REST));
    }
    Ok(finished)
}

/// The pulls' terms are those of `state`, so they fail if the replica has forgotten anything since.
pub(super) async fn open(
    table: &Arc<Table>,
    state: Arc<State>,
    source: NodeId,
    orders: &[PullOrder],
) -> Result<Vec<(PullOrder, Pull)>, PullError> {
    let wanted = |order: &PullOrder| {
        let (partition, own) = (order.partition_epoch.partition, state.partition(order.partition_epoch.partition));
        let incarnation = order.announces.then(|| own.incarnation(state.id));
        let root = table.replica.tree(partition)?.root();
        Some((
            *order,
            SnapshotRequest {
                partition_epoch: order.partition_epoch,
                root,
                cleared: own.watermarks.cleared.time,
                incarnation,
            },
        ))
    };
    let (orders, requests): (Vec<PullOrder>, Vec<SnapshotRequest>) = orders.iter().filter_map(wanted).unzip();
    if requests.is_empty() {
        return Ok(Vec::new());
    }
    let joins = |order: &PullOrder| {
        order.announces || (!matches!(order.mode, Mode::Merge) && rule("learner_keeps_its_snapshots"))
    };
    let call = Open { requests, is_for_join: orders.iter().any(joins) };
    let opened = table.peers.call_as(orders[0].mode.class(table, source), source, &call).await?;
    let source_views = opened.source_views.unpack().ok_or(PullError::Inconsistent)?;
    let pulls = orders.into_iter().zip(source_views).filter_map(|(order, source_view)| {
        let (source_view, partition_epoch) = (source_view?, order.partition_epoch);
        let index = state.placement(partition_epoch.partition)?.voters().position(|node| node == source)?;
        let source_incarnation = *source_view.status.incarnations.get(index)?;
        let own_incarnation = state.partition(partition_epoch.partition).incarnation(state.id);
        let terms = Terms { partition_epoch, own_incarnation, source, source_incarnation };
        Some((order, Pull::new(table.clone(), terms, order.mode, opened.snapshot, source_view)?))
    });
    Ok(pulls.collect())
}
