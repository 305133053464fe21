//! Resync: restoring a replica's damaged ranges and lost bodies from its peers.
//!
//! Invariant: a damaged range is closed only with the answers of two other replicas that are undamaged there, and that
//! have synced the incarnation with which it was opened. They are a read quorum, so they know of every write that this
//! replica's earlier votes helped to acknowledge, and those votes can complete no other. Only an operator's
//! `accept-loss` asks for less.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{DiskError, Rows};
use cobble_model::{
    Entry, Key, NodeId, PartitionId, Stamp,
    damage::{ALL_NAMES, Copy, newest},
    mutation::{reached, rule},
    ranges::{Ranges, in_two, only},
    verdict::Verdict,
};
use cobble_peers::rpc::Refusal;
use futures::{StreamExt, future::join_all, stream};
use tokio::time::timeout;

use super::{
    Layouts,
    excerpt::{Excerpt, MAX_ITEMS, MAX_RANGES, ReadExcerpt, ReadItems},
    scrub,
};
use crate::{
    Table,
    repair::{
        ENTRIES_PER_CHANGE,
        pull::{PullError, Terms},
    },
    replica::{
        Acceptance, PartitionState, SyncPriority, Txn,
        calls::PartitionEpoch,
        index,
        rows::{self, Head},
    },
};

/// The pause before another try, which doubles while tries restore nothing.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// Partitions that are rebuilt or resynced at once. A rebuild holds a partition's heads in memory.
const AT_ONCE: usize = 4;

impl Table {
    /// How long ago this node last found damaged rows, if it has since it started.
    pub fn since_damaged_rows(&self) -> Option<Duration> {
        self.resyncing.last_found.lock().map(|at| at.elapsed())
    }

    /// The names whose newest version nobody can prove, since two replicas are damaged there.
    pub fn unproven(&self) -> BTreeMap<PartitionId, Ranges> {
        self.resyncing.unproven.lock().clone()
    }

    /// Has these partitions go on, although acknowledged writes may be lost. One that has to join does so from the given
    /// number of sources. The names whose loss is accepted get the newest version that any replica can read.
    pub async fn go_on_after_loss(&self, sources: BTreeMap<PartitionId, usize>) -> Result<(), Refusal> {
        let save = move |txn: &mut Txn| {
            let own = txn.state().own_partitions().filter_map(|(it, _)| Some((it, *sources.get(&it)?)));
            for (partition, sources) in Vec::from_iter(own) {
                let sources = (!txn.state().has_joined(partition)).then_some(sources.min(2));
                let forces_resync = !txn.state().partition(partition).accepted_loss.is_empty();
                txn.change_acceptance(partition, |it| (it.sources, it.forces_resync) = (sources, forces_resync));
            }
        };
        self.replica.update(Vec::new(), save).await.map(|()| self.resyncing.news.notify_one())
    }
}

