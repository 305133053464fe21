//! What commits ask of the thread for [upkeep](super::upkeep).

use std::sync::{
    Arc,
    mpsc::{self, Receiver, SyncSender},
};

use bytes::Bytes;
use cobble_host::DiskError;
use tokio::sync::oneshot;

use super::files::ValueFile;

/// Logs whose keys may wait in memory.
const MAX_TASKS: usize = 4;

/// Files to be emptied into one new file.
#[derive(Default)]
pub struct Job {
    pub files: Vec<Arc<ValueFile>>,
    /// Every key whose row may name a place in them.
    pub keys: Vec<Bytes>,
}

pub enum Task {
    Compact(Job),
    Reclaim(oneshot::Sender<Result<(), DiskError>>),
    Stop,
}

pub fn channel() -> (SyncSender<Task>, Receiver<Task>) {
    mpsc::sync_channel(MAX_TASKS)
}
