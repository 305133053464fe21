//! Finding the objects of a shard that have an [open ballot](cobble_model::open_ballots).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cobble_host::{DiskError, Rows};
use cobble_model::{
    BucketId, Entry, Key, Kind, NodeId, PartitionId, Seal, Watermark,
    mutation::{Limit, rule},
    open_ballots::{LastBallot, open_ballot},
};
use cobble_peers::{
    Result,
    rpc::{Refusal, Router},
};
use serde::{Deserialize, Serialize};

use super::Fanout;
use crate::{
    Table,
    replica::{
        SyncPriority, Txn,
        calls::{At, QuorumRequest, Voted},
        rows,
    },
};

/// With names of 1 KiB, a page is about 1 MiB.
const BALLOTS_PER_PAGE: Limit = Limit::new(1000, 2);

/// Seals a set's shard, and then asks for a page of its objects that have a promise. Promises are purged with the
/// tombstones, so those are the recently swapped ones. Since [`RELEASE_0_4`](cobble_model::Format::RELEASE_0_4).
#[derive(Serialize, Deserialize)]
struct RecentBallots {
    set: BucketId,
    seal: Seal,
    /// An object's name, or nothing.
    from: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Ballots {
    by_name: BTreeMap<Bytes, LastBallot>,
    /// The name with which the next page begins.
    next: Option<Bytes>,
    resolved: Watermark,
}

impl QuorumRequest for RecentBallots {
    const ID: u8 = 60;
    type Answer = Ballots;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(recent_ballots);
}

async fn recent_ballots(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, RecentBallots { set, seal, from }): At<RecentBallots>,
) -> Result<Voted<Ballots>, Refusal> {
    let shard = partition_epoch.partition;
    // The quorum that was sealed before may have been another.
    if rule("survey_of_ballots_seals_first") {
        let key = Key::new(shard, Kind::SEAL, &[&set.0]);
        let keys = vec![key.clone()];
        let change = move |txn: &mut Txn| {
            txn.merge(&key, &Entry::seal(seal));
            Ok(())
        };
        table.vote_writing(gateway, (partition_epoch, SyncPriority::Now), keys, change).await?;
    }
    let store = &*table.replica.store;
    table
        .vote_reading(gateway, partition_epoch, |state| page(store, shard, set, &from, state.watermarks.resolved))
        .await
}

async fn page(
    store: &dyn Rows,
    partition: PartitionId,
    set: BucketId,
    from: &[u8],
    resolved: Watermark,
) -> Result<Ballots, DiskError> {
    let promise_of = |name: &[u8]| Key::new(partition, Kind::SWAP_PROMISE, &[name]).name;
    let (prefix, limit) = (promise_of(&Key::new(partition, Kind::OBJECT, &[&set.0]).name), BALLOTS_PER_PAGE.get());
    let promises = rows::scan_heads(store, partition, &promise_of(from), &prefix, limit + 1).await?;
    let mut objects = promises.iter().map(|(name, _)| Key { partition, name: name.slice(1..) });
    let keys: Vec<_> = objects.by_ref().take(limit).collect();
    let next = objects.next().map(|key| key.name);
    let held = rows::heads(store, &keys).await?;
    let ballots = (promises.iter().zip(held))
        .map(|((_, promise), held)| LastBallot { promised: promise.stamp.time, held: held.map(|it| it.stamp) });
    Ok(Ballots { by_name: keys.into_iter().map(|key| key.name).zip(ballots).collect(), next, resolved })
}

impl Table {
    /// Gives a quorum `seal`, and returns a page of the objects for which a swap that was prepared without that seal may
    /// still take effect, each with its ballot. With them comes the name `from` which to go on, if any.
    pub async fn open_ballots(
        self: &Arc<Self>,
        shard: PartitionId,
        set: BucketId,
        seal: Seal,
        from: Bytes,
    ) -> Result<(Vec<(Key, Watermark)>, Option<Bytes>)> {
        let votes = self.gather(shard, Fanout::All, || RecentBallots { set, seal, from: from.clone() }).await?;
        let next = votes.answers().filter_map(|page| page.next.clone()).min();
        let names: BTreeSet<_> = votes.answers().flat_map(|page| page.by_name.keys()).collect();
        let if_open = |name: &Bytes| {
            let quorum: Vec<_> = votes.answers().map(|page| (page.by_name.get(name).copied(), page.resolved)).collect();
            Some((Key { partition: shard, name: name.clone() }, open_ballot(&quorum)?))
        };
        let on_every_page = names.into_iter().filter(|&name| next.as_ref().is_none_or(|next| name < next));
        Ok((on_every_page.filter_map(if_open).collect(), next))
    }
}
