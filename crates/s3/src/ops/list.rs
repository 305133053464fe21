//! The four listings of a bucket. They are one listing under different names for the same fields.

use std::sync::Arc;

use cobble_host::Buffer;
use cobble_objects::{Bucket, ListRequest, ListedVersion, Page, VersionId};
use data_encoding::BASE64URL_NOPAD;
use s3s::dto::{
    CommonPrefix, DeleteMarkerEntry, EncodingType, ListMultipartUploadsInput, ListMultipartUploadsOutput,
    ListObjectVersionsInput, ListObjectVersionsOutput, ListObjectsInput, ListObjectsOutput, ListObjectsV2Input,
    ListObjectsV2Output, MultipartUpload, Object, ObjectStorageClass, ObjectVersion, ObjectVersionStorageClass, Owner,
    StorageClass,
};
use s3s::{S3Response, xml};

use super::{OwnBody, Reply, etag, multipart, page_size, reply, size};
use crate::{
    access::{Action, MAX_KEY_BYTES},
    admission::Permit,
    call::Call,
    classes,
    dates::timestamp,
    error::Result,
    headers::encode_path,
    rules::to_xml,
    versions, xml_text,
};

const XML_DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// How one empty [`Object`] is written. Text is escaped, so nothing else looks like it.
const PLACE_OF_CONTENTS: &[u8] = b"<Contents></Contents>";
/// Besides its key, and without an owner.
const XML_PER_ROW: usize = 200;

/// Clients skip past a key by adding a character to it.
const MAX_PARAMETER: usize = MAX_KEY_BYTES + char::MAX.len_utf8();

/// What a call to a replica takes on the wire besides its parameters, and what a row of its reply can take in memory.
const BYTES_PER_CALL: usize = 100;
const BYTES_PER_ROW: usize = 2 * MAX_KEY_BYTES;

/// The parameters that all listings share.
struct Listing {
    bucket: Arc<Bucket>,
    request: ListRequest,
    /// XML cannot carry every key, so clients ask for them to be encoded as in a URL.
    encoded: bool,
    /// What its calls to the replicas take on the wire.
    traffic: u64,
    _turn: Permit,
}

impl Listing {
    async fn new(
        call: &Call<'_>,
        bucket: &str,
        action: Action,
        after: Option<&str>,
        limit: Option<i32>,
    ) -> Result<Self> {
        let parameter = |name| call.query.get(name).unwrap_or_default().to_owned();
        let encoding = call.query.get("encoding-type");
        require!(matches!(encoding, None | Some(EncodingType::URL)), InvalidArgument, "The only encoding type is url.");
        let request = ListRequest {
            prefix: parameter("prefix"),
            delimiter: parameter("delimiter"),
            after: after.unwrap_or_default().to_owned(),
            limit: page_size(limit)?,
        };
        let lengths = [&request.prefix, &request.delimiter, &request.after].map(|parameter| parameter.len());
        let judged = if request.position().is_some() { &lengths[..2] } else { &lengths };
        let is_short = judged.iter().all(|&length| length <= MAX_PARAMETER);
        require!(is_short, InvalidArgument, "A prefix, delimiter or marker cannot be longer than a key.");
        // The answer repeats them, and a marker is always encoded if that is asked for.
        let is_encoded = |name| encoding.is_some() && matches!(name, "marker" | "key-marker" | "start-after");
        let can_be_shown = call.query.pairs().all(|(name, value)| xml_text::can_carry(value) || is_encoded(name));
        require!(can_be_shown, InvalidArgument, "A parameter holds a control character, which no key does.");
        let bucket = call.bucket(bucket, action, None).await?;

        // Two replicas of each shard are told the prefix, the delimiter and where to start.
        let [prefix, delimiter, after] = lengths;
        let traffic = 2 * bucket.all_shards().count() * (BYTES_PER_CALL + prefix + delimiter + after.max(prefix));
        call.context.admission.charge(&call.payer, traffic as u64).await?;
        let rows = request.limit + bucket.all_shards().count();
        let _turn = call.hold((rows * BYTES_PER_ROW) as u64)?;
        Ok(Self { bucket, request, encoded: encoding.is_some(), traffic: traffic as u64, _turn })
    }

