//! Completing a multipart upload. The rules are in [`cobble_model::completion`].
//!
//! Invariant: a completion succeeds only once its [receipt](crate::uploads::receipt) is stored. Whichever step a gateway
//! dies at, the next request finds out how far it came, and goes on from there.

use std::{sync::Arc, time::Duration};

use cobble_cluster::{
    Edited,
    Error::{DiskFull, MissingBlock, MovedMeanwhile, Withdrawn},
    Upload,
    requester::{last_look, regardless},
};
use cobble_model::{
    BlockRef, Content, Format, Stamp, UploadId,
    mutation::{reached, rule},
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use crate::{
    Condition, Error, Etag, Multipart, Object, Objects, Part, Receipt, Result, Segment, Summary,
    entries::swap::Claims,
    schema::{
        object::{Began, Data, Head, Manifest, Provisional},
        table,
        upload::{Attempt, Progress},
    },
    uploads::{
        attempt::{Doubt, Own, Review},
        parts::PARTS_AT_ONCE,
    },
    versions::{
        archive::{Seen, Version},
        changes::{
            Attempt as Turn,
            Attempt::{Again, Done, Lost},
        },
    },
};

/// How many completions may try one base. Those of gateways that died stay listed until the base is gone.
const MAX_ATTEMPTS: usize = 8;
/// A tombstone is a fit base for at least this long, however soon tombstones are purged.
const MIN_BASE_LIFETIME: Duration = Duration::from_secs(5);

/// One request to complete an upload.
struct Completion<'a> {
    /// As it was last read.
    upload: Multipart,
    new: Version,
    references: Upload,
    condition: &'a Condition,
    own: Own,
    doubt: Doubt,
    /// Then the stamp of the key's entry no longer tells when a client changed it.
    has_restamped: bool,
}

impl Objects {
    /// Makes an object of `parts`, which came from [`Self::parts`], and ends the upload. The object takes the room
    /// that the upload had, so no quota refuses it.
    pub async fn complete(self: &Arc<Self>, upload: Multipart, parts: Vec<Part>, etag: Etag) -> Result<Summary> {
        self.complete_if(upload, parts, etag, &Condition::default()).await
    }

    /// The same, on a condition. If that does not hold, the upload goes on.
    pub async fn complete_if(
        self: &Arc<Self>,
        upload: Multipart,
        parts: Vec<Part>,
        etag: Etag,
        condition: &Condition,
    ) -> Result<Summary> {
        let (bucket, id) = (upload.bucket.clone(), upload.summary.id);
        let began = self.cluster.time_past_failed_writes(&bucket.object_key(&upload.key)).await?;
        let own = Own { began: began.micros(), ..Own::default() };
        let references = self.cluster.begin_upload(bucket.object_key(&upload.key), bucket.salt());
        let head = self.new_head(parts.iter().map(|part| part.segment.size).sum(), etag, &upload.attributes).await?;
        let content = match self.assemble(&upload, parts, &head, &references).await {
            Err(Error::Cluster(MissingBlock)) => self.confirm_under_way(&upload).await.and(Err(MissingBlock.into()))?,
            content => content?,
        };
        let new = Version::decode(Stamp::default(), content)?.0;
        let completion =
            Completion { upload, new, references, condition, own, doubt: Doubt::default(), has_restamped: false };
        let summary = Box::pin(self.complete_once(completion)).await?;
        self.clear_parts(&bucket, id).await;
        // Otherwise it has been completed with other parts.
        if summary.etag == etag { Ok(summary) } else { Err(Error::NoSuchUpload) }
    }

    /// What these parts would make, only to be read. Nothing is stored.
    pub async fn preview(&self, upload: &Multipart, parts: Vec<Part>, etag: Etag) -> Result<Object> {
        let (blocks, segments) = self.lay_out(parts).await?;
        let head = Head::new(segments.iter().map(|segment| segment.size).sum(), etag, &upload.attributes);
        let assembly = Some((upload.summary.id, table::Table::Rows(segments)));
        Ok(Object {
            summary: head.summary(upload.stamp),
            attributes: upload.attributes.clone(),
            stamp: upload.stamp,
            place: upload.place.clone(),
            editors: head.editors,
            is_versioned: false,
            data: Data::Blocks(Arc::new(Manifest { blocks: table::Table::Rows(blocks), assembly })),
        })
    }

