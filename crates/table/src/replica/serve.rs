//! Voting on single entries.

use std::{sync::Arc, time::Duration};

use cobble_host::{DiskError, Rows, priority::Urgency};
use cobble_model::{
    Content, Entry, Key, NodeId, Seal, Stamp, Watermark,
    fast_write::FastWriteState,
    mutation::rule,
    swap::Promised,
    verdict::{Holding, Version},
    watermarks::absence_kills,
};
use cobble_peers::{
    DiskReport,
    rpc::{Refusal, Router},
};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use super::{
    Rank, Replica, SyncPriority, Txn,
    calls::{Ask, Asked, At, Held, Kept, PartitionEpoch, Peek, Read, Source, Store, Stored, Voted},
    rows::{self, Head},
    state::PartitionState,
    swap::{keys_for_a_copy, promised},
};
use crate::Table;

/// In microseconds. An entry younger than this may still be on its way to the other replicas.
const IN_FLIGHT: u64 = 600_000;
/// How long a replica waits for a holder beyond two round trips.
const HOLDERS_LEEWAY: Duration = Duration::from_millis(400);

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(read);
    router.on(peek);
    router.on(ask);
    router.on(store);
}

impl Table {
    /// Votes with what `look` reads. The rows and the resolved watermark must be of one moment, so it looks again if
    /// the resolved watermark rose.
    pub async fn vote_reading<A, F: Future<Output = Result<A, DiskError>>>(
        self: &Arc<Self>,
        gateway: NodeId,
        partition_epoch: PartitionEpoch,
        look: impl Fn(&PartitionState) -> F,
    ) -> Result<Voted<A>, Refusal> {
        self.reach_epoch(gateway, partition_epoch.since).await;
        loop {
            let before = self.replica.state();
            before.admit(partition_epoch)?;
            let before = before.partition(partition_epoch.partition);
            let answer = self.doubt_if_damaged(partition_epoch.partition, look(before).await)?;
            let after = self.replica.state();
            let incarnations = after.admit(partition_epoch)?;
            let after = after.partition(partition_epoch.partition);
            let is_one_moment = after.watermarks.resolved == before.watermarks.resolved
                || !rule("entry_and_watermarks_from_one_snapshot");
            if is_one_moment && after.incarnations == before.incarnations {
                return Ok(Voted { incarnations, position: None, disk: self.disk_report(Duration::ZERO), answer });
            }
        }
    }

    /// A promise counts as an announcement, so that a write which begins now is stamped above that swap. An odd time
    /// tells it from a watermark.
    pub(super) fn asked(&self, held: Option<&Head>, seal: Seal, promised: Promised, state: &PartitionState) -> Asked {
        let (is_pending, watermark) = (promised.is_above(held.map(|held| held.stamp)), state.watermarks.announced.time);
        Asked {
            held: held.map(|held| held.stamp),
            announced: watermark.saturating_add(watermark & 1).max(if is_pending { promised.time | 1 } else { 0 }),
            past_unknown: state.past_of(held).unknown_until(),
            clock: self.peers.now().micros(),
            seal,
        }
    }

    /// Votes with the outcome of `change`, once it is synced.
    pub async fn vote_writing<A: Send + 'static>(
        self: &Arc<Self>,
        gateway: NodeId,
        (partition_epoch, priority): (PartitionEpoch, SyncPriority),
        keys: Vec<Key>,
        change: impl FnOnce(&mut Txn) -> Result<A, Refusal> + Send + 'static,
    ) -> Result<Voted<A>, Refusal> {
        self.reach_epoch(gateway, partition_epoch.since).await;
        let vote = move |txn: &mut Txn| Ok::<_, Refusal>((txn.state().admit(partition_epoch)?, change(txn)?));
        let began = Instant::now();
        let (incarnations, answer) = self.replica.update_with(priority, keys, vote).await??;
        Ok(Voted {
            incarnations,
            position: Some(self.replica.position()),
            disk: self.disk_report(began.elapsed()),
            answer,
        })
    }

    /// How urgent the sync of a member's small write is. It is pressing if the trip alone uses up the write's time budget, as it
    /// does for nearly all of the slowest 1%.
    pub(super) fn priority_of_write(&self, gateway: NodeId, asked: SyncPriority) -> SyncPriority {
        let back_at = || Instant::now() + self.peers.health.round_trip(gateway);
        let is_pressing =
            asked == SyncPriority::Now && !self.peers.lines.is_in_site(gateway) && back_at() > Urgency::current().due;
        if is_pressing { SyncPriority::Pressing } else { asked }
    }

    pub fn disk_report(&self, spent: Duration) -> DiskReport {
        DiskReport::new(spent, self.replica.store.wait().max(self.settings.least_read_time))
    }
}

