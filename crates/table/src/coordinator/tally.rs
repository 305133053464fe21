//! Reading the replicas' running counts, so that measuring a bucket moves a few bytes and not its listing.

use std::sync::Arc;

use cobble_model::{BucketId, Kind, NodeId, PartitionId};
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
    },
};

#[derive(Clone, Serialize, Deserialize)]
struct Count {
    bucket: BucketId,
    kinds: [Kind; 3],
}

impl QuorumRequest for Count {
    const ID: u8 = 31;
    type Answer = Vec<Tally>;
}

pub(crate) fn routes(router: &mut Router<Table>) {
    router.on(count);
}

async fn count(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, Count { bucket, kinds }): At<Count>,
) -> Result<Voted<Vec<Tally>>, Refusal> {
    let look = || try_join_all(kinds.map(|kind| table.replica.tally((partition_epoch.partition, kind, bucket))));
    table.vote_reading(gateway, partition_epoch, |_| look()).await
}

impl Table {
    /// Counts a bucket's entries of each kind in one shard, and says whether a quorum agreed. If not, writes are on
    /// their way, and these are the greatest numbers that any replica gave.
    pub async fn tally(
        self: &Arc<Self>,
        shard: PartitionId,
        bucket: BucketId,
        kinds: [Kind; 3],
    ) -> Result<([Tally; 3], bool)> {
        let votes = self.gather(shard, Fanout::Nearest, || Count { bucket, kinds }).await?;
        let greatest = std::array::from_fn(|index| {
            let tallies = votes.answers().filter_map(|tallies| tallies.get(index));
            tallies.fold(Tally::default(), |most, tally| most.combine(*tally, u64::max))
        });
        let is_agreed = votes.answers().all(|tallies| *tallies == greatest);
        Ok((greatest, is_agreed))
    }
}
