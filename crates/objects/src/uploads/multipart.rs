//! Multipart uploads. The upload and each of its parts is an entry of the bucket, so any gateway
//! can take any part. Completing references the parts' blocks from the object's entry, and moves no byte.
//! [`crate::uploads::completion`] ends an upload.

use std::{sync::Arc, time::Duration};

use cobble_cluster::requester;
use cobble_model::{
    BucketId, Content, Date, Entry, Key, Stamp, UploadId, Watermark, completion::Permit, format::encoded_len,
    mutation::rule,
};

use crate::{
    Attributes, Bucket, Checksum, Draft, Error, Etag, ListRequest, Multipart, Nonce, Objects, Page, Result, Segment,
    Usage,
    entries::change::Change,
    entries::seals::Shows,
    reads::listing::spell,
    schema::{
        names::{self, AFTER_ALL_TEXT, MULTIPART},
        part::{BLOCKS, Counted, MultipartId, Part, head_of_part},
        upload::{ChecksumPlan, Progress, UploadSummary, decode_body, decode_head, encode_body, encode_head},
    },
};

pub const MAX_PARTS: u16 = 10_000;

/// Completing or copying an object holds its block list in memory: 40 MiB at this size.
pub const MAX_OBJECT_SIZE: u64 = 1 << 40;

/// A page of uploads ends once it has fetched this many bytes that its common prefixes stand for.
const MAX_ROLLED_UP: u64 = 1 << 20;

/// Stamps that are less ahead than this are as good as dates.
const LEAST_LEAD: Duration = Duration::from_secs(1);

/// Each takes twice its attributes. Forgetting one costs its next part a trip.
pub(crate) const MAX_RECENT: usize = 256;

/// The uploads that this gateway has lately seen under way.
pub(crate) type Recent = quick_cache::sync::Cache<(BucketId, MultipartId), Multipart>;

/// A part's body on its way in.
pub struct PartDraft {
    pub body: Draft,
    number: u16,
}

impl PartDraft {
    pub async fn commit(self, etag: Etag, checksum: Option<Checksum>, nonce: Option<Nonce>) -> Result<Part> {
        let Self { mut body, number } = self;
        body.reserve(body.size).await?;
        let (objects, bucket) = &(body.objects.clone(), body.bucket.clone());
        let segment = &Segment { size: body.size, number, checksum, nonce };
        body.flush(|upload, blocks| async move {
            let modified = objects.times().await?.date_beside_stamp();
            let listed = Some(blocks.clone());
            let content = Content { head: head_of_part(segment, etag, modified, listed), body: BLOCKS.encode(&blocks) };
            let stamp = objects
                .commit(bucket, upload.key(), Change::put(content).naming(&upload), requester::current())
                .await?
                .stamp()?;
            Ok(Part {
                segment: segment.clone(),
                etag,
                modified: modified.unwrap_or(stamp.date()),
                blocks: Some(blocks),
            })
        })
        .await
    }
}

impl Objects {
    pub async fn begin_multipart(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        initiator: Option<String>,
        checksum: Option<ChecksumPlan>,
        attributes: &Attributes,
    ) -> Result<MultipartId> {
        let stamp_time = match rule("upload_notes_the_lead_of_stamps") {
            true => self.cluster.time_past_failed_writes(&bucket.object_key(key)).await?,
            false => Date::UNIX_EPOCH,
        };
        let date = self.times().await?.latest();
        let jump = self.cluster.recent_jump_of_stamps();
        let lead = Some((stamp_time - jump).since(date)).filter(|lead| *lead >= LEAST_LEAD).unwrap_or_default();
        let id = MultipartId(Stamp { time: date.micros(), writer: self.cluster.random() }.into());
        let (place, metadata) = (bucket.multipart_key(key, id), encoded_len(attributes));
        self.allow_a_trace(bucket, &bucket.object_key(key)).await?;
        let mut room = self.reserve(bucket, Usage::of_entry(&place, 0, metadata)).await?;
        // While the bucket moves, only a read of the key tells in which set a permit would have to hold.
        let progress = match bucket.overlay().is_none() {
            true => self.new_permit(bucket.shards.prefix, self.cluster.stamp_time()),
            false => Progress::NONE,
        };
        let head = encode_head(
            UploadSummary { id, initiator, checksum, class: attributes.class(), lead },
            metadata,
            progress,
            0,
        );
        let content = Content { head, body: encode_body(attributes) };
        let made = room.spend(self.commit(bucket, &place, Change::put(content.clone()), requester::current())).await?;
        let upload = decode_upload((Arc::new(bucket.clone()), key), place, made.stamp()?, content)?;
        self.recent_uploads.insert((bucket.id, id), upload);
        Ok(id)
    }

    pub(super) fn new_permit(&self, set: BucketId, until: Date) -> Progress {
        Progress::Permitted(Permit { id: UploadId(self.cluster.random()), set, until: Watermark::at(until.micros()) })
    }

    /// Removes the parts of an upload that has ended while one of them was on its way.
    pub fn clear_late_parts(self: &Arc<Self>, upload: &Multipart) {
        let (objects, bucket, key, id) = (self.clone(), upload.bucket.clone(), upload.key.clone(), upload.summary.id);
        self.cluster.spawn(async move {
            if let Err(Error::NoSuchUpload) = objects.multipart(&bucket, &key, id).await {
                objects.clear_parts(&bucket, id);
            }
        });
    }

    pub fn draft_part(self: &Arc<Self>, upload: &Multipart, number: u16) -> PartDraft {
        PartDraft { body: Draft::new(self, &upload.bucket, upload.part_key(number)), number }
    }

