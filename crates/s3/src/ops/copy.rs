//! Copies within the store. A whole object is copied by referencing its blocks. The bytes pass through the gateway
//! only when something must be computed from them: a part's ETag, another checksum, or another encryption.

use std::{ops::Range, sync::Arc, time::Duration};

use cobble_objects::{Bucket, Error, Field, Object, VersionId};
use futures::TryFutureExt;
use hyper::StatusCode;
use s3s::{
    S3ErrorCode, S3Response,
    dto::{
        self, ChecksumType, CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopyPartResult, CopySource,
        UploadPartCopyInput, UploadPartCopyOutput,
    },
};
use tokio::time::Instant;

use super::{
    Reply,
    add_only::{self, Sent},
    etag,
    multipart::PartDestination,
    object::Destination,
    rewind::REWIND,
};
use crate::{
    access::Action,
    call::Call,
    checksum,
    conditions::{self, Outcome},
    dates::timestamp,
    encryption::{self, CustomerKey},
    error::{Refusal, Result},
    intake::Claims,
    versions,
};

/// A copy that moves no bytes still holds the list of the object's blocks, of 256 bytes for each MiB.
const BYTES_PER_LISTED_BYTE: u64 = 4096;

/// How long a copy onto itself goes on while others keep changing its object. It is less than clients wait.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(15);
/// It makes this many attempts even so, since one on a large object may take longer than that.
const MIN_ATTEMPTS: u32 = 3;

struct Source<'a> {
    bucket: Arc<Bucket>,
    key: &'a str,
    /// The one that the request names.
    version: Option<VersionId>,
    object: Object,
    customer_key: Option<CustomerKey>,
}

async fn source<'a>(call: &Call<'_>, named: &'a CopySource) -> Result<Source<'a>> {
    let CopySource::Bucket { bucket, key, version_id } = named else {
        return Err(refusal!(NotImplemented, "Access points are not supported."));
    };
    let version = versions::parse(version_id.as_deref())?;
    let (bucket, object) = call.source(bucket, key, version).await.map_err(|refusal| match refusal.0.code() {
        S3ErrorCode::MethodNotAllowed => refusal!(InvalidRequest, "A delete marker cannot be copied."),
        _ => refusal,
    })?;
    conditions::OF_COPY.check_dates(&call.headers)?;
    let now = || call.objects().known_times().latest();
    let holds = conditions::OF_COPY.check(&call.headers, &object.summary, now) == Outcome::Proceed;
    require!(holds, PreconditionFailed, "A condition on the source does not hold.");
    let encryption = object.attributes.encryption.filter(|_| !call.headers.contains_key(REWIND));
    let customer_key = encryption::OF_SOURCE.unlock(&call.headers, encryption)?;
    Ok(Source { bucket, key, version, object, customer_key })
}

fn replaces(directive: Option<&str>) -> Result<bool> {
    require!(matches!(directive, None | Some("COPY" | "REPLACE")), InvalidArgument, "A directive is COPY or REPLACE.");
    Ok(directive == Some("REPLACE"))
}

/// A copy onto itself that finds its object changed begins again, from what is there by then.
pub(crate) async fn copy_object(call: &Call<'_>, input: CopyObjectInput) -> Reply<CopyObjectOutput> {
    let began = Instant::now();
    for attempts in 1.. {
        let mut destination = Destination::new(call, &input.bucket, &input.key).await?;
        let copied = copy_to(call, &input, &mut destination).await;
        let is_conflict =
            |refusal: &Refusal| refusal.0.code().as_str() == S3ErrorCode::ConditionalRequestConflict.as_str();
        if destination.terms.condition.original.is_none() || !copied.as_ref().is_err_and(is_conflict) {
            return copied;
        } else if attempts >= MIN_ATTEMPTS && began.elapsed() > CONTENTION_TIMEOUT {
            break;
        }
    }
    Err(Error::Contended.into())
}

