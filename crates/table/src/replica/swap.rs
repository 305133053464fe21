//! A replica's side of a swap. The rules are in [`cobble_model::swap`].
//!
//! The promise and the lineage are entries beside the key's own, so they travel with every repair, join and move.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{
    Content, Date, Entry, Key, NodeId, Seal, Stamp, Watermark,
    fast_write::AbortAnswer,
    mutation::{reached, rule},
    swap::{EarlyLineage, InTime, Lineage, Promised},
    verdict::{Holding, Version},
};
use cobble_peers::rpc::{Call, Refusal, Router};
use serde::{Deserialize, Serialize};

use super::{
    Rank, SyncPriority, Txn,
    calls::{At, PartitionEpoch, QuorumRequest, Voted},
    rows::{self, Head},
    serve::{fetch, is_closed, is_frozen, seal_of},
};
use crate::Table;

cobble_model::record!(
/// With the ticket of the promised request, by which release 0.3 keeps the turns.
const PROMISE: (Option<InTime>, u64) = "promise of a swap");
cobble_model::record!(
/// With the replica that accepted it, since repair may carry the row to others.
const LINEAGE: (NodeId, Lineage) = "lineage of a swap");
cobble_model::record!(const EARLY_LINEAGE: (NodeId, EarlyLineage) = "early lineage of a swap");

/// In microseconds. A lineage matters only to requests that are still under way.
pub(crate) const LONGEST_REQUEST: u64 = 30_000_000;

fn decode_lineage(head: &[u8]) -> Option<(NodeId, Lineage)> {
    LINEAGE.decode(head).or_else(|_| EARLY_LINEAGE.decode(head).map(|(node, early)| (node, early.into()))).ok()
}

/// A swap's first trip. Without a ballot it only reads, late or not.
#[derive(Serialize, Deserialize)]
pub(crate) struct PrepareSwap {
    pub name: Bytes,
    /// The ballot's time.
    pub ballot: Option<u64>,
    #[serde(rename = "born")]
    pub ticket: u64,
    pub want_content: bool,
    /// The request's own, which it gives up unless a reader may have returned it.
    pub fast_write: Option<Stamp>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Prepared {
    /// `None` if the replica has promised the ballot. Otherwise the time that a ballot has to exceed.
    pub outbid_by: Option<u64>,
    pub announced: Watermark,
    pub holding: Holding,
    /// That of a live entry.
    pub head: Option<Bytes>,
    pub body: Option<Bytes>,
    /// Whether a reader could count this as a vote: it is neither late, nor a fast write that may yet be aborted.
    pub is_readable: bool,
    /// That of the last swap, and whether this very replica accepted it.
    pub lineage: Option<(Lineage, bool)>,
    /// The time of the last swap that it is known to have held or accepted, or 0.
    pub last_swap: u64,
    /// Up to this time it may have forgotten others, or an expiry may have passed over them.
    pub forgotten_until: u64,
    /// What became of the request's fast write here, if the replica will never vote for it again.
    pub trace: Option<AbortAnswer>,
    pub seal: Seal,
}

impl QuorumRequest for PrepareSwap {
    const ID: u8 = 42;
    type Answer = Prepared;
}

/// A [`PrepareSwap`] that has had no quorum without a full replica.
#[derive(Serialize, Deserialize)]
pub(crate) struct InsistOnPromise(pub PrepareSwap, pub Rank);

impl QuorumRequest for InsistOnPromise {
    const ID: u8 = 215;
    type Answer = Prepared;
}

/// A swap's second trip. The vote says that this entry is synced, or a plain write that follows it.
#[derive(Serialize, Deserialize)]
pub(crate) struct AcceptSwap {
    pub name: Bytes,
    pub entry: Entry,
    pub base: Option<Version>,
    pub lineage: Lineage,
    /// False if a read or a deletion cannot do without it, so that a full disk must take it.
    pub needs_room: bool,
}

impl QuorumRequest for AcceptSwap {
    const ID: u8 = 43;
    const SAVES: bool = true;
    type Answer = Seal;

    fn yields_to_a_closed_watermark(&self) -> bool {
        true
    }
}

/// An [`AcceptSwap`] after which its request keeps its turn. Since [`RELEASE_0_6`](cobble_model::Format::RELEASE_0_6).
#[derive(Serialize, Deserialize)]
pub(crate) struct AcceptAndStay(pub AcceptSwap);

impl QuorumRequest for AcceptAndStay {
    const ID: u8 = 228;
    const SAVES: bool = true;
    type Answer = Seal;