    /// The uploads under way, by key and then by age. With `after_id`, the later uploads of the key `request.after`
    /// are listed too.
    pub async fn list_multiparts(
        &self,
        bucket: &Bucket,
        request: ListRequest,
        after_id: Option<MultipartId>,
    ) -> Result<Page<UploadSummary>> {
        let past_prefix = |common: &str| bucket.prefix(MULTIPART, &[common.as_bytes(), &[AFTER_ALL_TEXT]].concat());
        let mut scan = self.scan_bucket(bucket, MULTIPART, request.prefix.as_bytes()).bounded();
        let spelled = request.position().map(|position| bucket.prefix(MULTIPART, &position));
        scan.skip_to(spelled.or_else(|| request.roll_up(&request.after).map(past_prefix)).unwrap_or_else(|| {
            let last = bucket.multipart_key(&request.after, after_id.unwrap_or(MultipartId([u8::MAX; 16])));
            [&last.name[..], &[0]].concat()
        }));
        // Names end in an id, where the cluster might find the delimiter by chance, so keys are rolled up here.
        let mut page = Page::new();
        'scan: loop {
            // One more than is wanted tells whether the page is the last.
            for row in scan.rows((request.limit - page.len()).saturating_add(1)).await? {
                let (key, _) = names::parse_multipart(&row.key.name)?;
                let (common, (counted, progress)) = (request.roll_up(&key), decode_head(&row.head)?);
                if progress.is_answered() || (common.is_some() && common == page.prefixes.last().map(String::as_str)) {
                    page.passed_over += (row.key.name.len() + row.head.len()) as u64;
                    continue;
                } else if page.len() == request.limit {
                    page.truncate_here();
                    break 'scan;
                } else if let Some(common) = common {
                    scan.skip_to(past_prefix(common));
                    page.prefixes.push(common.to_owned());
                } else {
                    page.items.push((key, counted.head));
                }
            }
            let Some(position) = scan.position() else { break };
            if scan.is_spent() || page.passed_over > MAX_ROLLED_UP {
                if request.limit > 0 {
                    page.end_early(spell(position));
                }
                break;
            }
        }
        page.passed_over += scan.passed_over;
        scan.confirm(if page.len() > 0 { Shows::AnUpload } else { Shows::NoObject }).await?;
        Ok(page)
    }

    /// An id finds its upload only together with the bucket and key that it was made for.
    pub async fn multipart(&self, bucket: &Arc<Bucket>, key: &str, id: MultipartId) -> Result<Multipart> {
        let upload = self.find_multipart(bucket, key, id).await?.filter(|it| !it.progress.is_answered());
        match &upload {
            Some(upload) => self.recent_uploads.insert((bucket.id, id), upload.clone()),
            None => _ = self.recent_uploads.remove(&(bucket.id, id)),
        }
        upload.ok_or(Error::NoSuchUpload)
    }

    /// The same without a trip, if this gateway has lately seen it. Its terms never change, so a part's body can come by
    /// them. But it may have ended, and must be read before the part is committed.
    pub fn recent_multipart(&self, bucket: &Arc<Bucket>, key: &str, id: MultipartId) -> Option<Multipart> {
        let upload = self.recent_uploads.get(&(bucket.id, id)).filter(|upload| upload.key == key)?;
        Some(Multipart { bucket: bucket.clone(), ..upload })
    }

    /// The upload. In the same trip it prepares the swap of the key with which an abort begins.
    pub async fn multipart_to_abort(&self, bucket: &Arc<Bucket>, key: &str, id: MultipartId) -> Result<Multipart> {
        let object = bucket.object_key(key);
        let (upload, read) = futures::join!(self.multipart(bucket, key, id), self.read_to_swap(bucket, &object));
        let (upload, (glimpse, promise)) = (upload?, read?);
        Ok(Multipart { glimpse: Some(glimpse.into()), promise, ..upload })
    }

    /// The upload and its [parts](Self::parts) with these ascending numbers. In the same trip it reads the key, for the
    /// completion that is to follow.
    pub async fn multipart_to_complete(
        &self,
        bucket: &Arc<Bucket>,
        (key, id): (&str, MultipartId),
        numbers: &[u16],
    ) -> Result<(Multipart, Vec<Option<Part>>)> {
        let object = bucket.object_key(key);
        let (upload, parts, glimpse) = futures::try_join!(
            self.multipart(bucket, key, id),
            self.read_parts(bucket, (key, id), numbers),
            self.read_to_change(bucket, &object)
        )?;
        Ok((Multipart { glimpse: Some(glimpse.into()), ..upload }, parts))
    }

    /// It also finds one that has its answer, and only remains to be cleared away.
    pub(crate) async fn find_multipart(
        &self,
        bucket: &Arc<Bucket>,
        key: &str,
        id: MultipartId,
    ) -> Result<Option<Multipart>> {
        let (place, entry) = self.read_entry(bucket, &bucket.multipart_key(key, id)).await?;
        let Some(Entry { stamp, content: Some(content) }) = entry else { return Ok(None) };
        decode_upload((bucket.clone(), key), place, stamp, content).map(Some)
    }
}

fn decode_upload((bucket, key): (Arc<Bucket>, &str), place: Key, stamp: Stamp, content: Content) -> Result<Multipart> {
    let Content { head, body } = content;
    let (Counted { metadata, head: summary, .. }, progress) = decode_head(&head)?;
    let (key, attributes, (glimpse, promise)) = (key.to_owned(), decode_body(&body)?, Default::default());
    Ok(Multipart { bucket, key, summary, attributes, progress, place, stamp, body, metadata, glimpse, promise })
}
