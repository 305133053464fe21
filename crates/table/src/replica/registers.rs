//! A replica as a Paxos acceptor.
//!
//! A register is two entries, stamped with the ballots that it promised and accepted. So promises travel with every
//! repair, join and move, and nothing else needs to know about them.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{Ballot, Content, Entry, Key, Kind, NodeId, PartitionId, mutation::rule};
use cobble_peers::rpc::{Refusal, Router};
use serde::{Deserialize, Serialize};

use super::{
    State, SyncPriority, Txn,
    calls::{self, Accept, At, PartitionEpoch, QuorumRequest, Register, Voted},
};
use crate::Table;

/// A prepare that waits for its [turn](cobble_model::turns).
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub name: Bytes,
    pub ballot: Ballot,
    pub ticket: u64,
}

impl QuorumRequest for Prepare {
    const ID: u8 = 181;
    type Answer = Register;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(prepare);
    router.on(|table, from, At(partition_epoch, Prepare { name, ballot, ticket })| async move {
        let [_, register] = keys(partition_epoch, &name);
        let ballot = table.await_turn(&register, (ticket, from), ballot.round).await.then_some(ballot);
        prepare(table, from, At(partition_epoch, calls::Prepare { name, ballot })).await
    });
    router.on(accept);
}

fn keys(partition_epoch: PartitionEpoch, name: &[u8]) -> [Key; 2] {
    [Kind::PROMISE, Kind::REGISTER].map(|kind| Key::new(partition_epoch.partition, kind, &[name]))
}

fn promised(txn: &Txn, keys: &[Key; 2]) -> Ballot {
    keys.iter().filter_map(|key| txn.held(key)).map(|held| Ballot::stored_as(held.stamp)).max().unwrap_or_default()
}

/// A register's entry. The value goes in the head, which a change reads anyway.
fn entry(ballot: Ballot, value: Bytes) -> Entry {
    Entry { stamp: ballot.stamp(), content: Some(Content { head: value, body: Bytes::new() }) }
}

impl Table {
    /// Has this replica accept values that are known to have been chosen, unless it holds later ones. Repair does no
    /// more. Registers of which it is no replica are passed over.
    pub async fn keep_chosen(&self, chosen: Vec<(Bytes, Ballot, Bytes)>) -> Result<(), Refusal> {
        let is_own = |state: &State, key: &Key| {
            state.placement(key.partition).is_some_and(|placement| placement.voters().any(|node| node == state.id))
        };
        let in_register = |(name, ballot, value): (Bytes, _, _)| {
            (Key::new(PartitionId::of(&name, self.partitions()), Kind::REGISTER, &[&name]), entry(ballot, value))
        };
        let mut entries: Vec<_> = chosen.into_iter().map(in_register).collect();
        entries.retain(|(key, _)| is_own(&self.replica.state(), key));
        if entries.is_empty() {
            return Ok(());
        }
        let keys = entries.iter().map(|(key, _)| key.clone()).collect();
        let change = move |txn: &mut Txn| {
            for (key, entry) in entries {
                let is_later = txn.held(&key).is_none_or(|held| held.stamp.time < entry.stamp.time);
                if is_own(txn.state(), &key) && (is_later || txn.state().hides(&key)) {
                    txn.merge(&key, &entry);
                }
            }
        };
        self.replica.update_unguarded(SyncPriority::Now, keys, change).await
    }
}

async fn prepare(
    table: Arc<Table>,
    from: NodeId,
    At(partition_epoch, call): At<calls::Prepare>,
) -> Result<Voted<Register>, Refusal> {
    let keys = keys(partition_epoch, &call.name);
    let used = keys.to_vec();
    let change = move |txn: &mut Txn| {
        let [promise, register] = &keys;
        // Rounds alone are compared, so that the rounds of chosen ballots are distinct and can order the gossip map.
        if let Some(ballot) = call.ballot.filter(|ballot| ballot.round > promised(txn, &keys).round) {
            txn.merge(promise, &entry(ballot, Bytes::new()));
        }
        let accepted = txn.held(register).and_then(|held| Some((Ballot::stored_as(held.stamp), held.head.clone()?)));
        Ok(Register { promised: promised(txn, &keys), accepted })
    };
    table.vote_writing(from, (partition_epoch, SyncPriority::Now), used, change).await
}

async fn accept(
    table: Arc<Table>,
    from: NodeId,
    At(partition_epoch, call): At<Accept>,
) -> Result<Voted<Ballot>, Refusal> {
    let keys = keys(partition_epoch, &call.name);
    let (used, register) = (keys.to_vec(), keys[1].clone());
    let change = move |txn: &mut Txn| {
        let [_, register] = &keys;
        if !rule("promises_are_kept") {
            txn.merge(register, &entry(call.ballot, call.value));
            return Ok(call.ballot);
        }
        if call.ballot >= promised(txn, &keys) {
            txn.merge(register, &entry(call.ballot, call.value));
        }
        Ok(promised(txn, &keys))
    };
    let voted = table.vote_writing(from, (partition_epoch, SyncPriority::Now), used, change).await;
    table.replica.contests.end_turn(&register, from, call.ballot.round, false);
    voted
}