    async fn lay_out(&self, parts: Vec<Part>) -> Result<(Vec<BlockRef>, Vec<Segment>)> {
        let segments = parts.iter().map(|part| part.segment.clone()).collect();
        let load = |part: Part| async move { self.load(&part.blocks.ok_or(Error::NoSuchUpload)?).await };
        Ok((stream::iter(parts).map(load).buffered(PARTS_AT_ONCE).try_concat().await?, segments))
    }

    async fn assemble(
        &self,
        upload: &Multipart,
        parts: Vec<Part>,
        head: &Head,
        references: &Upload,
    ) -> Result<Content> {
        let (blocks, segments) = self.lay_out(parts).await?;
        let blocks = references.adopt(&blocks).await?;
        let (blocks, segments) =
            futures::try_join!(table::store(references, blocks), table::store(references, segments))?;
        let data = Data::Blocks(Arc::new(Manifest { blocks, assembly: Some((upload.summary.id, segments)) }));
        Ok(data.content(head, &upload.attributes, self.cluster.format()))
    }

    async fn complete_once(&self, completion: Completion<'_>) -> Result<Summary> {
        let (upload, completion) = (&completion.upload.clone(), Mutex::new(completion));
        let shared = &completion;
        let turn = |seen| async move {
            let completion = &mut *shared.lock().await;
            let turn = self.try_to_complete(completion, seen).await?;
            if matches!(turn, Done(_)) || self.read_again(&mut completion.upload).await? {
                return Ok(turn);
            }
            let receipt = self.read_receipt(&upload.bucket, &upload.key, upload.summary.id).await?;
            Ok(Done(receipt.ok_or(Error::NoSuchUpload)?.summary()))
        };
        let outcome = self.change_versions(&upload.bucket, &upload.key, turn).await;
        if let (Err(_), Completion { upload, own: Own { refused: Some(writer), .. }, .. }) =
            (&outcome, completion.into_inner())
            && let Err(error) = self.withdraw(upload, writer).await
        {
            tracing::debug!(%error, "left a failed completion's attempt to the next request");
        }
        outcome
    }

    /// Only this request may know that its attempt has failed.
    async fn withdraw(&self, mut upload: Multipart, writer: UploadId) -> Result<()> {
        if self.read_again(&mut upload).await?
            && let Progress::Attempts(listed) = &upload.progress
            && listed.iter().any(|it| it.writer == writer)
        {
            let others = listed.iter().filter(|it| it.writer != writer).cloned().collect();
            self.change_upload(&upload, Some(Progress::Attempts(others))).await?;
        }
        Ok(())
    }

