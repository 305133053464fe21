//! Whether the client of a change still waits for its answer.
//!
//! One that gives up closes its connection, which the kernel tells. A broken line can hide that, or deliver the request
//! ahead of it. So before an old request replaces what may be a newer write, the client must have taken a new [`probe`].
//! A proxy takes that itself, so a request that has stood still for long replaces no newer write at all.

mod pace;
mod probe;
mod socket;

use std::{
    cmp,
    sync::{Arc, OnceLock},
    time::Duration,
};

use cobble_cluster::requester::Withdrawn;
use cobble_names::{Carrier, TcpInfo};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, sleep_until, timeout},
};

use self::{
    probe::{Probed, Probes},
    socket::SocketView,
};

pub(crate) use self::{pace::Pace, probe::Manner, socket::Socket};

/// How long a client may leave a response unread.
pub(crate) const DEAF_TIMEOUT: Duration = Duration::from_secs(120);

/// A request that may be this old may have been given up unheard. Members are told to wait for 15 seconds.
const DOUBTED_AFTER: Duration = Duration::from_secs(10);
/// A request that has stood still for this long replaces no newer write. Most tools wait at least as long.
const OVERDUE_AFTER: Duration = Duration::from_secs(30);
/// More than the buffers between a client and this node hold.
const MOST_BUFFERED: usize = 32 << 20;
/// A signed date has whole seconds, and stamps come from several clocks.
const CLOCKS_DIFFER: Duration = Duration::from_secs(2);
/// Clocks that are further apart than this stamp by the calendar. A probe costs little, so it allows for all of that.
const STAMPS_DIFFER: Duration = Duration::from_secs(60);

/// Enough for a probe to be sent four times over a far line. A swap holds its key's turn meanwhile.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// The kernel signals no acknowledgement, so it is asked this often.
const ASK_EVERY: Duration = Duration::from_millis(10);
/// By then a proxy has passed on the end of a connection whose request was held back.
const END_FOLLOWS_WITHIN: Duration = Duration::from_millis(1500);

/// What is known of the client of one connection, from one request to the next.
pub(crate) struct Line {
    socket: OnceLock<SocketView>,
    /// The node that has the client's own connection, if that is another.
    carrier: Option<Carrier>,
    probes: Probes,
    /// Unless requests are pipelined, none that is yet to come was sent before this.
    last_answer: Mutex<Age>,
    client_clock: Mutex<ClientClock>,
}

/// By how many seconds the client's clock is behind, as its signed dates have shown.
#[derive(Default)]
struct ClientClock {
    /// The least by which a date has been behind.
    at_most: Option<i64>,
    /// No request was on its way for longer than its connection had been idle. Behind a proxy that does not hold.
    at_least: Option<i64>,
}

impl Line {
    /// For a connection on which nothing has been sent, and which the kernel may have made long before it was accepted.
    pub(crate) fn new(stream: &TcpStream, carrier: Option<Carrier>) -> Self {
        Self::of_age(TcpInfo::of(stream).map_or(DOUBTED_AFTER, |info| info.since_sent), carrier)
    }

    fn of_age(age: Duration, carrier: Option<Carrier>) -> Self {
        let (socket, probes, client_clock) = Default::default();
        Self { socket, carrier, probes, last_answer: Mutex::new(Age::of(age)), client_clock }
    }

    pub(crate) fn attach(&self, stream: TcpStream, pace: Pace) -> Socket {
        let (socket, view) = Socket::new(stream, pace);
        self.socket.get_or_init(|| view);
        socket
    }

