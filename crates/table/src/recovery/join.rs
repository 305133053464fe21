//! Joining a partition: with an empty or old disk, or as the learner of a move.
//!
//! Invariant: a replica that may have forgotten something counts in no quorum and serves no pull. It takes a new
//! incarnation, merges two sources, and takes over their watermarks. Then it counts, except in the damaged ranges that
//! it opens where a source was damaged, and at whatever it holds that neither source does.
//!
//! A learner has forgotten nothing, so it counts as soon as it has the old replicas' closed watermark and seals,
//! and pulls afterwards. If its move is redirected it keeps what it has, and pulls only the difference.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::{
    Entry, Epoch, Key, Kind, NodeId, PartitionId, Seal, Stamp, Watermarks,
    damage::ALL_NAMES,
    mutation::{Limit, rule},
    ranges::{Ranges, only},
    tree::{Item, Span},
};
use cobble_peers::{Result, rpc::Refusal};
use futures::{
    FutureExt,
    future::{join_all, select_ok},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    settling::Settling,
    sources::{ENQUIRY_LIMIT, are_two_sound, find_sources, owners_of, until_outpaced},
};
use crate::{
    Table,
    repair::{
        ENTRIES_PER_CHANGE, PAGE_BYTES,
        calls::ReplicaStatus,
        pull::{Mode, Pull, PullError, Surplus},
        round::{PullOrder, pull_all},
    },
    replica::{
        State, SyncPriority, Txn,
        calls::{At, PartitionEpoch, Range},
        index::{self, Entries},
        rows,
    },
};

/// Partitions that join together, and so begin to count together.
const GROUP: Limit = Limit::new(256, 3);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Joins {
    running: Mutex<BTreeSet<(PartitionId, Epoch)>>,
    pub(super) settling: Settling,
}

impl State {
    /// Where an operator has accepted a loss, the number of sources that will do instead of two.
    fn forced_sources(&self, partition: PartitionId) -> Option<usize> {
        self.acceptance(partition)?.sources
    }
}

/// One partition's join.
struct Join {
    partition_epoch: PartitionEpoch,
    /// The peers that can be sources, with what each said.
    sources: Vec<(NodeId, ReplicaStatus)>,
    forgot: bool,
    /// Whether it holds only what a source has held under this placement.
    has_mirrored: bool,
    /// Those of the shards that buckets have left or fenced, for a learner to take before it votes.
    seals: Vec<(Key, Entry)>,
    /// Of the sources that have been pulled so far: their watermarks, their damage, and what none of them held.
    watermarks: Watermarks,
    damaged_ranges: Ranges,
    strays: Option<BTreeSet<Item>>,
    outranked: Vec<(Key, Stamp)>,
}

impl Join {
    fn note(&mut self, Pull { status, damage, surplus, .. }: Pull) {
        self.watermarks.inherit(&status.watermarks);
        self.damaged_ranges.extend(damage.names.iter().filter(|_| rule("join_inherits_damaged_ranges")));
        let Surplus { extras, outranked } = surplus.into_inner();
        self.outranked.extend(outranked);
        self.strays = Some(self.strays.as_ref().map_or_else(|| extras.clone(), |earlier| earlier & &extras));
    }

    /// Marks as damaged the names at which a source's version was not taken, because a later one or an edit stood in
    /// its way and was then dropped.
    async fn hide_missed(&mut self, table: &Table) -> Result<(), DiskError> {
        let (_, rows) = table.replica.unguarded_snapshot().await;
        for some in self.outranked.chunks(ENTRIES_PER_CHANGE.get()) {
            let held = rows::heads(&*rows, some.iter().map(|(key, _)| key)).await?;
            let missed =
                some.iter().zip(held).filter(|((_, stamp), held)| held.as_ref().is_none_or(|it| it.stamp < *stamp));
            self.damaged_ranges.extend(
                missed.map(|((key, _), _)| only(&key.name)).filter(|_| rule("join_misses_nothing_behind_a_stray")),
            );
        }
        Ok(())
    }

