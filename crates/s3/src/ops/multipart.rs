//! Multipart uploads.

use std::sync::Arc;

use bytes::Bytes;
use cobble_objects::{
    Account, Attributes, Bucket, Checksum, ChecksumPlan, Etag, MAX_OBJECT_SIZE, MAX_PARTS, Multipart, MultipartId,
    Object, Part, Receipt, Summary,
};
use futures::Stream;
use hyper::HeaderMap;
use s3s::{
    S3ErrorCode, S3Response,
    crypto::{Checksum as _, Md5},
    dto::{
        self, AbortMultipartUploadInput, AbortMultipartUploadOutput, ChecksumType, CompleteMultipartUploadInput,
        CompleteMultipartUploadOutput, CompletedPart, CreateMultipartUploadInput, CreateMultipartUploadOutput,
        ListPartsInput, ListPartsOutput, StorageClass, UploadPartInput, UploadPartOutput,
    },
};

use super::{
    Reply,
    add_only::{self, Sent, Terms},
    etag,
    object::Destination,
    page_size, reply, size,
};
use crate::{
    access::{Action, denied},
    attributes,
    call::Call,
    checksum, classes,
    dates::timestamp,
    download::BYTES_PER_PART,
    encryption::{self, CustomerKey},
    error::Result,
    intake::{self, Claims, Intake},
};

/// Of every part but the last.
const MIN_PART: u64 = 5 << 20;

pub(super) fn checksum_names(plan: Option<ChecksumPlan>) -> (Option<dto::ChecksumAlgorithm>, Option<ChecksumType>) {
    plan.map(|plan| (checksum::name(plan.algorithm), ChecksumType::from_static(checksum::kind(plan.composite)))).unzip()
}

/// Also says whether it has read the upload. One that this node has lately seen costs no trip, but may have ended.
async fn find(call: &Call<'_>, action: Action, (bucket, key): (&str, &str), id: &str) -> Result<(Multipart, bool)> {
    let (bucket, id) = (call.bucket(bucket, action, Some(key)).await?, id.parse()?);
    let (upload, is_read) = match call.objects().recent_multipart(&bucket, key, id) {
        Some(upload) => (upload, false),
        None => (call.objects().multipart(&bucket, key, id).await?, true),
    };
    Ok((permitted(call, upload)?, is_read))
}

/// An add-only key can touch no upload but its own, or it could spoil those of its account's other keys.
fn permitted(call: &Call<'_>, upload: Multipart) -> Result<Multipart> {
    let Multipart { bucket, key, .. } = &upload;
    call.context.check_still_in_service(bucket)?;
    let asked = call.asked_lock()?;
    require!(
        !asked.is_set() || asked == upload.attributes.lock,
        InvalidArgument,
        "An upload gets its lock at its start."
    );
    let is_own = upload.summary.initiator.as_ref() == call.key.as_ref().map(|key| &key.id);
    // An imported key has been judged by the action itself.
    if is_own || call.scope().permits().is_some() || call.scope().may_change(&bucket.name, key) {
        Ok(upload)
    } else {
        Err(denied())
    }
}

fn part_number(number: i32) -> Result<u16> {
    let number = u16::try_from(number).ok().filter(|number| (1..=MAX_PARTS).contains(number));
    number.ok_or_else(|| refusal!(InvalidArgument, "Parts are numbered from 1 to {MAX_PARTS}."))
}

pub(crate) async fn create_multipart_upload(
    call: &Call<'_>,
    input: CreateMultipartUploadInput,
) -> Reply<CreateMultipartUploadOutput> {
    let Destination { bucket, key, mut attributes, customer_key, .. } =
        Destination::new(call, &input.bucket, &input.key).await?;
    let plan = checksum::plan(call.header("x-amz-checksum-algorithm"), call.header("x-amz-checksum-type"))?;
    attributes.encryption = customer_key.as_ref().map(|key| key.seal(call.objects().random()));
    let id = call
        .objects()
        .begin_multipart(&bucket, key, call.key.as_ref().map(|key| key.id.clone()), plan, &attributes)
        .await?;

    let (checksum_algorithm, checksum_type) = checksum_names(plan);
    let abandonment = bucket.settings.abandonment(key, id.initiated());
    let (abort_date, abort_rule_id) = abandonment.map(|(time, rule)| (timestamp(time), rule.id.clone())).unzip();
    let output = CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(id.to_string()),
        checksum_algorithm,
        checksum_type,
        abort_date,
        abort_rule_id,
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, key_headers(customer_key.as_ref())?))
}

fn key_headers(key: Option<&CustomerKey>) -> Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    key.map_or(Ok(()), |key| key.add_to_headers(&mut headers))?;
    Ok(headers)
}

