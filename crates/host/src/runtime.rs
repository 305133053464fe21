//! Tasks, the wall clock and randomness.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::RwLock,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use cobble_model::Date;
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;

pub trait Runtime: Send + Sync + 'static {
    /// Runs a task until it ends or the node stops.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs work that takes a core for more than a few dozen microseconds, away from the threads that serve requests.
    fn compute(&self, work: Box<dyn FnOnce() + Send>);

    /// The date by this machine's clock, which may be wrong by years and may jump.
    fn wall_clock(&self) -> Date;

    /// The time since some moment, by the machine's oscillator alone. A time server that slews the wall clock changes the
    /// pace of the monotonic one too, by up to a tenth.
    fn oscillator(&self) -> Duration;

    /// For how long the machine has been suspended since it booted, which the monotonic clock leaves out.
    fn time_suspended(&self) -> Duration;

    /// Unpredictable enough for secrets.
    fn random(&self) -> u64;
}

/// The ambient tokio runtime and the operating system's clock and entropy.
pub struct RealRuntime;

impl Runtime for RealRuntime {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }

    fn wall_clock(&self) -> Date {
        Date::UNIX_EPOCH + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    fn oscillator(&self) -> Duration {
        clock_gettime(ClockId::MonotonicRaw).try_into().unwrap_or_default()
    }

    fn time_suspended(&self) -> Duration {
        let read = |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default();
        read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic))
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}

static EXTRA_THREADS: RwLock<Option<Handle>> = RwLock::new(None);

/// Where to run a new request, of a client or of another node, while one thread is not enough for them all.
pub fn extra_threads() -> Option<Handle> {
    EXTRA_THREADS.read().ok()?.clone()
}

pub fn set_extra_threads(threads: Option<Handle>) {
    let _ = EXTRA_THREADS.write().map(|mut current| *current = threads);
}

tokio::task_local! {
    static EXPENDABLE: ();
}

/// Marks a task that serves one client, and whose panic should end only that client's connection. Any other panic ends
/// the node, so without this a request that made a parser panic could be sent to every node in turn.
pub fn expendable<F: Future>(task: F) -> impl Future<Output = F::Output> {
    EXPENDABLE.scope((), task)
}

/// As [`expendable`], for work that is no task. `None` if it panicked: the caller must discard what it was changing.
pub fn survive<T>(work: impl FnOnce() -> T) -> Option<T> {
    EXPENDABLE.sync_scope((), || catch_unwind(AssertUnwindSafe(work)).ok())
}

/// Whether the code that is running, or panicking, is inside [`expendable`] or [`survive`].
pub fn is_expendable() -> bool {
    EXPENDABLE.try_with(|()| ()).is_ok()
}