    /// Marks as damaged the **strays**: versions that this disk holds and no source does. An old disk may hold one that
    /// was never acknowledged, and that a resolved watermark is about to pass.
    async fn hide_strays(&mut self, table: &Table) -> Result<(), DiskError> {
        let (partition, strays) = (self.partition_epoch.partition, self.strays.take().unwrap_or_default());
        let (state, rows) = table.replica.unguarded_snapshot().await;
        for time in BTreeSet::from_iter(strays.iter().map(|item| item.time)) {
            let mut entries = Entries::new(partition, Span::at(time));
            while entries.bookmark().is_some() {
                let page = entries.page(&*rows, PAGE_BYTES.get()).await?.into_iter();
                let found = page.filter(|(key, entry)| strays.contains(&index::item(key, entry.stamp, entry.head())));
                self.damaged_ranges.extend(found.map(|(key, _)| only(&key.name)));
            }
            self.damaged_ranges.extend(entries.unreadable.iter().map(|(key, _)| only(&key.name)));
        }
        // They were not compared.
        self.damaged_ranges.extend(state.partition(partition).damage.lost_bodies.iter().map(|name| only(name)));
        Ok(())
    }
}

pub(crate) async fn run(table: Arc<Table>) {
    loop {
        let mut changes = table.replica.changes();
        let state = changes.borrow_and_update().clone();
        let waiting = state.is_sound() && start_joins(&table, &state);
        drop(state);
        if waiting {
            // A newer layout must not wait, since writes may need its learners.
            let epoch = table.epoch();
            let _ =
                timeout(RETRY_PAUSE, async { changes.wait_for(|state| state.epoch() != epoch).await.is_ok() }).await;
        } else if changes.changed().await.is_err() {
            return;
        }
    }
}

/// Returns whether any partition has yet to join.
fn start_joins(table: &Arc<Table>, state: &State) -> bool {
    let mut by_candidates = BTreeMap::<Vec<NodeId>, Vec<PartitionEpoch>>::new();
    let mut waiting = false;
    for (partition, placement) in state.own_partitions().filter(|&(partition, _)| !state.has_joined(partition)) {
        waiting = true;
        // Until a move has finished, the old replicas alone are sure to hold the whole history.
        let mut candidates = placement.owners().to_vec();
        candidates.retain(|&node| node != state.id && !table.peers.is_away(node));
        candidates.sort_unstable();
        let may_start = candidates.len() >= state.forced_sources(partition).unwrap_or(2);
        if may_start && table.joins.running.lock().insert((partition, placement.since)) {
            by_candidates.entry(candidates).or_default().push(PartitionEpoch { partition, since: placement.since });
        }
    }
    for (candidates, partition_epochs) in by_candidates {
        for partition_epochs in partition_epochs.chunks(GROUP.get()) {
            let (table, candidates, partition_epochs) = (table.clone(), candidates.clone(), partition_epochs.to_vec());
            table.clone().peers.spawn(async move {
                if let Err(error) = join_group(&table, candidates, &partition_epochs).await {
                    tracing::debug!("a join broke off: {error}");
                    sleep(RETRY_PAUSE).await;
                }
                let mut running = table.joins.running.lock();
                for partition_epoch in partition_epochs {
                    running.remove(&(partition_epoch.partition, partition_epoch.since));
                }
            });
        }
    }
    waiting
}