pub(crate) async fn run(table: Arc<Table>, layouts: Arc<impl Layouts>) {
    let (resyncing, mut pause) = (&table.resyncing, FIRST_PAUSE);
    loop {
        let state = table.replica.state();
        let mut due = resyncing.to_rebuild.lock().clone();
        let is_due = |&it: &PartitionId| table.is_damaged(it) || !state.partition(it).accepted_loss.is_empty();
        due.extend(state.own_partitions().map(|(partition, _)| partition).filter(is_due));
        resyncing.unproven.lock().retain(|partition, _| due.contains(partition));
        let accepted = Vec::from_iter(due.iter().copied().filter(|&it| !state.partition(it).accepted_loss.is_empty()));
        drop(state);

        let is_idle = due.is_empty();
        let tries = stream::iter(due).map(|partition| try_once(&table, &*layouts, partition)).buffer_unordered(AT_ONCE);
        let resynced_some = tries.fold(false, |any, resynced| async move { any || resynced }).await;
        if !accepted.is_empty() {
            let end_all = move |txn: &mut Txn| accepted.into_iter().for_each(|it| end_acceptance(txn, it));
            let _ = table.replica.update(Vec::new(), end_all).await;
        }
        pause = if resynced_some || is_idle { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
        if is_idle { resyncing.news.notified().await } else { tokio::time::sleep(pause).await }
    }
}

/// Returns whether the damage has changed.
async fn try_once(table: &Arc<Table>, layouts: &impl Layouts, partition: PartitionId) -> bool {
    let (resyncing, before) = (&table.resyncing, table.replica.state());
    let rebuilds = resyncing.will_rebuild(partition);
    if rebuilds && fetch_missing(table, partition).await {
        let has_mended = table.replica.rebuild(partition).await;
        if before.partition(partition).damage.salvaged.is_some() && matches!(has_mended, Ok(true)) {
            resyncing.note_found(partition);
        }
        match has_mended {
            Ok(_) if scrub::is_sound(table, partition, 0).await => _ = resyncing.to_rebuild.lock().remove(&partition),
            outcome => tracing::debug!(partition = partition.0, ?outcome, "rows are not rebuilt yet"),
        }
    }
    let unproven = match Resync::new(table, partition) {
        Some(resync) => {
            resync.run(layouts).await.inspect_err(|error| tracing::debug!("resyncing broke off: {error}")).ok()
        }
        None => None,
    };
    let has_changed = before.partition(partition).damage != table.replica.state().partition(partition).damage;
    match unproven {
        Some(names) if !has_changed && !names.is_empty() => _ = resyncing.unproven.lock().insert(partition, names),
        _ => _ = resyncing.unproven.lock().remove(&partition),
    }
    if !table.is_damaged(partition) && (rebuilds || has_changed) {
        tracing::info!(partition = partition.0, "rows are resynced");
    }
    has_changed
}

/// Asks for the entries of which only the item is left. An item names its entry, so any one peer's answer will do.
/// Returns false if it is too early, since no other site has been heard yet.
async fn fetch_missing(table: &Arc<Table>, partition: PartitionId) -> bool {
    let missing = table.replica.missing_items(partition).await.unwrap_or_default();
    let state = table.replica.state();
    if missing.is_empty() || !rule("items_name_what_is_missing") {
        return true;
    }
    let peers: Vec<NodeId> = state.placement(partition).into_iter().flat_map(|at| at.voters()).collect();
    for wanted in missing.chunks(MAX_ITEMS.get()).filter(|_| state.confirmed) {
        let mut found = BTreeMap::new();
        for &peer in peers.iter().filter(|&&peer| peer != state.id && !table.peers.is_away(peer)) {
            let items = wanted.iter().filter(|item| !found.contains_key(*item)).map(|item| (item.time, item.id));
            let call = ReadItems { partition, items: items.collect() };
            let Ok(Ok(entries)) = timeout(LONGEST_PAUSE, table.peers.call(peer, &call)).await else { continue };
            for (key, entry) in entries.into_iter().map(|(name, entry)| (Key { partition, name }, entry)) {
                let item = index::item(&key, entry.stamp, entry.head());
                found.extend(wanted.contains(&item).then_some((item, (key, entry))));
            }
        }
        let is_complete = found.len() == wanted.len();
        let keep = move |txn: &mut Txn| {
            for (key, entry) in found.into_values() {
                if txn.state().hides(&key) {
                    txn.set_row(rows::version_key(&key, entry.stamp), Some(rows::CONTENT.encode(&entry.content)));
                }
            }
        };
        if table.replica.update(Vec::new(), keep).await.is_err() || !is_complete {
            break;
        }
    }
    state.confirmed
}

/// Ends an accepted loss once its damage has been restored, so that it covers no later damage.
fn end_acceptance(txn: &mut Txn, partition: PartitionId) {
    if txn.state().is_whole(partition) {
        let narrow =
            |state: &mut PartitionState| state.accepted_loss = state.accepted_loss.intersection(&state.damage.names());
        txn.change_partition(partition, narrow);
        if txn.state().partition(partition).accepted_loss.is_empty() {
            txn.change_acceptance(partition, Acceptance::stop_forcing);
        }
    }
}

/// One try at one partition.
pub(super) struct Resync<'a> {
    pub table: &'a Arc<Table>,
    pub partition_epoch: PartitionEpoch,
    incarnation: u32,
    damaged_ranges: Ranges,
    /// The lost bodies that lie in no damaged range.
    lost_bodies: Ranges,
    /// The other replicas that hold the partition's history.
    owners: Vec<NodeId>,
    accepted_loss: Ranges,
    is_forced: bool,
}

