//! The members' page, which `page/` builds into one file. A browser gets it for `/`, where S3 has only a refusal for
//! a request that is not signed. So it takes no name from a bucket, and changes no answer to a tool.
//!
//! Members' files share its host, and two things keep them out of its origin. [`super::confine`] sandboxes a file that is
//! opened, and the page's policy names its one script by hash, since `'self'` would admit every uploaded script.

use std::sync::LazyLock;

use bytes::Bytes;
use hyper::{
    HeaderMap, Method, StatusCode,
    header::{ACCEPT, AUTHORIZATION, ETAG, HOST, HeaderName, HeaderValue, IF_NONE_MATCH},
};
use s3s::Body;

use super::{Client, Exchange, Request, Response, identify, names::addressed_by_host, response};
use crate::{
    call::{Context, Query, SIGNATURE_PARAMETERS},
    error::Result,
    headers::{header_value, text},
};

const PAGE: &[u8] = include_bytes!("../../../../page/dist/index.html");

const HEADERS: [(&str, &str); 7] = [
    ("content-type", "text/html; charset=utf-8"),
    ("content-security-policy", include_str!("../../../../page/dist/policy.txt")),
    ("cross-origin-opener-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "no-referrer"),
    ("cache-control", "no-cache"),
    ("vary", "Accept, Authorization"),
];

static TAG: LazyLock<String> = LazyLock::new(|| format!("\"{}\"", &blake3::hash(PAGE).to_hex()[..32]));

/// For a request whose host is not a website's.
pub(super) fn is_asked_for(context: &Context, request: &Request) -> bool {
    let header = |name| text(request.headers(), name).unwrap_or_default();
    let is_signed = || {
        let query = Query::parse(request.uri().query());
        request.headers().contains_key(AUTHORIZATION) || SIGNATURE_PARAMETERS.iter().any(|name| query.has(name))
    };
    request.uri().path() == "/"
        && matches!(*request.method(), Method::GET | Method::HEAD)
        && header(ACCEPT).contains("text/html")
        && !is_signed()
        && addressed_by_host(header(HOST), &context.names.settings()).is_none()
}

pub(super) async fn serve(
    context: &Context,
    client: &Client,
    request: Request,
    exchange: &Exchange,
) -> Result<Response> {
    exchange.name("Page");
    let (stranger, _) = identify(context, client, Ok(None)).await?;
    exchange.hold(context.admission.enter(&stranger, Some(0)).await?);
    let fixed = HEADERS.map(|(name, value)| (HeaderName::from_static(name), HeaderValue::from_static(value)));
    let mut headers = HeaderMap::from_iter(fixed);
    headers.insert(ETAG, header_value(TAG.clone())?);
    Ok(if text(request.headers(), IF_NONE_MATCH).is_some_and(|tags| tags.contains(TAG.as_str())) {
        response(StatusCode::NOT_MODIFIED, headers, Body::empty())
    } else {
        response(StatusCode::OK, headers, Bytes::from_static(PAGE).into())
    })
}
