//! Multipart uploads, each of which takes effect once or never. `docs/internals/protocols/uploads.md` has the argument.

pub(crate) mod abort;
pub(crate) mod completion;
pub(crate) mod multipart;
pub(crate) mod parts;
pub(crate) mod receipt;
pub(crate) mod review;
pub(crate) mod stored_attempts;
pub(crate) mod unwritten_parts;
