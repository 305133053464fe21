//! What a completed upload leaves behind, so that a repeated completion gets the first one's answer.
//!
//! Invariant: a receipt is stored before its upload's entry is deleted. So an upload that has neither was aborted, or
//! ended over a day ago. Receipts lie outside the bucket's shards, where nothing counts, lists or moves them.

use std::sync::Arc;

use cobble_model::{Key, Kind, PartitionId, mutation::rule};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Bucket, DAY, Error, MultipartId, Objects, Result,
    schema::{receipt::Receipt, upload::Progress},
};

const REMOVALS_AT_ONCE: usize = 16;

impl Objects {
    /// The answer that an upload got, if it has been completed in the last day.
    pub async fn receipt(
        self: &Arc<Self>,
        bucket: &Arc<Bucket>,
        key: &str,
        id: MultipartId,
    ) -> Result<Option<Receipt>> {
        match self.find_multipart(bucket, key, id).await? {
            Some(upload) if upload.progress.is_answered() => {
                Box::pin(self.change_unless_made(upload, Some(Progress::NONE))).await?;
            }
            Some(_) => return self.read_receipt(bucket, key, id).await,
            None => {}
        }
        let receipt = self.read_receipt(bucket, key, id).await?;
        // The gateway that completed it may have died before this. Parts go only once their upload has ended.
        if receipt.is_some() {
            self.clear_parts(bucket, id);
        }
        Ok(receipt)
    }

    /// Removes the receipts in one of this node's partitions that are over a day old.
    pub(crate) async fn remove_receipts_in(&self, partition: PartitionId) -> Result<()> {
        if self.cluster.local_prefixes(partition, Kind::RECEIPT, 1).await?.is_empty() || !rule("receipts_run_out") {
            return Ok(());
        }
        let (now, mut scan) =
            (self.times().await?.earliest(), self.scan(vec![partition], vec![Kind::RECEIPT.0].into()));
        let lead = self.cluster.stamp_time().since(self.known_times().latest());
        while let Some(rows) = scan.page().await? {
            let old = rows.into_iter().filter(|row| row.stamp.date() + DAY <= now + lead).map(|row| row.key);
            let remove = |key: Key| async move { self.cluster.write(&key, None).await.map(drop).map_err(Error::from) };
            stream::iter(old.collect::<Vec<_>>()).map(Ok).try_for_each_concurrent(REMOVALS_AT_ONCE, remove).await?;
        }
        Ok(())
    }
}
