//! Taking turns on a site's line that is full.
//!
//! The transport slows each transfer down, but cannot make them fewer. Hundreds at their slowest still drown a thin
//! line, and then none arrives in time. So for each second in which the line is full, a node lets half as many of its
//! members' blocks cross it at once, the oldest first, and half as many of repair's begin. Each free second adds half
//! again, so a line that only looks full now and then holds nothing back for long.

use std::{sync::Arc, time::Duration};

use cobble_model::{BLOCK_SIZE, NodeId, probe::rule};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::steering::Direction;
use crate::{Cluster, Error, Result};

/// With this queue a line is busy, and repair is at its slowest.
const BUSY_LINE: Duration = Duration::from_millis(20);
/// Long enough for the last change to show.
const ADJUST_EVERY: Duration = Duration::from_secs(1);
const GROWTH: f64 = 1.5;

/// The bytes under way in one queue at which a block waits. Ten nodes' least still fill 200 Mbit/s at a round trip of 300 ms.
const LEAST_ROOM: usize = BLOCK_SIZE;
const MOST_ROOM: usize = 256 * BLOCK_SIZE;
/// By then most clients have given up.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// The time between whole blocks of repair. The shortest is over twice the fastest line. At the longest, ten nodes take a
/// quarter of the thinnest.
const SHORTEST_GAP: Duration = Duration::from_millis(16);
const LONGEST_GAP: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Crowd {
    outward: Way,
    inward: Way,
}

/// One direction of the line.
#[derive(Default)]
struct Way {
    /// Whole blocks are parts of something long, and the others mostly photos, which should not wait for them.
    whole: Queue,
    short: Queue,
    trickle: Mutex<Trickle>,
}

#[derive(Default)]
struct Queue {
    room: Mutex<Room>,
    waiting: tokio::sync::Mutex<()>,
    freed: Notify,
}

struct Room {
    bytes: usize,
    taken: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self { bytes: MOST_ROOM, taken: 0 }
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
    fn adjust(&self, is_line_full: bool) {
        let mut room = self.room.lock();
        let bytes = if is_line_full { room.bytes.min(room.taken) / 2 } else { (room.bytes as f64 * GROWTH) as usize };
        room.bytes = bytes.clamp(LEAST_ROOM, MOST_ROOM);
        self.freed.notify_one();
    }

    async fn turn(&self, len: usize) -> Turn<'_> {
        let _first = self.waiting.lock().await;
        loop {
            if let Some(turn) = self.try_turn(len) {
                return turn;
            }
            self.freed.notified().await;
        }
    }

    fn try_turn(&self, len: usize) -> Option<Turn<'_>> {
        let mut room = self.room.lock();
        (room.taken < room.bytes || !rule("blocks_take_turns")).then(|| {
            room.taken += len;
            Turn { queue: self, len }
        })
    }
}

/// The pace of repair's blocks.
struct Trickle {
    gap: Duration,
    /// Until when the gaps of the blocks so far last.
    spent_to: Instant,
}

impl Default for Trickle {
    fn default() -> Self {
        Self { gap: SHORTEST_GAP, spent_to: Instant::now() }
    }
}

impl Trickle {
    fn adjust(&mut self, is_line_full: bool) {
        let gap = if is_line_full { self.gap * 2 } else { self.gap.div_f64(GROWTH) };
        self.gap = gap.clamp(SHORTEST_GAP, LONGEST_GAP);
        self.spent_to = self.spent_to.min(Instant::now() + ADJUST_EVERY + self.gap);
    }

    /// A second's worth may begin at once. A block pays afterwards, so that small ones cannot keep a large one out.
    fn admits(&mut self, len: u32) -> bool {
        let now = Instant::now();
        let is_due = self.spent_to <= now + ADJUST_EVERY;
        if is_due {
            self.spent_to = self.spent_to.max(now) + self.gap.mul_f64(f64::from(len) / BLOCK_SIZE as f64);
        }
        is_due
    }
}

impl Way {
    fn adjust(&self, is_line_full: bool) {
        self.whole.adjust(is_line_full);
        self.short.adjust(is_line_full);
        self.trickle.lock().adjust(is_line_full);
    }
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    loop {
        sleep(ADJUST_EVERY).await;
        let (Crowd { outward, inward }, is_full) = (&cluster.blocks.crowd, cluster.health.is_line_full());
        outward.adjust(is_full);
        inward.adjust(is_full);
    }
}

impl Cluster {
    /// Whether this site's line has been full since it last had time to recover.
    pub fn was_line_full(&self) -> bool {
        self.blocks.crowd.outward.trickle.lock().gap > SHORTEST_GAP
    }

    /// Waits until a member's block may cross this site's line.
    pub(super) async fn turn_on_line(&self, direction: Direction, len: usize) -> Result<Turn<'_>> {
        let way = match direction {
            Direction::Out => &self.blocks.crowd.outward,
            Direction::In => &self.blocks.crowd.inward,
        };
        let queue = if len >= BLOCK_SIZE { &way.whole } else { &way.short };
        timeout(LONGEST_WAIT, queue.turn(len)).await.map_err(|_| Error::Overloaded)
    }

    /// Whether to send `peer` a block for repair. One that has a choice of holders is spared even a busy line.
    pub(super) fn has_room_to_serve(&self, peer: NodeId, len: u32, has_choice: bool) -> bool {
        if self.is_in_site(peer) || !rule("repair_keeps_off_a_full_line") {
            return true;
        }
        (!has_choice || self.health.own_queue() <= BUSY_LINE) && self.blocks.crowd.outward.trickle.lock().admits(len)
    }

    /// Whether a block may be fetched from another site for repair. The wait is bounded, since the round of mending that
    /// wants it has other work too.
    pub(super) async fn has_room_to_fetch(&self, len: u32) -> bool {
        let room = async {
            while !self.blocks.crowd.inward.trickle.lock().admits(len) {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(LONGEST_GAP, room).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The members' blocks that may be under way at once, and the blocks that repair got in the last `seconds`.
    async fn after(way: &Way, seconds: usize, is_full: impl Fn(usize) -> bool) -> (usize, usize) {
        let mut repaired = 0;
        for second in 0..seconds {
            repaired += std::iter::from_fn(|| way.trickle.lock().admits(BLOCK_SIZE as u32).then_some(())).count();
            sleep(ADJUST_EVERY).await;
            way.adjust(is_full(second));
        }
        let turn = || futures::FutureExt::now_or_never(tokio::task::unconstrained(way.whole.turn(BLOCK_SIZE)));
        (std::iter::from_fn(turn).collect::<Vec<_>>().len(), repaired)
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_line_leaves_one_turn_and_a_trickle_and_everything_comes_back_afterwards() {
        let way = Way::default();
        assert_eq!(after(&way, 1, |_| true).await.0, 1);
        after(&way, 19, |_| true).await;
        assert_eq!(after(&way, 60, |_| true).await, (1, 4));
        assert_eq!(after(&way, 4, |_| false).await.0, 6);
        after(&way, 20, |_| false).await;
        let (turns, repaired) = after(&way, 1, |_| false).await;
        assert!(turns == MOST_ROOM / BLOCK_SIZE && repaired > 50, "{turns} turns, {repaired} blocks");
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_looks_full_every_third_second_leaves_repair_more_than_it_can_carry() {
        let (_, repaired) = after(&Way::default(), 60, |second| second % 3 == 0).await;
        assert!(repaired > 60 * 25, "{repaired} blocks");
    }
}
