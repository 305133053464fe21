//! Signed requests to the other store, in path style.
//!
//! Invariant: every request goes to the one address that was given. It follows no redirect, and uses no proxy.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use cobble_import::{Address, Fault};
use cobble_objects::Date;
use cobble_s3::foreign::{amz_date, encode_path};
use s3s::crypto::{Checksum, Md5};
use s3s_sigv4::{Payload, calculate_signature, create_canonical_request, create_string_to_sign};
use tokio::{
    sync::Semaphore,
    task::{JoinSet, spawn_blocking},
    time::sleep,
};
use ureq::{
    Agent,
    http::{self, Method, Uri},
};

pub(crate) use crate::answer::Answer;
use crate::{
    Result,
    answer::{Verdict, Wanted},
};

/// Each takes a thread. At 30 ms a request, these make 2,000 a second.
const REQUESTS_AT_ONCE: usize = 64;
const CONNECT_TIME: Duration = Duration::from_secs(10);
/// For the headers of an answer. A listing of a slow disk takes seconds.
const ANSWER_TIME: Duration = Duration::from_secs(60);
/// All the bodies that may be under way take this long at 2 Mbit/s.
const BODY_TIME: Duration = Duration::from_secs(300);
/// A page of a listing with the longest keys and metadata, and more than any piece of a body.
pub(crate) const MAX_ANSWER: u64 = 32 << 20;
/// The pauses double, so a store has half a minute to restart.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const ATTEMPTS: u32 = 8;
/// An answer that is not the store's may as well come from a wrong address, so it gets only eight seconds to pass.
const FOREIGN_ATTEMPTS: u32 = 6;
const EMPTY_SHA256: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

pub(crate) struct Client {
    agent: Agent,
    /// What messages call the store.
    name: &'static str,
    /// The scheme and the host, with a port unless it is the default.
    origin: String,
    address: Address,
    turns: Semaphore,
    /// Until it has, a failure to reach it is a wrong address, and is not repeated. So it is once it has stayed away.
    has_answered: AtomicBool,
}

