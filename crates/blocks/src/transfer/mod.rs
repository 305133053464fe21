//! Moving blocks between nodes.
//!
//! Every transfer is a [`hedged`] request to a peer that [`steering`] has chosen. It moves on from one that fails its
//! [`check`].

pub(crate) mod check;
pub(crate) mod hedged;
pub(crate) mod steering;
