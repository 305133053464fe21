//! The one Paxos proposer. It decides registers, edits and layouts, each of which says how its acceptors are asked.
//!
//! Invariant: a value is committed only after a quorum has promised a ballot and a quorum has accepted the value under
//! that same ballot. Each new ballot is above every one that this proposer has heard of.

use std::time::Duration;

use cobble_model::Ballot;
use tokio::time::{Instant, sleep};

use crate::{Error, Peers, Result};

/// How long a proposer keeps losing to others before it gives up.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(30);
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
}

/// Stops the ballot unless it is the one that each acceptor of a quorum has `promised`.
pub fn require_promises<T>(ballot: Ballot, promised: impl Iterator<Item = Ballot>) -> Result<(), Stop<T>> {
    promised.filter(|&other| other != ballot).max().map_or(Ok(()), |other| Err(Stop::Outbid(other)))
}

impl Peers {
    /// Tries ballots above `highest` until one ends the decision. After [`Error::Overloaded`], as after any error, a
    /// value that was proposed may still be chosen.
    pub async fn propose<D: Decision>(&self, mut decision: D, mut highest: Ballot) -> Result<D::Outcome> {
        let (give_up, mut losses) = (Instant::now() + CONTENTION_TIMEOUT, 0);
        while losses < MIN_BALLOTS || Instant::now() < give_up {
            let (began, ballot) = (Instant::now(), Ballot::after(highest, self.now(), self.random()));
            highest = match try_ballot(&mut decision, ballot).await {
                Ok(outcome) | Err(Stop::Done(outcome)) => return Ok(outcome),
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Outbid(other)) => other.max(ballot),
            };
            self.back_off(began, losses).await;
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
