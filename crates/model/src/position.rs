//! Log positions: how a node tells an old copy of its disk from the current one.
//!
//! A disk cannot know that it is old, but its peers can. Each start draws a random id, each synced batch is counted,
//! and peers remember the positions that they heard. If a disk's own history does not include one of those positions,
//! it has forgotten something.

use serde::{Deserialize, Serialize};

use crate::mutation::rule;

/// How many starts a disk keeps. A peer that was away for more of them can no longer show that the disk is old.
const STARTS_KEPT: usize = 64;

/// How many starts a peer remembers. An old disk's own start must not push out the one that shows it to be old.
const STARTS_REMEMBERED: usize = 3;

/// How far a node's disk had come when it said something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// Rises each time that the node finds that it has forgotten. Joining again settles all earlier lives.
    pub life: u32,
    /// Batches synced so far. A start counts as one.
    pub batches: u64,
    /// Drawn at random at each start.
    pub start: u32,
}

/// The starts that a disk has been through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    life: u32,
    /// The id and the first batch of each start, oldest first. A start ends where the next begins.
    starts: Vec<(u32, u64)>,
}

impl History {
    /// Notes a start whose first batch is number `batch`.
    pub fn start(&mut self, id: u32, batch: u64) {
        self.starts.push((id, batch));
        self.starts.drain(..self.starts.len().saturating_sub(STARTS_KEPT));
    }

    /// Begins a life later than this one, and than that of the position which showed the disk to be old.
    pub fn begin_life(&mut self, exposed_by: LogPosition) {
        self.life = self.life.max(exposed_by.life).saturating_add(1);
    }

    pub fn life(&self) -> u32 {
        self.life
    }

    pub fn position(&self, batches: u64) -> LogPosition {
        LogPosition { life: self.life, batches, start: self.starts.last().map_or(0, |&(id, _)| id) }
    }

    /// Whether a peer's memory proves that this disk, which has synced `batches`, has forgotten something.
    pub fn is_behind(&self, batches: u64, remembered: LogPosition) -> bool {
        if remembered.life != self.life {
            return remembered.life > self.life;
        }
        // An empty disk that is also full has no start on record, and nothing to forget.
        if remembered.batches == 0 && rule("nothing_synced_proves_nothing") {
            return false;
        }
        let Some(index) = self.starts.iter().position(|&(id, _)| id == remembered.start) else {
            let may_be_trimmed = self.starts.len() == STARTS_KEPT && remembered.batches < self.starts[0].1;
            return !may_be_trimmed;
        };
        let last_batch = self.starts.get(index + 1).map_or(batches, |&(_, next)| next.saturating_sub(1));
        remembered.batches > last_batch
    }
}

/// What a node remembers of one peer: the furthest position of each of its latest starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory(Vec<LogPosition>);

impl Memory {
    /// Returns whether the position was news.
    pub fn hear(&mut self, heard: LogPosition) -> bool {
        match self.0.iter_mut().find(|known| known.start == heard.start) {
            Some(known) if *known >= heard => return false,
            Some(known) => *known = heard,
            None => {
                // The furthest position always stays, and so does the one just heard.
                self.0.sort_by(|a, b| b.cmp(a));
                self.0.truncate(STARTS_REMEMBERED - 1);
                self.0.push(heard);
            }
        }
        true
    }

    pub fn positions(&self) -> &[LogPosition] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Default)]
    struct Disk {
        history: History,
        batches: u64,
    }

    impl Disk {
        /// Syncs one batch, which is a start if it has an id.
        fn step(&mut self, start: Option<u32>) -> LogPosition {
            self.batches += 1;
            if let Some(id) = start {
                self.history.start(id, self.batches);
            }
            self.history.position(self.batches)
        }

        /// Starts, and then restarts wherever `restarts` says. Returns every position on the way.
        fn run(&mut self, first_id: u32, restarts: &[bool]) -> Vec<LogPosition> {
            let starts = [true].iter().chain(restarts).zip(first_id..);
            starts.map(|(&restart, id)| self.step(restart.then_some(id))).collect()
        }

        fn is_behind(&self, memory: &Memory) -> bool {
            memory.positions().iter().any(|&remembered| self.history.is_behind(self.batches, remembered))
        }
    }

    fn memory_of(positions: &[LogPosition]) -> Memory {
        let mut memory = Memory::default();
        for &position in positions {
            memory.hear(position);
        }
        memory
    }

    fn restarts(most: usize) -> impl Strategy<Value = Vec<bool>> {
        prop::collection::vec(any::<bool>(), 0..most)
    }

    proptest! {
        #[test]
        fn an_intact_disk_is_never_behind(restarts in restarts(300)) {
            let mut disk = Disk::default();
            for position in [vec![disk.history.position(0)], disk.run(1, &restarts)].concat() {
                prop_assert!(!disk.is_behind(&memory_of(&[position])));
            }
        }

        #[test]
        fn a_copy_stays_exposed_however_far_it_goes_on(
            before in restarts(20), lost in restarts(20), after in restarts(2), batches_after in 0..50usize,
            lost_begins_with_restart: bool,
        ) {
            let mut disk = Disk::default();
            let mut heard = disk.run(0, &before);
            let mut copy = disk.clone();
            heard.push(disk.step(None));
            if lost_begins_with_restart {
                heard.extend(disk.run(100, &lost));
            }
            heard.extend(copy.run(200, &[after, vec![false; batches_after]].concat()));
            prop_assert!(copy.is_behind(&memory_of(&heard)));
        }

        #[test]
        fn a_new_life_settles_everything_before_it(lost in restarts(20)) {
            let heard = Disk::default().run(0, &lost);
            let mut empty = Disk::default();
            empty.step(Some(100));
            prop_assert!(empty.is_behind(&memory_of(&heard)));
            empty.history.begin_life(heard[0]);
            prop_assert!(!empty.is_behind(&memory_of(&heard)));
        }
    }
}
