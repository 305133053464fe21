//! Completing uploads beside nodes of release 0.3, which know neither permits nor sightings. It goes with format 7.
//!
//! There a completion lists an **attempt** in the upload's entry, by an [edit](cobble_model::edits_of_0_3). The attempt
//! names one stamp of the key, its **base**, and may swap that and no other. Once the base is gone, only the key's
//! lineage tells whether the attempt was made. Where that has gone too, the upload is **in doubt**, and can only be
//! aborted. `journal/bug-03-uploads-once.md` has the argument.
//!
//! Invariant: all listed attempts have one base, and leave the list only on proof that they were not made.

use std::time::Duration;

use cobble_cluster::{Error::Moved, Rank, requester::last_look};
use cobble_model::{Content, Date, Format, UploadId, mutation::rule};
use tokio::time::sleep;

use crate::{
    Bucket, Error, Etag, Multipart, Objects, Receipt, Result,
    schema::{
        names::MULTIPART,
        upload::{Attempt, Progress, is_half_completed},
    },
    uploads::review::Outcome,
    versions::archive::Seen,
};

/// How many completions may try one base. Those of gateways that died stay listed until the base is gone.
const MAX_ATTEMPTS: usize = 8;
/// A tombstone is a fit base for at least this long, however soon tombstones are purged.
const MIN_BASE_LIFETIME: Duration = Duration::from_secs(5);
/// A request waits for another gateway to say what became of its attempt, for a dozen of the longest trips in all.
const DOUBT_PAUSE: Duration = Duration::from_millis(500);
const DOUBT_PAUSES: usize = 10;

/// What a request knows of its own attempts.
#[derive(Default)]
pub(super) struct OwnAttempts {
    /// When it began, by the stamp clock.
    pub began: u64,
    /// Their writer, as long as each of them was refused.
    pub refused: Option<UploadId>,
    has_lost_track: bool,
}

impl OwnAttempts {
    pub(super) fn note(&mut self, writer: UploadId, was_refused: bool) {
        self.has_lost_track |= !was_refused;
        self.refused = (!self.has_lost_track).then_some(writer);
    }
}

impl Seen<'_> {
    fn which_object(&self) -> Option<(Date, Etag)> {
        self.summary().map(|it| (it.modified, it.etag))
    }

    fn is_base_of(&self, attempt: &Attempt) -> bool {
        (self.place.bucket(), self.stamp) == (attempt.set, Some(attempt.base))
    }
}

impl Objects {
    pub(super) async fn outcome_of_attempts(
        &self,
        upload: &Multipart,
        listed: &[Attempt],
        seen: &Seen<'_>,
        own: &OwnAttempts,
    ) -> Result<Outcome> {
        if listed.iter().any(|it| seen.is_base_of(it)) {
            return Ok(if seen.is_frozen() { Outcome::NotMade } else { Outcome::Pending });
        }
        // Under versioning, whoever replaces an upload's object first ends that upload.
        let may_be_made =
            |it: &&Attempt| !it.is_versioned && it.replaces.is_none_or(|it| Some(it) != seen.which_object());
        let (mut is_in_doubt, mut overwritten) = (false, None);
        for attempt in listed.iter().filter(may_be_made) {
            if own.refused != Some(attempt.writer) {
                let (place, lineage) = self.lineage(&seen.bucket, &seen.place).await?;
                let tells = place.bucket() == attempt.set && rule("lineage_tells_of_an_attempt");
                match lineage.was_followed_by(attempt.base, attempt.writer).filter(|_| tells) {
                    Some(true) => return Ok(Outcome::Made(attempt.receipt.clone())),
                    told => is_in_doubt |= told.is_none(),
                }
            } else if !attempt.is_conditional && seen.place.bucket() == attempt.set {
                let has_come = seen.stamp.is_some_and(|it| it.is_plain() && it.time > own.began);
                overwritten = has_come.then(|| attempt.receipt.clone());
            }
        }
        // It counts as made just before that plain write, or a busy key would keep it out for ever. But a client that has
        // given up may have made that write itself, knowing that the object was not there.
        if let Some(receipt) = overwritten.filter(|_| rule("attempt_counts_as_overwritten")) {
            return Ok(last_look(Duration::ZERO).await.map(|()| Outcome::Made(receipt))?);
        } else if !is_in_doubt || !rule("attempt_leaves_only_on_proof") {
            return Ok(Outcome::NotMade);
        }
        for _ in 0..DOUBT_PAUSES {
            sleep(DOUBT_PAUSE).await;
            let now = self.find_multipart(&upload.bucket, &upload.key, upload.summary.id).await?;
            if now.is_none_or(|now| now.progress != upload.progress) {
                return Err(Error::Conflict);
            }
        }
        Err(Error::UploadInDoubt)
    }

