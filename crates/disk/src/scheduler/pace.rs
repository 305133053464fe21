//! What the scheduler knows of a disk's speed and its load, and when it allows the next sync.

use std::time::{Duration, Instant};

use super::{CHUNK, SEEK};

/// At two operations each, syncs this far apart take under a quarter of a spinning disk.
pub const LONGEST_SYNC_INTERVAL: Duration = Duration::from_millis(60);
/// A slow sync adds this fraction of its delay to the interval, and every sync takes this fraction of the interval off.
/// So the interval stays long while more than one sync in fifty is slow, and a fast disk's rare hiccup hardly shows.
const INTERVAL_GROWTH: u32 = 8;
const INTERVAL_DECAY: u32 = 512;
/// The interval grows by this fraction of the time that members' reads are queued for, up to twice its length.
const SHARE_OF_BACKLOG: u32 = 4;
/// A slow disk is strained while the mean time between its syncs is below this.
const STRAINED_GAP: Duration = Duration::from_millis(200);
/// That mean is of about so many syncs, so a strain begins after some seconds of load and outlasts a stall.
const GAPS_IN_MEAN: u32 = 32;
/// A longer gap counts as this long, and ends a strain.
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pace {
    /// In a simulation, whose steps must not depend on how long they take.
    pub ignores_time: bool,
    /// For tests.
    pub pretends_strain: bool,
    pub sync_interval: Duration,
    pub next_sync: Option<Instant>,
    pub last_sync: Option<Instant>,
    pub mean_gap: Option<Duration>,
    /// A member's last seek.
    pub last_seek: Option<Instant>,
    pub syncs_under_way: u32,
}

impl Pace {
    /// `None` on a disk that keeps up.
    pub fn interval(&self) -> Option<Duration> {
        Some(self.sync_interval).filter(|&interval| interval > SEEK && !self.ignores_time)
    }

    pub fn is_strained(&self, now: Instant) -> bool {
        self.pretends_strain
            || self.interval().is_some_and(|interval| interval > LONGEST_SYNC_INTERVAL / 2)
                && self.mean_gap.is_some_and(|gap| gap < STRAINED_GAP)
                && self.last_sync.is_some_and(|last| now - last < LONGEST_GAP)
    }

    /// Whether a read is likely to want the disk before a sync that began now would end.
    pub fn expects_reads(&self, now: Instant) -> bool {
        self.is_strained(now) && self.last_seek.is_some_and(|last| now - last < STRAINED_GAP)
    }

    /// Each sync puts the next commit off by an interval, so a commit of two syncs is followed by two intervals.
    pub fn begin_sync(&mut self, now: Instant, backlog: Duration) {
        let gap = self.last_sync.replace(now).map_or(LONGEST_GAP, |last| (now - last).min(LONGEST_GAP));
        self.mean_gap = Some((self.mean_gap.unwrap_or(LONGEST_GAP) * (GAPS_IN_MEAN - 1) + gap) / GAPS_IN_MEAN);
        let interval = self.sync_interval + (backlog / SHARE_OF_BACKLOG).min(self.sync_interval);
        self.next_sync = Some(self.next_sync.unwrap_or(now).clamp(now, now + interval) + interval);
        self.syncs_under_way += 1;
    }

    pub fn learn(&mut self, bytes: usize, took: Duration) {
        let delay = took.saturating_sub(SEEK * (1 + bytes / CHUNK) as u32).min(LONGEST_SYNC_INTERVAL);
        let interval = self.sync_interval - self.sync_interval / INTERVAL_DECAY + delay / INTERVAL_GROWTH;
        self.sync_interval = interval.min(LONGEST_SYNC_INTERVAL);
    }
}