impl<'a> Resync<'a> {
    fn new(table: &'a Arc<Table>, partition: PartitionId) -> Option<Self> {
        let state = table.replica.state();
        let (partition_epoch, own) = (state.whole_partition_epoch(partition)?, state.partition(partition));
        let owners = state.placement(partition)?.owners().into_iter();
        (!own.damage.is_empty() && own.damage.salvaged.is_none()).then(|| Self {
            table,
            partition_epoch,
            incarnation: own.incarnation(state.id),
            damaged_ranges: own.damage.damaged_ranges.clone(),
            lost_bodies: own.damage.names().without(&own.damage.damaged_ranges),
            owners: owners.filter(|&node| node != state.id).collect(),
            accepted_loss: own.accepted_loss.clone(),
            is_forced: state.acceptance(partition).is_some_and(|it| it.forces_resync),
        })
    }

    /// Restores what it can. Returns the names that waiting will not help: two replicas are damaged there, or gone for
    /// good.
    async fn run(&self, layouts: &impl Layouts) -> Result<Ranges, PullError> {
        let table = self.table;
        let up: Vec<NodeId> = self.owners.iter().copied().filter(|&node| table.peers.is_up(node)).collect();
        // Asking for no names shows the peers' damage, so that nothing is fetched that could not be used.
        let first = self.ask(&up, Ranges::default()).await;
        let peers: Vec<NodeId> = first.iter().map(|(terms, _)| terms.source).collect();
        let silent: Vec<NodeId> = self.owners.iter().copied().filter(|node| !peers.contains(node)).collect();
        let may_force = self.is_forced
            && (silent.iter().all(|&node| table.peers.is_expelled(node)) || !rule("forced_resyncing_hears_everybody"));
        let forced = if may_force { self.accepted_loss.clone() } else { Ranges::default() };
        let decidable = |names: &Ranges, excerpts: &[_]| provable(names, excerpts).union(&names.intersection(&forced));

        let mut wanted = decidable(&self.damaged_ranges, &first).union(&self.lost_bodies);
        while !wanted.is_empty() && (may_force || !peers.is_empty()) {
            let names: Ranges = wanted.iter().take(MAX_RANGES.get()).collect();
            let excerpts = self.ask(&peers, names.clone()).await;
            if excerpts.len() < peers.len() {
                return Err(PullError::Overtaken);
            }
            let cut = excerpts.iter().filter_map(|(_, excerpt)| excerpt.cut.clone()).min();
            let names: Ranges = names.within(Bytes::new()..cut.unwrap_or(ALL_NAMES.end)).collect();
            if names.is_empty() {
                return Err(PullError::Inconsistent);
            }
            let bodies = names.intersection(&self.lost_bodies);
            self.resync_bodies(&bodies, decidable(&bodies, &excerpts), &excerpts).await?;
            self.close_damaged_ranges(decidable(&names.intersection(&self.damaged_ranges), &excerpts), &excerpts)
                .await?;
            wanted = wanted.without(&names);
        }
        let own = self.damaged_ranges.clone().union(&self.lost_bodies);
        let may_return = |node: &&NodeId| table.layout().is_some_and(|layout| layouts.is_wanted(&layout, **node));
        let sound = first.iter().map(|(_, excerpt)| own.clone().without(&excerpt.damaged));
        let awaited = silent.iter().filter(may_return).map(|_| own.clone());
        Ok(own.clone().without(&in_two(sound.chain(awaited))))
    }

