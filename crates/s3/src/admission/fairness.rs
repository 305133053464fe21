//! Keeping one payer's flood from starving the others.
//!
//! Every request in progress holds a **permit**, weighted by the memory that it can tie up. A payer may hold as much as
//! is still free (dynamic thresholds, as in a switch's shared buffer). So a lone one gets half of the room, and a flood
//! always leaves some for a newcomer. Nothing waits here, so there is no queue.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{
    Payer,
    visitors::{PIECE, READER, Reader, Visit, Visits},
};

pub(crate) const BYTES_PER_WEIGHT: u64 = 64 << 10;

/// A transfer on a crowded node holds one block in flight and fills or drains another.
const MOST_BYTES_HELD: u64 = 2 << 20;

/// Six large transfers.
const WEIGHT_OF_A_BROWSER: usize = 200;

pub(super) fn weight_of_transfer(bytes: Option<u64>) -> usize {
    1 + (bytes.unwrap_or(u64::MAX).min(MOST_BYTES_HELD) / BYTES_PER_WEIGHT) as usize
}

pub(super) struct Fairness {
    /// The room is twice this weight.
    limit: usize,
    held: Mutex<HeldPermits>,
}

#[derive(Default)]
struct HeldPermits {
    total: usize,
    by_payer: HashMap<Payer, usize>,
    visits: Visits,
}

pub(crate) struct Permit {
    fairness: Arc<Fairness>,
    payer: Payer,
    weight: usize,
    /// If it is a visitor's: its number among the [`Visits`], and his connection.
    visit: Option<(u64, Arc<Reader>)>,
}

impl Fairness {
    /// With room for requests that hold this much memory.
    pub(super) fn within(bytes: u64) -> Arc<Self> {
        Self::new((bytes / BYTES_PER_WEIGHT / 2) as usize)
    }

    pub(super) fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, held: Mutex::default() })
    }

    /// Of all the permits that are held.
    pub(super) fn weight(&self) -> usize {
        self.held.lock().total
    }

    /// Who should give way so that `payer` can have this weight: whoever holds most, if the room is short, and that is
    /// more than a browser needs and twice what `payer` would have.
    pub(super) fn hoarder(&self, payer: &Payer, weight: usize) -> Option<Payer> {
        let held = self.held.lock();
        let wanted = held.by_payer.get(payer).copied().unwrap_or(0) + weight;
        let is_short = held.total + wanted > 2 * self.limit;
        let (hoarder, &most) = is_short.then(|| held.by_payer.iter().max_by_key(|(_, weight)| **weight))??;
        (most > (2 * wanted).max(WEIGHT_OF_A_BROWSER)).then(|| hoarder.clone())
    }

    pub(super) fn take(self: &Arc<Self>, payer: &Payer, weight: usize) -> Option<Permit> {
        // Even the heaviest request must fit into a small node that is not busy.
        let weight = weight.min(self.limit / 2);
        let mut held = self.held.lock();
        let own = held.by_payer.get(payer).copied().unwrap_or(0);
        let reader = payer.is_visitor().then(|| READER.try_with(Arc::clone).ok()).flatten();
        let lacking = (held.total + own + weight).saturating_sub(2 * self.limit);
        if lacking > 0 {
            reader.into_iter().for_each(|reader| held.visits.make_room(&Visit { reader, weight }, lacking));
            return None;
        }
        held.add(payer, weight);
        let visit = reader.map(|reader| (held.visits.add(Visit { reader: reader.clone(), weight }), reader));
        Some(Permit { fairness: self.clone(), payer: payer.clone(), weight, visit })
    }

    /// Takes it even if there is no room. The caller bounds how often.
    pub(super) fn overdraw(self: &Arc<Self>, payer: &Payer, weight: usize) -> Permit {
        self.held.lock().add(payer, weight);
        Permit { fairness: self.clone(), payer: payer.clone(), weight, visit: None }
    }
}

