//! One request, and the answer that it must get. A **story** is a list of them, which [`super::stories`] draws anew.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::Method;

use crate::load::{Client, Refused};

/// In a query, these stand for the id that an earlier answer of the story gave.
pub const UPLOAD: &str = "{upload}";
pub const VERSION: &str = "{version}";

pub struct Step {
    method: Method,
    path: String,
    /// Sorted and escaped.
    query: String,
    header: Option<(&'static str, String)>,
    body: Bytes,
    expected: Vec<Expected>,
    /// Whether it is sent in another site than the story's writes.
    pub is_elsewhere: bool,
    /// Whether it waits until the key's last change is too old to dictate a stamp.
    pub is_late: bool,
    /// Without one it only prepares or checks another step.
    pub row: Option<Row>,
}

pub enum Expected {
    Body(Bytes),
    Etag(String),
    /// The answer has this text so many times.
    Text(String, usize),
    Refusal(&'static str),
}

#[derive(Clone)]
pub struct Row {
    pub name: String,
    /// The fewest round trips in which a store with two-of-three quorums could answer.
    pub least_trips: f64,
    pub bar: Option<f64>,
    /// The bytes of body that must cross the line of the client's site.
    pub crossing: u64,
}

/// The ids that a story has been given so far.
#[derive(Default)]
pub struct Ids {
    upload: String,
    /// The first.
    version: Option<String>,
}

impl Step {
    /// `target` is `/bucket/key?query`.
    pub fn new(method: Method, target: &str) -> Self {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let (header, body, expected, is_elsewhere, is_late, row) = Default::default();
        Self { method, path: path.into(), query: query.into(), header, body, expected, is_elsewhere, is_late, row }
    }

    pub fn header(self, name: &'static str, value: impl Into<String>) -> Self {
        Self { header: Some((name, value.into())), ..self }
    }

    pub fn body(self, body: impl Into<Bytes>) -> Self {
        Self { body: body.into(), ..self }
    }

    pub fn elsewhere(self) -> Self {
        Self { is_elsewhere: true, ..self }
    }

    pub fn late(self) -> Self {
        Self { is_late: true, ..self }
    }

    pub fn expect(mut self, expected: Expected) -> Self {
        self.expected.push(expected);
        self
    }

    pub fn shows(self, text: impl Into<String>, times: usize) -> Self {
        self.expect(Expected::Text(text.into(), times))
    }

    pub fn row(self, name: impl Into<String>, least_trips: u8) -> Self {
        let crossing = self.body.len() as u64;
        Self { row: Some(Row { name: name.into(), least_trips: least_trips.into(), bar: None, crossing }), ..self }
    }

    pub fn bar(mut self, trips: impl Into<Option<f64>>) -> Self {
        self.row = self.row.map(|row| Row { bar: trips.into(), ..row });
        self
    }

    pub fn fetching(mut self, crossing: u64) -> Self {
        self.row = self.row.map(|row| Row { crossing, ..row });
        self
    }

    pub fn is_read(&self) -> bool {
        self.method == Method::GET
    }

    pub async fn send(&self, client: &Client, ids: &mut Ids) -> Result<()> {
        let query = self.query.replace(UPLOAD, &ids.upload).replace(VERSION, ids.version.as_deref().unwrap_or(""));
        let (header, mut reply) = (self.header.as_ref().map(|(name, value)| (*name, &**value)), Vec::new());
        let take = |bytes: &[u8]| reply.extend_from_slice(bytes);
        let head = client.send_with(self.method.clone(), (&self.path, &query), header, self.body.clone(), take).await;
        if self.query == "uploads=" {
            let text = String::from_utf8_lossy(&reply);
            let id = text.split_once("<UploadId>").and_then(|(_, rest)| rest.split_once('<')).unwrap_or_default().0;
            ids.upload = urlencoding::encode(id).into_owned();
        }
        let etag = head.map(|head| {
            ids.version = ids.version.take().or(head.version_id);
            head.etag
        });
        self.check(etag, &reply).with_context(|| format!("{} {}?{query} was answered wrongly", self.method, self.path))
    }

    fn check(&self, etag: Result<Option<String>>, reply: &[u8]) -> Result<()> {
        let code = etag.as_ref().err().and_then(|error| error.downcast_ref::<Refused>()).map(|refused| &*refused.code);
        if matches!(self.expected[..], [Expected::Refusal(expected)] if code == Some(expected)) {
            return Ok(());
        }
        let (etag, text) = (etag?, || String::from_utf8_lossy(reply));
        // S3 may report a write's failure in the body of a 200.
        ensure!(self.is_read() || !text().contains("<Error>"), "it failed: {}", text());
        for expected in &self.expected {
            match expected {
                Expected::Body(body) => ensure!(body == reply, "the body differs"),
                Expected::Etag(expected) => ensure!(etag.as_ref() == Some(expected), "the ETag is {etag:?}"),
                Expected::Text(part, times) => {
                    ensure!(text().matches(part).count() == *times, "{part} is not {times} times in {:.500}", text());
                }
                Expected::Refusal(code) => bail!("it should have got {code}"),
            }
        }
        Ok(())
    }
}

#[test]
fn a_wrong_answer_fails_its_step() {
    let passes = |expected, reply: &str| {
        Step::new(Method::POST, "/").expect(expected).check(Ok(Some("tag".into())), reply.as_bytes()).is_ok()
    };
    assert!(passes(Expected::Body("ab".into()), "ab") && !passes(Expected::Body("ab".into()), "a"));
    assert!(passes(Expected::Etag("tag".into()), "") && !passes(Expected::Etag("other".into()), ""));
    assert!(passes(Expected::Text("a".into(), 2), "aba") && !passes(Expected::Text("a".into(), 0), "aba"));
    assert!(!passes(Expected::Refusal("NoSuchKey"), "") && !passes(Expected::Etag("tag".into()), "<Error>"));
}
