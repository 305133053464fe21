//! Taking room back from **visitors**, who are strangers and the holders of links, when they stall their downloads or uploads.
//!
//! Invariant: a connection is closed only for a request that has found no room, and only while the node waits for its client.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::{Payer, fairness::weight_of_transfer};

/// A visitor's download is handed on in pieces of this size, by which it shows that it is being read. Uploads count alike.
pub(super) const PIECE: usize = 64 << 10;
/// Whoever takes no piece for this long reads under 8 kB a second, and gives way to anybody.
const STALLED_AFTER: Duration = Duration::from_secs(8);
/// After this long, he gives way to an address that would then hold less than half as much as his.
const SLOW_AFTER: Duration = Duration::from_secs(1);

tokio::task_local! {
    /// Of the request that this task serves.
    pub(super) static READER: Arc<Reader>;
}

/// The client of one connection, as one who reads responses and sends bodies.
pub(super) struct Reader {
    address: Payer,
    close: Arc<Notify>,
    /// How many pieces wait for it, and since when it has taken none of them.
    unread: Mutex<(usize, Instant)>,
    /// For each body that the node waits for just now: since when its next piece is owed.
    unsent: Mutex<Vec<Instant>>,
}

impl Reader {
    pub(super) fn new(address: Payer, close: Arc<Notify>) -> Arc<Self> {
        Arc::new(Self { address, close, unread: Mutex::new((0, Instant::now())), unsent: Mutex::default() })
    }

    pub(super) fn note_offered(&self) {
        let (count, since) = &mut *self.unread.lock();
        if *count == 0 {
            *since = Instant::now();
        }
        *count += 1;
    }

    pub(super) fn note_taken(&self) {
        let unread = &mut *self.unread.lock();
        *unread = (unread.0 - 1, Instant::now());
    }

    fn awaited_for(&self) -> Duration {
        let (count, since) = *self.unread.lock();
        let oldest = self.unsent.lock().iter().copied().chain((count > 0).then_some(since)).min();
        oldest.map(|since| since.elapsed()).unwrap_or_default()
    }
}

/// Times the node's waits for one request's body. The time in which the node itself holds the body up does not count.
pub(crate) struct BodyWait {
    client: Arc<Reader>,
    /// What has come of the present piece, and how long that was waited for.
    piece: (usize, Duration),
    /// Its entry among the client's `unsent`.
    owed_since: Option<Instant>,
}

impl BodyWait {
    pub(super) fn new(client: Arc<Reader>) -> Self {
        Self { client, piece: Default::default(), owed_since: None }
    }

    pub(crate) fn begin(&mut self) {
        if self.owed_since.is_none() {
            self.client.unsent.lock().push(*self.owed_since.insert(Instant::now() - self.piece.1));
        }
    }

    pub(crate) fn end(&mut self, bytes: usize) {
        if let Some(since) = self.owed_since.take() {
            self.client.unsent.lock().extract_if(.., |other| *other == since).next();
            self.piece.1 = since.elapsed();
        }
        self.piece.0 += bytes;
        if self.piece.0 >= PIECE {
            self.piece = Default::default();
        }
    }
}

impl Drop for BodyWait {
    fn drop(&mut self) {
        self.end(0);
    }
}

/// A visitor's permit, or the wish for one.
pub(super) struct Visit {
    pub reader: Arc<Reader>,
    pub weight: usize,
}

/// The visitors' permits in one room.
#[derive(Default)]
pub(super) struct Visits {
    by_number: BTreeMap<u64, Visit>,
    next_number: u64,
}

impl Visits {
    /// Returns the number by which to remove it.
    pub(super) fn add(&mut self, visit: Visit) -> u64 {
        self.next_number += 1;
        self.by_number.insert(self.next_number, visit);
        self.next_number
    }

    pub(super) fn remove(&mut self, number: u64) {
        self.by_number.remove(&number);
    }

