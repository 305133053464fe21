//! How many streams of one HTTP/2 connection are served at once. A connection pays for a few of its own, and borrows more
//! while the node has them to spare. So a gallery loads in a trip or two, and a crowd waits and is not refused for it.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::fairness::weight_of_transfer;

const OWN_STREAMS: u32 = 16;
/// Chromium opens no more.
const MOST_STREAMS: u32 = 256;

/// What one borrowed stream may hold. An object takes one for each so many bytes, up to what a transfer holds at a time.
const BYTES_PER_STREAM: u64 = 64 << 10;
const MOST_PER_OBJECT: u64 = 32;
/// On an own stream, such an object does not wait behind large ones.
const SMALL_OBJECT: u64 = 256 << 10;
/// With this, borrowed streams take a quarter of the strangers' room for requests.
const MEMORY_PER_SPARE_STREAM: u64 = 16 << 20;
/// The waiting heads of a connection can hold 4 MB, so all together hold a sixteenth of the node's memory at worst.
const MEMORY_PER_BORROWER: u64 = 64 << 20;
/// With this, the objects that one connection is being sent take half of what its address may hold.
const MEMORY_PER_WEIGHT: u64 = 8 << 20;
/// The strangers' room grows no further.
const MOST_MEMORY: u64 = 8 << 30;

/// What one node has to lend.
pub(crate) struct SpareStreams {
    streams: Arc<Semaphore>,
    borrowers: Arc<Semaphore>,
    weight_of_a_connection: usize,
}

/// Of one connection.
pub(crate) struct StreamRoom {
    own: Arc<Semaphore>,
    spare: Arc<Semaphore>,
    borrower: Option<OwnedSemaphorePermit>,
    weight: Arc<Semaphore>,
}

/// Lasts until the stream's body has ended.
pub(crate) struct StreamTurn {
    room: Arc<StreamRoom>,
    is_borrowed: bool,
    permits: Mutex<Vec<OwnedSemaphorePermit>>,
    /// It is taken last, and never held while the stream waits, so streams cannot wait for each other in a circle.
    weight: Mutex<Option<OwnedSemaphorePermit>>,
}

impl SpareStreams {
    pub(crate) fn new(memory: u64) -> Self {
        let one_per = |bytes: u64| Arc::new(Semaphore::new((memory.min(MOST_MEMORY) / bytes) as usize));
        let weight_of_a_connection =
            weight_of_transfer(None).max((memory.min(MOST_MEMORY) / MEMORY_PER_WEIGHT) as usize);
        Self {
            streams: one_per(MEMORY_PER_SPARE_STREAM),
            borrowers: one_per(MEMORY_PER_BORROWER),
            weight_of_a_connection,
        }
    }

    pub(crate) fn connect(&self) -> Arc<StreamRoom> {
        let (own, spare) = (Arc::new(Semaphore::new(OWN_STREAMS as usize)), self.streams.clone());
        let weight = Arc::new(Semaphore::new(self.weight_of_a_connection));
        Arc::new(StreamRoom { own, spare, weight, borrower: self.borrowers.clone().try_acquire_owned().ok() })
    }
}

impl StreamRoom {
    /// How many streams the client may open.
    pub(crate) fn most(&self) -> u32 {
        if self.borrower.is_some() { MOST_STREAMS } else { OWN_STREAMS }
    }

    pub(crate) async fn turn(self: Arc<Self>) -> Arc<StreamTurn> {
        let (permit, is_borrowed) = tokio::select! {
            biased;
            own = self.own.clone().acquire_owned() => (own, false),
            spare = self.spare.clone().acquire_owned() => (spare, true),
        };
        Arc::new(StreamTurn {
            room: self,
            is_borrowed,
            permits: Mutex::new(permit.into_iter().collect()),
            weight: Mutex::default(),
        })
    }
}

impl StreamTurn {
    /// Waits until an object of this size may be sent.
    pub(crate) async fn make_room_for(&self, bytes: u64) {
        *self.weight.lock() = None;
        if !self.is_borrowed && bytes <= SMALL_OBJECT {
            return;
        }
        self.borrow_for(bytes).await;
        let weight = self.room.weight.clone().acquire_many_owned(weight_of_transfer(Some(bytes)) as u32).await;
        *self.weight.lock() = weight.ok();
    }

    /// If too little can be borrowed, it takes an own stream.
    async fn borrow_for(&self, bytes: u64) {
        if !self.is_borrowed {
            return;
        }
        match self.room.spare.clone().try_acquire_many_owned((bytes / BYTES_PER_STREAM).min(MOST_PER_OBJECT) as u32) {
            Ok(more) => self.permits.lock().push(more),
            Err(_) => {
                let own = self.room.own.clone().acquire_owned().await;
                *self.permits.lock() = own.into_iter().collect();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn all_turns(room: &Arc<StreamRoom>) -> Vec<Arc<StreamTurn>> {
        (0..room.most()).map_while(|_| room.clone().turn().now_or_never()).collect()
    }

    #[test]
    fn a_lone_visitor_gets_all_streams_and_each_of_a_crowd_its_own() {
        let spare = SpareStreams::new(4 << 30);
        let rooms: Vec<_> = (0..100).map(|_| spare.connect()).collect();
        let turns: Vec<_> = rooms.iter().map(all_turns).collect();
        assert_eq!([0, 1, 2, 99].map(|visitor| turns[visitor].len()), [256, 32, 16, 16]);
        assert_eq!(rooms.iter().filter(|room| room.most() > OWN_STREAMS).count(), 64);
    }

    #[test]
    fn a_page_passes_the_films_that_wait() {
        let turns = all_turns(&SpareStreams::new(2 << 30).connect());
        let mut films = Box::pin(futures::future::join_all(turns[1..10].iter().map(|it| it.make_room_for(30 << 20))));
        assert!((&mut films).now_or_never().is_none());
        assert!(turns[0].make_room_for(8).now_or_never().is_some());
    }

    #[test]
    fn large_objects_wait_for_the_connections_own_streams() {
        let mut turns = all_turns(&SpareStreams::new(4 << 30).connect());
        let last = turns.pop().unwrap();
        assert!(last.make_room_for(26_000).now_or_never().is_some());
        assert!(last.make_room_for(3_000_000).now_or_never().is_none());
        turns.remove(0);
        assert!(last.make_room_for(3_000_000).now_or_never().is_some());
    }
}
