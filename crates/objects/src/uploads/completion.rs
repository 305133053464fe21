//! Completing a multipart upload: one swap of the key, under the upload's [permit](cobble_model::completion), and one of
//! the upload's entry, which records the answer.
//!
//! Invariant: a completion succeeds only once its answer is stored. Whichever step a gateway dies at, the next request
//! [finds out](crate::uploads::review) how far it came, and goes on from there.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use cobble_cluster::{
    Error::MissingBlock,
    Upload,
    requester::{last_look, once_told},
};
use cobble_model::{
    BlockRef, Date, Stamp, Watermark,
    completion::Permit,
    mutation::{reached, rule},
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    Attributes, CONTENTION_TIMEOUT, Condition, Error, Etag, Multipart, Object, Objects, Part, Receipt, Result, Segment,
    Summary,
    entries::change::{Bounds, Change},
    schema::{
        object::{Began, Data, Head, Manifest, Provisional},
        table,
        upload::Progress,
    },
    uploads::{
        parts::PARTS_AT_ONCE,
        review::{MAX_LEAD, MIN_TURNS, Outcome, or_next_turn},
    },
    versions::archive::Seen,
    writes::draft::following_moves,
};

/// One request to complete an upload.
struct Completion<'a> {
    objects: &'a Arc<Objects>,
    /// As it was last read or changed.
    upload: Multipart,
    /// The object's. Unlike those in the upload's entry, they have the checksum of its parts.
    attributes: Attributes,
    head: Head,
    data: Data,
    references: Arc<Upload>,
    condition: &'a Condition,
    /// The last under which its swap has failed.
    failed_permit: Option<Permit>,
    /// How far its next permit runs ahead, so that others' writes do not spend that too.
    lead: Duration,
    /// Then the stamp of the key's entry no longer tells when a client changed it.
    has_restamped: bool,
}

impl Objects {
    /// Makes an object of `parts`, which came from [`Self::parts`], and ends the upload. The object takes the room
    /// that the upload had, so no quota refuses it.
    pub async fn complete(self: &Arc<Self>, upload: Multipart, parts: Vec<Part>, etag: Etag) -> Result<Summary> {
        self.complete_if(upload, parts, etag, &Condition::default()).await.map(|it| it.summary())
    }