    /// Where to go on instead of answering with this page. Many tools take an empty page for the last, whatever its marker
    /// says: pyarrow then finds no folder, and `s3cmd sync` deletes its own copies.
    fn beyond_empty<T>(&self, call: &Call<'_>, page: &Page<T>) -> Option<ListRequest> {
        let is_empty = page.items.is_empty() && page.prefixes.is_empty();
        let after = page.next.clone().filter(|_| is_empty && self.request.limit > 0)?;
        // A refusal here would carry no marker, so that no retry could get further.
        call.context.admission.owe(&call.payer, self.traffic);
        Some(ListRequest { after, ..self.request.clone() })
    }

    async fn objects(&self, call: &Call<'_>) -> Result<Page> {
        let mut request = self.request.clone();
        loop {
            let page = call.objects().list(&self.bucket, request).await?;
            call.check_again(&self.bucket, Action::LIST, None).await?;
            let page = charged(call, page);
            let Some(beyond) = self.beyond_empty(call, &page) else { return Ok(page) };
            request = beyond;
        }
    }

    /// The page, and where in its last key the next one starts.
    async fn versions(
        &self,
        call: &Call<'_>,
        mut after: Option<VersionId>,
    ) -> Result<(Page<ListedVersion>, Option<VersionId>)> {
        let mut request = self.request.clone();
        loop {
            let listed = call.objects().list_versions(&self.bucket, request, after).await?;
            call.check_again(&self.bucket, Action::LIST_VERSIONS, None).await?;
            let page = charged(call, listed.page);
            let Some(beyond) = self.beyond_empty(call, &page) else { return Ok((page, listed.next_version)) };
            (request, after) = (beyond, listed.next_version);
        }
    }

    fn show(&self, text: &str) -> Option<String> {
        Some(if self.encoded { encode_path(text) } else { text.to_owned() })
    }

    fn prefix(&self) -> Option<String> {
        self.show(&self.request.prefix)
    }

    fn delimiter(&self) -> Option<String> {
        self.show(&self.request.delimiter).filter(|delimiter| !delimiter.is_empty())
    }

    fn limit(&self) -> Option<i32> {
        self.request.limit.try_into().ok()
    }

    fn next<T>(&self, page: &Page<T>) -> Option<String> {
        self.show(page.next.as_ref()?)
    }

    fn common_prefixes<T>(&self, page: &Page<T>) -> Option<Vec<CommonPrefix>> {
        Some(page.prefixes.iter().map(|prefix| CommonPrefix { prefix: self.show(prefix) }).collect())
    }

    /// Answers with `rest`, whose contents are [`PLACE_OF_CONTENTS`]. They are written one by one, since an [`Object`] for
    /// each would take more memory than the whole answer.
    fn reply<T: xml::Serialize + Default>(&self, page: &Page, owner: Option<Owner>, rest: T) -> Reply<T> {
        let rest = to_xml(&rest)?;
        let at = rest.windows(PLACE_OF_CONTENTS.len()).position(|text| text == PLACE_OF_CONTENTS);
        let (start, end) = rest.split_at(at.ok_or_else(|| refusal!(InternalError))?);
        let mut body = Buffer::concat(&[XML_DECLARATION, start]);
        body.grow_to(rest.len() + page.items.iter().map(|(key, _)| XML_PER_ROW + key.len()).sum::<usize>());
        let (mut writer, mut object) = (xml::Serializer::new(&mut body), Object { owner, ..Default::default() });
        for (key, summary) in &page.items {
            (object.key, object.e_tag, object.size) = (self.show(key), etag(summary.etag), size(summary.size));
            object.last_modified = Some(timestamp(summary.last_modified()));
            object.storage_class = Some(ObjectStorageClass::from_static(classes::name(summary.class)));
            writer.content("Contents", &object).map_err(|error| refusal!(InternalError, "{error}"))?;
        }
        body.extend_from_slice(&end[PLACE_OF_CONTENTS.len()..]);
        let mut response = S3Response::new(T::default());
        response.extensions.insert(OwnBody(body.into()));
        Ok(response)
    }
}