    /// Asks the peers for their entries under these names, and leaves out those that do not answer.
    pub(super) async fn ask(&self, peers: &[NodeId], names: Ranges) -> Vec<(Terms, Excerpt)> {
        let Self { table, partition_epoch, incarnation, .. } = *self;
        let call = &ReadExcerpt { partition_epoch, incarnation, names };
        let ask = async |source: NodeId| {
            let limit = if call.names.is_empty() { LONGEST_PAUSE } else { Duration::MAX };
            let excerpt = tokio::select! {
                biased;
                reply = timeout(limit, table.peers.call(source, call)) => reply.ok()?.ok()?,
                () = table.until_away(source) => return None,
            };
            let source_incarnation = excerpt.incarnation;
            Some((Terms { partition_epoch, own_incarnation: incarnation, source, source_incarnation }, excerpt))
        };
        join_all(peers.iter().map(|&peer| ask(peer))).await.into_iter().flatten().collect()
    }

    /// Fetches lost bodies. The stamp is known, so one peer will do. A version that two undamaged peers lack was never
    /// acknowledged, but this replica has voted with it, and can give it up only by way of a damaged range.
    async fn resync_bodies(
        &self,
        names: &Ranges,
        may_give_up: Ranges,
        excerpts: &[(Terms, Excerpt)],
    ) -> Result<(), PullError> {
        let offered = |key: Key| {
            let copies = copies(&key, excerpts).into_iter().filter_map(|it| Some((it.entry?.clone(), it.resolved)));
            let copies: Vec<_> = copies.collect();
            (key, copies)
        };
        let offered: Vec<_> = names.iter().map(|name| offered(self.partition_epoch.key(name.start))).collect();
        let (keys, table) = (offered.iter().map(|(key, _)| key.clone()).collect(), self.table.clone());
        let partition = self.partition_epoch.partition;
        let resync = move |txn: &mut Txn| {
            let mut given_up = Ranges::default();
            for (key, copies) in offered {
                for (entry, resolved) in copies {
                    let is_sound = resolved.is_some();
                    if txn.has_lost_body(&key) && (is_sound || txn.is_restored_by(&key, &entry)) {
                        table.expect_copy(txn, &key, entry.stamp);
                        txn.merge(&key, &entry);
                    }
                }
                if txn.has_lost_body(&key) && may_give_up.contains(&key.name) {
                    reached("lost_body_is_given_up");
                    given_up.extend([only(&key.name)]);
                }
            }
            txn.open_damaged_ranges(partition, &given_up);
        };
        self.change(keys, excerpts, resync).await
    }

