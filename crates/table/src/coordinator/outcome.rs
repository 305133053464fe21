//! How a write or a swap ends, short of an error. The type says whether it may be sent again.
//!
//! Invariant: content is sent anew only after [`Outcome::NotSent`]. After an error it may still take effect, so an error
//! ends its request.

use cobble_model::{Seal, Stamp};
use cobble_peers::{Error, Result};

#[must_use]
#[derive(Debug)]
pub enum Outcome<T = Written> {
    Done(T),
    /// No reader will ever see it.
    NotSent(Obstacle),
    /// It may lie on a replica under this stamp. It can be finished at that key, and must go nowhere else.
    InDoubt(Stamp, Doubt),
}

#[derive(Clone, Copy, Debug)]
pub struct Written {
    pub stamp: Stamp,
    /// The highest that one of the replicas had.
    pub seal: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The key's bucket is leaving this shard.
    Moved,
    /// The bucket's objects are written only by swaps that keep their versions.
    Fenced,
}

#[derive(Clone, Copy, Debug)]
pub enum Doubt {
    /// The key's bucket is leaving this shard.
    Moved,
    /// Too many replicas find a plain write [late](cobble_model::swap). A swap can find out what became of it.
    Late {
        /// Whether the stamp is known to be above all that a quorum held when the write began.
        has_passed_a_quorum: bool,
    },
}

impl<T> Outcome<T> {
    /// For a caller that does not go on after any other outcome.
    pub fn done(self) -> Result<T> {
        match self {
            Self::Done(done) => Ok(done),
            Self::NotSent(_) => Err(Error::Moved),
            Self::InDoubt(_, Doubt::Moved) => Err(Error::MovedMeanwhile),
            Self::InDoubt(_, Doubt::Late { .. }) => Err(Error::Undecided),
        }
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Outcome<U> {
        match self {
            Self::Done(done) => Outcome::Done(change(done)),
            Self::NotSent(obstacle) => Outcome::NotSent(obstacle),
            Self::InDoubt(stamp, doubt) => Outcome::InDoubt(stamp, doubt),
        }
    }
}
