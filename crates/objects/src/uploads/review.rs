//! Finding out whether an upload has made its object. The rule is in [`cobble_model::completion`].
//!
//! Invariant: the upload's entry is read first, then the key, and then the sighting. What is concluded from them takes
//! effect by a swap of the upload's entry as it was read.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::{
    Error::MovedMeanwhile,
    requester::{self, Requester, regardless},
};
use cobble_model::{
    BucketId, Stamp,
    mutation::{reached, rule},
};
use tokio::time::sleep;

use crate::{
    Error, Multipart, Objects, Receipt, Result,
    entries::change::{Change, Claims, Committed, New},
    schema::upload::{Progress, decode_head},
    versions::archive::Seen,
};

/// It takes this many turns even so, which is what it may need without any rival.
pub(super) const MIN_TURNS: u32 = 4;
/// How far a permit may run ahead of the clock. Other writers take a stamp that is 2 s ahead for a wrong clock's.
pub(super) const MAX_LEAD: Duration = Duration::from_millis(1900);

/// Whether an upload has made its object.
pub(super) enum Outcome {
    /// Not so far, and a completion that is under way may still make it.
    Pending,
    Made(Receipt),
    /// Nobody has seen such an object, and nobody will unless the upload's entry changes.
    NotMade,
}

impl Seen<'_> {
    pub(super) fn set(&self) -> BucketId {
        self.place.bucket().unwrap_or(self.bucket.shards.prefix)
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.bucket.has_frozen(&self.place)
    }

    /// Whether the upload's permit may let a completion replace it.
    pub(super) fn is_covered_for(&self, upload: &Multipart) -> bool {
        upload.permit().is_some_and(|it| it.may_cover(self.set(), self.stamp)) && !self.is_frozen()
    }
}

/// For a step that may have lost to a rival, or lost track of itself. The next turn reads what became of it.
pub(super) fn or_next_turn<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(Error::Contended | Error::Conflict | Error::Cluster(MovedMeanwhile)) => Ok(T::default()),
        outcome => outcome,
    }
}

impl Objects {
    /// A read that did not follow the upload's is good only as a base, which the swap tests again.
    pub(super) async fn read_key_of<'k>(&self, upload: &mut Multipart, key: &'k str) -> Result<Seen<'k>> {
        let glimpse = upload.glimpse.take().and_then(|it| Self::decode_head(it.0, key, it.1, it.2).ok());
        match (glimpse.filter(|seen| seen.is_covered_for(upload)), upload.promise.take()) {
            (Some(seen), promise) => Ok(Seen { promise, ..seen }),
            (None, _) => self.read_head(&upload.bucket, key).await,
        }
    }

    /// If the upload has made its object, this also tries to end it. Its entry must then be read again.
    pub(super) async fn review(&self, upload: &Multipart, seen: &Seen<'_>) -> Result<Outcome> {
        let (bucket, name) = (&seen.bucket, (seen.key, upload.summary.id));
        let shown = seen.receipt()?.filter(|(id, _)| *id == upload.summary.id).map(|(_, receipt)| receipt);
        if shown.is_some() {
            reached("completion_is_finished_by_another");
            self.confirm_object(seen).await?;
        }
        let outcome = match (&upload.progress, &shown) {
            (Progress::Answered(receipt), _) | (_, Some(receipt)) => {
                return self.finish(bucket, name, receipt).await.map(|()| Outcome::Made(receipt.clone()));
            }
            (Progress::Attempts(listed), _) => self.outcome_of_attempts(listed, seen).await?,
            (Progress::Permitted(permit), _) if permit.is_spent(seen.set(), seen.stamp, bucket.shards.prefix) => {
                self.sighting(bucket, permit.id).await?.map_or(Outcome::NotMade, Outcome::Made)
            }
            (Progress::Permitted(_), _) => Outcome::Pending,
        };
        // A sighting may have come too late for a rival, who is about to abort the upload or to make it again.
        if let Outcome::Made(receipt) = &outcome
            && self.change_upload(upload, Some(Progress::Answered(receipt.clone()))).await?
        {
            self.finish(bucket, name, receipt).await?;
        }
        Ok(outcome)
    }

    /// Replaces the upload's progress, if that is still as it was read. `None` aborts it, and only that takes a last
    /// look. Unless it returns true, the entry must be read again.
    pub(crate) async fn change_upload(&self, upload: &Multipart, progress: Option<Progress>) -> Result<bool> {
        let requester = requester::current().filter(|_| progress.is_none());
        self.swap_upload(upload, progress, requester).await
    }

    /// The same, with the last look of `requester`.
    pub(super) async fn swap_upload(
        &self,
        upload: &Multipart,
        progress: Option<Progress>,
        requester: Option<Arc<dyn Requester>>,
    ) -> Result<bool> {
        let new =
            progress.map_or(New::Delete, |progress| New::Put(upload.content_with(progress, self.cluster.random())));
        let is_as_read = |held: Option<(Stamp, &Bytes)>| {
            held.is_some_and(|(_, head)| decode_head(head).is_ok_and(|(_, held)| held == upload.progress))
                || !rule("upload_changes_as_it_was_read")
        };
        let change = Change { promise: upload.promise.as_ref(), ..Change::of(new, Claims::Kept).only_if(&is_as_read) };
        or_next_turn(self.commit(&upload.bucket, &upload.place, change, requester).await.map(Committed::is_made))
    }

    /// Says whether the upload's entry is still there.
    pub(super) async fn read_again(&self, upload: &mut Multipart) -> Result<bool> {
        let found = self.find_multipart(&upload.bucket, &upload.key, upload.summary.id).await?;
        Ok(found.map(|found| *upload = found).is_some())
    }

    /// Spends the upload's permit by giving the key a new stamp, unless somebody else changes it. A key that has no entry
    /// gets a tombstone. Returns that stamp.
    pub(super) async fn spend_permit(&self, upload: &Multipart, seen: &Seen<'_>) -> Result<Option<Stamp>> {
        if let Progress::Permitted(permit) = upload.progress {
            sleep(permit.until.last_stamp().date().since(self.cluster.stamp_time()).min(MAX_LEAD)).await;
        }
        or_next_turn(regardless(self.store_again(seen)).await.map(|stored| stored.stamp().ok()))
    }
}