/// The number of the deletion attempt in a seal's entry, or 0.
pub(super) fn seal_in(seal: Option<&Head>) -> Seal {
    seal.map_or(Seal::NONE, |seal| Seal::of(seal.stamp))
}

pub(super) async fn read(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, read): At<Read>,
) -> Result<Voted<Held>, Refusal> {
    let key = &partition_epoch.key(read.name);
    let wanted = &|stamp: Stamp| {
        let was_left_out = |first| table.replica.fast_write_states.left_out(stamp) == Some(first);
        let stands_in = || read.first.is_some_and(was_left_out) && rule("holder_stands_in_for_the_left_out");
        Some(stamp) > read.cached && (read.want_content || stands_in())
    };
    let Replica { store, fast_write_states, .. } = &table.replica;
    if let Some(fast_write) = read.confirm {
        fast_write_states.settle(fast_write, FastWriteState::Confirmed);
    }
    let node = &table;
    let look = |state: &PartitionState| {
        let (resolved, reports_confirmed) = (state.resolved_watermark_for(key), fast_write_states.confirmation_check());
        async move {
            let own = (node.peers.id(), resolved);
            let whole = match held(&**store, key, own, wanted).await {
                // An overwrite between the two rows looks like damage, except in a snapshot.
                Err(DiskError::Corrupt(_)) => held(&*store.snapshot(), key, own, wanted).await,
                other => other,
            };
            let held = match node.doubt_if_news(key, whole) {
                // The stamp is still a vote, and another replica may have the body.
                Err(DiskError::Corrupt(_) | DiskError::BadValue(_)) => {
                    held(&**store, key, own, |_| false).await?.map(|held| Held { has_lost_body: true, ..held })
                }
                other => other?,
            };
            let Some(held) = held else { return Ok(None) };
            let Holding::Version(Version { stamp, .. }) = held.holding else { return Ok(Some(held)) };
            let is_in_flight = Some(stamp) > read.cached && node.peers.now().micros().abs_diff(stamp.time) < IN_FLIGHT;
            let unasked = || content_in_memory(&**store, key, stamp);
            let reader_has_it =
                || node.peers.site_of(gateway).is_some_and(|site| fast_write_states.came_first_to(stamp, &site));
            let content = held.content.or_else(|| (is_in_flight && !reader_has_it()).then(unasked)?);
            let writers_seal = stamp.is_tentative().then(|| fast_write_states.acknowledged(stamp, gateway)).flatten();
            let seal = held.seal.max(writers_seal.unwrap_or_default());
            Ok(Some(Held {
                reports_confirmed: held.reports_confirmed && reports_confirmed(stamp),
                acknowledged: writers_seal.is_some(),
                seal,
                content,
                ..held
            }))
        }
    };
    let began = Instant::now();
    let Voted { incarnations, position, disk, answer } = table.vote_reading(gateway, partition_epoch, look).await?;
    let answer = answer.ok_or(Refusal::Late)?;
    let disk = if answer.content.is_some() { table.disk_report(began.elapsed()) } else { disk };
    Ok(Voted { incarnations, position, disk, answer })
}

async fn peek(table: Arc<Table>, gateway: NodeId, At(at, Peek(name)): At<Peek>) -> Result<Voted<Held>, Refusal> {
    let key = at.key(name.clone());
    let stamp_only = Read { name, want_content: false, cached: None, confirm: None, first: None };
    let mut voted = read(table.clone(), gateway, At(at, stamp_only)).await?;
    if let Holding::Version(Version { stamp, live: true }) = voted.answer.holding {
        voted.answer.content = voted.answer.content.or_else(|| content_in_memory(&*table.replica.store, &key, stamp));
    }
    Ok(voted)
}

fn content_in_memory(store: &dyn cobble_host::Store, key: &Key, stamp: Stamp) -> Option<Content> {
    rows::CONTENT.decode(&store.get_cached(&rows::version_key(key, stamp))?).ok()?
}

