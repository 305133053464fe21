//! Whether the client of a change still waits for its answer.
//!
//! Invariant: a change takes its place in the order of writes only while its client is known to wait. One that gives up
//! closes its connection, which the kernel tells. A broken line can hide that, or deliver the request ahead of it. So
//! unless the request was provably sent just now, the client must take a [`probe`] that left after the stamp was fixed.
//! That depends neither on the key nor on any clock but this node's monotonic one.
//!
//! A [`proxy`] takes the probe itself. Only against that are requests refused by their age, and by their key's.

mod age;
mod pace;
mod probe;
mod proxy;
mod socket;

use std::{
    cmp,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_cluster::requester::Withdrawn;
use cobble_names::{Carrier, FRESH_FOR, TcpInfo};
use hyper::Request;
use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, sleep_until, timeout},
};

use self::{
    age::Age,
    probe::{Manner, Probed, Probes, is_batch},
    socket::SocketView,
};

pub(crate) use self::{pace::Pace, socket::Socket};

/// How long a client may leave a response unread.
pub(crate) const DEAF_TIMEOUT: Duration = Duration::from_secs(120);

/// A request that may be older than this is probed. A write without an answer can be this late for another reason too: the
/// sites' stamp clocks differ by as much.
const DOUBTED_AFTER: Duration = Duration::from_millis(500);
/// A request that seems older than this finds out what it would replace.
const OLD_AFTER: Duration = Duration::from_secs(10);
/// Behind a proxy, a client that has not been heard for longer may have left. A signed date cannot show much less.
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// A request that has stood still for this long replaces no newer write. Most tools wait at least as long.
const OVERDUE_AFTER: Duration = Duration::from_secs(30);
/// More than the buffers between a client and this node hold.
const MOST_BUFFERED: usize = 32 << 20;
/// They are empty after this long on any line that works. A key that was never written looks older.
const LONGEST_BUFFERED: Duration = Duration::from_secs(15 * 60);
/// A signed date has whole seconds, and stamps come from several clocks.
const CLOCKS_DIFFER: Duration = Duration::from_secs(2);
/// By this much a signed date can be behind only because it has no fractions.
const ROUNDING: Duration = Duration::from_secs(1);

/// Linux accepts the last packet of a handshake this late, and a request may come with it.
const LONGEST_HANDSHAKE: Duration = Duration::from_secs(64);

/// A step's stamp is fixed a trip before it passes, and a change of a bucket is taken for older than it is.
const STAMPED_AHEAD_OF_A_PASS: Duration = Duration::from_secs(5);

/// Enough for a probe to be sent four times over a far line. A swap holds its key's turn meanwhile.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// Where nobody waits for it. The acknowledgement may be queued behind the client's other uploads.
const LONG_PROBE_TIMEOUT: Duration = Duration::from_secs(20);
/// The kernel signals no acknowledgement, so it is asked at least this often.
const ASK_EVERY: Duration = Duration::from_millis(10);
/// By then a proxy has passed on the end of a connection whose request was held back.
const END_FOLLOWS_WITHIN: Duration = Duration::from_millis(1500);

/// What is known of the client of one connection, from one request to the next.
pub(crate) struct Line {
    socket: OnceLock<SocketView>,
    /// The node that has the client's own connection, if that is another.
    carrier: Option<Carrier>,
    probes: Probes,
    /// Unless requests are pipelined, none that is yet to come was sent before this. With it, how many bytes came before.
    last_answer: Mutex<(Age, Option<u64>)>,
    /// The fewest seconds by which a signed date has been behind.
    least_lag: Mutex<Option<i64>>,
    is_from_a_proxy: AtomicBool,
    /// The client that a proxy's preamble has named.
    told_address: OnceLock<std::net::IpAddr>,
}

impl Line {
    /// For a connection on which nothing has been sent, and which the kernel may have made long before it was accepted.
    pub(crate) fn new(stream: &TcpStream) -> Self {
        Self::of_age(TcpInfo::of(stream).map_or(OLD_AFTER, |info| info.since_sent + info.handshake), None)
    }

    /// For a connection that another node has accepted, and handed on as `self`.
    pub(crate) fn handed_on(&self, carrier: Option<Carrier>) -> Self {
        Self::of_age(self.last_answer.lock().0.get() + FRESH_FOR, carrier)
    }

    fn of_age(age: Duration, carrier: Option<Carrier>) -> Self {
        let (socket, probes, least_lag, is_from_a_proxy, told_address) = Default::default();
        let last_answer = Mutex::new((Age::of(age), None));
        Self { socket, carrier, probes, last_answer, least_lag, is_from_a_proxy, told_address }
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
        *self.last_answer.lock() = (Age::of(Duration::ZERO), self.socket.get().and_then(SocketView::written));
    }

