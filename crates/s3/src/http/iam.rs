//! Requests for [IAM](crate::iam), which share the port with S3. Their signatures name that service, and cover the body.
//! Those that come before a sign-in have none, and go to `/?sign-in=`.

use data_encoding::HEXLOWER;
use hyper::{
    HeaderMap, Method, StatusCode, Uri,
    header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, HeaderValue},
};
use s3s::crypto::{Checksum as _, Sha256};

use super::{
    Client, Exchange, Request, Response, identify,
    names::bucket_of,
    response,
    signature::{Keyring, authenticate_for_iam},
};
use crate::{
    call::{Context, Query},
    error::Result,
    headers::text,
    iam,
    strict::read_whole,
};

/// The longest scope, with every byte of it escaped, takes half of this.
const MAX_BODY: usize = 8 << 10;

const UNSIGNED: &str = "/?sign-in=";

fn is_unsigned(uri: &Uri) -> bool {
    uri.path_and_query().is_some_and(|target| target == UNSIGNED)
}

fn is_signed_for(service: &str, request: &Request) -> bool {
    let scope = text(request.headers(), AUTHORIZATION).and_then(|header| header.split_once("/aws4_request"));
    scope.is_some_and(|(scope, _)| scope.rsplit('/').next() == Some(service))
}

/// STS shares IAM's protocol, and its clients can read a refusal only in that.
pub(super) fn is_for_iam(context: &Context, request: &Request) -> bool {
    request.method() == Method::POST
        && (is_signed_for("iam", request)
            || is_signed_for("sts", request)
            || (is_unsigned(request.uri()) && bucket_of(context, request).is_none()))
}

pub(super) async fn serve(context: &Context, client: &Client, request: Request, exchange: &Exchange) -> Response {
    let (status, body) = match answer(context, client, request, exchange).await {
        Ok(body) => (StatusCode::OK, body),
        Err(refusal) => (refusal.status(), iam::error_body(&refusal)),
    };
    let headers = [(CONTENT_TYPE, "text/xml"), (CACHE_CONTROL, "no-store")];
    response(status, HeaderMap::from_iter(headers.map(|(name, it)| (name, HeaderValue::from_static(it)))), body.into())
}

async fn answer(context: &Context, client: &Client, request: Request, exchange: &Exchange) -> Result<String> {
    // Until its body has been read, the request is a stranger's. It takes none of their room, which others can fill:
    // so short a body fits into what its connection is allowed.
    let (stranger, _) = identify(context, client, Ok(None)).await?;
    let is_for_sts = is_signed_for("sts", &request);
    let (head, body) = request.into_parts();
    require!(head.uri.query().is_none() || is_unsigned(&head.uri), InvalidRequest, "Send the parameters in the body.");
    let body = read_whole(body, MAX_BODY).await?;
    require!(!is_for_sts, NotImplemented, "STS and temporary credentials are not supported. Use an access key.");
    let parameters = Query::parse(Some(&String::from_utf8_lossy(&body)));
    if is_unsigned(&head.uri) {
        exchange.hold(context.admission.enter(&stranger, Some(MAX_BODY as u64)).await?);
        exchange.name(iam::identify(iam::UNSIGNED, &parameters)?);
        return iam::serve_stranger(context, &stranger, &parameters).await;
    }

    let keys = Keyring::new(context, &stranger);
    let id = authenticate_for_iam(&keys, &head, &HEXLOWER.encode(&Sha256::checksum(&body))).await?;
    let (payer, key) = identify(context, client, keys.signer(Some(id))).await?;
    exchange.hold(context.admission.enter(&payer, Some(MAX_BODY as u64)).await?);
    exchange.name(iam::identify(iam::SIGNED, &parameters)?);
    iam::serve(context, &payer, key.as_ref().map_or("", |key| &key.id), &parameters).await
}