    /// The same, on a condition. If that does not hold, the upload goes on. The receipt may be that of a rival
    /// request with the same parts.
    pub async fn complete_if(
        self: &Arc<Self>,
        upload: Multipart,
        parts: Vec<Part>,
        etag: Etag,
        condition: &Condition,
    ) -> Result<Receipt> {
        let references = self.cluster.begin_upload(upload.bucket.object_key(&upload.key), upload.bucket.salt());
        let head = Head::new(parts.iter().map(|part| part.segment.size).sum(), etag, &upload.attributes);
        let complete = async {
            let (blocks, segments) = self.lay_out(parts).await?;
            let references = &Arc::new(references.movable().resuming(&blocks).await);
            let commit = &|blocks| {
                let assembly = Completion::assemble(self, (&upload, condition), &head, (blocks, &segments), references);
                Box::pin(assembly.and_then(Completion::run))
            };
            let adopt_and_commit = |blocks: Vec<BlockRef>| async move {
                match references.adopt_beside(&blocks, commit(blocks.clone())).await? {
                    ControlFlow::Break(outcome) => outcome,
                    ControlFlow::Continue(moved) => commit(moved).await,
                }
            };
            following_moves(references, blocks, adopt_and_commit).await
        };
        let outcome = complete.await;
        if let Err(Error::Cluster(MissingBlock)) = outcome {
            self.confirm_under_way(&upload.bucket, (&upload.key, upload.summary.id)).await?;
        }
        // Otherwise it has been completed with other parts.
        Some(outcome?).filter(|it| it.summary().etag == etag).ok_or(Error::NoSuchUpload)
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
}

impl<'a> Completion<'a> {
    async fn assemble(
        objects: &'a Arc<Objects>,
        (upload, condition): (&Multipart, &'a Condition),
        head: &Head,
        (blocks, segments): (Vec<BlockRef>, &[Segment]),
        references: &Arc<Upload>,
    ) -> Result<Self> {
        let (failed_permit, lead, has_restamped) = Default::default();
        objects.cluster.time_past_failed_writes(references.key()).await?;
        let (blocks, segments) =
            futures::try_join!(table::store(references, blocks), table::store(references, segments.to_vec()))?;
        let data = Data::Blocks(Arc::new(Manifest { blocks, assembly: Some((upload.summary.id, segments)) }));
        let (upload, head, references) = (upload.clone(), head.clone(), references.clone());
        let attributes = upload.attributes.clone();
        Ok(Self { objects, upload, attributes, head, data, references, condition, failed_permit, lead, has_restamped })
    }

    async fn run(mut self) -> Result<Receipt> {
        let (objects, began) = (self.objects, Instant::now());
        let (bucket, key, id) = (self.upload.bucket.clone(), self.upload.key.clone(), self.upload.summary.id);
        for _ in (0..).take_while(|&turns| turns < MIN_TURNS || began.elapsed() < CONTENTION_TIMEOUT) {
            let seen = objects.read_key_of(&mut self.upload, &key).await?;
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
        let is_pending = match objects.review(&self.upload, seen).await? {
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
        self.head.modified = Some(objects.times().await?.of_new_objects());
        if *self.references.key() != seen.place {
            self.references = Box::pin(self.references.redirect(seen.place.clone())).await?.into();
        }
        // The key's tombstone may have been purged since the permit's time.
        let has_run_out = seen.stamp.is_none() && self.failed_permit.is_some();
        if has_run_out || !seen.is_covered_for(&self.upload) {
            // A request that is refused changes neither the upload's entry nor the key's stamp.
            last_look(seen.stamp.map_or(Duration::MAX, |stamp| objects.cluster.age_of(stamp))).await?;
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
        let until = stamp.date().max(objects.cluster.stamp_time() + self.lead);
        (!is_pending).then(|| objects.new_permit(seen.set(), until))
    }

    async fn restamp(&self, seen: &Seen<'_>, is_pending: bool) -> Result<()> {
        let (objects, upload) = (self.objects, &self.upload);
        // A new stamp in a move's new set would hide that the attempts in the old one have failed.
        if !is_pending && upload.progress != Progress::NONE {
            return objects.change_upload(upload, Some(Progress::NONE)).await.map(drop);
        }
        objects.spend_permit(upload, seen).await.map(drop)
    }

    /// `made` is the version, if the bucket has turned out to have versions.
    fn receipt(&self, made: Option<Summary>) -> Receipt {
        Receipt::new(made.unwrap_or(self.head.summary(Default::default())), self.attributes.checksum.clone())
    }

    /// Which of the key's entries its object may replace.
    fn bounds(&self, seen: &Seen<'_>, Permit { until, .. }: Permit) -> Bounds {
        // A change that it has not seen may have shown the object's date too.
        let second_of = |date: Date| Stamp {
            time: (Date::from_seconds(date.seconds()) + self.upload.summary.lead).micros(),
            writer: 0,
        };
        let as_seen = self.head.began.filter(|it| !it.is_ambiguous).map(|it| seen.stamp.unwrap_or(second_of(it.date)));
        Bounds { latest_base: as_seen.unwrap_or(until.last_stamp()).min(until.last_stamp()), above: until }
    }

    async fn store(&mut self, seen: &Seen<'_>) -> Result<Option<Receipt>> {
        let (objects, upload) = (self.objects, &self.upload);
        let Some(permit) = upload.permit() else { return Ok(None) };
        let provisional = rule("completed_object_is_provisional").then(|| {
            Arc::new(Provisional { upload: upload.summary.id, permit: permit.id, receipt: self.receipt(None) })
        });
        let head = Head { provisional: provisional.clone(), ..self.head.clone() };
        let new = Change::put(self.data.content(&head, &self.attributes)).naming(&self.references);
        let condition = Condition { bounds: Some(self.bounds(seen, permit)), ..self.condition.clone() };
        let (is_made, go) = oneshot::channel();
        let swap = async {
            let made = objects.replace(&seen.bucket, &seen.place, new, &condition).await.map(|it| it.version());
            _ = made.as_ref().is_ok_and(Option::is_none).then(move || is_made.send(()));
            made
        };
        // A version's answer is not known beforehand.
        let answer = async {
            let answer = objects.swap_upload(upload, Some(Progress::Answered(self.receipt(None))), Some(once_told(go)));
            seen.bucket.fence.is_none() && answer.await.unwrap_or(false)
        };
        let (made, is_answered) = futures::join!(Box::pin(swap), Box::pin(answer));
        let made = match made {
            Ok(made) => made,
            Err(error) => {
                let is_refusal =
                    matches!(error, Error::PreconditionFailed | Error::NoSuchKey | Error::WouldLoseVersion);
                self.failed_permit = Some(permit);
                return if is_refusal { Ok(None) } else { Err(error) };
            }
        };
        let (receipt, is_versioned) = (self.receipt(made), seen.bucket.versioning().is_some());
        let answered = Progress::Answered(receipt.clone());
        if is_versioned {
            // A version counts as soon as it is made, so no rival can have decided otherwise.
            objects.commit(&seen.bucket, &upload.place, Change::put(upload.content_with(answered, 0)), None).await?;
            self.wind_up(receipt.clone(), None);
        } else if is_answered || objects.change_upload(upload, Some(answered)).await? {
            self.wind_up(receipt.clone(), provisional);
        } else {
            return Ok(None);
        }
        Ok(Some(receipt))
    }

    /// Clears away an upload that has its answer.
    fn wind_up(&self, receipt: Receipt, provisional: Option<Arc<Provisional>>) {
        let (objects, Multipart { bucket, key, summary, .. }) = (self.objects.clone(), self.upload.clone());
        let work = async move {
            let end = async {
                if provisional.is_some() {
                    objects.renew_object(&bucket, &key, provisional, Watermark::default()).await?;
                }
                objects.finish(&bucket, (&key, summary.id), &receipt).await
            };
            let (ended, removed) = futures::join!(end, objects.remove_parts(&bucket, summary.id));
            ended.and(removed)
        };
        self.objects.clear_up(work);
    }
}
