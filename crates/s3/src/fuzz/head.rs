//! The head of a request, given as its first line without the version, and then a header on each line.

use std::sync::{Arc, LazyLock, OnceLock};

use async_trait::async_trait;
use futures::executor::block_on;
use hyper::{Request, http::request::Parts};
use percent_encoding::percent_decode_str;
use s3s::{
    Body, S3, S3Result,
    access::{S3Access, S3AccessContext},
    auth::SimpleAuth,
    config::{S3Config, StaticConfigProvider},
    service::{S3Service, S3ServiceBuilder},
};

use super::SeedKey;
use crate::{
    call::Query,
    http::{names, signature::authenticate},
    strict::operations::identify,
};

/// Everything that the key has signed, by botocore, with a blank line between two requests.
const SIGNED: &str = include_str!("signed.txt");

fn parse(bytes: &[u8]) -> Option<(Parts, Query)> {
    let mut lines = bytes.trim_ascii_end().split(|&byte| byte == b'\n');
    let (method, target) = str::from_utf8(lines.next()?).ok()?.split_once(' ')?;
    let mut request = Request::builder().method(method).uri(target);
    for line in lines {
        let (name, value) = line.split_at(line.iter().position(|&byte| byte == b':')?);
        request = request.header(name, value[1..].trim_ascii());
    }
    let (head, ()) = request.body(()).ok()?.into_parts();
    let query = Query::parse(head.uri.query());
    Some((head, query))
}

fn name_of_change(settings: &cobble_names::Settings, head: &Parts, query: &Query) -> Option<&'static str> {
    let (_, target) = names::target(settings, head).ok()?;
    Some(identify(&head.method, target, query, &head.headers).ok()?.name)
}

/// What a request would do, if its signature is accepted and it is not refused afterwards.
fn effect(bytes: &[u8]) -> Option<String> {
    let (keys, (mut head, query)) = (SeedKey::new(), parse(bytes)?);
    block_on(authenticate(&keys, &mut head, &query)).ok()??;
    let operation = if head.method.is_safe() { "a read" } else { name_of_change(&keys.0, &head, &query)? };
    let (bucket, _) = names::target(&keys.0, &head).ok()?;
    let path = percent_decode_str(head.uri.path()).decode_utf8_lossy();
    let in_host = names::addressed_by_host(crate::headers::text(&head.headers, "host").unwrap_or_default(), &keys.0);
    let key = path.splitn(if in_host.is_some() { 2 } else { 3 }, '/').nth(if in_host.is_some() { 1 } else { 2 });
    // A hash that is added can only make the request fail, and signatures do not count spaces.
    let headers = head.headers.iter().filter(|(name, _)| name.as_str().starts_with("x-amz-"));
    let headers = headers.filter(|(name, _)| *name != "x-amz-content-sha256");
    let words = |value: &[u8]| String::from_utf8_lossy(value).split_whitespace().collect::<Vec<_>>().join(" ");
    let mut headers: Vec<_> = headers.map(|(name, value)| format!("{name}: {}", words(value.as_bytes()))).collect();
    headers.sort();
    let part = [query.get("uploadId"), query.get("partNumber")];
    Some(format!("{operation} {bucket} {:?} {part:?} {headers:?}", key.unwrap_or_default()))
}

/// However a signed request is altered, it is refused or does just what was signed.
pub fn signature(bytes: &[u8]) {
    static EFFECTS: LazyLock<Vec<String>> =
        LazyLock::new(|| SIGNED.split("\n\n").map(|seed| effect(seed.as_bytes()).expect(seed)).collect());
    if let Some(effect) = effect(bytes) {
        assert!(EFFECTS.contains(&effect), "nobody signed {effect}");
    }
}

/// Notes where `s3s` would send a request, and stops it there.
#[derive(Clone, Copy)]
struct Router;

impl S3 for Router {}

#[async_trait]
impl S3Access for Router {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let name = request.s3_op().name().to_owned();
        request.extensions_mut().get::<Arc<OnceLock<String>>>().map(|routed| routed.set(name));
        Err(s3s::s3_error!(AccessDenied))
    }
}

/// A change that is accepted goes to the operation that it was checked as, and one that replaces or deletes a whole
/// object or bucket has no parameter that could have meant something smaller.
pub fn operation(bytes: &[u8]) {
    static SERVICE: LazyLock<S3Service> = LazyLock::new(|| {
        let (mut config, mut builder) = (S3Config::default(), S3ServiceBuilder::new(Router));
        config.operation_id_routing = false;
        builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        builder.set_auth(SimpleAuth::new());
        builder.set_access(Router);
        builder.build()
    });
    let Some((mut head, query)) = parse(bytes) else { return };
    let Ok(None) = block_on(authenticate(&SeedKey::new(), &mut head, &query)) else { return };
    let Some(name) = name_of_change(&Default::default(), &head, &query) else { return };
    if matches!(name, "PutObject" | "CopyObject" | "DeleteObject" | "DeleteBucket") {
        let harmless = ["x-amz-", "content-", "cache-control", "x-id", "versionid", "awsaccesskeyid", "expires"];
        let is_harmless = |name: &str| harmless.iter().any(|start| name.to_ascii_lowercase().starts_with(start));
        assert!(query.pairs().all(|(name, _)| is_harmless(name)), "{name} with {}", head.uri);
    }
    let routed = Arc::new(OnceLock::<String>::new());
    head.extensions.insert(routed.clone());
    let _ = block_on(SERVICE.call(Request::from_parts(head, Body::empty())));
    assert!(routed.get().is_none_or(|routed| routed == name), "{name} went to {routed:?}");
}
