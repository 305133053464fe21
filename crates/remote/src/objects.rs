//! One version in the other store: its attributes, and its body in pieces.
//!
//! Invariant: every answer that is used has the ETag and the date that the listing showed, so a body is never put together
//! from two versions.

use std::{ops::Range, sync::Arc, time::UNIX_EPOCH};

use bytes::Bytes;
use cobble_import::{Body, Fault, Version};
use cobble_objects::{Acl, Attributes, Checksum, Etag, MAX_OBJECT_SIZE};
use cobble_s3::foreign;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
    try_join,
};
use ureq::http::{HeaderMap, Method, StatusCode};

use crate::{
    Result, acl,
    client::{Answer, Client, Request},
    verify::{Digests, parse_etag},
};

/// A piece that fails is asked for again by itself. One is fetched while the last is stored.
const PIECE: u64 = 4 << 20;
const PARTS_AT_ONCE: usize = 16;
const DAMAGED: &str = "its bytes in the source do not match its ETag, so it may be damaged there";
const UNSTEADY: &str = "two reads of it from the source gave different bytes";
const UNREAD_ACL: &str = "it was copied, but as a private object, since the source's key may not read its ACL";
const NARROWER_ACL: &str = "it was copied, but of its ACL Cobble keeps only whether everybody can read it";

#[derive(Clone)]
pub(crate) struct Object {
    client: Arc<Client>,
    request: Request,
    version: Version,
}

pub(crate) fn request_for(bucket: &str, key: &str, id: Option<&str>) -> Request {
    let request = Request::get(&format!("{bucket}/{key}"));
    if let Some(id) = id { request.with("versionId", id) } else { request }
}

fn with_checksum(request: Request) -> Request {
    Request { headers: vec![("x-amz-checksum-mode", "ENABLED".into())], ..request }
}

pub(crate) async fn exists(client: &Arc<Client>, bucket: &str, key: &str, id: Option<&str>) -> Result<bool> {
    let answer = client.send(Request { method: Method::HEAD, ..request_for(bucket, key, id) }).await?;
    match answer.status {
        StatusCode::NOT_FOUND => Ok(id.is_some() && answer.header("x-amz-delete-marker") == Some("true")),
        // It is a delete marker.
        StatusCode::METHOD_NOT_ALLOWED => Ok(id.is_some()),
        _ => answer.success().map(|_| true),
    }
}

impl Object {
    pub(crate) fn new(client: &Arc<Client>, bucket: &str, key: &str, version: &Version) -> Self {
        Self {
            client: client.clone(),
            request: request_for(bucket, key, version.id.as_deref()),
            version: version.clone(),
        }
    }

    fn head(&self) -> Request {
        Request { method: Method::HEAD, ..self.request.clone() }
    }

    fn check(&self, answer: Answer) -> Result<Answer> {
        let date = answer.header("last-modified").and_then(|date| httpdate::parse_http_date(date).ok());
        let seconds = date.and_then(|date| date.duration_since(UNIX_EPOCH).ok()).map(|since| since.as_secs());
        // Some stores round up.
        let is_as_listed = seconds.is_none_or(|it| it.abs_diff(self.version.modified.seconds()) <= 1)
            && answer.header("etag").unwrap_or_default().trim_matches('"') == self.version.etag;
        match answer.status.as_u16() {
            200 | 206 if is_as_listed => Ok(answer),
            200 | 206 | 405 | 416 => Err(Fault::Changed),
            404 if answer.of_error("Code").is_none_or(|code| code != "NoSuchBucket") => Err(Fault::Gone),
            // As for an object that only its member can decrypt.
            400 if answer.of_error("Code").is_some_and(|code| code == "InvalidRequest") => {
                Err(Fault::Unfit(answer.refusal()))
            }
            _ => Err(Fault::Refused(answer.refusal())),
        }
    }

    pub(crate) async fn attributes(&self) -> Result<Attributes> {
        // Some stores count the tags only in the answer to a GET.
        let headers = self.check(self.client.send(self.head()).await?)?.headers;
        let (attributes, (acl, _)) = try_join!(self.attributes_in(headers, self.version.tags.is_none()), self.acl())?;
        Ok(Attributes { acl, ..attributes })
    }

    /// With what is lost of it. Only MinIO lists tags, and it has no ACLs.
    async fn acl(&self) -> Result<(Acl, Option<&'static str>)> {
        if self.version.tags.is_some() {
            return Ok((Acl::Private, None));
        }
        let answer = self.client.send(self.request.clone().with("acl", "")).await?;
        let (acl, names_others) = match answer.status.as_u16() {
            403 => return Ok((Acl::Private, Some(UNREAD_ACL))),
            400 | 404 | 405 | 501 => return Ok((Acl::Private, None)),
            _ => acl::read(&answer.success()?)?,
        };
        // Amazon can void every ACL by a setting of the account, which no import sees.
        let as_a_stranger = Request { is_anonymous: true, ..self.head() };
        let is_public = acl == Acl::PublicRead && self.client.send(as_a_stranger).await?.status.is_success();
        let kept = if is_public { acl } else { Acl::Private };
        Ok((kept, (names_others || kept != acl).then_some(NARROWER_ACL)))
    }

