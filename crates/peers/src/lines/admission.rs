//! Admission control for this site's line: refusing early what it cannot carry, so that the rest gets through.
//!
//! A small request leaves at once and has no congestion window, so a line that is given too many drops packets of all
//! of them. While the line overflows, each node therefore lowers a limit on its members' requests in progress. A
//! request over the limit waits briefly for a permit, and is then refused. The limit grows back ever faster once the
//! queue has gone.
//!
//! A line that was choked may [widen](super::capacity) all at once. The requests that have piled up are then no sign of an
//! overload: the limit jumps, and nobody is refused early because of them. They can be more than the line works off in
//! seconds, so new requests pass them.

use std::time::Duration;

use cobble_model::mutation::{reached, rule};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Reading, waiting::Waiting};
use crate::{Error, Result};

/// The lowest limit, for a whole site. So many requests about fill 2 Mbit/s. If the line overflows with fewer, they are
/// not what fills it.
const LEAST_IN_SITE: f64 = 48.0;
const LEAST_ON_NODE: f64 = 4.0;
/// The highest limit, which is as good as none.
const MOST: f64 = 4096.0;
/// How many ticks of overflow pass before the limit falls. Third copies and repair give way first.
const GRACE_TICKS: u32 = 10;
const CUT: f64 = 0.85;
const DEEP_CUT: f64 = 0.5;
/// The time between two cuts of the limit: the longest round trip behind a full queue, by when the last cut shows.
const BETWEEN_CUTS: Duration = Duration::from_millis(400);
/// By what part the limit grows in a tick, times the number of ticks in a row with a short queue.
const GROWTH: f64 = 0.01;
/// How long a request waits for a permit: as long as a refusal within 2 s allows, so that a burst is only delayed, but
/// briefly while others are being refused anyway.
const TIMEOUT: Duration = Duration::from_millis(1750);
const SHORT_TIMEOUT: Duration = Duration::from_millis(200);
/// A request that was let in before the limit fell is given up at this age, while far too many are still in progress.
const LONGEST_IN_EXCESS: Duration = Duration::from_millis(1500);
/// Those are given up before any request that waits is refused, since they are older still.
const LONG_WAIT: Duration = Duration::from_millis(1000);
/// When the line widens the limit rises by this factor, and for this long every request may wait its full time.
const JUMP: f64 = 3.0;
const CATCHING_UP: Duration = Duration::from_secs(5);
/// Requests that were waiting for other sites, such as for their rights, all get here within this of the widening.
const PILE_ARRIVES: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Admission {
    state: Mutex<AdmissionState>,
    /// By whether they may have piled up in a choke, and then in order of arrival.
    queue: Waiting<bool>,
}

#[derive(Default)]
struct AdmissionState {
    limit: Option<f64>,
    in_progress: usize,
    last_cut: Option<Instant>,
    calm_ticks: u32,
    /// Ticks of overflow since the last calm one.
    full_ticks: u32,
    /// When a small request had last waited for [`LONG_WAIT`], and when one was last refused.
    last_long_wait: Option<Instant>,
    last_refusal: Option<Instant>,
    /// From when the line overflows with the limit at its least, until nobody is refused any more.
    is_saturated: bool,
    widened: Option<Instant>,
}

impl AdmissionState {
    fn has_room(&self) -> bool {
        self.limit.is_none_or(|limit| (self.in_progress as f64) < limit.round())
    }

    /// Whether requests in progress should be given up. A line that is only lossy overflows too, so only while others
    /// wait for long, or are refused.
    fn is_in_excess(&self) -> bool {
        self.calm_ticks == 0
            && !self.is_catching_up()
            && self.limit.is_some_and(|limit| self.in_progress as f64 > limit * 2.0)
            && (self.is_refusing() || self.last_long_wait.is_some_and(|at| at.elapsed() < LONG_WAIT))
    }

    fn is_refusing(&self) -> bool {
        self.last_refusal.is_some_and(|at| at.elapsed() < TIMEOUT) && !self.is_catching_up()
    }

    fn is_catching_up(&self) -> bool {
        self.widened.is_some_and(|at| at.elapsed() < CATCHING_UP)
    }
}

/// Lets one request use the line, until it is dropped.
struct Permit<'a>(&'a Admission);

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().in_progress -= 1;
        self.0.queue.wake_first();
    }
}

impl Admission {
    /// Takes both directions' readings, once in each tick.
    pub(super) fn follow(&self, readings: [Reading; 2], nodes_in_site: usize) {
        let state = &mut *self.state.lock();
        let any = |test: fn(Reading) -> bool| readings.into_iter().any(test);
        state.calm_ticks = if any(Reading::is_long) || any(Reading::overflows) { 0 } else { state.calm_ticks + 1 };
        state.full_ticks = if state.calm_ticks > 0 { 0 } else { state.full_ticks + u32::from(any(Reading::overflows)) };
        let is_past_grace = state.limit.is_some() || state.full_ticks > GRACE_TICKS || any(Reading::is_ruinous);
        if !(any(Reading::overflows) && is_past_grace && rule("full_line_refuses")) {
            let growth = 1.0 + GROWTH * f64::from(state.calm_ticks + 1);
            state.limit = state.limit.map(|limit| limit * growth).filter(|&limit| limit < MOST);
            self.queue.wake_first();
        } else if state.last_cut.is_none_or(|at| at.elapsed() >= BETWEEN_CUTS) {
            let used = state.limit.unwrap_or(MOST).min(state.in_progress as f64);
            let least = LEAST_ON_NODE.max(LEAST_IN_SITE / nodes_in_site.max(1) as f64);
            state.limit = Some((used * if any(Reading::is_ruinous) { DEEP_CUT } else { CUT }).max(least));
            state.last_cut = Some(Instant::now());
            state.is_saturated |= any(Reading::is_ruinous) || (state.is_refusing() && used <= least);
        }
        state.is_saturated &= any(Reading::overflows) || state.is_refusing();
    }

