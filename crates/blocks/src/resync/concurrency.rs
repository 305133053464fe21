//! How many blocks a replica fetches at once.
//!
//! The transport decides how fast they come. This only keeps enough asked for that a long, fast line never waits for
//! the next request, and so few on a choked one that none outlives its time limit.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{Stream, StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

const LEAST: usize = 2;
const FIRST: usize = 8;
/// With the smallest blocks, that is 100 Mbit/s at 200 ms.
const MOST: usize = 128;
/// A fetch that takes longer has mostly waited behind others.
const PROMPT: Duration = Duration::from_secs(2);

/// Asked for and not yet on disk: twice what the fastest line holds at the longest round trip.
const MAX_BYTES: u32 = 16 << 20;
/// Half of a disk's threads, so that a member's block never waits for one.
const MAX_WRITING: usize = 16;

pub(crate) struct ConcurrencyLimit {
    fetches: AtomicUsize,
    bytes: Semaphore,
    pub writing: Semaphore,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self { fetches: FIRST.into(), bytes: Semaphore::new(MAX_BYTES as usize), writing: Semaphore::new(MAX_WRITING) }
    }
}

impl ConcurrencyLimit {
    pub(super) async fn room_for(&self, bytes: u32) -> Option<SemaphorePermit<'_>> {
        self.bytes.acquire_many(bytes.min(MAX_BYTES)).await.ok()
    }

    /// Runs the fetches in order, as many at once as stay prompt, and tells `ended` what became of each.
    pub(super) async fn run<F: Future>(&self, fetches: impl Stream<Item = F>, mut ended: impl FnMut(F::Output)) {
        let (mut fetches, mut running) = (std::pin::pin!(fetches.fuse()), FuturesUnordered::new());
        loop {
            let concurrency = self.fetches.load(Relaxed);
            tokio::select! {
                biased;
                Some(fetch) = fetches.next(), if running.len() < concurrency => {
                    let began = Instant::now();
                    running.push(async move { (fetch.await, began.elapsed()) });
                }
                Some((outcome, took)) = running.next() => {
                    let was_full = running.len() + 1 >= concurrency;
                    let concurrency = if took > PROMPT { concurrency - 1 } else { concurrency + usize::from(was_full) };
                    self.fetches.store(concurrency.clamp(LEAST, MOST), Relaxed);
                    ended(outcome);
                }
                else => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use tokio::{sync::Mutex, time::sleep};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(200);
    const BLOCKS: u32 = 4000;

    #[tokio::test(start_paused = true)]
    async fn any_line_is_filled_and_in_the_end_no_fetch_waits_for_long() {
        for on_the_line in [2, 20, 2000].map(Duration::from_millis) {
            let (line, began, mut last) = (Mutex::new(()), Instant::now(), Duration::ZERO);
            let fetch = async |_| {
                let asked = Instant::now();
                sleep(ROUND_TRIP).await;
                let _turn = line.lock().await;
                sleep(on_the_line).await;
                asked.elapsed()
            };
            ConcurrencyLimit::default().run(stream::iter(0..BLOCKS).map(fetch), |took| last = took).await;
            let used = (on_the_line * BLOCKS).div_duration_f64(began.elapsed());
            assert!(used > 0.85 && last <= 2 * PROMPT, "{on_the_line:?} a block: {used} of the line, {last:?}");
        }
    }
}
