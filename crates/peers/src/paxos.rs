//! The one Paxos proposer. It decides registers, edits and layouts, each of which says how its acceptors are asked.
//!
//! Invariant: a value is committed only after a quorum has promised a ballot and a quorum has accepted the value under
//! that same ballot. Each new ballot is above every one that this proposer has heard of.
//!
//! Proposers that compete take turns by age. A ballot's round is a time, and one that has been losing for long sets it a
//! little in the future. Younger ballots are then refused without disturbing it, and their proposers wait for that time
//! to pass. Otherwise a site far from the acceptors could lose to the near ones for ever. Wrong clocks only spoil the order.
//!
//! Clocks that were once ahead leave ballots in the future, where no lead would reach them. Proposers that meet a rival
//! there keep their turns by the time of its ballot.
//!
//! An [urgent](crate::requester::urgently) proposer that has waited for one turn **jumps** the queue, with a ballot beyond
//! every lead. The others take that for a wrong clock's, and wait for as long as the greatest lead.

use std::time::Duration;

use cobble_model::{Ballot, mutation::rule};
use tokio::time::{Instant, sleep};

use crate::{Error, Peers, Result};

/// How long a proposer keeps losing to others before it gives up. Clients usually wait for 30 s.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(20);
/// A ballot runs ahead of the clock by one part in this many of the time for which its proposer has been trying.
const AGE_PER_LEAD: u32 = 8;
/// Several times what a ballot takes from the furthest site. One that is further ahead is not waited for.
const MAX_LEAD: Duration = Duration::from_secs(2);
/// How far a proposer that overtakes runs ahead of the clock at the least: two of the longest trips.
const OVERTAKING: Duration = Duration::from_millis(800);
/// No ballot is further ahead than this, while clocks agree.
pub const LONGEST_TURN: Duration = MAX_LEAD.saturating_add(OVERTAKING);
/// Beyond the lead of any rival, also of one whose time is a whole lead ahead of this proposer's.
const JUMP: Duration = MAX_LEAD.saturating_mul(4);
/// With turns to keep them apart, proposers need to back off only this far.
const MAX_DOUBLINGS: u32 = 2;
/// It tries this many ballots even so, in case the time went on a pause of its own.
const MIN_BALLOTS: u32 = 3;
/// The least that competing proposers back off by, however short a ballot is.
const MIN_BACKOFF: Duration = Duration::from_millis(5);

/// Why a ballot goes no further.
pub enum Stop<T> {
    /// An acceptor heeds no ballot below this one. The proposer tries again.
    Outbid(Ballot),
    /// There is nothing left to decide.
    Done(T),
    Failed(Error),
}

impl<T> From<Error> for Stop<T> {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// What one phase of the decision `D` gives.
pub type Phase<T, D> = Result<T, Stop<<D as Decision>::Outcome>>;

/// One decision, as a proposer sees it.
pub trait Decision {
    type Value;
    type Outcome;

    /// Has a quorum promise to accept no lower ballot, and returns the value to propose. That must take account of
    /// whatever the quorum has accepted before, since it may have been chosen.
    fn prepare(&mut self, ballot: Ballot) -> impl Future<Output = Phase<Self::Value, Self>> + Send;

    /// Has a quorum accept the value, which is then chosen.
    fn accept(&mut self, ballot: Ballot, value: &Self::Value) -> impl Future<Output = Phase<(), Self>> + Send;

    /// Acts on the chosen value.
    fn commit(&mut self, ballot: Ballot, value: Self::Value)
    -> impl Future<Output = Phase<Self::Outcome, Self>> + Send;

    /// Whether its ballots are stamps of entries, and so go by the stamp clock. Others go by the date.
    const IS_OF_AN_ENTRY: bool = false;

    /// Whether the ballot that has just lost, after this many others, is known to have met a proposer at work.
    fn has_met_a_rival(&self, _losses: u32) -> bool {
        false
    }

