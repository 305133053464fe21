//! Taking turns on a site's line that is full.
//!
//! The transport slows each transfer down, but cannot make them fewer. Hundreds at their slowest still drown a thin
//! line, and then none arrives in time. So for each second in which the line is full, a node lets half as many of its
//! members' blocks cross it at once, the oldest first. Each free second adds half again, so a line that only looks full
//! now and then holds nothing back for long. Once most blocks have waited for many seconds, new transfers are refused.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use cobble_model::{BLOCK_SIZE, mutation::rule};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use super::{Direction, Lines};
use crate::{Error, Result};

/// Long enough for the last change to show.
pub(super) const ADJUST_EVERY: Duration = Duration::from_secs(1);
const GROWTH: f64 = 1.5;

/// The bytes under way in one queue at which a block waits. Ten nodes' least still fill 200 Mbit/s at a round trip of
/// 300 ms.
const LEAST_ROOM: usize = BLOCK_SIZE;
const MOST_ROOM: usize = 256 * BLOCK_SIZE;
/// By then most clients have given up.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// A line has a backlog once this many blocks in one queue have been under way for this long, or twice as long
/// for whole blocks. A client with forty photos under way keeps the thinnest line busy for 8 s ahead, and is no
/// overload.
const BACKLOG_BLOCKS: usize = 3;
const BACKLOG_TIME: Duration = Duration::from_secs(20);
/// Free seconds after which a line that was full has recovered: two for each full one, up to this.
const LONGEST_RECOVERY: u32 = 16;

#[derive(Default)]
pub(super) struct Crowd {
    /// By [`Direction`].
    ways: [Way; 2],
    recovering_for: AtomicU32,
}

/// One direction of the line.
#[derive(Default)]
struct Way {
    /// Whole blocks are parts of something long, and the others mostly photos, which should not wait for them.
    whole: Queue,
    short: Queue,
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
    /// When each block that waits or moves asked for its turn, the oldest first.
    asked: Vec<Instant>,
}

impl Default for Room {
    fn default() -> Self {
        Self { bytes: MOST_ROOM, taken: 0, asked: Vec::new() }
    }
}

/// Leave for one block to cross the line, until it is dropped.
pub struct Turn<'a> {
    queue: &'a Queue,
    asked: Instant,
    /// Zero while it waits.
    len: usize,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let room = &mut *self.queue.room.lock();
        room.taken -= self.len;
        room.asked.remove(room.asked.partition_point(|&asked| asked < self.asked));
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
        let mut turn = {
            let (mut room, asked) = (self.room.lock(), Instant::now());
            room.asked.push(asked);
            Turn { queue: self, asked, len: 0 }
        };
        let _first = self.waiting.lock().await;
        while !self.try_take(len) {
            self.freed.notified().await;
        }
        turn.len = len;
        turn
    }

    fn try_take(&self, len: usize) -> bool {
        let mut room = self.room.lock();
        let fits = room.taken < room.bytes || !rule("blocks_take_turns");
        room.taken += if fits { len } else { 0 };
        fits
    }

    fn has_waited(&self, time: Duration) -> bool {
        self.room.lock().asked.get(BACKLOG_BLOCKS - 1).is_some_and(|asked| asked.elapsed() > time)
    }
}

impl Way {
    fn adjust(&self, is_line_full: bool) {
        self.whole.adjust(is_line_full);
        self.short.adjust(is_line_full);
    }

    fn queue_for(&self, len: usize) -> &Queue {
        if len >= BLOCK_SIZE { &self.whole } else { &self.short }
    }
}

impl Crowd {
    pub(super) fn adjust(&self, is_full: bool) {
        self.ways.iter().for_each(|way| way.adjust(is_full));
        let left = self.recovering_for.load(Relaxed);
        let left = if is_full { LONGEST_RECOVERY.min(left + 2) } else { left.saturating_sub(1) };
        self.recovering_for.store(left, Relaxed);
    }
}

impl Lines {
    /// Whether this site's line has been full since it last had time to recover.
    pub fn was_full(&self) -> bool {
        self.crowd.recovering_for.load(Relaxed) > 0
    }

    /// Waits until a member's block may cross this site's line.
    pub async fn admit_block(&self, direction: Direction, len: usize) -> Result<Turn<'_>> {
        let queue = self.crowd.ways[direction as usize].queue_for(len);
        timeout(LONGEST_WAIT, queue.turn(len)).await.map_err(|_| Error::Overloaded)
    }

    /// Waits until a body in blocks, of which the first has `len` bytes, may begin to cross this site's line. It fails
    /// if the line is busy and that block would wait for long. Blocks that wait beside a free line are held up by their
    /// peers, and a new one may go elsewhere.
    pub async fn admit_transfer(&self, direction: Direction, len: usize) -> Result<()> {
        self.admission.large().await?;
        let queue = self.crowd.ways[direction as usize].queue_for(len);
        let is_behind = queue.has_waited(BACKLOG_TIME * if len >= BLOCK_SIZE { 2 } else { 1 });
        let refuses = is_behind && self.reading(direction).is_busy() && rule("backlog_refuses_transfers");
        if refuses { Err(Error::Overloaded) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The members' blocks that may be under way at once.
    fn after(way: &Way, seconds: usize, is_full: bool) -> usize {
        (0..seconds).for_each(|_| way.adjust(is_full));
        let turn = || futures::FutureExt::now_or_never(tokio::task::unconstrained(way.whole.turn(BLOCK_SIZE)));
        std::iter::from_fn(turn).collect::<Vec<_>>().len()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_line_leaves_one_turn_and_all_come_back_afterwards() {
        let way = Way::default();
        assert_eq!(after(&way, 1, true), 1);
        assert_eq!(after(&way, 79, true), 1);
        assert_eq!(after(&way, 4, false), 6);
        assert_eq!(after(&way, 21, false), MOST_ROOM / BLOCK_SIZE);
    }
}
