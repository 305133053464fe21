//! A replica's side of a write in one trip. The rules are in [`cobble_model::fast_write`].

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use cobble_model::{
    Epoch, Key, NodeId, PartitionId, Seal, Site, Stamp,
    fast_write::{
        AbortAnswer, FastWriteState, ReplacedStamps, copy_is_pending, is_fresh, reports_confirmed, speaks_alone, trace,
    },
    mutation::{Limit, rule},
};
use cobble_peers::{
    Result,
    rpc::{Refusal, Router},
};
use futures::FutureExt;
use parking_lot::Mutex;

use super::{
    SyncPriority, Txn,
    calls::{
        Abort, Aborted, Acknowledged, At, BodyRoute, Confirm, FastWrite, FastWriteVote, Hint, PassOn, Read, Source,
        Store, Voted,
    },
    room,
    serve::{is_closed, is_frozen, read, seal_of, take},
};
use crate::Table;

/// How many fast writes are remembered: over a minute of a node's share of the peak, in about 2 MiB. A writer needs its
/// own kept for a second or two.
const MAX_STATES: Limit = Limit::new(16_384, 32);
/// And how many more whose third copy may still be missing: a quarter of an hour of that peak, in 4 MiB. Without the writer's
/// word, a reader that meets the gap needs two more trips.
const MAX_SHORT_OF_A_COPY: Limit = Limit::new(131_072, 32);
const SHORT_OF_A_COPY_MICROS: u64 = 1800 * 1_000_000;
/// How many confirmations may wait for their fast writes: those of eight batches of deletions, in under 1 MiB.
const MAX_EARLY: Limit = Limit::new(8192, 4);
/// How many readers are told when a fast write is acknowledged. Any more take their second trip.
const MAX_READERS: Limit = Limit::new(32, 1);

/// What has become of the fast writes that this replica accepted lately.
#[derive(Default)]
pub(super) struct FastWriteStates(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    fast_write_states: BTreeMap<Stamp, Accepted>,
    oldest_first: VecDeque<Stamp>,
    aborts_forgotten: u64,
    /// Older ones that were acknowledged under no seal, with the replica whose copy was left to repair.
    short_of_a_copy: BTreeMap<Stamp, Hint>,
    /// Confirmations that have overtaken their fast writes, as they do at a replica that was late for the quorum. Each counts
    /// as arriving just after its write, which would otherwise stay pending.
    early: BTreeMap<Stamp, Confirm>,
}

struct Accepted {
    status: FastWriteState,
    /// The last move in which this replica had joined the partition by then. `None` if it was about to.
    joined: Option<Epoch>,
    /// `None` for a copy, whose writer confirms nothing here.
    partition: Option<PartitionId>,
    /// The seal in the writer's confirmation, once that has come.
    acknowledged: Option<Seal>,
    left_out: Option<Hint>,
    /// The writer's site, if another replica is there. That one has the entry sooner than this one.
    origin: Option<Site>,
    /// The gateways that have read the fast write before then.
    readers: Vec<NodeId>,
}

impl Recent {
    fn acknowledge(&mut self, confirm @ Confirm { fast_write, seal, left_out }: Confirm) -> Option<Vec<NodeId>> {
        let Some(accepted) = self.fast_write_states.get_mut(&fast_write) else {
            self.early.insert(fast_write, confirm);
            if self.early.len() > MAX_EARLY.get() {
                self.early.pop_first();
            }
            return None;
        };
        accepted.status.settle(FastWriteState::Confirmed);
        (accepted.acknowledged, accepted.left_out) = (Some(seal), left_out);
        Some(std::mem::take(&mut accepted.readers))
    }

