//! How long other nodes' disks take, as they report it.
//!
//! It is kept apart from the round trip. Otherwise a spinning disk would look like a congested link, and every seek
//! like a late answer, which would be hedged with a second seek.

use std::time::Duration;

use cobble_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{DELAY_LIFE, Delay, Health, PeerTrack};

/// A seek that is quicker than this is not worth avoiding.
pub const CHEAP_SEEK: Duration = Duration::from_millis(3);

/// What a call waits for on a disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiskWork {
    Seek,
    Sync,
}

/// What a replica says of its disk with each vote. Milliseconds, which mostly take one byte each.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DiskReport {
    spent: u16,
    wait: u16,
    /// Always zero, which release 0.5 takes for a store of unknown size.
    #[serde(rename = "size")]
    unused: u16,
}

impl DiskReport {
    /// `spent` is what this vote waited for the disk, and `wait` what a seek would now take.
    pub fn new(spent: Duration, wait: Duration) -> Self {
        let [spent, wait] = [spent, wait].map(|time| time.as_millis().try_into().unwrap_or(u16::MAX));
        Self { spent, wait, unused: 0 }
    }

    pub fn spent(self) -> Duration {
        Duration::from_millis(self.spent.into())
    }

    pub fn wait(self) -> Duration {
        Duration::from_millis(self.wait.into())
    }
}

impl PeerTrack<'_> {
    /// For a node that has not been heard lately, the others in its site stand in.
    pub(super) fn disk(&self, work: Option<DiskWork>) -> Delay {
        let fresh = |delay: Option<Delay>| delay.filter(|delay| self.now - delay.at < DELAY_LIFE);
        work.and_then(|work| fresh(self.node.disk[work as usize]).or(fresh(self.site.track.disk[work as usize])))
            .unwrap_or(Delay::none(Duration::ZERO, self.now))
    }

    pub(super) fn has_a_slow_disk(&self) -> bool {
        self.node.slow_disk_until.is_some_and(|until| self.now < until)
    }
}

impl Health {
    /// Notes that a request has had to do without this node because of its disk.
    pub fn note_slow_disk(&self, node: NodeId) {
        self.with(node, |peer| peer.node.slow_disk_until = Some(peer.now + DELAY_LIFE));
    }

    pub fn note_disk(&self, node: NodeId, work: DiskWork, time: Duration) {
        self.with(node, |peer| {
            for track in [peer.node, &mut peer.site.track] {
                let delay = &mut track.disk[work as usize];
                *delay = Some(Delay::after(
                    delay.filter(|delay| peer.now - delay.at < DELAY_LIFE),
                    Duration::ZERO,
                    time,
                    peer.now,
                ));
            }
        });
    }

    pub fn disk_time(&self, node: NodeId, work: DiskWork) -> Duration {
        self.with(node, |peer| peer.disk(Some(work)).smooth).unwrap_or_default()
    }

    /// As [`Health::asking`], for a call that waits for the node's disk.
    pub fn asking_for(&self, node: NodeId, work: Option<DiskWork>, now: Instant) -> Duration {
        let note = |peer: PeerTrack<'_>| {
            peer.node.unanswered_since.get_or_insert(now);
            peer.site.track.unanswered_since.get_or_insert(now);
            peer.late_after(work)
        };
        self.0.lock().peer(node, now).map_or(super::UNKNOWN_ROUND_TRIP, note)
    }
}
