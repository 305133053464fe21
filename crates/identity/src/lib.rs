//! Proving who a member is.