    fn forget(&mut self, fast_write: Stamp, newest: Stamp) {
        let Some(Accepted { status, acknowledged, left_out, .. }) = self.fast_write_states.remove(&fast_write) else {
            return;
        };
        self.aborts_forgotten += u64::from(status == FastWriteState::Aborted);
        let left_out = left_out.filter(|_| acknowledged == Some(Seal::NONE) && rule("late_copy_is_remembered"));
        self.short_of_a_copy.extend(left_out.map(|left_out| (fast_write, left_out)));
        while let Some(oldest) = self.short_of_a_copy.keys().next()
            && (self.short_of_a_copy.len() > MAX_SHORT_OF_A_COPY.get()
                || newest.time.saturating_sub(oldest.time) > SHORT_OF_A_COPY_MICROS)
        {
            self.short_of_a_copy.pop_first();
        }
    }
}

impl FastWriteStates {
    fn open(&self, fast_write: Stamp, partition: Option<PartitionId>, joined: Option<Epoch>, origin: Option<Site>) {
        let mut recent = self.0.lock();
        recent.fast_write_states.insert(
            fast_write,
            Accepted {
                status: FastWriteState::Pending,
                joined,
                partition,
                acknowledged: None,
                left_out: None,
                origin,
                readers: Vec::new(),
            },
        );
        recent.oldest_first.push_back(fast_write);
        if recent.oldest_first.len() > MAX_STATES.get()
            && let Some(oldest) = recent.oldest_first.pop_front()
        {
            recent.forget(oldest, fast_write);
        }
        if let Some(confirm) = recent.early.remove(&fast_write) {
            recent.acknowledge(confirm);
        }
    }

    pub(super) fn settle(&self, fast_write: Stamp, outcome: FastWriteState) -> Option<FastWriteState> {
        let mut recent = self.0.lock();
        let status = &mut recent.fast_write_states.get_mut(&fast_write)?.status;
        status.settle(outcome);
        Some(*status)
    }

    /// Whether the fast write came before this replica joined in that move.
    fn is_early(&self, fast_write: Stamp, joined: Epoch) -> bool {
        self.0.lock().fast_write_states.get(&fast_write).is_some_and(|accepted| accepted.joined != Some(joined))
    }

    /// Takes the writer's confirmation, and returns the readers that wait for it.
    fn acknowledge(&self, confirm: Confirm) -> Option<Vec<NodeId>> {
        self.0.lock().acknowledge(confirm)
    }

    /// The replica that the writer sent no copy of its fast write.
    pub(super) fn left_out(&self, fast_write: Stamp) -> Option<Hint> {
        let recent = self.0.lock();
        let older = || recent.short_of_a_copy.get(&fast_write).copied();
        recent.fast_write_states.get(&fast_write).map_or_else(older, |accepted| accepted.left_out)
    }

    /// Whether a replica in that site got the fast write over its LAN.
    pub(super) fn came_first_to(&self, fast_write: Stamp, site: &Site) -> bool {
        self.0.lock().fast_write_states.get(&fast_write).is_some_and(|it| it.origin.as_ref() == Some(site))
            && rule("body_does_not_return_to_its_writers_site")
    }

    /// The seal with which the writer has acknowledged a fast write. If it has yet to, `reader` will be
    /// told.
    pub(super) fn acknowledged(&self, fast_write: Stamp, reader: NodeId) -> Option<Seal> {
        let mut recent = self.0.lock();
        let Some(Accepted { status, acknowledged, readers, .. }) = recent.fast_write_states.get_mut(&fast_write) else {
            return recent.short_of_a_copy.contains_key(&fast_write).then_some(Seal::NONE);
        };
        if speaks_alone(*status, acknowledged.is_some()) {
            return acknowledged.or(Some(Seal::NONE));
        }
        if readers.len() < MAX_READERS.get() && !readers.contains(&reader) {
            readers.push(reader);
        }
        None
    }

    /// Returns a check of whether this replica reports a stamp as confirmed. Take it before reading the row: by the
    /// time that a slow read ends, its entry may have been aborted and the abort forgotten.
    pub(super) fn confirmation_check(&self) -> impl Fn(Stamp) -> bool {
        let forgotten = self.0.lock().aborts_forgotten;
        move |stamp| {
            !stamp.is_tentative() || {
                let recent = self.0.lock();
                recent.aborts_forgotten == forgotten
                    && reports_confirmed(recent.fast_write_states.get(&stamp).map(|accepted| accepted.status))
            }
        }
    }
}

