//! The one Paxos proposer. It decides registers, swaps and layouts, each of which says how its acceptors are asked.
//!
//! Invariant: a value is committed only after a quorum has promised a ballot and a quorum has accepted the value under
//! that same ballot. Each new ballot is above every one that this proposer has heard of.
//!
//! Proposers that compete take turns by age, or a site far from the acceptors could lose to the near ones for ever. The
//! replicas of keys and registers [keep the turns](cobble_model::turns). The layout's voters do not. There a proposer that has been
//! losing for long sets its ballot, which is a time, a little in the future, and the others wait for that time to pass. Wrong
//! clocks only spoil the order.

use std::time::Duration;

use cobble_model::{Ballot, mutation::rule};
use tokio::time::{Instant, sleep};

use crate::{Error, Peers, Result};

/// How long a proposer keeps losing to others before it gives up. Clients usually wait for 30 s.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(20);
/// A ballot runs ahead of the clock by one part in this many of the time for which its proposer has been trying.
const AGE_PER_LEAD: u32 = 8;
/// Several times what a ballot takes from the furthest site. No rival is waited for any longer.
pub const LONGEST_TURN: Duration = Duration::from_secs(2);
/// It is less than a turn, so that rivals wait it out.
const MAX_LEAD: Duration = Duration::from_millis(1500);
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

    /// Whether its acceptors keep the [turns](cobble_model::turns), so that it can ask again at once.
    fn has_a_place(&self) -> bool {
        false
    }

    /// How far ahead of the clock its next ballot runs at the least.
    fn lead(&self) -> Duration {
        Duration::ZERO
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
        let now = || if D::IS_OF_AN_ENTRY { self.now() } else { self.date() }.micros();
        while losses < MIN_BALLOTS || born.elapsed() < CONTENTION_TIMEOUT {
            let (began, has_a_place) = (Instant::now(), decision.has_a_place());
            let is_senior = losses > 0 && !has_a_place && rule("oldest_proposer_goes_first");
            let lead = decision.lead().max(if is_senior {
                MAX_LEAD.min((began - born) / AGE_PER_LEAD)
            } else {
                Duration::ZERO
            });
            let ballot = Ballot::after(highest, now().saturating_add(lead.as_micros() as u64), self.random());
            highest = match try_ballot(&mut decision, ballot).await {
                Ok(outcome) | Err(Stop::Done(outcome)) => return Ok(outcome),
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Outbid(other)) => other.max(ballot),
            };
            let rivals_lead = Duration::from_micros(highest.round.saturating_sub(now()));
            let rivals_turn =
                if highest > ballot && rivals_lead <= LONGEST_TURN { rivals_lead } else { Duration::ZERO };
            // A ballot that takes longer loses its place, and two such could outbid each other for ever.
            let has_kept_it = has_a_place && began.elapsed() < LONGEST_TURN;
            if has_kept_it {
                sleep(MIN_BACKOFF.saturating_sub(began.elapsed())).await;
            } else {
                self.back_off(began, if has_a_place { 0 } else { losses.min(MAX_DOUBLINGS) }).await;
                sleep(rivals_turn).await;
            }
            losses += u32::from(!has_kept_it || born.elapsed() >= CONTENTION_TIMEOUT);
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
