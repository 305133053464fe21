//! As little of an S3 client as the load needs: path-style, plain HTTP, unsigned payloads, and no retry that could
//! hide a failure.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use data_encoding::HEXLOWER;
use hmac::{Hmac, Mac};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{HeaderMap, Method};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::net::TcpStream;

use super::body::Checker;
use super::record::Answer;

const SIGNED_HEADERS: &str = "host;x-amz-content-sha256;x-amz-date";
const PAYLOAD: &str = "UNSIGNED-PAYLOAD";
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
    pub headers: HeaderMap,
}

type Connection = SendRequest<Full<Bytes>>;

/// A client of one endpoint.
///
/// It keeps its own stack of connections. Hyper's pool takes time in proportion to the requests that wait for one,
/// which under an open-loop load of thousands a second makes the client the bottleneck.
pub struct Client {
    endpoint: SocketAddr,
    host: String,
    credentials: Credentials,
    /// The scope for which it was derived, and the key that signs.
    signing_key: Mutex<(String, [u8; 32])>,
    /// With the time of last use, the latest last.
    idle: Arc<Mutex<Vec<(Connection, Instant)>>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    contents: Vec<Listed>,
    is_truncated: bool,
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
        Self { endpoint, host: endpoint.to_string(), credentials, signing_key: Mutex::default(), idle: Arc::default() }
    }

    /// Another member, on the same connections.
    pub fn signing_as(&self, credentials: Credentials) -> Self {
        Self { idle: self.idle.clone(), ..Self::new(self.endpoint, credentials) }
    }

    pub async fn put(&self, path: &str, body: Bytes) -> Result<()> {
        self.exchange(Method::PUT, path, "", body).await.map(drop)
    }

    /// Replaces the object with this ETag, or with `None` creates one.
    pub async fn put_if(&self, path: &str, etag: Option<&str>, body: Bytes) -> Result<Answer> {
        let condition = etag.map_or(("if-none-match", "*"), |etag| ("if-match", etag));
        let Err(error) = self.send_if(Method::PUT, (path, ""), Some(condition), body, |_| ()).await else {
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

    /// Returns the upload's id, ready for a query string.
    pub async fn begin_upload(&self, path: &str) -> Result<String> {
        let reply = self.exchange(Method::POST, path, "uploads=", Bytes::new()).await?;
        Ok(urlencoding::encode(&quick_xml::de::from_reader::<_, Begun>(&reply[..])?.upload_id).into_owned())
    }

    /// Returns the part's element of the request that completes the upload.
    pub async fn put_part(&self, path: &str, upload: &str, number: u64, body: Bytes) -> Result<String> {
        let headers =
            self.send(Method::PUT, path, &format!("partNumber={number}&uploadId={upload}"), body, |_| ()).await?;
        let etag = headers.get("etag").context("a part has no ETag")?.to_str()?;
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
    ) -> Result<HeaderMap> {
        self.send_if(method, (path, query), None, body, take).await
    }

    async fn send_if(
        &self,
        method: Method,
        (path, query): (&str, &str),
        condition: Option<(&'static str, &str)>,
        body: Bytes,
        mut take: impl FnMut(&[u8]),
    ) -> Result<HeaderMap> {
        let request = (self.signed_headers(&method, path, query).into_iter())
            .chain(condition.map(|(name, value)| (name, value.to_owned())))
            .fold(hyper::Request::builder(), |request, (name, value)| request.header(name, value))
            .uri(format!("{path}{}{query}", if query.is_empty() { "" } else { "?" }))
            .header("content-length", body.len())
            .method(method)
            .body(Full::new(body))?;
        let mut connection = self.connection().await.context(NotSent)?;
        let (head, mut body) = connection.send_request(request).await?.into_parts();
        let mut refusal = Vec::new();
        while let Some(frame) = body.frame().await {
            let bytes = frame.context("the body was cut short")?.into_data().unwrap_or_default();
            if head.status.is_success() { take(&bytes) } else { refusal.extend(bytes) }
        }
        self.idle.lock().push((connection, Instant::now()));
        if !head.status.is_success() {
            bail!(Refused {
                status: head.status.as_u16(),
                code: error_code(&refusal).unwrap_or_default().into(),
                headers: head.headers
            });
        }
        Ok(head.headers)
    }

    async fn connection(&self) -> Result<Connection> {
        let latest = || self.idle.lock().pop();
        while let Some((mut connection, used)) = latest() {
            if used.elapsed() < IDLE_CONNECTION && connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let stream = TcpStream::connect(self.endpoint).await?;
        stream.set_nodelay(true)?;
        let (connection, driver) = handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        Ok(connection)
    }

    pub fn signed_headers(&self, method: &Method, path: &str, query: &str) -> [(&'static str, String); 4] {
        let time = jiff::Timestamp::now().strftime("%Y%m%dT%H%M%SZ").to_string();
        [
            ("host", self.host.clone()),
            ("authorization", self.authorization(method, path, query, &time)),
            ("x-amz-content-sha256", PAYLOAD.into()),
            ("x-amz-date", time),
        ]
    }

    fn authorization(&self, method: &Method, path: &str, query: &str, time: &str) -> String {
        let headers = format!("host:{}\nx-amz-content-sha256:{PAYLOAD}\nx-amz-date:{time}\n", self.host);
        let request = Sha256::digest(format!("{method}\n{path}\n{query}\n{headers}\n{SIGNED_HEADERS}\n{PAYLOAD}"));
        let scope = format!("{}/us-east-1/s3/aws4_request", &time[..8]);
        let (derived_for, key) = &mut *self.signing_key.lock();
        if *derived_for != scope {
            let of_day = sign(format!("AWS4{}", self.credentials.secret_access_key).as_bytes(), &time[..8]);
            *key = scope.split('/').skip(1).fold(of_day, |key, part| sign(&key, part));
            derived_for.clone_from(&scope);
        }
        let signature = sign(key, &format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", HEXLOWER.encode(&request)));
        let (id, signature) = (&self.credentials.access_key_id, HEXLOWER.encode(&signature));
        format!("AWS4-HMAC-SHA256 Credential={id}/{scope}, SignedHeaders={SIGNED_HEADERS}, Signature={signature}")
    }
}

fn sign(key: &[u8], text: &str) -> [u8; 32] {
    let hmac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    hmac.chain_update(text).finalize().into_bytes().into()
}

fn error_code(body: &[u8]) -> Option<&str> {
    Some(str::from_utf8(body).ok()?.split_once("<Code>")?.1.split_once('<')?.0)
}
