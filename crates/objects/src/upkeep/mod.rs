//! Work on all that a bucket holds: expiring, moving and deleting it.

pub(crate) mod deletion;
pub(crate) mod first_pass;
pub(crate) mod fitting;
pub(crate) mod forced_deletion;
pub(crate) mod housekeeping;
pub(crate) mod last_count;
pub(crate) mod leftovers;
pub(crate) mod moving;
pub(crate) mod notes;
pub(crate) mod notice;
pub(crate) mod reclaiming;
mod remains;
pub(crate) mod revival;
mod third_copies;
pub(crate) mod version_expiry;