    async fn close_damaged_ranges(&self, mut names: Ranges, excerpts: &[(Terms, Excerpt)]) -> Result<(), PullError> {
        let (partition, replica) = (self.partition_epoch.partition, &self.table.replica);
        let (_, own) = replica.unguarded_snapshot().await;
        let mut held = BTreeMap::new();
        for range in names.iter() {
            held.extend(rows::scan_heads_in(&*own, partition, range, usize::MAX).await?);
        }
        let theirs = excerpts.iter().flat_map(|(_, excerpt)| excerpt.entries.keys());
        let all: BTreeSet<Bytes> = theirs.filter(|name| names.contains(name)).chain(held.keys()).cloned().collect();
        let mut resynced: Vec<(Key, Option<Entry>, Option<Stamp>)> = Vec::with_capacity(all.len());
        for key in all.into_iter().map(|name| self.partition_epoch.key(name)) {
            let is_accepted = self.accepted_loss.contains(&key.name) && rule("accepted_loss_keeps_untrusted_entries");
            let untrusted = match held.get(&key.name).filter(|_| is_accepted) {
                Some(head) => rows::content(&*own, &key, head).await.ok().map(|it| (head.stamp, it)),
                None => None,
            };
            let untrusted = untrusted.map(|(stamp, content)| Entry { stamp, content });
            let mut copies = copies(&key, excerpts);
            copies.retain(|copy| copy.resolved.is_some() || is_accepted);
            copies.push(Copy { entry: untrusted.as_ref(), resolved: None });
            match newest(key.kind(), &copies) {
                // The replies straddle a purge, or a peer has lost a row and will find out.
                (Verdict::Contradiction, _) if !is_accepted => names = names.without(&only(&key.name).into()),
                (_, entry) => {
                    let bodiless = stamp_if_bodiless(&*own, &key, held.get(&key.name)).await?;
                    resynced.push((key, entry.cloned(), bodiless));
                }
            }
        }
        let counterpart =
            |(key, entry, _): &(Key, _, _)| replica.counterpart(key, held.get(&key.name), Option::as_ref(entry));
        let counterparts: Ranges = resynced.iter().filter_map(counterpart).map(|key| only(&key.name)).collect();
        self.take_counterparts(counterparts, excerpts.iter().map(|(terms, _)| terms.source).collect()).await?;
        while !resynced.is_empty() {
            let some = resynced.split_off(resynced.len().saturating_sub(ENTRIES_PER_CHANGE.get()));
            let keys = some.iter().map(|(key, ..)| key.clone()).collect();
            let restore = move |txn: &mut Txn| {
                for (key, entry, bodiless) in some {
                    if txn.state().partition(partition).damage.hides(&key.name) {
                        txn.restore(&key, entry.as_ref(), txn.held(&key).map(|held| held.stamp) != bodiless);
                    }
                }
            };
            self.change(keys, excerpts, restore).await?;
        }
        if names.is_empty() {
            return Ok(());
        }
        reached("damaged_range_is_closed");
        self.table.observer.partition_refilled(partition);
        let close = move |txn: &mut Txn| {
            txn.change_partition(partition, |state| {
                state.damage.damaged_ranges = state.damage.damaged_ranges.clone().without(&names)
            });
        };
        self.change(Vec::new(), excerpts, close).await
    }

    /// Makes a change, unless the placement or an incarnation is no longer the one that the excerpts were read under.
    pub(super) async fn change(
        &self,
        keys: Vec<Key>,
        excerpts: &[(Terms, Excerpt)],
        change: impl FnOnce(&mut Txn) + Send + 'static,
    ) -> Result<(), PullError> {
        let (source, incarnation) = (self.table.peers.id(), self.incarnation);
        let own = Terms {
            partition_epoch: self.partition_epoch,
            own_incarnation: incarnation,
            source,
            source_incarnation: incarnation,
        };
        let terms: Vec<Terms> = excerpts.iter().map(|(terms, _)| *terms).chain([own]).collect();
        let checked = move |txn: &mut Txn| {
            terms.iter().try_for_each(|terms| terms.check(txn.state()))?;
            change(txn);
            Ok(())
        };
        self.table.replica.update_unguarded(SyncPriority::Now, keys, checked).await?
    }
}

/// The stamp of the untrusted entry that is `held`, if that is not in the Merkle tree.
pub(super) async fn stamp_if_bodiless(
    own: &dyn Rows,
    key: &Key,
    held: Option<&Head>,
) -> Result<Option<Stamp>, DiskError> {
    let Some(head) = held else { return Ok(None) };
    Ok((!index::has_item(own, key, head).await?).then_some(head.stamp))
}

/// Those of `names` at which two of the peers are undamaged.
fn provable(names: &Ranges, excerpts: &[(Terms, Excerpt)]) -> Ranges {
    let sound = excerpts.iter().map(|(_, excerpt)| names.clone().without(&excerpt.damaged));
    in_two(sound.chain((!rule("damaged_range_needs_two_sound_peers")).then(|| names.clone())))
}

pub(super) fn copies<'a>(key: &Key, excerpts: &'a [(Terms, Excerpt)]) -> Vec<Copy<'a>> {
    let copy = |(_, excerpt): &'a (Terms, Excerpt)| {
        let resolved = if key.kind().is_collected() { excerpt.resolved } else { Default::default() };
        Copy {
            entry: excerpt.entries.get(&key.name),
            resolved: (!excerpt.damaged.contains(&key.name)).then_some(resolved),
        }
    };
    excerpts.iter().map(copy).collect()
}
