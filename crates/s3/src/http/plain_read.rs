//! A short way for three requests in four: a GET of an object, with no parameter.
//!
//! The operation reads its headers itself. So what `s3s` would do, which is to look for twenty in the request and forty
//! in the response, is pure cost. Rights are judged by the same function either way, and no change ever comes here.

use hyper::{Method, header::HOST, http::request::Parts};
use s3s::{Body, path::S3Path};

use super::{Exchange, Response, names, response};
use crate::{
    access::Action,
    call::{Call, Context, Query},
    download::{Download, Wanted},
    error::Result,
};

pub(super) struct PlainRead {
    bucket: Box<str>,
    key: Box<str>,
}

impl PlainRead {
    /// `None` for anything unusual, which includes every name that is not valid.
    pub(super) fn recognise(context: &Context, request: &Parts, query: &Query) -> Option<Self> {
        // Some SDKs add `x-id` to every URL.
        let is_plain = request.method == Method::GET
            && request.headers.get_all(HOST).iter().count() == 1
            && query.pairs().all(|(name, _)| name == "x-id");
        match is_plain.then(|| names::path(&context.names.settings(), request))? {
            Ok(S3Path::Object { bucket, key }) => Some(Self { bucket, key }),
            _ => None,
        }
    }

    pub(super) async fn serve(&self, call: Call<'_>, exchange: &Exchange) -> Result<Response> {
        exchange.name("GetObject");
        let (bucket, object) = call.object(&self.bucket, Action::GET, &self.key).await?;
        let wanted = Wanted { body: true, part: None };
        let Download { status, headers, body } = call.download(&bucket, &self.key, &object, wanted).await?;
        Ok(response(status, headers, body.map(Body::from).unwrap_or_default()))
    }
}