    /// The upload's progress with one more attempt, unless the key needs a new stamp first. The others have been reviewed.
    pub(super) fn with_attempt(
        &self,
        (upload, seen): (&Multipart, &Seen<'_>),
        writer: UploadId,
        receipt: Receipt,
        is_conditional: bool,
    ) -> Option<Progress> {
        let mut listed = if let Progress::Attempts(listed) = &upload.progress { listed.clone() } else { Vec::new() };
        listed.retain(|it| seen.is_base_of(it) && it.writer != writer);
        let may_join = listed.len() < MAX_ATTEMPTS && listed.iter().all(|it| it.receipt.etag == receipt.etag);
        // Once a tombstone is purged, nothing shows that the key has stayed as it was.
        let lifetime = (self.cluster.stamp_lifetime() / 2).max(MIN_BASE_LIFETIME);
        let base =
            seen.stamp.filter(|&it| may_join && (seen.current.is_some() || self.cluster.age_of(it) < lifetime))?;
        let (set, replaces, is_versioned) =
            (seen.place.bucket(), seen.which_object(), seen.bucket.versioning().is_some());
        listed.push(Attempt { writer, set, base, replaces, is_conditional, is_versioned, receipt });
        Some(Progress::Attempts(listed))
    }

    /// [`Self::change_upload`] by an edit.
    pub(super) async fn edit_upload(&self, upload: &Multipart, content: Option<Content>) -> Result<bool> {
        let (bucket, place, id) = (&self.latest(&upload.bucket), &upload.place, upload.summary.id);
        let edit = async {
            if let Some(moving) = bucket.overlay().filter(|_| bucket.has_frozen(place)) {
                let rank = if content.is_none() { Rank::Deletion } else { Rank::Successor };
                let from = bucket.place(&moving.other, &place.name);
                return self.copy_entry(bucket, moving, &from, rank).await.map(|()| false);
            }
            match self.cluster.edit(place, upload.stamp, content).await {
                Err(Moved) => self.end_freezing(bucket, place).await.map(|_| false),
                is_made => Ok(is_made?),
            }
        };
        // While the bucket moves, the upload's end lies in the new set, and leaves the old set's entry as it was. The
        // receipt comes before that end.
        match futures::try_join!(edit, self.read_receipt(bucket, &upload.key, id))? {
            (_, Some(receipt)) => self.finish(bucket, (&upload.key, id), &receipt).await.map(|()| false),
            (is_made, None) => Ok(is_made),
        }
    }

    /// Finds out what became of a bucket's attempts, before a move leaves the tombstones and lineages behind that tell.
    /// Completions that have not heard that the old set is frozen get some `time` to list theirs.
    pub(crate) async fn resolve_attempts_in(&self, bucket: &Bucket, time: Duration) -> Result<()> {
        let mut scan = self.scan_bucket(bucket, MULTIPART, b"");
        if !self.cluster.has_format(Format::RELEASE_0_4) && !scan.clone().rows(1).await?.is_empty() {
            sleep(time).await;
        }
        while let Some(rows) = scan.page().await? {
            for row in rows.into_iter().filter(|row| is_half_completed(&row.head) && rule("move_settles_attempts")) {
                self.resolve_upload(bucket, &row.key).await;
            }
        }
        Ok(())
    }
}
