//! The threads that serve requests, and how often they wake.
//!
//! At its share of the peak a node has some 1,500 small things to do each second, and waking a thread with cold caches
//! for each costs more than doing them. So one thread serves, and when it runs out of work it naps for a moment before
//! it looks for more, as a network card holds back its interrupts. The nap is a small share of a round trip between
//! sites, so no member notices it, and a cluster on one LAN takes none.
//!
//! Where the thread has to queue for a core each time it wakes, the machine is short of CPU and members wait anyway.
//! The naps then grow, which makes each request cheaper, until the queue is short again.
//!
//! Only while that thread needs most of a core does it keep the sockets and hand each new request to a few extra
//! threads, since that makes a request a fifth dearer.

use std::{
    convert::Infallible,
    io,
    num::NonZeroUsize,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use cobble_cluster::Cluster;
use cobble_host::{buffers, runtime::set_extra_threads};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

/// A GET meets three naps and a PUT four, each half over on average, so this adds under 2% to a trip.
const NAPS_PER_ROUND_TRIP: u32 = 100;
const MAX_NAP: Duration = Duration::from_millis(2);
/// A shorter nap costs more than it saves.
const MIN_NAP: Duration = Duration::from_micros(500);
/// Any nap ends this late, by the kernel's timer.
const USUAL_LATENESS: Duration = Duration::from_micros(200);
/// The nap grows by this many times the mean wait for a core, and up to this many times its usual length.
const GROWTH: u32 = 8;
const MAX_STRETCH: u32 = 10;
/// Each nap moves that mean by one part in this many.
const SMOOTHING: u32 = 32;
const ADJUST_EVERY: Duration = Duration::from_secs(2);

/// Beyond this share of a core, bursts begin to queue for one thread.
const BUSY: f64 = 0.6;
const BUSY_CHECKED_EVERY: Duration = Duration::from_millis(250);
/// The sockets are over a quarter of the work, so the first thread could keep no more than these busy.
const MOST_EXTRA_THREADS: usize = 3;
const SHUTDOWN_TIME: Duration = Duration::from_secs(1);
/// As much as the first thread usually has, so that a request which fits there fits on any.
const STACK_SIZE: usize = 8 << 20;
/// Threads that wait for disks take their jobs in turn, so with a longer life all that one burst has started would stay
/// for ever. Each keeps megabytes that only it can allocate from.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(50);
const UNUSED_BUFFER_LIFE: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Nap(Arc<Mutex<Napping>>);

#[derive(Clone, Copy, Default)]
struct Napping {
    usual: Duration,
    wait_for_core: Duration,
}

impl Napping {
    fn length(self) -> Duration {
        (self.usual + self.wait_for_core * GROWTH).min(self.usual * MAX_STRETCH)
    }

    fn woke(&mut self, late_by: Duration) {
        // A process that was frozen has not waited for a core all that time.
        let waited = late_by.saturating_sub(USUAL_LATENESS).min(self.usual * MAX_STRETCH);
        self.wait_for_core = (self.wait_for_core * (SMOOTHING - 1) + waited) / SMOOTHING;
    }
}

impl Nap {
    fn take(&self) {
        let (length, start) = (self.0.lock().length(), Instant::now());
        thread::sleep(length);
        self.0.lock().woke(start.elapsed().saturating_sub(length));
    }

    pub async fn follow_round_trips(self, cluster: Arc<Cluster>) {
        loop {
            let others = cluster.links().into_iter().filter(|link| link.site != *cluster.site());
            let mut round_trips: Vec<Duration> = others.filter_map(|link| link.round_trip).collect();
            round_trips.sort_unstable();
            let typical = round_trips.get(round_trips.len().saturating_sub(1) / 2).copied().unwrap_or_default();
            let nap = Some((typical / NAPS_PER_ROUND_TRIP).min(MAX_NAP)).filter(|&nap| nap >= MIN_NAP);
            self.0.lock().usual = nap.unwrap_or_default();
            tokio::time::sleep(ADJUST_EVERY).await;
        }
    }
}

/// Runs the node to its end, on as many threads as it needs at each moment, and no more than `threads`.
pub fn run<T>(threads: Option<NonZeroUsize>, nap: Nap, node: impl Future<Output = T>) -> io::Result<T> {
    let first = build(Builder::new_current_thread().on_thread_park(move || nap.take()))?;
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let count = threads.map_or((cores - 1).min(MOST_EXTRA_THREADS), |threads| threads.get() - 1);
    let mut extra = ExtraThreads { count, runtime: None };
    let outcome = first.block_on(async {
        tokio::select! {
            outcome = node => outcome,
            never = extra.follow_load() => match never {},
            never = release_buffers() => match never {},
        }
    });
    extra.switch(false);
    extra.runtime.into_iter().chain([first]).for_each(|runtime| runtime.shutdown_timeout(SHUTDOWN_TIME));
    Ok(outcome)
}

async fn release_buffers() -> Infallible {
    loop {
        tokio::time::sleep(UNUSED_BUFFER_LIFE).await;
        buffers::release_unused();
    }
}

fn build(builder: &mut Builder) -> io::Result<Runtime> {
    builder.thread_stack_size(STACK_SIZE).thread_keep_alive(IDLE_THREAD_LIFE).enable_all().build()
}

struct ExtraThreads {
    count: usize,
    /// Started when it is first needed, which for most nodes is never.
    runtime: Option<Runtime>,
}

impl ExtraThreads {
    fn switch(&mut self, is_on: bool) {
        if is_on && self.count > 0 && self.runtime.is_none() {
            self.runtime = build(Builder::new_multi_thread().worker_threads(self.count).thread_name("extra")).ok();
        }
        set_extra_threads(self.runtime.as_ref().filter(|_| is_on).map(|runtime| runtime.handle().clone()));
    }

    /// It goes by time on a core. A node that only waits for one would gain nothing from more threads.
    async fn follow_load(&mut self) -> Infallible {
        let used = |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_secs_f64();
        let clocks = || [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(used);
        let mut load = Load::default();
        loop {
            let (before, since) = (clocks(), Instant::now());
            tokio::time::sleep(BUSY_CHECKED_EVERY).await;
            let (after, time) = (clocks(), since.elapsed().as_secs_f64());
            load.note([0, 1].map(|clock| (after[clock] - before[clock]) / time));
            self.switch(load.is_too_much);
        }
    }
}

/// Whether serving is too much for one thread. Disks, hashing and compaction have their own, and do not count.
#[derive(Default)]
struct Load {
    is_too_much: bool,
    /// The first thread's share of the process's time, when it last served alone.
    serving: f64,
}

impl Load {
    /// Takes the cores that the first thread and the whole process have used.
    fn note(&mut self, [first, all]: [f64; 2]) {
        if !self.is_too_much {
            self.serving = first / all.max(f64::EPSILON);
        }
        self.is_too_much = first.max(all * self.serving) > BUSY;
    }
}

#[test]
fn a_node_takes_extra_threads_once_its_first_is_busy_unless_it_may_have_only_one() {
    use cobble_host::runtime::extra_threads;

    for (threads, takes_extra) in [(1, false), (2, true)] {
        let mut extra = ExtraThreads { count: threads - 1, runtime: None };
        extra.switch(true);
        assert_eq!(extra_threads().is_some(), takes_extra);
        extra.switch(false);
        assert!(!run(NonZeroUsize::new(threads), Nap::default(), async { extra_threads().is_some() }).unwrap());
    }

    let mut load = Load::default();
    let mut after = |first, all| {
        load.note([first, all]);
        load.is_too_much
    };
    assert!(!after(0.0, 0.0) && !after(0.5, 2.0), "a compaction is no reason");
    assert!(after(0.7, 0.9));
    assert!(after(0.3, 1.1), "the first thread has less to do only because it has help");
    assert!(!after(0.2, 0.7));
}

#[test]
fn naps_grow_while_cores_are_scarce_and_hardly_for_one_pause() {
    let usual = Duration::from_millis(2);
    let after = |mut napping: Napping, naps, late_by| {
        (0..naps).for_each(|_| napping.woke(late_by));
        napping
    };
    let calm = Napping { usual, wait_for_core: Duration::ZERO };
    let crowded = after(calm, 200, Duration::from_millis(20));
    assert_eq!(crowded.length(), usual * MAX_STRETCH);
    assert_eq!(after(crowded, 1000, USUAL_LATENESS).length(), usual);
    assert!(after(calm, 1, Duration::from_secs(60)).length() < usual * 4);
    assert_eq!(after(Napping::default(), 200, usual).length(), Duration::ZERO);
}
