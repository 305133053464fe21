//! What the server and `s3s`'s callbacks tell each other about one request, and the guard around its body.

use std::{
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use hyper::{
    body::{Body, Frame, Incoming, SizeHint},
    http::Extensions,
};
use parking_lot::Mutex;
use s3s::StdError;
use tokio::time::{Instant, Sleep, sleep};

use crate::{
    admission::{BodyWait, Permit, Slot},
    error::{Refusal, Result},
    presence::Presence,
};

/// How long a client may keep the server waiting for its body, at a stretch.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Each byte earns back this much patience, so a body must average 1 kB a second.
const TIMEOUT_PER_BYTE: Duration = Duration::from_millis(1);

/// A wait is counted in steps, each for no more than its planned length. So a freeze of this node costs a client only one.
const STEP: Duration = Duration::from_secs(1);

const LONG_RESPONSE: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Exchange {
    operation: OnceLock<&'static str>,
    turn: Mutex<Option<Permit>>,
    fault: OnceLock<Fault>,
    /// To its end, and it was not empty.
    has_read_body: AtomicBool,
    bytes_read: AtomicU64,
    /// Only if the request may change something.
    pub(super) presence: Option<Arc<Presence>>,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Fault {
    #[error("The body came too slowly.")]
    TooSlow,
    #[error("The body broke off.")]
    BrokenOff,
}

impl Exchange {
    pub(super) fn new(presence: Option<Presence>) -> Arc<Self> {
        Arc::new(Self { presence: presence.map(Arc::new), ..Self::default() })
    }

    pub(super) fn bytes_read(&self) -> u64 {
        self.bytes_read.load(Relaxed)
    }

    fn note_piece(&self, bytes: usize) {
        self.bytes_read.fetch_add(bytes as u64, Relaxed);
        self.presence.iter().for_each(|presence| presence.note_piece(bytes));
    }

    pub(crate) fn of(extensions: &mut Extensions) -> Result<Arc<Self>> {
        extensions.get().cloned().ok_or_else(|| refusal!(InternalError, "The request lost its bookkeeping."))
    }

    pub(crate) fn name(&self, operation: &'static str) {
        self.operation.get_or_init(|| operation);
    }

    /// Holds the request's turn until the response has begun.
    pub(super) fn hold(&self, turn: Permit) {
        *self.turn.lock() = Some(turn);
    }

    /// Ends the request's turn, unless its response is too long to be handed to the kernel at once.
    pub(super) fn finish(&self, body: &mut s3s::Body) {
        if let Some(mut turn) = self.turn.lock().take()
            && let Some(bytes) = body.bytes().filter(|bytes| bytes.len() > LONG_RESPONSE)
        {
            turn.grow_to(bytes.len());
            *body = Arc::new(turn).attach(bytes).into();
        }
    }

    pub(super) fn has_read_body(&self) -> bool {
        self.has_read_body.load(Relaxed)
    }

    pub(super) fn operation(&self) -> &'static str {
        self.operation.get().unwrap_or(&"Other")
    }

    /// The true reason for a failure, if it was the client's body, which `s3s` would report as the server's fault.
    pub(super) fn body_fault(&self) -> Option<Refusal> {
        self.fault.get().map(|fault| match fault {
            Fault::TooSlow => refusal!(RequestTimeout, "{fault}"),
            Fault::BrokenOff => refusal!(IncompleteBody, "{fault}"),
        })
    }
}

/// How much longer a body is waited for. Only time spent waiting for the client counts, not time in which the cluster held
/// the body up.
struct Patience {
    left: Duration,
    /// Runs while the client is being waited for. It has been taken off what is `left` already.
    step: Option<Pin<Box<Sleep>>>,
}

impl Patience {
    const FULL: Self = Self { left: TIMEOUT, step: None };

    fn poll_end(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            if let Some(step) = &mut self.step {
                ready!(step.as_mut().poll(cx));
            }
            let next = self.left.min(STEP);
            if next.is_zero() {
                return Poll::Ready(());
            }
            (self.left, self.step) = (self.left - next, Some(Box::pin(sleep(next))));
        }
    }

    fn note_piece(&mut self, bytes: usize) {
        let unused = self.step.take().map(|step| step.deadline().saturating_duration_since(Instant::now()));
        let earned = TIMEOUT_PER_BYTE * bytes.try_into().unwrap_or(u32::MAX);
        self.left = (self.left + unused.unwrap_or_default() + earned).min(TIMEOUT);
    }
}

pub(super) struct RequestBody {
    incoming: Incoming,
    exchange: Arc<Exchange>,
    patience: Patience,
    wait: BodyWait,
}

impl RequestBody {
    pub(super) fn wrap(incoming: Incoming, exchange: &Arc<Exchange>, connection: &Slot) -> s3s::Body {
        if incoming.is_end_stream() {
            return s3s::Body::empty();
        }
        let wait = connection.body_wait();
        s3s::Body::http_body(Self { incoming, exchange: exchange.clone(), patience: Patience::FULL, wait })
    }

    fn fail(&self, fault: Fault) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        Poll::Ready(Some(Err((*self.exchange.fault.get_or_init(|| fault)).into())))
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let frame = match Pin::new(&mut self.incoming).poll_frame(cx) {
            Poll::Ready(Some(Ok(frame))) => frame,
            Poll::Ready(Some(Err(_))) => return self.fail(Fault::BrokenOff),
            Poll::Ready(None) => {
                self.wait.end(0);
                self.exchange.has_read_body.store(true, Relaxed);
                return Poll::Ready(None);
            }
            Poll::Pending => {
                self.wait.begin();
                ready!(self.patience.poll_end(cx));
                return self.fail(Fault::TooSlow);
            }
        };
        self.exchange.has_read_body.store(self.incoming.is_end_stream(), Relaxed);
        let length = frame.data_ref().map_or(0, Bytes::len);
        self.exchange.note_piece(length);
        self.wait.end(length);
        self.patience.note_piece(length);
        Poll::Ready(Some(Ok(frame)))
    }

    fn is_end_stream(&self) -> bool {
        self.incoming.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.incoming.size_hint()
    }
}

#[tokio::test(start_paused = true)]
async fn a_freeze_of_this_node_costs_a_client_one_step_of_its_time() {
    use std::future::poll_fn;

    use futures::FutureExt;

    let mut patience = Patience::FULL;
    assert!(poll_fn(|cx| patience.poll_end(cx)).now_or_never().is_none());
    tokio::time::advance(2 * TIMEOUT).await;
    let woke = Instant::now();
    poll_fn(|cx| patience.poll_end(cx)).await;
    assert_eq!(woke.elapsed().as_secs(), (TIMEOUT - STEP).as_secs());
}