    /// Whether it waits for no rival's turn, but overtakes that.
    fn overtakes(&self) -> bool {
        false
    }

    /// Whether a rival may do so, with a ballot just above the greatest lead. The acceptors of such a decision keep the
    /// turns themselves, so its proposers back off less.
    fn may_be_overtaken(&self) -> bool {
        false
    }

    /// Whether it may jump the queue. Its rivals must tell when they [have met one](Self::has_met_a_rival).
    fn is_urgent(&self) -> bool {
        false
    }
}

/// Stops the ballot unless it is the one that each acceptor of a quorum has `promised`.
pub fn require_promises<T>(ballot: Ballot, promised: impl Iterator<Item = Ballot>) -> Result<(), Stop<T>> {
    promised.filter(|&other| other != ballot).max().map_or(Ok(()), |other| Err(Stop::Outbid(other)))
}

impl Peers {
    /// Tries ballots above `highest` until one ends the decision. After [`Error::Overloaded`], as after any error, a
    /// value that was proposed may still be chosen.
    pub async fn propose<D: Decision>(&self, mut decision: D, mut highest: Ballot) -> Result<D::Outcome> {
        let (born, mut losses) = (Instant::now(), 0);
        // In microseconds: how far ahead of the clock the rivals' time is.
        let mut shift = 0;
        let now = |shift| if D::IS_OF_AN_ENTRY { self.now() } else { self.date() }.micros().saturating_add(shift);
        while losses < MIN_BALLOTS || born.elapsed() < CONTENTION_TIMEOUT {
            let (began, is_senior) = (Instant::now(), losses > 0 && rule("oldest_proposer_goes_first"));
            let mut lead = if is_senior { MAX_LEAD.min((began - born) / AGE_PER_LEAD) } else { Duration::ZERO };
            if decision.overtakes() {
                lead = lead.max(OVERTAKING);
            }
            if decision.is_urgent() && began - born >= MAX_LEAD && rule("urgent_change_jumps") {
                lead += JUMP;
            }
            let ballot = Ballot::after(highest, now(shift).saturating_add(lead.as_micros() as u64), self.random());
            highest = match try_ballot(&mut decision, ballot).await {
                Ok(outcome) | Err(Stop::Done(outcome)) => return Ok(outcome),
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Outbid(other)) => other.max(ballot),
            };
            let lost_at = now(0);
            if decision.has_met_a_rival(losses) && rule("turns_follow_ballots_that_are_ahead") {
                // As if that ballot had the greatest lead, so that this proposer gets ahead of nobody who was there before.
                shift = shift.max(highest.round.saturating_sub(lost_at).saturating_sub(MAX_LEAD.as_micros() as u64));
            }
            let rivals_lead = Duration::from_micros(highest.round.saturating_sub(lost_at.saturating_add(shift)));
            let longest = if decision.may_be_overtaken() { LONGEST_TURN } else { MAX_LEAD };
            let rivals_turn = if highest > ballot && rivals_lead <= longest { rivals_lead } else { Duration::ZERO };
            if !decision.overtakes() {
                self.back_off(began, losses.min(if decision.may_be_overtaken() { 0 } else { MAX_DOUBLINGS })).await;
                sleep(rivals_turn).await;
            } else if losses > 0 {
                self.back_off(began, 0).await;
            }
            losses += 1;
        }
        Err(Error::Overloaded)
    }

    /// Waits after losing a contest that began at `began`, at random so that the proposers do not collide again.
    pub async fn back_off(&self, began: Instant, losses: u32) {
        let window = began.elapsed().max(MIN_BACKOFF) * (1 << losses.min(4));
        sleep(window.mul_f64(self.random() as f64 / u64::MAX as f64)).await;
    }
}

async fn try_ballot<D: Decision>(decision: &mut D, ballot: Ballot) -> Phase<D::Outcome, D> {
    let value = decision.prepare(ballot).await?;
    decision.accept(ballot, &value).await?;
    decision.commit(ballot, value).await
}
