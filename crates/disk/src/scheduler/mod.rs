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
//!
//! A slow disk that has synced without a pause for some seconds is **strained**. Work that would cost it operations for
//! little then comes less often: see the callers of [`Scheduler::is_strained`].

mod pace;
#[cfg(test)]
mod tests;
mod traffic;

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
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
    time::{sleep, timeout},
};

pub use self::traffic::{bytes_moved_by_the_process, with_traffic};
use self::{pace::Pace, traffic::Traffic};
use crate::{stopwatch::timed, watchdog::next_step};

/// What a spinning disk transfers in the time of one seek. Background work reads and writes this much at once.
pub const CHUNK: usize = 1 << 20;
const PAGE: u64 = 4096;
const SEEK: Duration = Duration::from_millis(8);

/// Background work rests for this many sync intervals after each operation, so it gets 8 operations a second,
/// or 4 on a disk that members never leave idle.
const BACKGROUND_REST: u32 = 2;
/// Background work does not rest on a disk that nobody else has used for this long.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// A slow disk takes up to this many waiting seeks at once, and does them in the order of their positions. Each then
/// takes a drive of 7,200 rpm about 8 ms instead of 12, and the most urgent newcomer waits for an eighth of a second.
const LONGEST_SWEEP: usize = 16;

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
    /// With their positions on the disk.
    waiting: Queue<(u64, QueuedRead)>,
    /// Those whose turn has come, the next one last.
    sweep: Vec<(u64, QueuedRead)>,
    running: u32,
}

impl Reads {
    fn backlog(&self) -> Duration {
        self.waiting.backlog() + self.waiting.pace() * self.sweep.len() as u32
    }

    fn next(&mut self, longest_sweep: usize) -> Option<QueuedRead> {
        if self.sweep.is_empty() {
            self.sweep.extend(std::iter::from_fn(|| self.waiting.pop()).take(longest_sweep));
            self.sweep.sort_by_key(|&(position, _)| position);
            self.sweep.reverse();
        }
        self.sweep.pop().map(|(_, read)| read)
    }
}

pub struct Scheduler {
    queues: [Mutex<Reads>; 4],
    pace: Mutex<Pace>,
    /// A sync has ended, or the last of members' seeks.
    freed: Condvar,
    /// Whatever uses the disk, other than a sync of the rows, holds a receiver meanwhile.
    users: watch::Sender<()>,
    /// Likewise the threads that are working off members' seeks.
    readers: watch::Sender<()>,
}

impl Default for Scheduler {
    fn default() -> Self {
        let lanes = [Lane::Lookup, Lane::Seek, Lane::BackgroundLookup, Lane::BackgroundSeek];
        let queues =
            lanes.map(|lane| Reads { waiting: Queue::new(lane.bounds()), sweep: Vec::new(), running: 0 }.into());
        let [users, readers] = [(); 2].map(watch::Sender::new);
        Self { queues, pace: Mutex::default(), freed: Condvar::new(), users, readers }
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

    #[cfg(test)]
    pub fn pretend_strain(&self, pretends: bool) {
        self.pace.lock().pretends_strain = pretends;
    }

    /// Runs `read` on a blocking thread when its turn comes. Its `position` on the disk counts only in [`Lane::Seek`].
    pub fn run<T: Send + 'static>(
        self: &Arc<Self>,
        lane: Lane,
        position: u64,
        read: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
    ) -> DiskFuture<T> {
        let (tell, told) = oneshot::channel();
        let job: QueuedRead = Box::new(move |turn| !tell.is_closed() && tell.send(turn.and_then(|()| read())).is_ok());
        let mut queue = self.queues[lane as usize].lock();
        let refused = queue.waiting.push(Urgency::current(), (position, job));
        if queue.running < lane.threads() {
            queue.running += 1;
            let scheduler = self.clone();
            tokio::task::spawn_blocking(move || scheduler.beside_syncs(|| scheduler.work_off(lane)));
        }
        drop(queue);
        if let Some((_, refused)) = refused {
            refused(Err(DiskError::Busy));
        }
        told.map(|told| told.unwrap_or_else(|_| Err(DiskError::Io("a read was broken off".into())))).boxed()
    }

    fn work_off(&self, lane: Lane) {
        let (mut took, reader) = (None, (lane == Lane::Seek).then(|| self.readers.subscribe()));
        while let Some(job) = self.next_job(lane, took) {
            let job = || job(Ok(()));
            let (ran, time) = timed(|| match lane {
                Lane::Lookup => job(),
                Lane::Seek => self.for_a_member(job),
                Lane::BackgroundLookup | Lane::BackgroundSeek => self.after_members(job),
            });
            took = ran.then_some(time);
        }
        // Under the lock, or a resting thread could miss the notice.
        let _pace = self.pace.lock();
        drop(reader);
        self.freed.notify_all();
    }

    /// Does a member's seek on this thread. Whoever calls it from outside bounds how many do so at once.
    pub fn for_a_member<T>(&self, seek: impl FnOnce() -> T) -> T {
        self.pace.lock().last_seek = Some(Instant::now());
        self.let_syncs_pass();
        seek()
    }

