//! Shares one disk's operations between members' reads, syncs and background work.
//!
//! A spinning disk does about 150 operations a second, and whatever is handed to the kernel can be neither reordered
//! nor taken back. So reads wait here instead, in one queue for each [`Lane`], and only a few reach the disk at once.
//! A read whose caller has gone is dropped, and a [`Queue`] that is too long refuses the least urgent.
//!
//! Syncs do not queue. The scheduler sees how long they take, and on a disk that cannot keep up it spaces them out, so
//! that each carries more changes. That spacing is its one measure of how slow the disk is: background work rests in
//! proportion to it, and on a fast disk nothing rests at all. Repair's reads also take whatever time members leave, and
//! a sync waits only while the disk has something else to do.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use cobble_host::{
    DiskError,
    disk::{DiskFuture, Rest},
    priority::Urgency,
    queue::{Bounds, Queue},
};
use futures::FutureExt;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::{
    sync::{oneshot, watch},
    time::timeout,
};

use crate::{stopwatch::timed, watchdog::next_step};

/// What a spinning disk transfers in the time of one seek. Background work reads and writes this much at once.
pub const CHUNK: usize = 1 << 20;
const SEEK: Duration = Duration::from_millis(8);

/// At four operations each, commits this far apart take a little over a third of a spinning disk.
const LONGEST_SYNC_INTERVAL: Duration = Duration::from_millis(60);
/// A slow sync adds this fraction of its delay to the interval, and every sync takes this fraction of the interval off.
/// So the interval stays long while more than one sync in fifty is slow, and a fast disk's rare hiccup hardly shows.
const INTERVAL_GROWTH: u32 = 8;
const INTERVAL_DECAY: u32 = 512;
/// Background work rests for this many sync intervals after each operation, so it gets at least 8 operations a second.
const BACKGROUND_REST: u32 = 2;
/// Background work does not rest on a disk that nobody else has used for this long.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// The queues of reads. Lookups read an index, which is nearly always in the page cache, and must not wait behind
/// seeks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Lookup,
    Seek,
    BackgroundLookup,
    BackgroundSeek,
}

impl Lane {
    fn bounds(self) -> Bounds {
        match self {
            Self::Lookup | Self::Seek => Bounds::READS,
            // Its callers bound it.
            Self::BackgroundLookup | Self::BackgroundSeek => Bounds::count(usize::MAX),
        }
    }

    /// Two seeks keep a disk busy. With more, a sync and every index lookup would wait behind them all.
    fn threads(self) -> u32 {
        match self {
            Self::Lookup => 4,
            Self::Seek => 2,
            Self::BackgroundLookup | Self::BackgroundSeek => 1,
        }
    }
}

/// Takes its turn or its refusal. Returns whether it was still wanted, which it is not if its caller has gone.
type QueuedRead = Box<dyn FnOnce(Result<(), DiskError>) -> bool + Send>;

struct Reads {
    waiting: Queue<QueuedRead>,
    running: u32,
}

#[derive(Default)]
struct Pace {
    /// In a simulation, whose steps must not depend on how long they take.
    ignores_time: bool,
    sync_interval: Duration,
    last_sync: Option<Instant>,
    last_use: Option<Instant>,
    syncs_under_way: u32,
    /// The threads that are working off members' seeks.
    seekers: u32,
}

pub struct Scheduler {
    queues: [Mutex<Reads>; 4],
    pace: Mutex<Pace>,
    /// A sync has ended, or the last of members' seeks.
    freed: Condvar,
    /// Whatever uses the disk, other than a sync of the rows, holds a receiver meanwhile.
    users: watch::Sender<()>,
}

impl Default for Scheduler {
    fn default() -> Self {
        let lanes = [Lane::Lookup, Lane::Seek, Lane::BackgroundLookup, Lane::BackgroundSeek];
        let queues = lanes.map(|lane| Reads { waiting: Queue::new(lane.bounds()), running: 0 }.into());
        Self { queues, pace: Mutex::default(), freed: Condvar::new(), users: watch::Sender::new(()) }
    }
}