async fn join_group(
    table: &Arc<Table>,
    candidates: Vec<NodeId>,
    partition_epochs: &[PartitionEpoch],
) -> Result<(), PullError> {
    let began = Instant::now();
    let mut joins = enquire(table, candidates, partition_epochs).await;
    let state = table.replica.state();
    joins.retain(|join| join.sources.len() >= state.forced_sources(join.partition_epoch.partition).unwrap_or(2));
    // A folder that is only a copy has a way to vote without taking on its sources' damage.
    joins.retain(|Join { partition_epoch: PartitionEpoch { partition, .. }, sources, .. }| {
        let has_choice = state.partition(*partition).may_be_whole && state.forced_sources(*partition).is_none();
        !(has_choice && sources.iter().any(|(_, status)| status.is_damaged) && rule("copy_inherits_no_damage"))
    });
    prune_before_returning(table, &mut joins).await;
    let joins = join_all(joins.into_iter().map(|join| with_seals(table, join))).await.into_iter().flatten().collect();
    let mut by_sources = BTreeMap::<Vec<NodeId>, Vec<Join>>::new();
    for join in prepare(table, joins).await? {
        by_sources.entry(join.sources.iter().map(|&(node, _)| node).collect()).or_default().push(join);
    }
    while !table.replica.has_trees() {
        sleep(RETRY_PAUSE).await;
    }
    let entering = began.elapsed();
    for (sources, joins) in by_sources {
        let (partitions, kept) = (joins.len(), joins.iter().filter(|join| join.has_mirrored).count());
        pull_and_finish(table, &sources, joins).await?;
        tracing::debug!(partitions, kept, ?entering, took = ?began.elapsed(), "a join has pulled");
    }
    Ok(())
}

async fn prune_before_returning(table: &Arc<Table>, joins: &mut Vec<Join>) {
    let state = table.replica.state();
    let partitions = joins.iter().map(|join| join.partition_epoch.partition);
    let held = BTreeSet::from_iter(
        partitions.filter(|&it| table.replica.holds_any(it) && rule("returning_node_keeps_its_entries")),
    );
    let returns = |Join { partition_epoch, sources, .. }: &Join| {
        held.contains(&partition_epoch.partition) && state.may_mirror(*partition_epoch) && are_two_sound(sources)
    };
    let returning = joins.iter().filter(|join| returns(join)).map(|join| (join.partition_epoch, &join.sources[..]));
    let entering = table.prune(returning.collect()).await;
    joins.retain_mut(|join| {
        let is_pruned = entering.get(&join.partition_epoch.partition);
        join.has_mirrored = is_pruned == Some(&true);
        is_pruned.is_some() || !returns(join)
    });
}

async fn enquire(table: &Arc<Table>, candidates: Vec<NodeId>, partition_epochs: &[PartitionEpoch]) -> Vec<Join> {
    let sources = find_sources(table, candidates, partition_epochs).await;
    let join = |(&partition_epoch, sources): (&PartitionEpoch, _)| Join {
        partition_epoch,
        sources,
        forgot: false,
        has_mirrored: false,
        seals: Vec::new(),
        watermarks: Watermarks::default(),
        damaged_ranges: Ranges::default(),
        strays: None,
        outranked: Vec::new(),
    };
    partition_epochs.iter().zip(sources).map(join).collect()
}

/// A shard that all three old replicas have frozen or fenced must never take another such write. So one source's seals
/// are enough.
async fn with_seals(table: &Arc<Table>, mut join: Join) -> Option<Join> {
    let (partition_epoch, state) = (join.partition_epoch, table.replica.state());
    let is_learner = state.placement(partition_epoch.partition)?.learners().any(|node| node == state.id);
    if is_learner && join.sources.iter().any(|(_, status)| status.has_left_shards) && rule("learner_takes_seals") {
        let sources = join.sources.iter();
        let listings: Vec<_> = sources.map(|&(source, _)| seals_of(table, source, partition_epoch).boxed()).collect();
        // Writes may be waiting for the learner, so it does not wait for a source that is silent or damaged.
        join.seals = select_ok(listings).await.ok()?.0;
    }
    Some(join)
}