    /// Only the answer about a whole object has one.
    async fn checksum(&self, first: &HeaderMap, etag: Etag) -> Result<Option<Checksum>> {
        if self.version.size <= PIECE {
            return Ok(foreign::checksum(first, etag.parts));
        }
        let answer = self.client.send(with_checksum(self.head())).await?;
        Ok(foreign::checksum(&self.check(answer)?.headers, etag.parts))
    }

    async fn attributes_in(&self, headers: HeaderMap, may_hide_tags: bool) -> Result<Attributes> {
        let has_tags = headers.get("x-amz-tagging-count").is_some_and(|count| count != "0")
            || self.version.tags.as_ref().is_some_and(|tags| !tags.is_empty());
        let mut attributes = foreign::attributes(headers).map_err(Fault::Unfit)?;
        if has_tags || may_hide_tags {
            let answer = self.client.send(self.request.clone().with("tagging", "")).await?;
            if has_tags || answer.status != StatusCode::NOT_IMPLEMENTED {
                attributes.tags = foreign::tags(&answer.success()?.body).map_err(Fault::Unfit)?;
            }
        }
        Ok(attributes)
    }

    /// The request is sent at once.
    fn piece(&self, range: Range<u64>) -> impl Future<Output = Result<Answer>> + use<> {
        let (object, size) = (self.clone(), self.version.size);
        let is_whole = range == (0..size);
        let request = self.request.clone();
        let answer = self.client.send(if is_whole {
            with_checksum(request)
        } else {
            Request { range: Some(range.clone()), ..request }
        });
        async move {
            let answer = object.check(answer.await?)?;
            let is_there = is_whole
                || answer.header("content-range") == Some(&format!("bytes {}-{}/{size}", range.start, range.end - 1));
            let is_right = is_there && answer.body.len() as u64 == range.end - range.start;
            is_right
                .then_some(answer)
                .ok_or_else(|| Fault::Refused("the source sent other bytes than were asked for".into()))
        }
    }

    fn pieces_from(&self, start: u64) -> BoxStream<'static, Result<Bytes>> {
        let (object, size) = (self.clone(), self.version.size);
        let starts = stream::iter((start..size).step_by(PIECE as usize));
        starts.map(move |start| object.piece(start..size.min(start + PIECE))).buffered(2).map_ok(|it| it.body).boxed()
    }

    /// None if the store does not tell them.
    async fn sizes_of_parts(&self, count: u16) -> Result<Vec<u64>> {
        if count <= 1 {
            return Ok(vec![self.version.size; count.into()]);
        }
        let ask = |number: u16| self.client.send(self.head().with("partNumber", &number.to_string()));
        let size = |answer: Answer| self.check(answer).ok()?.header("content-length")?.parse::<u64>().ok();
        let sizes: Vec<_> = stream::iter(1..=count).map(ask).buffered(PARTS_AT_ONCE).map_ok(size).try_collect().await?;
        let add_up =
            |sizes: &Vec<u64>| sizes.iter().try_fold(0, |sum, &it| it.checked_add(sum)) == Some(self.version.size);
        Ok(sizes.into_iter().collect::<Option<_>>().filter(add_up).unwrap_or_default())
    }

    pub(crate) async fn read(self) -> Result<Body> {
        let size = self.version.size;
        if size > MAX_OBJECT_SIZE {
            return Err(Fault::Unfit(format!("an object may have {MAX_OBJECT_SIZE} bytes")));
        }
        let (etag, is_kept) = parse_etag(&self.version.etag);
        let parts = self.sizes_of_parts(etag.parts).await?;
        let (first, (acl, loss)) = try_join!(self.piece(0..size.min(PIECE)), self.acl())?;
        let checksum = self.checksum(&first.headers, etag).await?;
        let is_encrypted = first.headers.contains_key("x-amz-server-side-encryption");
        let is_md5 = is_kept && !is_encrypted && parts.len() == usize::from(etag.parts);
        let attributes = Attributes { acl, checksum, ..self.attributes_in(first.headers, false).await? };

        let pieces = stream::iter([Ok(first.body)]).chain(self.pieces_from(PIECE));
        let check = move |(object, mut pieces, digests): (Self, BoxStream<'static, Result<Bytes>>, Digests)| async move {
            if let Some(piece) = pieces.try_next().await? {
                let digests = digests.with(piece.clone()).await?;
                return Ok(Some((piece, (object, pieces, digests))));
            }
            match digests.finish() {
                (found, _) if found == etag => Ok(None),
                _ if is_md5 => Err(Fault::Refused(DAMAGED.into())),
                (_, hash) => {
                    let again = object.pieces_from(0).try_fold(Digests::new(&[]), Digests::with).await?;
                    if again.finish().1 == hash { Ok(None) } else { Err(Fault::Refused(UNSTEADY.into())) }
                }
            }
        };
        let pieces = stream::try_unfold((self, pieces.boxed(), Digests::new(&parts)), check).boxed();
        Ok(Body { loss, ..Body::new(attributes, etag, &parts, pieces) })
    }
}
