//! Completing a multipart upload: one swap of the key, under the upload's [permit](cobble_model::completion), and one of
//! the upload's entry, which records the answer.
//!
//! Invariant: a completion succeeds only once its answer is stored. Whichever step a gateway dies at, the next request
//! [finds out](crate::uploads::review) how far it came, and goes on from there.

use std::{sync::Arc, time::Duration};

use cobble_cluster::{
    Error::{DiskFull, MissingBlock, Withdrawn},
    Upload,
    requester::{last_look, regardless},
};
use cobble_model::{
    BlockRef, Date, Format, Stamp, Watermark,
    completion::Permit,
    mutation::{reached, rule},
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::{
    Condition, Error, Etag, Multipart, Object, Objects, Part, Receipt, Result, Segment, Summary,
    entries::swap::Bounds,
    schema::{
        object::{Began, Data, Head, Manifest, Provisional},
        table,
        upload::Progress,
    },
    uploads::{
        attempts_of_0_3::OwnAttempts,
        parts::PARTS_AT_ONCE,
        review::{CONTENTION_TIMEOUT, MAX_LEAD, MIN_TURNS, Outcome, or_next_turn},
    },
    versions::archive::Seen,
};

/// One request to complete an upload.
struct Completion<'a> {
    objects: &'a Arc<Objects>,
    /// As it was last read or changed.
    upload: Multipart,
    head: Head,
    data: Data,
    references: Upload,
    condition: &'a Condition,
    /// The last under which its swap has failed.
    failed_permit: Option<Permit>,
    /// How far its next permit runs ahead, so that others' writes do not spend that too.
    lead: Duration,
    /// Then the stamp of the key's entry no longer tells when a client changed it.
    has_restamped: bool,
    own: OwnAttempts,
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
        let (key, mut own) = (upload.bucket.object_key(&upload.key), OwnAttempts::default());
        own.began = self.cluster.time_past_failed_writes(&key).await?.micros();
        let references = self.cluster.begin_upload(key, upload.bucket.salt());
        let head = Head::new(parts.iter().map(|part| part.segment.size).sum(), etag, &upload.attributes);
        let data = match self.assemble(&upload, parts, &references).await {
            Err(Error::Cluster(MissingBlock)) => self.confirm_under_way(&upload).await.and(Err(MissingBlock.into()))?,
            data => data?,
        };
        let (failed_permit, lead, has_restamped) = Default::default();
        let completion = Completion {
            objects: self,
            upload,
            head,
            data,
            references,
            condition,
            failed_permit,
            lead,
            has_restamped,
            own,
        };
        // Otherwise it has been completed with other parts.
        Some(Box::pin(completion.run()).await?.summary()).filter(|it| it.etag == etag).ok_or(Error::NoSuchUpload)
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
            revision: head.revision,
            is_versioned: false,
            data: Data::Blocks(Arc::new(Manifest { blocks: table::Table::Rows(blocks), assembly })),
        })
    }

    async fn lay_out(&self, parts: Vec<Part>) -> Result<(Vec<BlockRef>, Vec<Segment>)> {
        let segments = parts.iter().map(|part| part.segment.clone()).collect();
        let load = |part: Part| async move { self.load(&part.blocks.ok_or(Error::NoSuchUpload)?).await };
        Ok((stream::iter(parts).map(load).buffered(PARTS_AT_ONCE).try_concat().await?, segments))
    }

    async fn assemble(&self, upload: &Multipart, parts: Vec<Part>, references: &Upload) -> Result<Data> {
        let (blocks, segments) = self.lay_out(parts).await?;
        let blocks = references.adopt(&blocks).await?;
        let (blocks, segments) =
            futures::try_join!(table::store(references, blocks), table::store(references, segments))?;
        Ok(Data::Blocks(Arc::new(Manifest { blocks, assembly: Some((upload.summary.id, segments)) })))
    }
}