/// A stranger pays for the rows too, which two replicas have sent, deleted ones included. A member's listing counts as a download.
fn charged<T>(call: &Call<'_>, page: Page<T>) -> Page<T> {
    if call.caller().is_none() {
        let names = page.items.iter().map(|(key, _)| key).chain(&page.prefixes);
        let shown: u64 = names.map(|name| (BYTES_PER_CALL + name.len()) as u64).sum();
        call.context.admission.owe(&call.payer, 2 * (shown + page.passed_over));
    }
    page
}

pub(crate) async fn list_objects(call: &Call<'_>, input: ListObjectsInput) -> Reply<ListObjectsOutput> {
    let listing = Listing::new(call, &input.bucket, Action::LIST, input.marker.as_deref(), input.max_keys).await?;
    let page = listing.objects(call).await?;
    let owner = call.owner(&listing.bucket).await?;
    let rest = ListObjectsOutput {
        name: Some(input.bucket),
        // In this listing alone, the AWS SDKs do not decode the prefix.
        prefix: Some(listing.request.prefix.clone()),
        delimiter: listing.delimiter(),
        marker: listing.show(&listing.request.after),
        max_keys: listing.limit(),
        encoding_type: input.encoding_type,
        is_truncated: Some(page.next.is_some()),
        next_marker: listing.next(&page),
        contents: Some(vec![Object::default()]),
        common_prefixes: listing.common_prefixes(&page),
        ..Default::default()
    };
    listing.reply(&page, Some(owner), rest)
}

fn decode_token(token: &str) -> Result<String> {
    let after = BASE64URL_NOPAD.decode(token.as_bytes()).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    after.ok_or_else(|| refusal!(InvalidArgument, "The continuation token is not one that was handed out."))
}

pub(crate) async fn list_objects_v2(call: &Call<'_>, input: ListObjectsV2Input) -> Reply<ListObjectsV2Output> {
    let resumed =
        input.continuation_token.as_deref().filter(|token| !token.is_empty()).map(decode_token).transpose()?;
    let after = resumed.as_deref().or(input.start_after.as_deref());
    let listing = Listing::new(call, &input.bucket, Action::LIST, after, input.max_keys).await?;
    let page = listing.objects(call).await?;
    let owner = if input.fetch_owner == Some(true) { Some(call.owner(&listing.bucket).await?) } else { None };
    let rest = ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: listing.prefix(),
        delimiter: listing.delimiter(),
        start_after: input.start_after.and_then(|after| listing.show(&after)),
        continuation_token: input.continuation_token,
        max_keys: listing.limit(),
        encoding_type: input.encoding_type,
        key_count: (page.items.len() + page.prefixes.len()).try_into().ok(),
        is_truncated: Some(page.next.is_some()),
        next_continuation_token: page.next.as_ref().map(|after| BASE64URL_NOPAD.encode(after.as_bytes())),
        contents: Some(vec![Object::default()]),
        common_prefixes: listing.common_prefixes(&page),
        ..Default::default()
    };
    listing.reply(&page, owner, rest)
}

