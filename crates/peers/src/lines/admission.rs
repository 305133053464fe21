//! Admission control for this site's line: refusing early what it cannot carry, so that the rest gets through.
//!
//! A small request leaves at once and has no congestion window, so a line that is given too many drops packets of all
//! of them. While the line overflows, each node therefore lowers a limit on its members' requests in progress. The limit
//! grows back ever faster once the queue has gone.
//!
//! A request over the limit waits for a permit. It is refused only if the line is **behind**: it is full, and
//! more are waiting than it works off in a few seconds. Waiting does not cure that, so while refusals go on, new requests
//! wait only briefly. That ends at once if the line [widens](super::capacity).

use std::{
    collections::BTreeMap,
    future::poll_fn,
    task::{Poll, Waker},
    time::Duration,
};

use cobble_model::mutation::{reached, rule};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Reading;
use crate::{Error, Result};

/// The lowest limit, for a whole site. So many requests about fill 2 Mbit/s. If the line overflows with fewer, they are
/// not what fills it.
const LEAST_IN_SITE: f64 = 48.0;
const LEAST_ON_NODE: f64 = 4.0;
/// The highest limit, which is as good as none.
const MOST: f64 = 4096.0;
/// How many ticks of overflow pass before the limit falls. Third copies and repair give way first.
const GRACE_TICKS: u32 = 10;
/// Of the requests in progress, so that a cut which has yet to take effect is not cut again. Only behind an endless queue,
/// where they may never end, it is of the limit.
const CUT: f64 = 0.85;
const DEEP_CUT: f64 = 0.5;
/// The time between two cuts of the limit: the longest round trip behind a full queue, by when the last cut shows.
const BETWEEN_CUTS: Duration = Duration::from_millis(400);
/// The gauge's share of lost packets is a mean over time. If it falls to this in a tick, it is mostly of the past.
const FADING: f64 = 0.95;
/// By what part the limit grows in a tick, times the number of ticks in a row with a short queue.
const GROWTH: f64 = 0.01;
/// While requests wait, each step lets more onto the line, and an overflow shows only five ticks later.
const MOST_GROWTH_UNDER_LOAD: f64 = 0.08;
/// When the line widens, the limit is at least this many times its lowest.
const JUMP: f64 = 3.0;
/// The line is behind if the requests that wait would take it longer than this.
const LONGEST_BACKLOG: Duration = Duration::from_secs(4);
/// A line that has had a short queue for this long has room, and only the limit has yet to grow into it.
const ROOM_AFTER_TICKS: u32 = 10;
/// When a request that waits looks whether to give up: soon if others are being refused, then as late as a refusal within
/// 2 s allows, and last in case the line has stopped since.
const SHORT_WAIT: Duration = Duration::from_millis(200);
const WAIT: Duration = Duration::from_millis(1750);
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// A request that was let in before the limit fell is given up at this age, while far too many are still in progress.
const LONGEST_IN_EXCESS: Duration = Duration::from_millis(1500);
/// Those are given up before any request that waits is refused, since they are older still.
const LONG_WAIT: Duration = Duration::from_millis(1000);
const LOOK_EVERY: Duration = Duration::from_millis(50);

tokio::task_local! {
    /// The running request has a permit. If its steps waited for more, all holders could be waiting for each other.
    static IS_ADMITTED: ();
}

#[derive(Default)]
pub(super) struct Admission(Mutex<AdmissionState>);

#[derive(Default)]
struct AdmissionState {
    limit: Option<f64>,
    in_progress: usize,
    /// By their numbers among the arrivals. Nobody waits while there is room.
    waiting: BTreeMap<u64, Option<Waker>>,
    arrivals: u64,
    admitted: u64,
    last_cut: Option<Instant>,
    /// Of the last tick, by direction.
    losses: [f64; 2],
    calm_ticks: u32,
    /// Ticks of overflow since the last calm one.
    full_ticks: u32,
    /// When a request that had waited for [`LONG_WAIT`] last found the line behind, and when one was last refused.
    last_behind: Option<Instant>,
    last_refusal: Option<Instant>,
    /// From when the line overflows with the limit at its least, until nobody is refused any more.
    is_saturated: bool,
}

impl AdmissionState {
    fn has_room(&self) -> bool {
        self.limit.is_none_or(|limit| (self.in_progress as f64) < limit.round())
    }

    /// All at once. If each had to wake the next, a busy processor would let in only one for each pass through its tasks.
    fn let_in(&mut self) {
        while let Some((_, waker)) = self.has_room().then(|| self.waiting.pop_first()).flatten() {
            (self.in_progress, self.admitted) = (self.in_progress + 1, self.admitted + 1);
            waker.into_iter().for_each(Waker::wake);
        }
    }

    fn is_full(&self) -> bool {
        self.last_cut.is_some() && self.calm_ticks < ROOM_AFTER_TICKS
    }

    /// Whether requests in progress should be given up. A line that is only lossy overflows too, so only while it is behind.
    fn is_in_excess(&self) -> bool {
        self.calm_ticks == 0
            && self.limit.is_some_and(|limit| self.in_progress as f64 > limit * 2.0)
            && (self.is_refusing() || self.last_behind.is_some_and(|at| at.elapsed() < LONG_WAIT))
    }