    /// Behind a proxy, a read's date shows how the client's clock stands too.
    pub(crate) fn note_read(&self, lag: impl FnOnce() -> Option<i64>) {
        if self.is_from_a_proxy.load(Relaxed) {
            let least_lag = &mut *self.least_lag.lock();
            *least_lag = least_lag.iter().copied().chain(lag()).min();
        }
    }

    /// For a request that has just been read, with a signed date that is `lag` seconds behind the cluster's time.
    pub(crate) fn presence(self: &Arc<Self>, lag: Option<i64>, sender: Sender) -> Presence {
        let ((answered, answer_began_at), info) =
            (*self.last_answer.lock(), self.socket.get().and_then(SocketView::info));
        let (idle, waited) = (answered.get(), info.map_or(Duration::ZERO, |info| info.since_received));
        let is_pipelined = info.zip(answer_began_at).is_some_and(|(info, began_at)| info.acknowledged <= began_at);

        let least_lag = &mut *self.least_lag.lock();
        let (behind, is_clock_known) = (least_lag.unwrap_or(0), least_lag.is_some());
        *least_lag = least_lag.iter().copied().chain(lag).min();
        let delay_if = |behind: i64| lag.map(|lag| Duration::from_secs((lag - behind).try_into().unwrap_or(0)));
        let delay = delay_if(behind).unwrap_or_default();
        // Earlier requests may have been late too, so they do not prove that the clock is behind.
        let longest_delay = delay_if(behind.min(0)).map(|delay| delay.min(idle));
        let is_proxied = sender.is_proxy || self.is_from_a_proxy.load(Relaxed);
        // A proxy that speaks HTTP picks its connection once the request is there, so that tells nothing of its age.
        let by_date = delay_if(0).filter(|_| is_proxied).unwrap_or_default();
        // One that passes TCP hides its own handshake. Without one of TLS after it, only a date bounds the first request's age.
        let has_no_bound = is_proxied && !(sender.is_proxy || sender.is_secure || is_clock_known);
        let is_from_the_future = lag.is_some_and(|lag| -lag > SILENT_AFTER.as_secs().cast_signed());
        let by_date = if has_no_bound && is_from_the_future { LONGEST_HANDSHAKE } else { by_date };
        let sent = idle.max(waited).max(delay.max(by_date).saturating_sub(ROUNDING));
        // One that adds a header may also hold a request back until it has all of the body, at every attempt.
        let held_up = longest_delay.filter(|_| !sender.is_proxy).unwrap_or_default();
        // A clock that is ahead hides a delay, so the first date on a client's own connection shows nothing.
        let unheard = longest_delay.filter(|_| is_clock_known || sender.is_proxy).unwrap_or(idle);
        Presence {
            line: self.clone(),
            sender,
            sent: Age::of(if is_pipelined { OLD_AFTER } else { sent }),
            dated: Age::of(delay_if(behind).unwrap_or(idle).max(waited)),
            // Without a proxy a date alone refuses nothing, since a clock that is behind gives the same.
            moved: Mutex::new(Age::of(delay.min(idle).max(waited))),
            heard: is_proxied.then(|| Mutex::new(Age::of(unheard.max(waited)))),
            was_there: is_proxied.then(|| Mutex::new(Age::of(Duration::ZERO))),
            old_date: (by_date > SILENT_AFTER).then(|| Age::of(by_date)),
            is_dated: lag.is_some(),
            came_late: held_up.max(waited) > SILENT_AFTER,
            mark: Mutex::new((Age::of(Duration::ZERO), 0)),
            last_piece: Mutex::new(Instant::now()),
            last_sign: Mutex::new(Instant::now()),
            last_probe: Default::default(),
            unanswered_probe: Mutex::new(None),
            passes: Mutex::default(),
        }
    }

    fn check_connected(&self) -> Result<(), Withdrawn> {
        if self.socket.get().is_some_and(SocketView::is_open) { Ok(()) } else { Err(Withdrawn::HungUp) }
    }

    /// Returns once the client's machine has acknowledged a new probe, or `None` if it never will.
    async fn probe(&self, manner: Manner) -> Option<()> {
        let socket = self.socket.get()?;
        self.probes.send(manner).await.then_some(())?;
        let (written, began) = (socket.written()?, Instant::now());
        while socket.is_open() {
            let acknowledged = match &self.carrier {
                Some(carrier) => carrier.acknowledged().await?,
                None => socket.info()?.acknowledged,
            };
            if acknowledged >= written {
                return Some(());
            }
            sleep(began.elapsed().min(ASK_EVERY)).await;
        }
        None
    }
}

