//! A short way for nearly all requests: a GET or PUT of an object, with no parameter.
//!
//! These operations read their headers themselves. So what `s3s` would do, which is to look for twenty to forty in the
//! request and as many in the response, is pure cost. The same functions serve them either way, and a PUT comes here only
//! after [`strict`](crate::strict) has understood it.

use hyper::{HeaderMap, Method, StatusCode, header::HOST, http::request::Parts};
use s3s::{Body, path::S3Path};

use super::{Exchange, Response, names, response};
use crate::{
    access::Action,
    call::{Call, Context, Query},
    download::{Download, Wanted},
    error::Result,
    headers::is_chunked,
    ops,
};

pub(super) struct PlainRequest {
    bucket: Box<str>,
    key: Box<str>,
}

impl PlainRequest {
    /// `None` for anything unusual, which includes every name that is not valid.
    pub(super) fn recognise(context: &Context, request: &Parts, query: &Query) -> Option<Self> {
        // Some SDKs add `x-id` to every URL.
        let is_plain = (request.method == Method::GET
            || (request.method == Method::PUT && are_plain(&request.headers)))
            && request.headers.get_all(HOST).iter().count() == 1
            && query.pairs().all(|(name, _)| name == "x-id");
        match is_plain.then(|| names::path(&context.names.settings(), request))? {
            Ok(S3Path::Object { bucket, key }) => Some(Self { bucket, key }),
            _ => None,
        }
    }

    pub(super) async fn get(&self, call: Call<'_>, exchange: &Exchange) -> Result<Response> {
        exchange.name("GetObject");
        let (bucket, object) = call.object(&self.bucket, Action::GET, &self.key).await?;
        let wanted = Wanted { body: true, part: None };
        let Download { status, headers, body } = call.download(&bucket, &self.key, &object, wanted).await?;
        Ok(response(status, headers, body.map(Body::from).unwrap_or_default()))
    }

    pub(super) async fn put(&self, call: Call<'_>, body: Body) -> Result<Response> {
        let headers = ops::object::put(&call, (&self.bucket, &self.key), Some(body.into())).await?;
        Ok(response(StatusCode::OK, headers, Body::empty()))
    }
}

/// Whether these are the headers of an upload in which `s3s` would find nothing to refuse.
fn are_plain(headers: &HeaderMap) -> bool {
    let is_plain = |name: &str| {
        matches!(name, "date" | "content-sha256" | "sdk-checksum-algorithm" | "acl") || name.starts_with("checksum-")
    };
    headers.len() == headers.keys_len()
        && !is_chunked(headers)
        && headers.keys().filter_map(|name| name.as_str().strip_prefix("x-amz-")).all(is_plain)
        && headers.values().all(|value| value.to_str().is_ok())
}
