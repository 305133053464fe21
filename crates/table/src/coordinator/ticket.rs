//! A request's **ticket**, by which replicas give it its [turn](cobble_model::turns) among rivals.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use cobble_model::{Key, Kind, mutation::rule};
use parking_lot::Mutex;

use crate::{Table, replica::rivals::Leave};

/// In microseconds: far longer than any request waits.
const HEAD_START: u64 = 300_000_000;

/// Requests go by age only within one of these.
#[derive(Clone, Copy)]
pub(super) enum Precedence {
    Ordinary,
    /// A plain write that was late, or an operator's change of a register.
    Urgent,
    Reader,
}

/// Dropping it gives up its places.
pub(super) struct Ticket {
    table: Arc<Table>,
    /// When the request began, less its head start.
    number: u64,
    waits_for: Mutex<Option<Key>>,
}

tokio::task_local! {
    static KEPT: Arc<Ticket>;
}

impl Table {
    pub(super) fn new_ticket(self: &Arc<Self>, precedence: Precedence) -> Arc<Ticket> {
        let last = &self.coordinator.last_ticket;
        last.fetch_max(self.peers.now().micros(), Relaxed);
        let number = last.fetch_add(1, Relaxed).saturating_sub(precedence as u64 * HEAD_START);
        Arc::new(Ticket { table: self.clone(), number, waits_for: Mutex::default() })
    }

    /// Runs a request that may read one object and swap it several times. Its swaps share a ticket, and one that is refused
    /// keeps its place for the next. Otherwise a near site could change the object between each read and swap of a far one.
    pub fn keeping_its_place<F: Future>(self: &Arc<Self>, request: F) -> impl Future<Output = F::Output> + use<F> {
        KEPT.scope(KEPT.try_with(Arc::clone).unwrap_or_else(|_| self.new_ticket(Precedence::Ordinary)), request)
    }

    pub(super) fn ticket_for(self: &Arc<Self>, key: &Key) -> Arc<Ticket> {
        let kept = KEPT.try_with(Arc::clone).ok();
        kept.filter(|_| key.kind() == Kind::OBJECT && rule("oldest_request_takes_the_next_step"))
            .unwrap_or_else(|| self.new_ticket(Precedence::Ordinary))
    }
}

impl Ticket {
    pub(super) fn number(&self) -> u64 {
        self.number
    }

    /// Comes before each prepare, which takes a place at the key's replicas.
    pub(super) fn enter(&self, key: &Key) {
        let former = self.waits_for.lock().replace(key.clone());
        self.leave(former.filter(|former| former != key));
    }

    /// Comes before an accept that ends the turn.
    pub(super) fn use_turn(&self) {
        self.waits_for.lock().take();
    }

    fn leave(&self, key: Option<Key>) {
        let (table, ticket) = (&self.table, self.number);
        let Some(key) = key.filter(|_| rule("refused_rival_leaves")) else { return };
        let Ok(votes) = table.no_votes::<()>(key.partition) else { return };
        let leave = Leave { key, ticket };
        votes.placement().voters().for_each(|node| table.peers.tell(node, &leave));
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let key = self.waits_for.get_mut().take();
        self.leave(key);
    }
}