    pub(crate) fn with_probes<S>(&self, stream: S) -> Probed<'_, S> {
        self.probes.carry(stream)
    }

    /// Tells the [`Pace`] how long the body of the next answer is.
    pub(crate) fn expect(&self, length: Option<u64>) {
        self.socket.get().inspect(|socket| socket.expect(length));
    }

    pub(crate) fn note_answer(&self) {
        self.probes.cancel();
        *self.last_answer.lock() = Age::of(Duration::ZERO);
    }

    /// For a request that has just been read, with a signed date that is `lag` seconds behind the cluster's time.
    pub(crate) fn presence(self: &Arc<Self>, lag: Option<i64>, manner: Manner) -> Presence {
        let seconds = |count: i64| Duration::from_secs(count.try_into().unwrap_or(0));
        let (idle, mut clock) = (self.last_answer.lock().get(), self.client_clock.lock());
        let waited = self.socket.get().and_then(SocketView::info).map_or(Duration::ZERO, |info| info.since_received);
        let delay = lag.map_or(Duration::ZERO, |lag| seconds(lag - clock.at_most.unwrap_or(0)));
        clock.at_most = clock.at_most.into_iter().chain(lag).min();
        clock.at_least = clock.at_least.max(lag.map(|lag| lag.saturating_sub_unsigned(idle.as_secs())));
        let longest = lag.zip(clock.at_least).map_or(idle, |(lag, behind)| seconds(lag - behind));
        Presence {
            line: self.clone(),
            manner,
            sent: Age::of(longest.max(delay).max(waited)),
            // A date alone refuses nothing, since a clock that is behind gives the same.
            moved: Mutex::new(Age::of(delay.min(idle).max(waited))),
            mark: Mutex::new((Age::of(Duration::ZERO), 0)),
            last_piece: Mutex::new(Instant::now()),
            last_probe: Default::default(),
        }
    }

    fn check_connected(&self) -> Result<(), Withdrawn> {
        if self.socket.get().is_some_and(SocketView::is_open) { Ok(()) } else { Err(Withdrawn::HungUp) }
    }

    /// Returns once the client's machine has acknowledged a new probe, or `None` if it never will.
    async fn probe(&self, manner: Manner) -> Option<()> {
        let socket = self.socket.get()?;
        self.probes.send(manner).await.then_some(())?;
        let written = socket.written()?;
        while socket.is_open() {
            let acknowledged = match &self.carrier {
                Some(carrier) => carrier.acknowledged().await?,
                None => socket.info()?.acknowledged,
            };
            if acknowledged >= written {
                return Some(());
            }
            sleep(ASK_EVERY).await;
        }
        None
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

    /// Whether it has passed `limit`, and a key that has been unchanged for this long was written meanwhile, by a clock
    /// that may be behind by `slack`.
    fn is_overtaken(self, limit: Duration, unchanged_for: Duration, slack: Duration) -> bool {
        let age = self.get();
        age > limit && unchanged_for < age + slack
    }
}

/// What is known of the client of one request.
pub(crate) struct Presence {
    line: Arc<Line>,
    manner: Manner,
    /// The longest that it can be since the request was begun. Its body renews nothing, since that may have lain in buffers.
    sent: Age,
    /// Since the request last made progress.
    moved: Mutex<Age>,
    /// A moment, and how many bytes have been read since.
    mark: Mutex<(Age, usize)>,
    last_piece: Mutex<Instant>,
    /// When it began, and whether the client took it. The keys of a batch share one.
    last_probe: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

impl Presence {
    /// A piece of the request has been read.
    pub(crate) fn note_piece(&self, bytes: usize) {
        let (since, read) = &mut *self.mark.lock();
        *read += bytes;
        // The client was still sending at the mark, so a wait before that no longer counts against a long upload.
        if *read > MOST_BUFFERED {
            let mut moved = self.moved.lock();
            *moved = cmp::min_by_key(*moved, *since, |age| age.get());
            (*since, *read) = (Age::of(Duration::ZERO), 0);
        }
        *self.last_piece.lock() = Instant::now();
        self.note_progress();
    }

    pub(crate) fn note_progress(&self) {
        self.moved.lock().renew_within(OVERDUE_AFTER);
    }

    pub(crate) fn is_doubted(&self) -> bool {
        self.sent.get() > DOUBTED_AFTER
    }

