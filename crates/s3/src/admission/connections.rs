//! Bounding open connections without turning anybody away.
//!
//! Who is behind a new connection is not known until its first request, so refusing it could refuse a member. When
//! there are too many, the oldest one of the payer who has most is closed instead. A stranger counts as having all that
//! it has opened lately, or a few could have everybody's closed just by opening new ones fast.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::{
    Payer,
    visitors::{BodyWait, READER, Reader},
};

/// A client opens this many side by side. Among payers who have no more, only age counts, so a crowd with one idle
/// connection each cannot have such a client's new ones closed.
const ORDINARY: usize = 64;

/// The counts of opened connections are halved after this time, or once all places could have been filled this often.
const HALF_LIFE: Duration = Duration::from_secs(8);
const TURNOVERS_REMEMBERED: u64 = 16;

pub(super) struct Connections {
    most: usize,
    open: Mutex<OpenConnections>,
}

#[derive(Default)]
struct OpenConnections {
    /// How to close each connection, by the order in which they came.
    by_payer: HashMap<Payer, BTreeMap<u64, Arc<Notify>>>,
    /// How many each stranger has lately opened while most places were taken, less those that then carried a signed request.
    opened: HashMap<Payer, usize>,
    halved: Option<Instant>,
    count: usize,
    next_number: u64,
}

/// One connection's place among the open ones.
pub(crate) struct Slot {
    place: Mutex<ConnectionPlace>,
    close: Arc<Notify>,
    reader: Arc<Reader>,
}

struct ConnectionPlace {
    connections: Arc<Connections>,
    payer: Payer,
    number: u64,
}

impl OpenConnections {
    fn remove(&mut self, payer: &Payer, number: u64) -> Option<Arc<Notify>> {
        let own = self.by_payer.get_mut(payer)?;
        let close = own.remove(&number)?;
        if own.is_empty() {
            self.by_payer.remove(payer);
        }
        self.count -= 1;
        Some(close)
    }

    fn evict(&mut self) -> Option<Arc<Notify>> {
        let oldest = self.by_payer.iter().filter_map(|(payer, own)| Some((payer, own.len(), *own.keys().next()?)));
        let burden = |payer, count: usize| count.max(self.opened.get(payer).copied().unwrap_or(0)).max(ORDINARY);
        let (payer, _, number) =
            oldest.max_by_key(|&(payer, count, number)| (burden(payer, count), Reverse(number)))?;
        self.remove(&payer.clone(), number)
    }
}

impl Connections {
    pub(super) fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, open: Mutex::default() })
    }

    pub(super) fn add(self: &Arc<Self>, payer: Payer) -> Slot {
        let (close, mut open) = (Arc::<Notify>::default(), self.open.lock());
        let half_lives = open.halved.map_or(1, |at| at.elapsed().as_secs() / HALF_LIFE.as_secs());
        if half_lives > 0 || open.next_number.is_multiple_of(TURNOVERS_REMEMBERED * self.most as u64) {
            open.halved = Some(Instant::now());
            open.opened.values_mut().for_each(|count| *count >>= half_lives.clamp(1, 31));
            open.opened.retain(|_, count| *count > 0);
        }
        if 2 * open.count > self.most {
            *open.opened.entry(payer.clone()).or_default() += 1;
        }
        drop(open);
        let reader = Reader::new(payer.clone(), close.clone());
        Slot { place: Mutex::new(self.place(payer, &close)), close, reader }
    }

    /// Closes the older half of this payer's connections.
    pub(super) fn thin_out(&self, payer: &Payer) {
        let mut open = self.open.lock();
        let Some(own) = open.by_payer.get(payer) else { return };
        for number in own.keys().copied().take(own.len().div_ceil(2)).collect::<Vec<_>>() {
            open.remove(payer, number).inspect(|close| close.notify_one());
        }
    }

    fn place(self: &Arc<Self>, payer: Payer, close: &Arc<Notify>) -> ConnectionPlace {
        let mut open = self.open.lock();
        if open.count >= self.most
            && let Some(evicted) = open.evict()
        {
            evicted.notify_one();
        }
        let number = open.next_number;
        (open.count, open.next_number) = (open.count + 1, number + 1);
        open.by_payer.entry(payer.clone()).or_default().insert(number, close.clone());
        ConnectionPlace { connections: self.clone(), payer, number }
    }
}

impl Slot {
    /// Resolves when the connection must be closed to make room.
    pub(crate) async fn evicted(&self) {
        self.close.notified().await;
    }

    /// Serves a request of this connection, which is closed if it is a visitor's that [must give way](super::visitors).
    pub(crate) fn serve<F: Future>(&self, request: F) -> impl Future<Output = F::Output> + use<F> {
        READER.scope(self.reader.clone(), request)
    }

    /// For the body of one of its requests.
    pub(crate) fn body_wait(&self) -> BodyWait {
        BodyWait::new(self.reader.clone())
    }

    /// The first member who signed a request on it, or else its address.
    pub(super) fn payer(&self) -> Payer {
        self.place.lock().payer.clone()
    }

    pub(crate) fn is_a_strangers(&self) -> bool {
        self.place.lock().payer.member().is_none()
    }

    /// Does nothing if it is among these connections already.
    pub(super) fn move_to(&self, connections: &Arc<Connections>, payer: &Payer) {
        let mut place = self.place.lock();
        if !Arc::ptr_eq(&place.connections, connections) {
            if let Some(opened) = place.connections.open.lock().opened.get_mut(&place.payer) {
                *opened = opened.saturating_sub(1);
            }
            *place = connections.place(payer.clone(), &self.close);
        }
    }
}

impl Drop for ConnectionPlace {
    fn drop(&mut self) {
        self.connections.open.lock().remove(&self.payer, self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn stranger(number: u32) -> Payer {
        Payer::at(number.to_be_bytes().into())
    }

    fn evicted(slots: &[Slot]) -> Vec<usize> {
        (0..slots.len()).filter(|&index| slots[index].evicted().now_or_never().is_some()).collect()
    }

    #[test]
    fn a_flood_closes_its_own_oldest_connections() {
        let connections = Connections::new(100);
        let payers = std::iter::once(1).chain([2; 102]).chain([3]);
        let slots: Vec<_> = payers.map(|number| connections.add(stranger(number))).collect();
        assert_eq!(evicted(&slots), [1, 2, 3, 4]);

        drop(slots);
        assert!(connections.open.lock().by_payer.is_empty());
    }

    #[test]
    fn strangers_who_open_connections_fast_close_only_their_own() {
        let connections = Connections::new(1000);
        let churn = |count: u32| (0..count).map(|number| connections.add(stranger(1 + number % 200))).collect();
        let _before: Vec<_> = churn(40_000);
        let new = [connections.add(stranger(0))];
        let _after: Vec<_> = churn(40_000);
        assert_eq!(evicted(&new), [] as [usize; 0]);
    }

    #[test]
    fn a_crowd_closes_neither_a_members_connection_nor_a_new_one() {
        let (strangers, members) = (Connections::new(100), Connections::new(100));
        let slots = [strangers.add(stranger(0))];
        slots[0].move_to(&members, &Payer::Member("ada".into()));
        let crowd: Vec<_> = (1..=200).map(|number| strangers.add(stranger(number))).collect();
        let new: Vec<_> = (0..10).map(|_| strangers.add(stranger(0))).collect();
        assert_eq!((evicted(&slots), evicted(&new), evicted(&crowd)), (vec![], vec![], (0..110).collect()));
    }
}
