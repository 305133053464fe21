//! Congestion control: how much of one class may be on its way to one peer.
//!
//! The window follows the delay in queues, not loss. That keeps a home line's queue short for the small requests of
//! every node behind it, since all of them see the same queue, and it fills a long link that drops packets at random. A
//! class with a lower target backs off sooner, which is how repair yields to members, on other nodes too.

use std::time::{Duration, Instant};

use cobble_host::Class;

use crate::rates::{BURST, CALM};

/// Twice what 200 Mbit/s holds at 300 ms, in fragments.
const MAX_FRAGMENTS: f64 = 11_000.0;

/// Growth in a round, as a share of the window: just after a cut, and the factor by which it rises in each round that
/// finds no queue.
const CAUTIOUS_GROWTH: f64 = 1.0 / 32.0;
const ACCELERATION: f64 = 1.5;

/// Growth in a round besides, in fragments. It lets a small flow catch up with a large one.
const FAIR_GROWTH: f64 = 2.0;

/// A cut leaves this share of what the path holds without a queue, so that the queue drains.
const DRAIN: f64 = 0.95;

/// Less loss than this in a round is taken for noise. More means a queue too short to show as delay.
const TOLERATED_LOSS: f64 = 0.08;
/// It takes this many losses too, or in a small window one for every so many fragments.
const MIN_LOSSES: f64 = 4.0;
const FRAGMENTS_PER_LOSS: f64 = 8.0;
const LOSS_CUT: f64 = 0.7;
/// Such loss takes a window below its class's least, down to this. A site can have hundreds of flows on its one line,
/// and their least windows together would saturate it.
const LEAST_AFTER_LOSS: f64 = 1.0;
/// Down there a round adds only this.
const TIMID_GROWTH: f64 = 0.5;
/// A round that has lost over this share halves the window as well.
const RUINOUS_LOSS: f64 = 0.25;

/// How many times its target a class may be over a cap before it pauses.
const PAUSE_TARGETS: u32 = 4;

/// The window halves for each of these in which it is not used, down to where it began.
const IDLE_HALF_LIFE: Duration = Duration::from_secs(1);

/// In fragments a second: 20 Mbit/s, the thinnest line. Where both lines are free, a member's small block starts at this
/// rate, or it would be spread over a round trip or two on any line.
const FREE_START: f64 = 1800.0;
/// Unless the window was cut within this time: something between the two lines may be thinner.
const CUT_MEMORY: Duration = Duration::from_secs(10);

/// The pace is a little above a window for each round trip, so that the window is what binds.
const PACE: f64 = 1.1;

/// Hurrying stops when the acks are this much later than a round trip.
const ACKS_LATE: Duration = Duration::from_millis(20);

struct SendPolicy {
    /// The delay in queues at which the window is cut.
    target: Duration,
    /// In fragments.
    first: f64,
    least: f64,
    /// The most growth in a round, as a share of the window.
    eagerness: f64,
    /// How long it sends nothing when loss has cut it below its first window. A queue that never empties does not show
    /// as delay, and then this is how repair yields.
    rest: Duration,
}

impl SendPolicy {
    fn of(class: Class) -> Self {
        let (ms, none) = (Duration::from_millis, Duration::ZERO);
        match class {
            Class::Request => Self { target: ms(100), first: 256.0, least: 32.0, eagerness: 1.0, rest: none },
            Class::Bulk => Self { target: ms(25), first: 64.0, least: 12.0, eagerness: 0.5, rest: none },
            Class::Repair => Self { target: ms(12), first: 16.0, least: 2.0, eagerness: 0.5, rest: ms(3000) },
        }
    }
}

pub struct Window {
    policy: SendPolicy,
    fragments: f64,
    in_flight: u32,
    growth: f64,
    next_send: Instant,
    /// When the window or the pace last held a fragment back. A window that is not used does not grow.
    held_back: Option<Instant>,
    /// What was sent before this cannot show the effect of the last cut.
    last_cut: Instant,
    round: Round,
    /// When the last queue that a fragment met will have drained. That of a cap may take seconds.
    last_queue: Instant,
    /// When the first fragment left after a pause, and the latest that has arrived.
    woke: Instant,
    latest_arrived: Option<Instant>,
}

/// Lasts until a fragment that was sent in it is accounted for.
struct Round {
    began: Instant,
    arrived: u32,
    lost: u32,
    calm: bool,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self { began, arrived: 0, lost: 0, calm: true }
    }
}

impl Window {
    pub fn new(now: Instant, class: Class) -> Self {
        let policy = SendPolicy::of(class);
        let (fragments, growth) = (policy.first, policy.eagerness);
        let round = Round::new(now);
        Self {
            policy,
            fragments,
            in_flight: 0,
            growth,
            next_send: now,
            held_back: None,
            last_cut: now,
            round,
            last_queue: now,
            woke: now,
            latest_arrived: None,
        }
    }

    /// When the next fragment may leave, or `None` if an earlier one must first be accounted for.
    pub fn ready_at(&self) -> Option<Instant> {
        (f64::from(self.in_flight) < self.fragments).then_some(self.next_send)
    }

    /// Opens an idle window for a path on which neither line has lately had any queue.
    pub fn start_freely(&mut self, now: Instant, round_trip: Duration) {
        if self.in_flight == 0 && now - self.last_cut > CUT_MEMORY {
            self.cool((now - self.next_send).saturating_sub(round_trip));
            (self.fragments, self.next_send) =
                (self.fragments.max(FREE_START * round_trip.as_secs_f64()), self.next_send.max(now));
        }
    }