async fn seals_of(
    table: &Arc<Table>,
    source: NodeId,
    partition_epoch: PartitionEpoch,
) -> Result<Vec<(Key, Entry)>, ()> {
    let prefix = Bytes::from_static(&[Kind::SEAL.0]);
    let (mut seals, mut next) = (Vec::new(), Some(prefix.clone()));
    while let Some(from) = next {
        let range =
            At(partition_epoch, Range { prefix: prefix.clone(), from, delimiter: None, limit: u32::MAX, seal: None });
        let page = timeout(ENQUIRY_LIMIT, table.peers.call(source, &range)).await.map_err(drop)?.map_err(drop)?.answer;
        let key = |suffix: &[u8]| Key::new(partition_epoch.partition, Kind::SEAL, &[suffix]);
        seals.extend(page.rows.iter().map(|row| (key(&row.suffix), Entry::seal(Seal::of(row.stamp)))));
        next = page.cut;
    }
    Ok(seals)
}

/// Takes the sources' closed watermark, and a new incarnation where one is needed. Returns the joins that are still
/// wanted.
async fn prepare(table: &Arc<Table>, mut joins: Vec<Join>) -> Result<Vec<Join>, Refusal> {
    let (owner, keys) =
        (table.clone(), joins.iter().flat_map(|join| &join.seals).map(|(key, _)| key.clone()).collect());
    let prepare = move |txn: &mut Txn| {
        joins.retain_mut(|join| {
            let (id, PartitionEpoch { partition, since }) = (txn.state().id, join.partition_epoch);
            let Some(placement) = txn.state().placement(partition).filter(|placement| placement.since == since) else {
                return false;
            };
            if txn.state().has_joined(partition) {
                return false;
            }
            let voters: Vec<NodeId> = placement.voters().collect();
            let enters =
                placement.learners().any(|node| node == id) && txn.state().partition(partition).entered != since;
            // What a learner holds from an earlier time may have been deleted and purged since. But if the sources have
            // lost something it may be the last copy of a write, so the learner then keeps it, and joins as an old disk
            // does.
            let has_old_entries = enters && !join.has_mirrored && owner.replica.holds_any(partition);
            let has_loss = !are_two_sound(&join.sources) || !txn.state().partition(partition).accepted_loss.is_empty();
            let keeps_them = has_old_entries && has_loss && rule("learner_erases_only_what_two_hold");
            if has_old_entries && !keeps_them {
                txn.erase_entries(partition);
            }
            // A join takes from a whole copy only what it has replaced. So that can still count as it is, should a source be lost.
            let stays_whole = txn.state().partition(partition).may_be_whole
                && txn.state().placement(partition).is_some_and(|it| it.owners().contains(&id))
                && txn.state().forced_sources(partition).is_none()
                && rule("joining_copy_stays_whole");
            std::mem::take(&mut join.seals).iter().filter(|_| enters).for_each(|(key, seal)| txn.merge(key, seal));
            txn.change_partition(partition, |state| {
                if enters {
                    (state.watermarks, state.entered) = (Watermarks::default(), since);
                }
                for (_, ReplicaStatus { watermarks, incarnations, .. }) in &join.sources {
                    if rule("learner_takes_closed_watermark") || !enters {
                        state.watermarks.inherit(&Watermarks {
                            announced: watermarks.announced,
                            closed: watermarks.closed,
                            ..Watermarks::default()
                        });
                    }
                    voters.iter().zip(incarnations).for_each(|(&node, &heard)| state.hear_incarnation(node, heard));
                }
                state.joining |= keeps_them;
                join.forgot = state.joining;
                if state.joining {
                    state.begin_joining(id);
                    state.may_be_whole = stays_whole;
                    // An heir counts as it is. Any other takes over its sources' watermarks when it has their entries.
                    if !join.sources.is_empty() && !stays_whole {
                        state.watermarks.resolved = Default::default();
                    }
                }
            });
            true
        });
        joins
    };
    table.replica.update_unguarded(SyncPriority::Now, keys, prepare).await
}

