//! The queue for the processor, where members' requests, their calls from other nodes, and repair wait to begin.
//!
//! The runtime's own queue of tasks has no order and no bound. So only a few pieces of work begin in each **pass**
//! through it, and the rest wait here. A pass takes as long as all that has begun needs, so this paces itself, and on a
//! node with time to spare nothing waits at all.

use std::{sync::Arc, time::Duration};

use cobble_host::{
    Runtime,
    priority::{Priority, Urgency},
    queue::{Bounds, Queue},
    runtime::extra_threads,
};
use cobble_model::mutation::{Limit, reached, rule};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep},
};

use crate::{Error, Result};

/// How long a pass should take, which is then all that a heartbeat or an answer waits for, and how much may begin in it.
const PASS: Duration = Duration::from_millis(5);
const FEWEST_STARTS: usize = 8;
const STARTS_PER_PASS: Limit = Limit::new(32, 2);
/// Extra threads must not run dry while the first one sees to the sockets.
const STARTS_PER_PASS_WITH_EXTRA_THREADS: usize = 256;
/// However slow the node, this much may wait. So two hundred clients that each wait for their answers are never refused.
const ALWAYS_WAITING: Limit = Limit::new(768, 4);
/// A node on which nothing has begun for this long was idle or frozen. What comes in as long again is a burst.
const PAUSE: Duration = Duration::from_secs(1);
/// Repair that is refused goes on all the same, with one page or block in this time.
const REPAIR_FLOOR: Duration = Duration::from_millis(20);

pub struct Cpu {
    runtime: Arc<dyn Runtime>,
    turns: Mutex<Turns>,
    pass_is_needed: Notify,
    rates: Mutex<Rates>,
    refused_repair: tokio::sync::Mutex<()>,
}

struct Turns {
    /// Dropping one refuses its work.
    queue: Queue<oneshot::Sender<()>>,
    /// How much more may begin in this pass. Zero while anything waits.
    free: usize,
    last_activity: Instant,
    burst_ends: Instant,
    /// How much of this pass has gone on taking work in. Unlike a stall, that leaves no long gap between arrivals.
    intake: Duration,
}

/// How many requests each payer has sent in this second, and in the one before.
struct Rates {
    second_began: Instant,
    counts: [HashMap<u64, u32>; 2],
}

fn new_queue<T>() -> Queue<T> {
    // Each request brings two or three calls that pass it, so requests wait for about three times as long as this says.
    let [burst, overload] = [750, 100].map(Duration::from_millis);
    let mut queue = Queue::new(Bounds { burst, overload, least: ALWAYS_WAITING.get(), most: 8192 });
    // It takes the node for fast until a second or two have shown otherwise, or one stalled pass would set the pace.
    queue.note_work(2 * ALWAYS_WAITING.get(), Duration::ZERO);
    queue
}

impl Cpu {
    pub fn start(runtime: Arc<dyn Runtime>) -> Arc<Self> {
        let now = Instant::now();
        let cpu = Arc::new(Self {
            runtime,
            turns: Turns::new(now).into(),
            pass_is_needed: Notify::new(),
            rates: Rates { second_began: now, counts: Default::default() }.into(),
            refused_repair: Default::default(),
        });
        cpu.runtime.spawn(Box::pin(cpu.clone().give_turns()));
        cpu
    }

    /// Counts a request, and returns how many a second its payer sends through this node.
    pub fn count_request(&self, payer: u64) -> u32 {
        let Rates { second_began, counts } = &mut *self.rates.lock();
        for _ in 0..second_began.elapsed().as_secs().min(2) {
            *counts = [HashMap::default(), std::mem::take(&mut counts[0])];
            *second_began = Instant::now();
        }
        let count = *counts[0].entry(payer).and_modify(|count| *count += 1).or_insert(1);
        count.max(counts[1].get(&payer).copied().unwrap_or(0))
    }

    /// The door. It gives its urgency to a request whose payer sends `rate` a second, and waits for its turn.
    pub async fn enter(&self, rate: u32) -> Result<Urgency> {
        let rate = if rule("priority_follows_the_members_rate") { rate } else { 1 };
        let urgency = Urgency::new(Priority::draw(rate, self.runtime.random()));
        self.turn(urgency).await.map(|()| urgency)
    }

    /// Whether it has lately refused anything.
    pub fn is_overloaded(&self) -> bool {
        self.turns.lock().queue.is_overloaded()
    }

    /// The time from one start to the next. Zero unless work is waiting, or has lately been refused.
    pub fn pace(&self) -> Duration {
        self.turns.lock().queue.pace()
    }

    /// Waits until repair may work on one more page or block.
    pub async fn turn_of_repair(&self) {
        while self.turn(Urgency::new(Priority::BACKGROUND)).await.is_err() {
            let _alone = self.refused_repair.lock().await;
            if !self.turns.lock().queue.is_empty() {
                sleep(REPAIR_FLOOR).await;
            }
            if rule("repair_has_a_floor") {
                break;
            }
        }
    }

