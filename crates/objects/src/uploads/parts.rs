//! Reading an upload's parts, and removing them once it has ended.

use std::{collections::BTreeMap, sync::Arc};

use cobble_cluster::requester::{self, note_progress};
use cobble_model::{
    Entry, Key,
    mutation::{Limit, rule},
};
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};

use crate::{
    Bucket, Multipart, Objects, Result,
    entries::change::Change,
    schema::{
        names::PART,
        part::{BLOCKS, MultipartId, Part},
    },
};

/// A completion lists its parts in runs of this many, all at once.
const PARTS_IN_RUN: Limit = Limit::new(512, 1);
/// For whatever takes a call for each part.
pub(crate) const PARTS_AT_ONCE: usize = 128;

impl Objects {
    /// Up to `limit` parts, from number `first` on. It fails if the upload has ended.
    pub async fn list_parts(&self, upload: &Multipart, first: u16, limit: usize) -> Result<Vec<Part>> {
        let parts = self.scan_parts(&upload.bucket, upload.summary.id, first, limit).await?;
        self.confirm_under_way(&upload.bucket, (&upload.key, upload.summary.id)).await.map(|()| parts)
    }

    async fn scan_parts(&self, bucket: &Bucket, id: MultipartId, first: u16, limit: usize) -> Result<Vec<Part>> {
        let mut scan = self.scan_bucket(bucket, PART, &id.0);
        scan.skip_to(bucket.part_key(id, first).name.into());
        scan.rows(limit).await?.iter().map(|row| Part::decode_head(&row.head, row.stamp)).collect()
    }

    /// Parts are removed only after their upload has ended, so if it is still under way, none has been.
    pub(super) async fn confirm_under_way(&self, bucket: &Arc<Bucket>, (key, id): (&str, MultipartId)) -> Result<()> {
        if rule("missing_parts_need_their_upload") {
            self.multipart(bucket, key, id).await?;
        }
        Ok(())
    }

    /// The parts with these ascending numbers, ready to be assembled. `None` stands for one that was never stored.
    pub async fn parts(&self, upload: &Multipart, numbers: Vec<u16>) -> Result<Vec<Option<Part>>> {
        self.read_parts(&upload.bucket, (&upload.key, upload.summary.id), &numbers).await
    }

    pub(super) async fn read_parts(
        &self,
        bucket: &Arc<Bucket>,
        (key, id): (&str, MultipartId),
        numbers: &[u16],
    ) -> Result<Vec<Option<Part>>> {
        let list = |run: &[u16]| {
            let span = usize::from(run[run.len() - 1].saturating_sub(run[0])) + 1;
            self.scan_parts(bucket, id, run[0], span).inspect(|_| note_progress())
        };
        let runs = try_join_all(numbers.chunks(PARTS_IN_RUN.get()).map(list).collect::<Vec<_>>()).await?;
        let mut listed: BTreeMap<_, _> = runs.into_iter().flatten().map(|part| (part.segment.number, part)).collect();
        let with_blocks = |part: Option<Part>| async move {
            let Some(Part { blocks: None, segment, .. }) = part else { return Result::<_>::Ok(part) };
            let (_, entry) = self.read_entry(bucket, &bucket.part_key(id, segment.number)).await?;
            note_progress();
            let Some(Entry { stamp, content: Some(content) }) = entry else { return Ok(None) };
            Ok(Some(Part { blocks: Some(BLOCKS.decode(&content.body)?), ..Part::decode_head(&content.head, stamp)? }))
        };
        let parts: Vec<_> = numbers.iter().map(|number| listed.remove(number)).collect();
        let parts: Vec<_> = stream::iter(parts).map(with_blocks).buffered(PARTS_AT_ONCE).try_collect().await?;
        if parts.iter().any(Option::is_none) {
            self.confirm_under_way(bucket, (key, id)).await?;
        }
        Ok(parts)
    }

    /// For an upload that has ended.
    pub(crate) fn clear_parts(self: &Arc<Self>, bucket: &Arc<Bucket>, id: MultipartId) {
        let (objects, bucket) = (self.clone(), bucket.clone());
        self.clear_up(async move { objects.remove_parts(&bucket, id).await });
    }

    /// No answer waits for this work. What this node fails to remove is left to housekeeping.
    pub(super) fn clear_up(&self, work: impl Future<Output = Result<()>> + Send + 'static) {
        self.cluster.spawn(async move {
            if let Err(error) = work.await {
                tracing::debug!(%error, "left the remains of an upload to housekeeping");
            }
        });
    }

    pub(crate) async fn remove_parts(&self, bucket: &Bucket, id: MultipartId) -> Result<()> {
        self.recent_uploads.remove(&(bucket.id, id));
        let mut scan = self.scan_bucket(bucket, PART, &id.0);
        while let Some(rows) = scan.page().await? {
            let remove = |key: Key| async move {
                self.commit(bucket, &key, Change::delete(), requester::current()).await.map(drop)
            };
            stream::iter(rows).map(|row| Ok(row.key)).try_for_each_concurrent(PARTS_AT_ONCE, remove).await?;
        }
        Ok(())
    }
}