impl HeldPermits {
    fn add(&mut self, payer: &Payer, weight: usize) {
        self.total += weight;
        match self.by_payer.get_mut(payer) {
            Some(own) => *own += weight,
            None => drop(self.by_payer.insert(payer.clone(), weight)),
        }
    }
}

/// Bytes of a response that have not been sent yet.
struct Charged(Bytes, Arc<Permit>);

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Charged {
    fn drop(&mut self) {
        self.1.visit.iter().for_each(|(_, reader)| reader.note_taken());
    }
}

impl Permit {
    /// Keeps the permit until the last of these bytes has been sent, so that a client who reads nothing pays for them.
    pub(crate) fn attach(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        self.visit.iter().for_each(|(_, reader)| reader.note_offered());
        Bytes::from_owner(Charged(bytes, self.clone()))
    }

    /// The same, and for a visitor in small pieces.
    pub(crate) fn attach_in_pieces(self: Arc<Self>, mut bytes: Bytes) -> impl Iterator<Item = Bytes> {
        let most = if self.visit.is_some() { PIECE } else { usize::MAX };
        std::iter::from_fn(move || (!bytes.is_empty()).then(|| self.attach(bytes.split_to(bytes.len().min(most)))))
    }

    /// For memory that is in use already, and so cannot be refused.
    pub(crate) fn grow_to(&mut self, bytes: usize) {
        let more = bytes.div_ceil(BYTES_PER_WEIGHT as usize).saturating_sub(self.weight);
        self.fairness.held.lock().add(&self.payer, more);
        self.weight += more;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut held = self.fairness.held.lock();
        held.total -= self.weight;
        self.visit.iter().for_each(|&(number, _)| held.visits.remove(number));
        let Some(own) = held.by_payer.get_mut(&self.payer) else { return };
        *own -= self.weight;
        if *own == 0 {
            held.by_payer.remove(&self.payer);
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// What one member may hold on a node with memory enough.
    pub const MOST_PERMITS: usize = 4096;

    fn named(member: &str) -> Payer {
        Payer::Member(member.into())
    }

    fn flood(fairness: &Arc<Fairness>, member: &str, bytes: u64) -> Vec<Permit> {
        std::iter::from_fn(|| fairness.take(&named(member), weight_of_transfer(Some(bytes)))).collect()
    }

    #[test]
    fn a_flood_fills_an_idle_node_and_still_leaves_others_their_share() {
        let fairness = Fairness::new(MOST_PERMITS);
        let first = flood(&fairness, "flood", 0);
        let second = flood(&fairness, "other", 0);
        assert_eq!((first.len(), second.len()), (MOST_PERMITS, MOST_PERMITS / 2));
        assert!(fairness.take(&named("third"), weight_of_transfer(None)).is_some());

        drop((first, second));
        assert!(fairness.held.lock().by_payer.is_empty());
    }

    #[test]
    fn ten_floods_still_leave_room_for_a_newcomer() {
        let fairness = Fairness::new(MOST_PERMITS);
        let _floods: Vec<_> = (0..10).flat_map(|member| flood(&fairness, &member.to_string(), 0)).collect();
        assert!(fairness.take(&named("newcomer"), 1).is_some());
    }

    #[test]
    fn large_transfers_are_bounded_however_many_members_send_them() {
        let fairness = Fairness::new(MOST_PERMITS);
        let permits: Vec<_> = (0..1000).flat_map(|member| flood(&fairness, &member.to_string(), 1 << 30)).collect();
        assert!(permits.len() as u64 * MOST_BYTES_HELD <= 2 * MOST_PERMITS as u64 * BYTES_PER_WEIGHT);
    }

    #[test]
    fn a_response_is_charged_until_its_last_byte_is_gone() {
        let fairness = Fairness::new(MOST_PERMITS);
        let mut turn = fairness.take(&named("deaf"), 1).unwrap();
        turn.grow_to(1 << 20);
        let unsent = Arc::new(turn).attach(vec![0; 1 << 20].into()).slice(1000..);
        assert_eq!(fairness.weight(), 16);
        drop(unsent);
        assert_eq!(fairness.weight(), 0);
    }
}
