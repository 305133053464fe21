//! Taking in buckets and versions from another store, beside members who use them. What to take is `cobble_import`'s to say.

pub(crate) mod buckets;
pub(crate) mod putting_back;
pub(crate) mod restoring;
pub(crate) mod versions;
