//! A replica's side of an edit.
//!
//! The promise and the proposal are entries, stamped with their ballots. So they travel with every repair, join and
//! move.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{
    Ballot, Content, Entry, Key, NodeId, Stamp,
    edits_of_0_3::{self as edit, Promise, Proposal},
    mutation::rule,
};
use cobble_peers::rpc::{Refusal, Router};
use serde::{Deserialize, Serialize};

use crate::{
    Table,
    replica::{
        Rank, SyncPriority, Txn,
        calls::{At, QuorumRequest, Voted},
        serve::{fetch, is_frozen},
    },
};

cobble_model::record!(const PROPOSAL: Proposal<Content> = "proposed edit");

/// An edit's first trip, for the version stamped `of`.
#[derive(Serialize, Deserialize)]
pub(super) struct PrepareEdit {
    pub name: Bytes,
    pub of: Stamp,
    pub ballot: Ballot,
}

impl QuorumRequest for PrepareEdit {
    const ID: u8 = 28;
    type Answer = Promise<Content>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Propose {
    pub name: Bytes,
    pub ballot: Ballot,
    pub proposal: Proposal<Content>,
}

impl QuorumRequest for Propose {
    const ID: u8 = 29;
    /// This ballot if the proposal was accepted, and otherwise what a ballot has to pass.
    type Answer = Ballot;
}

/// Stores an edit that was chosen under `ballot`. The vote says that this entry or a greater one is synced.
#[derive(Serialize, Deserialize)]
pub(super) struct CommitEdit {
    pub name: Bytes,
    pub ballot: Ballot,
    pub entry: Entry,
    /// As in [`Source::Copy`](crate::replica::calls::Source::Copy).
    pub holder: Option<NodeId>,
}

impl QuorumRequest for CommitEdit {
    const ID: u8 = 30;
    type Answer = ();

    fn yields_to_a_closed_watermark(&self) -> bool {
        true
    }
}

pub(crate) fn routes(router: &mut Router<Table>) {
    router.on(prepare);
    router.on(propose);
    router.on(commit_edit);
}

fn ballots(txn: &Txn, key: &Key) -> [Option<Ballot>; 2] {
    key.promise_and_proposal().map(|key| txn.held(&key).map(|held| Ballot::stored_as(held.stamp)))
}

async fn prepare(
    table: Arc<Table>,
    from: NodeId,
    At(partition_epoch, call): At<PrepareEdit>,
) -> Result<Voted<Promise<Content>>, Refusal> {
    let PrepareEdit { name, of, ballot } = call;
    let key = partition_epoch.key(name);
    let [prepare, proposal] = key.promise_and_proposal();
    let keys = [key.with_guards(), vec![prepare.clone(), proposal.clone()]].concat();
    let change = move |txn: &mut Txn| {
        if is_frozen(txn, &key) && rule("frozen_shard_takes_no_edit") {
            return Err(Refusal::BelowWatermark);
        }
        let watermarks = txn.state().partition(key.partition).watermarks;
        let promised = edit::promised(ballots(txn, &key), watermarks.announced).max(ballot);
        if promised == ballot {
            txn.merge(&prepare, &Entry { stamp: ballot.stamp(), content: None });
        }
        let accepted = txn.held(&proposal).and_then(|held| Some((Ballot::stored_as(held.stamp), held.head.as_ref()?)));
        let accepted =
            accepted.map(|(ballot, head)| PROPOSAL.decode(head).map(|proposal| (ballot, proposal))).transpose()?;
        let accepted = accepted.filter(|(_, proposal): &(_, Proposal<Content>)| proposal.of >= of);
        Ok(Promise { promised, accepted, held: txn.held(&key).map(|held| held.stamp), watermarks })
    };
    table.vote_writing(from, (partition_epoch, SyncPriority::Now), keys, change).await
}

async fn propose(
    table: Arc<Table>,
    from: NodeId,
    At(partition_epoch, call): At<Propose>,
) -> Result<Voted<Ballot>, Refusal> {
    let Propose { name, ballot, proposal } = call;
    // It goes in the head, which is all that a change can read.
    let content = Some(Content { head: PROPOSAL.encode(&proposal), body: Bytes::new() });
    let key = partition_epoch.key(name);
    table.admit_proposal(&key, proposal.content.as_ref())?;
    let keys = key.promise_and_proposal();
    let used = keys.to_vec();
    let change = move |txn: &mut Txn| {
        let [_, proposal] = &keys;
        let closed = txn.state().partition(key.partition).watermarks.closed;
        let promised = edit::promised(ballots(txn, &key), closed).max(ballot);
        if promised == ballot {
            txn.merge(proposal, &Entry { stamp: ballot.stamp(), content });
        }
        Ok(promised)
    };
    table.vote_writing(from, (partition_epoch, SyncPriority::Now), used, change).await
}

async fn commit_edit(
    table: Arc<Table>,
    from: NodeId,
    At(partition_epoch, call): At<CommitEdit>,
) -> Result<Voted<()>, Refusal> {
    let CommitEdit { name, ballot, entry, holder } = call;
    let key = partition_epoch.key(name);
    table.admit_ranked(&key, &entry, Rank::Read).await?;
    if let Some(holder) = holder {
        fetch(&table, holder, partition_epoch, &key).await;
    }
    let keys = key.with_guards();
    let change = move |txn: &mut Txn| {
        let (held, watermarks) =
            (txn.held(&key).map(|held| held.stamp), &txn.state().partition(key.partition).watermarks);
        if !edit::may_commit(ballot, entry.stamp, held, watermarks)
            || (is_frozen(txn, &key) && rule("frozen_shard_takes_no_edit"))
        {
            return Err(Refusal::BelowWatermark);
        }
        if rule("edit_heeds_swaps") {
            txn.require_in_time(&key, entry.stamp)?;
        }
        txn.merge(&key, &entry);
        Ok(())
    };
    table.vote_writing(from, (partition_epoch, SyncPriority::Now), keys, change).await
}
