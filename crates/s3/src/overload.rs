//! Letting fewer requests in while the node is short of CPU.
//!
//! A node that is behind answers its peers late too. They hedge, resend and at last take it for dead, which makes more
//! work for all and ends with less done than before. So when its tasks have waited too long for their turn, for long
//! enough that it is no hiccup, the node lowers its limit on requests in progress, until they no longer wait.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};

use crate::{admission::MAX_OVERLOAD_LIMIT, call::Context};

const TICK: Duration = Duration::from_millis(100);
/// A request waits for its turn about six times, so this much adds half a second. Up to that, slow is better than
/// refused.
const TOO_LONG: Duration = Duration::from_millis(80);
/// Well before members are refused, repair is held back, unless too few requests are in progress for any to be refused.
const REPAIR_YIELDS_AT: Duration = Duration::from_millis(25);
/// For how much longer ticks must have been late than on time. One tick, however late, counts as half of it.
const PERSISTENT: Duration = Duration::from_millis(600);
/// A tick this late, out of the blue, shows that the node was frozen. It gets as long again to work off what has piled
/// up.
const FROZEN: Duration = Duration::from_secs(3);
/// However strained, a node takes this many requests: 850 a second in the busiest site, for 300 ms each.
const MIN_OVERLOAD_LIMIT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Overload {
    late_for: Duration,
    limit: usize,
    thawing_for: Duration,
}

impl Overload {
    const NONE: Self = Self { late_for: Duration::ZERO, limit: MAX_OVERLOAD_LIMIT, thawing_for: Duration::ZERO };

    fn after(self, lag: Duration, in_progress: usize) -> Self {
        if !self.thawing_for.is_zero() {
            return Self { thawing_for: self.thawing_for.saturating_sub(TICK + lag), ..self };
        }
        if lag >= FROZEN && self == Self::NONE {
            return Self { thawing_for: FROZEN, ..self };
        }
        if lag < TOO_LONG {
            let limit = (self.limit + self.limit / 16).min(MAX_OVERLOAD_LIMIT);
            return Self { late_for: self.late_for.saturating_sub(TICK), limit, ..self };
        }
        let late_for = (self.late_for + (TICK + lag).min(PERSISTENT / 2)).min(PERSISTENT);
        if late_for < PERSISTENT {
            return Self { late_for, ..self };
        }
        // Ticks come seldom on a node that is far behind, so each must cut deeper.
        let share = TOO_LONG.div_duration_f64(lag).clamp(0.25, 0.875);
        Self {
            late_for,
            limit: ((self.limit.min(in_progress) as f64 * share) as usize).max(MIN_OVERLOAD_LIMIT),
            ..self
        }
    }
}

pub(crate) async fn watch(context: Arc<Context>) {
    let Context { admission, objects, .. } = &*context;
    let mut overload = Overload::NONE;
    loop {
        let due = Instant::now() + TICK;
        sleep(TICK).await;
        if let Some(threads) = cobble_host::runtime::extra_threads() {
            let _ = threads.spawn(async {}).await;
        }
        let (lag, in_progress) = (due.elapsed(), admission.in_progress());
        if lag >= REPAIR_YIELDS_AT && in_progress >= MIN_OVERLOAD_LIMIT / 2 {
            objects.note_overload();
        }
        overload = overload.after(lag, in_progress);
        admission.set_overload_permits(overload.limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(overload: Overload, ticks: usize, lag: Duration) -> Overload {
        (0..ticks).fold(overload, |overload, _| overload.after(lag, 1000))
    }

    #[test]
    fn a_pause_refuses_nobody() {
        assert_eq!(after(Overload::NONE, 1, Duration::from_secs(60)).limit, MAX_OVERLOAD_LIMIT);
    }

    #[test]
    fn nor_does_working_off_what_piled_up_in_it_unless_that_goes_on() {
        let (thawed, lag) = (after(Overload::NONE, 1, Duration::from_secs(60)), Duration::from_millis(400));
        assert_eq!(after(thawed, 4, lag).limit, MAX_OVERLOAD_LIMIT);
        assert_eq!(after(thawed, 10, lag).limit, MIN_OVERLOAD_LIMIT);
    }

    #[test]
    fn lasting_overload_lets_fewer_in_until_it_ends() {
        let overloaded = after(Overload::NONE, 50, TOO_LONG);
        assert_eq!(overloaded.limit, MIN_OVERLOAD_LIMIT);
        assert_eq!(after(overloaded, 100, Duration::ZERO), Overload::NONE);
    }
}