async fn copy_to(
    call: &Call<'_>,
    input: &CopyObjectInput,
    destination: &mut Destination<'_>,
) -> Reply<CopyObjectOutput> {
    // A write may replace the null version although that is not the current one, so that one must stay too.
    let current = match &input.copy_source {
        CopySource::Bucket { bucket, key, version_id: Some(id) }
            if (&**bucket, &**key, &**id) == (&*input.bucket, destination.key, "null") =>
        {
            call.objects().get_version(&destination.bucket, destination.key, None).await?
        }
        _ => None,
    };
    let Source { bucket, key, version, object, customer_key } = source(call, &input.copy_source).await?;
    let new_fields = replaces(call.header("x-amz-metadata-directive"))?;
    let new_tags = replaces(call.header("x-amz-tagging-directive"))?;
    let held = object.attributes.checksum.as_ref();
    let asked = call.header("x-amz-checksum-algorithm").map(checksum::parse).transpose()?;
    // Whoever asks for a checksum gets that of the bytes, which one that was made from the parts' is not.
    let has_it = asked.is_none_or(|asked| held.is_some_and(|held| held.algorithm == asked && !held.composite));
    let algorithm = asked.or(held.map(|held| held.algorithm));
    let new_bytes = customer_key.is_some() || destination.customer_key.is_some() || !has_it;

    let rewinds = call.headers.contains_key(REWIND);
    if rewinds {
        let is_own_version = (bucket.id, key) == (destination.bucket.id, destination.key) && version.is_some();
        let is_plain = is_own_version && !(new_fields || new_tags || new_bytes);
        require!(is_plain, InvalidRequest, "With {REWIND}, a copy puts a version of its own key back as it is.");
        destination.attributes.encryption = object.attributes.encryption;
    }

    // No other copy takes these from its source.
    let is_its_own = |(field, _): &&(Field, _)| !rewinds && matches!(field, Field::WebsiteRedirect | Field::Class(_));
    let own: Vec<_> = destination.attributes.fields.iter().filter(is_its_own).cloned().collect();
    let changes = new_fields || new_tags || new_bytes || !own.is_empty() || input.storage_class.is_some();
    let is_onto_itself = (bucket.id, key) == (destination.bucket.id, destination.key)
        && version.and_then(|id| versions::shown(&bucket, id)).is_none();
    require!(changes || !is_onto_itself, InvalidRequest, "Copying an object onto itself must change something.");
    let original = current.as_ref().or(is_onto_itself.then_some(&object));
    destination.terms.condition.original = original.map(|original| call.objects().original(original));
    if !new_fields {
        let kept = object.attributes.fields.iter().filter(|field| !is_its_own(field));
        destination.attributes.fields = kept.cloned().chain(own).collect();
    }
    if !new_tags {
        // Tags can be read from the copy, so they come along only for a caller who may read them.

        let may_read = call.may(&bucket, Action::GET_TAGS.on_version(&bucket, version), Some(key))?;
        destination.attributes.tags = if may_read { object.attributes.tags.clone() } else { Vec::new() };
        if !destination.attributes.tags.is_empty() {
            call.bucket(&input.bucket, Action::PUT_WITH_TAGS, Some(destination.key)).await?;
        }
    }

    let size = object.summary.size;
    let summary = if new_bytes {
        let body = call.read(&object, 0..size, customer_key).try_flatten_stream();
        destination.store(call, Claims::of_length(size).with_algorithm(algorithm)?, body).await?
    } else {
        let _turn = call.hold(size / BYTES_PER_LISTED_BYTE)?;
        destination.attributes.checksum = object.attributes.checksum.clone();
        let Destination { bucket, key, attributes, terms, .. } = &mut *destination;
        loop {
            let copied = call.objects().copy(&object, bucket, key, attributes, &terms.condition).await;
            if !terms.have_stopped(&copied) {
                break copied?;
            }
            match add_only::repeat(call, bucket, key, Sent::Stored(&object)).await? {
                Some(summary) => break summary,
                None => terms.begin_again()?,
            }
        }
    };
    let checksum = destination.attributes.checksum.take();
    let result = CopyObjectResult {
        e_tag: etag(summary.etag),
        last_modified: Some(timestamp(summary.last_modified())),
        checksum_type: checksum.as_ref().map(|checksum| ChecksumType::from_static(checksum::kind(checksum.composite))),
        ..Default::default()
    };
    let copy_object_result = Some(with_checksum!(result, &checksum, summary.etag.parts));
    let copy_source_version_id = versions::shown(&bucket, object.summary.id());
    let output = CopyObjectOutput { copy_object_result, copy_source_version_id, ..Default::default() };
    Ok(S3Response::with_headers(output, destination.headers(&summary)?))
}

/// Unlike a read's, this range must name both its ends and lie wholly within the source.
fn source_range(range: Option<&str>, size: u64) -> Result<Range<u64>> {
    let Some(range) = range else { return Ok(0..size) };
    let Ok(dto::Range::Int { first, last: Some(last) }) = dto::Range::parse(range) else {
        return Err(refusal!(InvalidArgument, "The source range must be of the form bytes=first-last."));
    };
    if last >= size {
        let message = format!("The range is outside the source's {size} bytes.");
        return Err(Refusal::custom(StatusCode::BAD_REQUEST, "InvalidRange", message));
    }
    Ok(first..last + 1)
}

pub(crate) async fn upload_part_copy(call: &Call<'_>, input: UploadPartCopyInput) -> Reply<UploadPartCopyOutput> {
    let destination = PartDestination::new(call, (&input.bucket, &input.key), &input.upload_id, input.part_number);
    let (destination, source) = futures::try_join!(destination, source(call, &input.copy_source))?;
    let range = source_range(input.copy_source_range.as_deref(), source.object.summary.size)?;
    let claims = Claims::of_length(range.end - range.start);
    let body = call.read(&source.object, range, source.customer_key).try_flatten_stream();
    let part = destination.store(call, claims, body).await?;

    let result =
        CopyPartResult { e_tag: etag(part.etag), last_modified: Some(timestamp(part.modified)), ..Default::default() };
    let copy_part_result = Some(with_checksum!(result, &part.segment.checksum, 0));
    let copy_source_version_id = versions::shown(&source.bucket, source.object.summary.id());
    Ok(S3Response::with_headers(
        UploadPartCopyOutput { copy_part_result, copy_source_version_id, ..Default::default() },
        destination.headers()?,
    ))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_source_range_never_leaves_the_source(range in "(bytes=)?[0-9]{0,21}-?[0-9,]{0,21}", size in 0..1000u64) {
            if let Ok(range) = source_range(Some(&range), size) {
                prop_assert!(range.start < range.end && range.end <= size);
            }
        }
    }
}
