//! Removing an ended upload's parts.

use std::{sync::Arc, time::Duration};

use cobble_model::Key;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{sync::oneshot, time::timeout};

use crate::{
    Bucket, Objects, Result,
    schema::{names::PART, part::MultipartId},
};

/// An upload of up to this many parts is read, and later removed, in one round of trips.
pub(crate) const PARTS_AT_ONCE: usize = 128;

/// How long an answer waits for its upload's parts to go: a listing and two rounds of removals over the longest links.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(2);

impl Objects {
    /// For an upload that has ended.
    pub(crate) async fn clear_parts(self: &Arc<Self>, bucket: &Arc<Bucket>, id: MultipartId) {
        let (objects, bucket) = (self.clone(), bucket.clone());
        self.clear_up(async move { objects.remove_parts(&bucket, id).await }).await;
    }

    /// An upload's parts count toward the quota until they are gone, so its answer waits for the `work` that removes them,
    /// if that is quick. What this node fails to remove is left to housekeeping.
    pub(super) async fn clear_up(&self, work: impl Future<Output = Result<()>> + Send + 'static) {
        let (ends, ended) = oneshot::channel::<()>();
        self.cluster.spawn(async move {
            if let Err(error) = work.await {
                tracing::debug!(%error, "left the remains of an upload to housekeeping");
            }
            drop(ends);
        });
        _ = timeout(REMOVAL_PATIENCE, ended).await;
    }

    pub(crate) async fn remove_parts(&self, bucket: &Bucket, id: MultipartId) -> Result<()> {
        let mut scan = self.scan_bucket(bucket, PART, &id.0);
        while let Some(rows) = scan.page().await? {
            let remove = |key: Key| async move { self.write_entry(bucket, &key, None).await.map(drop) };
            stream::iter(rows).map(|row| Ok(row.key)).try_for_each_concurrent(PARTS_AT_ONCE, remove).await?;
        }
        Ok(())
    }
}
