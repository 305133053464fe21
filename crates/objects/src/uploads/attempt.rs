//! The attempts that an upload's entry lists, and finding out what has become of them. The rules are in
//! [`cobble_model::completion`].
//!
//! Invariant: the upload's entry is read before the object's, and what is concluded from the two takes effect by a
//! compare-and-set of the upload's entry as it was read.

use std::time::Duration;

use cobble_cluster::{
    Edited,
    Error::MovedMeanwhile,
    requester::{last_look, regardless},
};
use cobble_model::{
    Date, Stamp, UploadId,
    completion::{Evidence, Outcome},
    mutation::{reached, rule},
};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Etag, Multipart, Objects, Result,
    schema::upload::{Attempt, Progress},
    versions::archive::Seen,
};

/// How long a request waits for another gateway to say what became of its attempt: a dozen of the longest trips.
const DOUBT_TIMEOUT: Duration = Duration::from_secs(5);
const DOUBT_PAUSE: Duration = Duration::from_millis(500);

/// How far an upload is, as the object's entry shows.
pub(crate) enum Review {
    /// The upload's entry has been changed, by this request or another, and must be read again.
    Changed,
    /// The attempts that have to stay listed. With `is_in_doubt`, one of them may have been made.
    Open { attempts: Vec<Attempt>, is_in_doubt: bool },
}

/// A completion's own attempts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Own {
    /// When the request began, in microseconds.
    pub began: u64,
    pub latest: Option<UploadId>,
    /// One that may be listed, and is known not to have been made.
    pub refused: Option<UploadId>,
}

/// Since when a request has been unable to tell what became of an attempt.
#[derive(Default)]
pub(crate) struct Doubt(Option<Instant>);

impl Doubt {
    /// Waits a moment, unless it has lasted too long.
    pub(crate) async fn may_pass(&mut self) -> bool {
        let may_pass = self.0.get_or_insert_with(Instant::now).elapsed() < DOUBT_TIMEOUT;
        if may_pass {
            sleep(DOUBT_PAUSE).await;
        }
        may_pass
    }
}

impl Seen<'_> {
    pub(crate) fn which_object(&self) -> Option<(Date, Etag)> {
        self.summary().map(|it| (it.modified, it.etag))
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.bucket.has_frozen(&self.place)
    }

    /// Whether it is a plain write that came after both the attempt's base and `since`, or an edit of one.
    fn is_plain_write_after(&self, attempt: &Attempt, since: Stamp) -> bool {
        let Some(stamp) = self.stamp.filter(|stamp| stamp.is_plain() && *stamp > since) else { return false };
        if self.place.bucket() == attempt.set {
            return stamp.unedited() > attempt.base.unedited();
        }
        // A move's copy has such a stamp too, but an earlier date.
        self.summary().map_or(stamp.edits() == 0, |it| it.modified == stamp.date())
    }
}

impl Objects {
    /// Ends the upload if it has taken effect.
    pub(crate) async fn review(&self, upload: &Multipart, seen: &Seen<'_>, own: Own) -> Result<Review> {
        let name = (seen.key, upload.summary.id);
        let listed = match &upload.progress {
            Progress::Attempts(listed) => listed,
            Progress::Answered(receipt) => {
                return self.finish(&seen.bucket, name, receipt).await.map(|()| Review::Changed);
            }
        };
        if seen.assembly()?.is_some_and(|(id, _)| id == upload.summary.id) {
            reached("completion_is_finished_by_another");
            return self.finish_upload_of(seen).await.map(|()| Review::Changed);
        }
        let (mut attempts, mut is_in_doubt) = (Vec::new(), false);
        for attempt in listed {
            match self.outcome_of(upload, attempt, seen, own).await? {
                // A sighting may have come too late for a rival who is about to strike the attempt off.
                outcome @ (Outcome::Made | Outcome::Overwritten) => {
                    if outcome == Outcome::Overwritten {
                        reached("completion_was_overwritten");
                        // A client that has given up may have made that write itself, knowing that the object was not there.
                        last_look(Duration::ZERO).await?;
                    }
                    let answered = Progress::Answered(attempt.receipt.clone());
                    if self.change_upload(upload, Some(answered)).await? == Edited::Made {
                        self.finish(&seen.bucket, name, &attempt.receipt).await?;
                    }
                    return Ok(Review::Changed);
                }
                Outcome::NotMade => {}
                outcome @ (Outcome::Pending | Outcome::Unknown) => {
                    is_in_doubt |= outcome == Outcome::Unknown;
                    attempts.push(attempt.clone());
                }
            }
        }
        Ok(Review::Open { attempts, is_in_doubt })
    }