    fn is_refusing(&self) -> bool {
        self.last_refusal.is_some_and(|at| at.elapsed() < WAIT) && self.is_full()
    }
}

/// A request's place in the queue, and then its permit to use the line.
struct Ticket<'a>(&'a Admission, u64);

impl Ticket<'_> {
    async fn turn(&self) {
        poll_fn(|context| match self.0.0.lock().waiting.get_mut(&self.1) {
            Some(waker) => {
                *waker = Some(context.waker().clone());
                Poll::Pending
            }
            None => Poll::Ready(()),
        })
        .await
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let state = &mut *self.0.0.lock();
        if state.waiting.remove(&self.1).is_none() {
            state.in_progress -= 1;
            state.let_in();
        }
    }
}

fn least_limit(nodes_in_site: usize) -> f64 {
    LEAST_ON_NODE.max(LEAST_IN_SITE / nodes_in_site.max(1) as f64)
}

impl Admission {
    /// Takes both directions' readings, once in each tick.
    pub(super) fn follow(&self, mut readings: [Reading; 2], nodes_in_site: usize) {
        let state = &mut *self.0.lock();
        for (reading, last) in readings.iter_mut().zip(&mut state.losses) {
            if reading.loss < std::mem::replace(last, reading.loss) * FADING {
                reading.loss = 0.0;
            }
        }
        let any = |test: fn(Reading) -> bool| readings.into_iter().any(test);
        state.calm_ticks = if any(Reading::is_long) || any(Reading::overflows) { 0 } else { state.calm_ticks + 1 };
        state.full_ticks = if state.calm_ticks > 0 { 0 } else { state.full_ticks + u32::from(any(Reading::overflows)) };
        let is_past_grace = state.limit.is_some() || state.full_ticks > GRACE_TICKS || any(Reading::is_ruinous);
        if !(any(Reading::overflows) && is_past_grace && rule("full_line_refuses")) {
            let most = if state.waiting.is_empty() { f64::MAX } else { MOST_GROWTH_UNDER_LOAD };
            let growth = 1.0 + most.min(GROWTH * f64::from(state.calm_ticks + 1));
            state.limit = state.limit.map(|limit| limit * growth).filter(|&limit| limit < MOST);
        } else if state.last_cut.is_none_or(|at| at.elapsed() >= BETWEEN_CUTS) {
            let (limit, least) = (state.limit.unwrap_or(MOST), least_limit(nodes_in_site));
            let used = (state.in_progress as f64).min(if any(Reading::is_endless) { limit } else { MOST });
            let cut = used * if any(Reading::is_ruinous) { DEEP_CUT } else { CUT };
            state.limit = Some(cut.min(limit).max(least));
            state.last_cut = Some(Instant::now());
            state.is_saturated |= any(Reading::is_ruinous) || (state.is_refusing() && used <= least);
        }
        state.is_saturated &= any(Reading::overflows) || state.is_refusing();
        state.let_in();
    }

    /// What the line could not carry before says nothing any more.
    pub(super) fn note_widening(&self, nodes_in_site: usize) {
        let state = &mut *self.0.lock();
        state.limit = state.limit.map(|limit| limit.max(least_limit(nodes_in_site) * JUMP));
        (state.last_cut, state.last_refusal) = (None, None);
        state.let_in();
    }

    pub(super) fn is_limiting(&self) -> bool {
        self.0.lock().limit.is_some()
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.0.lock().is_saturated
    }

    pub(super) fn has_waiters(&self) -> bool {
        let state = self.0.lock();
        !state.waiting.is_empty() || state.is_refusing()
    }

    /// With whether it has to wait.
    fn ticket(&self) -> (Ticket<'_>, bool) {
        let state = &mut *self.0.lock();
        state.arrivals += 1;
        let must_wait = !state.has_room();
        if must_wait {
            state.waiting.insert(state.arrivals, None);
        } else {
            (state.in_progress, state.admitted) = (state.in_progress + 1, state.admitted + 1);
        }
        (Ticket(self, state.arrivals), must_wait)
    }

    pub(super) async fn small<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        if IS_ADMITTED.try_with(|()| ()).is_ok() {
            return request.await;
        }
        let (came, (ticket, must_wait)) = (Instant::now(), self.ticket());
        if must_wait {
            Box::pin(self.wait_for_turn(&ticket, came)).await?;
        }
        let excess = async {
            sleep_until(came + LONGEST_IN_EXCESS).await;
            while !(self.0.lock().is_in_excess() && rule("excess_requests_are_given_up")) {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            outcome = IS_ADMITTED.scope((), request) => outcome,
            () = excess => Err(Error::Overloaded),
        }
    }

