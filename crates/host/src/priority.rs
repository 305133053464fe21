//! Whose work goes first, and how soon it must be begun or refused.
//!
//! A request gets its [`Urgency`] at the door. Every call that it makes carries it, and every [queue](crate::queue) that
//! it meets goes by it. So under overload all replicas refuse the same requests.

use std::{cell::Cell, time::Duration};

use tokio::time::Instant;

/// How long a request may wait in queues and still be refused. With the longest round trip that makes half a second.
pub const TIME_BUDGET: Duration = Duration::from_millis(200);
/// On the wire a budget has six bits, and the priority the other ten.
const BUDGET_BITS: u32 = 6;
const BUDGET_STEP: Duration = Duration::from_millis(4);

const STEPS_PER_DOUBLING: u16 = 32;
/// The priority of a share of one request a second. The scale runs from 2^-16 to 2^16.
const ONE_A_SECOND: f64 = 512.0;
/// Once a request is in, its share counts for an eighth. That is quartered after its first round, and again when it is
/// overdue. These are no classes of their own, or one member's flood would, once inside, keep all other members out.
const LEAD_INSIDE: u16 = 3 * STEPS_PER_DOUBLING;
const FURTHER_LEAD: u16 = 2 * STEPS_PER_DOUBLING;
/// A request with more rounds than this, such as a batch of deletions, counts as one request for each so many.
const ROUNDS_OF_A_REQUEST: u32 = 32;

/// The lesser goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(pub(crate) u16);

impl Priority {
    /// What no member has asked for: heartbeats, gossip and operators' commands.
    pub const VITAL: Self = Self(0);
    /// Repair, which takes what members leave.
    pub const BACKGROUND: Self = Self(u16::MAX >> BUDGET_BITS);

    /// For a request of a member who sends `rate` of them a second.
    ///
    /// Its **share** is drawn evenly between zero and that rate. A queue that serves all shares up to some number then
    /// serves that many requests a second of each member who sends more, and all of everybody else's.
    pub fn draw(rate: u32, random: u64) -> Self {
        Self::of_share(f64::from(rate) * (random as f64 / u64::MAX as f64))
    }

    fn of_share(share: f64) -> Self {
        let steps = (ONE_A_SECOND + share.log2() * f64::from(STEPS_PER_DOUBLING)) as u16;
        Self(steps.clamp(Self::VITAL.0 + 1, Self::BACKGROUND.0 - 1))
    }

    /// The better of this one and a quarter of the way to `other`.
    #[must_use]
    pub fn lowered_toward(self, other: Self) -> Self {
        Self(self.0 - self.0.saturating_sub(other.0).div_ceil(4))
    }

    /// The priority of this share, doubled so many times.
    #[must_use]
    pub fn doubled(self, times: f64) -> Self {
        Self(self.0.saturating_add((times * f64::from(STEPS_PER_DOUBLING)) as u16).min(Self::BACKGROUND.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Urgency {
    pub priority: Priority,
    /// When its time budget ends. A queue refuses it before then or not at all.
    pub due: Instant,
}

#[derive(Clone, Copy)]
struct Work {
    urgency: Urgency,
    /// The rounds that it has finished, if it is a request that the door has let in.
    rounds: Option<u32>,
}

impl Work {
    fn next_step(self) -> Urgency {
        let Urgency { mut priority, due } = self.urgency;
        if let Some(rounds) = self.rounds {
            let lead = LEAD_INSIDE + FURTHER_LEAD * (u16::from(rounds > 0) + u16::from(due <= Instant::now()));
            let least = Priority::of_share((rounds / ROUNDS_OF_A_REQUEST).into());
            priority = least.max(Priority(priority.0.saturating_sub(lead)));
        }
        Urgency { priority, due }
    }
}

tokio::task_local! {
    static WORK: Cell<Work>;
}

impl Urgency {
    /// With a whole time budget.
    pub fn new(priority: Priority) -> Self {
        Self { priority, due: Instant::now() + TIME_BUDGET }
    }

    /// That of the running task's next step. A task that a request spawns does not inherit it, and is vital.
    pub fn current() -> Self {
        WORK.try_with(Cell::get).map_or_else(|_| Self::new(Priority::VITAL), Work::next_step)
    }

    /// Runs `work` with just this urgency.
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        WORK.scope(Cell::new(Work { urgency: self, rounds: None }), work)
    }

    /// Runs a request that the door has let in with this urgency. With `None` it has yet to [begin](Self::begin_request).
    pub fn request<F: Future>(urgency: Option<Self>, request: F) -> impl Future<Output = F::Output> {
        let rounds = urgency.map(|_| 0);
        WORK.scope(Cell::new(Work { urgency: urgency.unwrap_or_else(|| Self::new(Priority::VITAL)), rounds }), request)
    }

    /// The door has let in the running [request](Self::request).
    pub fn begin_request(self) {
        let _ = WORK.try_with(|work| work.set(Work { urgency: self, rounds: Some(0) }));
    }

    pub fn to_bytes(self) -> [u8; 2] {
        let steps = self.due.saturating_duration_since(Instant::now()).div_duration_f32(BUDGET_STEP).round() as u16;
        (self.priority.0 << BUDGET_BITS | steps.min((1 << BUDGET_BITS) - 1)).to_be_bytes()
    }

    /// The budget runs from now, so no two clocks are compared.
    pub fn from_bytes(bytes: [u8; 2]) -> Self {
        let bits = u16::from_be_bytes(bytes);
        let budget = BUDGET_STEP * u32::from(bits & ((1 << BUDGET_BITS) - 1));
        Self { priority: Priority(bits >> BUDGET_BITS), due: Instant::now() + budget }
    }
}

/// The running request has had a quorum's answers. To refuse it from now on would waste them.
pub fn note_round() {
    let count = |work: Work| Work { rounds: work.rounds.map(|rounds| rounds.saturating_add(1)), ..work };
    let _ = WORK.try_with(|work| work.update(count));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_off_leaves_each_busy_member_the_same_rate_and_a_quiet_one_everything() {
        let cut_off = Priority::of_share(100.0);
        let served = |rate: u32| {
            let draws = (0..u64::from(rate)).map(|n| Priority::draw(rate, u64::MAX / u64::from(rate) * n));
            draws.filter(|&priority| priority < cut_off).count()
        };
        assert_eq!(served(40), 40);
        assert!([500, 20_000].map(served).iter().all(|served| (97..=100).contains(served)));
    }

    #[tokio::test(start_paused = true)]
    async fn later_rounds_outrank_the_first_unless_they_are_very_many() {
        let at_the_door = Urgency::new(Priority::draw(1, u64::MAX / 2));
        let after = |rounds| {
            (0..rounds).for_each(|_| note_round());
            Urgency::current().priority
        };
        let [first, second, of_a_batch] = Urgency::request(Some(at_the_door), async { [0, 1, 1000].map(after) }).await;
        assert!(Priority::VITAL < second && second < first);
        assert!(first < at_the_door.priority && at_the_door.priority < of_a_batch);
        assert_eq!(Urgency::current().priority, Priority::VITAL);
    }

    #[tokio::test(start_paused = true)]
    async fn any_two_bytes_are_an_urgency_and_come_back_the_same() {
        assert!((0..=u16::MAX).map(u16::to_be_bytes).all(|bytes| Urgency::from_bytes(bytes).to_bytes() == bytes));
    }
}