/// `None` if what the replica holds is late.
async fn held(
    rows: &dyn Rows,
    key: &Key,
    (own, resolved): (NodeId, Watermark),
    wanted: impl Fn(Stamp) -> bool,
) -> Result<Option<Held>, DiskError> {
    let [head, seal, promise] = head_and_guards(rows, key).await?;
    let (promised, stamp) = (promised(promise.as_ref(), own, resolved), head.as_ref().map(|head| head.stamp));
    let is_late = promised.is_late(stamp);
    if is_late && rule("late_entry_is_not_read") {
        return Ok(None);
    }
    let content = match &head {
        Some(head) if wanted(head.stamp) => rows::content(rows, key, head).await?,
        _ => None,
    };
    Ok(Some(Held {
        holding: head.map_or(Holding::Nothing { resolved }, |head| Holding::Version(head.version())),
        content,
        has_lost_body: false,
        reports_confirmed: promised == Promised::default() || stamp.is_some_and(Stamp::is_tentative),
        acknowledged: false,
        seal: seal_in(seal.as_ref()),
    }))
}

/// The heads of the key, of its seal and of its promise. The promise is read last, so that it is no older than the entry.
async fn head_and_guards(rows: &dyn Rows, key: &Key) -> Result<[Option<Head>; 3], DiskError> {
    let (seal, promise) = (key.seal(), key.swap_promise());
    let mut heads = rows::heads(rows, [key].into_iter().chain(&seal).chain(&promise)).await?.into_iter();
    Ok([(); 3].map(|()| heads.next().flatten()))
}

async fn ask(table: Arc<Table>, gateway: NodeId, At(partition_epoch, ask): At<Ask>) -> Result<Voted<Asked>, Refusal> {
    let (key, table) = (&partition_epoch.key(ask.name), &table);
    table.replica.contests.expect_write(key, gateway);
    let look = |_: &PartitionState| async move {
        let [head, seal, promise] = head_and_guards(&*table.replica.store, key).await?;
        let state = table.replica.state();
        let state = state.partition(key.partition);
        let promised = promised(promise.as_ref(), table.peers.id(), state.watermarks.resolved);
        Ok(table.asked(head.as_ref(), seal_in(seal.as_ref()), promised, state))
    };
    table.vote_reading(gateway, partition_epoch, look).await
}

async fn store(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, store): At<Store>,
) -> Result<Voted<Stored>, Refusal> {
    let Store { name, entry, source } = store;
    // A member's plain write has a rank only if it deletes.
    let is_copy_of_a_move = matches!(source, Source::Ranked(_)) && entry.content.is_some();
    let (key, (source, rank)) = (partition_epoch.key(name), source.split());
    match source {
        Source::Eraser => table.admit_erasure(&key, &entry).await?,
        _ => table.admit_ranked(&key, &entry, rank).await?,
    }
    if let Source::Copy { holder: Some(holder) } = source
        && rule("fenced_replica_fetches")
    {
        fetch(&table, holder, partition_epoch, &key).await;
    }
    let (contests, own_key, stamp) = (&table.replica.contests, key.clone(), entry.stamp);
    let _arrival = table.order_write(&key, stamp, (source == Source::Writer).then_some(gateway)).await;
    let (keys, node) = (keys_for_a_copy(&key, stamp), table.clone());
    let change = move |txn: &mut Txn| {
        if source == Source::Writer && is_closed(txn, &key, entry.stamp) && rule("stalled_write_checks_for_edits") {
            return Err(Refusal::BelowWatermark);
        }
        if source != Source::Eraser
            && let Err(late) = txn.require_in_time(&key, stamp)
        {
            let vote = (stamp, partition_epoch.since, txn.state().admit(partition_epoch)?);
            let is_write_back = matches!(source, Source::Copy { .. }) && !stamp.is_tentative();
            let repeats = is_write_back && node.replica.contests.has_voted(&key, &vote);
            return repeats.then(|| Stored { seal: seal_of(txn, &key), kept: Kept::Superseded }).ok_or(late);
        }
        match source {
            // An acknowledgement would count on a greater entry that the copy of the shard may not have.
            Source::Writer if is_frozen(txn, &key) => return Err(Refusal::BelowWatermark),
            Source::Writer if seal_of(txn, &key).refuses_plain_writes(key.kind()) && !is_copy_of_a_move => {
                return Err(Refusal::Late);
            }
            Source::Eraser if entry.content.is_none() && !is_closed(txn, &key, entry.stamp) => txn.merge(&key, &entry),
            Source::Eraser => return Err(Refusal::BelowWatermark),
            Source::Copy { .. } | Source::Offer { .. } => {
                txn.require_lineage(&key, stamp, node.peers.now())?;
                node.expect_copy(txn, &key, stamp)
            }
            // A writer that stores its fast write has decided to keep the stamp.
            Source::Writer | Source::Ranked(_) | Source::Spare => {
                _ = node.replica.fast_write_states.settle(entry.stamp, FastWriteState::Confirmed)
            }
        }
        let seal = take(txn, &key, &entry)?;
        let is_held = txn.held(&key).is_some_and(|held| held.stamp == entry.stamp);
        let reports_confirmed = node.replica.fast_write_states.confirmation_check();
        Ok(Stored { seal, kept: if is_held { Kept::held(reports_confirmed(entry.stamp)) } else { Kept::Superseded } })
    };
    let priority = match source {
        Source::Spare => SyncPriority::Soon,
        Source::Writer => table.priority_of_write(gateway, SyncPriority::Now),
        _ => SyncPriority::Now,
    };
    let voted = table.vote_writing(gateway, (partition_epoch, priority), keys, change).await?;
    contests.note_vote(&own_key, || (stamp, partition_epoch.since, voted.incarnations.clone()));
    Ok(voted)
}

