//! **Burying** the swaps that others have begun, by storing their key again under a higher ballot. Each has then taken effect
//! or never will, even if it is still on its way or lies on an absent replica.

use bytes::Bytes;
use cobble_model::{BucketId, Key, PartitionId, Seal, Watermark, mutation::rule, shard_move::Stage};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::time::Instant;

use crate::{
    Bucket, Error, Objects, Result,
    schema::{names, shards::ShardSet},
};

/// A member waits for these.
pub(crate) const BURIALS_AT_ONCE: usize = 64;
/// How often the burial of one key may lose to others who change it.
const BURIAL_ATTEMPTS: u32 = 8;

impl Objects {
    /// Repeats `store_again` while rivals get in its way. That says whether it has succeeded.
    pub(crate) async fn bury_by<F: Future<Output = Result<bool>>>(&self, store_again: impl Fn() -> F) -> Result<()> {
        for attempt in 0..BURIAL_ATTEMPTS {
            let began = Instant::now();
            match store_again().await {
                Ok(true) => break,
                Ok(false) | Err(Error::Contended | Error::Conflict) if attempt + 1 < BURIAL_ATTEMPTS => {
                    self.cluster.back_off(began, attempt).await;
                }
                outcome => return outcome.and(Err(Error::Contended)),
            }
        }
        Ok(())
    }

    /// Buries whatever would replace or delete the key's object, if it has one, by a ballot that passes `least`.
    pub(crate) async fn bury_swaps_of(&self, bucket: &Bucket, key: &str, least: Watermark) -> Result<()> {
        self.bury_by(|| async { self.renew_object(bucket, key, None, least).await.map(|()| true) }).await
    }

    /// Once it has returned, no step that goes by an earlier record than `bucket` can still replace or remove a version.
    pub(crate) async fn bury_stale_steps(&self, bucket: &Bucket) -> Result<()> {
        let step = bucket.state.step();
        let old =
            bucket.overlay().filter(|it| it.stage < Stage::Copying && rule("stale_steps_of_the_old_set_are_buried"));
        let old = old.map(|it| (&it.other, bucket.seal(&it.other, it.stage.access(), step)));
        let mut burials = Vec::new();
        for (ShardSet { prefix, partitions }, seal) in
            old.into_iter().chain([(&bucket.shards, bucket.seal_of_shards(step))])
        {
            burials.extend(partitions.iter().map(|&shard| self.bury_open_ballots(bucket, shard, *prefix, seal)));
        }
        try_join_all(burials).await.map(drop)
    }

    async fn bury_open_ballots(&self, bucket: &Bucket, shard: PartitionId, set: BucketId, seal: Seal) -> Result<()> {
        let mut next = Some(Bytes::new());
        while let Some(from) = next {
            let open;
            (open, next) = self.cluster.open_ballots(shard, set, seal, from).await?;
            let bury = |(key, ballot): (Key, _)| async move {
                self.bury_swaps_of(bucket, &names::parse_object(&key.name)?, ballot).await
            };
            stream::iter(open).map(Ok).try_for_each_concurrent(BURIALS_AT_ONCE, bury).await?;
        }
        Ok(())
    }
}
