//! Storing and reading objects.

use std::sync::Arc;

use bytes::Bytes;
use cobble_objects::{Acl, Attributes, Bucket, Summary};
use futures::Stream;
use hyper::{HeaderMap, header};
use s3s::{S3Response, dto::*};

use super::{
    Reply,
    add_only::{self, Sent, Terms},
    etag, page_size, reply, size,
};
use crate::{
    access::{Action, MAX_KEY_BYTES},
    attributes,
    call::{Call, overrides_a_header},
    checksum, classes, conditions,
    dates::timestamp,
    download::{Download, Wanted, etag_header},
    encryption::{self, CustomerKey},
    error::Result,
    headers::{header_name, header_value},
    intake::{self, Claims, Intake},
    versions, xml_text,
};

/// A new object, before its body.
pub(crate) struct Destination<'a> {
    pub bucket: Arc<Bucket>,
    pub key: &'a str,
    pub attributes: Attributes,
    pub customer_key: Option<CustomerKey>,
    pub(super) terms: Terms,
}

impl<'a> Destination<'a> {
    /// Reads the attributes from the request's headers, and checks that the caller may store such an object here.
    pub(crate) async fn new(call: &Call<'_>, bucket: &str, key: &'a str) -> Result<Self> {
        require!(key.len() <= MAX_KEY_BYTES, KeyTooLongError, "A key may have {MAX_KEY_BYTES} bytes.");
        require!(
            xml_text::can_carry(key),
            InvalidArgument,
            "A key cannot hold control characters, which no listing can show."
        );
        let mut attributes = Attributes { lock: call.asked_lock()?, ..attributes::from_headers(&call.headers)? };
        if call.ignores_acls(bucket, key) {
            attributes.acl = Acl::Private;
        }
        let allows = |bucket: &Bucket| {
            let may = |action| call.may(bucket, action, Some(key));
            Ok(may(Action::PUT)?
                && (attributes.acl == Acl::Private || may(Action::PUT_WITH_ACL)?)
                && call.may_set_acl(bucket, attributes.acl)?
                && call.may_lock(bucket, key, &attributes.lock)?
                && (attributes.tags.is_empty() || may(Action::PUT_WITH_TAGS)?))
        };
        let mut bucket = call.bucket_if(bucket, allows).await?;
        if attributes.lock.is_set() {
            bucket = call.with_object_lock(bucket).await?;
        }
        let condition = call.condition(&bucket, key, conditions::of_change(&call.headers)?)?;
        let terms = Terms::new(call, &bucket, key, condition)?;
        Ok(Self { bucket, key, attributes, terms, customer_key: encryption::OF_OBJECT.read(&call.headers)? })
    }

    pub(crate) async fn store(
        &mut self,
        call: &Call<'_>,
        claims: Claims,
        body: impl Stream<Item = Result<Bytes>>,
    ) -> Result<Summary> {
        let (key, mut draft) = (self.customer_key.as_ref(), call.objects().draft(&self.bucket, self.key));
        draft.condition = self.terms.condition.clone();
        let received =
            Intake { claims, key, wants_hash: self.terms.is_imposed }.receive(call, body, &mut draft).await?;
        self.attributes.checksum = received.checksum;
        self.attributes.encryption = key.zip(received.nonce).map(|(key, nonce)| key.seal(nonce));
        loop {
            let stored = draft.try_to_commit(received.etag, &self.attributes).await;
            let Some(hash) = received.hash.filter(|_| self.terms.have_stopped(&stored)) else { return Ok(stored?) };
            let sent = Sent::Body { size: received.size, etag: received.etag, is_encrypted: key.is_some(), hash };
            match Box::pin(add_only::repeat(call, &self.bucket, self.key, sent)).await? {
                Some(summary) => return Ok(summary),
                None => self.terms.begin_again()?,
            }
        }
    }

    /// The headers of every response that reports a new object.
    pub(crate) fn headers(&self, summary: &Summary) -> Result<HeaderMap> {
        let mut headers = HeaderMap::new();
        headers.insert(header::ETAG, etag_header(summary.etag)?);
        versions::add_to_headers(versions::shown_as_new(summary), &mut headers)?;
        attributes::add_expiry(&self.bucket, self.key, summary, &self.attributes.tags, &mut headers);
        self.customer_key.iter().try_for_each(|key| key.add_to_headers(&mut headers))?;
        if let Some(checksum) = &self.attributes.checksum {
            checksum::add_to_headers(checksum, summary.etag.parts, &mut headers)?;
        }
        Ok(headers)
    }
}

pub(crate) async fn put_object(call: &Call<'_>, input: PutObjectInput) -> Reply<PutObjectOutput> {
    let headers = put(call, (&input.bucket, &input.key), input.body).await?;
    Ok(S3Response::with_headers(PutObjectOutput::default(), headers))
}

