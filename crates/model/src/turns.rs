//! The order in which one replica lets rivals for a key or a register have their **turns**.
//!
//! Each request has a **ticket**, and a **place** at every replica that it has asked for a promise. A replica promises
//! only the ballots of the least ticket that has a place. So a ballot under way is disturbed by no younger one, and
//! however far away its gateway is, every request comes to be first.
//!
//! Invariant: all that follows from a turn is that a prepare is answered later, or with no promise. Paxos is safe under
//! both, so places are kept in memory only, and wrong clocks can only spoil the order.

use std::collections::BTreeMap;

use crate::mutation::rule;

/// More rivals than get their turns before their clients give up. Others ask again until there is room.
const MAX_PLACES: usize = 1024;

/// The places for one key, by tickets of type `T`. `I` is an instant.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Turns<T, I>(BTreeMap<T, Place<I>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Place<I> {
    /// The time of the request's latest ballot.
    ballot: u64,
    /// Whether the request has been shown what the key holds now. `None` if it has had no answer yet.
    is_informed: Option<bool>,
    lapses_at: I,
}

/// What a replica does with a prepare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It promises the ballot, if Paxos allows that.
    First,
    /// It only shows what it holds, which may be enough for the request to be refused.
    Behind,
    /// It keeps the prepare, until it has something new to say.
    Waiting,
}

impl<T, I> Default for Turns<T, I> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy + Ord, I: Copy + Ord> Turns<T, I> {
    /// Gives the ticket a place, or renews that.
    pub fn enter(&mut self, ticket: T, ballot: u64, lapses_at: I) {
        let place = self.0.entry(ticket).or_insert(Place { ballot, is_informed: None, lapses_at });
        (place.ballot, place.lapses_at) = (ballot.max(place.ballot), lapses_at);
        if self.0.len() > MAX_PLACES {
            self.0.pop_last();
        }
    }

    pub fn standing(&self, ticket: T, ballot: u64) -> Standing {
        match self.0.get(&ticket).filter(|place| place.ballot == ballot) {
            _ if !rule("oldest_ticket_goes_first") => Standing::First,
            Some(_) if self.0.keys().next() == Some(&ticket) => Standing::First,
            // The first may be leaving already, and asking again would cost a trip.
            Some(Place { is_informed: None, .. }) if self.0.keys().nth(1) == Some(&ticket) => Standing::Waiting,
            Some(Place { is_informed: Some(true), .. }) => Standing::Waiting,
            _ => Standing::Behind,
        }
    }

    /// Notes that the prepare of this ballot is being answered.
    pub fn inform(&mut self, ticket: T, ballot: u64) {
        if let Some(place) = self.0.get_mut(&ticket).filter(|place| place.ballot == ballot) {
            place.is_informed = Some(true);
        }
    }

    /// An accept ends its ballot's turn, whatever comes of it. If the request asks again, its ticket is as old as before.
    /// A request with a further step keeps its place instead, which then lapses at `kept_until`.
    pub fn end_turn(&mut self, ballot: u64, is_sender: impl Fn(T) -> bool, kept_until: Option<I>) {
        self.0.retain(|&ticket, place| {
            place.ballot != ballot || !is_sender(ticket) || kept_until.inspect(|&it| place.lapses_at = it).is_some()
        });
        self.0.values_mut().for_each(|place| place.is_informed = Some(false));
    }

    pub fn leave(&mut self, ticket: T) {
        self.0.remove(&ticket);
    }

    /// Drops the places of gateways that have fallen silent, and says when the first of the others will lapse.
    pub fn drop_lapsed(&mut self, now: I) -> Option<I> {
        self.0.retain(|_, place| place.lapses_at > now || !rule("silent_rival_loses_its_place"));
        self.0.values().next().map(|place| place.lapses_at).filter(|&it| it > now)
    }
}
