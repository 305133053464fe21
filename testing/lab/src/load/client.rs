//! As little of an S3 client as the load needs: path-style, plain HTTP, unsigned payloads, and no retry that could
//! hide a failure.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::{Buf, Bytes};
use data_encoding::HEXLOWER;
use hmac::{Hmac, Mac};
use http::Method;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::body::Checker;
use super::connection::{Connection, Head};
use super::record::Answer;
use crate::sandbox::Network;

const SIGNED_HEADERS: &str = "host;x-amz-content-sha256;x-amz-date";
const PAYLOAD: &str = "UNSIGNED-PAYLOAD";
const HEAD_BYTES: usize = 512;
/// Shorter than any server's patience with an idle connection, so that no request meets one that is just closing.
const IDLE_CONNECTION: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Credentials {
    #[arg(long, env = "AWS_ACCESS_KEY_ID")]
    pub access_key_id: String,
    #[arg(long, env = "AWS_SECRET_ACCESS_KEY", hide_env_values = true)]
    pub secret_access_key: String,
}

/// Nothing listens at the endpoint, so the request was not sent.
#[derive(Debug, thiserror::Error)]
#[error("no connection")]
pub struct NotSent;

/// An answer other than success.
#[derive(Debug, thiserror::Error)]
#[error("{status} {code}")]
pub struct Refused {
    status: u16,
    pub code: String,
    pub head: Head,
}

