//! What a node does when a file of its row store has rotted.
//!
//! RocksDB cannot drop a rotten file, and takes no more writes once a compaction has met it. So the node moves the
//! whole store aside and starts again as an empty disk does. Its blocks stay. The rotten store is deleted only after
//! the refill, since until then it may hold the second copy of something.

use std::{fs, os::unix::process::CommandExt, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Error, Result};
use cobble_cluster::Cluster;
use cobble_host::DiskError;
use tokio::time::sleep;

use crate::{folder::Folder, machine::RealMachine};

const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Marks the error with which a node stops because its rows are rotten.
#[derive(Debug, thiserror::Error)]
#[error("the files of meta/rows are damaged")]
pub struct Rotten;

/// For an error in reading the rows.
pub fn diagnose(error: DiskError) -> Error {
    match error {
        DiskError::Corrupt(_) => Error::new(error).context(Rotten),
        other => other.into(),
    }
}

fn aside(folder: &Folder) -> PathBuf {
    folder.rows().with_extension("rotten")
}

/// Resolves once the rows are rotten and other nodes can refill them all. Until then the sound rows go on being served.
pub async fn watch(folder: &Folder, machine: &RealMachine, cluster: &Arc<Cluster>) -> Error {
    let mut has_aside = aside(folder).exists();
    loop {
        sleep(CHECK_EVERY).await;
        if has_aside && cluster.is_ready() && cluster.recovering_partitions() == 0 {
            has_aside = tokio::fs::remove_dir_all(aside(folder)).await.is_err();
        }
        if !has_aside && machine.rows_are_rotten() && cluster.can_be_refilled().await {
            return Rotten.into();
        }
    }
}

/// Moves the rows aside and replaces this process with a new one, if `error` calls for that.
pub fn start_afresh_after(error: Error, folder: &Folder) -> Result<()> {
    // Rot that returns before a refill has ended is a failing disk, and a node without peers cannot refill.
    if !error.is::<Rotten>() || aside(folder).exists() || folder.peers().is_empty() {
        return Err(error);
    }
    tracing::error!("{error:#}; moving them aside and refilling from the other sites; check this disk");
    fs::rename(folder.rows(), aside(folder)).context("cannot move the damaged rows aside")?;
    Err(crate::memory::this_command()?.exec()).context("cannot start again")
}
