//! Moving blocks between nodes.
//!
//! Every transfer is a [`hedged`] request, which moves on from a peer that fails its [`check`], and teaches
//! [`steering`]. On a line that is full, [`admission`] makes members' blocks take turns, and the [`throttle`] holds
//! repair back.

pub(crate) mod admission;
pub(crate) mod check;
pub(crate) mod hedged;
pub(crate) mod steering;
pub(crate) mod throttle;
