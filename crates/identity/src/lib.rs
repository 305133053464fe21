//! Proving who a member is: by a passkey, or through the collective's OpenID Connect provider.
//!
//! Invariant: a node remembers nothing between the two steps of a proof. The browser carries what is needed, so the second
//! step may reach any site, and a stranger who begins a million proofs leaves nothing behind.

mod passkeys;
mod provider;

pub use passkeys::{Challenge, Passkeys};
pub use provider::{Identity, Provider};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("this way to sign in is not set up; an operator must set `{0}` with `cobble settings`")]
    NotSetUp(&'static str),
    #[error("{0}")]
    Refused(String),
    #[error("the sign-in provider {0}; try again, or tell an operator")]
    Provider(&'static str),
    #[error(transparent)]
    Objects(#[from] cobble_objects::Error),
}