    fn yields_to_a_closed_watermark(&self) -> bool {
        true
    }
}

/// Has a replica pull the entry from another, unless it holds that swap or something later. Even a frozen one does.
#[derive(Serialize, Deserialize)]
pub(crate) struct PullSwap {
    pub partition_epoch: PartitionEpoch,
    pub name: Bytes,
    pub stamp: Stamp,
    pub holder: NodeId,
}

impl Call for PullSwap {
    const ID: u8 = 44;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, from, call| prepare(table, from, call, Rank::New));
    router.on(|table, from, At(partition_epoch, InsistOnPromise(call, rank))| {
        prepare(table, from, At(partition_epoch, call), rank)
    });
    router.on(|table, from, call| accept(table, from, call, false));
    router.on(|table, from, At(partition_epoch, AcceptAndStay(call))| {
        accept(table, from, At(partition_epoch, call), true)
    });
    router.on(|table, _, PullSwap { partition_epoch, name, stamp, holder }| async move {
        let key = partition_epoch.key(name);
        if rows::heads(&*table.replica.store, [&key]).await?.pop().flatten().is_none_or(|held| held.stamp < stamp) {
            fetch(&table, holder, partition_epoch, &key).await;
        }
        Ok(())
    });
}

/// What the row of a promise means to the replica `own`. One that does not decode vouches for nothing.
pub fn promised(row: Option<&Head>, own: NodeId, resolved: Watermark) -> Promised {
    let Some(row) = row else { return Promised::default() };
    Promised::new(row.stamp.time, row.head.as_ref().and_then(|head| PROMISE.decode_or_pad(head).ok()?.0), own, resolved)
}

impl Txn {
    pub(super) fn promised(&self, key: &Key) -> Promised {
        let row = key.swap_promise().and_then(|promise| self.held(&promise));
        promised(row, self.state().id, self.state().partition(key.partition).watermarks.resolved)
    }

    /// Refuses to vote for an entry with this stamp if a swap may have overlooked it.
    pub(crate) fn require_in_time(&self, key: &Key, stamp: Stamp) -> Result<(), Refusal> {
        if key.swap_promise().is_none() || self.promised(key).may_vote(stamp, self.held(key).map(|held| held.stamp)) {
            return Ok(());
        }
        reached("late_write_is_refused");
        Err(Refusal::Late)
    }

    /// Refuses the copy of a recent swap whose lineage it lacks. Otherwise the one replica that knows what the swap has
    /// replaced could fall silent, and leave its rivals in doubt. The gateway settles the key instead, which brings both.
    pub(super) fn require_lineage(&self, key: &Key, stamp: Stamp, now: Date) -> Result<(), Refusal> {
        let Some(lineage) = key.lineage().filter(|_| stamp.is_swapped() && stamp.edits() == 0) else { return Ok(()) };
        let lacks = |key| self.held(key).is_none_or(|held| held.stamp < stamp);
        let is_recent = now.micros().saturating_sub(stamp.time) < LONGEST_REQUEST && !is_closed(self, key, stamp);
        if lacks(key) && lacks(&lineage) && is_recent && !is_frozen(self, key) && rule("swap_travels_with_its_lineage")
        {
            return Err(Refusal::Late);
        }
        Ok(())
    }
}

/// The keys that decide whether a replica takes the copy of an entry with this stamp.
pub(super) fn keys_for_a_copy(key: &Key, stamp: Stamp) -> Vec<Key> {
    let mut keys = key.with_guards();
    keys.extend(stamp.is_swapped().then(|| key.lineage()).flatten());
    keys
}

fn entry(stamp: Stamp, head: Bytes) -> Entry {
    Entry { stamp, content: Some(Content { head, body: Bytes::new() }) }
}

fn side_keys(key: &Key) -> Result<(Key, Key), Refusal> {
    key.swap_promise().zip(key.lineage()).ok_or_else(|| Refusal::Denied("only objects and uploads are swapped".into()))
}

