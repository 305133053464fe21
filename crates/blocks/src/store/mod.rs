//! The blocks on this node's own disks.
//!
//! One rule is kept true: a replica holds a block exactly when it holds a live reference to it. [`holdings`] has the
//! bytes, in their [`format`](mod@format). [`references`] are entries of the table. [`backlog`] says where the two may
//! differ, and [`duty`] what the layout asks of this node about that.

pub(crate) mod backlog;
pub(crate) mod doubt;
pub(crate) mod duty;
pub(crate) mod format;
pub(crate) mod holdings;
pub(crate) mod proof;
pub(crate) mod references;
pub(crate) mod replaced;
