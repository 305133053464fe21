//! The queue in which large uploads wait before their bodies are read.
//!
//! Uploads that share a thin line equally all end late, after their clients have given up. So a body begins only while
//! the node's [`Outflow`] has room, and the few that are under way end soon. Each payer has a **lane** for each
//! [`Kind`] of body. Lanes take turns, and one that has nothing under way need not wait for room. So a huge
//! upload holds up neither other members nor its own member's photos.
//!
//! The queue is bounded by the permits of the requests in it.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use cobble_objects::Outflow;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Admission, Payer, Permit, fairness::weight_of_transfer};

/// What one upload adds to the backlog of a full line. A body is short if it has no more.
const WINDOW: u64 = 4 << 20;
/// A body that has just begun counts as if it had come already. A client that stalls holds up the next for this long.
const ARRIVES_WITHIN: Duration = Duration::from_millis(250);
/// Beyond this many lanes with a body under way, the others wait for room. Each then gets a block in 7 s at 20 Mbit/s.
const MOST_BUSY_LANES: usize = 16;
/// The weight that a payer's uploads leave free for its small requests, and for its uploads that wait.
const SPARE_WEIGHT: usize = 256;
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(PartialEq, Eq, Hash)]
enum Kind {
    Short,
    Long,
    /// A page is shown no signs of life, so it cannot wait behind all that its member's tools have queued.
    LongFromABrowser,
}

#[derive(Default)]
pub(super) struct UploadQueue {
    lanes: Mutex<HashMap<(Payer, Kind), Weak<Lane>>>,
    /// Held by the lane that gets the next room.
    first: tokio::sync::Mutex<()>,
    begun: Mutex<Vec<Weak<Begun>>>,
}

#[derive(Default)]
struct Lane {
    /// Held by the oldest upload that waits.
    first: tokio::sync::Mutex<()>,
    /// Each body under way has a clone.
    bodies: Arc<()>,
}

impl Lane {
    fn is_busy(&self) -> bool {
        Arc::strong_count(&self.bodies) > 1
    }
}

struct Begun {
    at: Instant,
    bytes: u64,
}

/// Leave for one body to be read and stored, until it is dropped.
pub(crate) struct UploadTurn {
    _lane: (Arc<Lane>, Arc<()>),
    _begun: Arc<Begun>,
    _memory: Option<Permit>,
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(LOOK_EVERY).await;
    }
}

impl UploadQueue {
    fn lane(&self, payer: &Payer, kind: Kind) -> Arc<Lane> {
        let (mut lanes, key) = (self.lanes.lock(), (payer.clone(), kind));
        lanes.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lane = Arc::default();
            lanes.retain(|_, lane| lane.strong_count() > 0);
            lanes.insert(key, Arc::downgrade(&lane));
            lane
        })
    }

    fn may_skip(&self, lane: &Lane) -> bool {
        let busy_lanes = || self.lanes.lock().values().filter_map(Weak::upgrade).filter(|it| it.is_busy()).count();
        !lane.is_busy() && busy_lanes() < MOST_BUSY_LANES
    }

    fn bytes_to_come(&self) -> u64 {
        self.begun.lock().iter().filter_map(bytes_to_come).sum()
    }

    async fn begin(&self, lane: &Lane, bytes: u64, outflow: &Outflow) -> Arc<Begun> {
        let in_turn = async {
            let first = self.first.lock().await;
            until(|| outflow.room() > self.bytes_to_come()).await;
            first
        };
        let _first = tokio::select! {
            biased;
            first = in_turn => Some(first),
            () = until(|| self.may_skip(lane)) => None,
        };
        let (mut all, begun) = (self.begun.lock(), Arc::new(Begun { at: Instant::now(), bytes: bytes.min(WINDOW) }));
        all.retain(|other| bytes_to_come(other).is_some());
        all.push(Arc::downgrade(&begun));
        begun
    }
}

fn bytes_to_come(begun: &Weak<Begun>) -> Option<u64> {
    begun.upgrade().filter(|begun| begun.at.elapsed() < ARRIVES_WITHIN).map(|begun| begun.bytes)
}

impl Admission {
    /// Waits until a body of this size may begin. If its request `needs_memory` for it, it waits for that too.
    pub(crate) async fn upload_turn(
        &self,
        payer: &Payer,
        (bytes, is_from_a_browser): (u64, bool),
        needs_memory: bool,
        outflow: &Outflow,
    ) -> UploadTurn {
        let (queue, requests, weight) = (&self.uploads, self.requests(payer), weight_of_transfer(Some(bytes)));
        let long = if is_from_a_browser { Kind::LongFromABrowser } else { Kind::Long };
        let lane = queue.lane(payer, if bytes <= WINDOW { Kind::Short } else { long });
        let _first = lane.first.lock().await;
        let take_memory = || {
            let beside_spare = requests.take(payer, SPARE_WEIGHT).and_then(|_spare| requests.take(payer, weight));
            // The uploads that wait may hold all of the room themselves.
            beside_spare.or_else(|| queue.may_skip(&lane).then(|| requests.overdraw(payer, weight)))
        };
        loop {
            let begun = queue.begin(&lane, bytes, outflow).await;
            let memory = needs_memory.then(take_memory).flatten();
            if memory.is_some() || !needs_memory {
                return UploadTurn { _lane: (lane.clone(), lane.bodies.clone()), _begun: begun, _memory: memory };
            }
            drop(begun);
            sleep(LOOK_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::{super::tests::admission, *};

    const PART: u64 = 8 << 20;

    async fn turn(admission: &Admission, member: &str, bytes: u64, patience: Duration) -> Option<UploadTurn> {
        let (payer, outflow) = (Payer::Member(member.into()), Outflow::default());
        timeout(patience, admission.upload_turn(&payer, (bytes, false), true, &outflow)).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn long_uploads_hold_up_neither_short_ones_nor_other_members() {
        let admission = admission(2 << 30);
        let mut turns = Vec::new();
        for (member, bytes) in [("ada", PART), ("ada", PART), ("ada", PART), ("ada", 1 << 20), ("ben", PART)] {
            turns.push(turn(&admission, member, bytes, LOOK_EVERY).await);
        }
        assert_eq!(turns.iter().map(Option::is_some).collect::<Vec<_>>(), [true, true, false, true, true]);
        let (ada, outflow) = (Payer::Member("ada".into()), Outflow::default());
        assert!(timeout(LOOK_EVERY, admission.upload_turn(&ada, (PART, true), true, &outflow)).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_uploads_take_bounded_memory_and_leave_room_for_small_requests() {
        let (admission, mut turns) = (admission(2 << 30), Vec::new());
        while let Some(turn) = turn(&admission, "ada", PART, 2 * ARRIVES_WITHIN).await {
            turns.push(turn);
        }
        assert_eq!(turns.len(), 23);
        assert!(admission.admit_many(&Payer::Member("ada".into()), SPARE_WEIGHT).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_fill_their_members_room_by_waiting_still_begin() {
        let (admission, ada) = (admission(2 << 30), Payer::Member("ada".into()));
        let _waiting: Vec<_> = std::iter::from_fn(|| admission.admit(&ada, Some(0)).ok()).collect();
        assert!(turn(&admission, "ada", PART, LOOK_EVERY).await.is_some());
    }
}
