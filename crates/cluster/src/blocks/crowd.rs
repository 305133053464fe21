//! Taking turns on a site's line that is full.
//!
//! The transport slows each transfer down, but cannot make them fewer. Hundreds at their slowest still drown a thin
//! line, and then none arrives in time. So while the line is full, a node lets fewer and fewer of its members' blocks
//! cross it at once, the oldest first, and repair's blocks only trickle.

use std::time::Duration;

use cobble_model::{BLOCK_SIZE, NodeId, probe::rule};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::steering::Direction;
use crate::{Cluster, Error, Result};

/// With this queue a line is busy, and repair is at its slowest. With the longer one it is full, and so are all transfers.
const BUSY_LINE: Duration = Duration::from_millis(20);
const FULL_LINE: Duration = Duration::from_millis(60);
/// The bytes under way at which a block waits. Ten nodes' least still fill 200 Mbit/s at a round trip of 300 ms.
const LEAST_ROOM: usize = BLOCK_SIZE;
const MOST_ROOM: usize = 256 * BLOCK_SIZE;
/// The room halves or grows by half in this time, which is enough for the last change to show.
const ADJUST_EVERY: Duration = Duration::from_secs(1);
const GROWTH: f64 = 1.5;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// By then most clients have given up.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// Repair keeps off a line for this long after it was last seen full, since its queue comes and goes.
const REST: Duration = Duration::from_secs(3);
/// Meanwhile it gets one whole block in this time, or more small ones. Ten nodes then take a quarter of the thinnest line.
const TRICKLE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Crowd {
    outward: Queue,
    inward: Queue,
}

#[derive(Default)]
struct Queue {
    waiting: tokio::sync::Mutex<()>,
    room: Mutex<Room>,
    freed: Notify,
    rest: Mutex<Option<Rest>>,
}

/// A spell in which repair keeps off the line.
struct Rest {
    until: Instant,
    /// Up to when the trickle has been used.
    spent_to: Instant,
}

struct Room {
    bytes: usize,
    taken: usize,
    adjusted_at: Instant,
}

impl Default for Room {
    fn default() -> Self {
        Self { bytes: MOST_ROOM, taken: 0, adjusted_at: Instant::now() }
    }
}

impl Room {
    fn take(&mut self, len: usize, is_line_full: bool) -> bool {
        let steps = self.adjusted_at.elapsed().div_duration_f64(ADJUST_EVERY);
        if steps >= 1.0 {
            let bytes = match is_line_full {
                true => self.bytes.min(self.taken) / 2,
                false => (self.bytes as f64 * GROWTH.powf(steps)) as usize,
            };
            (self.bytes, self.adjusted_at) = (bytes.clamp(LEAST_ROOM, MOST_ROOM), Instant::now());
        }
        let has_room = self.taken < self.bytes;
        self.taken += if has_room { len } else { 0 };
        has_room
    }
}

/// Leave for one block to cross the line, until it is dropped.
pub(super) struct Turn<'a> {
    queue: &'a Queue,
    len: usize,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.queue.room.lock().taken -= self.len;
        self.queue.freed.notify_one();
    }
}

impl Queue {
    async fn turn(&self, len: usize, is_line_full: impl Fn() -> bool) -> Turn<'_> {
        let _first = self.waiting.lock().await;
        while !self.room.lock().take(len, is_line_full()) {
            let _ = timeout(LOOK_EVERY, self.freed.notified()).await;
        }
        Turn { queue: self, len }
    }

    fn admits_repair(&self, len: u32, is_line_full: bool) -> bool {
        let (mut rest, now) = (self.rest.lock(), Instant::now());
        rest.take_if(|rest| rest.until <= now);
        if is_line_full {
            rest.get_or_insert(Rest { until: now, spent_to: now + REST }).until = now + REST;
        }
        let Some(rest) = &mut *rest else { return true };
        // Small blocks must not use up what a large one waits for, so one that is let through may run up a debt.
        let is_due = rest.spent_to <= now;
        if is_due {
            rest.spent_to = now + TRICKLE.mul_f64(f64::from(len) / BLOCK_SIZE as f64);
        }
        is_due
    }
}

impl Crowd {
    fn queue(&self, direction: Direction) -> &Queue {
        match direction {
            Direction::Out => &self.outward,
            Direction::In => &self.inward,
        }
    }
}

impl Cluster {
    pub(super) fn is_line_full(&self) -> bool {
        self.health.own_queue() > FULL_LINE
    }

    /// Waits until a member's block may cross this site's line.
    pub(super) async fn turn_on_line(&self, direction: Direction, len: usize) -> Result<Turn<'_>> {
        let turn = self.blocks.crowd.queue(direction).turn(len, || self.is_line_full() && rule("blocks_take_turns"));
        timeout(LONGEST_WAIT, turn).await.map_err(|_| Error::Overloaded)
    }

    /// Whether to send `peer` a block for repair. One that has a choice of holders is spared even a busy line.
    pub(super) fn has_room_to_serve(&self, peer: NodeId, len: u32, has_choice: bool) -> bool {
        if self.is_in_site(peer) || !rule("repair_keeps_off_a_full_line") {
            return true;
        }
        match has_choice {
            true => self.health.own_queue() <= BUSY_LINE,
            false => self.blocks.crowd.outward.admits_repair(len, self.is_line_full()),
        }
    }

    /// Whether a block may be fetched from another site for repair. The wait is bounded, since the round of mending that
    /// wants it has other work too.
    pub(super) async fn has_room_to_fetch(&self, len: u32) -> bool {
        let room = async {
            while !self.blocks.crowd.inward.admits_repair(len, self.is_line_full()) {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(TRICKLE, room).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const WHOLE: u32 = BLOCK_SIZE as u32;

    /// As many turns as are to be had without waiting.
    fn turns(queue: &Queue, is_line_full: bool) -> Vec<Turn<'_>> {
        let turn = || tokio::task::unconstrained(queue.turn(BLOCK_SIZE, || is_line_full)).now_or_never();
        std::iter::from_fn(turn).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_room_shrinks_to_one_block_while_the_line_is_full_and_comes_back_afterwards() {
        let queue = Queue::default();
        assert_eq!(turns(&queue, false).len(), MOST_ROOM / BLOCK_SIZE);
        sleep(ADJUST_EVERY).await;
        assert_eq!(turns(&queue, true).len(), 1);
        sleep(ADJUST_EVERY * 4).await;
        assert_eq!(turns(&queue, false).len(), 6);
        sleep(Duration::from_secs(86_400)).await;
        assert_eq!(turns(&queue, false).len(), MOST_ROOM / BLOCK_SIZE);
    }

    #[tokio::test(start_paused = true)]
    async fn repair_trickles_on_a_full_line_and_rests_a_moment_longer() {
        let (queue, mut admitted) = (Queue::default(), 0);
        for _ in 0..100 {
            admitted += usize::from(queue.admits_repair(WHOLE, true));
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(admitted, 7);
        assert!(!queue.admits_repair(WHOLE, false));
        sleep(REST).await;
        assert!(queue.admits_repair(WHOLE, false));
    }
}