    async fn try_to_complete(&self, completion: &mut Completion<'_>, seen: Seen<'_>) -> Result<Turn<Summary>> {
        let Completion { upload, new, references, condition, own, doubt, has_restamped } = completion;
        let date = upload.summary.id.initiated();
        // Only the stamp tells when an object or a version was deleted.
        let may_hide_one = !*has_restamped && (seen.current.is_none() || seen.bucket.versioning().is_some());
        let stamped = seen.stamp.filter(|_| may_hide_one).map(|stamp| stamp.date() - upload.summary.lead);
        let changed = seen.summary().map(|it| it.modified).max(stamped);
        new.head.began.get_or_insert(Began { date, is_ambiguous: false }).is_ambiguous |=
            changed.is_some_and(|changed| changed.seconds() >= date.seconds());
        let Review::Open { mut attempts, is_in_doubt } = self.review(upload, &seen, *own).await? else {
            return Ok(Again);
        };
        if is_in_doubt {
            reached("completion_is_in_doubt");
            let goes_on = self.prune(upload, &attempts).await? || doubt.may_pass().await;
            return if goes_on { Ok(Again) } else { Err(Error::UploadInDoubt) };
        }
        if let Err(refusal) = condition.check_head(&seen, false) {
            if self.prune(upload, &attempts).await? {
                return Ok(Again);
            }
            // What fails the condition may have replaced this very upload's object.
            let now = self.find_multipart(&upload.bucket, &upload.key, upload.summary.id).await?;
            let is_unchanged = now.is_some_and(|now| (&now.place, now.stamp) == (&upload.place, upload.stamp));
            return if is_unchanged { Err(refusal) } else { Ok(Again) };
        }
        // A request that is refused neither lists an attempt nor gives the key a new stamp.
        last_look(seen.stamp.map_or(Duration::ZERO, |stamp| self.cluster.age_of(stamp))).await?;
        let Some(base) = self.base_for(&seen, &attempts, new.head.etag) else {
            if !self.prune(upload, &attempts).await? {
                self.restamp(&seen).await?;
                *has_restamped = true;
            }
            return Ok(Again);
        };
        if *references.key() != seen.place {
            *references = Box::pin(references.redirect(seen.place.clone())).await?;
        }
        let (writer, checksum) = (references.id(), crate::schema::body::decode(&new.body)?.0.checksum);
        let attempt = Attempt {
            writer,
            set: seen.place.bucket(),
            base,
            replaces: seen.which_object(),
            is_conditional: !condition.is_none(),
            is_versioned: seen.bucket.versioning().is_some(),
            receipt: Receipt::new(Summary { modified: self.now(), ..new.head.summary(base) }, checksum.clone()),
        };
        upload.has_sightings |= attempts.is_empty()
            && self.cluster.has_format(Format::RELEASE_0_4)
            && rule("completed_object_is_provisional");
        let is_provisional = upload.has_sightings && !attempt.is_versioned;
        new.head.provisional = is_provisional.then_some(Provisional { upload: upload.summary.id, writer });
        let was_unsure = attempts.iter().any(|it| it.writer == writer);
        attempts.retain(|it| it.writer != writer);
        attempts.push(attempt);
        let seen = Seen { is_exact: rule("attempt_replaces_only_its_base"), ..seen };
        let listing =
            async { Ok(self.change_upload(upload, Some(Progress::Attempts(attempts))).await? == Edited::Made) };
        // Until the swap has ended, nobody knows. One that ended unknown may still be pending.
        *own = Own { latest: Some(writer), refused: None, ..*own };
        match self.try_to_add(&seen, (new, Claims::New(references)), listing).await {
            Ok(Done((summary, frees_room))) => {
                if let Some(it) = new.head.provisional
                    && !self.confirm_own_object(&seen, it).await?
                {
                    return Ok(Again);
                }
                let receipt = Receipt::new(summary.ok_or(Error::Unreadable)?, checksum);
                self.finish(&seen.bucket, (seen.key, upload.summary.id), &receipt).await?;
                if frees_room {
                    self.follow_up(&seen.bucket, seen.key).await;
                }
                Ok(Done(receipt.summary()))
            }
            Ok(turn) => {
                own.refused = (!was_unsure).then_some(writer);
                Ok(if matches!(turn, Lost) { Lost } else { Again })
            }
            Err(Error::Contended | Error::Cluster(MovedMeanwhile(_))) => Ok(Lost),
            Err(error @ Error::Cluster(DiskFull | Withdrawn(_))) => {
                // If the attempt stayed listed, the key's next plain write would leave the upload in doubt.
                regardless(self.settle_upload(&seen.bucket, &upload.place)).await;
                Err(error)
            }
            Err(error) => Err(error),
        }
    }

    /// Says whether the object was still there once its sighting had been recorded. If not, the upload's entry decides.
    async fn confirm_own_object(&self, seen: &Seen<'_>, it: Provisional) -> Result<bool> {
        self.record_sighting(&seen.bucket, &seen.place, it).await?;
        match self.renew_object(&seen.bucket, seen.key, Some(it)).await {
            Err(Error::Contended | Error::Conflict | Error::Cluster(MovedMeanwhile(_))) => Ok(false),
            is_there => is_there,
        }
    }

    /// The stamp that a new attempt may replace, beside those that are `pending`. With `None` the entry needs a new one.
    fn base_for(&self, seen: &Seen<'_>, pending: &[Attempt], etag: Etag) -> Option<Stamp> {
        let may_join = pending.len() < MAX_ATTEMPTS && pending.iter().all(|it| it.receipt.etag == etag);
        // Once a tombstone is purged, nothing shows that the key has stayed as it was.
        let lasts = |stamp: &Stamp| {
            seen.current.is_some()
                || !pending.is_empty()
                || self.cluster.stamp_time() < stamp.date() + self.base_lifetime()
        };
        seen.stamp.filter(lasts).filter(|_| may_join && !seen.is_frozen())
    }

    /// How old a tombstone may be, and still outlast both a turn of a completion and the wait for housekeeping.
    fn base_lifetime(&self) -> Duration {
        (self.cluster.stamp_lifetime() / 2).max(MIN_BASE_LIFETIME)
    }
}