async fn pull_and_finish(table: &Arc<Table>, sources: &[NodeId], joins: Vec<Join>) -> Result<(), PullError> {
    let before = table.replica.state();
    let mut pulled: BTreeMap<PartitionId, Join> =
        joins.into_iter().map(|join| (join.partition_epoch.partition, join)).collect();
    let sources = if rule("join_from_both") { sources } else { &sources[..sources.len().min(1)] };
    for (rank, &source) in sources.iter().enumerate() {
        let order = |join: &Join| PullOrder {
            partition_epoch: join.partition_epoch,
            mode: Mode::Join { earlier_resolved_watermark: join.watermarks.resolved },
            announces: join.forgot,
        };
        let orders: Vec<PullOrder> = pulled.values().map(order).collect();
        // An old disk's strays are what neither of its two sources holds, so it takes nothing from a third.
        let has_forgotten = pulled.values().any(|join| join.forgot);
        let mut helpers = if has_forgotten { sources.to_vec() } else { owners_of(table, &orders) };
        helpers.retain(|node| !sources[..=rank].contains(node) && sources.len() > 1);
        let pulls = tokio::select! {
            biased;
            pulls = pull_all(table, source, &orders, &helpers) => pulls?,
            () = table.until_away(source) => return Ok(()),
            () = until_outpaced(table, source, rank, orders.first().map(|it| it.partition_epoch)) => return Ok(()),
        };
        let advance = |pull: Pull| {
            let mut join = pulled.remove(&pull.terms.partition_epoch.partition)?;
            join.note(pull);
            Some((join.partition_epoch.partition, join))
        };
        pulled = pulls.into_iter().filter_map(advance).collect();
    }
    // A learner whose source was found damaged only after it was chosen chooses again.
    pulled.retain(|_, join| {
        join.forgot || join.damaged_ranges.is_empty() || join.sources.iter().any(|(_, it)| it.is_damaged)
    });
    for join in pulled.values_mut() {
        join.hide_missed(table).await?;
        // After an accepted loss, strays may be all that is left.
        let is_forced =
            sources.len() < 2 || before.partition(join.partition_epoch.partition).accepted_loss == ALL_NAMES.into();
        if join.forgot && !is_forced && rule("join_keeps_no_strays") {
            join.hide_strays(table).await?;
        }
        if join.forgot {
            table.drop_displaced(join.partition_epoch.partition, join.damaged_ranges.clone()).await?;
        }
    }

    table
        .repair
        .backlog
        .refilled(pulled.values().filter(|join| join.forgot).map(|join| join.partition_epoch.partition));
    for (&partition, join) in &pulled {
        if join.forgot {
            table.observer.partition_refilled(partition);
        } else if rule("learner_owes_a_count_before_it_has_joined") {
            table.observer.partition_taken_over(partition);
        }
    }
    let (ended, now) = (Vec::from_iter(pulled.keys().copied()), Instant::now());
    table.joins.settling.begin(&ended, now);
    let finish = move |txn: &mut Txn| {
        let id = txn.state().id;
        for (partition, join) in pulled {
            let unchanged =
                txn.state().placement(partition).is_some_and(|placement| placement.since == join.partition_epoch.since)
                    && txn.state().partition(partition).incarnation(id) == before.partition(partition).incarnation(id)
                    && txn.state().partition(partition).joining == join.forgot;
            if unchanged {
                txn.change_partition(partition, |state| {
                    state.watermarks.inherit(&join.watermarks);
                    (state.joining, state.may_be_whole, state.joined) = (false, false, join.partition_epoch.since);
                });
                txn.open_damaged_ranges(partition, &join.damaged_ranges);
                txn.change_acceptance(partition, |acceptance| acceptance.sources = None);
            }
        }
    };
    table.replica.update(Vec::new(), finish).await?;
    table.resyncing.news.notify_one();
    ended.into_iter().filter(|&it| table.copies.has_begun(it)).for_each(|it| table.settle_early(it, now));
    Ok(())
}
