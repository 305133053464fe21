//! Refusing cheaply, while the node is short of CPU.
//!
//! A request takes its turn once its signature has shown who pays. But the dearer a refusal, the less is left for the
//! requests that are served. So during an overload, one on a member's connection takes its turn before anything else.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{
    HeaderMap, StatusCode,
    body::{Body as _, Incoming},
    header::{CONNECTION, CONTENT_TYPE, EXPECT, HeaderValue, ORIGIN},
};
use tokio::time::{Instant, timeout};

use super::{Response, Shared, connection::Client, response};

const SLOW_DOWN: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Error><Code>SlowDown</Code>\
    <Message>This node is short of CPU; slow down and try again.</Message></Error>";
/// A body that is this short, and comes this soon, costs less to read than a new connection would.
const WORTH_READING: (u64, Duration) = (64 << 10, Duration::from_millis(100));

impl Shared {
    /// Returns the response if the request is refused. If it has had its turn, it gets its urgency as an extension.
    pub(super) async fn refuse_early(
        &self,
        request: &mut hyper::Request<Incoming>,
        client: &Client,
    ) -> Option<Response> {
        // A page could not read a refusal that lacks its bucket's CORS headers.
        if request.headers().contains_key(ORIGIN) {
            return None;
        }
        let started = Instant::now();
        if let Ok(urgency) = self.context.admission.enter_early(&client.slot).await? {
            request.extensions_mut().insert(urgency);
            return None;
        }
        let mut headers = HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/xml"))]);
        if !discard_body(request).await {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let body = Bytes::from_static(SLOW_DOWN.as_bytes()).into();
        let mut refusal = response(StatusCode::SERVICE_UNAVAILABLE, headers, body);
        self.request_ids.conclude(self.request_ids.next(), "Other", started, &mut refusal);
        self.metrics.record("Other", refusal.status(), started.elapsed());
        client.line.note_answer();
        Some(self.dated(refusal))
    }
}

/// Returns whether the connection is ready for another request.
async fn discard_body(request: &mut hyper::Request<Incoming>) -> bool {
    let is_short = request.body().size_hint().exact().is_some_and(|len| len <= WORTH_READING.0);
    if !is_short || request.headers().contains_key(EXPECT) {
        return false;
    }
    request.body().is_end_stream() || matches!(timeout(WORTH_READING.1, request.body_mut().collect()).await, Ok(Ok(_)))
}
