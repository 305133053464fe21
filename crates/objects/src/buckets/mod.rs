//! Buckets as wholes: their names, settings, standing and usage.

pub(crate) mod catalog;
pub(crate) mod domain;
pub(crate) mod endpoints;
pub(crate) mod enforcing;
pub(crate) mod fresh_start;
pub(crate) mod holdings;
pub(crate) mod lock;
pub(crate) mod suspension;
pub(crate) mod usage;
pub(crate) mod versioning;
pub(crate) mod walk;
