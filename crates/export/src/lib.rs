//! An **export**: a backup of accounts, settings and buckets in a folder or in another S3 store.
//!
//! Each **run** ends by writing its **manifest**, from which hashes lead to all that the run has seen. It shares what has not
//! changed with the run before. `docs/internals/export-format.md` specifies the files.
//!
//! | Module | Its part |
//! |---|---|
//! | `format` | what the files hold |
//! | `files` | where they lie, and reading them with their hashes checked |
//! | `tree` | a sorted list of any length, as pages |
//! | `packs` | bodies |
//! | `accounts` | the encrypted part |
//! | `signature` | what shows, with the passphrase, that a run is genuine |
//! | `run`, `bucket` | writing a run |
//! | `evidence` | what a run may drop |
//! | `missing` | looking for a run's files before it ends |
//! | `restore` | a run as the [source](cobble_import::Source) of an import |
//! | `upkeep` | checking a run, and deleting old ones. It needs no cluster |
//!
//! Invariant: a manifest is written only once all that it leads to is durable. No name of a file comes from a member.

// The future of a run holds that of every protocol below it.
#![recursion_limit = "256"]

mod accounts;
mod bucket;
mod evidence;
mod files;
mod format;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod memory;
mod missing;
mod packs;
mod restore;
mod run;
mod signature;
#[cfg(test)]
mod tests;
mod tree;
mod upkeep;

pub use accounts::{Members, Restoration};
use cobble_import::Fault;
pub use files::{Export, Shelf};
pub use format::Manifest;
pub use memory::Memory;
pub use restore::{Choice, restore};
pub use run::{Request, run};

/// [`Fault::Unfit`] is damage, and any other a store that has failed.
type Result<T, E = Fault> = std::result::Result<T, E>;

/// Begins `work` at once in a task of its own, which ends if the result is dropped.
fn begun<T: Send + 'static, F: Future<Output = T> + Send + 'static>(work: F) -> impl Future<Output = T> + use<T, F> {
    use futures::FutureExt;
    let (task, result) = cobble_host::runtime::expendable(work).remote_handle();
    tokio::spawn(task);
    result
}

/// For work that would hold up the threads that serve members.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    // The simulator takes this rule out, so that a seed replays.
    if !cobble_model::mutation::rule("export_computes_aside") {
        return work();
    }
    tokio::task::spawn_blocking(work).await.map_err(|error| Fault::Unreachable(error.to_string()))?
}