impl Table {
    /// Marks the copy of a recent tentative entry as pending. Call it before merging any entry that another replica has
    /// supplied, directly or through a gateway.
    pub(crate) fn expect_copy(&self, txn: &Txn, key: &Key, copy: Stamp) {
        if is_fresh(copy, self.peers.now().micros())
            && txn.state().has_joined(key.partition)
            && !is_closed(txn, key, copy)
        {
            let (held, state) = (txn.held(key), txn.state().partition(key.partition));
            if copy_is_pending(copy, held.map(|held| held.stamp), &state.past_of(held)) {
                self.replica.fast_write_states.open(copy, None, Some(state.joined), None);
            }
        }
    }

    /// Aborts the fast write unless it has been confirmed here, and says what became of it, given what the key held.
    pub(super) fn give_up_fast_write(
        &self,
        txn: &Txn,
        key: &Key,
        fast_write: Stamp,
        (held, past): (Option<Stamp>, &ReplacedStamps),
    ) -> AbortAnswer {
        let states = &self.replica.fast_write_states;
        let status = states.settle(fast_write, FastWriteState::Aborted);
        tracing::debug!(%fast_write, ?status, ?held, ?past, "a fast write is aborted");
        let is_early = states.is_early(fast_write, txn.state().partition(key.partition).joined);
        trace(fast_write, status, held, past).given(is_early)
    }

    /// The fast writes to a partition, with stamps from this time on, whose writers have not said that they are done.
    pub(crate) fn open_fast_writes(&self, partition: PartitionId, time: u64) -> BTreeSet<Stamp> {
        let recent = self.replica.fast_write_states.0.lock();
        let lately = recent.fast_write_states.range(Stamp { time, writer: 0 }..);
        lately.filter(|(_, it)| it.partition == Some(partition) && it.acknowledged.is_none()).map(|it| *it.0).collect()
    }

    /// Whether a key that was last written at `held` takes a fast write at `time`. Reading an entry between its fast
    /// write and its confirmation costs extra trips, so a key that is written often is better off without fast writes.
    pub(crate) fn is_quiet(&self, held: Stamp, time: u64) -> bool {
        self.settings.quiet_after.is_some_and(|quiet| time.saturating_sub(held.time) > quiet.as_micros() as u64)
    }
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(fast_write);
    router.on(abort);
    router.on(pass_on);
    router.on(|table, _, confirm: Confirm| async move {
        for reader in table.replica.fast_write_states.acknowledge(confirm).unwrap_or_default() {
            table.peers.tell(reader, &Acknowledged(confirm));
        }
        Ok(())
    });
}

