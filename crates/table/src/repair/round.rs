//! Pulling many partitions from one source, through one snapshot.

use std::{collections::BTreeMap, sync::Arc};

use cobble_model::{NodeId, PartitionId, probe::rule};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, Semaphore};

use super::{
    calls::{Open, Wish},
    pull::{Mode, Pull, PullError, Terms},
};
use crate::{Table, replica::calls::Seat};

/// Partitions in one snapshot. Their outlines, of some 300 bytes each, must fit in one message.
pub(super) const MAX_PARTITIONS: usize = 4096;
/// Partitions that are walked at once, so that many small differences share their round trips.
const MAX_WALKS: usize = 256;
/// A partition that lacks this many entries is heavy. Only a few heavy ones are pulled from one source at a time, which
/// leaves the others to the second source if its line is the faster.
const HEAVY: u64 = 1024;
const MAX_HEAVY_WALKS: usize = 4;

/// One partition to pull.
#[derive(Clone, Copy)]
pub(crate) struct Order {
    pub seat: Seat,
    pub mode: Mode,
    /// Whether the source must first learn this replica's incarnation.
    pub announces: bool,
}

/// The partitions that are being repaired, so that no entry is fetched from both peers.
#[derive(Default)]
pub(super) struct Claims(Mutex<BTreeMap<PartitionId, Arc<tokio::sync::Mutex<()>>>>);

impl Claims {
    fn claim(&self, partition: PartitionId) -> Arc<tokio::sync::Mutex<()>> {
        if rule("one_source_at_a_time") { self.0.lock().entry(partition).or_default().clone() } else { Arc::default() }
    }

    pub(super) fn try_take(&self, partition: PartitionId) -> Option<OwnedMutexGuard<()>> {
        self.claim(partition).try_lock_owned().ok()
    }

    /// It is not worth waiting for a heavy partition, since there are others to get on with.
    async fn take(&self, partition: PartitionId, is_heavy: bool) -> Option<OwnedMutexGuard<()>> {
        if is_heavy { self.try_take(partition) } else { Some(self.claim(partition).lock_owned().await) }
    }
}

/// Returns the pulls that were finished. The others failed or were put off, and are for the caller to try again.
pub(crate) async fn pull_all(table: &Arc<Table>, source: NodeId, orders: &[Order]) -> Result<Vec<Pull>, PullError> {
    let partitions: Vec<PartitionId> = orders.iter().map(|order| order.seat.partition).collect();
    let (_, views) = table.replica.freeze(&partitions).await;
    let mut earlier: BTreeMap<PartitionId, _> =
        views.into_iter().flatten().map(|view| (view.partition, view)).collect();
    let pulls = open(table, source, orders).await?;
    let surveys = pulls.into_iter().map(move |(order, pull)| {
        let earlier = earlier.remove(&order.seat.partition);
        async move { (order, pull.survey(earlier).await, pull) }
    });
    let surveyed: Vec<_> = stream::iter(surveys).buffered(MAX_WALKS).collect().await;
    let mut walks = Vec::with_capacity(surveyed.len());
    for (order, survey, pull) in surveyed {
        let is_repair = matches!(order.mode, Mode::Merge);
        if let Some(survey) = survey.ok().filter(|survey| !(is_repair && survey.source_is_behind)) {
            table.repair.backlog.lacks(order.seat.partition, survey.missing);
            walks.push((survey.missing, is_repair, pull));
        }
    }
    walks.sort_by_key(|&(missing, ..)| missing);

    let heavy_turns = &Semaphore::new(MAX_HEAVY_WALKS);
    let walks = walks.into_iter().map(|(missing, is_repair, pull)| async move {
        let partition = pull.terms.seat.partition;
        let _turn = if missing >= HEAVY { heavy_turns.acquire().await.ok() } else { None };
        let _claim = if is_repair && pull.differs() {
            Some(table.repair.claims.take(partition, missing >= HEAVY).await?)
        } else {
            None
        };
        let outcome = pull.run().await;
        outcome
            .inspect_err(|error| tracing::debug!(?source, partition = partition.0, "a pull broke off: {error}"))
            .ok()?;
        table.repair.backlog.caught_up(partition);
        Some(pull)
    });
    let walks: Vec<_> = walks.collect();
    Ok(stream::iter(walks).buffer_unordered(MAX_WALKS).filter_map(std::future::ready).collect().await)
}

async fn open(table: &Arc<Table>, source: NodeId, orders: &[Order]) -> Result<Vec<(Order, Pull)>, PullError> {
    let state = table.replica.state();
    let wish = |order: &Order| {
        let (partition, own) = (order.seat.partition, state.partition(order.seat.partition));
        let incarnation = order.announces.then(|| own.incarnation(state.id));
        let root = table.replica.tree(partition)?.root();
        Some((*order, Wish { seat: order.seat, root, cleared: own.marks.cleared.time, incarnation }))
    };
    let (orders, wishes): (Vec<Order>, Vec<Wish>) = orders.iter().filter_map(wish).unzip();
    if wishes.is_empty() {
        return Ok(Vec::new());
    }
    let joins =
        |order: &Order| order.announces || (!matches!(order.mode, Mode::Merge) && rule("newcomer_keeps_its_snapshots"));
    let opened = table.peers.call(source, &Open { wishes, is_for_join: orders.iter().any(joins) }).await?;
    let offers = opened.offers.unpack().ok_or(PullError::Inconsistent)?;
    let pulls = orders.into_iter().zip(offers).filter_map(|(order, offer)| {
        let (offer, seat) = (offer?, order.seat);
        let index = state.placement(seat.partition)?.voters().position(|node| node == source)?;
        let source_incarnation = *offer.standing.incarnations.get(index)?;
        let own_incarnation = state.partition(seat.partition).incarnation(state.id);
        let terms = Terms { seat, own_incarnation, source, source_incarnation };
        Some((order, Pull::new(table.clone(), terms, order.mode, opened.snapshot, offer)?))
    });
    Ok(pulls.collect())
}
