//! The queue in front of whatever can be overloaded. When it holds more than it can work off in time, each arrival pushes
//! out the work with the worst [priority](crate::priority). Work that is far ahead of the rest goes first. The rest goes
//! by when it is due, since a strict order would keep some of it waiting for so long that its callers would hedge.
//!
//! Invariant: work is refused before it is due or not at all. What is overdue gets a share of the turns, so nothing starves.
//!
//! Only arrivals cause refusals, and never the passing of time. So a machine that stalls refuses nobody for that.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cobble_model::mutation::rule;
use tokio::time::Instant;

use crate::priority::{Priority, Urgency};

/// An overload is over once nothing has been refused for this long.
const CALM_AFTER: Duration = Duration::from_secs(2);
/// The pace is that of about the last so much work.
const PACE_SPAN: Duration = Duration::from_secs(1);
/// Work that took this long, and this many times as long as usual, has met a stall, which says nothing of the pace.
const STALL: (Duration, f64) = (Duration::from_millis(100), 4.0);
/// Work whose share is this many doublings below that of the rest is about to begin, however much waits behind it.
const FAR_AHEAD: f64 = 1.5;
/// What is overdue gets at least one turn in this many.
const TURNS_PER_OVERDUE: u64 = 5;
/// Work gets this long although its budget is spent, so that it can be weighed against the next arrivals.
const LEAST_BUDGET: Duration = Duration::from_millis(40);

/// How much a queue holds: in the time that it takes to work off, but within two counts.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// A burst, or what has piled up in a stall, may be this long.
    pub burst: Duration,
    /// Waiting does not cure an overload. While refusals go on, the queue therefore shrinks to this.
    pub overload: Duration,
    /// A quarter of this while refusals go on.
    pub least: usize,
    pub most: usize,
}

impl Bounds {
    /// For a disk's reads. At nine tenths of its capacity, a spinning disk has 25 reads waiting for 7% of the time and 60
    /// for 0.2%, and that is no reason to refuse a member.
    pub const READS: Self =
        Self { burst: Duration::from_millis(1500), overload: Duration::from_millis(400), least: 8, most: 1 << 16 };

    pub const fn count(count: usize) -> Self {
        Self { burst: Duration::ZERO, overload: Duration::ZERO, least: count, most: count }
    }
}

/// When the work is due, and its number among the arrivals.
type Arrival = (Instant, u64);

pub struct Queue<T> {
    bounds: Bounds,
    waiting: BTreeMap<Arrival, (Priority, T)>,
    /// All that waits is in one of these two. It moves to the second once it is found to be overdue.
    refusable: BTreeSet<(Priority, Arrival)>,
    kept: BTreeSet<(Priority, Arrival)>,
    arrivals: u64,
    turns: u64,
    sum_of_priorities: usize,
    /// How many pieces of work have lately been done, in how many seconds.
    done: (f64, f64),
    /// The present bound, between the two of [`Bounds`].
    longest: Duration,
    last_refusal: Option<Instant>,
    /// Refusals that have yet to shorten `longest`.
    unpaid_refusals: u8,
    /// What is left of the work that piled up in a pause. It does not count toward `longest`.
    excused: usize,
}

