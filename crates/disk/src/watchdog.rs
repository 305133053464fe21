//! The one rule by which a disk has **hung**: a single step of some job has waited for it for ten seconds.
//!
//! A step is a few system calls, with at most one sync. Within a library's call, each read or write begins a new one.
//! A job's time in a queue or behind a lock is no step, so a disk
//! that is slow or busy has not hung. The seconds are counted as looks by a thread of our own, and not by a clock. So a
//! pause of the whole process counts as one, and none counts in which the job's thread wanted only a core.
//!
//! Invariant: a hang lasts until every job that was admitted before it has ended. Their callers have been told that
//! they failed, and no later job may run beside them: a late removal could take a block that was stored again.

use std::{
    cell::RefCell,
    fs,
    sync::{
        Arc, Weak,
        atomic::{AtomicI32, AtomicU32, AtomicU64, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use cobble_host::{DiskError, disk::HUNG_AFTER};
use parking_lot::Mutex;
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_secs(1);
pub(crate) const LOOKS_UNTIL_HUNG: u32 = HUNG_AFTER.as_secs() as u32 + 1;

/// Watches the jobs of one disk.
pub struct Watchdog {
    /// For the log.
    name: String,
    jobs: Mutex<Jobs>,
    /// Rises when a hang begins and when it ends, so it is odd during one. It changes only under the lock of `jobs`.
    turns: watch::Sender<u64>,
}

#[derive(Default)]
struct Jobs {
    current: Vec<Arc<Step>>,
    /// Those that a hang has overtaken.
    abandoned: Vec<Arc<Step>>,
}

/// What a job is doing now.
#[derive(Default)]
struct Step {
    /// The kernel's number for its thread, or 0 while it is not timed.
    thread: AtomicI32,
    looks: AtomicU32,
    /// The reads and writes of its thread, at the last look.
    transfers: AtomicU64,
}

/// Work for the disk, from its admission until this is dropped.
pub struct Job {
    watchdog: Arc<Watchdog>,
    step: Arc<Step>,
}

thread_local!(static STEP: RefCell<Option<Arc<Step>>> = const { RefCell::new(None) });

/// Runs something that waits for other jobs, and not for the disk. A new step follows it.
pub fn untimed<T>(wait: impl FnOnce() -> T) -> T {
    let Some(step) = STEP.with_borrow(Clone::clone) else { return wait() };
    let (thread, outcome) = (step.thread.swap(0, Relaxed), wait());
    step.looks.store(0, Relaxed);
    step.thread.store(thread, Relaxed);
    outcome
}

/// Says that the disk has answered this thread.
pub fn next_step() {
    untimed(|| ());
}

/// Runs work that touches a disk which nothing watches yet, and blocks until it has ended or hung.
pub fn unless_it_hangs<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, DiskError> {
    Watchdog::start("a disk".into()).wait_for(work)
}

impl Watchdog {
    pub fn start(name: String) -> Arc<Self> {
        let watchdog = Arc::new(Self { name, jobs: Mutex::default(), turns: watch::Sender::new(0) });
        let watched = Arc::downgrade(&watchdog);
        thread::spawn(move || {
            while Weak::upgrade(&watched).map(|watchdog| watchdog.look()).is_some() {
                thread::sleep(LOOK_EVERY);
            }
        });
        watchdog
    }

    pub fn turns(&self) -> u64 {
        *self.turns.borrow()
    }

    pub fn has_hung(&self) -> bool {
        !self.turns().is_multiple_of(2)
    }

    /// Resolves once a hang has begun or ended since [`Self::turns`] said this.
    pub async fn until_turn_after(&self, turns: u64) {
        let _ = self.turns.subscribe().wait_for(|&now| now > turns).await;
    }

    /// Also returns a future that resolves at the next hang, however short that is. `None` during a hang.
    pub fn admit(self: &Arc<Self>) -> Option<(Job, impl Future<Output = ()> + use<>)> {
        let (mut jobs, watchdog, turns) = (self.jobs.lock(), self.clone(), self.turns());
        (!self.has_hung()).then(|| (self.enter(&mut jobs), async move { watchdog.until_turn_after(turns).await }))
    }

    /// Runs work on this thread, also during a hang. It is for work whose caller waits for as long as it takes.
    pub fn watch<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        let job = self.enter(&mut self.jobs.lock());
        job.run(work)
    }

    /// Runs work on a new thread, and blocks this one until that has ended or the disk has hung.
    pub fn wait_for<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, DiskError> {
        let ((job, _), (tell, told)) = (self.admit().ok_or(DiskError::Hung)?, mpsc::channel());
        thread::spawn(move || drop(tell.send(job.run(work))));
        loop {
            match told.recv_timeout(LOOK_EVERY / 10) {
                Err(RecvTimeoutError::Timeout) if self.has_hung() => return Err(DiskError::Hung),
                Err(RecvTimeoutError::Timeout) => {}
                told => return told.map_err(|_| DiskError::Io("its work was broken off".into())),
            }
        }
    }

    fn enter(self: &Arc<Self>, jobs: &mut Jobs) -> Job {
        let step = Arc::<Step>::default();
        jobs.current.push(step.clone());
        Job { watchdog: self.clone(), step }
    }

    pub(crate) fn look(&self) {
        let mut overdue = self.jobs.lock().current.clone();
        overdue.retain(|step| step.count_look() >= LOOKS_UNTIL_HUNG);
        let mut jobs = self.jobs.lock();
        if jobs.current.iter().any(|step| overdue.iter().any(|it| Arc::ptr_eq(it, step))) {
            let (is_news, overtaken) = (jobs.abandoned.is_empty(), std::mem::take(&mut jobs.current));
            jobs.abandoned.extend(overtaken);
            if is_news {
                self.turns.send_modify(|turns| *turns += 1);
                drop(jobs);
                tracing::error!("{}: {}", self.name, DiskError::Hung);
            }
        }
    }
}

impl Step {
    /// Returns how many looks have found it waiting for the disk.
    fn count_look(&self) -> u32 {
        let thread = self.thread.load(Relaxed);
        if thread == 0 || wants_a_core(thread) {
            return 0;
        }
        if transfers_of(thread).is_some_and(|now| self.transfers.swap(now, Relaxed) != now) {
            self.looks.store(0, Relaxed);
        }
        self.looks.fetch_add(1, Relaxed) + 1
    }
}

fn transfers_of(thread: i32) -> Option<u64> {
    let counts = fs::read_to_string(format!("/proc/self/task/{thread}/io")).ok()?;
    let count = |name| counts.lines().find_map(|line| line.strip_prefix(name))?.parse::<u64>().ok();
    Some(count("syscr: ")? + count("syscw: ")?)
}

/// Whether the thread runs, or would if it were given a core.
fn wants_a_core(thread: i32) -> bool {
    // Its state follows its name, which is in brackets.
    let about = fs::read_to_string(format!("/proc/self/task/{thread}/stat")).unwrap_or_default();
    about.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with('R'))
}

impl Job {
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        thread_local!(static THREAD: i32 = rustix::thread::gettid().as_raw_nonzero().get());
        self.step.thread.store(THREAD.with(|&thread| thread), Relaxed);
        STEP.set(Some(self.step.clone()));
        let outcome = work();
        STEP.set(None);
        outcome
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let (Watchdog { name, turns, .. }, mut jobs) = (&*self.watchdog, self.watchdog.jobs.lock());
        jobs.current.retain(|step| !Arc::ptr_eq(step, &self.step));
        jobs.abandoned.retain(|step| !Arc::ptr_eq(step, &self.step));
        if jobs.abandoned.is_empty() && self.watchdog.has_hung() {
            turns.send_modify(|turns| *turns += 1);
            drop(jobs);
            tracing::warn!("{name}: it answers again");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use futures::FutureExt;

    use super::*;

    /// One that looks only when the test says so.
    fn watchdog() -> Arc<Watchdog> {
        Arc::new(Watchdog { name: String::new(), jobs: Mutex::default(), turns: watch::Sender::new(0) })
    }

    /// This thread sleeps meanwhile, as one does that waits for a disk.
    fn wait(watchdog: &Watchdog, looks: u32) {
        thread::scope(|scope| drop(scope.spawn(|| (0..looks).for_each(|_| watchdog.look()))));
    }

    fn hang(watchdog: &Watchdog) {
        while !watchdog.has_hung() {
            wait(watchdog, LOOKS_UNTIL_HUNG);
        }
    }

    #[test]
    fn a_hang_lasts_until_every_job_from_before_it_has_ended() {
        let watchdog = watchdog();
        let (not_begun, has_hung) = watchdog.admit().unwrap();
        watchdog.watch(|| hang(&watchdog));
        assert!(watchdog.admit().is_none());
        not_begun.run(|| ());
        assert!(watchdog.admit().is_some());
        assert!(has_hung.now_or_never().is_some(), "its caller must hear of a hang that is over");
    }

    #[test]
    fn slow_steps_and_waits_for_other_jobs_are_no_hang() {
        let watchdog = watchdog();
        let _queued = watchdog.admit();
        watchdog.watch(|| {
            for _ in 0..20 {
                wait(&watchdog, LOOKS_UNTIL_HUNG - 1);
                next_step();
            }
            untimed(|| wait(&watchdog, 20 * LOOKS_UNTIL_HUNG));
        });
        assert_eq!(watchdog.turns(), 0);
    }

    #[test]
    fn a_long_call_that_keeps_writing_is_no_hang() {
        let (watchdog, file) = (watchdog(), tempfile::NamedTempFile::new().unwrap());
        watchdog.watch(|| {
            for _ in 0..3 {
                wait(&watchdog, LOOKS_UNTIL_HUNG - 1);
                fs::write(file.path(), "more").unwrap();
            }
        });
        assert_eq!(watchdog.turns(), 0);
    }

    #[test]
    fn a_thread_that_wants_only_a_core_is_no_hang() {
        let (watchdog, has_begun, is_over) = (watchdog(), AtomicBool::new(false), AtomicBool::new(false));
        let spin_until = |flag: &AtomicBool| {
            while !flag.load(Relaxed) {
                thread::yield_now();
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| {
                spin_until(&has_begun);
                (0..3 * LOOKS_UNTIL_HUNG).for_each(|_| watchdog.look());
                is_over.store(true, Relaxed);
            });
            watchdog.watch(|| {
                has_begun.store(true, Relaxed);
                spin_until(&is_over);
            });
        });
        assert_eq!(watchdog.turns(), 0);
    }
}
