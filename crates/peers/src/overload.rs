//! Throttling repair while members' requests are short of CPU.
//!
//! A site that returns gets its members back and its whole backlog in the same second. On a machine with little to
//! spare, taking both at once would make the node refuse members for the sake of work that nobody waits for.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// How long after the last sign of overload repair is still throttled.
const THROTTLED_FOR: Duration = Duration::from_secs(1);
/// The pause between two pages or blocks meanwhile. Repair never stops, however long the overload lasts.
const PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct CpuThrottle {
    overloaded_at: Mutex<Option<Instant>>,
    queue: tokio::sync::Mutex<()>,
}

impl CpuThrottle {
    pub fn note_overload(&self) {
        *self.overloaded_at.lock() = Some(Instant::now());
    }

    fn is_overloaded(&self) -> bool {
        self.overloaded_at.lock().is_some_and(|at| at.elapsed() < THROTTLED_FOR)
    }

    /// Waits until repair may work on one more page or block.
    pub async fn turn(&self) {
        if self.is_overloaded() {
            let _first = self.queue.lock().await;
            if self.is_overloaded() {
                sleep(PAUSE).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repair_goes_slowly_while_the_node_is_overloaded_and_at_once_afterwards() {
    let cpu_throttle = CpuThrottle::default();
    let time_for = async |turns| {
        let began = Instant::now();
        futures::future::join_all((0..turns).map(|_| cpu_throttle.turn())).await;
        began.elapsed()
    };
    assert_eq!(time_for(1000).await, Duration::ZERO);
    cpu_throttle.note_overload();
    assert_eq!(time_for(10).await, 10 * PAUSE);
    assert_eq!(time_for(1000).await, THROTTLED_FOR - 10 * PAUSE);
}
