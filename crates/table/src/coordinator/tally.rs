//! Reading the replicas' running counts, so that measuring a bucket moves a few bytes and not its listing.

use std::{collections::BTreeSet, sync::Arc};

use cobble_model::{BucketId, Key, Kind, NodeId, PartitionId};
use cobble_peers::{
    Result,
    rpc::{Refusal, Router},
};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::quorum::Fanout;
use crate::{
    Table,
    replica::{
        Tally,
        calls::{At, QuorumRequest, Voted},
        rows,
    },
};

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
    pub seal: u64,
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
        let seal =
            rows::get(&*replica.store, rows::head_key(seal), rows::HEAD).await?.map_or(0, |seal| seal.stamp.time);
        Ok(Counted { digest: tallies.iter().copied().sum::<Tally>().digest, tallies, seal })
    };
    table.vote_reading(gateway, partition_epoch, |_| look()).await
}

/// What a quorum has counted.
pub struct ShardTally {
    /// For each kind, the greatest numbers that any replica gave.
    pub tallies: [Tally; 3],
    /// If not, writes are on their way.
    pub is_agreed: bool,
    /// The highest.
    pub seal: u64,
    /// It differs after any write that was acknowledged, since one replica of every quorum has that.
    pub digest: u64,
}

impl Table {
    /// Counts a bucket's entries of each kind in one shard.
    pub async fn tally(self: &Arc<Self>, shard: PartitionId, bucket: BucketId, kinds: [Kind; 3]) -> Result<ShardTally> {
        let votes = self.gather(shard, Fanout::Nearest, || Count { bucket, kinds }).await?;
        let greatest = std::array::from_fn(|index| {
            let tallies = votes.answers().filter_map(|counted| counted.tallies.get(index));
            tallies.fold(Tally::default(), |most, tally| most.combine(*tally, u64::max))
        });
        let is_agreed = votes.answers().all(|counted| counted.tallies == greatest);
        let seal = votes.answers().map(|counted| counted.seal).max().unwrap_or(0);
        let digests: BTreeSet<u64> = votes.answers().map(|counted| counted.digest).collect();
        Ok(ShardTally { tallies: greatest, is_agreed, seal, digest: digests.into_iter().fold(0, u64::wrapping_add) })
    }
}