    /// Does a read that no member waits for on this thread. If that has reached the disk, it then rests while members
    /// want the disk.
    pub fn after_members<T>(&self, read: impl FnOnce() -> T) -> T {
        // A scan of an index that is on the disk seeks in each of its levels.
        let operations = |traffic: Traffic| traffic.chunks().max(traffic.reads.min(traffic.bytes / PAGE) as f64);
        self.with_rest(read, |rest, traffic| self.rest_until_idle(rest.mul_f64(operations(traffic))))
    }

    /// A sync is a write and then a flush. Reads that slipped in between would make it queue twice.
    fn let_syncs_pass(&self) {
        let mut pace = self.pace.lock();
        if let Some(interval) = pace.interval() {
            self.freed.wait_while_for(&mut pace, |pace| pace.syncs_under_way > 0, interval);
        }
    }

    fn next_job(&self, lane: Lane, last_took: Option<Duration>) -> Option<QueuedRead> {
        let is_swept = lane == Lane::Seek && self.pace.lock().interval().is_some();
        let mut queue = self.queues[lane as usize].lock();
        if let Some(took) = last_took {
            queue.waiting.note_work(1, took / lane.threads());
        }
        let job = queue.next(if is_swept { LONGEST_SWEEP } else { 1 });
        if job.is_none() {
            queue.running -= 1;
        }
        job
    }

    fn background_rest(&self) -> Option<Duration> {
        let pace = self.pace.lock();
        let is_shared = pace.last_seek.max(pace.last_sync).is_some_and(|used| used.elapsed() < IDLE_AFTER);
        pace.interval().filter(|_| is_shared).map(|interval| interval * BACKGROUND_REST)
    }

    /// Whether the disk is slow, and members are using it.
    pub fn is_contended(&self) -> bool {
        self.background_rest().is_some()
    }

    /// Whether the disk is slow, and has been syncing without a pause.
    pub fn is_strained(&self) -> bool {
        self.pace.lock().is_strained(Instant::now())
    }

    /// Does a step of background work on this thread, and then rests for as much of it as reached the disk.
    pub fn in_background<T>(&self, step: impl FnOnce() -> T) -> T {
        self.with_rest(step, |rest, traffic| self.rest_for(rest.mul_f64(traffic.chunks())))
    }

    /// Rests as after one operation, for background work whose operations are not ours to see.
    pub fn rest(&self) {
        self.background_rest().into_iter().for_each(|rest| self.rest_for(rest));
    }

    /// Then it waits for a moment at which nobody wants the disk, for as long again at most.
    fn rest_for(&self, rest: Duration) {
        thread::sleep(rest);
        self.rest_until_idle(rest);
    }

    /// A member who comes next waits for one read more. It is not enough after a write, which returns before the disk has
    /// done it.
    fn rest_until_idle(&self, longest: Duration) {
        let is_wanted = |pace: &mut Pace| pace.syncs_under_way > 0 || !self.readers.is_closed();
        self.freed.wait_while_for(&mut self.pace.lock(), is_wanted, longest);
    }

    fn with_rest<T>(&self, step: impl FnOnce() -> T, rest_for: impl FnOnce(Duration, Traffic)) -> T {
        let Some(rest) = self.background_rest() else { return step() };
        let (outcome, traffic) = self.beside_syncs(|| {
            self.let_syncs_pass();
            with_traffic(step)
        });
        if traffic.bytes > 0 {
            rest_for(rest, traffic);
        }
        outcome
    }

    /// Runs `write`, which writes and syncs this many bytes, and learns from its time how slow the disk is.
    pub fn sync<T>(&self, bytes: usize, write: impl FnOnce() -> T) -> T {
        next_step();
        let backlog = self.queues[Lane::Seek as usize].lock().backlog();
        let mut pace = self.pace.lock();
        pace.begin_sync(Instant::now(), backlog);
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

    /// It lasts until the next sync is due, or the disk has nothing else to do and expects nothing.
    pub fn rest_before_sync(self: &Arc<Self>) -> Option<Rest> {
        let longest = Some(self.until_next_sync()).filter(|left| !left.is_zero())?;
        if self.pace.lock().expects_reads(Instant::now()) {
            return Some(sleep(longest).boxed());
        }
        let scheduler = self.clone();
        Some(timeout(longest, async move { scheduler.users.closed().await }).map(drop).boxed())
    }

    /// The rest before a sync that has no time to spare. It ends as soon as no member waits for a seek. The next sync is
    /// put off by as much as this one comes early.
    pub fn rest_while_members_read(self: &Arc<Self>) -> Option<Rest> {
        let (longest, scheduler) = (Some(self.until_next_sync()).filter(|left| !left.is_zero())?, self.clone());
        Some(timeout(longest, async move { scheduler.readers.closed().await }).map(drop).boxed())
    }

    /// How long the next sync waits if the disk stays busy.
    pub fn until_next_sync(&self) -> Duration {
        let pace = self.pace.lock();
        pace.interval()
            .and(pace.next_sync)
            .map_or(Duration::ZERO, |next| next.saturating_duration_since(Instant::now()))
    }

    /// How long a member's seek would now take, with its time in the queue.
    pub fn wait(&self) -> Duration {
        let seeks = self.queues[Lane::Seek as usize].lock();
        seeks.backlog() + seeks.waiting.pace() * Lane::Seek.threads()
    }
}