/// A new part, before its body.
pub(super) struct PartDestination {
    upload: Multipart,
    /// Whether this request has read the upload. Otherwise it does so beside the body.
    is_read: bool,
    number: u16,
    customer_key: Option<CustomerKey>,
}

impl PartDestination {
    pub(super) async fn new(call: &Call<'_>, (bucket, key): (&str, &str), id: &str, number: i32) -> Result<Self> {
        let (upload, is_read) = find(call, Action::PUT, (bucket, key), id).await?;
        let customer_key = encryption::OF_OBJECT.unlock(&call.headers, upload.attributes.encryption)?;
        Ok(Self { upload, is_read, number: part_number(number)?, customer_key })
    }

    pub(super) async fn store(
        &self,
        call: &Call<'_>,
        claims: Claims,
        body: impl Stream<Item = Result<Bytes>>,
    ) -> Result<Part> {
        let claims = claims.with_algorithm(self.upload.summary.checksum.map(|plan| plan.algorithm))?;
        let intake = Intake { claims, key: self.customer_key.as_ref(), wants_hash: false };
        let mut draft = call.objects().draft_part(&self.upload, self.number);
        let (confirmed, received) = futures::join!(self.confirm(call), intake.receive(call, body, &mut draft.body));
        let received = confirmed.and(received)?;
        let part = draft.commit(received.etag, received.checksum, received.nonce).await;
        call.objects().clear_late_parts(&self.upload);
        Ok(part?)
    }

    async fn confirm(&self, call: &Call<'_>) -> Result<()> {
        let Multipart { bucket, key, summary, .. } = &self.upload;
        if !self.is_read {
            permitted(call, call.objects().multipart(bucket, key, summary.id).await?)?;
        }
        Ok(())
    }

    pub(super) fn headers(&self) -> Result<HeaderMap> {
        key_headers(self.customer_key.as_ref())
    }
}

pub(crate) async fn upload_part(call: &Call<'_>, input: UploadPartInput) -> Reply<UploadPartOutput> {
    let destination =
        PartDestination::new(call, (&input.bucket, &input.key), &input.upload_id, input.part_number).await?;
    let part = destination.store(call, Claims::read(&call.headers)?, intake::pieces(input.body)).await?;
    let output = UploadPartOutput { e_tag: etag(part.etag), ..Default::default() };
    Ok(S3Response::with_headers(with_checksum!(output, &part.segment.checksum, 0), destination.headers()?))
}

pub(crate) async fn list_parts(call: &Call<'_>, input: ListPartsInput) -> Reply<ListPartsOutput> {
    let (upload, _) = find(call, Action::LIST_PARTS, (&input.bucket, &input.key), &input.upload_id).await?;
    let (limit, after) = (page_size(input.max_parts)?, input.part_number_marker.unwrap_or(0));
    let first = after.clamp(0, MAX_PARTS.into()) as u16 + 1;
    let _turn = call.hold(limit as u64 * BYTES_PER_PART)?;
    let found = call.objects().list_parts(&upload, first, limit + 1).await?;
    call.check_again(&upload.bucket, Action::LIST_PARTS, Some(&input.key)).await?;
    let parts = found.iter().take(limit).map(|part| {
        let shown = dto::Part {
            part_number: Some(part.segment.number.into()),
            size: size(part.segment.size),
            e_tag: etag(part.etag),
            last_modified: Some(timestamp(part.modified)),
            ..Default::default()
        };
        with_checksum!(shown, &part.segment.checksum, 0)
    });
    let parts: Vec<_> = parts.collect();
    let (checksum_algorithm, checksum_type) = checksum_names(upload.summary.checksum);
    reply(ListPartsOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(input.upload_id),
        initiator: initiator(upload.summary.initiator),
        owner: Some(call.owner(&upload.bucket).await?),
        storage_class: Some(StorageClass::from_static(classes::name(upload.summary.class))),
        checksum_algorithm,
        checksum_type,
        max_parts: limit.try_into().ok(),
        is_truncated: Some(found.len() > limit),
        part_number_marker: Some(after),
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        parts: Some(parts),
        ..Default::default()
    })
}

/// S3 shows the account, where the upload holds the key.
pub(super) fn initiator(key: Option<String>) -> Option<dto::Initiator> {
    key.map(|key| dto::Initiator { id: Account::id_of(&key).map(Into::into), display_name: None })
}

