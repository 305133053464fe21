//! Closing a shard to [plain writes](cobble_model::Seal::is_fence).

use std::{sync::Arc, time::Duration};

use cobble_host::{DiskError, Rows, Scan};
use cobble_model::{BucketId, Key, NodeId, PartitionId, Seal, Stamp, Watermark, mutation::rule, tree::Span};
use cobble_peers::{
    Result,
    rpc::{Refusal, Router},
};
use serde::{Deserialize, Serialize};

use crate::{
    Table,
    replica::{
        calls::{At, FAR_AHEAD, QuorumRequest, Voted},
        rows,
    },
};

/// How much of what wrong clocks have left in the future is searched for one set's entries.
const PAGES_AHEAD: usize = 32;
const PAGE_BYTES: usize = 1 << 20;

/// Asks for a time that no write to this set of shards has passed. A damaged replica cannot tell.
#[derive(Clone, Serialize, Deserialize)]
struct LatestStamp(BucketId);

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
    At(partition_epoch, LatestStamp(set)): At<LatestStamp>,
) -> Result<Voted<Option<u64>>, Refusal> {
    let look = || async {
        let (state, mut views) = table.replica.freeze(&[partition_epoch.partition]).await;
        let is_sound = state.partition(partition_epoch.partition).damage.is_empty();
        let Some(view) = views.pop().flatten().filter(|_| is_sound) else { return Ok(None) };
        let (mut latest, mut leaves) = (None, 1);
        loop {
            // The stamps of seals lie above all times.
            let newest = Span {
                first: view.tree.start_of_newest(leaves).min(Seal::ABOVE_TIMES - 1),
                last: Seal::ABOVE_TIMES - 1,
            };
            view.visit(newest, 0, |item| latest = latest.max(Some(item.time))).await?;
            if latest.is_some() || newest.first == 0 {
                break;
            }
            leaves *= 2;
        }
        let (latest, now) = (latest.unwrap_or(0), table.peers.now().micros());
        if latest.saturating_sub(now) <= FAR_AHEAD || !rule("fence_ignores_other_buckets_stamps") {
            return Ok::<_, DiskError>(Some(latest));
        }
        // The blocks of all the bucket's versions would be kept until that date.
        Ok(Some(latest_of_set(&*table.replica.store, partition_epoch.partition, set, now).await?.unwrap_or(latest)))
    };
    table.vote_reading(gateway, partition_epoch, |_| look()).await
}

/// The time of the set's latest stamp, or `least` if that is later. `None` if too many stamps lie beyond `least`. An entry
/// that is replaced meanwhile only moves ahead of the scan.
async fn latest_of_set(
    store: &dyn Rows,
    partition: PartitionId,
    set: BucketId,
    least: u64,
) -> Result<Option<u64>, DiskError> {
    let first_at = |time| rows::version_key(&Key { partition, name: Default::default() }, Stamp { time, writer: 0 });
    let (mut from, until, mut latest) = (first_at(least), first_at(Seal::ABOVE_TIMES), least);
    for _ in 0..PAGES_AHEAD {
        let page = store.scan(Scan { from, until: until.clone(), max_rows: usize::MAX, max_bytes: PAGE_BYTES }).await?;
        let Some((last, _)) = page.last() else { return Ok(Some(latest)) };
        from = rows::successor(last);
        let versions = page.iter().filter_map(|(row, _)| rows::version_of(row));
        latest =
            versions.filter(|(key, _)| key.bucket() == Some(set)).fold(latest, |latest, (_, it)| it.time.max(latest));
    }
    Ok(None)
}

impl Table {
    /// Gives all three replicas `seal`, and returns a watermark that has passed every entry of the set which any of them held by
    /// then. `None` if one did not answer within `limit`, or the partition moves to other nodes.
    pub async fn fence(
        self: &Arc<Self>,
        shard: PartitionId,
        prefix: BucketId,
        seal: Seal,
        limit: Duration,
    ) -> Result<Option<Watermark>> {
        let since = self.no_votes::<()>(shard)?.partition_epoch().since;
        let seal_and_ask = async {
            let is_sealed = self.seal_all(shard, prefix, seal, limit).await?;
            Ok((is_sealed, self.ask_all(shard, LatestStamp(prefix), limit).await?))
        };
        let (is_sealed, votes) = match seal_and_ask.await {
            Err(cobble_peers::Error::Refused(_)) if rule("fence_gives_way_to_a_moving_partition") => return Ok(None),
            outcome => outcome?,
        };
        let times: Vec<u64> = votes.answers().flatten().copied().collect();
        let is_whole = is_sealed && times.len() == 3 && votes.partition_epoch().since == since;
        Ok(times.into_iter().max().filter(|_| is_whole || !rule("fence_needs_all_three")).map(Watermark::at))
    }
}
