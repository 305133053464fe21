//! Aborting a multipart upload, and the other ways in which one ends without its object being written. The rules are in
//! [`cobble_model::completion`].
//!
//! Invariant: an abort succeeds only by deleting an entry of the upload whose attempts have all failed for good.

use std::{sync::Arc, time::Duration};

use cobble_cluster::Edited;
use cobble_model::{Key, PartitionId, mutation::rule};
use tokio::time::{Instant, sleep};

use crate::{
    Bucket, Error, Multipart, Objects, Receipt, Result,
    schema::{
        names::{self, MULTIPART},
        upload::{Progress, has_progress},
    },
    uploads::attempt::{Doubt, Own, Review},
};

/// How long a request goes on while completions keep coming first. It is less than clients wait.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(20);

/// What a request that writes no object wants of an upload.
#[derive(Clone, Copy)]
enum Wish<'a> {
    Abort,
    Answer(&'a Receipt),
    /// That it list no attempt whose outcome can be told.
    Settle,
}

impl Objects {
    /// Aborts an upload, unless it has been completed. Its parts are removed too, by housekeeping if this node fails to.
    pub async fn end_multipart(self: &Arc<Self>, upload: Multipart) -> Result<()> {
        let (bucket, id) = (upload.bucket.clone(), upload.summary.id);
        let is_aborted = self.abort(upload).await?;
        self.clear_parts(&bucket, id).await;
        if is_aborted { Ok(()) } else { Err(Error::NoSuchUpload) }
    }

    /// The upload is gone afterwards. The result says whether it has certainly taken no effect.
    pub(crate) async fn abort(&self, upload: Multipart) -> Result<bool> {
        Box::pin(self.grant(upload, Wish::Abort)).await
    }

    /// Ends an upload with this answer, without writing its object. Returns the answer that it has got.
    pub async fn answer_multipart(self: &Arc<Self>, upload: Multipart, receipt: Receipt) -> Result<Receipt> {
        let (bucket, key, id) = (upload.bucket.clone(), upload.key.clone(), upload.summary.id);
        Box::pin(self.grant(upload, Wish::Answer(&receipt))).await?;
        self.receipt(&bucket, &key, id).await?.filter(|it| it.etag == receipt.etag).ok_or(Error::NoSuchUpload)
    }

    /// Says whether the upload has been aborted by this request, or by another at the same time.
    async fn grant(&self, mut upload: Multipart, wish: Wish<'_>) -> Result<bool> {
        let (began, mut doubt, mut may_have_aborted) = (Instant::now(), Doubt::default(), false);
        for losses in 0.. {
            let turn = Instant::now();
            let (seen, review) = match &upload.progress {
                Progress::Attempts(none) if none.is_empty() || !rule("abort_waits_for_attempts") => {
                    (None, Review::Open { attempts: Vec::new(), is_in_doubt: false })
                }
                _ => {
                    let seen = self.read_head(&upload.bucket, &upload.key).await?;
                    let review = self.review(&upload, &seen, Own::default()).await?;
                    (Some(seen), review)
                }
            };
            match (review, wish, seen) {
                (Review::Changed, ..) => {}
                (Review::Open { is_in_doubt: true, .. }, ..) if doubt.may_pass().await => {}
                (Review::Open { is_in_doubt: true, .. }, Wish::Answer(_), _) => return Err(Error::UploadInDoubt),
                (Review::Open { is_in_doubt: true, .. }, Wish::Settle, _) => return Ok(false),
                (Review::Open { attempts, is_in_doubt: false }, _, Some(seen)) if !attempts.is_empty() => {
                    self.restamp(&seen).await?;
                }
                (Review::Open { is_in_doubt, .. }, Wish::Abort, _) => match self.change_upload(&upload, None).await? {
                    Edited::Made => return Ok(!is_in_doubt),
                    edited => {
                        may_have_aborted = edited == Edited::Unknown && !is_in_doubt;
                        self.cluster.back_off(turn, losses.min(1)).await;
                    }
                },
                (Review::Open { .. }, Wish::Answer(receipt), _) => {
                    self.change_upload(&upload, Some(Progress::Answered(receipt.clone()))).await?;
                }
                (Review::Open { .. }, Wish::Settle, _) => {
                    if !self.prune(&upload, &[]).await? {
                        return Ok(false);
                    }
                }
            }
            if !self.read_again(&mut upload).await? {
                let receipt = self.read_receipt(&upload.bucket, &upload.key, upload.summary.id);
                return Ok(may_have_aborted && receipt.await?.is_none());
            } else if began.elapsed() > CONTENTION_TIMEOUT {
                break;
            }
            may_have_aborted = false;
        }
        Err(Error::Contended)
    }

    /// Finds out what became of the attempts that dead gateways have left in one of this node's partitions, while the
    /// tombstones and lineages that tell are still there.
    pub(crate) async fn settle_uploads_in(&self, partition: PartitionId) -> Result<()> {
        for name in self.cluster.local_names(partition, MULTIPART, has_progress).await? {
            let key = Key { partition, name };
            let has_it = |bucket: &Bucket| bucket.exists() && key.bucket().is_some_and(|set| bucket.has_prefix(set));
            if let Some(bucket) = self.all_cached().find(has_it) {
                self.settle_upload(&bucket, &key).await;
            }
        }
        Ok(())
    }

    /// The same before a move leaves the old set's tombstones behind. Completions that have not heard that it is frozen
    /// get some `time` to list their attempts.
    pub(crate) async fn settle_uploads_of(&self, bucket: &Bucket, time: Duration) -> Result<()> {
        let mut scan = self.scan_bucket(bucket, MULTIPART, b"");
        if scan.clone().rows(1).await?.is_empty() || !rule("move_settles_attempts") {
            return Ok(());
        }
        sleep(time).await;
        while let Some(rows) = scan.page().await? {
            for row in rows.into_iter().filter(|row| has_progress(&row.head)) {
                self.settle_upload(bucket, &row.key).await;
            }
        }
        Ok(())
    }

    /// The same for the upload whose entry has this key. If it fails, the upload's next request tries again.
    pub(crate) async fn settle_upload(&self, bucket: &Bucket, key: &Key) {
        let settle = async {
            let ((key, id), bucket) = (names::parse_multipart(&key.name)?, Arc::new(bucket.clone()));
            let Some(upload) = self.find_multipart(&bucket, &key, id).await? else { return Ok(()) };
            self.grant(upload, Wish::Settle).await?;
            match self.find_multipart(&bucket, &key, id).await? {
                Some(_) => Ok(()),
                None => self.remove_parts(&bucket, id).await,
            }
        };
        if let Err(error) = Box::pin(settle).await {
            tracing::debug!(bucket = bucket.name, %error, "left an interrupted completion as it was");
        }
    }
}
