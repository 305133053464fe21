//! Whether the client of a change still waits for its answer.
//!
//! One that gives up closes its connection, which the kernel tells. A cut can hide that, or deliver the request ahead of
//! it. So before an old request replaces a newer write, the client's machine must have answered TCP's probes. A proxy
//! answers those itself, so a request that has stood still for long replaces no newer write at all.

use std::{
    cmp,
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, OnceLock, Weak},
    task::{Context, Poll},
    time::Duration,
};

use cobble_cluster::requester::Withdrawn;
use cobble_names::has_hung_up;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, sleep, sleep_until},
};

/// How long a client may leave a response unread.
pub(crate) const DEAF_TIMEOUT: Duration = Duration::from_secs(120);

/// A client that has been silent for this long may have given up unheard. Members are told to wait for 15 seconds.
const DOUBTED_AFTER: Duration = Duration::from_secs(10);
/// A request that has stood still for this long replaces no newer write. Most tools wait at least as long.
const OVERDUE_AFTER: Duration = Duration::from_secs(30);
/// More than the buffers between a client and this node hold.
const MOST_BUFFERED: usize = 32 << 20;
/// A signed date has whole seconds, and stamps come from several clocks.
const CLOCKS_DIFFER: Duration = Duration::from_secs(2);

/// How long after its last byte a waiting client is first probed. It is early enough that a request which is only slow
/// need not wait for the outcome.
const PROBED_AFTER: Duration = Duration::from_secs(4);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// The kernel ends a connection that has been silent for this long, and has left a probe unanswered.
const PROBES_TIMEOUT: Duration = Duration::from_secs(9);
/// By then it has done so, and the end of a connection has caught up with a request that overtook it.
const PROBES_TAKE: Duration = Duration::from_millis(1500);

/// A client's connection, which its requests can look at while HTTP reads and writes it.
pub(crate) struct Socket(Arc<Mutex<TcpStream>>);

/// What is known of the client of one connection, from one request to the next.
pub(crate) struct Line {
    socket: OnceLock<Weak<Mutex<TcpStream>>>,
    /// No request that is yet to come was sent before this.
    last_answer: Mutex<Instant>,
    /// In seconds: the least by which a signed date has been behind. That much is the client's clock.
    least_lag: Mutex<Option<i64>>,
}

impl Line {
    pub(crate) fn new() -> Self {
        Self { socket: OnceLock::new(), last_answer: Mutex::new(Instant::now()), least_lag: Mutex::new(None) }
    }

    pub(crate) fn attach(&self, stream: TcpStream) -> Socket {
        let socket = Arc::new(Mutex::new(stream));
        self.socket.get_or_init(|| Arc::downgrade(&socket));
        Socket(socket)
    }

    pub(crate) fn note_answer(&self) {
        *self.last_answer.lock() = Instant::now();
    }

    /// For a request that has just arrived, with a signed date that is `lag` seconds behind the cluster's time.
    pub(crate) fn presence(&self, lag: Option<i64>) -> Presence {
        let (idle, mut least_lag) = (self.last_answer.lock().elapsed(), self.least_lag.lock());
        let delay = lag.map(|lag| lag - least_lag.unwrap_or(0));
        // A date in the future tells nothing of how long the request was on its way.
        let delay = delay.filter(|&delay| delay >= -(CLOCKS_DIFFER.as_secs() as i64));
        let delay = delay.map(|delay| Duration::from_secs(delay.try_into().unwrap_or(0)));
        *least_lag = least_lag.iter().copied().chain(lag).min();
        Presence {
            socket: self.socket.get().cloned().unwrap_or_default(),
            heard: Mutex::new(Age::of(delay.unwrap_or(idle))),
            // A date alone refuses nothing, since a clock that is behind gives the same.
            moved: Mutex::new(Age::of(delay.unwrap_or_default().min(idle))),
            mark: Mutex::new((Age::of(Duration::ZERO), 0)),
            ended: OnceLock::new(),
            probed_since: OnceLock::new(),
        }
    }
}

/// The time since something happened. The monotonic clock leaves out the time for which a machine was suspended.
#[derive(Clone, Copy)]
struct Age {
    at_first: Duration,
    monotonic: Instant,
    uptime: Duration,
}

/// It counts a suspension, as the wall clock does, but nobody can set it.
fn uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

impl Age {
    fn of(at_first: Duration) -> Self {
        Self { at_first, monotonic: Instant::now(), uptime: uptime() }
    }

    fn get(self) -> Duration {
        self.at_first + self.monotonic.elapsed().max(uptime().saturating_sub(self.uptime))
    }

    /// Begins again, unless it has passed `limit`: what comes after a long wait may have lain in a buffer all along.
    fn renew_within(&mut self, limit: Duration) {
        if self.get() <= limit {
            *self = Self::of(Duration::ZERO);
        }
    }

    /// Whether it has passed `limit`, and a key that has been unchanged for this long was written meanwhile.
    fn is_overtaken(self, limit: Duration, unchanged_for: Duration) -> bool {
        let age = self.get();
        age > limit && unchanged_for < age + CLOCKS_DIFFER
    }
}

