//! What leads members to a node that can serve them: the health check, the proof for a certificate, the redirect to
//! HTTPS, and closing a connection so that its client looks the name up again.

use std::time::Duration;

use cobble_certificates::CHALLENGE_PATH;
use cobble_names::{HEALTH_PATH, healthy_body};
use hyper::{
    HeaderMap, Request, StatusCode,
    body::Incoming,
    header::{CACHE_CONTROL, CONTENT_TYPE, HOST, HeaderValue, LOCATION},
};
use s3s::Body;
use tokio::time::{Instant, sleep_until};

use super::{Client, Response, Shared, bucket_in_host, names::site_host, response, website};
use crate::headers::{header_value, scheme, text};

/// A connection to a public port ends with the first response after this. So a busy client leaves a site whose line
/// has filled up, and returns to its home when that is back.
pub(super) const MAX_AGE: Duration = Duration::from_secs(60);
/// For this long after a site is cut off, resolvers may still send members there.
const NAME_LAGS: Duration = Duration::from_secs(20);
/// Meanwhile a refusal takes this long, or a tool would use up its retries before the name leads elsewhere.
const SLOW_REFUSAL: Duration = Duration::from_secs(4);

impl Shared {
    /// The response to a request that is neither for S3 nor for a website.
    pub(super) fn intercept(&self, request: &Request<Incoming>, client: &Client) -> Option<Response> {
        let (names, path) = (&self.context.names, request.uri().path());
        if path != HEALTH_PATH && !path.starts_with(CHALLENGE_PATH) && !client.is_public {
            return None;
        }
        let (settings, host) = (names.settings(), site_host(text(request.headers(), HOST).unwrap_or_default()));
        let is_a_buckets = |host: &String| {
            website::is_host(&self.context, host) || bucket_in_host(host, &settings.s3_domains).is_some()
        };
        if path == HEALTH_PATH && !host.as_ref().is_some_and(is_a_buckets) {
            return Some(if names.is_serving() {
                plain_text(StatusCode::OK, healthy_body(&names.site()))
            } else {
                plain_text(StatusCode::SERVICE_UNAVAILABLE, "not serving\n".into())
            });
        }
        let host = host?;
        if let Some(answer) =
            path.strip_prefix(CHALLENGE_PATH).and_then(|it| self.certificates.answer_challenge(&host, it))
        {
            return Some(plain_text(StatusCode::OK, answer));
        }
        if !(settings.redirect_to_https && client.is_public && scheme(request.headers()) == "http") {
            return None;
        }
        let place = header_value(format!("https://{host}{}", request.uri().path_and_query()?)).ok()?;
        Some(response(StatusCode::PERMANENT_REDIRECT, HeaderMap::from_iter([(LOCATION, place)]), Body::empty()))
    }

    /// Whether the client had better look its host name up again, once it has this response to a request of `started`.
    pub(super) async fn should_move_on(&self, client: &Client, response: &Response, started: Instant) -> bool {
        let names_the_code = |body: bytes::Bytes| String::from_utf8_lossy(&body).contains(">ServiceUnavailable<");
        let lacks_quorum =
            response.status() == StatusCode::SERVICE_UNAVAILABLE && response.body().bytes().is_some_and(names_the_code);
        if lacks_quorum && client.is_public && self.context.names.has_served_within(NAME_LAGS) {
            Box::pin(sleep_until(started + SLOW_REFUSAL)).await;
        }
        lacks_quorum || (client.is_public && client.since.elapsed() > MAX_AGE)
    }
}

fn plain_text(status: StatusCode, text: String) -> Response {
    let headers = [(CONTENT_TYPE, "text/plain"), (CACHE_CONTROL, "no-store")];
    response(
        status,
        headers.into_iter().map(|(name, value)| (name, HeaderValue::from_static(value))).collect(),
        text.into(),
    )
}