    /// Both directions usually widen, one soon after the other. That counts once.
    pub(super) fn note_widening(&self, at: Instant) {
        let state = &mut *self.state.lock();
        if state.widened.is_none_or(|last| at > last + CATCHING_UP) {
            (state.widened, state.limit) = (Some(at), state.limit.map(|limit| limit * JUMP));
        }
    }

    pub(super) fn is_limiting(&self) -> bool {
        self.state.lock().limit.is_some()
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.state.lock().is_saturated
    }

    pub(super) fn has_waiters(&self) -> bool {
        !self.queue.is_empty() || self.state.lock().is_refusing()
    }

    fn try_permit(&self) -> Option<Permit<'_>> {
        let mut state = self.state.lock();
        state.has_room().then(|| {
            state.in_progress += 1;
            Permit(self)
        })
    }

    /// A permit, if there is one that nobody waits for.
    fn spare_permit(&self) -> Option<Permit<'_>> {
        let is_first = !self.is_limiting() || self.queue.is_empty();
        is_first.then(|| self.try_permit())?
    }

    pub(super) async fn small<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let old_at = Instant::now() + LONGEST_IN_EXCESS;
        let _permit = self.permit().await?;
        let excess = async {
            sleep_until(old_at).await;
            while !(self.state.lock().is_in_excess() && rule("excess_requests_are_given_up")) {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            outcome = request => outcome,
            () = excess => Err(Error::Overloaded),
        }
    }

    async fn permit(&self) -> Result<Permit<'_>> {
        if let Some(permit) = self.spare_permit() {
            return Ok(permit);
        }
        let is_after_the_pile = |at: Instant| (PILE_ARRIVES..CATCHING_UP).contains(&at.elapsed());
        let goes_first = self.state.lock().widened.is_some_and(is_after_the_pile);
        let in_turn = self.queue.until(!goes_first, || self.try_permit());
        let noting_long_wait = async {
            let mut in_turn = std::pin::pin!(in_turn);
            if let Ok(permit) = timeout(LONG_WAIT, &mut in_turn).await {
                return permit;
            }
            self.state.lock().last_long_wait = Some(Instant::now());
            in_turn.await
        };
        let permit = Box::pin(self.within_timeout(noting_long_wait)).await;
        permit.inspect_err(|_| self.state.lock().last_refusal = Some(Instant::now()))
    }

    /// Waits until no small request does, and is refused only while those are. It holds no permit, since a transfer
    /// follows the queue by itself.
    pub(super) async fn large(&self) -> Result<()> {
        if self.spare_permit().is_some() {
            return Ok(());
        }
        let last = async {
            while self.spare_permit().is_none() {
                sleep(LOOK_EVERY).await;
            }
        };
        Box::pin(self.within_timeout(last))
            .await
            .or_else(|refusal| if self.state.lock().is_refusing() { Err(refusal) } else { Ok(()) })
    }

    async fn within_timeout<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let max_wait = if self.state.lock().is_refusing() { SHORT_TIMEOUT } else { TIMEOUT };
        timeout(max_wait, wait).await.map_err(|_| {
            reached("refused_for_a_full_line");
            Error::Overloaded
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_is_saturated_from_ruinous_loss_until_nobody_is_refused() {
    let admission = Admission::default();
    let tick = |loss| admission.follow([Reading::default(), Reading { loss, ..Reading::default() }], 1);
    tick(0.5);
    assert!(admission.is_saturated());
    let permits: Vec<_> = std::iter::from_fn(|| admission.try_permit()).collect();
    assert!(admission.small(async { Ok(()) }).await.is_err() && admission.large().await.is_err());
    tick(0.0);
    assert!(admission.is_saturated());
    drop(permits);
    sleep(Duration::from_secs(2)).await;
    tick(0.0);
    assert!(!admission.is_saturated());
}

#[tokio::test(start_paused = true)]
async fn a_new_request_passes_those_that_piled_up_in_a_choke() {
    let admission = Admission::default();
    admission.follow([Reading { loss: 0.5, ..Reading::default() }; 2], 1);
    admission.note_widening(Instant::now());
    let mut permits: Vec<_> = std::iter::from_fn(|| admission.try_permit()).collect();
    let request = async |millis| {
        sleep(Duration::from_millis(millis)).await;
        admission.permit().await.ok()
    };
    let free_one = async {
        sleep(Duration::from_millis(1500)).await;
        permits.pop();
    };
    let (piled_up, new, ()) = tokio::join!(request(500), request(1200), free_one);
    assert!(piled_up.is_none() && new.is_some());
}
