//! Making a replica's blocks match its references.
//!
//! An [`audit`] finds where they differ, and frees what nothing needs. [`fetch`] gets what is missing, the third copy
//! of each new block included, with a [`concurrency`] that suits the line. [`scrub`] finds what has rotted. After an
//! accepted loss of references, a replica has to [`retain`] all that it holds, and [`marks`] keep it from freeing any
//! other block during their [`rebuilding`]. Blocks outside its partitions are [`strays`], and go only once others
//! show that there is no [`need`] for them. So do the [`spares`] of a node that is full.
//! A stand-in fetches old blocks only if they are [`last_copies`], or if it has lost one of two.
//! After a loss, a [`count`] finds the blocks that are left with one copy.

pub(crate) mod audit;
pub(crate) mod concurrency;
pub(crate) mod count;
pub(crate) mod fetch;
pub(crate) mod last_copies;
pub(crate) mod losses;
pub(crate) mod marks;
mod need;
pub(crate) mod rebuilding;
mod retain;
pub(crate) mod scrub;
pub(crate) mod spares;
pub(crate) mod strays;