impl Scheduler {
    /// The scheduler of the disk on which `folder` lies. Rows and blocks on one disk get the same.
    pub fn of(folder: &Path) -> Arc<Self> {
        static BY_DEVICE: Mutex<BTreeMap<u64, Arc<Scheduler>>> = Mutex::new(BTreeMap::new());
        let device = fs::metadata(folder).map_or(0, |found| found.dev());
        BY_DEVICE.lock().entry(device).or_default().clone()
    }

    /// One that takes every disk for fast.
    #[cfg(test)]
    pub fn without_a_clock() -> Self {
        Self { pace: Pace { ignores_time: true, ..Pace::default() }.into(), ..Self::default() }
    }

    /// Runs `read` on a blocking thread when its turn comes.
    pub fn run<T: Send + 'static>(
        self: &Arc<Self>,
        lane: Lane,
        read: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
    ) -> DiskFuture<T> {
        let (tell, told) = oneshot::channel();
        let job: QueuedRead = Box::new(move |turn| !tell.is_closed() && tell.send(turn.and_then(|()| read())).is_ok());
        let mut queue = self.queues[lane as usize].lock();
        let refused = queue.waiting.push(Urgency::current(), job);
        if queue.running < lane.threads() {
            queue.running += 1;
            let scheduler = self.clone();
            tokio::task::spawn_blocking(move || scheduler.beside_syncs(|| scheduler.work_off(lane)));
        }
        drop(queue);
        if let Some(refused) = refused {
            refused(Err(DiskError::Busy));
        }
        told.map(|told| told.unwrap_or_else(|_| Err(DiskError::Io("a read was broken off".into())))).boxed()
    }

    fn work_off(&self, lane: Lane) {
        let (mut took, seekers) = (None, u32::from(lane == Lane::Seek));
        self.pace.lock().seekers += seekers;
        while let Some(job) = self.next_job(lane, took) {
            let job = || job(Ok(()));
            let (ran, time) = timed(|| match lane {
                Lane::Lookup => job(),
                Lane::Seek => {
                    self.pace.lock().last_use = Some(Instant::now());
                    self.let_syncs_pass();
                    job()
                }
                Lane::BackgroundLookup | Lane::BackgroundSeek => self.with_rest(job, |rest| self.rest_until_idle(rest)),
            });
            took = ran.then_some(time);
        }
        self.pace.lock().seekers -= seekers;
        self.freed.notify_all();
    }

    /// A sync is a write and then a flush. Reads that slipped in between would make it queue twice.
    fn let_syncs_pass(&self) {
        let mut pace = self.pace.lock();
        if let Some(interval) = pace.interval() {
            self.freed.wait_while_for(&mut pace, |pace| pace.syncs_under_way > 0, interval);
        }
    }

    fn next_job(&self, lane: Lane, last_took: Option<Duration>) -> Option<QueuedRead> {
        let mut queue = self.queues[lane as usize].lock();
        if let Some(took) = last_took {
            queue.waiting.note_work(1, took / lane.threads());
        }
        let job = queue.waiting.pop();
        if job.is_none() {
            queue.running -= 1;
        }
        job
    }

    fn background_rest(&self) -> Option<Duration> {
        let pace = self.pace.lock();
        let is_shared = pace.last_use.is_some_and(|used| used.elapsed() < IDLE_AFTER);
        pace.interval().filter(|_| is_shared).map(|interval| interval * BACKGROUND_REST)
    }

    /// Whether the disk is slow, and members are using it.
    pub fn is_contended(&self) -> bool {
        self.background_rest().is_some()
    }

    /// Does a step of background work on this thread, and then rests for as much of it as reached the disk.
    pub fn in_background<T>(&self, step: impl FnOnce() -> T) -> T {
        self.with_rest(step, thread::sleep)
    }

    /// A member who comes next waits for one read more. This is not for writes, which return before the disk has done
    /// them.
    fn rest_until_idle(&self, longest: Duration) {
        let is_wanted = |pace: &mut Pace| pace.seekers + pace.syncs_under_way > 0;
        self.freed.wait_while_for(&mut self.pace.lock(), is_wanted, longest);
    }

    fn with_rest<T>(&self, step: impl FnOnce() -> T, rest_for: impl FnOnce(Duration)) -> T {
        let Some(rest) = self.background_rest() else { return step() };
        let (outcome, bytes) = self.beside_syncs(|| {
            self.let_syncs_pass();
            with_bytes_moved(step)
        });
        if bytes > 0 {
            rest_for(rest.mul_f64((bytes as f64 / CHUNK as f64).max(1.0)));
        }
        outcome
    }

    /// Runs `write`, which writes and syncs this many bytes, and learns from its time how slow the disk is.
    pub fn sync<T>(&self, bytes: usize, write: impl FnOnce() -> T) -> T {
        next_step();
        let mut pace = self.pace.lock();
        (pace.last_sync, pace.syncs_under_way) = (Some(Instant::now()), pace.syncs_under_way + 1);
        let (outcome, took) = MutexGuard::unlocked(&mut pace, || timed(write));
        next_step();
        pace.syncs_under_way -= 1;
        pace.learn(bytes, took);
        self.freed.notify_all();
        outcome
    }

    /// Runs work on this disk, for which syncs are to leave time.
    pub fn beside_syncs<T>(&self, work: impl FnOnce() -> T) -> T {
        let _user = self.users.subscribe();
        work()
    }

    /// It lasts until the next sync is due, or the disk has nothing else to do.
    pub fn rest_before_sync(self: &Arc<Self>) -> Option<Rest> {
        let longest = Some(self.until_next_sync()).filter(|left| !left.is_zero())?;
        let scheduler = self.clone();
        Some(timeout(longest, async move { scheduler.users.closed().await }).map(drop).boxed())
    }

    /// How long the next sync waits if the disk stays busy.
    pub fn until_next_sync(&self) -> Duration {
        let pace = self.pace.lock();
        let left = |(last, interval): (Instant, Duration)| interval.saturating_sub(last.elapsed());
        pace.last_sync.zip(pace.interval()).map_or(Duration::ZERO, left)
    }

    /// How long a member's seek would now take, with its time in the queue.
    pub fn wait(&self) -> Duration {
        let seeks = &self.queues[Lane::Seek as usize].lock().waiting;
        seeks.backlog() + seeks.pace() * Lane::Seek.threads()
    }
}

