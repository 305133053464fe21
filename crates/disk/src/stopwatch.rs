//! Times work on a disk, without the time that its thread waited for a core.
//!
//! On a machine that is short of CPU a thread may queue for tens of milliseconds each time that it wakes. Taken for the
//! disk's time, that would space out syncs, send reads to distant replicas and refuse them, all of which costs more
//! CPU.

use std::{
    cell::Cell,
    fs::File,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

/// Nothing is decided by a shorter time, so on a fast disk the kernel is never asked.
const NEGLIGIBLE: Duration = Duration::from_millis(1);

pub fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    let (outcome, took) = (work(), began.elapsed());
    (outcome, if took < NEGLIGIBLE { took } else { took.saturating_sub(waited_for_a_core()) })
}

/// Since this thread last asked. On a slow disk that was at its last operation. Elsewhere it may be too much, which
/// makes a fast disk look faster.
fn waited_for_a_core() -> Duration {
    thread_local! {
        static KNOWN: Cell<u64> = const { Cell::new(0) };
        /// Nanoseconds on a core, nanoseconds in its queue, and the number of turns, written anew for each read.
        static COUNTERS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
    }
    let mut text = [0; 64];
    let len = COUNTERS.with(|file| file.as_ref()?.read_at(&mut text, 0).ok()).unwrap_or(0);
    let counters = str::from_utf8(&text[..len]).unwrap_or_default();
    let Some(waited) = counters.split(' ').nth(1).and_then(|waited| waited.parse::<u64>().ok()) else {
        return Duration::ZERO;
    };
    Duration::from_nanos(waited.saturating_sub(KNOWN.replace(waited)))
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering::Relaxed},
        thread,
    };

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    const LONG: Duration = Duration::from_millis(200);

    #[test]
    fn a_wait_for_a_core_does_not_count_and_a_wait_for_anything_else_does() {
        let (mut one_core, is_over) = (CpuSet::new(), AtomicBool::new(false));
        one_core.set(sched_getcpu());
        sched_setaffinity(None, &one_core).unwrap();
        let began = Instant::now();
        let (starved, in_all) = thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    while !is_over.load(Relaxed) {
                        std::hint::spin_loop()
                    }
                });
            }
            let ((), starved) =
                timed(|| (0..).take_while(|_| began.elapsed() < LONG).for_each(|_| thread::yield_now()));
            is_over.store(true, Relaxed);
            (starved, began.elapsed())
        });
        assert!(starved < in_all / 2, "{starved:?} of {in_all:?}");

        // The first of these also forgets what the thread has waited since.
        let slept = [(); 2].map(|()| timed(|| thread::sleep(LONG)).1);
        assert!(slept[1] > LONG / 2, "{slept:?}");
    }
}