pub(crate) async fn abort_multipart_upload(
    call: &Call<'_>,
    input: AbortMultipartUploadInput,
) -> Reply<AbortMultipartUploadOutput> {
    let (bucket, id) = (call.bucket(&input.bucket, Action::ABORT, Some(&input.key)).await?, input.upload_id.parse()?);
    let upload = call.objects().multipart_to_abort(&bucket, &input.key, id).await;
    if matches!(upload, Err(cobble_objects::Error::NoSuchUpload)) {
        call.objects().repeat_abort(&bucket, &input.key, id).await?;
    }
    call.objects().end_multipart(permitted(call, upload?)?).await?;
    reply(AbortMultipartUploadOutput::default())
}

/// Checks that the parts which are stored are those that the client lists, and can make an object.
fn check_parts(listed: Vec<CompletedPart>, stored: Vec<Option<Part>>) -> Result<Vec<Part>> {
    let mut parts: Vec<Part> = Vec::with_capacity(stored.len());
    for (mut listed, stored) in listed.into_iter().zip(stored) {
        let number = listed.part_number.unwrap_or_default();
        let part =
            stored.filter(|part| listed.e_tag.as_ref().is_some_and(|etag| etag.value() == part.etag.to_string()));
        let part = part.ok_or_else(|| refusal!(InvalidPart, "Part {number} is missing, or has another ETag."))?;
        for algorithm in checksum::algorithms() {
            let own = part.segment.checksum.as_ref().filter(|checksum| checksum.algorithm == algorithm);
            let claimed = checksum_field!(listed, algorithm).take().filter(|claimed| !claimed.is_empty());
            let agrees = claimed.is_none() || claimed == own.map(|own| checksum::render(own, 0));
            require!(agrees, InvalidPart, "Part {number} has another checksum.");
        }
        parts.push(part);
    }
    let is_long_enough = parts.iter().rev().skip(1).all(|part| part.segment.size >= MIN_PART);
    require!(is_long_enough, EntityTooSmall, "Every part but the last needs at least {MIN_PART} bytes.");
    Ok(parts)
}

fn checksum_of_parts(plan: ChecksumPlan, parts: &[Part]) -> Option<Checksum> {
    let digests = parts.iter().map(|part| {
        let checksum = part.segment.checksum.as_ref().filter(|checksum| checksum.algorithm == plan.algorithm)?;
        Some((&checksum.digest[..], part.segment.size))
    });
    Some(checksum::combine(plan, &digests.collect::<Option<Vec<_>>>()?))
}

/// The checksum of the finished object, checked against the one that the request claims for it.
fn whole_checksum(call: &Call<'_>, plan: Option<ChecksumPlan>, parts: &[Part]) -> Result<Option<Checksum>> {
    let (claimed, kind) = (checksum::claimed(&call.headers)?, call.header("x-amz-checksum-type"));
    let plan = match (plan, &claimed) {
        (None, Some((algorithm, _))) => checksum::plan(Some(checksum::header(*algorithm)), kind)?,
        (plan, _) => plan,
    };
    let is_planned_kind = plan.zip(kind).is_none_or(|(plan, kind)| checksum::kind(plan.composite) == kind);
    require!(is_planned_kind, BadDigest, "The upload was begun with another checksum type.");
    let whole = plan.and_then(|plan| checksum_of_parts(plan, parts));
    if let Some((algorithm, value)) = claimed {
        let is_it = |whole: &Checksum| {
            let rendered = checksum::render(whole, parts.len() as u16);
            whole.algorithm == algorithm && (rendered == value || rendered.split('-').next() == Some(&value))
        };
        require!(whole.as_ref().is_some_and(is_it), BadDigest, "The parts do not add up to this checksum.");
    }
    Ok(whole)
}

fn numbers_of(listed: &[CompletedPart]) -> Result<Vec<u16>> {
    let numbers = listed.iter().map(|part| part_number(part.part_number.unwrap_or_default()));
    let numbers = numbers.collect::<Result<Vec<_>>>()?;
    require!(numbers.is_sorted_by(|a, b| a < b), InvalidPartOrder, "Parts must be listed in ascending order.");
    Ok(numbers)
}

