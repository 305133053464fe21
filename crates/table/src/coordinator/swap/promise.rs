//! A swap's prepare as a read, for a request that has work to do before it knows its content.
//!
//! The swap that follows finds its first trip done. To the replicas that is a proposer which was slow between its two.
//!
//! Invariant: a promise serves one ballot at most.

use std::{fmt, sync::Arc};

use cobble_model::{Ballot, Key, Watermark};
use cobble_peers::{Error, Result, paxos::LONGEST_TURN};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::survey::Survey;
use crate::{
    Table,
    coordinator::{Fanout, Found, Votes, ticket::Ticket},
    replica::swap::{PrepareSwap, Prepared},
};

/// A quorum's promise of a ballot. Whatever replaces the entry that it was read with is stamped at or after its time.
/// Dropping the last clone gives up its place among rivals.
#[derive(Clone)]
pub struct Promise(Arc<Promised>);

struct Promised {
    key: Key,
    time: u64,
    ticket: Arc<Ticket>,
    answered: Instant,
    votes: Mutex<Option<Votes<Prepared>>>,
}

impl fmt::Debug for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Promise").field(&self.0.time).finish()
    }
}

impl Promise {
    pub fn time(&self) -> u64 {
        self.0.time
    }

    pub(super) fn ticket_for(&self, key: &Key) -> Option<Arc<Ticket>> {
        (self.0.key == *key).then(|| self.0.ticket.clone())
    }

    /// The ballot and its votes, if they are of use to this swap. After a turn's time the request has lost its place.
    pub(super) fn redeem(&self, key: &Key, least: Watermark) -> Option<(u64, Votes<Prepared>)> {
        let Promised { time, answered, votes, .. } = &*self.0;
        let is_of_use = self.0.key == *key && *time > least.time && answered.elapsed() < LONGEST_TURN;
        is_of_use.then(|| Some((*time, votes.lock().take()?)))?
    }
}

impl Table {
    /// Reads a key by a prepare whose ballot passes `least`. It gets no promise while a rival has its turn. `None` if
    /// only [`Self::read`] can tell what the key holds.
    pub async fn read_to_swap(
        self: &Arc<Self>,
        key: &Key,
        least: Watermark,
    ) -> Result<Option<(Found, Option<Promise>)>> {
        self.pass_failed_writes(key.partition).await?;
        let (ticket, mut votes) = (self.ticket_for(key), self.no_votes(key.partition)?);
        let time = Ballot::after(Ballot::last_below(least), self.peers.now().micros(), 0).round;
        let sender = self.sender_of_content(&key.name, None, votes.placement().owners().into_iter());
        votes.sender = sender.filter(|&node| self.peers.lines.is_in_site(node));
        let has_sender = votes.sender.is_some();
        let request = |asked_before| PrepareSwap {
            name: key.name.clone(),
            ballot: Some(time),
            ticket: ticket.number(),
            // Without a replica in this site, any two answers must have it.
            want_content: asked_before == 0 || (asked_before > 1 && !has_sender),
            fast_write: None,
        };
        ticket.enter(key);
        match self.complete_quorum(&mut votes, Fanout::All, &[], request).await {
            // The swap knows whether it may insist.
            Err(Error::DiskFull) => return Ok(None),
            asked => asked?,
        }
        let Some(base) = Survey::of(&votes).filter(|base| base.is_chosen) else { return Ok(None) };
        let found = if base.lacks_body() { Box::pin(self.read(key)).await? } else { base.found() };
        let is_the_base = found.entry.as_ref().map(|entry| entry.stamp) == base.stamp();
        let promise = (is_the_base && base.is_promised(&votes, time)).then(|| {
            let votes = Mutex::new(Some(votes));
            Promise(Arc::new(Promised { key: key.clone(), time, ticket, answered: Instant::now(), votes }))
        });
        Ok(Some((found, promise)))
    }
}