    async fn wait_for_turn(&self, ticket: &Ticket<'_>, came: Instant) -> Result<()> {
        let admitted_before = self.0.lock().admitted;
        for wait in [SHORT_WAIT, LONG_WAIT, WAIT, LONGEST_WAIT] {
            if timeout_at(came + wait, ticket.turn()).await.is_ok() {
                return Ok(());
            }
            let mut state = self.0.lock();
            let worked_off = (state.admitted - admitted_before) as f64 * LONGEST_BACKLOG.div_duration_f64(wait);
            let fits = state.waiting.len() as f64 <= worked_off && rule("backlog_that_fits_is_served");
            let is_behind = state.is_full() && !fits;
            if state.is_refusing() || (is_behind && wait == WAIT) {
                break;
            } else if is_behind && wait == LONG_WAIT {
                state.last_behind = Some(Instant::now());
            }
        }
        self.0.lock().last_refusal = Some(Instant::now());
        reached("refused_for_a_full_line");
        Err(Error::Overloaded)
    }

    /// Lets the small requests that wait go first for a while, and is refused only while those are. It holds no permit,
    /// since a transfer follows the queue by itself.
    pub(super) async fn large(&self) -> Result<()> {
        let came = Instant::now();
        while !self.0.lock().has_room() && came.elapsed() < WAIT {
            if came.elapsed() >= SHORT_WAIT && self.0.lock().is_refusing() {
                reached("refused_for_a_full_line");
                return Err(Error::Overloaded);
            }
            Box::pin(sleep(LOOK_EVERY)).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    fn losing(loss: f64) -> [Reading; 2] {
        [Reading::default(), Reading { loss, ..Reading::default() }]
    }

    fn all_permits(admission: &Admission) -> Vec<(Ticket<'_>, bool)> {
        std::iter::repeat_with(|| admission.ticket()).take_while(|(_, must_wait)| !must_wait).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_is_saturated_from_ruinous_loss_until_nobody_is_refused() {
        let admission = Admission::default();
        let tick = |loss| admission.follow(losing(loss), 1);
        tick(0.5);
        assert!(admission.is_saturated());
        let permits = all_permits(&admission);
        assert!(admission.small(async { Ok(()) }).await.is_err() && admission.large().await.is_err());
        tick(0.0);
        assert!(admission.is_saturated());
        drop(permits);
        sleep(Duration::from_secs(2)).await;
        tick(0.0);
        assert!(!admission.is_saturated());
    }

    /// The waits of the requests that are served and of those that are refused, where 480 a second get through.
    async fn waits(per_second: u32, seconds: u32) -> [Vec<Duration>; 2] {
        let admission = Admission::default();
        let overflow = async {
            loop {
                admission.follow(losing(0.5), 1);
                sleep(BETWEEN_CUTS).await;
            }
        };
        let request = async |number| {
            sleep(Duration::from_secs(1) * number / per_second).await;
            let came = Instant::now();
            let outcome = admission.small(async { sleep(Duration::from_millis(100)).map(Ok).await }).await;
            (came.elapsed(), outcome.is_ok())
        };
        let outcomes = tokio::select! {
            biased;
            never = overflow => never,
            outcomes = join_all((0..per_second * seconds).map(request)) => outcomes,
        };
        [true, false].map(|was_served| outcomes.iter().filter(|it| it.1 == was_served).map(|it| it.0).collect())
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_that_the_line_works_off_in_seconds_is_only_delayed() {
        let [served, refused] = waits(600, 12).await;
        assert!(refused.is_empty() && served.iter().max() > Some(&WAIT));
        let _without = cobble_model::mutation::without("backlog_that_fits_is_served");
        assert!(!waits(600, 12).await[1].is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_overload_is_refused_early_and_leaves_no_long_queue() {
        for per_second in [600, 1000, 3000] {
            let [served, refused] = waits(per_second, 30).await;
            assert!(served.len() >= 470 * 30 && refused.iter().max() < Some(&Duration::from_secs(2)));
            assert!(served.iter().max() < Some(&(LONGEST_BACKLOG + WAIT)) && served.last() < Some(&(SHORT_WAIT * 2)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_has_widened_refuses_nobody_for_what_came_before() {
        let admission = Admission::default();
        admission.follow(losing(0.5), 1);
        let _before = all_permits(&admission);
        assert!(admission.small(async { Ok(()) }).await.is_err());
        admission.note_widening(1);
        let stalled = all_permits(&admission);
        let (outcome, ()) = tokio::join!(admission.small(async { Ok(()) }), sleep(WAIT * 2).map(|()| drop(stalled)));
        outcome.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_of_a_request_needs_no_second_permit() {
        let admission = Admission::default();
        admission.follow(losing(0.5), 1);
        let mut permits = all_permits(&admission);
        permits.pop();
        admission.small(admission.small(async { Ok(()) })).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn one_overflow_cuts_the_limit_once_however_long_it_is_remembered() {
        let admission = Admission::default();
        let mut permits: Vec<_> = (0..400).map(|_| admission.ticket()).collect();
        for tick in 0..10 {
            admission.follow(losing(0.9 * 0.87_f64.powi(tick)), 1);
            permits.truncate(200);
            sleep(Duration::from_millis(100)).await;
        }
        assert!(admission.0.lock().limit >= Some(200.0));
    }
}
