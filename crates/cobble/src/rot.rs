//! What a node does when the index of its rows is damaged.
//!
//! RocksDB takes no more writes once a compaction has met a bad block. So the node starts again, which repairs the
//! index from its parity, or else salvages it. Neither needs a peer. A new start is also the only
//! way to make RocksDB forget an error that has passed.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Error, Result};
use cobble_cluster::Cluster;
use cobble_host::DiskError;
use tokio::time::{Instant, sleep};

use crate::machine::RealMachine;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A salvage needs room and a disk that takes writes. Between two tries the node serves what it can.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(15);
/// While that room is lacking, it tries only this often. Less may do, and each try can fill the disk.
const PAUSE_WITHOUT_ROOM: Duration = Duration::from_secs(600);

/// Marks the error with which a node stops for a salvage.
#[derive(Debug, thiserror::Error)]
#[error("the index in meta/rows is damaged, or takes no more writes")]
pub struct Rotten;

/// For an error at the start. A new start helps only if this one has just asked for a salvage.
pub fn diagnose(error: DiskError, has_asked: bool) -> Error {
    if has_asked { Error::new(error).context(Rotten) } else { error.into() }
}

/// Resolves when it is time to start again.
pub async fn watch(machine: &RealMachine) -> Error {
    sleep(if machine.rows().salvage_has_failed() { PAUSE_AFTER_FAILURE } else { CHECK_EVERY }).await;
    let began = Instant::now();
    while machine.rows().salvage_has_failed()
        && !machine.rows().has_room_for_salvage()
        && began.elapsed() < PAUSE_WITHOUT_ROOM
    {
        sleep(CHECK_EVERY).await;
    }
    while !machine.rows().is_rotten() && !machine.rows().is_stuck() {
        sleep(CHECK_EVERY).await;
    }
    Rotten.into()
}

/// Lets the store delete the values whose rows it has lost, once nothing is left to mend. The cluster has started, and
/// so has taken in all those losses. A full node may need their room to mend itself, so it only waits until it knows that it can.
pub async fn release_orphans(machine: RealMachine, cluster: Arc<Cluster>) {
    while machine.rows().keeps_orphans() {
        sleep(CHECK_EVERY).await;
        if cluster.recovering_partitions() == 0 || (!cluster.room().takes_objects() && cluster.can_be_mended().await) {
            let machine = machine.clone();
            let _ = tokio::task::spawn_blocking(move || machine.rows().release_orphans()).await;
        }
    }
}

/// Replaces this process with a new one, if `error` calls for that.
pub fn start_again_after(error: Error) -> Result<()> {
    if !error.is::<Rotten>() {
        return Err(error);
    }
    tracing::error!("{error:#}; starting again to salvage it; check this disk");
    Err(crate::program::start_again()).context("cannot start again")
}
