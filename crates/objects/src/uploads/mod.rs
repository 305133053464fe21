//! Multipart uploads, each of which takes effect once or never.

pub(crate) mod abort;
pub(crate) mod attempt;
pub(crate) mod completion;
pub(crate) mod multipart;
pub(crate) mod parts;
pub(crate) mod receipt;