    /// Closes connections that must give way to `wanted`, the longest unread first, until they hold the weight that is `lacking`.
    pub(super) fn make_room(&mut self, wanted: &Visit, mut lacking: usize) {
        let waits = self.by_number.iter().map(|(&number, visit)| (Reverse(visit.reader.awaited_for()), number));
        let mut slow: Vec<_> = waits.filter(|(Reverse(wait), _)| *wait >= SLOW_AFTER).collect();
        if slow.is_empty() {
            return;
        }
        slow.sort_unstable();
        let mut held = HashMap::from([(wanted.reader.address.clone(), wanted.weight)]);
        for visit in self.by_number.values() {
            *held.entry(visit.reader.address.clone()).or_default() += visit.weight;
        }
        // A request first asks for little, and then for its transfer.
        let own = held[&wanted.reader.address].max(weight_of_transfer(None));
        for (Reverse(wait), number) in slow {
            let Visit { reader, weight } = &self.by_number[&number];
            let his = held.entry(reader.address.clone()).or_default();
            if lacking > 0 && (wait >= STALLED_AFTER || *his > 2 * own) && !Arc::ptr_eq(reader, &wanted.reader) {
                reader.close.notify_one();
                (*his, lacking) = (*his - weight, lacking.saturating_sub(*weight));
                self.remove(number);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;
    use crate::admission::{Admission, Slot, tests::admission};

    /// A large download from this address, with the piece that waits to be read.
    async fn download(admission: &Admission, address: u32, link: Option<u32>) -> Option<(Slot, Bytes)> {
        let address = address.to_be_bytes().into();
        let payer = link.map_or(Payer::at(address), |account| Payer::Links(account.to_string()));
        let slot = admission.connect(address);
        let permit = slot.serve(async { admission.admit(&payer, None) }).await.ok()?;
        Some((slot, Arc::new(permit).attach(vec![0; PIECE].into())))
    }

    /// Tries 200 downloads. `who` gives the address and the link of each.
    async fn fill(admission: &Admission, who: fn(u32) -> (u32, Option<u32>)) -> Vec<(Slot, Bytes)> {
        let mut held = Vec::new();
        for (address, link) in (1..=200).map(who) {
            held.extend(download(admission, address, link).await);
        }
        held
    }

    /// Returns how many were closed.
    fn drop_the_closed(held: &mut Vec<(Slot, Bytes)>) -> usize {
        held.extract_if(.., |(slot, _)| slot.evicted().now_or_never().is_some()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_visitor_with_one_download_gives_way_only_once_he_has_stalled() {
        let admission = admission(8 << 30);
        let mut held = fill(&admission, |number| (number, None)).await;
        for (wait, closed) in [(STALLED_AFTER / 2, 0), (STALLED_AFTER / 2, 1)] {
            sleep(wait).await;
            assert!(download(&admission, 0, None).await.is_none());
            assert_eq!(drop_the_closed(&mut held), closed);
        }
        assert!(download(&admission, 0, None).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_node_spares_the_browsers_that_are_reading() {
        let admission = admission(2 << 30);
        let mut held = fill(&admission, |number| (1 + number / 6, None)).await;
        assert!(download(&admission, 0, None).await.is_none());
        assert_eq!(drop_the_closed(&mut held), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_hides_no_stalled_upload_and_the_nodes_own_pauses_make_none() {
        let client = Reader::new(Payer::at([192, 0, 2, 1].into()), Arc::default());
        let mut body = BodyWait::new(client.clone());
        for waited in 1..=3 {
            body.begin();
            sleep(SLOW_AFTER).await;
            assert_eq!(client.awaited_for(), waited * SLOW_AFTER);
            body.end(1000);
            sleep(STALLED_AFTER).await;
            assert_eq!(client.awaited_for(), Duration::ZERO);
        }
        body.end(PIECE);
        body.begin();
        assert_eq!(client.awaited_for(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_with_many_members_links_takes_no_members_room_and_soon_gives_way_to_other_visitors() {
        let admission = admission(8 << 30);
        let mut held = fill(&admission, |number| (1, Some(number))).await;
        assert_eq!(admission.weight_beside(&Payer::Member("1".into())), 0);
        sleep(SLOW_AFTER).await;
        assert!(download(&admission, 0, Some(1)).await.is_none());
        assert!(drop_the_closed(&mut held) <= 2);
        assert!(download(&admission, 0, Some(1)).await.is_some());
    }
}
