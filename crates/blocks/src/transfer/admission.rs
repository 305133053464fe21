//! Taking turns on a site's line that is full.
//!
//! The transport slows each transfer down, but cannot make them fewer. Hundreds at their slowest still drown a thin
//! line, and then none arrives in time. So for each second in which the line is full, a node lets half as many of its
//! members' blocks cross it at once, the oldest first. Each free second adds half again, so a line that only looks full
//! now and then holds nothing back for long. Once most blocks have waited for many seconds, new transfers are refused.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_model::{BLOCK_SIZE, mutation::rule};
use cobble_peers::{Direction, Error, Result};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::Blocks;

/// Long enough for the last change to show.
const ADJUST_EVERY: Duration = Duration::from_secs(1);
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
pub(crate) struct LineAdmission {
    /// By [`Direction`].
    ways: [Way; 2],
    recovering_for: AtomicU32,
}

/// One direction of the line.
#[derive(Default)]
struct Way {
    /// Whole blocks are parts of something long, and the others mostly photos, which should not wait for them.
    whole: PermitQueue,
    short: PermitQueue,
}

#[derive(Default)]
struct PermitQueue {
    room: Mutex<AdmissionLimit>,
    waiting: tokio::sync::Mutex<()>,
    freed: Notify,
}

struct AdmissionLimit {
    bytes: usize,
    taken: usize,
    /// When each block that waits or moves asked for its turn, the oldest first.
    asked: Vec<Instant>,
}

impl Default for AdmissionLimit {
    fn default() -> Self {
        Self { bytes: MOST_ROOM, taken: 0, asked: Vec::new() }
    }
}

/// Leave for one block to cross the line, until it is dropped.
pub(crate) struct LinePermit<'a> {
    queue: &'a PermitQueue,
    asked: Instant,
    /// Zero while it waits.
    len: usize,
}

impl Drop for LinePermit<'_> {
    fn drop(&mut self) {
        let room = &mut *self.queue.room.lock();
        room.taken -= self.len;
        room.asked.remove(room.asked.partition_point(|&asked| asked < self.asked));
        self.queue.freed.notify_one();
    }
}

impl PermitQueue {
    fn adjust(&self, is_line_full: bool) {
        let mut room = self.room.lock();
        let bytes = if is_line_full { room.bytes.min(room.taken) / 2 } else { (room.bytes as f64 * GROWTH) as usize };
        room.bytes = bytes.clamp(LEAST_ROOM, MOST_ROOM);
        self.freed.notify_one();
    }

    async fn turn(&self, len: usize) -> LinePermit<'_> {
        let mut turn = {
            let (mut room, asked) = (self.room.lock(), Instant::now());
            room.asked.push(asked);
            LinePermit { queue: self, asked, len: 0 }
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

    fn queue_for(&self, len: usize) -> &PermitQueue {
        if len >= BLOCK_SIZE { &self.whole } else { &self.short }
    }
}

pub(crate) async fn run(blocks: Arc<Blocks>) {
    loop {
        sleep(ADJUST_EVERY).await;
        let (LineAdmission { ways, recovering_for }, is_full) = (&blocks.admission, blocks.peers.lines.is_full());
        ways.iter().for_each(|way| way.adjust(is_full));
        let left = recovering_for.load(Relaxed);
        recovering_for.store(if is_full { LONGEST_RECOVERY.min(left + 2) } else { left.saturating_sub(1) }, Relaxed);
    }
}

impl Blocks {
    /// Whether this site's line has been full since it last had time to recover.
    pub fn was_line_full(&self) -> bool {
        self.admission.recovering_for.load(Relaxed) > 0
    }

    /// Waits until a member's block may cross this site's line.
    pub(crate) async fn line_permit(&self, direction: Direction, len: usize) -> Result<LinePermit<'_>> {
        let queue = self.admission.ways[direction as usize].queue_for(len);
        timeout(LONGEST_WAIT, queue.turn(len)).await.map_err(|_| Error::Overloaded)
    }

    /// Fails if the line is busy, and a new block of this size would wait for long. Blocks that wait beside a free line
    /// are held up by their peers, and a new one may go elsewhere.
    pub fn check_backlog_of_blocks(&self, direction: Direction, len: usize) -> Result<()> {
        let queue = self.admission.ways[direction as usize].queue_for(len);
        let is_behind = queue.has_waited(BACKLOG_TIME * if len >= BLOCK_SIZE { 2 } else { 1 });
        let refuses = is_behind && self.peers.lines.reading(direction).is_busy() && rule("backlog_refuses_transfers");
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
