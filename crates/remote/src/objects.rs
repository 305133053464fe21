//! One version in the other store: its attributes, and its body in pieces.
//!
//! Invariant: every answer that is used has the ETag and the date that the listing showed, so a body is never put together
//! from two versions. A version is gone only if the store says so, and a new listing of its key lacks it too.

use std::{ops::Range, sync::Arc, time::UNIX_EPOCH};

use bytes::Bytes;
use cobble_import::{Body, Fault, Version};
use cobble_objects::{Acl, Attributes, Checksum, Etag, MAX_OBJECT_SIZE, Tag};
use cobble_s3::foreign;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
    try_join,
};
use ureq::http::{HeaderMap, Method, StatusCode};

use crate::{
    Result, acl,
    answer::{Verdict, Wanted},
    client::{Answer, Client, Request, child},
    listing,
    verify::{Digests, parse_etag},
};

/// A piece that fails is asked for again by itself. One is fetched while the last is stored.
const PIECE: u64 = 4 << 20;
const PARTS_AT_ONCE: usize = 16;
const NOT_SERVED: &str = "the source lists it, but does not serve it";
const GARBLED: &str = "its bytes in the source do not match its ETag, and differ from one read to the next";
const UNSTEADY: &str = "two reads of it from the source gave different bytes";
const UNREAD_ACL: &str = "it was copied, but as a private object, since the source's key may not read its ACL";
const UNREAD_TAGS: &str = "it was copied, but without any tags, since the source's key may not read them";
const NARROWER_ACL: &str = "it was copied, but of its ACL Cobble keeps only whether everybody can read it";

