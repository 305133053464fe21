//! Ending the upload that a version was assembled from. Whoever replaces that version does this first.
//!
//! Invariant: a [receipt](crate::uploads::receipt) is stored before its upload's entry is deleted.

use cobble_model::{Content, Watermark, mutation::rule};

use crate::{
    Bucket, MultipartId, Objects, Result,
    entries::change::Change,
    schema::{
        body,
        object::Provisional,
        receipt::{RECEIPT, Receipt},
    },
    versions::archive::Seen,
};

impl Seen<'_> {
    /// The upload that the current version was assembled from, and the answer that goes with it. A copy names the upload
    /// too.
    pub(crate) fn receipt(&self) -> Result<Option<(MultipartId, Receipt)>> {
        let Some(((current, _), summary)) = self.current.as_ref().zip(self.summary()) else { return Ok(None) };
        let (attributes, manifest, _) = body::decode(&current.body)?;
        Ok(manifest.and_then(|it| Some((it.assembly.as_ref()?.0, Receipt::new(summary, attributes.checksum)))))
    }
}

impl Objects {
    /// Ends an upload that has taken effect. Anybody may do that, any number of times.
    pub(crate) async fn finish(
        &self,
        bucket: &Bucket,
        (key, id): (&str, MultipartId),
        receipt: &Receipt,
    ) -> Result<()> {
        if rule("completion_leaves_a_receipt") {
            let content = Content { head: RECEIPT.encode(receipt), ..Content::default() };
            self.cluster.write(&bucket.receipt_key(key, id, self.cluster.partitions()), Some(content)).await?;
        }
        self.commit(bucket, &bucket.multipart_key(key, id), Change::delete(), None).await.map(drop)
    }

    /// Ends the upload that the current version came from, unless its own gateway has. An upload that is still there
    /// shows that the version is no later copy.
    pub(crate) async fn finish_upload_of(&self, seen: &Seen<'_>) -> Result<()> {
        let Some((id, receipt)) = seen.receipt()? else { return Ok(()) };
        self.confirm_object(seen).await?;
        let (_, entry) = self.read_entry(&seen.bucket, &seen.bucket.multipart_key(seen.key, id)).await?;
        if entry.is_none_or(|entry| entry.content.is_none()) {
            return Ok(());
        }
        self.finish(&seen.bucket, (seen.key, id), &receipt).await
    }

    /// Makes a provisional object an ordinary one. Once its upload is gone, nobody would see to that.
    pub(crate) async fn confirm_object(&self, seen: &Seen<'_>) -> Result<()> {
        match seen.head.as_ref().and_then(|head| Provisional::of(&seen.place, head)) {
            Some(it) => self.renew_object(&seen.bucket, seen.key, Some(it), Watermark::default()).await,
            None => Ok(()),
        }
    }
}
