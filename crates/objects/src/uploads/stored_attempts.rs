//! Uploads whose completion was interrupted in format 7, which had neither permits nor sightings.
//!
//! There a completion listed an **attempt** in the upload's entry. The attempt names one stamp of the key, its **base**, and
//! could swap that and no other. Once the base is gone, only the key's lineage tells whether the attempt was made. Where that
//! has gone too, the upload is **in doubt**, and can only be aborted. `journal/bugs/bug-03-uploads-once.md` has the
//! argument.
//!
//! Invariant: all listed attempts have one base, and leave the list only on proof that they were not made.

use cobble_model::{Date, mutation::rule};

use crate::{
    Bucket, Error, Etag, Objects, Result,
    schema::{
        names::MULTIPART,
        upload::{Attempt, is_half_completed},
    },
    uploads::review::Outcome,
    versions::archive::Seen,
};

impl Seen<'_> {
    fn which_object(&self) -> Option<(Date, Etag)> {
        self.summary().map(|it| (it.modified, it.etag))
    }

    fn is_base_of(&self, attempt: &Attempt) -> bool {
        (self.place.bucket(), self.stamp) == (attempt.set, Some(attempt.base))
    }
}

impl Objects {
    pub(super) async fn outcome_of_attempts(&self, listed: &[Attempt], seen: &Seen<'_>) -> Result<Outcome> {
        if listed.iter().any(|it| seen.is_base_of(it)) {
            return Ok(if seen.is_frozen() { Outcome::NotMade } else { Outcome::Pending });
        }
        // Under versioning, whoever replaces an upload's object first ends that upload.
        let may_be_made =
            |it: &&Attempt| !it.is_versioned && it.replaces.is_none_or(|it| Some(it) != seen.which_object());
        let mut is_in_doubt = false;
        for attempt in listed.iter().filter(may_be_made) {
            let (place, lineage) = self.lineage(&seen.bucket, &seen.place).await?;
            let tells = place.bucket() == attempt.set && rule("lineage_tells_of_an_attempt");
            match lineage.was_followed_by(attempt.base, attempt.writer).filter(|_| tells) {
                Some(true) => return Ok(Outcome::Made(attempt.receipt.clone())),
                told => is_in_doubt |= told.is_none(),
            }
        }
        if is_in_doubt && rule("attempt_leaves_only_on_proof") {
            Err(Error::UploadInDoubt)
        } else {
            Ok(Outcome::NotMade)
        }
    }

    /// Finds out what became of a bucket's attempts, before a move leaves the tombstones and lineages behind that tell.
    pub(crate) async fn resolve_attempts_in(&self, bucket: &Bucket) -> Result<()> {
        let mut scan = self.scan_bucket(bucket, MULTIPART, b"");
        while let Some(rows) = scan.page().await? {
            for row in rows.into_iter().filter(|row| is_half_completed(&row.head) && rule("move_settles_attempts")) {
                self.resolve_upload(bucket, &row.key).await;
            }
        }
        Ok(())
    }
}