/// `None` if it has to [begin again](add_only::repeat).
async fn assemble(
    call: &Call<'_>,
    (bucket, key, id): (&Arc<Bucket>, &str, MultipartId),
    listed: &[CompletedPart],
    claimed_size: Option<i64>,
    terms: &Terms,
) -> Result<Option<(Summary, Attributes)>> {
    let numbers = numbers_of(listed);
    let (upload, stored) =
        call.objects().multipart_to_complete(bucket, (key, id), numbers.as_deref().unwrap_or_default()).await?;
    let mut upload = permitted(call, upload)?;
    if encryption::OF_OBJECT.read(&call.headers)?.is_some() {
        encryption::OF_OBJECT.unlock(&call.headers, upload.attributes.encryption)?;
    }
    let parts = check_parts(listed.to_vec(), numbers.map(|_| stored)?)?;
    let total: u64 = parts.iter().map(|part| part.segment.size).sum();
    require!(total <= MAX_OBJECT_SIZE, EntityTooLarge, "An object may have {MAX_OBJECT_SIZE} bytes.");
    require!(claimed_size.is_none() || claimed_size == size(total), InvalidRequest, "The parts have {total} bytes.");

    upload.attributes.checksum = whole_checksum(call, upload.summary.checksum, &parts)?;
    let digests: Vec<_> = parts.iter().flat_map(|part| part.etag.digest).collect();
    let etag = Etag { digest: Md5::checksum(&digests), parts: parts.len() as u16 };
    let attributes = upload.attributes.clone();
    let kept = if terms.is_imposed { parts.clone() } else { Vec::new() };
    let completed = call.objects().complete_if(upload.clone(), parts, etag, &terms.condition).await;
    let receipt = if terms.have_stopped(&completed) {
        let sent = call.objects().preview(&upload, kept, etag).await?;
        let Some(summary) = add_only::repeat(call, &upload.bucket, &upload.key, Sent::Stored(&sent)).await? else {
            return Ok(None);
        };
        call.objects().answer_multipart(upload, Receipt::new(summary, attributes.checksum.clone())).await?
    } else {
        completed?
    };
    Ok(Some((receipt.summary(), Attributes { checksum: receipt.checksum, ..attributes })))
}

/// Whether `listed` are the parts that an object with this ETag was made of.
fn made(etag: Etag, listed: &[CompletedPart]) -> bool {
    let digests =
        listed.iter().map(|part| data_encoding::HEXLOWER.decode(part.e_tag.as_ref()?.value().as_bytes()).ok());
    digests.collect::<Option<Vec<_>>>().is_some_and(|digests| Md5::checksum(&digests.concat()) == etag.digest)
}

/// The object itself tells for as long as it stays, also once the receipt has run out.
async fn earlier_answer(
    call: &Call<'_>,
    (bucket, key): (&Arc<Bucket>, &str),
    id: MultipartId,
    listed: &[CompletedPart],
) -> Result<Option<(Summary, Attributes)>> {
    let object = call.objects().get(bucket, key).await?.filter(|object: &Object| object.assembled_from() == Some(id));
    let answer = match call.objects().receipt(bucket, key, id).await? {
        Some(receipt) => {
            let attributes = object.map(|object| object.attributes).unwrap_or_default();
            Some((receipt.summary(), Attributes { checksum: receipt.checksum, ..attributes }))
        }
        None => object.map(|object| (object.summary, object.attributes)),
    };
    Ok(answer.filter(|(summary, _)| made(summary.etag, listed)))
}

pub(crate) async fn complete_multipart_upload(
    call: &Call<'_>,
    input: CompleteMultipartUploadInput,
) -> Reply<CompleteMultipartUploadOutput> {
    let (bucket, key) = (call.bucket(&input.bucket, Action::PUT, Some(&input.key)).await?, &input.key);
    let listed = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
    require!(!listed.is_empty(), MalformedXML, "An upload needs at least one part.");
    let id: MultipartId = input.upload_id.parse()?;
    let condition = call.condition(&bucket, key, crate::conditions::of_change(&call.headers)?)?;
    let mut terms = Terms::new(call, &bucket, key, condition)?;
    let (summary, attributes) = loop {
        let assembled = assemble(call, (&bucket, key, id), &listed, input.mpu_object_size, &terms);
        match assembled.await {
            // If the answer to an earlier request was lost, this one gets it again, also if that was still under way.
            Err(refusal) if [S3ErrorCode::NoSuchUpload, S3ErrorCode::PreconditionFailed].contains(refusal.0.code()) => {
                break earlier_answer(call, (&bucket, key), id, &listed).await?.ok_or(refusal)?;
            }
            Err(refusal) => return Err(refusal),
            Ok(Some(assembled)) => break assembled,
            Ok(None) => terms.begin_again()?,
        }
    };

    let mut headers = HeaderMap::new();
    attributes::add_expiry(&bucket, key, &summary, &attributes.tags, &mut headers);
    let kind =
        attributes.checksum.as_ref().map(|checksum| ChecksumType::from_static(checksum::kind(checksum.composite)));
    let output = CompleteMultipartUploadOutput {
        location: Some(crate::headers::location(&call.headers, &input.bucket, key)),
        bucket: Some(input.bucket),
        key: Some(input.key),
        e_tag: etag(summary.etag),
        version_id: crate::versions::shown_as_new(&summary),
        checksum_type: kind,
        ..Default::default()
    };
    Ok(S3Response::with_headers(with_checksum!(output, &attributes.checksum, summary.etag.parts), headers))
}
