//! A replica's side of an edit. The rules are in [`cobble_model::edit`].
//!
//! The bid and the proposal are entries, stamped with their ballots. So they travel with every repair, join and move.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{
    Content, Entry, Key, NodeId, Stamp,
    edit::{self, Promise, Proposal},
};
use cobble_peers::rpc::{Refusal, Router, encode};

use super::{
    Haste, Txn,
    calls::{At, Bid, Install, Propose, Voted},
    rows,
    serve::fetch,
};
use crate::Table;

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(bid);
    router.on(propose);
    router.on(install);
}

fn ballots(txn: &Txn, key: &Key) -> [Option<Stamp>; 2] {
    key.bid_and_proposal().map(|key| txn.held(&key).map(|held| held.stamp))
}

async fn bid(table: Arc<Table>, from: NodeId, At(seat, call): At<Bid>) -> Result<Voted<Promise<Content>>, Refusal> {
    let Bid { name, of, ballot } = call;
    let key = seat.key(name);
    let [bid, proposal] = key.bid_and_proposal();
    let keys = vec![key.clone(), bid.clone(), proposal.clone()];
    let change = move |txn: &mut Txn| {
        let marks = txn.state().partition(key.partition).marks;
        let promised = edit::promised(ballots(txn, &key), marks.announced).max(ballot);
        if promised == ballot {
            txn.merge(&bid, &Entry { stamp: ballot, content: None });
        }
        let accepted = txn.held(&proposal).and_then(|held| Some((held.stamp, held.head.as_ref()?)));
        let accepted =
            accepted.map(|(ballot, head)| rows::decode(head).map(|proposal| (ballot, proposal))).transpose()?;
        let accepted = accepted.filter(|(_, proposal): &(_, Proposal<Content>)| proposal.of >= of);
        Ok(Promise { promised, accepted, held: txn.held(&key).map(|held| held.stamp), marks })
    };
    table.vote_writing(from, (seat, Haste::Now), keys, change).await
}

async fn propose(table: Arc<Table>, from: NodeId, At(seat, call): At<Propose>) -> Result<Voted<Stamp>, Refusal> {
    let Propose { name, ballot, proposal } = call;
    // It goes in the head, which is all that a change can read.
    let content = Some(Content { head: encode(&proposal), body: Bytes::new() });
    let key = seat.key(name);
    let keys = key.bid_and_proposal();
    let used = keys.to_vec();
    let change = move |txn: &mut Txn| {
        let [_, proposal] = &keys;
        let fence = txn.state().partition(key.partition).marks.fence;
        let promised = edit::promised(ballots(txn, &key), fence).max(ballot);
        if promised == ballot {
            txn.merge(proposal, &Entry { stamp: ballot, content });
        }
        Ok(promised)
    };
    table.vote_writing(from, (seat, Haste::Now), used, change).await
}

async fn install(table: Arc<Table>, from: NodeId, At(seat, call): At<Install>) -> Result<Voted<()>, Refusal> {
    let Install { name, ballot, entry, holder } = call;
    let key = seat.key(name);
    if let Some(holder) = holder {
        fetch(&table, holder, seat, &key).await;
    }
    let keys = vec![key.clone()];
    let change = move |txn: &mut Txn| {
        let (held, marks) = (txn.held(&key).map(|held| held.stamp), &txn.state().partition(key.partition).marks);
        if !edit::may_install(ballot, entry.stamp, held, marks) {
            return Err(Refusal::Fenced);
        }
        txn.merge(&key, &entry);
        Ok(())
    };
    table.vote_writing(from, (seat, Haste::Now), keys, change).await
}
