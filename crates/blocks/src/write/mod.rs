//! Storing blocks.
//!
//! An [`upload`] has each block [`place`]d on two replicas of the best candidate partition, or [`adopt`]s blocks that
//! are there already.

pub(crate) mod adopt;
pub(crate) mod place;
pub(crate) mod upload;