    /// Whether fragments may be [hurried](crate::rates): all acks have been prompt, and none has shown a queue.
    pub fn may_hurry(&self, now: Instant, round_trip: Duration) -> bool {
        let is_prompt = self.in_flight == 0 || now - self.latest_arrived.unwrap_or(self.woke) < round_trip + ACKS_LATE;
        is_prompt && now - self.last_queue.max(self.last_cut) > round_trip * 2
    }

    pub fn has_heard_since_waking(&self) -> bool {
        self.in_flight > 0 && self.latest_arrived.is_some()
    }

    /// An idle window makes way for hurrying, which heeds the other transfers on the line.
    pub fn forget_if_idle(&mut self) {
        if self.in_flight == 0 {
            self.fragments = self.fragments.min(self.policy.first);
        }
    }

    /// Counts a fragment as sent beyond the window. Returns how many are on their way.
    pub fn hurry(&mut self, now: Instant, is_at_limit: bool) -> u32 {
        self.take_off(now);
        if is_at_limit {
            self.growth = CAUTIOUS_GROWTH;
        }
        self.in_flight
    }

    fn take_off(&mut self, now: Instant) {
        if self.in_flight == 0 {
            (self.woke, self.latest_arrived) = (now, None);
        }
        self.in_flight += 1;
    }

    /// Counts a fragment as sent, if it may leave now.
    pub fn admit(&mut self, now: Instant, round_trip: Duration) -> bool {
        if self.ready_at().is_none_or(|at| at > now) {
            self.held_back = Some(now);
            return false;
        }
        if self.in_flight == 0 {
            self.cool((now - self.next_send).saturating_sub(round_trip));
        }
        self.take_off(now);
        let owed_since = self.next_send.max(now.checked_sub(BURST).unwrap_or(now));
        self.next_send = owed_since + round_trip.div_f64(self.fragments * PACE);
        true
    }

    /// `hurried` is what [`Self::hurry`] returned for it. The window takes over what has proved to fit.
    pub fn arrived(
        &mut self,
        now: Instant,
        (sent, hurried): (Instant, Option<u32>),
        round_trip: Duration,
        queue: Duration,
    ) {
        self.latest_arrived = Some(sent);
        if queue > CALM {
            self.last_queue = self.last_queue.max(now + queue);
        }
        self.round.arrived += 1;
        self.account(now, sent);
        let headroom = 1.0 - queue.div_duration_f64(self.policy.target);
        self.round.calm &= headroom > 0.75;
        if headroom < 0.0 {
            let unqueued = 1.0 - queue.div_duration_f64(round_trip.max(queue));
            self.cut(now, sent, (unqueued * DRAIN).max(0.5), self.policy.least);
        } else if let Some(in_flight) = hurried {
            self.fragments = (self.fragments + 1.0).min(MAX_FRAGMENTS.min(in_flight.into())).max(self.fragments);
        } else if self.held_back.is_some_and(|at| at >= sent) {
            let fair = if self.fragments < self.policy.least { TIMID_GROWTH } else { FAIR_GROWTH };
            self.fragments = (self.fragments + headroom * self.growth + fair / self.fragments).min(MAX_FRAGMENTS);
        }
    }

    /// Even the least window may be too much for a low cap, so far above it nothing leaves for a while.
    pub fn pause(&mut self, now: Instant, over_cap: Duration) {
        if let Some(pause) = over_cap.checked_sub(PAUSE_TARGETS * self.policy.target) {
            self.next_send = self.next_send.max(now + pause);
        }
    }

    pub fn lost(&mut self, now: Instant, sent: Instant) {
        self.round.lost += 1;
        let Round { arrived, lost, .. } = self.round;
        let expected = f64::from(arrived + lost).max(self.fragments / 2.0);
        let enough = MIN_LOSSES.min(self.fragments / FRAGMENTS_PER_LOSS);
        if f64::from(lost) >= enough && f64::from(lost) > TOLERATED_LOSS * expected {
            self.round.calm = false;
            self.cut(now, sent, LOSS_CUT, LEAST_AFTER_LOSS);
            if self.fragments < self.policy.first {
                self.next_send = self.next_send.max(now + self.policy.rest);
            }
        }
        self.account(now, sent);
    }

    /// The last fragment that counted as lost has arrived after all. That ends a rest, since a delay shows as a queue.
    pub fn was_only_late(&mut self, now: Instant) {
        if !self.policy.rest.is_zero() {
            self.next_send = self.next_send.min(now);
        }
    }

    fn account(&mut self, now: Instant, sent: Instant) {
        self.in_flight -= 1;
        if sent > self.round.began {
            let Round { arrived, lost, .. } = self.round;
            if f64::from(lost) >= MIN_LOSSES.max(RUINOUS_LOSS * f64::from(arrived + lost)) {
                self.fragments = (self.fragments / 2.0).max(LEAST_AFTER_LOSS);
            }
            let growth = if self.round.calm { self.growth * ACCELERATION } else { self.growth / ACCELERATION };
            self.growth = growth.clamp(CAUTIOUS_GROWTH, self.policy.eagerness);
            self.round = Round::new(now);
        }
    }

    fn cut(&mut self, now: Instant, sent: Instant, share: f64, least: f64) {
        if sent >= self.last_cut {
            self.fragments = (self.fragments * share).max(least.min(self.fragments));
            (self.growth, self.last_cut) = (CAUTIOUS_GROWTH, now);
        }
    }

    /// What was learnt about the path goes stale while nothing is sent.
    fn cool(&mut self, idle: Duration) {
        let kept = 0.5_f64.powf(idle.div_duration_f64(IDLE_HALF_LIFE));
        self.fragments = self.fragments * kept + self.policy.first * (1.0 - kept);
        self.growth = self.growth * kept + self.policy.eagerness * (1.0 - kept);
    }
}
