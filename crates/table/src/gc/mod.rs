//! Raising closed watermarks, and purging the tombstones that all three resolved watermarks have passed.
//!
//! Resolved watermarks rise in anti-entropy sessions. The delay here only decides how long a gateway may be frozen
//! before its write is refused. Nothing is safe or unsafe because of it.

mod expiry_markers;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{
    Key, NodeId, PartitionId, Watermark, Watermarks, mutant,
    mutation::{reached, rule},
};
use futures::{StreamExt, future::try_join_all, stream};
use tokio::time::sleep;

use self::expiry_markers::convert_expiry_markers;
use crate::{
    Table,
    recovery::sources::find_sources,
    repair::{ENTRIES_PER_CHANGE, calls::AskStatus, pull::PullError},
    replica::{State, Txn, calls::PartitionEpoch, index},
};

/// Pairs of replicas that are asked for their announcements at once.
const MAX_STATUS_CALLS: usize = 32;

/// In microseconds. However short the delay, a closed watermark stays this far behind, so that an ordinary write is
/// never refused.
const LEAST_LAG: u64 = 3_000_000;
/// Resolved watermarks that rise are less than this many collection delays old.
const USUAL_LAG: u64 = 4;

/// What the three replicas of a partition had announced, early in a round.
struct Announcements {
    partition_epoch: PartitionEpoch,
    own: Watermarks,
    others: [Watermark; 2],
}

/// Once in each collection delay, enforces the closed watermark that all replicas announced in the last round, and
/// announces the next.
///
/// Rounds fall on multiples of the delay in the cluster's time. So replicas raise the same closed watermarks at the
/// same moment, and one anti-entropy session serves them all.
pub(super) async fn raise_closed_watermarks(table: Arc<Table>) {
    let delay = delay_in_micros(&table);
    loop {
        sleep(Duration::from_micros(delay / 8)).await;
        let mut heard = hear_announcements(&table).await;
        let shortest = delay - delay / 4;
        let wait = shortest + (delay - table.peers.now().micros().saturating_add(shortest) % delay) % delay;
        sleep(Duration::from_micros(wait)).await;

        // The stamp clock may have run slow, or jumped. What is announced should not lie ahead of it.
        let now = table.peers.now().micros().saturating_add(delay / 8);
        sleep(Duration::from_micros((now - now % delay).saturating_sub(table.peers.now().micros()))).await;
        // The watermarks stand still while a replica is away. Then the cluster's time is also a median of at least
        // three.
        let state = table.replica.state();
        heard.retain(|Announcements { partition_epoch, .. }| {
            others_if_up(&table, &state, partition_epoch.partition).is_some()
        });
        let raise = move |txn: &mut Txn| {
            for Announcements { partition_epoch, own, others } in heard {
                let enforced = own.enforceable(others).time.saturating_sub(LEAST_LAG.saturating_sub(delay));
                let next = own.next_announcement(others, now - now % delay, delay / 2);
                if txn
                    .state()
                    .whole_partition_epoch(partition_epoch.partition)
                    .is_some_and(|held| held.since == partition_epoch.since)
                {
                    txn.change_partition(partition_epoch.partition, |state| {
                        state.watermarks.raise_closed_watermark(Watermark::at(enforced), next)
                    });
                }
            }
        };
        if let Err(refusal) = table.replica.update(Vec::new(), raise).await {
            tracing::debug!("cannot raise the closed watermarks in this round: {refusal}");
        }
    }
}

impl Table {
    /// The resolved watermark at which a quorum of the partition has stood still for long, although all owners answer.
    /// `None` while a bucket is moving there: a key that has no entry may then still have one in its old shard.
    pub async fn stalled_watermark(&self, partition: PartitionId) -> Option<Watermark> {
        let placement = self.layout()?.placement(partition)?.clone();
        let call = &AskStatus(vec![PartitionEpoch { partition, since: placement.since }]);
        let owners = Some(placement.owners()).filter(|owners| owners.iter().all(|&node| self.peers.is_up(node)))?;
        let replies = try_join_all(owners.map(|node| self.peers.call(node, call))).await.ok()?;
        let statuses: Vec<_> = replies.into_iter().flatten().flatten().collect();
        if statuses.len() < 2 || statuses.iter().any(|it| it.is_held) && rule("held_watermark_is_not_stalled") {
            return None;
        }
        let mut resolved: Vec<_> = statuses.iter().map(|status| status.watermarks.resolved).collect();
        resolved.resize(owners.len(), Watermark::default());
        resolved.sort_unstable();
        // In a move, the quorum of the new replicas may need the lowest.
        let of_quorum = resolved[usize::from(placement.old.is_none())];
        let usual_lag = delay_in_micros(self).saturating_mul(USUAL_LAG).saturating_add(LEAST_LAG);
        (self.peers.now().micros().saturating_sub(of_quorum.time) > usual_lag).then_some(of_quorum)
    }
}

