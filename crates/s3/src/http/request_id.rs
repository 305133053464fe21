//! Request ids, which lead from the error that a member saw to a line in one node's log.
//!
//! Every response has its id in a header, and every error in its body too. A request that fails through no fault of the
//! client is logged. With `COBBLE_LOG=cobble=debug` every request is, and whatever is logged during it carries its id.

use std::{
    fmt,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use data_encoding::HEXLOWER;
use hyper::{
    StatusCode,
    header::{CONTENT_LENGTH, CONTENT_RANGE, HeaderValue},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Response;
use crate::{download::NO_RANGE_OF, headers::text};

/// A node that is cut off refuses thousands of requests a second, which must not fill its disk.
const FAILURES_LOGGED_A_SECOND: u64 = 10;
/// In bytes. A message can repeat what the client sent.
const MAX_LOGGED_MESSAGE: usize = 400;

/// The first eight digits of the node's id, as `cobble status` shows them, and then a count.
#[derive(Clone, Copy)]
pub(super) struct RequestId([u8; 12]);

impl RequestId {
    fn with_text<R>(self, use_it: impl FnOnce(&str) -> R) -> R {
        use_it(HEXLOWER.encode_mut_str(&self.0, &mut [0; 24]))
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.with_text(|text| f.write_str(text))
    }
}

pub(super) struct RequestIds {
    node: [u8; 32],
    count: AtomicU64,
    /// When the present second began, and the failures since.
    failures: Mutex<(Instant, u64)>,
    /// The same for 501s, which anybody can cause, and which must not hide the others.
    unsupported: Mutex<(Instant, u64)>,
}

impl RequestIds {
    /// `first` is random, so that ids differ between starts.
    pub(super) fn new(node: [u8; 32], first: u64) -> Self {
        let [failures, unsupported] = [(); 2].map(|()| Mutex::new((Instant::now(), 0)));
        Self { node, count: first.into(), failures, unsupported }
    }

    pub(super) fn next(&self) -> RequestId {
        let mut id = [0; 12];
        id[..4].copy_from_slice(&self.node[..4]);
        id[4..].copy_from_slice(&self.count.fetch_add(1, Relaxed).to_be_bytes());
        RequestId(id)
    }

    /// Puts the id into the response, and the outcome into the log.
    pub(super) fn conclude(&self, id: RequestId, operation: &str, started: Instant, response: &mut Response) {
        const END: &[u8] = b"</Error>";
        let status = response.status();
        let body = (status.is_client_error() || status.is_server_error()).then(|| response.body().bytes()).flatten();
        let error = body.as_ref().and_then(|body| body.strip_suffix(END));
        let (status, is_our_fault) = (status.as_u16(), status.is_server_error());
        let log = if status == StatusCode::NOT_IMPLEMENTED { &self.unsupported } else { &self.failures };
        if is_our_fault && let Some(not_logged) = may_log(log) {
            let ms = started.elapsed().as_millis();
            tracing::info!(%id, operation, status, ms, why = message_in(error), not_logged, "a request failed");
        } else {
            tracing::debug!(%id, operation, status, ms = started.elapsed().as_millis(), why = message_in(error), "answered");
        }
        // Clients read the id from an error's body, and most errors are written by `s3s`, which does not know it.
        if let Some(start) = error {
            // Amazon's CRT client begins every download with a range, and learns from this that a file is empty.
            let size = text(response.headers(), CONTENT_RANGE).and_then(|range| range.strip_prefix(NO_RANGE_OF));
            let size = size.map(|size| format!("<ActualObjectSize>{size}</ActualObjectSize>")).unwrap_or_default();
            let body = id
                .with_text(|id| [start, size.as_bytes(), b"<RequestId>", id.as_bytes(), b"</RequestId>", END].concat());
            *response.body_mut() = body.into();
            response.headers_mut().remove(CONTENT_LENGTH);
        }
        let header = id.with_text(HeaderValue::from_str).ok();
        response.headers_mut().extend(header.map(|id| (s3s::header::X_AMZ_REQUEST_ID, id)));
    }
}

/// If this failure may be logged: how many were not since the last that was, if any.
fn may_log(failures: &Mutex<(Instant, u64)>) -> Option<Option<u64>> {
    let (since, count) = &mut *failures.lock();
    if since.elapsed() < Duration::from_secs(1) {
        *count += 1;
        return (*count <= FAILURES_LOGGED_A_SECOND).then_some(None);
    }
    *since = Instant::now();
    Some(std::mem::replace(count, 1).checked_sub(FAILURES_LOGGED_A_SECOND).filter(|&left_out| left_out > 0))
}

fn message_in(error: Option<&[u8]>) -> Option<String> {
    let message = str::from_utf8(error?).ok()?.split_once("<Message>")?.1.split_once("</Message>")?.0;
    let message = quick_xml::escape::unescape(message).ok()?;
    Some(message[..message.floor_char_boundary(MAX_LOGGED_MESSAGE)].into())
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_failures_is_counted_and_not_logged() {
    let ids = RequestIds::new([0; 32], 0);
    assert_eq!((0..1000).filter_map(|_| may_log(&ids.failures)).collect::<Vec<_>>(), [None; 10]);
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!([may_log(&ids.failures), may_log(&ids.failures)], [Some(Some(990)), Some(None)]);
}