    pub(crate) async fn turn(&self, urgency: Urgency) -> Result<()> {
        let Some(turn) = self.join(urgency) else { return Ok(()) };
        turn.await.inspect_err(|_| reached("refused_for_want_of_cpu")).map_err(|_| Error::Overloaded)
    }

    /// `None` if the work may begin at once.
    fn join(&self, urgency: Urgency) -> Option<oneshot::Receiver<()>> {
        let mut turns = self.turns.lock();
        let (before, is_burst) = (turns.last_activity, turns.note_activity());
        if turns.free > 0 || !rule("work_queues_for_the_cpu") {
            turns.free = turns.free.saturating_sub(1);
            if turns.free == STARTS_PER_PASS.get() / 2 {
                self.pass_is_needed.notify_one();
            }
            return None;
        }
        let (tell, told) = oneshot::channel();
        let refused =
            if is_burst { turns.queue.push_after_a_pause(urgency, tell) } else { turns.take_in(before, urgency, tell) };
        drop((turns, refused));
        self.pass_is_needed.notify_one();
        Some(told)
    }

    async fn give_turns(self: Arc<Self>) {
        let mut last_pass = None;
        loop {
            tokio::task::yield_now().await;
            let threads = extra_threads();
            if let Some(threads) = &threads {
                let _ = threads.spawn(async {}).await;
            }
            let starts = threads.map(|_| STARTS_PER_PASS_WITH_EXTRA_THREADS);
            let (next, is_all) = self.turns.lock().begin_pass(last_pass.take(), starts);
            last_pass = (!is_all).then(|| (next.len(), Instant::now()));
            next.into_iter().for_each(|work| _ = work.send(()));
            if is_all {
                self.pass_is_needed.notified().await;
            }
        }
    }
}

impl Turns {
    fn new(now: Instant) -> Self {
        Self {
            queue: new_queue(),
            free: STARTS_PER_PASS.get(),
            last_activity: now,
            burst_ends: now,
            intake: Duration::ZERO,
        }
    }

    /// Queues work, and returns what is refused for it. `before` is when the node was last active.
    fn take_in(&mut self, before: Instant, urgency: Urgency, work: oneshot::Sender<()>) -> Option<oneshot::Sender<()>> {
        if rule("flood_is_no_stall") {
            self.intake += PASS.min(self.last_activity - before);
        }
        self.queue.push_behind(self.intake, urgency, work)
    }

    /// Takes how much began in the pass before, and when. Returns what may begin now, and whether that is all there is.
    fn begin_pass(
        &mut self,
        last: Option<(usize, Instant)>,
        starts: Option<usize>,
    ) -> (Vec<oneshot::Sender<()>>, bool) {
        self.note_activity();
        self.intake = Duration::ZERO;
        last.inspect(|(begun, since)| self.queue.note_work(*begun, since.elapsed()));
        let in_time = (PASS.div_duration_f64(self.queue.pace()) as usize).max(FEWEST_STARTS);
        let starts = starts.unwrap_or(in_time.min(STARTS_PER_PASS.get()));
        let wanted = std::iter::from_fn(|| self.queue.pop()).filter(|work| !work.is_closed());
        let next: Vec<_> = wanted.take(starts).collect();
        self.free = starts - next.len();
        // The pace of this backlog, perhaps beside some other program, says nothing of the next.
        if self.free > 0 && !self.queue.is_overloaded() {
            self.queue = new_queue();
        }
        (next, self.free > 0)
    }

    /// Returns whether a [`PAUSE`] has only just ended.
    fn note_activity(&mut self) -> bool {
        let now = Instant::now();
        if now > std::mem::replace(&mut self.last_activity, now) + PAUSE && rule("pause_is_no_overload") {
            self.burst_ends = now + PAUSE;
        }
        now < self.burst_ends
    }
}

#[tokio::test(start_paused = true)]
async fn a_stall_in_the_first_passes_of_a_backlog_refuses_nothing() {
    let mut queue = new_queue();
    (0..3).for_each(|_| queue.note_work(FEWEST_STARTS, Duration::from_millis(900)));
    assert!((0..2000).all(|_| queue.push(Urgency::new(Priority::draw(100, u64::MAX)), ()).is_none()));
}

#[tokio::test(start_paused = true)]
async fn a_pass_that_goes_on_taking_work_in_refuses_some_and_one_that_has_stalled_does_not() {
    for (stall, gap, refuses) in [(0, 1, true), (900, 0, false)] {
        let (mut turns, mut has_refused) = (Turns::new(Instant::now()), false);
        sleep(Duration::from_millis(stall)).await;
        for _ in 0..900 {
            tokio::time::advance(Duration::from_millis(gap)).await;
            let (before, urgency) = (turns.last_activity, Urgency::new(Priority::draw(100, u64::MAX)));
            turns.note_activity();
            has_refused |= turns.take_in(before, urgency, oneshot::channel().0).is_some();
        }
        assert_eq!(has_refused, refuses);
    }
}