    pub(crate) fn check_connected(&self) -> Result<(), Withdrawn> {
        self.line.check_connected()
    }

    fn is_overdue(&self, unchanged_for: Duration) -> bool {
        self.moved.lock().is_overtaken(OVERDUE_AFTER, unchanged_for, CLOCKS_DIFFER)
    }

    /// If the request may replace a write that came after it, this shows that its client is there even now.
    pub(crate) async fn dispel_doubt(&self, unchanged_for: Duration) -> Result<(), Withdrawn> {
        if self.is_overdue(unchanged_for) {
            return Err(Withdrawn::Overdue);
        } else if !self.sent.is_overtaken(DOUBTED_AFTER, unchanged_for, STAMPS_DIFFER) {
            return Ok(());
        }
        let (asked, last_piece) = (Instant::now(), *self.last_piece.lock());
        let is_overtaken = self.sent.is_overtaken(DOUBTED_AFTER, unchanged_for, CLOCKS_DIFFER);
        let is_there = {
            let mut last_probe = self.last_probe.lock().await;
            match *last_probe {
                Some((began, is_there)) if began > asked || !is_there => is_there,
                _ => {
                    let began = Instant::now();
                    let is_there = timeout(PROBE_TIMEOUT, self.line.probe(self.manner)).await == Ok(Some(()));
                    last_probe.insert((began, is_there)).1
                }
            }
        };
        if is_there && is_overtaken {
            sleep_until(last_piece + END_FOLLOWS_WITHIN).await;
        }
        self.check_connected().and(if is_there { Ok(()) } else { Err(Withdrawn::Overdue) })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    fn is_overdue(presence: &Presence, unchanged_for: u64) -> bool {
        presence.is_overdue(seconds(unchanged_for))
    }

    fn line() -> Arc<Line> {
        Line::of_age(Duration::ZERO, None).into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_stood_still_replaces_only_what_is_older() {
        let presence = line().presence(Some(0), Manner::Bytes);
        advance(seconds(35)).await;
        presence.note_piece(MOST_BUFFERED + 1);
        assert!(is_overdue(&presence, 20));
        assert!(!is_overdue(&presence, 60));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_only_slow_replaces_anything() {
        let presence = line().presence(Some(0), Manner::Bytes);
        for _ in 0..10 {
            advance(seconds(20)).await;
            presence.note_progress();
        }
        assert!(presence.is_doubted() && !is_overdue(&presence, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_upload_gets_over_a_wait_once_more_has_come_than_buffers_hold() {
        let presence = line().presence(Some(0), Manner::Bytes);
        advance(seconds(35)).await;
        for _ in 0..2 {
            assert!(is_overdue(&presence, 0));
            presence.note_piece(MOST_BUFFERED + 1);
        }
        assert!(!is_overdue(&presence, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_arrival_is_told_from_a_wrong_clock() {
        for clock in [-900, 0, 900] {
            let line = line();
            assert!(!is_overdue(&line.presence(Some(clock), Manner::Bytes), 0));
            advance(seconds(40)).await;
            assert!(!line.presence(Some(clock + 1), Manner::Bytes).is_doubted());
            assert!(is_overdue(&line.presence(Some(clock + 35), Manner::Bytes), 0));
            let undated = line.presence(None, Manner::Bytes);
            assert!(undated.is_doubted() && !is_overdue(&undated, 0));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_trickles_out_of_buffers_dispels_no_doubt() {
        let presence = line().presence(Some(0), Manner::Bytes);
        for _ in 0..4 {
            advance(seconds(5)).await;
            presence.note_piece(1000);
        }
        assert!(presence.is_doubted());
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_clock_that_is_ahead_nor_an_earlier_delay_hides_a_delay() {
        for lag in [0, 20] {
            let line = line();
            for _ in 0..2 {
                advance(seconds(20)).await;
                assert!(line.presence(Some(lag), Manner::Bytes).is_doubted());
                line.note_answer();
            }
        }
    }
}