/// A client of one endpoint, with a stack of connections to it.
pub struct Client {
    endpoint: SocketAddr,
    /// Where its sockets are, if not where this process is.
    network: Option<Arc<Network>>,
    host: String,
    credentials: Credentials,
    /// The day for which it was derived, and the key that signs.
    signing_key: Mutex<Option<(String, Hmac<Sha256>)>>,
    /// With the time of last use, the latest last.
    idle: Arc<Mutex<Vec<(Connection, Instant)>>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    contents: Vec<Listed>,
    #[serde(default)]
    common_prefixes: Vec<Folder>,
    is_truncated: bool,
    next_continuation_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Folder {
    prefix: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    key: String,
    e_tag: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Begun {
    upload_id: String,
}

/// Paths are `/bucket/key`, of characters that need no escaping.
impl Client {
    pub fn new(endpoint: SocketAddr, credentials: Credentials) -> Self {
        Self {
            endpoint,
            network: None,
            host: endpoint.to_string(),
            credentials,
            signing_key: Mutex::default(),
            idle: Arc::default(),
        }
    }

    pub fn entering(self, network: Option<Arc<Network>>) -> Self {
        Self { network, ..self }
    }

    pub fn endpoint(&self) -> SocketAddr {
        self.endpoint
    }

    /// Another member, on the same connections.
    pub fn signing_as(&self, credentials: Credentials) -> Self {
        Self { idle: self.idle.clone(), network: self.network.clone(), ..Self::new(self.endpoint, credentials) }
    }

    pub async fn put(&self, path: &str, body: Bytes) -> Result<()> {
        self.exchange(Method::PUT, path, "", body).await.map(drop)
    }

    /// Replaces the object with this ETag, or with `None` creates one.
    pub async fn put_if(&self, path: &str, etag: Option<&str>, body: Bytes) -> Result<Answer> {
        let condition = etag.map_or(("if-none-match", "*"), |etag| ("if-match", etag));
        let Err(error) = self.send_with(Method::PUT, (path, ""), Some(condition), body, |_| ()).await else {
            return Ok(Answer::Done);
        };
        match error.downcast_ref::<Refused>().map(|refused| &*refused.code) {
            Some("PreconditionFailed") => Ok(Answer::Mismatch),
            Some("NoSuchKey") => Ok(Answer::Absent),
            _ => Err(error),
        }
    }

    pub async fn delete(&self, path: &str) -> Result<()> {
        self.exchange(Method::DELETE, path, "", Bytes::new()).await.map(drop)
    }

    pub async fn delete_many(&self, bucket: &str, keys: impl Iterator<Item = String>) -> Result<()> {
        let objects: String = keys.map(|key| format!("<Object><Key>{key}</Key></Object>")).collect();
        let body = format!("<Delete>{objects}</Delete>");
        let reply = self.exchange(Method::POST, &format!("/{bucket}"), "delete=", body.into()).await?;
        error_code(&reply).map_or(Ok(()), |code| bail!("200 {code}"))
    }

    pub async fn get(&self, path: &str) -> Result<Answer> {
        let mut checker = Checker::default();
        match self.send(Method::GET, path, "", Bytes::new(), |bytes| checker.take(bytes)).await {
            Err(error) if error.downcast_ref::<Refused>().is_some_and(|refused| refused.code == "NoSuchKey") => {
                Ok(Answer::Absent)
            }
            sent => sent.map(|_| checker.finish().map_or(Answer::Torn, |version| Answer::Found { version })),
        }
    }

    pub async fn list(&self, bucket: &str, prefix: &str) -> Result<Answer> {
        let query = format!("list-type=2&prefix={}", urlencoding::encode(prefix));
        let reply = self.exchange(Method::GET, &format!("/{bucket}"), &query, Bytes::new()).await?;
        let page: Page = quick_xml::de::from_reader(&reply[..])?;
        let found = page.contents.into_iter().map(|listed| {
            let digits = listed.e_tag.trim_matches('"').get(..16).context("a listing has a short ETag")?;
            Ok((listed.key, u64::from_str_radix(digits, 16)?))
        });
        Ok(Answer::Listed { found: found.collect::<Result<_>>()?, truncated: page.is_truncated })
    }

    /// The first `count` keys, or else folders, in as many pages as that takes.
    pub async fn first_names(&self, bucket: &str, prefix: &str, of_folders: bool, count: usize) -> Result<Vec<String>> {
        let (mut names, mut token) = (Vec::new(), Some(String::new()));
        while let Some(from) = token.filter(|_| names.len() < count) {
            let (delimiter, left) = (if of_folders { "delimiter=%2F&" } else { "" }, count - names.len());
            let query = format!("{from}{delimiter}list-type=2&max-keys={left}&prefix={}", urlencoding::encode(prefix));
            let reply = self.exchange(Method::GET, &format!("/{bucket}"), &query, Bytes::new()).await?;
            let page: Page = quick_xml::de::from_reader(&reply[..])?;
            names.extend(page.contents.into_iter().map(|it| it.key));
            names.extend(page.common_prefixes.into_iter().map(|it| it.prefix));
            token = page.next_continuation_token.map(|it| format!("continuation-token={}&", urlencoding::encode(&it)));
        }
        Ok(names)
    }

    pub async fn configure(&self, bucket: &str, query: &str, document: &'static str) -> Result<()> {
        self.exchange(Method::PUT, &format!("/{bucket}"), query, document.into()).await.map(drop)
    }

    /// Returns the upload's id, ready for a query string.
    pub async fn begin_upload(&self, path: &str) -> Result<String> {
        let reply = self.exchange(Method::POST, path, "uploads=", Bytes::new()).await?;
        Ok(urlencoding::encode(&quick_xml::de::from_reader::<_, Begun>(&reply[..])?.upload_id).into_owned())
    }

    /// Returns the part's element of the request that completes the upload.
    pub async fn put_part(&self, path: &str, upload: &str, number: u64, body: Bytes) -> Result<String> {
        let head =
            self.send(Method::PUT, path, &format!("partNumber={number}&uploadId={upload}"), body, |_| ()).await?;
        let etag = head.etag.context("a part has no ETag")?;
        Ok(format!("<Part><ETag>{etag}</ETag><PartNumber>{number}</PartNumber></Part>"))
    }

    pub async fn complete_upload(&self, path: &str, upload: &str, parts: &str) -> Result<()> {
        let body = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
        let reply = self.exchange(Method::POST, path, &format!("uploadId={upload}"), body.into()).await?;
        // S3 may report this request's failure in the body of a 200.
        error_code(&reply).map_or(Ok(()), |code| bail!("200 {code}"))
    }

    pub(super) async fn exchange(&self, method: Method, path: &str, query: &str, body: Bytes) -> Result<Vec<u8>> {
        let mut reply = Vec::new();
        self.send(method, path, query, body, |bytes| reply.extend(bytes)).await?;
        Ok(reply)
    }

    /// `query` is in canonical form: sorted and escaped. `take` gets the body of a successful answer, piece by piece.
    pub(super) async fn send(
        &self,
        method: Method,
        path: &str,
        query: &str,
        body: Bytes,
        take: impl FnMut(&[u8]),
    ) -> Result<Head> {
        self.send_with(method, (path, query), None, body, take).await
    }

    /// The same with one more header.
    pub(crate) async fn send_with(
        &self,
        method: Method,
        (path, query): (&str, &str),
        header: Option<(&'static str, &str)>,
        body: Bytes,
        mut take: impl FnMut(&[u8]),
    ) -> Result<Head> {
        let connection = self.connection().await.context(NotSent)?;
        let mut head = String::with_capacity(HEAD_BYTES);
        let mark = if query.is_empty() { "" } else { "?" };
        write!(head, "{method} {path}{mark}{query} HTTP/1.1\r\ncontent-length: {}\r\n", body.len())?;
        let signed = self.signing_also(&method, (path, query), header.filter(|(name, _)| name.starts_with("x-amz-")));
        for (name, value) in signed.into_iter().chain(header.map(|(name, value)| (name, value.to_owned()))) {
            head.extend([name, ": ", &value, "\r\n"]);
        }
        head.push_str("\r\n");
        let (mut refusal, is_success) = (Vec::new(), |status| (200..300).contains(&status));
        let take = |status, bytes: &[u8]| if is_success(status) { take(bytes) } else { refusal.extend(bytes) };
        let (head, connection) = connection.exchange(Bytes::from(head).chain(body), take).await?;
        self.idle.lock().extend(connection.map(|connection| (connection, Instant::now())));
        if !is_success(head.status) {
            bail!(Refused { status: head.status, code: error_code(&refusal).unwrap_or_default().into(), head });
        }
        Ok(head)
    }

    async fn connection(&self) -> Result<Connection> {
        let is_fresh =
            |(connection, used): &(Connection, Instant)| used.elapsed() < IDLE_CONNECTION && connection.is_usable();
        match std::iter::from_fn(|| self.idle.lock().pop()).find(is_fresh) {
            Some((connection, _)) => Ok(connection),
            None => Box::pin(Connection::open(self.endpoint, self.network.as_deref())).await,
        }
    }

    pub fn signed_headers(&self, method: &Method, path: &str, query: &str) -> [(&'static str, String); 4] {
        self.signing_also(method, (path, query), None)
    }

    fn signing_also(
        &self,
        method: &Method,
        target: (&str, &str),
        also: Option<(&str, &str)>,
    ) -> [(&'static str, String); 4] {
        let time = jiff::Timestamp::now().strftime("%Y%m%dT%H%M%SZ").to_string();
        [
            ("host", self.host.clone()),
            ("authorization", self.authorization(method, target, also, &time)),
            ("x-amz-content-sha256", PAYLOAD.into()),
            ("x-amz-date", time),
        ]
    }

    fn authorization(
        &self,
        method: &Method,
        (path, query): (&str, &str),
        also: Option<(&str, &str)>,
        time: &str,
    ) -> String {
        let (host, day) = (&self.host, &time[..8]);
        let mut headers = ["host:", host, "\nx-amz-content-sha256:", PAYLOAD, "\nx-amz-date:", time, "\n"].concat();
        let mut names = Cow::from(SIGNED_HEADERS);
        if also.is_some() {
            let all: BTreeMap<_, _> = headers.lines().filter_map(|line| line.split_once(':')).chain(also).collect();
            names = all.keys().copied().collect::<Vec<_>>().join(";").into();
            headers = all.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
        }
        let request = Sha256::digest([method.as_str(), path, query, &headers, &names, PAYLOAD].join("\n"));
        let scope = [day, "us-east-1/s3/aws4_request"].join("/");
        let mut key = self.signing_key.lock();
        key.take_if(|(derived_for, _)| derived_for != day);
        let (_, key) = key.get_or_insert_with(|| {
            let secret = signer(format!("AWS4{}", self.credentials.secret_access_key).as_bytes());
            (day.into(), scope.split('/').fold(secret, |key, part| signer(&sign(key, part))))
        });
        let text = ["AWS4-HMAC-SHA256", time, &scope, &HEXLOWER.encode(&request)].join("\n");
        let (id, signature) = (&self.credentials.access_key_id, &HEXLOWER.encode(&sign(key.clone(), &text)));
        ["AWS4-HMAC-SHA256 Credential=", id, "/", &scope, ", SignedHeaders=", &names, ", Signature=", signature]
            .concat()
    }
}

fn signer(key: &[u8]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC takes a key of any length")
}

fn sign(key: Hmac<Sha256>, text: &str) -> [u8; 32] {
    key.chain_update(text).finalize().into_bytes().into()
}

fn error_code(body: &[u8]) -> Option<&str> {
    Some(str::from_utf8(body).ok()?.split_once("<Code>")?.1.split_once('<')?.0)
}
