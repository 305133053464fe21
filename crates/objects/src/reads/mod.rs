//! Reading objects, and listing them.

pub(crate) mod get;
pub(crate) mod listing;
pub(crate) mod stream;