/// Returns the headers of the response.
pub(crate) async fn put(
    call: &Call<'_>,
    (bucket, key): (&str, &str),
    body: Option<StreamingBlob>,
) -> Result<HeaderMap> {
    let mut destination = Destination::new(call, bucket, key).await?;
    let summary = destination.store(call, Claims::read(&call.headers)?, intake::pieces(body)).await?;
    destination.headers(&summary)
}

async fn read<T>(
    call: &Call<'_>,
    (bucket, key): (&str, &str),
    wanted: Wanted,
    output: fn(Option<StreamingBlob>) -> T,
) -> Reply<T> {
    let (bucket, object) = call.object(bucket, Action::GET, key).await?;
    if !wanted.body && call.headers.contains_key(super::rewind::REWIND) {
        return Ok(S3Response::with_headers(output(None), super::rewind::describe(call, &bucket, key, &object)?));
    }
    let Download { status, mut headers, body } = call.download(&bucket, key, &object, wanted).await?;
    for (name, value) in call.query.pairs() {
        if let Some(name) = overrides_a_header(name) {
            require!(call.caller().is_some(), InvalidRequest, "Only a signed request may choose response headers.");
            headers.insert(header_name(name)?, header_value(value)?);
        }
    }
    let mut response = S3Response::with_headers(output(body), headers);
    // `s3s` passes over the status of a response, so the server takes it from here.
    if status != hyper::StatusCode::OK {
        response.extensions.insert(status);
    }
    Ok(response)
}

pub(crate) async fn get_object(call: &Call<'_>, input: GetObjectInput) -> Reply<GetObjectOutput> {
    let wanted = Wanted { body: true, part: input.part_number };
    read(call, (&input.bucket, &input.key), wanted, |body| GetObjectOutput { body, ..Default::default() }).await
}

pub(crate) async fn head_object(call: &Call<'_>, input: HeadObjectInput) -> Reply<HeadObjectOutput> {
    let wanted = Wanted { body: false, part: input.part_number };
    read(call, (&input.bucket, &input.key), wanted, |_| HeadObjectOutput::default()).await
}

pub(crate) async fn get_object_attributes(
    call: &Call<'_>,
    input: GetObjectAttributesInput,
) -> Reply<GetObjectAttributesOutput> {
    let (bucket, object) = call.object(&input.bucket, Action::GET, &input.key).await?;
    encryption::OF_OBJECT.unlock(&call.headers, object.attributes.encryption)?;
    let names = || input.object_attributes.iter().flat_map(|names| names.as_str().split(','));
    let wants = |wanted: &str| names().any(|name| name.trim() == wanted);

    let mut object_parts = None;
    if wants(ObjectAttributes::OBJECT_PARTS) && object.assembled_from().is_some() {
        let (segments, limit) = (call.segments(&object).await?, page_size(input.max_parts)?);
        // They count from 1, as in a GET of one part, whatever numbers they were uploaded with.
        let mut rest = (1..).zip(segments.iter()).filter(|(number, _)| Some(*number) > input.part_number_marker);
        let page = rest.by_ref().take(limit).map(|(number, part)| {
            let shown = ObjectPart { part_number: Some(number), size: size(part.size), ..Default::default() };
            with_checksum!(shown, &part.checksum, 0)
        });
        let parts: Vec<_> = page.collect();
        object_parts = Some(GetObjectAttributesParts {
            is_truncated: Some(rest.next().is_some()),
            max_parts: limit.try_into().ok(),
            next_part_number_marker: parts.last().and_then(|part| part.part_number),
            part_number_marker: input.part_number_marker,
            parts: Some(parts),
            total_parts_count: Some(object.summary.etag.parts.into()),
        });
    }
    let checksum = object.attributes.checksum.as_ref().filter(|_| wants(ObjectAttributes::CHECKSUM)).map(|checksum| {
        let checksum_type = Some(ChecksumType::from_static(checksum::kind(checksum.composite)));
        with_checksum!(Checksum { checksum_type, ..Default::default() }, Some(checksum), object.summary.etag.parts)
    });
    reply(GetObjectAttributesOutput {
        checksum,
        object_parts,
        version_id: versions::shown(&bucket, object.summary.id()),
        e_tag: etag(object.summary.etag).filter(|_| wants(ObjectAttributes::ETAG)),
        last_modified: Some(timestamp(object.summary.last_modified())),
        object_size: size(object.summary.size).filter(|_| wants(ObjectAttributes::OBJECT_SIZE)),
        storage_class: wants(ObjectAttributes::STORAGE_CLASS)
            .then(|| StorageClass::from_static(classes::name(object.summary.class))),
        ..Default::default()
    })
}