impl<T> Queue<T> {
    pub fn new(bounds: Bounds) -> Self {
        Self {
            bounds,
            waiting: BTreeMap::new(),
            refusable: BTreeSet::new(),
            kept: BTreeSet::new(),
            arrivals: 0,
            turns: 0,
            sum_of_priorities: 0,
            done: (0.0, 0.0),
            longest: bounds.burst,
            last_refusal: None,
            unpaid_refusals: 0,
            excused: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether it has lately refused anything.
    pub fn is_overloaded(&self) -> bool {
        self.last_refusal.is_some_and(|at| at.elapsed() < CALM_AFTER)
    }

    /// The time from one piece of work to the next. Zero until some has been [noted](Self::note_work).
    pub fn pace(&self) -> Duration {
        Duration::try_from_secs_f64(self.done.1 / self.done.0).unwrap_or_default()
    }

    /// How long it takes to work off all that waits.
    pub fn backlog(&self) -> Duration {
        self.pace() * self.waiting.len() as u32
    }

    /// Adds `work`, and returns what is refused for it, which may be that work itself.
    #[must_use]
    pub fn push(&mut self, urgency: Urgency, work: T) -> Option<T> {
        self.push_behind(Duration::ZERO, urgency, work)
    }

    /// The same where taking work in has kept all of it from beginning for this `time`, so that the backlog is at least as long.
    #[must_use]
    pub fn push_behind(&mut self, time: Duration, urgency: Urgency, work: T) -> Option<T> {
        let mut least = self.bounds.least / 4;
        if !self.is_overloaded() {
            (least, self.longest, self.unpaid_refusals) = (self.bounds.least, self.bounds.burst, 0);
        }
        let count = self.waiting.len() - self.excused;
        let is_long = count >= least && time.max(self.pace() * count as u32) > self.longest;
        self.add(urgency, work, is_long && rule("long_queue_refuses"))
    }

    /// The same, but refusing only at [`Bounds::most`]. It is for what has piled up while the node was frozen.
    #[must_use]
    pub fn push_after_a_pause(&mut self, urgency: Urgency, work: T) -> Option<T> {
        self.excused += 1;
        self.add(urgency, work, false)
    }

    fn add(&mut self, Urgency { priority, due }: Urgency, work: T, is_long: bool) -> Option<T> {
        let priority = if rule("queues_go_by_priority") { priority } else { Priority::VITAL };
        let now = Instant::now();
        let due = due.max(now + LEAST_BUDGET);
        let (new, is_full) = ((priority, (due, self.arrivals)), self.waiting.len() >= self.bounds.most);
        self.arrivals += 1;
        self.waiting.insert(new.1, (priority, work));
        self.refusable.insert(new);
        self.sum_of_priorities += usize::from(priority.0);
        if !is_long && !is_full {
            return None;
        }
        let worst = loop {
            let worst @ (_, (due, _)) = *self.refusable.last()?;
            if due > now || worst == new {
                break worst;
            }
            self.kept.extend(self.refusable.pop_last());
        };
        if !is_full && self.is_far_ahead(worst.0) {
            return None;
        }
        (self.last_refusal, self.unpaid_refusals) = (Some(now), self.unpaid_refusals.saturating_add(1));
        self.remove(worst.1)
    }

    fn is_far_ahead(&self, priority: Priority) -> bool {
        priority.doubled(FAR_AHEAD) < Priority((self.sum_of_priorities / self.waiting.len()) as u16)
    }

    /// The work whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let (&oldest @ (due, _), &(of_oldest, _)) = self.waiting.first_key_value()?;
        let &(of_best, best) = self.refusable.first().into_iter().chain(self.kept.first()).min()?;
        self.turns += 1;
        let is_owed = self.turns.is_multiple_of(TURNS_PER_OVERDUE) && due <= Instant::now();
        if !is_owed && (self.is_far_ahead(of_best) || of_oldest == Priority::BACKGROUND) {
            return self.remove(best);
        }
        // The queue shrinks by only half of these turns, so that the other half stays open to new work meanwhile.
        if let Some(unpaid) = self.unpaid_refusals.checked_sub(1) {
            self.unpaid_refusals = unpaid;
            match self.excused {
                0 => self.longest = self.longest.saturating_sub(self.pace() / 2).max(self.bounds.overload),
                _ => self.excused -= usize::from(self.turns.is_multiple_of(2)),
            }
        }
        self.remove(oldest)
    }

    /// The work that is due first, whatever its priority.
    pub fn pop_oldest(&mut self) -> Option<T> {
        self.remove(*self.waiting.first_key_value()?.0)
    }

    fn remove(&mut self, arrival: Arrival) -> Option<T> {
        let (priority, work) = self.waiting.remove(&arrival)?;
        let _ = self.refusable.remove(&(priority, arrival)) || self.kept.remove(&(priority, arrival));
        self.sum_of_priorities -= usize::from(priority.0);
        self.excused = self.excused.min(self.waiting.len());
        Some(work)
    }

    /// Learns the pace from the time that so many pieces of work took.
    pub fn note_work(&mut self, count: usize, took: Duration) {
        let most = STALL.0.max(self.pace().mul_f64(count as f64 * STALL.1));
        let took = took.min(most).as_secs_f64();
        let kept = (-took / PACE_SPAN.as_secs_f64()).exp();
        self.done = (self.done.0 * kept + count as f64, self.done.1 * kept + took);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Duration = Duration::from_millis(10);

    /// A queue that works off a hundred a second. Each piece of work is its member's rate and when it came.
    struct Rig {
        queue: Queue<(u32, Instant)>,
        random: u64,
        served: Vec<(u32, Duration)>,
        refused: Vec<(u32, Duration)>,
    }

    impl Rig {
        fn new() -> Self {
            Self { queue: Queue::new(Bounds::READS), random: 0, served: Vec::new(), refused: Vec::new() }
        }

        fn offer(&mut self, rate: u32) {
            self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
            let refused = self.queue.push(Urgency::new(Priority::draw(rate, self.random)), (rate, Instant::now()));
            self.refused.extend(refused.map(|(rate, came)| (rate, came.elapsed())));
        }

        async fn run(&mut self, seconds: u32, rates: &[u32]) {
            for tick in 0..seconds * 100 {
                for &rate in rates {
                    (rate * tick / 100..rate * (tick + 1) / 100).for_each(|_| self.offer(rate));
                }
                self.served.extend(self.queue.pop().map(|(rate, came)| (rate, came.elapsed())));
                self.queue.note_work(1, PACE);
                tokio::time::advance(PACE).await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn floods_share_what_a_quiet_member_leaves_and_are_refused_within_their_budget() {
        let mut rig = Rig::new();
        rig.run(60, &[10, 150, 340]).await;
        let served = |rate| rig.served.iter().filter(|it| it.0 == rate).count();
        assert!([150, 340].map(served).iter().all(|served| (2400..3000).contains(served)));
        assert!(rig.refused.iter().all(|&(rate, waited)| rate != 10 && waited < crate::priority::TIME_BUDGET));
        assert!(rig.served[1000..].iter().all(|&(_, waited)| waited < Duration::from_secs(1)));
    }

    #[tokio::test(start_paused = true)]
    async fn under_a_flood_work_waits_for_seconds_unless_a_long_queue_refuses() {
        let longest_wait = async || {
            let mut rig = Rig::new();
            rig.run(30, &[500]).await;
            rig.served[1000..].iter().map(|&(_, waited)| waited).max().unwrap()
        };
        assert!(longest_wait().await < Duration::from_secs(1));
        let _without = cobble_model::mutation::without("long_queue_refuses");
        assert!(longest_wait().await > Duration::from_secs(2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_at_nine_tenths_of_the_capacity_refuses_nothing_even_soon_after_an_overload() {
        let mut rig = Rig::new();
        rig.run(10, &[500]).await;
        rig.run(5, &[50]).await;
        rig.refused.clear();
        tokio::time::advance(Duration::from_secs(1)).await;
        rig.queue.note_work(1, Duration::from_secs(1));
        (0..90).for_each(|_| rig.offer(90));
        rig.run(20, &[90]).await;
        assert!(rig.refused.is_empty() && rig.queue.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn two_queues_keep_the_same_work_in_whatever_order_it_comes() {
        let kept = |order: &mut dyn Iterator<Item = u32>| {
            let mut queue = Queue::new(Bounds::count(10));
            order.for_each(|rate| _ = queue.push(Urgency::new(Priority::draw(rate, u64::MAX)), rate));
            std::iter::from_fn(|| queue.pop()).collect::<BTreeSet<_>>()
        };
        assert_eq!(kept(&mut (1..=30)), BTreeSet::from_iter(1..=10));
        assert_eq!(kept(&mut (1..=30).rev()), BTreeSet::from_iter(1..=10));
    }
}
