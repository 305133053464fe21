//! What an answer of the other store says about the thing that was asked for: it is there, it is absent, or that is unknown.
//!
//! Invariant: only the store's own word makes a thing absent. A proxy in front of it sends 404s and pages too, but without
//! S3's error codes and documents.

use bytes::Bytes;
use cobble_import::Fault;
use ureq::http::{HeaderMap, StatusCode};

use crate::{Result, client::child};

pub(crate) struct Answer {
    pub by: &'static str,
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

/// What a request is for, which tells the store's answer from anybody else's.
#[derive(Clone, Default)]
pub(crate) enum Wanted {
    /// The caller judges the answer.
    #[default]
    Anything,
    Object,
    Listing,
    /// A bucket's setting, in XML with this root.
    Document(&'static str),
    /// The same of the object that has this ETag.
    OfObject(&'static str, String),
    /// A bucket's setting, in JSON with this field.
    Json(&'static str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    There,
    /// Also if the store has no such feature.
    Absent,
    /// The request has failed, which says nothing about the thing.
    Refused,
    /// It looks like one of the first two, but is not the store's answer to this request.
    Foreign,
}

impl Answer {
    pub(crate) fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    pub(crate) fn etag(&self) -> &str {
        self.header("etag").unwrap_or_default().trim_matches('"')
    }

    pub(crate) fn xml(&self) -> Result<roxmltree::Document<'_>> {
        let unreadable = |error: String| Fault::Refused(format!("{}'s answer is not S3's XML ({error})", self.by));
        let text = str::from_utf8(&self.body).map_err(|error| unreadable(error.to_string()))?;
        roxmltree::Document::parse(text).map_err(|error| unreadable(error.to_string()))
    }

    /// The name of the first element. It does not parse the rest, which in a listing is long.
    fn root(&self) -> Option<&str> {
        let mut tags = self.body.split(|&byte| byte == b'<').skip(1);
        let tag = tags.find(|tag| !tag.starts_with(b"?") && !tag.starts_with(b"!"))?;
        let name = tag.split(|byte| b">/".contains(byte) || byte.is_ascii_whitespace()).next()?;
        str::from_utf8(name).ok()?.rsplit(':').next()
    }

    fn field(&self, name: &str) -> Option<serde_json::Value> {
        serde_json::from_slice::<serde_json::Map<_, _>>(&self.body).ok()?.remove(name)
    }

    /// The text of this element of an error. MinIO's own calls have their errors in JSON.
    pub(crate) fn of_error(&self, name: &str) -> Option<String> {
        match self.xml() {
            Ok(document) => Some(child(document.root_element(), name)?.to_owned()),
            Err(_) => Some(self.field(name)?.as_str()?.to_owned()),
        }
    }

    pub(crate) fn refusal(&self) -> String {
        let words = ["Code", "Message"].map(|name| self.of_error(name)).into_iter().flatten();
        let words: String = words.map(|it| format!(": {it}")).collect();
        let region = self.of_error("Region").or(self.header("x-amz-bucket-region").map(Into::into));
        let region = region.filter(|_| ![StatusCode::FORBIDDEN, StatusCode::NOT_FOUND].contains(&self.status));
        let hint = region.map(|it| format!(" (its region is {it}: check AWS_REGION and the address)"));
        format!("{} answered {}{words:.300}{}", self.by, self.status.as_u16(), hint.unwrap_or_default())
    }

    pub(crate) fn success(self) -> Result<Self> {
        if self.status.is_success() { Ok(self) } else { Err(Fault::Refused(self.refusal())) }
    }

    /// Whether S3 asks its clients to repeat the request.
    pub(crate) fn is_passing(&self) -> bool {
        let codes = ["RequestTimeout", "OperationAborted", "ConditionalRequestConflict"];
        match self.status.as_u16() {
            408 | 429 | 500 | 502 | 503 | 504 => true,
            400 | 409 => self.of_error("Code").is_some_and(|code| codes.contains(&&*code)),
            _ => false,
        }
    }

    pub(crate) fn verdict(&self, wanted: &Wanted) -> Verdict {
        let is_setting = matches!(wanted, Wanted::Document(_) | Wanted::OfObject(..) | Wanted::Json(_));
        if self.status.is_success() {
            let is_it = match wanted {
                Wanted::Anything => true,
                Wanted::Object => ["etag", "last-modified"].iter().any(|&name| self.headers.contains_key(name)),
                Wanted::Listing => self.root().is_some_and(|root| root.starts_with("List")),
                // A store that does not know a parameter passes over it, and sends the object, whatever that holds.
                Wanted::OfObject(_, etag) if !etag.is_empty() && self.etag() == etag => return Verdict::Absent,
                // Stores differ in how the name begins, as in `Retention` and `ObjectLockRetention`.
                Wanted::Document(name) | Wanted::OfObject(name, _) => self.root().is_some_and(|it| it.contains(name)),
                Wanted::Json(name) => self.field(name).is_some(),
            };
            let is_unset = self.status == StatusCode::NO_CONTENT || self.root() == Some("ListBucketResult");
            return match (is_it, is_setting && is_unset) {
                (true, _) => Verdict::There,
                (false, true) => Verdict::Absent,
                (false, false) => Verdict::Foreign,
            };
        }
        let is_marker = matches!(wanted, Wanted::Object) && self.header("x-amz-delete-marker") == Some("true");
        match (self.status.as_u16(), self.of_error("Code").as_deref()) {
            _ if matches!(wanted, Wanted::Anything) => Verdict::Refused,
            (_, Some("NoSuchBucket")) => Verdict::Refused,
            (404, _) if is_marker => Verdict::Absent,
            (404, None) => Verdict::Foreign,
            (404, Some(_)) if !matches!(wanted, Wanted::Listing) => Verdict::Absent,
            (405, Some(_)) | (501, _) | (_, Some("NotImplemented")) if is_setting => Verdict::Absent,
            // MinIO says so of a version that has no lock.
            (400, Some(code)) if is_setting && code.starts_with("NoSuch") => Verdict::Absent,
            _ => Verdict::Refused,
        }
    }

    /// `None` if the thing is absent, and an error if that is unknown.
    pub(crate) fn found(self, wanted: &Wanted) -> Result<Option<Self>> {
        match self.verdict(wanted) {
            Verdict::There => Ok(Some(self)),
            Verdict::Absent => Ok(None),
            Verdict::Refused => Err(Fault::Refused(self.refusal())),
            Verdict::Foreign => {
                Err(Fault::Refused(format!("{}, but not as S3 does; check any proxy in front of it", self.refusal())))
            }
        }
    }
}

#[test]
fn only_the_stores_own_word_makes_a_thing_absent() {
    use Verdict::*;
    let error = |code| format!("<Error><Code>{code}</Code></Error>");
    let wanted = [Wanted::Object, Wanted::Listing, Wanted::Document("Tagging"), Wanted::Json("Statement")];
    for (status, body, verdicts) in [
        (404, "", [Foreign; 4]),
        (404, "404 page not found", [Foreign; 4]),
        (404, r#"{"message": "no route"}"#, [Foreign; 4]),
        (200, "<!DOCTYPE html><html><p>Back soon</p></html>", [Foreign; 4]),
        (200, "", [Foreign; 4]),
        (403, "", [Refused; 4]),
        (503, &error("SlowDown"), [Refused; 4]),
        (404, &error("NoSuchBucket"), [Refused; 4]),
        (404, &error("NoSuchKey"), [Absent, Refused, Absent, Absent]),
        (501, &error("NotImplemented"), [Refused, Refused, Absent, Absent]),
        (200, "<ListBucketResult></ListBucketResult>", [Foreign, There, Absent, Absent]),
        (200, "<?xml version=\"1.0\"?>\n<Tagging xmlns=\"a:b\"/>", [Foreign, Foreign, There, Foreign]),
        (200, r#"{"Statement": []}"#, [Foreign, Foreign, Foreign, There]),
    ] {
        let (status, headers) = (StatusCode::from_u16(status).unwrap(), HeaderMap::new());
        let answer = Answer { by: "", status, headers, body: body.to_owned().into() };
        assert_eq!(wanted.each_ref().map(|it| answer.verdict(it)), verdicts, "{status} {body}");
    }
}