impl Completion<'_> {
    async fn run(mut self) -> Result<Receipt> {
        let (objects, began) = (self.objects, Instant::now());
        let (bucket, key, id) = (self.upload.bucket.clone(), self.upload.key.clone(), self.upload.summary.id);
        for _ in (0..).take_while(|&turns| turns < MIN_TURNS || began.elapsed() < CONTENTION_TIMEOUT) {
            let seen = objects.read_head(&bucket, &key).await?;
            if let Some(receipt) = or_next_turn(self.take_turn(&seen).await)? {
                return Ok(receipt);
            } else if !objects.read_again(&mut self.upload).await? {
                return objects.receipt(&bucket, &key, id).await?.ok_or(Error::NoSuchUpload);
            } else if self.failed_permit.is_some() && rule("permit_runs_ahead_of_a_busy_key") {
                self.lead = began.elapsed().min(MAX_LEAD);
            }
        }
        Err(Error::Contended)
    }

    /// With `None` the upload and the key have to be read again.
    async fn take_turn(&mut self, seen: &Seen<'_>) -> Result<Option<Receipt>> {
        let objects = self.objects;
        let is_pending = match objects.review(&self.upload, seen, &self.own).await? {
            Outcome::Made(_) => return Ok(None),
            outcome => matches!(outcome, Outcome::Pending),
        };
        if let Err(refusal) = self.condition.check_head(seen, false) {
            // What fails the condition may have replaced this very upload's object, before its gateway has said so.
            let is_final = is_pending || objects.change_upload(&self.upload, Some(Progress::NONE)).await?;
            return if is_final { Err(refusal) } else { Ok(None) };
        }
        let date = self.upload.summary.id.initiated();
        // Only the stamp tells when an object or a version was deleted.
        let may_hide_one = !self.has_restamped && (seen.current.is_none() || seen.bucket.versioning().is_some());
        let stamped = seen.stamp.filter(|_| may_hide_one).map(|stamp| stamp.date() - self.upload.summary.lead);
        let changed = seen.summary().map(|it| it.modified).max(stamped);
        self.head.began.get_or_insert(Began { date, is_ambiguous: false }).is_ambiguous |=
            changed.is_some_and(|changed| changed.seconds() >= date.seconds());
        self.head.modified = Some(objects.times().await?.latest());
        if *self.references.key() != seen.place {
            self.references = Box::pin(self.references.redirect(seen.place.clone())).await?;
        }
        let is_usable = |it: Permit| it.may_cover(seen.set(), seen.stamp) && !seen.is_frozen();
        // The key's tombstone may have been purged since the permit's time.
        let has_run_out = seen.stamp.is_none() && self.failed_permit.is_some();
        if has_run_out || !self.upload.permit().is_some_and(is_usable) {
            // A request that is refused changes neither the upload's entry nor the key's stamp.
            last_look(seen.stamp.map_or(Duration::ZERO, |stamp| objects.cluster.age_of(stamp))).await?;
            let Some(renewed) = self.renewed(seen, is_pending) else {
                self.has_restamped = true;
                return self.restamp(seen, is_pending).await.map(|()| None);
            };
            reached("permit_is_renewed");
            if !objects.change_upload(&self.upload, Some(renewed.clone())).await? {
                return Ok(None);
            }
            self.upload.progress = renewed;
        }
        self.store(seen).await
    }

    /// The progress under which it may replace what it has seen, unless the key needs a new stamp first.
    fn renewed(&self, seen: &Seen<'_>, is_pending: bool) -> Option<Progress> {
        let (objects, stamp) = (self.objects, seen.stamp.filter(|_| !seen.is_frozen())?);
        // The format has come with the key's votes, so whoever reads what followed a permit's object knows of permits.
        if !objects.cluster.has_format(Format::RELEASE_0_4) {
            let (writer, is_conditional) = (self.references.id(), !self.condition.is_none());
            return objects.with_attempt((&self.upload, seen), writer, self.receipt(None), is_conditional);
        }
        let until = stamp.date().max(objects.cluster.stamp_time() + self.lead);
        (!is_pending).then(|| objects.new_permit(seen.set(), until))
    }

    async fn restamp(&self, seen: &Seen<'_>, is_pending: bool) -> Result<()> {
        let (objects, upload) = (self.objects, &self.upload);
        // A new stamp in a move's new set would hide that the attempts in the old one have failed.
        if !is_pending && upload.progress != Progress::NONE {
            return objects.change_upload(upload, Some(Progress::NONE)).await.map(drop);
        }
        objects.spend_permit(upload, seen).await
    }

    /// `made` is the version, if the bucket has turned out to have versions.
    fn receipt(&self, made: Option<Summary>) -> Receipt {
        Receipt::new(made.unwrap_or(self.head.summary(Default::default())), self.upload.attributes.checksum.clone())
    }

    /// Which of the key's entries its object may replace.
    fn bounds(&self, seen: &Seen<'_>) -> Bounds {
        let Some(Permit { until, .. }) = self.upload.permit() else {
            return Bounds { latest_base: seen.stamp.unwrap_or_default(), above: Watermark::default() };
        };
        // A change that it has not seen may have shown the object's date too.
        let second_of = |date: Date| Stamp {
            time: (Date::from_seconds(date.seconds()) + self.upload.summary.lead).micros(),
            writer: 0,
        };
        let as_seen = self.head.began.filter(|it| !it.is_ambiguous).map(|it| seen.stamp.unwrap_or(second_of(it.date)));
        Bounds { latest_base: as_seen.unwrap_or(until.last_stamp()).min(until.last_stamp()), above: until }
    }

    async fn store(&mut self, seen: &Seen<'_>) -> Result<Option<Receipt>> {
        let (objects, upload, permit) = (self.objects, &self.upload, self.upload.permit());
        let provisional = permit.filter(|_| rule("completed_object_is_provisional")).map(|permit| {
            Arc::new(Provisional { upload: upload.summary.id, permit: permit.id, receipt: self.receipt(None) })
        });
        let head = Head { provisional: provisional.clone(), ..self.head.clone() };
        let new =
            (Some(self.data.content(&head, &upload.attributes, objects.cluster.format())), Some(&self.references));
        let condition = Condition { bounds: Some(self.bounds(seen)), ..self.condition.clone() };
        let made = match objects.replace(&seen.bucket, &seen.place, new, &condition).await {
            Ok(replaced) => replaced.version(),
            Err(error @ Error::Cluster(DiskFull | Withdrawn(_))) if permit.is_none() => {
                // If the attempt stayed listed, the key's next plain write could leave the upload in doubt.
                regardless(objects.resolve_upload(&seen.bucket, &upload.place)).await;
                return Err(error);
            }
            Err(error) => {
                let is_refusal =
                    matches!(error, Error::PreconditionFailed | Error::NoSuchKey | Error::WouldLoseVersion);
                self.own.note(self.references.id(), is_refusal);
                self.failed_permit = permit;
                return if is_refusal { Ok(None) } else { Err(error) };
            }
        };
        let (receipt, (bucket, key, id)) =
            (self.receipt(made), (upload.bucket.clone(), upload.key.clone(), upload.summary.id));
        if permit.is_none() {
            objects.finish(&bucket, (&key, id), &receipt).await?;
            objects.clear_parts(&bucket, id).await;
            return Ok(Some(receipt));
        } else if !objects.change_upload(upload, Some(Progress::Answered(receipt.clone()))).await? {
            return Ok(None);
        }
        let (gateway, answer) = (objects.clone(), receipt.clone());
        let provisional = provisional.filter(|_| seen.bucket.versioning().is_none());
        let wind_up = async move {
            let end = async {
                if provisional.is_some() {
                    gateway.renew_object(&bucket, &key, provisional).await?;
                }
                gateway.finish(&bucket, (&key, id), &receipt).await
            };
            let (ended, removed) = futures::join!(end, gateway.remove_parts(&bucket, id));
            ended.and(removed)
        };
        objects.clear_up(wind_up).await;
        Ok(Some(answer))
    }
}
