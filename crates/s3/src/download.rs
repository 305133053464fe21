//! Serving an object, for S3 and for websites alike: conditions, ranges, parts, headers and the body.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use cobble_activity::Meter;
use cobble_objects::{Bucket, Checksum, Document, Object, Segment};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use hyper::{
    HeaderMap, StatusCode,
    header::{self, HeaderValue},
};
use s3s::{dto::StreamingBlob, header as amz};
use sync_wrapper::SyncStream;
use tokio::task::spawn_blocking;

use crate::{
    attributes,
    call::Call,
    checksum,
    compression::{self, Coding},
    conditions::{self, Outcome},
    dates::http_date,
    encryption::{self, CustomerKey},
    error::{Refusal, Result},
    headers::header_value,
    rules::cors,
    versions,
};

/// Enough for most responses, so that the map is allocated once.
const TYPICAL_HEADERS: usize = 12;

/// What is known of one part takes this much memory at most.
pub(crate) const BYTES_PER_PART: u64 = 512;

/// How the `Content-Range` of a refused range begins. The object's size follows.
pub(crate) const NO_RANGE_OF: &str = "bytes */";

pub(crate) struct Download {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Option<StreamingBlob>,
}

/// What is asked of an object.
pub(crate) struct Wanted {
    pub body: bool,
    pub part: Option<i32>,
}

pub(crate) fn etag_header(etag: cobble_objects::Etag) -> Result<HeaderValue> {
    header_value(format!("\"{etag}\""))
}