/// What the head of a request tells of whoever has sent it.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    manner: Manner,
    is_batch: bool,
    is_proxy: bool,
    is_secure: bool,
}

impl Sender {
    pub(crate) fn of<B>(request: &Request<B>, is_secure: bool) -> Self {
        Self {
            manner: Manner::of(request),
            is_batch: is_batch(request),
            is_proxy: proxy::has_passed_on(request),
            is_secure,
        }
    }
}

/// A step by which a request is about to change something.
pub(crate) struct Commit {
    /// The age of what it would replace. It may be too great, so it can only add a refusal.
    pub unchanged_for: Duration,
    /// A plain write holds no turn, and meets no earlier step of its own request.
    pub is_plain: bool,
    /// Whether this node has been frozen or cut off since [the client fell silent](Presence::silent_since).
    pub node_was_away: bool,
}

impl Commit {
    /// Where the known past of a bucket's keys begins counts as a change of the key, if that surely came after the request.
    pub(crate) fn heed_bucket(&mut self, known_past: Duration) {
        self.unchanged_for = self.unchanged_for.min(known_past.saturating_add(CLOCKS_DIFFER + ROUNDING));
    }
}

/// What is known of the client of one request.
pub(crate) struct Presence {
    line: Arc<Line>,
    sender: Sender,
    /// The longest that it can be since the request was begun. Its body renews nothing, since that may have lain in buffers.
    sent: Age,
    /// The same by its signed date, if it has one.
    dated: Age,
    /// Since the request last made progress.
    moved: Mutex<Age>,
    /// Only behind a proxy: since the client itself was last heard.
    heard: Option<Mutex<Age>>,
    /// The same, if every piece that fits into the proxy's buffers has lain there.
    was_there: Option<Mutex<Age>>,
    /// Only behind a proxy: since its signed date, if that was long ago when it came. A clock that is behind gives the same.
    old_date: Option<Age>,
    is_dated: bool,
    /// Whether the request was held up on its way, or in the kernel.
    came_late: bool,
    /// A moment, and how many bytes have been read since.
    mark: Mutex<(Age, usize)>,
    last_piece: Mutex<Instant>,
    last_sign: Mutex<Instant>,
    /// When it began, and whether the client took it. The keys of a batch share one.
    last_probe: tokio::sync::Mutex<Option<(Age, bool)>>,
    unanswered_probe: Mutex<Option<Age>>,
    /// When its steps passed, each of which the next may take for a newer write. Those that follow closely count as one.
    passes: Mutex<Vec<Age>>,
}

impl Presence {
    /// A piece of the request has been read.
    pub(crate) fn note_piece(&self, bytes: usize) {
        let (since, read) = &mut *self.mark.lock();
        *read += bytes;
        // The client was still sending at the mark, so a wait before that no longer counts against a long upload.
        if *read > MOST_BUFFERED {
            for mut age in self.heard.iter().chain(&self.was_there).chain([&self.moved]).map(Mutex::lock) {
                *age = cmp::min_by_key(*age, *since, |age| age.get());
            }
            (*since, *read) = (Age::of(Duration::ZERO), 0);
        }
        *self.last_piece.lock() = Instant::now();
        self.heard.iter().for_each(|heard| heard.lock().renew_within(SILENT_AFTER));
        self.note_progress();
    }

    /// Since when a proxy's client has been silent, if that is long.
    pub(crate) fn silent_since(&self) -> Option<Instant> {
        Instant::now().checked_sub(self.silence()?.get())
    }

    pub(crate) fn note_progress(&self) {
        self.moved.lock().renew_within(OVERDUE_AFTER);
    }

    pub(crate) fn note_passed(&self) {
        let mut passes = self.passes.lock();
        if passes.last().is_none_or(|last| last.get() > DOUBTED_AFTER) {
            passes.push(Age::of(Duration::ZERO));
        }
    }

    /// Whether something may have been changed already.
    pub(crate) fn has_passed(&self) -> bool {
        !self.passes.lock().is_empty()
    }

    /// Whether a change of this age may be one of the request's own steps.
    fn may_be_own(&self, age: Duration) -> bool {
        let is_near =
            |pass: Duration| pass <= age.saturating_add(CLOCKS_DIFFER) && age <= pass + STAMPED_AHEAD_OF_A_PASS;
        self.passes.lock().iter().map(|pass| pass.get()).any(is_near)
    }