async fn fast_write(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, fast_write): At<FastWrite>,
) -> Result<Voted<FastWriteVote>, Refusal> {
    let FastWrite { name, mut entry, priority, route } = fast_write;
    if route != BodyRoute::Direct {
        Box::pin(super::relay::follow(&table, &mut entry, route)).await?;
    }
    let (key, node) = (partition_epoch.key(name), table.clone());
    let has_room = match table.admit_ranked(&key, &entry, super::Rank::New).await {
        Err(refusal) if room::adds_data(&key, &entry) => return Err(refusal),
        // The gateway then takes two trips, and can insist in the second.
        admitted => admitted.is_ok(),
    };
    let keys = key.with_guards();
    let change = move |txn: &mut Txn| {
        let asked =
            node.asked(txn.held(&key), seal_of(txn, &key), txn.promised(&key), txn.state().partition(key.partition));
        let is_quiet = asked.held.is_none_or(|held| node.is_quiet(held, entry.stamp.time));
        let is_closed = is_closed(txn, &key, entry.stamp);
        let is_open = !asked.seal.refuses_fast_writes() && !asked.seal.refuses_plain_writes(key.kind());
        // A fast write that meets a swap may be unable to find out what became of it.
        let is_quiet = is_quiet && txn.promised(&key) == Default::default();
        if has_room && is_quiet && is_open && entry.stamp.time > asked.past_unknown.max(asked.announced) {
            let joined = txn.state().has_joined(key.partition).then_some(txn.state().partition(key.partition).joined);
            let is_beside_writer = |voter| voter != node.peers.id() && node.peers.lines.share_a_site(voter, gateway);
            let has_origin = txn.state().placement(key.partition).is_some_and(|it| it.voters().any(is_beside_writer));
            node.replica.fast_write_states.open(
                entry.stamp,
                Some(key.partition),
                joined,
                node.peers.site_of(gateway).filter(|_| has_origin),
            );
            txn.merge(&key, &entry);
        } else if asked.held != Some(entry.stamp) {
            node.replica.contests.expect_write(&key, gateway);
            return Ok(FastWriteVote::Refused(asked));
        } else if is_closed {
            return Err(Refusal::BelowWatermark);
        }
        txn.require_in_time(&key, entry.stamp)?;
        Ok(FastWriteVote::Taken { seal: seal_of(txn, &key) })
    };
    table.vote_writing(gateway, (partition_epoch, table.priority_of_write(gateway, priority)), keys, change).await
}

/// Sends the third copy, unless the entry has been replaced here. What replaced it has a third copy of its own on the
/// way.
async fn pass_on(
    table: Arc<Table>,
    _: NodeId,
    PassOn { partition_epoch, name, fast_write, to }: PassOn,
) -> Result<(), Refusal> {
    let whole = Read { name: name.clone(), want_content: true, cached: None, confirm: None, first: None };
    let held = read(table.clone(), table.peers.id(), At(partition_epoch, whole))
        .await
        .ok()
        .and_then(|voted| voted.answer.entry());
    if let Some(entry) = held.filter(|entry| entry.stamp == fast_write) {
        table.peers.straggle(
            table.peers.call(to, &At(partition_epoch, Store { name, entry, source: Source::Spare })).map(drop),
        );
    }
    Ok(())
}

async fn abort(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, Abort { name, fast_write, greater }): At<Abort>,
) -> Result<Voted<Aborted>, Refusal> {
    let (key, node) = (partition_epoch.key(name), table.clone());
    table.admit_ranked(&key, &greater, super::Rank::Deletion).await?;
    let keys = super::swap::keys_for_a_copy(&key, greater.stamp);
    let change = move |txn: &mut Txn| {
        let held = txn.held(&key).map(|held| held.stamp);
        let past = txn.state().partition(key.partition).past_of(txn.held(&key));
        // A swap may have taken the fast write for its base, which is as good as a reader's having returned it.
        if rule("abort_heeds_swaps") {
            txn.require_in_time(&key, fast_write)?;
            txn.require_in_time(&key, greater.stamp)?;
        }
        txn.require_lineage(&key, greater.stamp, node.peers.now())?;
        node.expect_copy(txn, &key, greater.stamp);
        let seal = take(txn, &key, &greater)?;
        let trace = node.give_up_fast_write(txn, &key, fast_write, (held, &past));
        Ok(Aborted { trace, is_closed: is_closed(txn, &key, fast_write) || is_frozen(txn, &key), seal })
    };
    table.vote_writing(gateway, (partition_epoch, SyncPriority::Now), keys, change).await
}

#[test]
fn a_confirmation_that_overtakes_its_fast_write_still_counts() {
    let (states, stamps) = (FastWriteStates::default(), [5, 7].map(|time| Stamp::tentative(time, 0)));
    states.acknowledge(Confirm { fast_write: stamps[0], seal: Seal::NONE, left_out: None });
    stamps.into_iter().for_each(|stamp| states.open(stamp, None, None, None));
    assert_eq!(stamps.map(states.confirmation_check()), [true, false]);
}
