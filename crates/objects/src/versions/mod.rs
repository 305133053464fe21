//! Keys that keep versions: a head, and an archive of the older ones.

pub(crate) mod aliases;
pub(crate) mod archive;
pub(crate) mod changes;
pub(crate) mod finishing;
pub(crate) mod listing;
pub(crate) mod locks;