fn others_if_up(table: &Table, state: &State, partition: PartitionId) -> Option<[NodeId; 2]> {
    state.other_settled_replicas(partition).filter(|two| two.iter().all(|&node| table.peers.is_up(node)))
}

/// Leaves out the partitions of which a replica does not answer, or has a hold.
async fn hear_announcements(table: &Arc<Table>) -> Vec<Announcements> {
    let state = &table.replica.state();
    let mut by_others = BTreeMap::<[NodeId; 2], Vec<PartitionEpoch>>::new();
    for (partition, placement) in state.own_partitions() {
        if let Some(others) = others_if_up(table, state, partition)
            && !table.replica.is_held(partition).await
        {
            by_others.entry(others).or_default().push(PartitionEpoch { partition, since: placement.since });
        }
    }
    let ask = |(others, partition_epochs): ([NodeId; 2], Vec<PartitionEpoch>)| async move {
        let standings = find_sources(table, others.into(), &partition_epochs).await;
        let heard = partition_epochs.into_iter().zip(standings).filter_map(|(partition_epoch, standings)| {
            let [(_, first), (_, second)] = &standings[..] else { return None };
            let others = [first.watermarks.announced, second.watermarks.announced];
            let own = state.partition(partition_epoch.partition).watermarks;
            (!first.is_held && !second.is_held).then_some(Announcements { partition_epoch, own, others })
        });
        heard.collect::<Vec<_>>()
    };
    stream::iter(by_others).map(ask).buffer_unordered(MAX_STATUS_CALLS).concat().await
}

/// The cleared watermark up to which each partition has been purged since the start.
#[derive(Default)]
pub(super) struct Purged(BTreeMap<PartitionId, Watermark>);

impl Purged {
    pub(super) async fn catch_up(&mut self, table: &Arc<Table>) {
        let state = table.replica.state();
        for (partition, _) in state.own_partitions() {
            let cleared = state.partition(partition).watermarks.cleared;
            mutant! { let cleared = crate::mutants::cleared_by_timer(table).unwrap_or(cleared); }
            if self.0.get(&partition) != Some(&cleared) && purge(table, partition, cleared).await.is_ok() {
                self.0.insert(partition, cleared);
            }
        }
    }
}

fn delay_in_micros(table: &Table) -> u64 {
    u64::try_from(table.settings.collection_delay.as_micros()).unwrap_or(u64::MAX).clamp(1, u64::MAX / 4)
}

async fn purge(table: &Arc<Table>, partition: PartitionId, cleared: Watermark) -> Result<(), PullError> {
    convert_expiry_markers(table, partition).await?;
    let next = |from: u64| table.replica.tree(partition)?.next_to_purge(from, cleared.time);
    let (rows, mut span, mut keys) = (table.replica.store.background(), next(0), Vec::new());
    while let Some(leaf) = span {
        keys.extend(index::mortal_keys(&*rows, partition, leaf).await?);
        span = leaf.last.checked_add(1).and_then(next);
        while keys.len() >= ENTRIES_PER_CHANGE.get() || span.is_none() && !keys.is_empty() {
            let some = keys.split_off(keys.len().saturating_sub(ENTRIES_PER_CHANGE.get()));
            let named = some.clone();
            let remove = move |txn: &mut Txn| remove_cleared(txn, partition, cleared, some);
            let purged = table.update_in_background(named, remove).await??;
            if purged > 0 {
                reached("purged");
                table.repair.backlog.purged(purged);
            }
        }
    }
    Ok(table.drop_needless_displaced(partition).await?)
}

/// Returns how many of the keys held a tombstone at or below `cleared`.
fn remove_cleared(
    txn: &mut Txn,
    partition: PartitionId,
    cleared: Watermark,
    mut keys: Vec<Key>,
) -> Result<u64, PullError> {
    if txn.state().partition(partition).watermarks.cleared < cleared && rule("purge_on_proof_alone") {
        return Err(PullError::Overtaken);
    }
    keys.retain(|key| !txn.state().hides(key));
    keys.retain(|key| txn.held(key).is_some_and(|held| key.kind().is_mortal(held.version()) && held.stamp <= cleared));
    keys.iter().for_each(|key| txn.replace(key, None));
    Ok(keys.len() as u64)
}

pub(crate) const HOUSEKEEPING_PAUSE: Duration = Duration::from_secs(2);

/// Builds the Merkle trees. Then, whenever something has changed, it purges tombstones and splits overgrown leaves.
pub(crate) async fn keep_house(table: Arc<Table>) {
    for unreadable in table.replica.load_trees(table.partitions()).await {
        table.ask_for_rebuild(unreadable);
    }
    let (mut purged, mut seen) = (Purged::default(), None);
    loop {
        let position = Some(table.replica.position());
        if std::mem::replace(&mut seen, position) != position {
            table.replica.split_overgrown_leaves().await;
            purged.catch_up(&table).await;
        }
        sleep(HOUSEKEEPING_PAUSE.min(table.settings.collection_delay / 2)).await;
    }
}