    async fn outcome_of(&self, upload: &Multipart, attempt: &Attempt, seen: &Seen<'_>, own: Own) -> Result<Outcome> {
        let was_refused = own.refused == Some(attempt.writer);
        let has_stamp_of_base = (seen.place.bucket(), seen.stamp) == (attempt.set, Some(attempt.base));
        // A write that had failed before the request began can come out at any time, and must not bury it.
        let since = Stamp { time: if rule("only_own_attempt_is_overwritten") { own.began } else { 0 }, writer: 0 };
        let mut evidence = Evidence {
            has_stamp_of_base,
            has_object_of_base: attempt.replaces.is_some() && attempt.replaces == seen.which_object(),
            has_plain_write: seen.is_plain_write_after(attempt, since),
            is_own: own.latest == Some(attempt.writer),
            was_made: (was_refused || (has_stamp_of_base && seen.is_frozen())).then_some(false),
            was_sighted: None,
            is_absent: seen.stamp.is_none(),
        };
        let outcome = |evidence: Evidence| evidence.outcome(attempt.is_conditional, attempt.is_versioned);
        if outcome(evidence) == Outcome::Unknown && rule("lineage_tells_of_an_attempt") {
            let (place, lineage) = self.lineage(&seen.bucket, &seen.place).await?;
            if place.bucket() == attempt.set {
                evidence.was_made = lineage.was_followed_by(attempt.base, attempt.writer);
                evidence.has_plain_write |= lineage.has_plain_write_after(attempt.base.max(since));
            }
        }
        if outcome(evidence) == Outcome::Unknown && upload.has_sightings {
            reached("sighting_tells_of_an_attempt");
            evidence.was_sighted = Some(self.was_sighted(&seen.bucket, attempt.writer).await?);
        }
        if outcome(evidence) == Outcome::Unknown {
            tracing::debug!(?attempt, ?evidence, ?seen.place, ?seen.stamp, "nothing tells of an attempt");
        }
        Ok(outcome(evidence))
    }

    /// Replaces the upload's entry, if that is still as it was read and the upload has no receipt. `None` deletes it.
    pub(crate) async fn change_upload(&self, upload: &Multipart, progress: Option<Progress>) -> Result<Edited> {
        let content = progress.map(|progress| upload.content_with(progress, self.cluster.random()));
        let is_abort = content.is_none();
        let edit = self.edit_entry(&upload.bucket, (&upload.place, upload.stamp), content, false);
        // A completion looks before it lists an attempt, and again when it swaps the object.
        let edit = async { if is_abort { edit.await } else { regardless(edit).await } };
        // While the bucket moves, the upload's end lies in the new set, and leaves the old set's entry as it was. The
        // receipt comes before that end.
        let receipt = async {
            match upload.progress == Progress::Attempts(Vec::new()) {
                true => Ok(None),
                false => self.read_receipt(&upload.bucket, &upload.key, upload.summary.id).await,
            }
        };
        let (edited, receipt) = futures::join!(edit, receipt);
        if let Some(receipt) = receipt? {
            self.finish(&upload.bucket, (&upload.key, upload.summary.id), &receipt).await?;
            return Ok(Edited::NotMade);
        }
        Ok(edited?.unwrap_or(Edited::NotMade))
    }

    /// Says whether the upload is still there.
    pub(crate) async fn read_again(&self, upload: &mut Multipart) -> Result<bool> {
        let found = self.find_multipart(&upload.bucket, &upload.key, upload.summary.id).await?;
        Ok(found.map(|found| *upload = found).is_some())
    }

    /// Lists only these attempts, and says whether there were others.
    pub(crate) async fn prune(&self, upload: &Multipart, attempts: &[Attempt]) -> Result<bool> {
        let kept = Progress::Attempts(attempts.to_vec());
        if kept == upload.progress {
            return Ok(false);
        }
        self.change_upload(upload, Some(kept)).await.map(|_| true)
    }

    /// Gives the object's entry a new stamp, unless somebody else changes it. Either way no attempt on the old stamp can
    /// be made any more. A key that has no entry gets a tombstone.
    pub(crate) async fn restamp(&self, seen: &Seen<'_>) -> Result<()> {
        match regardless(self.store_again(seen)).await {
            Ok(_) | Err(Error::Contended | Error::Cluster(MovedMeanwhile(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
