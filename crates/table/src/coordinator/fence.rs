//! Closing a shard to [plain writes](cobble_model::shard_move::SWAPS_ONLY).

use std::{sync::Arc, time::Duration};

use cobble_host::DiskError;
use cobble_model::{BucketId, NodeId, PartitionId, Watermark, mutation::rule, shard_move::SWAPS_ONLY, tree::Span};
use cobble_peers::{
    Result,
    rpc::{Refusal, Router},
};
use serde::{Deserialize, Serialize};

use crate::{
    Table,
    replica::calls::{At, QuorumRequest, Voted},
};

/// Asks for a time that no write in the partition has passed. A damaged replica cannot tell.
#[derive(Clone, Serialize, Deserialize)]
struct LatestStamp;

impl QuorumRequest for LatestStamp {
    const ID: u8 = 59;
    type Answer = Option<u64>;
}

pub(crate) fn routes(router: &mut Router<Table>) {
    router.on(latest_stamp);
}

async fn latest_stamp(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, LatestStamp): At<LatestStamp>,
) -> Result<Voted<Option<u64>>, Refusal> {
    let look = || async {
        let (state, mut views) = table.replica.freeze(&[partition_epoch.partition]).await;
        let is_sound = state.partition(partition_epoch.partition).damage.is_empty();
        let Some(view) = views.pop().flatten().filter(|_| is_sound) else { return Ok(None) };
        let (mut latest, mut leaves) = (None, 1);
        loop {
            // The stamps of seals lie above all times.
            let newest = Span { first: view.tree.start_of_newest(leaves).min(SWAPS_ONLY - 1), last: SWAPS_ONLY - 1 };
            view.visit(newest, 0, |item| latest = latest.max(Some(item.time))).await?;
            if latest.is_some() || newest.first == 0 {
                return Ok::<_, DiskError>(latest.or(Some(0)));
            }
            leaves *= 2;
        }
    };
    table.vote_reading(gateway, partition_epoch, |_| look()).await
}

impl Table {
    /// Gives all three replicas `seal`, and returns a watermark that has passed every entry which any of them held by
    /// then. `None` if one did not answer within `limit`.
    pub async fn fence(
        self: &Arc<Self>,
        shard: PartitionId,
        prefix: BucketId,
        seal: u64,
        limit: Duration,
    ) -> Result<Option<Watermark>> {
        let since = self.no_votes::<()>(shard)?.partition_epoch().since;
        let is_sealed = self.seal_all(shard, prefix, seal, limit).await?;
        let votes = self.ask_all(shard, LatestStamp, limit).await?;
        let times: Vec<u64> = votes.answers().flatten().copied().collect();
        let is_whole = is_sealed && times.len() == 3 && votes.partition_epoch().since == since;
        Ok(times.into_iter().max().filter(|_| is_whole || !rule("fence_needs_all_three")).map(Watermark::at))
    }
}
