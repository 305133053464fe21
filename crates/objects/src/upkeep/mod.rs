//! Work on all that a bucket holds: expiring, moving and deleting it.

pub(crate) mod deletion;
pub(crate) mod fitting;
pub(crate) mod forced_deletion;
pub(crate) mod housekeeping;
pub(crate) mod moving;
pub(crate) mod revival;
pub(crate) mod rule_lease;
pub(crate) mod version_expiry;