    /// Whether the client takes longer to acknowledge than on any sound line.
    pub(crate) fn leaves_a_probe_waiting(&self) -> bool {
        self.unanswered_probe.lock().is_some_and(|probe| probe.get() > DOUBTED_AFTER)
    }

    pub(crate) fn is_doubted(&self) -> bool {
        self.sent.get() > DOUBTED_AFTER
    }

    /// Whether it is doubted, and too young to be refused for what it would replace.
    pub(crate) fn needs_only_a_probe(&self) -> bool {
        self.is_doubted()
            && self.dated.get() <= OLD_AFTER
            && self.silence().or(self.old_date).or(self.buffered()).is_none()
    }

    pub(crate) fn check_connected(&self) -> Result<(), Withdrawn> {
        self.line.check_connected()
    }

    /// If a proxy's client has been silent for long.
    fn silence(&self) -> Option<Age> {
        Some(*self.heard.as_ref()?.lock()).filter(|heard| heard.get() > SILENT_AFTER)
    }

    /// If a proxy's client may have left long ago, although pieces keep coming.
    fn buffered(&self) -> Option<Age> {
        Some(*self.was_there.as_ref()?.lock()).filter(|since| since.get() > SILENT_AFTER)
    }

    /// Whether the key was written while the request may have lain in a proxy's buffers. Ask after [`Commit::heed_bucket`],
    /// since a move's new shards may not have that write yet.
    pub(crate) fn is_overtaken_in_buffers(&self, commit: &Commit) -> bool {
        // The client's own write just before must not count, and it gives up no request within a second.
        let may_have_left = self.buffered().map(|since| since.get().min(LONGEST_BUFFERED) - ROUNDING);
        may_have_left.is_some_and(|since| commit.unchanged_for < since) && self.meets_only_others(commit)
    }

    fn meets_only_others(&self, commit: &Commit) -> bool {
        commit.is_plain || !self.may_be_own(commit.unchanged_for)
    }

    fn is_overdue(&self, commit: &Commit) -> bool {
        let is_overtaken = |age: Age, limit| age.is_overtaken(limit, commit.unchanged_for, CLOCKS_DIFFER);
        let moved = *self.moved.lock();
        let meets_only_others = self.meets_only_others(commit);
        // The keys of a batch that have passed tell nothing of the next.
        if (meets_only_others || self.sender.is_batch)
            && self.old_date.is_some_and(|date| is_overtaken(date, SILENT_AFTER))
        {
            return true;
        }
        match self.silence() {
            None => is_overtaken(moved, OVERDUE_AFTER),
            Some(_) if self.came_late || commit.node_was_away => true,
            // No date was rounded, so what is older than the connection's last answer is older than the request.
            Some(_) if !self.is_dated && commit.unchanged_for >= self.sent.get() => false,
            Some(silence) if meets_only_others => is_overtaken(silence, SILENT_AFTER),
            Some(_) => is_overtaken(moved, OLD_AFTER),
        }
    }

    /// Shows that the client is there even now. Call it once the step's stamp or ballot is fixed.
    pub(crate) async fn dispel_doubt(&self, commit: Commit) -> Result<(), Withdrawn> {
        if self.is_overdue(&commit) {
            return Err(Withdrawn::Overdue);
        }
        let is_overtaken = self.dated.is_overtaken(OLD_AFTER, commit.unchanged_for, CLOCKS_DIFFER);
        let is_there =
            self.is_there(if commit.is_plain && !is_overtaken { LONG_PROBE_TIMEOUT } else { PROBE_TIMEOUT }).await;
        if is_there && is_overtaken {
            let last_piece = *self.last_piece.lock();
            sleep_until(last_piece + END_FOLLOWS_WITHIN).await;
        }
        self.check_connected().and(if is_there { Ok(()) } else { Err(Withdrawn::Unconfirmed) })
    }

    async fn is_there(&self, limit: Duration) -> bool {
        // A probe for each of a batch's keys would fill the answer with interim responses, of which clients take only a few.
        let asked = Age::of(if self.sender.is_batch { DOUBTED_AFTER } else { Duration::ZERO });
        let mut last_probe = self.last_probe.lock().await;
        match *last_probe {
            Some((began, is_there)) if asked.get() > began.get() || !is_there => is_there,
            _ => {
                let began = Age::of(Duration::ZERO);
                *self.unanswered_probe.lock() = Some(began);
                let is_there = timeout(limit, self.line.probe(self.sender.manner)).await == Ok(Some(()));
                self.unanswered_probe.lock().take();
                last_probe.insert((began, is_there)).1
            }
        }
    }
}

#[cfg(test)]
mod tests;