pub(crate) async fn list_object_versions(
    call: &Call<'_>,
    input: ListObjectVersionsInput,
) -> Reply<ListObjectVersionsOutput> {
    let after = input.key_marker.as_deref();
    let listing = Listing::new(call, &input.bucket, Action::LIST_VERSIONS, after, input.max_keys).await?;
    let after_version = versions::parse(input.version_id_marker.as_deref().filter(|id| !id.is_empty()))?;
    let has_key = !listing.request.after.is_empty();
    require!(has_key || after_version.is_none(), InvalidArgument, "A version id marker needs a key marker.");
    let (page, next_version) = listing.versions(call, after_version).await?;
    let owner = Some(call.owner(&listing.bucket).await?);
    let (mut items, dates_by_the_end) = (Vec::new(), call.query.get(super::rewind::REWIND).is_some());
    let mut writer = xml::Serializer::new(&mut items);
    for (key, ListedVersion { summary, is_current, .. }) in &page.items {
        let (key, owner, is_latest) = (listing.show(key), owner.clone(), Some(*is_current));
        let date = if dates_by_the_end { summary.modified } else { summary.last_modified() };
        let (version_id, last_modified) = (Some(summary.id().to_string()), Some(timestamp(date)));
        let written = if summary.is_marker {
            writer.content("DeleteMarker", &DeleteMarkerEntry { key, owner, is_latest, version_id, last_modified })
        } else {
            writer.content(
                "Version",
                &ObjectVersion {
                    key,
                    owner,
                    is_latest,
                    version_id,
                    last_modified,
                    e_tag: etag(summary.etag),
                    size: size(summary.size),
                    storage_class: Some(ObjectVersionStorageClass::from_static(classes::name(summary.class))),
                    ..Default::default()
                },
            )
        };
        written.map_err(|error| refusal!(InternalError, "{error}"))?;
    }
    let rest = to_xml(&ListObjectVersionsOutput {
        name: Some(input.bucket),
        prefix: listing.prefix(),
        delimiter: listing.delimiter(),
        key_marker: listing.show(&listing.request.after),
        version_id_marker: Some(input.version_id_marker.unwrap_or_default()),
        max_keys: listing.limit(),
        encoding_type: input.encoding_type,
        is_truncated: Some(page.next.is_some()),
        next_key_marker: listing.next(&page),
        next_version_id_marker: next_version.map(|id| id.to_string()),
        common_prefixes: listing.common_prefixes(&page),
        ..Default::default()
    })?;
    // `s3s` would put all markers before all versions, and clients take their order from the answer's.
    let (start, end) = rest.split_at(rest.iter().rposition(|&byte| byte == b'<').unwrap_or_default());
    let mut response = S3Response::new(ListObjectVersionsOutput::default());
    response.extensions.insert(OwnBody([XML_DECLARATION, start, &items, end].concat().into()));
    Ok(response)
}

pub(crate) async fn list_multipart_uploads(
    call: &Call<'_>,
    input: ListMultipartUploadsInput,
) -> Reply<ListMultipartUploadsOutput> {
    let after = input.key_marker.as_deref();
    let listing = Listing::new(call, &input.bucket, Action::LIST_UPLOADS, after, input.max_uploads).await?;
    let after_id = input.upload_id_marker.as_deref().filter(|id| !id.is_empty()).map(str::parse).transpose();
    let after_id = after_id.map_err(|_| refusal!(InvalidArgument, "The upload id marker is not an upload id."))?;
    let mut page =
        charged(call, call.objects().list_multiparts(&listing.bucket, listing.request.clone(), after_id).await?);
    while let Some(request) = listing.beyond_empty(call, &page) {
        page = charged(call, call.objects().list_multiparts(&listing.bucket, request, None).await?);
    }
    call.check_again(&listing.bucket, Action::LIST_UPLOADS, None).await?;
    let owner = call.owner(&listing.bucket).await?;
    let uploads = page.items.iter().map(|(key, upload)| {
        let (checksum_algorithm, checksum_type) = multipart::checksum_names(upload.checksum);
        MultipartUpload {
            key: listing.show(key),
            upload_id: Some(upload.id.to_string()),
            initiated: Some(timestamp(upload.id.initiated())),
            initiator: multipart::initiator(upload.initiator.clone()),
            owner: Some(owner.clone()),
            storage_class: Some(StorageClass::from_static(classes::name(upload.class))),
            checksum_algorithm,
            checksum_type,
        }
    });
    let last = page.items.last().filter(|(key, _)| Some(key) == page.next.as_ref());
    reply(ListMultipartUploadsOutput {
        bucket: Some(input.bucket),
        prefix: listing.prefix(),
        delimiter: listing.delimiter(),
        key_marker: listing.show(&listing.request.after),
        upload_id_marker: Some(input.upload_id_marker.unwrap_or_default()),
        max_uploads: listing.limit(),
        encoding_type: input.encoding_type,
        is_truncated: Some(page.next.is_some()),
        next_key_marker: listing.next(&page),
        next_upload_id_marker: last.map(|(_, upload)| upload.id.to_string()),
        uploads: Some(uploads.collect()),
        common_prefixes: listing.common_prefixes(&page),
        ..Default::default()
    })
}
