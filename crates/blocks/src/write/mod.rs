//! Storing blocks.
//!
//! An [`upload`] has each block [`place`]d on two replicas of the best candidate partition, or [`adopt`]s blocks that
//! are there already. The entry of an object of one block may travel with it, in [`one_trip`].

pub(crate) mod adopt;
mod claims;
mod moves;
mod one_trip;
pub(crate) mod place;
pub(crate) mod unfinished;
pub(crate) mod upload;