async fn prepare(
    table: Arc<Table>,
    from: NodeId,
    At(partition_epoch, PrepareSwap { name, ballot, ticket, want_content, fast_write }): At<PrepareSwap>,
    rank: Rank,
) -> Result<Voted<Prepared>, Refusal> {
    let (key, node) = (partition_epoch.key(name), table.clone());
    let (promise, lineage) = side_keys(&key)?;
    if ballot.is_some() {
        table.admit_promise(&key, &promise, rank).await?;
    }
    let (ballot, _arrival) = match ballot {
        Some(time) if table.await_turn(&key, (ticket, from), time).await => {
            (ballot, table.order_promise(&key, time).await)
        }
        _ => (None, None),
    };
    let (keys, own_key) = ([key.with_guards(), vec![lineage.clone()]].concat(), key.clone());
    let change = move |txn: &mut Txn| {
        let (key, own) = (&own_key, txn.state().id);
        let (held, promised) = (txn.held(key).cloned(), txn.promised(key));
        let (stamp, watermarks) = (held.as_ref().map(|it| it.stamp), txn.state().partition(key.partition).watermarks);
        let bound = promised.bound(stamp, &watermarks);
        let ballot = ballot.filter(|&time| time > bound && !is_frozen(txn, key));
        if let Some(time) = ballot {
            let in_time = promised.after(time, stamp).in_time.map(|held| (own, held));
            txn.merge(&promise, &entry(Stamp { time, writer: 0 }, PROMISE.encode(&(in_time, ticket))));
        }
        let is_confirmed = stamp.is_none_or(node.replica.fast_write_states.confirmation_check());
        let past = txn.state().partition(key.partition).past_of(held.as_ref());
        let swaps = [stamp.filter(|stamp| stamp.is_swapped()), txn.held(&lineage).map(|row| row.stamp)];
        let is_over = |&it: &Stamp| stamp > Some(it) || (stamp < Some(it) && ballot > Some(it.time));
        let trace = fast_write.filter(is_over).map(|it| node.give_up_fast_write(txn, key, it, (stamp, &past)));
        let lineage = txn.held(&lineage).and_then(|row| decode_lineage(row.head.as_ref()?));
        let nothing = Holding::Nothing { resolved: watermarks.resolved };
        let prepared = Prepared {
            outbid_by: ballot.is_none().then_some(bound),
            announced: watermarks.announced,
            holding: held.as_ref().map_or(nothing, |held| Holding::Version(held.version())),
            head: held.as_ref().and_then(|held| held.head.clone()),
            body: None,
            is_readable: is_confirmed && !promised.is_late(stamp),
            lineage: lineage.map(|(node, lineage)| (lineage, node == own)),
            last_swap: swaps.into_iter().flatten().map(|stamp| stamp.time).fold(past.last_swap(), u64::max),
            forgotten_until: past.unknown_until().max(watermarks.closed.time),
            trace,
            seal: seal_of(txn, key),
        };
        Ok((prepared, held))
    };
    let voted = table.vote_writing(from, (partition_epoch, SyncPriority::Now), keys, change).await?;
    let Voted { incarnations, position, disk, answer: (mut prepared, held) } = voted;
    if let Some(held) = held.filter(|_| want_content) {
        // If it has been replaced since, or is damaged, the proposer has it from another replica or tries again.
        prepared.body = rows::content(&*table.replica.store, &key, &held).await.ok().flatten().map(|it| it.body);
    }
    Ok(Voted { incarnations, position, disk, answer: prepared })
}

async fn accept(
    table: Arc<Table>,
    from: NodeId,
    At(partition_epoch, call): At<AcceptSwap>,
    keeps_turn: bool,
) -> Result<Voted<Seal>, Refusal> {
    let key = partition_epoch.key(call.name.clone());
    table.admit_swap(&key, &call.entry, call.needs_room).await?;
    let (_, lineage) = side_keys(&key)?;
    let (keys, own_key, stamp) = ([key.with_guards(), vec![lineage.clone()]].concat(), key.clone(), call.entry.stamp);
    let change = move |txn: &mut Txn| {
        let held = txn.held(&key).map(|held| held.stamp);
        let watermarks = &txn.state().partition(key.partition).watermarks;
        if is_frozen(txn, &key) {
            return Err(Refusal::BelowWatermark);
        } else if !txn.promised(&key).accepts(stamp, call.base, held, watermarks) {
            return Err(Refusal::Late);
        }
        txn.merge(&key, &call.entry);
        txn.merge(&lineage, &entry(stamp, LINEAGE.encode(&(txn.state().id, call.lineage))));
        Ok(seal_of(txn, &key))
    };
    let voted = table.vote_writing(from, (partition_epoch, SyncPriority::Now), keys, change).await;
    let contests = &table.replica.contests;
    contests.end_turn(&own_key, from, stamp.time, keeps_turn);
    voted.inspect(|voted| contests.note_vote(&own_key, || (stamp, partition_epoch.since, voted.incarnations.clone())))
}

#[test]
fn promises_and_lineages_are_read_as_commit_6f2fd36_stored_them() {
    use cobble_model::swap::{Fate, FirstAttempt::Unexplored};

    let (node, stamp) = (NodeId([7; 32]), |time: u8| [[0, 0, 0, 0, 0, 0, 0, time], [0; 8]].concat());
    let promise = [&[0, 1][..], &node.0, &[0]].concat();
    assert_eq!(PROMISE.decode_or_pad(&promise), Ok((Some((node, None)), 0)));

    let (first, last) = (stamp(4), stamp(20));
    let lineage = [&[0][..], &node.0, &[2], &first, &last, &last, &[1], &first, &last].concat();
    let (accepted_by, lineage) = decode_lineage(&lineage).unwrap();
    let fates = [20, 12].map(|time| lineage.fate(&[Stamp { time, writer: 0 }], Unexplored));
    assert_eq!((accepted_by, fates), (node, [Fate::Made(Stamp { time: 20, writer: 0 }), Fate::Unknown]));
}