/// The same, for one request.
pub(crate) struct Presence {
    socket: Weak<Mutex<TcpStream>>,
    /// Since the client is last known to have been there.
    heard: Mutex<Age>,
    /// Since the request last made progress.
    moved: Mutex<Age>,
    /// A moment, and how many bytes have been read since.
    mark: Mutex<(Age, usize)>,
    /// When the last byte of the request was read.
    ended: OnceLock<Instant>,
    probed_since: OnceLock<Instant>,
}

impl Presence {
    /// A piece of the request has been read.
    pub(crate) fn note_piece(&self, bytes: usize, is_last: bool) {
        let (since, read) = &mut *self.mark.lock();
        *read += bytes;
        // The client was still sending at the mark, so a wait before that no longer counts against a long upload.
        if *read > MOST_BUFFERED {
            let mut moved = self.moved.lock();
            *moved = cmp::min_by_key(*moved, *since, |age| age.get());
            (*since, *read) = (Age::of(Duration::ZERO), 0);
        }
        self.heard.lock().renew_within(DOUBTED_AFTER);
        self.note_progress();
        if is_last {
            self.ended.get_or_init(Instant::now);
        }
    }

    pub(crate) fn note_progress(&self) {
        self.moved.lock().renew_within(OVERDUE_AFTER);
    }

    pub(crate) fn is_doubted(&self) -> bool {
        self.heard.lock().get() > DOUBTED_AFTER
    }

    pub(crate) fn check_connected(&self) -> Result<(), Withdrawn> {
        let is_open = self.socket.upgrade().is_some_and(|socket| !has_hung_up(&socket.lock()));
        if is_open { Ok(()) } else { Err(Withdrawn::HungUp) }
    }

    /// Waits until [`Self::check_connected`] can be believed, if the request would replace a write that came after it.
    pub(crate) async fn dispel_doubt(&self, unchanged_for: Duration) -> Result<(), Withdrawn> {
        if self.moved.lock().is_overtaken(OVERDUE_AFTER, unchanged_for) {
            return Err(Withdrawn::Overdue);
        }
        if self.heard.lock().is_overtaken(DOUBTED_AFTER, unchanged_for) {
            sleep_until(self.probe() + PROBES_TAKE).await;
        }
        Ok(())
    }

    /// Runs beside the request. A client that is still sending is not probed, since it may pause for longer.
    pub(crate) async fn probe_when_slow(&self) {
        sleep(PROBED_AFTER).await;
        while self.ended.get().is_none_or(|ended| ended.elapsed() < PROBED_AFTER) {
            sleep(PROBE_EVERY).await;
        }
        self.probe();
    }

    /// Has the kernel probe the client until the request ends, and returns when that began.
    fn probe(&self) -> Instant {
        *self.probed_since.get_or_init(|| {
            let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
            self.configure(|socket| {
                socket.set_tcp_user_timeout(Some(PROBES_TIMEOUT))?;
                // Only a time that is set afterwards counts from the client's last packet.
                socket.set_keepalive(true)?;
                socket.set_tcp_keepalive(&probes)
            });
            Instant::now()
        })
    }

    /// The request has its answer.
    pub(crate) fn stop_probing(&self) {
        if self.probed_since.get().is_some() {
            self.configure(|socket| socket.set_keepalive(false).and(socket.set_tcp_user_timeout(Some(DEAF_TIMEOUT))));
        }
    }

    fn configure(&self, set: impl FnOnce(SockRef<'_>) -> io::Result<()>) {
        if let Some(Err(error)) = self.socket.upgrade().map(|socket| set(SockRef::from(&*socket.lock()))) {
            tracing::debug!(%error, "cannot set the probes of a client's connection");
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    async fn is_overdue(presence: &Presence, unchanged_for: u64) -> bool {
        presence.dispel_doubt(seconds(unchanged_for)).await == Err(Withdrawn::Overdue)
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_stood_still_replaces_only_what_is_older() {
        let presence = Line::new().presence(Some(0));
        advance(seconds(35)).await;
        presence.note_piece(MOST_BUFFERED + 1, true);
        assert!(is_overdue(&presence, 20).await);
        assert!(!is_overdue(&presence, 60).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_only_slow_replaces_anything() {
        let presence = Line::new().presence(Some(0));
        for _ in 0..10 {
            advance(seconds(20)).await;
            presence.note_progress();
        }
        assert!(presence.is_doubted() && !is_overdue(&presence, 0).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_upload_gets_over_a_wait_once_more_has_come_than_buffers_hold() {
        let presence = Line::new().presence(Some(0));
        advance(seconds(35)).await;
        for _ in 0..2 {
            assert!(is_overdue(&presence, 0).await);
            presence.note_piece(MOST_BUFFERED + 1, false);
        }
        assert!(!is_overdue(&presence, 0).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_arrival_is_told_from_a_wrong_clock() {
        for clock in [-900, 0, 900] {
            let line = Line::new();
            assert!(!is_overdue(&line.presence(Some(clock)), 0).await);
            advance(seconds(40)).await;
            assert!(!line.presence(Some(clock + 1)).is_doubted());
            assert!(is_overdue(&line.presence(Some(clock + 35)), 0).await);
            let undated = line.presence(None);
            assert!(undated.is_doubted() && !is_overdue(&undated, 0).await);
        }
    }
}
