//! Repair yields the processor to members' requests.
//!
//! A site that returns gets its members back and its whole backlog in the same second. On a machine with little to
//! spare, taking both at once would make the node refuse members for the sake of work that nobody waits for.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// How long after the last sign of strain repair is still held back.
const RESTRAINED_FOR: Duration = Duration::from_secs(1);
/// Between two pages or blocks meanwhile. Repair never stops, however long the strain lasts.
const PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Restraint {
    strained_at: Mutex<Option<Instant>>,
    queue: tokio::sync::Mutex<()>,
}

impl Restraint {
    pub fn note_strain(&self) {
        *self.strained_at.lock() = Some(Instant::now());
    }

    fn is_strained(&self) -> bool {
        self.strained_at.lock().is_some_and(|at| at.elapsed() < RESTRAINED_FOR)
    }

    /// Waits for leave to work on one page or block.
    pub async fn turn(&self) {
        if self.is_strained() {
            let _first = self.queue.lock().await;
            if self.is_strained() {
                sleep(PAUSE).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repair_goes_slowly_while_the_node_is_strained_and_at_once_afterwards() {
    let restraint = Restraint::default();
    let time_for = async |turns| {
        let began = Instant::now();
        futures::future::join_all((0..turns).map(|_| restraint.turn())).await;
        began.elapsed()
    };
    assert_eq!(time_for(1000).await, Duration::ZERO);
    restraint.note_strain();
    assert_eq!(time_for(10).await, 10 * PAUSE);
    assert_eq!(time_for(1000).await, RESTRAINED_FOR - 10 * PAUSE);
}