#[derive(Clone, Default)]
pub(crate) struct Request {
    pub method: Method,
    /// Not escaped, and without the first slash.
    pub path: String,
    pub query: Vec<(&'static str, String)>,
    pub range: Option<Range<u64>>,
    pub body: Bytes,
    /// They are signed.
    pub headers: Vec<(&'static str, String)>,
    pub is_anonymous: bool,
    pub wants: Wanted,
    /// Whether to take the first answer, although it may not be the store's.
    pub is_hasty: bool,
}

impl Request {
    pub(crate) fn get(path: &str) -> Self {
        Self { path: path.into(), ..Self::default() }
    }

    pub(crate) fn with(mut self, name: &'static str, value: &str) -> Self {
        self.query.push((name, value.into()));
        self
    }

    pub(crate) fn wanting(self, wants: Wanted) -> Self {
        Self { wants, ..self }
    }
}

/// The text of the first child with this name, which is empty if that has none.
pub(crate) fn child<'a>(node: roxmltree::Node<'a, '_>, name: &str) -> Option<&'a str> {
    node.children().find(|it| it.has_tag_name(name)).map(|it| it.text().unwrap_or_default())
}

fn origin_of(url: &str) -> Option<String> {
    let uri: Uri = url.parse().ok()?;
    let default = match uri.scheme_str()? {
        "http" => ":80",
        "https" => ":443",
        _ => return None,
    };
    let host = uri.authority()?.as_str().to_ascii_lowercase();
    let is_bare = !host.contains('@') && uri.path() == "/" && uri.query().is_none() && !uri.host()?.is_empty();
    is_bare
        .then(|| format!("{}://{}", uri.scheme_str().unwrap_or_default(), host.strip_suffix(default).unwrap_or(&host)))
}

impl Client {
    pub(crate) fn new(address: Address, name: &'static str) -> Result<Self, String> {
        let advice = "give the address as http://HOST:PORT or https://HOST, with no bucket, user or password in it";
        let origin = origin_of(&address.url).ok_or(advice)?;
        let words = [&address.access_key_id, &address.region].into_iter().chain(&address.session_token);
        if !words.flat_map(|it| it.bytes()).all(|byte| byte.is_ascii_graphic()) {
            return Err("the key's id, token or region has a space or another odd character".into());
        }
        let tls = cobble_certificates::tls_trusting(address.ca_bundle.as_deref());
        let config = Agent::config_builder()
            .tls_config(tls.map_err(|error| format!("the CA bundle cannot be read ({error})"))?)
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .max_idle_connections(REQUESTS_AT_ONCE)
            .max_idle_connections_per_host(REQUESTS_AT_ONCE)
            .timeout_connect(Some(CONNECT_TIME))
            .timeout_send_body(Some(BODY_TIME))
            .timeout_recv_response(Some(ANSWER_TIME))
            .timeout_recv_body(Some(BODY_TIME));
        let turns = Semaphore::new(REQUESTS_AT_ONCE);
        Ok(Self { agent: config.build().new_agent(), name, origin, address, turns, has_answered: false.into() })
    }

    pub(crate) fn identity(&self) -> u64 {
        cobble_model::id::short_hash(&[self.origin.as_bytes()])
    }

    /// The request begins at once, in a task of its own, so that one which nobody polls holds up no other.
    pub(crate) fn send(self: &Arc<Self>, request: Request) -> impl Future<Output = Result<Answer>> + use<> {
        let mut task = JoinSet::new();
        task.spawn(self.clone().insist(request));
        async move { task.join_next().await.and_then(Result::ok).unwrap_or_else(|| Err(stopping())) }
    }

    /// The same, but gives `None` if the store says that what the request wants is absent, and fails if that is unknown.
    pub(crate) fn ask(self: &Arc<Self>, request: Request) -> impl Future<Output = Result<Option<Answer>>> + use<> {
        let (wanted, answer) = (request.wants.clone(), self.send(request));
        async move { answer.await?.found(&wanted) }
    }

    async fn insist(self: Arc<Self>, request: Request) -> Result<Answer> {
        let mut attempts = 0;
        loop {
            let (turn, client, copy) = (self.turns.acquire().await, self.clone(), request.clone());
            let answer = spawn_blocking(move || client.exchange(&copy)).await.map_err(|_| stopping())?;
            drop(turn);
            attempts += 1;
            match answer {
                Ok(answer) => {
                    self.has_answered.store(true, Relaxed);
                    let is_foreign = !request.is_hasty && answer.verdict(&request.wants) == Verdict::Foreign;
                    let may_pass = answer.is_passing() || (is_foreign && attempts < FOREIGN_ATTEMPTS);
                    if attempts == ATTEMPTS || !may_pass {
                        return Ok(answer);
                    }
                }
                Err((error, _)) if has_too_many_headers(&error) => {
                    return Err(Fault::Unfit(format!("{} sends too much metadata with it ({error})", self.name)));
                }
                // The store answers, and breaks off this body. It may be damaged there.
                Err((error, true)) if attempts == ATTEMPTS => {
                    return Err(Fault::Refused(format!("{} broke off its answer ({error})", self.name)));
                }
                Err((error, false)) if attempts == ATTEMPTS || !self.has_answered.load(Relaxed) => {
                    self.has_answered.store(false, Relaxed);
                    return Err(Fault::Unreachable(format!("cannot reach {} ({error})", self.origin)));
                }
                Err(_) => {}
            }
            sleep(FIRST_PAUSE * (1 << (attempts - 1))).await;
        }
    }

    /// It blocks its thread. With an error comes whether an answer had begun.
    fn exchange(&self, request: &Request) -> Result<Answer, (ureq::Error, bool)> {
        let signed = self.sign(request).map_err(|error| (error.into(), false))?;
        let sent = match request.method {
            Method::PUT => self.agent.run(signed.map(|()| &request.body[..])),
            _ => self.agent.run(signed),
        };
        let (head, mut body) = sent.map_err(|error| (error, false))?.into_parts();
        let body = body.with_config().limit(MAX_ANSWER).read_to_vec().map_err(|error| (error, true))?;
        Ok(Answer { by: self.name, status: head.status, headers: head.headers, body: body.into() })
    }

    fn sign(&self, request: &Request) -> http::Result<http::Request<()>> {
        let Request { method, path, query, range, body, headers: more, is_anonymous, .. } = request;
        let Address { access_key_id, secret_access_key, session_token, region, .. } = &self.address;
        let now =
            amz_date(Date::UNIX_EPOCH + UNIX_EPOCH.elapsed().unwrap_or_default()).expect("every date can be written");
        let (host, date, path) =
            (self.origin.rsplit('/').next().unwrap_or_default(), now.fmt_iso8601(), format!("/{path}"));
        // A signed MD5 guards a body as well, and a bucket with object lock demands one.
        let md5 = (!body.is_empty()).then(|| data_encoding::BASE64.encode(&Md5::checksum(body)));
        let (hash, payload) = match md5 {
            Some(_) => ("UNSIGNED-PAYLOAD", Payload::Unsigned),
            None => (EMPTY_SHA256, Payload::SingleChunk(EMPTY_SHA256)),
        };
        let mut headers = Vec::from_iter(md5.as_deref().map(|md5| ("content-md5", md5)));
        headers.extend([("host", host), ("x-amz-content-sha256", hash), ("x-amz-date", &date)]);
        headers.extend(session_token.as_deref().map(|token| ("x-amz-security-token", token)));
        headers.extend(more.iter().map(|(name, value)| (*name, &**value)));
        headers.sort();
        let canonical = create_canonical_request(method.as_str(), &path, query, &headers, payload);
        let signature = calculate_signature(
            &create_string_to_sign(&canonical, &now, region, "s3"),
            secret_access_key,
            &now,
            region,
            "s3",
        );
        let names = Vec::from_iter(headers.iter().map(|(name, _)| *name)).join(";");
        let scope = format!("{access_key_id}/{}/{region}/s3/aws4_request", now.fmt_date());
        let authorization =
            format!("AWS4-HMAC-SHA256 Credential={scope}, SignedHeaders={names}, Signature={signature}");

        let pair = |(name, value): &(_, String)| format!("{name}={}", encode_path(value).replace('/', "%2F"));
        let query = Vec::from_iter(query.iter().map(pair)).join("&");
        let uri = format!("{}{}{}{query}", self.origin, encode_path(&path), if query.is_empty() { "" } else { "?" });
        let range = range.as_ref().map(|range| format!("bytes={}-{}", range.start, range.end - 1));
        headers.extend([("authorization", &*authorization), ("accept-encoding", "identity")]);
        headers.extend(range.as_deref().map(|range| ("range", range)));
        headers.retain(|(name, _)| !(*is_anonymous && (name.starts_with("x-amz-") || *name == "authorization")));
        let request = http::Request::builder().method(method).uri(uri);
        headers.into_iter().fold(request, |request, (name, value)| request.header(name, value)).body(())
    }
}

/// ureq does not export the type that would tell without the words.
fn has_too_many_headers(error: &ureq::Error) -> bool {
    matches!(error, ureq::Error::LargeResponseHeader(..)) || error.to_string().contains("too many headers")
}

fn stopping() -> Fault {
    Fault::Unreachable("the node is stopping".into())
}

#[test]
fn an_address_names_a_store_and_nothing_more() {
    for (url, origin) in [("https://S3.example:443/", "https://s3.example"), ("http://[::1]:9000", "http://[::1]:9000")]
    {
        assert_eq!(origin_of(url).as_deref(), Some(origin));
    }
    for url in
        ["", "s3.example:9000", "s3://bucket", "http://a:b@s3.example", "http://s3.example/bucket", "http://x/?a"]
    {
        assert_eq!(origin_of(url), None, "{url}");
    }
}
