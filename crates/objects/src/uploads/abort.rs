//! Aborting a multipart upload, and the other ways in which one ends without its object being written.
//!
//! Invariant: an abort succeeds only by deleting an entry whose permit is spent, and has made no object that anybody saw.

use std::sync::Arc;

use cobble_model::{Key, PartitionId, mutation::rule};
use futures::future::try_join;
use tokio::time::Instant;

use crate::{
    Bucket, CONTENTION_TIMEOUT, Error, Multipart, MultipartId, Object, Objects, Receipt, Result,
    schema::{
        names::{self, MULTIPART},
        upload::{Progress, is_half_completed},
    },
    uploads::review::{MIN_TURNS, Outcome, or_next_turn},
    versions::archive::Seen,
};

impl Objects {
    /// Aborts an upload, unless it has been completed. Its parts are removed too, by housekeeping if this node fails to.
    pub async fn end_multipart(self: &Arc<Self>, upload: Multipart) -> Result<()> {
        let (bucket, id) = (upload.bucket.clone(), upload.summary.id);
        let is_aborted = self.abort(upload).await?;
        self.clear_parts(&bucket, id);
        if is_aborted { Ok(()) } else { Err(Error::NoSuchUpload) }
    }

    /// For an abort that finds no upload: the gateway of an earlier one may have died before it removed the parts.
    pub async fn repeat_abort(self: &Arc<Self>, bucket: &Arc<Bucket>, key: &str, id: MultipartId) -> Result<()> {
        if self.has_tombstone_of_upload(bucket, key, id).await? && rule("repeated_abort_removes_the_parts") {
            self.clear_parts(bucket, id);
        }
        Ok(())
    }

    /// Parts do not name their key. Only a tombstone shows that the id is not that of another key's upload.
    pub(crate) async fn has_tombstone_of_upload(&self, bucket: &Bucket, key: &str, id: MultipartId) -> Result<bool> {
        let (_, entry) = self.read_entry(bucket, &bucket.multipart_key(key, id)).await?;
        Ok(entry.is_some_and(|entry| entry.content.is_none()))
    }

    /// The upload is gone afterwards. The result says whether it has certainly taken no effect.
    pub(crate) async fn abort(&self, upload: Multipart) -> Result<bool> {
        Box::pin(self.change_unless_made(upload, None)).await
    }

    /// Ends an upload with this answer, without writing its object. Returns the answer that it has got.
    pub async fn answer_multipart(self: &Arc<Self>, upload: Multipart, receipt: Receipt) -> Result<Receipt> {
        let (bucket, key, id) = (upload.bucket.clone(), upload.key.clone(), upload.summary.id);
        Box::pin(self.change_unless_made(upload, Some(Progress::Answered(receipt.clone())))).await?;
        self.receipt(&bucket, &key, id).await?.filter(|it| it.etag == receipt.etag).ok_or(Error::NoSuchUpload)
    }

    /// Ends the upload if it has made its object. Otherwise it stops every completion that is under way, changes the
    /// upload's entry, and says whether it did.
    pub(super) async fn change_unless_made(&self, mut upload: Multipart, to: Option<Progress>) -> Result<bool> {
        let (began, key) = (Instant::now(), upload.key.clone());
        for _ in (0..).take_while(|&turns| turns < MIN_TURNS || began.elapsed() < CONTENTION_TIMEOUT) {
            let (seen, mut has_tried) = (self.read_key_of(&mut upload, &key).await?, false);
            let outcome = match self.review(&upload, &seen).await {
                Ok(Outcome::Pending) if !rule("abort_spends_the_permit") => Ok(Outcome::NotMade),
                Ok(Outcome::Pending) => self.stop_completions(&mut upload, seen).await,
                outcome => outcome,
            };
            match outcome {
                Ok(Outcome::NotMade) => match self.change_upload(&upload, to.clone()).await? {
                    true => return Ok(true),
                    false => has_tried = true,
                },
                Err(Error::UploadInDoubt) if to.is_none() => _ = self.change_upload(&upload, None).await?,
                other => or_next_turn(other.map(drop))?,
            }
            if !self.read_again(&mut upload).await? {
                // Without a receipt it has been aborted, by this request or by another at the same time.
                let receipt = self.read_receipt(&upload.bucket, &upload.key, upload.summary.id);
                return Ok(has_tried && receipt.await?.is_none());
            }
        }
        Err(Error::Contended)
    }

    /// Spends the permit. That swap is as good as a read of the key, so only the sighting is left to read, beside the first
    /// trip of the swap of the upload's entry. Any other outcome than `NotMade` calls for another review.
    async fn stop_completions(&self, upload: &mut Multipart, seen: Seen<'_>) -> Result<Outcome> {
        let (stamp, set) = (self.spend_permit(upload, &seen).await?, seen.set());
        let permit = upload.permit().filter(|it| it.set == set && stamp.is_some() && it.is_spent(set, stamp, set));
        let Some(permit) = permit else { return Ok(Outcome::Pending) };
        let (sighting, (_, promise)) =
            try_join(self.sighting(&seen.bucket, permit.id), self.read_to_swap(&seen.bucket, &upload.place)).await?;
        upload.promise = promise;
        Ok(sighting.map_or(Outcome::NotMade, Outcome::Made))
    }

    /// Ends the uploads in one of this node's partitions whose gateways have died amid their completion. Its own disk
    /// shows which those may be.
    pub(crate) async fn resolve_uploads_in(&self, partition: PartitionId) -> Result<()> {
        let half_completed =
            self.cluster.local_names(partition, MULTIPART, |head| head.is_some_and(is_half_completed)).await?;
        for name in self.cluster.local_names(partition, MULTIPART, |head| head.is_some()).await? {
            let key = Key { partition, name };
            let has_it = |bucket: &Bucket| bucket.exists() && key.bucket().is_some_and(|set| bucket.has_prefix(set));
            if (half_completed.binary_search(&key.name).is_ok() || self.holds_object_of(&key).await?)
                && let Some(bucket) = self.all_cached().find(has_it)
            {
                self.resolve_upload(&bucket, &key).await;
            }
        }
        Ok(())
    }

    async fn holds_object_of(&self, upload: &Key) -> Result<bool> {
        let (_, id) = names::parse_multipart(&upload.name)?;
        let held =
            self.cluster.local_entries(upload.partition, names::object_of_multipart(&upload.name), 1).await?.pop();
        Ok(held.and_then(|(key, entry)| Object::decode(key, entry).ok()??.assembled_from()) == Some(id))
    }

    /// Ends the upload whose entry has this key, if it has made its object. If that fails, its next request does it.
    pub(super) async fn resolve_upload(&self, bucket: &Bucket, key: &Key) {
        let resolve = async {
            let ((key, id), bucket) = (names::parse_multipart(&key.name)?, Arc::new(bucket.clone()));
            let Some(upload) = self.find_multipart(&bucket, &key, id).await? else { return Ok(()) };
            self.change_unless_made(upload, Some(Progress::NONE)).await?;
            match self.find_multipart(&bucket, &key, id).await? {
                Some(_) => Ok(()),
                None => self.remove_parts(&bucket, id).await,
            }
        };
        if let Err(error) = Box::pin(resolve).await {
            tracing::debug!(bucket = bucket.name, %error, "left an interrupted completion as it was");
        }
    }
}