/// Merges an entry from a gateway, unless the closed watermark keeps it out, and returns the seal.
pub(super) fn take(txn: &mut Txn, key: &Key, entry: &Entry) -> Result<Seal, Refusal> {
    if (is_closed(txn, key, entry.stamp) || is_frozen(txn, key)) && entry.replaces(txn.held(key).map(|held| held.stamp))
    {
        return Err(Refusal::BelowWatermark);
    }
    txn.merge(key, entry);
    Ok(seal_of(txn, key))
}

pub(super) fn is_closed(txn: &Txn, key: &Key, stamp: Stamp) -> bool {
    key.kind().is_collected() && !txn.state().partition(key.partition).watermarks.admits(stamp)
}

/// Whether the key's bucket has left this shard, which then takes new entries only from its other replicas.
pub(crate) fn is_frozen(txn: &Txn, key: &Key) -> bool {
    seal_of(txn, key).refuses_writes()
}

fn is_purged(txn: &Txn, key: &Key, stamp: Stamp) -> bool {
    txn.held(key).is_none() && absence_kills(txn.state().partition(key.partition).resolved_watermark_for(key), stamp)
}

pub(super) fn seal_of(txn: &Txn, key: &Key) -> Seal {
    seal_in(key.seal().and_then(|seal| txn.held(&seal)))
}

/// Takes what `holder` has for the key, past the closed watermark. The gateway cannot hedge a wait that it does not
/// see, so this returns as soon as the holder is late. What comes afterwards is there for the gateway's next attempt.
pub(crate) async fn fetch(table: &Arc<Table>, holder: NodeId, partition_epoch: PartitionEpoch, key: &Key) {
    let ((tell, told), pull) = (oneshot::channel(), pull(table.clone(), holder, partition_epoch, key.clone()));
    table.peers.spawn(async move { _ = tell.send(pull.await) });
    let limit = table.peers.health.round_trip(holder) * 2 + HOLDERS_LEEWAY;
    let _ = timeout(if rule("late_holder_is_not_waited_for") { limit } else { Duration::MAX }, told).await;
}

/// Only an entry from a replica in its current incarnation passes, and not one that was purged here meanwhile.
async fn pull(table: Arc<Table>, holder: NodeId, partition_epoch: PartitionEpoch, key: Key) -> Option<()> {
    let read = Read { name: key.name.clone(), want_content: true, cached: None, confirm: None, first: None };
    let Voted { incarnations, answer, .. } = table.peers.call(holder, &At(partition_epoch, read)).await.ok()?;
    let index = table.layout()?.placement(partition_epoch.partition)?.voters().position(|node| node == holder)?;
    let (entry, incarnation) = (answer.entry()?, *incarnations.get(index)?);
    table.admit_ranked(&key, &entry, Rank::Deletion).await.ok()?;
    let (keys, node) = (vec![key.clone()], table.clone());
    let change = move |txn: &mut Txn| {
        txn.state().admit(partition_epoch).ok()?;
        let is_current = incarnation >= txn.state().partition(key.partition).incarnation(holder);
        (is_current && !is_purged(txn, &key, entry.stamp)).then(|| {
            node.expect_copy(txn, &key, entry.stamp);
            txn.merge(&key, &entry);
        })
    };
    table.replica.update(keys, change).await.ok()?
}
