//! Making, replacing, changing and deleting one object.

pub(crate) mod attributes;
pub(crate) mod condition;
pub(crate) mod copy;
pub(crate) mod draft;
pub(crate) mod lock;
pub(crate) mod outflow;
