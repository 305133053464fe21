//! The threads that serve requests, and how often they wake.
//!
//! At its share of the peak a node has some 1,500 small things to do each second, and waking a thread with cold caches
//! for each costs more than doing them. So one thread serves, and when it runs out of work it naps for a moment before
//! it looks for more, as a network card holds back its interrupts. The nap is a small share of a round trip between
//! sites, so no member notices it, and a cluster on one LAN takes none.
//!
//! Where the thread has to queue for a core each time it wakes, the machine is short of CPU and members wait anyway.
//! The naps then grow, which makes each request cheaper, until the queue is short again.

use std::{
    io,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, Instant},
};

use cobble_cluster::Cluster;
use parking_lot::Mutex;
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
        std::thread::sleep(length);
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

/// More than one thread suits a node with a fast line that is short of CPU, and such a node takes no naps.
pub fn build(threads: Option<NonZeroUsize>, nap: Nap) -> io::Result<Runtime> {
    match threads.map_or(1, usize::from) {
        1 => Builder::new_current_thread().on_thread_park(move || nap.take()).enable_all().build(),
        threads => Builder::new_multi_thread().worker_threads(threads).enable_all().build(),
    }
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
