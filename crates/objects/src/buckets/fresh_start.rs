//! A **fresh start**: an empty bucket gets versioning with a replica away, by dropping its first set of shards. Whoever knows
//! of the second set knows of the versioning too, so that needs no [fence](crate::buckets::versioning).
//!
//! Invariant: nothing is dropped that has been acknowledged or read. It goes as an attempt at
//! [deletion](crate::upkeep::deletion) does, except that an upload in parts makes it fail too.

use cobble_model::{Watermark, mutation::reached};
use futures::future::try_join_all;

use crate::{
    Bucket, Objects, Result,
    schema::{
        bucket_state::State,
        names::KINDS,
        versioning::{Fence, Versioning},
    },
};

impl Objects {
    /// Returns the record in force afterwards, if that has versioning.
    pub(crate) async fn start_afresh(&self, bucket: &Bucket, versioning: Versioning) -> Result<Option<Bucket>> {
        let is_new = |it: &Bucket| it.shards.prefix == it.id && it.moving.is_none() && it.versioning().is_none();
        if !is_new(bucket) || !self.is_empty(bucket, None).await? {
            return Ok(None);
        }
        let begin = |held: &mut Bucket| {
            if is_new(held) {
                // It joins no attempt, since uploads may have passed that one.
                held.state.force_step();
                held.state.begin();
                held.fence = Some(Fence { set: held.fresh_prefix(), floor: Watermark::default() });
            }
        };
        let mut record = self.change_bucket(bucket, begin).await?;
        if let (true, State::Deleting { attempt }) = (is_new(&record), record.state) {
            let is_empty = self.is_empty(&record, Some(attempt)).await?;
            let end = |held: &mut Bucket| {
                if is_empty && held.state == (State::Deleting { attempt }) {
                    reached("bucket_started_afresh");
                    (held.shards.prefix, held.settings.versioning) = (held.fresh_prefix(), Some(versioning));
                    // Gateways tell a later record by its step.
                    held.state.force_step();
                }
                held.state.fail(attempt);
            };
            record = self.change_bucket(bucket, end).await?;
        }
        Ok(Some(record).filter(|it| it.versioning().is_some()))
    }

    async fn is_empty(&self, bucket: &Bucket, seal: Option<u64>) -> Result<bool> {
        let first = |kind| async move { self.scan_bucket(bucket, kind, b"").sealing(seal).take(1).await };
        Ok(try_join_all(KINDS.map(first)).await?.iter().all(Vec::is_empty))
    }
}
