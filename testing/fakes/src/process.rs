//! One life of a node's program, and the clock of the machine that it runs on.

use std::{
    cell::Cell,
    future::poll_fn,
    panic::AssertUnwindSafe,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    task::{Poll, Waker, ready},
    time::Duration,
};

use cobble_host::Runtime;
use cobble_model::Date;
use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::Instant};
use tracing::{Instrument, Span};

use super::{
    Dice,
    processor::{Place, Processor},
};

/// What a right clock shows when a run begins: 1 January 2030, in microseconds.
const FIRST_MOMENT: u64 = 1_893_456_000_000_000;

thread_local! {
    /// Tokio can shut down by itself when a task panics, but then aborts if another wakes a third as it is dropped.
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Wraps every task of a run, so that its panic fails the scenario.
pub(super) async fn noting_panics<T>(task: impl Future<Output = T>) -> Option<T> {
    AssertUnwindSafe(task).catch_unwind().await.inspect_err(|_| HAS_PANICKED.set(true)).ok()
}

/// Runs a scenario, and fails it at its next step after any task has panicked.
pub async fn until_a_task_panics<T>(scenario: impl Future<Output = T>) -> T {
    HAS_PANICKED.set(false);
    let mut scenario = pin!(scenario);
    poll_fn(|context| {
        assert!(!HAS_PANICKED.get(), "a node panicked");
        scenario.as_mut().poll(context)
    })
    .await
}

/// A wall clock. Like a real one, it outlives restarts.
pub struct Clock {
    began: Instant,
    error_micros: AtomicI64,
    suspended: Mutex<Duration>,
}

impl Clock {
    pub fn new(began: Instant) -> Self {
        Self { began, error_micros: AtomicI64::new(0), suspended: Mutex::default() }
    }

    /// Jumps to this many seconds ahead of the right time, or behind it.
    pub fn set_error(&self, seconds: i64) {
        self.set_error_in_millis(seconds * 1000);
    }

    pub fn set_error_in_millis(&self, millis: i64) {
        self.error_micros.store(millis * 1000, Relaxed);
    }

    /// Has the kernel report a suspension, in which the monotonic clock stood still.
    pub fn add_suspension(&self, length: Duration) {
        *self.suspended.lock() += length;
    }

    fn read(&self) -> u64 {
        (FIRST_MOMENT + self.began.elapsed().as_micros() as u64).saturating_add_signed(self.error_micros.load(Relaxed))
    }
}

enum State {
    Running,
    /// With the tasks that wanted to run meanwhile.
    Paused(Vec<Waker>),
    Dead,
}

/// Owns every task of one node, so that they can be frozen or ended together.
pub struct Process {
    dice: Dice,
    clock: Arc<Clock>,
    span: Span,
    state: Arc<Mutex<State>>,
    processor: Arc<Processor>,
    tasks: Mutex<JoinSet<Option<()>>>,
}

impl Process {
    pub fn new(dice: Dice, clock: Arc<Clock>, span: Span) -> Arc<Self> {
        Arc::new(Self {
            dice,
            clock,
            span,
            state: Arc::new(Mutex::new(State::Running)),
            processor: Arc::default(),
            tasks: Mutex::default(),
        })
    }

    /// From now on each step of a task, from one wait to the next, takes the node's one core for this long.
    pub fn set_cpu_cost(&self, step: Duration) {
        self.processor.set_step(step);
    }

    /// How many steps its tasks have taken.
    pub fn steps(&self) -> u64 {
        self.processor.steps()
    }

    /// Starts `work` as one of this process's tasks. The result is `None` if the process dies first.
    pub fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (done, result) = oneshot::channel();
        self.spawn(Box::pin(async move { drop(done.send(work.await)) }));
        async { result.await.ok() }
    }

    /// Stops every task where it stands, while time goes on.
    pub fn pause(&self) {
        let mut state = self.state.lock();
        if matches!(*state, State::Running) {
            *state = State::Paused(Vec::new());
        }
    }

    pub fn resume(&self) {
        let mut state = self.state.lock();
        if let State::Paused(tasks) = &mut *state {
            tasks.drain(..).for_each(Waker::wake);
            *state = State::Running;
        }
    }

    /// No task takes another step. Dropping them also frees the node, which they alone keep alive.
    pub fn kill(&self) {
        *self.state.lock() = State::Dead;
        drop(std::mem::take(&mut *self.tasks.lock()));
    }

    pub fn is_dead(&self) -> bool {
        matches!(*self.state.lock(), State::Dead)
    }
}

impl Runtime for Process {
    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        if self.is_dead() {
            return;
        }
        let (state, processor, mut place) = (self.state.clone(), self.processor.clone(), Place::default());
        let gated = poll_fn(move |context| {
            match &mut *state.lock() {
                State::Running => {}
                State::Dead => return Poll::Ready(()),
                State::Paused(tasks) => {
                    tasks.push(context.waker().clone());
                    return Poll::Pending;
                }
            }
            ready!(processor.poll_turn(&mut place, context));
            task.as_mut().poll(context)
        });
        let mut tasks = self.tasks.lock();
        while tasks.try_join_next().is_some() {}
        tasks.spawn(noting_panics(gated).instrument(self.span.clone()));
    }

    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async { work() }));
    }

    fn wall_clock(&self) -> Date {
        Date::from_micros(self.clock.read())
    }

    fn oscillator(&self) -> Duration {
        self.clock.began.elapsed()
    }

    fn time_suspended(&self) -> Duration {
        *self.clock.suspended.lock()
    }

    fn random(&self) -> u64 {
        self.dice.within(0..=u64::MAX)
    }
}