/// Its parameter, the root of its XML, and each element with the header that says the same.
type LockPart = (&'static str, &'static str, &'static [(&'static str, &'static str)]);
const LOCK_PARTS: [LockPart; 2] = [
    (
        "retention",
        "Retention",
        &[("Mode", "x-amz-object-lock-mode"), ("RetainUntilDate", "x-amz-object-lock-retain-until-date")],
    ),
    ("legal-hold", "LegalHold", &[("Status", "x-amz-object-lock-legal-hold")]),
];

/// `None` if the source's key may not read it.
type IfAllowed<T> = Option<T>;

#[derive(Clone)]
pub(crate) struct Object {
    client: Arc<Client>,
    bucket: String,
    key: String,
    /// Whether its bucket has object lock.
    may_be_locked: bool,
    version: Version,
}

pub(crate) fn request_for(bucket: &str, key: &str, id: Option<&str>) -> Request {
    let request = Request::get(&format!("{bucket}/{key}"));
    if let Some(id) = id { request.with("versionId", id) } else { request }
}

fn with_checksum(request: Request) -> Request {
    Request { headers: vec![("x-amz-checksum-mode", "ENABLED".into())], ..request }
}

/// Whether the store serves the version, or says that it is a delete marker. The error of a HEAD would have no code.
async fn is_served(client: &Arc<Client>, bucket: &str, key: &str, id: Option<&str>) -> Result<bool> {
    let request = Request { range: Some(0..1), ..request_for(bucket, key, id) }.wanting(Wanted::Object);
    let answer = client.send(request).await?;
    match answer.status.as_u16() {
        404 if answer.header("x-amz-delete-marker") == Some("true") => Ok(id.is_some()),
        405 if id.is_some() => Ok(true),
        // It is empty.
        416 => Ok(true),
        _ => Ok(answer.found(&Wanted::Object)?.is_some()),
    }
}

async fn is_listed(client: &Arc<Client>, bucket: &str, key: &str, id: Option<&str>) -> Result<bool> {
    Ok(listing::of_key(client, bucket, key, id.is_some()).await?.iter().any(|it| it.id.as_deref() == id))
}

pub(crate) async fn exists(client: &Arc<Client>, bucket: &str, key: &str, id: Option<&str>) -> Result<bool> {
    // SeaweedFS answers for a delete marker as for a version that it has never had.
    Ok(is_served(client, bucket, key, id).await? || (id.is_some() && is_listed(client, bucket, key, id).await?))
}

impl Object {
    pub(crate) fn new(
        client: &Arc<Client>,
        (bucket, may_be_locked): (&str, bool),
        key: &str,
        version: &Version,
    ) -> Self {
        Self { client: client.clone(), bucket: bucket.into(), key: key.into(), may_be_locked, version: version.clone() }
    }

    fn get(&self) -> Request {
        request_for(&self.bucket, &self.key, self.version.id.as_deref()).wanting(Wanted::Object)
    }

    fn head(&self) -> Request {
        Request { method: Method::HEAD, ..self.get() }
    }

    /// For one of its documents, whose XML has this root.
    fn about(&self, name: &'static str, root: &'static str) -> Request {
        self.get().with(name, "").wanting(Wanted::OfObject(root, self.version.etag.clone()))
    }

    async fn check(&self, answer: Answer) -> Result<Answer> {
        let date = answer.header("last-modified").and_then(|date| httpdate::parse_http_date(date).ok());
        let seconds = date.and_then(|date| date.duration_since(UNIX_EPOCH).ok()).map(|since| since.as_secs());
        // Some stores round up.
        let is_as_listed = seconds.is_none_or(|it| it.abs_diff(self.version.modified.seconds()) <= 1)
            && answer.etag() == self.version.etag;
        match answer.status.as_u16() {
            200 | 206 if is_as_listed => Ok(answer),
            404 => Err(Box::pin(self.fate()).await?),
            405 | 416 => Err(Fault::Changed),
            // As for an object that only its member can decrypt.
            400 if answer.of_error("Code").is_some_and(|code| code == "InvalidRequest") => {
                Err(Fault::Unfit(answer.refusal()))
            }
            _ => answer.found(&Wanted::Object).and(Err(Fault::Changed)),
        }
    }

    /// What a 404 for it has meant.
    async fn fate(&self) -> Result<Fault> {
        let (Self { client, bucket, key, .. }, id) = (self, self.version.id.as_deref());
        Ok(if is_served(client, bucket, key, id).await? {
            Fault::Changed
        } else if is_listed(client, bucket, key, id).await? {
            Fault::Refused(NOT_SERVED.into())
        } else {
            Fault::Gone
        })
    }

    pub(crate) async fn attributes(&self) -> Result<Attributes> {
        let headers = self.check(self.client.send(self.head()).await?).await?.headers;
        let ((attributes, has_tags), (acl, _)) = try_join!(self.attributes_in(headers), self.acl())?;
        let unread = || Fault::Refused("the source's key may not read its tags or its ACL".into());
        Ok(Attributes { acl: acl.filter(|_| has_tags).ok_or_else(unread)?, ..attributes })
    }

    /// One of its documents that a store need not have. Some then refuse the request as malformed.
    async fn optional(&self, request: Request) -> Result<IfAllowed<Option<Answer>>> {
        let answer = self.client.send(request.clone()).await?;
        match answer.status.as_u16() {
            403 => Ok(None),
            400 if answer.of_error("Code").is_some() && !answer.is_passing() => Ok(Some(None)),
            _ => answer.found(&request.wants).map(Some),
        }
    }

    /// With whether that is narrower than in the source. Only MinIO lists tags, and it has no ACLs.
    async fn acl(&self) -> Result<(IfAllowed<Acl>, bool)> {
        if self.version.tags.is_some() {
            return Ok((Some(Acl::Private), false));
        }
        let Some(answer) = self.optional(self.about("acl", acl::ROOT)).await? else { return Ok((None, false)) };
        let (acl, names_others) = answer.as_ref().map(acl::read).transpose()?.unwrap_or_default();
        let kept = if acl == Acl::PublicRead && self.is_public().await? { acl } else { Acl::Private };
        Ok((Some(kept), names_others || kept != acl))
    }

    /// Amazon can void every ACL by a setting of the account, which no import sees.
    async fn is_public(&self) -> Result<bool> {
        let answer = self.client.send(Request { is_anonymous: true, ..self.head() }).await?;
        if answer.status.is_client_error() && !answer.is_passing() {
            return Ok(false);
        }
        self.check(answer).await.map(|_| true)
    }

    /// Stores leave the count of tags out for a key that may not read them, and some always do.
    async fn tags(&self, headers: &HeaderMap) -> Result<IfAllowed<Vec<Tag>>> {
        let has_tags = headers.get("x-amz-tagging-count").is_some_and(|count| count != "0")
            || self.version.tags.as_ref().is_some_and(|tags| !tags.is_empty());
        let request = self.about("tagging", "Tagging");
        let answer = if has_tags {
            Some(Some(self.client.ask(request).await?.ok_or(Fault::Changed)?))
        } else if self.version.tags.is_none() {
            self.optional(request).await?
        } else {
            Some(None)
        };
        let read = |answer: Option<Answer>| answer.map_or(Ok(Vec::new()), |it| foreign::tags(&it.body));
        answer.map(read).transpose().map_err(Fault::Unfit)
    }

    /// Stores leave the headers of a lock out for a key that may not read it, but refuse that key its own call.
    /// This gives those that are missing from `headers`.
    async fn hidden_lock(&self, headers: &HeaderMap, (name, root, fields): LockPart) -> Result<HeaderMap> {
        let mut found = HeaderMap::new();
        if !self.may_be_locked || headers.contains_key(fields[0].1) {
            return Ok(found);
        }
        let answer = self.client.ask(self.about(name, root)).await.map_err(|fault| match fault {
            Fault::Refused(cause) => Fault::Refused(format!("its lock cannot be read (s3:GetObject{root}): {cause}")),
            other => other,
        });
        let Some(answer) = answer? else { return Ok(found) };
        let document = answer.xml()?;
        if child(document.root_element(), fields[0].0).is_some_and(|text| !["", "OFF"].contains(&text)) {
            for &(element, header) in fields {
                let value = child(document.root_element(), element).and_then(|text| text.parse().ok());
                found.insert(header, value.ok_or_else(|| Fault::Refused(format!("its lock has no {element}")))?);
            }
        }
        Ok(found)
    }

    /// Only the answer about a whole object has one.
    async fn checksum(&self, first: &HeaderMap, etag: Etag) -> Result<Option<Checksum>> {
        if self.version.size <= PIECE {
            return Ok(foreign::checksum(first, etag.parts));
        }
        let answer = self.client.send(with_checksum(self.head())).await?;
        Ok(foreign::checksum(&self.check(answer).await?.headers, etag.parts))
    }

    /// All but its ACL, with whether its tags are known.
    async fn attributes_in(&self, mut headers: HeaderMap) -> Result<(Attributes, bool)> {
        let [retention, hold] = LOCK_PARTS.map(|part| self.hidden_lock(&headers, part));
        let (tags, retention, hold) = try_join!(self.tags(&headers), retention, hold)?;
        headers.extend(retention.into_iter().chain(hold));
        let (attributes, is_whole) = (foreign::attributes(headers).map_err(Fault::Unfit)?, tags.is_some());
        Ok((Attributes { tags: tags.unwrap_or_default(), ..attributes }, is_whole))
    }

    /// The request is sent at once.
    fn piece(&self, range: Range<u64>) -> impl Future<Output = Result<Answer>> + use<> {
        let (object, size) = (self.clone(), self.version.size);
        let is_whole = range == (0..size);
        let request = self.get();
        let answer = self.client.send(if is_whole {
            with_checksum(request)
        } else {
            Request { range: Some(range.clone()), ..request }
        });
        async move {
            let answer = object.check(answer.await?).await?;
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

    async fn size_of_part(&self, answer: Answer) -> Result<Option<u64>> {
        let is_foreign = answer.status.is_success() && answer.verdict(&Wanted::Object) == Verdict::Foreign;
        if is_foreign || answer.is_passing() || answer.status == StatusCode::FORBIDDEN {
            return answer.found(&Wanted::Object).map(|_| None);
        } else if !answer.status.is_success() {
            return Ok(None);
        }
        Ok(self.check(answer).await.ok().and_then(|it| it.header("content-length")?.parse().ok()))
    }

    /// None if the store does not tell them.
    async fn sizes_of_parts(&self, count: u16) -> Result<Vec<u64>> {
        if count <= 1 {
            return Ok(vec![self.version.size; count.into()]);
        }
        let ask = |number: u16| self.client.send(self.head().with("partNumber", &number.to_string()));
        let answers = stream::iter(1..=count).map(ask).buffered(PARTS_AT_ONCE);
        let sizes: Vec<_> = answers.and_then(|answer| self.size_of_part(answer)).try_collect().await?;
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
        let (first, (acl, is_narrower)) = try_join!(self.piece(0..size.min(PIECE)), self.acl())?;
        let checksum = self.checksum(&first.headers, etag).await?;
        let is_encrypted = first.headers.contains_key("x-amz-server-side-encryption");
        let is_md5 = is_kept && !is_encrypted && parts.len() == usize::from(etag.parts);
        let (attributes, has_tags) = self.attributes_in(first.headers).await?;
        let losses = [(acl.is_none(), UNREAD_ACL), (!has_tags, UNREAD_TAGS), (is_narrower, NARROWER_ACL)];
        let loss = losses.into_iter().find_map(|(is_lost, loss)| is_lost.then_some(loss));
        let attributes = Attributes { acl: acl.unwrap_or_default(), checksum, ..attributes };

        let pieces = stream::iter([Ok(first.body)]).chain(self.pieces_from(PIECE));
        let check = move |(object, mut pieces, digests): (Self, BoxStream<'static, Result<Bytes>>, Digests)| async move {
            if let Some(piece) = pieces.try_next().await? {
                let digests = digests.with(piece.clone()).await?;
                return Ok(Some((piece, (object, pieces, digests))));
            }
            match digests.finish() {
                (found, _) if found == etag => Ok(None),
                (_, hash) => {
                    let again = object.pieces_from(0).try_fold(Digests::new(&[]), Digests::with).await?;
                    match (again.finish().1 == hash, is_md5) {
                        (true, false) => Ok(None),
                        (true, true) => Err(Fault::OtherEtag),
                        (false, false) => Err(Fault::Refused(UNSTEADY.into())),
                        (false, true) => Err(Fault::Refused(GARBLED.into())),
                    }
                }
            }
        };
        let pieces = stream::try_unfold((self, pieces.boxed(), Digests::new(&parts)), check).boxed();
        Ok(Body { loss, ..Body::new(attributes, etag, &parts, pieces) })
    }
}