impl Pace {
    /// `None` on a disk that keeps up.
    fn interval(&self) -> Option<Duration> {
        Some(self.sync_interval).filter(|&interval| interval > SEEK && !self.ignores_time)
    }

    fn learn(&mut self, bytes: usize, took: Duration) {
        let delay = took.saturating_sub(SEEK * (1 + bytes / CHUNK) as u32).min(LONGEST_SYNC_INTERVAL);
        let interval = self.sync_interval - self.sync_interval / INTERVAL_DECAY + delay / INTERVAL_GROWTH;
        self.sync_interval = interval.min(LONGEST_SYNC_INTERVAL);
        self.last_use = self.last_sync;
    }
}

/// Also returns what `step` has read from disks and written to them. Reads that the page cache answered do not count.
pub fn with_bytes_moved<T>(step: impl FnOnce() -> T) -> (T, u64) {
    let Ok(counters) = File::open("/proc/thread-self/io") else { return (step(), 0) };
    let before = bytes_moved(&counters);
    (step(), bytes_moved(&counters).saturating_sub(before))
}

fn bytes_moved(counters: &File) -> u64 {
    // The kernel writes the seven short lines anew for each read from the start.
    let mut text = [0; 512];
    let len = counters.read_at(&mut text, 0).unwrap_or(0);
    let count = |line: &str| line.strip_prefix("read_bytes: ").or(line.strip_prefix("write_bytes: "))?.parse().ok();
    String::from_utf8_lossy(&text[..len]).lines().filter_map::<u64, _>(count).sum()
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Barrier,
        atomic::{AtomicU32, Ordering::Relaxed},
    };

    use super::*;

    /// Takes every thread for members' seeks until the barrier is waited on, on a disk whose seeks take 100 ms.
    fn occupied() -> (Arc<Scheduler>, Arc<Barrier>, Vec<DiskFuture<()>>) {
        let (scheduler, threads) = (Arc::<Scheduler>::default(), Lane::Seek.threads() as usize);
        scheduler.queues[Lane::Seek as usize].lock().waiting.note_work(threads, Duration::from_millis(100));
        let barrier = Arc::new(Barrier::new(threads + 1));
        let hold = |barrier: Arc<Barrier>| {
            scheduler.run(Lane::Seek, move || {
                (0..2).for_each(|_| _ = barrier.wait());
                Ok(())
            })
        };
        let holders = (0..threads).map(|_| hold(barrier.clone())).collect();
        barrier.wait();
        (scheduler, barrier, holders)
    }

    #[tokio::test]
    async fn a_read_whose_caller_has_gone_never_reaches_the_disk() {
        let (scheduler, barrier, _holders) = occupied();
        let reads = Arc::new(AtomicU32::new(0));
        let read = |reads: Arc<AtomicU32>| scheduler.run(Lane::Seek, move || Ok(reads.fetch_add(1, Relaxed)));
        (0..10).for_each(|_| drop(read(reads.clone())));
        let kept = read(reads.clone());
        barrier.wait();
        kept.await.unwrap();
        assert_eq!(reads.load(Relaxed), 1);
    }

    #[tokio::test]
    async fn a_long_queue_turns_seeks_away_but_neither_lookups_nor_background_work() {
        let (scheduler, barrier, _holders) = occupied();
        let seeks: Vec<_> = (0..100).map(|_| scheduler.run(Lane::Seek, || Ok(()))).collect();
        for lane in [Lane::Lookup, Lane::BackgroundLookup, Lane::BackgroundSeek] {
            scheduler.run(lane, || Ok(())).await.unwrap();
        }
        barrier.wait();
        let outcomes = futures::future::join_all(seeks).await;
        assert!(outcomes[..10].iter().all(Result::is_ok));
        assert!(matches!(outcomes[99], Err(DiskError::Busy)));
        scheduler.run(Lane::Seek, || Ok(())).await.unwrap();
    }

    #[tokio::test]
    async fn a_background_read_rests_only_while_members_want_the_disk() {
        let (scheduler, barrier, _holders) = occupied();
        let resting = scheduler.clone();
        let rest = thread::spawn(move || resting.rest_until_idle(Duration::from_secs(3600)));
        thread::sleep(Duration::from_millis(50));
        assert!(!rest.is_finished());
        barrier.wait();
        rest.join().unwrap();
    }

    /// A sync has just begun, and the next is due after `interval`.
    fn space_syncs(scheduler: &Scheduler, interval: Duration) {
        let mut pace = scheduler.pace.lock();
        (pace.last_sync, pace.sync_interval) = (Some(Instant::now()), interval);
    }

    #[tokio::test]
    async fn a_sync_waits_only_while_the_disk_has_other_work() {
        let (scheduler, barrier, _holders) = occupied();
        space_syncs(&scheduler, Duration::from_secs(3600));
        let mut rest = scheduler.rest_before_sync().unwrap();
        let has_waited = (&mut rest).now_or_never().is_none();
        barrier.wait();
        assert!(has_waited && timeout(Duration::from_secs(60), rest).await.is_ok());
        let is_due = || scheduler.rest_before_sync().unwrap().now_or_never().is_some();
        assert!(is_due() && !scheduler.beside_syncs(is_due));
    }

    #[tokio::test]
    async fn reads_that_never_end_hold_up_a_sync_for_one_interval() {
        let (scheduler, barrier, _holders) = occupied();
        space_syncs(&scheduler, LONGEST_SYNC_INTERVAL);
        let rest = futures::future::OptionFuture::from(scheduler.rest_before_sync());
        let has_ended = timeout(Duration::from_secs(60), rest).await.is_ok();
        barrier.wait();
        assert!(has_ended);
    }

    #[test]
    fn syncs_are_spaced_out_only_where_many_are_slow() {
        let interval_after = |one_slow_in: u32| {
            let mut pace = Pace::default();
            (0..10_000).for_each(|n| pace.learn(4096, SEEK * if n % one_slow_in == 0 { 10 } else { 0 }));
            pace.sync_interval
        };
        assert_eq!(interval_after(1), LONGEST_SYNC_INTERVAL);
        assert!(interval_after(50) > LONGEST_SYNC_INTERVAL * 3 / 4);
        assert!(interval_after(2000) < Duration::from_millis(1));
    }
}