impl Call<'_> {
    pub(crate) async fn download(
        &self,
        bucket: &Bucket,
        key: &str,
        object: &Object,
        wanted: Wanted,
    ) -> Result<Download> {
        let Object { summary, attributes, .. } = object;
        if let Some(number) = wanted.part {
            require!(
                (1..=summary.etag.parts.max(1).into()).contains(&number),
                InvalidPart,
                "There is no part {number}."
            );
        }
        let customer_key = encryption::OF_OBJECT.unlock(&self.headers, attributes.encryption)?;
        let mut headers = HeaderMap::with_capacity(TYPICAL_HEADERS);
        headers.insert(header::ETAG, etag_header(summary.etag)?);
        headers.insert(header::LAST_MODIFIED, header_value(http_date(summary.last_modified()))?);
        versions::add_to_headers(versions::shown(bucket, summary.id()), &mut headers)?;
        attributes::add_to_headers(attributes, &mut headers)?;
        self.add_lock(bucket, key, &attributes.lock, &mut headers)?;
        if bucket.settings.documents.contains_key(&Document::Cors) {
            cors::note_variation(&mut headers);
        }
        match conditions::OF_READ.check(&self.headers, summary, || self.objects().known_times().latest()) {
            Outcome::Proceed => {}
            Outcome::NotModified => return Ok(Download { status: StatusCode::NOT_MODIFIED, headers, body: None }),
            Outcome::Failed => return Err(refusal!(PreconditionFailed, "A condition of the request does not hold.")),
        }
        headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        if !self.query.has("versionId") {
            attributes::add_expiry(bucket, key, summary, &attributes.tags, &mut headers);
        }
        customer_key.iter().try_for_each(|key| key.add_to_headers(&mut headers))?;

        let piece = match wanted.part {
            Some(number) => Box::pin(self.part(object, number, &mut headers)).await?,
            None => self.range(object, &mut headers)?,
        };
        let status = match &piece {
            Some(piece) => {
                let range = format!("bytes {}-{}/{}", piece.start, piece.end - 1, summary.size);
                headers.insert(header::CONTENT_RANGE, header_value(range)?);
                StatusCode::PARTIAL_CONTENT
            }
            None => StatusCode::OK,
        };
        let range = piece.unwrap_or(0..summary.size);
        headers.insert(header::CONTENT_LENGTH, (range.end - range.start).into());

        self.wait_for_room(if wanted.body { summary.size } else { 0 }).await;
        let body = match object.inline().filter(|_| customer_key.is_none()) {
            _ if !wanted.body => None,
            Some(bytes) => Some(self.metered(bucket, bytes.slice(range.start as usize..range.end as usize))),
            None => Some(Box::pin(self.stream(bucket, object, range, customer_key)).await?),
        };
        Ok(Download { status, headers, body })
    }

    /// Counts a download toward the traffic of the bucket's owner.
    fn meter_of_download(&self, bucket: &Bucket) -> Arc<Meter> {
        let meter = self.context.activity.traffic.of(&bucket.owner);
        meter.note_download();
        meter
    }

    fn metered(&self, bucket: &Bucket, body: Bytes) -> StreamingBlob {
        self.meter_of_download(bucket).note_sent(body.len());
        body.into()
    }

    async fn wait_for_room(&self, bytes: u64) {
        if let Some(stream) = &self.stream {
            Box::pin(stream.make_room_for(bytes)).await;
        }
    }

    /// As [`Call::download`], for a request with no range and an object that [suits](compression::suits). `None` if the
    /// node has no time to compress it.
    pub(crate) async fn download_compressed(
        &self,
        bucket: &Bucket,
        key: &str,
        object: &Object,
        coding: Coding,
    ) -> Result<Option<Download>> {
        let mut download = self.download(bucket, key, object, Wanted { body: false, part: None }).await?;
        // These are not the bytes that the ETag and ranges speak of, so nobody may resume with a range of those.
        download.headers.insert(header::ETAG, header_value(format!("W/\"{}\"", object.summary.etag))?);
        if download.status == StatusCode::OK {
            let Some(packed) = self.compress(bucket, key, object, coding).await? else { return Ok(None) };
            download.headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("none"));
            download.headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(coding.name()));
            download.headers.insert(header::CONTENT_LENGTH, packed.len().into());
            download.body = Some(self.metered(bucket, packed));
        }
        Ok(Some(download))
    }

    async fn compress(&self, bucket: &Bucket, key: &str, object: &Object, coding: Coding) -> Result<Option<Bytes>> {
        let (name, size) = (compression::name_of_result(bucket, key, object, coding), object.summary.size);
        let kept = self.context.compressed.get(&name);
        if kept.is_none() && !self.context.admission.may_compress(size) {
            return Ok(None);
        }
        self.wait_for_room(size).await;
        if kept.is_some() {
            return Ok(kept);
        }
        let pieces: Vec<_> = self.read(object, 0..size, None).await?.try_collect().await?;
        let packed = spawn_blocking(move || coding.apply(&pieces.concat())).await.map_err(io::Error::from).flatten();
        let packed = packed.map_err(|error| refusal!(InternalError, "{error}"))?;
        self.context.compressed.insert(name, packed.clone());
        Ok(Some(packed))
    }

    fn add_checksum(&self, checksum: Option<&Checksum>, parts: u16, headers: &mut HeaderMap) -> Result<()> {
        let is_wanted = self.header(amz::X_AMZ_CHECKSUM_MODE).is_some_and(|mode| mode.eq_ignore_ascii_case("enabled"));
        checksum.filter(|_| is_wanted).map_or(Ok(()), |checksum| checksum::add_to_headers(checksum, parts, headers))
    }

    /// The bytes that a Range header asks for. As HTTP says, one that cannot be read asks for everything.
    fn range(&self, object: &Object, headers: &mut HeaderMap) -> Result<Option<Range<u64>>> {
        let range = self.header(header::RANGE).and_then(crate::range::parse);
        let Some(range) = range.filter(|_| conditions::range_applies(&self.headers, &object.summary)) else {
            self.add_checksum(object.attributes.checksum.as_ref(), object.summary.etag.parts, headers)?;
            return Ok(None);
        };
        let size = object.summary.size;
        let range = range.check(size).ok().filter(|range| !range.is_empty());
        range.map(Some).ok_or_else(|| {
            let whole = header_value(format!("{NO_RANGE_OF}{size}")).map(|whole| (header::CONTENT_RANGE, whole));
            refusal!(InvalidRange, "The range is outside the object's {size} bytes.")
                .with_headers(whole.into_iter().collect())
        })
    }

    /// The bytes of the part at this position, counting from 1. An object that has no parts is its own first part.
    async fn part(&self, object: &Object, number: i32, headers: &mut HeaderMap) -> Result<Option<Range<u64>>> {
        require!(self.header(header::RANGE).is_none(), InvalidRequest, "Ask for a range or for a part, not both.");
        let segments = self.segments(object).await?;
        if segments.is_empty() && number == 1 {
            return self.range(object, headers);
        }
        let found = usize::try_from(number).ok().and_then(|number| segments.get(..number)?.split_last());
        let (segment, before) = found.ok_or_else(|| refusal!(InvalidPart, "The object has no part {number}."))?;
        headers.insert(amz::X_AMZ_MP_PARTS_COUNT, segments.len().into());
        if let Some((whole, own)) = object.attributes.checksum.as_ref().zip(segment.checksum.as_ref()) {
            self.add_checksum(Some(own), 0, headers)?;
            if let Some(kind) = headers.get_mut(amz::X_AMZ_CHECKSUM_TYPE) {
                *kind = HeaderValue::from_static(checksum::kind(whole.composite));
            }
        }
        require!(segment.size > 0 || before.is_empty(), InvalidRange, "Part {number} is empty.");
        let start: u64 = before.iter().map(|segment| segment.size).sum();
        Ok(Some(start..start + segment.size).filter(|range| !range.is_empty()))
    }

    /// The parts of a multipart object in order, and none for any other.
    pub(crate) async fn segments(&self, object: &Object) -> Result<Vec<Segment>> {
        let _turn = self.hold(u64::from(object.summary.etag.parts) * BYTES_PER_PART)?;
        Ok(self.objects().segments(object).await?)
    }

    /// The plain bytes in `range`.
    pub(crate) async fn read(
        &self,
        object: &Object,
        range: Range<u64>,
        key: Option<CustomerKey>,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        // However short the range, whole blocks may be fetched for it.
        let turn = Arc::new(self.context.admission.admit_patiently(&self.payer, Some(object.summary.size)).await?);
        let pieces = self.decrypt(object, range, key).await?;
        Ok(pieces.map_ok(move |piece| stream::iter(turn.clone().attach_in_pieces(piece).map(Ok))).try_flatten().boxed())
    }

    async fn decrypt(
        &self,
        object: &Object,
        range: Range<u64>,
        key: Option<CustomerKey>,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let stored = self.objects().body(object, range.clone()).map_err(Refusal::from);
        let Some((key, encryption)) = key.zip(object.attributes.encryption) else { return Ok(stored.boxed()) };
        let run = |segment: Segment| (segment.nonce.unwrap_or(encryption.nonce), segment.size);
        let parts = self.objects().segments(object).await?.into_iter().map(run);
        let mut cipher = key.cipher(parts.chain([(encryption.nonce, u64::MAX)]), range.start);
        let decrypt = move |piece: Bytes| {
            let mut piece = Vec::from(piece);
            cipher.apply(&mut piece);
            piece.into()
        };
        Ok(stored.map_ok(decrypt).boxed())
    }

    /// Waits for the first block, so that a download which cannot start gets an error and not a broken 200.
    async fn stream(
        &self,
        bucket: &Bucket,
        object: &Object,
        range: Range<u64>,
        key: Option<CustomerKey>,
    ) -> Result<StreamingBlob> {
        let mut rest = self.read(object, range, key).await?;
        let first = rest.next().await.transpose()?;
        let meter = self.meter_of_download(bucket);
        let pieces = stream::iter(first.map(Ok)).chain(rest).inspect_ok(move |piece| meter.note_sent(piece.len()));
        let pieces = pieces.inspect_err(|error| tracing::warn!(%error, "broke off a download"));
        Ok(StreamingBlob::wrap(SyncStream::new(pieces)))
    }
}
