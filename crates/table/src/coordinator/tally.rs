//! Reading the replicas' running counts, so that measuring a bucket moves a few bytes and not its listing.
//!
//! Invariant: a count on which a quorum agrees is exact, since one replica of every quorum has each acknowledged write.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{BucketId, Key, Kind, NodeId, PartitionId, Seal, mutation::rule};
use cobble_peers::{
    Result,
    rpc::{Refusal, Router},
};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Votes, quorum::Fanout};
use crate::{
    Table,
    replica::{
        Tally,
        calls::{At, QuorumRequest, Voted},
        rows,
    },
};

/// How long a count waits for the other replicas, if those of its quorum differ.
const TIE_BREAK_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Count {
    pub bucket: BucketId,
    pub kinds: [Kind; 3],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Counted {
    tallies: Vec<Tally>,
    /// Of the stamps of all that was counted.
    pub digest: u64,
    pub seal: Seal,
}

impl QuorumRequest for Count {
    const ID: u8 = 31;
    type Answer = Counted;
}

pub(crate) fn routes(router: &mut Router<Table>) {
    router.on(count);
}

async fn count(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, Count { bucket, kinds }): At<Count>,
) -> Result<Voted<Counted>, Refusal> {
    let (replica, seal) = (&table.replica, &Key::new(partition_epoch.partition, Kind::SEAL, &[&bucket.0]));
    let look = || async move {
        let tallies = try_join_all(kinds.map(|kind| replica.tally((partition_epoch.partition, kind, bucket)))).await?;
        let seal = rows::get(&*replica.store, rows::head_key(seal), rows::HEAD)
            .await?
            .map_or(Seal::NONE, |seal| Seal::of(seal.stamp));
        Ok(Counted { digest: tallies.iter().copied().sum::<Tally>().digest, tallies, seal })
    };
    table.vote_reading(gateway, partition_epoch, |_| look()).await
}

/// What a quorum has counted.
pub struct ShardTally {
    /// For each kind, the greatest numbers that any of its replicas gave.
    pub tallies: [Tally; 3],
    /// If not, writes are on their way, or a replica is behind while another is away. Even the smallest numbers may then be too
    /// high, since each replica may lack other deletions.
    pub is_agreed: bool,
    /// The highest.
    pub seal: Seal,
    /// It differs after any write that was acknowledged, since one replica of every quorum has that.
    pub digest: u64,
}

impl Table {
    /// Counts a bucket's entries of each kind in one shard.
    pub async fn tally(self: &Arc<Self>, shard: PartitionId, bucket: BucketId, kinds: [Kind; 3]) -> Result<ShardTally> {
        let count = Count { bucket, kinds };
        let mut votes = self.gather(shard, Fanout::Nearest, || count.clone()).await?;
        if agreed(&votes).is_none() && rule("disputed_count_asks_the_third_replica") {
            self.break_tie(&mut votes, &count).await;
            // A further vote may have shown that an earlier one is void.
            self.complete_quorum(&mut votes, Fanout::Nearest, &[], |_| count.clone()).await?;
        }
        let (agreed, seal) = (agreed(&votes), votes.answers().map(|counted| counted.seal).max().unwrap_or_default());
        let heeded = || votes.answers().filter(|counted| agreed.is_none_or(|digest| counted.digest == digest));
        let tallies = std::array::from_fn(|index| {
            let tallies = heeded().filter_map(|counted| counted.tallies.get(index).copied());
            tallies.reduce(|one, other| one.combine(other, u64::max)).unwrap_or_default()
        });
        let digest = BTreeSet::from_iter(heeded().map(|counted| counted.digest)).into_iter().fold(0, u64::wrapping_add);
        Ok(ShardTally { tallies, is_agreed: agreed.is_some(), seal, digest })
    }

    /// Adds the votes of the other replicas that are well, until a quorum agrees.
    async fn break_tie(self: &Arc<Self>, votes: &mut Votes<Counted>, count: &Count) {
        let request = &At(votes.partition_epoch(), count.clone());
        let is_wanted = |&node: &NodeId| {
            votes.votes.iter().all(|vote| vote.node != node) && !self.peers.health.status(node).is_suspect()
        };
        let ask = |node| async move { (node, timeout(TIE_BREAK_WAIT, self.peers.call(node, request)).await) };
        let mut calls: FuturesUnordered<_> = votes.placement().voters().filter(is_wanted).map(ask).collect();
        while agreed(votes).is_none()
            && let Some((node, reply)) = calls.next().await
        {
            if let Ok(Ok(voted)) = reply {
                voted.position.inspect(|&position| self.witness.hear(node, position));
                votes.add(node, voted);
            }
        }
    }
}

/// The digest that a quorum has given, if any.
fn agreed(votes: &Votes<Counted>) -> Option<u64> {
    votes
        .answers()
        .map(|counted| counted.digest)
        .find(|&digest| votes.is_quorum_of(|vote| vote.answer.digest == digest))
}
